//! Renders and compresses each run of objects once, for all the answers that hold it.
//!
//! Answers come from different snapshots and start at different places. So a hash of each key
//! decides whether a block ends there, and a block is looked up by the records in it. A write then
//! changes one block, and two answers still share all the others.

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
use super::objects::Framing;
use super::{HttpApi, on_other_cores};

/// Four times as far as deflate can refer back. Longer blocks compress little better, and more of
/// them are changed by writes.
const AVERAGE_BLOCK_BYTES: usize = 128 << 10;
const MAX_BLOCK_BYTES: usize = 4 * AVERAGE_BLOCK_BYTES;
const LEVEL: u32 = 2;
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
        Self::compress_after(&[], raw)
    }

    /// The block may refer to `earlier`, so it can be sent only right after exactly those bytes.
    fn compress_after(earlier: &[u8], raw: &[u8]) -> Self {
        thread_local! {
            static COMPRESSOR: RefCell<Compress> = RefCell::new(Compress::new(Compression::new(LEVEL), false));
        }
        let mut deflated = Vec::with_capacity(raw.len() + raw.len() / 8 + 64);
        COMPRESSOR.with_borrow_mut(|compressor| {
            compressor.reset();
            if !earlier.is_empty() {
                compressor
                    .set_dictionary(earlier)
                    .expect("a raw deflate stream takes a dictionary");
            }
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
    let (kept, share_of_live) = match is_deflated {
        true => (&api.blocks.deflated, DEFLATED_PER_LIVE_BYTE),
        false => (&api.blocks.plain, PLAIN_PER_LIVE_BYTE),
    };
    find_or(api, kept, parts, renderer, || {
        let render = render_later(parts, renderer);
        let block = match is_deflated {
            // Compressing a run takes most of a millisecond.
            true => on_other_cores(|| Arc::new(Block::compress(&render()))).boxed(),
            // It is rendered by the first task that needs it.
            false => async {
                Arc::new(Block {
                    bytes: render().into(),
                    inflated: None,
                })
            }
            .boxed(),
        };
        let live = api.mirror.history().view().head.bytes();
        (
            block.shared(),
            MIN_KEPT_BYTES.max((live as f64 * share_of_live) as usize),
        )
    })
}

/// The compressed block of one small event. `previous` is the event that the stream carries right
/// before it, if there is one. Objects of a kind have so much in common that it halves the size.
pub fn event(
    api: &HttpApi,
    previous: Option<Part>,
    event: Part,
    renderer: &Renderer,
) -> FutureBlock {
    let parts: Vec<Part> = previous.into_iter().chain([event]).collect();
    find_or(api, &api.blocks.events, &parts, renderer, || {
        let earlier = render_later(previous.as_slice(), renderer);
        let own = render_later(&[event], renderer);
        // The first watcher to need it compresses it: another core would take as long to wake.
        let block = async { Arc::new(Block::compress_after(&earlier(), &own())) };
        (block.boxed().shared(), KEPT_EVENT_BYTES)
    })
}

/// `make` gives the block if `kept` lacks it, and the room that `kept` may take.
fn find_or(
    api: &HttpApi,
    kept: &Mutex<Kept>,
    parts: &[Part],
    renderer: &Renderer,
    make: impl FnOnce() -> (FutureBlock, usize),
) -> FutureBlock {
    let name = Name::new(renderer, parts);
    let mut kept = kept.lock();
    if let Some(block) = kept.get(&name) {
        api.metrics.blocks_shared.inc();
        return block;
    }
    api.metrics.blocks_made.inc();
    let (block, room) = make();
    kept.insert(name, parts, block.clone(), room);
    block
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
