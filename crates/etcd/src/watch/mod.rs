//! The Watch service: many watches on one stream, served by one task.
//!
//! A watch is a position in the history's window and holds no queue. Each has its own waker, so a
//! wake costs only the watches that have something to send.

mod create;
mod events;
mod progress;
mod ready;
mod relay;
mod source;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use futures::FutureExt;
use tidemark_history::{HistoryId, Indexes, Revision};
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{WatchRequest, WatchResponse};
use tokio::task::unconstrained;
use tokio::time::{Instant, MissedTickBehavior};
use tonic::Status;
use tonic::transport::Channel;

use crate::budget::Claim;
use crate::call::Call;
use crate::grpc::{self, Inlet, Outlet, Reply};
use crate::validate::MAX_KEY_BYTES;
use crate::{Backend, Error};
use progress::Progress;
use ready::ReadyQueue;
use source::{Ending, SEARCH_STEP, Source};

/// One watch's turn, and the piece in which the stream leaves. A stalled stream holds five of
/// these, or their like in whole revisions.
const CHUNK_BYTES: usize = 64 << 10;
const MAX_REQUEST_BYTES: usize = 3 * MAX_KEY_BYTES;
/// Requests handled before the watches get their turns again.
const REQUESTS_PER_ROUND: usize = 256;
/// Far below a cache's window, so that a quiet watcher can always resume.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The id of a response that is about the whole stream, or about no watch.
const NO_WATCH: i64 = -1;
const NO_LIMIT: Revision = Revision(i64::MAX);

pub async fn watch<B: Backend>(mut call: Call<B>) -> Reply {
    let arrived = Instant::now();
    call.front.backend.ready().await?;
    let requests = call.requests();
    let (outlet, mut response) = call.outlet(CHUNK_BYTES);
    if call.accepts_zstd {
        grpc::announce_zstd(&mut response);
    }
    let mut stream = WatchStream {
        call,
        arrived,
        outlet,
        watches: BTreeMap::new(),
        next_id: 0,
        ready: Arc::default(),
        progress: Progress::default(),
        relay_channel: None,
    };
    tokio::spawn(async move {
        let Err(status) = stream.serve(requests).await;
        while let Some(&id) = stream.watches.keys().next() {
            stream.remove(id);
        }
        stream.outlet.finish(Err(status)).await;
    });
    Ok(response)
}

struct WatchStream<B: Backend> {
    call: Call<B>,
    arrived: Instant,
    outlet: Outlet,
    watches: BTreeMap<i64, Watch<B::Indexes>>,
    /// Where the search for a free automatic id starts.
    next_id: i64,
    ready: Arc<ReadyQueue>,
    progress: Progress,
    /// Carries this stream's watches on keys that a cache does not hold.
    relay_channel: Option<Channel>,
}

struct Watch<I: Indexes> {
    source: Source<I>,
    /// The history that the watch began in.
    identity: HistoryId,
    /// Puts the watch in the ready queue.
    waker: Waker,
    fragment: bool,
    periodic_progress: bool,
    /// No event has been sent since the last periodic tick.
    quiet: bool,
    _memory: Claim,
}

impl<B: Backend> WatchStream<B> {
    /// Runs until the stream must end, which is always between two messages unless the client is
    /// no longer reading.
    async fn serve(&mut self, mut requests: Inlet) -> Result<std::convert::Infallible, Status> {
        let mut interruption = pin!(self.call.interruption());
        let backend = self.call.front.backend.clone();
        let mut evacuated = backend.evacuated_since(self.arrived);
        let mut ticks =
            tokio::time::interval_at(Instant::now() + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // A client may finish sending and keep listening.
        let mut sending = true;
        loop {
            tokio::select! {
                biased;
                status = &mut interruption => return Err(status),
                () = &mut evacuated => return Err(self.send_elsewhere()),
                status = self.outlet.abandoned() => return Err(status),
                () = self.progress.awaited() => {}
                _ = ticks.tick() => self.send_periodic_progress().await?,
                first = requests.next(MAX_REQUEST_BYTES), if sending => match first? {
                    Some(first) => self.handle(with_those_waiting(first, &mut requests)?).await?,
                    None => sending = false,
                },
                () = self.ready.not_empty() => {}
            }
            for id in self.ready.take() {
                self.take_turn(id).await?;
            }
            self.answer_progress_request().await?;
            self.outlet.flush().await?;
            tokio::task::consume_budget().await;
        }
    }

    /// An ending that clients resume after, on a new connection.
    fn send_elsewhere(&self) -> Status {
        self.call.peer.connection.close_gracefully();
        Error::Unhealthy.into()
    }

    async fn handle(&mut self, requests: Vec<WatchRequest>) -> Result<(), Status> {
        // All of these have arrived, so one barrier serves them all.
        let mut passed_barrier = false;
        for request in requests {
            match request.request_union {
                Some(RequestUnion::CreateRequest(request)) => {
                    if !passed_barrier && self.needs_barrier(&request) {
                        self.call.front.backend.barrier().await?;
                        passed_barrier = true;
                    }
                    self.create(request).await?;
                }
                Some(RequestUnion::CancelRequest(request)) => {
                    let view = self.call.front.view();
                    let header = self.call.front.header(view.identity, view.revision());
                    drop(view);
                    self.cancel(
                        request.watch_id,
                        WatchResponse {
                            header,
                            ..WatchResponse::default()
                        },
                    )
                    .await?;
                }
                Some(RequestUnion::ProgressRequest(_)) => self.request_progress(),
                None => {
                    return Err(Status::invalid_argument(
                        "tidemark: unknown kind of watch request",
                    ));
                }
            }
        }
        Ok(())
    }

    /// Sends a watch's next batch, and queues it again if it has more.
    async fn take_turn(&mut self, id: i64) -> Result<(), Status> {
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
    async fn deliver(&mut self, id: i64, limit: Revision) -> Result<(), Status> {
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
        watch.quiet = false;
        front.metrics.watch_events.inc_by(changes.len() as u64);
        let header = front.header(watch.identity, watch.source.position());
        let response = WatchResponse {
            header,
            watch_id: id,
            ..WatchResponse::default()
        };
        let (fragment, may_compress) = (watch.fragment, self.call.accepts_zstd);
        events::send(&mut self.outlet, response, &changes, fragment, may_compress).await
    }

    /// `oldest` is the first revision that a watch could still start from.
    async fn cancel_as_too_old(&mut self, id: i64, oldest: Revision) -> Result<(), Status> {
        // A refill may have begun, and taken the window, while this round waited for a barrier or
        // for the client.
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

    async fn cancel(&mut self, id: i64, response: WatchResponse) -> Result<(), Status> {
        if self.remove(id) {
            self.progress.reconsider();
            self.outlet
                .put(&WatchResponse {
                    watch_id: id,
                    canceled: true,
                    ..response
                })
                .await?;
        }
        Ok(())
    }

    fn remove(&mut self, id: i64) -> bool {
        let existed = self.watches.remove(&id).is_some();
        self.call.front.metrics.watches.dec_by(existed.into());
        existed
    }
}

fn with_those_waiting(
    first: WatchRequest,
    requests: &mut Inlet,
) -> Result<Vec<WatchRequest>, Status> {
    let waiting =
        std::iter::from_fn(|| requests.next(MAX_REQUEST_BYTES).now_or_never()?.transpose());
    [Ok(first)]
        .into_iter()
        .chain(waiting)
        .take(REQUESTS_PER_ROUND)
        .collect()
}
