//! Watches that are asked for as a WebSocket, as Java's fabric8 client does by default.

use futures::{SinkExt, StreamExt};
use tidemark_net::{Io, Security};
use tokio::io::AsyncReadExt;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async};

use super::*;
use crate::harness::{Cluster, Node, patiently, until};

type Socket = WebSocketStream<Box<dyn Io>>;

pub(super) async fn open(cache: &Node, path: &str) -> Result<Socket, Error> {
    open_accepting(cache, path, "application/json").await
}

async fn open_accepting(cache: &Node, path: &str, format: &str) -> Result<Socket, Error> {
    let stream = Security::default().connect(&cache.url).await;
    let mut request = format!("ws://tidemark{path}").into_client_request()?;
    let headers = request.headers_mut();
    headers.insert("accept", format.try_into().unwrap());
    headers.insert("accept-encoding", "gzip".try_into().unwrap());
    headers.insert("sec-websocket-protocol", "any".try_into().unwrap());
    let handshake = client_async(request, Box::new(stream.unwrap()) as Box<dyn Io>);
    Ok(patiently("a handshake", handshake).await?.0)
}

async fn next_message(socket: &mut Socket) -> Message {
    let message = patiently("a message", socket.next()).await;
    message.expect("the socket is open").unwrap()
}

pub(super) async fn next_event(socket: &mut Socket) -> Value {
    match next_message(socket).await {
        Message::Text(text) => serde_json::from_str(&text).unwrap(),
        other => panic!("{other:?} is no event"),
    }
}

async fn expect_goodbye(socket: &mut Socket) {
    let message = next_message(socket).await;
    assert!(
        matches!(&message, Message::Close(Some(frame)) if frame.code == CloseCode::Normal),
        "{message:?}"
    );
}

#[tokio::test]
async fn a_websocket_gets_one_event_in_each_message_until_either_side_leaves() {
    let builder = Cluster::builder().stores(1).caches(1);
    let cluster = builder.cache_args(&["--gzip", "always"]).start().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let mut large = pod("large", "n1");
    large["spec"]["filler"] = "x".repeat(600_000).into();
    let first = store.put_pod("a", "n1").await;
    let second = store.put(&pod_key("large"), large.to_string()).await;

    let mut socket = open(cache, &format!("{PODS}?watch=true")).await.unwrap();
    let third = store.delete(&pod_key("a")).await;
    for (kind, name, revision) in [
        ("ADDED", "a", first),
        ("ADDED", "large", second),
        ("DELETED", "a", third),
    ] {
        let event = next_event(&mut socket).await;
        assert_eq!(event["type"], kind);
        assert_eq!(version(&event["object"]), format!("{name}@{revision}"));
    }
    socket.send(Message::Ping("there?".into())).await.unwrap();
    let pong = next_message(&mut socket).await;
    assert_eq!(pong, Message::Pong("there?".into()));

    socket.close(None).await.unwrap();
    until("the watch to be dropped", async || {
        cache.metric("tidemark_cache_watchers").await == 0.0
    })
    .await;

    let mut socket = open(cache, &watch_path(third, "")).await.unwrap();
    let (stopped, ()) = tokio::join!(cache.stop(), async {
        expect_goodbye(&mut socket).await;
        assert!(socket.next().await.is_none());
    });
    assert!(stopped.success());
}

#[tokio::test]
async fn a_websocket_is_refused_before_the_handshake_but_is_too_old_after_it() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let lost = store.put_pod("a", "n1").await;
    store.put_pod("a", "n2").await;
    store.compact(store.put_pod("a", "n3").await).await;
    cache.restart().await;

    let refused = open(cache, &watch_path(lost, "labelSelector=((")).await;
    assert!(matches!(refused, Err(Error::Http(response)) if response.status() == 400));
    let incomplete = cache.http().header("upgrade", "websocket");
    let message = expect_status(&incomplete.get(&watch_path(lost, "")).await, 400);
    assert!(message.contains("Sec-WebSocket-Key"), "{message}");

    let mut socket = open(cache, &watch_path(lost, "")).await.unwrap();
    let event = next_event(&mut socket).await;
    assert_eq!(event["type"], "ERROR");
    message_of(&event["object"], 410);
    expect_goodbye(&mut socket).await;
}

#[tokio::test]
async fn a_message_of_protobuf_is_a_plain_watchs_frame_without_its_length() {
    const PROTOBUF: &str = "application/vnd.kubernetes.protobuf";
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    store.put_pod("a", "n1").await;
    store.put_pod("b", "n1").await;
    let path = format!("{PODS}?watch=true&timeoutSeconds=1");
    let plain = cache.http().header("accept", PROTOBUF).get(&path).await;

    let mut socket = open_accepting(cache, &path, PROTOBUF).await.unwrap();
    let mut framed = Vec::new();
    for _ in 0..2 {
        let Message::Binary(event) = next_message(&mut socket).await else {
            panic!("the message is not binary");
        };
        framed.extend((event.len() as u32).to_be_bytes());
        framed.extend(event);
    }
    expect_goodbye(&mut socket).await;
    assert_eq!(framed, plain.body);
}

#[tokio::test]
async fn websocket_watchers_keep_no_copy_of_a_large_event() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let (path, mut sockets) = (watch_path(store.put_pod("a", "n1").await, ""), Vec::new());
    for _ in 0..200 {
        sockets.push(open(cache, &path).await.unwrap());
    }
    let before = cache.peak_memory_bytes();
    // Fragments end inside some of these characters.
    let (mut large, filler) = (pod("large", "n1"), "€".repeat(400_000));
    large["spec"]["filler"] = filler.clone().into();
    store.put(&pod_key("large"), large.to_string()).await;
    for socket in &mut sockets {
        assert!(next_event(socket).await["object"]["spec"]["filler"] == filler);
    }
    let growth = cache.peak_memory_bytes() - before;
    assert!(growth < 100 << 20, "it grew by {growth}");
}

#[tokio::test]
async fn a_websocket_that_is_read_steadily_is_not_dropped_inside_a_large_event() {
    let builder = Cluster::builder().cache_args(&["--stall-timeout", "3s"]);
    let cluster = builder.start().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let path = watch_path(store.put_pod("a", "n1").await, "");
    let mut socket = open(cache, &path).await.unwrap().into_inner();
    let mut large = pod("large", "n1");
    large["spec"]["filler"] = "x".repeat(3_000_000).into();
    store.put(&pod_key("large"), large.to_string()).await;
    // That takes 9 s, and each chunk of 256 KiB under one.
    for _ in 0..90 {
        socket.read_exact(&mut [0; 1 << 15]).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}
