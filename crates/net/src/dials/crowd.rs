//! An address that stands for very many clients, such as a balancer that names none.
//!
//! Its dials never pause, so they cannot be counted against requests. Only the outcomes of the latest
//! handshakes say whether further ones are worth making.

use super::pressure::Pressure;

/// Of the latest 32 handshakes, at least this many must be of use.
const LEAST_USEFUL: u32 = 8;

pub(super) struct Crowd {
    /// A bit for each of the latest handshakes, which is set if the client threw it away.
    spares: u32,
    /// Outcomes that are yet to come and say nothing, since the dials beside them were closed.
    outdated: u32,
    answers: u32,
}

impl Crowd {
    pub fn new() -> Self {
        Self {
            spares: 0,
            outdated: 0,
            answers: 0,
        }
    }

    pub fn note(&mut self, is_spare: bool) {
        match self.outdated {
            0 => self.spares = self.spares << 1 | u32::from(is_spare),
            _ => self.outdated -= 1,
        }
    }

    pub fn is_mostly_spare(&self) -> bool {
        self.spares.count_zeros() < LEAST_USEFUL
    }

    /// Those who still wait will dial again, and then no spare dial is left among theirs.
    pub fn note_closing(&mut self, unfinished: u32) {
        (self.spares, self.outdated) = (0, unfinished);
    }

    /// The ID from which to answer next. A dial's neighbours are mostly its own program's, so where time
    /// is short, steps of the golden ratio spread the answers evenly. Outcomes come too late to decide that.
    pub fn next_id(&mut self, oldest: u64, newest: u64, pressure: Pressure) -> u64 {
        if self.spares == 0 && pressure < Pressure::Behind {
            return oldest;
        }
        self.answers = self.answers.wrapping_add(1);
        let fraction = u128::from(self.answers.wrapping_mul(0x9e37_79b9));
        oldest + ((u128::from(newest - oldest) * fraction) >> 32) as u64
    }
}

#[test]
fn answers_stay_spread_after_a_closing() {
    let mut crowd = Crowd::new();
    crowd.note_closing(0);
    let nodes = (0..100).map(|_| crowd.next_id(0, 22_000, Pressure::Overloaded) / 22);
    assert_eq!(std::collections::BTreeSet::from_iter(nodes).len(), 100);
}
