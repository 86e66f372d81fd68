//! Writes a reflected kind's history. Nothing here touches a socket or a clock.

use std::sync::Arc;

use tidemark_gateway::{Ending, Replayed};
use tidemark_history::{History, HistoryId, Revision};
use tidemark_mirror::{Era, Index, Record};

use crate::gateway::shown::{Admitter, Listed};

/// The API names no history. All caches use this one, so that any of them continues another's list.
pub const IDENTITY: HistoryId = HistoryId(1);

/// Dropping it tells every watcher that it is too old.
pub struct Writer {
    pub history: History<Index>,
    pub admitter: Admitter,
}

impl Writer {
    pub fn new(admitter: Admitter) -> Self {
        Self {
            history: nothing(&admitter, Revision(0)),
            admitter,
        }
    }

    pub fn begin(&mut self, Listed { state, mut index }: Listed) {
        index.era = Era::FIRST;
        let mut listed = History::new(IDENTITY, state, index);
        listed.keep_track_of_forgotten();
        self.history.restart(listed);
    }

    /// Applies and publishes `news`. It fails at a change of a revision that has been published, whose
    /// watchers were then given only a part of it.
    pub fn apply(&mut self, news: impl IntoIterator<Item = Replayed>) -> Result<(), Ending> {
        let mut unpublished = None;
        for news in news {
            let head = self.history.draft().revision();
            let change = match news {
                Replayed::Change(change) => change,
                Replayed::Through(revision) => {
                    self.history.advance(Revision(revision));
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
                true if self.history.draft().head.get(&key).is_none() => {
                    return Err(Ending::Broken);
                }
                true => Arc::new(Record::tombstone(key, revision)),
                false => self.admitter.unshared(&change.version),
            };
            self.history.change(record);
        }
        self.history.publish();
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let revision = self.history.draft().revision();
        self.history.restart(nothing(&self.admitter, revision));
    }
}

fn nothing(admitter: &Admitter, revision: Revision) -> History<Index> {
    let index = Index::assemble(admitter.catalog.clone(), Vec::new());
    History::without_state(IDENTITY, revision, index)
}
