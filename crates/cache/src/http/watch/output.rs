//! Renders a watcher's changes, and holds them until they are sent.
//!
//! Most watchers render their own few events. Two kinds go into blocks that watchers share: large
//! events, of which each stalled watcher would otherwise hold a copy, and the events of a busy
//! gzipped stream, which would otherwise be compressed once for each watcher.

use std::sync::Arc;

use tidemark_history::Revision;
use tidemark_kube::{Renderer, Status};
use tidemark_mirror::Record;
use tokio::time::Instant;

use super::change::Change;
use crate::http::Call;
use crate::http::blocks::{self, FutureBlock, Part, ends_block};
use crate::http::objects::{CHUNK_BYTES, Framing, stored};

/// A slower stream is not worth the delay of compressing, nor its client's time to inflate.
const BUSY_BYTES_PER_SECOND: f64 = 1e6;
/// A backlog is taken about eight blocks at a time, which are compressed side by side.
const BACKLOG_BYTES: usize = 1 << 20;
/// Compressed by itself, a smaller event hardly shrinks.
const MIN_DEFLATED_EVENT_BYTES: usize = 1 << 10;

pub struct Output {
    pub call: Call,
    renderer: Renderer,
    /// Rendered, and not sent yet.
    bytes: Vec<u8>,
    /// Not rendered yet. Their places in `bytes` never decrease.
    shared: Vec<SharedEvent>,
    /// Only for a gzipped stream.
    traffic: Option<Box<Traffic>>,
}

#[derive(Clone)]
struct SharedEvent {
    place: usize,
    record: Arc<Record>,
    framing: Framing,
    /// The bytes of the values in `shared`, up to and with this one.
    total_bytes: usize,
    /// The same since the end of the last run, where all watchers of these events cut a block.
    run_bytes: usize,
    ends_run: bool,
}

struct Traffic {
    is_busy: bool,
    /// How far the stream is ahead of [`BUSY_BYTES_PER_SECOND`], as of `measured_at`.
    excess_bytes: f64,
    measured_at: Instant,
    /// The event with which the bytes that have been taken end, if they end with a shared one.
    /// Its place is 0, the start of the next bytes.
    last_taken: Option<SharedEvent>,
}

/// How much had been written at some moment.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    bytes: usize,
    shared: usize,
}

/// The next part of a stream.
pub enum Unsent {
    Own(Vec<u8>),
    Shared(FutureBlock),
}

impl Output {
    pub fn new(call: Call, renderer: Renderer, is_gzipped: bool) -> Self {
        let traffic = || Traffic {
            is_busy: false,
            excess_bytes: 0.0,
            measured_at: Instant::now(),
            last_taken: None,
        };
        Self {
            call,
            renderer,
            bytes: Vec::new(),
            shared: Vec::new(),
            traffic: is_gzipped.then(|| Box::new(traffic())),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty() && self.shared.is_empty()
    }

    pub fn is_full(&self) -> bool {
        let has_enough = |last: &SharedEvent| {
            !self.is_busy() || (last.ends_run && last.total_bytes >= BACKLOG_BYTES)
        };
        self.bytes.len() >= CHUNK_BYTES || self.shared.last().is_some_and(has_enough)
    }

    fn is_busy(&self) -> bool {
        self.traffic.as_ref().is_some_and(|traffic| traffic.is_busy)
    }

    pub fn mark(&self) -> Mark {
        Mark {
            bytes: self.bytes.len(),
            shared: self.shared.len(),
        }
    }

    /// Forgets what was written since `mark`.
    pub fn take_back(&mut self, mark: Mark) {
        self.bytes.truncate(mark.bytes);
        self.shared.truncate(mark.shared);
    }

    /// Takes out all that has been written, in order.
    pub fn take(&mut self) -> impl Iterator<Item = Unsent> + use<> {
        let was_full = self.is_full();
        let (bytes, shared) = (
            std::mem::take(&mut self.bytes),
            std::mem::take(&mut self.shared),
        );
        let mut previous = None;
        let sent = bytes.len() + shared.last().map_or(0, |last| last.total_bytes);
        if let Some(traffic) = self.traffic.as_mut().filter(|_| sent > 0) {
            traffic.measure(sent, was_full);
            let last = shared.last().filter(|last| last.place == bytes.len());
            let last = last.map(|last| SharedEvent {
                place: 0,
                ..last.clone()
            });
            previous = std::mem::replace(&mut traffic.last_taken, last);
        }
        // Nearly all writes have no shared event, and then cost no allocation here.
        let (unsent, last) = match shared.is_empty() {
            true => (Vec::new(), bytes),
            false => self.interleave(&bytes, &shared, previous.as_ref()),
        };
        unsent
            .into_iter()
            .chain((!last.is_empty()).then_some(Unsent::Own(last)))
    }

    /// Puts blocks for the `shared` events in their places among `bytes`. Also returns what follows
    /// the last block.
    ///
    /// A whole run is one block. Watchers that keep up take their events at different moments and
    /// would each cut a part of a run differently, so there every event is a block of its own. That
    /// way no event waits for later ones, and all those watchers still share it.
    fn interleave<'a>(
        &mut self,
        bytes: &[u8],
        shared: &'a [SharedEvent],
        mut previous: Option<&'a SharedEvent>,
    ) -> (Vec<Unsent>, Vec<u8>) {
        let (mut unsent, mut own, mut copied) = (Vec::new(), Vec::new(), 0);
        for run in shared.split_inclusive(|event| event.ends_run) {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            let begins_run = previous.is_some_and(|previous| previous.ends_run);
            let is_whole = begins_run && last.ends_run && first.place == last.place;
            for events in run.chunks(if is_whole { run.len() } else { 1 }) {
                let first = &events[0];
                own.extend_from_slice(&bytes[copied..first.place]);
                copied = first.place;
                let adjacent = previous.filter(|previous| previous.place == first.place);
                previous = events.last();
                match self.block_of(adjacent, events) {
                    None => first
                        .framing
                        .write(&mut own, &mut self.renderer, &first.record),
                    Some(block) => {
                        if !own.is_empty() {
                            unsent.push(Unsent::Own(std::mem::take(&mut own)));
                        }
                        unsent.push(Unsent::Shared(block));
                    }
                }
            }
        }
        own.extend_from_slice(&bytes[copied..]);
        (unsent, own)
    }

    /// The block of `events`, which the stream carries right after `adjacent`. `None` for a single
    /// event that is too small to be worth a block.
    fn block_of(
        &self,
        adjacent: Option<&SharedEvent>,
        events: &[SharedEvent],
    ) -> Option<FutureBlock> {
        let (api, is_gzipped) = (&self.call.api, self.traffic.is_some());
        let is_small = |event: &SharedEvent| event.record.value.len() <= CHUNK_BYTES;
        match events {
            [only] if only.record.value.len() < MIN_DEFLATED_EVENT_BYTES => None,
            // Only a gzipped stream shares its small events.
            [only] if is_small(only) => {
                let previous = adjacent.filter(|it| is_small(it)).map(SharedEvent::part);
                Some(blocks::event(api, previous, only.part(), &self.renderer))
            }
            _ => {
                let parts: Vec<Part> = events.iter().map(SharedEvent::part).collect();
                Some(blocks::find_or_make(
                    api,
                    &parts,
                    &self.renderer,
                    is_gzipped,
                ))
            }
        }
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
        let (record, length) = (change.record, change.record.value.len());
        let framing = Framing::Change(change.kind, change.revision);
        // A table's ages depend on the time, so its events cannot be shared.
        if (length > CHUNK_BYTES || self.is_busy()) && !self.renderer.format().is_table() {
            let last = self.shared.last();
            let run_bytes = last
                .filter(|last| !last.ends_run)
                .map_or(0, |last| last.run_bytes)
                + length;
            self.shared.push(SharedEvent {
                place: self.bytes.len(),
                record: record.clone(),
                framing,
                total_bytes: last.map_or(0, |last| last.total_bytes) + length,
                run_bytes,
                ends_run: ends_block((record, framing), run_bytes),
            });
        } else {
            self.bytes.reserve(length + 256);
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

impl SharedEvent {
    fn part(&self) -> Part<'_> {
        (&self.record, self.framing)
    }
}

impl Traffic {
    /// A stream with a backlog is busy at any rate, since a slow link gains most from compression.
    fn measure(&mut self, sent: usize, has_backlog: bool) {
        let now = Instant::now();
        let allowed = (now - self.measured_at).as_secs_f64() * BUSY_BYTES_PER_SECOND;
        self.excess_bytes =
            ((self.excess_bytes - allowed).max(0.0) + sent as f64).min(BACKLOG_BYTES as f64);
        self.measured_at = now;
        self.is_busy = has_backlog || self.excess_bytes > CHUNK_BYTES as f64;
    }
}
