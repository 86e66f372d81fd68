//! A cache waits for a member that is far away, and not for one that is frozen.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use http_body_util::{BodyStream, StreamBody};
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep};
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use crate::harness::*;
use crate::needless_relists::outlast;
use crate::strays::names_once_served;

fn pods_on(node: impl std::fmt::Display) -> String {
    format!("/api/v1/pods?fieldSelector=spec.nodeName=n{node}")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_follows_a_store_whose_every_call_takes_long() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let (channel, calls) = (store.channel.clone(), Arc::new(AtomicUsize::new(0)));
    start_cache_behind(&mut cluster, &["--allow-empty-prefix"], move |request| {
        let channel = channel.clone();
        // The first probe takes three calls, and a feed's first call also pays for the handshakes.
        let delay = Duration::from_millis(match calls.fetch_add(1, SeqCst) {
            ..3 => 1050,
            _ if request.uri().path().ends_with("/Status") => 1600,
            _ => 200,
        });
        let answer = sleep(delay).then(|()| channel.oneshot(request));
        Break(answer.map(Result::unwrap).boxed())
    })
    .await;
    cluster.ready().await;
    store.put_pod("a", "n1").await;
    assert_eq!(names_once_served(&cluster.caches[0]).await, ["a"]);
}

/// Opens a port that leads to `store`, whose answers move at 200 KB a second. It counts their bytes.
async fn thin_link_to(store: &Node) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind((store.ip, 0)).await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let target = store.url.trim_start_matches("http://").to_owned();
    let moved = Arc::new(AtomicUsize::new(0));
    let counted = moved.clone();
    tokio::spawn(async move {
        loop {
            let (near, _) = listener.accept().await.unwrap();
            near.set_nodelay(true).unwrap();
            let (mut requests, mut to_cache) = near.into_split();
            let far = TcpStream::connect(&target).await.unwrap();
            let (mut answers, mut to_store) = far.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_store).await });
            let moved = counted.clone();
            tokio::spawn(async move {
                let mut piece = [0; 4000];
                while let Ok(count @ 1..) = answers.read(&mut piece).await
                    && to_cache.write_all(&piece[..count]).await.is_ok()
                {
                    moved.fetch_add(count, SeqCst);
                    sleep(Duration::from_micros(5 * count as u64)).await;
                }
            });
        }
    });
    (url, moved)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_waits_for_a_large_object_whose_bytes_keep_arriving() {
    const POD_BYTES: usize = 700_000;
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    let (url, moved) = thin_link_to(&cluster.stores[0]).await;
    let edge = cluster.add_edge_of(&url, &[]);
    edge.start();
    edge.ready().await;
    let mut watch = edge.http().stream(&pods_on(1)).await;
    watch.initial_state().await;
    let mut large = pod("large", "n1");
    large["pad"] = Alphanumeric
        .sample_string(&mut rand::rng(), POD_BYTES)
        .into();
    store.put(&pod_key("large"), large.to_string()).await;
    tokio::select! {
        event = watch.next_change() => assert_eq!(name_of(&event["object"]), "large"),
        () = until("the fourth transfer", async || moved.load(SeqCst) > 3 * POD_BYTES) => {
            panic!("the edge keeps starting the transfer again");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_leaves_a_frozen_member_although_nobody_writes() {
    let mut cluster = Cluster::start(3, 0).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let edge = &cluster.caches[0];
    let fed_by = eventually("the feed", async || {
        for store in &cluster.stores {
            if store.metric("tidemark_etcd_slice_streams").await > 0.0 {
                return Some(store);
            }
        }
        None
    });
    cluster.link(edge, fed_by.await, Link::Frozen);
    let began = Instant::now();
    assert_eq!(edge.http().names(&pods_on(1)).await, ["a"]);
    // A ping would give the connection up after 10 s.
    assert!(began.elapsed() < Duration::from_secs(7));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lane_that_has_been_answered_waits_no_longer_than_at_first() {
    const LANES: usize = 9;
    let mut cluster = Cluster::start(1, 0).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    // Each lane gives up after 1, 2 and 4 s, and would next wait for 8.
    let ignored = Arc::new(AtomicUsize::new(3 * LANES));
    let left = ignored.clone();
    // A cache that cannot copy serves from slices for good.
    start_cache_behind(&mut cluster, &[], move |request| {
        let ignores = || left.try_update(SeqCst, SeqCst, |it| it.checked_sub(1));
        match request.uri().path().rsplit('/').next() {
            Some("Scan") => refuse(Status::unavailable("")),
            Some("Follow") if ignores().is_ok() => Break(std::future::pending().boxed()),
            _ => Continue(request),
        }
    })
    .await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cache.listening().await;
    assert_eq!(cache.http().names(&pods_on(1)).await, ["a"]);
    until("the lanes to close", async || {
        store.metric("tidemark_etcd_slice_streams").await == 0.0
    })
    .await;
    ignored.store(LANES, SeqCst);
    let began = Instant::now();
    assert!(cache.http().names(&pods_on(2)).await.is_empty());
    assert!(began.elapsed() < Duration::from_secs(6));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_leaves_a_member_that_gets_none_of_its_joins_and_does_not_return() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    // Both addresses lead to the store. The first to get a stream passes on only its first request.
    let (deaf, streams) = (Arc::new(OnceLock::new()), Arc::new(AtomicUsize::new(0)));
    let mut urls = Vec::new();
    for nth in 0..2 {
        let (deaf, streams) = (deaf.clone(), streams.clone());
        let url = go_between(&cluster, move |request| {
            if !request.uri().path().ends_with("/Follow") || *deaf.get_or_init(|| nth) != nth {
                return Continue(request);
            }
            streams.fetch_add(1, SeqCst);
            Continue(request.map(|body| {
                let first = BodyStream::new(body).take(1).chain(stream::pending());
                Body::new(StreamBody::new(first))
            }))
        });
        urls.push(url.await);
    }
    let edge = cluster.add_edge_of(&urls.join(","), &[]);
    edge.start();
    edge.ready().await;
    assert_eq!(names_once_served(edge).await, ["a"]);
    let before = streams.load(SeqCst);
    // An edge considers its home member at least every 20 s.
    for node in 0..22 {
        edge.http().names(&pods_on(node)).await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(streams.load(SeqCst), before);
}

/// Two addresses that lead to one server. Each field but the last names an address, or neither.
#[derive(Default)]
struct TwoAddresses {
    /// Its streams of slices pass on no request after the first.
    deaf: Mutex<Option<usize>>,
    /// Its probes take 300 ms.
    distant: Mutex<Option<usize>>,
    /// The address and the method of each call.
    calls: Mutex<Vec<(usize, String)>>,
}

impl TwoAddresses {
    /// Returns a value for `--upstream`.
    async fn lead_to(self: &Arc<Self>, cluster: &Cluster, server: &Node) -> String {
        let mut urls = Vec::new();
        for nth in 0..2 {
            let (both, channel) = (self.clone(), server.patient_etcd().channel);
            let url = go_between(cluster, move |request| {
                let (both, channel) = (both.clone(), channel.clone());
                let method = request.uri().path().rsplit('/').next().unwrap().to_owned();
                let is_distant = method == "Probe" && *both.distant.lock() == Some(nth);
                let is_stream = method == "Follow";
                both.calls.lock().push((nth, method));
                let request = request.map(|body| {
                    let heard = BodyStream::new(body)
                        .enumerate()
                        .filter_map(move |(at, frame)| {
                            let is_lost = is_stream && at > 0 && *both.deaf.lock() == Some(nth);
                            std::future::ready((!is_lost || frame.is_err()).then_some(frame))
                        });
                    Body::new(StreamBody::new(heard))
                });
                let answer = sleep(Duration::from_millis(300) * is_distant.into())
                    .then(|()| channel.oneshot(request));
                Break(
                    answer
                        .map(|it| it.unwrap_or_else(|_| Status::unavailable("").into_http()))
                        .boxed(),
                )
            });
            urls.push(url.await);
        }
        urls.join(",")
    }

    fn count(&self, address: usize, method: &str) -> usize {
        let calls = self.calls.lock();
        calls
            .iter()
            .filter(|it| it.0 == address && it.1 == method)
            .count()
    }

    /// Starts an edge, and has it leave its first address as slow. Returns that address.
    async fn slow_down_edge(self: &Arc<Self>, cluster: &mut Cluster) -> usize {
        cluster.stores[0].etcd().put_pod("a", "n1").await;
        let urls = self.lead_to(cluster, &cluster.stores[0]).await;
        let edge = cluster.add_edge_of(&urls, &[]);
        edge.start();
        edge.ready().await;
        let first = eventually("the feed", async || {
            Some(self.calls.lock().iter().rfind(|it| it.1 == "Follow")?.0)
        })
        .await;
        *self.deaf.lock() = Some(first);
        assert_eq!(names_once_served(edge).await, ["a"]);
        first
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_leaves_a_member_that_is_slow_now_for_one_that_was_slow_before() {
    let (mut cluster, both) = (Cluster::start(1, 0).await, Arc::<TwoAddresses>::default());
    let first = both.slow_down_edge(&mut cluster).await;
    *both.deaf.lock() = Some(1 - first);
    until("a new slice", async || {
        cluster.caches[0].http().get(&pods_on(1)).await.status == 200
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn probes_stay_with_the_member_that_answers_first_although_a_stream_has_left_it() {
    let (mut cluster, both) = (Cluster::start(1, 0).await, Arc::<TwoAddresses>::default());
    let other = 1 - both.slow_down_edge(&mut cluster).await;
    *both.distant.lock() = Some(other);
    until("reads that do not wait for the other", async || {
        let before = both.count(other, "Probe");
        for _ in 0..3 {
            names_once_served(&cluster.caches[0]).await;
        }
        both.count(other, "Probe") == before
    })
    .await;
}

/// Any other might name this cache as its own upstream.
#[tokio::test(flavor = "multi_thread")]
async fn a_chained_cache_asks_for_the_past_where_its_probes_are_answered() {
    let (mut cluster, both) = (Cluster::start(1, 1).await, Arc::<TwoAddresses>::default());
    let store = cluster.stores[0].etcd();
    let held = store.put_pod("a", "other").await;
    for node in 0..9 {
        store
            .put_pod(&format!("p{node}"), &format!("n{node}"))
            .await;
    }
    *both.distant.lock() = Some(1);
    let urls = both.lead_to(&cluster, &cluster.caches[0]).await;
    let chained = cluster.add_cache(&urls, &["--window-age=1s"]);
    chained.start();
    chained.ready().await;
    // So that each resume needs its slice.
    outlast(&store, chained, store.revision().await).await;
    names_once_served(chained).await;
    both.calls.lock().clear();
    for node in 0..9 {
        let path = format!("{}&watch=true&resourceVersion={held}", pods_on(node));
        assert_eq!(
            chained.http().watch(&path).await.next_change().await["type"],
            "ADDED"
        );
    }
    // A lane to the distant address would open only after a probe there.
    sleep(Duration::from_secs(3)).await;
    assert!(both.count(0, "Follow") > 0);
    // A lane that finds its source silent for a second, as on a busy machine, tries the other.
    assert!(both.count(1, "Follow") < 4, "{:?}", both.calls.lock());
}
