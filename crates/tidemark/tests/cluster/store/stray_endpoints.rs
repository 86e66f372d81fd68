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
    let error = run(&["put", "/lost", "x"], &all).await.failure();
    assert!(error.contains("only 1 of 3"), "{error}");
}

#[tokio::test]
async fn the_one_cache_that_answers_is_used_although_its_store_has_one_member() {
    let cluster = Cluster::start(1, 3).await;
    cluster.caches[1..].iter().for_each(Node::kill);
    let urls = Vec::from_iter(cluster.caches.iter().map(|cache| &cache.etcd_url[..]));
    let put = ["put", "/a", "x", "--endpoints", &urls.join(",")];
    tidemark(put).await.success();
}

#[tokio::test]
async fn status_fails_while_members_keep_different_histories() {
    let (one, other) = (stores(1, &[]).await, stores(1, &[]).await);
    let urls = format!("{},{}", one.stores[0].url, other.stores[0].url);
    let error = tidemark(["status", "--endpoints", &urls]).await.failure();
    assert!(error.contains("2 of 2 nodes are not ready"), "{error}");
}

/// A cluster that runs on copies of another's disks has its id, as a stray etcd does.
#[tokio::test]
async fn a_stray_with_the_clusters_id_is_not_taken_for_a_member() {
    let mut cluster = stores(2, &[]).await;
    let strays = Cluster::builder().stores(2).caches(0).build();
    cluster.stores.iter().for_each(Node::kill);
    for (store, stray) in cluster.stores.iter().zip(&strays.stores) {
        std::fs::create_dir(&stray.data_dir).unwrap();
        stray.restore_disk(&store.copy_disk());
        store.start();
        stray.start();
    }
    cluster.ready().await;
    super::membership::lay_out_newcomer(&mut cluster);
    let newcomer = &cluster.stores[2];
    let add = ["member", "add", &newcomer.name, &newcomer.proxied_url];
    cluster.cli(&add).await.success();
    newcomer.start();
    tokio::join!(newcomer.ready(), strays.ready());

    let urls = format!("{},{}", strays.stores[0].url, newcomer.url);
    let error = tidemark(["get", "/a", "--endpoints", &urls])
        .await
        .failure();
    assert!(error.contains("different clusters"), "{error}");
}
