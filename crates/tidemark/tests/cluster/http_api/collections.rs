//! Collections other than pods, built in and declared.

use super::*;
use crate::harness::{Cluster, tidemark};

#[tokio::test]
async fn the_built_in_collections_are_served_from_kubernetes_keys() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    store
        .put("/registry/services/endpoints/shop/other", "not served")
        .await;
    for (key, path, kind) in [
        ("minions", "/api/v1/nodes", "Node"),
        ("services/specs/shop", "/api/v1/services", "Service"),
        ("configmaps/shop", "/api/v1/configmaps", "ConfigMap"),
        (
            "leases/shop",
            "/apis/coordination.k8s.io/v1/leases",
            "Lease",
        ),
        (
            "endpointslices/shop",
            "/apis/discovery.k8s.io/v1/endpointslices",
            "EndpointSlice",
        ),
    ] {
        let revision = store.put(&format!("/registry/{key}/a"), "{}").await;
        let list = http.json(path).await;
        assert_eq!(versions(&list), [format!("a@{revision}")]);
        assert_eq!(list["items"][0]["kind"], kind);
    }
}

#[tokio::test]
async fn the_collection_in_the_manual_is_discovered_selected_and_watched() {
    let manual = include_str!("../../../../../docs/collections.md");
    let declared = manual
        .split("```")
        .find_map(|block| block.strip_prefix("toml"))
        .unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, declared).unwrap();
    let arguments = [
        "--collections",
        file.path().to_str().unwrap(),
        "--prefix",
        "/platform/",
    ];
    let cluster = Cluster::builder().cache_args(&arguments).start().await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let put = async |name: &str, host: &str, queue: &str| {
        let task = json!({"spec": {"host": host, "queue": queue}});
        store
            .put(
                &format!("/platform/example.com/tasks/batch/{name}"),
                task.to_string(),
            )
            .await
    };
    put("t1", "n1", "fast").await;
    let listed = put("t2", "n1", "slow").await;

    assert_eq!(
        http.json("/apis/example.com/v1").await["resources"][0]["name"],
        "tasks"
    );
    let select = |fields: &str| format!("/apis/example.com/v1/tasks?fieldSelector={fields}");
    assert_eq!(
        http.names(&select("spec.host=n1,status.done=false")).await,
        ["t1", "t2"]
    );
    assert_eq!(http.names(&select("spec.queue=slow")).await, ["t2"]);
    assert!(http.names(&select("spec.queue=n1")).await.is_empty());
    let mut watch = http
        .watch(&format!(
            "{}&watch=true&resourceVersion={listed}",
            select("spec.queue=fast")
        ))
        .await;
    expect_change(&mut watch, "ADDED", "t2", put("t2", "n2", "fast").await).await;
}

#[tokio::test]
async fn a_cache_with_a_bad_collections_file_does_not_start() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "[[collection]]\nindexes = []").unwrap();
    let path = file.path().to_str().unwrap();
    let output = tidemark([
        "cache",
        "--upstream",
        "http://127.0.0.1:1",
        "--listen",
        "127.0.0.1:0",
        "--collections",
        path,
    ])
    .await;
    assert!(output.failure().contains("indexes"));
}
