//! The gRPC service that members call on each other.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use prost::Message;
use tidemark_proto::OLDEST_PROTOCOL;
use tokio::sync::mpsc;
use tonic::{Request, Response, Status};

use crate::parts::{self, PART_BYTES};
use crate::wire::peer_server::{Peer, PeerServer};
use crate::wire::{
    Change, ChangeOutcome, DescribeRequest, Description, Frame, Part, SnapshotPiece,
    SnapshotRequest, Subscription, frame, snapshot_piece,
};
use crate::{Node, Order, Phase, node};

/// Frames that may wait for one peer; more are dropped, as a network would. Their bytes are
/// bounded by Raft's window of appends and by the room for proposals.
const OUTBOX_FRAMES: usize = 8_192;
const SNAPSHOT_PIECES: usize = 4;

/// The service to mount on a store's endpoint.
pub type PeerService<R> = PeerServer<PeerHandler<R>>;

/// The implementation behind [`PeerService`].
pub struct PeerHandler<R>(pub(crate) Node<R>);

impl<R: Send + 'static> PeerHandler<R> {
    fn admit<T>(&self, request: Request<T>) -> Result<T, Status> {
        let peer = request.extensions().get::<tidemark_net::Peer>();
        if !peer.is_some_and(|peer| peer.caller.is_member()) {
            return Err(Status::permission_denied(
                "only members of the store may call this",
            ));
        }
        match &self.0.shared.status.borrow().phase {
            phase @ (Phase::Loading | Phase::Stopped) => {
                Err(Status::unavailable(phase.to_string()))
            }
            _ => Ok(request.into_inner()),
        }
    }

    fn stream<T: Send + 'static>(
        &self,
        capacity: usize,
        request: impl FnOnce(mpsc::Sender<T>) -> node::Request<R>,
    ) -> Result<BoxStream<'static, T>, Status> {
        let (sender, mut receiver) = mpsc::channel(capacity);
        self.0
            .send(request(sender))
            .map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(futures::stream::poll_fn(move |context| receiver.poll_recv(context)).boxed())
    }
}

fn check_release(protocol: u32) -> Result<(), Status> {
    match protocol {
        ..OLDEST_PROTOCOL => Err(Status::failed_precondition(
            "it refuses members of releases before 0.7.0; restart this one with 0.7.0 or later",
        )),
        _ => Ok(()),
    }
}

type Stream<T> = BoxStream<'static, Result<T, Status>>;

/// Sends each message as it is, unless `large` gives bytes to send in parts in its place.
fn in_parts<T: Send + 'static>(
    messages: BoxStream<'static, T>,
    large: impl Fn(&T) -> Option<Bytes> + Send + 'static,
    wrap: fn(Part) -> T,
) -> Response<Stream<T>> {
    let messages = messages.flat_map(move |message| {
        let bytes = large(&message);
        let whole = bytes.is_none().then_some(message);
        futures::stream::iter(
            parts::split(bytes.unwrap_or_default())
                .map(wrap)
                .chain(whole),
        )
    });
    Response::new(messages.map(Ok).boxed())
}

#[tonic::async_trait]
impl<R: Send + 'static> Peer for PeerHandler<R> {
    type SubscribeStream = Stream<Frame>;
    type FetchSnapshotStream = Stream<SnapshotPiece>;

    async fn describe(
        &self,
        request: Request<DescribeRequest>,
    ) -> Result<Response<Description>, Status> {
        let shared = &self.0.shared;
        // Read before the phase, which has changed by the time that this is cleared.
        let is_overruling = shared.is_overruling.load(Ordering::SeqCst);
        self.admit(request)?;
        Ok(Response::new(Description {
            name: shared.config.name.clone(),
            founders: shared.config.members.keys().cloned().collect(),
            membership: shared.membership.lock().clone(),
            report: shared.report.lock().clone(),
            is_overruling,
            may_found: shared.has_order(Order::Found),
        }))
    }

    async fn subscribe(
        &self,
        request: Request<Subscription>,
    ) -> Result<Response<Stream<Frame>>, Status> {
        let subscription = self.admit(request)?;
        check_release(subscription.protocol)?;
        let frames = self.stream(OUTBOX_FRAMES, |sender| {
            node::Request::Subscribe(subscription, sender)
        })?;
        Ok(in_parts(
            frames,
            |frame| {
                let is_large = frame.encoded_len() > PART_BYTES;
                is_large.then(|| frame.encode_to_vec().into())
            },
            |part| Frame {
                body: Some(frame::Body::Part(part)),
            },
        ))
    }

    async fn fetch_snapshot(
        &self,
        request: Request<SnapshotRequest>,
    ) -> Result<Response<Stream<SnapshotPiece>>, Status> {
        let protocol = self.admit(request)?.protocol;
        check_release(protocol)?;
        let pieces = self.stream(SNAPSHOT_PIECES, |sender| {
            node::Request::SendSnapshot(protocol, sender)
        })?;
        Ok(in_parts(
            pieces,
            |piece| match &piece.body {
                Some(snapshot_piece::Body::Chunk(chunk)) if chunk.len() > PART_BYTES => {
                    Some(chunk.clone())
                }
                _ => None,
            },
            |part| SnapshotPiece {
                body: Some(snapshot_piece::Body::Part(part)),
            },
        ))
    }

    async fn change_members(
        &self,
        request: Request<Change>,
    ) -> Result<Response<ChangeOutcome>, Status> {
        let body = self
            .admit(request)?
            .body
            .ok_or_else(|| Status::invalid_argument("unknown change"))?;
        Ok(Response::new(self.0.change_here(body).await.into()))
    }
}
