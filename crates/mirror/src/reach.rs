//! How far back the window may be extended, and how far readers want it.

use tidemark_history::Revision;
use tokio::sync::watch;

/// Readers say what they want, and the ingest what the backfill has brought.
#[derive(Default)]
pub struct Reach(watch::Sender<Extent>);

#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    /// The lowest revision that a reader has waited to resume from.
    pub wanted: Option<Revision>,
    /// No events from before this are fetched.
    pub oldest: Revision,
    /// Whether the window may still be extended.
    pub is_extensible: bool,
}

impl Reach {
    pub fn extent(&self) -> Extent {
        *self.0.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<Extent> {
        self.0.subscribe()
    }

    /// Waits until the window's `floor` is at or below `revision`, or never will be.
    pub async fn extend_to(&self, revision: Revision, floor: impl Fn() -> Revision) {
        let mut changes = self.0.subscribe();
        loop {
            let extent = *changes.borrow_and_update();
            if !extent.is_extensible || revision < extent.oldest || floor() <= revision {
                return;
            }
            self.0.send_if_modified(|extent| {
                let is_lower = extent.wanted.is_none_or(|wanted| revision < wanted);
                let is_news = is_lower && extent.oldest <= revision;
                is_news.then(|| extent.wanted = Some(revision)).is_some()
            });
            changes.changed().await.expect("it holds the sender");
        }
    }

    /// Call before publishing a window that does not continue the last.
    pub fn open(&self, oldest: Revision, is_extensible: bool) {
        self.0.send_replace(Extent {
            wanted: None,
            oldest,
            is_extensible,
        });
    }

    /// Wakes the readers, to see whether the window has reached them.
    pub fn note_extended(&self) {
        self.0.send_modify(|_| {});
    }

    /// Those who want more give up, and the others say again what they want.
    pub fn raise_oldest(&self, oldest: Revision) {
        self.0.send_if_modified(|extent| {
            extent.wanted.take_if(|wanted| *wanted < oldest);
            std::mem::replace(&mut extent.oldest, oldest) != oldest
        });
    }

    pub fn close(&self) {
        self.0.send_modify(|extent| extent.is_extensible = false);
    }
}
