//! A second tenant has a path of its own, so no client reads or writes at another tenant's cache.

use super::websockets::{next_event, open};
use super::*;
use crate::harness::{Cluster, Http, Node};

const BLUE: [&str; 2] = ["--prefix=/blue/", "--tenant=/blue/"];

/// A cache of the first tenant, which has the pod `a`, and one of `/blue/`, which has `b`.
async fn start() -> Cluster {
    let mut cluster = Cluster::start(1, 1).await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    store.put_pod("a", "n1").await;
    store.put("/blue/pods/default/b", "{}").await;
    cluster.add_cache(&url, &BLUE).start();
    cluster.ready().await;
    cluster
}

/// A client that adds nothing to the paths that it is given.
fn bare(cache: &Node) -> Http {
    cache.http().under("")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_is_led_to_another_tenants_cache_is_neither_served_nor_told_404() {
    let cluster = start().await;
    let (first, blue) = (bare(&cluster.caches[0]), bare(&cluster.caches[1]));
    let listed = revision_of(&first.json(PODS).await);
    for (cache, root) in [
        (&blue, ""),
        (&blue, "/tenants/green"),
        (&first, "/tenants/blue"),
    ] {
        for path in [PODS, &pod_path("a"), &watch_path(listed, ""), "/api"] {
            expect_status(&cache.get(&format!("{root}{path}")).await, 421);
        }
        for name in ["a", "b"] {
            let path = format!("{root}{}", pod_path(name));
            expect_status(&cache.write("DELETE", &path, &json!({})).await, 421);
        }
    }
    let advice = expect_status(&blue.get(PODS).await, 421);
    assert!(advice.contains("/tenants/blue/"), "{advice}");
    assert_eq!(first.names(PODS).await, ["a"]);
    assert_eq!(blue.names(&format!("/tenants/blue{PODS}")).await, ["b"]);
    for path in ["/readyz", "/livez", "/metrics", "/tidemark/status"] {
        assert_eq!(blue.get(path).await.status, 200, "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_and_an_edge_serve_everything_under_their_tenants_path() {
    let mut cluster = start().await;
    let wide = json!({"padding": "x".repeat(1 << 20)}).to_string();
    let store = cluster.stores[0].etcd();
    store.put("/blue/pods/default/wide", wide).await;
    let to_ask = format!("--full-caches={}", cluster.caches[1].url);
    let arguments = [BLUE[0], BLUE[1], "--slice-bytes=1MiB", &to_ask];
    cluster.add_edge(0, &arguments).start();
    cluster.ready().await;
    for (cache, name) in cluster.caches[1..].iter().zip(["x", "y"]) {
        for http in [bare(cache), bare(cache).http2()] {
            for document in ["", "/", "/version", "/api/v1", "/openapi/v3/api/v1"] {
                http.json(&format!("/tenants/blue{document}")).await;
            }
        }
        let http = bare(cache).under("/tenants/blue");
        let list = http.json(PODS).await;
        assert_eq!(list["items"][0]["metadata"]["name"], "b");
        let resume = watch_path(revision_of(&list), "");
        let mut watch = http.watch(&resume).await;
        let socket = open(cache, &format!("/tenants/blue{resume}")).await;
        let pods = "/api/v1/namespaces/default/pods";
        let created = http.write("POST", pods, &pod(name, "n1")).await;
        assert_eq!(created.status, 201, "{}", created.text());
        let revision = revision_of(&created.json());
        expect_change(&mut watch, "ADDED", name, revision).await;
        let event = next_event(&mut socket.unwrap()).await;
        assert_eq!(name_of(&event["object"]), name);
    }
    let passed_on = "tidemark_cache_passed_on_reads_total";
    assert!(cluster.caches[2].metric(passed_on).await >= 3.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_lacks_its_tenants_flag_is_refused_also_after_a_move() {
    let mut cluster = start().await;
    let url = cluster.stores[0].url.clone();
    let store = cluster.stores[0].etcd();
    store.put("/navy/pods/default/b", "{}").await;
    for prefix in ["--prefix=/blue/", "--prefix=/navy/"] {
        if prefix == "--prefix=/navy/" {
            let to_navy = ["collections", "move", "--from=/blue/", "--to=/navy/"];
            cluster.cli(&to_navy).await.success();
        }
        let cache = cluster.add_cache(&url, &[prefix]);
        cache.start();
        cache.listening().await;
        let advice = expect_status(&cache.http().get(PODS).await, 429);
        assert!(advice.contains("--tenant /blue/"), "{advice}");
    }
    let moved = cluster.add_cache(&url, &["--prefix=/navy/", BLUE[1]]);
    moved.start();
    moved.ready().await;
    let path = format!("/tenants/blue{PODS}");
    assert_eq!(bare(moved).names(&path).await, ["b"]);
}

/// Starts a cache with `arguments`, and returns why it refuses its tenant's clients.
async fn refusal_of(cluster: &mut Cluster, arguments: &[&str]) -> String {
    let url = cluster.stores[0].url.clone();
    let cache = cluster.add_cache(&url, arguments);
    cache.start();
    cache.listening().await;
    expect_status(&cache.http().get(PODS).await, 429)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_that_names_no_tenant_is_not_served_to_a_tenant_that_lives_elsewhere() {
    let mut cluster = start().await;
    cluster.cli(&["collections", "apply"]).await.success();
    let advice = refusal_of(&mut cluster, &[BLUE[1]]).await;
    assert!(advice.contains("--prefix /blue/"), "{advice}");

    // 0.7.0 writes such a record, and so does a repair without --tenant.
    let (store, key) = (cluster.stores[0].etcd(), "/blue/tidemark%collections");
    let record = store.get(key).await.unwrap();
    let mut record: serde_json::Value = serde_json::from_str(&record).unwrap();
    record.as_object_mut().unwrap().remove("tenant").unwrap();
    store.put(key, record.to_string()).await;
    let advice = refusal_of(&mut cluster, &[BLUE[0]]).await;
    assert!(advice.contains("--prefix /registry/"), "{advice}");
    store.put(key, record.to_string()).await;
    expect_status(&cluster.caches[3].http().get(PODS).await, 429);
    assert_eq!(cluster.caches[1].http().names(PODS).await, ["b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_with_no_record_and_no_object_is_served_only_its_own_prefix() {
    let mut cluster = Cluster::start(1, 0).await;
    let url = cluster.stores[0].url.clone();
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    let advice = refusal_of(&mut cluster, &[BLUE[1]]).await;
    assert!(advice.contains("if --prefix is mistyped"), "{advice}");
    cluster.cli(&["collections", "apply"]).await.success();
    let advice = refusal_of(&mut cluster, &[BLUE[1]]).await;
    assert!(advice.contains("--prefix /blue/"), "{advice}");

    let own = cluster.add_cache(&url, &[BLUE[0], BLUE[1], "--allow-empty-prefix"]);
    own.start();
    own.ready().await;
    assert_eq!(own.http().names(PODS).await, [""; 0]);
    own.kill();
    // The same holds once it has had a record.
    let deletion = ["delete", "--prefix", "/blue/", "--force"];
    cluster.cli(&deletion).await.success();
    refusal_of(&mut cluster, &[BLUE[1]]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stray_object_under_a_deleted_prefix_does_not_stop_its_successor() {
    let mut cluster = Cluster::start(1, 0).await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    store.put("/moved/pods/default/b", "{}").await;
    let shift = "collections move --from=/registry/ --to=/moved/ --allow-differences";
    for command in [shift, "delete --prefix /registry/ --force"] {
        (cluster.cli(&Vec::from_iter(command.split(' '))).await).success();
    }
    store.put_pod("stray", "n1").await;
    cluster.add_cache(&url, &["--prefix=/moved/"]).start();
    cluster.ready().await;
    assert_eq!(cluster.caches[0].http().names(PODS).await, ["b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_its_own_clients_move_to_a_retired_prefix() {
    let cluster = start().await;
    let shift = async |from: &str, to: &str| {
        let words = ["collections", "move", "--from", from, "--to", to];
        (cluster.cli(&[&words[..], &["--allow-differences"]].concat())).await
    };
    shift("/registry/", "/a/").await.success();
    shift("/a/", "/b/").await.success();
    let refusal = shift("/blue/", "/registry/").await.failure();
    assert!(refusal.contains("have moved to /b/"), "{refusal}");
    shift("/b/", "/registry/").await.success();
}
