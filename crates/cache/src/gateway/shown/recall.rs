//! Makes a large kind's state from the mirror's copy, with no list from kube-apiserver.
//!
//! A [comparison](super::comparison) vouches for most versions. Those written since are in the kind's
//! window, or in its past, which a fleet's resumes need anyway. The few others are fetched.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use rayon::prelude::*;
use tidemark_history::{Key, Revision};
use tidemark_mirror::{Record, Snapshot};
use tidemark_net::threads::run_pooled;
use tokio::time::{Instant, timeout};

use super::Shown;
use super::admit::Listed;
use super::comparison::{CHANGES_PER_NOTE, Comparison, NoteKey};
use super::past::Sources;
use crate::gateway::ages::WATCH_CACHE_EVENTS;

/// A fetch costs kube-apiserver as much as some tens of a list's objects.
const OBJECTS_PER_FETCH: usize = 50;
const MIN_FETCHES: usize = 1000;
const FETCHES_AT_ONCE: usize = 16;
/// After this, kube-apiserver is asked for the list after all, which also shows whether it refuses the kind.
const PATIENCE: Duration = Duration::from_secs(30);

/// The kind's objects as kube-apiserver has shown them, unless a list is the cheaper way to those.
pub async fn recall(shown: Arc<Shown>, sources: Sources, key: NoteKey) -> Option<Listed> {
    run_pooled(async move {
        let copy = shown.mirror.history().wait_until(|it| it.has_state);
        let stored = copy.await.head.clone();
        let began = Instant::now();
        let comparison = key.read(&stored)?;
        let showing = show_uncovered(&shown, &sources, &stored, &comparison);
        let uncovered = timeout(PATIENCE, showing).await.ok()??;
        let (admitter, all) = (&sources.admitter, Vec::from_iter(stored.range(&sources.keys)));
        let served = |stored: &&Arc<Record>| match comparison.covers(stored) {
            true => admitter.recalled(stored),
            false => admitter.shared(stored, &uncovered[&stored.key]).clone(),
        };
        let records = all.par_iter().with_min_len(1024).map(served).collect();
        let listed = admitter.state(stored.revision, records);
        let (resource, objects) = (admitter.collection().resource(), all.len());
        tracing::info!(resource, objects, shown_anew = uncovered.len(), took = ?began.elapsed(), "a kind needs no list");
        Some(listed)
    })
    .await
}

/// As shown, each of the kind's versions in `stored` that `comparison` does not cover.
async fn show_uncovered(
    shown: &Shown,
    sources: &Sources,
    stored: &Snapshot,
    comparison: &Comparison,
) -> Option<HashMap<Key, Arc<Record>>> {
    let uncovered = stored
        .range(&sources.keys)
        .filter(|it| !comparison.covers(it));
    let uncovered = Vec::from_iter(uncovered);
    let floor = shown.replica.history.view().floor;
    let is_in_past = |it: &&&Arc<Record>| comparison.precedes(it) && it.mod_revision <= floor;
    let in_past = Vec::from_iter(
        uncovered
            .iter()
            .filter(is_in_past)
            .map(|it| it.mod_revision),
    );
    let mut lacking: HashMap<Key, Revision> =
        (uncovered.iter().map(|it| (it.key.clone(), it.mod_revision))).collect();

    if in_past.len() > WATCH_CACHE_EVENTS {
        return None;
    }
    shown.is_window_wanted.store(true, Relaxed);
    shown.replica.nudge.notify_one();
    if let Some(oldest) = in_past
        .iter()
        .min()
        .filter(|_| in_past.len() > CHANGES_PER_NOTE)
    {
        shown.reach_back(*oldest - 1).await;
    }
    let view = shown
        .replica
        .history
        .wait_until(|it| it.revision() >= stored.revision)
        .await;
    let mut found = HashMap::with_capacity(lacking.len());
    for event in view.events(view.floor, view.revision()) {
        if lacking.get(&event.record.key) == Some(&event.revision) {
            lacking.remove(&event.record.key);
            found.insert(event.record.key.clone(), event.current()?.clone());
        }
    }
    drop(view);

    let objects = stored.positions(&sources.keys).len();
    if lacking.len() > MIN_FETCHES.max(objects / OBJECTS_PER_FETCH) {
        return None;
    }
    let fetch = |(key, written): (Key, Revision)| async move {
        match sources.fetch(&key, stored.revision).await {
            Ok(version) if version.revision == written.0 => {
                Ok((key, sources.admitter.unshared(&version)))
            }
            _ => Err(()),
        }
    };
    let fetches = futures::stream::iter(Vec::from_iter(lacking.into_iter().map(fetch)));
    let fetched: Vec<_> = fetches
        .buffer_unordered(FETCHES_AT_ONCE)
        .try_collect()
        .await
        .ok()?;
    found.extend(fetched);
    Some(found)
}
