//! Renders and compresses each run of objects once, for all the answers that hold it.
//!
//! Answers come from different snapshots, so blocks are cut where the keys say and named by the
//! records in them. A write then spoils one block, and the others still match.

mod kept;
mod selection;

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use flate2::{Compress, Compression, FlushCompress};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tidemark_kube::Renderer;
use tidemark_mirror::Record;
use tidemark_mirror::ticks::Ticks;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::kept::{Kept, Name};
pub use self::selection::of;
use super::objects::{CHUNK_BYTES, Framing};
use super::{HttpApi, on_other_cores};

/// Four of deflate's windows: longer blocks compress little better, and are spoilt more often.
const AVERAGE_BLOCK_BYTES: usize = 128 << 10;
const MAX_BLOCK_BYTES: usize = 4 * AVERAGE_BLOCK_BYTES;
const LEVEL: u32 = 2;
/// Counted before compression, as a multiple of the live data: about a quarter of it after.
const DEFLATED_PER_LIVE_BYTE: f64 = 1.25;
/// Plain blocks serve only readers that are close together. Those behind gain on the one in front,
/// which does the rendering.
const PLAIN_PER_LIVE_BYTE: f64 = 0.05;
/// With little data, a share of it would not hold even the blocks that one reader has in hand.
const MIN_KEPT_BYTES: usize = 48 << 20;
/// A fifth of a second at 15,000 pods a second. A watcher that lags more asks for whole runs instead.
const KEPT_EVENT_BYTES: usize = 16 << 20;

/// A run of rendered objects.
pub struct Block {
    /// If compressed, deflate blocks that end on a byte boundary and refer to nothing before them.
    pub bytes: Bytes,
    /// If compressed, the checksum and the length of what they stand for.
    pub inflated: Option<(crc32fast::Hasher, usize)>,
}

pub type FutureBlock = Shared<BoxFuture<'static, Arc<Block>>>;

/// An object and what surrounds it.
pub type Part<'a> = (&'a Arc<Record>, Framing);

/// The blocks that were made lately.
#[derive(Default)]
pub struct SharedBlocks {
    plain: Mutex<Kept>,
    deflated: Mutex<Kept>,
    /// Compressed blocks of one small event, which all who want it want at the same moment.
    events: Mutex<Kept>,
    /// How many lists and initial states are being sent from plain blocks.
    plain_readers: AtomicUsize,
}

impl Block {
    pub fn compress(raw: &[u8]) -> Self {
        thread_local! {
            static COMPRESSOR: RefCell<Compress> = RefCell::new(Compress::new(Compression::new(LEVEL), false));
        }
        let mut deflated = Vec::with_capacity(raw.len() + raw.len() / 8 + 64);
        COMPRESSOR.with_borrow_mut(|compressor| {
            compressor.reset();
            compressor
                .compress_vec(raw, &mut deflated, FlushCompress::Sync)
                .expect("any bytes compress");
        });
        assert!(
            deflated.len() < deflated.capacity(),
            "deflate outgrew its worst case"
        );
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(raw);
        Self {
            bytes: Bytes::copy_from_slice(&deflated),
            inflated: Some((checksum, raw.len())),
        }
    }
}

impl SharedBlocks {
    pub fn tick(&self, now: Ticks) {
        for kept in [&self.plain, &self.deflated, &self.events] {
            kept.lock().tick(now);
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
    parts: &[Part],
    renderer: &Renderer,
    is_deflated: bool,
) -> FutureBlock {
    let bytes: usize = parts.iter().map(|(record, _)| record.value.len()).sum();
    let is_small_event = matches!(parts, [(_, Framing::Change(..))]) && bytes <= CHUNK_BYTES;
    let (kept, share_of_live) = match (is_deflated, is_small_event) {
        (true, true) => (&api.blocks.events, None),
        (true, false) => (&api.blocks.deflated, Some(DEFLATED_PER_LIVE_BYTE)),
        (false, _) => (&api.blocks.plain, Some(PLAIN_PER_LIVE_BYTE)),
    };
    let name = Name::new(renderer, parts);
    let mut kept = kept.lock();
    if let Some(block) = kept.get(&name) {
        api.metrics.blocks_shared.inc();
        return block;
    }
    api.metrics.blocks_made.inc();

    let owned: Vec<_> = parts
        .iter()
        .map(|&(record, framing)| (record.clone(), framing))
        .collect();
    let mut renderer = renderer.clone();
    let make = move || {
        let mut raw = Vec::with_capacity(bytes + owned.len() * 128);
        for (record, framing) in owned {
            framing.write(&mut raw, &mut renderer, &record);
        }
        Arc::new(match is_deflated {
            true => Block::compress(&raw),
            false => Block {
                bytes: raw.into(),
                inflated: None,
            },
        })
    };
    // Compressing a run takes most of a millisecond. Anything less is done by the first task that
    // needs it, since handing it to another core would cost as much.
    let block = match is_deflated && !is_small_event {
        true => on_other_cores(make).boxed().shared(),
        false => async { make() }.boxed().shared(),
    };
    let room = share_of_live.map_or(KEPT_EVENT_BYTES, |share| {
        let live = api.mirror.history().view().head.bytes();
        MIN_KEPT_BYTES.max((live as f64 * share) as usize)
    });
    kept.insert(name, parts, block.clone(), room);
    block
}
