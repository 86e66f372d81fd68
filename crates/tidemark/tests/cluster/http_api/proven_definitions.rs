//! What follows from the collections alone is said only once they are proven to be the store's.

use super::definitions::*;
use super::*;
use crate::harness::{Cluster, Link};

const BY_WISH_N1: &str = "fieldSelector=wish=n1";

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_is_cut_off_neither_denies_nor_omits_what_has_been_declared() {
    let cluster = Cluster::start(1, 1).await;
    apply(&cluster, "").await;
    let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
    let (jobs, by_wish) = ("/apis/batch/v1/jobs", format!("{TASKS}?{BY_WISH_N1}"));
    expect_status(&http.get(jobs).await, 404);
    expect_status(&http.get(&by_wish).await, 400);

    cluster.isolate(cache, Link::Cut);
    let more = "selectable = ['wish']\n[[collection]]\ngroup = 'batch'\nplural = 'jobs'";
    apply(&cluster, more).await;
    for path in [jobs, &by_wish, "/apis", "/openapi/v3", "/%61pis"] {
        expect_status(&http.get(path).await, 429);
    }
    let job = "/apis/batch/v1/namespaces/a/jobs/j";
    expect_status(&http.write("DELETE", job, &json!({})).await, 429);
    assert_eq!(http.get("/version").await.status, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_starts_without_the_store_does_not_answer_from_the_default_collections() {
    let mut cluster = store_with_tasks().await;
    apply(&cluster, "").await;
    let url = cluster.stores[0].url.clone();
    cluster.stores[0].kill();
    cluster.add_cache(&url, &[]).start();
    cluster.caches[0].listening().await;
    expect_status(&cluster.caches[0].http().get("/apis").await, 429);
}

#[tokio::test]
async fn a_second_collection_of_the_kind_event_is_served() {
    let cluster = start_with_tasks().await;
    let alarms = "[[collection]]\ngroup = ''\nversion = 'v1'\nkind = 'Event'\nplural = 'alarms'";
    apply(&cluster, alarms).await;
    let store = cluster.stores[0].etcd();
    store.put("/registry/alarms/a/fire", "{}").await;
    let http = cluster.caches[0].http();
    assert_eq!(http.names("/api/v1/alarms").await, ["fire"]);
}
