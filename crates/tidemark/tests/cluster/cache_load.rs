//! Crowds, stalled readers and uneven load cost the store nothing and the healthy readers little.

use std::time::Duration;

use futures::future::join_all;
use tidemark_proto::etcdserverpb::DeleteRangeRequest;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

fn padded(name: &str, node: &str, bytes: usize) -> (String, String) {
    let mut pod = pod(name, node);
    // Random hexadecimal, which compresses to half and no further.
    let digits = (0..bytes / 32).map(|_| format!("{:032x}", rand::random::<u128>()));
    pod["padding"] = digits.collect::<String>().into();
    (pod_key(name), pod.to_string())
}

/// Writes `count` pods over a hundred nodes.
async fn load(store: &Etcd, count: usize, bytes: usize) {
    for batch in 0..count / 100 {
        store
            .put_all(
                (0..100)
                    .map(|node| padded(&format!("p{batch}-{node}"), &format!("n{node}"), bytes)),
            )
            .await;
    }
}

async fn reads_and_watches_served(store: &Node) -> f64 {
    let served = async |method| {
        store
            .metric(&format!(
                "tidemark_etcd_sent_bytes_total{{method=\"{method}\"}}"
            ))
            .await
    };
    served("Range").await + served("Scan").await + served("Watch").await
}

/// kubernetes#138728.
#[tokio::test(flavor = "multi_thread")]
async fn a_relist_storm_costs_the_store_one_copy() {
    const COMPRESSED_BYTES: f64 = 2_000.0 * 5_000.0 / 2.0;
    let cluster = Cluster::start(1, 1).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cache.kill();
    load(&member.etcd(), 2_000, 5_000).await;
    let before = reads_and_watches_served(member).await;
    cache.start();
    until("the port to open", async || {
        cache.http().try_get("/livez").await.is_ok()
    })
    .await;
    let sync = async |selector: String| {
        cache
            .http()
            .stream(&format!("{PODS}?{selector}"))
            .await
            .initial_state()
            .await
            .0
            .len()
    };
    let agents = join_all(
        (0..400).map(|agent| sync(format!("fieldSelector=spec.nodeName=n{}", agent % 100))),
    );
    let (agents, controllers) = tokio::join!(agents, join_all((0..5).map(|_| sync(String::new()))));
    assert_eq!((agents, controllers), (vec![20; 400], vec![2_000; 5]));
    let sent = reads_and_watches_served(member).await - before;
    assert!(
        (COMPRESSED_BYTES..1.2 * COMPRESSED_BYTES).contains(&sent),
        "the store sent {sent} bytes"
    );
}

/// etcd#16839.
#[tokio::test(flavor = "multi_thread")]
async fn stalled_readers_are_dropped_and_hold_up_nobody() {
    let cluster = Cluster::builder()
        .cache_args(&["--stall-timeout", "3s", "--window-bytes", "64MiB"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    load(&store, 800, 50_000).await;
    // No watch can start from the load's last revision, which holds several events.
    let (start, http) = (store.put("/elsewhere", "").await, cache.http());
    let (from_now, with_state) = (
        format!("{PODS}?watch=true&resourceVersion={start}"),
        format!("{PODS}?watch=true"),
    );
    let mut stalled = join_all((0..200).map(|_| http.watch(&from_now))).await;
    stalled.extend(join_all((0..30).map(|_| http.watch(&with_state))).await);
    stalled.push(http.clone().http2().watch(&with_state).await);
    let mut healthy = http.watch(&from_now).await;
    // Each stalled reader is owed 30 MB or more: 7 GB if they had queues.
    for _ in 0..1_000 {
        let (key, value) = padded("big", "n1", 30_000);
        let revision = store.put(&key, value).await;
        assert_eq!(revision_of(&healthy.next().await["object"]), revision);
    }
    assert_eq!(
        http.names(&format!("{PODS}?fieldSelector=spec.nodeName=n2"))
            .await
            .len(),
        8
    );
    until("the stalled readers to go", async || {
        cache.metric("tidemark_cache_watchers").await == 1.0
    })
    .await;
    assert!(
        cache.peak_memory_bytes() < 700 << 20,
        "{} bytes",
        cache.peak_memory_bytes()
    );

    // What one of them had been sent before that has no gap.
    let mut expected = start;
    while let Ok(Some(event)) = stalled[0].try_next().await {
        expected += 1;
        assert_eq!(revision_of(&event["object"]), expected);
    }
    assert!(expected < start + 1_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_watchers_share_the_large_events_that_they_hold() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let (start, http) = (store.revision().await, cache.http());
    let path = format!("{PODS}?watch=true&resourceVersion={start}");
    let _stalled = join_all((0..600).map(|_| http.watch(&path))).await;
    let mut healthy = http.watch(&path).await;
    // A copy of one of these for each would be 840 MB.
    for _ in 0..8 {
        let (key, value) = padded("big", "n1", 1_400_000);
        let revision = store.put(&key, value).await;
        assert_eq!(revision_of(&healthy.next().await["object"]), revision);
    }
    let peak = cache.peak_memory_bytes();
    assert!(peak < 500 << 20, "{peak} bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_watchers_share_a_huge_revision_and_can_finish_it_after_it_left_the_window() {
    const COUNT: usize = 50_000;
    let cluster = Cluster::builder()
        .cache_args(&["--window-age", "10s", "--stall-timeout", "1h"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    load(&store, COUNT, 100).await;
    let http = cache.http();
    let from_now = "sendInitialEvents=false&resourceVersionMatch=NotOlderThan";
    let path = format!("{PODS}?watch=true&allowWatchBookmarks=true&{from_now}");
    let mut stalled = join_all((0..300).map(|_| http.watch(&path))).await;
    // No index serves this selector, so that watcher passes events that are not its own.
    let mut selective = http
        .watch(&format!("{path}&fieldSelector=spec.nodeName!=n1"))
        .await;
    let everything = DeleteRangeRequest {
        key: "/registry/pods/".into(),
        range_end: "/registry/pods0".into(),
        ..Default::default()
    };
    let deleted = store.kv().delete_range(everything).await.unwrap();
    let deleted = deleted.into_inner().header.unwrap().revision;
    for watch in &mut stalled {
        watch.next_change().await;
    }
    // The newest revision never leaves. The cache has written a later one, unless that took a second.
    if store.revision().await == deleted {
        store.put("/elsewhere", "").await;
    }
    until("the revision to leave the window", async || {
        cache.metric("tidemark_cache_window_events").await == 0.0
    })
    .await;
    let head = store.revision().await;
    // A list of the events for each would be 840 MB.
    let peak = cache.peak_memory_bytes();
    assert!(peak < 500 << 20, "{peak} bytes");
    for (watch, rest) in [
        (&mut stalled[0], COUNT - 1),
        (&mut selective, COUNT / 100 * 99),
    ] {
        let mut last = name_of(&watch.next_change().await["object"]);
        for _ in 1..rest {
            let name = name_of(&watch.next().await["object"]);
            assert!(std::mem::replace(&mut last, name) < last);
        }
        let bookmark = watch.next().await;
        assert_eq!(bookmark["type"], "BOOKMARK");
        assert_eq!(revision_of(&bookmark["object"]), head);
    }
}

/// typha#614.
#[tokio::test]
async fn a_slow_reader_that_keeps_up_is_kept() {
    let cluster = Cluster::builder()
        .cache_args(&["--stall-timeout", "3s"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    load(&store, 600, 30_000).await;
    let mut slow = cache.http().stream(PODS).await;
    // The reader never waits for a write, since a slow disk would then make it a stalled one.
    let read = async {
        for _ in 0..600 {
            assert_eq!(slow.next().await["type"], "ADDED");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(slow.initial_state().await.0.len(), 0);
        let mut seen = Vec::new();
        for _ in 0..300 {
            seen.push(revision_of(&slow.next_change().await["object"]));
        }
        seen
    };
    let write = async {
        let mut written = Vec::new();
        for _ in 0..300 {
            written.push(store.put_pod("changing", "n1").await);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        written
    };
    let (seen, written) = tokio::join!(read, write);
    assert_eq!(seen, written);
}

#[tokio::test]
async fn a_watcher_that_falls_out_of_the_window_gets_an_unbroken_run_and_then_too_old() {
    let cluster = Cluster::builder()
        .cache_args(&["--window-bytes", "1MiB"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let mut behind = cache.http().stream(PODS).await;
    let (_, mut expected) = behind.initial_state().await;
    for _ in 0..600 {
        let (key, value) = padded("big", "n1", 100_000);
        store.put(&key, value).await;
    }
    let error = loop {
        let event = behind.next_change().await;
        if event["type"] == "ERROR" {
            break event;
        }
        expected += 1;
        assert_eq!(revision_of(&event["object"]), expected);
    };
    assert_eq!(error["object"]["code"], 410);
}

#[tokio::test]
async fn a_reader_whose_snapshot_keeps_too_much_alive_is_dropped() {
    let cluster = Cluster::builder()
        .cache_args(&["--window-bytes", "1MiB", "--stall-timeout", "1h"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    load(&store, 800, 50_000).await;
    let _reader = cache.http().stream(PODS).await;
    let dropped = async || {
        cache
            .metric("tidemark_cache_stalled_readers_dropped_total")
            .await
    };
    load(&store, 800, 50_000).await;
    assert_eq!(dropped().await, 0.0);
    load(&store, 800, 50_000).await;
    until("the reader to be dropped", async || dropped().await > 0.0).await;
}

/// kubernetes#48610, with the test as a round-robin balancer.
#[tokio::test(flavor = "multi_thread")]
async fn watchers_that_all_began_on_one_cache_spread_out_and_miss_nothing() {
    let cluster = Cluster::builder()
        .caches(3)
        .cache_args(&["--rebalance-period", "3s"])
        .start()
        .await;
    let store = cluster.stores[0].etcd();
    let start = store.revision().await;
    let path = |from| {
        format!(
            "{PODS}?watch=true&allowWatchBookmarks=true&timeoutSeconds=3600&resourceVersion={from}"
        )
    };
    let watchers = join_all((0..90).map(async |watcher: usize| {
        let (mut position, mut seen) = (start, Vec::new());
        let mut first = cluster.caches[0].http().watch(&path(position)).await;
        while let Some(event) = first.try_next().await.unwrap() {
            position = revision_of(&event["object"]);
            seen.extend((event["type"] != "BOOKMARK").then_some(position));
        }
        let mut second = cluster.caches[watcher % 3]
            .http()
            .watch(&path(position))
            .await;
        seen.push(revision_of(&second.next_change().await["object"]));
        assert!(
            seen.iter().copied().eq((start + 1..).take(seen.len())),
            "{seen:?}"
        );
    }));
    let writer = async {
        loop {
            store.put_pod("a", "n1").await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        _ = patiently("every watcher to move", watchers) => {}
        () = writer => {}
    }
}
