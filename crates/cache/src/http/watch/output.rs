//! Renders a watcher's changes, and holds them until they are sent.

use tidemark_history::Revision;
use tidemark_kube::{Format, Renderer};

use super::change::Change;
use crate::http::Call;
use crate::http::blocks::{self, FutureBlock, Style};
use crate::http::objects::{CHUNK_BYTES, Framing};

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
            let event = blocks::find_or_make(&self.call.api, &[record], &self.renderer, style);
            self.large = Some((self.bytes.len(), event));
        } else {
            self.bytes.reserve(record.value.len() + 256);
            framing.write(&mut self.bytes, &mut self.renderer, record);
        }
    }

    pub fn bookmark(&mut self, position: Revision) {
        self.renderer.bookmark(&mut self.bytes, position.0);
    }
}
