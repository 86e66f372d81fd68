//! Lets a service act on all the connections of its port at once.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use slab::Slab;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::{Connection, State};

/// The longest that kube-apiserver works on a request, and waits for one when it stops.
const FINISH_TIMEOUT: Duration = Duration::from_secs(60);

/// A handle on a [`Listener`](crate::Listener)'s connections.
#[derive(Clone, Debug, Default)]
pub struct Steering {
    open: Arc<Mutex<Open>>,
    unfinished: TaskTracker,
}

#[derive(Debug, Default)]
struct Open {
    connections: Slab<Connection>,
    /// What a connection that is accepted now starts as.
    state: State,
}

/// A connection's place among the open ones, until it is dropped.
pub(crate) struct Registered(Arc<Mutex<Open>>, usize);

impl Drop for Registered {
    fn drop(&mut self) {
        self.0.lock().connections.remove(self.1);
    }
}

impl Steering {
    /// Asks every open connection to close, so that its client dials again. The port stays open.
    pub fn send_clients_away(&self) {
        self.advance_all(State::Dismissed);
    }

    /// Brings every connection to `state`, including any that is being accepted just now.
    pub(crate) fn stop(&self, state: State) {
        self.open.lock().state = state;
        self.advance_all(state);
    }

    fn advance_all(&self, state: State) {
        let all = Vec::from_iter(
            self.open
                .lock()
                .connections
                .iter()
                .map(|(_, it)| it.clone()),
        );
        all.iter()
            .for_each(|connection| connection.advance_to(state));
    }

    pub(crate) fn register(&self, connection: &Connection) -> Registered {
        let mut open = self.open.lock();
        connection.advance_to(open.state);
        Registered(
            self.open.clone(),
            open.connections.insert(connection.clone()),
        )
    }

    /// While the result is held, a shutdown cuts off nothing, for up to a minute.
    pub fn finish_before_shutdown(&self) -> TaskTrackerToken {
        self.unfinished.token()
    }

    /// Whether there was anything to wait for.
    pub(crate) async fn await_unfinished(&self) -> bool {
        self.unfinished.close();
        let had_some = !self.unfinished.is_empty();
        _ = timeout(FINISH_TIMEOUT, self.unfinished.wait()).await;
        had_some
    }
}
