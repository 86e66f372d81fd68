//! Connections for calls that may wait for ever, such as Lock.
//!
//! A proxy allows only so many streams on a connection, often 100, and further calls queue unsent.
//! Those that wait must not hold up the Unlock or the renewal that they depend on.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use tonic::transport::Channel;

use crate::{Caller, Descriptor};

/// Each call has up to two streams. The 4,096 that a cache admits fill 103 connections.
const CALLS_PER_CONNECTION: usize = 40;

/// The connections to one server.
#[derive(Default)]
pub struct WaitingPool {
    /// It stays open, so that a call which need not wait dials nothing.
    first: Option<Arc<WaitingConnection>>,
    /// Each closes with its last call.
    further: Vec<Weak<WaitingConnection>>,
}

/// Each call holds a reference to its connection until it is answered.
pub struct WaitingConnection {
    /// Where to send the call.
    pub channel: Channel,
    is_retired: AtomicBool,
    _descriptor: Option<Descriptor>,
}

impl WaitingConnection {
    pub(crate) fn new(channel: Channel, descriptor: Option<Descriptor>) -> Arc<Self> {
        Arc::new(Self {
            channel,
            is_retired: false.into(),
            _descriptor: descriptor,
        })
    }

    /// Gives it no more calls, as it may be full or lead to a wrong server. Those that it has stay.
    pub fn retire(&self) {
        self.is_retired.store(true, Relaxed);
    }

    pub(crate) fn takes_calls(&self) -> bool {
        !self.is_retired.load(Relaxed)
    }
}

impl WaitingPool {
    /// A connection with room for a call. A further one counts among `caller`'s descriptors. If there
    /// is none left, the first takes the call, and it is up to the server whether that has room.
    pub fn take(&mut self, caller: &Caller, dial: impl Fn() -> Channel) -> Arc<WaitingConnection> {
        let open = |descriptor| WaitingConnection::new(dial(), descriptor);
        self.first.take_if(|it| !it.takes_calls());
        self.further.retain(|it| it.strong_count() > 0);
        let first = self.first.get_or_insert_with(|| open(None));
        if Arc::strong_count(first) <= CALLS_PER_CONNECTION {
            return first.clone();
        }
        let with_room = (self.further.iter()).filter(|it| it.strong_count() < CALLS_PER_CONNECTION);
        if let Some(connection) = with_room
            .filter_map(Weak::upgrade)
            .find(|it| it.takes_calls())
        {
            return connection;
        }
        let Some(descriptor) = Descriptor::for_client(caller) else {
            return first.clone();
        };
        let connection = open(Some(descriptor));
        self.further.push(Arc::downgrade(&connection));
        connection
    }
}
