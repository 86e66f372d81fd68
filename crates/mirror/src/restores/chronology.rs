//! Says what came before an acceptance, without a clock.
//!
//! An *epoch* is a time in which etcd has kept running, and so has had one history. A disk that is put back
//! begins a new one. So an acceptance that names an epoch is later than all that a cache has seen in it.

use serde::{Deserialize, Serialize};

/// An epoch that drops out costs at most a second acceptance, when a cache returns that has been away since.
const MAX_EPOCHS: usize = 8;

/// Its lower half is random. The upper half counts, which only decides which epochs are forgotten first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(u64);

impl Epoch {
    /// That of a note or a witness of 0.8.0 or earlier.
    pub const NONE: Self = Self(0);
    /// The time in which a cache has followed Tidemark's store.
    pub const OF_STORE: Self = Self(1);
}

/// The latest of some epochs. All caches that pool theirs end up with the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs([Epoch; MAX_EPOCHS]);

impl Epochs {
    fn of(epochs: impl IntoIterator<Item = Epoch>) -> Self {
        let mut latest = [Epoch::NONE; MAX_EPOCHS];
        for epoch in epochs {
            let place = latest.partition_point(|it| *it > epoch);
            if latest.get(place).is_some_and(|it| *it != epoch) {
                latest[place..].rotate_right(1);
                latest[place] = epoch;
            }
        }
        Self(latest)
    }

    pub fn contains(&self, epoch: Epoch) -> bool {
        epoch != Epoch::NONE && self.0.contains(&epoch)
    }

    pub fn union(self, others: Self) -> Self {
        Self::of(self.0.into_iter().chain(others.0))
    }

    pub fn with(self, epoch: Epoch) -> Self {
        Self::of(self.0.into_iter().chain([epoch]))
    }

    pub fn without(self, epoch: Epoch) -> Self {
        Self::of(self.0.into_iter().filter(|it| *it != epoch))
    }

    /// One that is none of these.
    pub fn next(&self, nonce: u32) -> Epoch {
        let count = ((self.0[0].0 >> 32) as u32).saturating_add(1);
        Epoch(u64::from(count) << 32 | u64::from(nonce))
    }
}

/// Where the latest acceptance lies among the epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// etcd has kept running from the acceptance until this epoch.
    pub lasts_into: Epoch,
    /// These had ended by then.
    pub follows: Epochs,
    /// A cache has made it, by rewriting the keys after a documented restore. No client was restarted for it.
    pub is_by_cache: bool,
}

/// What a note or a cache knows of etcd's epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chronology {
    /// That in which the note was written, or the cache last read it.
    pub epoch: Epoch,
    /// Those that have begun so far, in this history or in a lost one.
    pub known: Epochs,
    /// That which has the number in [`Note::acceptances`](super::Note::acceptances).
    pub acceptance: Acceptance,
}

impl Chronology {
    /// All that it knows to have begun.
    pub(super) fn begun(&self) -> Epochs {
        self.known.with(self.epoch)
    }

    /// Whether etcd has kept running from the acceptance until its epoch.
    pub(super) fn has_run_since_acceptance(&self) -> bool {
        self.epoch != Epoch::NONE && self.acceptance.lasts_into == self.epoch
    }

    /// What a new acceptance makes of it, if its epoch `lasts` until then or has ended.
    pub(super) fn accepted(&self, lasts: bool) -> Self {
        let epoch = if lasts { self.epoch } else { Epoch::NONE };
        Self {
            epoch,
            known: self.begun(),
            acceptance: Acceptance {
                lasts_into: epoch,
                follows: self.begun().without(epoch),
                is_by_cache: false,
            },
        }
    }
}
