//! A command does not act on an empty cluster that has appeared at one of its addresses.

use super::*;

#[tokio::test]
async fn commands_take_the_cluster_of_most_addresses_or_fail() {
    let (cluster, stray) = (stores(3, &[]).await, stores(1, &[]).await);
    let [a, b, c] = &cluster.stores[..] else {
        unreachable!()
    };
    a.etcd().put("/kept", "here").await;
    let (stray, file) = (&stray.stores[0].url, cluster.path().join("backup"));
    let run = async |command: &[&str], urls: &[&str]| {
        tidemark([command, &["--endpoints", &urls.join(",")]].concat()).await
    };
    let (get, all) = (["get", "/kept"], [&stray[..], &a.url, &b.url]);
    assert!(run(&get, &all).await.success().contains("here"));
    let error = run(&get, &all[..2]).await.failure();
    assert!(error.contains("different clusters"), "{error}");

    // A member that cannot serve still says whose it is.
    b.kill();
    c.kill();
    let error = run(&get, &all).await.failure();
    assert!(error.contains("different clusters"), "{error}");

    a.kill();
    let error = run(&["backup", file.to_str().unwrap()], &all)
        .await
        .failure();
    assert!(error.contains("only 1 of 3"), "{error}");
}

#[tokio::test]
async fn status_fails_while_members_keep_different_histories() {
    let (one, other) = (stores(1, &[]).await, stores(1, &[]).await);
    let urls = format!("{},{}", one.stores[0].url, other.stores[0].url);
    let error = tidemark(["status", "--endpoints", &urls]).await.failure();
    assert!(error.contains("2 of 2 nodes are not ready"), "{error}");
}
