//! Turns a history's events into what one watcher is sent.

use std::sync::Arc;

use tidemark_history::Revision;
use tidemark_kube::{Decoded, EventType, Format, Renderer, Status};
use tidemark_mirror::selection::matches;
use tidemark_mirror::{Event, Record};

use crate::http::Call;
use crate::http::blocks::{self, FutureBlock, Style};
use crate::http::objects::{CHUNK_BYTES, Framing};

/// What an event means to one watcher.
pub struct Change<'a> {
    kind: EventType,
    record: &'a Arc<Record>,
    revision: Revision,
}

pub struct Output {
    pub call: Call,
    renderer: Renderer,
    is_gzipped: bool,
    /// Rendered, and not sent yet.
    pub bytes: Vec<u8>,
    /// A large event and its place in `bytes`. Watchers share it, or each stalled one would hold a copy.
    large: Option<(usize, FutureBlock)>,
    last_revision: Revision,
    /// The client was sent several events of the last revision, and no bookmark since.
    pub ends_with_several: bool,
}

impl Output {
    pub fn new(call: Call, renderer: Renderer, is_gzipped: bool) -> Self {
        Self {
            call,
            renderer,
            is_gzipped,
            bytes: Vec::new(),
            large: None,
            last_revision: Revision(0),
            ends_with_several: false,
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= CHUNK_BYTES || self.large.is_some()
    }

    /// Takes out the large event, if there is one, and the bytes that go before it.
    pub fn take_large(&mut self) -> Option<(Vec<u8>, FutureBlock)> {
        let (place, event) = self.large.take()?;
        let after = self.bytes.split_off(place);
        Some((std::mem::replace(&mut self.bytes, after), event))
    }

    /// Forgets what was written since `bytes` had this length and there was room for more.
    pub fn take_back(&mut self, length: usize) {
        self.bytes.truncate(length);
        self.large = None;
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

    /// There must be room: see [`Output::is_full`].
    pub fn write(&mut self, change: &Change) {
        let (record, format) = (change.record, self.call.read.format);
        let framing = Framing::Change(change.kind, change.revision);
        // A table's ages depend on the time, so its events cannot be shared.
        if record.value.len() > CHUNK_BYTES && !matches!(format, Format::Table(_)) {
            let style = Style {
                framing,
                format,
                is_deflated: self.is_gzipped,
            };
            let event = blocks::find_or_make(&self.call.cache, &[record], &self.renderer, style);
            self.large = Some((self.bytes.len(), event));
        } else {
            self.bytes.reserve(record.value.len() + 256);
            framing.write(&mut self.bytes, &mut self.renderer, record);
        }
        self.ends_with_several = self.last_revision == change.revision;
        self.last_revision = change.revision;
    }

    pub fn bookmark(&mut self, position: Revision) {
        self.renderer.bookmark(&mut self.bytes, position.0);
    }
}
