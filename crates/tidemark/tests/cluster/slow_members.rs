//! A cache waits for a member that is far away, and not for one that is frozen.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use tonic::Status;
use tower::ServiceExt;

use crate::harness::*;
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
