//! Watches that are asked for as a WebSocket, as Java's fabric8 client does by default.

use futures::{SinkExt, StreamExt};
use tidemark_net::{Io, Security};
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async};

use super::*;
use crate::harness::{Cluster, Node, patiently, until};

type Socket = WebSocketStream<Box<dyn Io>>;

async fn open(cache: &Node, path: &str) -> Result<Socket, Error> {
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

async fn next_event(socket: &mut Socket) -> Value {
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
