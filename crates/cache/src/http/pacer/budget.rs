//! Shares the link's rate between the kinds of traffic that wait for it.

use std::collections::VecDeque;
use std::time::Duration;

/// The most that an idle link saves up. It covers a timer that fires late.
const BURST: Duration = Duration::from_millis(4);

/// What a write is for. While several kinds wait, each gets its weight's share of the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// One client's own answer, or the changes of a watch that few share.
    Own,
    /// The changes that a crowd watches. A smaller share only makes their batches larger.
    Crowd,
    /// An answer that a whole fleet takes.
    Copy,
    /// One of the largest answers.
    Bulk,
}

const WEIGHTS: [f64; 4] = [32.0, 1.5, 6.0, 2.0];

pub struct Budget<T> {
    /// Whoever is next may go while this is positive, whatever it costs.
    balance: f64,
    /// What has been spent since [`Budget::earn`] was last called.
    spent: f64,
    queues: [Queue<T>; WEIGHTS.len()],
    /// The `served` of the queue that went last.
    front: f64,
}

struct Queue<T> {
    waiting: VecDeque<(T, f64)>,
    /// How many at its front were put ahead of the others.
    ahead: usize,
    /// Its bytes so far, divided by its weight. The lowest goes next.
    served: f64,
}

impl<T> Default for Budget<T> {
    fn default() -> Self {
        Self {
            balance: 0.0,
            spent: 0.0,
            queues: WEIGHTS.map(|_| Queue {
                waiting: VecDeque::new(),
                ahead: 0,
                served: 0.0,
            }),
            front: 0.0,
        }
    }
}

impl<T> Budget<T> {
    /// Adds what the link can carry in `elapsed`, and returns what was spent meanwhile.
    pub fn earn(&mut self, elapsed: Duration, rate: f64) -> f64 {
        self.balance =
            (self.balance + rate * elapsed.as_secs_f64()).min(rate * BURST.as_secs_f64());
        std::mem::take(&mut self.spent)
    }

    pub fn has_waiting(&self) -> bool {
        self.queues.iter().any(|queue| !queue.waiting.is_empty())
    }

    /// Spends `bytes` if that takes nobody's turn.
    pub fn try_spend(&mut self, traffic: Traffic, bytes: f64) -> bool {
        let is_free = self.balance > 0.0 && !self.has_waiting();
        if is_free {
            self.spend(traffic as usize, bytes);
        }
        is_free
    }

    /// Queues `waiter` behind the others of its kind, or behind only those that were put ahead too.
    pub fn wait(&mut self, traffic: Traffic, bytes: f64, waiter: T, is_ahead: bool) {
        let queue = &mut self.queues[traffic as usize];
        // A kind saves up nothing while it is idle.
        queue.served = queue.served.max(self.front);
        match is_ahead {
            true => queue.waiting.insert(queue.ahead, (waiter, bytes)),
            false => queue.waiting.push_back((waiter, bytes)),
        }
        queue.ahead += usize::from(is_ahead);
    }

    /// The next waiter that may go now.
    pub fn release(&mut self) -> Option<T> {
        let queues = self.queues.iter_mut().enumerate();
        let (kind, queue) = queues
            .filter(|(_, queue)| self.balance > 0.0 && !queue.waiting.is_empty())
            .min_by(|(_, a), (_, b)| a.served.total_cmp(&b.served))?;
        let (waiter, bytes) = queue.waiting.pop_front()?;
        queue.ahead = queue.ahead.saturating_sub(1);
        self.spend(kind, bytes);
        Some(waiter)
    }

    fn spend(&mut self, kind: usize, bytes: f64) {
        let queue = &mut self.queues[kind];
        self.front = self.front.max(queue.served);
        queue.served = self.front + bytes / WEIGHTS[kind];
        self.balance -= bytes;
        self.spent += bytes;
    }
}
