//! Renders and compresses each run of objects once, for all the answers that hold it.
//!
//! Answers come from different snapshots and start at different places. So a hash of each key
//! decides whether a block ends there, and a block is looked up by the records in it. A write then
//! changes one block, and two answers still share all the others.

mod kept;
mod selection;

use std::cell::RefCell;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flate2::{Compress, Compression, FlushCompress};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tidemark_kube::Renderer;
use tidemark_mirror::Record;
use tidemark_mirror::ticks::Ticks;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zlib_rs::crc32::{crc32_combine_gen, crc32_combine_op};

use self::kept::{Kept, Name};
pub use self::selection::of;
use super::objects::Framing;
use super::{HttpApi, on_other_cores};

/// Four times as far as deflate can refer back. Longer blocks compress little better, and more of
/// them are changed by writes.
const AVERAGE_BLOCK_BYTES: usize = 128 << 10;
const MAX_BLOCK_BYTES: usize = 4 * AVERAGE_BLOCK_BYTES;
const LEVEL: u32 = 2;
/// A block is compressed again once this many have asked for it. That takes ten times as long, and
/// saves an eighth of its bytes for all later readers.
const READERS_FOR_BEST: usize = 128;
/// Both are tried, because level 9 searches in another way and loses on some kinds, such as pods.
const BEST_LEVELS: [u32; 2] = [6, 9];

/// How much is kept compressed, as a multiple of the live data. It is counted before compression,
/// so the memory is about a quarter of the live data.
const DEFLATED_PER_LIVE_BYTE: f64 = 1.25;
/// Few plain blocks are kept, since they take their full size. Readers stay close together anyway:
/// the one in front does the rendering, so the others catch up with it.
const PLAIN_PER_LIVE_BYTE: f64 = 0.05;
/// With little data, those shares would not hold even the blocks that one reader is sending.
const MIN_KEPT_BYTES: usize = 48 << 20;
/// A fifth of a second at 15,000 pods a second, since each counts twice. A watcher that lags more
/// asks for whole runs instead.
const KEPT_EVENT_BYTES: usize = 32 << 20;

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

/// An object and what surrounds it.
pub type Part<'a> = (&'a Arc<Record>, Framing);

/// The blocks that were made lately.
#[derive(Default)]
pub struct SharedBlocks {
    plain: Mutex<Kept<FutureBlock>>,
    deflated: Mutex<Kept<FutureBlock>>,
    /// Compressed blocks of one small event, which all who want it want at the same moment.
    events: Mutex<Kept<Arc<OnceLock<Arc<Block>>>>>,
    /// How many lists and initial states are being sent from plain blocks.
    plain_readers: AtomicUsize,
}

impl Block {
    pub fn compress(raw: &[u8]) -> Self {
        Self::compress_after(&[], raw, false)
    }

    /// The block may refer to `earlier`, so it can be sent only right after exactly those bytes.
    fn compress_after(earlier: &[u8], raw: &[u8], is_for_crowd: bool) -> Self {
        thread_local! {
            static COMPRESSOR: RefCell<Compress> = RefCell::new(Compress::new(Compression::new(LEVEL), false));
            static THOROUGH: RefCell<Compress> = RefCell::new(Compress::new(Compression::new(BEST_LEVELS[0]), false));
        }
        let compressor = if is_for_crowd { &THOROUGH } else { &COMPRESSOR };
        compressor.with_borrow_mut(|compressor| {
            compressor.reset();
            if !earlier.is_empty() {
                compressor
                    .set_dictionary(earlier)
                    .expect("a raw deflate stream takes a dictionary");
            }
            Self::compress_with(compressor, raw)
        })
    }

    fn compress_best(raw: &[u8]) -> Self {
        let at =
            |level| Self::compress_with(&mut Compress::new(Compression::new(level), false), raw);
        let tried = BEST_LEVELS.map(at).into_iter();
        (tried.min_by_key(|block| block.bytes.len())).expect("there are levels")
    }

    fn compress_with(compressor: &mut Compress, raw: &[u8]) -> Self {
        let mut deflated = Vec::with_capacity(raw.len() + raw.len() / 8 + 64);
        compressor
            .compress_vec(raw, &mut deflated, FlushCompress::Sync)
            .expect("any bytes compress");
        assert!(
            deflated.len() < deflated.capacity(),
            "deflate outgrew its worst case"
        );
        Self {
            bytes: Bytes::copy_from_slice(&deflated),
            inflated: Some(Inflated::of(raw)),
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
    parts: &[Part],
    renderer: &Renderer,
    is_deflated: bool,
) -> FutureBlock {
    let (kept, share_of_live) = match is_deflated {
        true => (&api.blocks.deflated, DEFLATED_PER_LIVE_BYTE),
        false => (&api.blocks.plain, PLAIN_PER_LIVE_BYTE),
    };
    let deflate = |compress: fn(&[u8]) -> Block| {
        let render = render_later(parts, renderer);
        // Compressing a run takes most of a millisecond, or more.
        on_other_cores(move || Arc::new(compress(&render())))
            .boxed()
            .shared()
    };
    let name = Name::new(renderer, parts);
    let mut kept = kept.lock();
    if let Some(entry) = kept.read(&name) {
        api.metrics.blocks_shared.inc();
        if is_deflated && entry.readers == READERS_FOR_BEST {
            entry.block = deflate(Block::compress_best);
        }
        return entry.block.clone();
    }
    api.metrics.blocks_made.inc();
    let block = if is_deflated {
        deflate(Block::compress)
    } else {
        let render = render_later(parts, renderer);
        // It is rendered by the first task that needs it.
        let plain = async {
            Arc::new(Block {
                bytes: render().into(),
                inflated: None,
            })
        };
        plain.boxed().shared()
    };
    let live = api.mirror.history().view().head.bytes();
    let room = MIN_KEPT_BYTES.max((live as f64 * share_of_live) as usize);
    kept.insert(name, parts, block.clone(), room);
    block
}

/// The compressed block of one small event. `previous` is the event that the stream carries right
/// before it, if there is one. Objects of a kind have so much in common that it halves the size.
pub fn event(
    api: &HttpApi,
    previous: Option<Part>,
    event: Part,
    renderer: &Renderer,
    is_for_crowd: bool,
) -> Arc<Block> {
    let both = [previous.unwrap_or(event), event];
    let parts = &both[usize::from(previous.is_none())..];
    let name = Name::new(renderer, parts);
    let mut kept = api.blocks.events.lock();
    let block = if let Some(entry) = kept.read(&name) {
        api.metrics.blocks_shared.inc();
        if let Some(block) = entry.block.get() {
            return block.clone();
        }
        entry.block.clone()
    } else {
        api.metrics.blocks_made.inc();
        let block = Arc::<OnceLock<_>>::default();
        kept.insert(name, parts, block.clone(), KEPT_EVENT_BYTES);
        block
    };
    drop(kept);
    // The first watcher to need it compresses it, and others wait: another core would take as long to wake.
    let compress = || {
        let [earlier, own] = [previous.as_slice(), &[event]].map(|it| render_later(it, renderer)());
        Arc::new(Block::compress_after(&earlier, &own, is_for_crowd))
    };
    block.get_or_init(compress).clone()
}

fn render_later(parts: &[Part], renderer: &Renderer) -> impl FnOnce() -> Vec<u8> + use<> {
    let own = |&(record, framing): &Part| (record.clone(), framing);
    let (parts, mut renderer): (Vec<_>, _) = (parts.iter().map(own).collect(), renderer.clone());
    move || {
        let lengths = parts.iter().map(|(record, _)| record.value.len() + 128);
        let mut raw = Vec::with_capacity(lengths.sum());
        for (record, framing) in parts {
            framing.write(&mut raw, &mut renderer, &record);
        }
        raw
    }
}
