//! Makes each block once for all the caches that refill together.
//!
//! They get the same cuts, and a copy pins no revision. So a cache is sent the blocks that were made
//! for another since it began, whatever has been written meanwhile. One that began later still
//! shares the blocks that no write has touched, because blocks end at keys chosen by hash.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_kv::block::{Entry, TARGET_BYTES};
use tidemark_kv::packed::Frame;
use tidemark_proto::etcdserverpb::ResponseHeader;
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use crate::front::HistoryKey;

/// At the usual sevenfold compression, enough for 3.5 GB of objects.
const MAX_FRAME_BYTES: usize = 512 << 20;
/// For the keys that say where blocks begin and end. That is enough for 50,000 blocks.
const MAX_RUN_BYTES: usize = 16 << 20;
/// Caches that restart together begin within this time of each other, and no refill rests as long.
const LINGER: Duration = Duration::from_secs(5);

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
        /// Which of those events it holds, from the first up to but without the second. Where blocks
        /// are cut depends on the values' notes, which a change of the collections can alter.
        positions: [usize; 2],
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
type RunName = (HistoryKey, Bytes, Option<Bytes>);

/// The first block of a range of keys, as it was at some revision.
#[derive(Clone)]
pub struct Run {
    pub revision: Revision,
    pub header: Option<ResponseHeader>,
    pub count: usize,
    /// Where the rest of the range begins, if it held more.
    pub next_key: Option<Bytes>,
}

/// The keys at which a range was cut, when it held `count` keys.
struct Cuts {
    request: (HistoryKey, KeyRange, usize),
    count: usize,
    keys: Vec<Bytes>,
}

/// The frames of the scans now running, by the bases that their readers know. They are freed shortly
/// after the last one ends.
#[derive(Default)]
pub struct SharedFrames(Mutex<BTreeMap<KnownBases, Weak<Frames>>>);

impl SharedFrames {
    pub fn join(&self, known: KnownBases) -> Arc<Frames> {
        let mut all = self.0.lock();
        let current = all.entry(known).or_default();
        current.upgrade().unwrap_or_else(|| {
            let frames = Arc::new(Frames(Mutex::default(), known));
            *current = Arc::downgrade(&frames);
            frames
        })
    }
}

pub struct Frames(Mutex<Kept>, KnownBases);

#[derive(Default)]
struct Kept {
    by_name: BTreeMap<Name, Arc<OnceCell<Frame>>>,
    /// Finished frames and their lengths, oldest first.
    order: VecDeque<(Name, usize)>,
    bytes: usize,
    /// The latest for each range. None keeps its frame alive.
    runs: BTreeMap<RunName, (Run, Weak<OnceCell<Frame>>)>,
    /// Counts those that were replaced too.
    run_bytes: usize,
    latest_cuts: Option<Cuts>,
}

impl Frames {
    /// The frame of `entries`, which are what `contents` says.
    pub async fn compress(
        &self,
        history_key: HistoryKey,
        contents: Contents,
        entries: &[Entry<'_>],
    ) -> Frame {
        self.find_or_make((history_key, contents), entries).await.0
    }

    async fn find_or_make(
        &self,
        name: Name,
        entries: &[Entry<'_>],
    ) -> (Frame, Weak<OnceCell<Frame>>) {
        let cell = Arc::clone(self.0.lock().by_name.entry(name.clone()).or_default());
        let compress = async {
            let frame = Frame::new(entries, self.1);
            self.0.lock().account_for(name, frame.payload.len());
            frame
        };
        (
            cell.get_or_init(|| compress).await.clone(),
            Arc::downgrade(&cell),
        )
    }

    /// The first block of `keys`, if one was made at `oldest` or later.
    pub fn find_run(
        &self,
        history_key: HistoryKey,
        keys: &KeyRange,
        oldest: Revision,
    ) -> Option<(Run, Frame)> {
        let kept = self.0.lock();
        let (run, frame) = kept.runs.get(&run_name(history_key, keys))?;
        let frame = frame.upgrade().filter(|_| run.revision >= oldest)?;
        Some((run.clone(), frame.get()?.clone()))
    }

    /// The frame of `entries`, which are the first of `keys`, as `run` says.
    pub async fn add_run(
        &self,
        history_key: HistoryKey,
        keys: &KeyRange,
        run: &Run,
        entries: &[Entry<'_>],
    ) -> Frame {
        let name = (history_key, Contents::of_records(entries));
        let (frame, cell) = self.find_or_make(name, entries).await;
        let mut kept = self.0.lock();
        let bounds = [&keys.start]
            .into_iter()
            .chain(&keys.end)
            .chain(&run.next_key);
        kept.run_bytes += size_of::<(RunName, Run)>() + bounds.map(Bytes::len).sum::<usize>();
        if kept.run_bytes > MAX_RUN_BYTES {
            (kept.runs, kept.run_bytes) = Default::default();
        }
        (kept.runs).insert(run_name(history_key, keys), (run.clone(), cell));
        frame
    }

    /// The keys that cut a range of `count` keys into `parts`. They are the last caller's if those
    /// still fit, and otherwise what `cut` gives.
    pub fn cuts(
        &self,
        history_key: HistoryKey,
        keys: KeyRange,
        parts: usize,
        count: usize,
        cut: impl FnOnce() -> Vec<Bytes>,
    ) -> Vec<Bytes> {
        let (request, latest) = ((history_key, keys, parts), &mut self.0.lock().latest_cuts);
        latest.take_if(|it| it.request != request || it.count.abs_diff(count) > count / 8);
        let new = || Cuts {
            request,
            count,
            keys: cut(),
        };
        latest.get_or_insert_with(new).keys.clone()
    }

    /// Keeps the frames for scans that are about to begin.
    pub async fn linger(self: Arc<Self>) {
        tokio::time::sleep(LINGER).await;
    }
}

fn run_name(history_key: HistoryKey, keys: &KeyRange) -> RunName {
    (history_key, keys.start.clone(), keys.end.clone())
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
