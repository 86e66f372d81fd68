//! Decides when small work has to take turns too.
//!
//! A turn costs a few microseconds under a lock that all threads share, which is too much for each
//! get or resumed watch. So small work goes ahead without one, unless its connection has asked for
//! a lot of it *and* the threads are behind. A restarting fleet meets only the second condition, and
//! a server that keeps up with its readers only the first.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Scheduler;
use crate::Connection;

/// What a connection may ask for at once, in the unit of a turn's cost. It covers a node's 22
/// watches and its pods.
const FREE_COST: usize = 1 << 20;
/// It takes this long to earn that again. So 8,000 connections get half a core without turns.
const RENEWAL: Duration = Duration::from_secs(16);
/// The threads are behind if a task that is ready waits this long. They are probed as often.
const LATE: Duration = Duration::from_millis(10);
/// They count as behind until so many probes in a row have been on time.
const PROBES_TO_RECOVER: usize = 100;
/// Turns are what keeps the probes on time, so this many waiting ones count as a late probe.
const LONG_QUEUE: usize = 64;
/// A connection with this many [`Deferred`] requests opens no further batch of streams.
const MAX_DEFERRED: usize = 64;
/// Stock clients pause for longer than this before they try a request again.
const REPEAT_WITHIN: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Allowance {
    /// When the connection will have earned all that it has asked for.
    earned: Option<Instant>,
    /// When it last asked for more.
    exceeded: Option<Instant>,
    /// What it has asked about shortly after such a moment, and when.
    subjects: Vec<(u64, Instant)>,
}

#[derive(Default)]
pub(super) struct Congestion {
    is_behind: AtomicBool,
    /// Whether a connection has gone over its allowance since the probes last stopped.
    is_probing: AtomicBool,
    wanted: Notify,
}

/// A request that waits for its first turn, and so has met no limit that could refuse it.
pub struct Deferred(Connection);

impl Connection {
    /// Counts a request as deferred for as long as the result is held.
    pub fn defer_request(&self) -> Deferred {
        self.shared.mailbox.lock().flow.deferred += 1;
        Deferred(self.clone())
    }

    /// Notes a request about `subject`. Says whether the connection is beyond its allowance, and has
    /// only just asked about the same.
    pub fn repeats_beyond_allowance(&self, subject: u64) -> bool {
        let allowance = &mut self.shared.mailbox.lock().flow.allowance;
        allowance.repeats(subject, Instant::now())
    }

    /// If not, further requests are left unparsed, which costs neither memory nor time.
    pub(crate) fn takes_requests(&self) -> bool {
        self.shared.mailbox.lock().flow.deferred < MAX_DEFERRED
    }
}

impl Drop for Deferred {
    fn drop(&mut self) {
        self.0.shared.mailbox.lock().flow.deferred -= 1;
    }
}

impl Allowance {
    /// Says whether `cost` was within it.
    fn spend(&mut self, cost: usize, now: Instant) -> bool {
        let share = cost.min(2 * FREE_COST) as f64 / FREE_COST as f64;
        let earned = self.earned.map_or(now, |it| it.max(now)) + RENEWAL.mul_f64(share);
        self.earned = Some(earned.min(now + RENEWAL));
        let is_within = earned <= now + RENEWAL;
        if !is_within {
            self.exceeded = Some(now);
        }
        is_within
    }

    fn repeats(&mut self, subject: u64, now: Instant) -> bool {
        let is_recent = |at: Instant| now < at + REPEAT_WITHIN;
        if !self.exceeded.is_some_and(is_recent) {
            return false;
        }
        let repeats = (self.subjects.iter()).any(|&(it, at)| it == subject && is_recent(at));
        (self.subjects).retain(|&(it, at)| it != subject && is_recent(at));
        self.subjects.push((subject, now));
        repeats
    }
}

impl Scheduler {
    /// Notes small work of about `cost`, and says whether it has to be done in turns.
    pub fn is_busy(&self, connection: &Connection, cost: usize) -> bool {
        let now = Instant::now();
        if connection
            .shared
            .mailbox
            .lock()
            .flow
            .allowance
            .spend(cost, now)
        {
            return false;
        }
        let Congestion {
            is_behind,
            is_probing,
            wanted,
        } = &self.congestion;
        if !is_probing.load(Relaxed) && !is_probing.swap(true, Relaxed) {
            wanted.notify_one();
        }
        is_behind.load(Relaxed)
    }

    /// Finds out whether the threads are behind, whenever that matters. It never ends.
    pub(super) async fn probe_threads(&self) {
        let Congestion {
            is_behind,
            is_probing,
            wanted,
        } = &self.congestion;
        loop {
            wanted.notified().await;
            let mut probes_left = 1;
            while probes_left > 0 {
                let due = Instant::now() + LATE;
                sleep_until(due).await;
                // A timer's task may be put ahead of the others, and one that yields goes behind them.
                tokio::task::yield_now().await;
                let is_queue_long = || self.state.lock().turns.waiting() > LONG_QUEUE;
                probes_left =
                    match due.elapsed() > LATE || (is_behind.load(Relaxed) && is_queue_long()) {
                        true => PROBES_TO_RECOVER,
                        false => probes_left - 1,
                    };
                is_behind.store(probes_left > 0, Relaxed);
            }
            is_probing.store(false, Relaxed);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_connection_that_asks_for_much_is_busy_and_only_while_the_threads_are_behind() {
    use tokio::time::{advance, sleep};

    let scheduler = Scheduler::new(1);
    tokio::spawn(scheduler.clone().run());
    let [node, flood] = [(); 2].map(|()| Connection::new(None));
    assert!((0..1000).all(|_| !scheduler.is_busy(&flood, 8 << 10)));
    tokio::task::yield_now().await;
    advance(3 * LATE).await;
    sleep(LATE).await;
    assert!(scheduler.is_busy(&flood, 8 << 10));
    assert!((0..100).all(|_| !scheduler.is_busy(&node, 8 << 10)));
    sleep(Duration::from_secs(2)).await;
    assert!(!scheduler.is_busy(&flood, FREE_COST));
}
