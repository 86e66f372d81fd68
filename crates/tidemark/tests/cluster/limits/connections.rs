//! Half-sent requests, and more connections than there are descriptors.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::{Empty, StreamBody};
use hyper::body::Frame;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::process::Resource;
use tidemark_net::pki::Subject;
use tidemark_net::{Role, Security};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tonic::{Code, Status};
use tower::ServiceExt;

use super::{MIB, assert_unharmed, assert_within_memory};
use crate::harness::*;

/// Announces a gRPC message of `length` bytes, sends a few, and returns the status that ends it.
async fn half_a_call(etcd: &Etcd, method: &str, length: u32) -> Code {
    let start = [&[0][..], &length.to_be_bytes(), b"\x0a\x01"].concat();
    let frames = stream::iter([Ok::<_, Infallible>(Frame::data(Bytes::from(start)))])
        .chain(stream::pending());
    let request = http::Request::post(method).header("content-type", "application/grpc");
    let request = request
        .body(tonic::body::Body::new(StreamBody::new(frames)))
        .unwrap();
    let response = etcd.channel.clone().oneshot(request).await.unwrap();
    Status::from_header_map(response.headers())
        .expect("a status with no message")
        .code()
}

#[tokio::test]
async fn half_sent_requests_are_ended_and_hold_up_nobody() {
    let cluster = Cluster::builder().tls().start().await;
    let reader = cluster.credentials(&Subject::client("reader", &[Role::Reader]));
    let (mut heads, mut calls) = (Vec::new(), Vec::new());
    for node in cluster.nodes() {
        for _ in 0..100 {
            let mut head = reader.connect(&node.url).await.unwrap();
            head.write_all(b"GET /api/v1/pods HTTP/1.1\r\nhost: ")
                .await
                .unwrap();
            heads.push(head);
        }
        let etcd = Etcd::new(&reader, &node.etcd_url);
        for etcd in vec![etcd; 320] {
            calls.push(tokio::spawn(async move {
                half_a_call(&etcd, "/etcdserverpb.KV/Txn", 8 << 20).await
            }));
        }
        etcd_sees(node, "/etcdserverpb.KV/Txn", 320).await;
    }

    cluster.caches[0].etcd().put("/big", vec![0; MIB]).await;
    assert!(
        calls.iter().any(|call| !call.is_finished()),
        "the write waited for every half-sent call to end"
    );
    for call in calls {
        let code = patiently("a half-sent call to end", call).await.unwrap();
        assert!(
            matches!(code, Code::DeadlineExceeded | Code::ResourceExhausted),
            "{code:?}"
        );
    }
    for mut head in heads {
        let mut answer = [0; 12];
        patiently("a half-sent request to end", head.read_exact(&mut answer))
            .await
            .unwrap();
        assert_eq!(&answer, b"HTTP/1.1 408");
    }
    assert_within_memory(&cluster);
}

async fn etcd_sees(node: &Node, method: &str, calls: usize) {
    let name = format!(
        "tidemark_etcd_requests_total{{method=\"{}\"}}",
        method.rsplit('/').next().unwrap()
    );
    until("the calls to arrive", async || {
        node.metric(&name).await >= calls as f64
    })
    .await;
}

#[tokio::test]
async fn out_of_descriptors_new_clients_are_told_to_retry_and_the_node_goes_on_working() {
    const DESCRIPTORS: usize = 256;
    let cluster = Cluster::builder()
        .store_args(&["--snapshot-log-bytes=1MiB"])
        .build();
    for node in cluster.nodes() {
        node.limits
            .lock()
            .push((Resource::Nofile, DESCRIPTORS as u64));
        node.start();
    }
    cluster.ready().await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let writer = store.etcd();
    writer.revision().await;

    let (mut watches, mut streams) = (Vec::new(), Vec::new());
    for _ in 0..10 * DESCRIPTORS {
        let response = cache
            .http()
            .try_send("GET", "/api/v1/pods?watch=true")
            .await
            .unwrap();
        if response.status() == 200 {
            watches.push(Events::from(response.into_body()));
        } else {
            assert!(
                response.status() == 429 && response.headers().contains_key("retry-after"),
                "{response:?}"
            );
        }
        match store.etcd().try_watch_stream().await {
            Ok(stream) => streams.push(stream),
            Err(status) => assert!(
                status.code() == Code::Unavailable && status.message().contains("descriptors"),
                "{status:?}"
            ),
        }
    }
    assert!((1..DESCRIPTORS).contains(&watches.len()) && (1..DESCRIPTORS).contains(&streams.len()));

    // The store can still open the files of its log and snapshots.
    for index in 0..8 {
        writer
            .put(
                &format!("/filler/{index}"),
                (0..MIB).map(|_| rand::random()).collect::<Vec<u8>>(),
            )
            .await;
    }
    writer.put_pod("web", "n1").await;
    for watch in &mut watches {
        assert_eq!(name_of(&watch.next_change().await["object"]), "web");
    }
    drop((watches, streams));
    cluster.ready().await;
}

#[tokio::test]
async fn one_identity_cannot_take_every_connection() {
    let cluster = Cluster::builder().counting_from_one().tls().build();
    cluster.caches[0]
        .limits
        .lock()
        .push((Resource::Nofile, 256));
    cluster.nodes().for_each(Node::start);
    cluster.ready().await;
    let greedy = Http::new(
        &cluster.credentials(&Subject::node("greedy")),
        &cluster.caches[0].url,
    );
    let mut held = Vec::new();
    for _ in 0..256 {
        held.push(
            greedy
                .try_send("GET", "/api/v1/services?watch=true")
                .await
                .unwrap(),
        );
    }
    assert_eq!(held.last().unwrap().status(), 429);
    assert_unharmed(&cluster).await;
}

/// Far fewer than [`IDLE_CLIENTS`].
const FEW_DESCRIPTORS: u64 = 128;
const IDLE_CLIENTS: usize = 150;

/// Clients that connect again whenever they are dropped, and never ask for anything. There are
/// enough to take every connection that `node` serves, and every one that it refuses.
fn idle_clients(node: &Node, identities: &[Security]) -> JoinSet<()> {
    let clients = identities.iter().cycle().take(IDLE_CLIENTS);
    JoinSet::from_iter(clients.map(|security| {
        let (security, url) = (security.clone(), node.url.clone());
        async move {
            loop {
                if let Ok(io) = security.connect(&url).await
                    && let Ok((_sender, connection)) = http2::handshake::<_, _, Empty<Bytes>>(
                        TokioExecutor::new(),
                        TokioIo::new(io),
                    )
                    .await
                {
                    _ = connection.await;
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    }))
}

async fn until_full(node: &Node) {
    until("the connections to run out", async || {
        node.log().contains("refusing connections")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_rejoins_others_that_are_full_of_idle_clients() {
    for has_tls in [false, true] {
        let builder = Cluster::builder().stores(3).caches(0);
        let cluster = if has_tls { builder.tls() } else { builder }.build();
        for node in cluster.nodes() {
            node.limits.lock().push((Resource::Nofile, FEW_DESCRIPTORS));
            node.start();
        }
        cluster.ready().await;
        let identities = ["a", "b"].map(|name| match has_tls {
            true => cluster.credentials(&Subject::client(name, &[Role::Reader])),
            false => Security::default(),
        });
        let (absent, full) = cluster.stores.split_first().unwrap();
        absent.kill();
        let _clients = Vec::from_iter(full.iter().map(|node| idle_clients(node, &identities)));
        for node in full {
            until_full(node).await;
        }
        absent.start();
        absent.ready().await;
        absent.etcd().put("/back", "1").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_server_answers_probes_and_scrapes_with_its_usual_checks() {
    let cluster = Cluster::builder().tls().build();
    for node in cluster.nodes() {
        node.limits.lock().push((Resource::Nofile, FEW_DESCRIPTORS));
        node.start();
    }
    cluster.ready().await;
    let readers =
        ["a", "b"].map(|name| cluster.credentials(&Subject::client(name, &[Role::Reader])));
    let monitor = cluster.credentials(&Subject::client("monitor", &[]));
    for node in cluster.nodes() {
        let _clients = idle_clients(node, &readers);
        until_full(node).await;
        let monitor = Http::new(&monitor, &node.url);
        let probe = Http::new(&Security::default(), &node.url.replace("https:", "http:"));
        // On a starved machine, a request may take longer to arrive than a full server waits for it.
        let status = async |http: &Http, path| {
            eventually("an answer", async || http.try_get(path).await.ok())
                .await
                .status
        };
        assert_eq!(status(&probe, "/livez").await, 200);
        assert_eq!(status(&monitor, "/livez").await, 200);
        assert_eq!(status(&monitor, "/metrics").await, 200);
        assert_ne!(status(&probe, "/metrics").await, 200);
        // So that a balancer sends new clients elsewhere.
        until("it to be called unready", async || {
            status(&probe, "/readyz").await == 429
        })
        .await;
    }
}

/// The shipped balancer judges only a connection's later questions, and would not notice a freeze.
#[tokio::test(flavor = "multi_thread")]
async fn a_full_cache_keeps_the_connection_of_a_balancers_checks() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let cluster = Cluster::builder().tls().build();
    let cache = &cluster.caches[0];
    (cache.limits.lock()).push((Resource::Nofile, FEW_DESCRIPTORS));
    for node in cluster.nodes() {
        node.start();
    }
    cluster.ready().await;
    let readers =
        ["a", "b"].map(|name| cluster.credentials(&Subject::client(name, &[Role::Reader])));
    let _clients = idle_clients(cache, &readers);
    until_full(cache).await;
    let ask = async |socket: &mut tokio::net::TcpStream, request: &str| {
        let (request, mut answer) = (
            format!("{request} HTTP/1.1\r\nHost: cache\r\n\r\n"),
            [0; 1024],
        );
        socket.write_all(request.as_bytes()).await.ok()?;
        let length = socket.read(&mut answer).await.ok()?;
        let status = answer[..length].get(9..12)?;
        str::from_utf8(status).ok()?.parse::<u16>().ok()
    };
    // On a starved machine, the first may take longer to arrive than a full server waits for it.
    until(
        "answers on a connection that is over the limit",
        async || {
            let address = cache.url.replace("https://", "");
            let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
            ask(&mut socket, "HEAD /livez").await == Some(200)
                && ask(&mut socket, "HEAD /livez").await == Some(200)
                && ask(&mut socket, "GET /readyz").await == Some(429)
        },
    )
    .await;
}

#[tokio::test]
async fn connections_that_never_begin_their_handshake_leave_room_for_clients_with_certificates() {
    let cluster = Cluster::builder().caches(0).tls().build();
    let store = &cluster.stores[0];
    store.limits.lock().push((Resource::Nofile, 256));
    store.start();
    store.ready().await;
    let mut silent = JoinSet::new();
    let opened = tokio::time::Instant::now();
    for _ in 0..128 {
        let mut socket = Security::default().connect_tcp(&store.url).await.unwrap();
        silent.spawn(async move { socket.read_u8().await.is_err() });
    }
    // Of 128 places they may keep 96, until their 10 s for a handshake are over.
    for _ in 0..32 {
        assert!(silent.join_next().await.unwrap().unwrap());
    }
    assert!(opened.elapsed() < Duration::from_secs(10));
    store.etcd().put("/key", "").await;
}
