//! Checks that the objects lie where the mirror looks for them.
//!
//! A mirror with a mistyped prefix would say that there are no objects, and its bookmarks would carry
//! watchers past changes for good. So until it has seen an object of its own, it moves to a revision
//! only after it has looked there for objects under another prefix, and found none.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use tidemark_history::Revision;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::search::{Found, Search};
use crate::barrier::Probed;
use crate::proof::Prefix;
use crate::restores::Verdict;
use crate::timing::{MAX_PREFIX_REST, MISPLACED_PAUSE, PREFIX_REST_FACTOR};
use crate::upstream::{Batch, Upstream};

/// A search that may go on for good leaves the store alone for this many times as long as it took.
const BACKGROUND_REST_FACTOR: u32 = 50;
/// A search also takes long during an outage.
const MAX_BACKGROUND_REST: Duration = Duration::from_secs(60);

pub struct PrefixCheck {
    upstream: Arc<Upstream>,
    start: Probed,
    search: Search,
    /// No objects lay elsewhere at this revision.
    checked_through: Option<Revision>,
    /// The store is left alone until then.
    next: Instant,
    /// Goes on with the checks that no read waits for.
    background: Option<AbortOnDropHandle<()>>,
}

impl PrefixCheck {
    pub fn new(upstream: &Arc<Upstream>, start: Probed) -> Self {
        // An object shows the prefix to be right only in the history that has it.
        let checked_in = std::mem::replace(&mut *upstream.proof.prefix_era.lock(), start.era);
        // In front of etcd, an outage alone can begin an era. A good verdict has come by now if it was no more.
        let may_be_restored = !upstream.proof.store_kind().is_etcd()
            || upstream.restores.verdict() != Verdict::Trusted
            || upstream.restores.has_seen_restore();
        let is_outdated =
            checked_in != start.era && may_be_restored && !upstream.settings.allow_empty_prefix;
        upstream.proof.prefix.send_modify(|prefix| {
            let has_no_object =
                *prefix == Prefix::Empty || upstream.proof.awaits_object.load(Relaxed);
            if is_outdated || has_no_object {
                *prefix = Prefix::Unchecked;
            }
        });
        Self {
            upstream: upstream.clone(),
            start,
            search: Search::new(upstream, start),
            checked_through: None,
            next: Instant::now(),
            background: None,
        }
    }

    /// Returns once a check at `revision` or later has not found the prefix wrong.
    pub async fn pass(&mut self, revision: Revision) {
        let proof = &self.upstream.proof;
        while *proof.prefix.borrow() != Prefix::Right && self.checked_through < Some(revision) {
            sleep_until(self.next).await;
            // One check also serves the batches that are queued behind this one.
            let probed = Some(proof.latest()).filter(|it| it.era == self.start.era);
            let through = probed.map_or(revision, |it| it.revision.max(revision));
            let began = Instant::now();
            let (found, has_keys) = self.search.run(self.checked_through, through).await;
            self.next = Instant::now() + MAX_PREFIX_REST.min(began.elapsed() * PREFIX_REST_FACTOR);
            // The keys that it holds are right for etcd's clients, so the mirror goes on for them.
            let goes_on = has_keys && self.upstream.settings.serves_etcd;
            match found {
                Found::Here => settle(&self.upstream),
                Found::Elsewhere(_) | Found::Nowhere | Found::NotMissed
                    if goes_on || matches!(found, Found::NotMissed) =>
                {
                    proof.awaits_object.store(true, Relaxed);
                    note(&self.upstream, &found);
                    let looking = keep_looking(self.upstream.clone(), self.start, through);
                    self.background = Some(AbortOnDropHandle::new(tokio::spawn(looking)));
                    proof.prefix.send_replace(Prefix::Right);
                }
                Found::Elsewhere(key) => {
                    if *proof.prefix.borrow() != Prefix::Wrong {
                        tracing::error!(
                            prefix = self.upstream.settings.prefix,
                            elsewhere = %key.escape_ascii(),
                            "no objects lie under --prefix, but there are some elsewhere; serving nothing until --prefix is corrected, an object is written under it, or --allow-empty-prefix is given"
                        );
                        proof.prefix.send_replace(Prefix::Wrong);
                    }
                    self.checked_through = None;
                    self.next += MISPLACED_PAUSE;
                }
                Found::Nowhere | Found::NotMissed => {
                    proof.misses_objects.store(false, Release);
                    proof.prefix.send_replace(Prefix::Empty);
                    self.checked_through = Some(through);
                }
            }
        }
    }

    /// Call before `batch` is applied. The first key of a collection shows the prefix to be right.
    pub fn heal_by(&mut self, batch: &Batch) {
        let is_object = |key| self.upstream.catalog().collection_of(key).is_some();
        let mut keys = batch.changes.iter().map(|change| &*change.record.key);
        if self.upstream.proof.awaits_object.load(Relaxed) && keys.any(is_object) {
            self.background = None;
            settle(&self.upstream);
        }
    }
}

/// Ends this history's checks, since an object lies under the prefix.
fn settle(upstream: &Upstream) {
    upstream.proof.prefix.send_modify(|prefix| {
        upstream.proof.awaits_object.store(false, Relaxed);
        upstream.proof.misses_objects.store(false, Release);
        *prefix = Prefix::Right;
    });
}

/// Has reads by collection refused if objects were `found` elsewhere.
fn note(upstream: &Upstream, found: &Found) {
    let proof = &upstream.proof;
    // The lock keeps this from overtaking `settle`.
    let _prefix = proof.prefix.borrow();
    let elsewhere = match found {
        Found::Elsewhere(key) if proof.awaits_object.load(Relaxed) => Some(key),
        _ => None,
    };
    let was_known = proof.misses_objects.swap(elsewhere.is_some(), Release);
    if let Some(key) = elsewhere.filter(|_| !was_known) {
        tracing::warn!(
            prefix = upstream.settings.prefix,
            elsewhere = %key.escape_ascii(),
            "the store's objects lie in none of the collections under --prefix, so only the etcd port is served"
        );
    }
}

/// Searches again whenever the store has moved on from `checked`, in a small share of the time.
async fn keep_looking(upstream: Arc<Upstream>, start: Probed, mut checked: Revision) {
    let (mut search, mut probed) = (Search::new(&upstream, start), upstream.proof.probed());
    loop {
        sleep(MISPLACED_PAUSE).await;
        _ = probed.wait_for(|it| it.revision > checked).await;
        checked = probed.borrow().revision;
        let began = Instant::now();
        match search.run(None, checked).await.0 {
            Found::Here => return settle(&upstream),
            found => note(&upstream, &found),
        }
        sleep((began.elapsed() * BACKGROUND_REST_FACTOR).min(MAX_BACKGROUND_REST)).await;
    }
}
