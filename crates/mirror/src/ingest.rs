//! The only writer of the mirror's history: fills it, applies the feed, and bounds the window.
//!
//! A mirror that has never had a state publishes its window from the first moment, since a watch
//! that resumes needs nothing else. A later fill leaves the old state in place until the new one is
//! exact, so a reader that has seen a whole view never finds a partial one after it.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use futures::{FutureExt, Stream, StreamExt};
use tidemark_history::{History, Revision};
use tidemark_kube::Catalog;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

use crate::Mirror;
use crate::barrier::{Holding, Probed};
use crate::change::Change;
use crate::fill::Fill;
use crate::index::{Index, group_of};
use crate::mirror::Reach;
use crate::redecode::Redecoder;
use crate::timing::{REFILL_DELAY, TRIM_INTERVAL};
use crate::trimmed::Trimmed;
use crate::upstream::{Backfill, Batch, Compacted, Copy, Past, Witness, fetch_subsets, intake};

/// A mirror that is catching up publishes at least this often, and lets other tasks run.
const MAX_UNPUBLISHED_EVENTS: usize = 512;

trait Feed: Stream<Item = Result<Batch, Compacted>> + Unpin {
    async fn batch(&mut self) -> Result<Batch, Compacted> {
        self.next().await.expect("the feed has no end")
    }
}

impl<S: Stream<Item = Result<Batch, Compacted>> + Unpin> Feed for S {}

/// Keeps `history` a copy of upstream's for good, filling it again whenever it must.
pub async fn run(mirror: Arc<Mirror>, mut history: History<Index>) -> anyhow::Error {
    const SENDER: &str = "the mirror holds the sender";
    let mut probed = mirror.probed.subscribe();
    let (mut era, mut oldest) = (1, Some(Revision(1)));
    loop {
        let start = *probed
            .wait_for(|probed| probed.era > 0)
            .await
            .expect(SENDER);
        if start.era != era {
            mirror.window_lost.send_replace(None);
            (era, oldest) = (start.era, None);
        }
        let mut ingest = Ingest {
            mirror: &mirror,
            history: &mut history,
            start,
            began: Instant::now(),
            oldest: &mut oldest,
            through: start.revision,
            fill: Some(Fill::begin(&mirror, start)),
            fetching_subsets: JoinSet::new(),
            backfill: None,
            ages: VecDeque::new(),
        };
        tokio::select! {
            biased;
            () = probed.wait_for(|probed| probed.era != start.era).map(drop) => {
                tracing::warn!("the store's history was replaced; filling again, and watchers must list again");
            }
            Compacted = ingest.follow() => {
                tracing::warn!("the store has compacted the changes that come next; filling again, and sending watchers elsewhere");
                // Otherwise they have been sent already, or belong to the history before.
                if mirror.has_window() {
                    mirror.window_lost.send_replace(Some(Instant::now()));
                }
            }
        }
        drop(ingest);
        mirror.note_holding(start.era, Holding::Nothing);
        mirror.request_probe();
        let newer = probed.wait_for(|probed| *probed != start).map(drop);
        _ = tokio::time::timeout(REFILL_DELAY, newer).await;
    }
}

/// One fill, and the following of the feed after it.
struct Ingest<'a> {
    mirror: &'a Arc<Mirror>,
    history: &'a mut History<Index>,
    start: Probed,
    began: Instant,
    /// The window is never extended below this. After a replacement it is the first revision that
    /// was served, since a client with a lower one may have it from the replaced history.
    oldest: &'a mut Option<Revision>,
    /// Every change up to here has been taken from the feed.
    through: Revision,
    /// `None` once the state is exact.
    fill: Option<Fill>,
    fetching_subsets: JoinSet<()>,
    /// `None` while the window cannot be extended.
    backfill: Option<Backfill>,
    /// When the head stood at which revision, oldest first.
    ages: VecDeque<(Instant, Revision)>,
}

impl Ingest<'_> {
    async fn follow(&mut self) -> Compacted {
        let (mirror, start) = (self.mirror.clone(), self.start);
        *mirror.members.witness.lock() = Witness::new(start.era, start.revision);
        *mirror.trimmed.lock() = Trimmed::default();
        if self.history.draft().is_whole {
            // The old window is of no more use, and the new copy needs the room.
            self.history.trim(self.history.draft().revision());
            self.history.publish();
        } else {
            let mut index = Index::assemble(mirror.decoding(), Vec::new());
            index.era = start.era;
            self.serve(History::without_state(
                start.identity,
                start.revision,
                index,
            ));
            let fetching = async move { match fetch_subsets(&mirror, start).await {} };
            self.fetching_subsets.spawn(fetching);
        }
        let mut feed = pin!(intake(self.mirror, start));
        let mut reach = self.mirror.reach.subscribe();
        let mut decoding = self.mirror.decoding.subscribe();
        decoding.mark_changed();
        let mut trims = tokio::time::interval(TRIM_INTERVAL);
        trims.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            if let Some(copy) = self
                .fill
                .as_mut()
                .and_then(|fill| fill.finish(self.through))
            {
                self.install(copy);
            }
            if let (Some(backfill), Some(wanted)) =
                (&mut self.backfill, reach.borrow_and_update().wanted)
            {
                backfill.reach_for(wanted);
            }
            tokio::select! {
                biased;
                _ = trims.tick(), if self.is_serving() => self.trim(),
                () = when_present(self.fill.as_mut().map(Fill::worked)) => {
                    // Its answer makes the feed ask for progress, should the range be quiet.
                    self.mirror.request_probe();
                }
                past = when_present(self.backfill.as_mut().map(Backfill::next)) => self.prepend(past),
                _ = reach.changed() => {}
                _ = decoding.changed() => {
                    let (from, to) = (&self.catalog(), &self.mirror.decoding());
                    if !Arc::ptr_eq(from, to) {
                        Redecoder { from, to }.history(self.history);
                    }
                }
                batch = feed.batch() => if let Err(compacted) = self.apply(batch, &mut feed).await {
                    return compacted;
                },
            }
        }
    }

    fn catalog(&self) -> Arc<Catalog> {
        self.history.draft().indexes.catalog.clone()
    }

    /// Whether the published window is the one that this feed extends.
    fn is_serving(&self) -> bool {
        self.fill.is_none() || !self.history.draft().is_whole
    }

    /// Publishes a history that does not continue the last one.
    fn serve(&mut self, history: History<Index>) {
        let floor = history.draft().floor;
        let oldest = *self.oldest.get_or_insert(floor);
        self.backfill =
            (oldest < floor).then(|| Backfill::new(self.mirror, self.start, oldest, floor));
        self.mirror.reach.send_replace(Reach {
            wanted: None,
            is_extensible: self.backfill.is_some(),
        });
        self.history.restart(history);
        self.note_holding();
    }

    /// Publishes the exact state.
    fn install(&mut self, copy: Copy) {
        let Copy {
            mut state,
            mut index,
            ..
        } = copy;
        let (from, to) = (&index.catalog.clone(), &self.catalog());
        Redecoder { from, to }.state(&mut state, &mut index);
        let (objects, bytes) = (state.records().len(), state.bytes());
        index.era = self.start.era;
        self.fill = None;
        if self.history.draft().is_whole {
            self.serve(History::new(self.start.identity, state, index));
        } else {
            index.take_over_window(&self.history.draft().indexes);
            // A value in a foreign encoding could match any selector, which watchers that began
            // without a state could not be told.
            let unreadable = Vec::from_iter(index.foreign_collections().map(group_of));
            self.history.set_state(state, index);
            self.history.orphan(|group| unreadable.contains(&group));
            self.note_holding();
        }
        self.fetching_subsets.abort_all();
        self.mirror.demand.close();
        self.mirror.metrics.refills.inc();
        tracing::info!(revision = self.through.0, objects, bytes, took = ?self.began.elapsed(), "filled");
    }

    fn note_holding(&self) {
        let view = self.history.draft();
        let holding = match view.is_whole {
            true => Holding::State(view.revision()),
            false => Holding::Window(view.revision()),
        };
        self.mirror.note_holding(self.start.era, holding);
    }

    /// Applies a batch and those that are ready behind it, then publishes them together.
    async fn apply(
        &mut self,
        first: Result<Batch, Compacted>,
        feed: &mut impl Feed,
    ) -> Result<(), Compacted> {
        let mut next = Some(first);
        let mut events = 0;
        let window_bytes = self.history.draft().window_bytes;
        while let Some(Ok(batch)) = next {
            events += batch.changes.len();
            self.mirror.members.witness.lock().extend(&batch);
            let (from, to) = (&batch.catalog, &self.catalog());
            self.change_all(batch.changes, Redecoder { from, to });
            self.through = batch.through;
            next = (events < MAX_UNPUBLISHED_EVENTS)
                .then(|| feed.batch().now_or_never())
                .flatten();
        }
        if self.is_serving() {
            self.history.advance(self.through);
            self.history.publish();
            self.note_holding();
            let replaced = self.history.draft().window_bytes - window_bytes;
            self.mirror.metrics.events.inc_by(events as u64);
            self.mirror.metrics.replaced_bytes.inc_by(replaced as u64);
        }
        if events >= MAX_UNPUBLISHED_EVENTS {
            tokio::task::yield_now().await;
        }
        next.transpose().map(drop)
    }

    fn change_all(&mut self, changes: Vec<Change>, to_history: Redecoder) {
        let mut changes = changes.into_iter().peekable();
        while let Some(change) = changes.next() {
            if self.fill.is_some() || !change.record.is_tombstone() {
                self.change(change, to_history);
                continue;
            }
            let revision = change.record.mod_revision;
            let is_alike =
                |next: &Change| next.record.is_tombstone() && next.record.mod_revision == revision;
            let run = [change]
                .into_iter()
                .chain(std::iter::from_fn(|| changes.next_if(is_alike)));
            self.history
                .delete_all(&Vec::from_iter(run.map(|change| change.record)));
        }
    }

    fn change(&mut self, Change { record, previous }: Change, to_history: Redecoder) {
        let Some(fill) = &mut self.fill else {
            self.history.change(to_history.record(record));
            return;
        };
        let to_fill = Redecoder {
            to: &fill.catalog,
            ..to_history
        };
        let held = fill.note(to_fill.record(record.clone()));
        if !self.history.draft().is_whole {
            // Both are the same version, and the one that is held is in the window already.
            let held = held.filter(|_| Arc::ptr_eq(&fill.catalog, to_history.to));
            let previous = previous.map(|sent| held.unwrap_or_else(|| to_history.record(sent)));
            self.history.pass_on(to_history.record(record), previous);
        }
    }

    fn trim(&mut self) {
        let (now, settings) = (Instant::now(), &self.mirror.settings);
        let (view, head) = (self.history.draft(), self.history.draft().revision());
        let mut floor = view.floor_to_fit(self.mirror.window_limit(view));
        while let Some((_, aged)) = self
            .ages
            .pop_front_if(|(at, _)| now - *at >= settings.window_age)
        {
            // A watch may start from the head only if it is known to hold at most one event.
            let is_worth_keeping = aged == head && view.events(head - 1, head).len() <= 1;
            floor = floor.max(aged - i64::from(is_worth_keeping));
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

    fn prepend(&mut self, past: Past) {
        self.mirror
            .metrics
            .backfilled
            .inc_by(past.events.len() as u64);
        let (from, to) = (&past.catalog, &self.catalog());
        let index = self.history.draft().indexes.clone();
        let current = |event| {
            Redecoder { from, to }
                .event(&index, &event)
                .unwrap_or(event)
        };
        self.history
            .prepend_events(past.floor, past.events.into_iter().map(current));
        self.history.publish();
        // Wakes the clients that wait, to see whether the window has reached them.
        self.mirror.reach.send_modify(|_| {});
        if past.is_oldest {
            self.stop_backfill();
        }
    }

    fn stop_backfill(&mut self) {
        if self.backfill.take().is_some() {
            self.mirror
                .reach
                .send_modify(|reach| reach.is_extensible = false);
        }
    }
}

async fn when_present<T>(work: Option<impl Future<Output = T>>) -> T {
    match work {
        Some(work) => work.await,
        None => std::future::pending().await,
    }
}
