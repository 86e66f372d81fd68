//! A client is told "too old" only if its own events cannot be had, whatever others have asked for.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::Value;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{WatchCreateRequest, WatchRequest};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::sync::Notify;
use tonic::Status;
use tonic::codec::CompressionEncoding;
use tower::ServiceExt;

use crate::harness::*;

const PODS: &str = "/api/v1/pods?";
const ON_N1: &str = "/api/v1/pods?fieldSelector=spec.nodeName=n1&";

fn padded(name: &str, node: &str, bytes: usize) -> (String, String) {
    let mut pod = pod(name, node);
    pod["pad"] = "x".repeat(bytes).into();
    (pod_key(name), pod.to_string())
}

/// The first event of a resume that is no bookmark. It asks again as an informer would.
async fn resumed(cache: &Node, read: &str, revision: i64) -> Value {
    let path = format!("{read}watch=true&allowWatchBookmarks=true&resourceVersion={revision}");
    eventually("an event", async || {
        let response = cache.http().try_send("GET", &path).await.unwrap();
        let mut watch = Events::from((response.status() != 429).then_some(response)?.into_body());
        while let Some(event) = watch.try_next().await.unwrap() {
            if event["type"] != "BOOKMARK" {
                return Some(event);
            }
        }
        None
    })
    .await
}

async fn assert_resumes(cache: &Node, read: &str, revision: i64, next: &str) {
    let event = resumed(cache, read, revision).await;
    assert_eq!(event["object"]["metadata"]["name"], next, "{event}");
}

async fn assert_too_old(cache: &Node, read: &str, revision: i64) {
    assert_eq!(resumed(cache, read, revision).await["object"]["code"], 410);
}

/// Writes until the window of `cache` has left `revision` behind.
pub async fn outlast(store: &Etcd, cache: &Node, revision: i64) {
    until("the window to move on", async || {
        store.put("/registry/busy/a", "").await;
        cache.metric("tidemark_cache_window_floor").await > revision as f64
    })
    .await;
}

/// The path of the second page of `read`, and the list's revision.
async fn second_page(cache: &Node, read: &str) -> (String, i64) {
    let first = cache.http().json(&format!("{read}limit=1")).await;
    let token = first["metadata"]["continue"].as_str().unwrap();
    let path = format!("{read}limit=1&continue={token}");
    (path, revision_of(&first))
}

async fn start_cache(cluster: &mut Cluster, upstream: Option<usize>, arguments: &[&str]) {
    let upstream = upstream.map_or(&cluster.stores[0], |nth| &cluster.caches[nth]);
    let url = upstream.proxied_etcd_url.clone();
    cluster.add_cache(&url, arguments).start();
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_resumes_after_a_controller_whose_past_did_not_fit() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let held = store.put_pod("busy", "n2").await;
    store.put_pod("own", "n1").await;
    for _ in 0..12 {
        store.put_all([padded("busy", "n2", 200_000)]).await;
    }
    let limits = ["--window-bytes=1MiB", "--slice-bytes=1MiB"];
    start_cache(&mut cluster, None, &limits).await;
    assert_too_old(&cluster.caches[0], PODS, held).await;
    assert_resumes(&cluster.caches[0], ON_N1, held, "own").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_agent_resumes_after_a_controller_whose_past_was_compacted() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    // The store knows who has been idle only from its first slice on.
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    cluster.caches[0].http().names(ON_N1).await;
    store.put_pod("busy", "n2").await;
    let held = store.put_pod("busy", "n2").await;
    store.put_pod("busy", "n2").await;
    store.compact(store.put_pod("busy", "n2").await).await;
    store.put_pod("own", "n1").await;
    start_cache(&mut cluster, None, &[]).await;
    assert_too_old(&cluster.caches[1], PODS, held).await;
    assert_resumes(&cluster.caches[1], ON_N1, held, "own").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_cache_reaches_back_as_far_as_it_did_before() {
    let limits = [
        "--window-bytes=4MiB",
        "--slice-bytes=1MiB",
        "--window-age=1h",
    ];
    let cluster = Cluster::builder().cache_args(&limits).start().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let mut held = 0;
    for _ in 0..2 {
        held = store.put_pod("mark", "n1").await;
        // In several segments, so that some versions come twice.
        for nth in 0..1500 {
            let name = format!("p{}", nth % 1200);
            store.put_all([padded(&name, "n1", 1500)]).await;
        }
    }
    cache.http().names(ON_N1).await;
    assert_resumes(cache, PODS, held, "p0").await;
    cache.restart().await;
    assert_resumes(cache, PODS, held, "p0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chained_cache_resumes_a_client_after_another_was_too_old() {
    let mut cluster = Cluster::start(1, 0).await;
    let (store, mut revisions) = (cluster.stores[0].etcd(), Vec::new());
    for name in ["a", "b", "c", "d", "e", "f", "g"] {
        revisions.push(store.put_pod(name, "n1").await);
    }
    store.compact(revisions[3]).await;
    start_cache(&mut cluster, None, &[]).await;
    start_cache(&mut cluster, Some(0), &[]).await;
    let mut stale = cluster.caches[0]
        .etcd()
        .watch("/registry/", revisions[0])
        .await;
    assert_eq!(stale.next().await.compact_revision, revisions[3]);
    assert_too_old(&cluster.caches[1], PODS, revisions[0]).await;
    assert_resumes(&cluster.caches[1], PODS, revisions[4], "f").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_that_waits_while_the_cache_starts_over_is_not_too_old() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    store.put_pod("a", "n1").await;
    cache.http().names(PODS).await;
    cluster.isolate(cache, Link::Cut);
    store.put_pod("b", "n1").await;
    store.compact(store.put_pod("c", "n1").await).await;
    let held = store.put_pod("d", "n1").await;
    store.put_pod("e", "n1").await;
    let heal = async {
        let waiting = async || cache.metric("tidemark_cache_waiting_reads").await > 0.0;
        until("the resume to wait", waiting).await;
        cluster.heal();
    };
    tokio::join!(assert_resumes(cache, PODS, held, "e"), heal);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_chunk_of_a_backlog_ends_where_a_watch_can_resume() {
    check_chunks_of_a_backlog(&Cluster::start(1, 1).await, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_compressed_block_of_a_backlog_ends_where_a_watch_can_resume() {
    let cluster = Cluster::builder().cache_args(&["--gzip", "always"]);
    check_chunks_of_a_backlog(&cluster.start().await, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_passes_the_chunks_of_a_backlog_on_whole() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.add_edge(1, &["--slice-bytes=1MiB"]).start();
    cluster.ready().await;
    check_chunks_of_a_backlog(&cluster, false).await;
    let passed_on = cluster.caches[1].metric("tidemark_cache_passed_on_reads_total");
    assert_eq!(passed_on.await, 2.0);
}

/// Resumes on the last of the caches.
async fn check_chunks_of_a_backlog(cluster: &Cluster, is_gzipped: bool) {
    let (store, cache) = (cluster.stores[0].etcd(), cluster.caches.last().unwrap());
    let (start, mut split, mut last) = (store.put_pod("first", "n1").await, Vec::new(), 0);
    for nth in 0..if is_gzipped { 200 } else { 40 } {
        let pods = ["a", "b", "c"].map(|name| padded(&format!("{name}{nth}"), "n1", 5000));
        split.push(store.put_all(pods).await);
        last = store
            .put_all([padded("single", "n1", if is_gzipped { 40_000 } else { 0 })])
            .await;
    }
    cache.http().names(PODS).await;
    let address = cache.url.trim_start_matches("http://");
    let mut socket = BufReader::new(tokio::net::TcpStream::connect(address).await.unwrap());
    let query = format!("watch=true&allowWatchBookmarks=true&resourceVersion={start}");
    let headers = "Host: a\r\nUser-Agent: Go-http-client/1.1\r\nAccept-Encoding: gzip";
    let request = format!("GET {PODS}{query} HTTP/1.1\r\n{headers}\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let line = async |socket: &mut BufReader<_>| {
        let mut line = String::new();
        let read = patiently("a line", socket.read_line(&mut line)).await;
        assert!(read.unwrap() > 0);
        line.trim().to_owned()
    };
    while !line(&mut socket).await.is_empty() {}
    let (mut body, mut ends) = (Vec::new(), Vec::new());
    let mut inflated = flate2::write::GzDecoder::new(Vec::new());
    while ends.last().is_none_or(|&end| end < last) {
        let mut chunk = vec![0; usize::from_str_radix(&line(&mut socket).await, 16).unwrap()];
        socket.read_exact(&mut chunk).await.unwrap();
        line(&mut socket).await;
        if is_gzipped {
            std::io::Write::write_all(&mut inflated, &chunk).unwrap();
            std::io::Write::flush(&mut inflated).unwrap();
            chunk = std::mem::take(inflated.get_mut());
        }
        if chunk.is_empty() {
            continue;
        }
        body.extend(chunk);
        assert_eq!(body.last(), Some(&b'\n'), "a chunk ends inside an event");
        let event = body.rsplit(|&byte| byte == b'\n').nth(1).unwrap();
        let event: Value = serde_json::from_slice(event).unwrap();
        ends.push(revision_of(&event["object"]));
    }
    assert!(ends.len() > 5, "{ends:?}");
    assert!(ends.iter().all(|end| !split.contains(end)), "{ends:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn watches_with_nothing_to_read_outlast_revisions_larger_than_the_window() {
    let builder = Cluster::builder().cache_args(&["--window-bytes=100KB"]);
    let cluster = builder.start().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let start = store.put_pod("small", "n1").await;
    let path = format!("{PODS}watch=true&labelSelector=app+in+(x,y)&resourceVersion={start}");
    // A crowd this large reads only once in several milliseconds.
    let mut watches = Vec::new();
    for _ in 0..400 {
        watches.push(cache.http().watch(&path).await);
    }
    for _ in 0..150 {
        store.put_all([padded("large", "n1", 200_000)]).await;
        store.put_pod("small", "n1").await;
    }
    let mut wanted = pod("wanted", "n1");
    wanted["metadata"]["labels"] = serde_json::json!({"app": "x"});
    store.put(&pod_key("wanted"), wanted.to_string()).await;
    for watch in &mut watches {
        let event = watch.next().await;
        assert_eq!(event["type"], "ADDED", "{event}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_watch_of_namespaces_outlasts_revisions_larger_than_the_window() {
    let builder = Cluster::builder().cache_args(&["--window-bytes=100KB"]);
    let cluster = builder.start().await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let start = store.put_pod("small", "n1").await;
    let path = format!("/api/v1/namespaces?watch=true&resourceVersion={start}");
    // Each catches up at other moments, so the window is trimmed ahead of some.
    let mut watches = Vec::new();
    for _ in 0..20 {
        watches.push(http.watch(&path).await);
    }
    for _ in 0..100 {
        store.put("/outside/the/catalog", "").await;
        store.put_all([padded("large", "n1", 200_000)]).await;
        store.put_pod("small", "n1").await;
    }
    store.put("/registry/configmaps/new/x", "{}").await;
    for watch in &mut watches {
        let event = watch.next_change().await;
        assert_eq!(event["type"], "ADDED", "{event}");
        assert_eq!(event["object"]["metadata"]["name"], "new");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn events_do_not_age_while_the_cache_is_paused() {
    let builder = Cluster::builder().cache_args(&["--window-age=5s"]);
    let cluster = builder.start().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let let_it_trim = async || {
        cache.http().json(PODS).await;
        tokio::time::sleep(Duration::from_millis(300)).await;
    };
    let start = store.put_pod("a", "n1").await;
    for name in ["b", "c", "d"] {
        store.put_pod(name, "n1").await;
    }
    let_it_trim().await;
    cache.pause();
    tokio::time::sleep(Duration::from_secs(5)).await;
    cache.resume();
    let_it_trim().await;
    assert!(cache.metric("tidemark_cache_window_floor").await <= start as f64);
    outlast(&store, cache, start).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_state_that_takes_longer_to_read_than_the_window_lasts_can_be_followed() {
    let builder = Cluster::builder()
        .caches(3)
        .cache_args(&["--window-age=2s"]);
    let cluster = builder.start().await;
    let store = cluster.stores[0].etcd();
    // More than the sockets hold.
    for nth in 0..40 {
        store
            .put_all([padded(&format!("p{nth}"), "n1", 1_000_000)])
            .await;
    }
    let mut watch = cluster.caches[0].http().stream("/api/v1/pods").await;
    let list = cluster.caches[1]
        .http()
        .try_send("GET", PODS)
        .await
        .unwrap();
    let changed = store.put_pod("changed", "n1").await;
    // The third cache shows when the window would have moved on.
    outlast(&store, &cluster.caches[2], changed).await;
    outlast(&store, &cluster.caches[2], store.revision().await).await;

    let (_, revision) = watch.initial_state().await;
    let event = watch.next_change().await;
    assert_eq!(event["object"]["metadata"]["name"], "changed", "{event}");
    let whole = http_body_util::BodyExt::collect(list.into_body()).await;
    assert!(whole.unwrap().to_bytes().len() > 40_000_000);
    assert_resumes(&cluster.caches[1], PODS, revision, "changed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn in_front_of_etcd_the_current_revision_can_be_watched_although_it_is_compacted() {
    let cluster = start_as_if_on_etcd(&[]).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    store.put("/registry/config/a", "1").await;
    // A revision whose previous versions the cache cannot get, or has no room for.
    store.put("/registry/config/a", "1".repeat(10_000)).await;
    let head = store.put("/registry/config/a", "2").await;
    store.compact(head).await;
    cache.arguments.lock().push("--window-bytes=1KB".into());
    cache.restart().await;
    let mut quiet = cache.etcd().watch("/registry/election/", head).await;
    let mut changed = cache.etcd().watch("/registry/config/", head).await;
    assert_eq!(changed.events(1).await[0].kv.as_ref().unwrap().value, "2");
    store.put("/registry/election/a", "3").await;
    assert_eq!(quiet.events(1).await[0].kv.as_ref().unwrap().value, "3");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_accepts_zstd_resumes_a_quiet_key_from_before_the_window() {
    let builder = Cluster::builder().cache_args(&["--window-age=1s"]);
    let cluster = builder.start().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let written = store.put("/registry/lock/a", "1").await;
    outlast(&store, cache, written + 1).await;
    let request_union = Some(RequestUnion::CreateRequest(WatchCreateRequest {
        key: "/registry/lock/a".into(),
        start_revision: written + 1,
        ..Default::default()
    }));
    let (requests, outgoing) = futures::channel::mpsc::unbounded();
    (requests.unbounded_send(WatchRequest { request_union })).unwrap();
    let client = WatchClient::new(cache.etcd().channel);
    let mut client = client.accept_compressed(CompressionEncoding::Zstd);
    let mut responses = client.watch(outgoing).await.unwrap().into_inner();
    let mut next = async || patiently("a response", responses.message()).await;
    assert!(next().await.unwrap().unwrap().created);
    store.delete("/registry/lock/a").await;
    let response = next().await.unwrap().unwrap();
    assert_eq!(response.events.len(), 1, "{response:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn behind_another_cache_a_token_lasts_as_long_as_the_store_has_its_revision() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    start_cache(&mut cluster, None, &["--window-age=1s"]).await;
    start_cache(&mut cluster, Some(0), &["--window-age=1s"]).await;
    store.put_pod("a", "n1").await;
    store.put_pod("b", "n1").await;
    let (page, revision) = second_page(&cluster.caches[1], PODS).await;
    store.delete(&pod_key("b")).await;
    for cache in &cluster.caches {
        outlast(&store, cache, revision).await;
    }
    assert_eq!(cluster.caches[1].http().names(&page).await, ["b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_of_etcd_only_the_new_history_has_old_pages() {
    let cluster = start_as_if_on_etcd(&["--window-age=1s"]).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    for name in ["a", "b"] {
        member.etcd().put_pod(name, "n1").await;
    }
    member.stop().await;
    let backup = member.copy_disk();
    member.start();
    member.ready().await;
    for _ in 0..5 {
        member.etcd().put_pod("lost", "n1").await;
    }
    until("the lost pod", async || {
        cache.http().get(PODS).await.text().contains("lost")
    })
    .await;
    let (replaced_page, replaced) = second_page(cache, PODS).await;
    member.stop().await;
    member.restore_disk(&backup);
    member.start();
    member.ready().await;
    until("the restore", async || {
        let list = cache.http().get(PODS).await;
        list.status == 200 && !list.text().contains("lost")
    })
    .await;
    assert_eq!(cache.http().get(&replaced_page).await.status, 410);
    accept_restore(&cluster).await;
    let store = member.etcd();
    outlast(&store, cache, replaced).await;
    let (page, revision) = second_page(cache, PODS).await;
    outlast(&store, cache, revision).await;
    assert_eq!(cache.http().names(&page).await, ["b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_list_that_does_not_fit_leaves_the_token_of_a_small_one_alone() {
    let builder = Cluster::builder().cache_args(&["--window-bytes=1MiB"]);
    let cluster = builder.start().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let write_large = async || {
        for nth in 0..8 {
            store
                .put_all([padded(&format!("p{nth}"), "n1", 300_000)])
                .await;
        }
    };
    write_large().await;
    for name in ["a", "b"] {
        store
            .put(&format!("/registry/pods/small/{name}"), "{}")
            .await;
    }
    let (small, revision) = second_page(cache, "/api/v1/namespaces/small/pods?").await;
    let (wide, _) = second_page(cache, PODS).await;
    write_large().await;
    outlast(&store, cache, revision).await;
    assert_eq!(cache.http().get(&wide).await.status, 410);
    assert_eq!(cache.http().get(&small).await.status, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_follows_a_new_history_late_resumes_all_of_it() {
    let cluster = Cluster::start(1, 1).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let replaced = member.etcd().put_pod("a", "n1").await;
    cache.http().names(PODS).await;
    cache.pause();
    member.kill();
    member.wipe();
    member.start_new_store();
    member.ready().await;
    let held = member.etcd().put_pod("b", "n1").await;
    member.etcd().put_pod("c", "n1").await;
    member.etcd().put_pod("d", "n1").await;
    cache.resume();
    until("the new history", async || {
        cache
            .http()
            .get(PODS)
            .await
            .text()
            .contains(r#""name":"d""#)
    })
    .await;
    assert_resumes(cache, PODS, held, "c").await;
    assert_too_old(cache, PODS, replaced).await;
    assert_too_old(cache, ON_N1, replaced + 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_gets_its_older_events_although_they_take_longer_than_the_window_lasts() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let held = store.put_pod("a", "n1").await;
    store.put_pod("b", "n1").await;
    let was_asked = Arc::new(AtomicBool::new(false));
    start_cache_behind(&mut cluster, &["--window-age=1s"], move |request| {
        match request.uri().path().rsplit('/').next() {
            Some("Changes") => {}
            // The reader's slice would bring its past too.
            Some("Follow") => return refuse(Status::unimplemented("")),
            _ => return Continue(request),
        }
        let (store, is_first) = (store.clone(), !was_asked.swap(true, SeqCst));
        let answer = async move {
            if is_first {
                store.put_pod("c", "n1").await;
                store.put_pod("d", "n1").await;
            }
            tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
            store.channel.oneshot(request).await.unwrap()
        };
        Break(answer.boxed())
    })
    .await;
    cluster.ready().await;
    assert_resumes(&cluster.caches[0], PODS, held, "b").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn older_events_are_fetched_again_after_the_attempts_for_one_client_have_failed() {
    check_second_attempt_for_older_events(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chained_cache_does_not_take_failed_attempts_upstream_for_a_compaction() {
    check_second_attempt_for_older_events(true).await;
}

/// A cache as if on etcd, a revision from before its start, and a switch that fails its new watches.
async fn start_with_failing_past() -> (Cluster, i64, Arc<AtomicBool>) {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let held = store.put_pod("a", "n1").await;
    store.put_pod("b", "n1").await;
    let is_failing = Arc::new(AtomicBool::new(false));
    let fails = is_failing.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.uri().path() {
            path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            // The stream opens, and ends at once.
            "/etcdserverpb.Watch/Watch" if fails.load(SeqCst) => refuse(Status::ok("")),
            _ => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    store.put_pod("c", "n1").await;
    cluster.caches[0].http().names(PODS).await;
    (cluster, held, is_failing)
}

async fn check_second_attempt_for_older_events(is_chained: bool) {
    let (mut cluster, held, is_failing) = start_with_failing_past().await;
    let store = cluster.stores[0].etcd();
    if is_chained {
        // With no room for a slice, a resume needs the past of all keys.
        start_cache(&mut cluster, Some(0), &["--slice-bytes=1"]).await;
    }
    let cache = cluster.caches.last().unwrap();
    store.put_pod("c", "n1").await;
    cache.http().names(PODS).await;
    is_failing.store(true, SeqCst);
    let path = format!("{PODS}watch=true&resourceVersion={held}");
    assert_eq!(cache.http().get(&path).await.status, 429);
    is_failing.store(false, SeqCst);
    assert_resumes(cache, PODS, held, "b").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_whose_events_never_come_lists_again_and_spoils_no_later_resume() {
    let (cluster, held, is_failing) = start_with_failing_past().await;
    is_failing.store(true, SeqCst);
    let (http, mut refusals) = (cluster.caches[0].http(), 0);
    let path = format!("{PODS}watch=true&resourceVersion={held}");
    let answer = loop {
        match http.get(&path).await {
            answer if answer.status == 429 && refusals < 12 => refusals += 1,
            answer => break answer,
        }
    };
    assert_eq!(answer.json()["object"]["code"], 410);
    is_failing.store(false, SeqCst);
    assert_resumes(&cluster.caches[0], PODS, held, "b").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_over_etcd_v3_is_not_told_that_events_which_failed_to_come_are_compacted() {
    let (cluster, held, is_failing) = start_with_failing_past().await;
    is_failing.store(true, SeqCst);
    let mut watch = cluster.caches[0]
        .etcd()
        .watch("/registry/pods/", held)
        .await;
    assert_eq!(
        watch.try_next().await.unwrap_err().code(),
        tonic::Code::Unavailable
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_is_not_too_old_while_other_readers_fill_the_memory_for_slices() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let held = store.put_pod("first", "other").await;
    for _ in 0..12 {
        store.put_all([padded("busy", "other", 200_000)]).await;
    }
    // Each node's past is more than the sockets hold, and three are more than the limit.
    for nth in 0..5 * 11 {
        let mut pod = pod(&format!("p{nth}"), &format!("n{}", nth % 5));
        pod["pad"] = Alphanumeric
            .sample_string(&mut rand::rng(), 1_000_000)
            .into();
        store.put(&pod_key(&name_of(&pod)), pod.to_string()).await;
    }
    start_cache(
        &mut cluster,
        None,
        &["--window-bytes=1MiB", "--slice-bytes=24MiB"],
    )
    .await;
    let mut unread = Vec::new();
    for node in 0..5 {
        let path =
            format!("{PODS}fieldSelector=spec.nodeName=n{node}&watch=true&resourceVersion={held}");
        unread.push(
            cluster.caches[0]
                .http()
                .try_send("GET", &path)
                .await
                .unwrap(),
        );
    }
    assert_eq!(unread[4].status(), 429);
    drop(unread);
    let last = ON_N1.replace("n1", "n4");
    assert_resumes(&cluster.caches[0], &last, held, "p4").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_resumes_an_idle_slice_from_its_last_event_unless_that_was_one_of_several() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let edge = &cluster.caches[0];
    let on = |node: &str| format!("{PODS}fieldSelector=spec.nodeName={node}&");
    edge.http().names(&on("n9")).await;
    store.put_pod("busy", "n9").await;
    let in_space = |name: &str| format!("/api/v1/namespaces/{name}/configmaps?");
    let map = |path: &str| (format!("/registry/configmaps/{path}"), "{}".to_owned());
    let pods = [("a", "n1"), ("b", "n2"), ("c", "n2")].map(|(name, node)| padded(name, node, 0));
    let maps = ["one/a", "two/a", "two/b"].map(map);
    let last = store.put_all(pods.into_iter().chain(maps.clone())).await;
    store.put_pod("busy", "n9").await;
    store.compact(store.put_pod("busy", "n9").await).await;
    store.put_pod("a", "n1").await;
    for (key, _) in &maps[..2] {
        store.put(key, r#"{"metadata":{"name":"a"}}"#).await;
    }
    for read in [on("n2"), in_space("two")] {
        assert_too_old(edge, &read, last).await;
    }
    let by_name = format!("{}fieldSelector=metadata.name=a&", in_space("two"));
    for read in [on("n1"), in_space("one"), by_name] {
        assert_resumes(edge, &read, last, "a").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_is_starved_of_time_and_has_no_proof_sends_its_watchers_away() {
    let cluster = Cluster::start(1, 1).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    member.etcd().put_pod("a", "n1").await;
    let mut watch = cache.http().stream("/api/v1/pods").await;
    member.pause();
    let starve = async {
        // 30 s, in which it has 60 chances to look at the clock.
        for _ in 0..60 {
            cache.pause();
            tokio::time::sleep(std::time::Duration::from_millis(450)).await;
            cache.resume();
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = async { while watch.try_next().await.unwrap().is_some() {} } => {}
        () = starve => panic!("the watcher is still there"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn in_front_of_etcd_a_quiet_key_resumes_from_exactly_the_floor() {
    let cluster = start_as_if_on_etcd(&["--window-age=1s"]).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    store.put("/registry/lock/a", "").await;
    let floor = store.put("/registry/busy/a", "").await;
    let head = store.put("/registry/busy/a", "").await;
    until("the window to move on", async || {
        cache.metric("tidemark_cache_window_floor").await == floor as f64
    })
    .await;
    store.compact(head).await;
    let mut watch = cache.etcd().watch("/registry/lock/", floor).await;
    store.delete("/registry/lock/a").await;
    assert_eq!(watch.events(1).await.len(), 1);
}

/// The rest after a fetch is a multiple of the store's work, of which an outage is no part.
#[tokio::test(flavor = "multi_thread")]
async fn a_late_page_that_waited_through_an_outage_does_not_hold_up_the_next() {
    const OUTAGE: Duration = Duration::from_secs(6);
    let mut cluster = Cluster::start(3, 0).await;
    start_cache(&mut cluster, None, &["--window-age=1s"]).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    store.put_pod("a", "n1").await;
    let mut pages = Vec::new();
    for name in ["b", "c"] {
        store.put_pod(name, "n1").await;
        pages.push(second_page(cache, "/api/v1/pods?").await);
    }
    outlast(&store, cache, pages[1].1).await;
    let fetch = async |path: &str| {
        until("the page", async || {
            cache.http().get(path).await.status == 200
        })
        .await;
    };
    // The member that is left takes the connection, and no probe can vouch for it.
    cluster.stores[1..].iter().for_each(Node::pause);
    tokio::join!(fetch(&pages[0].0), async {
        tokio::time::sleep(OUTAGE).await;
        cluster.stores[1..].iter().for_each(Node::resume);
    });
    let next = tokio::time::timeout(2 * OUTAGE, fetch(&pages[1].0)).await;
    next.expect("the cache rests for the outage too");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_waits_for_a_slice_that_is_not_ready_if_the_past_of_all_keys_does_not_fit() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let held = store.put_pod("busy", "n2").await;
    store.put_pod("own", "n1").await;
    for _ in 0..12 {
        store.put_all([padded("busy", "n2", 200_000)]).await;
    }
    let first_asked = Arc::new(OnceLock::new());
    start_cache_behind(&mut cluster, &["--window-bytes=1MiB"], move |request| {
        let is_early = || first_asked.get_or_init(Instant::now).elapsed().as_secs() < 5;
        match request.uri().path().ends_with("/Follow") && is_early() {
            true => refuse(Status::failed_precondition("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    assert_resumes(&cluster.caches[0], ON_N1, held, "own").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compacted_resume_at_an_edge_fails_none_that_came_during_its_fetch() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let compacted = store.put_pod("old", "n2").await;
    store.put_pod("old", "n2").await;
    store.compact(store.put_pod("old", "n2").await).await;
    store.put_pod("other", "n3").await;
    let held = store.put_pod("other", "n3").await;
    store.put_pod("own", "n1").await;
    let (is_slow, fetching) = (Arc::new(AtomicBool::new(false)), Arc::new(Notify::new()));
    let shared = (is_slow.clone(), fetching.clone(), store.channel.clone());
    start_cache_behind(&mut cluster, &[], move |request| {
        let (is_slow, fetching, channel) = shared.clone();
        match request.uri().path().rsplit('/').next() {
            // Only the past of all keys can serve them then.
            Some("Follow") => refuse(Status::unimplemented("")),
            // The events come only after the check of the compacted revision, which is a watch.
            Some("Changes") => {
                let pause = tokio::time::sleep(Duration::from_millis(1500));
                Break(
                    pause
                        .then(|()| channel.oneshot(request))
                        .map(Result::unwrap)
                        .boxed(),
                )
            }
            Some("Watch") if is_slow.swap(false, SeqCst) => {
                fetching.notify_one();
                let pause = tokio::time::sleep(Duration::from_millis(500));
                Break(
                    pause
                        .then(|()| channel.oneshot(request))
                        .map(Result::unwrap)
                        .boxed(),
                )
            }
            _ => Continue(request),
        }
    })
    .await;
    let url = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_edge_of(&url, &[]).start();
    cluster.ready().await;
    let edge = &cluster.caches[1];
    let named =
        |name| format!("/api/v1/namespaces/default/pods?fieldSelector=metadata.name={name}&");
    let (old, own) = (named("old"), named("own"));
    is_slow.store(true, SeqCst);
    tokio::join!(assert_too_old(edge, &old, compacted), async {
        patiently("the fetch", fetching.notified()).await;
        assert_resumes(edge, &own, held, "own").await;
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_without_full_caches_answers_a_compacted_token_with_one_for_the_rest() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    store.put_pod("b", "n1").await;
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let edge = &cluster.caches[0];
    let (page, _) = second_page(edge, ON_N1).await;
    store.put_pod("b", "n1").await;
    store.compact(store.put_pod("b", "n1").await).await;
    edge.restart().await;
    let expired = edge.http().get(&page).await.json();
    assert_eq!(expired["code"], 410, "{expired}");
    let token = expired["metadata"]["continue"].as_str().unwrap();
    assert_eq!(
        edge.http().names(&format!("{ON_N1}continue={token}")).await,
        ["b"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_passes_no_resume_to_a_cut_off_cache_while_another_is_well() {
    let mut cluster = Cluster::start(1, 2).await;
    let store = cluster.stores[0].etcd();
    let held = store.put_all([padded("large", "n1", 200_000)]).await;
    cluster.add_edge(2, &["--slice-bytes=1MiB"]).start();
    cluster.ready().await;
    let (cut_off, edge) = (&cluster.caches[0], &cluster.caches[2]);
    let path = format!("{PODS}watch=true&resourceVersion={held}");
    let mut direct = cut_off.http().watch(&path).await;
    cluster.link(cut_off, &cluster.stores[0], Link::Cut);
    while direct.try_next().await.unwrap().is_some() {}
    store.put_pod("new", "n1").await;
    // Each one that stays open makes the cache that is well the busier one.
    let mut watches = Vec::new();
    for _ in 0..4 {
        let watch = watches.push_mut(edge.http().watch(&path).await);
        assert_eq!(name_of(&watch.next_change().await["object"]), "new");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_states_of_late_pages_take_no_memory_for_each_label() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let labels = Value::from_iter((0..32).map(|nth| (format!("l{nth}"), "a")));
    for batch in 0..100 {
        let labelled = |nth| {
            let name = format!("p{batch}-{nth}");
            let mut pod = pod(&name, "n1");
            pod["metadata"]["labels"] = labels.clone();
            (pod_key(&name), pod.to_string())
        };
        store.put_all((0..100).map(labelled)).await;
    }
    start_cache(&mut cluster, None, &["--window-age=1s"]).await;
    let (cache, mut pages) = (&cluster.caches[0], Vec::new());
    for _ in 0..20 {
        store.put_pod("busy", "n2").await;
        pages.push(second_page(cache, ON_N1).await.0);
    }
    outlast(&store, cache, store.revision().await).await;
    let before = cache.peak_memory_bytes();
    for page in pages {
        until("the page", async || {
            cache.http().get(&page).await.status != 429
        })
        .await;
        assert_eq!(cache.http().names(&page).await, ["p0-1"]);
    }
    let grown = cache.peak_memory_bytes().saturating_sub(before);
    assert!(grown < 80 << 20, "{grown} bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn behind_a_cache_a_watch_resumes_for_as_long_as_the_store_has_its_events() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let compacted = store.put_pod("a", "n1").await;
    store.put_pod("a", "n1").await;
    store.compact(store.put_pod("a", "n1").await).await;
    start_cache(&mut cluster, None, &["--window-age=3s"]).await;
    let held = store.put_pod("a", "n1").await;
    store.put_pod("missed", "n1").await;
    let moved = store.put_pod("a", "n2").await;
    outlast(&store, &cluster.caches[0], moved).await;
    store.put_pod("recent", "n1").await;
    let url = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_edge_of(&url, &[]).start();
    start_cache(&mut cluster, Some(0), &[]).await;
    store.put_pod("last", "n1").await;
    for cache in &cluster.caches[1..] {
        assert_too_old(cache, ON_N1, compacted).await;
        assert_resumes(cache, ON_N1, held, "missed").await;
        assert_resumes(cache, PODS, held, "missed").await;
        let path = format!("{ON_N1}watch=true&resourceVersion={held}");
        let mut watch = cache.http().watch(&path).await;
        for name in ["missed", "a", "recent", "last"] {
            assert_eq!(name_of(&watch.next_change().await["object"]), name);
        }
    }
}
