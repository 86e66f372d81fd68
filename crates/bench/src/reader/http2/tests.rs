use std::convert::Infallible;

use bytes::Bytes;
use http_body_util::Full;
use hyper::server::conn::http2::Builder;
use hyper_util::rt::{TokioExecutor, TokioIo};

use super::frame::*;
use super::*;
use crate::dial::STREAM_WINDOW;

const REQUEST: Request = Request {
    path: "/api/v1/pods?watch=true",
    protobuf: true,
    gzip: true,
};
/// `:status: 200` in HPACK.
const OK: &[u8] = &[0x88];

fn origin() -> Origin {
    Origin {
        tls: false,
        authority: b"cache:7420".into(),
        authorization: Some(b"Bearer token".into()),
    }
}

#[tokio::test]
async fn it_reads_bodies_larger_than_the_window_from_a_server_that_allows_two_streams() {
    for table_bytes in [4096, 100] {
        let (near, far) = tokio::io::duplex(10_000);
        let echo = hyper::service::service_fn(async |request: http::Request<_>| {
            let fields = ["authorization", "accept", "accept-encoding"];
            let fields = fields.map(|name| request.headers()[name].to_str().unwrap());
            let line = format!("{} {}\n", request.uri(), fields.join(" "));
            let response = http::Response::builder().header("retry-after", "7");
            let body = Full::new(Bytes::from(line.repeat(50_000)));
            Ok::<_, Infallible>(response.body(body).unwrap())
        });
        let mut server = Builder::new(TokioExecutor::new());
        server.max_concurrent_streams(2);
        server.header_table_size(table_bytes);
        let server = tokio::spawn(server.serve_connection(TokioIo::new(far), echo));
        let connection = Connection::start(BufReader::new(near), origin());
        let line = "http://cache:7420/api/v1/pods?watch=true Bearer token application/vnd.kubernetes.protobuf gzip\n";
        let read = async || {
            let (head, mut body) = connection.get(&REQUEST).await.unwrap();
            let mut whole = Vec::new();
            while let Some(chunk) = body.chunk().await.unwrap() {
                whole.extend(chunk);
            }
            assert_eq!(head.retry_after_seconds, Some(7));
            assert!(whole.len() > STREAM_WINDOW as usize);
            assert!(whole == line.repeat(50_000).as_bytes());
        };
        // An unread stream is cancelled, which frees its place.
        drop(connection.get(&REQUEST).await.unwrap());
        tokio::join!(read(), read(), read());
        drop(connection);
        _ = server.await.unwrap();
    }
}

type Frame<'a> = (u8, u8, u32, &'a [u8]);

/// Opens streams 1 and 3, and feeds the frames in pieces. Returns the body of stream 1, and its end.
fn answer(frames: &[Frame], piece: usize) -> (Vec<u8>, Poll<Outcome<()>>) {
    let (mut session, mut bytes) = (Session::new(origin()), Vec::new());
    for id in [1, 3] {
        let opened = session.poll_request(&REQUEST, Waker::noop());
        assert_eq!(opened, Poll::Ready(Ok(id)));
    }
    for &(kind, flags, stream, payload) in frames {
        write(&mut bytes, kind, flags, stream, payload);
    }
    if let Err(cause) = (bytes.chunks(piece)).try_for_each(|piece| session.receive(piece)) {
        session.fail(&cause);
    }
    let mut body = Vec::new();
    loop {
        match session.poll_body(1, Waker::noop()) {
            Poll::Ready(Ok(Some(chunk))) => body.extend(chunk),
            end => return (body, end.map_ok(|_| ())),
        }
    }
}

#[test]
fn frames_mean_the_same_however_they_are_cut() {
    let frames: [Frame; _] = [
        (HEADERS, 0, 1, &[]),
        (CONTINUATION, END_HEADERS, 1, OK),
        (HEADERS, END_HEADERS, 3, OK),
        (DATA, 0, 1, b"one "),
        (DATA, 0, 3, b"other"),
        (PING, 0, 0, b"12345678"),
        (GOAWAY, 0, 0, &[0, 0, 0, 1, 0, 0, 0, 0]),
        (DATA, PADDED, 1, b"\x02two\0\0"),
        (DATA, END_STREAM, 1, &[]),
    ];
    for piece in [1, 2, 9, 10, 1000] {
        let whole = (b"one two".to_vec(), Poll::Ready(Ok(())));
        assert_eq!(answer(&frames, piece), whole);
    }
}

#[test]
fn a_stream_that_is_reset_or_was_never_seen_is_broken_after_what_did_arrive() {
    let reset: [Frame; _] = [
        (HEADERS, END_HEADERS, 1, OK),
        (DATA, 0, 1, b"one"),
        (RST_STREAM, 0, 1, &[0; 4]),
    ];
    let broken = Poll::Ready(Err(Interruption::Broken));
    assert_eq!(answer(&reset, 100), (b"one".to_vec(), broken.clone()));
    assert_eq!(answer(&[(GOAWAY, 0, 0, &[0; 8])], 100).1, broken);
}

#[test]
fn what_breaks_the_protocol_is_malformed() {
    let large = vec![0; session::LARGEST_FRAME as usize + 1];
    let (head, full): (Frame, Frame) = ((HEADERS, END_HEADERS, 1, OK), (DATA, 0, 1, &large[1..]));
    // `:status: 200` and `content-length: 2`.
    let two_bytes = (HEADERS, END_HEADERS, 1, &[0x88, 0x0f, 0x0d, 1, b'2'][..]);
    let cases: [&[Frame]; _] = [
        &[(DATA, 0, 1, b"early")],
        &[head, head],
        &[head, (DATA, 0, 5, b"unasked")],
        &[head, (DATA, 0, 1, &large)],
        &[head, full, full, full, full, (DATA, 0, 1, b"!")],
        &[(HEADERS, 0, 1, OK), (PING, 0, 0, &[0; 8])],
        &[(HEADERS, END_HEADERS, 1, &[0xfe])],
        &[two_bytes, (DATA, END_STREAM, 1, b"1")],
        &[two_bytes, (DATA, END_STREAM, 1, b"123")],
    ];
    for (number, frames) in cases.into_iter().enumerate() {
        let end = answer(frames, 1000).1;
        let is_malformed = matches!(end, Poll::Ready(Err(Interruption::Malformed(_))));
        assert!(is_malformed, "{number}: {end:?}");
    }
}
