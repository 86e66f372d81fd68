//! Streams the objects of a selection, as list items or as ADDED events.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use futures::{FutureExt, Stream};
use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{EventType, Renderer, Status, Stored, Verb};
use tidemark_mirror::Record;
use tidemark_mirror::selection::{SCAN_STEP, Selection};
use tidemark_net::{Class, Permit, RetryAfter};
use tokio::time::Instant;

use super::blocks::{Answer, Block, Plan, Reading};
use super::encoding::Piece;
use super::{Call, prepare};

/// A chunk is sent once it has this length. A socket takes that much in one write, so the chunk's
/// memory is free for the next answer while it is still in the processor's cache.
pub const CHUNK_BYTES: usize = 60 << 10;
/// This leaves room for the object that fills a chunk. It is also the largest size that the
/// allocator serves from its per-thread lists.
const CHUNK_CAPACITY: usize = 80 << 10;
/// Text that is compressed in one piece. Each piece starts afresh, which costs about one whole object,
/// so an agent's answer should be one. It takes half a millisecond, and comes to about [`CHUNK_BYTES`].
const GZIP_CHUNK_BYTES: usize = 240 << 10;
/// An answer is made of shared blocks once this many clients have lately read the same.
const MANY_READERS: usize = 8;
/// So is a larger one from its first reader on. Few clients read that much, and they come together.
const ALWAYS_SHARED_BYTES: usize = 4 << 20;
/// One client's smaller answer fits in a few packets, and compressing it would only delay it.
const MIN_GZIP_BYTES: usize = 64 << 10;

/// What surrounds each object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Framing {
    /// The first item of a list.
    FirstItem,
    /// A later item. In JSON it starts with its comma, so a block of them fits anywhere after the first.
    Item,
    /// An ADDED event.
    Event,
    /// The event of a change at this revision.
    Change(EventType, Revision),
}

/// A selection that has been admitted. It holds no unreadable value.
pub struct Objects {
    pub selection: Selection,
    pub is_gzipped: bool,
    is_shared: bool,
    has_many_readers: bool,
    plan: Option<Arc<Plan>>,
    framing: Framing,
    bytes: usize,
    /// A tiny answer needs none.
    permit: Option<Permit>,
}

/// Waits until an answer of about `bytes` may begin, whose objects have about `object_bytes` each.
async fn wait_for_seat(
    call: &Call,
    bytes: usize,
    object_bytes: usize,
    has_many_readers: bool,
) -> Result<Permit, Status> {
    let (transfer, scheduler) = (&call.transfer, &call.api.scheduler);
    let (class, arrived) = (Class::of_answer(bytes, has_many_readers), Instant::now());
    transfer.set_class(class);
    let admitted =
        scheduler
            .memory(class)
            .admit(transfer.meter.flow, seats_for(object_bytes), bytes);
    let is_joining = class == Class::Shared
        && matches!(call.read.verb, tidemark_kube::Verb::Watch { .. })
        && transfer.meter.flow.priority != tidemark_net::Priority::LOW;
    let joining = is_joining.then(|| scheduler.joining(&transfer.connection));
    let admitted = call.hold(admitted.map(Ok::<_, Infallible>)).await;
    drop(joining);
    transfer.meter.waited(arrived.elapsed());
    let permit = admitted?.map_err(|RetryAfter(pause)| {
        let why = "the cache is sending too many answers of this size";
        Status::too_many_requests(why, pause.as_secs() as u32)
    })?;
    if transfer.expect_work(scheduler, bytes) {
        // The next poll is in a turn.
        tidemark_net::threads::end_step().await;
    }
    Ok(permit)
}

/// A stalled reader keeps one piece that is partly written, and the next.
fn seats_for(piece_bytes: usize) -> usize {
    Class::seats_for(2 * piece_bytes)
}

/// The answer to a get of a large object. It goes through admission like a list, so that clients
/// which do not read cannot each keep a copy in memory.
pub async fn large_object(
    call: &Call,
    mut renderer: Renderer,
    record: &Record,
) -> Result<impl Stream<Item = Piece> + Send + use<>, Status> {
    let permit = wait_for_seat(call, record.value.len(), record.value.len(), false).await?;
    let mut out = Vec::with_capacity(record.value.len() + 128);
    let object = stored(record, record.mod_revision);
    renderer.object(&mut out, object, unix_time())?;
    Ok(async_stream::stream! {
        yield Piece::Own(out);
        // The connection asks for more only once it has sent that, so the permit lasts as long as the copy.
        drop(permit);
    })
}

impl Objects {
    /// Waits until the answer may be sent.
    pub async fn admit(
        call: &Call,
        selection: Selection,
        limit: usize,
        framing: Framing,
    ) -> Result<Self, Status> {
        let (api, read) = (&call.api, &call.read);
        // A crowd may be about to watch it, however little it holds now.
        let is_wide_watch = matches!(read.verb, Verb::Watch { .. }) && !read.selector.is_narrow();
        let (bytes, has_many_readers, permit) = match selection.if_tiny() {
            Some(all) => (all.iter().map(|it| it.value.len()).sum(), false, None),
            None => {
                let bytes = selection.cost_bytes(limit);
                let count = |key| api.readers.count(key, call.transfer.connection.id());
                let are_many = selection.first_candidate().map_or(0, count) >= MANY_READERS;
                api.transfers.hold_snapshot(&call.transfer);
                let permit = wait_for_seat(
                    call,
                    bytes,
                    bytes / selection.candidates().clamp(1, limit),
                    are_many,
                )
                .await?;
                (bytes, are_many, Some(permit))
            }
        };
        // A table's ages depend on the time, so its blocks cannot be shared.
        let is_shared =
            (has_many_readers || bytes >= ALWAYS_SHARED_BYTES) && !read.format.is_table();
        Ok(Self {
            selection,
            is_gzipped: call.may_gzip && (is_shared || is_wide_watch || bytes >= MIN_GZIP_BYTES),
            is_shared,
            has_many_readers,
            plan: None,
            framing,
            bytes,
            permit,
        })
    }

    /// Does [`prepare::all`], unless an equal read has. The selection of a shared answer must not
    /// change after this.
    pub async fn prepare(&mut self, call: &Call, renderer: &mut Renderer) -> Result<usize, Status> {
        let format = renderer.format();
        self.plan = (self.is_shared && self.has_many_readers).then(|| {
            call.api.blocks.plans.of(Reading {
                records: self.selection.fingerprint(),
                selector: call.read.selector.clone(),
                format,
                framing: self.framing,
                is_deflated: self.is_gzipped,
            })
        });
        if let Some(&known) = self.plan.as_ref().and_then(|plan| plan.item_bytes.get()) {
            return Ok(known);
        }
        let item_bytes = prepare::all(call, &self.selection, renderer).await?;
        self.plan.take_if(|_| renderer.format() != format);
        if let Some(plan) = &self.plan {
            _ = plan.item_bytes.set(item_bytes);
        }
        Ok(item_bytes)
    }

    /// The objects in order, after `head` and before `tail`. They must have been prepared for `renderer`.
    pub fn pieces(
        self,
        call: &Call,
        mut renderer: Renderer,
        head: Vec<u8>,
        tail: Vec<u8>,
    ) -> impl Stream<Item = Piece> + Send + use<> {
        let Self {
            mut selection,
            is_gzipped,
            is_shared,
            plan,
            framing,
            bytes,
            mut permit,
            ..
        } = self;
        let shared_selector = is_shared.then(|| call.read.selector.clone());
        let chunk_bytes = match is_gzipped {
            true => GZIP_CHUNK_BYTES,
            false => CHUNK_BYTES,
        };
        let capacity =
            (bytes * 9 / 8 + tail.len() + 256).min(chunk_bytes + CHUNK_CAPACITY - CHUNK_BYTES);
        let (api, transfer, format) = (call.api.clone(), call.transfer.clone(), renderer.format());
        async_stream::stream! {
            let mut out = head;
            let mut hold = |bytes| {
                if let Some(permit) = permit.as_mut().filter(|it| it.seats() < seats_for(bytes)) {
                    permit.resize(seats_for(bytes));
                }
            };
            if let Some(selector) = shared_selector {
                yield Piece::Own(std::mem::take(&mut out));
                let is_deflated = is_gzipped;
                let answer = Answer { selection, selector, bytes, plan, renderer, framing, is_deflated };
                for await block in answer.blocks(&api, &transfer) {
                    hold(block.bytes.len());
                    yield Piece::Shared(block);
                }
            } else {
                // Compressing a chunk or computing its cells takes long enough to yield after each.
                let is_slow = is_gzipped || format.is_table();
                if let Some(first) = selection.take_one().await {
                    framing.first().write(&mut out, &mut renderer, &first);
                }
                loop {
                    out.reserve(capacity.saturating_sub(out.len()));
                    if out.len() < chunk_bytes {
                        selection.advance(SCAN_STEP, |record| {
                            framing.write(&mut out, &mut renderer, record);
                            out.len() < chunk_bytes
                        });
                    }
                    let is_full = out.len() >= chunk_bytes;
                    if is_full && is_gzipped {
                        // Only the compressed bytes are kept while the reader takes them.
                        let block = Block::compress(&std::mem::take(&mut out));
                        hold(block.bytes.len());
                        yield Piece::Shared(block.into());
                    } else if is_full {
                        hold(out.len());
                        yield Piece::Own(std::mem::take(&mut out));
                    }
                    if selection.is_exhausted() {
                        break;
                    }
                    if is_slow || !is_full {
                        tidemark_net::threads::end_step().await;
                    }
                }
                drop(selection);
            }
            transfer.release_snapshot();
            out.extend(tail);
            yield match permit {
                Some(_) => Piece::Own(out),
                None => Piece::Live(out),
            };
            drop(permit);
        }
    }
}

impl Framing {
    pub fn first(self) -> Self {
        match self {
            Self::Item => Self::FirstItem,
            other => other,
        }
    }

    pub fn write(self, out: &mut Vec<u8>, renderer: &mut Renderer, record: &Record) {
        let revision = match self {
            Self::Change(_, revision) => revision,
            _ => record.mod_revision,
        };
        let object = stored(record, revision);
        let now = if renderer.format().is_table() {
            unix_time()
        } else {
            0
        };
        let written = match self {
            Self::FirstItem => renderer.list_item(out, object, true, now),
            Self::Item => renderer.list_item(out, object, false, now),
            Self::Event => renderer.event(out, EventType::Added, object, now),
            Self::Change(kind, _) => renderer.event(out, kind, object, now),
        };
        written.expect("an object is prepared before it is written");
    }
}

/// A live record of a collection, to be shown with this `resourceVersion`.
pub fn stored(record: &Record, revision: Revision) -> Stored<'_> {
    let decoded = record.note.as_ref().expect("it is in a collection");
    Stored {
        key: &record.key,
        value: ValueRef::Value(&record.value),
        decoded,
        revision,
    }
}

/// The time is used only for the ages in tables.
pub fn unix_time() -> i64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .map_or(0, |since| since.as_secs() as i64)
}
