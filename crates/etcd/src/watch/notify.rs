//! Progress notifications.
//!
//! A client resumes from just after the revision of the last one. So a notification at R must
//! follow every event up to R, or events are lost; and it must precede every event after R and
//! not be below any watch's start, or events come twice.

use std::time::Duration;

use futures::FutureExt;
use tidemark_history::{HistoryId, Revision};
use tidemark_proto::etcdserverpb::WatchResponse;
use tokio::time::Instant;
use tonic::Status;

use super::progress::State;
use super::source::Source;
use super::stream::{NO_WATCH, WatchStream};
use crate::backend::Backend;

/// The stream's other watches wait while a relay catches up. If it has waited for upstream this long in
/// all, the stream is ended, and its client resumes by the member that the cache uses now.
const RELAY_PATIENCE: Duration = Duration::from_secs(5);

impl<B: Backend> WatchStream<B> {
    pub(super) fn request_progress(&mut self) {
        if matches!(self.progress.state, State::Refreshing(_)) {
            self.progress.requested_again = true;
        } else if self.call.front.is_cache() {
            let backend = self.call.front.backend.clone();
            // If the barrier fails, the revision that the cache has reached is still a true answer.
            self.progress.state =
                State::Refreshing(async move { _ = backend.barrier_for_watches().await }.boxed());
        } else {
            self.progress.state = State::Due;
        }
    }

    /// Brings every watch to the head and says so, if that was asked for and can be done now.
    pub(super) async fn answer_progress_request(&mut self) -> Result<(), Status> {
        if !matches!(self.progress.state, State::Due)
            || self
                .watches
                .values()
                .any(|watch| watch.source.is_reaching_back())
        {
            return Ok(());
        }
        let requested_again = std::mem::take(&mut self.progress.requested_again);
        let (identity, head) = self.head();
        let positions = self.watches.values().map(|watch| watch.source.position());
        let furthest = positions.max().unwrap_or(head);
        if furthest > head {
            let history = self.call.front.backend.history().clone();
            let reached = async move {
                _ = history
                    .wait_until(|view| view.revision() >= furthest || view.identity != identity)
                    .await
            };
            self.progress.state = State::AwaitingHead(reached.boxed());
        } else {
            for id in self.watches.keys().copied().collect::<Vec<_>>() {
                self.catch_up(id, head).await?;
            }
            self.watches
                .values_mut()
                .for_each(|watch| watch.announce_progress(head));
            if !self.watches.is_empty() {
                self.notify(NO_WATCH, identity, head).await?;
            }
            self.progress.state = State::Idle;
            if requested_again {
                self.request_progress();
            }
        }
        // A relay that was held back, or read by `catch_up`, has no waker in place.
        for watch in self
            .watches
            .values()
            .filter(|watch| watch.source.is_relay())
        {
            watch.waker.wake_by_ref();
        }

        Ok(())
    }

    /// Sends a watch's events up to `revision`, and no later ones.
    async fn catch_up(&mut self, id: i64, revision: Revision) -> Result<(), Status> {
        let mut patience = RELAY_PATIENCE;
        loop {
            self.deliver(id, Some(revision)).await?;
            match self.watches.get_mut(&id).map(|watch| &mut watch.source) {
                Some(source) if source.position() >= revision => return Ok(()),
                Some(Source::Relay(relay)) if relay.is_waiting() => {
                    self.writer.flush().await?;
                    let deadline = Instant::now() + patience;
                    relay.await_advance(deadline).await;
                    patience = deadline.saturating_duration_since(Instant::now());
                }
                Some(_) => {}
                None => return Ok(()),
            }
        }
    }

    /// Tells each watch that asked for it, and has been quiet, how far it has come.
    pub(super) async fn send_periodic_progress(&mut self) -> Result<(), Status> {
        let periodic = self
            .watches
            .iter()
            .filter(|(_, watch)| watch.periodic_progress);
        for id in periodic.map(|(&id, _)| id).collect::<Vec<_>>() {
            match &self.watches[&id].source {
                Source::Relay(relay) => relay.request_progress(),
                // This read may be the one that sees the older events arrive, after which nothing
                // would wake the watch. A whole turn queues it again.
                Source::Local(_) => self.take_turn(id).await?,
            }
            let (_, head) = self.head();
            let Some(watch) = self.watches.get_mut(&id) else {
                continue;
            };
            let (identity, position) = (watch.identity, watch.source.position());
            let started =
                position > Revision(0) && position <= head && !watch.source.is_reaching_back();
            if std::mem::replace(&mut watch.quiet, true) && started {
                watch.announce_progress(position);
                self.notify(id, identity, position).await?;
            }
        }
        Ok(())
    }

    /// A cache opens a watch that it has passed on again where that one has come to. Without this, a
    /// quiet watch would seem to be still at its start, which may have been compacted since.
    pub(super) async fn send_last_progress(&mut self) -> Result<(), Status> {
        for watch in self.watches.values_mut() {
            (watch.periodic_progress, watch.quiet) = (true, true);
        }
        self.send_periodic_progress().await
    }

    fn head(&self) -> (HistoryId, Revision) {
        let view = self.call.front.view();
        (view.identity, view.revision())
    }

    async fn notify(
        &mut self,
        watch_id: i64,
        identity: HistoryId,
        revision: Revision,
    ) -> Result<(), Status> {
        let header = self.call.front.header(identity, revision);
        self.writer
            .put(&WatchResponse {
                header,
                watch_id,
                ..WatchResponse::default()
            })
            .await
    }
}
