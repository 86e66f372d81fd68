//! The only writer of the mirror's history: carries out the steps of its [`Course`], applies the
//! feed, and bounds the window.

use std::collections::{HashSet, VecDeque};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::BoxFuture;
use futures::stream::{BoxStream, Peekable};
use futures::{FutureExt, StreamExt};
use tidemark_history::{History, Revision};
use tokio::time::{Instant, Interval, MissedTickBehavior, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::Mirror;
use crate::barrier::{Holding, Probed};
use crate::change::Change;
use crate::index::{Event, Index, group_of};
use crate::new_kinds;
use crate::past_sharing::PastSharing;
use crate::phase::{Course, Input, Phase, Step};
use crate::refill::Refill;
use crate::slices::fetch_slices;
use crate::timing::{IDLE_WATCHER_GRACE, MAX_BACKFILL_REST, REFILL_DELAY, TRIM_INTERVAL};
use crate::trimmed::Trimmed;
use crate::upstream::{
    Backfill, Batch, Compacted, Copy, Found, Past, Upstream, WrongCopyAlarm, audit_copy, intake,
};
use crate::window_clock::WindowClock;

/// A mirror that is catching up publishes at least this often, and lets other tasks run.
const MAX_UNPUBLISHED_EVENTS: usize = 512;

/// Few enough that the changes among them do not move the others far.
const LOCATED_TOGETHER: usize = 32;

/// Keeps `history` in step with upstream's for good, starting over whenever it must.
pub async fn run(mirror: Arc<Mirror>, mut history: History<Index>) -> anyhow::Error {
    let proof = &mirror.upstream.proof;
    let mut probed = proof.probed();
    let mut course = Course::new(mirror.is_edge());
    loop {
        let latest = *probed.borrow_and_update();
        let Step::Follow { start, is_new_era } = course.step(Input::Probed(latest)) else {
            if timeout(REFILL_DELAY, probed.changed()).await.is_err() {
                course.step(Input::Rested);
            }
            continue;
        };
        if is_new_era {
            mirror.window_lost.send_replace(None);
            mirror.definitions().forget();
        }
        let mut ingest = Ingest::begin(&mirror, &mut history, &course, start);
        loop {
            let input = tokio::select! {
                biased;
                Ok(probed) = probed.wait_for(|it| it.era != start.era).map(|it| it.map(|it| *it)) => {
                    Input::Probed(probed)
                }
                input = ingest.follow(&course) => input,
            };
            match course.step(input) {
                Step::Stay | Step::Follow { .. } => unreachable!("{input:?} changed nothing"),
                Step::AddState => ingest.add_state(&course),
                Step::Replace => ingest.replace(&course),
                Step::Abandon => {
                    tracing::warn!(
                        "the store's history is not known to be the one followed so far; starting over, and watchers must list again"
                    );
                    break;
                }
                Step::GiveUp { evacuates } => {
                    match ingest.is_redefined {
                        _ if ingest.is_wrong => {}
                        true => tracing::info!("the collections have changed; starting over"),
                        false => tracing::warn!(
                            "the store has compacted the changes that come next, or they are too large to hold; starting over, and sending watchers elsewhere"
                        ),
                    }
                    (mirror.definitions().has_caused_restart).store(ingest.is_redefined, Relaxed);
                    // Its watchers may belong to a history that has just been replaced.
                    // Those of a wrong copy have to list again, which they would not do elsewhere.
                    // A cache upstream ends this one's feed when it hears more of such a copy, maybe first.
                    let may_be_wrong = ingest.is_wrong
                        || (!mirror.upstream.is_etcd_itself()
                            && *mirror.upstream.restores.wrong_until().borrow() > 0);
                    if evacuates && mirror.has_window() && !may_be_wrong {
                        // First, or a watch could begin on this window after the others have left it.
                        proof.hold(start.era, Holding::Nothing);
                        mirror.window_lost.send_replace(Some(Instant::now()));
                    }
                    break;
                }
            }
        }
        course.note_followed(start.identity, ingest.through);
        drop(ingest);
        proof.hold(start.era, Holding::Nothing);
        mirror.slices.with(|table| table.close());
        proof.request_probe();
    }
}

/// The following of one feed, with the refill and the backfill that run beside it.
struct Ingest<'a> {
    mirror: &'a Mirror,
    upstream: &'a Arc<Upstream>,
    history: &'a mut History<Index>,
    phase: Phase,
    start: Probed,
    began: Instant,
    feed: Peekable<BoxStream<'static, Result<Batch, Compacted>>>,
    /// Whether the record of collections has been read. Nothing is served or applied until then.
    is_open: bool,
    /// The feed has come to a change of that record which the mirror cannot go on under.
    is_redefined: bool,
    /// The copy of this cache or of another differs from the store.
    is_wrong: bool,
    /// Every change up to here has been taken from the feed.
    through: Revision,
    /// `None` unless one is under way.
    refill: Option<Refill>,
    /// The finished copy, until the next step publishes it.
    copy: Option<Copy>,
    /// The check of the copy, while it is under way.
    audit: Option<AbortOnDropHandle<bool>>,
    /// Completes if the check of another cache fails.
    wrong_copy_elsewhere: BoxFuture<'static, ()>,
    alarm: WrongCopyAlarm,
    _fetching_slices: AbortOnDropHandle<std::convert::Infallible>,
    /// `None` while the window cannot be extended.
    backfill: Option<Backfill>,
    trims: Interval,
    clock: WindowClock,
    /// When the head stood at which revision, oldest first.
    ages: VecDeque<(Instant, Revision)>,
    /// The latest revision that has been taken out of `ages`, for being as old as the window.
    aged: Revision,
    /// Nothing ages out until then, so that readers get the older events that were fetched for them.
    keeps_past_until: Instant,
}

impl<'a> Ingest<'a> {
    fn begin(
        mirror: &'a Mirror,
        history: &'a mut History<Index>,
        course: &Course,
        start: Probed,
    ) -> Self {
        let (upstream, slices) = (&mirror.upstream, &mirror.slices);
        (upstream.members.recent.lock()).begin(start.era, start.revision);
        upstream.restores.begin_feed(start.era, start.revision);
        *mirror.trimmed.lock() = Trimmed::default();
        let refills = !matches!(course.phase, Phase::Edge(_));
        let mut trims = tokio::time::interval(TRIM_INTERVAL);
        trims.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let fetching = fetch_slices(upstream.clone(), slices.clone(), start);
        Self {
            mirror,
            upstream,
            history,
            phase: course.phase,
            start,
            began: Instant::now(),
            feed: intake(upstream, slices, start).boxed().peekable(),
            is_open: false,
            is_redefined: false,
            is_wrong: false,
            through: start.revision,
            refill: refills.then(|| Refill::begin(upstream, start)),
            copy: None,
            audit: None,
            wrong_copy_elsewhere: upstream.restores.wrong_copy_since(start.revision).boxed(),
            alarm: WrongCopyAlarm::new(upstream),
            _fetching_slices: AbortOnDropHandle::new(tokio::spawn(fetching)),
            backfill: None,
            trims,
            clock: WindowClock::default(),
            ages: VecDeque::new(),
            aged: Revision(0),
            keeps_past_until: Instant::now(),
        }
    }

    /// Reads the record of collections, and begins to serve. The connections are being made meanwhile,
    /// for the collections known so far, so this usually adds no round trip to a start.
    async fn open(&mut self, course: &Course) {
        let (mirror, upstream, start) = (self.mirror, self.upstream, self.start);
        let checking_prefix = async {
            Pin::new(&mut self.feed).peek().await;
            std::future::pending().await
        };
        let has_same_catalog = tokio::select! {
            biased;
            is_same = mirror.definitions().read(mirror, start.identity) => is_same,
            never = checking_prefix => never,
        };
        if !has_same_catalog {
            self.feed = intake(upstream, &mirror.slices, start).boxed().peekable();
            self.refill = self.refill.take().map(|_| Refill::begin(upstream, start));
            let fetching = fetch_slices(upstream.clone(), mirror.slices.clone(), start);
            self._fetching_slices = AbortOnDropHandle::new(tokio::spawn(fetching));
        }
        if course.phase.is_serving() {
            let mut index = Index::assemble(upstream.catalog(), Vec::new());
            index.era = start.era;
            let window = History::without_state(start.identity, start.revision, index);
            self.serve(window, course);
        } else {
            // The old window is of no more use, and the new copy needs the room.
            self.history.trim(self.history.draft().revision());
            self.history.publish();
        }
        mirror.slices.with(|table| table.open(start));
        self.is_open = true;
    }

    /// Applies the feed until something happens that the course has to decide on.
    async fn follow(&mut self, course: &Course) -> Input {
        if !self.is_open {
            self.open(course).await;
        }
        let mut reach = self.mirror.reach.subscribe();
        let mut wrong_until = self.upstream.restores.wrong_until();
        loop {
            self.copy = self.finish_refill();
            if self.copy.is_some() {
                return Input::Refilled(self.through);
            }
            if let (Some(backfill), Some(wanted)) =
                (&mut self.backfill, reach.borrow_and_update().wanted)
            {
                // The next trim brings it back here.
                let do_nodes_wait = self
                    .upstream
                    .congestion
                    .lock()
                    .do_nodes_wait(Instant::now());
                let is_for_nodes = self.mirror.past_sharing.lock().is_shared(wanted);
                if !do_nodes_wait || is_for_nodes || self.began.elapsed() > MAX_BACKFILL_REST {
                    backfill.reach_for(wanted);
                }
            }
            // While it is behind the store, readers are waiting for the feed.
            let may_post = self.phase.is_serving()
                && self.history.draft().indexes.has_backlog()
                && self.through >= self.upstream.proof.latest().revision;
            tokio::select! {
                biased;
                _ = self.trims.tick(), if self.phase.is_serving() => self.trim(),
                () = when_present(self.refill.as_mut().map(Refill::worked)) => {
                    // Its answer makes the feed ask for progress, should the range be quiet.
                    self.upstream.proof.request_probe();
                }
                found = when_present(self.backfill.as_mut().map(Backfill::next)) => match found {
                    Found::Past(past) => self.prepend(past),
                    Found::Oldest(oldest) => self.mirror.reach.raise_oldest(oldest),
                    Found::Sizes(sizes, oldest) => {
                        self.mirror.reach.raise_oldest(oldest);
                        let room = self.upstream.window_limit(self.history.draft());
                        self.mirror.past_sharing.lock().learn(sizes, room);
                    }
                    Found::Failure => self.mirror.reach.note_failure(),
                },
                is_right = when_present(self.audit.as_mut()) => {
                    self.audit = None;
                    if !is_right.expect("a check does not panic") {
                        let raised_at = self.alarm.raise(self.upstream).await;
                        return self.reject_copy(true, raised_at).await;
                    }
                }
                () = &mut self.wrong_copy_elsewhere => return self.reject_copy(false, None).await,
                // A watcher may have come from a cache that still served the wrong copy.
                _ = wrong_until.changed(), if self.phase.is_serving() => {
                    if *wrong_until.borrow() > self.start.revision.0 {
                        self.history.orphan_all();
                    }
                }
                _ = reach.changed() => {}
                batch = self.feed.next() => if self.apply(batch).await.is_err() {
                    return Input::Overtaken;
                },
                () = tokio::task::yield_now(), if may_post => {
                    self.history.indexes_mut().work_off_backlog();
                    self.history.publish();
                }
            }
        }
    }

    /// Other caches may have served the wrong copy up to just before the alarm was `raised_at`.
    async fn reject_copy(&mut self, has_found: bool, raised_at: Option<Revision>) -> Input {
        if !has_found {
            tracing::error!(
                "another cache has found that its copy differs from etcd, and that may have come from this one; copying etcd, and watchers must list again"
            );
        }
        self.is_wrong = true;
        let through = raised_at.map_or(self.through, |it| self.through.max(it - 1));
        (self
            .upstream
            .reject_copy(self.start.era, through, has_found))
        .await;
        Input::Overtaken
    }

    /// The copy, if it is whole now. One that may have parts of another history is begun again.
    fn finish_refill(&mut self) -> Option<Copy> {
        let refill = self.refill.as_mut()?;
        let mut recent = self.upstream.members.recent.lock();
        if std::mem::take(&mut recent.is_doubted) {
            let mut start = self.start;
            start.revision = self.through;
            *refill = Refill::begin(self.upstream, start);
        }
        let copy = refill.finish(self.through)?;
        recent.copied_at = Some(self.through);
        Some(copy)
    }

    /// Publishes a history that does not continue the last one.
    fn serve(&mut self, mut history: History<Index>, course: &Course) {
        let oldest = course.oldest(self.upstream.proof.store_kind(), |it| {
            self.upstream.restores.has_log_above(it)
        });
        let floor = history.draft().floor;
        // A cache that follows this one goes by its own doubts, and would resume a wrong copy with such a past.
        let wrong_until = Revision(*self.upstream.restores.wrong_until().borrow());
        let oldest = oldest.max(wrong_until.min(floor));
        let is_extensible = oldest < floor && !matches!(self.phase, Phase::Edge(_));
        self.backfill =
            is_extensible.then(|| Backfill::new(self.upstream, self.start, oldest, floor));
        *self.mirror.past_sharing.lock() = PastSharing::default();
        (self.mirror.reach).open(oldest, floor, is_extensible);
        // An edge sees only some of the events.
        if !matches!(self.phase, Phase::Edge(_)) {
            history.keep_track_of_forgotten();
        }
        self.history.restart(history);
        self.note_holding();
    }

    /// Publishes the copy under the window that watchers are following already.
    fn add_state(&mut self, course: &Course) {
        // The rest stays on offer to other caches until the state is.
        let copy = self.take_copy(course);
        let (state, mut index) = (copy.state, copy.index);
        index.take_over_window(&self.history.draft().indexes);
        // A value in a foreign encoding could match any selector, which watchers that began
        // without a state could not be told.
        let unreadable = Vec::from_iter(index.foreign_collections().map(group_of));
        self.history.set_state(state, index);
        self.history.orphan(|group| unreadable.contains(&group));
        self.note_holding();
        self.mirror.slices.with(|table| table.drop_states());
    }

    fn replace(&mut self, course: &Course) {
        let Copy { state, index, .. } = self.take_copy(course);
        self.serve(History::new(self.start.identity, state, index), course);
    }

    fn take_copy(&mut self, course: &Course) -> Copy {
        let mut copy = self.copy.take().expect("it has just been finished");
        (copy.index.era, copy.index.may_put_off) = (self.start.era, true);
        (self.phase, self.refill) = (course.phase, None);
        self.upstream.metrics.refills.inc();
        if let Some(unchecked) = copy.unchecked.take() {
            let (upstream, took) = (self.upstream.clone(), self.began.elapsed());
            let checking = audit_copy(upstream, self.start, unchecked, self.through, took);
            self.audit = Some(AbortOnDropHandle::new(tokio::spawn(checking)));
        }
        let (objects, bytes) = (copy.state.records().len(), copy.state.bytes());
        tracing::info!(revision = self.through.0, objects, bytes, took = ?self.began.elapsed(), "filled");
        copy
    }

    fn note_holding(&self) {
        let holding = self.phase.holding(self.history.draft().revision());
        self.upstream.proof.hold(self.start.era, holding);
    }

    /// Applies a batch and those that are ready behind it, then publishes them together.
    async fn apply(&mut self, mut next: Option<Result<Batch, Compacted>>) -> Result<(), Compacted> {
        assert!(next.is_some(), "the feed has no end");
        let mut events = 0;
        let before = self.history.draft().revision();
        while let Some(Ok(mut batch)) = next {
            if let Some(raised_at) = self.alarm.raised_in(&batch.changes) {
                self.reject_copy(false, Some(raised_at)).await;
                return Err(Compacted);
            }
            let keeper = &self.upstream.definitions;
            if !keeper.claim_if_occupied(self.mirror).await || !self.follow_definitions(&mut batch)
            {
                (self.is_redefined, next) = (true, Some(Err(Compacted)));
                break;
            }
            events += batch.changes.len();
            match self.phase {
                Phase::Edge(_) => self.end_watches_of_dropped_slices(),
                Phase::Whole(_) if self.upstream.members.recent.lock().is_doubted => {
                    return Err(Compacted);
                }
                _ => {}
            }
            self.change_all(batch.changes);
            self.through = batch.through;
            next = (events < MAX_UNPUBLISHED_EVENTS)
                .then(|| self.feed.next().now_or_never().flatten())
                .flatten();
        }
        if self.phase.is_serving() {
            self.history.advance(self.through);
            self.history.publish();
            self.note_holding();
            // It is compared with the live data, which is counted unpacked.
            let unpacked = |event: &Event| event.previous.as_ref().map_or(0, |it| it.bytes());
            let applied = self.history.draft().events(before, self.through);
            let replaced: usize = applied.map(|it| it.bytes().max(unpacked(it))).sum();
            self.upstream.metrics.events.inc_by(events as u64);
            self.upstream.metrics.replaced_bytes.inc_by(replaced as u64);
        }
        if events >= MAX_UNPUBLISHED_EVENTS {
            tokio::task::yield_now().await;
        }
        next.transpose().map(drop)
    }

    /// Whether `batch` may be applied, under the definitions that it leaves.
    fn follow_definitions(&mut self, batch: &mut Batch) -> bool {
        let is_settled = matches!(self.phase, Phase::Whole(_) | Phase::Edge(_));
        let takes_on = |catalog: &_| {
            is_settled && {
                self.history.advance(self.through);
                new_kinds::take_on(self.mirror, self.history, catalog)
            }
        };
        self.upstream.definitions.follow(&batch.changes, takes_on)
            && new_kinds::decode_overtaken(&self.upstream.catalog(), &mut batch.changes)
    }

    fn end_watches_of_dropped_slices(&mut self) {
        let dropped = HashSet::<_>::from_iter(self.mirror.slices.with(|it| it.take_dropped()));
        if !dropped.is_empty() {
            self.history.advance(self.through);
            self.history.publish();
            self.history.orphan(|slice| dropped.contains(&slice));
        }
    }

    fn change_all(&mut self, changes: Vec<Change>) {
        let mut places = VecDeque::new();
        let mut changes = changes.into_iter();
        loop {
            // A search waits for memory at every level, so several keys are looked up side by side.
            if places.is_empty() && changes.len() > 1 {
                let next = changes.as_slice().iter().take(LOCATED_TOGETHER);
                let head = &self.history.draft().head;
                places.extend(head.locate_each(next.map(|change| &*change.record.key)));
            }
            self.history.point_at(places.pop_front());
            let Some(Change { record, previous }) = changes.next() else {
                return;
            };
            let held = (self.refill.as_mut()).and_then(|refill| refill.note(record.clone()));
            match self.phase {
                Phase::Whole(_) if record.is_tombstone() => {
                    let revision = record.mod_revision;
                    let is_alike = |next: &Change| {
                        next.record.is_tombstone() && next.record.mod_revision == revision
                    };
                    let more = changes
                        .as_slice()
                        .iter()
                        .take_while(|it| is_alike(it))
                        .count();
                    places.drain(..more.min(places.len()));
                    let more = changes.by_ref().take(more);
                    let run = [record].into_iter().chain(more.map(|change| change.record));
                    self.history.delete_all(&Vec::from_iter(run));
                }
                Phase::Whole(_) => drop(self.history.change(record)),
                Phase::Starting(_) => {
                    // Both are the same version, and the one that is held is in the window already.
                    let previous = previous.map(|sent| held.unwrap_or(sent));
                    self.history.pass_on(record, previous, false);
                }
                Phase::Edge(_) => self.history.pass_on(record, previous, true),
                Phase::Refilling(_) | Phase::Waiting { .. } => {}
            }
        }
    }

    fn trim(&mut self) {
        let (now, settings) = (self.clock.now(), &self.upstream.settings);
        let (view, head) = (self.history.draft(), self.history.draft().revision());
        while let Some((_, aged)) = self
            .ages
            .pop_front_if(|(at, _)| now - *at >= settings.window_age)
        {
            self.aged = aged;
        }
        let wanted = self
            .backfill
            .as_ref()
            .and(self.mirror.reach.extent().wanted);
        let keeps_past = Instant::now() < self.keeps_past_until;
        let held = match keeps_past || wanted.is_some_and(|it| it < view.floor) {
            true => Some(view.floor),
            false => self.mirror.holds.lowest(view.floor, settings.window_age),
        };
        let aged = held.map_or(self.aged, |held| held.min(self.aged));
        // Clients watch from the revision of a read, which this may have been until just now.
        let mut floor = self.floor_by_size(now).max(aged - 1);
        // For the same reason the head's events stay, however large they are.
        if !matches!(self.phase, Phase::Edge(_)) {
            floor = floor.min(head - 1);
        }
        if self.ages.back().is_none_or(|&(_, last)| last < head) {
            self.ages.push_back((now, head));
        }
        if floor > view.floor {
            self.mirror.trimmed.lock().note(view, floor);
            self.history.trim(floor);
            self.history.publish();
            // What a backfill fetched now would be trimmed at once.
            self.stop_backfill();
        }
    }

    /// The floor at which the window fits its limit, unless that would take recent events from a
    /// watcher that is only waiting for its turn. They may well not concern it.
    fn floor_by_size(&self, now: Instant) -> Revision {
        let limit = self.upstream.window_limit(self.history.draft());
        let old = (self.ages).partition_point(|(at, _)| now - *at >= IDLE_WATCHER_GRACE);
        let old = old
            .checked_sub(1)
            .map_or(self.aged, |last| self.ages[last].1);
        crate::floor_by_size(self.history, limit, old)
    }

    fn prepend(&mut self, past: Past) {
        if new_kinds::has_undecoded(&self.upstream.catalog(), &past.events) {
            return self.stop_backfill();
        }
        (self.upstream.metrics.backfilled).inc_by(past.events.len() as u64);
        self.history.prepend_events(past.floor, past.events);
        self.history.publish();
        self.mirror.reach.note_extended();
        let grace = IDLE_WATCHER_GRACE.min(self.upstream.settings.window_age);
        self.keeps_past_until = Instant::now() + grace;
        if past.is_oldest {
            self.stop_backfill();
        }
    }

    fn stop_backfill(&mut self) {
        if self.backfill.take().is_some() {
            self.mirror.reach.close();
        }
    }
}

async fn when_present<T>(work: Option<impl Future<Output = T>>) -> T {
    match work {
        Some(work) => work.await,
        None => std::future::pending().await,
    }
}
