//! The Watch service: many watches on one stream, served by one task.
//!
//! A watch is a position in the history's window and holds no queue. Each has its own waker, so a
//! wake costs only the watches that have something to send.

mod create;
mod ending;
mod events;
mod notify;
mod old_start;
mod progress;
mod ready;
mod relay;
mod sharing;
mod source;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_history::Indexes;
use tidemark_kv::Error;
use tidemark_kv::validate::MAX_KEY_BYTES;
use tidemark_net::{not_serving, threads};
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{WatchRequest, WatchResponse};
use tokio::time::{Instant, MissedTickBehavior};
use tonic::Status;

use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::{self, Reply, RequestReader};
use events::CHUNK_BYTES;
pub use old_start::OldStarts;
use progress::Progress;
pub use sharing::Groups;
use stream::WatchStream;

const MAX_REQUEST_BYTES: usize = 3 * MAX_KEY_BYTES;
/// Requests handled before the watches get their turns again.
const REQUESTS_PER_ROUND: usize = 256;
/// This is far shorter than a cache's window, so a quiet watcher always holds a revision that it
/// can resume from.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
pub async fn watch<B: Backend>(
    mut call: Call<B>,
    groups: Arc<Groups<<B::Indexes as Indexes>::Note>>,
    old_starts: Arc<OldStarts<B>>,
) -> Reply {
    let arrived = Instant::now();
    call.front.backend.ready_to_watch().await?;
    let requests = call.requests();
    let (mut writer, mut response) = call.begin_response(CHUNK_BYTES);
    // A cache reads each watch that it has passed on only in its turn among its client's others. It
    // bounds their number, and ends them all if that client stalls.
    if call.peer.caller.acts_for().is_some() {
        writer = writer.allowing_pauses();
    }
    let (mut apart, mut seat) = (None, None);
    if call.accepts_zstd {
        grpc::announce_zstd(&mut response);
        // Not the pool, where its events would wait behind the copies of other caches.
        apart = Some(call.leave_write_path(|| {
            let threads;
            (threads, seat) = threads::for_feed();
            threads
        }));
    }
    let mut stream = WatchStream {
        secrets: call.secrets_guard(),
        call,
        arrived,
        writer,
        watches: BTreeMap::new(),
        next_id: 0,
        ready: Default::default(),
        progress: Progress::default(),
        groups,
        old_starts,
        relay_channel: None,
        relays_refused_until: None,
    };
    let serving = async move {
        let _seat = seat;
        let Err(status) = stream.serve(requests).await;
        while let Some(&id) = stream.watches.keys().next() {
            stream.remove(id);
        }
        stream.writer.finish(Err(status)).await;
    };
    match apart {
        Some(threads) => threads::spawn_on(&threads, serving),
        None => tokio::spawn(threads::overflow::when_overloaded(serving)),
    };
    Ok(response)
}

impl<B: Backend> WatchStream<B> {
    /// Runs until the stream must end, which is always between two messages unless the client is
    /// no longer reading.
    async fn serve(
        &mut self,
        mut requests: RequestReader,
    ) -> Result<std::convert::Infallible, Status> {
        let (interruption, backend) =
            (self.call.end_of_watching(), self.call.front.backend.clone());
        let evacuated = backend.evacuated_since(self.arrived);
        // These wait on locks that all streams share. In this set they are polled only when they
        // have been woken, and not twice for every event.
        let mut ending = FuturesUnordered::from_iter([async {
            tokio::select! {
                biased;
                status = interruption => Some(status),
                () = evacuated => None,
            }
        }]);
        let mut ticks =
            tokio::time::interval_at(Instant::now() + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // A client may finish sending and keep listening.
        let mut sending = true;
        loop {
            tokio::select! {
                biased;
                status = ending.select_next_some() => {
                    let status = status.unwrap_or_else(|| self.send_elsewhere());
                    if Error::Stopped.is(&status) && self.call.peer.caller.acts_for().is_some() {
                        self.send_last_progress().await?;
                    }
                    return Err(status);
                },
                status = self.writer.abandoned() => return Err(status),
                must_begin_again = self.progress.awaited() => if must_begin_again {
                    self.request_progress();
                },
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
            self.writer.flush().await?;
            tokio::task::consume_budget().await;
        }
    }

    async fn pass_barrier(&mut self) -> Result<(), Status> {
        match self.call.front.backend.barrier_for_watches().await {
            // etcd's Go client would give up all its watches, though it has not asked for a leader.
            Err(why) if Error::NoLeader.is(&why) && !self.call.route.needs_leader => {
                Err(not_serving("it has no leader"))
            }
            outcome => outcome,
        }
    }

    /// The same at a member, where a stream outlasts the lack of a leader unless it has asked for one.
    async fn await_barrier(&mut self) -> Result<(), Status> {
        const RETRY_PAUSE: Duration = Duration::from_millis(250);
        let (backend, needs_leader) = (&self.call.front.backend, self.call.route.needs_leader);
        let is_leaderless = |why: &Status| Error::NoLeader.is(why) || Error::Timeout.is(why);
        let trying = async {
            loop {
                match backend.barrier_for_watches().await {
                    Err(why) if is_leaderless(&why) && !needs_leader => {
                        tokio::time::sleep(RETRY_PAUSE).await
                    }
                    outcome => return outcome,
                }
            }
        };
        tokio::select! {
            biased;
            outcome = self.writer.unless_abandoned(trying) => outcome?,
            status = self.call.end_of_watching() => Err(status),
        }
    }

    async fn handle(&mut self, requests: Vec<WatchRequest>) -> Result<(), Status> {
        // All of these have arrived, so one barrier serves them all.
        let mut passed_barrier = false;
        for request in requests {
            match request.request_union {
                Some(RequestUnion::CreateRequest(request)) => {
                    if !passed_barrier && self.needs_barrier(&request) {
                        match request.start_revision == 0 && !self.call.front.is_cache() {
                            true => self.await_barrier().await?,
                            false => self.pass_barrier().await?,
                        }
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
}

fn with_those_waiting(
    first: WatchRequest,
    requests: &mut RequestReader,
) -> Result<Vec<WatchRequest>, Status> {
    let waiting =
        std::iter::from_fn(|| requests.next(MAX_REQUEST_BYTES).now_or_never()?.transpose());
    [Ok(first)]
        .into_iter()
        .chain(waiting)
        .take(REQUESTS_PER_ROUND)
        .collect()
}
