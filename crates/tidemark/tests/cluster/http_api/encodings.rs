//! JSON and protobuf side by side. compat/schema checks the bytes themselves against Go's codecs.

use bytes::Bytes;
use serde_json::{Value, json};

use super::{PODS, expect_change, pod_path, versions, watch_path};
use crate::harness::{Cluster, Http, pod, pod_key};

const PROTOBUF: &str = "application/vnd.kubernetes.protobuf";

/// Asks as client-go does.
fn typed_client(http: &Http) -> Http {
    (http.clone()).header("accept", &format!("{PROTOBUF},application/json"))
}

/// The fields of a protobuf message that hold bytes.
fn fields(mut message: Bytes) -> Vec<(u32, Bytes)> {
    use prost::encoding::{WireType, decode_key, decode_varint};
    let mut fields = Vec::new();
    while !message.is_empty() {
        let (number, wire_type) = decode_key(&mut message).unwrap();
        let length = decode_varint(&mut message).unwrap() as usize;
        if wire_type == WireType::LengthDelimited {
            fields.push((number, message.split_to(length)));
        }
    }
    fields
}

/// The object, or the list, inside an envelope.
fn unwrapped(body: &[u8]) -> Bytes {
    let envelope = Bytes::copy_from_slice(body.strip_prefix(b"k8s\0").unwrap());
    fields(envelope).remove(1).1
}

#[tokio::test]
async fn a_collection_of_both_encodings_is_the_same_in_either_at_any_size() {
    let cluster = Cluster::builder()
        .cache_args(&["--gzip=always"])
        .start()
        .await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let typed = typed_client(&http);
    let padded = |number: usize| {
        let (name, node) = (format!("p{number:04}"), format!("n{}", number % 100));
        let mut pod = pod(&name, &node);
        pod["metadata"]["annotations"] = json!({"padding": "x".repeat(5000)});
        (pod_key(&name), pod.to_string())
    };
    for hundred in 0..10 {
        store.put_all((hundred * 100..).take(100).map(padded)).await;
    }
    let mut watch = http
        .stream(&format!("{PODS}?fieldSelector=spec.nodeName=n0"))
        .await;
    watch.initial_state().await;
    for number in (0..1000).step_by(50) {
        let name = format!("p{number:04}");
        let in_protobuf = typed.get(&pod_path(&name)).await.body;
        let revision = store.put(&pod_key(&name), in_protobuf).await;
        if number % 100 == 0 {
            expect_change(&mut watch, "MODIFIED", &name, revision).await;
        }
    }

    // Answered at once, in chunks, in pages and from shared blocks.
    for (query, count) in [
        (
            "fieldSelector=metadata.namespace=default,metadata.name=p0050",
            1,
        ),
        ("fieldSelector=spec.nodeName=n50", 10),
        ("limit=120", 120),
        ("", 1000),
    ] {
        let path = format!("{PODS}?{query}");
        let (in_json, reply) = (versions(&http.json(&path).await), typed.get(&path).await);
        assert_eq!(reply.headers["content-type"], PROTOBUF);
        let items = fields(unwrapped(&reply.body)).split_off(1);
        assert_eq!((in_json.len(), items.len()), (count, count), "{query}");
        for (version, (_, item)) in in_json.iter().zip(items) {
            let metadata = fields(fields(item).remove(0).1);
            let text = |number| &metadata.iter().find(|field| field.0 == number).unwrap().1;
            assert_eq!([&text(1)[..], text(6)].join(&b'@'), version.as_bytes());
        }
    }
    let missing = typed.get(&pod_path("missing")).await;
    assert_eq!(missing.status, 404);
    assert!(fields(unwrapped(&missing.body)).contains(&(4, "NotFound".into())));
}

#[tokio::test]
async fn a_client_that_takes_json_too_gets_it_for_an_object_that_protobuf_cannot_hold() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let typed = typed_client(&http);
    let start = store.put_pod("plain", "n1").await;
    let under_way = typed.try_send("GET", &watch_path(start, "")).await.unwrap();
    assert_eq!(
        under_way.headers()["content-type"],
        format!("{PROTOBUF};stream=watch")
    );
    let written = store.put(&pod_key("odd"), r#"{"spec":{"mine":1}}"#).await;

    // The watch ends in a way after which client-go resumes, and does not list again.
    let events = http_body_util::BodyExt::collect(under_way.into_body())
        .await
        .unwrap()
        .to_bytes();
    assert!(String::from_utf8_lossy(&events).contains("TooManyRequests"));
    let mut resumed = typed.watch(&watch_path(start, "")).await;
    let odd = expect_change(&mut resumed, "ADDED", "odd", written).await;
    assert_eq!(odd["spec"]["mine"], 1);
    assert_eq!(typed.names(PODS).await, ["odd", "plain"]);

    let refusal = http.header("accept", PROTOBUF).get(PODS).await;
    assert_eq!(refusal.status, 500);
    assert!(String::from_utf8_lossy(&refusal.body).contains(&pod_key("odd")));
}

#[tokio::test]
async fn a_resume_takes_the_encoding_that_its_own_next_event_needs() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let newer = b"k8s\0\x0a\x09\x0a\x02v1\x12\x03Pod\x12\x05\x12\x03\xc0\x0c\x01";
    let start = store.put("/registry/pods/other/newer", newer).await;
    assert_eq!(http.get("/api/v1/namespaces/other/pods").await.status, 500);
    let written = store.put(&pod_key("odd"), r#"{"spec":{"mine":1}}"#).await;
    let (typed, own) = (
        typed_client(&http),
        "fieldSelector=metadata.namespace=default",
    );
    assert_eq!(typed.names(&format!("{PODS}?{own}")).await, ["odd"]);

    let resumed = typed
        .try_send("GET", &watch_path(start, own))
        .await
        .unwrap();
    assert_eq!(resumed.headers()["content-type"], "application/json");
    expect_change(&mut resumed.into_body().into(), "ADDED", "odd", written).await;
}

#[tokio::test]
async fn shards_divide_a_list_and_a_watch_between_them() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let with_uid = |uid: &str| json!({"metadata": {"uid": uid}}).to_string();
    // FNV-1a puts "foobar" at 0x8594… and "a" at 0xaf63….
    store.put(&pod_key("low"), with_uid("foobar")).await;
    let start = store.put(&pod_key("high"), with_uid("a")).await;
    let selector = "shardRange(object.metadata.uid, '0x0000000000000000', '0x9000000000000000')";
    let query = format!("shardSelector={}", selector.replace(' ', "+"));
    let list: Value = http.json(&format!("{PODS}?{query}")).await;
    assert_eq!(list["metadata"]["shardInfo"]["selector"], selector);
    assert_eq!(http.names(&format!("{PODS}?{query}")).await, ["low"]);

    let mut watch = http.watch(&watch_path(start, &query)).await;
    store.put(&pod_key("high"), with_uid("a")).await;
    let moved = store.put(&pod_key("low"), with_uid("a")).await;
    expect_change(&mut watch, "DELETED", "low", moved).await;
}
