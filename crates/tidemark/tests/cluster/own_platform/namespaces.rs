//! The namespaces that the objects imply.

use crate::harness::*;

#[tokio::test]
async fn every_namespace_exists_and_those_with_objects_are_listed_and_watched() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.add_edge(1, &[]).start();
    cluster.ready().await;
    let store = cluster.stores[0].etcd();
    for key in [
        "configmaps/a/x",
        "configmaps/a/y",
        "configmaps/a-b/x",
        "leases/a0/x",
        "secrets/hidden/x",
        "minions/n1",
    ] {
        store.put(&format!("/registry/{key}"), "{}").await;
    }
    for cache in &cluster.caches {
        let http = cache.http();
        assert_eq!(
            http.names("/api/v1/namespaces").await,
            ["a", "a-b", "a0", "default"]
        );
        assert_eq!(
            http.names("/api/v1/namespaces?labelSelector=kubernetes.io/metadata.name=a0")
                .await,
            ["a0"]
        );
        let unused = http.json("/api/v1/namespaces/unused").await;
        assert_eq!(
            [&unused["kind"], &unused["status"]["phase"]],
            ["Namespace", "Active"]
        );

        let (all, revision) = http
            .stream("/api/v1/namespaces")
            .await
            .initial_state()
            .await;
        assert_eq!(all.len(), 4);
        store.put("/registry/configmaps/new/x", "{}").await;
        let mut watch = http
            .watch(&format!(
                "/api/v1/namespaces?watch=true&resourceVersion={revision}"
            ))
            .await;
        for expected in ["ADDED", "DELETED"] {
            let event = watch.next_change().await;
            assert_eq!(
                [&event["type"], &event["object"]["metadata"]["name"]],
                [expected, "new"]
            );
            store.delete("/registry/configmaps/new/x").await;
        }
    }
}
