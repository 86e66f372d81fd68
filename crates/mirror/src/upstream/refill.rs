//! Copies the mirrored range from all members at once.
//!
//! Each part is read at whatever revision its member has, so no revision is pinned, compaction
//! cannot spoil a refill, and another member can take over at any key. Replaying the feed over the
//! copy then makes it exact: a key that changed meanwhile is overwritten by its last event, and any
//! other was the same at every revision that a part could have been read at.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_kube::Catalog;
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse};
use tidemark_proto::tidemark::v1::{ScanRequest, SplitRequest};
use tokio::time::{Instant, sleep};

use super::replaced::ReplacedVersions;
use super::source::Source;
use super::unsuitable::check_live;
use crate::barrier::Probed;
use crate::cuts::{self, MAX_PART_KEYS};
use crate::index::{Index, IndexPart, Record, Snapshot, admit};
use crate::throttle::Throttle;
use crate::timing::THROTTLE_INTERVAL;
use crate::upstream::Upstream;

/// One takes in about 1 GB of objects a second, and a member prepares one block at a time for each.
/// A small machine needs this many to fill its link. More only take memory, since each thread keeps
/// partly used pages of every size.
const STREAMS: usize = 12;
/// A copy that every node waits for gives way to nothing, so it has few enough to leave etcd room.
const STEADY_STREAMS: usize = 4;
/// Several for each stream, so that a slow member ends up with fewer.
const MIN_PARTS: u64 = 96;
/// As many as a member will cut a range into.
const MAX_PARTS: u32 = 4096;
const MIN_PART_KEYS: u64 = 64;
/// etcd holds several copies of a page while it sends it, and tells no sizes beforehand. So a stream's
/// pages start small, and grow towards [`ETCD_PAGE_BYTES`] as far as the values so far allow.
const ETCD_PAGE_KEYS: RangeInclusive<usize> = 8..=500;
const ETCD_PAGE_BYTES: usize = 8 << 20;
const ETCD_PAGE_GROWTH: usize = 8;
/// etcd before 3.7 loads the values of a page even if only its keys are asked for, so large pages cost
/// it memory. Small ones cost it time, since it counts the rest of the range for each.
const ETCD_SURVEY_PAGES: u64 = 32;

/// Every key, each as it was at some revision from the start's up to `newest`.
pub struct Copy {
    pub state: Snapshot,
    pub index: Index,
    pub newest: Revision,
}

/// A part of the range that is being copied.
#[derive(Default)]
struct Part {
    position: usize,
    rest: KeyRange,
    /// In key order.
    records: Vec<Arc<Record>>,
    postings: IndexPart,
    newest: Revision,
}

/// Copies the range at `start` or later. It keeps trying until it has all of it.
pub async fn refill(upstream: Arc<Upstream>, start: Probed) -> Copy {
    let mut source = Source::new(&upstream, start, upstream.members.in_turn(0));
    let cuts = loop {
        match survey(&mut source).await {
            Ok(cuts) => break cuts,
            Err(failure) => source.move_on("survey the keys", &failure).await,
        }
    };
    drop(source);
    let range = upstream.keys();
    let starts = [range.start.clone()].into_iter().chain(cuts.clone());
    let ends = cuts.into_iter().map(Some).chain([range.end.clone()]);
    let ranges = starts.zip(ends).map(|(start, end)| KeyRange { start, end });
    let queue = Vec::from_iter(ranges.enumerate());
    let is_awaited = upstream.settings.is_copy_awaited;
    let streams = queue
        .len()
        .min(if is_awaited { STEADY_STREAMS } else { STREAMS });
    // A short copy is over before it could hold anyone up, and everyone waits for a later one.
    let is_throttled =
        !is_awaited && queue.len() as u64 > MIN_PARTS && !upstream.history.view().has_state;
    let throttle = Arc::new(Throttle::new(
        if is_throttled { 0 } else { streams },
        streams,
    ));
    let queue = Arc::new(Mutex::new(queue));
    let streams = upstream.members.rotation().take(streams).map(|member| {
        let source = Source::new(&upstream, start, member);
        // A block is then still in one core's cache from the socket to the index.
        threads::run_alone(copy_parts(source, queue.clone(), throttle.clone()))
    });
    let parts = tokio::select! {
        biased;
        parts = join_all(streams) => parts,
        never = steer(&upstream, &throttle), if is_throttled => match never {},
    };
    let mut parts = Vec::from_iter(parts.into_iter().flatten());
    parts.sort_by_key(|part| part.position);
    let catalog = upstream.catalog();
    threads::run_alone(async move { assemble(catalog, parts) }).await
}

fn assemble(catalog: Arc<Catalog>, parts: Vec<Part>) -> Copy {
    let newest = parts
        .iter()
        .map(|part| part.newest)
        .max()
        .unwrap_or_default();
    let (records, postings): (Vec<_>, Vec<_>) =
        (parts.into_iter().map(|part| (part.records, part.postings))).unzip();
    let (state, index) = rayon::join(
        || Snapshot::from_sorted(newest, records.into_iter().flatten()),
        || Index::assemble(catalog, postings),
    );
    Copy {
        state,
        index,
        newest,
    }
}

async fn steer(upstream: &Upstream, throttle: &Throttle) -> Infallible {
    // The first clients get to ask for their own objects before the copy takes the links.
    upstream.note_backlog();
    loop {
        upstream.proof.request_probe();
        sleep(THROTTLE_INTERVAL).await;
        let (now, mut congestion) = (Instant::now(), upstream.congestion.lock());
        congestion.note_connections(tidemark_net::monitoring::accepted_connections(), now);
        throttle.adjust(congestion.is_present(now));
    }
}

/// One stream's work.
async fn copy_parts(
    mut source: Source,
    queue: Arc<Mutex<Vec<(usize, KeyRange)>>>,
    throttle: Arc<Throttle>,
) -> Vec<Part> {
    let (mut copied, mut page_keys) = (Vec::new(), *ETCD_PAGE_KEYS.start());
    loop {
        let _turn = throttle.turn().await;
        let Some((position, rest)) = take_part(&source, &mut queue.lock()) else {
            return copied;
        };
        let mut part = Part {
            position,
            rest,
            ..Part::default()
        };
        while let Err(failure) = read(&mut source, &mut part, &mut page_keys).await {
            // The page may have been too large to arrive in time.
            page_keys = *ETCD_PAGE_KEYS.start();
            source.move_on("copy the keys", &failure).await;
        }
        copied.push(part);
    }
}

/// Every mirror asks the same member for the same parts, so that it compresses them only once.
/// A stream whose member has none left helps the others, from the far end.
fn take_part(source: &Source, queue: &mut Vec<(usize, KeyRange)>) -> Option<(usize, KeyRange)> {
    let members = &source.upstream.members;
    let is_own = |&(turn, _): &(usize, _)| std::ptr::eq(source.member(), &**members.in_turn(turn));
    match queue.iter().position(is_own) {
        Some(own) => Some(queue.remove(own)),
        None => queue.pop(),
    }
}

/// Finds the keys to cut the range at. Any member's will do. But mirrors that ask the same one get the
/// same parts, and so the same blocks.
async fn survey(source: &mut Source) -> anyhow::Result<Vec<Bytes>> {
    let mut rest = source.upstream.keys().clone();
    let (key, range_end) = rest.to_etcd();
    let request = SplitRequest {
        key,
        range_end,
        parts: MAX_PARTS,
    };
    let split = source.call(|mut client| async move { client.split(request).await });
    if let Some(split) = split.await? {
        (source.upstream.expected_bytes).store(split.bytes as usize, Relaxed);
        let part_keys = (split.count / MIN_PARTS).clamp(MIN_PART_KEYS, MAX_PART_KEYS);
        let stride = (part_keys * split.keys.len() as u64).div_ceil(split.count.max(1));
        let stride = stride.max(1) as usize;
        return Ok(split
            .keys
            .into_iter()
            .skip(stride - 1)
            .step_by(stride)
            .collect());
    }
    if source.upstream.settings.is_copy_awaited {
        let key = KeyRange::key(&cuts::note_key(&source.upstream.settings));
        if let Some(note) = page(source, &key, 1, false).await?.kvs.first() {
            return Ok(cuts::decode(&note.value, &rest));
        }
    }
    let (mut cuts, mut page_keys) = (Vec::new(), MAX_PART_KEYS);
    loop {
        let page = page(source, &rest, page_keys as i64, true).await?;
        page_keys =
            page_keys.max((page.count as u64 / ETCD_SURVEY_PAGES).next_multiple_of(MAX_PART_KEYS));
        let ends = page
            .kvs
            .chunks(MAX_PART_KEYS as usize)
            .filter_map(<[_]>::last);
        cuts.extend(ends.map(|kv| KeyRange::successor(&kv.key)));
        match cuts.last() {
            Some(cut) if page.more => rest.start = cut.clone(),
            _ => return Ok(cuts),
        }
    }
}

async fn read(source: &mut Source, part: &mut Part, page_keys: &mut usize) -> anyhow::Result<()> {
    if part.rest.is_empty() {
        return Ok(());
    }
    let catalog = &source.upstream.catalog();
    let (start, (key, range_end)) = (source.start, part.rest.to_etcd());
    let mut replaced = ReplacedVersions::new(&source.upstream, start);
    let request = ScanRequest {
        key,
        range_end,
        min_revision: start.revision.0,
        mixes_revisions: true,
        known_bases: KnownBases::ALL.into(),
    };
    let scan = source.call(|mut client| async move { client.scan(request).await });
    if let Some(mut blocks) = scan.await? {
        let first = source.patience.wait(blocks.message()).await?;
        let mut next = Some(first.context("a scan sent nothing")?);
        while let Some(block) = next {
            let mut records = source.read_block(&block)?;
            replaced.complete_all(&mut records).await;
            part.extend(catalog, start, Revision(block.revision), records)?;
            next = source.patience.wait(blocks.message()).await?;
        }
        return Ok(());
    }
    loop {
        let page = page(source, &part.rest, *page_keys as i64, false).await?;
        let bytes: usize = page.kvs.iter().map(|kv| kv.value.len()).sum();
        if let Some(fitting) = (page.kvs.len() * ETCD_PAGE_BYTES).checked_div(bytes) {
            *page_keys = fitting.min(*page_keys * ETCD_PAGE_GROWTH);
        } else {
            *page_keys *= ETCD_PAGE_GROWTH;
        }
        *page_keys = (*page_keys).clamp(*ETCD_PAGE_KEYS.start(), *ETCD_PAGE_KEYS.end());
        let revision = source.followed.revision_in(page.header.as_ref())?;
        page.kvs.iter().try_for_each(check_live)?;
        let mut records = Vec::from_iter(page.kvs.iter().map(|kv| admit(catalog, kv.into())));
        replaced.complete_all(&mut records).await;
        part.extend(catalog, start, revision, records)?;
        if !page.more {
            return Ok(());
        }
    }
}

async fn page(
    source: &mut Source,
    range: &KeyRange,
    limit: i64,
    keys_only: bool,
) -> anyhow::Result<RangeResponse> {
    let (key, range_end) = range.to_etcd();
    let request = RangeRequest {
        key,
        range_end,
        limit,
        keys_only,
        serializable: true,
        ..RangeRequest::default()
    };
    let mut client = KvClient::new(source.channel().await?).max_decoding_message_size(usize::MAX);
    Ok(source
        .patience
        .wait(client.range(request))
        .await?
        .into_inner())
}

impl Part {
    /// Adds the part's next keys, which were read at `revision`.
    fn extend(
        &mut self,
        catalog: &Catalog,
        start: Probed,
        revision: Revision,
        records: Vec<Arc<Record>>,
    ) -> anyhow::Result<()> {
        ensure!(
            revision >= start.revision,
            "it is still at revision {revision}"
        );
        ensure!(
            records.is_sorted_by(|a, b| a.key < b.key),
            "it sent keys out of order"
        );
        if let (Some(first), Some(last)) = (records.first(), records.last()) {
            ensure!(
                self.rest.contains(&first.key) && self.rest.contains(&last.key),
                "it sent other keys"
            );
            self.rest.start = KeyRange::successor(&last.key);
        }
        // Also with no entries: that there are none is a fact of this revision.
        self.newest = self.newest.max(revision);
        for record in records {
            self.postings.push(catalog, &record);
            self.records.push(record);
        }
        Ok(())
    }
}
