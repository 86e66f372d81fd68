//! Fetches events from before a new mirror's window, so that its clients can resume.
//!
//! The past is cut into segments at fixed revisions. Several are read at once, the newest first, and
//! only as far back as some client wants. Mirrors that restart together ask the same member for the
//! same segment, so it compresses each only once. From etcd they are read [in rounds](super::etcd_past),
//! unless [another cache](super::peers) has them.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesOrdered;
use tidemark_history::{Key, KeyRange, KnownBases, Revision};
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::tidemark::v1::{Block, ChangesRequest};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Status, Streaming};

use super::etcd_past::{self, MAX_PASS_BYTES, ONE_PASS, WATCHES_PER_PASS};
use super::past_sizes::PastSizes;
use super::peers::{PastGiver, PastGivers};
use super::replaced::ReplacedVersions;
use super::retry::Patience;
use super::source::Source;
use super::watch::{Update, Watch, WatchOptions};
use super::{absent_key, is_compacted};
use crate::barrier::Probed;
use crate::change::{Change, Changes, paired};
use crate::index::{Event, Record, View};
use crate::timing::{BACKFILL_RETRY_PAUSE, BULK_SILENCE, ETCD_PAST_SILENCE};
use crate::upstream::Upstream;

/// etcd sends a watch that is catching up this many revisions at a time, ten times a second.
pub const SEGMENT_REVISIONS: i64 = 1000;
pub const SEGMENTS_AT_ONCE: usize = 12;
/// etcd loads a segment whole for every attempt, so after this many its readers have to ask again.
const MAX_PLAIN_ATTEMPTS: u32 = 3;

/// The events after `floor`, up to the floor of the piece before.
pub struct Past {
    pub floor: Revision,
    pub events: Vec<Event>,
    /// Upstream has nothing usable before `floor`, or the window has no room for it.
    pub is_oldest: bool,
}

pub enum Found {
    Past(Past),
    /// Upstream has no events from before this revision, or none may be fetched.
    Oldest(Revision),
    /// The store has measured the past. The revision is as in [`Found::Oldest`].
    Sizes(Option<PastSizes>, Revision),
    /// The next segment could not be read this time.
    Failure,
}

/// The segment that ends at this revision could not be read.
pub struct GivenUp(Revision);

/// What has come of one segment.
struct Read {
    past: Result<Past, GivenUp>,
    /// With the turn that it was made for.
    source: (usize, Source),
    is_from_peer: bool,
}

/// The segments that are being read, and the connections that read them.
pub struct Backfill {
    upstream: Arc<Upstream>,
    start: Probed,
    /// Nothing up to this revision is fetched.
    oldest: Revision,
    /// Upstream has lately had the events after this revision.
    checked: Revision,
    checking: Option<AbortOnDropHandle<Result<Revision, Revision>>>,
    measuring: Option<AbortOnDropHandle<anyhow::Result<PastSizes>>>,
    /// Everything after this revision is in the window or being read.
    asked_after: Revision,
    /// Newest first.
    reading: FuturesOrdered<AbortOnDropHandle<Read>>,
    idle: Vec<(usize, Source)>,
    givers: PastGivers,
    /// After a failure or a round, nothing is read until then.
    rests_until: Instant,
    /// The size of the versions that the fetched events wrote. etcd reads them again for every round.
    written_bytes: usize,
    /// For each key, the version that its earliest fetched event replaced.
    replaced: HashMap<Key, Arc<Record>>,
}

impl Backfill {
    /// For a window that now starts after `floor`.
    pub fn new(upstream: &Arc<Upstream>, start: Probed, oldest: Revision, floor: Revision) -> Self {
        *upstream.compacted.lock() = Revision(0);
        let measure = || tokio::spawn(PastSizes::ask(upstream.clone(), start, floor));
        let is_on_etcd = upstream.proof.store_kind().is_etcd();
        Self {
            upstream: upstream.clone(),
            start,
            oldest,
            checked: floor,
            checking: None,
            measuring: (!is_on_etcd).then(|| AbortOnDropHandle::new(measure())),
            asked_after: floor,
            reading: FuturesOrdered::new(),
            idle: Vec::new(),
            givers: PastGivers::default(),
            rests_until: Instant::now(),
            written_bytes: 0,
            replaced: HashMap::new(),
        }
    }

    /// Begins to read the next segments on the way back to `wanted`.
    pub fn reach_for(&mut self, wanted: Revision) {
        let is_possible = self.checked <= wanted || self.upstream.peers.have_past_after(wanted);
        if is_possible && self.asked_after <= wanted {
            return;
        } else if is_possible
            && let Some(giver) = (self.givers).choose(&self.upstream, wanted, self.asked_after)
        {
            let oldest = match giver.has_to_fetch {
                true => self.oldest,
                false => self.oldest.max(giver.floor),
            };
            return self.read_segments(wanted.max(oldest), oldest, SEGMENTS_AT_ONCE, Some(giver));
        } else if Instant::now() < self.rests_until {
            return;
        }
        if (self.oldest..self.checked).contains(&wanted) && self.checking.is_none() {
            self.checking = Some(AbortOnDropHandle::new(tokio::spawn(check(
                self.upstream.clone(),
                self.start,
                wanted,
            ))));
        }
        let (mut goal, is_etcd) = (
            wanted.max(self.checked).max(self.oldest),
            self.upstream.is_etcd_itself(),
        );
        let mut at_once = SEGMENTS_AT_ONCE;
        if is_etcd {
            if !self.reading.is_empty() || self.checking.is_some() || self.asked_after <= goal {
                return;
            }
            // A client that is a little further back would otherwise cost a round of its own.
            // After starting over, the window begins later than `start`, and so may the goal.
            let margin = (self.start.revision.0 - goal.0).max(0) / 8;
            goal = (goal - margin).max(self.oldest);
            at_once = WATCHES_PER_PASS * self.upstream.members.count();
        }
        self.read_segments(goal, self.oldest, at_once, None);
    }

    /// Begins the segments back to `goal`, of which none reaches beyond `lowest`.
    fn read_segments(
        &mut self,
        goal: Revision,
        lowest: Revision,
        at_once: usize,
        giver: Option<PastGiver>,
    ) {
        while self.asked_after > goal && self.reading.len() < at_once {
            let number = (self.asked_after.0 - 1) / SEGMENT_REVISIONS;
            let after = Revision(number * SEGMENT_REVISIONS).max(lowest);
            let segment = Segment {
                after,
                through: std::mem::replace(&mut self.asked_after, after),
                is_oldest: after == self.oldest,
                plain_attempts: 0,
                space: Space::InWindow { at_once },
                giver: giver.clone(),
            };
            let members = &self.upstream.members;
            let turn = number as usize % members.count();
            let mut source = match self.idle.iter().position(|(own, _)| *own == turn) {
                Some(position) => self.idle.swap_remove(position).1,
                None => Source::new(&self.upstream, self.start, members.in_turn(turn)),
            };
            if let Some(member) = members.only_source_of_past() {
                source.move_to(member.clone());
            }
            let reading = async move {
                Read {
                    is_from_peer: segment.giver.is_some(),
                    past: segment.read(&mut source).await,
                    source: (turn, source),
                }
            };
            (self.reading).push_back(AbortOnDropHandle::new(tokio::spawn(reading)));
        }
    }

    /// The next news, once something has been asked for. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Found {
        let is_too_large = self.written_bytes > MAX_PASS_BYTES && self.upstream.is_etcd_itself();
        if is_too_large && self.oldest < self.asked_after {
            self.oldest = self.asked_after;
            return Found::Oldest(self.oldest);
        }
        tokio::select! {
            biased;
            Some(sizes) = OptionFuture::from(self.measuring.as_mut()) => {
                self.measuring = None;
                // Without the sizes, a past that is too large is found out by fetching it.
                let sizes = sizes.expect("asking does not panic").ok();
                if let Some(sizes) = &sizes {
                    let room = self.upstream.settings.window_limit(sizes.state_bytes());
                    let furthest = sizes.furthest_start(room).unwrap_or_default();
                    self.oldest = self.oldest.max(furthest.min(self.asked_after));
                }
                Found::Sizes(sizes, self.oldest)
            }
            Some(checked) = OptionFuture::from(self.checking.as_mut()) => {
                self.checking = None;
                match checked.expect("a check does not panic") {
                    Ok(checked) => self.checked = checked,
                    Err(oldest) => self.oldest = self.oldest.max(oldest.min(self.checked)),
                }
                Found::Oldest(self.oldest)
            }
            Some(read) = self.reading.next() => {
                let Read { past, source, is_from_peer } = read.expect("reading a segment does not panic");
                self.idle.push(source);
                match past {
                    Ok(mut past) => {
                        self.share_versions(&mut past.events);
                        let written = past.events.iter().map(|it| it.record.value.len());
                        self.written_bytes += written.sum::<usize>();
                        if is_from_peer {
                            self.checked = self.checked.min(past.floor);
                        } else if self.reading.is_empty() && self.upstream.is_etcd_itself() {
                            let distance = self.start.revision.0 - past.floor.0;
                            self.rests_until = Instant::now() + etcd_past::pause_after(distance);
                        }
                        Found::Past(past)
                    }
                    Err(GivenUp(through)) => {
                        (self.reading, self.asked_after) = (FuturesOrdered::new(), through);
                        // Another provider is asked at once, and the readers never hear of it.
                        if is_from_peer {
                            return Found::Oldest(self.oldest);
                        }
                        self.rests_until = Instant::now() + BACKFILL_RETRY_PAUSE;
                        Found::Failure
                    }
                }
            }
            else => std::future::pending().await,
        }
    }

    /// A window pays for a version with the event that replaces it. So where that event came in a
    /// later segment, both have to hold the same copy. So does the state, if it has come. What is left
    /// unpaid was live at the start, and a rebuild's second copy has room for that.
    fn share_versions(&mut self, events: &mut [Event]) {
        let view = self.upstream.history.view();
        for event in events.iter_mut().rev() {
            let live = || view.head.get(&event.current()?.key).cloned();
            let later = self.replaced.remove(&event.record.key).or_else(live);
            let version = |record: &Record| (record.mod_revision, record.version);
            if let Some(same) = later.filter(|it| version(it) == version(&event.record)) {
                event.record = same;
            }
            if let Some(previous) = &event.previous {
                (self.replaced).insert(previous.key.clone(), previous.clone());
            }
        }
    }
}

/// Fails with the lowest revision that can be resumed from, if upstream says that `wanted` is below
/// it, or if etcd is to be spared. Everything since would otherwise be fetched only to find that out.
async fn check(
    upstream: Arc<Upstream>,
    start: Probed,
    wanted: Revision,
) -> Result<Revision, Revision> {
    let is_etcd = upstream.is_etcd_itself();
    let oldest = upstream.proof.latest().revision - etcd_past::MAX_REVISIONS;
    if is_etcd && wanted < oldest {
        return Err(oldest);
    }
    let mut patience = Patience::new(BULK_SILENCE);
    let key = KeyRange::key(&absent_key(upstream.keys()));
    let asking = async {
        // The answer is tiny, and a new connection would keep every controller waiting.
        let channel = upstream
            .members
            .preferred()
            .probed_channel()
            .context("no connection")?;
        // etcd loads every later event for a watch, but only a watch says how far it has compacted.
        if upstream.proof.store_kind().is_etcd() {
            let request = RangeRequest {
                key: key.start.clone(),
                revision: (wanted + 1).0,
                serializable: true,
                ..RangeRequest::default()
            };
            let mut client = KvClient::new(channel.clone());
            let read = patience.wait(client.range(request)).await;
            ensure!(read.is_err_and(|it| is_compacted(&it)), "it may have them");
        }
        let options = WatchOptions {
            keys: key,
            followed: upstream.members.followed_from(start),
            with_previous: false,
            is_etcd,
        };
        let opening = Watch::open(channel, options, wanted);
        let mut watch = patience.wait(opening).await?;
        patience.wait(watch.next_or_progress()).await
    };
    match asking.await {
        Ok(Update::Compacted(oldest)) => {
            Err(note_compacted(&upstream, (oldest - 1).max(wanted + 1)))
        }
        _ => Ok(wanted),
    }
}

/// Notes that upstream lacks the events up to `revision`, so that a 410 can name that cause.
fn note_compacted(upstream: &Upstream, revision: Revision) -> Revision {
    let mut compacted = upstream.compacted.lock();
    *compacted = revision.max(*compacted);
    revision
}

/// Whether a cache upstream has used up its own attempts.
fn has_given_up(failure: &anyhow::Error) -> bool {
    failure.downcast_ref().map(Status::code) == Some(Code::Aborted)
}

struct Segment {
    after: Revision,
    through: Revision,
    is_oldest: bool,
    plain_attempts: u32,
    space: Space,
    /// The cache to ask in place of upstream.
    giver: Option<PastGiver>,
}

/// Where a segment's events go.
#[derive(Clone, Copy)]
enum Space {
    /// So many segments may be read beside each other.
    InWindow { at_once: usize },
    /// The caller has so many bytes for them.
    Elsewhere(usize),
}

/// Reads one segment that is not to join the window, or as many of its newest events as fit.
pub async fn read_apart(
    mut source: Source,
    after: Revision,
    through: Revision,
    max_bytes: usize,
) -> Result<Past, GivenUp> {
    let segment = Segment {
        after,
        through,
        is_oldest: false,
        plain_attempts: 0,
        space: Space::Elsewhere(max_bytes),
        giver: None,
    };
    segment.read(&mut source).await
}

/// A segment that was read ahead of its turn is larger than its share of the window's free room.
#[derive(Debug, thiserror::Error)]
#[error("the segment has to wait for its turn")]
struct OutgrewShare;

/// The memory that a segment may take.
#[derive(Clone, Copy)]
enum Room {
    /// It is the next to join the window, and keeps as many of its newest events as fit in this.
    Rest(usize),
    /// Newer segments come first, and may leave no room for it at all.
    Share(usize),
}

impl Room {
    /// Whether a revision that holds this much can join the window, once older events have made way.
    fn admits(self, bytes: usize) -> anyhow::Result<bool> {
        match self {
            Self::Rest(room) => Ok(bytes <= room),
            Self::Share(room) if bytes <= room => Ok(true),
            Self::Share(_) => Err(OutgrewShare.into()),
        }
    }

    fn enforce(self, changes: &mut Changes) -> anyhow::Result<()> {
        match self {
            Self::Rest(bytes) => changes.shrink_to(bytes),
            Self::Share(bytes) => ensure!(changes.bytes <= bytes, OutgrewShare),
        }
        Ok(())
    }
}

impl Segment {
    async fn read(mut self, source: &mut Source) -> Result<Past, GivenUp> {
        let (upstream, through) = (source.upstream.clone(), self.through);
        let is_next = |view: &View| view.floor <= through;
        let (mut changes, indexes) = loop {
            let view = upstream.history.view();
            let limit = upstream.window_limit(&view);
            let free = limit.saturating_sub(view.window_bytes);
            let room = match self.space {
                Space::Elsewhere(bytes) => Room::Rest(bytes),
                Space::InWindow { .. } if is_next(&view) => Room::Rest(free),
                Space::InWindow { at_once } => Room::Share(free / at_once),
            };
            let indexes = view.indexes.clone();
            drop(view);
            let mut changes = Changes::new(indexes.catalog.clone());
            match self.try_read(source, &mut changes, room).await {
                Ok(()) => break (changes, indexes),
                Err(failure) if failure.is::<OutgrewShare>() => {
                    drop(changes);
                    self.plain_attempts = 0;
                    upstream.history.wait_until(is_next).await;
                }
                Err(failure) if let Some(giver) = &self.giver => {
                    giver.note_failure(&upstream, &failure, through);
                    return Err(GivenUp(through));
                }
                Err(failure)
                    if self.plain_attempts == MAX_PLAIN_ATTEMPTS || has_given_up(&failure) =>
                {
                    let through = self.through.0;
                    tracing::warn!(through, "giving up on older events: {failure:#}");
                    return Err(GivenUp(self.through));
                }
                Err(failure) => source.move_on("read older events", &failure).await,
            }
        };
        let mut replaced = ReplacedVersions::new(&upstream, source.start);
        changes.complete_damaged(&mut replaced).await;
        // Some of the events may be of a collection that `indexes` lack.
        if !Arc::ptr_eq(&indexes.catalog, &upstream.catalog()) {
            return Err(GivenUp(through));
        }
        let floor = changes.incomplete.unwrap_or(self.after);
        Ok(Past {
            floor,
            events: changes.into_events(&indexes, floor),
            is_oldest: self.is_oldest || floor > self.after,
        })
    }

    async fn try_read(
        &mut self,
        source: &mut Source,
        changes: &mut Changes,
        room: Room,
    ) -> anyhow::Result<()> {
        if let Some(giver) = &self.giver {
            let take = |records| self.add_block(records, changes, room);
            return (giver.read(&source.upstream, self.after, self.through, take)).await;
        }
        let (key, range_end) = source.upstream.keys().to_etcd();
        let request = ChangesRequest {
            key,
            range_end,
            after: self.after.0,
            through: self.through.0,
            known_bases: KnownBases::ALL.into(),
        };
        match source
            .call(|mut client| async move { client.changes(request).await })
            .await?
        {
            Some(blocks) => self.read_blocks(source, blocks, changes, room).await,
            None => self.read_watch(source, changes, room).await,
        }
    }

    async fn read_blocks(
        &self,
        source: &mut Source,
        mut blocks: Streaming<Block>,
        changes: &mut Changes,
        room: Room,
    ) -> anyhow::Result<()> {
        while let Some(block) = source.patience.wait(blocks.message()).await? {
            if Revision(block.revision) > self.after {
                let compacted =
                    note_compacted(&source.upstream, Revision(block.revision).min(self.through));
                changes.incomplete = changes.incomplete.max(Some(compacted));
            }
            self.add_block(source.read_block(&block)?, changes, room)?;
            source.upstream.note_backlog();
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn add_block(
        &self,
        records: Vec<Arc<Record>>,
        changes: &mut Changes,
        room: Room,
    ) -> anyhow::Result<()> {
        let lowest = (changes.all.back()).map_or(self.after + 1, |last| last.record.mod_revision);
        for Change { record, previous } in paired(records, lowest, self.through)? {
            changes.push(record, |_| previous);
        }
        room.enforce(changes)
    }

    async fn read_watch(
        &mut self,
        source: &mut Source,
        changes: &mut Changes,
        room: Room,
    ) -> anyhow::Result<()> {
        let (upstream, mut after) = (source.upstream.clone(), self.after);
        let channel = source.channel().await?;
        let options = WatchOptions {
            keys: upstream.keys().clone(),
            followed: source.followed.clone(),
            with_previous: true,
            is_etcd: upstream.is_etcd(source.member()),
        };
        while after < self.through {
            let opening = Watch::open(channel.clone(), options.clone(), after);
            let mut watch = source.patience.wait(opening).await?;
            if options.is_etcd {
                watch.pause_after(ONE_PASS);
            }
            self.plain_attempts += u32::from(after == self.after);
            while after < self.through {
                if let Some(unfinished) = watch.unfinished() {
                    if unfinished.revision > self.through {
                        return Ok(());
                    } else if !room.admits(unfinished.replaced_bytes)? {
                        after = unfinished.revision;
                        changes.skip_through(after);
                        break;
                    }
                }
                let mut patience = source.patience.clone();
                patience.silence = ETCD_PAST_SILENCE;
                match patience.wait(watch.next_or_progress()).await? {
                    Update::Compacted(oldest) => {
                        after = (oldest - 1).clamp(after + 1, self.through);
                        changes.skip_through(note_compacted(&upstream, after));
                        break;
                    }
                    Update::Fragment => {}
                    Update::Events { events, through } => {
                        let wanted = events
                            .iter()
                            .filter(|it| it.version.mod_revision <= self.through.0);
                        for event in wanted {
                            changes.push_event(event);
                            room.enforce(changes)?;
                        }
                        upstream.note_backlog();
                        after = through;
                    }
                }
            }
        }
        Ok(())
    }
}
