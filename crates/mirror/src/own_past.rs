//! Resumes a narrow watch on a starting mirror by fetching only that watch's own recent events.
//!
//! The backfill brings every event since the oldest client's revision, to every cache. For a
//! node's agent that is nearly all waste. Its own events make a tiny history, which the watch reads
//! first, before it goes on in the shared window.

use std::sync::Arc;

use tidemark_history::{Cursor, History, Revision};
use tidemark_kube::{Decoded, Read};

use crate::Mirror;
use crate::index::{Event, Index, Record, View};
use crate::selection::watch_topic;
use crate::subset::{Delivery, Subset};

/// A subset's events after some revision.
#[derive(Clone)]
pub struct SubsetEvents {
    pub era: u64,
    /// An index of nothing, under the catalog that the events were decoded with.
    pub index: Index,
    pub events: Vec<Event>,
    pub through: Revision,
}

/// The start of a watch that begins before the window.
pub struct OwnPast {
    /// Gives the watch's events up to `through`.
    pub cursor: Cursor<Index>,
    /// Where the shared window takes over.
    pub through: Revision,
    /// Its window holds the events after that.
    pub view: Arc<View>,
}

impl Mirror {
    /// The changes after `after` that `read` may select, up to a revision within the window. `None`
    /// if they cannot be had by themselves, which leaves [`Mirror::reach_back`].
    pub async fn own_past(&self, read: &Read, after: Revision) -> Option<OwnPast> {
        // In a later era, the client's revision may be from the history that was replaced.
        if self.history.view().is_whole || self.era() > 1 {
            return None;
        }
        let mut subset = Subset::of(read).0;
        subset.events_after = Some(after);
        let Delivery::Events(past) = self.demand.fetch(subset).await? else {
            unreachable!("events were asked for");
        };
        let view = self.history.view();
        let is_joined = (past.era, view.indexes.era) == (1, 1)
            && (view.floor..=view.revision()).contains(&past.through)
            && past.index.decodes(read.collection())
            && view.indexes.decodes(read.collection());
        // An unreadable value can concern more watchers than those whose subset it is in.
        let is_readable = |version: &Arc<Record>| {
            version.is_tombstone() || matches!(version.note, Some(Decoded::Object(_)))
        };
        if !is_joined
            || !past
                .events
                .iter()
                .flat_map(Event::versions)
                .all(is_readable)
        {
            return None;
        }
        let mut history = History::without_state(view.identity, past.through, past.index);
        history.prepend_events(after, past.events);
        history.publish();
        let topic = watch_topic(history.draft(), read, after);
        Some(OwnPast {
            cursor: history.reader().watch(view.identity, topic, after),
            through: past.through,
            view,
        })
    }
}
