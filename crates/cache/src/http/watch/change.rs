//! What an event of the history means to one watcher.

use std::sync::Arc;

use tidemark_history::Revision;
use tidemark_kube::{Decoded, EventType, Read};
use tidemark_mirror::selection::matches;
use tidemark_mirror::{Event, Record};

/// One event of a watch.
pub struct Change<'a> {
    pub kind: EventType,
    /// It may be unreadable, in which case the watch fails instead.
    pub record: &'a Arc<Record>,
    pub revision: Revision,
}

impl<'a> Change<'a> {
    /// `None` if the event does not concern this watcher.
    pub fn of(read: &Read, event: &'a Event) -> Option<Self> {
        let held = (event.previous.as_ref()).filter(|previous| selects(read, previous));
        let (kind, record) = match (held, event.current()) {
            (None, Some(current)) if selects(read, current) => (EventType::Added, current),
            (None, _) => return None,
            // A foreign version fails every watch of its collection. One that began without a state, as
            // at an edge, finds out only now.
            (Some(previous), _) if matches!(previous.note, Some(Decoded::Foreign(_))) => {
                (EventType::Modified, previous)
            }
            // An unreadable version fails whoever held the object, so this watcher did not. That version
            // may select it all the same, if the last good one has been compacted since it listed.
            (Some(previous), Some(current))
                if !is_readable(previous) && is_readable(current) && selects(read, current) =>
            {
                (EventType::Added, current)
            }
            // An object that turns unreadable has not left the selector.
            (Some(_), Some(current)) if selects(read, current) || !is_readable(current) => {
                (EventType::Modified, current)
            }
            (Some(previous), _) => (EventType::Deleted, previous),
        };
        Some(Self {
            kind,
            record,
            revision: event.revision,
        })
    }

    pub fn is_readable(&self) -> bool {
        is_readable(self.record)
    }
}

/// Whether a watcher of `read` is sent anything for `event`.
pub fn concerns(read: &Read, event: &Event) -> bool {
    Change::of(read, event).is_some()
}

pub fn is_readable(record: &Record) -> bool {
    matches!(record.note, Some(Decoded::Object(_)))
}

fn selects(read: &Read, record: &Record) -> bool {
    // A value in a foreign encoding fails every watch of its collection, whatever its key.
    let is_in_reach = match record.note {
        Some(Decoded::Foreign(_)) => record.key.starts_with(read.collection().prefix.as_bytes()),
        _ => read.keys.contains(&record.key),
    };
    is_in_reach && matches(&read.selector, record)
}
