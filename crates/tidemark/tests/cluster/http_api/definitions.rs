//! No watch and no paged list goes on under another definition than it began with.

use std::ops::ControlFlow::Continue;

use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tonic::Status;

use super::*;
use crate::harness::{Cluster, Http, Node, eventually, refuse, start_cache_behind};

const TASKS: &str = "/apis/example.com/v1/tasks";

/// Writes a file that declares tasks with `more`, and returns the argument that names it.
fn declare(cluster: &Cluster, name: &str, more: &str) -> String {
    let path = cluster.path().join(name);
    let kind = "group = 'example.com'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'";
    std::fs::write(
        &path,
        format!("[[collection]]\n{kind}\nowner = 'host'\n{more}"),
    )
    .unwrap();
    format!("--collections={}", path.display())
}

/// Whether a watch from `revision` gets a 410. If not, it must bring the next write.
async fn has_expired(cluster: &Cluster, cache: &Node, query: &str, revision: i64) -> bool {
    let path = format!("{TASKS}?watch=true&resourceVersion={revision}&{query}");
    let mut watch = cache.http().watch(&path).await;
    for prefix in ["example.com/tasks", "moved"] {
        let key = format!("/registry/{prefix}/a/both");
        cluster.stores[0]
            .etcd()
            .put(&key, r#"{"host":"n1","wish":"n1"}"#)
            .await;
    }
    watch.next_change().await["object"]["code"] == 410
}

async fn start_with_tasks() -> Cluster {
    let mut cluster = Cluster::start(1, 0).await;
    for name in ["one", "two"] {
        let key = format!("/registry/example.com/tasks/a/{name}");
        cluster.stores[0].etcd().put(&key, r#"{"host":"n1"}"#).await;
    }
    let (url, file) = (cluster.stores[0].url.clone(), declare(&cluster, "own", ""));
    cluster.add_cache(&url, &[&file]).start();
    cluster.ready().await;
    cluster
}

const ON_N1: &str = "fieldSelector=host=n1";

#[tokio::test]
async fn a_resume_or_a_page_expires_only_if_what_it_selects_by_has_changed() {
    let cluster = start_with_tasks().await;
    let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
    for (more, expire) in [
        ("selectable = ['wish']", [false, false]),
        ("paths = { host = 'wish' }", [true, false]),
        ("prefix = 'moved'", [true, true]),
    ] {
        let first = http.json(&format!("{TASKS}?limit=1")).await;
        declare(&cluster, "own", more);
        cache.restart().await;
        for (query, expires) in [ON_N1, ""].into_iter().zip(expire) {
            let has_expired = has_expired(&cluster, cache, query, revision_of(&first)).await;
            assert_eq!(has_expired, expires, "{more} {query}");
            let token = first["metadata"]["continue"].as_str().unwrap();
            let page = http.get(&format!("{TASKS}?continue={token}&{query}")).await;
            assert_eq!(page.status, if expires { 410 } else { 200 });
        }
        let listed = revision_of(&http.json(&format!("{TASKS}?resourceVersion=0")).await);
        assert!(!has_expired(&cluster, cache, ON_N1, listed).await);
    }
}

#[tokio::test]
async fn while_two_definitions_are_in_use_no_client_crosses_between_them() {
    let mut cluster = start_with_tasks().await;
    let file = declare(&cluster, "new", "paths = { host = 'wish' }");
    let url = cluster.stores[0].url.clone();
    cluster.add_cache(&url, &[&file]).start();
    cluster.ready().await;
    let (old, new) = (&cluster.caches[0], &cluster.caches[1]);
    let list =
        async |cache: &Node| revision_of(&cache.http().json(&format!("{TASKS}?{ON_N1}")).await);
    eventually("the older cache to notice", async || {
        old.log().contains("defines this differently").then_some(())
    })
    .await;
    assert!(has_expired(&cluster, old, ON_N1, list(new).await).await);
    let from_old = list(old).await;
    old.kill();
    eventually("the dispute to end", async || {
        assert!(has_expired(&cluster, new, ON_N1, from_old).await);
        (!has_expired(&cluster, new, ON_N1, list(new).await).await).then_some(())
    })
    .await;
    assert!(has_expired(&cluster, new, ON_N1, from_old).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_passes_no_read_on_to_a_cache_that_takes_it_for_other_keys() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    let wide = json!({"padding": "x".repeat(1 << 20)}).to_string();
    store.put("/registry/example.com/tasks/a/wide", wide).await;
    store.put("/registry/secrets/tasks/a/guarded", "{}").await;
    let guarded = declare(&cluster, "new", "prefix = 'secrets/tasks'");
    let open = declare(&cluster, "old", "");
    cluster.add_cache(&url, &[&guarded]).start();
    cluster.add_edge(1, &[&open, "--slice-bytes=1MiB"]).start();
    cluster.ready().await;
    let reader = cluster.credentials(&Subject::client("r", &[Role::Reader]));
    let answer = Http::new(&reader, &cluster.caches[1].url).get(TASKS).await;
    assert!(expect_status(&answer, 429).contains("other keys"));
}

#[tokio::test]
async fn a_cache_that_cannot_record_its_definition_resumes_nobody_from_before_its_start() {
    for (method, refusal) in [
        ("/Txn", Status::resource_exhausted("")),
        ("/Range", Status::permission_denied("")),
    ] {
        let mut cluster = start_with_tasks().await;
        let listed = revision_of(&cluster.caches[0].http().json(TASKS).await);
        cluster.caches[0].kill();
        let file = declare(&cluster, "new", "paths = { host = 'wish' }");
        let arguments = [&file, "--allow-empty-prefix"];
        start_cache_behind(&mut cluster, &arguments, move |request| {
            match request.uri().path().ends_with(method) {
                true => refuse(refusal.clone()),
                false => Continue(request),
            }
        })
        .await;
        cluster.caches[1].ready().await;
        assert!(has_expired(&cluster, &cluster.caches[1], ON_N1, listed).await);
    }
}

#[tokio::test]
async fn a_cache_that_has_not_read_the_record_resumes_nobody_from_its_first_revision() {
    let mut cluster = Cluster::start(1, 0).await;
    let first = cluster.stores[0].etcd().put_pod("a", "n1").await;
    start_cache_behind(
        &mut cluster,
        &["--allow-empty-prefix"],
        |request| match request.uri().path().ends_with("/Range") {
            true => refuse(Status::unavailable("")),
            false => Continue(request),
        },
    )
    .await;
    cluster.ready().await;
    let http = cluster.caches[0].http();
    assert_eq!(http.names(PODS).await, ["a"]);
    let resumed = http.try_send("GET", &watch_path(first, "")).await;
    assert_eq!(resumed.unwrap().status(), 429);
}
