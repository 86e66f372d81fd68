//! URLs as curl sends them over HTTP/1.1.

use axum::Router;
use http::Uri;
use tidemark_net::{Caller, Peer, serve_stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[tokio::test(start_paused = true)]
async fn raw_characters_are_taken_in_a_url_and_left_alone_in_a_body() {
    let routes = Router::new().fallback(async |uri: Uri, body: String| format!("{uri} {body}"));
    let (mut client, server) = tokio::io::duplex(1 << 16);
    let peer = Peer::detached(Caller::anonymous());
    tokio::spawn(serve_stream(server, routes, peer));
    let body = "GET /<a> HTTP/1.1";
    let post = "POST /`?c=> HTTP/1.1\r\ncontent-length: 17\r\n\r\n";
    for (writes, ending) in [
        (&["GET /?a=<b> HTTP/1.1\r\n\r\n"][..], "/?a=%3Cb%3E "),
        (&["DELETE /?a=\"b\" HTTP/1.1\r\n\r\n"], "/?a=%22b%22 "),
        (&[post, body], "/%60?c=%3E GET /<a> HTTP/1.1"),
    ] {
        for bytes in writes {
            client.write_all(bytes.as_bytes()).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        let mut answer = Vec::with_capacity(1000);
        client.read_buf(&mut answer).await.unwrap();
        let answer = String::from_utf8(answer).unwrap();
        assert!(answer.ends_with(ending), "{answer}");
    }
}
