//! How far back the window may be extended, and how far readers want it.
//!
//! A revision can be out of reach for four reasons, and each holds for different readers:
//!
//! | Reason | Kept in | Refuses |
//! | --- | --- | --- |
//! | It may be of a replaced history | `first` | Everybody, for the whole era |
//! | Upstream has compacted it, or its past is too large to fetch | `oldest` | Only those who need the events of all keys |
//! | The window has no room for it | `is_extensible` | The same |
//! | The attempts to fetch it failed | `failures` | Only those who were waiting for them, who may ask again |

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use tidemark_history::Revision;
use tokio::sync::watch;

/// Readers say what they want, and the ingest what the backfill has brought.
#[derive(Default)]
pub struct Reach {
    /// Every resume over etcd's API asks for it, so it is kept apart from the extent's lock.
    first: AtomicI64,
    extent: watch::Sender<Extent>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    /// The lowest revision that a reader has waited to resume from.
    pub wanted: Option<Revision>,
    /// The window's floor when it was first published.
    pub began: Revision,
    /// The window is not extended to before this.
    pub oldest: Revision,
    /// Whether the window may still be extended.
    pub is_extensible: bool,
    /// How often the backfill has given up.
    pub failures: u64,
    /// How often since it last extended the window.
    pub failures_in_a_row: u64,
}

impl Reach {
    /// Nothing from before this is served, since it may be of a replaced history.
    pub fn first(&self) -> Revision {
        Revision(self.first.load(SeqCst))
    }

    pub fn extent(&self) -> Extent {
        *self.extent.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<Extent> {
        self.extent.subscribe()
    }

    /// Waits until the window's `floor` is at or below `revision`, or never will be, or until the
    /// attempts to get there have failed.
    pub async fn extend_to(&self, revision: Revision, floor: impl Fn() -> Revision) {
        let mut changes = self.extent.subscribe();
        let failures = self.extent().failures;
        loop {
            let extent = *changes.borrow_and_update();
            let is_out_of_reach = !extent.is_extensible || revision < extent.oldest;
            if is_out_of_reach || extent.failures > failures || floor() <= revision {
                return;
            }
            self.extent.send_if_modified(|extent| {
                let is_lower = extent.wanted.is_none_or(|wanted| revision < wanted);
                let is_news = is_lower && extent.oldest <= revision;
                is_news.then(|| extent.wanted = Some(revision)).is_some()
            });
            changes.changed().await.expect("it holds the sender");
        }
    }

    /// Call before publishing a window that does not continue the last.
    pub fn open(&self, first: Revision, floor: Revision, is_extensible: bool) {
        self.first.store(first.0, SeqCst);
        self.extent.send_replace(Extent {
            wanted: None,
            began: floor,
            oldest: first,
            is_extensible,
            failures: self.extent().failures,
            failures_in_a_row: 0,
        });
    }

    /// Those who are waiting give up. Whoever comes next has it tried again.
    pub fn note_failure(&self) {
        self.extent.send_modify(|extent| {
            extent.wanted = None;
            extent.failures += 1;
            extent.failures_in_a_row += 1;
        });
    }

    /// Wakes the readers, to see whether the window has reached them.
    pub fn note_extended(&self) {
        self.extent
            .send_modify(|extent| extent.failures_in_a_row = 0);
    }

    /// Those who want more give up, and the others say again what they want.
    pub fn raise_oldest(&self, oldest: Revision) {
        self.extent.send_if_modified(|extent| {
            extent.wanted.take_if(|wanted| *wanted < oldest);
            std::mem::replace(&mut extent.oldest, oldest) != oldest
        });
    }

    pub fn close(&self) {
        self.extent
            .send_modify(|extent| extent.is_extensible = false);
    }
}
