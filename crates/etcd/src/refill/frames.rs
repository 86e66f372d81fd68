//! Compresses each block once for all the caches that refill together.
//!
//! Their scans start at different keys and read different revisions. But blocks are cut at keys
//! chosen by hash, so the scans soon cut alike, and a block that no write touched is the same in all.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_kv::block::{self, Entry, TARGET_BYTES};
use tidemark_kv::packed;
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use crate::front::Lineage;

/// At the usual sevenfold compression, enough for 3.5 GB of objects.
const MAX_FRAME_BYTES: usize = 512 << 20;
/// Caches that restart together begin their refills within this time of each other.
const LINGER: Duration = Duration::from_secs(3);

/// Whether a block that holds `length` bytes ends with `last`. Blocks average three quarters of the
/// target.
pub fn ends_block(last: &Entry, length: usize) -> bool {
    let is_landmark = || (xxh3_64(last.key) as usize) % (TARGET_BYTES / 2) < last.encoded_len();
    length >= 2 * TARGET_BYTES || (length >= TARGET_BYTES / 4 && is_landmark())
}

/// Decides a block's contents exactly. Of two snapshots of one history, the later can differ
/// between two keys only by a put, which raises `newest`, or else by deletions, which lower `count`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Name {
    lineage: Lineage,
    newest: i64,
    count: usize,
    keys: Arc<[Box<[u8]>; 2]>,
}

/// The frames of the scans now running. They are freed shortly after the last one ends.
#[derive(Default)]
pub struct SharedFrames(Mutex<Weak<Frames>>);

impl SharedFrames {
    pub fn join(&self) -> Arc<Frames> {
        let mut current = self.0.lock();
        current.upgrade().unwrap_or_else(|| {
            let frames = Arc::default();
            *current = Arc::downgrade(&frames);
            frames
        })
    }
}

/// A block's payload as it is sent.
#[derive(Clone)]
pub struct Frame {
    pub payload: Bytes,
    pub raw_length: usize,
}

#[derive(Default)]
pub struct Frames(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    by_name: BTreeMap<Name, Arc<OnceCell<Frame>>>,
    /// Finished frames and their lengths, oldest first.
    order: VecDeque<(Name, usize)>,
    bytes: usize,
}

impl Frames {
    /// The zstd frame of `entries`, which are consecutive in some snapshot of the history.
    pub async fn compress(
        &self,
        lineage: Lineage,
        entries: &[Entry<'_>],
        scratch: &mut Vec<u8>,
    ) -> Frame {
        let name = Name {
            lineage,
            newest: entries
                .iter()
                .map(|entry| entry.mod_revision)
                .max()
                .unwrap_or(0),
            count: entries.len(),
            keys: Arc::new(
                [entries.first(), entries.last()]
                    .map(|entry| entry.map_or(&[][..], |entry| entry.key).into()),
            ),
        };
        let cell = self
            .0
            .lock()
            .by_name
            .entry(name.clone())
            .or_default()
            .clone();
        let compress = async {
            scratch.clear();
            packed::write(entries, scratch);
            let payload = block::compress(scratch);
            self.0.lock().account_for(name, payload.len());
            Frame {
                payload: payload.into(),
                raw_length: scratch.len(),
            }
        };
        cell.get_or_init(|| compress).await.clone()
    }

    /// Keeps the frames for scans that are about to begin.
    pub async fn linger(self: Arc<Self>) {
        tokio::time::sleep(LINGER).await;
    }
}

impl Kept {
    fn account_for(&mut self, name: Name, bytes: usize) {
        self.order.push_back((name, bytes));
        self.bytes += bytes;
        while self.bytes > MAX_FRAME_BYTES
            && let Some((oldest, bytes)) = self.order.pop_front()
        {
            self.by_name.remove(&oldest);
            self.bytes -= bytes;
        }
    }
}
