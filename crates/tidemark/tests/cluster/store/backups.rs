//! `tidemark backup` destroys nothing unless it is told to.

use super::*;

#[tokio::test]
async fn a_backup_replaces_a_file_only_when_that_is_asked_for() {
    let cluster = stores(1, &[]).await;
    let path = cluster.path().join("monday.backup");
    let (file, read) = (path.to_str().unwrap(), || std::fs::read(&path).unwrap());
    cluster.cli(&["backup", file]).await.success();
    let first = read();
    cluster.stores[0].etcd().put("/later", "1").await;

    let error = cluster.cli(&["backup", file]).await.failure();
    assert!(
        error.contains(file) && error.contains("--overwrite"),
        "{error}"
    );
    assert!(read() == first);
    cluster
        .cli(&["backup", file, "--overwrite"])
        .await
        .success();
    assert!(read() != first);
}
