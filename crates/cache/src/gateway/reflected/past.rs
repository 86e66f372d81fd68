//! Finds a reflected kind's events from before its history began, for watchers that resume.
//!
//! kube-apiserver replays the changes. What each key's first change replaced decides between ADDED,
//! MODIFIED and DELETED for a watcher with a selector, and only an exact list from before them shows that.

use std::sync::Arc;

use tidemark_gateway::{Unfetched, Upstream, replay};
use tidemark_history::Revision;
use tidemark_mirror::{Event, Index};
use tidemark_net::threads::run_pooled;

use crate::gateway::shown::{Admitter, Unlinked};

/// A replay finds where kube-apiserver's memory begins to within this part of its range, or better.
const PRECISION: i64 = 128;
/// More than lie between two bookmarks of a busy kind.
const MARGIN_REVISIONS: i64 = 8192;

/// The events after `floor`, up to where the window begins.
pub struct Past {
    pub floor: Revision,
    pub events: Vec<Event>,
    /// It is of no use to ask for the events after an earlier revision than this.
    pub lowest: Revision,
}

/// The events after `wanted` and up to `known`, or as many of the newest as can be had.
pub async fn look_back(
    upstream: Arc<dyn Upstream>,
    admitter: Admitter,
    [lowest, wanted, known]: [i64; 3],
    max_bytes: usize,
) -> Past {
    let (resource, began) = (admitter.collection().resource(), std::time::Instant::now());
    // Others of the fleet come later and from a little further back. By then kube-apiserver may have
    // forgotten their changes, and each step back would cost it another list.
    let further = lowest.max(wanted - MARGIN_REVISIONS.min(known - wanted));
    let unanswered = upstream.unanswered_replays();
    let mut found = replay(upstream.clone(), further, known, max_bytes).await;
    let mut lowest = match found.floor > wanted && upstream.unanswered_replays() == unanswered {
        true => (wanted + 1).max(found.floor - (known - further) / PRECISION),
        false => lowest,
    };
    let (replayed_from, mut floor, mut events) = (found.floor, found.floor, Vec::new());
    if let Some(last) = found.changes.last().map(|it| it.version.revision) {
        // As late as possible, since etcd may have compacted the floor itself.
        let mut first = found.changes[0].version.revision;
        let mut list = upstream.list_at(first - 1, &found.changes).await;
        // Only the margin may have been compacted.
        if matches!(list, Err(Unfetched::Compacted)) && (first..last).contains(&wanted) {
            found.changes.retain(|it| it.version.revision > wanted);
            (floor, first) = (wanted, found.changes[0].version.revision);
            list = upstream.list_at(first - 1, &found.changes).await;
        }
        // A list that fails rules out at most the resumes that need it.
        let lowest_without_events = match list {
            Ok(_) => last,
            Err(Unfetched::Compacted) => first,
            Err(_) => lowest,
        };
        let linking = run_pooled(async move {
            let (list, (unlinked, _)) = (list.ok()?, Unlinked::new(&admitter, found.changes));
            let changed = std::collections::HashSet::<_>::from_iter(unlinked.keys());
            let replaced = list
                .items
                .iter()
                .filter(|it| changed.contains(&admitter.key(it)));
            let index = Index::assemble(admitter.catalog.clone(), Vec::new());
            unlinked.link(&index, replaced.map(|it| admitter.unshared(it)), [].iter())
        });
        match linking.await {
            Some(linked) => events = linked,
            None => (floor, lowest) = (last, lowest_without_events),
        }
    }
    tracing::info!(resource, wanted, known, replayed_from, floor, events = events.len(), took = ?began.elapsed(), "fetched older events");
    Past {
        floor: Revision(floor),
        events,
        lowest: Revision(lowest),
    }
}
