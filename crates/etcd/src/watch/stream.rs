//! The watches of one stream, and how each is sent its events.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use futures::FutureExt;
use tidemark_history::{HistoryId, Indexes, Revision};
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::WatchResponse;
use tokio::task::unconstrained;
use tokio::time::Instant;
use tonic::Status;
use tonic::transport::Channel;

use super::ending::Ending;
use super::events::{self, Change};
use super::progress::Progress;
use super::ready::ReadyQueue;
use super::source::{SEARCH_STEP, Source};
use crate::backend::Backend;
use crate::budget::Claim;
use crate::call::Call;
use crate::grpc::ResponseWriter;

/// The id of a response that is about the whole stream, or about no watch.
pub const NO_WATCH: i64 = -1;
const NO_LIMIT: Revision = Revision(i64::MAX);

pub struct WatchStream<B: Backend> {
    pub call: Call<B>,
    pub arrived: Instant,
    pub writer: ResponseWriter,
    pub watches: BTreeMap<i64, Watch<B::Indexes>>,
    /// Where the search for a free automatic id starts.
    pub next_id: i64,
    pub ready: Arc<ReadyQueue>,
    pub progress: Progress,
    /// Carries this stream's watches on keys that a cache does not hold.
    pub relay_channel: Option<Channel>,
}

pub struct Watch<I: Indexes> {
    pub source: Source<I>,
    /// The history that the watch began in.
    pub identity: HistoryId,
    /// Puts the watch in the ready queue.
    pub waker: Waker,
    pub fragment: bool,
    pub periodic_progress: bool,
    /// No event has been sent since the last periodic tick.
    pub quiet: bool,
    /// The revision of the last event or notification that the client was sent. Every later event
    /// is above it, and no later notification is below it.
    pub announced: Revision,
    pub _memory: Claim,
}

impl<I: Indexes> Watch<I> {
    /// Checks the order of events that are about to be sent. Sending them out of order would make
    /// a client that resumes skip or repeat some.
    fn announce_events(&mut self, changes: &[Change<I::Note>], limit: Revision) {
        let (first, last) = (changes[0].revision(), changes[changes.len() - 1].revision());
        let (announced, position) = (self.announced, self.source.position());
        assert!(
            announced < first && first <= last && last <= position.min(limit),
            "events {first}..={last} follow {announced}, at position {position} and limit {limit}"
        );
        (self.announced, self.quiet) = (last, false);
    }

    /// Checks a progress notification that is about to be sent.
    pub fn announce_progress(&mut self, revision: Revision) {
        let (announced, position) = (self.announced, self.source.position());
        assert!(
            (announced..=position).contains(&revision),
            "progress to {revision} follows {announced}, at position {position}"
        );
        self.announced = revision;
    }
}

impl<B: Backend> WatchStream<B> {
    /// Returns the status that makes a client resume its watches, and closes the connection so that
    /// it does so on another server.
    pub fn send_elsewhere(&self) -> Status {
        self.call.peer.connection.close_gracefully();
        Error::Unhealthy.into()
    }

    /// Sends a watch's next batch, and queues it again if it has more.
    pub async fn take_turn(&mut self, id: i64) -> Result<(), Status> {
        if self.progress.holds_back_relays()
            && self
                .watches
                .get(&id)
                .is_some_and(|watch| watch.source.is_relay())
        {
            return Ok(());
        }
        self.deliver(id, NO_LIMIT).await?;
        if let Some(watch) = self.watches.get(&id) {
            watch.source.wake_when_ready(&watch.waker);
        }
        Ok(())
    }

    /// Sends one batch of a watch's events up to `limit`, or the response that ends the watch.
    pub async fn deliver(&mut self, id: i64, limit: Revision) -> Result<(), Status> {
        let Some(watch) = self.watches.get_mut(&id) else {
            return Ok(());
        };
        let front = &self.call.front;
        let before = watch.source.position();
        let changes = match watch.source.read(limit, &watch.waker) {
            Ok(changes) => changes,
            Err(Ending::TooOld(oldest)) => return self.cancel_as_too_old(id, oldest).await,
            Err(Ending::Stream(status)) => return Err(status),
        };
        if watch.source.position() >= before + SEARCH_STEP {
            tokio::task::yield_now().await;
        }
        tokio::task::consume_budget().await;
        if changes.is_empty() {
            return Ok(());
        }
        watch.announce_events(&changes, limit);
        front.metrics.watch_events.inc_by(changes.len() as u64);
        let header = front.header(watch.identity, watch.source.position());
        let response = WatchResponse {
            header,
            watch_id: id,
            ..WatchResponse::default()
        };
        let (fragment, may_compress) = (watch.fragment, self.call.accepts_zstd);
        events::send(&mut self.writer, response, &changes, fragment, may_compress).await
    }

    /// `oldest` is the first revision that a watch could still start from.
    pub async fn cancel_as_too_old(&mut self, id: i64, oldest: Revision) -> Result<(), Status> {
        // While this round waited for a barrier or for the client, the cache may have lost its
        // window. Other caches may still have these events, so the client is sent there.
        let evacuated = self.call.front.backend.evacuated_since(self.arrived);
        if unconstrained(evacuated).now_or_never().is_some() {
            return Err(self.send_elsewhere());
        }
        let (front, view) = (&self.call.front, self.call.front.view());
        front.metrics.watches_too_old.inc();
        let response = WatchResponse {
            header: front.header(view.identity, Revision(0)),
            compact_revision: oldest.max(front.compacted(&view)).0,
            ..WatchResponse::default()
        };
        drop(view);
        self.cancel(id, response).await
    }

    pub async fn cancel(&mut self, id: i64, response: WatchResponse) -> Result<(), Status> {
        if self.remove(id) {
            self.progress.reconsider();
            self.writer
                .put(&WatchResponse {
                    watch_id: id,
                    canceled: true,
                    ..response
                })
                .await?;
        }
        Ok(())
    }

    pub fn remove(&mut self, id: i64) -> bool {
        let existed = self.watches.remove(&id).is_some();
        self.call.front.metrics.watches.dec_by(existed.into());
        existed
    }
}
