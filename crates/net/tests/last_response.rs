//! The last response of an HTTP/1.1 connection, whose body is sent without hyper.

use std::io;

use axum::Router;
use axum::body::Body;
use axum::extract::Path;
use axum::routing::get;
use futures::stream;
use tidemark_net::{Caller, Peer, serve_stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// All that comes back through a pipe of five bytes, so that nearly every write is cut short.
async fn answers_to(requests: String) -> String {
    let last = async |Path(ending): Path<String>| {
        let end = match &ending[..] {
            "fails" => Err(io::Error::other("on purpose")),
            _ => Ok("end"),
        };
        let chunks = stream::iter([Ok("the first chunk"), Ok(""), end]);
        ([("connection", "close")], Body::from_stream(chunks))
    };
    let routes = Router::new()
        .route("/first", get(async || "x".repeat(1000)))
        .route("/last/{ending}", get(last));
    let (client, server) = tokio::io::duplex(5);
    tokio::spawn(serve_stream(
        server,
        routes,
        Peer::detached(Caller::anonymous()),
    ));
    let (mut reader, mut writer) = tokio::io::split(client);
    let mut answers = String::new();
    let (_, read) = tokio::join!(
        writer.write_all(requests.as_bytes()),
        reader.read_to_string(&mut answers)
    );
    read.unwrap();
    answers
}

fn request(path: &str, version: &str) -> String {
    format!("GET {path} HTTP/{version}\r\nhost: test\r\n\r\n")
}

#[tokio::test]
async fn it_follows_the_whole_response_before_it_and_its_own_head() {
    let answers = answers_to(request("/first", "1.1") + &request("/last/ends", "1.1")).await;
    let (_, last) = answers.split_once(&"x".repeat(1000)).unwrap();
    let (head, body) = last.split_once("\r\n\r\n").unwrap();
    assert!(head.starts_with("HTTP/1.1 200 OK") && head.contains("transfer-encoding: chunked"));
    assert_eq!(body, "F\r\nthe first chunk\r\n3\r\nend\r\n0\r\n\r\n");
}

#[tokio::test]
async fn a_body_that_fails_does_not_look_complete() {
    let answer = answers_to(request("/last/fails", "1.1")).await;
    assert!(answer.starts_with("HTTP/1.1 200 OK") && !answer.ends_with("0\r\n\r\n"));
}

#[tokio::test]
async fn http_1_0_gets_no_chunks() {
    let answer = answers_to(request("/last/ends", "1.0")).await;
    assert!(answer.ends_with("\r\n\r\nthe first chunkend"), "{answer}");
}
