//! The watches of one stream, and how each is sent its events.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use futures::FutureExt;
use tidemark_history::{HistoryId, Indexes, KnownBases, Revision};
use tidemark_kv::Error;
use tidemark_net::Permit;
use tidemark_proto::etcdserverpb::WatchResponse;
use tokio::sync::SetOnce;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep_until};
use tonic::Status;

use super::ending::Ending;
use super::events::{self, BUSY_BYTES, CHUNK_BYTES};
use super::old_start::OldStarts;
use super::progress::Progress;
use super::ready::ReadyQueue;
use super::relay::RelayChannel;
use super::sharing::{Batch, Group, Groups, Next};
use super::source::{SEARCH_STEP, Source};
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::ResponseWriter;
use crate::rights::SecretsGuard;

/// The id of a response that is about the whole stream, or about no watch.
pub const NO_WATCH: i64 = -1;
const NO_LIMIT: Revision = Revision(i64::MAX);

pub struct WatchStream<B: Backend> {
    pub call: Call<B>,
    pub secrets: SecretsGuard<B>,
    pub arrived: Instant,
    pub writer: ResponseWriter,
    pub watches: BTreeMap<i64, Watch<B::Indexes>>,
    /// Where the search for a free automatic id starts.
    pub next_id: i64,
    pub ready: Arc<ReadyQueue>,
    pub progress: Progress,
    pub groups: Arc<Groups<<B::Indexes as Indexes>::Note>>,
    pub old_starts: Arc<OldStarts<B>>,
    /// Carries this stream's next watches on keys that a cache does not hold.
    pub relay_channel: Option<RelayChannel>,
    /// After upstream has left one such watch unanswered, more would keep the others waiting.
    pub relays_refused_until: Option<Instant>,
}

pub struct Watch<I: Indexes> {
    pub source: Source<I>,
    /// The history that the watch began in.
    pub identity: HistoryId,
    /// Puts the watch in the ready queue.
    pub waker: Waker,
    /// The watches that send the same bytes, if its client accepts them compressed.
    pub group: Option<Arc<Group>>,
    pub fragment: bool,
    pub periodic_progress: bool,
    /// Whether values may be sent as they are held, which a cache asks for.
    /// The bases that its caller knows, if that takes values in their portable form.
    pub portable_for: Option<KnownBases>,
    /// No event has been sent since the last periodic tick.
    pub quiet: bool,
    /// The revision of the last event or notification that the client was sent. Every later event
    /// is above it, and no later notification is below it.
    pub announced: Revision,
    pub _memory: Permit,
}

impl<I: Indexes> Watch<I> {
    /// Its group, if it has others in it and the watch can take part now.
    fn sharing_group(&self) -> Option<&Arc<Group>> {
        self.group
            .as_ref()
            .filter(|group| group.has_company() && !self.source.is_reaching_back())
    }

    /// Checks the order of events that are about to be sent. Sending them out of order would make
    /// a client that resumes skip or repeat some.
    fn announce_events(&mut self, first: Revision, last: Revision) {
        let (announced, position) = (self.announced, self.source.position());
        assert!(
            announced < first && first <= last && last <= position,
            "events {first}..={last} follow {announced}, at position {position}"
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
        let rest = self.deliver(id, None).await?;
        match (self.watches.get(&id), rest) {
            (Some(watch), Some(until)) => {
                let waker = watch.waker.clone();
                tokio::spawn(sleep_until(until).map(|()| waker.wake()));
            }
            (Some(watch), None) => watch.source.wake_when_ready(&watch.waker),
            (None, _) => {}
        }
        Ok(())
    }

    /// Sends one batch of a watch's events, none beyond `limit`, or the response that ends the watch.
    /// If the watch should rest instead, which it does only without a limit, it returns until when.
    pub async fn deliver(
        &mut self,
        id: i64,
        limit: Option<Revision>,
    ) -> Result<Option<Instant>, Status> {
        let Some(watch) = self.watches.get(&id) else {
            return Ok(None);
        };
        let awaited = (watch.source.is_reaching_back()).then(|| watch.source.position());
        let sent = match watch.sharing_group() {
            None => self.read_and_send(id, limit.unwrap_or(NO_LIMIT)).await,
            Some(group) => match group.next(watch.source.position(), limit) {
                Next::Send(batch) => self.send_shared(id, &batch).await,
                Next::ReadThrough(end) => self.read_and_send(id, end).await,
                Next::RestUntil(until) => return Ok(Some(until)),
            },
        };
        match sent {
            Ok(()) => {}
            // The store may still have its events. If the client resumes here, that watch waits for them.
            Err(Ending::TooOld(_)) if self.call.front.view().awaits_replacement => {
                return Err(Error::Unhealthy.into());
            }
            // Upstream has not refused those events, so the client should ask again.
            Err(Ending::TooOld(_))
                if awaited.is_some_and(|it| self.call.front.backend.has_failed_to_fetch(it)) =>
            {
                return Err(Error::Unhealthy.into());
            }
            Err(Ending::TooOld(mut oldest)) => {
                // A cache may still be able to fetch much of what its window lacks.
                let (source, reach) = (&self.watches[&id].source, self.call.front.backend.reach());
                if !source.is_relay() && source.position() < reach {
                    oldest = oldest.min(reach + 1);
                }
                self.cancel_as_too_old(id, oldest).await?;
            }
            Err(Ending::Stream(status)) => Box::pin(self.reopen_if_sent_away(id, status)).await?,
        }
        tokio::task::consume_budget().await;
        Ok(None)
    }

    async fn read_and_send(&mut self, id: i64, limit: Revision) -> Result<(), Ending> {
        let watch = self.watches.get_mut(&id).expect("the caller found it");
        let before = watch.source.position();
        let mut changes = watch.source.read(limit, &watch.waker)?;
        let through = watch.source.position();
        if through >= before + SEARCH_STEP {
            tokio::task::yield_now().await;
        }
        let (Some(first), Some(last)) = (changes.first(), changes.last()) else {
            return Ok(());
        };
        let (first, last, front) = (first.revision(), last.revision(), &self.call.front);
        assert!(
            last <= limit,
            "an event at {last} was read with the limit {limit}"
        );
        self.secrets.check_held().await.map_err(Ending::Stream)?;
        let mut response = WatchResponse {
            header: front.header(watch.identity, through),
            watch_id: id,
            ..WatchResponse::default()
        };
        let portable_for = watch.portable_for;
        let prepare = |response: &mut _, changes: &mut [_]| {
            if let Some(known) = portable_for {
                events::make_portable(response, changes, known);
            }
        };
        if let Some(group) = watch.sharing_group()
            && let Some(length) = events::whole_length(&response, &changes)
        {
            let batch = Batch {
                first,
                last,
                through,
                events: changes.len(),
                message: SetOnce::new(),
            };
            let batch = group.offer(before, batch, || {
                // A batch that is not full took every event that there was.
                if (BUSY_BYTES..CHUNK_BYTES).contains(&length) {
                    group.rest();
                }
                front.metrics.shared_batches.inc();
                prepare(&mut response, &mut changes);
                events::frame_for_many(&response, &changes)
            });
            drop(changes);
            return self.send_shared(id, &batch).await;
        }
        watch.announce_events(first, last);
        front.metrics.watch_events.inc_by(changes.len() as u64);
        let (fragment, may_compress) = (watch.fragment, self.call.accepts_zstd);
        prepare(&mut response, &mut changes);
        let sending = events::send(&mut self.writer, response, &changes, fragment, may_compress);
        sending.await.map_err(Ending::Stream)
    }

    async fn send_shared(&mut self, id: i64, batch: &Batch) -> Result<(), Ending> {
        self.secrets.check_held().await.map_err(Ending::Stream)?;
        let watch = self.watches.get_mut(&id).expect("the caller found it");
        if watch.source.position() < batch.through {
            watch.source.skip_through(batch.through)?;
        }
        watch.announce_events(batch.first, batch.last);
        self.call
            .front
            .metrics
            .watch_events
            .inc_by(batch.events as u64);
        let message = batch.message.wait().await;
        (self.writer.send(message.clone()).await).map_err(Ending::Stream)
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
