//! No watch and no paged list goes on under another definition than it began with.

use std::future::pending;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use http_body_util::{BodyExt, Empty};
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tidemark_net::pki::Subject;
use tidemark_net::{Role, Security};
use tonic::Status;
use tower::ServiceExt;

use super::*;
use crate::harness::{Cluster, Http, Node, eventually, refuse, start_cache_behind, until};
use crate::store::new_history::{back_up, run_restore};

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

/// A store with a pod under each of two prefixes, and a cache of the first.
async fn start_with_two_prefixes(second_cache: &[&str]) -> Cluster {
    let mut cluster = Cluster::start(1, 1).await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    store.put_pod("a", "n1").await;
    store.put("/moved/pods/default/b", "{}").await;
    cluster.add_cache(&url, second_cache).start();
    cluster.caches[1].listening().await;
    cluster
}

/// Whether a client that lists pods at one cache gets a 410 when it resumes on a new connection.
async fn pods_expire(cluster: &Cluster, from: &Node, at: &Node) -> bool {
    let listed = revision_of(&from.http().json(PODS).await);
    let mut watch = at.http().watch(&watch_path(listed, "")).await;
    for key in ["/registry/pods/default/c", "/moved/pods/default/c"] {
        cluster.stores[0].etcd().put(key, "{}").await;
    }
    watch.next_change().await["object"]["code"] == 410
}

#[tokio::test]
async fn no_watch_resumes_across_a_change_of_prefix() {
    let cluster = start_with_two_prefixes(&["--prefix=/moved/"]).await;
    let (old, new) = (&cluster.caches[0], &cluster.caches[1]);
    assert!(pods_expire(&cluster, old, new).await);
    assert!(pods_expire(&cluster, new, old).await);
    old.kill();
    until("the dispute to end", async || {
        !pods_expire(&cluster, new, new).await
    })
    .await;
}

#[tokio::test]
async fn no_watch_from_the_revision_of_a_get_crosses_a_change_of_prefix() {
    for (name, status) in [("b", 200), ("a", 404)] {
        let cluster = start_with_two_prefixes(&["--prefix=/moved/"]).await;
        let (old, new) = (cluster.caches[0].http(), cluster.caches[1].http());
        old.json(PODS).await;
        let got = new
            .get(&format!("/api/v1/namespaces/default/pods/{name}"))
            .await;
        assert_eq!(got.status, status);
        let revision = got.headers["tidemark-revision"].to_str().unwrap();
        let mut watch = old.watch(&watch_path(revision.parse().unwrap(), "")).await;
        cluster.stores[0].etcd().put_pod("c", "n1").await;
        assert_eq!(watch.next_change().await["object"]["code"], 410);
    }
}

#[tokio::test]
async fn a_cache_disputes_nothing_while_it_refuses_reads_for_its_prefix() {
    let mut cluster = Cluster::start(1, 1).await;
    let url = cluster.stores[0].url.clone();
    cluster.add_cache(&url, &["--prefix=/registy/"]).start();
    cluster.ready().await;
    let (own, other) = (&cluster.caches[0], &cluster.caches[1]);
    own.http().json(PODS).await;
    // This also writes the store's first objects, which show the other's prefix to be wrong.
    assert!(pods_expire(&cluster, other, own).await);
    until("the dispute to end", async || {
        !pods_expire(&cluster, own, own).await
    })
    .await;
    assert_eq!(other.http().get(PODS).await.status, 429);

    let store = cluster.stores[0].etcd();
    store.put("/registy/pods/default/a", "{}").await;
    until("the prefix to be right", async || {
        other.http().get(PODS).await.status == 200
    })
    .await;
    assert!(pods_expire(&cluster, other, own).await);
    assert!(pods_expire(&cluster, own, other).await);
}

#[tokio::test]
async fn a_cache_with_another_prefix_costs_nothing_if_it_has_its_own_tenant_or_serves_no_list() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "[[collection]]\nplural = 'pods'\nprefix = 'moved'").unwrap();
    let file = format!("--collections={}", file.path().display());
    for (arguments, status) in [
        (["--prefix=/moved/", "--tenant=/moved"], 200),
        (["--prefix=/registy/", &file], 429),
    ] {
        let cluster = start_with_two_prefixes(&arguments).await;
        let (own, other) = (&cluster.caches[0], &cluster.caches[1]);
        let before = revision_of(&own.http().json(PODS).await);
        assert_eq!(other.http().get(PODS).await.status, status);
        // Two looks at the record, of which the second began after that request.
        let ranges = "tidemark_etcd_requests_total{method=\"Range\"}";
        let reads = cluster.stores[0].metric(ranges).await;
        until("further reads", async || {
            cluster.stores[0].metric(ranges).await >= reads + 4.0
        })
        .await;
        assert_eq!(revision_of(&own.http().json(PODS).await), before);
        assert!(!pods_expire(&cluster, own, own).await);
        assert!(status != 200 || !pods_expire(&cluster, other, other).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_read_at_an_edge_goes_on_only_from_its_own_list_while_definitions_differ() {
    let mut cluster = start_with_tasks().await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    let wide = json!({"host": "n1", "wish": "n1", "padding": "x".repeat(1 << 20)}).to_string();
    for name in ["wide", "wider"] {
        store
            .put(&format!("/registry/example.com/tasks/a/{name}"), &wide)
            .await;
    }
    let file = declare(&cluster, "new", "paths = { host = 'wish' }");
    cluster.add_cache(&url, &[&file]).start();
    cluster.add_edge(2, &[&file, "--slice-bytes=1MiB"]).start();
    cluster.ready().await;
    let edge = &cluster.caches[2];
    let socket = Security::default().connect(&edge.url).await.unwrap();
    let (mut sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(socket))
        .await
        .unwrap();
    tokio::spawn(connection);
    let mut get = async |query: &str| {
        let request = http::Request::get(format!("{}{TASKS}?{ON_N1}&{query}", edge.url));
        let answer = sender.send_request(request.body(Empty::<Bytes>::new()).unwrap());
        let answer = answer.await.unwrap();
        let status = answer.status();
        (status, answer.collect().await.unwrap().to_bytes())
    };
    let mut resume = String::new();
    // The edge sends each list to the cache that is less busy.
    for _ in 0..4 {
        let first: Value = serde_json::from_slice(&get("limit=1").await.1).unwrap();
        let token = first["metadata"]["continue"].as_str().unwrap();
        assert_eq!(get(&format!("continue={token}")).await.0, 200);
        let listed = revision_of(&first);
        assert!(has_expired(&cluster, edge, ON_N1, listed).await);
        store.put("/registry/example.com/tasks/a/wide", &wide).await;
        resume = format!("watch=true&timeoutSeconds=1&resourceVersion={listed}");
        let events = get(&resume).await.1;
        assert!(
            events.starts_with(br#"{"type":"ADDED""#)
                || events.starts_with(br#"{"type":"MODIFIED""#)
        );
    }
    assert!(edge.metric("tidemark_cache_passed_on_reads_total").await >= 12.0);
    cluster.caches[..2].iter().for_each(Node::pause);
    assert_eq!(get(&resume).await.0, 429);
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
        ("/Txn", Status::failed_precondition("")),
        ("/Txn", Status::data_loss("")),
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
async fn a_cache_that_cannot_tell_the_others_of_its_definition_lists_nothing_by_it() {
    let mut cluster = start_with_tasks().await;
    let file = declare(&cluster, "new", "paths = { host = 'wish' }");
    start_cache_behind(&mut cluster, &[&file], |request| {
        match request.uri().path().ends_with("/Txn") {
            true => refuse(Status::resource_exhausted("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let http = cluster.caches[1].http();
    assert_eq!(http.names(TASKS).await, ["one", "two"]);
    for query in ["", "&watch=true&timeoutSeconds=1"] {
        let answer = http.get(&format!("{TASKS}?{ON_N1}{query}")).await;
        assert!(expect_status(&answer, 429).contains("cannot record"));
    }
}

#[tokio::test]
async fn a_record_copied_from_a_store_at_a_later_revision_expires_only_what_came_before_the_copy() {
    let cluster = start_with_tasks().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let before = revision_of(&cache.http().json(TASKS).await);
    cache.kill();
    let key = "tidemark_definitions1_registry";
    let mut record: Value = serde_json::from_slice(store.get(key).await.unwrap().as_ref()).unwrap();
    record["example.com/v1/tasks"]["since"] = json!(before + 1_000_000);
    store.put(key, record.to_string()).await;
    cache.start();
    cache.ready().await;
    let listed = revision_of(&cache.http().json(TASKS).await);
    // The second of these writes the record again.
    for more in ["", "selectable = ['wish']"] {
        declare(&cluster, "own", more);
        cache.restart().await;
        assert!(!has_expired(&cluster, cache, ON_N1, listed).await, "{more}");
        assert!(has_expired(&cluster, cache, ON_N1, before).await, "{more}");
    }
}

#[tokio::test]
async fn a_kind_is_listed_only_once_its_definition_is_recorded() {
    let mut cluster = Cluster::start(1, 0).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    let (file, is_full) = (
        declare(&cluster, "own", ""),
        Arc::new(AtomicBool::new(true)),
    );
    let flag = is_full.clone();
    start_cache_behind(&mut cluster, &[&file], move |request| {
        match flag.load(SeqCst) && request.uri().path().ends_with("/Txn") {
            true => refuse(Status::resource_exhausted("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let http = cluster.caches[0].http();
    assert_eq!(http.names(PODS).await, ["a"]);
    assert!(expect_status(&http.get(TASKS).await, 429).contains("cannot record"));
    is_full.store(false, SeqCst);
    until("a list", async || http.get(TASKS).await.status == 200).await;
}

#[tokio::test]
async fn a_cache_that_may_not_read_the_record_lists_nothing_and_is_ready_only_for_etcds_clients() {
    let mut cluster = Cluster::start(1, 0).await;
    let first = cluster.stores[0].etcd().put_pod("a", "n1").await;
    start_cache_behind(
        &mut cluster,
        &["--allow-empty-prefix"],
        |request| match request.uri().path().ends_with("/Range") {
            true => refuse(Status::permission_denied("")),
            false => Continue(request),
        },
    )
    .await;
    let upstream = cluster.caches[0].proxied_etcd_url.clone();
    (cluster.add_edge_of(&upstream, &["--allow-empty-prefix"])).start();
    for (cache, readiness) in cluster.caches.iter().zip([200, 503]) {
        cache.listening().await;
        let (http, key) = (cache.http(), "tidemark_definitions1_registry");
        assert!(expect_status(&http.get(PODS).await, 429).contains(key));
        let mut resumed = http.watch(&watch_path(first, "")).await;
        assert_eq!(resumed.next().await["object"]["code"], 410);
        until("its readiness", async || {
            let answer = http.get("/readyz").await;
            answer.status == readiness && (readiness == 200 || answer.text().contains(key))
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_can_no_longer_speak_for_its_definition_ends_its_watches() {
    let mut cluster = start_with_tasks().await;
    cluster.caches[0].kill();
    let (file, is_full) = (
        declare(&cluster, "own", ""),
        Arc::new(AtomicBool::new(false)),
    );
    let flag = is_full.clone();
    start_cache_behind(&mut cluster, &[&file], move |request| {
        match flag.load(SeqCst) && request.uri().path().ends_with("/Txn") {
            true => refuse(Status::resource_exhausted("")),
            false => Continue(request),
        }
    })
    .await;
    let (old, new) = (&cluster.caches[1], &cluster.caches[0]);
    old.ready().await;
    let (on_n1, http) = (format!("{TASKS}?{ON_N1}"), old.http());
    let before = revision_of(&http.json(TASKS).await);
    let resume = format!("{TASKS}?watch=true&resourceVersion={before}");
    let mut unconcerned = http.watch(&resume).await;
    let mut concerned = http.watch(&format!("{resume}&{ON_N1}")).await;

    is_full.store(true, SeqCst);
    declare(&cluster, "own", "paths = { host = 'wish' }");
    new.start();
    new.ready().await;
    let key = "/registry/example.com/tasks/a/late";
    cluster.stores[0].etcd().put(key, r#"{"host":"n1"}"#).await;
    assert_eq!(concerned.next().await["object"]["code"], 429);
    assert_eq!(unconcerned.next().await["type"], "ADDED");

    // It serves again only once the other cache knows of it.
    is_full.store(false, SeqCst);
    let listed = eventually("a list", async || {
        Some(old.http().get(&on_n1).await).filter(|it| it.status == 200)
    })
    .await;
    assert!(has_expired(&cluster, new, ON_N1, revision_of(&listed.json())).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_definition_is_dropped_only_after_the_lease_of_a_look_that_missed_the_new_one() {
    let mut cluster = start_with_tasks().await;
    cluster.caches[0].kill();
    let (store, is_first) = (cluster.stores[0].etcd(), Arc::new(AtomicBool::new(true)));
    let (file, channel) = (
        declare(&cluster, "new", "paths = { host = 'wish' }"),
        store.channel.clone(),
    );
    let (sender, mut written) = tokio::sync::mpsc::unbounded_channel();
    start_cache_behind(&mut cluster, &[&file], move |request| {
        if !(request.uri().path().ends_with("/Txn") && is_first.swap(false, SeqCst)) {
            return Continue(request);
        }
        let (channel, sender) = (channel.clone(), sender.clone());
        let late = async move {
            tokio::time::sleep(Duration::from_secs(3)).await;
            sender.send(Instant::now()).unwrap();
            channel.oneshot(request).await.unwrap()
        };
        Break(late.boxed())
    })
    .await;
    let written = written.recv().await.unwrap();
    eventually("the drop", async || {
        let record = store.get("tidemark_definitions1_registry").await?;
        (!record.contains(r#"[[\"host\""#)).then_some(())
    })
    .await;
    assert!(written.elapsed() > Duration::from_secs(4));
}

#[tokio::test]
async fn after_a_restore_a_cache_announces_a_definition_that_the_backup_lacks() {
    let mut cluster = start_with_tasks().await;
    let backup = back_up(&cluster).await;
    let file = declare(&cluster, "new", "paths = { host = 'wish' }");
    let url = cluster.stores[0].url.clone();
    cluster.add_cache(&url, &[&file]).start();
    cluster.ready().await;
    let (store, new) = (&cluster.stores[0], &cluster.caches[1]);
    new.pause();
    store.wipe();
    run_restore(&cluster, &backup, &[]).await.success();
    store.start();
    store.ready().await;
    let (woken, on_n1) = (Instant::now(), format!("{TASKS}?{ON_N1}"));
    new.resume();
    until("a list", async || {
        new.http().get(&on_n1).await.status == 200
    })
    .await;
    // Until then the other cache's lease on the restored record may run.
    assert!(woken.elapsed() > Duration::from_secs(4));
}

/// Whether a connection has carried a probe. A go-between gives each connection its own copy.
#[derive(Default)]
struct HasProbed(AtomicBool);

impl Clone for HasProbed {
    fn clone(&self) -> Self {
        Self::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_reads_the_record_although_its_caches_connection_for_clients_is_stuck() {
    let mut cluster = Cluster::start(1, 0).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    let (has_probed, arguments) = (HasProbed::default(), ["--allow-empty-prefix"]);
    start_cache_behind(&mut cluster, &arguments, move |request| {
        let (path, has_probed) = (request.uri().path(), &has_probed);
        has_probed.0.fetch_or(path.ends_with("/Probe"), SeqCst);
        match path.ends_with("/Range") && !has_probed.0.load(SeqCst) {
            true => Break(pending().boxed()),
            false => Continue(request),
        }
    })
    .await;
    let upstream = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_edge_of(&upstream, &arguments).start();
    cluster.ready().await;
    let on_n1 = format!("{PODS}?fieldSelector=spec.nodeName=n1");
    assert_eq!(cluster.caches[1].http().names(&on_n1).await, ["a"]);
}

/// Starts a cache that can follow the store, but cannot read the record while the flag is set.
async fn start_cache_kept_from_record(
    cluster: &mut Cluster,
    arguments: &[&str],
    is_kept: bool,
) -> Arc<AtomicBool> {
    let is_kept = Arc::new(AtomicBool::new(is_kept));
    let flag = is_kept.clone();
    let arguments = [arguments, &["--allow-empty-prefix"]].concat();
    start_cache_behind(cluster, &arguments, move |request| {
        match flag.load(SeqCst) && request.uri().path().ends_with("/Range") {
            true => refuse(Status::unavailable("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.caches.last().unwrap().ready().await;
    is_kept
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_has_not_read_the_record_neither_lists_nor_resumes() {
    let mut cluster = Cluster::start(1, 0).await;
    let first = cluster.stores[0].etcd().put_pod("a", "n1").await;
    let is_kept = start_cache_kept_from_record(&mut cluster, &[], true).await;
    let later = cluster.stores[0].etcd().put_pod("b", "n1").await;
    let http = cluster.caches[0].http();
    let status = async |path: &str| http.try_send("GET", path).await.unwrap().status();
    let paths = [watch_path(first, ""), watch_path(later, ""), PODS.into()];
    let statuses = futures::future::join_all(paths.iter().map(|path| status(path))).await;
    assert_eq!(statuses, [429; 3]);
    is_kept.store(false, SeqCst);
    assert_eq!(http.names(PODS).await, ["a", "b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_whose_definition_has_been_dropped_hands_out_no_later_revision() {
    let mut cluster = start_with_tasks().await;
    cluster.caches[0].kill();
    let file = declare(&cluster, "own", "");
    let is_kept = start_cache_kept_from_record(&mut cluster, &[&file], false).await;
    let (on_n1, http) = (format!("{TASKS}?{ON_N1}"), cluster.caches[1].http());
    let before = revision_of(&http.json(&on_n1).await);
    let resume = format!("{on_n1}&watch=true&resourceVersion={before}");
    let mut watch = http.watch(&resume).await;

    is_kept.store(true, SeqCst);
    declare(&cluster, "own", "paths = { host = 'wish' }");
    let (old, new) = (&cluster.caches[1], &cluster.caches[0]);
    new.start();
    new.ready().await;
    let key = "/registry/example.com/tasks/a/late";
    cluster.stores[0].etcd().put(key, r#"{"host":"n1"}"#).await;
    let late = "/apis/example.com/v1/namespaces/a/tasks/late";
    let (listed, got, event) = tokio::join!(http.get(&on_n1), http.get(late), watch.next());
    assert_eq!(
        (listed.status, got.status, &event["object"]["code"]),
        (429, 429, &json!(429))
    );
    assert_eq!(watch.try_next().await.unwrap(), None);

    // It serves again only once the other cache knows of it.
    is_kept.store(false, SeqCst);
    let listed = eventually("a list", async || {
        Some(old.http().get(&on_n1).await).filter(|it| it.status == 200)
    })
    .await;
    assert!(has_expired(&cluster, new, ON_N1, revision_of(&listed.json())).await);
}

#[tokio::test]
async fn no_list_begins_at_a_revision_of_another_definition() {
    let cluster = start_with_tasks().await;
    let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
    let before = revision_of(&http.json(TASKS).await);
    declare(&cluster, "own", "paths = { host = 'wish' }");
    cache.restart().await;
    let exact = format!("{TASKS}?resourceVersion={before}&resourceVersionMatch=Exact");
    assert_eq!(http.get(&exact).await.status, 200);
    assert_eq!(http.get(&format!("{exact}&{ON_N1}")).await.status, 410);
}
