//! Decides which connection writes next. It has no clock and no socket.
//!
//! A *turn* is the right to produce and write a bounded number of bytes. It needs a free core, and
//! if its bytes cross our link, room on that too. Few turns are out at once, so the runtime's queue
//! stays short, and whatever needs no turn is served at once.

use std::collections::VecDeque;
use std::time::Duration;

use super::Class;

/// The most that an idle link saves up. It covers a timer that fires late.
const BURST: Duration = Duration::from_millis(4);
/// The least that a turn costs the link, since links limit packets as well as bytes.
pub const PACKET_BYTES: usize = 8 << 10;

/// The right to write once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub class: Class,
    /// Whether it is charged to the link.
    pub is_paced: bool,
}

/// `F` stands for a connection.
pub struct Turns<F> {
    /// For each class, those that are not paced and then those that are.
    queues: [Queue<F>; 2 * Class::ALL.len()],
    /// The `served` of the queue that went last.
    front: f64,
    /// The turns that are out, by class.
    running: [usize; Class::ALL.len()],
    /// Whoever is next on the link may go while this is positive, whatever it costs.
    balance: f64,
    /// What the link has been charged since [`Turns::earn`] was last called.
    spent: f64,
}

struct Queue<F> {
    turn: Turn,
    waiting: VecDeque<F>,
    /// Its bytes so far, divided by its weight. The lowest goes next.
    served: f64,
}

/// How many turns may use a core at once.
#[derive(Clone, Copy)]
pub struct Cores {
    pub all: usize,
    /// For shared and bulk answers together.
    pub large: usize,
    pub bulk: usize,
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

    fn queue(self) -> usize {
        2 * self.class as usize + usize::from(self.is_paced)
    }
}

impl<F> Default for Turns<F> {
    fn default() -> Self {
        let queue = |place: usize| Queue {
            turn: Turn {
                class: Class::ALL[place / 2],
                is_paced: place % 2 == 1,
            },
            waiting: VecDeque::new(),
            served: 0.0,
        };
        Self {
            queues: std::array::from_fn(queue),
            front: 0.0,
            running: Default::default(),
            balance: 0.0,
            spent: 0.0,
        }
    }
}

impl<F> Turns<F> {
    pub fn ask(&mut self, turn: Turn, flow: F) {
        let queue = &mut self.queues[turn.queue()];
        // A class saves up nothing while it is idle.
        if queue.waiting.is_empty() {
            queue.served = queue.served.max(self.front);
        }
        queue.waiting.push_back(flow);
    }

    /// The next turn that may be taken now. It must be given back with [`Turns::finish`].
    pub fn grant(&mut self, cores: Cores) -> Option<(Turn, F)> {
        let [_, medium, shared, bulk, _] = self.running;
        let has_core = |class| match class {
            _ if !Class::rules(class).takes_core => true,
            _ if medium + shared + bulk >= cores.all => false,
            Class::Medium => true,
            _ => shared + bulk < cores.large && (class != Class::Bulk || bulk < cores.bulk),
        };
        let queue = (self.queues.iter_mut())
            .filter(|queue| !queue.waiting.is_empty() && has_core(queue.turn.class))
            .filter(|queue| !queue.turn.is_paced || self.balance > 0.0)
            .min_by(|a, b| a.served.total_cmp(&b.served))?;
        let (turn, flow) = (queue.turn, queue.waiting.pop_front()?);
        self.front = self.front.max(queue.served);
        // One that was held back for lack of a core or of the link does not make up for that later.
        queue.served = self.front;
        self.running[turn.class as usize] += 1;
        self.charge(turn, turn.deposit() as f64);
        Some((turn, flow))
    }

    /// Takes back a turn in which `bytes` were written.
    pub fn finish(&mut self, turn: Turn, bytes: usize) {
        self.running[turn.class as usize] -= 1;
        let cost = if bytes == 0 {
            0
        } else {
            bytes.max(PACKET_BYTES)
        };
        self.charge(turn, cost as f64 - turn.deposit() as f64);
    }

    fn charge(&mut self, turn: Turn, bytes: f64) {
        self.queues[turn.queue()].served += bytes / turn.class.rules().weight;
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

    /// Whether anybody waits who will need the link.
    pub fn has_paced(&self) -> bool {
        (self.queues.iter()).any(|queue| queue.turn.is_paced && !queue.waiting.is_empty())
    }

    /// What the link has to carry until all who wait for it have had one turn.
    pub fn held_back_bytes(&self) -> usize {
        let paced = (self.queues.iter()).filter(|it| it.turn.is_paced && self.balance <= 0.0);
        paced.map(|it| it.waiting.len() * it.turn.deposit()).sum()
    }

    /// Whether the link is what they wait for.
    pub fn is_holding_back(&self) -> bool {
        self.balance <= 0.0 && self.has_paced()
    }
}
