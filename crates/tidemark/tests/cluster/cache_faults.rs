//! A cache that is cut off, frozen, restarted or left behind may delay or refuse, and nothing worse.

use serde_json::Value;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

fn resume(selector: &str, revision: i64) -> String {
    format!("{PODS}?watch=true&allowWatchBookmarks=true&resourceVersion={revision}&{selector}")
}

fn on_node(node: &str) -> String {
    format!("fieldSelector=spec.nodeName={node}")
}

fn summary(event: &Value) -> (String, String, i64) {
    assert_ne!(event["type"], "ERROR", "{event}");
    let object = &event["object"];
    (
        event["type"].as_str().unwrap().to_owned(),
        name_of(object),
        revision_of(object),
    )
}

fn change(kind: &str, name: &str, revision: i64) -> (String, String, i64) {
    (kind.to_owned(), name.to_owned(), revision)
}

/// The answer to a consistent list, once the cache gives one.
async fn fresh_names(cache: &Node, query: &str) -> Vec<String> {
    let list = eventually("a consistent list", async || {
        let reply = cache.http().get(&format!("{PODS}?{query}")).await;
        assert!(matches!(reply.status, 200 | 429), "{reply:?}");
        (reply.status == 200).then(|| reply.json())
    });
    list.await["items"]
        .as_array()
        .unwrap()
        .iter()
        .map(name_of)
        .collect()
}

async fn upstream_of<'a>(cluster: &'a Cluster, cache: &Node) -> &'a Node {
    member_named(cluster, cache, "upstream").await
}

/// The member that a field of the cache's status names.
async fn member_named<'a>(cluster: &'a Cluster, cache: &Node, field: &str) -> &'a Node {
    let status = cache.http().json("/tidemark/status").await;
    cluster
        .stores
        .iter()
        .find(|store| status[field] == store.proxied_etcd_url)
        .unwrap()
}

async fn refills(cache: &Node) -> f64 {
    cache.metric("tidemark_cache_refills_total").await
}

/// kubernetes#59848 and client-go#374.
#[tokio::test]
async fn a_cut_off_cache_refuses_consistent_reads_and_dates_the_others() {
    for link in [Link::Cut, Link::BlackHole, Link::Frozen] {
        let cluster = Cluster::start(1, 1).await;
        let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
        let before = store.put_pod("p", "n1").await;
        assert_eq!(fresh_names(cache, &on_node("n1")).await, ["p"]);
        cluster.isolate(cache, link);
        store.put_pod("p", "n2").await;

        let streamed =
            "watch=true&sendInitialEvents=true&resourceVersionMatch=NotOlderThan&resourceVersion=0";
        for path in [
            format!("{PODS}?{}", on_node("n1")),
            format!("{PODS}?{streamed}"),
            "/api/v1/namespaces/default/pods/p".into(),
        ] {
            let reply = cache.http().get(&path).await;
            assert_eq!(reply.status, 429, "{path}");
            assert_eq!(reply.headers["connection"], "close");
            assert_eq!(
                reply.headers["retry-after"],
                reply.json()["details"]["retryAfterSeconds"].to_string()
            );
        }
        assert!(!cache.is_ready().await);
        let stale = cache
            .http()
            .json(&format!("{PODS}?resourceVersion=0"))
            .await;
        assert_eq!(
            (revision_of(&stale), &stale["items"][0]["spec"]["nodeName"]),
            (before, &"n1".into())
        );

        cluster.heal();
        assert_eq!(fresh_names(cache, &on_node("n2")).await, ["p"]);
        assert_eq!(refills(cache).await, 1.0);
    }
}

#[tokio::test]
async fn a_cache_leaves_a_member_that_dies_freezes_or_lags_and_nobody_relists() {
    let cluster = Cluster::start(3, 1).await;
    let cache = &cluster.caches[0];
    let mut watch = cache.http().stream(PODS).await;
    watch.initial_state().await;
    for fault in ["killed", "frozen", "isolated", "silent"] {
        let member = upstream_of(&cluster, cache).await;
        let others = cluster.stores_except(member);
        match fault {
            "killed" => member.kill(),
            "frozen" => member.pause(),
            "isolated" => cluster.separate(member, others.clone(), Link::BlackHole),
            _ => cluster.link(cache, member, Link::BlackHole),
        }
        others[0].etcd().put_eventually("/outside", fault).await;
        let revision = others[0].etcd().put_pod(fault, fault).await;
        assert_eq!(fresh_names(cache, &on_node(fault)).await, [fault]);
        assert_eq!(
            summary(&watch.next_change().await),
            change("ADDED", fault, revision)
        );
        match fault {
            "killed" => member.start(),
            "frozen" => member.resume(),
            _ => cluster.heal(),
        }
        cluster.ready().await;
    }
    assert_eq!(refills(cache).await, 1.0);
}

#[tokio::test]
async fn a_cache_returns_to_its_own_member_so_that_caches_stay_spread() {
    let cluster = Cluster::start(3, 1).await;
    let cache = &cluster.caches[0];
    let home = member_named(&cluster, cache, "home").await;
    let watched = async || {
        let mut names = Vec::new();
        for store in &cluster.stores {
            if store.metric("tidemark_etcd_watches").await > 0.0 {
                names.push(&store.name);
            }
        }
        names
    };
    // A slow answer sends the probes or the watch elsewhere for a while, each by itself.
    let is_home = async || {
        upstream_of(&cluster, cache).await.name == home.name && watched().await == [&home.name]
    };
    until("the probes and the watch to be at home", is_home).await;
    cluster.link(cache, home, Link::Cut);
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    assert_eq!(fresh_names(cache, "").await, ["a"]);
    assert_ne!(upstream_of(&cluster, cache).await.name, home.name);
    until("the watch to be elsewhere", async || {
        watched().await.iter().any(|&name| *name != home.name)
    })
    .await;
    cluster.heal();
    until("the probes and the watch to return", is_home).await;
}

/// client-go#374. Over HTTP/1.1 the kernel notices instead, which a proxy cannot show.
#[tokio::test]
async fn the_watch_of_an_agent_that_went_silent_is_freed() {
    let cluster = Cluster::builder().counting_from_one().start().await;
    let cache = &cluster.caches[0];
    let agent = Http::new(&Default::default(), &cache.proxied_url).http2();
    let _watch = agent.watch(&resume("", 1)).await;
    let watchers = async || cache.metric("tidemark_cache_watchers").await;
    assert_eq!(watchers().await, 1.0);
    cluster.client_link(cache, Link::BlackHole);
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    until("the watch to be freed", async || watchers().await == 0.0).await;
}

/// etcd#20418.
#[tokio::test]
async fn a_thawed_cache_answers_only_once_it_has_caught_up() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let mut watch = cache.http().stream(PODS).await;
    watch.initial_state().await;
    cache.pause();
    let mut revisions = Vec::new();
    for pod in 0..500 {
        revisions.push(store.put_pod(&format!("p{pod}"), "n1").await);
    }
    let thaw = async {
        tokio::task::yield_now().await;
        cache.resume();
    };
    let (names, ()) = tokio::join!(fresh_names(cache, ""), thaw);
    assert_eq!(names.len(), 500);
    for revision in revisions {
        assert_eq!(summary(&watch.next_change().await).2, revision);
    }
}

/// kubernetes#116122.
#[tokio::test]
async fn a_watch_on_contents_that_must_be_refilled_ends_too_old() {
    let cluster = Cluster::start(1, 1).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let start = member.etcd().put_pod("a", "n1").await;
    assert_eq!(fresh_names(cache, "").await, ["a"]);
    let mut watches = vec![cache.http().watch(&resume("", start)).await];
    cluster.isolate(cache, Link::Cut);
    watches.push(cache.http().watch(&resume(&on_node("n1"), start)).await);
    member.etcd().delete(&pod_key("a")).await;
    member
        .etcd()
        .compact(member.etcd().put_pod("b", "n1").await)
        .await;
    cluster.heal();
    until("the refill", async || {
        let response = cache
            .http()
            .try_send("GET", &resume("", start))
            .await
            .unwrap();
        watches.extend((response.status() == 200).then(|| Events::from(response.into_body())));
        refills(cache).await == 2.0
    })
    .await;
    assert_eq!(fresh_names(cache, "").await, ["b"]);
    for mut watch in watches {
        // One that was sent off for want of proof resumes, as a client would.
        let error = loop {
            match watch.try_next().await.unwrap() {
                Some(event) if event["type"] == "BOOKMARK" => {
                    assert_eq!(revision_of(&event["object"]), start)
                }
                Some(event) => break event,
                None => watch = cache.http().watch(&resume("", start)).await,
            }
        };
        assert_eq!(
            (&error["type"], &error["object"]["code"]),
            (&"ERROR".into(), &410.into())
        );
    }
}

/// kubernetes#86483.
#[tokio::test]
async fn a_restarted_cache_resumes_watchers_from_the_stores_history() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let start = store.put_pod("a", "n1").await;
    cache.kill();
    let moved = store.put_pod("a", "n2").await;
    // More than one step of the backfill.
    let writers = (0..50).map(async |writer| {
        for _ in 0..200 {
            store.put_pod(&format!("busy{writer}"), "n3").await;
        }
    });
    futures::future::join_all(writers).await;
    let deleted = store.delete(&pod_key("a")).await;
    store.put("/outside", "").await;
    cache.restart().await;

    let mut left = cache.http().watch(&resume(&on_node("n1"), start)).await;
    let mut entered = cache.http().watch(&resume(&on_node("n2"), start)).await;
    let event = left.next_change().await;
    assert_eq!(summary(&event), change("DELETED", "a", moved));
    assert_eq!(event["object"]["spec"]["nodeName"], "n1");
    assert_eq!(
        summary(&entered.next_change().await),
        change("ADDED", "a", moved)
    );
    assert_eq!(
        summary(&entered.next_change().await),
        change("DELETED", "a", deleted)
    );
    let exact = format!(
        "{PODS}?resourceVersionMatch=Exact&resourceVersion={start}&{}",
        on_node("n1")
    );
    assert_eq!(cache.http().names(&exact).await, ["a"]);

    store.compact(deleted).await;
    cache.restart().await;
    assert_eq!(
        cache.http().watch(&resume("", start)).await.next().await["object"]["code"],
        410
    );
}

#[tokio::test]
async fn neither_compaction_nor_the_windows_end_makes_an_idle_watcher_relist() {
    let cluster = Cluster::builder()
        .cache_args(&["--window-age", "1s"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let start = store.put_pod("busy", "n2").await;
    // With no bookmarks, nothing ever wakes it.
    let mut idle = cache
        .http()
        .watch(&format!(
            "{PODS}?watch=true&resourceVersion={start}&{}",
            on_node("n1")
        ))
        .await;
    until("the window to move past the watcher", async || {
        let written = store.put_pod("busy", "n2").await;
        cache.reached(written).await;
        store.compact(written).await;
        cache.metric("tidemark_cache_window_floor").await > (start + 5) as f64
    })
    .await;
    let revision = store.put_pod("mine", "n1").await;
    assert_eq!(
        summary(&idle.next().await),
        change("ADDED", "mine", revision)
    );
    assert_eq!(
        cache.http().watch(&resume("", start)).await.next().await["object"]["code"],
        410
    );
}

#[tokio::test]
async fn a_stopping_cache_bookmarks_its_watchers_and_they_go_on_elsewhere() {
    let cluster = Cluster::start(1, 2).await;
    let (store, stopping, other) = (
        cluster.stores[0].etcd(),
        &cluster.caches[0],
        &cluster.caches[1],
    );
    let mut watch = stopping
        .http()
        .stream(&format!("{PODS}?{}", on_node("n1")))
        .await;
    watch.initial_state().await;
    let unrelated = store.put_pod("elsewhere", "n2").await;
    fresh_names(stopping, "").await;
    assert!(stopping.stop().await.success());
    let mut last = Value::Null;
    while let Some(event) = watch.try_next().await.unwrap() {
        last = event;
    }
    assert_eq!(
        (&last["type"], revision_of(&last["object"])),
        (&"BOOKMARK".into(), unrelated)
    );
    let revision = store.put_pod("mine", "n1").await;
    let mut resumed = other.http().watch(&resume(&on_node("n1"), unrelated)).await;
    assert_eq!(
        summary(&resumed.next_change().await),
        change("ADDED", "mine", revision)
    );
}

#[tokio::test]
async fn a_cache_that_stays_cut_off_sends_its_watchers_away_and_lets_those_wait_that_come_back() {
    let cluster = Cluster::start(1, 1).await;
    let cache = &cluster.caches[0];
    let mut watch = cache.http().stream(PODS).await;
    let (_, revision) = watch.initial_state().await;
    cluster.isolate(cache, Link::BlackHole);
    patiently("the watch to end", async {
        while let Some(event) = watch.try_next().await.unwrap() {
            assert_eq!(event["type"], "BOOKMARK");
        }
    })
    .await;
    let missed = cluster.stores[0].etcd().put_pod("a", "n1").await;
    let (http, path) = (cache.http(), resume("", revision));
    let mut in_vain = http.watch(&path).await;
    assert_eq!(in_vain.try_next().await.unwrap(), None);
    assert_eq!(http.get(PODS).await.status, 429);

    let mut waiting = http.watch(&path).await;
    cluster.heal();
    assert_eq!(waiting.try_next().await.unwrap(), None);
    cache.ready().await;
    let event = http.watch(&path).await.next_change().await;
    assert_eq!(summary(&event), change("ADDED", "a", missed));
}

/// kubernetes#110210.
#[tokio::test]
async fn a_revision_of_several_events_is_closed_by_a_bookmark_and_can_be_read_again_whole() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let mut live = cache.http().stream(PODS).await;
    live.initial_state().await;
    // Several times what a watcher renders at once.
    let names: Vec<String> = (0..100).map(|pod| format!("p{pod:03}")).collect();
    let large = |name: &String| {
        let mut pod = pod(name, "n1");
        pod["padding"] = "x".repeat(20_000).into();
        (pod_key(name), pod.to_string())
    };
    let revision = store.put_all(names.iter().map(large)).await;
    // A client cut off inside the revision resumes from the one before it.
    let resumed = cache.http().watch(&resume("", revision - 1)).await;
    for mut watch in [live, resumed] {
        assert_eq!(
            summary(&watch.next_change().await),
            change("ADDED", &names[0], revision)
        );
        for name in &names[1..] {
            assert_eq!(
                summary(&watch.next().await),
                change("ADDED", name, revision)
            );
        }
        let closing = watch.next().await;
        assert_eq!(
            (&closing["type"], revision_of(&closing["object"])),
            (&"BOOKMARK".into(), revision + 1)
        );
    }
    let mut after = cache.http().watch(&resume("", revision + 1)).await;
    let next = store.put_pod("next", "n1").await;
    assert_eq!(
        summary(&after.next_change().await),
        change("ADDED", "next", next)
    );
}

/// etcd#20221.
#[tokio::test]
async fn a_watch_from_ahead_of_a_lagging_cache_hears_nothing_from_before_it() {
    let cluster = Cluster::builder()
        .cache_args(&["--window-age", "200ms"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let future = store.revision().await + 20;
    cluster.isolate(cache, Link::Frozen);
    while store.put_pod("a", "n1").await < future {}
    let (http, path) = (cache.http(), resume("", future));
    let (mut watch, ()) = tokio::join!(http.watch(&path), async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        cluster.heal();
    });
    store.put_pod("a", "n1").await;
    loop {
        let event = watch.next().await;
        if event["type"] != "BOOKMARK" {
            break assert_eq!(summary(&event), change("MODIFIED", "a", future + 1));
        }
        assert_eq!(revision_of(&event["object"]), future);
    }
}

#[tokio::test]
async fn a_starting_cache_holds_requests_until_it_has_filled() {
    let cluster = Cluster::start(1, 1).await;
    let cache = &cluster.caches[0];
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    cache.kill();
    cluster.isolate(cache, Link::Cut);
    cache.start();
    until("the port to open", async || {
        cache.http().try_get("/livez").await.is_ok()
    })
    .await;
    let heal = async {
        until("both to be held", async || {
            cache.metric("tidemark_cache_waiting_reads").await == 2.0
        })
        .await;
        cluster.heal();
    };
    let (http, any) = (cache.http(), format!("{PODS}?resourceVersion=0"));
    let (consistent, any, ()) = tokio::join!(http.names(PODS), http.names(&any), heal);
    assert_eq!([consistent, any], [["a"]; 2]);
}

#[tokio::test]
async fn a_watch_warns_that_its_connection_will_not_be_used_again() {
    let cluster = Cluster::builder().counting_from_one().start().await;
    let (http, path) = (cluster.caches[0].http(), resume("", 1));
    let response = http.try_send("GET", &path).await.unwrap();
    assert_eq!(response.headers()["connection"], "close");
    assert!(!http.get(PODS).await.headers.contains_key("connection"));
}

#[tokio::test]
async fn a_refill_under_writes_outlives_compaction_and_a_member_that_stops_answering() {
    let cluster = Cluster::start(3, 1).await;
    let cache = &cluster.caches[0];
    let leader = cluster.leader().await;
    let store = leader.etcd();
    let name = |pod: usize| format!("p{:04}", pod * 7919 % 5000);
    for batch in 0..50 {
        store
            .put_all(
                (0..100)
                    .map(|at| name(batch * 100 + at))
                    .map(|name| (pod_key(&name), pod(&name, "n1").to_string())),
            )
            .await;
    }
    cache.kill();
    cluster.link(cache, cluster.stores_except(leader)[0], Link::Frozen);
    cache.start();
    let mut step = 0;
    until("the refill", async || {
        step += 2;
        store.delete(&pod_key(&name(step))).await;
        store
            .compact(store.put_pod(&name(step + 1), "n2").await)
            .await;
        cache.is_ready().await
    })
    .await;
    let (stored, _) = store.list("/registry/pods/").await;
    let list = cache.http().json(PODS).await;
    let served = list["items"]
        .as_array()
        .unwrap()
        .iter()
        .map(|pod| (pod_key(&name_of(pod)), revision_of(pod)));
    assert!(
        served.eq(stored
            .iter()
            .map(|kv| (String::from_utf8(kv.key.to_vec()).unwrap(), kv.mod_revision)))
    );
    assert_eq!(fresh_names(cache, &on_node("n2")).await.len(), step / 2);
}
