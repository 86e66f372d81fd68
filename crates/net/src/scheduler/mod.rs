//! The one place where a server rations its cores, its link and its memory among its answers.
//!
//! [`class`] has the table of shares and limits. A large answer first waits for a seat, which
//! bounds memory. It is then produced and written in [`turns`], which share the cores and the link. So
//! is the small work of a [`busy`] connection.
//! [`link`] finds the link's speed, since TCP alone would let thousands of connections queue on it and
//! delay the server's own probes. Those four decide, and this module gives them a clock and wakes the
//! connections, whose side is in [`flow`]. How often a crowd asks for turns depends on its [`budget`].

mod budget;
mod busy;
mod class;
mod flow;
mod joining;
mod link;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_load::Running;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use self::budget::Budget;
pub use self::budget::Crowd;
use self::busy::Congestion;
pub use self::class::Class;
pub(crate) use self::flow::Flow;
pub use self::joining::Joining;
use self::joining::JoiningQueue;
use self::link::{Link, Witness};
use self::turns::{Cores, Spent, Turn, Turns};
use crate::wire::Sent;
use crate::{Connection, Queue};

/// A crowd goes in eight bunches, by the top bits of each phase. Threads then stay awake from one
/// write to the next, on both ends, and waking one costs as much as a write.
const BUNCHES: u32 = 0b111 << 29;
/// The link is looked at in every millisecond while it is in use. Timers round this up.
const STEP: Duration = Duration::from_micros(500);
/// How many connections are sampled in each step.
const SAMPLES_PER_STEP: usize = 2;

/// Shares one server among its answers. [`Scheduler::run`] must be running.
pub struct Scheduler {
    origin: Instant,
    cores: usize,
    memory: [Queue; Class::ALL.len()],
    congestion: Congestion,
    budget: Budget,
    joining: JoiningQueue,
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
            memory: Class::ALL.map(Class::memory),
            congestion: Congestion::default(),
            budget: Budget::default(),
            joining: JoiningQueue::default(),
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

    /// Where an answer of `class` waits for its [seats](Class::seats_for).
    pub fn memory(&self, class: Class) -> &Queue {
        &self.memory[class as usize]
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

    /// How long a typical client waits for a turn on a core. One client's flood does not count.
    pub fn core_delay(&self) -> Duration {
        self.state.lock().turns.core_delay(Instant::now().into())
    }

    /// How long writes wait for the link, and then for their acknowledgements beyond the round trip.
    /// A few clients that are slow, far away or dead do not count. Call it several times a second.
    pub fn link_delay(&self) -> Duration {
        let state = self.state.lock();
        let wait = state.turns.held_back_bytes() as f64 / state.link.rate();
        drop(state);
        Duration::from_secs_f64(wait) + crate::link_delay::of_acknowledgements()
    }

    /// Says how many of `all` the cores that it may use are free.
    pub fn set_free_cores(&self, free: f64, all: f64) {
        self.budget.set_free_cores(free, all);
    }

    /// Whether half of the cores are free, so that it is worth spending processor time to save bytes.
    pub fn has_cores_to_spare(&self) -> bool {
        self.budget.has_cores_to_spare()
    }

    /// Whether a storm of dials waits for handshakes, and other work would take the cores from those.
    pub fn dials_lack_cores(&self) -> bool {
        crate::monitoring::has_queue_of_dials() && !self.has_cores_to_spare()
    }

    /// The mean time between two writes to a watcher of `crowd`, at present.
    fn period(&self, crowd: Crowd, now: Instant) -> Duration {
        (self.budget).period(crowd, self.joining.is_long(), now - self.origin)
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

    fn ask(self: &Arc<Self>, turn: Turn, connection: &Connection) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        self.enqueue(&mut state, turn, connection, now);
        self.hand_out(state, now);
    }

    fn enqueue(&self, state: &mut State, turn: Turn, connection: &Connection, now: Instant) {
        let is_paced =
            (connection.remote_address()).is_some_and(|address| state.link.paces(address));
        if connection.is_remote() && !std::mem::replace(&mut state.is_stepping, true) {
            state.step(now);
            self.wanted.notify_one();
        }
        state
            .turns
            .ask(Turn { is_paced, ..turn }, connection.clone(), now.into());
    }

    /// The `next` turn joins the queue before this one's core is given away, so that it can have it.
    fn finish(
        self: &Arc<Self>,
        (turn, running, spent): (Turn, Running, Spent),
        next: Option<Turn>,
        connection: &Connection,
    ) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        if let Some(next) = next {
            self.enqueue(&mut state, next, connection, now);
        }
        state.turns.finish(turn, running, spent);
        let offered = &mut state.offered;
        if connection.is_remote()
            && spent.bytes > 0
            && offered.len() < SAMPLES_PER_STEP
            && offered.iter().all(|other| other.id() != connection.id())
        {
            offered.push(connection.clone());
        }
        self.hand_out(state, now);
    }

    /// Gives out every turn that may be taken now.
    fn hand_out<'a>(self: &'a Arc<Self>, mut state: MutexGuard<'a, State>, now: Instant) {
        let cores = Cores {
            all: self.cores,
            large: (self.cores.saturating_sub(self.urgent.load(Relaxed))).max(1),
        };
        loop {
            let grant = || state.turns.grant(cores, now.into());
            let granted = Vec::from_iter(std::iter::from_fn(grant));
            drop(state);
            let unused = Vec::from_iter(granted.into_iter().filter_map(
                |(turn, running, connection)| {
                    let mut running = Some(running);
                    connection.offer_turn(self, turn, &mut running);
                    Some((turn, running?))
                },
            ));
            if unused.is_empty() {
                return;
            }
            state = self.state.lock();
            for (turn, running) in unused {
                state.turns.finish(turn, running, Spent::default());
            }
        }
    }

    /// Keeps the crowds' beats, and follows the link and the threads, for ever.
    pub async fn run(self: Arc<Self>) {
        // A task of its own, which nothing else wakes early.
        let scheduler = self.clone();
        let _probing =
            AbortOnDropHandle::new(tokio::spawn(async move { scheduler.probe_threads().await }));
        let mut samples = Vec::new();
        loop {
            let now = Instant::now();
            while let Some((moment, due)) = self.take_beat(now) {
                due.iter().for_each(|it| it.beat(&self, moment));
            }
            let next_step = self.follow_link(now, &mut samples).then(|| now + STEP);
            let next_beat = self.beats.lock().keys().next().copied();
            match next_step.into_iter().chain(next_beat).min() {
                Some(until) => _ = timeout_at(until, self.wanted.notified()).await,
                None => self.wanted.notified().await,
            }
        }
    }

    fn take_beat(&self, now: Instant) -> Option<(Instant, Vec<Connection>)> {
        let mut beats = self.beats.lock();
        Some(
            beats
                .first_entry()
                .filter(|it| *it.key() <= now)?
                .remove_entry(),
        )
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
        self.hand_out(state, now);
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

impl Drop for Urgent<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
