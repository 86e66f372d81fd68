//! Rollbacks of etcd that only a cache's witness shows.

use std::ops::ControlFlow::{Break, Continue};

use tidemark_mirror::restores::{Mark, NOTE_KEY, Note};
use tidemark_proto::etcdserverpb::StatusRequest;
use tonic::Status;

use crate::harness::*;

const REFUSED: &str = "tidemark_cache_revisions_refused";

/// Calls `lose`, and puts the disk from before that under the cache, which is paused meanwhile.
async fn roll_back(cluster: &Cluster, lose: impl AsyncFnOnce() -> i64) -> i64 {
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    member.etcd().put_pod("kept", "n1").await;
    until("the note", async || {
        has_witnessed(cache, r#""has_id":true"#)
    })
    .await;
    member.stop().await;
    let backup = member.copy_disk();
    member.start();
    member.ready().await;
    let lost = lose().await;
    cache.pause();
    member.stop().await;
    member.restore_disk(&backup);
    member.start();
    member.ready().await;
    lost
}

fn has_witnessed(cache: &Node, text: &str) -> bool {
    let files = std::fs::read_dir(&cache.data_dir).into_iter().flatten();
    let mut contents = files.filter_map(|it| std::fs::read(it.ok()?.path()).ok());
    contents.any(|it| String::from_utf8_lossy(&it).contains(text))
}

/// Writes `key` at the revision of its `lost` version, and another key after it.
async fn reissue(store: &Etcd, key: &str, lost: i64) -> i64 {
    while store.put_eventually("/filler", "").await < lost - 1 {}
    assert_eq!(store.put(key, pod("plan", "n2").to_string()).await, lost);
    for _ in 0..10 {
        store.put("/filler", "").await;
    }
    store.revision().await
}

async fn lose_write(cluster: &Cluster, key: &str) -> i64 {
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    for _ in 0..10 {
        store.put_eventually("/filler", "").await;
    }
    let value = pod("plan", "n1").to_string();
    let lost = cache.etcd().put_eventually(key, value).await;
    until("the witness", async || has_witnessed(cache, key)).await;
    lost
}

async fn await_refusal(cache: &Node) {
    until("the refusal", async || cache.metric(REFUSED).await == 1.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_wakes_after_a_compaction_asks_what_a_restarted_one_asks() {
    let (cluster, key) = (start_as_if_on_etcd(&[]).await, pod_key("plan"));
    let lost = roll_back(&cluster, async || lose_write(&cluster, &key).await).await;
    let store = cluster.stores[0].etcd();
    store.compact(reissue(&store, &key, lost).await).await;
    cluster.caches[0].resume();
    await_refusal(&cluster.caches[0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_write_outside_the_prefix_is_noticed_and_its_acceptance_outlasts_a_restart() {
    let (cluster, key) = (start_as_if_on_etcd(&[]).await, "/outside/plan");
    let lost = roll_back(&cluster, async || lose_write(&cluster, key).await).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    reissue(&store, key, lost).await;
    cache.resume();
    await_refusal(cache).await;

    accept_restore(&cluster).await;
    store.put_pod("accepted", "n1").await;
    until("the witness", async || {
        has_witnessed(cache, &pod_key("accepted"))
    })
    .await;
    cache.restart().await;
    cache.ready().await;
    until("a verdict", async || cache.metric(REFUSED).await == 0.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_of_another_etcd_stops_only_its_own_cache_and_outlasts_the_mistake() {
    let (own, other) = tokio::join!(start_as_if_on_etcd(&[]), start_as_if_on_etcd(&[]));
    let cache = &own.caches[0];
    own.stores[0].etcd().put_pod("seen", "n1").await;
    until("the witness", async || {
        has_witnessed(cache, &pod_key("seen"))
    })
    .await;
    let mistyped = go_between(&other, |request| {
        match request.uri().path().starts_with("/tidemark.") {
            true => refuse(Status::unimplemented("")),
            false => Continue(request),
        }
    })
    .await;
    let right = cache.arguments.lock().clone();
    let upstream = right.iter().position(|it| it == "--upstream").unwrap() + 1;
    cache.arguments.lock()[upstream] = mistyped;
    cache.restart().await;
    cache.ready().await;
    until("the refusal", async || {
        cache.log().contains("witness is of another etcd")
    })
    .await;
    await_refusal(cache).await;
    let note = other.stores[0]
        .etcd()
        .get(str::from_utf8(&NOTE_KEY).unwrap())
        .await;
    assert!(
        !serde_json::from_str::<Note>(&note.unwrap())
            .unwrap()
            .is_reused
    );
    assert!(has_witnessed(cache, &pod_key("seen")));

    *cache.arguments.lock() = right;
    cache.restart().await;
    cache.ready().await;
    until("a verdict", async || cache.metric(REFUSED).await == 0.0).await;
}

/// Makes the store pass for an etcd that had reused revisions, and has just been restored as documented.
async fn as_if_bumped(cluster: &Cluster, quota: i64) -> (String, i64) {
    let store = cluster.stores[0].etcd();
    let status = async |store: Etcd| {
        let status = store.maintenance().status(StatusRequest {}).await;
        status.unwrap().into_inner()
    };
    let start = status(store.clone()).await.header.unwrap();
    let note = Note {
        mark: Mark {
            cluster_id: start.cluster_id,
            raft_index: 0,
            revision: start.revision,
        },
        is_reused: true,
        is_bumped: true,
        is_renewed: true,
        ..Note::default()
    };
    let key = str::from_utf8(&NOTE_KEY).unwrap().to_owned();
    store.put(&key, serde_json::to_vec(&note).unwrap()).await;
    let url = go_between(cluster, move |request| match request.uri().path() {
        path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
        path if path.ends_with("/Status") => {
            let store = store.clone();
            Break(Box::pin(async move {
                let mut status = status(store).await;
                status.raft_index = (status.header.unwrap().revision - start.revision) as u64;
                status.db_size_quota = quota;
                answer_with(status)
            }))
        }
        _ => Continue(request),
    });
    (url.await, start.revision)
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_documented_restore_of_reused_revisions_a_cache_or_the_operator_renews_every_key() {
    for has_cache in [true, false] {
        let mut cluster = Cluster::start(1, 0).await;
        let store = cluster.stores[0].etcd();
        store.put_pod("plan", "n1").await;
        store.put("/outside/plan", "confirmed").await;
        let (url, bumped_to) = as_if_bumped(&cluster, 1 << 30).await;
        if has_cache {
            cluster.add_cache(&url, &[]).start();
            cluster.ready().await;
            let cache = &cluster.caches[0];
            until("the rewrite", async || cache.metric(REFUSED).await == 0.0).await;
        } else {
            (tidemark(["accept-restore", "--etcd-servers", &url]).await).success();
        }
        for key in [&*pod_key("plan"), "/outside/plan"] {
            let [version] = &store.list(key).await.0[..] else {
                panic!("{key} is gone");
            };
            assert!(
                version.mod_revision > bumped_to && version.version == 2,
                "{version:?}"
            );
        }
        assert_eq!(store.get("/outside/plan").await.unwrap(), "confirmed");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_that_would_fill_etcd_is_not_begun() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put("/outside/large", [b'x'; 1000]).await;
    let (url, _) = as_if_bumped(&cluster, 1).await;
    cluster.add_cache(&url, &[]).start();
    let cache = &cluster.caches[0];
    until("the refusal", async || {
        cache.log().contains("lacks the room")
    })
    .await;
    let refusal = tidemark(["accept-restore", "--etcd-servers", &url]).await;
    assert!(refusal.stderr.contains("--quota-backend-bytes"));
    assert_eq!(store.list("/outside/").await.0[0].version, 1);
}
