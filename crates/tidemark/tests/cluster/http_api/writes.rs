//! Writes over HTTP: what reaches the store, and what clients hear when something fails. What a write
//! means is tested in `tidemark-kube`, and against kube-apiserver in compat/suite.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::{LeaseRevokeRequest, PutRequest};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Barrier;
use tower::ServiceExt;

use super::*;
use crate::harness::{Cluster, Http, Link, start_as_if_on_etcd, start_cache_behind, until};

const MAPS: &str = "/api/v1/namespaces/default/configmaps";
const MAP: &str = "/api/v1/namespaces/default/configmaps/a";
const MAP_KEY: &str = "/registry/configmaps/default/a";
const EVENTS: &str = "/api/v1/namespaces/default/events";

fn named(name: &str) -> Value {
    json!({"metadata": {"name": name}})
}

fn setting(name: &str, value: &str) -> Value {
    json!({"data": {name: value}})
}

async fn declare(cluster: &Cluster, collection: &str) {
    let file = cluster.path().join("collections.toml");
    std::fs::write(&file, format!("[[collection]]\n{collection}")).unwrap();
    let arguments = ["collections", "apply", file.to_str().unwrap()];
    cluster.cli(&arguments).await.success();
}

#[track_caller]
fn expect_object(reply: Reply, code: u16) -> Value {
    assert_eq!(reply.status, code, "{}", reply.text());
    reply.json()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_change_is_one_revision_on_a_cache_on_an_edge_and_on_etcd() {
    let (mut cluster, on_etcd) = tokio::join!(Cluster::start(1, 1), start_as_if_on_etcd(&[]));
    cluster.add_edge(1, &[]).start();
    cluster.ready().await;
    for cache in cluster.caches.iter().chain(&on_etcd.caches) {
        let http = cache.http().http2();
        let mut events = http.watch(&format!("{MAPS}?watch=1")).await;
        let sent = json!({"metadata": {"name": "a", "finalizers": ["example.com/hold"]}});
        let created = expect_object(http.write("POST", MAPS, &sent).await, 201);
        expect_status(&http.write("POST", MAPS, &sent).await, 409);
        assert_eq!(
            expect_object(http.write("PUT", MAP, &created).await, 200),
            created
        );
        let dry_run = http
            .write("PATCH", &format!("{MAP}?dryRun=All"), &setting("b", "0"))
            .await;
        let imagined = expect_object(dry_run, 200);
        assert_eq!(imagined["data"]["b"], "0");
        assert_eq!(revision_of(&imagined), revision_of(&created));
        let patched = expect_object(http.write("PATCH", MAP, &setting("a", "1")).await, 200);
        expect_status(&http.write("PUT", MAP, &created).await, 409);
        let marked = expect_object(http.write("DELETE", MAP, &json!({})).await, 200);
        let release = json!({"metadata": {"finalizers": null}});
        expect_object(http.write("PATCH", MAP, &release).await, 200);
        expect_status(&http.write("PATCH", MAP, &release).await, 404);
        for (kind, object) in [
            ("ADDED", created),
            ("MODIFIED", patched),
            ("MODIFIED", marked),
        ] {
            assert_eq!(
                events.next_change().await,
                json!({"type": kind, "object": object})
            );
        }
        assert_eq!(events.next_change().await["type"], "DELETED");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_patches_of_one_object_all_take_effect_and_do_not_flood_the_store() {
    const PATCHES: usize = 100;
    let (mut cluster, sent) = (Cluster::start(1, 0).await, Arc::new(AtomicUsize::new(0)));
    for counter in [sent.clone(), sent.clone()] {
        start_cache_behind(&mut cluster, &[], move |request| {
            counter.fetch_add(
                request.headers().contains_key("tidemark-client").into(),
                SeqCst,
            );
            Continue(request)
        })
        .await;
    }
    cluster.ready().await;
    let first = cluster.stores[0].etcd().put(MAP_KEY, "{}").await;
    let patch = async |nth: usize| {
        let (http, patch) = (
            cluster.caches[nth % 2].http(),
            setting(&nth.to_string(), ""),
        );
        revision_of(&expect_object(http.write("PATCH", MAP, &patch).await, 200))
    };
    let mut revisions = join_all((0..PATCHES).map(patch)).await;
    revisions.sort();
    assert_eq!(revisions, Vec::from_iter((first + 1..).take(PATCHES)));
    let map = cluster.caches[0].http().json(MAP).await;
    assert_eq!(map["data"].as_object().unwrap().len(), PATCHES);
    // Each fails at most twice before it joins a line, and its success fails the heads of two lines.
    assert!(sent.load(SeqCst) <= 6 * PATCHES, "{sent:?} transactions");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_whose_answer_is_lost_says_so_and_is_not_repeated() {
    let mut cluster = Cluster::start(1, 0).await;
    let (store, sent) = (cluster.stores[0].etcd(), Arc::new(AtomicUsize::new(0)));
    let before = store.put(MAP_KEY, "{}").await;
    let (channel, counter) = (store.channel.clone(), sent.clone());
    start_cache_behind(&mut cluster, &[], move |request| {
        if !request.headers().contains_key("tidemark-client") {
            return Continue(request);
        }
        counter.fetch_add(1, SeqCst);
        let lose = |_| tonic::Status::unavailable("etcdserver: request timed out").into_http();
        Break(channel.clone().oneshot(request).map(lose).boxed())
    })
    .await;
    cluster.ready().await;
    let reply = cluster.caches[0]
        .http()
        .write("PATCH", MAP, &setting("a", "1"))
        .await;
    assert!(expect_status(&reply, 504).contains("may or may not take effect"));
    assert!(
        !reply.headers.contains_key("retry-after"),
        "client-go would send it again"
    );
    assert_eq!((sent.load(SeqCst), store.revision().await), (1, before + 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_is_overtaken_by_new_definitions_is_judged_by_those() {
    let mut cluster = Cluster::start(1, 0).await;
    let (store, gate) = (cluster.stores[0].etcd(), Arc::new(Barrier::new(2)));
    let (channel, held) = (
        store.channel.clone(),
        Arc::new(Mutex::new(Some(gate.clone()))),
    );
    start_cache_behind(&mut cluster, &[], move |request| {
        let is_write = request.headers().contains_key("tidemark-client");
        let (channel, Some(gate)) = (channel.clone(), held.lock().take_if(|_| is_write)) else {
            return Continue(request);
        };
        Break(Box::pin(async move {
            gate.wait().await;
            gate.wait().await;
            channel.oneshot(request).await.unwrap()
        }))
    })
    .await;
    cluster.ready().await;
    let (http, map) = (cluster.caches[0].http(), named("a"));
    let (created, ()) = tokio::join!(http.write("POST", MAPS, &map), async {
        gate.wait().await;
        declare(&cluster, "plural = 'configmaps'\nprefix = 'elsewhere'").await;
        gate.wait().await;
    });
    assert_eq!(expect_object(created, 201), http.json(MAP).await);
    assert_eq!(store.get(MAP_KEY).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_is_cut_off_answers_no_write_from_its_memory() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    cache
        .reached(store.put(MAP_KEY, setting("a", "old").to_string()).await)
        .await;
    cluster.isolate(cache, Link::Cut);
    let latest = store.put(MAP_KEY, setting("a", "new").to_string()).await;
    store.put(&format!("{MAP_KEY}b"), "{}").await;
    let current = json!({"metadata": {"name": "a", "resourceVersion": latest.to_string()}});
    // By the cache's memory, these change nothing, conflict, and find nothing.
    for (method, more, body) in [
        ("PATCH", "", setting("a", "old")),
        ("PUT", "", current),
        ("DELETE", "b", json!({})),
    ] {
        let reply = cache
            .http()
            .write(method, &format!("{MAP}{more}?timeout=200ms"), &body)
            .await;
        expect_status(&reply, 429);
    }
    cluster.heal();
    cache.reached(latest + 1).await;
    assert_eq!(store.revision().await, latest + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_those_write_who_may_at_the_etcd_port_and_each_attempt_is_audited() {
    let (log, file) = (
        tempfile::NamedTempFile::new().unwrap(),
        tempfile::NamedTempFile::new().unwrap(),
    );
    std::fs::write(&file, "[[collection]]\nplural = 'secrets'").unwrap();
    let [log_path, file_path] = [&log, &file].map(|it| it.path().to_str().unwrap());
    let flags = ["--audit-log-path", log_path, "--collections", file_path];
    let cluster = Cluster::builder().tls().cache_args(&flags).start().await;
    let secrets = "/api/v1/namespaces/default/secrets";
    for (subject, path, code) in [
        (
            Subject::client("rita", &[Role::Reader, Role::Secrets]),
            MAPS,
            403,
        ),
        (Subject::node("a"), "/api/v1/nodes", 403),
        (Subject::client("wes", &[Role::Writer]), secrets, 403),
        (
            Subject::client("wes", &[Role::Writer]),
            "/api/v1/nodes",
            201,
        ),
        (
            Subject::client("sam", &[Role::Writer, Role::Secrets]),
            secrets,
            201,
        ),
    ] {
        let http = Http::new(&cluster.credentials(&subject), &cluster.caches[0].url);
        assert_eq!(
            http.write("POST", path, &named("a")).await.status,
            code,
            "{path}"
        );
    }
    let (admin, status) = (cluster.caches[0].http(), "/api/v1/nodes/a/status");
    expect_object(admin.write("PATCH", status, &json!({})).await, 200);
    expect_status(
        &admin
            .header("impersonate-user", "rita")
            .write("POST", MAPS, &named("a"))
            .await,
        403,
    );
    cluster.caches[0].stop().await;

    let summary = |line| {
        let event: Value = serde_json::from_str(line).unwrap();
        let fields = [
            "/verb",
            "/objectRef/resource",
            "/objectRef/subresource",
            "/responseStatus/code",
        ];
        let values = Vec::from_iter(
            fields
                .iter()
                .filter_map(|it| Some(event.pointer(it)?.to_string())),
        );
        values.join(" ").replace('"', "")
    };
    let expected = [
        "create configmaps 403",
        "create nodes 403",
        "create secrets 403",
        "create nodes 201",
        "create secrets 201",
        "patch nodes status 200",
        "create configmaps 403",
    ];
    assert_eq!(
        Vec::from_iter(std::fs::read_to_string(&log).unwrap().lines().map(summary)),
        expected
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_port_without_tls_that_strangers_may_reach_takes_no_writes_unless_it_is_told_to() {
    let mut cluster = Cluster::start(1, 1).await;
    let url = cluster.stores[0].url.clone();
    cluster.add_cache(&url, &["--insecure"]).start();
    cluster
        .add_cache(&url, &["--insecure", "--anonymous-writes=always"])
        .start();
    cluster.ready().await;
    let [local, insecure, open] = [0, 1, 2].map(|nth| cluster.caches[nth].http());
    let in_browser = local.clone().header("origin", "http://localhost:3000");
    for http in [
        insecure,
        in_browser,
        local.header("x-forwarded-for", "192.0.2.1"),
    ] {
        let refusal = expect_status(&http.write("POST", MAPS, &named("a")).await, 403);
        assert!(refusal.contains("--anonymous-writes always"), "{refusal}");
    }
    expect_object(open.write("POST", MAPS, &named("a")).await, 201);

    let address = cluster.caches[0].url.trim_start_matches("http://");
    let (mut balancer, mut answer) = (
        tokio::net::TcpStream::connect(address).await.unwrap(),
        [0; 12],
    );
    let request =
        format!("PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\nDELETE {MAP} HTTP/1.1\r\nhost: a\r\n\r\n");
    balancer.write_all(request.as_bytes()).await.unwrap();
    balancer.read_exact(&mut answer).await.unwrap();
    assert_eq!(&answer, b"HTTP/1.1 403");
}

#[tokio::test(flavor = "multi_thread")]
async fn events_expire_and_other_objects_keep_the_lease_that_they_have() {
    let cluster = Cluster::builder()
        .cache_args(&["--event-ttl=1s"])
        .start()
        .await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let lease = store.grant(600).await;
    let leased = PutRequest {
        key: MAP_KEY.into(),
        value: "{}".into(),
        lease,
        ..Default::default()
    };
    store.kv().put(leased).await.unwrap();
    expect_object(http.write("PATCH", MAP, &setting("a", "1")).await, 200);
    expect_object(http.write("POST", EVENTS, &named("a")).await, 201);
    until("the event to expire", async || {
        http.names(EVENTS).await.is_empty()
    })
    .await;
    assert_eq!(store.list(MAP_KEY).await.0[0].lease, lease);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_event_gets_a_new_lease_if_the_shared_one_was_revoked() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    expect_object(http.write("POST", EVENTS, &named("a")).await, 201);
    let id = store.list("/registry/events/").await.0[0].lease;
    store
        .lease()
        .lease_revoke(LeaseRevokeRequest { id })
        .await
        .unwrap();
    expect_object(http.write("POST", EVENTS, &named("b")).await, 201);
    assert_eq!(http.names(EVENTS).await, ["b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn events_need_a_declaration_in_a_store_that_kube_apiserver_uses() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    store.put("/registry/ranges/servicenodeports", "{}").await;
    assert!(expect_status(&http.get(EVENTS).await, 404).contains("may keep its Events in another"));
    declare(&cluster, "plural = 'events'").await;
    until("events to be served", async || {
        http.get(EVENTS).await.status == 200
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_object_is_written_and_a_larger_body_is_refused() {
    let cluster = Cluster::start(1, 1).await;
    let http = cluster.caches[0].http().http2();
    let of_size = |bytes| json!({"metadata": {"name": "a"}, "data": {"a": "x".repeat(bytes)}});
    expect_status(&http.write("POST", MAPS, &of_size(3 << 20)).await, 413);
    expect_object(http.write("POST", MAPS, &of_size(2 << 20)).await, 201);
    let patched = expect_object(http.write("PATCH", MAP, &setting("b", "1")).await, 200);
    assert_eq!(patched["data"]["a"].as_str().unwrap().len(), 2 << 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_before_the_body_keeps_the_connection_or_says_that_it_does_not() {
    let cluster = Cluster::start(1, 1).await;
    let address = cluster.caches[0].url.trim_start_matches("http://");
    let mut client = tokio::net::TcpStream::connect(address).await.unwrap();
    let head = format!("POST {MAP} HTTP/1.1\r\nhost: a\r\ncontent-length: 2\r\n\r\n");
    // Python sends a body after its head. The second body never comes.
    for piece in [head.clone(), format!("{{}}{head}")] {
        client.write_all(piece.as_bytes()).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    let mut answers = String::new();
    client.read_to_string(&mut answers).await.unwrap();
    let closes = (answers.split("HTTP/1.1 405").skip(1)).map(|it| it.contains("connection: close"));
    assert_eq!(Vec::from_iter(closes), [false, true], "{answers}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_clients_writes_cannot_fill_the_connection_to_the_store() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let flooder = Arc::new(std::sync::OnceLock::new());
    let first = flooder.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.headers().get("tidemark-client") {
            Some(client) if first.get_or_init(|| client.clone()) == client => {
                Break(std::future::pending().boxed())
            }
            _ => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (cache, map, count) = (
        &cluster.caches[0],
        named("a"),
        crate::harness::MAX_STREAMS + 20,
    );
    let admin = cache.http();
    let flood = (0..count).map(|_| admin.write("POST", MAPS, &map).boxed_local());
    let other = async {
        let metric = r#"tidemark_cache_requests_total{verb="create"}"#;
        until("the flood", async || {
            flooder.get().is_some() && cache.metric(metric).await == f64::from(count)
        })
        .await;
        let wes = cluster.credentials(&Subject::client("wes", &[Role::Writer]));
        Http::new(&wes, &cache.url).write("POST", MAPS, &map).await
    };
    tokio::select! {
        (reply, ..) = futures::future::select_all(flood) => panic!("the flood ended first: {}", reply.text()),
        reply = other => drop(expect_object(reply, 201)),
    }
}
