//! Caches learn each other's load by way of any upstream, and give clients to one another.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tonic::Status;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

/// Two caches, and the position of the first.
async fn pair(upstream: &str) -> (Cluster, usize) {
    let (stores, first) = match upstream {
        "members" => {
            return (
                Cluster::builder().stores(3).caches(2).tls().start().await,
                0,
            );
        }
        "caches" => (3, 2),
        _ => (1, 0),
    };
    let mut cluster = Cluster::start(stores, first).await;
    for nth in 0..2 {
        let cache = match upstream {
            "slices" => cluster.add_edge(0, &[]),
            "caches" => cluster.add_cache(
                &cluster.caches[nth].proxied_etcd_url.clone(),
                &["--pool=last"],
            ),
            _ => {
                let as_etcd = go_between(&cluster, |request| {
                    match request.uri().path().starts_with("/tidemark.") {
                        true => refuse(Status::unimplemented("")),
                        false => Continue(request),
                    }
                });
                cluster.add_cache(&as_etcd.await, &[])
            }
        };
        cache.start();
    }
    cluster.ready().await;
    (cluster, first)
}

/// Opens watches whose usual life is far beyond a test's patience. Each yields its last bookmark.
async fn watchers(
    cache: &Node,
    count: usize,
) -> FuturesUnordered<impl Future<Output = i64> + use<>> {
    let http = cache.http();
    let watches = join_all((0..count).map(|_| http.stream(PODS))).await;
    let until_end = async |mut watch: Events| {
        let (_, mut revision) = watch.initial_state().await;
        while let Some(event) = watch.try_next().await.unwrap() {
            assert_eq!(event["type"], "BOOKMARK");
            revision = revision_of(&event["object"]);
        }
        revision
    };
    watches.into_iter().map(until_end).collect()
}

async fn send(cache: &Node, request: &str) -> TcpStream {
    let address = cache.url.rsplit('/').next().unwrap();
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

/// The first line of the answer, which is all that HAProxy reads.
async fn weight(cache: &Node) -> String {
    let mut socket = send(cache, "GET /weight HTTP/1.0\r\n\r\n").await;
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    answer.lines().next().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_cache_is_sent_watchers_whatever_the_upstream_and_they_resume() {
    let upstreams = ["members", "slices", "caches", "etcd"];
    join_all(upstreams.map(async |upstream| {
        let (cluster, first) = pair(upstream).await;
        let (full, empty) = (&cluster.caches[first], &cluster.caches[first + 1]);
        empty.kill();
        let leaving = watchers(full, 120).await.take(10);
        let is_settled = async || full.metric("tidemark_uptime_seconds").await > 4.0;
        until("the other cache to be no newcomer", is_settled).await;
        empty.start();
        let resuming = leaving.then(async |revision| {
            let path = format!("{PODS}?watch=true&resourceVersion={revision}");
            empty.http().watch(&path).await
        });
        let moved: Vec<_> = patiently(upstream, resuming.collect()).await;
        let revision = cluster.stores[0].etcd().put_pod("a", "n1").await;
        for mut watch in moved {
            assert_eq!(revision_of(&watch.next_change().await["object"]), revision);
        }
    }))
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopping_cache_keeps_its_port_open_and_its_weight_low_while_its_watchers_leave() {
    let (cluster, _) = pair("slices").await;
    let (stopping, other) = (&cluster.caches[0], &cluster.caches[1]);
    let (mut leaving, _staying) = (watchers(stopping, 3000).await, watchers(other, 16).await);
    // By then it has heard of the other's clients, and nobody seems to check its health.
    sleep(Duration::from_secs(3)).await;
    let watching = async {
        leaving.next().await;
        assert_eq!(weight(stopping).await, "HTTP/1.0 200 1%");
        assert_eq!(leaving.count().await, 2999);
    };
    assert!(tokio::join!(stopping.stop(), watching).0.success());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starved_cache_says_so_and_gives_its_watchers_away_until_it_is_the_last() {
    let (cluster, _) = pair("members").await;
    let (sick, well) = (&cluster.caches[0], &cluster.caches[1]);
    let (leaving, _staying) = (watchers(sick, 16).await, watchers(well, 16).await);
    assert_eq!(weight(sick).await, "HTTP/1.0 200 100%");
    let starving = async {
        loop {
            sick.pause();
            sleep(Duration::from_millis(700)).await;
            sick.resume();
            sleep(Duration::from_millis(50)).await;
        }
    };
    let resuming = leaving.then(async |revision| {
        let path = format!("{PODS}?watch=true&resourceVersion={revision}");
        well.http().watch(&path).await
    });
    let checking = async {
        let _moved: Vec<_> = patiently("all watchers to move", resuming.collect()).await;
        assert_eq!(weight(sick).await, "HTTP/1.0 200 1%");
        until(
            "its check to fail once nobody asks its weight",
            async || {
                let check = sick.http().try_get("/readyz").await;
                check.is_ok_and(|it| it.text().contains("lacks processor time") && it.status == 503)
            },
        )
        .await;
        until("its check to pass for a balancer that does", async || {
            weight(sick).await == "HTTP/1.0 200 1%" && sick.is_ready().await
        })
        .await;
        let is_sick = sick.metric("tidemark_cache_sick{cause=\"processor\"}");
        assert_eq!(is_sick.await, 1.0);
        until("the status to name the cause", async || {
            let status = cluster.cli(&["status", "--cache-urls", &sick.url]).await;
            status.stdout.contains("lacks processor time")
        })
        .await;

        well.kill();
        let has_weight = async || sick.metric("tidemark_cache_weight").await == 1.0;
        until("the last cache to take its weight back", has_weight).await;
    };
    tokio::select! {
        () = checking => {}
        never = starving => never,
    };
    sick.resume();
    sick.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_is_refused_for_want_of_proof_ends_no_watch_of_its_connection() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let mut connection = cache.http().connect().await;
    let mut get = async |query: &str| {
        let request = http::Request::get(format!("{}{PODS}{query}", cache.url));
        let answer = connection.send_request(request.body(Default::default()).unwrap());
        patiently("an answer", answer).await
    };
    let watch = get("?watch=true&allowWatchBookmarks=true").await.unwrap();
    let mut watch = Events::from(watch.into_body());
    store.pause();
    assert_eq!(get("").await.unwrap().status(), 429);
    store.resume();
    until("the connection to take no more", async || {
        get("?resourceVersion=0").await.is_err()
    })
    .await;
    let revision = store.etcd().put_pod("a", "n1").await;
    assert_eq!(revision_of(&watch.next_change().await["object"]), revision);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_takes_longer_to_fill_again_than_its_peer_keeps_its_weight() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    let is_held = Arc::new(AtomicBool::new(false));
    let holds_reads = is_held.clone();
    let upstream = go_between(&cluster, move |request| {
        match holds_reads.load(SeqCst) && request.uri().path().ends_with("/Range") {
            true => refuse(Status::resource_exhausted("")),
            false => Continue(request),
        }
    });
    cluster.add_cache(&upstream.await, &[]).start();
    cluster.ready().await;
    let (slow, mut clients) = (&cluster.caches[1], Vec::new());
    for cache in cluster.caches.iter().cycle().take(32) {
        clients.push(send(cache, "GET /version HTTP/1.1\r\nHost: cache\r\n\r\n").await);
    }

    is_held.store(true, SeqCst);
    let file = cluster.path().join("collections.toml");
    std::fs::write(&file, "[[collection]]\nplural = 'secrets'").unwrap();
    let apply = ["collections", "apply", file.to_str().unwrap()];
    cluster.cli(&apply).await.success();
    sleep(Duration::from_secs(9)).await;
    assert_eq!(slow.metric("tidemark_cache_refills_total").await, 1.0);
    assert_eq!(weight(slow).await, "HTTP/1.0 200 100%");
    is_held.store(false, SeqCst);
    slow.ready().await;
}
