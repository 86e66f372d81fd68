//! Writes a reflected kind's history. Nothing here touches a socket or a clock.

use std::sync::Arc;

use tidemark_gateway::{Ending, Replayed};
use tidemark_history::{History, HistoryId, Revision};
use tidemark_mirror::{Era, Index, Record};

use crate::gateway::replica::Window;
use crate::gateway::shown::{Admitter, Listed};

/// The API names no history. All caches use this one, so that any of them continues another's list.
pub const IDENTITY: HistoryId = HistoryId(1);

/// Dropping it tells every watcher that it is too old.
pub struct Writer {
    pub window: Window,
    pub admitter: Admitter,
}

impl Writer {
    pub fn new(admitter: Admitter) -> Self {
        let index = Index::assemble(admitter.catalog.clone(), Vec::new());
        Self {
            window: Window::new(History::without_state(IDENTITY, Revision(0), index)),
            admitter,
        }
    }

    pub fn begin(&mut self, Listed { state, mut index }: Listed) {
        index.era = Era::FIRST;
        let mut listed = History::new(IDENTITY, state, index);
        listed.keep_track_of_forgotten();
        self.window.history.restart(listed);
    }

    /// Applies and publishes `news`. It fails at a change of a revision that has been published, whose
    /// watchers were then given only a part of it.
    pub fn apply(&mut self, news: impl IntoIterator<Item = Replayed>) -> Result<(), Ending> {
        let mut unpublished = None;
        for news in news {
            let head = self.window.history.draft().revision();
            let change = match news {
                Replayed::Change(change) => change,
                Replayed::Through(revision) => {
                    self.window.history.advance(Revision(revision));
                    continue;
                }
                Replayed::TooOld => return Err(Ending::Broken),
            };
            let revision = Revision(change.version.revision);
            if revision < head || revision == head && unpublished != Some(revision) {
                return Err(Ending::Broken);
            }
            unpublished = Some(revision);
            let key = self.admitter.key(&change.version);
            let record = match change.is_deletion {
                true if self.window.history.draft().head.get(&key).is_none() => {
                    return Err(Ending::Broken);
                }
                true => Arc::new(Record::tombstone(key, revision)),
                false => self.admitter.unshared(&change.version),
            };
            self.window.history.change(record);
        }
        self.window.history.publish();
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.window.abandon();
    }
}
