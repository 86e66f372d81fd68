//! HTTP/2 frame by frame: one stream costs only itself, and a client that breaks the rules is told so.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::stream;
use http::{Request, Response};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tidemark_net::{Caller, Connection, Peer, serve_stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

/// Its kind, flags, stream and payload.
type Frame = (u8, u8, u32, Vec<u8>);

struct Client {
    io: DuplexStream,
    /// The handle of each request that the service has seen.
    seen: Arc<Mutex<Vec<Connection>>>,
}

async fn respond(request: Request<Body>) -> Result<Response<Body>, Infallible> {
    let (head, body) = request.into_parts();
    Ok(Response::new(match head.uri.path() {
        "/endless" => Body::from_stream(stream::repeat(Ok::<_, Infallible>(Bytes::from(vec![
            0;
            9000
        ])))),
        "/count" => match body.collect().await {
            Ok(all) => all.to_bytes().len().to_string().into(),
            Err(_) => "cut short".into(),
        },
        "/ignore" => std::future::pending().await,
        _ => head.uri.to_string().into(),
    }))
}

impl Client {
    /// It gives its connection a large window, and each stream the default of 65,535 bytes.
    async fn connect() -> Self {
        let ((io, server), seen) = (tokio::io::duplex(1 << 26), Arc::<Mutex<Vec<_>>>::default());
        let noted = seen.clone();
        let service = tower::service_fn(move |request: Request<Body>| {
            let peer: &Peer = request.extensions().get().unwrap();
            noted.lock().push(peer.connection.clone());
            respond(request)
        });
        tokio::spawn(serve_stream(
            server,
            service,
            Peer::detached(Caller::anonymous()),
        ));
        let mut client = Self { io, seen };
        client
            .io
            .write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
            .await
            .unwrap();
        client.send(SETTINGS, 0, 0, &[]).await;
        client
            .send(WINDOW_UPDATE, 0, 0, &(1_u32 << 30).to_be_bytes())
            .await;
        client.frames().await;
        client
    }

    async fn send(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let length = (payload.len() as u32).to_be_bytes();
        let frame = [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat();
        self.io.write_all(&frame).await.unwrap();
    }

    async fn request(&mut self, stream: u32, path: &str, flags: u8, more_fields: &[u8]) {
        let block = [
            &[0x83, 0x86, 4, path.len() as u8],
            path.as_bytes(),
            more_fields,
        ]
        .concat();
        self.send(HEADERS, END_HEADERS | flags, stream, &block)
            .await;
    }

    /// All that the server sends until it falls silent. The clock is paused, so that takes no time.
    async fn frames(&mut self) -> Vec<Frame> {
        let (mut frames, mut head) = (Vec::new(), [0; 9]);
        while let Ok(Ok(_)) =
            tokio::time::timeout(Duration::from_millis(100), self.io.read_exact(&mut head)).await
        {
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.io.read_exact(&mut payload).await.unwrap();
            frames.push((
                head[3],
                head[4],
                u32::from_be_bytes(head[5..].try_into().unwrap()),
                payload,
            ));
        }
        frames
    }

    async fn body_of(&mut self, stream: u32) -> String {
        let frames = self.frames().await;
        assert!(frames.iter().all(|frame| frame.0 != GOAWAY), "{frames:?}");
        let data = frames
            .into_iter()
            .filter(|frame| (frame.0, frame.2) == (DATA, stream));
        String::from_utf8(data.flat_map(|frame| frame.3).collect()).unwrap()
    }
}

fn reset(stream: u32, code: u32) -> Frame {
    (RST_STREAM, 0, stream, code.to_be_bytes().into())
}

#[tokio::test(start_paused = true)]
async fn an_unread_answer_goes_on_when_it_is_read_and_can_be_ended_by_itself() {
    let mut client = Client::connect().await;
    client.request(1, "/endless", END_STREAM, &[]).await;
    assert_eq!(client.body_of(1).await.len(), 65_535);
    // A client that is busy for long has only a ping to answer afterwards.
    tokio::time::sleep(Duration::from_secs(50)).await;
    assert_eq!(client.frames().await, [(PING, 0, 0, vec![0; 8])]);
    client
        .send(WINDOW_UPDATE, 0, 1, &100_u32.to_be_bytes())
        .await;
    assert_eq!(client.body_of(1).await.len(), 100);

    client.seen.lock()[0].abort_answer();
    assert_eq!(client.frames().await, [reset(1, 2)]);
    client.request(3, "/next?a=<b>", END_STREAM, &[]).await;
    assert_eq!(client.body_of(3).await, "/next?a=%3Cb%3E");
}

#[tokio::test(start_paused = true)]
async fn unread_requests_leave_room_for_their_neighbours_however_small_the_frames() {
    let mut client = Client::connect().await;
    for stream in (1..80).step_by(2) {
        client.request(stream, "/ignore", 0, &[]).await;
        client.send(DATA, 0, stream, &vec![0; 256 << 10]).await;
    }
    client.request(101, "/count", 0, &[]).await;
    for _ in 0..100_000 {
        client.send(DATA, 0, 101, b"ab").await;
    }
    client.send(DATA, END_STREAM, 101, &[]).await;
    assert_eq!(client.body_of(101).await, "200000");
    client.send(DATA, 0, 1, b"x").await;
    assert_eq!(
        client.frames().await,
        [reset(1, 3)],
        "it went beyond its window"
    );
}

#[tokio::test(start_paused = true)]
async fn a_malformed_request_costs_only_its_stream() {
    let mut client = Client::connect().await;
    let bad_fields: [&[u8]; 4] = [
        b"\x00\x01A\x01b",
        b"\x00\x0aconnection\x01b",
        b"\x84",
        b"\x0f\x0d\x011",
    ];
    for (stream, fields) in (1..).step_by(2).zip(bad_fields) {
        client.request(stream, "/", END_STREAM, fields).await;
        assert_eq!(client.frames().await, [reset(stream, 1)], "{fields:?}");
    }
    client.request(11, "/count", 0, b"\x0f\x0d\x015").await;
    client.send(DATA, END_STREAM, 11, b"four").await;
    assert_eq!(
        client.frames().await,
        [reset(11, 1)],
        "it is shorter than announced"
    );
    client.request(13, "/fine", END_STREAM, &[]).await;
    assert_eq!(client.body_of(13).await, "/fine");
}

#[tokio::test(start_paused = true)]
async fn a_graceful_close_serves_the_requests_that_were_on_their_way_and_no_later_one() {
    let mut client = Client::connect().await;
    client.request(1, "/count", 0, &[]).await;
    client.frames().await;
    client.seen.lock()[0].close_gracefully();
    let [(GOAWAY, ..), (PING, _, _, payload)] = &client.frames().await[..] else {
        panic!("no warning");
    };
    client.request(3, "/crossed", END_STREAM, &[]).await;
    assert_eq!(client.body_of(3).await, "/crossed");
    client.send(PING, 1, 0, payload).await;
    client.request(5, "/late", END_STREAM, &[]).await;
    let last = (GOAWAY, 0, 0, vec![0, 0, 0, 3, 0, 0, 0, 0]);
    assert_eq!(client.frames().await, [last, reset(5, 7)]);
    client.send(DATA, END_STREAM, 1, b"abc").await;
    assert_eq!(client.body_of(1).await, "3");
    assert_eq!(client.io.read(&mut [0]).await.unwrap(), 0);
}
