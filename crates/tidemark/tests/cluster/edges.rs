//! Edges: what they serve themselves, and what they have a full cache serve.

use std::io::Read;

use futures::StreamExt;
use futures::future::join_all;
use serde_json::Value;
use tidemark_net::pki::Subject;
use tidemark_net::{Role, Security};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;

const PODS: &str = "/api/v1/pods";
const ON_N1: &str = "/api/v1/pods?fieldSelector=spec.nodeName=n1";
const PASSED_ON: &str = "tidemark_cache_passed_on_reads_total";
/// With this, the pods of [`load`] are too many for an edge, and so are those of the node `big`.
const LITTLE_MEMORY: &str = "--slice-bytes=1MiB";
const LOADED: usize = 400;

/// Writes 3 MB of pods, all on the node `big`.
async fn load(store: &Etcd) {
    for batch in 0..LOADED / 100 {
        let pods = (0..100).map(|nth| {
            let name = format!("big-{batch}-{nth}");
            let mut pod = pod(&name, "big");
            pod["metadata"]["annotations"]["padding"] = "x".repeat(8000).into();
            (pod_key(&name), pod.to_string())
        });
        store.put_all(pods).await;
    }
    store.put_pod("a", "n1").await;
}

/// Adds `edges` edges to the cluster's full caches, and loads it.
async fn start(builder: Builder, edges: usize, arguments: &[&str]) -> Cluster {
    let mut cluster = builder.start().await;
    load(&cluster.stores[0].etcd()).await;
    let full_caches = cluster.caches.len();
    for _ in 0..edges {
        let arguments = [arguments, &[LITTLE_MEMORY]].concat();
        cluster.add_edge(full_caches, &arguments).start();
    }
    cluster.ready().await;
    cluster
}

fn summary(event: &Value) -> (&str, String, i64) {
    let (kind, object) = (event["type"].as_str().unwrap(), &event["object"]);
    (kind, name_of(object), revision_of(object))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_needs_no_full_cache_and_does_not_notice_the_death_of_a_member() {
    let cluster = start(Cluster::builder().stores(3), 1, &[]).await;
    let edge = &cluster.caches[1];
    cluster.caches[0].kill();
    let mut watch = edge.http().stream(ON_N1).await;
    assert_eq!(watch.initial_state().await.0.len(), 1);

    // Whichever member the edge follows is among them.
    for member in &cluster.stores {
        let other = cluster.stores_except(member)[0].etcd();
        member.kill();
        let put = async |node| {
            let value = pod("b", node).to_string();
            other.put_eventually(&pod_key("b"), value).await
        };
        for (node, kind) in [("n1", "ADDED"), ("n2", "DELETED")] {
            put(node).await;
            // A write that was tried again may have been applied twice.
            let change = eventually("the move", async || {
                Some(watch.next_change().await).filter(|it| it["type"] != "MODIFIED")
            });
            assert_eq!(change.await["type"], kind);
        }
        member.start();
        member.ready().await;
    }
    assert_eq!(edge.http().names(ON_N1).await, ["a"]);
    assert_eq!(edge.metric(PASSED_ON).await, 0.0);
}

/// Python's client inflates lists but not watches, and skips the lines that it cannot parse.
#[tokio::test(flavor = "multi_thread")]
async fn a_watch_is_compressed_only_for_a_client_that_inflates_it() {
    const JSON: &str = "application/json";
    const PROTOBUF: &str = "application/vnd.kubernetes.protobuf";
    const KUBELET: &str = "kubelet/v1.37.3 (linux/amd64) kubernetes/0123abc";
    let gzip = ["--gzip=always"];
    let cluster = start(Cluster::builder().cache_args(&gzip), 1, &gzip).await;
    let revision = cluster.stores[0].etcd().revision().await;
    let queries = [
        String::new(),
        "watch=true&sendInitialEvents=true&resourceVersionMatch=NotOlderThan&allowWatchBookmarks=true".into(),
        "watch=true".into(),
        format!("watch=true&resourceVersion={revision}"),
    ];
    for (agent, accept, expected) in [
        (
            "OpenAPI-Generator/35.0.0/python",
            JSON,
            [true, false, false, false],
        ),
        ("unknown/1.0", JSON, [true, true, false, false]),
        ("Go-http-client/2.0", JSON, [true; 4]),
        (KUBELET, JSON, [true; 4]),
        ("an-operator-with-its-own-name", PROTOBUF, [true; 4]),
    ] {
        for cache in &cluster.caches {
            let http = cache.http().header("accept-encoding", "gzip");
            let http = http.header("user-agent", agent).header("accept", accept);
            for (query, expected) in queries.iter().zip(expected) {
                let response = http
                    .try_send("GET", &format!("{PODS}?{query}"))
                    .await
                    .unwrap();
                assert_eq!(response.status(), 200);
                let is_gzipped = response.headers().contains_key("content-encoding");
                assert_eq!(is_gzipped, expected, "{agent} at {}: {query}", cache.name);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_read_comes_from_a_full_cache_as_that_compressed_it() {
    let gzip = ["--gzip=always"];
    let cluster = start(Cluster::builder().cache_args(&gzip), 1, &gzip).await;
    let (full, edge) = (&cluster.caches[0], &cluster.caches[1]);
    let plain = edge.http().get(PODS).await;
    assert_eq!(plain.json()["items"].as_array().unwrap().len(), LOADED + 1);
    assert!(plain.body == full.http().get(PODS).await.body);

    let zipped = edge
        .http()
        .header("accept-encoding", "gzip")
        .get(PODS)
        .await;
    assert_eq!(zipped.headers["content-encoding"], "gzip");
    let mut inflated = Vec::new();
    let mut decoder = flate2::read::GzDecoder::new(&zipped.body[..]);
    decoder.read_to_end(&mut inflated).unwrap();
    assert!(inflated == plain.body && zipped.body.len() < inflated.len() / 10);
    assert_eq!(edge.metric(PASSED_ON).await, 2.0);
    assert!(edge.metric("tidemark_cache_bulk_blocks_made_total").await == 0.0);

    let (mut names, mut token) = (Vec::new(), String::new());
    loop {
        let page = (edge
            .http()
            .json(&format!("{PODS}?limit=150&continue={token}")))
        .await;
        names.extend(page["items"].as_array().unwrap().iter().map(name_of));
        match page["metadata"]["continue"].as_str() {
            Some(next) if !next.is_empty() => token = next.into(),
            _ => break,
        }
    }
    assert_eq!(names, full.http().names(PODS).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn controllers_that_come_together_through_many_edges_are_spread_evenly() {
    let cluster = start(Cluster::builder().caches(3), 4, &[]).await;
    let (full, edges) = cluster.caches.split_at(3);
    let watch = async |edge: &Node| {
        let mut watch = edge.http().stream(PODS).await;
        watch.initial_state().await;
        watch
    };
    let _watches = join_all(edges.iter().cycle().take(12).map(watch)).await;
    for cache in full {
        let watchers = cache.metric("tidemark_cache_watchers").await;
        assert!((3.0..=5.0).contains(&watchers), "{watchers} of 12");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_passed_on_watch_ends_cleanly_only_if_its_full_cache_ended_it() {
    let cluster = start(Cluster::builder().caches(2), 1, &[]).await;
    let (store, edge) = (cluster.stores[0].etcd(), &cluster.caches[2]);
    cluster.caches[1].kill();
    for http in [edge.http(), edge.http().http2()] {
        let mut watch = http.stream(PODS).await;
        let (_, listed) = watch.initial_state().await;
        cluster.caches[0].kill();
        let error = loop {
            match watch.try_next().await {
                Ok(event) => assert_eq!(event.expect("no clean end")["type"], "BOOKMARK"),
                Err(error) => break format!("{error:?}"),
            }
        };
        // After a reset of the stream alone, client-go would list again.
        assert!(error.contains("ConnectionReset"), "{error}");

        let written = store.put_pod("a", "n1").await;
        let resume = format!("{PODS}?watch=true&allowWatchBookmarks=true&resourceVersion={listed}");
        let (mut watch, ()) =
            tokio::join!(http.watch(&resume), async { cluster.caches[0].start() });
        let change = watch.next_change().await;
        assert_eq!(summary(&change), ("MODIFIED", "a".into(), written));
        cluster.caches[0].stop().await;
        while let Some(event) = watch.try_next().await.expect("a clean end") {
            assert_eq!(event["type"], "BOOKMARK");
        }
        cluster.caches[0].start();
        cluster.caches[0].ready().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopping_edge_has_its_passed_on_watches_ended_cleanly() {
    let cluster = start(Cluster::builder().caches(1), 1, &[]).await;
    let edge = &cluster.caches[1];
    let mut watches = Vec::new();
    for http in [edge.http(), edge.http().http2()] {
        let mut watch = http.stream(PODS).await;
        watch.initial_state().await;
        watches.push(watch);
    }
    let endings = watches.iter_mut().map(async |watch| {
        while let Some(event) = watch.try_next().await.expect("a clean end") {
            assert_eq!(event["type"], "BOOKMARK");
        }
    });
    tokio::join!(join_all(endings), edge.stop());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_watch_works_over_a_websocket() {
    let cluster = start(Cluster::builder(), 1, &[]).await;
    let edge = &cluster.caches[1];
    let store = cluster.stores[0].etcd();
    let written = store.put_pod("b", "n2").await;
    let url = format!("ws://edge{PODS}?watch=true&resourceVersion={}", written - 1);
    let stream = Security::default().connect(&edge.url).await.unwrap();
    let (mut socket, _) = tokio_tungstenite::client_async(url, stream).await.unwrap();
    let message = patiently("an event", socket.next()).await.unwrap().unwrap();
    let event = serde_json::from_str(message.to_text().unwrap()).unwrap();
    assert_eq!(summary(&event), ("ADDED", "b".into(), written));
    assert_eq!(edge.metric(PASSED_ON).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_lends_nobody_its_rights() {
    let cluster = start(Cluster::builder().tls(), 1, &[]).await;
    let (full, edge) = (&cluster.caches[0], &cluster.caches[1]);
    let store = cluster.stores[0].etcd();
    store
        .put(
            &pod_key("private-name"),
            unreadable_pod("default", "private-name"),
        )
        .await;
    let client =
        |subject: &Subject, cache: &Node| Http::new(&cluster.credentials(subject), &cache.url);
    let (node, reader) = (Subject::node("big"), Subject::client("r", &[Role::Reader]));
    let on_big = "/api/v1/pods?fieldSelector=spec.nodeName=big";

    assert_eq!(client(&node, edge).get(PODS).await.status, 403);
    let stranger = Subject::client("stranger", &[]);
    assert_eq!(client(&stranger, edge).get(on_big).await.status, 403);
    assert_eq!(edge.metric(PASSED_ON).await, 0.0);

    let told = client(&reader, edge).get(on_big).await;
    assert!(
        told.headers["warning"]
            .to_str()
            .unwrap()
            .contains("private-name")
    );
    let own = client(&node, edge).get(on_big).await;
    assert_eq!(own.json()["items"].as_array().unwrap().len(), LOADED);
    assert!(!own.headers.contains_key("warning"));
    assert_eq!(edge.metric(PASSED_ON).await, 2.0);

    // "system:node:big" and "r", in base64. Naming another caller can only take rights away.
    let on_behalf = |http: Http, name| http.header("tidemark-on-behalf-of", name);
    let narrowed = on_behalf(client(&reader, full), "c3lzdGVtOm5vZGU6Ymln");
    assert_eq!(narrowed.get(PODS).await.status, 403);
    for cache in [full, edge] {
        let widened = on_behalf(client(&node, cache), "cg==");
        assert_eq!(widened.get(PODS).await.status, 403);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_collection_that_has_outgrown_an_edge_is_passed_on() {
    let mut cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    cluster.add_edge(1, &["--slice-bytes=16MiB"]).start();
    cluster.ready().await;
    let edge = &cluster.caches[1];
    assert_eq!(edge.http().names(PODS).await, ["a"]);
    assert_eq!(edge.metric(PASSED_ON).await, 0.0);
    load(&store).await;
    assert_eq!(edge.http().names(PODS).await.len(), LOADED + 1);
    assert_eq!(edge.metric(PASSED_ON).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_with_no_full_cache_says_why_it_cannot_answer() {
    let mut cluster = start(Cluster::builder().caches(0), 1, &[]).await;
    let alone = cluster.caches[0].http().get(PODS).await;
    assert_eq!(alone.status, 421);
    assert!(alone.text().contains("--full-caches"), "{}", alone.text());

    let misled = cluster.add_edge(1, &[LITTLE_MEMORY]);
    misled.start();
    misled.ready().await;
    let refused = misled.http().get(PODS).await;
    assert_eq!(refused.status, 429);
    assert!(
        refused.text().contains("is an edge too"),
        "{}",
        refused.text()
    );
    assert_eq!(misled.http().names(ON_N1).await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_agent_waits_for_a_member_that_is_alive_and_cut_off_from_the_others() {
    let cluster = start(Cluster::builder().stores(3).caches(0), 1, &[]).await;
    let leader = cluster.leader().await;
    let stranded = cluster.stores_except(leader)[0];
    cluster.separate(stranded, &cluster.stores, Link::Cut);
    leader.etcd().put_pod("b", "n1").await;
    let http = cluster.caches[0].http();
    let agent = async |nth| {
        let path = format!("{PODS}?fieldSelector=spec.nodeName=other-{nth}");
        let answer = http.get(&path).await;
        assert_eq!(answer.status, 200, "agent {nth}: {}", answer.text());
    };
    for wave in 0..10 {
        join_all((100 * wave..100 * (wave + 1)).map(agent)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revision_too_large_for_an_edge_moves_only_its_own_watchers_and_loses_no_event() {
    let cluster = start(Cluster::builder(), 1, &["--window-bytes=1MiB"]).await;
    let (store, edge) = (cluster.stores[0].etcd(), &cluster.caches[1]);
    let mut bystander = edge.http().stream(ON_N1).await;
    bystander.initial_state().await;
    let doomed = "/api/v1/namespaces/doomed/pods?watch=true";
    let (mut watch, mut seen) = (edge.http().watch(doomed).await, 0);
    let with_bookmarks = format!("{doomed}&allowWatchBookmarks=true");
    let mut bookmarked = edge.http().watch(&with_bookmarks).await;
    for nth in 0..40 {
        let value = serde_json::json!({"padding": "x".repeat(50_000)}).to_string();
        let key = format!("/registry/pods/doomed/p{nth}");
        seen = store.put(&key, value).await;
        assert_eq!(watch.next_change().await["type"], "ADDED");
        assert_eq!(bookmarked.next_change().await["type"], "ADDED");
    }
    let deletion = cluster.cli(&["delete", "--prefix", "/registry/pods/doomed/"]);
    deletion.await.success();
    assert_eq!(watch.try_next().await.unwrap(), None);
    let mut last = None;
    while let Some(event) = bookmarked.try_next().await.unwrap() {
        assert_eq!(event["type"], "BOOKMARK");
        last = Some(event["object"]["metadata"]["resourceVersion"].clone());
    }
    assert_eq!(last, Some(seen.to_string().into()));
    let resume = format!("{doomed}&resourceVersion={seen}");
    let mut watch = edge.http().watch(&resume).await;
    for _ in 0..40 {
        assert_eq!(watch.next_change().await["type"], "DELETED");
    }
    let written = store.put_pod("b", "n1").await;
    let event = bystander.next_change().await;
    assert_eq!(summary(&event), ("ADDED", "b".into(), written));
}

/// Lays out an edge of `tenant` on `upstream`. With pods, its kinds take all of a member's indexes.
fn add_edge_of_many_kinds(cluster: &mut Cluster, upstream: &str, tenant: &str) {
    let kind = |nth| {
        format!(
            "[[collection]]\ngroup='e.com'\nversion='v1'\nkind='K{nth}'\nplural='k{nth}s'\nowner='host'\n"
        )
    };
    let file = cluster.path().join("kinds.toml");
    std::fs::write(&file, String::from_iter((0..15).map(kind))).unwrap();
    let file = format!("--collections={}", file.display());
    let arguments = [&file, "--prefix", tenant, "--tenant", tenant];
    let edge = cluster.add_edge(0, &[&arguments[..], &["--allow-empty-prefix"]].concat());
    let mut arguments = edge.arguments.lock();
    let flag = arguments.iter().position(|it| it == "--upstream").unwrap();
    arguments[flag + 1] = upstream.into();
}

fn own_of_kind(nth: usize) -> String {
    format!("/apis/e.com/v1/k{nth}s?fieldSelector=host=n1")
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_new_index_nor_a_refused_slice_disturbs_an_edges_other_readers() {
    let mut cluster = Cluster::builder().stores(3).caches(0).start().await;
    let [first, second] = [0, 1].map(|nth| cluster.stores[nth].proxied_url.clone());
    add_edge_of_many_kinds(&mut cluster, &second, "/other/");
    add_edge_of_many_kinds(&mut cluster, &format!("{first},{second}"), "/registry/");
    let (other, edge) = (&cluster.caches[0], &cluster.caches[1]);
    other.start();
    other.ready().await;
    let mut using_all_indexes = Vec::new();
    for path in (0..15).map(own_of_kind).chain([ON_N1.into()]) {
        let path = path + "&watch=true";
        using_all_indexes.push(other.http().watch(&path).await);
    }
    assert_eq!(other.metric("tidemark_cache_feed_moves_total").await, 0.0);

    cluster.stores[1].pause();
    edge.start();
    edge.ready().await;
    let mut refused = edge.http().stream(&own_of_kind(0)).await;
    refused.initial_state().await;
    let by_name = "/api/v1/namespaces/default/pods?fieldSelector=metadata.name=a";
    let mut bystander = edge.http().stream(by_name).await;
    bystander.initial_state().await;
    cluster.stores[1].resume();
    cluster.stores[1].ready().await;
    cluster.stores[0].kill();
    let (store, value) = (cluster.stores[2].etcd(), pod("a", "n1").to_string());
    store.put_eventually(&pod_key("a"), value).await;
    assert_eq!(bystander.next_change().await["type"], "ADDED");
    while let Some(event) = refused.try_next().await.unwrap() {
        assert_eq!(event["type"], "BOOKMARK");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_turns_from_a_frozen_full_cache_and_does_not_ask_it_again() {
    let cluster = start(Cluster::builder().caches(2), 1, &[]).await;
    let (frozen, edge) = (&cluster.caches[0], &cluster.caches[2]);
    let wide = format!("{PODS}?limit=1");
    // The other cache is the busier one, so the frozen one is the first choice.
    let on_behalf = cluster.caches[1]
        .http()
        .header("tidemark-on-behalf-of", "cg==");
    let _load = join_all((0..8).map(|_| on_behalf.stream(ON_N1))).await;
    frozen.pause();
    for _ in 0..10 {
        assert_eq!(edge.http().get(&wide).await.status, 200);
    }
    assert_eq!(
        edge.metric("tidemark_cache_full_cache_failures_total")
            .await,
        1.0
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_that_is_its_own_full_cache_says_so() {
    let mut cluster = start(Cluster::builder().caches(0), 0, &[]).await;
    let edge = cluster.add_edge(0, &[LITTLE_MEMORY]);
    (edge.arguments.lock()).push(format!("--full-caches={}", edge.url));
    edge.start();
    edge.ready().await;
    let refused = edge.http().get(PODS).await;
    assert_eq!(refused.status, 429);
    assert!(
        refused.text().contains("leads back to this edge"),
        "{}",
        refused.text()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_by_owner_alone_does_not_mislead_one_that_also_selects_by_label() {
    let cluster = start(Cluster::builder().caches(0), 1, &[]).await;
    let (store, edge) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let put = async |node, app| {
        let mut pod = pod("b", node);
        pod["metadata"]["labels"] = serde_json::json!({"app": app});
        store.put(&pod_key("b"), pod.to_string()).await
    };
    let from = put("n1", "web").await;
    for (node, app) in [("n1", "db"), ("n1", "web"), ("n2", "web"), ("n1", "web")] {
        put(node, app).await;
    }
    for (labels, expected) in [
        ("", ["MODIFIED", "MODIFIED", "DELETED", "ADDED"]),
        ("app=web", ["DELETED", "ADDED", "DELETED", "ADDED"]),
    ] {
        let path = format!("{ON_N1}&labelSelector={labels}&watch=true&resourceVersion={from}");
        let mut watch = edge.watch(&path).await;
        for kind in expected {
            assert_eq!(watch.next_change().await["type"], kind, "{labels}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_turns_from_a_full_cache_that_is_not_ready() {
    let cluster = start(Cluster::builder().caches(2), 1, &[]).await;
    let (unready, edge) = (&cluster.caches[0], &cluster.caches[2]);
    let on_behalf = cluster.caches[1]
        .http()
        .header("tidemark-on-behalf-of", "cg==");
    let _load = join_all((0..8).map(|_| on_behalf.stream(ON_N1))).await;
    cluster.link(unready, &cluster.stores[0], Link::Cut);
    unready.kill();
    unready.start();
    unready.listening().await;
    for _ in 0..2 {
        let reply = edge.http().get(&format!("{PODS}?limit=1")).await;
        assert_eq!(reply.status, 200);
    }
    let failures = edge.metric("tidemark_cache_full_cache_failures_total");
    assert_eq!(failures.await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_found_no_full_cache_ready_goes_to_whichever_fills_first() {
    // Some end up waiting at each of the two.
    const READS: usize = 12;
    let cluster = start(Cluster::builder().caches(2), 1, &[]).await;
    let (full_caches, edge) = (&cluster.caches[..2], &cluster.caches[2]);
    for cache in full_caches {
        cluster.link(cache, &cluster.stores[0], Link::Cut);
        cache.kill();
        cache.start();
        cache.listening().await;
    }
    let fill_one = async {
        let failures = "tidemark_cache_full_cache_failures_total";
        until("one to be left", async || edge.metric(failures).await > 0.0).await;
        cluster.link(&full_caches[0], &cluster.stores[0], Link::Open);
    };
    let (client, wide) = (edge.http(), format!("{PODS}?limit=1"));
    let reads = join_all((0..READS).map(|_| client.get(&wide)));
    for reply in tokio::join!(reads, fill_one).0 {
        assert_eq!(reply.status, 200);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn edges_that_start_together_spread_evenly_and_so_do_those_of_a_member_that_dies() {
    let cluster = start(Cluster::builder().stores(3).caches(0), 12, &[]).await;
    let each_feeds = async |members: &[Node], edges| {
        let streams = members
            .iter()
            .map(|it| it.metric("tidemark_etcd_slice_streams"));
        join_all(streams).await.iter().all(|it| *it == edges)
    };
    until("four on each", async || {
        each_feeds(&cluster.stores, 4.0).await
    })
    .await;
    cluster.stores[0].kill();
    until("six on each", async || {
        each_feeds(&cluster.stores[1..], 6.0).await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wide_lists_that_nobody_reads_take_little_of_an_edge() {
    let cluster = start(Cluster::builder(), 1, &[]).await;
    let (full, edge) = (&cluster.caches[0], &cluster.caches[1]);
    let before = edge.peak_memory_bytes();
    let mut unread = Vec::new();
    for _ in 0..150 {
        let mut socket = Security::default().connect(&edge.url).await.unwrap();
        let request = format!("GET {PODS} HTTP/1.1\r\nHost: a\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_u8().await.unwrap();
        unread.push(socket);
    }
    assert!(full.is_ready().await);
    assert_eq!(edge.http().names(PODS).await.len(), LOADED + 1);
    // All of them are 480 MB.
    let growth = edge.peak_memory_bytes() - before;
    assert!(growth < 200 << 20, "it grew by {growth}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_tenants_owned_kinds_leave_room_for_anothers() {
    let mut cluster = Cluster::start(1, 0).await;
    let kind = |nth| {
        let names = format!("group = 'a.b'\nversion = 'v1'\nkind = 'K{nth}'\nplural = 'k{nth}s'");
        format!("[[collection]]\n{names}\nowner = 'host'\n")
    };
    let file = cluster.path().join("kinds.toml").display().to_string();
    std::fs::write(&file, String::from_iter((0..9).map(kind))).unwrap();
    let mut watches = Vec::new();
    for prefix in ["/registry/", "/blue/"] {
        let tenant = ["--prefix", prefix, "--tenant", prefix];
        let command = [&["collections", "apply", &file][..], &tenant].concat();
        cluster.cli(&command).await.success();
        let objects = (0..9).map(|nth| {
            (
                format!("{prefix}a.b/k{nth}s/a/b"),
                r#"{"host":"n1"}"#.into(),
            )
        });
        cluster.stores[0].etcd().put_all(objects).await;
        let edge = cluster.add_edge(0, &tenant);
        edge.start();
        edge.ready().await;
        for nth in 0..9 {
            let path = format!("/apis/a.b/v1/k{nth}s?fieldSelector=host=n1");
            until(&path, async || edge.http().get(&path).await.status == 200).await;
            watches.push(edge.http().watch(&format!("{path}&watch=1")).await);
        }
    }
}
