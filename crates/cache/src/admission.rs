//! Decides when a list or an initial state may start, by its size in bytes.
//!
//! Each size has its own lane, so a small answer never waits for a large one. A lane runs a few
//! answers at full speed instead of all of them slowly, and takes waiting clients in turns. The
//! largest answers also give way to a crowd of smaller ones: that ends much sooner, and they no later.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_mirror::ticks::{Ticks, seconds};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::outflow::{Client, Outflow};

#[derive(Clone, Copy)]
struct Limits {
    max_bytes: usize,
    /// Answers that are using the processor.
    running: usize,
    /// Those, plus the ones that wait for their readers. Fewer, if they hold much memory.
    open: usize,
    waiting: usize,
    /// How much of [`FLOODED_BYTES_PER_SECOND`] a quiet lane saves up.
    burst: Duration,
}

const LANES: [Limits; 3] = [
    Limits {
        max_bytes: 256 << 10,
        running: 1024,
        open: 4096,
        waiting: 200_000,
        burst: Duration::from_secs(16),
    },
    Limits {
        max_bytes: 32 << 20,
        running: 256,
        open: 1024,
        waiting: 100_000,
        burst: Duration::from_secs(16),
    },
    Limits {
        max_bytes: usize::MAX,
        running: 32,
        open: 512,
        waiting: 20_000,
        burst: Duration::ZERO,
    },
];
/// A lane is flooded when twice as many answers wait as it runs. No speed would satisfy such a
/// crowd, so the lane slows to about one core's worth and leaves the machine to everything else.
const FLOODED_BYTES_PER_SECOND: f64 = 500e6;
/// What open answers may hold on average. A piece is never less than a whole object.
const HELD_BYTES_PER_ANSWER: usize = 512 << 10;
/// A flood that has just been refused is about to come back.
const FLOOD_MEMORY: Ticks = seconds(5);
/// This many smaller answers at once are a crowd.
const CROWD: usize = 4;
const CROWD_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A bulk answer gives way for at most as long as it would take at this speed, about its best.
const COURTESY_BYTES_PER_SECOND: f64 = 2e9;
/// An answer whose reader has kept it waiting this long makes way for another.
const PARK_AFTER: Ticks = 2;
/// When a lane has no room left, one that has waited this long for its reader is dropped.
const EVICT_AFTER: Ticks = seconds(2);
const PATIENCE: Ticks = seconds(10);
/// Added to it in part, so that a crowd that came together is not refused, and back, together.
const PATIENCE_SPREAD: Ticks = seconds(4);

/// The lane is full, or stayed full for too long.
#[derive(Debug, PartialEq, Eq)]
pub struct Overloaded;

pub struct Admission(Arc<Lanes>);

type Lanes = [Mutex<Lane>; LANES.len()];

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
    running: usize,
    open: usize,
    held_bytes: usize,
    next_serial: u64,
    now: Ticks,
    /// When the bytes sent so far are paid for, at the flooded rate.
    paid_until: Option<Instant>,
    flooded_until: Ticks,
}

#[derive(Default)]
struct Share {
    /// May still name answers that have given up.
    waiting: VecDeque<u64>,
    running: usize,
}

struct Answer {
    outflow: Arc<Outflow>,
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
    Parked,
}

impl Default for Admission {
    fn default() -> Self {
        Self(Arc::new(LANES.map(|limits| {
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
        })))
    }
}

impl Admission {
    /// Waits for the turn of an answer of about `bytes`.
    pub async fn admit(&self, outflow: &Arc<Outflow>, bytes: usize) -> Result<Permit, Overloaded> {
        let lane = LANES.partition_point(|limits| limits.max_bytes < bytes);
        let (start, started) = oneshot::channel();
        let serial = self.0[lane].lock().arrive(outflow.clone(), start)?;
        let courtesy = match lane == LANES.len() - 1 {
            true => Duration::from_secs_f64(bytes as f64 / COURTESY_BYTES_PER_SECOND),
            false => Duration::ZERO,
        };
        let permit = Permit {
            lanes: self.0.clone(),
            lane,
            serial,
            courtesy,
        };
        started.await.map(|()| permit).map_err(|_| Overloaded)
    }

    pub fn tick(&self, now: Ticks) {
        self.0.iter().for_each(|lane| lane.lock().tick(now));
    }
}

impl Permit {
    /// Accounts for bytes to be sent. Waits if the lane is flooded, or smaller answers go first.
    pub async fn pay(&mut self, bytes: usize) {
        let now = Instant::now();
        let paid_until = {
            let mut lane = self.lanes[self.lane].lock();
            lane.hold(self.serial, bytes);
            lane.charge(bytes, now)
        };
        if paid_until > now {
            tokio::time::sleep_until(paid_until).await;
        }
        while self.courtesy >= CROWD_CHECK_INTERVAL && self.smaller_running() >= CROWD {
            self.courtesy -= CROWD_CHECK_INTERVAL;
            tokio::time::sleep(CROWD_CHECK_INTERVAL).await;
        }
    }

    fn smaller_running(&self) -> usize {
        let smaller = self.lanes[..self.lane].iter();
        smaller.map(|lane| lane.lock().running).sum()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut lane = self.lanes[self.lane].lock();
        lane.remove(self.serial);
        lane.start_waiting();
    }
}

impl Lane {
    fn arrive(
        &mut self,
        outflow: Arc<Outflow>,
        start: oneshot::Sender<()>,
    ) -> Result<u64, Overloaded> {
        // A full queue still takes a client's first few, so that one client cannot close it.
        let queued = self
            .clients
            .get(&outflow.client)
            .map_or(0, |share| share.waiting.len());
        let waiting = self.answers.len() - self.open;
        if waiting >= self.limits.waiting * if queued < self.limits.running { 2 } else { 1 } {
            return Err(Overloaded);
        }
        if queued == 0 {
            self.turns.push_back(outflow.client);
        }
        self.next_serial += 1;
        self.clients
            .entry(outflow.client)
            .or_default()
            .waiting
            .push_back(self.next_serial);
        let state = State::Waiting {
            until: self.now + PATIENCE + self.next_serial % PATIENCE_SPREAD,
            start,
        };
        self.answers.insert(
            self.next_serial,
            Answer {
                outflow,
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
            outflow,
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
                .get_mut(&outflow.client)
                .expect("it has answers running")
                .running -= 1;
        }
        self.open -= usize::from(!matches!(state, State::Waiting { .. }));
    }

    fn tick(&mut self, now: Ticks) {
        self.now = now;
        let is_full = self.is_full();
        self.answers.retain(|_, Answer { outflow, state, .. }| {
            let blocked = outflow.blocked_for(now);
            match state {
                State::Waiting { until, .. } => return now <= *until,
                _ if is_full && blocked >= EVICT_AFTER => outflow.connection.abort(),
                _ => {
                    *state = if blocked >= PARK_AFTER {
                        State::Parked
                    } else {
                        State::Running
                    }
                }
            }
            true
        });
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
                .entry(answer.outflow.client)
                .or_default()
                .running += 1;
            self.running += 1;
        }
        self.turns
            .retain(|client| !self.clients[client].waiting.is_empty());
        self.clients
            .retain(|_, share| share.running > 0 || !share.waiting.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidemark_net::Identity;

    use super::*;

    const BULK: usize = 1 << 30;

    fn outflow(name: &str) -> Arc<Outflow> {
        let peer = tidemark_net::Peer::detached(Identity::new(name, []));
        Outflow::new(Client::of(&peer, ""), peer.connection)
    }

    fn admit_all(admission: &Admission, outflow: &Arc<Outflow>) -> Vec<Permit> {
        std::iter::from_fn(|| admission.admit(outflow, BULK).now_or_never()?.ok()).collect()
    }

    #[test]
    fn one_client_cannot_fill_a_lane_and_a_full_lane_holds_up_no_smaller_answer() {
        let admission = Admission::default();
        let greedy = admit_all(&admission, &outflow("greedy"));
        let other = admit_all(&admission, &outflow("other"));
        assert_eq!((greedy.len(), other.len()), (24, 8));
        for bytes in [100, 1 << 20] {
            assert!(matches!(
                admission.admit(&outflow("greedy"), bytes).now_or_never(),
                Some(Ok(_))
            ));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_flooded_lane_is_slowed() {
        let (admission, client) = (Admission::default(), outflow("greedy"));
        let mut running = admit_all(&admission, &client);
        let began = Instant::now();
        running[0].pay(BULK).await;
        assert_eq!(began.elapsed(), Duration::ZERO);
        let mut waiting: Vec<_> = (0..65)
            .map(|_| Box::pin(admission.admit(&client, BULK)))
            .collect();
        assert!(
            waiting
                .iter_mut()
                .all(|answer| answer.now_or_never().is_none())
        );
        running[0].pay(1_000_000_000).await;
        assert_eq!(began.elapsed().as_secs(), 2);
        drop(waiting);
        running[0].pay(1_000_000_000).await;
        assert_eq!(began.elapsed().as_secs(), 4, "the flood may come back");
        admission.tick(FLOOD_MEMORY);
        running[0].pay(1_000_000_000).await;
        assert_eq!(began.elapsed().as_secs(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn a_bulk_answer_gives_way_while_a_crowd_lasts_but_not_for_ever() {
        let (admission, client) = (Admission::default(), outflow("client"));
        let admit = |bytes| {
            admission
                .admit(&client, bytes)
                .now_or_never()
                .unwrap()
                .unwrap()
        };
        let crowd = || (0..CROWD).map(|_| admit(1000)).collect::<Vec<_>>();
        let (mut bulk, mut medium, first) = (admit(2_000_000_000), admit(1 << 20), crowd());
        let began = Instant::now();
        medium.pay(1).await;
        assert_eq!(began.elapsed(), Duration::ZERO);
        tokio::join!(bulk.pay(1), async {
            tokio::time::sleep(Duration::from_millis(295)).await;
            drop(first);
        });
        assert_eq!(began.elapsed(), Duration::from_millis(300));
        let _endless = crowd();
        bulk.pay(1).await;
        bulk.pay(1).await;
        assert_eq!(began.elapsed(), Duration::from_secs(1));
    }

    #[tokio::test]
    async fn answers_that_hold_large_pieces_fill_a_lane_sooner() {
        let (admission, client) = (Admission::default(), outflow("client"));
        let admit = || admission.admit(&client, BULK).now_or_never();
        let mut first = admit().unwrap().unwrap();
        let half = LANES[2].open * HELD_BYTES_PER_ANSWER / 2;
        for (piece, has_room) in [(half, true), (half, false), (1, true), (2 * half, false)] {
            first.pay(piece).await;
            assert_eq!(admit().is_some(), has_room);
        }
        drop(first);
        assert!(admit().is_some());
    }

    #[test]
    fn every_queue_refuses_at_once_when_full_and_keeps_room_for_another_client() {
        let (admission, greedy, other) = (Admission::default(), outflow("a"), outflow("b"));
        for (lane, limits) in admission.0.iter().zip(LANES) {
            let arrive =
                |outflow: &Arc<Outflow>| lane.lock().arrive(outflow.clone(), oneshot::channel().0);
            let taken = (0..10 * limits.waiting).filter(|_| arrive(&greedy).is_ok());
            assert_eq!(taken.count(), limits.running / 4 * 3 + limits.waiting);
            let taken = (0..10 * limits.running).filter(|_| arrive(&other).is_ok());
            assert_eq!(taken.count(), limits.running / 4 + limits.running);
        }
    }

    #[test]
    fn a_crowd_that_waited_together_is_refused_a_few_at_a_time() {
        let (admission, client) = (Admission::default(), outflow("greedy"));
        let _running = admit_all(&admission, &client);
        let mut waiting: Vec<_> = (0..10 * PATIENCE_SPREAD)
            .map(|_| Box::pin(admission.admit(&client, BULK)))
            .collect();
        for now in 0..=PATIENCE + PATIENCE_SPREAD {
            admission.tick(now);
            let before = waiting.len();
            waiting.retain_mut(|answer| answer.now_or_never().is_none());
            assert_eq!(before - waiting.len(), if now > PATIENCE { 10 } else { 0 });
        }
    }

    #[test]
    fn waiting_clients_take_turns_and_give_up_in_time() {
        let admission = Admission::default();
        let mut held: Vec<_> = ["a", "b"]
            .iter()
            .flat_map(|name| admit_all(&admission, &outflow(name)))
            .collect();
        let outflows = ["greedy", "greedy", "greedy", "modest"].map(outflow);
        let mut waiting = outflows
            .each_ref()
            .map(|outflow| Box::pin(admission.admit(outflow, BULK)));
        assert!(
            waiting
                .iter_mut()
                .all(|answer| answer.now_or_never().is_none())
        );
        held.truncate(held.len() - 2);
        admission.tick(PATIENCE + PATIENCE_SPREAD);
        let outcomes = waiting.map(|answer| answer.now_or_never().unwrap());
        assert_eq!(
            outcomes.each_ref().map(Result::is_ok),
            [true, false, false, true]
        );
    }
}
