//! Renders a watcher's changes, and holds them until they are sent.

use tidemark_history::Revision;
use tidemark_kube::{Renderer, Status};

use super::change::Change;
use crate::http::Call;
use crate::http::blocks::{self, FutureBlock, Style};
use crate::http::objects::{CHUNK_BYTES, Framing, stored};

pub struct Output {
    pub call: Call,
    renderer: Renderer,
    is_gzipped: bool,
    /// Rendered, and not sent yet.
    pub bytes: Vec<u8>,
    /// A large event and its place in `bytes`. Watchers share it, or each stalled one would hold a copy.
    large: Option<(usize, FutureBlock)>,
}

impl Output {
    pub fn new(call: Call, renderer: Renderer, is_gzipped: bool) -> Self {
        Self {
            call,
            renderer,
            is_gzipped,
            bytes: Vec::new(),
            large: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty() && self.large.is_none()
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

    /// Fails if `change` cannot be written: its object is unreadable, or does not convert.
    pub fn prepare(&self, change: &Change) -> Result<(), Status> {
        if !change.is_readable() {
            return Err(self.call.unreadable(change.record));
        }
        match self
            .renderer
            .prepare(stored(change.record, change.revision))
        {
            Ok(_) => Ok(()),
            // The client resumes without listing again, and then gets its second choice of encoding.
            Err(status) if self.renderer.has_fallback() => Err(self.call.retry_later(status)),
            Err(status) => Err(status),
        }
    }

    /// The change must be prepared, and there must be room: see [`Output::is_full`].
    pub fn write(&mut self, change: &Change) {
        let (record, format) = (change.record, self.renderer.format());
        let framing = Framing::Change(change.kind, change.revision);
        // A table's ages depend on the time, so its events cannot be shared.
        if record.value.len() > CHUNK_BYTES && !format.is_table() {
            let style = Style {
                framing,
                format,
                is_deflated: self.is_gzipped,
            };
            let event = blocks::find_or_make(&self.call.api, &[record], &self.renderer, style);
            self.large = Some((self.bytes.len(), event));
        } else {
            self.bytes.reserve(record.value.len() + 256);
            framing.write(&mut self.bytes, &mut self.renderer, record);
        }
    }

    pub fn bookmark(&mut self, position: Revision) {
        self.renderer.bookmark(&mut self.bytes, position);
    }

    pub fn error(&mut self, status: &Status) {
        self.renderer.error(&mut self.bytes, status);
    }
}
