//! A cache that has lost touch finds its store on another history, under the same identity.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::pending;
use tempfile::TempDir;
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::{LeaseRevokeRequest, Member, MemberListRequest, PutRequest};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tonic::{Code, Status};
use tonic_prost::ProstCodec;

use crate::harness::*;
use crate::strays::names_once_served;
use crate::timelines::{edit_probe, hide_timelines};

const PODS: &str = "/api/v1/pods";
const ON_N1: &str = "/api/v1/pods?fieldSelector=spec.nodeName=n1";

/// Writes the pod `old`, and copies the only store's disk.
pub async fn old_disk(cluster: &Cluster) -> TempDir {
    let store = &cluster.stores[0];
    store.etcd().put_pod("old", "n1").await;
    store.kill();
    let disk = store.copy_disk();
    store.restart().await;
    disk
}

pub async fn go_back(store: &Node, disk: &TempDir) {
    store.restore_disk(disk);
    store.start();
    store.ready().await;
}

/// More events than a cache replays.
async fn write_the_same_again(store: &Etcd) {
    for nth in 0..70 {
        store.put(&format!("/registry/same/{nth}"), "").await;
    }
}

/// The URL at which the first store answers like a cache in front of etcd, which another has to judge by
/// its runs and by its state.
async fn without_timelines(cluster: &Cluster) -> String {
    let store = cluster.stores[0].patient_etcd().channel;
    go_between(cluster, move |request| {
        edit_probe(&store, request, hide_timelines)
    })
    .await
}

async fn node_of_moved(cache: &Node) -> Option<String> {
    let list = Some(cache.http().get(PODS).await).filter(|list| list.status == 200)?;
    let node = &list.json()["items"][0]["spec"]["nodeName"];
    Some(node.as_str().unwrap().to_owned())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_has_seen_no_event_takes_no_proof_from_an_older_disk() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let disk = old_disk(&cluster).await;
    store.etcd().put_pod("lost", "n1").await;
    cache.restart().await;
    cluster.isolate(cache, Link::Cut);
    go_back(store, &disk).await;
    store.etcd().put_pod("new", "n1").await;
    cluster.heal();
    let list = cache.http().get(PODS).await;
    assert_eq!(list.status, 429, "{}", list.text());
    until("the reason", async || {
        cache.log().contains("is not the one")
    })
    .await;
}

/// The histories have the same keys and revisions. The server that hides Tidemark's calls is also an
/// HTTP/2 proxy, which keeps the paused cache's connections open.
#[tokio::test(flavor = "multi_thread")]
async fn one_other_value_behind_the_same_events_is_another_history() {
    for (is_etcd, has_runs) in [(false, true), (true, true), (true, false)] {
        let cluster = match (is_etcd, has_runs) {
            (true, false) => start_as_if_on_etcd(&[]).await,
            (false, _) => Cluster::start(1, 1).await,
            (true, true) => {
                let mut cluster = Cluster::start(1, 0).await;
                let url = without_timelines(&cluster).await;
                cluster.add_cache(&url, &[]).start();
                cluster.ready().await;
                cluster
            }
        };
        let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
        let disk = old_disk(&cluster).await;
        store.etcd().put_pod("moved", "n1").await;
        write_the_same_again(&store.etcd()).await;
        assert_eq!(names_once_served(cache).await, ["moved", "old"]);
        cache.pause();
        go_back(store, &disk).await;
        store.etcd().put_pod("moved", "n2").await;
        write_the_same_again(&store.etcd()).await;
        cache.resume();
        let node = match is_etcd {
            true => Some(eventually("a list", async || node_of_moved(cache).await).await),
            false => node_of_moved(cache).await,
        };
        assert_eq!(node.as_deref(), is_etcd.then_some("n2"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_takes_nothing_from_an_older_disk() {
    // When the edge begins to follow the slice, and the nodes of the pods that differ.
    for (follows_early, lost_on, new_on) in [
        (true, "n1", "n2"),
        (true, "n2", "n1"),
        (false, "n1", "n2"),
        (false, "n2", "n1"),
    ] {
        let mut cluster = Cluster::start(1, 0).await;
        let disk = old_disk(&cluster).await;
        let url = cluster.stores[0].proxied_url.clone();
        cluster.add_edge_of(&url, &[]).start();
        cluster.ready().await;
        let (store, edge) = (&cluster.stores[0], &cluster.caches[0]);
        if follows_early {
            edge.http().names(ON_N1).await;
        }
        store.etcd().put_pod("lost", lost_on).await;
        write_the_same_again(&store.etcd()).await;
        let listed = revision_of(&edge.http().json(ON_N1).await);
        let path = format!("{ON_N1}&watch=true&resourceVersion={listed}");
        let mut watch = edge.http().watch(&path).await;
        cluster.isolate(edge, Link::Cut);
        go_back(store, &disk).await;
        store.etcd().put_pod("new", new_on).await;
        write_the_same_again(&store.etcd()).await;
        cluster.heal();
        until("the refusal", async || {
            edge.log().contains("is not the one")
        })
        .await;
        assert_eq!(edge.http().get(ON_N1).await.status, 429);
        store.etcd().put_pod("later", "n1").await;
        while let Some(event) = watch.try_next().await.unwrap() {
            assert_eq!(event["object"]["code"], 410, "{event}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_of_the_only_member_costs_no_copy_and_no_watch() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let (store, mut watches) = (&cluster.stores[0], Vec::new());
    store.etcd().put_pod("a", "n1").await;
    for cache in &cluster.caches {
        let listed = revision_of(&cache.http().json(ON_N1).await);
        let path = format!("{ON_N1}&watch=true&resourceVersion={listed}");
        watches.push(cache.http().watch(&path).await);
    }
    store.etcd().delete(&pod_key("a")).await;
    for watch in &mut watches {
        assert_eq!(watch.next_change().await["type"], "DELETED");
    }
    store.restart().await;
    store.etcd().put_pod("b", "n1").await;
    for watch in &mut watches {
        assert_eq!(name_of(&watch.next_change().await["object"]), "b");
    }
    let refills = cluster.caches[0].metric("tidemark_cache_refills_total");
    assert_eq!(refills.await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_costs_no_comparison() {
    let cluster = Cluster::start(3, 1).await;
    let cache = &cluster.caches[0];
    let followed = cache.http().json("/tidemark/status").await["upstream"].clone();
    let mut stores = Vec::from_iter(&cluster.stores);
    stores.sort_by_key(|store| followed == *store.proxied_url);
    for store in stores {
        store.restart().await;
        let began = Instant::now();
        until("the cache to connect", async || {
            let probes = "tidemark_etcd_requests_total{method=\"Probe\"}";
            store.metric(probes).await >= 2.0
        })
        .await;
        // Its survey of all members comes only after 10 to 20 s.
        assert!(began.elapsed() < Duration::from_secs(7));
        names_once_served(cache).await;
    }
    assert!(!cache.log().contains("comparing"), "{}", cache.log());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_sleeps_through_a_rolling_restart_compares_nothing() {
    let cluster = Cluster::start(3, 1).await;
    let cache = &cluster.caches[0];
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    assert_eq!(names_once_served(cache).await, ["a"]);
    cache.pause();
    for store in cluster.stores.iter().chain(&cluster.stores) {
        store.restart().await;
    }
    cluster.stores[0].etcd().put_eventually("/other", "").await;
    cache.resume();
    assert_eq!(names_once_served(cache).await, ["a"]);
    assert!(!cache.log().contains("comparing"), "{}", cache.log());
}

/// Some member runs at every moment, but none that has the cache's history.
#[tokio::test(flavor = "multi_thread")]
async fn members_that_go_back_to_older_disks_in_turn_do_not_pass_for_a_rolling_restart() {
    let cluster = Cluster::start(3, 1).await;
    let (stores, cache) = (&cluster.stores, &cluster.caches[0]);
    stores[0].etcd().put_pod("old", "n1").await;
    stores.iter().for_each(Node::kill);
    let disks = Vec::from_iter(stores.iter().map(Node::copy_disk));
    stores.iter().for_each(Node::start);
    cluster.ready().await;
    stores[0]
        .etcd()
        .put_eventually(&pod_key("lost"), "{}")
        .await;
    eventually("the cache to have it", async || {
        cache.etcd().try_get(&pod_key("lost")).await.ok()?
    })
    .await;
    cache.pause();
    stores[..2].iter().for_each(Node::kill);
    for (store, disk) in stores.iter().zip(&disks) {
        if store.is_running() {
            store.kill();
        }
        store.restore_disk(disk);
        if store.ip == stores[0].ip {
            store.start();
            until("it to have heard the last member", async || {
                let reply = store.http().try_get("/readyz").await;
                reply
                    .is_ok_and(|it| it.text().contains("store-2") && !it.text().contains("store-3"))
            })
            .await;
        }
    }
    stores[1..].iter().for_each(Node::start);
    futures::future::join_all(stores.iter().map(Node::ready)).await;
    for _ in 0..10 {
        stores[0].etcd().put_eventually("/other", "").await;
    }
    cache.resume();
    until("the refusal", async || {
        cache.log().contains("is not the one")
    })
    .await;
    assert_eq!(cache.http().get(PODS).await.status, 429);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_has_missed_a_write_does_not_vouch_for_older_disks() {
    let cluster = Cluster::start(3, 1).await;
    let (cache, (lagging, pair)) = (&cluster.caches[0], cluster.stores.split_last().unwrap());
    lagging.etcd().put_pod("old", "n1").await;
    cluster.isolate(lagging, Link::Cut);
    cluster.stores.iter().for_each(Node::pause);
    let disks = Vec::from_iter(pair.iter().map(Node::copy_disk));
    cluster.stores.iter().for_each(Node::resume);
    pair[0].etcd().put_eventually(&pod_key("lost"), "{}").await;
    eventually("the cache to have it", async || {
        cache.etcd().try_get(&pod_key("lost")).await.ok()?
    })
    .await;
    cache.pause();
    pair.iter().for_each(Node::kill);
    for (store, disk) in pair.iter().zip(&disks) {
        store.restore_disk(disk);
        store.start();
    }
    cluster.heal();
    futures::future::join_all(cluster.stores.iter().map(Node::ready)).await;
    // Neither a later start beside the lagging member, nor its own, may pass its name on.
    for store in [&pair[0], lagging] {
        store.restart().await;
    }
    for _ in 0..10 {
        lagging.etcd().put_eventually("/other", "").await;
    }
    cache.resume();
    assert_eq!(cache.http().get(PODS).await.status, 429);
    until("the refusal", async || {
        cache.log().contains("is not the one")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_with_a_wider_prefix_learns_that_the_one_before_it_has_started_over() {
    let mut cluster = start_as_if_on_etcd(&[]).await;
    let disk = old_disk(&cluster).await;
    let upstream = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_cache(&upstream, &["--prefix="]).start();
    cluster.ready().await;
    let (store, first, last) = (&cluster.stores[0], &cluster.caches[0], &cluster.caches[1]);
    store.etcd().put_pod("lost", "n1").await;
    assert_eq!(names_once_served(last).await, ["lost", "old"]);
    last.pause();
    go_back(store, &disk).await;
    store.etcd().put_pod("new", "n1").await;
    until("the first to start over", async || {
        names_once_served(first).await == ["new", "old"]
    })
    .await;
    last.resume();
    assert_eq!(names_once_served(last).await, ["new", "old"]);
}

/// The URL of a server that makes the store pass for etcd, and a way to close its connections.
async fn as_if_etcd(
    cluster: &Cluster,
    refuses: impl Fn(&str) -> bool + Clone + Send + 'static,
) -> (String, Arc<Notify>) {
    let server = go_between(cluster, move |request| match request.uri().path() {
        path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
        path if refuses(path) => refuse(Status::unavailable("")),
        _ => Continue(request),
    });
    resettable(cluster, &server.await).await
}

/// The URL of a proxy for `server`, and a way to close its connections.
async fn resettable(cluster: &Cluster, server: &str) -> (String, Arc<Notify>) {
    let server = server.replace("http://", "");
    let listener = TcpListener::bind((cluster.stores[0].ip, 0)).await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let reset = Arc::new(Notify::new());
    let resets = reset.clone();
    tokio::spawn(async move {
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            let reset = resets.clone().notified_owned();
            let mut far = TcpStream::connect(&server).await.unwrap();
            [&near, &far].iter().for_each(|it| _ = it.set_nodelay(true));
            tokio::spawn(async move {
                tokio::select! {
                    () = reset => {}
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                }
            });
        }
    });
    (url, reset)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_follows_its_two_caches_when_both_start_over() {
    let mut cluster = Cluster::start(1, 0).await;
    let (etcd, reset) = as_if_etcd(&cluster, |_| false).await;
    let both = [(); 2].map(|()| cluster.add_cache(&etcd, &[]).proxied_etcd_url.clone());
    cluster.add_cache(&both.join(","), &[]);
    cluster.caches.iter().for_each(Node::start);
    cluster.ready().await;
    let (store, inner, last) = (&cluster.stores[0], &cluster.caches[..2], &cluster.caches[2]);
    inner.iter().for_each(Node::pause);
    reset.notify_waiters();
    store.etcd().put_pod("a", "n1").await;
    store.etcd().put_pod("a", "n1").await;
    store
        .etcd()
        .compact(store.etcd().put_pod("a", "n1").await)
        .await;
    inner.iter().for_each(Node::resume);
    assert_eq!(names_once_served(last).await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_loses_etcd_while_it_copies_assumes_no_restore() {
    let mut cluster = Cluster::start(1, 0).await;
    let held = cluster.stores[0].etcd().put_pod("a", "n1").await;
    cluster.stores[0].etcd().put_pod("b", "n1").await;
    // Every connection begins with a call for the status. Only the one for probes gets through.
    let allowed = Arc::new(AtomicUsize::new(1));
    let left = allowed.clone();
    let take_one = move || left.try_update(SeqCst, SeqCst, |it| it.checked_sub(1));
    let etcd = as_if_etcd(&cluster, move |path| {
        path.ends_with("/Status") && take_one().is_err()
    });
    let (etcd, reset) = etcd.await;
    cluster.add_cache(&etcd, &[]).start();
    let cache = &cluster.caches[0];
    until("the copy to begin", async || {
        cache.log().contains("cannot survey the keys")
    })
    .await;
    reset.notify_waiters();
    until("the loss", async || {
        cache.log().contains("no answer to a revision probe")
    })
    .await;
    allowed.store(usize::MAX, SeqCst);
    cluster.ready().await;
    let resume = format!("{PODS}?watch=true&resourceVersion={held}");
    let event = cache.http().watch(&resume).await.next_change().await;
    assert_eq!(event["object"]["metadata"]["name"], "b", "{event}");
}

/// Like [`resettable`] for the first store without its timelines, with a switch that leaves reads unanswered.
async fn stalling_comparisons(cluster: &Cluster) -> (String, Arc<Notify>, Arc<AtomicBool>) {
    let holds_pages = Arc::new(AtomicBool::new(false));
    let (holds, store) = (holds_pages.clone(), cluster.stores[0].patient_etcd());
    let server = go_between(cluster, move |request| {
        match request.uri().path().ends_with("KV/Range") && holds.load(SeqCst) {
            true => Break(pending().boxed()),
            false => edit_probe(&store.channel, request, hide_timelines),
        }
    })
    .await;
    let (url, reset) = resettable(cluster, &server).await;
    (url, reset, holds_pages)
}

#[tokio::test(flavor = "multi_thread")]
async fn leases_are_renewed_through_a_cache_that_is_comparing_its_state() {
    let mut cluster = Cluster::start(1, 0).await;
    let (url, reset, holds_pages) = stalling_comparisons(&cluster).await;
    let upstream = cluster.add_cache(&url, &[]).proxied_etcd_url.clone();
    cluster.add_cache(&upstream, &[]);
    cluster.caches.iter().for_each(Node::start);
    cluster.ready().await;
    let (store, first) = (&cluster.stores[0], &cluster.caches[0]);
    store.etcd().put_pod("a", "n1").await;
    let lease = store.etcd().grant(600).await;
    for cache in &cluster.caches {
        names_once_served(cache).await;
    }
    holds_pages.store(true, SeqCst);
    store.kill();
    reset.notify_waiters();
    store.restart().await;
    until("the comparison", async || first.log().contains("comparing")).await;
    for cache in &cluster.caches {
        assert_eq!(cache.http().get(PODS).await.status, 429);
        assert_eq!(cache.etcd().renew(lease).await, Some(600));
    }
    assert_eq!(first.etcd().renew(lease + 1).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_waits_for_the_comparison_for_a_limited_time_and_is_never_applied_once_refused() {
    let mut cluster = Cluster::start(1, 0).await;
    let (url, reset, holds_pages) = stalling_comparisons(&cluster).await;
    cluster.add_cache(&url, &[]).start();
    cluster.ready().await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    holds_pages.store(true, SeqCst);
    store.kill();
    reset.notify_waiters();
    store.restart().await;
    until("the comparison", async || cache.log().contains("comparing")).await;
    let put = PutRequest {
        key: "/refused".into(),
        ..PutRequest::default()
    };
    let mut kv = cache.patient_etcd().kv();
    let refusal = patiently("a refusal", kv.put(put)).await.unwrap_err();
    assert_eq!(refusal.code(), Code::Unavailable, "{refusal}");
    holds_pages.store(false, SeqCst);
    reset.notify_waiters();
    cache.etcd().put_eventually("/later", "").await;
    assert_eq!(store.etcd().get("/refused").await, None);
}

/// A lone store cannot grow, so until the fork the proxy lists a second voter.
#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_is_being_compared_confirms_no_renewal() {
    let mut cluster = Cluster::start(1, 0).await;
    let lease = cluster.stores[0].etcd().grant(600).await;
    cluster.stores[0].etcd().put_pod("old", "n1").await;
    let store = cluster.stores[0].patient_etcd();
    let added = Member {
        id: 2,
        client_ur_ls: vec![format!("http://{}:1", cluster.stores[0].ip)],
        ..Member::default()
    };
    let members = ClusterClient::new(store.channel.clone());
    let list_both = tower::service_fn(move |request: tonic::Request<MemberListRequest>| {
        let (mut members, added) = (members.clone(), added.clone());
        async move {
            let mut answer = members
                .member_list(request.into_inner())
                .await?
                .into_inner();
            answer.members.push(added);
            Ok(tonic::Response::new(answer))
        }
    });
    let has_forked = Arc::new(AtomicBool::new(false));
    let is_fork = has_forked.clone();
    let server = go_between(&cluster, move |request| {
        match (request.uri().path(), is_fork.load(SeqCst)) {
            (path, true) if path.ends_with("KV/Range") => Break(pending().boxed()),
            (path, false) if path.ends_with("/MemberList") => {
                let (mut grpc, list) = (
                    tonic::server::Grpc::new(ProstCodec::default()),
                    list_both.clone(),
                );
                Break(async move { grpc.unary(list, request).await }.boxed())
            }
            _ => edit_probe(&store.channel, request, hide_timelines),
        }
    })
    .await;
    let (url, reset) = resettable(&cluster, &server).await;
    cluster.add_cache(&url, &[]).start();
    cluster.ready().await;

    let (fork, cache) = (&cluster.stores[0], &cluster.caches[0]);
    // The copy must have the cache's note, or its lower revision would give the fork away at once.
    let has_note = async || fork.etcd().get("tidemark_etcd_history").await.is_some();
    until("the note", has_note).await;
    fork.pause();
    let disk = fork.copy_disk();
    fork.resume();
    let revoke = LeaseRevokeRequest { id: lease };
    fork.etcd().lease().lease_revoke(revoke).await.unwrap();
    fork.kill();
    has_forked.store(true, SeqCst);
    reset.notify_waiters();
    go_back(fork, &disk).await;
    assert_eq!(fork.etcd().renew(lease).await, Some(600));
    until("the comparison", async || cache.log().contains("comparing")).await;
    assert_eq!(cache.patient_etcd().renew(lease).await, None);
}
