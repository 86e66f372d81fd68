//! Compresses each run of objects once, for all the answers that hold it.
//!
//! Answers come from different snapshots, so blocks are cut where the keys say and named by the
//! versions in them. A write then spoils one block, and the others still match.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use flate2::{Compress, Compression, FlushCompress};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, Stream};
use parking_lot::Mutex;
use tidemark_history::{HistoryId, Key, Revision};
use tidemark_kube::Format;
use xxhash_rust::xxh3::xxh3_64;

use super::objects::Framing;
use crate::Cache;
use crate::index::Record;
use crate::selection::{SCAN_STEP, Selection};
use crate::ticks::{Ticks, seconds};

/// Four of deflate's windows: longer blocks compress little better, and are spoilt more often.
const AVERAGE_BLOCK_BYTES: u64 = 128 << 10;
const MAX_BLOCK_BYTES: usize = 4 * AVERAGE_BLOCK_BYTES as usize;
const LEVEL: u32 = 2;
/// Long enough for the slowest of several controllers that started together.
const KEPT_FOR: Ticks = seconds(20);
/// Counted before compression, as a multiple of the live data: about a quarter of it after.
const KEPT_PER_LIVE_BYTE: f64 = 1.25;

/// Deflate blocks that end on a byte boundary and refer to nothing before them.
pub struct Block {
    pub deflated: Bytes,
    pub checksum: crc32fast::Hasher,
    pub raw_length: usize,
}

/// Everything that a block's bytes depend on.
#[derive(PartialEq, Eq, Hash)]
pub struct BlockName {
    identity: HistoryId,
    framing: Framing,
    format: Format,
    versions: Vec<(Key, Revision)>,
    value_bytes: usize,
}

type FutureBlock = Shared<BoxFuture<'static, Arc<Block>>>;

/// The blocks that were compressed lately.
#[derive(Default)]
pub struct SharedBlocks(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    blocks: HashMap<Arc<BlockName>, FutureBlock>,
    oldest_first: VecDeque<(Ticks, Arc<BlockName>)>,
    value_bytes: usize,
    now: Ticks,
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
            deflated: Bytes::copy_from_slice(&deflated),
            checksum,
            raw_length: raw.len(),
        }
    }
}

impl BlockName {
    pub fn new(
        identity: HistoryId,
        framing: Framing,
        format: Format,
        records: &[Arc<Record>],
    ) -> Self {
        let versions = records
            .iter()
            .map(|record| (record.key.clone(), record.mod_revision))
            .collect();
        let value_bytes = records.iter().map(|record| record.value.len()).sum();
        Self {
            identity,
            framing,
            format,
            versions,
            value_bytes,
        }
    }
}

impl SharedBlocks {
    pub fn tick(&self, now: Ticks) {
        let mut kept = self.0.lock();
        kept.now = now;
        kept.forget_while(|made, _| now - made > KEPT_FOR);
    }
}

impl Kept {
    fn forget_while(&mut self, unwanted: impl Fn(Ticks, usize) -> bool) {
        while let Some((_, name)) = self
            .oldest_first
            .pop_front_if(|(made, _)| unwanted(*made, self.value_bytes))
        {
            self.value_bytes -= name.value_bytes;
            self.blocks.remove(&name);
        }
    }
}

/// Cuts a selection into the records of its blocks.
pub fn cut(mut selection: Selection) -> impl Stream<Item = Vec<Arc<Record>>> {
    async_stream::stream! {
        let (mut records, mut bytes) = (Vec::new(), 0);
        while !selection.is_exhausted() {
            let mut is_complete = false;
            selection.advance(SCAN_STEP, |record| {
                records.push(record.clone());
                bytes += record.value.len();
                let ends_block = xxh3_64(&record.key) % AVERAGE_BLOCK_BYTES < record.value.len() as u64;
                is_complete = ends_block || bytes >= MAX_BLOCK_BYTES;
                !is_complete
            });
            if is_complete || (selection.is_exhausted() && !records.is_empty()) {
                bytes = 0;
                yield std::mem::take(&mut records);
            } else {
                tokio::task::yield_now().await;
            }
        }
    }
}

/// The block called `name`. If nobody has asked for it lately, `render` supplies its bytes.
pub fn shared_block(
    cache: &Cache,
    name: BlockName,
    render: impl FnOnce(&mut Vec<u8>) + Send + 'static,
) -> FutureBlock {
    let room = (cache.history.view().head.bytes() as f64 * KEPT_PER_LIVE_BYTE) as usize;
    let mut kept = cache.blocks.0.lock();
    if let Some(block) = kept.blocks.get(&name) {
        cache.metrics.blocks_shared.inc();
        return block.clone();
    }
    cache.metrics.blocks_compressed.inc();
    let (name, now) = (Arc::new(name), kept.now);
    let capacity = name.value_bytes * 9 / 8;
    // Off the threads that deliver events: a block takes most of a millisecond.
    let (finish, finished) = tokio::sync::oneshot::channel();
    rayon::spawn_fifo(move || {
        let mut raw = Vec::with_capacity(capacity);
        render(&mut raw);
        _ = finish.send(Arc::new(Block::compress(&raw)));
    });
    let block = finished
        .map(|block| block.expect("compressing does not panic"))
        .boxed()
        .shared();
    kept.value_bytes += name.value_bytes;
    kept.blocks.insert(name.clone(), block.clone());
    kept.oldest_first.push_back((now, name));
    kept.forget_while(|_, value_bytes| value_bytes > room);
    block
}
