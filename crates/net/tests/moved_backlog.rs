//! A client that is moved off a bad link does not wait for what the kernel still holds for it.

use std::io::ErrorKind;
use std::time::Duration;

use axum::routing::get;
use axum::{Extension, Router};
use tidemark_net::{Peer, Security, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio_util::sync::CancellationToken;

#[tokio::test]
async fn an_answer_that_lies_in_the_kernel_at_the_close_is_dropped_only_on_a_bad_link() {
    for (has_bad_link, expected) in [(true, Some(ErrorKind::ConnectionReset)), (false, None)] {
        let listener = Security::default().bind("127.0.0.1:0").unwrap();
        let (address, steering) = (listener.local_addr(), listener.steering.clone());
        let shutdown = CancellationToken::new();
        let stop = shutdown.clone();
        let answer = async move |Extension(peer): Extension<Peer>| {
            peer.connection.count_as_client();
            steering.dismiss_newest_client(has_bad_link);
            stop.cancel();
            vec![b'x'; 24_000]
        };
        let server = tokio::spawn(serve(
            listener,
            Router::new().route("/", get(answer)),
            shutdown,
        ));
        let client = TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(4 << 10).unwrap();
        let mut client = client.connect(address).await.unwrap();
        client
            .write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n")
            .await
            .unwrap();
        // The server ends once it has closed this connection.
        let closed = tokio::time::timeout(Duration::from_secs(60), server).await;
        closed.unwrap().unwrap().unwrap();
        let read = client.read_to_end(&mut Vec::new()).await;
        assert_eq!(read.err().map(|it| it.kind()), expected);
    }
}
