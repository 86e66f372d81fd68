//! How much was checked, so that a simulation that has stopped exercising something fails.

use std::fmt;

#[derive(Clone, Copy, Debug)]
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
    /// Too rare to be expected of ordinary seeds.
    HeldBackByWindow,
}

const ALL: [Count; 17] = [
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

    pub fn never_seen(&self) -> Vec<Count> {
        ALL.into_iter()
            .filter(|&what| self.0[what as usize] == 0 && !matches!(what, Count::HeldBackByWindow))
            .collect()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        ALL.into_iter()
            .try_for_each(|what| writeln!(formatter, "{:>12} {what:?}", self.0[what as usize]))
    }
}
