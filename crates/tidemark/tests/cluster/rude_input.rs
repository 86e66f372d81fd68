//! No flag and no single connection stops a server.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

#[tokio::test]
async fn a_duration_that_no_clock_can_hold_is_refused_by_name() {
    let mut refused = 0;
    for server in ["store", "cache"] {
        let help = tidemark([server, "--help"]).await.success();
        for flag in help.lines().filter_map(|it| it.split_once(" <DURATION>")) {
            // The unknown flag keeps a server from starting if it takes the duration.
            let flags = [
                server,
                flag.0.trim(),
                "300000000000y",
                "--listen=no such address",
            ];
            let said = tidemark(flags).await.failure();
            assert!(
                said.contains(flag.0.trim()) && said.contains("the limit is"),
                "{said}"
            );
            refused += 1;
        }
    }
    assert!(refused >= 10);
}

#[tokio::test]
async fn pings_on_a_websocket_that_is_not_read_take_no_memory() {
    const SENT_BYTES: usize = 256 << 20;
    let cluster = Cluster::start(1, 1).await;
    let cache = &cluster.caches[0];
    let mut socket = TcpStream::connect(cache.url.trim_start_matches("http://"))
        .await
        .unwrap();
    let request = "GET /api/v1/pods?watch=1 HTTP/1.1\r\nhost: a\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
                   sec-websocket-version: 13\r\nsec-websocket-key: a\r\n\r\n";
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 101");

    let before = cache.peak_memory_bytes();
    let pings = [&[0x89, 0x80 | 125][..], &[0; 4 + 125]]
        .concat()
        .repeat(8000);
    for _ in 0..SENT_BYTES / pings.len() {
        patiently("room for pings", socket.write_all(&pings))
            .await
            .unwrap();
    }
    let growth = cache.peak_memory_bytes() - before;
    assert!(growth < SENT_BYTES as u64 / 4, "it grew by {growth} bytes");
}
