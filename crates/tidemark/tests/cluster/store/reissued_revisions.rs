//! A revision that a lost history has issued is not taken for one of the present.

use super::*;
use crate::continuity::go_back;

#[tokio::test]
async fn a_lone_store_on_an_old_disk_cancels_a_watch_from_beyond_its_revision() {
    let mut cluster = stores(1, &[]).await;
    cluster.add_cache(&cluster.stores[0].url.clone(), &[]);
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let kept = store.etcd().put_pod("kept", "n1").await;
    store.pause();
    let disk = store.copy_disk();
    store.resume();
    // More than the cache writes for itself as it starts.
    let lost = kept + 50;
    while store.etcd().put_pod("lost", "n1").await < lost {}
    store.kill();
    go_back(store, &disk).await;

    cache.start();
    cache.ready().await;
    let mut watches = Vec::new();
    for node in [store, cache] {
        for after in [kept, lost] {
            watches.push((after, node.etcd().watch("/registry/pods/", after + 1).await));
        }
    }
    while store.etcd().put_pod("new", "n1").await <= lost {}
    for (after, mut watch) in watches {
        assert_eq!(watch.next().await.canceled, after == lost);
    }
}
