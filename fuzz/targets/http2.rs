//! Whatever frames a client sends, the server's own are well-formed, in order and within the client's
//! windows. It goes on answering pings unless it closes, and it ends once the client has left.
#![no_main]

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, Response};
use bytes::{Buf, Bytes, BytesMut};
use futures::stream;
use tidemark_net::{Caller, Connection, Peer, serve_stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{sleep, timeout};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GO_AWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const INITIAL_WINDOW_SIZE: u16 = 4;
const DEFAULT_WINDOW: i64 = 65_535;
const LAST_PING: &[u8] = b"last one";

#[derive(Debug, arbitrary::Arbitrary)]
enum Step<'a> {
    /// Opens the next stream with a sound request, and any further header fields.
    Request {
        answer: u8,
        ends: bool,
        fields: &'a [u8],
    },
    /// `back` counts from the newest stream.
    Data {
        back: u8,
        ends: bool,
        length: u16,
    },
    Reset {
        back: u8,
    },
    Widen {
        back: Option<u8>,
        by: u32,
    },
    Setting(u8, u32),
    Frame {
        kind: u8,
        flags: u8,
        stream: u8,
        payload: &'a [u8],
    },
    /// It ends the input, since nothing says where the next frame begins.
    Unframed(&'a [u8]),
    Read,
    Wait {
        seconds: u8,
    },
    /// The server sends the client away.
    Dismiss,
}

async fn respond(request: Request<Body>) -> Result<Response<Body>, Infallible> {
    let body = match request.uri().path() {
        "/0" => Body::empty(),
        "/1" => Body::from(Bytes::from_static(&[0; 100_000])),
        "/2" => request.into_body(),
        "/3" => Body::from_stream(stream::pending::<Result<Bytes, Infallible>>()),
        "/4" => Body::from_stream(stream::iter([Ok("half"), Err("it broke")])),
        "/5" => std::future::pending().await,
        _ => (axum::body::to_bytes(request.into_body(), 1 << 20).await)
            .map_or(Body::empty(), Body::from),
    };
    Ok(Response::new(body))
}

#[derive(Default)]
struct Stream {
    /// All that the client has added to its window, less the data that has come.
    credit: i64,
    has_begun: bool,
    has_ended: bool,
}

struct Client {
    io: DuplexStream,
    newest_stream: u32,
    /// Stream 0 stands for the connection.
    streams: BTreeMap<u32, Stream>,
    widest_initial_window: i64,
    unread: BytesMut,
    has_last_pong: bool,
    is_closed: bool,
}

impl Client {
    async fn write(&mut self, bytes: &[u8]) {
        let written = timeout(Duration::from_secs(1), self.io.write_all(bytes)).await;
        self.is_closed |= !matches!(written, Ok(Ok(())));
    }

    async fn send(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        if let (WINDOW_UPDATE, Ok(by)) = (kind, payload.try_into()) {
            self.streams.entry(stream).or_default().credit +=
                i64::from(u32::from_be_bytes(by) << 1 >> 1);
        }
        for mut setting in payload.chunks_exact(6).filter(|_| kind == SETTINGS) {
            if setting.get_u16() == INITIAL_WINDOW_SIZE {
                self.widest_initial_window =
                    self.widest_initial_window.max(setting.get_u32().into());
            }
        }
        let length = (payload.len() as u32).to_be_bytes();
        self.write(&[&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat())
            .await;
    }

    async fn take(&mut self, step: &Step<'_>, server: &Connection) {
        let newest = self.newest_stream;
        let stream = |back: u8| newest.saturating_sub(2 * u32::from(back % 4));
        match *step {
            Step::Request {
                answer,
                ends,
                fields,
            } => {
                self.newest_stream = (newest + 1) | 1;
                let post = [0x83, 0x86, 0x01, 1, b'a', 0x04, 2, b'/', b'0' + answer % 7];
                let flags = END_HEADERS | u8::from(ends);
                self.send(
                    HEADERS,
                    flags,
                    self.newest_stream,
                    &[&post, fields].concat(),
                )
                .await;
            }
            Step::Data { back, ends, length } => {
                self.send(DATA, ends.into(), stream(back), &vec![0; length.into()])
                    .await
            }
            Step::Reset { back } => self.send(RESET, 0, stream(back), &[0, 0, 0, 8]).await,
            Step::Widen { back, by } => {
                self.send(WINDOW_UPDATE, 0, back.map_or(0, stream), &by.to_be_bytes())
                    .await
            }
            Step::Setting(id, value) => {
                self.send(
                    SETTINGS,
                    0,
                    0,
                    &[&[0, id % 10][..], &value.to_be_bytes()].concat(),
                )
                .await
            }
            Step::Frame {
                kind,
                flags,
                stream,
                payload,
            } => self.send(kind % 11, flags, stream.into(), payload).await,
            Step::Unframed(bytes) => self.write(bytes).await,
            Step::Read => self.read().await,
            Step::Wait { seconds } => sleep(Duration::from_secs(seconds.into())).await,
            Step::Dismiss => server.dismiss(),
        }
    }

    async fn read(&mut self) {
        let quiet = Duration::from_millis(50);
        while let Ok(count) = timeout(quiet, self.io.read_buf(&mut self.unread)).await {
            if count.unwrap() == 0 {
                self.is_closed = true;
                break;
            }
        }
        while let Some(mut head) = self.unread.get(..9)
            && let length = head.get_uint(3) as usize
            && self.unread.len() >= 9 + length
        {
            let (kind, flags, id) = (head.get_u8(), head.get_u8(), head.get_u32());
            let payload = self.unread.split_to(9 + length).split_off(9);
            self.check(kind, flags, id, &payload);
        }
    }

    fn check(&mut self, kind: u8, flags: u8, id: u32, payload: &[u8]) {
        let stream = self.streams.entry(id).or_default();
        match (kind, id, payload.len()) {
            (HEADERS, 1.., _) => {
                assert!(!stream.has_ended && (!stream.has_begun || flags & END_STREAM != 0));
                let fields = loona_hpack::Decoder::new().decode(payload).unwrap();
                assert_eq!(
                    fields.first().is_some_and(|it| it.0 == b":status"),
                    !stream.has_begun
                );
                (stream.has_begun, stream.has_ended) = (true, flags & END_STREAM != 0);
            }
            (DATA, 1.., length) => {
                assert!(stream.has_begun && !stream.has_ended);
                stream.has_ended = flags & END_STREAM != 0;
                for (id, first_window) in [(id, self.widest_initial_window), (0, DEFAULT_WINDOW)] {
                    let stream = self.streams.entry(id).or_default();
                    stream.credit -= length as i64;
                    assert!(first_window + stream.credit >= 0, "beyond window {id}");
                }
            }
            (RESET, 1.., 4) => stream.has_ended = true,
            (SETTINGS, 0, length) => assert_eq!(length % 6, 0),
            (PING, 0, 8) => self.has_last_pong |= payload == LAST_PING,
            (WINDOW_UPDATE, _, 4) => assert_ne!(payload, [0; 4]),
            (GO_AWAY, 0, 8..) | (CONTINUATION, 1.., _) => {}
            frame => panic!("a malformed frame: {frame:?}"),
        }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn converse(buffer_bytes: usize, steps: &[Step<'_>]) {
    let ((io, far_end), peer) = (
        tokio::io::duplex(buffer_bytes),
        Peer::detached(Caller::anonymous()),
    );
    let connection = peer.connection.clone();
    let server = tokio::spawn(serve_stream(far_end, tower::service_fn(respond), peer));
    let mut client = Client {
        io,
        newest_stream: 0,
        streams: BTreeMap::new(),
        widest_initial_window: DEFAULT_WINDOW,
        unread: BytesMut::new(),
        has_last_pong: false,
        is_closed: false,
    };
    client.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await;
    client.send(SETTINGS, 0, 0, &[]).await;
    let mut steps = steps.iter();
    let is_in_step = loop {
        let Some(step) = steps.next() else { break true };
        client.take(step, &connection).await;
        if client.is_closed || matches!(step, Step::Unframed(_)) {
            break false;
        }
    };
    client.read().await;
    if is_in_step {
        client.send(PING, 0, 0, LAST_PING).await;
        client.read().await;
        assert!(client.has_last_pong || client.is_closed, "the server hangs");
    }
    drop(client);
    let ended = timeout(Duration::from_secs(5), server).await;
    _ = ended.expect("the server outlives its client").unwrap();
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Step>)| converse(256 << (input.0 % 13), &input.1));
