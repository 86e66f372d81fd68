//! Decides which connection writes next. It has no clock and no socket.
//!
//! A *turn* is the right to produce and write a bounded number of bytes. It needs a free core, and
//! if its bytes cross our link, room on that too. Few turns are out at once, so the runtime's queue
//! stays short, and whatever needs no turn is served at once.
//!
//! Turns wait in a [`FairQueue`]. Each costs its nanoseconds of work, and one more for each byte,
//! which is about what TLS and the kernel take.

use std::time::{Duration, Instant};

use tidemark_load::{FairQueue, FlowId, Limits, Priority, Request, Running};

use super::Class;

/// The most that an idle link saves up. It covers a timer that fires late.
const BURST: Duration = Duration::from_millis(4);
/// The least that a turn costs the link, since links limit packets as well as bytes.
pub const PACKET_BYTES: usize = 8 << 10;

/// The right to write once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub class: Class,
    pub flow: FlowId,
    /// Whether it is charged to the link.
    pub is_paced: bool,
}

/// What a turn was used for.
#[derive(Clone, Copy, Default)]
pub struct Spent {
    pub bytes: usize,
    pub work: Duration,
}

impl Spent {
    /// About how long it has kept a core busy.
    pub fn time(self) -> Duration {
        self.work + Duration::from_nanos(self.bytes as u64)
    }
}

/// `C` stands for a connection.
pub struct Turns<C> {
    /// It has a level for each priority, class and way of pacing. Those lack a core or the link together.
    queue: FairQueue<(Turn, C)>,
    /// The turns that are out, by class.
    running: [usize; Class::ALL.len()],
    /// The deposits of those that wait and are paced.
    waiting_paced_bytes: usize,
    /// Whoever is next on the link may go while this is positive, whatever it costs.
    balance: f64,
    /// What the link has been charged since [`Turns::earn`] was last called.
    spent: f64,
}

/// How many turns may use a core at once.
#[derive(Clone, Copy)]
pub struct Cores {
    pub all: usize,
    /// For shared and bulk answers together.
    pub large: usize,
}

impl Turn {
    /// No further chunk is begun once this much has been written. A link takes less at a time than
    /// loopback, because all of it queues there at once.
    pub fn bytes(self) -> usize {
        if self.is_paced { 112 << 10 } else { 512 << 10 }
    }

    /// What it is charged until its real size is known.
    fn deposit(self) -> usize {
        if self.class == Class::Crowd {
            PACKET_BYTES
        } else {
            self.bytes()
        }
    }

    fn request(self) -> Request {
        let Priority { level, weight } = self.flow.priority;
        let priority = Priority::new(
            level << 4 | (self.class as u16) << 1 | u16::from(self.is_paced),
            weight.get().saturating_mul(self.class.rules().weight),
        );
        Request {
            flow: FlowId {
                priority,
                ..self.flow
            },
            seats: 1,
            cost: self.deposit() as u64,
        }
    }

    /// The class of the turns at a level of the queue, and whether they are paced.
    fn of_level(level: u16) -> (Class, bool) {
        (Class::ALL[usize::from(level >> 1 & 0b111)], level & 1 == 1)
    }
}

impl<C> Default for Turns<C> {
    fn default() -> Self {
        Self {
            queue: FairQueue::new(Limits::NONE),
            running: Default::default(),
            waiting_paced_bytes: 0,
            balance: 0.0,
            spent: 0.0,
        }
    }
}

impl<C> Turns<C> {
    pub fn ask(&mut self, turn: Turn, connection: C, now: Instant) {
        self.waiting_paced_bytes += usize::from(turn.is_paced) * turn.deposit();
        self.queue.arrive(turn.request(), (turn, connection), now);
    }

    /// The next turn that may be taken now. It must be given back with [`Turns::finish`].
    pub fn grant(&mut self, cores: Cores, now: Instant) -> Option<(Turn, Running, C)> {
        let [_, medium, shared, bulk, _] = self.running;
        let has_core = |class| match class {
            _ if !Class::takes_core(class) => true,
            _ if medium + shared + bulk >= cores.all => false,
            Class::Medium => true,
            _ => shared + bulk < cores.large,
        };
        let may_start = |level| {
            let (class, is_paced) = Turn::of_level(level);
            has_core(class) && (!is_paced || self.balance > 0.0)
        };
        let ((turn, connection), running) = self.queue.start_next(now, may_start)?;
        self.waiting_paced_bytes -= usize::from(turn.is_paced) * turn.deposit();
        self.running[turn.class as usize] += 1;
        self.charge_link(turn, turn.deposit() as f64);
        Some((turn, running, connection))
    }

    /// Takes back a turn.
    pub fn finish(&mut self, turn: Turn, running: Running, spent: Spent) {
        self.running[turn.class as usize] -= 1;
        let bytes = match spent.bytes {
            0 => 0,
            bytes => bytes.max(PACKET_BYTES),
        };
        self.queue
            .finish(running, bytes as u64 + spent.work.as_nanos() as u64);
        self.charge_link(turn, bytes as f64 - turn.deposit() as f64);
    }

    fn charge_link(&mut self, turn: Turn, bytes: f64) {
        if turn.is_paced {
            self.balance -= bytes;
            self.spent += bytes;
        }
    }

    /// Adds what the link can carry in `elapsed`, and returns what it was charged meanwhile.
    pub fn earn(&mut self, elapsed: Duration, rate: f64) -> f64 {
        self.balance =
            (self.balance + rate * elapsed.as_secs_f64()).min(rate * BURST.as_secs_f64());
        std::mem::take(&mut self.spent)
    }

    /// How many wait.
    pub fn waiting(&self) -> usize {
        self.queue.waiting()
    }

    /// How long clients wait for a core. A wait for the link is not counted.
    pub fn core_delay(&self, now: Instant) -> Duration {
        match self.is_holding_back() {
            true => Duration::ZERO,
            false => self.queue.typical_wait(now),
        }
    }

    /// Whether anybody waits who will need the link.
    pub fn has_paced(&self) -> bool {
        self.waiting_paced_bytes > 0
    }

    /// What the link has to carry until all who wait for it have had one turn.
    pub fn held_back_bytes(&self) -> usize {
        if self.balance <= 0.0 {
            self.waiting_paced_bytes
        } else {
            0
        }
    }

    /// Whether the link is what they wait for.
    pub fn is_holding_back(&self) -> bool {
        self.balance <= 0.0 && self.has_paced()
    }
}
