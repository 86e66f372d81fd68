//! Every cache and edge agrees on whom it concerns when an object is overwritten with something else.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tidemark_kube::own_keys::listing_key;
use tidemark_proto::etcdserverpb::PutRequest;

use super::*;
use crate::harness::{
    Cluster, refuse, start_as_if_on_etcd, start_cache_behind, start_with_damage_of_0_5,
};
use crate::store::new_history::{back_up, restore};

const NOT_THAT_POD: [&str; 8] = [
    "{}",
    r#"{"spec":"{}"}"#,
    r#"{"kind":"ConfigMap","metadata":{"labels":{"app":"shop"}}}"#,
    r#"{"apiVersion":"v2","spec":{}}"#,
    r#"{"metadata":{"name":"else"},"spec":{"nodeName":"elsewhere"}}"#,
    r#"{"metadata":{"labels":{"tier":2}},"spec":{}}"#,
    r#"{"kind":"List","items":[{"spec":{"nodeName":"n1"}}]}"#,
    "k8s\0\x0a\x0f\x0a\x02v1\x12\x09ConfigMap\x12\0",
];

fn on_node(nth: usize) -> String {
    format!("{PODS}?fieldSelector=spec.nodeName=n{nth}")
}

/// Gives each sort of value a pod on a node of its own, and writes it over that pod twice.
async fn overwrite_pods(store: &Etcd, directory: &str) -> i64 {
    for (nth, value) in NOT_THAT_POD.into_iter().enumerate() {
        let key = format!("{directory}/default/p{nth}");
        let good = json!({"spec": {"nodeName": format!("n{nth}")}});
        for value in [&good.to_string(), value, value] {
            store.put(&key, value).await;
        }
    }
    let never_bound = format!("{directory}/other/waiting");
    store.put(&never_bound, "{}").await;
    store.put(&never_bound, "{}").await
}

async fn assert_only_their_nodes_fail(cluster: &Cluster) {
    for cache in &cluster.caches {
        let http = cache.http();
        for nth in 0..NOT_THAT_POD.len() {
            let message = expect_status(&http.get(&on_node(nth)).await, 500);
            assert!(message.contains(&format!("default/p{nth}")), "{message}");
        }
        assert!(http.names(&on_node(99)).await.is_empty());
        assert_eq!(
            http.names("/api/v1/namespaces/other/pods").await,
            ["waiting"]
        );
    }
}

fn pods_under(prefix: &str) -> String {
    format!("[[collection]]\nplural = 'pods'\nowner = 'spec.nodeName'\nprefix = '{prefix}'")
}

/// Starts a cache that takes the store for etcd. Until then the store takes any value for `collections`.
async fn declare_as_if_on_etcd(cluster: &mut Cluster, collections: &str) {
    let file = declare(cluster, collections);
    start_cache_behind(cluster, &["--collections", &file], |request| match request
        .uri()
        .path()
        .starts_with("/tidemark.")
    {
        true => refuse(tonic::Status::unimplemented("")),
        false => Continue(request),
    })
    .await;
    cluster.ready().await;
}

fn declare(cluster: &Cluster, collections: &str) -> String {
    let path = cluster.path().join("collections.toml");
    std::fs::write(&path, collections).unwrap();
    path.to_str().unwrap().to_owned()
}

#[tokio::test]
async fn a_pod_that_was_overwritten_in_0_5_fails_its_node_alone_under_any_prefix() {
    for prefix in ["pods", "workloads"] {
        let mut cluster = start_with_damage_of_0_5("overwritten").await;
        let file = declare(&cluster, &pods_under(prefix));
        let (url, arguments) = (cluster.stores[0].url.clone(), ["--collections", &file]);
        // Nothing says any more that this one never had a node, so it is written anew.
        let (store, waiting) = (
            cluster.stores[0].etcd(),
            format!("/registry/{prefix}/other/waiting"),
        );
        store.delete(&waiting).await;
        store.put(&waiting, "{}").await;
        cluster.add_cache(&url, &arguments).start();
        cluster.add_edge(1, &arguments).start();
        cluster.ready().await;
        assert_only_their_nodes_fail(&cluster).await;
    }
}

#[tokio::test]
async fn in_front_of_etcd_the_history_tells_whom_an_overwritten_pod_concerns() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let last = overwrite_pods(&store, "/registry/workloads").await;
    declare_as_if_on_etcd(&mut cluster, &pods_under("workloads")).await;
    assert_only_their_nodes_fail(&cluster).await;
    store.compact(last).await;
    assert_only_their_nodes_fail(&cluster).await;
}

/// The store judges no value of a tenant that it does not list, just as etcd judges none.
#[tokio::test]
async fn a_pod_that_is_overwritten_under_a_running_cache_fails_its_node_alone() {
    let arguments = ["--prefix=/blue/", "--tenant=/blue/"];
    for is_etcd in [false, true] {
        let cluster = if is_etcd {
            start_as_if_on_etcd(&arguments).await
        } else {
            let mut cluster = Cluster::builder().cache_args(&arguments).start().await;
            cluster.add_edge(1, &arguments).start();
            cluster.ready().await;
            cluster
        };
        let store = cluster.stores[0].etcd();
        let first = store.put("/blue/pods/default/first", "{}").await;
        let mut watches = Vec::new();
        for cache in &cluster.caches {
            for nth in 0..NOT_THAT_POD.len() {
                let own = format!("fieldSelector=spec.nodeName=n{nth}");
                watches.push(cache.http().watch(&watch_path(first, &own)).await);
            }
        }
        store.delete(&listing_key("/blue/")).await;
        overwrite_pods(&store, "/blue/pods").await;
        for watch in &mut watches {
            assert_eq!(watch.next_change().await["type"], "ADDED");
            expect_error(watch, 500).await;
        }
        assert_only_their_nodes_fail(&cluster).await;
        cluster.caches[0].restart().await;
        assert_only_their_nodes_fail(&cluster).await;
    }
}

#[tokio::test]
async fn in_front_of_etcd_a_partial_object_is_damaged_once_the_version_before_is_gone() {
    const KEY: &str = "/registry/shop.example/placements/default/a";
    const ON_H1: &str = "/apis/shop.example/v1/placements?fieldSelector=spec.host=h1";
    let placements = "[[collection]]\ngroup = 'shop.example'\nversion = 'v1'\nkind = 'Placement'\n\
                      plural = 'placements'\nowner = 'spec.host'\n";
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put(KEY, r#"{"spec":{"host":"h1"}}"#).await;
    store.put(KEY, r#"{"status":{}}"#).await;
    let web = "/registry/workloads/default/web";
    store.put(web, r#"{"spec":{"nodeName":"n1"}}"#).await;
    let emptied = store.put(web, "{}").await;
    declare_as_if_on_etcd(
        &mut cluster,
        &[placements, &pods_under("workloads")].concat(),
    )
    .await;
    let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
    assert!(expect_status(&http.get(ON_H1).await, 500).contains(KEY));
    assert!(http.names(&ON_H1.replace("h1", "h2")).await.is_empty());

    store.compact(emptied).await;
    cache.restart().await;
    let http = cache.http();
    assert!(expect_status(&http.get(ON_H1).await, 500).contains(KEY));
    assert!(expect_status(&http.get(&on_node(1)).await, 500).contains(web));
    store.put(web, r#"{"spec":{}}"#).await;
    assert!(http.names(&on_node(1)).await.is_empty());
}

#[tokio::test]
async fn a_partial_object_that_the_store_has_judged_is_served_after_compaction_and_restore() {
    let mut cluster = Cluster::start(1, 0).await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    store.put(&pod_key("kept"), "{}").await;
    let keep = PutRequest {
        key: pod_key("kept").into(),
        ignore_value: true,
        ..PutRequest::default()
    };
    store.kv().put(keep).await.unwrap();
    for value in [
        r#"{"spec":{"nodeName":"n1"}}"#,
        r#"{"spec":{}}"#,
        "{}",
        "{}",
    ] {
        store.put(&pod_key("left"), value).await;
    }
    restore(&cluster, &back_up(&cluster).await).await;
    cluster.add_cache(&url, &[]).start();
    cluster.add_edge(1, &[]).start();
    cluster.ready().await;
    for cache in &cluster.caches {
        assert!(cache.http().names(&on_node(1)).await.is_empty());
        assert_eq!(cache.http().names(PODS).await, ["kept", "left"]);
    }
}

/// So it is with what an import brings, and with what a member of 0.5.0 has proposed.
#[tokio::test]
async fn a_partial_object_that_the_store_has_not_judged_never_looks_deleted() {
    for is_compacted in [false, true] {
        let mut cluster = Cluster::start(1, 0).await;
        let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
        let last = overwrite_pods(&store, "/registry/workloads").await;
        if is_compacted {
            store.compact(last).await;
        }
        let file = declare(&cluster, &pods_under("workloads"));
        cluster.add_cache(&url, &["--collections", &file]).start();
        cluster.add_edge(1, &["--collections", &file]).start();
        cluster.ready().await;
        if !is_compacted {
            assert_only_their_nodes_fail(&cluster).await;
        }
        for cache in &cluster.caches {
            let message = expect_status(&cache.http().get(&on_node(0)).await, 500);
            assert!(message.contains("default/p0"), "{message}");
        }
    }
}

#[tokio::test]
async fn an_edge_looks_up_whom_a_damaged_secret_concerns() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    for name in ["a", "b"] {
        let value = json!({"metadata": {"labels": {"app": name}}}).to_string();
        store
            .put(&format!("/registry/secrets/default/{name}"), value)
            .await;
    }
    store.put("/registry/secrets/default/a", "{").await;
    let file = declare(&cluster, "[[collection]]\nplural = 'secrets'");
    cluster.add_edge(0, &["--collections", &file]).start();
    cluster.ready().await;
    let (http, path) = (
        cluster.caches[0].http(),
        "/api/v1/secrets?labelSelector=app",
    );
    assert_eq!(http.names(&format!("{path}=b")).await, ["b"]);
    expect_status(&http.get(&format!("{path}=a")).await, 500);
}

#[tokio::test]
async fn an_edge_is_not_sent_one_nodes_damaged_pods_for_another_node() {
    let mut cluster = start_with_damage_of_0_5("copied").await;
    let store = cluster.stores[0].etcd();
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let (edge, http) = (&cluster.caches[0], cluster.caches[0].http());
    let other = http.get(&on_node(2)).await;
    assert!(other.status == 200 && !other.headers.contains_key("warning"));
    assert!(edge.metric("tidemark_cache_slice_bytes").await < 50_000.0);
    expect_status(&http.get(&on_node(5)).await, 500);
    store.delete(&pod_key("large")).await;
    assert!(http.names(&on_node(5)).await.is_empty());
}

#[tokio::test]
async fn many_partial_versions_that_the_store_has_not_judged_take_few_calls() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let keys = ["default/emptied", "other/waiting"].map(|it| format!("/registry/workloads/{it}"));
    store.put(&keys[0], r#"{"spec":{"nodeName":"n1"}}"#).await;
    for _ in 0..300 {
        store
            .put_all(keys.clone().map(|key| (key, "{}".into())))
            .await;
    }
    let (file, calls) = (
        declare(&cluster, &pods_under("workloads")),
        Arc::new(AtomicUsize::new(0)),
    );
    let counted = calls.clone();
    start_cache_behind(&mut cluster, &["--collections", &file], move |request| {
        counted.fetch_add(request.uri().path().ends_with("/Replaced").into(), SeqCst);
        Continue(request)
    })
    .await;
    cluster.ready().await;
    let http = cluster.caches[0].http();
    assert!(expect_status(&http.get(&on_node(1)).await, 500).contains(&keys[0]));
    assert!(http.names(&on_node(2)).await.is_empty());
    assert_eq!(
        http.names("/api/v1/namespaces/other/pods").await,
        ["waiting"]
    );
    assert!(calls.load(SeqCst) < 100, "{calls:?}");
}
