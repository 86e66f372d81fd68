//! The front end over a scripted backend and a paused clock, for what takes minutes or needs an
//! exact order of events.

mod slices;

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
use prometheus_client::registry::Registry;
use prost::Message;
use tidemark_etcd::{Authority, Backend, Error, Responder, Upstream};
use tidemark_history::{History, HistoryId, Reader, Record, Revision, Snapshot};
use tidemark_net::{Caller, Peer, Role};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::*;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};
use tower::ServiceExt;
use tower::util::BoxCloneService;

/// A cache of every key, which reaches back when the test lets it.
struct Scripted {
    history: Reader,
    /// What a barrier waits for.
    store_revision: AtomicI64,
    era: AtomicU64,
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
    fn channel(&self) -> Channel {
        panic!("a read fell through")
    }
    fn dedicated_channel(&self) -> Channel {
        self.channel()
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
    let request = http::Request::post(format!("/etcdserverpb.{method}"));
    request
        .body(tonic::body::Body::new(Body::from(framed)))
        .unwrap()
}

fn everything() -> RangeRequest {
    RangeRequest {
        key: vec![0].into(),
        range_end: vec![0].into(),
        ..Default::default()
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_watcher_pins_no_window_and_is_dropped_within_a_minute() {
    let mut server = Server::at(1);
    let _unread = server.watch(&[0]).await;
    let versions: Vec<_> = (0..100)
        .map(|_| Arc::downgrade(&server.put("a", 50_000)))
        .collect();
    sleep(Duration::from_secs(1)).await;
    server.history.trim(Revision(i64::MAX));
    server.history.publish();
    assert!(
        versions
            .iter()
            .filter(|version| version.strong_count() > 0)
            .count()
            <= 3
    );
    assert_eq!(server.backend.history.cursors(), 1);
    sleep(Duration::from_secs(59)).await;
    assert_eq!(server.backend.history.cursors(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_watcher_that_keeps_reading_is_kept() {
    let mut server = Server::at(1);
    let (_requests, mut responses) = server.watch(&[0]).await;
    (0..40).for_each(|_| _ = server.put("a", 100_000));
    for revision in 2..42 {
        sleep(Duration::from_secs(20)).await;
        assert_eq!(
            next(&mut responses).await.events[0]
                .kv
                .as_ref()
                .unwrap()
                .mod_revision,
            revision
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_waits_for_older_events_holds_back_progress_but_not_its_neighbours() {
    let mut server = Server::at(10);
    let (requests, mut responses) = server.watch(&[10, 11]).await;
    requests
        .unbounded_send(RequestUnion::ProgressRequest(WatchProgressRequest {}))
        .unwrap();
    server.put("new", 1);
    assert_eq!(next(&mut responses).await.watch_id, 1);
    assert!(
        timeout(Duration::from_secs(30), responses.message())
            .await
            .is_err()
    );

    server
        .history
        .prepend(Revision(9), [(record("old", 1, 10), None)]);
    server.history.publish();
    server.backend.reached_back.cancel();
    let (events, progress) = (next(&mut responses).await, next(&mut responses).await);
    assert_eq!((events.watch_id, events.events.len()), (0, 2));
    assert_eq!(
        (progress.watch_id, progress.header.unwrap().revision),
        (-1, 11)
    );
}

#[tokio::test(start_paused = true)]
async fn a_replaced_history_ends_every_watch_as_too_old() {
    for revision in [5, 500] {
        let mut server = Server::at(10);
        let (requests, mut responses) = server.watch(&[0, 1000]).await;
        requests
            .unbounded_send(RequestUnion::ProgressRequest(WatchProgressRequest {}))
            .unwrap();
        server.history.replace(empty_history(2, revision));
        for id in [0, 1] {
            let response = next(&mut responses).await;
            assert_eq!(
                (
                    response.watch_id,
                    response.canceled,
                    response.compact_revision
                ),
                (id, true, revision + 1)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_client_cannot_take_every_slot_for_large_reads() {
    let mut server = Server::at(1);
    (0..5).for_each(|key| _ = server.put(&key.to_string(), 1 << 20));
    let mut greedy = KvClient::new(server.connect("greedy"));
    let mut unread = Vec::new();
    let refusal = loop {
        let request = framed("KV/Range", &everything());
        let response = server.connect("greedy").oneshot(request).await.unwrap();
        match Status::from_header_map(response.headers()) {
            None => unread.push(response),
            Some(status) => break status,
        }
    };
    assert!(Error::TooManyRequests.is(&refusal), "{refusal}");
    assert_eq!(
        greedy
            .range(RangeRequest {
                limit: 1,
                ..everything()
            })
            .await
            .unwrap()
            .get_ref()
            .kvs
            .len(),
        1
    );
    let mut other = KvClient::new(server.connect("other")).max_decoding_message_size(usize::MAX);
    assert_eq!(
        other.range(everything()).await.unwrap().get_ref().kvs.len(),
        5
    );
}

#[tokio::test(start_paused = true)]
async fn requests_that_cannot_be_served_are_refused_by_name() {
    let server = Server::at(1);
    for (path, bytes, code) in [
        ("KV/Range", &[0, 0, 0, 0, 9, 1][..], Code::DeadlineExceeded),
        ("KV/Range", &[0, 255, 255, 255, 255], Code::InvalidArgument),
        ("KV/Range", &[0, 0, 0, 0, 1, 255], Code::InvalidArgument),
        ("KV/Range", &[1, 0, 0, 0, 0], Code::Unimplemented),
        ("Auth/UserList", &[0, 0, 0, 0, 0], Code::Unimplemented),
    ] {
        let never_finished = futures::stream::iter([Ok::<_, Infallible>(Bytes::from(bytes))])
            .chain(futures::stream::pending());
        let request = http::Request::post(format!("/etcdserverpb.{path}"))
            .body(tonic::body::Body::new(Body::from_stream(never_finished)));
        let response = server
            .connect("client")
            .oneshot(request.unwrap())
            .await
            .unwrap();
        assert_eq!(
            Status::from_header_map(response.headers()).unwrap().code(),
            code,
            "{path} {bytes:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_stalled_watchers_is_thinned_at_once() {
    let mut server = Server::at(1);
    let mut unread = Vec::new();
    for _ in 0..2500 {
        unread.push(server.watch(&[0]).await);
    }
    (0..10).for_each(|_| _ = server.put("a", 30_000));
    sleep(Duration::from_secs(5)).await;
    assert_eq!(server.backend.history.cursors(), 2048);
}

#[tokio::test(start_paused = true)]
async fn a_watch_finds_one_event_in_a_long_past_of_others() {
    let mut server = Server::at(1);
    for revision in 2..100_000 {
        server.history.change(record(
            if revision == 70_000 { "rare" } else { "common" },
            0,
            revision,
        ));
    }
    server.history.publish();
    let (requests, mut responses) = server.watch(&[]).await;
    let request = WatchCreateRequest {
        key: "rare".into(),
        start_revision: 1,
        ..Default::default()
    };
    requests
        .unbounded_send(RequestUnion::CreateRequest(request))
        .unwrap();
    assert!(next(&mut responses).await.created);
    assert_eq!(
        next(&mut responses).await.events[0]
            .kv
            .as_ref()
            .unwrap()
            .mod_revision,
        70_000
    );
}

#[tokio::test(start_paused = true)]
async fn one_client_cannot_fill_the_memory_with_watches() {
    let server = Server::at(1);
    let (requests, mut responses) = server.watch(&[]).await;
    let request = WatchCreateRequest {
        key: vec![1; 64 << 10].into(),
        ..Default::default()
    };
    for created in 0.. {
        requests
            .unbounded_send(RequestUnion::CreateRequest(request.clone()))
            .unwrap();
        let response = next(&mut responses).await;
        if response.canceled {
            assert_eq!(response.cancel_reason, "tidemark: too many watches");
            break;
        }
        assert!(created < 4096);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wide_tree_of_transactions_is_refused() {
    let server = Server::at(1);
    let nest = |inner: TxnRequest, copies| TxnRequest {
        success: vec![
            RequestOp {
                request: Some(request_op::Request::RequestTxn(inner))
            };
            copies
        ],
        ..Default::default()
    };
    let mut client = KvClient::new(server.connect("client"));
    let tree = |copies| nest(nest(nest(TxnRequest::default(), copies), copies), copies);
    assert_eq!(
        client
            .txn(tree(15))
            .await
            .unwrap()
            .get_ref()
            .responses
            .len(),
        15
    );
    assert!(Error::TooManyOperations.is(&client.txn(tree(40)).await.unwrap_err()));
}

#[tokio::test(start_paused = true)]
async fn progress_that_waited_for_a_watch_from_the_future_is_answered_once_that_is_cancelled() {
    let server = Server::at(10);
    let (requests, mut responses) = server.watch(&[0, 1000]).await;
    requests
        .unbounded_send(RequestUnion::ProgressRequest(WatchProgressRequest {}))
        .unwrap();
    sleep(Duration::from_secs(1)).await;
    let cancel = WatchCancelRequest { watch_id: 1 };
    requests
        .unbounded_send(RequestUnion::CancelRequest(cancel))
        .unwrap();
    assert!(next(&mut responses).await.canceled);
    let progress = next(&mut responses).await;
    assert_eq!(
        (progress.watch_id, progress.header.unwrap().revision),
        (-1, 10)
    );
}

/// A copy would stay with each of thousands of stalled streams.
#[tokio::test(start_paused = true)]
async fn a_watch_sends_large_values_from_where_they_lie() {
    const VALUE_BYTES: usize = 1 << 20;
    let mut server = Server::at(1);
    let values = [(); 2].map(|()| server.put("a", VALUE_BYTES).value.to_bytes());
    let create = RequestUnion::CreateRequest(WatchCreateRequest {
        key: "a".into(),
        start_revision: 3,
        prev_kv: true,
        ..Default::default()
    });
    let create = WatchRequest {
        request_union: Some(create),
    }
    .encode_to_vec();
    let framed = [&[0, 0, 0, 0, create.len() as u8], &create[..]].concat();
    let request = http::Request::post("/etcdserverpb.Watch/Watch")
        .body(tonic::body::Body::new(Body::from(framed)));
    let response = server.connect("watcher").oneshot(request.unwrap()).await;
    let mut chunks = response.unwrap().into_body().into_data_stream();

    let (mut received, mut shared) = (Vec::new(), 0);
    while let Ok(Some(chunk)) = timeout(Duration::from_secs(1), chunks.next()).await {
        let chunk = chunk.unwrap();
        let holds = |value: &Bytes| value.as_ptr_range().contains(&chunk.as_ptr());
        if values.iter().any(holds) {
            shared += chunk.len();
        }
        received.extend_from_slice(&chunk);
    }
    assert_eq!(shared, 2 * VALUE_BYTES);
    let after_created = 5 + usize::from(received[4]);
    let response = WatchResponse::decode(&received[after_created + 5..]).unwrap();
    let sent = [&response.events[0].prev_kv, &response.events[0].kv]
        .map(|kv| kv.clone().map(|kv| (kv.mod_revision, kv.value)));
    let [old, new] = values;
    assert!(sent == [Some((2, old)), Some((3, new))]);
}

/// A future that is polled while its wake is on the way may complete and withdraw the waker, as
/// tokio's `Notified` does.
#[tokio::test(start_paused = true)]
async fn a_watch_stays_awake_if_periodic_progress_sees_the_end_of_its_reach_back() {
    let mut server = Server::at(10);
    let (requests, mut responses) = server.watch(&[]).await;
    let create = RequestUnion::CreateRequest(WatchCreateRequest {
        progress_notify: true,
        ..every_key_from(10)
    });
    requests.unbounded_send(create).unwrap();
    assert!(next(&mut responses).await.created);
    server
        .history
        .prepend(Revision(9), [(record("old", 1, 10), None)]);
    server.history.publish();
    server.backend.reached_back_silently.store(true, SeqCst);
    assert_eq!(next(&mut responses).await.events.len(), 1);

    let written = Instant::now();
    server.put("new", 1);
    assert_eq!(next(&mut responses).await.events.len(), 1);
    assert_eq!(written.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_waits_at_the_barrier_through_a_refill_is_sent_elsewhere() {
    let mut server = Server::at(10);
    let (requests, mut responses) = server.watch(&[0]).await;
    server.backend.store_revision.store(500, SeqCst);
    let create = RequestUnion::CreateRequest(every_key_from(0));
    requests.unbounded_send(create).unwrap();
    sleep(Duration::from_secs(1)).await;
    server.backend.evacuated.cancel();
    server.history.restart(empty_history(1, 500));
    let ending = loop {
        match responses.message().await {
            Ok(response) => assert_eq!(response.unwrap().compact_revision, 0),
            Err(status) => break status,
        }
    };
    assert_eq!(ending.code(), Code::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn after_a_replacement_only_a_watch_from_beyond_the_store_is_too_old() {
    let mut server = Server::at(10);
    server.backend.era.store(2, SeqCst);
    server.backend.store_revision.store(11, SeqCst);
    let (requests, mut responses) = server.watch(&[]).await;
    for start in [12, 13, 1000] {
        let create = RequestUnion::CreateRequest(every_key_from(start));
        requests.unbounded_send(create).unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    server.put("acknowledged", 1);
    for expected in [(0, false), (1, false), (1, true), (2, false), (2, true)] {
        let response = next(&mut responses).await;
        assert_eq!((response.watch_id, response.canceled), expected);
    }
}

/// Reads a RangeStream to its end, and puts the pieces together as etcd's client does.
async fn merged(mut stream: Streaming<RangeStreamResponse>) -> Result<RangeResponse, Status> {
    let mut whole = RangeResponse::default();
    while let Some(piece) = stream.message().await? {
        let piece = piece.range_response.unwrap();
        whole = RangeResponse {
            kvs: [whole.kvs, piece.kvs].concat(),
            ..piece
        };
    }
    Ok(whole)
}

#[tokio::test(start_paused = true)]
async fn paused_range_streams_hold_up_no_other_list_and_can_be_read_on() {
    let mut server = Server::at(1);
    (0..3000).for_each(|key| _ = server.put(&key.to_string(), 1000));
    let mut client = KvClient::new(server.connect("client"));
    let mut paused = Vec::new();
    for _ in 0..100 {
        paused.push(
            client
                .range_stream(everything())
                .await
                .unwrap()
                .into_inner(),
        );
    }
    let asked = Instant::now();
    let whole = client.range(everything()).await.unwrap().into_inner();
    assert_eq!((whole.kvs.len(), asked.elapsed()), (3000, Duration::ZERO));

    sleep(Duration::from_secs(240)).await;
    let too_slow = paused.pop().unwrap();
    for stream in paused {
        assert!(merged(stream).await.unwrap() == whole);
    }
    sleep(Duration::from_secs(120)).await;
    assert_eq!(merged(too_slow).await.unwrap_err().code(), Code::Aborted);
}

#[tokio::test(start_paused = true)]
async fn one_client_cannot_fill_the_memory_with_range_streams() {
    let mut server = Server::at(1);
    server.put("a", 1 << 20);
    let mut greedy = KvClient::new(server.connect("greedy"));
    let mut unread = Vec::new();
    while let Ok(stream) = greedy.range_stream(everything()).await {
        unread.push(stream);
        assert!(unread.len() <= 1024);
    }
    let stream = KvClient::new(server.connect("other"))
        .range_stream(everything())
        .await;
    assert_eq!(merged(stream.unwrap().into_inner()).await.unwrap().count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_range_stream_sorts_and_filters_as_a_range_does() {
    let mut server = Server::at(1);
    (0..3000).for_each(|key| _ = server.put(&key.to_string(), 100));
    let mut client = KvClient::new(server.connect("client"));
    let by_creation = RangeRequest {
        sort_target: range_request::SortTarget::Create.into(),
        ..everything()
    };
    for request in [
        RangeRequest {
            limit: 2000,
            min_mod_revision: 500,
            ..by_creation.clone()
        },
        RangeRequest {
            count_only: true,
            ..everything()
        },
        RangeRequest {
            key: "absent".into(),
            ..Default::default()
        },
        by_creation,
    ] {
        let stream = client
            .range_stream(request.clone())
            .await
            .unwrap()
            .into_inner();
        assert!(merged(stream).await.unwrap() == client.range(request).await.unwrap().into_inner());
    }
}
