//! Finds out what happened to a kind before its history began, for watchers that resume.
//!
//! The store names a short past, for all kinds at once. A long one would hold up etcd's writes, so
//! kube-apiserver replays it, and etcd names only what that has forgotten. [Other caches](super::peers)
//! are asked before either.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt};
use rayon::prelude::*;
use tidemark_gateway::{
    Archive, LongPast, Replay, Replayed, Replayer, Unfetched, Version, WatchCache,
};
use tidemark_history::{Key, KeyRange, Revision, Topic};
use tidemark_mirror::{Event, Index, MAX_GAP_DISTANCE, MAX_REVISIONS, Mirror, Record};
use tidemark_net::threads::run_pooled;
use tokio::time::Instant;

use super::admit::Admitter;
use super::comparison::NoteKey;
use super::peers::{Peers, WORTH_A_CLAIM, Whom};
use super::read_ahead::replay_and_read;
use super::replayed::{ShownVersions, Unlinked, VersionsAt};
use crate::gateway::ages::WATCH_CACHE_EVENTS;

const RETRY: Duration = Duration::from_millis(250);
/// kube-apiserver replays about this many events in one watch, before it ends that.
const CHEAP_REPLAY_EVENTS: i64 = 8000;
/// A change that is further back is within two seconds of leaving the watch cache, at 3,000 a second.
const URGENT_EVENTS: i64 = WATCH_CACHE_EVENTS as i64 - 6000;
/// So few replaced versions are fetched in one round, as quickly as a note is read.
const WORTH_A_NOTE: usize = 32;
/// A kind's share of the store's changes is judged by so many of the latest revisions.
const SAMPLE_REVISIONS: i64 = 1000;
/// A smaller sample is filled up with other kinds' changes, so that one write does not make a kind busy.
const LEAST_SAMPLE_REVISIONS: i64 = 100;
/// Each event of a gap costs a fetch. With more, the readers would wait longer than their lists take.
const MAX_GAP_REVISIONS: usize = 16_384;
/// The same for the events from before kube-apiserver's start. They cost etcd no pass of their own.
const MAX_FORGOTTEN_EVENTS: usize = 25_600;
/// A reader that is a little further back would otherwise cost etcd another pass.
const GAP_MARGIN_REVISIONS: i64 = 1000;
/// After more in a row the gap counts as lost, since only "too old" makes a client list again.
pub(super) const MAX_FAILED_GAPS: u32 = 6;
/// Each attempt costs etcd a pass over all later revisions.
const PAUSE_AFTER_FAILED_GAP: Duration = Duration::from_secs(2);

/// What was found out about the revisions after `floor`.
pub enum Past {
    /// The events, and those of their versions that kube-apiserver has shown.
    Named {
        floor: Revision,
        events: Vec<Event>,
        shown: ShownVersions,
        /// Whoever was asked, if they have no older ones.
        exhausted: Option<Witness>,
    },
    /// The revisions of the events, as kube-apiserver remembers them.
    Remembered {
        floor: Revision,
        revisions: Vec<Revision>,
    },
    /// So many changes after any revision `below` this one are forgotten that the watchers are better off listing.
    Lost {
        below: Revision,
        /// Whether those are the changes since the kind's note, which then cannot spare the list.
        is_since_note: bool,
    },
    /// Nothing can be learnt from below this revision.
    Forgotten(Revision),
    /// Below this revision, objects may have had another form.
    Unlike(Revision),
    /// kube-apiserver or the store did not answer, so those who still wait have to ask again.
    Unanswered,
}

/// A replay whose changes have been given the versions that they replaced.
pub struct Linked {
    pub floor: Revision,
    pub events: Vec<Event>,
    pub shown: ShownVersions,
    /// Whether it falls short, and another attempt would reach no further.
    pub is_exhausted: bool,
}

/// Who can name a kind's past.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    Store,
    ApiServer,
    /// etcd, for only the few revisions that a full watch cache has just dropped.
    Gap,
}

/// How much of a kind's past has been named.
#[derive(Default)]
pub struct Tally {
    events: usize,
    bytes: usize,
}

impl Tally {
    pub fn add(&mut self, events: &[Event]) {
        self.events += events.len();
        self.bytes += (events.iter().map(|it| it.record.value.len())).sum::<usize>();
    }

    /// Whether a watch cache that ends here was full, and has not just started.
    pub fn fills_watch_cache(&self) -> bool {
        self.events > WATCH_CACHE_EVENTS / 2
    }

    pub fn version_bytes(&self) -> usize {
        (self.bytes / self.events.max(1)).max(1)
    }

    /// How many revisions of a gap may be added, in a window of this limit.
    pub fn longest_gap(&self, window_limit: usize) -> i64 {
        let room = window_limit.saturating_sub(self.bytes);
        (room / self.version_bytes()).min(MAX_GAP_REVISIONS) as i64
    }
}

/// Where one kind's past comes from.
#[derive(Clone)]
pub struct Sources {
    pub mirror: Arc<Mirror>,
    pub archive: Arc<dyn Archive>,
    pub admitter: Admitter,
    pub keys: KeyRange,
    /// Otherwise a replay only names the versions, and each has to be fetched.
    pub is_shown_by_watches: bool,
    /// Only for a kind that looks the same wherever the defaults have the same name.
    pub long_past: Option<LongPast>,
    /// The same goes for this, where a custom kind's definition may count too.
    pub peers: Option<Peers>,
    /// Where the kind's comparison would be.
    pub note: Option<NoteKey>,
    /// How many reads of a gap have failed in a row.
    pub failed_gaps: Arc<AtomicU32>,
}

/// How far to replay for a client at `wanted`, since the next may be a little further back.
pub fn with_margin(wanted: Revision, through: Revision, is_busy: bool) -> Revision {
    // A busy kind's bookmarks are frequent. And a watch at the very end of the watch cache is overtaken.
    wanted - (through.0 - wanted.0) / if is_busy { 16 } else { 4 }
}

/// The outcome of `looking`, if a watcher at `wanted` holds objects as they are shown now. It does if
/// kube-apiserver would resume there, which keeps its flags and a webhook's conversions for as long
/// as it runs.
pub async fn if_alike(
    archive: Arc<dyn Archive>,
    wanted: Revision,
    looking: impl Future<Output = Past>,
) -> Past {
    match archive.refuses_resume_at(wanted.0).await {
        Some(false) => looking.await,
        Some(true) => Past::Unlike(wanted + 1),
        None => {
            tokio::time::sleep(RETRY).await;
            Past::Unanswered
        }
    }
}

impl Sources {
    /// The version that `key` had at `revision`.
    pub async fn fetch(&self, key: &[u8], revision: Revision) -> Result<Version, Unfetched> {
        let object = self.admitter.collection().name_of(key);
        let namespace = String::from_utf8_lossy(object.namespace);
        self.archive
            .fetch(&namespace, object.name, revision.0)
            .await
    }

    /// The events from after `wanted`, or as far back as `witness` has them, up to `through`. A margin
    /// goes no further than `lowest`.
    pub async fn ask(
        self,
        witness: Witness,
        lowest: Revision,
        wanted: Revision,
        through: Revision,
        max_bytes: usize,
    ) -> Past {
        let began = Instant::now();
        let margin = with_margin(wanted, through, false).max(lowest);
        let from_peers = |whom| {
            let revisions = [margin, wanted, through];
            let asking = self
                .peers
                .as_ref()
                .map(|it| it.past(whom, revisions, max_bytes));
            OptionFuture::from(asking).map(Option::flatten)
        };
        if let Some(past) = from_peers(Whom::Running).await {
            return past;
        }
        let mut asked = Some(wanted);
        let (floor, events, mut shown) = match witness {
            Witness::Store => {
                let Some((mut floor, mut events)) = self.in_store(wanted, through).await else {
                    return Past::Unanswered;
                };
                if events.len() >= WORTH_A_CLAIM
                    && let Some(past) = from_peers(Whom::Reader).await
                {
                    return past;
                }
                let replay = self.show(&events, max_bytes).await;
                if let Some(floor) = replay.abandoned_at {
                    let forgotten = events.partition_point(|it| it.revision.0 <= floor);
                    let below = events[forgotten.saturating_sub(MAX_FORGOTTEN_EVENTS + 1)].revision;
                    return Past::Lost {
                        below,
                        is_since_note: false,
                    };
                }
                let changes = replay.changes.into_iter().chain(replay.next);
                let shown = ShownVersions {
                    raw: changes.map(|it| it.version).collect(),
                    admitted: Vec::new(),
                };
                // Their fetches would keep the readers waiting for minutes, and a list takes seconds.
                let forgotten = events.len().saturating_sub(shown.raw.len());
                if forgotten > MAX_FORGOTTEN_EVENTS {
                    if replay.is_unanswered {
                        return Past::Unanswered;
                    }
                    floor = events[forgotten - 1].revision;
                    events.retain(|event| event.revision > floor);
                }
                (floor, events, shown)
            }
            Witness::ApiServer => {
                // A watch costs kube-apiserver the whole distance to the present.
                let cost = self.events_since(wanted);
                if cost >= WORTH_A_CLAIM as i64
                    && let Some(past) = from_peers(Whom::Reader).await
                {
                    return past;
                }
                let source = match cost > CHEAP_REPLAY_EVENTS {
                    true => self.all_apiservers(wanted, through),
                    false => Replayer::new(vec![self.archive.clone()]),
                };
                let is_busy = self.likely_events(through.0 - wanted.0) > CHEAP_REPLAY_EVENTS;
                let after = with_margin(wanted, through, is_busy).max(lowest);
                let linked = match self.replay(source, after, through, max_bytes).await {
                    Ok(linked) => linked,
                    Err(past) => return past,
                };
                asked = linked.is_exhausted.then_some(after);
                (linked.floor, linked.events, linked.shown)
            }
            Witness::Gap => {
                if let Some(past) = from_peers(Whom::Reader).await {
                    return past;
                }
                let after = lowest.max(wanted - GAP_MARGIN_REVISIONS);
                let reading = self.mirror.read_gap(&self.keys, after, through, max_bytes);
                let gap = reading.await;
                if !gap.has_failed {
                    self.failed_gaps.store(0, Relaxed);
                } else if self.failed_gaps.fetch_add(1, Relaxed) < MAX_FAILED_GAPS {
                    asked = None;
                    tokio::time::sleep(PAUSE_AFTER_FAILED_GAP).await;
                }
                (gap.floor, gap.events, ShownVersions::default())
            }
        };
        self.recall_replaced(floor, &events, &mut shown).await;
        let resource = self.admitter.collection().resource();
        tracing::debug!(resource, ?witness, %wanted, %floor, %through, events = events.len(), took = ?began.elapsed(), "looked back");
        let exhausted = asked.is_some_and(|it| floor > it).then_some(witness);
        Past::Named {
            floor,
            events,
            shown,
            exhausted,
        }
    }

    /// `None` if the store has failed to send them.
    async fn in_store(
        &self,
        wanted: Revision,
        through: Revision,
    ) -> Option<(Revision, Vec<Event>)> {
        let (mirror, mut asked) = (&self.mirror, wanted);
        let view = loop {
            let (view, oldest) = (mirror.reach_back(asked).await, mirror.oldest());
            // The mirror fetches nothing for a revision that is too old, though it has later ones to give.
            if !(asked < oldest && oldest < view.floor.min(through)) {
                break view;
            }
            asked = oldest;
        };
        if mirror.has_failed_to_fetch(asked) {
            return None;
        }
        let floor = view.floor.clamp(wanted, through);
        let events = view.events_on(Topic::of_range(&self.keys), floor, through);
        let events = events.filter(|event| self.keys.contains(&event.record.key));
        Some((floor, events.cloned().collect()))
    }

    /// As many of the store's `events` as kube-apiserver still replays. It is abandoned if too many are forgotten.
    async fn show(&self, events: &[Event], max_bytes: usize) -> Replay {
        let ends = events.first().zip(events.last());
        let Some((first, last)) = ends.filter(|_| self.is_shown_by_watches) else {
            return Replay::default();
        };
        // The last event ends the replay, which spares it the wait for a bookmark.
        let (after, through) = (first.revision - 1, last.revision - 1);
        let mut replayer = match events.len() as i64 > CHEAP_REPLAY_EVENTS {
            true => self.all_apiservers(after, through),
            false => Replayer::new(vec![self.archive.clone()]),
        };
        let one_too_many = events.get(MAX_FORGOTTEN_EVENTS).map(|it| it.revision.0);
        replayer.is_useless_above =
            Arc::new(move |floor| one_too_many.is_some_and(|it| it <= floor));
        replayer.changes_per_revision = events.len() as f64 / (last.revision.0 - after.0) as f64;
        replayer.replay(after.0, through.0, max_bytes).await
    }

    /// Adds the replaced versions that the kind's comparison vouches for. Each would cost a fetch.
    pub async fn recall_replaced(
        &self,
        floor: Revision,
        events: &[Event],
        shown: &mut ShownVersions,
    ) {
        let (Some(note), admitter) = (&self.note, &self.admitter) else {
            return;
        };
        let needed = events.par_iter().with_min_len(1024).filter_map(|event| {
            let previous = (event.previous.as_ref()).filter(|it| it.mod_revision <= floor);
            previous.filter(|_| !admitter.keeps_selection(event))
        });
        let needed: Vec<_> = needed.collect();
        // They were live at the floor, and so at any earlier revision since they were written.
        if needed.len() >= WORTH_A_NOTE
            && let Some(comparison) = note.fetch_at(&self.mirror, floor).await
        {
            let covered = needed.into_iter().filter(|it| comparison.covers(it));
            shown
                .admitted
                .extend(covered.map(|it| admitter.recalled(it)));
        }
    }

    /// The followed kube-apiserver, and those that show the kind alike, for a replay up to `through`. That
    /// is abandoned if it would leave a watcher at `wanted` too much to be fetched.
    pub fn all_apiservers(&self, wanted: Revision, through: Revision) -> Replayer {
        let (mirror, keys) = (self.mirror.clone(), self.keys.clone());
        let is_urgent = move |after| {
            // Up to `through`, every revision is taken to be one of this kind's.
            let (view, older) = (mirror.history().view(), through.0 - after);
            let begin = through.clamp(view.floor, view.revision());
            let newer = || {
                view.events_on(Topic::of_range(&keys), begin, view.revision())
                    .count()
            };
            older + (view.revision().0 - begin.0) > URGENT_EVENTS
                && older + newer() as i64 > URGENT_EVENTS
        };
        let all = self.long_past.as_ref().map(LongPast::apiservers);
        let (sources, events) = (self.clone(), self.events_since(wanted));
        let is_useless_above = move |floor| {
            events > CHEAP_REPLAY_EVENTS && wanted < sources.lowest_worth_fetching(Revision(floor))
        };
        Replayer {
            is_urgent: Arc::new(is_urgent),
            is_useless_above: Arc::new(is_useless_above),
            // Revisions count here, since a storm's leases make the kind look quieter than it was.
            is_doubtful: events > CHEAP_REPLAY_EVENTS
                && through.0 - wanted.0 > (WATCH_CACHE_EVENTS + MAX_GAP_REVISIONS) as i64,
            changes_per_revision: self.likely_events(SAMPLE_REVISIONS) as f64
                / SAMPLE_REVISIONS as f64,
            ..Replayer::new(all.unwrap_or_else(|| vec![self.archive.clone()]))
        }
    }

    /// How far etcd and fetches may extend a past of which kube-apiserver remembers what is after `floor`.
    fn lowest_worth_fetching(&self, floor: Revision) -> Revision {
        let is_full = self.events_since(floor) > WATCH_CACHE_EVENTS as i64 / 2;
        let (revisions, distance) = match is_full {
            true => (MAX_GAP_REVISIONS as i64, MAX_GAP_DISTANCE),
            false => {
                let sampled = self.likely_events(SAMPLE_REVISIONS).max(1);
                (
                    MAX_FORGOTTEN_EVENTS as i64 * SAMPLE_REVISIONS / sampled,
                    MAX_REVISIONS,
                )
            }
        };
        let nearest = self.mirror.probed_revision() - distance;
        (floor - revisions).max(nearest).min(floor)
    }

    /// Whether the kind has probably changed too often since `revision` for one watch to replay that.
    pub fn is_busy_since(&self, revision: Revision) -> bool {
        self.events_since(revision) > CHEAP_REPLAY_EVENTS
    }

    fn events_since(&self, revision: Revision) -> i64 {
        self.likely_events(self.mirror.probed_revision().0 - revision.0)
    }

    /// The events after `after` by the word of `source`, or the newest of them. Otherwise, why there are none.
    pub async fn replay(
        &self,
        source: Replayer,
        after: Revision,
        through: Revision,
        max_bytes: usize,
    ) -> Result<Linked, Past> {
        let (mirror, admitter) = (&self.mirror, &self.admitter);
        let (mut replay, read) =
            replay_and_read(mirror, admitter, source, (after, through), max_bytes).await;
        let resource = admitter.collection().resource();
        tracing::debug!(resource, replay.floor, replay.abandoned_at, %through, "replayed");
        if let Some(floor) = replay.abandoned_at {
            return Err(Past::Lost {
                below: self.lowest_worth_fetching(Revision(floor)),
                is_since_note: false,
            });
        }
        let (replayed_from, is_unanswered) = (Revision(replay.floor), replay.is_unanswered);
        let before_hole = std::mem::take(&mut replay.before_hole);
        let Some((floor, events, mut shown)) = self.link(replay, read, through).await else {
            tokio::time::sleep(RETRY).await;
            return Err(Past::Unanswered);
        };
        // If etcd names those changes, they need no fetch.
        if floor == replayed_from && self.is_shown_by_watches {
            shown
                .raw
                .extend(before_hole.into_iter().map(|it| it.version));
        }
        Ok(Linked {
            floor,
            events,
            shown,
            // What could not be linked would be of no use the next time either.
            is_exhausted: floor > after && (!is_unanswered || floor > replayed_from),
        })
    }

    /// How many of the kind's events so many revisions hold, if those were like the latest.
    fn likely_events(&self, revisions: i64) -> i64 {
        let view = self.mirror.history().view();
        let after = view.floor.max(view.revision() - SAMPLE_REVISIONS);
        let sample = view.events(after, view.revision());
        let own = sample.filter(|event| self.keys.contains(&event.record.key));
        revisions.saturating_mul(own.count() as i64)
            / (view.revision().0 - after.0).max(LEAST_SAMPLE_REVISIONS)
    }

    /// The store's answer, if it gives one. That is `None` if it has compacted `revision`.
    async fn versions_at(
        &self,
        keys: &[Key],
        revision: Revision,
    ) -> Option<Option<Vec<Arc<Record>>>> {
        match self.mirror.versions_at(keys, revision).await {
            Ok(versions) => Some(Some(versions.into_iter().flatten().collect())),
            Err(why) => tidemark_kv::Error::Compacted
                .is(why.downcast_ref()?)
                .then_some(None),
        }
    }

    /// The events by kube-apiserver's word. The store adds what the first change of each key replaced.
    /// They begin later than the replay if the store has compacted that. `None` if it does not answer.
    async fn link(
        &self,
        replay: Replay,
        read: Vec<VersionsAt>,
        through: Revision,
    ) -> Option<(Revision, Vec<Event>, ShownVersions)> {
        let resource = self.admitter.collection().resource();
        let (admitter, mut floor) = (self.admitter.clone(), Revision(replay.floor));
        let (mut unlinked, mut shown) =
            run_pooled(async move { Unlinked::new(&admitter, replay.changes) }).await;
        let mut read_at = floor;
        let before = loop {
            let (mut before, ref keys) = unlinked.sort_out(floor, &read);
            if let Some(rest) = self.versions_at(keys, read_at).await? {
                before.extend(rest);
                break before;
            }
            let is_kept =
                |at| async move { Some(self.versions_at(&keys[..1], at).await?.is_some()) };
            read_at = first_kept(read_at, through, is_kept).await?;
            floor = unlinked.drop_through(&mut shown, read_at).unwrap_or(floor);
        };
        let (stored, keys) = (self.mirror.history().view().head.clone(), self.keys.clone());
        let admitter = self.admitter.clone();
        let index = Index::assemble(admitter.catalog.clone(), Vec::new());
        let linking = run_pooled(async move {
            let written = stored
                .range(&keys)
                .filter(|it| (floor + 1..=through).contains(&it.mod_revision));
            let mut events = unlinked.link(&index, before, written)?;
            // The matcher would find the same, on one core.
            events.par_iter_mut().with_min_len(1024).for_each(|event| {
                let is_stored =
                    (event.previous.as_ref()).is_some_and(|it| it.mod_revision <= floor);
                if is_stored && admitter.keeps_selection(event) {
                    *event = Event::new(&index, event.record.clone(), Some(event.record.clone()));
                }
            });
            Some(events)
        });
        let Some(events) = linking.await else {
            tracing::warn!(
                resource,
                "kube-apiserver's past lacks a change that etcd has, and is not used"
            );
            return Some((through, Vec::new(), ShownVersions::default()));
        };
        let shown = self.is_shown_by_watches.then_some(shown);
        Some((floor, events, shown.unwrap_or_default()))
    }
}

/// The first revision after `compacted` that the store still has, or else `last`. The refusal of a read
/// does not name it.
async fn first_kept<F: Future<Output = Option<bool>>>(
    mut compacted: Revision,
    mut last: Revision,
    is_kept: impl Fn(Revision) -> F,
) -> Option<Revision> {
    while compacted + 1 < last {
        let middle = compacted + (last.0 - compacted.0) / 2;
        match is_kept(middle).await? {
            true => last = middle,
            false => compacted = middle,
        }
    }
    Some(last)
}

/// Asks kube-apiserver about the revisions that the store has compacted. Its watch cache outlasts
/// them, and a quiet kind's reaches back to its own start.
pub async fn at_apiserver(
    archive: Arc<dyn WatchCache>,
    wanted: Revision,
    through: Revision,
) -> Past {
    // The watcher is at the second of these. The first also tells whether that revision is split,
    // but is refused if it is the one at which the server started.
    'attempts: for after in [wanted, wanted + 1] {
        // The revision that the second attempt skips may hold an event.
        let mut revisions = Vec::from_iter((after > wanted).then_some(after));
        let (mut replay, mut has_said_all) = (archive.replay(after.0, None), false);
        while let Some(replayed) = replay.next().await {
            has_said_all = matches!(replayed, Replayed::Through(_));
            match replayed {
                Replayed::TooOld => continue 'attempts,
                Replayed::Change(it) if it.version.revision <= through.0 => {
                    revisions.push(Revision(it.version.revision))
                }
                Replayed::Through(revision) if revision < through.0 => {}
                _ => {
                    let floor = wanted;
                    return Past::Remembered { floor, revisions };
                }
            }
        }
        if has_said_all {
            return Past::Forgotten(through);
        }
        tokio::time::sleep(RETRY).await;
        return Past::Unanswered;
    }
    Past::Forgotten(wanted + 1)
}
