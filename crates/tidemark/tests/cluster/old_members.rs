//! A cache in front of a member that answers probes as release 0.3.0 does.

use std::ops::ControlFlow::{Break, Continue};

use futures::FutureExt;
use tidemark_proto::tidemark::v1::barrier_client::BarrierClient;
use tidemark_proto::tidemark::v1::{ProbeRequest, ProbeResponse};
use tonic_prost::ProstCodec;
use tower::ServiceExt;

use crate::continuity::{go_back, old_disk};
use crate::harness::*;
use crate::strays::names_once_served;

/// The URL of the first store, which knows no greetings and names no predecessors there.
async fn old_member(cluster: &Cluster) -> String {
    old_member_with_puts_at(cluster, &cluster.stores[0]).await
}

async fn old_member_with_puts_at(cluster: &Cluster, taker: &Node) -> String {
    let (channel, taker) = (cluster.stores[0].etcd().channel, taker.etcd().channel);
    go_between(cluster, move |request| {
        if request.uri().path().ends_with("/Put") {
            return Break(taker.clone().oneshot(request).map(Result::unwrap).boxed());
        }
        if !request.uri().path().ends_with("/Probe") {
            return Continue(request);
        }
        let store = BarrierClient::new(channel.clone());
        let probe = tower::service_fn(move |request: tonic::Request<ProbeRequest>| {
            let (mut store, mut request) = (store.clone(), request.into_inner());
            request.is_greeting = false;
            async move {
                Ok(tonic::Response::new(ProbeResponse {
                    predecessors: Vec::new(),
                    run_id: 0,
                    cluster_uptime_id: 0,
                    ..store.probe(request).await?.into_inner()
                }))
            }
        });
        let mut server = tonic::server::Grpc::new(ProstCodec::default());
        Break(async move { server.unary(probe, request).await }.boxed())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn its_overrule_is_followed() {
    let mut cluster = Cluster::start(3, 0).await;
    let old = old_member(&cluster).await;
    let upstream = [&*old, &cluster.stores[1].proxied_url].join(",");
    cluster.add_cache(&upstream, &[]).start();
    cluster.ready().await;
    let (survivor, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cluster.isolate(cache, Link::Cut);
    cluster.stores[1..].iter().for_each(Node::kill);
    let overrule = [
        "overrule",
        "--accept-data-loss",
        "--endpoints",
        &survivor.url,
    ];
    until("the overrule", async || tidemark(overrule).await.succeeded).await;
    survivor.ready().await;
    survivor.etcd().put_pod("a", "n1").await;
    assert_eq!(names_once_served(cache).await, ["a"]);
}

/// It cannot say whether the store has been restored since that revision.
#[tokio::test(flavor = "multi_thread")]
async fn no_watch_resumes_from_before_the_start_of_the_cache() {
    let mut cluster = Cluster::start(1, 0).await;
    let held = cluster.stores[0].etcd().put_pod("a", "n1").await;
    cluster.stores[0].etcd().put_pod("b", "n1").await;
    let old = old_member(&cluster).await;
    let mut arguments = cluster.add_edge(0, &[]).arguments.lock().clone();
    let flag = arguments.iter().position(|it| it == "--upstream").unwrap();
    arguments[flag + 1] = old;
    let edge = &cluster.caches[0];
    *edge.arguments.lock() = arguments;
    edge.start();
    edge.ready().await;
    let first_event = async |after| {
        let path = "/api/v1/namespaces/default/pods?fieldSelector=metadata.name=a&watch=true";
        let path = format!("{path}&resourceVersion={after}");
        edge.http().watch(&path).await.next_change().await
    };
    let listed = cluster.stores[0].etcd().put_pod("c", "n1").await;
    cluster.stores[0].etcd().put_pod("a", "n2").await;
    assert_eq!(first_event(held).await["object"]["code"], 410);
    assert_eq!(first_event(listed).await["type"], "MODIFIED");
}

/// It names no run that a write could name, and the proxy keeps the cache's connections open.
#[tokio::test(flavor = "multi_thread")]
async fn it_gets_no_write_once_the_cache_has_refused_its_older_disk() {
    let mut cluster = Cluster::start(1, 0).await;
    let disk = old_disk(&cluster).await;
    let old = old_member(&cluster).await;
    cluster.add_cache(&old, &[]).start();
    cluster.ready().await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cache.etcd().put_pod("lost", "n1").await;
    assert_eq!(names_once_served(cache).await, ["lost", "old"]);
    cache.pause();
    go_back(store, &disk).await;
    cache.resume();
    until("the refusal", async || {
        cache.log().contains("is not the one")
    })
    .await;
    assert!(cache.patient_etcd().try_put("/written", "").await.is_err());
    assert_eq!(store.etcd().get("/written").await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_a_proxy_delivers_to_another_cluster_is_not_confirmed() {
    let (mut cluster, other) = (Cluster::start(1, 0).await, Cluster::start(1, 0).await);
    let old = old_member_with_puts_at(&cluster, &other.stores[0]).await;
    cluster.add_cache(&old, &[]).start();
    cluster.ready().await;
    let client = cluster.caches[0].patient_etcd();
    let refusal = client.try_put("/written", "").await.unwrap_err();
    assert!(refusal.message().contains("withheld"), "{refusal}");
    assert!(other.stores[0].etcd().get("/written").await.is_some());
}
