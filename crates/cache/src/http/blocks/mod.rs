//! Renders and compresses each run of objects once, for all the answers that hold it.
//!
//! Answers come from different snapshots and start at different places. So a hash of each key
//! decides whether a block ends there, and a block is looked up by the records in it. A write then
//! changes one block, and two answers still share all the others.

mod events;
mod job;
mod kept;
mod selection;

use std::cell::RefCell;
use std::sync::atomic::AtomicUsize;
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

use self::events::Slot;
pub use self::events::event;
use self::job::Job;
use self::kept::{Kept, Name};
pub use self::selection::of;
use super::HttpApi;
use super::objects::Framing;
use super::transfers::Transfer;

/// Four times as far as deflate can refer back. Longer blocks compress little better, and more of
/// them are changed by writes.
const AVERAGE_BLOCK_BYTES: usize = 128 << 10;
const MAX_BLOCK_BYTES: usize = 4 * AVERAGE_BLOCK_BYTES;
/// A block is compressed again, thoroughly, once this many have asked for it. That costs less than
/// sending it to them did, and saves up to a tenth of its bytes for all later readers.
const READERS_FOR_THOROUGH: usize = 128;

/// How much is kept compressed, as a multiple of the live data. It is counted before compression,
/// so the memory is about a quarter of the live data.
const DEFLATED_PER_LIVE_BYTE: f64 = 1.25;
/// Few plain blocks are kept, since they take their full size. Readers stay close together anyway:
/// the one in front does the rendering, so the others catch up with it.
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
    let (kept, share_of_live) = match is_deflated {
        true => (&api.blocks.deflated, DEFLATED_PER_LIVE_BYTE),
        false => (&api.blocks.plain, PLAIN_PER_LIVE_BYTE),
    };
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
    let name = Name::new(renderer, parts);
    let mut kept = kept.lock();
    if let Some(entry) = kept.read(&name) {
        api.metrics.blocks_shared.inc();
        if is_deflated && entry.readers == READERS_FOR_THOROUGH {
            entry.block = deflate(Effort::Thorough);
        }
        let (block, job) = &entry.block;
        if let Some(job) = job.upgrade() {
            job.request(api, transfer);
        }
        return block.clone();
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
    let live = api.source.history().view().head.bytes();
    let room = MIN_KEPT_BYTES.max((live as f64 * share_of_live) as usize);
    kept.insert(name, parts, (block.clone(), job), room);
    block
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
