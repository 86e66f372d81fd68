//! An HTTP/1 client that has left, or reads nothing, does not keep its answer alive.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::routing::get;
use axum::{Extension, Router};
use futures::{StreamExt, stream};
use tidemark_net::{ForwardedBody, Security, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// Asks for a forwarded answer of `megabytes` that then stays open. The token is cancelled when it is dropped.
async fn ask(request: &str, megabytes: usize) -> (TcpStream, CancellationToken) {
    let mut listener = Security::default().bind("127.0.0.1:0").unwrap();
    listener.limits.stall = Duration::from_secs(1);
    let (address, dropped) = (listener.local_addr(), CancellationToken::new());
    let token = dropped.clone();
    let answer = async move || {
        let guard = token.drop_guard();
        let chunks = stream::repeat(vec![0_u8; 1 << 20]).take(megabytes);
        let chunks = chunks.chain(stream::pending()).inspect(move |_| _ = &guard);
        let forwarded = ForwardedBody {
            window_bytes: 0,
            may_pause: false,
        };
        (
            Extension(forwarded),
            Body::from_stream(chunks.map(Ok::<_, Infallible>)),
        )
    };
    let routes = Router::new().route("/", get(answer));
    tokio::spawn(serve(listener, routes, CancellationToken::new()));
    let mut client = TcpStream::connect(address).await.unwrap();
    client.write_all(request.as_bytes()).await.unwrap();
    assert!(client.read(&mut [0; 1000]).await.unwrap() > 0);
    (client, dropped)
}

const PATIENCE: Duration = Duration::from_secs(40);

#[tokio::test]
async fn one_that_sent_a_byte_too_many_and_left_is_noticed() {
    let (client, dropped) = ask("GET / HTTP/1.0\r\n\r\n\r\n", 0).await;
    drop(client);
    timeout(PATIENCE, dropped.cancelled()).await.unwrap();
}

#[tokio::test]
async fn one_that_left_before_sending_its_body_is_noticed() {
    let (client, dropped) = ask("GET / HTTP/1.0\r\ncontent-length: 9\r\n\r\n", 0).await;
    drop(client);
    timeout(PATIENCE, dropped.cancelled()).await.unwrap();
}

#[tokio::test]
async fn one_that_leaves_a_forwarded_answer_unread_is_reset() {
    let (_client, dropped) = ask("GET / HTTP/1.1\r\nhost: localhost\r\n\r\n", 1000).await;
    timeout(PATIENCE, dropped.cancelled()).await.unwrap();
}
