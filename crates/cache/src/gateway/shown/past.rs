//! Finds out what happened to a kind before its history began, for watchers that resume.
//!
//! The store names a short past, for all kinds at once. A long one would hold up etcd's writes, so
//! kube-apiserver replays it, and etcd names only what that has forgotten.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tidemark_gateway::{Archive, Replayed, Unfetched, Version, replay};
use tidemark_history::{KeyRange, Revision, Topic};
use tidemark_mirror::{Event, Index, Mirror};
use tidemark_net::threads::run_pooled;
use tokio::time::Instant;

use super::admit::Admitter;
use super::replayed::{ShownVersions, Unlinked};
use super::replayer::Replayer;
use crate::gateway::ages::WATCH_CACHE_EVENTS;

const RETRY: Duration = Duration::from_millis(250);
/// kube-apiserver replays about this many events in one watch, before it ends that.
const CHEAP_REPLAY_EVENTS: i64 = 8000;
/// A kind's share of the store's changes is judged by so many of the latest revisions.
const SAMPLE_REVISIONS: i64 = 1000;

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
    /// Nothing can be learnt from below this revision.
    Forgotten(Revision),
    /// Below this revision, objects may have had another form.
    Unlike(Revision),
    /// kube-apiserver did not answer, so those who still wait have to ask again.
    Unanswered,
}

/// Who can name a kind's past.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    Store,
    ApiServer,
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
    pub replayer: Option<Replayer>,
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

    /// The events from after `wanted`, or as far back as `witness` has them, up to `through`.
    pub async fn ask(
        self,
        witness: Witness,
        wanted: Revision,
        through: Revision,
        max_bytes: usize,
    ) -> Past {
        let began = Instant::now();
        let (floor, events, shown) = match witness {
            Witness::Store => {
                let (mut floor, mut events) = self.in_store(wanted, through).await;
                let shown = self.show(&events, max_bytes).await;
                // Their fetches would keep the readers waiting for minutes, and a list takes seconds.
                let forgotten = events.len().saturating_sub(shown.raw.len());
                if forgotten > WATCH_CACHE_EVENTS / 2 {
                    floor = events[forgotten - 1].revision;
                    events.retain(|event| event.revision > floor);
                }
                (floor, events, shown)
            }
            Witness::ApiServer => {
                let replayed = self.replayed(wanted, through, max_bytes).await;
                replayed.unwrap_or_else(|| (through, Vec::new(), ShownVersions::default()))
            }
        };
        let resource = self.admitter.collection().resource();
        tracing::debug!(resource, ?witness, %wanted, %floor, %through, events = events.len(), took = ?began.elapsed(), "looked back");
        let exhausted = (floor > wanted).then_some(witness);
        Past::Named {
            floor,
            events,
            shown,
            exhausted,
        }
    }

    async fn in_store(&self, wanted: Revision, through: Revision) -> (Revision, Vec<Event>) {
        let (mirror, mut asked) = (&self.mirror, wanted);
        let view = loop {
            let (view, oldest) = (mirror.reach_back(asked).await, mirror.oldest());
            // The mirror fetches nothing for a revision that is too old, though it has later ones to give.
            if !(asked < oldest && oldest < view.floor.min(through)) {
                break view;
            }
            asked = oldest;
        };
        let floor = view.floor.clamp(wanted, through);
        let events = view.events_on(Topic::of_range(&self.keys), floor, through);
        let events = events.filter(|event| self.keys.contains(&event.record.key));
        (floor, events.cloned().collect())
    }

    /// As many of the versions that the store's `events` wrote as kube-apiserver still replays.
    async fn show(&self, events: &[Event], max_bytes: usize) -> ShownVersions {
        let mut shown = ShownVersions::default();
        if let Some((first, last)) = events.first().zip(events.last())
            && self.is_shown_by_watches
        {
            // The last event ends the replay, which spares it the wait for a bookmark.
            let (after, through) = (first.revision.0 - 1, last.revision.0 - 1);
            let replay = replay(self.archive.clone(), after, through, max_bytes).await;
            let changes = replay.changes.into_iter().chain(replay.next);
            shown.raw.extend(changes.map(|it| it.version));
        }
        shown
    }

    /// How far to replay for a client at `wanted`, since the next may be a little further back.
    pub fn with_margin(&self, wanted: Revision, through: Revision) -> Revision {
        let distance = through.0 - wanted.0;
        match self.likely_events(distance) > CHEAP_REPLAY_EVENTS {
            // Its bookmarks are frequent. And a watch at the very end of the watch cache is overtaken.
            true => wanted - distance / 16,
            false => wanted - distance / 4,
        }
    }

    /// How many of the kind's events so many revisions hold, if those were like the latest.
    fn likely_events(&self, revisions: i64) -> i64 {
        let view = self.mirror.history().view();
        let after = view.floor.max(view.revision() - SAMPLE_REVISIONS);
        let sample = view.events(after, view.revision());
        let own = sample.filter(|event| self.keys.contains(&event.record.key));
        revisions.saturating_mul(own.count() as i64) / (view.revision().0 - after.0).max(1)
    }

    /// The events by kube-apiserver's word. The store adds what the first change of each key replaced.
    async fn replayed(
        &self,
        wanted: Revision,
        through: Revision,
        max_bytes: usize,
    ) -> Option<(Revision, Vec<Event>, ShownVersions)> {
        let began = Instant::now();
        let replay = match &self.replayer {
            Some(replayer) if self.likely_events(through.0 - wanted.0) > CHEAP_REPLAY_EVENTS => {
                replayer.replay(wanted.0, through.0, max_bytes).await
            }
            _ => replay(self.archive.clone(), wanted.0, through.0, max_bytes).await,
        };
        let resource = self.admitter.collection().resource();
        tracing::debug!(resource, took = ?began.elapsed(), "replayed");
        let (admitter, floor) = (self.admitter.clone(), Revision(replay.floor));
        let (unlinked, shown) =
            run_pooled(async move { Unlinked::new(&admitter, replay.changes) }).await;
        let before = self
            .mirror
            .versions_at(&unlinked.keys(), floor)
            .await
            .ok()?;
        let (stored, keys) = (self.mirror.history().view().head.clone(), self.keys.clone());
        let index = Index::assemble(self.admitter.catalog.clone(), Vec::new());
        let linking = run_pooled(async move {
            let written = stored
                .range(&keys)
                .filter(|it| (floor + 1..=through).contains(&it.mod_revision));
            unlinked.link(&index, before.into_iter().flatten(), written)
        });
        let Some(events) = linking.await else {
            tracing::warn!(
                resource,
                "kube-apiserver's past lacks a change that etcd has, and is not used"
            );
            return None;
        };
        let shown = self.is_shown_by_watches.then_some(shown);
        Some((floor, events, shown.unwrap_or_default()))
    }
}

/// Asks kube-apiserver about the revisions that the store has compacted. Its watch cache outlasts
/// them, and a quiet kind's reaches back to its own start.
pub async fn at_apiserver(archive: Arc<dyn Archive>, wanted: Revision, through: Revision) -> Past {
    // The watcher is at the second of these. The first also tells whether that revision is split,
    // but is refused if it is the one at which the server started.
    'attempts: for after in [wanted, wanted + 1] {
        // The revision that the second attempt skips may hold an event.
        let mut revisions = Vec::from_iter((after > wanted).then_some(after));
        let mut replay = archive.replay(after.0, None);
        while let Some(replayed) = replay.next().await {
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
        return Past::Forgotten(through);
    }
    Past::Forgotten(wanted + 1)
}
