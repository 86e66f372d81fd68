//! The operator's commands when their member or their reader goes away.

use std::fs;
use std::time::Duration;

use super::*;
use crate::harness::{PATIENCE, Process};

#[tokio::test]
async fn a_backup_fails_if_its_member_freezes_during_the_download() {
    let cluster = stores(1, &[]).await;
    let store = &cluster.stores[0];
    for key in 0..48 {
        store.etcd().put(&format!("/{key}"), noise(1 << 20)).await;
    }
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("backup");
    let freeze = async {
        while fs::read_dir(&directory).unwrap().next().is_none() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        store.pause();
    };
    let backup = ["backup", file.to_str().unwrap()];
    let backup = tokio::time::timeout(PATIENCE, cluster.cli(&backup));
    tokio::join!(backup, freeze).0.expect("it hangs").failure();
}

#[tokio::test]
async fn a_replacement_is_whole_although_nobody_reads_its_output() {
    let cluster = stores(2, &[]).await;
    let (kept, lost) = (&cluster.stores[0], &cluster.stores[1]);
    lost.kill();
    let at_kept = format!("--endpoints={}", kept.url);
    let overrule = ["overrule", "--accept-data-loss", &at_kept];
    until("the overrule", async || tidemark(overrule).await.succeeded).await;
    let url = format!("http://{}:1", lost.ip);
    let mut replace = Process::command(["member", "replace", &lost.name, "new", &url, &at_kept]);
    let (_, unread) = std::io::pipe().unwrap();
    assert!(replace.stdout(unread).status().unwrap().success());
    let list = tidemark(["member", "list", &at_kept]).await.success();
    assert!(list.contains(&url) && !list.contains(&lost.name), "{list}");
}
