//! Compresses a past once for all the caches that take it together.
//!
//! Each asks for a slightly different range. So the frames are cut at multiples of some number of revisions,
//! and only those at a range's two ends are made for one taker alone.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_kv::block;
use tidemark_net::threads::run_pooled;
use tokio::time::Instant;

use super::wire::{self, Change};

const RUNS_AT_ONCE: usize = 16;
/// Later transfers begin anew, or one that is never read would keep the frames of all that follow it.
const SHARED_FOR: Duration = Duration::from_secs(10);

/// The first and last revision of some changes of one history, and the bases that the taker knows.
type RunKey = (Revision, Revision, u32);
type Runs = Mutex<HashMap<RunKey, Shared<BoxFuture<'static, Vec<Bytes>>>>>;

/// The frames of one kind's history that are being given. They are dropped with the last transfer.
#[derive(Default)]
pub struct SharedFrames(Mutex<Option<(Instant, Weak<Runs>)>>);

impl SharedFrames {
    /// The frames of `changes`, which are all that the history has in some range of revisions.
    pub fn of_past(&self, changes: Vec<Change>, known_bases: u32) -> BoxStream<'static, Bytes> {
        let runs = {
            let mut current = self.0.lock();
            let recent = current
                .as_ref()
                .filter(|(since, _)| since.elapsed() < SHARED_FOR);
            recent
                .and_then(|(_, runs)| runs.upgrade())
                .unwrap_or_else(|| {
                    let runs = Arc::default();
                    *current = Some((Instant::now(), Arc::downgrade(&runs)));
                    runs
                })
        };
        let (cuts, changes) = (cut_by_revision(&changes), Arc::new(changes));
        // The transfer holds them until it has ended, and not only until its last run has been begun.
        let held = runs.clone();
        let encoding = stream::iter(cuts).map(move |run| {
            let [first, last] = [run.start, run.end - 1].map(|it| changes[it].0.mod_revision);
            let encode = || encode(changes.clone(), run, known_bases).boxed().shared();
            let mut runs = runs.lock();
            runs.entry((first, last, known_bases))
                .or_insert_with(encode)
                .clone()
        });
        let frames = encoding.buffered(RUNS_AT_ONCE).flat_map(stream::iter);
        frames.inspect(move |_| _ = &held).boxed()
    }
}

/// The frames of any changes, for one taker.
pub fn unshared(changes: Vec<Change>, known_bases: u32) -> BoxStream<'static, Bytes> {
    let (cuts, changes) = (wire::cut(&changes), Arc::new(changes));
    let encoding = stream::iter(cuts).map(move |run| encode(changes.clone(), run, known_bases));
    (encoding.buffered(RUNS_AT_ONCE).flat_map(stream::iter)).boxed()
}

async fn encode(changes: Arc<Vec<Change>>, run: Range<usize>, known_bases: u32) -> Vec<Bytes> {
    run_pooled(async move {
        let changes = &changes[run];
        let frames = wire::cut(changes).into_iter();
        Vec::from_iter(frames.map(|it| wire::encode(&changes[it], known_bases.into())))
    })
    .await
}

/// Cuts `changes` at the multiples of a power of two, which is chosen so that a run fills a few frames.
fn cut_by_revision(changes: &[Change]) -> Vec<Range<usize>> {
    let revision = |change: &Change| change.0.mod_revision.0 as u64;
    let Some((first, last)) = changes.first().zip(changes.last()) else {
        return Vec::new();
    };
    let frames = changes.iter().map(wire::bytes_of).sum::<usize>() / block::TARGET_BYTES;
    let length = (revision(last) - revision(first)) / (frames as u64 / 2).max(1);
    let length = length.next_power_of_two();
    let runs = changes.chunk_by(|one, next| revision(one) / length == revision(next) / length);
    let range = |start: &mut usize, run: &[Change]| {
        *start += run.len();
        Some(*start - run.len()..*start)
    };
    runs.scan(0, range).collect()
}
