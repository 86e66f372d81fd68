//! Watches that start before a cache's window.
//!
//! A client that waits for a lock resumes from the revision at which it began to wait, however long
//! ago that was. If its keys have not changed since, it has missed nothing and may go on.

use std::sync::Arc;

use tidemark_history::{Cursor, KeyRange, Revision, Topic};
use tidemark_kv::Error;
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::RangeRequest;
use tokio::sync::Mutex;

use crate::backend::{Authority, Backend};
use crate::front::{Front, HistoryKey};
use crate::upstream::Lane;

pub struct OldStarts<B: Backend> {
    front: Arc<Front<B>>,
    /// Held while upstream is asked, so that a crowd of watches costs it a few reads.
    upstream_has: Mutex<UpstreamHas>,
}

/// What upstream has said of its compaction.
#[derive(Default)]
struct UpstreamHas {
    history: HistoryKey,
    lowest_served: Option<Revision>,
    highest_refused: Revision,
}

enum Verdict<B: Backend> {
    Quiet(Cursor<B::Indexes>),
    /// The key was last written before the watch's start, but this cache may have begun later. So
    /// the client's revision could be of a replaced history, in which the key did change.
    QuietIfOfThisHistory(Cursor<B::Indexes>),
    Unknown,
}

impl<B: Backend> OldStarts<B> {
    pub fn new(front: Arc<Front<B>>) -> Self {
        Self {
            front,
            upstream_has: Mutex::default(),
        }
    }

    /// Returns a cursor within the window, if `keys` did not change between `after` and there.
    /// Otherwise it tries to extend the window back to `after`.
    pub async fn resume(
        self: Arc<Self>,
        history: HistoryKey,
        keys: KeyRange,
        after: Revision,
    ) -> Option<Cursor<B::Indexes>> {
        let (backend, had_state) = (&self.front.backend, self.front.view().has_state);
        if let Some(cursor) = self.skip_quiet(history, &keys, after).await {
            return Some(cursor);
        }
        backend.reach_back(after).await;
        if had_state || keys.single_key().is_none() || self.front.view().floor <= after {
            return None;
        }
        // The window has no room for all that happened, but the key will tell its own last change.
        backend.ready().await.ok()?;
        self.skip_quiet(history, &keys, after).await
    }

    async fn skip_quiet(
        self: &Arc<Self>,
        history: HistoryKey,
        keys: &KeyRange,
        after: Revision,
    ) -> Option<Cursor<B::Indexes>> {
        let judging = self.clone().judge(history, keys.clone(), after);
        match threads::run_pooled(judging).await {
            Verdict::Quiet(cursor) => Some(cursor),
            Verdict::QuietIfOfThisHistory(cursor) => {
                let is_served = after >= self.front.backend.validity().history_since
                    && self.upstream_serves(history, keys, after + 1).await;
                is_served.then_some(cursor)
            }
            Verdict::Unknown => None,
        }
    }

    /// It may search the whole window.
    async fn judge(
        self: Arc<Self>,
        history: HistoryKey,
        keys: KeyRange,
        after: Revision,
    ) -> Verdict<B> {
        let view = self.front.view();
        let last_change = view.last_forgotten_in(&keys);
        let topic = Topic::of_range(&keys);
        let mut events = view.events_on(topic, view.floor.max(after), view.revision());
        let first = events.find(|event| keys.contains(&event.record.key));
        // As late as possible, because the floor may move on before the watch first reads.
        let position = first.map_or(view.revision(), |first| first.revision - 1);
        let written = keys.single_key().and_then(|key| match first {
            Some(first) => first.previous.as_ref().map(|it| it.mod_revision),
            None => view.head.get(key).map(|it| it.mod_revision),
        });
        let backend = &self.front.backend;
        if !view.has_state || written.unwrap_or(last_change) > after {
            return Verdict::Unknown;
        }
        let cursor = (backend.history()).watch_keys(&keys, position, |latest| {
            latest.origin() == view.origin() && (latest.identity.0, backend.era()) == history
        });
        match last_change <= after {
            true => Verdict::Quiet(cursor),
            false => Verdict::QuietIfOfThisHistory(cursor),
        }
    }

    /// Whether upstream still has `revision`. A new history is compacted where it begins.
    async fn upstream_serves(
        &self,
        history: HistoryKey,
        key: &KeyRange,
        revision: Revision,
    ) -> bool {
        let Authority::Upstream(upstream) = &self.front.authority else {
            return false;
        };
        let mut known = self.upstream_has.lock().await;
        if known.history != history {
            *known = UpstreamHas {
                history,
                ..UpstreamHas::default()
            };
        }
        let is_served = |known: &UpstreamHas| known.lowest_served.is_some_and(|it| it <= revision);
        while !is_served(&known) && revision > known.highest_refused {
            let request = RangeRequest {
                key: key.start.clone(),
                revision: revision.0,
                count_only: true,
                ..RangeRequest::default()
            };
            match upstream
                .range(Lane::Shared, request)
                .await
                .map_err(tonic::Status::from)
            {
                Ok(answer) if answer.header.unwrap_or_default().cluster_id == history.0 => {
                    known.lowest_served = Some(revision);
                }
                Err(status) if status.code() == tonic::Code::Unavailable => {
                    upstream.find_another().await
                }
                Err(status) if Error::Compacted.is(&status) => known.highest_refused = revision,
                _ => break,
            }
        }
        is_served(&known)
    }
}
