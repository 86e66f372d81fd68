//! Compresses each block once for all the caches that refill together.
//!
//! Their scans start at different keys and read different revisions. But blocks are cut at keys
//! chosen by hash, so the scans soon cut alike, and a block that no write touched is the same in all.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_kv::block::{Entry, TARGET_BYTES};
use tidemark_kv::packed::Frame;
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use crate::front::HistoryKey;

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

/// Decides a block's contents exactly, within one history.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contents {
    /// Of two snapshots, the later can differ between two keys only by a put, which raises `newest`,
    /// or else by deletions, which lower `count`.
    Records {
        newest: i64,
        count: usize,
        first_and_last: [Bytes; 2],
    },
    /// One block of the events in a range of keys and a run of revisions.
    Events {
        keys: (Bytes, Bytes),
        after: Revision,
        through: Revision,
        nth: usize,
    },
}

impl Contents {
    /// `entries` must be consecutive in some snapshot.
    pub fn of_records(entries: &[Entry<'_>]) -> Self {
        let key_of = |entry: Option<&Entry>| Bytes::copy_from_slice(entry.map_or(&[], |it| it.key));
        Self::Records {
            newest: entries
                .iter()
                .map(|entry| entry.mod_revision)
                .max()
                .unwrap_or(0),
            count: entries.len(),
            first_and_last: [entries.first(), entries.last()].map(key_of),
        }
    }
}

type Name = (HistoryKey, Contents);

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
    /// The frame of `entries`, which are what `contents` says.
    pub async fn compress(
        &self,
        history_key: HistoryKey,
        contents: Contents,
        entries: &[Entry<'_>],
    ) -> Frame {
        let name = (history_key, contents);
        let cell = self
            .0
            .lock()
            .by_name
            .entry(name.clone())
            .or_default()
            .clone();
        let compress = async {
            let frame = Frame::new(entries);
            self.0.lock().account_for(name, frame.payload.len());
            frame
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
