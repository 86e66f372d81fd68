//! Decides when a list or an initial state may start, by its size and by how many read the same.
//!
//! Each size has its own lane, and so have the copies that a whole fleet takes. A client's own small
//! answer therefore never waits for either. A lane runs a few answers at full speed instead of all of
//! them slowly, and takes waiting clients in turns. Copies and the largest answers also pause while a
//! crowd of own ones is under way. The crowd then finishes much sooner, and the others no later than
//! if all had shared the processor.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_mirror::ticks::Ticks;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::http::pacer::Traffic;
use crate::http::transfers::{Client, Transfer};
use crate::timing::{
    COPY_QUEUE_TIMEOUT, CROWD_CHECK_INTERVAL, EVICT_AFTER, FLOOD_MEMORY, MAX_COURTESY_OF_COPIES,
    PARK_AFTER, QUEUE_TIMEOUT, QUEUE_TIMEOUT_SPREAD,
};

#[derive(Clone, Copy)]
struct Limits {
    max_bytes: usize,
    /// The most answers that may be using the processor at once.
    running: usize,
    /// The most that may have begun, which includes those that wait for a slow reader. A lane also
    /// counts as full with fewer, if they hold much memory.
    open: usize,
    /// The most that may wait for their turn.
    waiting: usize,
    /// A quiet lane saves up this much time at [`FLOODED_BYTES_PER_SECOND`], so that a short flood,
    /// such as a fleet that lists once, is not slowed.
    burst: Duration,
    /// How long an answer may wait for its turn.
    patience: Ticks,
}

/// The lane of answers that many clients read alike, and that are neither small nor bulk.
const COPIES: usize = 2;
const BULK: usize = 3;
const LANES: [Limits; 4] = [
    Limits {
        max_bytes: 256 << 10,
        running: 1024,
        open: 4096,
        waiting: 200_000,
        burst: Duration::from_secs(16),
        patience: QUEUE_TIMEOUT,
    },
    Limits {
        max_bytes: 32 << 20,
        running: 256,
        open: 1024,
        waiting: 100_000,
        burst: Duration::from_secs(16),
        patience: QUEUE_TIMEOUT,
    },
    Limits {
        max_bytes: 32 << 20,
        running: 256,
        open: 1024,
        waiting: 100_000,
        burst: Duration::from_secs(64),
        patience: COPY_QUEUE_TIMEOUT,
    },
    Limits {
        max_bytes: usize::MAX,
        running: 32,
        open: 512,
        waiting: 20_000,
        burst: Duration::ZERO,
        patience: QUEUE_TIMEOUT,
    },
];
/// A lane is flooded when twice as many answers wait as it runs. No speed would satisfy such a
/// crowd, so the lane slows to about one core's worth and leaves the machine to everything else.
const FLOODED_BYTES_PER_SECOND: f64 = 500e6;
/// The memory that a lane's open answers may hold on average. Their number alone would not bound
/// it, because each piece of an answer holds at least one whole object.
const HELD_BYTES_PER_ANSWER: usize = 512 << 10;
/// This many smaller answers at once are a crowd.
const CROWD: usize = 4;
/// So are this many narrow reads that have no answer yet. A few are always at the barrier.
const AWAITED_CROWD: usize = 32;
/// A bulk answer gives way to smaller ones for at most as long as it would take at this speed,
/// which is about the best that it can reach. For a copy it is the time of all that are in its lane.
const COURTESY_BYTES_PER_SECOND: f64 = 2e9;

/// The lane is full, or stayed full for too long.
#[derive(Debug, PartialEq, Eq)]
pub struct Overloaded;

pub struct Admission(Arc<Lanes>);

struct Lanes {
    each: [Mutex<Lane>; LANES.len()],
    /// How many [`Awaited`] there are.
    awaited: AtomicUsize,
}

/// A narrow read that has no answer yet, as while a starting cache fetches its objects.
pub struct Awaited(Arc<Lanes>);

/// The right to send one answer.
pub struct Permit {
    lanes: Arc<Lanes>,
    lane: usize,
    serial: u64,
    /// How much longer it will give way to smaller answers.
    courtesy: Duration,
}

struct Lane {
    limits: Limits,
    /// Waiting or open, in order of arrival.
    answers: BTreeMap<u64, Answer>,
    clients: BTreeMap<Client, Share>,
    /// The clients that have answers waiting, next one first.
    turns: VecDeque<Client>,
    /// How many of `answers` are running. It is never more than `open`.
    running: usize,
    /// How many of `answers` are running or parked.
    open: usize,
    held_bytes: usize,
    next_serial: u64,
    now: Ticks,
    /// When the bytes sent so far would have been sent, at the rate of a flooded lane.
    paid_until: Option<Instant>,
    flooded_until: Ticks,
}

#[derive(Default)]
struct Share {
    /// Serial numbers, oldest first. Some may be of answers that have given up since.
    waiting: VecDeque<u64>,
    running: usize,
}

struct Answer {
    transfer: Arc<Transfer>,
    state: State,
    /// The sizes of its last two pieces, which is what a connection keeps for a stalled reader.
    held: [usize; 2],
}

enum State {
    Waiting {
        until: Ticks,
        start: oneshot::Sender<()>,
    },
    Running,
    /// It has begun, but waits for its reader, and so leaves its turn to another.
    Parked,
}

impl Default for Admission {
    fn default() -> Self {
        let each = LANES.map(|limits| {
            Mutex::new(Lane {
                limits,
                answers: BTreeMap::new(),
                clients: BTreeMap::new(),
                turns: VecDeque::new(),
                running: 0,
                open: 0,
                held_bytes: 0,
                next_serial: 0,
                now: 0,
                paid_until: None,
                flooded_until: 0,
            })
        });
        let awaited = AtomicUsize::new(0);
        Self(Arc::new(Lanes { each, awaited }))
    }
}

impl Admission {
    /// Waits for the turn of an answer of about `bytes`.
    pub async fn admit(
        &self,
        transfer: &Arc<Transfer>,
        bytes: usize,
        has_many_readers: bool,
    ) -> Result<Permit, Overloaded> {
        let lane = match LANES.partition_point(|limits| limits.max_bytes < bytes) {
            1 if has_many_readers => COPIES,
            lane => lane,
        };
        *transfer.traffic.lock() = match lane {
            COPIES => Traffic::Copy,
            BULK => Traffic::Bulk,
            _ => Traffic::Own,
        };
        let ((start, started), arrived) = (oneshot::channel(), Instant::now());
        let serial = self.0.each[lane].lock().arrive(transfer.clone(), start)?;
        let mut permit = Permit {
            lanes: self.0.clone(),
            lane,
            serial,
            courtesy: Duration::ZERO,
        };
        started.await.map_err(|_| Overloaded)?;
        let at_best = Duration::from_secs_f64(bytes as f64 / COURTESY_BYTES_PER_SECOND);
        permit.courtesy = match lane {
            BULK => at_best,
            COPIES => (at_best * self.0.each[lane].lock().answers.len() as u32)
                .min(MAX_COURTESY_OF_COPIES)
                .saturating_sub(arrived.elapsed()),
            _ => Duration::ZERO,
        };
        Ok(permit)
    }

    /// Has copies and bulk answers give way to a narrow read, from its arrival on.
    pub fn await_own(&self) -> Awaited {
        self.0.awaited.fetch_add(1, Relaxed);
        Awaited(self.0.clone())
    }

    pub fn tick(&self, now: Ticks) {
        self.0.each.iter().for_each(|lane| lane.lock().tick(now));
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.awaited.fetch_sub(1, Relaxed);
    }
}

impl Permit {
    /// Accounts for bytes to be sent. Waits if the lane is flooded, or smaller answers go first.
    pub async fn pay(&mut self, bytes: usize) {
        let now = Instant::now();
        let paid_until = {
            let mut lane = self.lanes.each[self.lane].lock();
            lane.hold(self.serial, bytes);
            lane.charge(bytes, now)
        };
        if paid_until > now {
            tokio::time::sleep_until(paid_until).await;
        }
        while self.courtesy >= CROWD_CHECK_INTERVAL && self.is_in_a_crowds_way() {
            self.courtesy -= CROWD_CHECK_INTERVAL;
            tokio::time::sleep(CROWD_CHECK_INTERVAL).await;
        }
    }

    fn is_in_a_crowds_way(&self) -> bool {
        let earlier = self.lanes.each[..self.lane].iter();
        self.lanes.awaited.load(Relaxed) >= AWAITED_CROWD
            || earlier.map(|lane| lane.lock().running).sum::<usize>() >= CROWD
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut lane = self.lanes.each[self.lane].lock();
        lane.remove(self.serial);
        lane.start_waiting();
    }
}

impl Lane {
    fn arrive(
        &mut self,
        transfer: Arc<Transfer>,
        start: oneshot::Sender<()>,
    ) -> Result<u64, Overloaded> {
        // A full queue still takes a client's first few, so that one client cannot close it.
        let queued = self
            .clients
            .get(&transfer.client)
            .map_or(0, |share| share.waiting.len());
        let waiting = self.answers.len() - self.open;
        if waiting >= self.limits.waiting * if queued < self.limits.running { 2 } else { 1 } {
            return Err(Overloaded);
        }
        if queued == 0 {
            self.turns.push_back(transfer.client);
        }
        self.next_serial += 1;
        self.clients
            .entry(transfer.client)
            .or_default()
            .waiting
            .push_back(self.next_serial);
        let state = State::Waiting {
            until: self.now + self.limits.patience + self.next_serial % QUEUE_TIMEOUT_SPREAD,
            start,
        };
        self.answers.insert(
            self.next_serial,
            Answer {
                transfer,
                state,
                held: [0; 2],
            },
        );
        self.start_waiting();
        Ok(self.next_serial)
    }

    fn hold(&mut self, serial: u64, bytes: usize) {
        let answer = self.answers.get_mut(&serial).expect("it is open");
        let [sent, previous] = answer.held;
        answer.held = [previous, bytes];
        self.held_bytes = self.held_bytes + bytes - sent;
    }

    fn is_full(&self) -> bool {
        self.open >= self.limits.open || self.held_bytes >= self.limits.open * HELD_BYTES_PER_ANSWER
    }

    fn charge(&mut self, bytes: usize, now: Instant) -> Instant {
        let earliest = now.checked_sub(self.limits.burst).unwrap_or(now);
        let cost = Duration::from_secs_f64(bytes as f64 / FLOODED_BYTES_PER_SECOND);
        let paid_until = self.paid_until.unwrap_or(earliest).max(earliest) + cost;
        if self.answers.len() - self.open > 2 * self.limits.running {
            self.flooded_until = self.now + FLOOD_MEMORY;
        }
        *self.paid_until.insert(if self.now < self.flooded_until {
            paid_until
        } else {
            paid_until.min(now)
        })
    }

    fn start_waiting(&mut self) {
        let mut passed_over = 0;
        while self.running < self.limits.running
            && !self.is_full()
            && passed_over < self.turns.len()
        {
            let client = self.turns.pop_front().expect("the queue is not empty");
            let share = self
                .clients
                .get_mut(&client)
                .expect("it has answers waiting");
            // The last quarter of the lane is kept for others.
            if share.running >= self.limits.running / 4 * 3 {
                passed_over += 1;
            } else if let Some(answer) = share
                .waiting
                .pop_front()
                .and_then(|next| self.answers.get_mut(&next))
                && let State::Waiting { start, .. } =
                    std::mem::replace(&mut answer.state, State::Running)
            {
                _ = start.send(());
                share.running += 1;
                self.running += 1;
                self.open += 1;
                passed_over = 0;
            }
            if !share.waiting.is_empty() {
                self.turns.push_back(client);
            }
        }
    }

    fn remove(&mut self, serial: u64) {
        let Some(Answer {
            transfer,
            state,
            held,
        }) = self.answers.remove(&serial)
        else {
            return;
        };
        self.held_bytes -= held.iter().sum::<usize>();
        if let State::Running = state {
            self.running -= 1;
            self.clients
                .get_mut(&transfer.client)
                .expect("it has answers running")
                .running -= 1;
        }
        self.open -= usize::from(!matches!(state, State::Waiting { .. }));
    }

    fn tick(&mut self, now: Ticks) {
        self.now = now;
        let is_full = self.is_full();
        self.answers.retain(
            |_,
             Answer {
                 transfer, state, ..
             }| {
                let blocked = transfer.blocked_for(now);
                match state {
                    State::Waiting { until, .. } => return now <= *until,
                    _ if is_full && blocked >= EVICT_AFTER => transfer.connection.abort(),
                    _ => {
                        *state = if blocked >= PARK_AFTER {
                            State::Parked
                        } else {
                            State::Running
                        }
                    }
                }
                true
            },
        );
        self.recount();
        self.start_waiting();
    }

    /// Brings the counts and queues in line with `answers`, and forgets idle clients.
    fn recount(&mut self) {
        self.running = 0;
        for share in self.clients.values_mut() {
            share.running = 0;
            share
                .waiting
                .retain(|serial| self.answers.contains_key(serial));
        }
        for answer in self
            .answers
            .values()
            .filter(|answer| matches!(answer.state, State::Running))
        {
            self.clients
                .entry(answer.transfer.client)
                .or_default()
                .running += 1;
            self.running += 1;
        }
        assert!(
            self.running <= self.open && self.open <= self.answers.len(),
            "a lane of {} answers has {} open and {} running",
            self.answers.len(),
            self.open,
            self.running
        );
        self.turns
            .retain(|client| !self.clients[client].waiting.is_empty());
        self.clients
            .retain(|_, share| share.running > 0 || !share.waiting.is_empty());
    }
}
