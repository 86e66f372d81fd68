//! Renders and compresses each run of objects once, for all the answers that hold it.
//!
//! Answers come from different snapshots, so blocks are cut where the keys say and named by the
//! records in them. A write then spoils one block, and the others still match.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use flate2::{Compress, Compression, FlushCompress};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, Stream};
use parking_lot::Mutex;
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
const DEFLATED_PER_LIVE_BYTE: f64 = 1.25;
/// Plain blocks serve only readers that are close together. Those behind gain on the one in front,
/// which does the rendering.
const PLAIN_PER_LIVE_BYTE: f64 = 0.05;

/// A run of rendered objects.
pub struct Block {
    /// If compressed, deflate blocks that end on a byte boundary and refer to nothing before them.
    pub bytes: Bytes,
    /// If compressed, the checksum and the length of what they stand for.
    pub inflated: Option<(crc32fast::Hasher, usize)>,
}

/// Everything that a block's bytes depend on.
#[derive(PartialEq, Eq, Hash)]
pub struct BlockName {
    framing: Framing,
    format: Format,
    records: Vec<RecordName>,
    value_bytes: usize,
}

/// A record's address. A key and a revision would not do: a store that was put back to an earlier
/// state under the same identity gives them to other contents.
struct RecordName(Weak<Record>);

impl PartialEq for RecordName {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl Eq for RecordName {}

impl Hash for RecordName {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.as_ptr().hash(hasher);
    }
}

type FutureBlock = Shared<BoxFuture<'static, Arc<Block>>>;

/// The blocks that were made lately.
#[derive(Default)]
pub struct SharedBlocks {
    plain: Mutex<Kept>,
    deflated: Mutex<Kept>,
}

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
            bytes: Bytes::copy_from_slice(&deflated),
            inflated: Some((checksum, raw.len())),
        }
    }
}

impl BlockName {
    pub fn new(framing: Framing, format: Format, records: &[Arc<Record>]) -> Self {
        Self {
            framing,
            format,
            records: records.iter().map(Arc::downgrade).map(RecordName).collect(),
            value_bytes: records.iter().map(|record| record.value.len()).sum(),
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
    is_deflated: bool,
    render: impl FnOnce(&mut Vec<u8>) + Send + 'static,
) -> FutureBlock {
    let (kept, share) = match is_deflated {
        true => (&cache.blocks.deflated, DEFLATED_PER_LIVE_BYTE),
        false => (&cache.blocks.plain, PLAIN_PER_LIVE_BYTE),
    };
    let mut kept = kept.lock();
    if let Some(block) = kept.blocks.get(&name) {
        cache.metrics.blocks_shared.inc();
        return block.clone();
    }
    cache.metrics.blocks_made.inc();
    let room = (cache.history.view().head.bytes() as f64 * share) as usize;
    let (name, now) = (Arc::new(name), kept.now);
    let capacity = name.value_bytes + name.records.len() * 128;
    let make = move || {
        let mut raw = Vec::with_capacity(capacity);
        render(&mut raw);
        Arc::new(if is_deflated {
            Block::compress(&raw)
        } else {
            Block {
                bytes: raw.into(),
                inflated: None,
            }
        })
    };
    let block = if is_deflated {
        // Off the threads that deliver events: compressing a block takes most of a millisecond.
        let (finish, finished) = tokio::sync::oneshot::channel();
        rayon::spawn_fifo(move || _ = finish.send(make()));
        finished
            .map(|block| block.expect("compressing does not panic"))
            .boxed()
            .shared()
    } else {
        // The first reader to need it renders it: handing that to another core costs more.
        async { make() }.boxed().shared()
    };
    kept.value_bytes += name.value_bytes;
    kept.blocks.insert(name.clone(), block.clone());
    kept.oldest_first.push_back((now, name));
    kept.forget_while(|_, value_bytes| value_bytes > room);
    block
}
