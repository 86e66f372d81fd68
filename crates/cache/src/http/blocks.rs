//! Renders and compresses each run of objects once, for all the answers that hold it.
//!
//! Answers come from different snapshots, so blocks are cut where the keys say and named by the
//! records in them. A write then spoils one block, and the others still match.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use flate2::{Compress, Compression, FlushCompress};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use tidemark_kube::{Format, Renderer};
use tidemark_mirror::Record;
use tidemark_mirror::selection::{SCAN_STEP, Selection};
use tidemark_mirror::ticks::{Ticks, seconds};
use xxhash_rust::xxh3::xxh3_64;

use super::objects::Framing;
use super::on_other_cores;
use crate::http::HttpApi;

/// Four of deflate's windows: longer blocks compress little better, and are spoilt more often.
const AVERAGE_BLOCK_BYTES: usize = 128 << 10;
const MAX_BLOCK_BYTES: usize = 4 * AVERAGE_BLOCK_BYTES;
/// Blocks being compressed ahead of the fastest reader, each on its own core.
const DEFLATED_LOOKAHEAD: usize = 8;
/// A reader that finds its block being rendered by another renders a later one, instead of waiting.
const PLAIN_LOOKAHEAD: usize = 4;
const LEVEL: u32 = 2;
/// Long enough for the slowest of several controllers that started together.
const KEPT_FOR: Ticks = seconds(20);
/// Counted before compression, as a multiple of the live data: about a quarter of it after.
const DEFLATED_PER_LIVE_BYTE: f64 = 1.25;
/// Plain blocks serve only readers that are close together. Those behind gain on the one in front,
/// which does the rendering.
const PLAIN_PER_LIVE_BYTE: f64 = 0.05;
/// With little data, a share of it would not hold even the blocks that one reader has in hand.
const MIN_KEPT_BYTES: usize = 48 << 20;

/// A run of rendered objects.
pub struct Block {
    /// If compressed, deflate blocks that end on a byte boundary and refer to nothing before them.
    pub bytes: Bytes,
    /// If compressed, the checksum and the length of what they stand for.
    pub inflated: Option<(crc32fast::Hasher, usize)>,
}

/// How an answer's objects become bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Style {
    pub framing: Framing,
    pub format: Format,
    pub is_deflated: bool,
}

/// Everything that a block's bytes depend on.
#[derive(PartialEq, Eq, Hash)]
struct BlockName {
    style: Style,
    /// The records' addresses. A key and a revision would not do: a store that was put back to an
    /// earlier state under the same identity gives them to other contents.
    records: Vec<usize>,
}

pub type FutureBlock = Shared<BoxFuture<'static, Arc<Block>>>;

/// The blocks that were made lately.
#[derive(Default)]
pub struct SharedBlocks {
    plain: Mutex<Kept>,
    deflated: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    blocks: HashMap<Arc<BlockName>, FutureBlock>,
    oldest_first: VecDeque<Made>,
    value_bytes: usize,
    now: Ticks,
}

struct Made {
    at: Ticks,
    name: Arc<BlockName>,
    value_bytes: usize,
    /// Keeps the addresses in the name from being given to other records.
    _addresses: Vec<Weak<Record>>,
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
        for mut kept in [self.plain.lock(), self.deflated.lock()] {
            kept.now = now;
            kept.forget_while(|made, _| now - made > KEPT_FOR);
        }
    }
}

impl Kept {
    fn forget_while(&mut self, unwanted: impl Fn(Ticks, usize) -> bool) {
        while let Some(made) = self
            .oldest_first
            .pop_front_if(|made| unwanted(made.at, self.value_bytes))
        {
            self.value_bytes -= made.value_bytes;
            self.blocks.remove(&made.name);
        }
    }
}

/// The matches of `selection`, in blocks.
pub fn of(
    api: &HttpApi,
    selection: Selection,
    renderer: Renderer,
    style: Style,
) -> impl Stream<Item = Arc<Block>> {
    let blocks = async_stream::stream! {
        // Borrowed, since readers that go side by side would fight over the reference counts.
        let (mut records, mut bytes, mut tested) = (Vec::new(), 0, 0);
        while tested < selection.candidates() {
            let mut is_complete = false;
            tested += selection.look_at(tested..tested + SCAN_STEP, |record| {
                records.push(record);
                bytes += record.value.len();
                is_complete = bytes >= MAX_BLOCK_BYTES || ends_block(record);
                !is_complete
            });
            if is_complete || (tested == selection.candidates() && !records.is_empty()) {
                yield find_or_make(api, &records, &renderer, style);
                records.clear();
                bytes = 0;
            } else {
                tokio::task::yield_now().await;
            }
        }
    };
    blocks.buffered(match style.is_deflated {
        true => DEFLATED_LOOKAHEAD,
        false => PLAIN_LOOKAHEAD,
    })
}

fn ends_block(record: &Record) -> bool {
    xxh3_64(&record.key) as usize % AVERAGE_BLOCK_BYTES < record.value.len()
}

/// The block of exactly these records.
pub fn find_or_make(
    api: &HttpApi,
    records: &[&Arc<Record>],
    renderer: &Renderer,
    style: Style,
) -> FutureBlock {
    let (kept, share) = match style.is_deflated {
        true => (&api.blocks.deflated, DEFLATED_PER_LIVE_BYTE),
        false => (&api.blocks.plain, PLAIN_PER_LIVE_BYTE),
    };
    let addresses = records.iter().map(|record| Arc::as_ptr(record).addr());
    let name = BlockName {
        style,
        records: addresses.collect(),
    };
    let mut kept = kept.lock();
    if let Some(block) = kept.blocks.get(&name) {
        api.metrics.blocks_shared.inc();
        return block.clone();
    }
    api.metrics.blocks_made.inc();
    let made = Made {
        at: kept.now,
        name: Arc::new(name),
        value_bytes: records.iter().map(|record| record.value.len()).sum(),
        _addresses: records.iter().copied().map(Arc::downgrade).collect(),
    };
    let capacity = made.value_bytes + records.len() * 128;
    let records = records.iter().copied().cloned().collect();
    let block = make(records, capacity, renderer.clone(), style);
    kept.value_bytes += made.value_bytes;
    kept.blocks.insert(made.name.clone(), block.clone());
    kept.oldest_first.push_back(made);
    let room = (api.mirror.history().view().head.bytes() as f64 * share) as usize;
    kept.forget_while(|_, value_bytes| value_bytes > room.max(MIN_KEPT_BYTES));
    block
}

fn make(
    records: Vec<Arc<Record>>,
    capacity: usize,
    mut renderer: Renderer,
    style: Style,
) -> FutureBlock {
    let render = move || {
        let mut raw = Vec::with_capacity(capacity);
        for record in records {
            style.framing.write(&mut raw, &mut renderer, &record);
        }
        raw
    };
    if !style.is_deflated {
        // The first reader to need it renders it: handing that to another core costs more.
        let block = async {
            Arc::new(Block {
                bytes: render().into(),
                inflated: None,
            })
        };
        return block.boxed().shared();
    }
    // Compressing a block takes most of a millisecond.
    let block = on_other_cores(move || Arc::new(Block::compress(&render())));
    block.boxed().shared()
}
