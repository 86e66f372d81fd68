//! No write takes much more memory or time than the cache has set aside for it.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

/// Each of these writes took over 600 MiB.
const MAX_GROWTH: u64 = 400 << 20;

async fn patch_within_bounds(cluster: &Cluster, spec: Value, code: u16) {
    let cache = &cluster.caches[0];
    let (before, patch) = (cache.peak_memory_bytes(), json!({"spec": spec}));
    expect(cache.http().write("PATCH", TASK, &patch).await, code);
    let growth = cache.peak_memory_bytes() - before;
    assert!(growth < MAX_GROWTH, "it took {} MiB", growth >> 20);
}

async fn with_one_task(spec: Value) -> Cluster {
    let cluster = with_tasks(Some(json!({"spec": spec}))).await;
    cluster.stores[0].etcd().put(TASK_KEY, "{}").await;
    cluster
}

fn map_of(values: Value) -> Value {
    json!({"type": "object", "additionalProperties": values})
}

fn under_long_name(value: Value) -> Value {
    json!({"k".repeat(200_000): value})
}

fn many_members(value: Value) -> Value {
    (0..4000)
        .map(|nth| (format!("u{nth}"), value.clone()))
        .collect()
}

#[tokio::test]
async fn defaults_do_not_multiply_a_write() {
    let item = object(json!({"a": {"type": "string", "default": "x".repeat(20_000)}}));
    let cluster = with_one_task(json!({"type": "array", "maxItems": 1, "items": item})).await;
    patch_within_bounds(&cluster, vec![json!({}); 40_000].into(), 413).await;
}

#[tokio::test]
async fn the_paths_of_unknown_fields_take_little() {
    let cluster = with_one_task(map_of(object(json!({})))).await;
    patch_within_bounds(&cluster, under_long_name(many_members(json!(0))), 200).await;
}

#[tokio::test]
async fn the_paths_of_duplicates_take_little() {
    let set = json!({"type": "array", "x-kubernetes-list-type": "set"});
    let cluster = with_one_task(map_of(set)).await;
    patch_within_bounds(&cluster, under_long_name(vec![0; 4000].into()), 422).await;
}

#[tokio::test]
async fn the_paths_of_unchanged_and_of_invalid_values_take_little() {
    let cluster = with_one_task(map_of(map_of(json!({"type": "string"})))).await;
    patch_within_bounds(&cluster, under_long_name(many_members(json!(""))), 200).await;
    patch_within_bounds(&cluster, under_long_name(json!({"u0": 1})), 422).await;
    patch_within_bounds(&cluster, under_long_name(many_members(json!(1))), 422).await;
}

#[tokio::test]
async fn a_body_is_weighed_before_it_is_parsed_and_a_large_object_stays_writable() {
    let cluster = with_one_task(json!({"x-kubernetes-preserve-unknown-fields": true})).await;
    patch_within_bounds(&cluster, vec![json!({"": 0}); 400_000].into(), 413).await;
    let rule = json!({"name": "a-rule-of-usual-size", "port": 8080});
    patch_within_bounds(&cluster, vec![rule; 30_000].into(), 200).await;
    let http = cluster.caches[0].http();
    expect(http.write("DELETE", TASK, &json!({})).await, 200);
}

#[tokio::test]
async fn a_json_patch_pays_for_what_it_copies() {
    let cluster = with_one_task(json!({"type": "string"})).await;
    let mut copies = vec![json!({"op": "copy", "from": "/x", "path": "/x/-"}); 18];
    copies[0] = json!({"op": "add", "path": "/x", "value": vec![json!({"": 0}); 3]});
    let http = cluster.caches[0].http();
    expect(json_patch(&http, TASK, copies[..10].into()).await, 200);
    expect(json_patch(&http, TASK, copies.into()).await, 413);
}

#[tokio::test]
async fn a_json_patch_pays_for_the_items_that_it_shifts() {
    let cluster = with_one_task(json!({"type": "array"})).await;
    patch_within_bounds(&cluster, vec![0; 50_000].into(), 200).await;
    let removals = vec![json!({"op": "remove", "path": "/spec/0"}); 10_000];
    let http = cluster.caches[0].http();
    expect(json_patch(&http, TASK, removals[..100].into()).await, 200);
    expect(json_patch(&http, TASK, removals.into()).await, 413);
}

#[tokio::test]
async fn bodies_that_never_come_hold_up_no_other_write() {
    let cluster = Cluster::builder().cache_args(&LOCAL_WRITES).start().await;
    let (cache, mut frozen) = (&cluster.caches[0], Vec::new());
    let head = format!(
        "POST {MAPS} HTTP/1.1\r\nhost: localhost\r\ntransfer-encoding: chunked\r\nexpect: 100-continue\r\n\r\n"
    );
    for _ in 0..100 {
        let address = cache.url.trim_start_matches("http://");
        let (mut socket, mut answer) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
        socket.write_all(head.as_bytes()).await.unwrap();
        // The cache asks for the body once it has set the memory aside.
        socket.read_exact(&mut answer).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&answer), "HTTP/1.1 100");
        frozen.push(socket);
    }
    let map = json!({"metadata": {"name": "a"}});
    expect(cache.http().write("POST", MAPS, &map).await, 201);
}
