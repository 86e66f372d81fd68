//! The one place where a server rations its cores, its link and its memory among its answers.
//!
//! [`class`] has the table of shares and limits. A large answer first waits for [`places`], which
//! bound memory. Its connection then takes [`turns`] to write, which share the cores and the link.
//! [`link`] finds the link's speed, since TCP alone would let thousands of connections queue on it and
//! delay the server's own probes. Those four decide, and this module gives them a clock and wakes the
//! connections, whose side is in [`flow`].

mod class;
mod flow;
mod link;
mod places;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

pub use self::class::Class;
use self::class::PLACE_BYTES;
pub(crate) use self::flow::Flow;
use self::link::{Link, Witness};
use self::places::{Places, Ticket};
use self::turns::{Cores, Turn, Turns};
use crate::Connection;
use crate::wire::Sent;

/// A crowd goes in eight bunches, by the top bits of each phase. Threads then stay awake from one
/// write to the next, on both ends, and waking one costs as much as a write.
const BUNCHES: u32 = 0b111 << 29;
/// The link is looked at in every millisecond while it is in use. Timers round this up.
const STEP: Duration = Duration::from_micros(500);
/// How many connections are sampled in each step.
const SAMPLES_PER_STEP: usize = 2;
/// Up to this much is added to an answer's patience, so that a crowd is not refused all at once.
const PATIENCE_SPREAD_MS: u64 = 4000;

/// Shares one server among its answers. [`Scheduler::run`] must be running.
pub struct Scheduler {
    origin: Instant,
    cores: usize,
    places: [Mutex<Places<oneshot::Sender<()>>>; Class::ALL.len()],
    is_bulk_flooded: AtomicBool,
    /// How many [`Urgent`]s there are.
    urgent: AtomicUsize,
    state: Mutex<State>,
    /// The connections whose crowds have something to write, by the moment at which they may.
    beats: Mutex<BTreeMap<Instant, Vec<Connection>>>,
    /// Tells [`Scheduler::run`] that it is needed sooner than it thinks.
    wanted: Notify,
}

struct State {
    turns: Turns<Connection>,
    link: Link,
    stepped: Instant,
    /// Whether [`Scheduler::run`] is looking at the link in every step.
    is_stepping: bool,
    /// Connections that have just written.
    offered: Vec<Connection>,
}

/// What a connection had sent, and when that should have been acknowledged.
struct Sample {
    connection: Connection,
    sent: Sent,
    expected: Instant,
    /// How long after that it is looked at.
    tolerance: Duration,
}

/// Too many answers of a class wait, or one has waited for too long.
#[derive(Debug, PartialEq, Eq)]
pub struct Overloaded;

/// The right to have one answer under way.
pub struct Permit {
    scheduler: Arc<Scheduler>,
    class: Class,
    ticket: Ticket,
}

/// A small read that is waiting for its data, as while a starting cache fetches it.
pub struct Urgent<'a>(&'a AtomicUsize);

impl Scheduler {
    /// `threads` serve the connections.
    pub fn new(threads: usize) -> Arc<Self> {
        let origin = Instant::now();
        Arc::new(Self {
            origin,
            // One thread is left to wait for the sockets, so that a new request is seen at once.
            cores: threads.saturating_sub(1).max(2),
            places: Class::ALL.map(|class| Mutex::new(Places::new(class.rules()))),
            is_bulk_flooded: false.into(),
            urgent: AtomicUsize::new(0),
            state: Mutex::new(State {
                turns: Turns::default(),
                link: Link::default(),
                stepped: origin,
                is_stepping: false,
                offered: Vec::new(),
            }),
            beats: Mutex::default(),
            wanted: Notify::new(),
        })
    }

    /// Waits until an answer may begin that holds about `held_bytes` at a time. Clients take turns.
    pub async fn admit(
        self: &Arc<Self>,
        class: Class,
        client: u64,
        held_bytes: usize,
    ) -> Result<Permit, Overloaded> {
        let (start, started) = oneshot::channel();
        let ticket = self.change_places(class, |all| {
            all.arrive(client, places_for(held_bytes), start)
        });
        let permit = Permit {
            ticket: ticket.ok_or(Overloaded)?,
            scheduler: self.clone(),
            class,
        };
        // Any large odd factor scatters consecutive numbers.
        let spread =
            Duration::from_millis(permit.ticket.serial().wrapping_mul(1543) % PATIENCE_SPREAD_MS);
        let outcome = timeout(class.rules().patience + spread, started).await;
        outcome.map(|_| permit).or(Err(Overloaded))
    }

    fn change_places<T>(
        &self,
        class: Class,
        change: impl FnOnce(&mut Places<oneshot::Sender<()>>) -> T,
    ) -> T {
        let mut places = self.places[class as usize].lock();
        let outcome = change(&mut places);
        let started = Vec::from_iter(std::iter::from_fn(|| places.start_next()));
        if class == Class::Bulk {
            self.is_bulk_flooded.store(places.is_flooded(), Relaxed);
        }
        drop(places);
        started.into_iter().for_each(|start| _ = start.send(()));
        outcome
    }

    /// Whether a further answer of `class` would have to wait for one to end.
    pub fn is_full(&self, class: Class) -> bool {
        self.places[class as usize].lock().is_full()
    }

    /// Keeps a core from shared and bulk answers, for as long as the result is held. A fleet's own
    /// answers then finish much sooner, and the large ones no later than if all had shared the cores.
    pub fn urgent(&self) -> Urgent<'_> {
        self.urgent.fetch_add(1, Relaxed);
        Urgent(&self.urgent)
    }

    /// The most bytes a second that it lets onto the link at present.
    pub fn rate(&self) -> f64 {
        self.state.lock().link.rate()
    }

    /// How long writes wait for the link, and then for their acknowledgements beyond the round trip.
    /// A few clients that are slow, far away or dead do not count. Call it several times a second.
    pub fn link_delay(&self) -> Duration {
        let state = self.state.lock();
        let wait = state.turns.held_back_bytes() as f64 / state.link.rate();
        drop(state);
        Duration::from_secs_f64(wait) + crate::link_delay::of_acknowledgements()
    }

    /// The first moment after `after` of a beat with this `period`. All streams of a connection have
    /// its `phase`, and so share writes.
    pub fn beat(&self, phase: u32, period: Duration, after: Instant) -> Instant {
        let period = (period.as_millis() as u64).max(1);
        let now = (after - self.origin).as_millis() as u64;
        let wait = period - (now + ((u64::from(phase) * period) >> 32)) % period;
        self.origin + Duration::from_millis(now + wait)
    }

    fn ask_at(&self, moment: Instant, connection: Connection) {
        let mut beats = self.beats.lock();
        let is_soonest = beats
            .first_key_value()
            .is_none_or(|(first, _)| moment < *first);
        beats.entry(moment).or_default().push(connection);
        drop(beats);
        if is_soonest {
            self.wanted.notify_one();
        }
    }

    fn ask(self: &Arc<Self>, class: Class, connection: &Connection) {
        let mut state = self.state.lock();
        let is_paced =
            (connection.remote_address()).is_some_and(|address| state.link.paces(address));
        if connection.is_remote() && !std::mem::replace(&mut state.is_stepping, true) {
            state.step(Instant::now());
            self.wanted.notify_one();
        }
        state
            .turns
            .ask(Turn { class, is_paced }, connection.clone());
        self.hand_out(state);
    }

    fn finish(self: &Arc<Self>, turn: Turn, bytes: usize, connection: &Connection) {
        let mut state = self.state.lock();
        state.turns.finish(turn, bytes);
        let offered = &mut state.offered;
        if connection.is_remote()
            && bytes > 0
            && offered.len() < SAMPLES_PER_STEP
            && offered.iter().all(|other| other.id() != connection.id())
        {
            offered.push(connection.clone());
        }
        self.hand_out(state);
    }

    /// Gives out every turn that may be taken now.
    fn hand_out<'a>(self: &'a Arc<Self>, mut state: MutexGuard<'a, State>) {
        let cores = Cores {
            all: self.cores,
            large: (self.cores.saturating_sub(self.urgent.load(Relaxed))).max(1),
            // No speed would satisfy a fleet that lists everything, so the machine is left to the others.
            bulk: if self.is_bulk_flooded.load(Relaxed) {
                1
            } else {
                self.cores
            },
        };
        loop {
            let mut granted = Vec::from_iter(std::iter::from_fn(|| state.turns.grant(cores)));
            drop(state);
            granted.retain(|(turn, connection)| !connection.offer_turn(self, *turn));
            if granted.is_empty() {
                return;
            }
            state = self.state.lock();
            granted
                .iter()
                .for_each(|(unused, _)| state.turns.finish(*unused, 0));
        }
    }

    /// Keeps the crowds' beats and follows the link, for ever.
    pub async fn run(self: Arc<Self>) {
        let mut samples = Vec::new();
        loop {
            let now = Instant::now();
            while let Some(due) = self.take_beat(now) {
                due.iter().for_each(|connection| connection.beat(&self));
            }
            let next_step = self.follow_link(now, &mut samples).then(|| now + STEP);
            let next_beat = self.beats.lock().keys().next().copied();
            match next_step.into_iter().chain(next_beat).min() {
                Some(until) => _ = timeout_at(until, self.wanted.notified()).await,
                None => self.wanted.notified().await,
            }
        }
    }

    fn take_beat(&self, now: Instant) -> Option<Vec<Connection>> {
        let mut beats = self.beats.lock();
        Some(beats.first_entry().filter(|it| *it.key() <= now)?.remove())
    }

    /// Takes one step, and says whether another is needed.
    fn follow_link(self: &Arc<Self>, now: Instant, samples: &mut Vec<Sample>) -> bool {
        let due = samples.extract_if(.., |sample| sample.expected + sample.tolerance <= now);
        let judged = Vec::from_iter(
            due.filter_map(|sample| Some((sample.connection.has_arrived(sample.sent)?, sample))),
        );
        let mut state = self.state.lock();
        let judged = judged.into_iter();
        samples.extend(judged.filter_map(|(has_arrived, it)| state.judge(it, has_arrived)));
        let offered = std::mem::take(&mut state.offered);
        let is_stepping = state.step(now) || !samples.is_empty() || !offered.is_empty();
        state.is_stepping = is_stepping;
        self.hand_out(state);
        samples.extend(offered.into_iter().filter_map(|connection| {
            let sent = connection.sent()?;
            Some(Sample {
                connection,
                sent,
                expected: now + sent.round_trip,
                tolerance: link::TOLERANCE,
            })
        }));
        is_stepping
    }
}

impl State {
    /// Tells the link of a sample. Returns it if a raised tolerance gives it more time.
    fn judge(&mut self, sample: Sample, has_arrived: bool) -> Option<Sample> {
        let address = sample.connection.remote_address()?;
        if sample.tolerance == link::TOLERANCE {
            self.link.note_promptness(address, has_arrived);
        }
        let tolerance = self.link.tolerance();
        if !has_arrived && sample.tolerance < tolerance {
            return Some(Sample {
                tolerance,
                ..sample
            });
        }
        self.link.hear(Witness {
            connection: sample.connection.id(),
            address,
            is_late: !has_arrived,
        });
        None
    }

    /// Brings the link up to `now`. Says whether it is in use.
    fn step(&mut self, now: Instant) -> bool {
        let elapsed = now - self.stepped;
        self.stepped = self.stepped.max(now);
        let has_held_back = self.turns.is_holding_back();
        let spent = self.turns.earn(elapsed, self.link.rate());
        self.link.pass(elapsed, spent, has_held_back);
        spent != 0.0 || self.turns.has_paced()
    }
}

fn places_for(held_bytes: usize) -> usize {
    held_bytes.div_ceil(PLACE_BYTES).max(1)
}

impl Permit {
    /// The answer is about to hold `bytes`, which may be more than it was admitted with.
    pub fn hold(&mut self, bytes: usize) {
        let places = places_for(bytes);
        if places > self.ticket.places {
            (self.scheduler).change_places(self.class, |all| all.grow(&mut self.ticket, places));
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        (self.scheduler).change_places(self.class, |all| all.leave(&self.ticket));
    }
}

impl Drop for Urgent<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
