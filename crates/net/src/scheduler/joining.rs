//! The watches that wait for their copy of a shared collection, as a fleet's do when it relists.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use super::Scheduler;
use crate::Connection;

/// Crowds write less often from when so many wait until none does. The small writes of those who have
/// their copies would otherwise take half of a small machine from those who wait (journal/ultra.md).
const LONG_QUEUE: usize = 256;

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
