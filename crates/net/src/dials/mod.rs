//! Decides whose TLS handshake goes next, and makes none for a dial that nobody waits for any more.
//!
//! A Go client dials once for each watch, and keeps only the first connection that is ready. So an
//! address gets its few needed handshakes together, and dials that are probably spare come last, or are
//! closed. See journal/spare-dials.md and journal/dials-under-overload.md.

mod burst;
mod crowd;
mod dial;
mod first_requests;
mod pressure;
mod queue;
mod replies;
mod rotation;
mod search;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use self::dial::Handshake;
pub(crate) use self::dial::{Dial, Numbering, Outcome};
pub(crate) use self::first_requests::{FirstRequests, RequestCounter};
pub(crate) use self::queue::Origin;
use self::queue::{Fate, Queue};
use crate::capacity::CAPACITY;
use crate::monitoring::COUNTERS;

const TICK: Duration = Duration::from_millis(10);
/// How long the last clients of a handover may take to dial.
const HANDOVER_TAIL: Duration = Duration::from_secs(5);
/// A parked dial holds one of its balancer's local ports, which run short at about 14,000.
const MOST_PARKED: usize = 8192;

type Waiter = oneshot::Sender<Fate>;

/// The dials of one port that have sent a hello. [`Dials::keep_time`] must be running.
pub(crate) struct Dials {
    queue: Mutex<Queue<Waiter>>,
    parked: Notify,
}

/// One dial's place, from its hello until the client has said a word or left.
pub(crate) struct Ticket {
    dials: Arc<Dials>,
    origin: Origin,
    id: u64,
    /// `None` once it has been read.
    fate: Option<oneshot::Receiver<Fate>>,
    has_turn: bool,
    /// `None` unless the dial was answered. It is told on drop.
    outcome: Option<(Handshake, Outcome)>,
}

impl Dials {
    pub fn new(turns: usize) -> Arc<Self> {
        let most_parked = MOST_PARKED.min(CAPACITY.limit / 2);
        Arc::new(Self {
            queue: Mutex::new(Queue::new(Instant::now(), turns, most_parked)),
            parked: Notify::new(),
        })
    }

    /// See [`Steering::expect_handover`](crate::Steering::expect_handover).
    pub fn expect_handover(&self) {
        self.queue.lock().handover_until = Instant::now() + HANDOVER_TAIL;
    }

    /// The balancers hold dials back until these are settled, so the port is further behind than it can see.
    pub fn note_held_back(&self) {
        self.with(Queue::note_held_back);
    }

    pub fn has_parked(&self) -> bool {
        self.queue.lock().parked() > 0
    }

    pub fn is_busy(&self) -> bool {
        self.queue.lock().is_busy()
    }

    pub fn arrive(self: &Arc<Self>, origin: Origin, dial: Dial) -> Ticket {
        let (waiter, fate) = oneshot::channel();
        let id = self.with(|queue, now| queue.arrive(now, origin, dial, waiter));
        if fate.is_empty() {
            self.parked.notify_one();
        }
        Ticket {
            dials: self.clone(),
            origin,
            id,
            fate: Some(fate),
            has_turn: false,
            outcome: None,
        }
    }

    pub async fn keep_time(self: Arc<Self>) -> Infallible {
        loop {
            self.parked.notified().await;
            loop {
                sleep(TICK).await;
                self.with(Queue::tick);
                if !self.has_parked() {
                    break;
                }
            }
        }
    }

    /// Fates are told under the lock, so a dial that is no longer parked finds its own.
    fn with<T>(&self, act: impl FnOnce(&mut Queue<Waiter>, Instant) -> T) -> T {
        let mut queue = self.queue.lock();
        let parked = queue.parked() as i64;
        let result = act(&mut queue, Instant::now());
        COUNTERS
            .waiting_dials
            .inc_by(queue.parked() as i64 - parked);
        for (waiter, fate) in queue.fates.drain(..) {
            _ = waiter.send(fate);
        }
        result
    }
}

impl Ticket {
    /// Waits for the dial's turn. False if it is spare.
    pub async fn turn(&mut self) -> bool {
        let fate = self.fate.as_mut().expect("it is asked for once").await;
        self.learn(fate.ok());
        self.has_turn
    }

    fn learn(&mut self, fate: Option<Fate>) {
        self.fate = None;
        if let Some(Fate::Answered(handshake)) = fate {
            (self.has_turn, self.outcome) = (true, Some((handshake, Outcome::Failed)));
        }
    }

    /// Call once the hello is answered, before waiting for the client.
    pub fn end_turn(&mut self) {
        if std::mem::take(&mut self.has_turn) {
            self.dials.with(Queue::end_turn);
        }
    }

    /// Without this, an answered dial counts as failed.
    pub fn finish(mut self, outcome: Outcome) {
        self.outcome = self.outcome.take().map(|(it, _)| (it, outcome));
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(mut fate) = self.fate.take()
            && !(self.dials).with(|queue, _| queue.leave(self.origin, self.id))
        {
            self.learn(fate.try_recv().ok());
        }
        self.end_turn();
        if let Some((handshake, outcome)) = self.outcome.take() {
            (self.dials).with(|queue, now| queue.finish(now, self.origin, handshake, outcome));
        }
    }
}
