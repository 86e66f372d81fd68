//! Which histories of one cluster compete, and what the operator has said of each.
//!
//! Members pass this on in any order, and an old disk can replay it. So it may pause a member, but
//! never makes one give up data. `journal/choosing-a-history.md` has the argument.

use std::collections::BTreeMap;

use crate::wire::{Disputes, Membership, Verdict};

/// The operator's choice between histories.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resolution {
    /// The history that goes on.
    pub keep: u64,
    /// The histories whose writes are given up.
    pub discard: Vec<u64>,
    /// Above the [`Status::last_round`](crate::Status::last_round) of every member in reach, so
    /// that this choice outranks the earlier ones.
    pub round: u64,
    /// The highest revision that the discarded histories may have given out, or zero. Members only
    /// pass it on, as [`Status::issued_elsewhere`](crate::Status::issued_elsewhere).
    pub issued: i64,
}

impl Resolution {
    pub(crate) fn verdicts(&self) -> Disputes {
        let verdict = |is_discarded| Verdict {
            round: self.round,
            is_discarded,
        };
        let discarded = self.discard.iter().map(|it| (*it, verdict(true)));
        Disputes {
            rivals: Vec::new(),
            verdicts: discarded.chain([(self.keep, verdict(false))]).collect(),
            issued: self.issued,
        }
    }
}

impl Verdict {
    /// If two operators have chosen differently in one round, both histories pause.
    fn outranks(&self, other: &Self) -> bool {
        (self.round, self.is_discarded) > (other.round, other.is_discarded)
    }
}

impl Disputes {
    /// Returns whether any of them was news.
    pub fn add_rivals(&mut self, rivals: &[u64]) -> bool {
        let before = self.rivals.len();
        for rival in rivals {
            if !self.rivals.contains(rival) {
                self.rivals.push(*rival);
            }
        }
        self.rivals.len() > before
    }

    /// Returns whether any of them was news.
    pub fn add_verdicts(&mut self, heard: &Self) -> bool {
        let mut has_news = heard.issued > self.issued;
        self.issued = self.issued.max(heard.issued);
        for (history, verdict) in &heard.verdicts {
            let known = self.verdicts.entry(*history).or_default();
            if verdict.outranks(known) {
                (*known, has_news) = (*verdict, true);
            }
        }
        has_news
    }

    /// Whether no other choice has outranked a part of `resolution`.
    pub fn upholds(&self, resolution: &Resolution) -> bool {
        !self.is_discarded(resolution.keep)
            && resolution.discard.iter().all(|it| self.is_discarded(*it))
    }

    pub fn is_discarded(&self, history: u64) -> bool {
        (self.verdicts.get(&history)).is_some_and(|it| it.is_discarded)
    }

    pub fn was_kept_after(&self, history: u64, round: u64) -> bool {
        (self.verdicts.get(&history)).is_some_and(|it| !it.is_discarded && it.round > round)
    }

    /// Each discarded history, with its round.
    pub fn discarded(&self) -> BTreeMap<u64, u64> {
        let discarded = self.verdicts.iter().filter(|(_, it)| it.is_discarded);
        discarded.map(|(id, it)| (*id, it.round)).collect()
    }

    pub fn last_round(&self) -> u64 {
        self.verdicts.values().map(|it| it.round).max().unwrap_or(0)
    }

    /// The rivals that neither the operator nor an overrule on the side of `own` has dealt with.
    pub fn open_rivals<'a>(&'a self, own: &'a Membership) -> impl Iterator<Item = u64> + 'a {
        let is_open = |rival: &u64| own.is_rivalled_by(*rival) && !self.is_discarded(*rival);
        self.rivals.iter().copied().filter(is_open)
    }

    pub fn pauses(&self, own: &Membership) -> bool {
        self.is_discarded(own.history) || self.open_rivals(own).next().is_some()
    }

    /// The history other than `own` that was kept last. If none is kept, one that was discarded last.
    pub fn preferred_to(&self, own: u64) -> Option<u64> {
        let others = self.verdicts.iter().filter(|(history, _)| **history != own);
        let preferred = others.max_by_key(|(_, it)| (!it.is_discarded, it.round));
        preferred.map(|(history, _)| *history)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(choices: &[(u64, u64, u64)]) -> Disputes {
        let mut disputes = Disputes::default();
        disputes.add_rivals(&[1, 2]);
        for &(keep, discard, round) in choices {
            let resolution = Resolution {
                keep,
                discard: vec![discard],
                round,
                issued: 0,
            };
            disputes.add_verdicts(&resolution.verdicts());
        }
        disputes
    }

    /// Whether histories 1 and 2 pause.
    fn pauses(disputes: &Disputes) -> [bool; 2] {
        [1, 2].map(|history| {
            disputes.pauses(&Membership {
                history,
                ..Membership::default()
            })
        })
    }

    #[test]
    fn the_later_choice_stands_in_whatever_order_the_two_arrive() {
        assert_eq!(pauses(&after(&[])), [true, true]);
        assert_eq!(pauses(&after(&[(1, 2, 1)])), [false, true]);
        assert_eq!(pauses(&after(&[(1, 2, 1), (2, 1, 2)])), [true, false]);
        assert_eq!(pauses(&after(&[(2, 1, 2), (1, 2, 1)])), [true, false]);
    }

    #[test]
    fn opposite_choices_in_one_round_pause_both_sides_until_the_next() {
        assert_eq!(pauses(&after(&[(1, 2, 1), (2, 1, 1)])), [true, true]);
        let settled = after(&[(1, 2, 1), (2, 1, 1), (1, 2, 2)]);
        assert_eq!(pauses(&settled), [false, true]);
    }
}
