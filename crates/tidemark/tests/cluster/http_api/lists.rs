//! Gets and lists: which snapshot they come from, what they select, and how they are refused.

use serde_json::json;

use super::*;
use crate::harness::Cluster;

#[tokio::test]
async fn each_resource_version_option_gives_the_snapshot_it_asks_for() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let first = store.put_pod("a", "n1").await;
    let second = store.put_pod("b", "n1").await;
    let third = store.put_pod("a", "n2").await;
    let last = store.delete(&pod_key("b")).await;
    let (then, now) = (
        [format!("a@{first}"), format!("b@{second}")],
        [format!("a@{third}")],
    );

    // The consistent read comes first, after which the cache has nothing older to offer.
    for query in [
        String::new(),
        "limit=5".into(),
        "resourceVersion=0".into(),
        format!("resourceVersion={second}"),
        format!("resourceVersion={last}&resourceVersionMatch=NotOlderThan&limit=5"),
        format!("resourceVersion={last}&resourceVersionMatch=Exact"),
    ] {
        let list = http.json(&format!("{PODS}?{query}")).await;
        assert_eq!(
            (versions(&list), revision_of(&list)),
            (now.to_vec(), last),
            "{query}"
        );
        assert_eq!(list["kind"], "PodList");
    }
    for query in [
        "resourceVersionMatch=Exact",
        "limit=5",
        "resourceVersionMatch=Exact&fieldSelector=spec.nodeName=n1",
    ] {
        let list = http
            .json(&format!("{PODS}?resourceVersion={second}&{query}"))
            .await;
        assert_eq!(
            (versions(&list), revision_of(&list)),
            (then.to_vec(), second),
            "{query}"
        );
    }
    for revision in [String::new(), "0".into(), first.to_string()] {
        let found = http
            .get(&format!("{}?resourceVersion={revision}", pod_path("a")))
            .await;
        let missing = http
            .get(&format!("{}?resourceVersion={revision}", pod_path("b")))
            .await;
        assert_eq!(version(&found.json()), now[0]);
        assert_eq!(expect_status(&missing, 404), "pods \"b\" not found");
        for reply in [found, missing] {
            assert_eq!(reply.headers[REVISION_HEADER], last.to_string());
        }
    }
}

#[tokio::test]
async fn a_revision_the_store_has_not_reached_is_too_large() {
    let cluster = Cluster::builder().counting_from_one().start().await;
    let http = cluster.caches[0].http();
    let asks = [
        format!("{PODS}?resourceVersion=1000"),
        format!("{PODS}?resourceVersion=1000&resourceVersionMatch=Exact"),
        format!("{}?resourceVersion=1000", pod_path("a")),
    ];
    for reply in futures::future::join_all(asks.iter().map(|path| http.get(path))).await {
        assert!(
            expect_status(&reply, 504).starts_with("Timeout: Too large resource version: 1000")
        );
        assert_eq!(
            reply.json()["details"]["causes"][0]["reason"],
            "ResourceVersionTooLarge"
        );
        assert_eq!(reply.headers["retry-after"], "1");
    }
    let mut stream = http.stream(&format!("{PODS}?resourceVersion=1000")).await;
    assert!(
        expect_error(&mut stream, 504)
            .await
            .contains("Too large resource version")
    );
}

#[tokio::test]
async fn lists_and_streamed_lists_select_the_same_objects_in_key_order() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    for (name, node, app) in [
        ("c", "n1", "y"),
        ("a", "n2", "y"),
        ("b", "n2", "x"),
        ("a", "n1", "x"),
    ] {
        put_labelled(&store, name, node, app).await;
    }
    store
        .put(
            "/registry/pods/other/a",
            r#"{"status":{"phase":"Pending"}}"#,
        )
        .await;
    store
        .put("/registry/pods/other/d", r#"{"spec":{"nodeName":"n1"}}"#)
        .await;
    store
        .put(
            "/registry/leases/default/e",
            r#"{"spec":{"nodeName":"n1"}}"#,
        )
        .await;

    for (path, expected) in [
        ("pods", "abcad"),
        ("namespaces/default/pods", "abc"),
        ("namespaces/def/pods", ""),
        ("namespaces/other/pods?fieldSelector=spec.nodeName=n1", "d"),
        (
            "namespaces/other/pods?fieldSelector=metadata.namespace=default",
            "",
        ),
        ("namespaces/default/pods?fieldSelector=metadata.name=b", "b"),
        ("pods?fieldSelector=metadata.name=a", "aa"),
        ("pods?fieldSelector=spec.nodeName=n1", "acd"),
        ("pods?fieldSelector=spec.nodeName=", "a"),
        ("pods?fieldSelector=spec.nodeName!=n1", "ba"),
        ("pods?fieldSelector=spec.nodeName=n1,spec.nodeName=n2", ""),
        ("pods?fieldSelector=status.phase=Pending", "a"),
        ("pods?labelSelector=app=x", "ab"),
        ("pods?labelSelector=app+notin+(x)", "cad"),
        ("pods?labelSelector=!app", "ad"),
        (
            "pods?labelSelector=app=x&fieldSelector=spec.nodeName=n1",
            "a",
        ),
    ] {
        let path = format!("/api/v1/{path}");
        assert_eq!(http.names(&path).await.concat(), expected, "{path}");
        let (streamed, _) = http.stream(&path).await.initial_state().await;
        assert_eq!(json!(streamed), http.json(&path).await["items"], "{path}");
    }
}

#[tokio::test]
async fn a_bad_request_gets_a_status_that_names_the_cause() {
    let cluster = Cluster::start(1, 1).await;
    let http = cluster.caches[0].http();
    for (path, code, cause) in [
        ("pods?labelSelector=a+b", 400, "labelSelector"),
        (
            &format!("pods?labelSelector={}", "a".repeat(20_000)),
            400,
            "limit",
        ),
        (
            "pods?watch=true&fieldSelector=spec.color=red",
            400,
            "spec.color",
        ),
        ("pods?resourceVersion=new", 400, "resourceVersion"),
        ("pods?continue=abc", 400, "continue"),
        ("pods?continue=abc&resourceVersion=5", 400, "continue"),
        ("pods?sortBy=name", 400, "sortBy"),
        (
            "pods?resourceVersionMatch=Exact",
            422,
            "resourceVersionMatch",
        ),
        (
            "pods?resourceVersionMatch=Exact&resourceVersion=0",
            422,
            "resourceVersionMatch",
        ),
        ("pods?sendInitialEvents=true", 422, "sendInitialEvents"),
        (
            "pods?watch=true&sendInitialEvents=true",
            422,
            "NotOlderThan",
        ),
        ("secrets", 404, "could not find"),
    ] {
        let message = expect_status(&http.get(&format!("/api/v1/{path}")).await, code);
        assert!(message.contains(cause), "{message}");
    }
    assert_eq!(http.try_send("POST", PODS).await.unwrap().status(), 405);
    expect_status(
        &http.header("accept", "application/yaml").get(PODS).await,
        406,
    );
}

#[tokio::test]
async fn a_label_selector_finds_objects_with_very_many_labels_now_and_in_the_past() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    // With this many others, the index is cheaper than a scan.
    for nth in 0..300 {
        put_labelled(&store, &format!("other-{nth}"), "n1", "other").await;
    }
    let put_crowded = async |name, app| {
        let mut pod = pod(name, "n1");
        let labels = (0..100).map(|nth| (format!("l{nth}"), json!("x")));
        pod["metadata"]["labels"] = labels.chain([("app".into(), json!(app))]).collect();
        store.put(&pod_key(name), pod.to_string()).await
    };
    put_labelled(&store, "a", "n1", "web").await;
    put_crowded("b", "web").await;
    let before = put_crowded("c", "db").await;
    let web = format!("{PODS}?labelSelector=app=web");
    assert_eq!(cache.http().names(&web).await, ["a", "b"]);
    put_labelled(&store, "b", "n1", "db").await;
    put_crowded("c", "web").await;
    let exact = format!("{web}&resourceVersion={before}&resourceVersionMatch=Exact");
    for _ in ["as it followed", "as it refilled"] {
        assert_eq!(cache.http().names(&web).await, ["a", "c"]);
        assert_eq!(cache.http().names(&exact).await, ["a", "b"]);
        cache.restart().await;
    }
}
