//! What forwarded calls take of a cache, and what becomes of them when a member lags or is left.

use std::collections::HashSet;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use prost::Message;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::mvccpb::KeyValue;
use tidemark_proto::v3electionpb::LeaderRequest;
use tidemark_proto::v3electionpb::election_client::ElectionClient;
use tonic::Status;
use tonic::body::Body;

use super::{bytes, calls_at, range_of, revisions, watch_of};
use crate::harness::*;

fn framed(message: impl Message) -> bytes::Bytes {
    let length = (message.encoded_len() as u32).to_be_bytes();
    [&[0], &length[..], &message.encode_to_vec()]
        .concat()
        .into()
}

fn answer_of(
    data: impl futures::Stream<Item = bytes::Bytes> + Send + 'static,
) -> http::Response<Body> {
    let frames = data.map(|it| Ok::<_, Status>(Frame::data(it)));
    let response = http::Response::builder().header("content-type", "application/grpc");
    response.body(Body::new(StreamBody::new(frames))).unwrap()
}

fn large_message(header: Option<ResponseHeader>) -> RangeStreamResponse {
    let entry = |number| KeyValue {
        key: bytes(&format!("/outside/{number}")),
        value: vec![number; 100_000].into(),
        ..KeyValue::default()
    };
    let (kvs, more, count) = (Vec::from_iter((0..20).map(entry)), true, 21);
    RangeStreamResponse {
        range_response: Some(RangeResponse {
            header,
            kvs,
            more,
            count,
        }),
    }
}

async fn header_of(store: &Node) -> Option<ResponseHeader> {
    store
        .etcd()
        .try_range(range_of("/outside/"))
        .await
        .unwrap()
        .header
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_message_of_a_forwarded_range_stream_is_passed_on_in_pieces_as_it_arrives() {
    let mut cluster = Cluster::start(1, 0).await;
    let message = large_message(header_of(&cluster.stores[0]).await);
    let (sent, is_whole) = (message.clone(), Arc::<AtomicBool>::default());
    start_cache_behind(&mut cluster, &[], move |request| {
        if !request.uri().path().ends_with("/RangeStream") {
            return Continue(request);
        }
        let start = stream::iter([framed(sent.clone()).slice(..1_000_000)]);
        let answer = match is_whole.swap(true, SeqCst) {
            false => answer_of(start.chain(stream::pending())),
            true => answer_with(sent.clone()),
        };
        Break(async { answer }.boxed())
    })
    .await;
    cluster.ready().await;
    let mut client = cluster.caches[0].patient_etcd().kv();
    let mut read = async || {
        let messages = client.range_stream(range_of("/outside/")).await.unwrap();
        (messages.into_inner()).map(|it| it.unwrap().range_response.unwrap())
    };
    patiently("the first keys", read().await.next())
        .await
        .unwrap();
    let mut pieces: Vec<_> = read().await.collect().await;
    let kvs = Vec::from_iter(pieces.iter().flat_map(|it| it.kvs.clone()));
    let last = pieces.pop().unwrap();
    assert!(!last.kvs.is_empty() && pieces.iter().all(|it| it.header.is_none()));
    assert!(Some(RangeResponse { kvs, ..last }) == message.range_response);
}

/// The ports of the sockets between two addresses, closed ones included.
fn ports_between(cache: &Node, store: &Node) -> HashSet<String> {
    let [cache, store] = [cache, store].map(|node| match node.ip {
        std::net::IpAddr::V4(ip) => format!("{:08X}:", u32::from_ne_bytes(ip.octets())),
        std::net::IpAddr::V6(_) => unreachable!(),
    });
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let between = sockets.lines().filter(|it| it.contains(&store));
    let words = between.flat_map(str::split_whitespace);
    words
        .filter(|it| it.starts_with(&cache))
        .map(String::from)
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_ranges_do_not_take_a_port_each() {
    let cluster = Cluster::start(1, 1).await;
    let (cache, client) = (&cluster.caches[0], cluster.caches[0].etcd());
    let before = ports_between(cache, &cluster.stores[0]);
    for _ in 0..200 {
        client.list("/outside/").await;
    }
    let taken = (ports_between(cache, &cluster.stores[0]).difference(&before)).count();
    assert!(!before.is_empty() && taken < 100, "{taken} ports");
}

/// Returns once the cache sends its calls to a follower, which is returned.
async fn lead_cache_to_follower(cluster: &Cluster) -> &Node {
    let follower = cluster.stores_except(cluster.leader().await)[0];
    cluster.separate(
        &cluster.caches[0],
        cluster.stores_except(follower),
        Link::Cut,
    );
    cluster.caches[0]
        .etcd()
        .put_eventually("/settled", "")
        .await;
    follower
}

/// Freezes the cache's link to `member`, and returns once the cache has moved to another.
async fn leave(cluster: &Cluster, member: &Node) {
    let cache = &cluster.caches[0];
    cluster.link(cache, member, Link::Frozen);
    cluster.separate(cache, cluster.stores_except(member), Link::Open);
    until("a read", async || {
        cache.etcd().try_get("/registry/a").await.is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_forwarded_watch_goes_to_the_member_that_the_cache_uses_now() {
    let cluster = Cluster::start(3, 1).await;
    let follower = lead_cache_to_follower(&cluster).await;
    let mut stream = cluster.caches[0].etcd().watch("/outside/", 0).await;
    stream.send(watch_request::RequestUnion::CancelRequest(
        WatchCancelRequest { watch_id: 0 },
    ));
    assert!(stream.next().await.canceled);
    leave(&cluster, follower).await;
    stream.create(watch_of("/outside/", 0));
    let answer = stream.next().await;
    assert!(answer.created && !answer.canceled);
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_wait_at_a_member_which_the_cache_has_left_hold_up_no_others() {
    const SEATS: u64 = 128;
    let cluster = Cluster::start(3, 1).await;
    let (follower, cache) = (lead_cache_to_follower(&cluster).await, &cluster.caches[0]);
    let client = cache.patient_etcd();
    let swap = || {
        let (key, mut kv) = (bytes("/outside/key"), client.kv());
        async move {
            kv.put(PutRequest {
                key,
                prev_kv: true,
                ..PutRequest::default()
            })
            .await
        }
    };
    let before = calls_at(cache, "requests", "Put").await;
    cluster.link(cache, follower, Link::Frozen);
    let stuck = Vec::from_iter((0..SEATS).map(|_| tokio::spawn(swap())));
    until("the writes", async || {
        calls_at(cache, "requests", "Put").await == before + SEATS
    })
    .await;
    leave(&cluster, follower).await;
    // They end when their connection's pings fail, which a slow machine may have let happen by now.
    let is_stuck = || stuck.iter().all(|it| !it.is_finished());
    let (was_stuck, began) = (is_stuck(), tokio::time::Instant::now());
    until("a write", async || swap().await.is_ok()).await;
    assert!(is_stuck() == was_stuck || began.elapsed() < Duration::from_secs(4));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forwarded_watch_that_trickles_does_not_hold_its_stream_for_ever() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put("/outside/key", "").await;
    let first = header_of(&cluster.stores[0]).await.unwrap();
    super::rewrite(&store, "/outside/key", "", 1000).await;
    start_cache_behind(&mut cluster, &[], move |request| {
        if !(request.uri().path().ends_with("/Watch")
            && request.headers().contains_key("tidemark-client"))
        {
            return Continue(request);
        }
        let trickle = stream::iter(0..).then(move |step| async move {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let header = Some(ResponseHeader {
                revision: first.revision + step,
                ..first
            });
            framed(WatchResponse {
                header,
                created: step == 0,
                ..WatchResponse::default()
            })
        });
        Break(std::future::ready(answer_of(trickle)).boxed())
    })
    .await;
    cluster.ready().await;
    let mut stream = cluster.caches[0]
        .etcd()
        .watch("/outside/", first.revision + 1)
        .await;
    stream.request_progress();
    let ending = stream.try_next().await.unwrap_err();
    assert!(tidemark_kv::Error::Timeout.is(&ending), "{ending}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_at_a_member_that_lags_sees_a_short_leadership() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let (follower, etcd) = (cluster.stores_except(leader)[0], leader.etcd());
    let mut client = ElectionClient::new(follower.patient_etcd().channel);
    let observing = client.observe(LeaderRequest {
        name: bytes("election"),
    });
    let mut observer = observing.await.unwrap().into_inner();
    // The observer's first read is over before these are.
    for _ in 0..10 {
        follower.etcd().get("election").await;
    }
    cluster.separate(follower, cluster.stores_except(follower), Link::Frozen);
    etcd.put("election/a", "a1").await;
    etcd.put("election/a", "a2").await;
    etcd.delete("election/a").await;
    etcd.put("election/b", "b1").await;
    cluster.heal();
    for value in ["a1", "a2", "b1"] {
        let seen = patiently("a leader", observer.message()).await;
        assert_eq!(seen.unwrap().unwrap().kv.unwrap().value, value);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_from_now_at_a_member_that_lags_brings_no_earlier_write() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let (follower, etcd) = (cluster.stores_except(leader)[0], leader.etcd());
    let mut stream = follower.etcd().try_watch_stream().await.unwrap();
    cluster.separate(follower, cluster.stores_except(follower), Link::Frozen);
    etcd.put("/key", "before").await;
    stream.create(watch_of("/key", 0));
    let early = tokio::time::timeout(Duration::from_millis(300), stream.next()).await;
    assert!(early.is_err(), "it cannot know the present revision");
    cluster.heal();
    assert!(stream.next().await.created);
    let after = etcd.put("/key", "after").await;
    assert_eq!(revisions(&stream.events(1).await), [after]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_watch_at_a_member_without_a_leader_ends_no_other() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let (follower, etcd) = (cluster.stores_except(leader)[0], leader.etcd());
    let mut stream = follower.etcd().watch("/key", 0).await;
    cluster.separate(follower, cluster.stores_except(follower), Link::Frozen);
    stream.create(watch_of("/other", 0));
    // This barrier began later than the watch's, which has therefore failed too.
    follower.etcd().try_get("/key").await.unwrap_err();
    cluster.heal();
    assert!(stream.next().await.created);
    let after = etcd.put("/key", "after").await;
    assert_eq!(revisions(&stream.events(1).await), [after]);
}
