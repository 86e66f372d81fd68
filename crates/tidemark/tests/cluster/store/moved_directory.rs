//! A member writes only to the directory that it has locked.

use std::fs;

use super::*;

#[tokio::test]
async fn a_member_leaves_a_new_directory_at_its_path_alone() {
    let cluster = stores(1, &SMALL_LOG).await;
    let store = &cluster.stores[0];
    fs::rename(&store.data_dir, cluster.path().join("moved")).unwrap();
    fs::create_dir(&store.data_dir).unwrap();
    // Each of these fills a segment of the log.
    for _ in 0..5 {
        store.etcd().put("/a", noise(600_000)).await;
    }
    assert_eq!(fs::read_dir(&store.data_dir).unwrap().count(), 0);
}
