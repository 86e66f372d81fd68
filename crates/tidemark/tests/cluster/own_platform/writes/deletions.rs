//! The deletion of a collection that is too large to hold.

use super::*;

/// Config maps with this much in an annotation, of which every tenth has the label `kept`.
async fn put_maps(cluster: &Cluster, count: usize, bytes: usize) {
    let store = cluster.stores[0].etcd();
    for nth in 0..count {
        let label = if nth % 10 == 0 { "kept" } else { "other" };
        let metadata = json!({"labels": {label: ""}, "annotations": {"a": "x".repeat(bytes)}});
        let key = format!("/registry/configmaps/default/{nth:02}");
        (store.put(&key, json!({"metadata": metadata}).to_string())).await;
    }
}

async fn keys_left(cluster: &Cluster) -> usize {
    let store = cluster.stores[0].etcd();
    store.list("/registry/configmaps/").await.0.len()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_collection_of_more_than_a_clients_memory_for_writes_is_deleted() {
    let cluster = Cluster::builder().tls().start().await;
    put_maps(&cluster, 76, 1 << 20).await;
    let (http, path) = (
        cluster.caches[0].http(),
        format!("{MAPS}?labelSelector=!kept"),
    );
    let answer = expect(http.write("DELETE", &path, &json!({})).await, 200);
    assert_eq!(answer["status"], "Success");
    let kept = Vec::from_iter((0..8).map(|it| format!("{it}0")));
    assert_eq!(http.names(MAPS).await, kept);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_deletion_keeps_to_its_options_and_a_small_one_answers_with_its_list() {
    let cluster = Cluster::builder().tls().start().await;
    put_maps(&cluster, 12, 1 << 19).await;
    let delete = async |query: &str| {
        let (http, path) = (cluster.caches[0].http(), format!("{MAPS}?{query}"));
        expect(http.write("DELETE", &path, &json!({})).await, 200)
    };
    assert_eq!(delete("dryRun=All").await["kind"], "Status");
    assert_eq!(keys_left(&cluster).await, 12);
    let first = delete("limit=10").await;
    assert_eq!(keys_left(&cluster).await, 2);
    let next = first["metadata"]["continue"].as_str().unwrap();
    let rest = delete(&format!("continue={next}")).await;
    assert_eq!(rest["items"].as_array().unwrap().len(), 2);
    assert_eq!(keys_left(&cluster).await, 0);
}
