//! Nothing that a node is told depends on the objects of other nodes.

use serde_json::{Value, json};
use tidemark_net::pki::Subject;

use crate::harness::*;

const PODS: &str = "/api/v1/namespaces/default/pods";
const TASKS: &str = "/apis/example.com/v1/tasks";
const OWNED_BY_NAME: &str = r#"
    [[collection]]
    group = "example.com"
    version = "v1"
    kind = "Task"
    plural = "tasks"
    prefix = "tasks"
    owner = "metadata.name"
"#;

/// The status, the revision in the header, and the body or the first event.
async fn answer(http: &Http, path: &str) -> (u16, Option<String>, Value) {
    let reply = http.get(path).await;
    let revision = reply.headers.get("tidemark-revision");
    let revision = revision.map(|it| it.to_str().unwrap().to_owned());
    let first = reply.text().lines().next().map(serde_json::from_str);
    (
        reply.status,
        revision,
        json!(first.map(Result::<Value, _>::unwrap)),
    )
}

/// What the node `n1` is told by a full cache and by an edge, in a cluster in which every other
/// write goes to an object of `n2` if `others_change`, and to an unrelated key if not.
async fn told_to_n1(others_change: bool) -> Vec<(String, (u16, Option<String>, Value))> {
    let mut cluster = Cluster::builder()
        .tls()
        .counting_from_one()
        .caches(0)
        .build();
    let file = cluster.path().join("collections.toml");
    std::fs::write(&file, OWNED_BY_NAME).unwrap();
    let declared = format!("--collections={}", file.display());
    let upstream = cluster.stores[0].proxied_url.clone();
    cluster.add_cache(&upstream, &[&declared, "--window-bytes=100KB"]);
    cluster.add_edge(1, &[&declared]);
    let (full, edge) = (&cluster.caches[0], &cluster.caches[1]);
    cluster.stores[0].start();
    full.start();
    full.ready().await;
    cluster.stores[0].ready().await;
    let store = cluster.stores[0].etcd();
    let change_theirs = async || {
        let task = json!({"metadata": {"name": "n2", "namespace": "a"}});
        let theirs = [
            (pod_key("theirs"), pod("theirs", "n2")),
            ("/registry/tasks/a/n2".into(), task),
        ];
        for (key, value) in theirs {
            let key = if others_change { &key } else { "/registry/x" };
            store.put(key, value.to_string()).await;
        }
    };
    store.put_pod("mine", "n1").await;
    store.put("/registry/x", "").await;
    let old = store.put("/registry/x", "").await;
    change_theirs().await;
    // The second of these replaces more than the window holds, so the window begins after it.
    store.put("/registry/large", [0; 200_000]).await;
    let trimmed = store.put("/registry/large", "").await;
    store.compact(trimmed).await;
    // The newest revision never leaves the window.
    store.put("/registry/x", "").await;
    until("the window to move on", async || {
        full.metric("tidemark_cache_window_floor").await == trimmed as f64
    })
    .await;
    change_theirs().await;
    let head = store.put("/registry/x", "").await;
    full.reached(head).await;
    edge.start();
    edge.ready().await;

    let mut told = Vec::new();
    for cache in [full, edge] {
        let http = Http::new(&cluster.credentials(&Subject::node("n1")), &cache.url);
        for (path, fields) in [
            (PODS, "spec.nodeName=n1"),
            (PODS, "spec.nodeName=n1,metadata.name=theirs"),
            (PODS, "spec.nodeName=n1,spec.nodeName=n2"),
            (TASKS, "metadata.name=n1"),
        ] {
            for verb in ["resourceVersionMatch=Exact", "watch=true&timeoutSeconds=1"] {
                let path = format!("{path}?fieldSelector={fields}&resourceVersion={old}&{verb}");
                let http = http.clone();
                told.push(async move {
                    let answer = answer(&http, &path).await;
                    (format!("{} {path}", cache.name), answer)
                });
            }
        }
    }
    futures::future::join_all(told).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_told_the_same_about_the_past_whether_or_not_other_nodes_objects_changed() {
    let (with, without) = tokio::join!(told_to_n1(true), told_to_n1(false));
    let differing = Vec::from_iter(with.iter().zip(&without).filter(|(a, b)| a != b));
    assert!(differing.is_empty(), "{differing:#?}");
    // The edge's answer needs an index that the member began before the compaction.
    for told_by_one_cache in with.chunks(with.len() / 2) {
        let (asked, (status, _, event)) = &told_by_one_cache[1];
        assert_eq!((*status, event), (200, &Value::Null), "{asked}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_learns_nothing_of_another_nodes_pod_by_asking_for_it_or_from_an_error() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    cluster.add_edge(0, &["--slice-bytes=1MiB"]).start();
    cluster.ready().await;
    let (store, edge) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let http = Http::new(&cluster.credentials(&Subject::node("n1")), &edge.url);
    let mut large = pod("theirs", "n2");
    large["padding"] = "x".repeat(100_000).into();
    store.put(&pod_key("theirs"), large.to_string()).await;
    store.put_pod("mine", "n1").await;
    for (name, status) in [("mine", 200), ("theirs", 403), ("absent", 403)] {
        assert_eq!(http.get(&format!("{PODS}/{name}")).await.status, status);
    }

    // Others are told the version that it names.
    let mut moved = pod("mine", "n2");
    (moved["apiVersion"], moved["metadata"]["uid"]) = ("payroll/v1".into(), "1".into());
    store.put(&pod_key("mine"), moved.to_string()).await;
    let told = cluster.caches[0].http().get(&format!("{PODS}/mine")).await;
    assert!(told.text().contains("payroll"), "{}", told.text());
    for path in ["/mine", "?fieldSelector=spec.nodeName=n1"] {
        let answer = http.get(&format!("{PODS}{path}")).await;
        assert!(answer.status == 500 && !answer.text().contains("payroll"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_node_resumes_although_another_nodes_pod_was_damaged_meanwhile() {
    let cluster = Cluster::builder()
        .cache_args(&["--window-bytes=100KB"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    store.put_pod("theirs", "n2").await;
    let idle = store.put_pod("mine", "n1").await;
    store
        .put(&pod_key("theirs"), unreadable_pod("default", "theirs"))
        .await;
    store.put("/registry/large", [0; 200_000]).await;
    let trimmed = store.put("/registry/large", "").await;
    store.put("/registry/x", "").await;
    until("the window to move on", async || {
        cache.metric("tidemark_cache_window_floor").await >= trimmed as f64
    })
    .await;
    store.compact(trimmed).await;
    let path = format!("{PODS}?fieldSelector=spec.nodeName=n1&watch=true&resourceVersion={idle}");
    let mut watch = cache.http().watch(&path).await;
    store.put_pod("mine", "n1").await;
    assert_eq!(watch.next_change().await["type"], "MODIFIED");
}
