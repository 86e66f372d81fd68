//! Spreads large writes and crowds' writes over time, so that the cache's link never queues.
//!
//! TCP cannot do that for thousands of connections, since each may always send a few packets. A
//! full link would delay everything on it, the probes and the feed included. So whatever is large
//! or shared waits here, and small writes go past. [`speed`] finds the link's rate, [`budget`] shares
//! it out, and a [`Turn`] is how a crowd's watcher waits. Clients on this machine use no link.

mod budget;
mod speed;
#[cfg(test)]
mod tests;
mod turn;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_net::{Connection, Sent};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use self::budget::Budget;
pub use self::budget::Traffic;
use self::speed::Speed;
pub use self::turn::Turn;
use crate::timing::TIMER_RESOLUTION;

/// A smaller write never waits. It is also what a turn costs, since links limit packets as well as bytes.
pub const SMALL_BYTES: usize = 8 << 10;
/// A crowd goes in eight bunches, by the top bits of each phase. Threads then stay awake from one
/// write to the next, on both ends, and waking one costs as much as a write.
const BUNCHES: u32 = 0b111 << 29;
/// How many connections are sampled in each millisecond.
const SAMPLES_PER_STEP: usize = 2;

pub struct Pacer {
    origin: Instant,
    state: Mutex<State>,
    /// Tells [`Pacer::run`] that there is something to do again.
    wanted: Notify,
    wants_samples: AtomicBool,
}

struct State {
    /// The turns that wait for their moment.
    turns: BTreeMap<Instant, Vec<Arc<Turn>>>,
    budget: Budget<Waiter>,
    speed: Speed,
    stepped: Instant,
    /// Whether [`Pacer::run`] waits to be told, and not for its timer.
    is_idle: bool,
    /// Connections that are about to write.
    offered: Vec<Connection>,
}

enum Waiter {
    Turn(Arc<Turn>),
    Write(oneshot::Sender<()>),
}

/// What a connection had sent, and when that should have been acknowledged.
struct Sample {
    connection: Connection,
    sent: Sent,
    due: Instant,
}

impl Default for Pacer {
    fn default() -> Self {
        let origin = Instant::now();
        Self {
            origin,
            state: Mutex::new(State {
                turns: BTreeMap::new(),
                budget: Budget::default(),
                speed: Speed::default(),
                stepped: origin,
                is_idle: false,
                offered: Vec::new(),
            }),
            wanted: Notify::new(),
            wants_samples: false.into(),
        }
    }
}

impl Pacer {
    /// The first moment after `after` of a beat with this `period`. All streams of a connection have
    /// its `phase`, and so share writes.
    pub fn beat(&self, phase: u32, period: Duration, after: Instant) -> Instant {
        let (period, now) = (period.as_millis().max(1), (after - self.origin).as_millis());
        let wait = period - (now + ((u128::from(phase) * period) >> 32)) % period;
        self.origin + Duration::from_millis((now + wait) as u64)
    }

    /// Pays for a write to another machine. If it has to wait, the receiver says for how long.
    pub fn pay(&self, traffic: Traffic, bytes: usize) -> Option<oneshot::Receiver<()>> {
        let mut state = self.state.lock();
        self.rouse(&mut state);
        if state.budget.try_spend(traffic, bytes as f64) {
            return None;
        }
        let (release, released) = oneshot::channel();
        // A crowd's watcher has waited already, for its turn.
        let is_ahead = traffic == Traffic::Crowd;
        (state.budget).wait(traffic, bytes as f64, Waiter::Write(release), is_ahead);
        Some(released)
    }

    /// Call before each write to another machine, paid or not. A few are sampled.
    pub fn offer(&self, connection: &Connection) {
        if self.wants_samples.load(Relaxed) {
            let offered = &mut self.state.lock().offered;
            if offered.iter().all(|other| other.id() != connection.id()) {
                offered.push(connection.clone());
            }
            (self.wants_samples).store(offered.len() < SAMPLES_PER_STEP, Relaxed);
        }
    }

    /// The most bytes a second that it lets out at present.
    pub fn rate(&self) -> f64 {
        self.state.lock().speed.rate()
    }

    fn ask(&self, turn: Arc<Turn>, period: Duration) {
        let moment = self.beat(turn.phase & BUNCHES, period, Instant::now());
        let mut state = self.state.lock();
        state.turns.entry(moment).or_default().push(turn);
        self.rouse(&mut state);
    }

    fn rouse(&self, state: &mut State) {
        if std::mem::take(&mut state.is_idle) {
            state.earn(Instant::now());
            self.wanted.notify_one();
        }
    }

    /// Lets waiters go, for ever.
    pub async fn run(self: Arc<Self>) {
        let (mut samples, mut released) = (Vec::<Sample>::new(), Vec::new());
        loop {
            let now = Instant::now();
            let judged = samples.extract_if(.., |sample| sample.due <= now);
            let verdicts =
                Vec::from_iter(judged.filter_map(|it| {
                    Some((it.connection.id(), !it.connection.has_arrived(it.sent)?))
                }));
            let (offered, tolerance, is_idle) = {
                let state = &mut *self.state.lock();
                for (connection, is_late) in verdicts {
                    state.speed.witness(connection, is_late);
                }
                let has_spent = state.earn(now);
                state.release(now, &mut released);
                let is_paying = has_spent || !released.is_empty() || state.budget.has_waiting();
                self.wants_samples.store(is_paying, Relaxed);
                let offered = std::mem::take(&mut state.offered);
                state.is_idle = !is_paying
                    && state.turns.is_empty()
                    && samples.is_empty()
                    && offered.is_empty();
                (offered, state.speed.tolerance(), state.is_idle)
            };
            samples.extend(offered.into_iter().filter_map(|connection| {
                let sent = connection.sent()?;
                let due = now + sent.round_trip + tolerance;
                Some(Sample {
                    connection,
                    sent,
                    due,
                })
            }));
            for waiter in released.drain(..) {
                match waiter {
                    Waiter::Turn(turn) => turn.give(),
                    Waiter::Write(release) => _ = release.send(()),
                }
            }
            match is_idle {
                true => self.wanted.notified().await,
                // The timer rounds up, to the next millisecond.
                false => sleep_until(now + TIMER_RESOLUTION / 2).await,
            }
        }
    }
}

impl State {
    /// Brings the budget and the speed up to `now`. Says whether anything was spent since the last time.
    fn earn(&mut self, now: Instant) -> bool {
        let elapsed = now - self.stepped;
        self.stepped = self.stepped.max(now);
        let has_held_back = self.budget.has_waiting();
        let spent = self.budget.earn(elapsed, self.speed.rate());
        self.speed.pass(elapsed, spent, has_held_back);
        spent > 0.0
    }

    fn release(&mut self, now: Instant, released: &mut Vec<Waiter>) {
        while let Some(due) = self.turns.first_entry().filter(|it| *it.key() <= now) {
            let mut turns = due.remove();
            // The streams of one connection are then woken before its task has run.
            turns.sort_by_key(|turn| turn.connection.id());
            for turn in turns {
                match turn.connection.is_remote() {
                    true => (self.budget).wait(
                        Traffic::Crowd,
                        SMALL_BYTES as f64,
                        Waiter::Turn(turn),
                        false,
                    ),
                    false => released.push(Waiter::Turn(turn)),
                }
            }
        }
        released.extend(std::iter::from_fn(|| self.budget.release()));
    }
}
