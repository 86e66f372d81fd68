//! Renders a watcher's changes, and holds them until they are sent.
//!
//! Most watchers render their own few events. Two kinds go into blocks that watchers share: large
//! events, of which each stalled watcher would otherwise hold a copy, and the events of a gzipped
//! stream that is busy or that a crowd watches, which would otherwise be compressed once for each.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_history::Revision;
use tidemark_kube::{Renderer, Status};
use tidemark_mirror::Record;
use tokio::time::Instant;

use super::change::Change;
use crate::http::Call;
use crate::http::blocks::{self, Block, FutureBlock, MAX_BLOCK_BYTES, Part, ends_block};
use crate::http::encoding::Piece;
use crate::http::objects::{CHUNK_BYTES, Framing, stored};

/// Unless a crowd watches it, a slower stream is not worth the delay of compressing, nor its client's time to inflate.
const BUSY_BYTES_PER_SECOND: f64 = 1e6;
/// A backlog is taken about eight blocks at a time, which are compressed side by side.
const BACKLOG_BYTES: usize = 1 << 20;

pub struct Output {
    pub call: Arc<Call>,
    renderer: Renderer,
    /// Rendered, and not sent yet.
    bytes: Vec<u8>,
    /// Not rendered yet. Their places in `bytes` never decrease.
    shared: Vec<SharedEvent>,
    /// Only for a gzipped stream.
    load: Option<Box<Load>>,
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
    /// Whether its revision has other events. A stream waits for the link between two blocks, so none
    /// should end here: if the cache died meanwhile, the client would have to list again.
    is_split: bool,
}

struct Load {
    is_crowd: bool,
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
    Ready(Piece),
    Block(FutureBlock),
}

impl Output {
    pub fn new(call: Arc<Call>, renderer: Renderer, is_gzipped: bool) -> Self {
        let load = || Load {
            is_crowd: false,
            // A resume begins with a backlog, and usually with the same as the rest of its fleet.
            is_busy: true,
            excess_bytes: 0.0,
            measured_at: Instant::now(),
            last_taken: None,
        };
        Self {
            call,
            renderer,
            bytes: Vec::new(),
            shared: Vec::new(),
            load: is_gzipped.then(|| Box::new(load())),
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

    /// Whether it is too full even for the rest of a revision that has been begun.
    pub fn is_overfull(&self) -> bool {
        let has_too_much = |last: &SharedEvent| {
            !self.is_busy() || (last.ends_run && last.total_bytes >= 2 * BACKLOG_BYTES)
        };
        self.bytes.len() >= 2 * CHUNK_BYTES || self.shared.last().is_some_and(has_too_much)
    }

    fn is_busy(&self) -> bool {
        self.load
            .as_ref()
            .is_some_and(|load| load.is_busy || load.is_crowd)
    }

    /// Says whether a crowd watches the same, so that any stream is worth compressing.
    pub fn set_crowd(&mut self, is_crowd: bool) {
        if let Some(load) = &mut self.load {
            load.is_crowd = is_crowd;
        }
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

    /// Takes out all that has been written, in order, and adds it to `unsent`. If it is all one
    /// piece that is ready, as it nearly always is, that is returned instead.
    pub fn take(&mut self, unsent: &mut VecDeque<Unsent>) -> Option<Piece> {
        let was_full = self.is_full();
        let (bytes, shared) = (
            std::mem::take(&mut self.bytes),
            std::mem::take(&mut self.shared),
        );
        let mut previous = None;
        let sent = bytes.len() + shared.last().map_or(0, |last| last.total_bytes);
        if let Some(load) = self.load.as_mut().filter(|_| sent > 0) {
            load.measure(sent, was_full);
            let last = shared.last().filter(|last| last.place == bytes.len());
            let last = last.map(|last| SharedEvent {
                place: 0,
                ..last.clone()
            });
            previous = std::mem::replace(&mut load.last_taken, last);
        }
        // Nearly all writes have no shared event, and then cost no allocation here.
        let (mut first, copied) = self.interleave(&bytes, &shared, previous.as_ref());
        let last = if copied == 0 {
            bytes
        } else {
            bytes[copied..].to_vec()
        };
        if first.is_empty() {
            return Some(Piece::Live(last));
        }
        if let ([Unsent::Ready(_)], []) = (&first[..], &last[..])
            && let Some(Unsent::Ready(only)) = first.pop()
        {
            return Some(only);
        }
        unsent.extend(first);
        unsent.extend((!last.is_empty()).then_some(Unsent::Ready(Piece::Live(last))));
        None
    }

    /// Puts blocks for the `shared` events in their places among `bytes`. Also returns the place of
    /// the last block.
    ///
    /// A whole run is one block. Watchers that keep up take their events at different moments and
    /// would each cut a part of a run differently, so there every event is a block of its own. That
    /// way no event waits for later ones, and all those watchers still share it.
    fn interleave<'a>(
        &self,
        bytes: &[u8],
        shared: &'a [SharedEvent],
        mut previous: Option<&'a SharedEvent>,
    ) -> (Vec<Unsent>, usize) {
        let (mut unsent, mut copied, mut joined_bytes) = (Vec::new(), 0, 0);
        for run in shared.split_inclusive(|event| event.ends_run) {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            let begins_run = previous.is_some_and(|previous| previous.ends_run);
            let is_whole = begins_run && last.ends_run && first.place == last.place;
            for events in run.chunks(if is_whole { run.len() } else { 1 }) {
                let place = events[0].place;
                if copied < place {
                    unsent.push(Unsent::Ready(Piece::Live(bytes[copied..place].to_vec())));
                    copied = place;
                }
                let adjacent = previous.filter(|previous| previous.place == place);
                let may_join =
                    joined_bytes < CHUNK_BYTES / 2 || previous.is_some_and(|it| it.is_split);
                previous = events.last();
                match (events, unsent.last_mut()) {
                    ([only], Some(Unsent::Ready(Piece::Events(blocks))))
                        if only.is_small() && may_join =>
                    {
                        let block = self.block_of_small(adjacent, only);
                        joined_bytes += block.bytes.len();
                        blocks.push(block);
                    }
                    ([only], _) if only.is_small() => {
                        let blocks = vec![self.block_of_small(adjacent, only)];
                        joined_bytes = blocks[0].bytes.len();
                        unsent.push(Unsent::Ready(Piece::Events(blocks)));
                    }
                    _ => {
                        let parts: Vec<Part> = events.iter().map(SharedEvent::part).collect();
                        let (api, is_gzipped) = (&self.call.api, self.load.is_some());
                        let block = blocks::find_or_make(
                            api,
                            &self.call.transfer,
                            &parts,
                            &self.renderer,
                            is_gzipped,
                        );
                        unsent.push(Unsent::Block(block));
                    }
                }
            }
        }
        (unsent, copied)
    }

    /// The block of `event`, which the stream carries right after `adjacent`.
    fn block_of_small(&self, adjacent: Option<&SharedEvent>, event: &SharedEvent) -> Arc<Block> {
        let load = (self.load.as_ref()).expect("only a gzipped stream shares its small events");
        let previous = adjacent.filter(|it| it.is_small()).map(SharedEvent::part);
        blocks::event(
            &self.call.api,
            previous,
            event.part(),
            &self.renderer,
            load.is_crowd,
        )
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
            // The client resumes without listing again, and then gets the other encoding.
            Err(status) if self.call.read.takes_both_encodings => {
                Err(self.call.retry_later(status))
            }
            Err(status) => Err(status),
        }
    }

    /// The change must be prepared, and there must be room: see [`Output::is_overfull`].
    pub fn write(&mut self, change: &Change) {
        let (record, length) = (change.record, change.record.value.len());
        let framing = Framing::Change(change.kind, change.revision);
        // A table's ages depend on the time, so its events cannot be shared.
        if (length > CHUNK_BYTES || self.is_busy()) && !self.renderer.format().is_table() {
            let sibling = (self.shared.last_mut())
                .filter(|it| matches!(it.framing, Framing::Change(_, at) if at == change.revision));
            let is_split = sibling.is_some();
            if let Some(sibling) = sibling {
                sibling.is_split = true;
                sibling.ends_run = sibling.run_bytes >= MAX_BLOCK_BYTES;
            }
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
                is_split,
                ends_run: (!is_split || run_bytes >= MAX_BLOCK_BYTES)
                    && ends_block((record, framing), run_bytes),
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
    fn is_small(&self) -> bool {
        self.record.value.len() <= CHUNK_BYTES
    }

    fn part(&self) -> Part<'_> {
        (&self.record, self.framing)
    }
}

impl Load {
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
