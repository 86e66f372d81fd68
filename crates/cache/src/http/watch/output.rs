//! Turns a history's events into what one watcher is sent.

use tidemark_history::Revision;
use tidemark_kube::{Decoded, EventType, Renderer, Status};

use crate::http::Call;
use crate::http::objects::{CHUNK_BYTES, stored, unix_time};
use crate::index::{Event, Record};
use crate::selection::matches;

/// What an event means to one watcher.
pub struct Change<'a> {
    kind: EventType,
    record: &'a Record,
    revision: Revision,
}

pub struct Output {
    pub call: Call,
    renderer: Renderer,
    /// Rendered, and not sent yet.
    pub bytes: Vec<u8>,
    last_revision: Revision,
    /// The client was sent several events of the last revision, and no bookmark since.
    pub ends_with_several: bool,
}

impl Output {
    pub fn new(call: Call, renderer: Renderer) -> Self {
        Self {
            call,
            renderer,
            bytes: Vec::new(),
            last_revision: Revision(0),
            ends_with_several: false,
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= CHUNK_BYTES
    }

    fn selects(&self, record: &Record) -> bool {
        let read = &self.call.read;
        let is_foreign = matches!(record.note, Some(Decoded::Foreign(_)));
        let is_in_reach = match is_foreign {
            true => record.key.starts_with(read.collection().prefix.as_bytes()),
            false => read.keys.contains(&record.key),
        };
        is_in_reach && matches(&read.selector, record)
    }

    /// What an event means to this watcher, which may be nothing.
    pub fn change<'a>(&self, event: &'a Event) -> Result<Option<Change<'a>>, Status> {
        let is_readable = |record: &Record| matches!(record.note, Some(Decoded::Object(_)));
        let held = event
            .previous
            .as_ref()
            .filter(|previous| self.selects(previous));
        let (kind, record) = match (held, event.current()) {
            (None, Some(current)) if self.selects(current) => (EventType::Added, current),
            (None, _) => return Ok(None),
            // An object that turns unreadable has not left the selector.
            (Some(_), Some(current)) if self.selects(current) || !is_readable(current) => {
                (EventType::Modified, current)
            }
            (Some(previous), _) => (EventType::Deleted, previous),
        };
        if !is_readable(record) {
            return Err(self.call.unreadable(record));
        }
        Ok(Some(Change {
            kind,
            record,
            revision: event.revision,
        }))
    }

    pub fn write(&mut self, change: &Change) {
        self.bytes.reserve(change.record.value.len() + 256);
        let object = stored(change.record, change.revision);
        self.renderer
            .event(&mut self.bytes, change.kind, object, unix_time())
            .expect("a change is readable");
        self.ends_with_several = self.last_revision == change.revision;
        self.last_revision = change.revision;
    }

    pub fn bookmark(&mut self, position: Revision) {
        self.renderer.bookmark(&mut self.bytes, position.0);
    }
}
