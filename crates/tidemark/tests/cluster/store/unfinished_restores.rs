//! A restore that did not finish leaves no directory that passes for an empty one.

use std::fs;

use super::new_history::{back_up, run_restore};
use super::*;

#[tokio::test]
async fn a_member_refuses_the_directory_of_a_failed_restore_until_one_succeeds() {
    let cluster = stores(1, &[]).await;
    let store = &cluster.stores[0];
    store.etcd().put("/kept", "1").await;
    let (backup, damaged) = (back_up(&cluster).await, cluster.path().join("damaged"));
    fs::write(&damaged, &fs::read(&backup).unwrap()[..100]).unwrap();
    store.wipe();
    run_restore(&cluster, &damaged, &[]).await.failure();

    store.start();
    until("a verdict", async || {
        !store.is_running() || store.is_ready().await
    })
    .await;
    assert!(!store.is_running(), "it has founded an empty cluster");
    assert!(store.log().contains("did not finish"));

    // A restore that is killed at its last step leaves these too.
    for name in ["snapshot-00000000000000065536", "tmp-member-0"] {
        fs::write(store.data_dir.join(name), "left over").unwrap();
    }
    run_restore(&cluster, &backup, &[]).await.success();
    store.start();
    assert_eq!(agreed_keys([store]).await, ["/kept"]);
}

#[tokio::test]
async fn a_restore_tries_its_directory_before_it_reads_its_source() {
    let cluster = stores(1, &[]).await;
    let (store, missing) = (&cluster.stores[0], cluster.path().join("missing"));
    store.etcd().put("/kept", "1").await;
    store.kill();
    let error = run_restore(&cluster, &missing, &[]).await.failure();
    assert!(error.contains("not empty"), "{error}");
    store.start();
    assert_eq!(agreed_keys([store]).await, ["/kept"]);
}

#[tokio::test]
async fn a_restored_cluster_of_five_serves_once_two_lost_members_are_removed() {
    let cluster = stores(5, &[]).await;
    cluster.stores[0].etcd().put("/kept", "1").await;
    let backup = back_up(&cluster).await;
    cluster.stores.iter().for_each(Node::wipe);
    run_restore(&cluster, &backup, &[]).await.success();
    let (lost, left) = cluster.stores.split_at(2);
    left.iter().for_each(Node::start);
    let restored = &left[2];
    restored.listening().await;
    let remove = async |lost: &Node| {
        tidemark(["member", "remove", &lost.name, "--endpoints", &restored.url]).await
    };
    let error = remove(&lost[0]).await.failure();
    assert!(error.contains("try again"), "{error}");
    remove(&lost[1]).await.success();
    // The two that run now get their votes, and the store still lacks a fourth copy.
    remove(&lost[0]).await.success();
    assert_eq!(agreed_keys(left).await, ["/kept"]);
}
