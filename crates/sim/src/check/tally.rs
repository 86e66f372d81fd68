//! How much was checked, so that a simulation that has stopped exercising something fails.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Count {
    AcknowledgedWrites,
    UnansweredWrites,
    Gets,
    Lists,
    LaterPages,
    StreamedLists,
    Resumes,
    Events,
    Bookmarks,
    EtcdReads,
    EtcdEvents,
    EtcdProgress,
    Refusals,
    TooOld,
    AddedMembers,
    LeaseGrants,
    /// This and all that follow are not expected of ordinary seeds.
    HeldBackByWindow,
    Redefinitions,
    Restores,
    RestoresWithoutBump,
    Acceptances,
    Overrules,
    KeptOverrules,
    DiscardedOverrules,
    OldDisks,
    /// Confirmed, and then given up by the operator.
    WritesGivenUp,
    PackedValues,
    /// How often a leader has begun to hold followers in reserve.
    Reserves,
    /// Copies from other caches that were checked against the store.
    CopiesFromPeers,
}

const ALL: [Count; 29] = [
    Count::AcknowledgedWrites,
    Count::UnansweredWrites,
    Count::Gets,
    Count::Lists,
    Count::LaterPages,
    Count::StreamedLists,
    Count::Resumes,
    Count::Events,
    Count::Bookmarks,
    Count::EtcdReads,
    Count::EtcdEvents,
    Count::EtcdProgress,
    Count::Refusals,
    Count::TooOld,
    Count::AddedMembers,
    Count::LeaseGrants,
    Count::HeldBackByWindow,
    Count::Redefinitions,
    Count::Restores,
    Count::RestoresWithoutBump,
    Count::Acceptances,
    Count::Overrules,
    Count::KeptOverrules,
    Count::DiscardedOverrules,
    Count::OldDisks,
    Count::WritesGivenUp,
    Count::PackedValues,
    Count::Reserves,
    Count::CopiesFromPeers,
];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally([u64; ALL.len()]);

impl Tally {
    pub fn count(&mut self, what: Count) {
        self.0[what as usize] += 1;
    }

    pub fn add(&mut self, other: &Self) {
        self.0
            .iter_mut()
            .zip(other.0)
            .for_each(|(sum, count)| *sum += count);
    }

    /// Those of `expected` that have not happened.
    pub fn never_seen(&self, expected: &[Count]) -> Vec<Count> {
        let is_missing = |what: &Count| self.0[*what as usize] == 0;
        expected.iter().copied().filter(is_missing).collect()
    }
}

impl Count {
    /// What a few hundred ordinary seeds must all reach.
    pub const ORDINARY: &[Self] = ALL.split_at(Self::HeldBackByWindow as usize).0;
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        ALL.into_iter()
            .try_for_each(|what| writeln!(formatter, "{:>12} {what:?}", self.0[what as usize]))
    }
}
