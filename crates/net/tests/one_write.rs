//! The streams of one HTTP/2 connection share their writes.

use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};

use bytes::Bytes;
use http::{Request, Response};
use http_body::Frame;
use http_body_util::{BodyExt, Empty, StreamBody};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tidemark_net::{Caller, Peer, serve_stream};
use tokio::io::{AsyncWrite, DuplexStream, WriteHalf};
use tokio::sync::watch;

struct Counted(WriteHalf<DuplexStream>, Arc<AtomicUsize>);

impl AsyncWrite for Counted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.1.fetch_add(1, Relaxed);
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

#[tokio::test]
async fn what_sixteen_streams_send_at_one_moment_leaves_in_one_write() {
    let (events, changes) = watch::channel(Bytes::new());
    let service = tower::service_fn(move |_| {
        let frames = futures::stream::unfold(changes.clone(), async |mut changes| {
            changes.changed().await.ok()?;
            let event = changes.borrow().clone();
            Some((Ok::<_, Infallible>(Frame::data(event)), changes))
        });
        std::future::ready(Ok::<_, Infallible>(Response::new(StreamBody::new(frames))))
    });
    let ((client, server), writes) = (tokio::io::duplex(1 << 20), Arc::<AtomicUsize>::default());
    let (reader, writer) = tokio::io::split(server);
    let server = tokio::io::join(reader, Counted(writer, writes.clone()));
    tokio::spawn(serve_stream(
        server,
        service,
        Peer::detached(Caller::anonymous()),
    ));
    let handshake =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(client));
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let mut bodies = Vec::new();
    for _ in 0..16 {
        let request = Request::get("http://cache/").body(Empty::<Bytes>::new());
        bodies.push(
            sender
                .send_request(request.unwrap())
                .await
                .unwrap()
                .into_body(),
        );
    }

    let (before, event) = (writes.load(Relaxed), Bytes::from(vec![7; 2000]));
    events.send(event.clone()).unwrap();
    for body in &mut bodies {
        let frame = body.frame().await.unwrap().unwrap();
        assert_eq!(frame.into_data().unwrap(), event);
    }
    assert_eq!(writes.load(Relaxed) - before, 1);
}
