//! HTTP/2 frame by frame: one stream costs only itself, and a client that breaks the rules is told so.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::stream;
use http::{Request, Response};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tidemark_net::{Caller, Connection, ForwardedBody, Peer, serve_stream};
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
/// A connection may leave 256 of these unsent.
const CHUNK_BYTES: usize = 256 << 10;

/// Its kind, flags, stream and payload.
type Frame = (u8, u8, u32, Vec<u8>);

struct Client {
    io: DuplexStream,
    /// The handle of each request that the service has seen.
    seen: Arc<Mutex<Vec<Connection>>>,
    /// The requests that have been opened and not yet polled, and the most that there were at once.
    unpolled: Arc<AtomicUsize>,
    most_unpolled: Arc<AtomicUsize>,
}

#[derive(Clone, Default)]
struct Recorder {
    seen: Arc<Mutex<Vec<Connection>>>,
    unpolled: Arc<AtomicUsize>,
    most_unpolled: Arc<AtomicUsize>,
}

impl tidemark_net::Service for Recorder {
    fn respond(&self, request: Request<Body>) -> tidemark_net::Responding {
        let peer: &Peer = request.extensions().get().unwrap();
        self.seen.lock().push(peer.connection.clone());
        let unpolled = self.unpolled.clone();
        (self.most_unpolled).fetch_max(unpolled.fetch_add(1, Relaxed) + 1, Relaxed);
        Box::pin(async move {
            unpolled.fetch_sub(1, Relaxed);
            Ok(respond(request).await?)
        })
    }
}

async fn respond(request: Request<Body>) -> Result<Response<Body>, Infallible> {
    let (head, body) = request.into_parts();
    if head.uri.query() == Some("for-a-second") {
        let peer: &Peer = head.extensions.get().unwrap();
        (peer.connection).cancel_answer_at(tokio::time::Instant::now() + Duration::from_secs(1));
    }
    Ok(Response::new(match head.uri.path() {
        "/endless" => Body::from_stream(stream::repeat(Ok::<_, Infallible>(Bytes::from(vec![
            0;
            9000
        ])))),
        "/count" => match body.collect().await {
            Ok(all) => all.to_bytes().len().to_string().into(),
            Err(_) => "cut short".into(),
        },
        "/peek" => {
            let mut body = body;
            let _start = body.frame().await;
            std::future::pending().await
        }
        "/slow" => {
            std::thread::sleep(Duration::from_millis(3));
            "done".into()
        }
        "/ignore" => std::future::pending().await,
        "/whole" => Bytes::from_static(&[0; CHUNK_BYTES]).into(),
        "/chunk" => {
            let chunk = Ok::<_, Infallible>(Bytes::from_static(&[0; CHUNK_BYTES]));
            let mut response = Response::new(Body::from_stream(stream::iter([chunk])));
            if let Some(query) = head.uri.query() {
                let (window_bytes, may_pause) = (1 << 20, query == "forwarded-watch");
                (response.extensions_mut()).insert(ForwardedBody {
                    window_bytes,
                    may_pause,
                });
            }
            return Ok(response);
        }
        _ => head.uri.to_string().into(),
    }))
}

impl Client {
    /// It gives its connection a large window, and each stream the default of 65,535 bytes.
    async fn connect() -> Self {
        Self::with_window(1 << 30).await
    }

    /// It adds `bytes` to its connection's first window.
    async fn with_window(bytes: u32) -> Self {
        let ((io, server), service) = (tokio::io::duplex(1 << 26), Recorder::default());
        let (seen, most_unpolled) = (service.seen.clone(), service.most_unpolled.clone());
        let unpolled = service.unpolled.clone();
        tokio::spawn(serve_stream(
            server,
            service,
            Peer::detached(Caller::anonymous()),
        ));
        let mut client = Self {
            io,
            seen,
            unpolled,
            most_unpolled,
        };
        client
            .io
            .write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
            .await
            .unwrap();
        client.send(SETTINGS, 0, 0, &[]).await;
        if bytes > 0 {
            client.send(WINDOW_UPDATE, 0, 0, &bytes.to_be_bytes()).await;
        }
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

    /// Its streams start with no room at all.
    async fn that_reads_nothing() -> Self {
        let mut client = Self::connect().await;
        client.send(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]).await;
        client
    }

    async fn get_many(&mut self, count: u32, path: &str, more_fields: &[u8]) -> Vec<Frame> {
        let block = [
            &[0x82, 0x86, 4, path.len() as u8],
            path.as_bytes(),
            more_fields,
        ]
        .concat();
        for nth in 0..count {
            (self.send(HEADERS, END_HEADERS | END_STREAM, 2 * nth + 1, &block)).await;
        }
        self.frames().await
    }

    /// It shows that it is alive meanwhile.
    async fn resets_within(&mut self, seconds: u32) -> usize {
        for _ in 0..seconds {
            tokio::time::sleep(Duration::from_secs(1)).await;
            self.send(PING, 1, 0, &[0; 8]).await;
        }
        count(&self.frames().await, RST_STREAM)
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
async fn an_answer_is_cancelled_at_its_deadline_whatever_it_waits_for() {
    let mut client = Client::connect().await;
    let paths = [
        "/ignore?for-a-second",
        "/endless?for-a-second",
        "/done?for-a-second",
        "/ignore",
    ];
    for (stream, path) in (1..).step_by(2).zip(paths) {
        client.request(stream, path, END_STREAM, &[]).await;
    }
    assert!(client.frames().await.iter().all(|it| it.0 != RST_STREAM));
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(client.frames().await, [reset(1, 8), reset(3, 8)]);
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

#[tokio::test(start_paused = true)]
async fn a_request_on_a_stream_that_is_past_ends_the_connection_and_late_trailers_do_not() {
    let mut client = Client::connect().await;
    client.request(5, "/early", 0, &[]).await;
    assert_eq!(client.body_of(5).await, "/early");
    let flags = END_HEADERS | END_STREAM;
    client.send(HEADERS, flags, 5, b"\x00\x01a\x01b").await;
    assert_eq!(client.frames().await, []);
    client.request(3, "/", END_STREAM, &[]).await;
    let protocol_error = (GOAWAY, 0, 0, vec![0, 0, 0, 5, 0, 0, 0, 1]);
    assert_eq!(client.frames().await, [protocol_error]);
}

/// A small generator, so that a seed replays.
struct Random(u64);

impl Random {
    fn below(&mut self, end: u32) -> u32 {
        self.0 = self
            .0
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        (self.0 >> 33) as u32 % end
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u32) as usize]
    }
}

#[tokio::test(start_paused = true)]
async fn after_any_damaged_frames_the_server_still_answers_or_has_said_why_it_closes() {
    let mut outcomes = [0; 2];
    for seed in 0..3000 {
        let (mut client, random) = (Client::connect().await, &mut Random(seed));
        let mut last = 1;
        client.request(last, "/count", 0, &[]).await;
        for _ in 0..random.below(40) {
            let number = random.pick(&[0, 1, 100, 16_384, 65_535, u32::MAX >> 1]);
            let (number, open) = (number.to_be_bytes(), 1 + 2 * random.below(last / 2 + 1));
            let (mut kind, mut flags, mut stream, mut payload) = match random.below(8) {
                0..3 => {
                    last += 2;
                    let path = random.pick(&["/count", "/ignore", "/other"]).as_bytes();
                    // A field that enters the table with a value in Huffman's code, and a use of it.
                    let more = b"\x40\x01a\x81\x1f\xbe";
                    let block = [&[0x83, 0x86, 4, path.len() as u8], path, more].concat();
                    (HEADERS, END_HEADERS | random.below(2) as u8, last, block)
                }
                3 | 4 => (
                    DATA,
                    random.below(2) as u8,
                    open,
                    vec![3; random.below(99) as usize],
                ),
                5 => (RST_STREAM, 0, open, number.into()),
                6 => (WINDOW_UPDATE, 0, open, 1000_u32.to_be_bytes().into()),
                _ => (
                    SETTINGS,
                    0,
                    0,
                    [&[0, random.pick(&[1, 3, 4, 6])], &number[..]].concat(),
                ),
            };
            let place = random.below(payload.len() as u32 + 1) as usize;
            match random.below(40) {
                0 => kind = random.below(11) as u8,
                1 => flags ^= random.pick(&[1, 4, 8, 0x20]),
                2 => stream = random.pick(&[0, 2, open, last + 2, u32::MAX]),
                3 => payload.truncate(place),
                4..7 => payload.insert(place, random.below(256) as u8),
                _ => {}
            }
            client.send(kind, flags, stream, &payload).await;
            if random.below(8) == 0 {
                tokio::task::yield_now().await;
            }
        }
        client.send(PING, 0, 0, b"is it up").await;
        let frames = client.frames().await;
        let is_up = frames.contains(&(PING, 1, 0, b"is it up".into()));
        let has_closed = frames
            .last()
            .is_some_and(|it| it.0 == GOAWAY && it.3[7] != 0);
        assert!(is_up != has_closed, "seed {seed}: {frames:?}");
        outcomes[usize::from(is_up)] += 1;
    }
    assert!(outcomes.iter().all(|count| *count > 500), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn endless_answers_use_exactly_the_room_that_the_client_gives_however_it_changes() {
    for seed in 0..100 {
        let (mut client, random) = (Client::with_window(0).await, &mut Random(seed));
        let (mut shared, mut first, mut next) = (65_535_i64, 65_535, 1);
        let mut own = BTreeMap::<u32, i64>::new();
        for _ in 0..60 {
            for _ in 0..=random.below(3) {
                let bytes: u32 = random.pick(&[1, 100, 9000, 70_000, 900_000]);
                let stream = 1 + 2 * random.below(next / 2 + 1);
                match (random.below(8), own.get_mut(&stream)) {
                    (0, _) => {
                        let setting = [&[0, 4], &bytes.to_be_bytes()[..]].concat();
                        client.send(SETTINGS, 0, 0, &setting).await;
                        let growth = i64::from(bytes) - std::mem::replace(&mut first, bytes.into());
                        own.values_mut().for_each(|window| *window += growth);
                    }
                    (1 | 2, _) => {
                        client.send(WINDOW_UPDATE, 0, 0, &bytes.to_be_bytes()).await;
                        shared += i64::from(bytes);
                    }
                    (3, Some(_)) => {
                        client.send(RST_STREAM, 0, stream, &[0, 0, 0, 8]).await;
                        own.remove(&stream);
                    }
                    (_, Some(window)) => {
                        client
                            .send(WINDOW_UPDATE, 0, stream, &bytes.to_be_bytes())
                            .await;
                        *window += i64::from(bytes);
                    }
                    (_, None) => {
                        client.request(next, "/endless", END_STREAM, &[]).await;
                        own.insert(next, first);
                        next += 2;
                    }
                }
            }
            for (kind, _, stream, payload) in client.frames().await {
                assert!(kind != GOAWAY && kind != RST_STREAM, "seed {seed}");
                if kind == DATA {
                    let window = own.get_mut(&stream).expect("it is open");
                    *window -= payload.len() as i64;
                    shared -= payload.len() as i64;
                    assert!(
                        *window >= 0 && shared >= 0 && payload.len() <= 16_384,
                        "seed {seed}"
                    );
                }
            }
            let is_full = shared == 0 || own.values().all(|window| *window <= 0);
            assert!(is_full, "seed {seed}: {shared} and {own:?} are unused");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_is_being_read_may_send_a_burst_after_its_first_message() {
    let mut client = Client::connect().await;
    client.request(1, "/count", 0, &[]).await;
    client.send(DATA, 0, 1, b"first").await;
    let widened = (((4_u32 << 20) - (256 << 10)) + 5).to_be_bytes();
    assert_eq!(
        client.frames().await,
        [(WINDOW_UPDATE, 0, 1, widened.into())]
    );
}

#[tokio::test(start_paused = true)]
async fn a_request_gets_no_more_room_while_its_reader_waits_after_its_first_bytes() {
    let mut client = Client::connect().await;
    client.request(1, "/peek", 0, &[]).await;
    client.send(DATA, 0, 1, b"first").await;
    assert_eq!(client.frames().await, []);
}

#[tokio::test(start_paused = true)]
async fn requests_that_wait_never_stop_the_connection_and_the_newest_give_way_beyond_its_limit() {
    let mut client = Client::connect().await;
    let mut resets = Vec::new();
    // 256 of them fit.
    for stream in (1..600).step_by(2) {
        let path = if stream % 4 == 1 { "/peek" } else { "/ignore" };
        client.request(stream, path, 0, &[]).await;
        client.send(DATA, 0, stream, &vec![0; 256 << 10]).await;
        let frames = client.frames().await.into_iter();
        resets.extend(frames.filter(|frame| frame.0 != WINDOW_UPDATE));
    }
    let newest = (513..600).step_by(2).map(|stream| reset(stream, 11));
    assert_eq!(resets, Vec::from_iter(newest));
    client.request(601, "/count", 0, &[]).await;
    client.send(DATA, END_STREAM, 601, &[0; 50_000]).await;
    assert_eq!(client.body_of(601).await, "50000");
}

#[tokio::test(start_paused = true)]
async fn an_answer_counts_as_stalled_only_while_its_client_gives_it_no_room() {
    let mut client = Client::with_window(0).await;
    for stream in [1, 3, 5] {
        client.request(stream, "/endless", END_STREAM, &[]).await;
        client.frames().await;
    }
    // The first has used up its own window and the connection's. The others take turns with what is added.
    let (limit, aborted) = (Duration::from_secs(5), Default::default());
    let mut resets = Vec::new();
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        (client.send(WINDOW_UPDATE, 0, 0, &100_u32.to_be_bytes())).await;
        client.frames().await;
        for answer in client.seen.lock().iter() {
            answer.abort_answer_if_stalled(limit, &aborted);
        }
        resets.push(client.frames().await);
    }
    assert_eq!(resets.concat(), [reset(1, 2)]);
    assert!(resets[..3].concat().is_empty() && aborted.get() == 1);
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_requests_is_opened_bit_by_bit_and_a_ping_behind_it_goes_first() {
    const REQUESTS: usize = 10_000;
    let path = "/api/v1/pods?fieldSelector=spec.nodeName=node-1234";
    let mut client = Client::connect().await;
    // Each is sent before the server runs, since this task does not yield.
    let burst = async {
        for nth in 0..REQUESTS as u32 {
            client.request(2 * nth + 1, path, END_STREAM, &[]).await;
        }
        client.send(PING, 0, 0, b"12345678").await;
    };
    tokio::task::unconstrained(burst).await;
    let mut sent = Vec::new();
    let rest = client.io.read_to_end(&mut sent);
    _ = tokio::time::timeout(Duration::from_secs(1), rest).await;
    assert_eq!(client.most_unpolled.load(Relaxed), 128);
    let pongs = sent.windows(8).enumerate().filter(|it| it.1 == b"12345678");
    let pongs = Vec::from_iter(pongs.map(|(at, _)| at));
    assert!(pongs.len() == 1 && pongs[0] < sent.len() / 20, "{pongs:?}");
    assert_eq!(client.seen.lock().len(), REQUESTS);
}

#[tokio::test]
async fn what_has_been_framed_does_not_wait_for_a_whole_batch_of_slow_requests() {
    let mut client = Client::connect().await;
    // As a task, it has its turn as soon as the connection yields.
    let begun_at_first_answer = tokio::spawn(tokio::task::unconstrained(async move {
        for nth in 0..100 {
            client.request(2 * nth + 1, "/slow", END_STREAM, &[]).await;
        }
        client.io.read_u8().await.unwrap();
        100 - client.unpolled.load(Relaxed)
    }));
    assert!(begun_at_first_answer.await.unwrap() < 20);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_changes_the_windows_of_many_streams_over_and_over_is_sent_away() {
    let mut client = Client::connect().await;
    for stream in (1..20_000).step_by(2) {
        client.request(stream, "/ignore", END_STREAM, &[]).await;
    }
    client.frames().await;
    for (changes, last) in [(3, SETTINGS), (3, SETTINGS), (200, GOAWAY)] {
        for bytes in 0..changes {
            client.send(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, bytes]).await;
        }
        let frames = client.frames().await;
        assert!(frames.len() < 10 && frames.last().unwrap().0 == last);
    }
}

fn count(frames: &[Frame], kind: u8) -> usize {
    frames.iter().filter(|frame| frame.0 == kind).count()
}

#[tokio::test(start_paused = true)]
async fn unread_whole_answers_are_refused_then_thinned_out_and_all_reset_in_the_end() {
    const STATUS_200: u8 = 0x88;
    let mut client = Client::that_reads_nothing().await;
    let frames = client.get_many(1000, "/whole", &[]).await;
    let served = (frames.iter()).filter(|it| it.0 == HEADERS && it.3[0] == STATUS_200);
    assert_eq!((count(&frames, HEADERS), served.count()), (1000, 513));
    assert_eq!(client.resets_within(3).await, 258);
    assert_eq!(client.resets_within(50).await, 0);
    assert_eq!(client.resets_within(10).await, 742);
}

#[tokio::test(start_paused = true)]
async fn streamed_answers_beyond_the_bound_wait_and_all_arrive_at_a_client_that_reads_slowly() {
    let mut client = Client::with_window(0).await;
    client.send(SETTINGS, 0, 0, &[0, 4, 1, 0, 0, 0]).await;
    let mut frames = client.get_many(600, "/chunk", &[]).await;
    let mut bytes = 0;
    for _ in 0..80 {
        assert_eq!(count(&frames, RST_STREAM), 0);
        bytes += (frames.iter().filter(|it| it.0 == DATA).map(|it| it.3.len())).sum::<usize>();
        tokio::time::sleep(Duration::from_secs(5)).await;
        (client.send(WINDOW_UPDATE, 0, 0, &(2_u32 << 20).to_be_bytes())).await;
        frames = client.frames().await;
    }
    assert_eq!(bytes, 600 * CHUNK_BYTES);
}

#[tokio::test(start_paused = true)]
async fn an_unread_forwarded_answer_counts_with_its_window_and_only_a_watch_may_stay() {
    for (path, reset_later) in [("/chunk?forwarded", 51), ("/chunk?forwarded-watch", 0)] {
        let mut client = Client::that_reads_nothing().await;
        client.get_many(100, path, &[]).await;
        assert_eq!(client.resets_within(3).await, 49);
        assert_eq!(client.resets_within(600).await, reset_later);
    }
}

#[tokio::test(start_paused = true)]
async fn long_heads_that_wait_are_bounded_and_a_short_one_still_gets_in() {
    const EMPTY_ACCEPT: u8 = 0x80 | 19;
    let mut client = Client::connect().await;
    let frames = client.get_many(600, "/ignore", &[EMPTY_ACCEPT; 3300]).await;
    assert_eq!(count(&frames, RST_STREAM), 66);
    client.request(2001, "/next", END_STREAM, &[]).await;
    assert_eq!(client.body_of(2001).await, "/next");
}

#[tokio::test(start_paused = true)]
async fn whole_answers_beyond_the_bound_hold_up_no_stream() {
    let mut client = Client::connect().await;
    client.get_many(400, "/whole", &[]).await;
    (client.send(
        HEADERS,
        END_HEADERS | END_STREAM,
        2001,
        b"\x82\x86\x04\x06/chunk",
    ))
    .await;
    assert_eq!(client.body_of(2001).await.len(), 65_535);
}
