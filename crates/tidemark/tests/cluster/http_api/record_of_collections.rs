//! Who writes the store's record of collections, and what a cache does if it is missing or another.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::DeleteRangeRequest;
use tidemark_proto::v3lockpb::UnlockRequest;
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tonic::{Code, Status};

use super::definitions::*;
use super::*;
use crate::harness::{Cluster, Etcd, Http, Node, prefix_end, refuse, start_cache_behind, until};

const OF_0_5: &str = "tidemark_definitions1_registry";

/// Checks that the log, `tidemark status` and the metric `name` all tell of something, with `advice`.
pub async fn expect_alert(cluster: &Cluster, cache: &Node, name: &str, advice: &str) {
    let metric = format!("tidemark_cache_collections_{name}");
    until("the alert", async || cache.metric(&metric).await == 1.0).await;
    until("the log", async || cache.log().contains(advice)).await;
    let status = cluster.cli(&["status", "--cache-urls", &cache.url]).await;
    let printed = status.stdout + &status.stderr;
    assert!(printed.contains(advice), "{printed}");
}

pub fn deletion_of(prefix: &str) -> DeleteRangeRequest {
    DeleteRangeRequest {
        key: prefix.to_owned().into(),
        range_end: prefix_end(prefix),
        prev_kv: false,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn caches_that_start_together_write_one_record() {
    let mut cluster = store_with_tasks().await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    let before = store.revision().await;
    for (name, more) in [("a", ""), ("b", BY_WISH), ("c", "")] {
        let file = declare(&cluster, name, more);
        cluster.add_cache(&url, &[&file]).start();
    }
    cluster.ready().await;
    let shown = cluster.cli(&["collections", "show"]).await.success();
    let expected = if shown.contains("wish") { 1 } else { 2 };
    for cache in &cluster.caches {
        let names = cache.http().names(&format!("{TASKS}?{ON_N1}")).await;
        assert_eq!(names.len(), expected);
    }
    assert_eq!(store.revision().await, before + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_with_another_file_serves_the_record_with_the_stricter_rights_and_alerts() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    let key = "/registry/example.com/tasks/a/one";
    store.put(key, r#"{"host":"n1","wish":"n2"}"#).await;
    let secrets = "[[collection]]\nplural = 'secrets'";
    apply(
        &cluster,
        &format!("shared = true\nselectable = ['wish']\n{secrets}"),
    )
    .await;
    let files = [
        declare(&cluster, "owned", ""),
        declare(&cluster, "by-wish", BY_WISH),
    ];
    cluster.add_cache(&url, &[]).start();
    cluster.add_cache(&url, &[&files[0]]).start();
    cluster.add_edge(0, &[&files[1]]).start();
    cluster.ready().await;
    let node = cluster.credentials(&Subject::client("system:node:n1", &[]));
    let own = format!("{TASKS}?{ON_N1}");
    let expected = [[200, 200, 200], [403, 200, 403], [403, 403, 403]];
    for (cache, expected) in cluster.caches.iter().zip(expected) {
        let (admin, node) = (cache.http(), Http::new(&node, &cache.url));
        assert_eq!(admin.names(&format!("{own},wish=n2")).await, ["one"]);
        let secrets = admin.get("/api/v1/secrets").await;
        let answers = [node.get(TASKS).await, node.get(&own).await, secrets];
        assert_eq!(answers.map(|it| it.status), expected);
    }
    let (differ, stricter) = ("tidemark_cache_collections_differ", &cluster.caches[1]);
    assert_eq!(cluster.caches[0].metric(differ).await, 0.0);
    expect_alert(&cluster, stricter, "differ", "tidemark collections apply").await;

    // A right that the record takes away ends the watches that have it.
    let following = Http::new(&node, &cluster.caches[0].url);
    let mut watch = following.stream(TASKS).await;
    watch.initial_state().await;
    let owned = files[0].strip_prefix("--collections=").unwrap();
    let command = ["collections", "apply", owned, "--drop=secrets"];
    cluster.cli(&command).await.success();
    stricter.reached(store.revision().await).await;
    store.put(key, r#"{"host":"n2"}"#).await;
    while let Some(event) = watch.try_next().await.unwrap() {
        assert_eq!(event["type"], "BOOKMARK");
    }
    cluster.ready().await;
    assert_eq!(following.get(TASKS).await.status, 403);
    assert_eq!(stricter.metric(differ).await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_administrator_changes_the_record_on_any_port() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    let file = declare(&cluster, "own", "");
    cluster.add_cache(&url, &[&file]).start();
    cluster.ready().await;
    let record = store.get(RECORD).await.unwrap();
    let ports = [url, cluster.caches[0].proxied_etcd_url.clone()];
    for roles in [&[Role::Writer][..], &[Role::Writer, Role::Secrets]] {
        let credentials = cluster.credentials(&Subject::client("w", roles));
        for writer in ports.iter().map(|url| Etcd::new(&credentials, url)) {
            let unlock = UnlockRequest { key: RECORD.into() };
            let mut locks = LockClient::new(writer.channel.clone());
            let delete = async |prefix| writer.kv().delete_range(deletion_of(prefix)).await;
            let outcomes = [
                writer.try_put(RECORD, "{}").await.err(),
                writer
                    .try_put("/blue/tidemark%collections", "{}")
                    .await
                    .err(),
                delete("/registry/t").await.err(),
                delete("tidemark_").await.err(),
                locks.unlock(unlock).await.err(),
            ];
            let codes = outcomes.map(|it| it.map(|it| it.code()));
            assert_eq!(codes, [Some(Code::PermissionDenied); 5]);
            delete("/blue/").await.unwrap();
        }
    }
    assert_eq!(store.get(RECORD).await.unwrap(), record);
    apply(&cluster, BY_WISH).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_record_is_put_back_and_nothing_resumes_from_before() {
    for is_running in [true, false] {
        let mut cluster = start_with_tasks().await;
        let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
        cluster.caches[0].kill();
        let before = apply(&cluster, BY_WISH).await;
        let cache = match is_running {
            true => {
                cluster.add_cache(&url, &[]).start();
                cluster.caches[1].ready().await;
                store.delete(RECORD).await;
                &cluster.caches[1]
            }
            false => {
                store.delete(RECORD).await;
                cluster.caches[0].start();
                &cluster.caches[0]
            }
        };
        until("a record", async || store.get(RECORD).await.is_some()).await;
        let names = cache.http().names(&format!("{TASKS}?{ON_N1}")).await;
        assert_eq!(names.len(), if is_running { 1 } else { 2 });
        assert!(has_expired(&cluster, cache, ON_N1, before).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_never_read_a_deleted_record_does_not_replace_it_by_the_defaults() {
    let mut cluster = store_with_tasks().await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    apply(&cluster, "").await;
    store.delete(RECORD).await;
    cluster.add_cache(&url, &[]).start();
    let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
    let is_refused = async |path| {
        let reply = http.try_get(path).await;
        reply.is_ok_and(|it| it.status == 429 && it.text().contains("has been deleted"))
    };
    until("the refusal", async || is_refused(TASKS).await).await;
    assert!(is_refused(PODS).await);
    assert_eq!(store.get(RECORD).await, None);
    cache.reached(apply(&cluster, "").await).await;
    assert_eq!(http.names(TASKS).await, ["one", "two"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_prefix_stays_retired_when_its_keys_are_deleted() {
    let mut cluster = Cluster::start(1, 0).await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    let moving = ["collections", "move", "--from=/registry/", "--to=/blue/"];
    cluster.cli(&moving).await.success();
    store.delete(RECORD).await;
    store.put_pod("stray", "n1").await;
    let file = declare(&cluster, "own", "");
    cluster.add_cache(&url, &[&file]).start();
    let http = cluster.caches[0].http();
    until("the refusal", async || {
        let reply = http.try_get(PODS).await;
        reply.is_ok_and(|it| it.status == 429 && it.text().contains("moved to /blue/"))
    })
    .await;
    let applied = cluster.cli(&["collections", "apply", "/dev/null"]).await;
    assert!(applied.failure().contains("moved to /blue/"));
    assert_eq!(store.get(RECORD).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_that_a_cache_does_not_understand_is_refused_until_it_is_replaced() {
    let cluster = start_with_tasks().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let before = store.put_pod("a", "n1").await;
    let mut record: Value = serde_json::from_str(&store.get(RECORD).await.unwrap()).unwrap();
    record["collections"][0]["later"] = json!(true);
    cache
        .reached(store.put(RECORD, record.to_string()).await)
        .await;
    assert!(expect_status(&cache.http().get(TASKS).await, 429).contains("later"));
    assert_eq!(cache.http().names(PODS).await, ["a"]);
    for value in [r#"{"format":2}"#, "junk"] {
        store.put(RECORD, value).await;
        assert!(expect_status(&cache.http().get(PODS).await, 429).contains(RECORD));
        expect_alert(&cluster, cache, "refused", "tidemark collections apply").await;
    }
    cache.reached(apply(&cluster, "").await).await;
    assert_eq!(cache.http().names(TASKS).await, ["one", "two"]);
    assert!(has_expired(&cluster, cache, ON_N1, before).await);
}

#[tokio::test]
async fn a_kind_is_listed_only_once_its_definition_is_recorded() {
    for refusal in [
        Status::resource_exhausted(""),
        Status::failed_precondition(""),
        Status::data_loss(""),
        Status::permission_denied(""),
    ] {
        let mut cluster = store_with_tasks().await;
        let before = cluster.stores[0].etcd().put_pod("a", "n1").await;
        let (file, refuses) = (
            declare(&cluster, "own", ""),
            Arc::new(AtomicBool::new(true)),
        );
        let flag = refuses.clone();
        start_cache_behind(&mut cluster, &[&file], move |request| {
            match flag.load(SeqCst) && request.uri().path().ends_with("/Txn") {
                true => refuse(refusal.clone()),
                false => Continue(request),
            }
        })
        .await;
        cluster.ready().await;
        let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
        assert_eq!(http.names(PODS).await, ["a"]);
        let resume = format!("{TASKS}?watch=true&resourceVersion={before}");
        for path in [TASKS, &resume] {
            assert!(expect_status(&http.get(path).await, 429).contains("cannot record"));
        }
        expect_alert(&cluster, cache, "refused", RECORD).await;
        refuses.store(false, SeqCst);
        until("a list", async || http.get(TASKS).await.status == 200).await;
        let refused = cache.metric("tidemark_cache_collections_refused").await;
        assert_eq!(refused, 0.0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_keeps_the_limits_of_0_5_and_refuses_another_file() {
    let mut cluster = store_with_tasks().await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    let since = store.put_pod("a", "n1").await;
    let old = json!({
        "example.com/v1/tasks": {"meanings": {r#"["/registry/example.com/tasks/","Task",true]"#: 0}, "since": 0},
        "example.com/v1/tasks host": {"meanings": {r#"[["host",""]]"#: 7}, "since": since},
    });
    store.put(OF_0_5, old.to_string()).await;
    let files = [
        declare(&cluster, "new", BY_WISH),
        declare(&cluster, "own", ""),
    ];
    cluster.add_cache(&url, &[&files[0]]).start();
    cluster.ready().await;
    let on_n1 = format!("{TASKS}?{ON_N1}");
    assert!(expect_status(&cluster.caches[0].http().get(&on_n1).await, 429).contains("0.5.0"));
    assert_eq!(store.get(RECORD).await, None);

    cluster.add_cache(&url, &[&files[1]]).start();
    cluster.ready().await;
    for cache in &cluster.caches {
        cache.reached(store.revision().await).await;
        assert!(!has_expired(&cluster, cache, ON_N1, since).await);
        assert!(has_expired(&cluster, cache, ON_N1, since - 1).await);
        assert!(!has_expired(&cluster, cache, "", since - 1).await);
    }
}
