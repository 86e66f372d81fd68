//! Renders and compresses each run of objects once, for all the answers that hold it.
//!
//! Answers come from different snapshots and start at different places. So a hash of each key
//! decides whether a block ends there, and a block is looked up by the records in it. A write then
//! changes one block, and two answers still share all the others.

mod convoy;
mod events;
mod job;
mod kept;
mod plans;
mod selection;

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tidemark_deflate::Effort;
use tidemark_kube::Renderer;
use tidemark_mirror::Record;
use tidemark_mirror::ticks::Ticks;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zlib_rs::crc32::{crc32_combine_gen, crc32_combine_op};

use self::convoy::Convoys;
use self::events::Slot;
pub use self::events::event;
use self::job::Job;
use self::kept::{Entry, Kept, Name};
use self::plans::Plans;
pub use self::plans::{Plan, Reading};
pub use self::selection::Answer;
use super::HttpApi;
use super::objects::Framing;
use super::transfers::Transfer;

/// Four times as far as deflate can refer back. Longer blocks compress little better, and more of
/// them are changed by writes.
const AVERAGE_BLOCK_BYTES: usize = 128 << 10;
pub const MAX_BLOCK_BYTES: usize = 4 * AVERAGE_BLOCK_BYTES;
/// A block is compressed again, thoroughly, once this many have asked for it. That saves up to a tenth of
/// its bytes for all later readers. But it takes longer than sending them, so it waits while cores are
/// short and [`READERS_HELD_UP`] answers are under way.
const READERS_FOR_THOROUGH: usize = 128;
const READERS_HELD_UP: usize = 8;

/// How much is kept compressed, as a multiple of the live data. It is counted before compression,
/// so the memory is about a quarter of the live data.
const DEFLATED_PER_LIVE_BYTE: f64 = 1.25;
/// Few plain blocks are kept, since they take their full size. Their readers go in a [`convoy`].
const PLAIN_PER_LIVE_BYTE: f64 = 0.05;
/// With little data, those shares would not hold even the blocks that one reader is sending.
const MIN_KEPT_BYTES: usize = 48 << 20;

/// A run of rendered objects.
pub struct Block {
    /// If compressed, deflate blocks that end on a byte boundary. Except in an [`event`], they
    /// refer to nothing before them.
    pub bytes: Bytes,
    /// If compressed, what they stand for.
    pub inflated: Option<Inflated>,
}

/// What a gzip member needs to know of a block's bytes.
pub struct Inflated {
    pub length: usize,
    checksum: u32,
    /// Carries an earlier checksum past `length` bytes. Finding it costs ten times as much as using it.
    shift: u32,
}

impl Inflated {
    fn of(raw: &[u8]) -> Self {
        Self {
            length: raw.len(),
            checksum: crc32fast::hash(raw),
            shift: crc32_combine_gen(raw.len() as u64),
        }
    }

    /// The checksum of bytes with the checksum `earlier`, followed by these.
    pub fn after(&self, earlier: u32) -> u32 {
        crc32_combine_op(earlier, self.checksum, self.shift)
    }
}

pub type FutureBlock = Shared<BoxFuture<'static, Arc<Block>>>;

/// A block, and the job that compresses it until that has ended.
type KeptBlock = (FutureBlock, Weak<Job>);

/// An object and what surrounds it.
pub type Part<'a> = (&'a Arc<Record>, Framing);

/// The blocks that were made lately.
#[derive(Default)]
pub struct SharedBlocks {
    plain: Mutex<Kept<KeptBlock>>,
    deflated: Mutex<Kept<KeptBlock>>,
    /// Compressed blocks of one small event, which all who want it want at the same moment.
    events: Mutex<Kept<Arc<Slot>>>,
    pub plans: Plans,
    convoys: Convoys,
    /// How many lists and initial states are being sent from plain blocks, and from compressed ones.
    plain_readers: AtomicUsize,
    deflated_readers: AtomicUsize,
}

impl Block {
    pub fn compress(raw: &[u8]) -> Self {
        Self::compress_from(raw, 0, Effort::Quick)
    }

    /// The block stands for `raw[start..]`, and can be sent only right after the bytes before that.
    fn compress_from(raw: &[u8], start: usize, effort: Effort) -> Self {
        Self {
            bytes: tidemark_deflate::compress(raw, start, effort).into(),
            inflated: Some(Inflated::of(&raw[start..])),
        }
    }
}

impl SharedBlocks {
    pub fn tick(&self, now: Ticks) {
        self.plain.lock().tick(now);
        self.deflated.lock().tick(now);
        self.events.lock().tick(now);
        self.plans.tick(now);
    }

    fn kept(&self, is_deflated: bool) -> &Mutex<Kept<KeptBlock>> {
        match is_deflated {
            true => &self.deflated,
            false => &self.plain,
        }
    }
}

/// Whether a block ends after `part`, with which it has `bytes` of values. The chance is in
/// proportion to the value's length, and the outcome is the same for every reader.
pub fn ends_block((record, framing): Part, bytes: usize) -> bool {
    // A list is cut by key alone, so that its blocks survive writes to their neighbours.
    let seed = match framing {
        Framing::Change(_, revision) => revision.0 as u64,
        _ => 0,
    };
    let draw = xxh3_64_with_seed(&record.key, seed) as usize % AVERAGE_BLOCK_BYTES;
    bytes >= MAX_BLOCK_BYTES || draw < record.value.len()
}

/// The block of exactly these parts, which must have been prepared for `renderer`.
pub fn find_or_make(
    api: &HttpApi,
    transfer: &Arc<Transfer>,
    parts: &[Part],
    renderer: &Renderer,
    is_deflated: bool,
) -> FutureBlock {
    find_or_make_named(api, transfer, parts, renderer, is_deflated).0
}

fn find_or_make_named(
    api: &HttpApi,
    transfer: &Arc<Transfer>,
    parts: &[Part],
    renderer: &Renderer,
    is_deflated: bool,
) -> (FutureBlock, Weak<Name>) {
    let deflate = |effort| {
        let render = render_later(parts, renderer);
        let compress = move |raw: &mut Vec<u8>| {
            render(raw);
            Arc::new(Block::compress_from(raw, 0, effort))
        };
        let (made, block) = oneshot::channel();
        let job = Job::new(move || _ = made.send(with_buffer(compress)));
        let unfinished = Arc::downgrade(&job);
        job.request(api, transfer);
        let block = block.map(|it| it.expect("the job does not panic"));
        (block.boxed().shared(), unfinished)
    };
    let name = Arc::new(Name::new(renderer, parts));
    let mut kept = api.blocks.kept(is_deflated).lock();
    if let Some(entry) = kept.read(&name) {
        if is_deflated && is_due_for_thorough(api, entry) {
            entry.block = deflate(Effort::Thorough);
        }
        return (take(api, transfer, &entry.block), entry.name.clone());
    }
    api.metrics.blocks_made.inc();
    let (block, job) = if is_deflated {
        deflate(Effort::Quick)
    } else {
        let render = render_later(parts, renderer);
        // It is rendered by the first task that needs it.
        let plain = async {
            let mut raw = Vec::new();
            render(&mut raw);
            Arc::new(Block {
                bytes: raw.into(),
                inflated: None,
            })
        };
        (plain.boxed().shared(), Weak::new())
    };
    let named = (block.clone(), Arc::downgrade(&name));
    kept.insert(name, parts, (block, job), room(api, is_deflated));
    named
}

/// The block of this name, unless its records are needed: to make it, or to compress it thoroughly.
fn find(
    api: &HttpApi,
    transfer: &Arc<Transfer>,
    name: &Weak<Name>,
    is_deflated: bool,
) -> Option<FutureBlock> {
    let name = name.upgrade()?;
    let mut kept = api.blocks.kept(is_deflated).lock();
    let entry = kept.read(&name)?;
    if is_deflated && is_due_for_thorough(api, entry) {
        // This reader is counted again when it brings them.
        entry.readers -= 1;
        return None;
    }
    Some(take(api, transfer, &entry.block))
}

/// If it is due while other readers need the cores, the count goes back, so that the next reader asks again.
fn is_due_for_thorough(api: &HttpApi, entry: &mut Entry<KeptBlock>) -> bool {
    let holds_others_up = || {
        api.blocks.deflated_readers.load(Relaxed) >= READERS_HELD_UP
            && !api.scheduler.has_cores_to_spare()
    };
    if entry.readers == READERS_FOR_THOROUGH && holds_others_up() {
        entry.readers -= 1;
    }
    entry.readers == READERS_FOR_THOROUGH
}

/// Shares a block that another reader has asked for.
fn take(api: &HttpApi, transfer: &Arc<Transfer>, (block, job): &KeptBlock) -> FutureBlock {
    api.metrics.blocks_shared.inc();
    if let Some(job) = job.upgrade() {
        job.request(api, transfer);
    }
    block.clone()
}

/// How much is kept of one sort of block, counted as the length of their values.
fn room(api: &HttpApi, is_deflated: bool) -> usize {
    let share_of_live = match is_deflated {
        true => DEFLATED_PER_LIVE_BYTE,
        false => PLAIN_PER_LIVE_BYTE,
    };
    let live = api.store.live_bytes();
    MIN_KEPT_BYTES.max((live as f64 * share_of_live) as usize)
}

/// Lends an empty buffer for text that is compressed at once. It is still in the core's cache from the last time.
fn with_buffer<T>(work: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    thread_local! {
        static BUFFER: RefCell<Vec<u8>> = RefCell::default();
    }
    BUFFER.with_borrow_mut(|buffer| {
        buffer.clear();
        work(buffer)
    })
}

fn render_later(parts: &[Part], renderer: &Renderer) -> impl FnOnce(&mut Vec<u8>) + use<> {
    let own = |&(record, framing): &Part| (record.clone(), framing);
    let (parts, mut renderer): (Vec<_>, _) = (parts.iter().map(own).collect(), renderer.clone());
    move |raw| {
        let lengths = parts.iter().map(|(record, _)| record.value.len() + 128);
        raw.reserve(lengths.sum());
        for (record, framing) in parts {
            framing.write(raw, &mut renderer, &record);
        }
    }
}
