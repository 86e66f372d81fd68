//! Answers the calls of other caches.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::BoxStream;
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_net::{Connection, Peer, Service, threads};
use tidemark_proto::tidemark::v1::shared::Content;
use tidemark_proto::tidemark::v1::sharing_server::{Sharing, SharingServer};
use tidemark_proto::tidemark::v1::{self as sent, Promises, ShareRequest, Shared, WholeCopy};
use tidemark_replica::NotProvided;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Response, Status};

use super::offers::Admission;
use super::wire::{self, Kind};
use crate::barrier::Holding;
use crate::index::{Event, Snapshot, View};
use crate::upstream::Transfer;
use crate::{Mirror, cuts};

/// What the paths of [`Mirror::sharing_service`] start with.
pub const SHARING_PATH: &str = "/tidemark.v1.Sharing/";
/// A taker leaves a cache that has been silent for four of these.
const HEARTBEAT: Duration = Duration::from_millis(250);
/// How often a stream that has sent all pages looks whether the copy has been published.
const PUBLICATION_CHECK: Duration = Duration::from_millis(50);
/// It has a signature and three keys.
const MAX_REQUEST_BYTES: usize = 64 << 10;

type Answer = Result<Response<BoxStream<'static, tonic::Result<Shared>>>, Status>;

impl Mirror {
    /// Serves the other caches. It admits each call itself, whatever certificate came with it.
    pub fn sharing_service(self: &Arc<Self>) -> impl Service + use<> {
        SharingServer::new(Giver(self.clone())).max_decoding_message_size(MAX_REQUEST_BYTES)
    }
}

struct Giver(Arc<Mirror>);

#[async_trait]
impl Sharing for Giver {
    type FollowStream = BoxStream<'static, tonic::Result<Shared>>;
    type ScanStream = Self::FollowStream;
    type ChangesStream = Self::FollowStream;

    async fn follow(&self, request: Request<ShareRequest>) -> Answer {
        self.answer(Kind::Follow, request)
    }

    async fn scan(&self, request: Request<ShareRequest>) -> Answer {
        self.answer(Kind::Scan, request)
    }

    async fn changes(&self, request: Request<ShareRequest>) -> Answer {
        self.answer(Kind::Changes, request)
    }
}

impl Giver {
    /// Makes the messages on the threads for heavy work, and fills the pauses with heartbeats.
    fn answer(&self, kind: Kind, request: Request<ShareRequest>) -> Answer {
        let peer: &Peer = request.extensions().get().expect("the server adds it");
        let connection = peer.connection.clone();
        let (sender, mut messages) = mpsc::channel(2);
        let call = Call::run(
            self.0.clone(),
            kind,
            request.into_inner(),
            connection.clone(),
            sender,
        );
        let call = AbortOnDropHandle::new(threads::pool().spawn(call));
        let stream = async_stream::try_stream! {
            loop {
                let next = tokio::select! {
                    biased;
                    () = connection.closing() => Err(Status::unavailable("the cache is closing the connection")),
                    next = messages.recv() => match next {
                        Some(content) => Ok(Some(content)),
                        None => break,
                    },
                    () = sleep(HEARTBEAT) => Ok(None),
                };
                yield Shared { content: next? };
            }
            call.await.expect("a call does not panic")?;
        };
        Ok(Response::new(stream.boxed()))
    }
}

/// A call that has been admitted.
struct Call {
    mirror: Arc<Mirror>,
    transfer: Transfer,
    keys: KeyRange,
    revision: Revision,
    known: KnownBases,
    sender: mpsc::Sender<Content>,
}

impl Call {
    async fn run(
        mirror: Arc<Mirror>,
        kind: Kind,
        request: ShareRequest,
        connection: Connection,
        sender: mpsc::Sender<Content>,
    ) -> tonic::Result<()> {
        let upstream = &mirror.upstream;
        // The caller then need not wait for it before it turns to etcd. `/readyz` says as much to anybody.
        if kind == Kind::Follow && !mirror.is_filled() {
            _ = sender.send(Content::Promises(Promises::default())).await;
        }
        let port = (upstream.peer_port())
            .ok_or_else(|| Status::unavailable("the cache shares no data now"))?;
        let (receipt, proven_at) = match upstream.peers.offers.admit(upstream, port, &request).await
        {
            Ok(Admission::Granted { receipt, proven_at }) => (receipt, proven_at),
            Ok(Admission::OfferIsOld) => return Err(offer_is_old()),
            Ok(Admission::Refused) => {
                return Err(Status::permission_denied(
                    "the call is not signed with the key of an offer in etcd",
                ));
            }
            Err(why) => {
                tracing::debug!("cannot admit another cache: {why:#}");
                return Err(Status::unavailable(
                    "the cache cannot check the caller at etcd",
                ));
            }
        };
        connection.move_to(threads::pool());
        let keys = request.keys.as_ref().map(wire::range_of);
        let keys = keys.filter(|it| !it.is_empty() && mirror.keys().covers(it));
        let keys =
            keys.ok_or_else(|| Status::invalid_argument("the cache does not hold these keys"))?;
        if request.revision.min(request.after).min(request.fetch_after) < 0 {
            return Err(Status::invalid_argument("a revision is negative"));
        }
        let writing = (upstream.peers.offers).write_after(upstream, port, request.offer_after);
        let (transfer, written) = futures::join!(mirror.begin_giving(), writing);
        written.map_err(|_| Status::unavailable("the cache cannot write its offer to etcd"))?;
        let call = Self {
            keys,
            transfer: transfer.map_err(status_of)?,
            revision: Revision(request.revision),
            known: request.known_bases.into(),
            mirror,
            sender,
        };
        // A taker writes its offer again only for a refusal that comes before the admission.
        let state = match kind {
            Kind::Scan => Some(call.state_by(proven_at)?),
            Kind::Follow | Kind::Changes => None,
        };
        let sending = async {
            let provenance = call.transfer.provenance().to_bytes().into();
            (call.send(Content::Admission(sent::Admission {
                provenance,
                receipt,
            })))
            .await?;
            match (kind, state) {
                (_, Some(state)) => call.scan(state).await,
                (Kind::Changes, _) => call.changes(request.after, request.fetch_after).await,
                _ => call.follow().await,
            }
        };
        let outcome = sending.await;
        call.transfer.check().and(outcome).map_err(status_of)
    }

    /// Call with what was taken from the history before.
    async fn send(&self, content: Content) -> Result<(), NotProvided> {
        self.transfer.check()?;
        (self.mirror.metrics().sent_to_peers).inc_by(content.encoded_len() as u64);
        self.sender
            .send(content)
            .await
            .map_err(NotProvided::because)
    }

    /// The newest view. It has all changes up to the caller's revision, unless that is of another history.
    fn view(&self) -> Result<Arc<View>, NotProvided> {
        let view = self.mirror.history().view();
        if !self.mirror.has_window() || view.indexes.era != self.transfer.continuity.era {
            return Err(NotProvided::because("it is starting over"));
        } else if view.revision() < self.revision {
            return Err(NotProvided::because(
                "its store has not reached that revision",
            ));
        }
        Ok(view)
    }

    fn whole_view(&self) -> Result<Option<Arc<View>>, NotProvided> {
        let is_whole = matches!(self.mirror.upstream.proof.holding(), Holding::State(_));
        Ok(Some(self.view()?).filter(|it| is_whole && it.has_state))
    }

    /// No events up to this are given, since they may be of a history that the cache has left, or that etcd has lost.
    fn floor_of(&self, view: &View) -> Revision {
        let uncompared = self
            .mirror
            .upstream
            .members
            .recent
            .lock()
            .uncompared_through;
        view.floor.max(self.mirror.first_revision()).max(uncompared)
    }

    async fn follow(&self) -> Result<(), NotProvided> {
        let (mut share, mut sent, mut promised) = (None, 0, None);
        loop {
            if let Some(view) = self.whole_view()? {
                let whole = WholeCopy {
                    cuts: cuts::of_state(&view.head)
                        .map(|it| it.to_vec().into())
                        .collect(),
                    floor: self.floor_of(&view).0,
                };
                return self.send(Content::Whole(whole)).await;
            }
            let latest = self.mirror.upstream.peers.share.lock().upgrade();
            if let Some(latest) = latest
                && share.as_ref().is_none_or(|it| !Arc::ptr_eq(it, &latest))
            {
                // The taker answers only for the time since its own copy began.
                if (latest.roll_call.may_have_lost_writes(&self.mirror.upstream)).await {
                    return Err(NotProvided::because("its pages may hold lost writes"));
                }
                (share, sent) = (Some(latest), 0);
            }
            let Some(share) =
                (share.as_ref()).filter(|it| it.continuity == self.transfer.continuity)
            else {
                return Err(NotProvided::because("it has not begun its copy"));
            };
            let mut changes = share.attempt.ledger.subscribe();
            let (promises, page) = share.after(sent);
            if promised.as_ref() != Some(&promises) {
                let keys = promised
                    .insert(promises)
                    .iter()
                    .map(wire::span_of)
                    .collect();
                self.send(Content::Promises(Promises { keys })).await?;
            }
            let Some(page) = page else {
                _ = timeout(PUBLICATION_CHECK, changes.changed()).await;
                continue;
            };
            let blocks = page.blocks(&*self.view()?, self.revision, self.known).await;
            for block in blocks.map_err(NotProvided::because)? {
                self.send(Content::Piece(block)).await?;
            }
            sent += 1;
        }
    }

    /// The newest state that holds nothing from after `proven_at`.
    fn state_by(&self, proven_at: Revision) -> tonic::Result<Snapshot> {
        let view = self.whole_view().map_err(status_of)?;
        let view = view.ok_or_else(|| status_of(NotProvided::because("it has no copy")))?;
        if view.revision() <= proven_at {
            return Ok(view.head.clone());
        } else if proven_at < self.floor_of(&view) {
            return Err(offer_is_old());
        }
        view.snapshot_at(proven_at).or(Err(offer_is_old()))
    }

    async fn scan(&self, state: Snapshot) -> Result<(), NotProvided> {
        for piece in wire::pieces(
            &self.keys,
            state.revision,
            state.range(&self.keys),
            self.known,
            None,
        ) {
            self.send(Content::Piece(piece)).await?;
            threads::end_step().await;
        }
        Ok(())
    }

    async fn changes(&self, after: i64, fetch_after: i64) -> Result<(), NotProvided> {
        let (mirror, after) = (&self.mirror, Revision(after).min(self.revision));
        if fetch_after > 0 {
            let floor = || mirror.history().view().floor;
            let reporting = async {
                while let Some(reached) = Some(floor()).filter(|it| *it > after) {
                    self.send(Content::Floor(reached.0)).await?;
                    mirror.history().wait_until(|it| it.floor < reached).await;
                }
                Ok(())
            };
            tokio::select! {
                biased;
                reported = reporting => reported?,
                () = mirror.reach.extend_to(Revision(fetch_after), floor) => {}
            }
        }
        let view = self.view()?;
        let floor = self.floor_of(&view);
        self.send(Content::Floor(floor.0)).await?;
        if floor > after {
            return Ok(());
        }
        let events = view.events(after, self.revision);
        let events = Vec::from_iter(
            events
                .filter(|it| self.keys.contains(&it.record.key))
                .cloned(),
        );
        drop(view);
        let mut rest = events.iter().peekable();
        while rest.peek().is_some() {
            let block = wire::next_block(&mut rest, Event::versions, self.known, None);
            self.send(Content::Events(block)).await?;
            threads::end_step().await;
        }
        Ok(())
    }
}

fn offer_is_old() -> Status {
    Status::failed_precondition("the caller's offer in etcd has to be written again")
}

fn status_of(why: NotProvided) -> Status {
    match why {
        NotProvided::Interrupted => Status::aborted(why.to_string()),
        _ => Status::unavailable(why.to_string()),
    }
}
