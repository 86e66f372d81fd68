//! The watches that wait for their copy of a shared collection, as a fleet's do when it relists.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Class, Scheduler};
use crate::{Connection, FlowId};

/// Crowds write less often from when so many wait until none does. The small writes of those who have
/// their copies would otherwise take half of a small machine from those who wait (journal/ultra.md).
const LONG_QUEUE: usize = 256;
/// No further copy begins while the link needs longer than this to give those under way one turn each. A
/// copy takes about 20 turns, so they end in about the time that a client needs to move to another server.
const LONGEST_ROUND: Duration = Duration::from_millis(200);
/// At any rate, about 32 may be under way, since the link's rate is judged by many connections.
const SMALLEST_ROUND_BYTES: f64 = 3.6e6;
/// Only watches that have a seat look again, so they are about a thousand at most.
const RECHECK: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct JoiningQueue {
    /// In the order of their arrival.
    waiting: Mutex<BTreeMap<u64, Connection>>,
    is_long: AtomicBool,
}

/// A watch's place in that queue.
pub struct Joining<'a>(&'a JoiningQueue, u64);

impl Scheduler {
    /// Counts a watch as waiting for a shared initial state, for as long as the result is held.
    pub fn joining(&self, connection: &Connection) -> Joining<'_> {
        let mut waiting = self.joining.waiting.lock();
        let place = waiting.last_key_value().map_or(0, |(last, _)| last + 1);
        waiting.insert(place, connection.clone());
        (self.joining.is_long).fetch_or(waiting.len() >= LONG_QUEUE, Relaxed);
        Joining(&self.joining, place)
    }

    /// Waits until the link has room for a further copy, or the watch that `arrived` has waited long enough.
    /// More would only slow each other, and one that has begun cannot go to a server with an idle link.
    /// Readers that have stalled ask for no turn, and so hold up nobody. See journal/slow-link-in-relist.md.
    pub async fn room_for_copy(&self, connection: &Connection, flow: &FlowId, arrived: Instant) {
        let is_full = |address| {
            let state = self.state.lock();
            let most = SMALLEST_ROUND_BYTES.max(state.link.rate() * LONGEST_ROUND.as_secs_f64());
            state.link.paces(address) && state.turns.shared_bytes(flow) as f64 >= most
        };
        while connection.remote_address().is_some_and(is_full)
            && arrived.elapsed() < Class::Shared.rules().patience
        {
            sleep(RECHECK).await;
        }
    }

    /// How many watches are [joining](Self::joining).
    pub fn joining_watches(&self) -> usize {
        self.joining.waiting.lock().len()
    }

    /// The connections of those that would be served last, without any that are closing.
    pub fn last_joining(&self, count: usize) -> Vec<Connection> {
        let waiting = self.joining.waiting.lock();
        let open = (waiting.values().rev()).filter(|it| it.state() == crate::State::Open);
        open.take(count).cloned().collect()
    }
}

impl JoiningQueue {
    pub fn is_long(&self) -> bool {
        self.is_long.load(Relaxed)
    }
}

impl Drop for Joining<'_> {
    fn drop(&mut self) {
        let mut waiting = self.0.waiting.lock();
        waiting.remove(&self.1);
        self.0.is_long.fetch_and(!waiting.is_empty(), Relaxed);
    }
}

#[tokio::test]
async fn crowds_write_less_often_from_when_the_queue_is_long_until_it_is_empty() {
    let (scheduler, crowd) = (Scheduler::new(1), super::Crowd::of(1024).unwrap());
    scheduler.set_free_cores(4.0, 4.0);
    let period_millis = || (scheduler.period(crowd, tokio::time::Instant::now())).as_millis();
    let connections = Vec::from_iter((0..LONG_QUEUE).map(|_| Connection::new(None)));
    let mut waiting = Vec::new();
    for connection in &connections {
        assert_eq!(period_millis(), 51);
        waiting.push(scheduler.joining(connection));
    }
    connections[LONG_QUEUE - 1].close_gracefully();
    let last = scheduler.last_joining(1);
    assert_eq!(last[0].id(), connections[LONG_QUEUE - 2].id());
    waiting.truncate(1);
    assert_eq!(period_millis(), 204);
    waiting.clear();
    assert_eq!(period_millis(), 51);
}
