//! A port without TLS gives a stranger nothing, unless its operator has said so.

use serde_json::json;
use tidemark_net::pki::Subject;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

const MAPS: &str = "/api/v1/namespaces/default/configmaps";

async fn status_of(server: &Node, request: &str) -> String {
    let address = server.url.trim_start_matches("http://");
    let (mut stream, mut answer) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_exact(&mut answer).await.unwrap();
    String::from_utf8_lossy(&answer[9..]).into_owned()
}

#[tokio::test]
async fn by_default_it_takes_no_writes() {
    let cluster = Cluster::start(1, 1).await;
    let cache = &cluster.caches[0];
    cache.kill();
    cache.start_under(&["env", "--unset=TIDEMARK_ANONYMOUS_WRITES"]);
    cache.ready().await;
    let map = json!({"metadata": {"name": "a"}});
    assert_eq!(cache.http().write("POST", MAPS, &map).await.status, 403);
}

#[tokio::test]
async fn any_sign_of_a_proxy_makes_a_writer_a_stranger() {
    let cluster = Cluster::start(1, 1).await;
    for (before, header, status) in [
        ("", "", "404"),
        ("PROXY UNKNOWN\r\n", "", "403"),
        ("", "x-forwarded-proto: https\r\n", "403"),
    ] {
        let request = format!("{before}DELETE {MAPS}/a HTTP/1.1\r\nhost: a\r\n{header}\r\n");
        assert_eq!(
            status_of(&cluster.caches[0], &request).await,
            status,
            "{request}"
        );
    }
}

#[tokio::test]
async fn it_serves_no_foreign_web_page() {
    let mut cluster = Cluster::start(1, 1).await;
    let url = cluster.stores[0].url.clone();
    cluster.add_cache(&url, &["--insecure"]).start();
    cluster.ready().await;
    for (headers, on_loopback, if_insecure) in [
        (
            "host: 127.0.0.1:1\r\norigin: https://a.example",
            "403",
            "403",
        ),
        ("host: 127.0.0.1:1\r\norigin: null", "403", "403"),
        (
            "host: a.example:1\r\norigin: http://a.example:1",
            "403",
            "200",
        ),
        ("host: localhost.example", "403", "200"),
        (
            "host: [::1]:1\r\norigin: http://localhost:3000",
            "200",
            "200",
        ),
        ("host: cache-1:1\r\norigin: http://cache-1:1", "200", "200"),
    ] {
        for (server, path, status) in [
            (&cluster.stores[0], "/metrics", on_loopback),
            (&cluster.caches[0], MAPS, on_loopback),
            (&cluster.caches[1], MAPS, if_insecure),
        ] {
            let request = format!("GET {path} HTTP/1.1\r\n{headers}\r\n\r\n");
            assert_eq!(status_of(server, &request).await, status, "{request}");
        }
    }
}

#[tokio::test]
async fn it_does_not_lend_the_caches_certificate() {
    let cluster = Cluster::builder().tls().caches(0).start().await;
    let store = &cluster.stores[0];
    let own = cluster
        .issue(&Subject::cache("lender", &[store.ip.to_string()]))
        .flags();
    let own = own.iter().map(|it| it.replacen("--", "--upstream-", 1));
    let flags = [
        "cache".to_owned(),
        format!("--upstream={}", store.url),
        format!("--listen={}:0", store.ip),
    ];
    let said = tidemark(flags.into_iter().chain(own)).await.failure();
    assert!(
        said.contains("--upstream-cert") && said.contains("--insecure"),
        "{said}"
    );
}
