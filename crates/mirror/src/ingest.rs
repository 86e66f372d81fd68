//! The only writer of the cache's history: fills it, applies the feed, and bounds the window.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt};
use tidemark_history::{History, Revision};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

use crate::Mirror;
use crate::barrier::Mark;
use crate::index::Index;
use crate::mirror::Reach;
use crate::upstream::{Batch, Compacted, Past, backfill, intake, refill};

/// A cache that is catching up publishes at least this often, and lets other tasks run.
const MAX_UNPUBLISHED_EVENTS: usize = 512;
/// Often, so that each trim frees little and delays no event.
const TRIM_INTERVAL: Duration = Duration::from_millis(50);
/// A fill from the same mark would probably fail as the last did, but an idle store gives no other.
const NEWER_MARK_PATIENCE: Duration = Duration::from_secs(1);

trait Feed: Stream<Item = Result<Batch, Compacted>> + Unpin {
    async fn batch(&mut self) -> Result<Batch, Compacted> {
        self.next().await.expect("the feed has no end")
    }
}

impl<S: Stream<Item = Result<Batch, Compacted>> + Unpin> Feed for S {}

/// Keeps `history` a copy of upstream's for good, filling it again whenever it must.
pub async fn run(mirror: Arc<Mirror>, mut history: History<Index>) -> anyhow::Error {
    const SENDER: &str = "the cache holds the sender";
    let mut probed = mirror.upstream.subscribe();
    let mut era = 0;
    let mut lineage = Lineage::default();
    loop {
        let start = *probed.wait_for(|mark| mark.era > 0).await.expect(SENDER);
        if start.era != era {
            mirror.window_lost.send_replace(None);
            lineage = Lineage::after(
                lineage.replacements + u64::from(history.draft().revision() > Revision(0)),
            );
        }
        era = start.era;
        let mut ingest = Ingest {
            mirror: &mirror,
            history: &mut history,
            start,
            lineage: &mut lineage,
            ages: VecDeque::new(),
        };
        tokio::select! {
            biased;
            () = probed.wait_for(|mark| mark.era != start.era).map(drop) => {
                tracing::warn!("the store's history was replaced; filling again, and watchers must list again");
            }
            Compacted = ingest.follow() => {
                tracing::warn!("the store has compacted the changes that come next; filling again, and sending watchers elsewhere");
                // Otherwise they have been sent already, or belong to the history before.
                if mirror.is_filled() {
                    mirror.window_lost.send_replace(Some(Instant::now()));
                }
            }
        }
        mirror.note_applied(start.era, None);
        mirror.request_probe();
        let newer = probed.wait_for(|mark| *mark != start).map(drop);
        _ = tokio::time::timeout(NEWER_MARK_PATIENCE, newer).await;
    }
}

/// What all the fills of one era share.
#[derive(Default)]
struct Lineage {
    replacements: u64,
    /// The window is never extended below this. After a replacement it is the first state that was
    /// held, since a client with a lower revision may have it from the replaced history.
    oldest: Option<Revision>,
}

impl Lineage {
    fn after(replacements: u64) -> Self {
        Self {
            replacements,
            oldest: (replacements == 0).then_some(Revision(1)),
        }
    }
}

struct Ingest<'a> {
    mirror: &'a Arc<Mirror>,
    history: &'a mut History<Index>,
    start: Mark,
    lineage: &'a mut Lineage,
    /// When the head stood at which revision, oldest first.
    ages: VecDeque<(Instant, Revision)>,
}

impl Ingest<'_> {
    async fn follow(&mut self) -> Compacted {
        let mut feed = pin!(intake(self.mirror, self.start));
        if let Err(compacted) = self.fill(&mut feed).await {
            return compacted;
        }
        let mut reach = self.mirror.reach.subscribe();
        reach.mark_changed();
        let mut backfills = JoinSet::new();
        let mut trims = tokio::time::interval(TRIM_INTERVAL);
        trims.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                _ = trims.tick() => self.trim(),
                Some(past) = backfills.join_next() => self.prepend(past.expect("a backfill does not panic")),
                _ = reach.changed(), if backfills.is_empty() => {
                    if let Reach { extensible: true, wanted: Some(wanted), .. } = *reach.borrow()
                        && wanted < self.history.draft().floor
                    {
                        let floor = self.history.draft().floor;
                        let oldest = self.lineage.oldest.expect("it has filled");
                        backfills.spawn(backfill(self.mirror.clone(), self.start.identity, oldest..floor, wanted));
                    }
                }
                batch = feed.batch() => if let Err(compacted) = self.apply(batch, &mut feed).await {
                    return compacted;
                },
            }
        }
    }

    /// Replaces the history with an exact state. Readers keep the old one until then.
    async fn fill(&mut self, feed: &mut impl Feed) -> Result<(), Compacted> {
        let began = Instant::now();
        // The old window is of no more use, and the new copy needs the room.
        self.history.trim(self.history.draft().revision());
        self.history.publish();
        // Only each key's last, since the copy may take any time while the feed goes on.
        let mut changes = BTreeMap::new();
        let mut through = self.start.revision;
        let mut copying = pin!(refill(self.mirror, self.start).fuse());
        let mut copy = None;
        let copy = loop {
            if let Some(copy) =
                copy.take_if(|copy: &mut crate::upstream::Copy| copy.newest() <= through)
            {
                break copy;
            }
            tokio::select! {
                biased;
                finished = &mut copying => {
                    copy = Some(finished);
                    // Its answer makes the feed ask for progress, should the range be quiet.
                    self.mirror.request_probe();
                }
                batch = feed.batch() => {
                    let batch = batch?;
                    changes.extend(batch.records.into_iter().map(|last| (last.key.clone(), last)));
                    through = batch.through;
                }
            }
        };
        let copied = began.elapsed();
        let (state, index) = copy.make_exact(self.mirror, changes, through);
        let (objects, bytes) = (state.records().len(), state.bytes());
        self.mirror.reach.send_replace(Reach {
            wanted: None,
            extensible: *self.lineage.oldest.get_or_insert(through) < through,
            replacements: self.lineage.replacements,
        });
        self.history
            .restart(History::new(self.start.identity, state, index));
        self.mirror.note_applied(self.start.era, Some(through));
        self.mirror.metrics.refills.inc();
        tracing::info!(revision = through.0, objects, bytes, ?copied, took = ?began.elapsed(), "filled");
        Ok(())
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
            events += batch.records.len();
            batch
                .records
                .into_iter()
                .for_each(|record| _ = self.history.change(record));
            self.history.advance(batch.through);
            next = if events < MAX_UNPUBLISHED_EVENTS {
                feed.batch().now_or_never()
            } else {
                None
            };
        }
        self.history.publish();
        self.mirror
            .note_applied(self.start.era, Some(self.history.draft().revision()));
        self.mirror.metrics.events.inc_by(events as u64);
        let replaced = self.history.draft().window_bytes - window_bytes;
        self.mirror.metrics.replaced_bytes.inc_by(replaced as u64);
        if events >= MAX_UNPUBLISHED_EVENTS {
            tokio::task::yield_now().await;
        }
        next.transpose().map(drop)
    }

    fn trim(&mut self) {
        let (now, settings) = (Instant::now(), &self.mirror.settings);
        let limit = settings.window_limit(self.history.draft().head.bytes());
        let mut floor = self.history.draft().floor_to_fit(limit);
        while let Some((_, aged)) = self
            .ages
            .pop_front_if(|(at, _)| now - *at >= settings.window_age)
        {
            floor = floor.max(aged);
        }
        let head = self.history.draft().revision();
        if self.ages.back().is_none_or(|&(_, last)| last < head) {
            self.ages.push_back((now, head));
        }
        if floor > self.history.draft().floor {
            self.history.trim(floor);
            self.history.publish();
            // What a backfill fetched now would be trimmed at once.
            self.mirror
                .reach
                .send_if_modified(|reach| std::mem::take(&mut reach.extensible));
        }
    }

    fn prepend(&mut self, past: Past) {
        // Otherwise a trim has moved the floor that it was read up to.
        if !self.mirror.reach.borrow().extensible {
            return;
        }
        self.mirror
            .metrics
            .backfilled
            .inc_by(past.changes.len() as u64);
        self.history.prepend(past.floor, past.changes);
        self.history.publish();
        self.mirror
            .reach
            .send_modify(|reach| reach.extensible = !past.is_oldest);
    }
}
