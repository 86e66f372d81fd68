//! An edge's resume fetches no state, so it learns of an encrypted value only from an event.

use super::*;
use crate::harness::Cluster;

#[tokio::test]
async fn a_watch_from_while_a_value_was_encrypted_expires_when_that_heals() {
    let mut cluster = Cluster::start(1, 0).await;
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    store.put(&pod_key("a"), "k8s:enc:aescbc:v1:key:").await;
    let later = store.put("/registry/configmaps/a/c", "{}").await;
    let path = watch_path(later, "fieldSelector=spec.nodeName=n1");
    let mut watch = cluster.caches[0].http().watch(&path).await;
    store.put_pod("a", "n1").await;
    expect_error(&mut watch, 410).await;
}
