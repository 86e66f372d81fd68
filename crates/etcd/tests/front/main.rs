//! The front end over a scripted backend and a paused clock, for what takes minutes or needs an
//! exact order of events.

mod no_records;
mod outcomes;
mod reads;
mod slices;
mod watches;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::task::Poll;
use std::time::Duration;

use async_trait::async_trait;
use axum::Router;
use axum::body::Body;
use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use prost::Message;
use tidemark_etcd::{Authority, Backend, Error, Responder, Upstream};
use tidemark_history::{History, HistoryId, Reader, Record, Revision, Snapshot};
use tidemark_kv::StoreKind;
use tidemark_net::{Caller, Peer, Role};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::*;
use tidemark_replica::{Validity, Verdict};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::{Code, Status, Streaming};
use tower::ServiceExt;
use tower::util::BoxCloneService;

/// A cache of every key, which reaches back when the test lets it.
struct Scripted {
    history: Reader,
    /// What a barrier waits for.
    store_revision: AtomicI64,
    era: AtomicU64,
    /// etcd replaces its history under the same identity.
    follows_etcd: AtomicBool,
    validity: Mutex<Validity>,
    evacuated: CancellationToken,
    reached_back: CancellationToken,
    /// Ends a reach-back at its next poll, without a wake.
    reached_back_silently: AtomicBool,
}

#[async_trait]
impl Backend for Scripted {
    type Indexes = ();
    fn history(&self) -> &Reader {
        &self.history
    }
    fn responder(&self) -> Responder {
        Responder::default()
    }
    fn is_serving(&self) -> bool {
        true
    }
    async fn ready(&self) -> Result<(), Status> {
        Ok(())
    }
    async fn barrier(&self) -> Result<(), Status> {
        let probed = Revision(self.store_revision.load(SeqCst));
        self.history
            .wait_until(|view| view.revision() >= probed)
            .await;
        Ok(())
    }
    fn has_leader(&self) -> watch::Receiver<bool> {
        watch::channel(true).1
    }
    async fn reach_back(&self, _: Revision) {
        let silently = std::future::poll_fn(|_| match self.reached_back_silently.load(SeqCst) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        });
        self.reached_back.run_until_cancelled(silently).await;
    }
    async fn evacuated_since(&self, _: Instant) {
        self.evacuated.cancelled().await;
    }
    fn store_kind(&self) -> StoreKind {
        match self.follows_etcd.load(SeqCst) {
            true => StoreKind::Etcd,
            false => StoreKind::Tidemark,
        }
    }
    fn validity(&self) -> Validity {
        *self.validity.lock()
    }
    fn era(&self) -> u64 {
        self.era.load(SeqCst)
    }
    fn authority(&self) -> Authority {
        Authority::Upstream(Arc::new(NeverAsked))
    }
}

struct NeverAsked;

#[async_trait]
impl Upstream for NeverAsked {
    fn store_kind(&self) -> StoreKind {
        StoreKind::Tidemark
    }
    fn target(&self, lane: tidemark_etcd::Lane<'_>) -> Option<tidemark_etcd::Target> {
        Some(match lane {
            tidemark_etcd::Lane::Shared => no_records::channel().into(),
            _ => panic!("a read fell through"),
        })
    }
    async fn find_another(&self) {}
}

type Connection =
    BoxCloneService<http::Request<tonic::body::Body>, http::Response<Body>, Infallible>;

struct Server {
    history: History,
    backend: Arc<Scripted>,
    routes: Router,
}

fn empty_history(identity: u64, revision: i64) -> History {
    History::new(
        HistoryId(identity),
        Snapshot::from_sorted(Revision(revision), []),
        (),
    )
}

fn record(key: &str, value_bytes: usize, revision: i64) -> Arc<Record> {
    Arc::new(Record {
        value: vec![0; value_bytes][..].into(),
        create_revision: Revision(revision),
        version: 1,
        ..Record::tombstone(key.as_bytes().into(), Revision(revision))
    })
}

impl Server {
    fn at(revision: i64) -> Self {
        let history = empty_history(1, revision);
        let backend = Arc::new(Scripted {
            history: history.reader(),
            store_revision: AtomicI64::default(),
            era: 1.into(),
            follows_etcd: AtomicBool::default(),
            validity: Mutex::default(),
            evacuated: CancellationToken::new(),
            reached_back: CancellationToken::new(),
            reached_back_silently: AtomicBool::default(),
        });
        let routes = tidemark_etcd::routes(
            backend.clone(),
            &mut Registry::default(),
            CancellationToken::new(),
        );
        Self {
            history,
            backend,
            routes,
        }
    }

    fn put(&mut self, key: &str, value_bytes: usize) -> Arc<Record> {
        let record = record(key, value_bytes, self.history.draft().revision().0 + 1);
        self.history.change(record.clone());
        self.history.publish();
        record
    }

    fn connect(&self, name: &str) -> Connection {
        self.connect_as(Peer::detached(Caller::new(name, [Role::Admin])))
    }

    fn connect_as(&self, peer: Peer) -> Connection {
        BoxCloneService::new(self.routes.clone().into_service().map_request(
            move |mut request: http::Request<_>| {
                request.extensions_mut().insert(peer.clone());
                request
            },
        ))
    }

    /// One stream, with a watch on every key from each of `starts`.
    async fn watch(
        &self,
        starts: &[i64],
    ) -> (UnboundedSender<RequestUnion>, Streaming<WatchResponse>) {
        let (requests, sent) = unbounded();
        let sent = sent.map(|request| WatchRequest {
            request_union: Some(request),
        });
        let mut responses = WatchClient::new(self.connect("watcher"))
            .watch(sent)
            .await
            .unwrap()
            .into_inner();
        for &start_revision in starts {
            let request = RequestUnion::CreateRequest(every_key_from(start_revision));
            requests.unbounded_send(request).unwrap();
            assert!(next(&mut responses).await.created);
        }
        (requests, responses)
    }
}

async fn next(responses: &mut Streaming<WatchResponse>) -> WatchResponse {
    timeout(Duration::from_secs(60), responses.message())
        .await
        .unwrap()
        .unwrap()
        .unwrap()
}

fn every_key_from(start_revision: i64) -> WatchCreateRequest {
    WatchCreateRequest {
        range_end: vec![0].into(),
        start_revision,
        ..Default::default()
    }
}

fn framed(method: &str, request: &impl Message) -> http::Request<tonic::body::Body> {
    let message = request.encode_to_vec();
    let framed = [&[0, 0, 0, 0, message.len() as u8], &message[..]].concat();
    call_of(method)
        .body(tonic::body::Body::new(Body::from(framed)))
        .unwrap()
}

fn call_of(method: &str) -> http::request::Builder {
    http::Request::post(format!("/etcdserverpb.{method}"))
        .version(http::Version::HTTP_2)
        .header("content-type", "application/grpc")
}

fn everything() -> RangeRequest {
    RangeRequest {
        key: vec![0].into(),
        range_end: vec![0].into(),
        ..Default::default()
    }
}
