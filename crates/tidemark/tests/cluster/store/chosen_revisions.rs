//! A revision that the operator chooses need only be above those that were issued.

use super::new_history::{back_up, run_restore};
use super::*;

#[tokio::test]
async fn a_watcher_that_was_up_to_date_is_cancelled_after_a_restore_just_above_it() {
    let cluster = stores(1, &[]).await;
    let store = &cluster.stores[0];
    let file = back_up(&cluster).await;
    let next = store.etcd().put("/lost", "").await + 1;
    store.wipe();
    let flag = format!("--revision={next}");
    run_restore(&cluster, &file, &[&flag]).await.success();
    store.start();
    store.ready().await;
    store.etcd().put("/new", "").await;
    assert!(too_old(&store.etcd(), next).await > next);
}

#[tokio::test]
async fn the_same_holds_for_a_new_cluster() {
    let cluster = stores(1, &["--first-revision=500"]).await;
    let etcd = cluster.stores[0].etcd();
    etcd.put("/new", "").await;
    assert!(too_old(&etcd, 500).await > 500);
}
