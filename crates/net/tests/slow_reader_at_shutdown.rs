//! A shutdown waits for the last bytes of the answers that it has promised to finish.

use std::time::Duration;

use axum::routing::get;
use axum::{Extension, Router};
use http_body_util::BodyExt;
use tidemark_net::{Peer, Security, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

const ANSWER_BYTES: usize = 400_000;

/// A server that is told to stop by its one request, behind a link that takes 13 s for the answer.
async fn behind_slow_link() -> String {
    let listener = Security::default().bind("127.0.0.1:0").unwrap();
    let (address, steering) = (listener.local_addr(), listener.steering.clone());
    let shutdown = CancellationToken::new();
    let stop = shutdown.clone();
    let answer = async move |Extension(peer): Extension<Peer>| {
        let _unfinished = steering.finish_before_shutdown(&peer.connection);
        stop.cancel();
        vec![b'x'; ANSWER_BYTES]
    };
    let routes = Router::new().route("/", get(answer));
    tokio::spawn(serve(listener, routes, shutdown));

    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", link.local_addr().unwrap());
    tokio::spawn(async move {
        let (mut from_client, mut to_client) = link.accept().await?.0.into_split();
        let far = TcpSocket::new_v4()?;
        far.set_recv_buffer_size(8 << 10)?;
        let (mut from_server, mut to_server) = far.connect(address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
        let mut piece = [0; 3000];
        while let length @ 1.. = from_server.read(&mut piece).await? {
            to_client.write_all(&piece[..length]).await?;
            tokio::time::sleep(Duration::from_micros(33 * length as u64)).await;
        }
        std::io::Result::Ok(())
    });
    url
}

#[tokio::test]
async fn over_http_1() {
    let url = behind_slow_link().await;
    let mut io = Security::default().connect(&url).await.unwrap();
    let request = b"GET / HTTP/1.1\r\nhost: test\r\n\r\n";
    io.write_all(request).await.unwrap();
    let mut answer = Vec::new();
    io.read_to_end(&mut answer).await.unwrap();
    assert!(answer.ends_with(&[b'x'; ANSWER_BYTES]));
}

#[tokio::test]
async fn over_http_2() {
    let url = behind_slow_link().await;
    // Its pings are what a closed socket answers with a reset.
    let channel = tonic::transport::Endpoint::from_shared(url)
        .unwrap()
        .http2_keep_alive_interval(Duration::from_millis(500))
        .keep_alive_timeout(Duration::from_secs(60))
        .initial_stream_window_size(128 << 10)
        .connect_lazy();
    let request = http::Request::new(tonic::body::Body::empty());
    let body = channel.clone().oneshot(request).await.unwrap().into_body();
    assert_eq!(body.collect().await.unwrap().to_bytes().len(), ANSWER_BYTES);
}

#[tokio::test]
async fn a_port_that_stays_open_for_its_last_requests_takes_only_health_checks() {
    let listener = Security::default().bind("127.0.0.1:0").unwrap();
    let (url, steering) = (
        format!("http://{}", listener.local_addr()),
        listener.steering.clone(),
    );
    tokio::spawn(serve(
        listener,
        Router::new().fallback(async || "ok"),
        CancellationToken::new(),
    ));
    let connection = Peer::detached(tidemark_net::Caller::anonymous()).connection;
    let _registered = steering.register(&connection);
    let unfinished = steering.finish_before_shutdown(&connection);
    let mut finishing = std::pin::pin!(steering.finish_with_port_open());
    assert!(futures::poll!(&mut finishing).is_pending());
    let dialer = Security::default().dialer();
    assert_eq!(dialer.get(&url, "/readyz").await.unwrap(), "ok");
    let refusal = dialer.get(&url, "/api").await.unwrap_err();
    assert!(refusal.to_string().contains("429"), "{refusal}");
    drop(unfinished);
    finishing.await;
}
