//! One port on real sockets: both protocols, certificates, limits and the drain.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream;
use http_body_util::BodyExt;
use tidemark_net::pki::{Authority, Subject};
use tidemark_net::{Io, Peer, Role, Security, SecurityArgs, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;
use tower::ServiceExt;

struct Server {
    url: String,
    shutdown: CancellationToken,
    serving: JoinHandle<anyhow::Result<()>>,
}

fn endless() -> Body {
    Body::from_stream(stream::repeat(Ok::<_, Infallible>(Bytes::from(
        vec![b'x'; 1 << 16],
    ))))
}

fn start(security: &Security) -> Server {
    let who = async |Extension(peer): Extension<Peer>| {
        format!(
            "{} secrets={}",
            peer.caller.name(),
            peer.caller.may_read_secrets()
        )
    };
    let abort = async |Extension(peer): Extension<Peer>| {
        peer.connection.abort();
        endless()
    };
    let until_closing = async |Extension(peer): Extension<Peer>| {
        Body::from_stream(stream::once(async move {
            peer.connection.closing().await;
            Ok::<_, Infallible>("goodbye")
        }))
    };
    let routes = Router::new()
        .route("/who", get(who))
        .route("/abort", get(abort))
        .route("/endless", get(async || endless()))
        .route("/until-closing", get(until_closing));
    let listener = security.bind("127.0.0.1:0").unwrap();
    let url = format!("{}://{}", security.scheme(), listener.local_addr());
    let shutdown = CancellationToken::new();
    Server {
        url,
        serving: tokio::spawn(serve(listener, routes, shutdown.clone())),
        shutdown,
    }
}

impl Server {
    async fn send(&self, client: &Security, text: &str) -> anyhow::Result<Box<dyn Io>> {
        let mut io = client.connect(&self.url).await?;
        io.write_all(text.as_bytes()).await?;
        Ok(io)
    }

    /// All that the server says until it closes the connection.
    async fn exchange(&self, client: &Security, text: &str) -> anyhow::Result<String> {
        let mut answer = Vec::new();
        self.send(client, text)
            .await?
            .read_to_end(&mut answer)
            .await?;
        Ok(String::from_utf8_lossy(&answer).into_owned())
    }

    async fn who(&self, client: &Security) -> anyhow::Result<String> {
        let answer = self
            .exchange(client, "GET /who HTTP/1.1\r\nconnection: close\r\n\r\n")
            .await?;
        let body = answer
            .strip_prefix("HTTP/1.1 200")
            .and_then(|rest| rest.split_once("\r\n\r\n"));
        Ok(body
            .ok_or_else(|| anyhow::anyhow!("refused: {answer:?}"))?
            .1
            .to_owned())
    }
}

async fn http2(channel: Channel, path: &str) -> tonic::body::Body {
    let request = http::Request::get(path)
        .body(tonic::body::Body::empty())
        .unwrap();
    channel.oneshot(request).await.unwrap().into_body()
}

fn localhost() -> Subject {
    Subject::store("server", &["127.0.0.1".to_owned()])
}

fn credentials(authority: &Authority, subject: Subject) -> Security {
    authority.issue(&subject).unwrap().load().unwrap()
}

#[tokio::test]
async fn both_protocols_carry_the_identity_in_the_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::open_or_create(directory.path()).unwrap();
    let server = start(&credentials(&authority, localhost()));
    let client = credentials(
        &authority,
        Subject::client("vault", &[Role::Reader, Role::Secrets]),
    );
    assert_eq!(server.who(&client).await.unwrap(), "vault secrets=true");
    let client = credentials(&authority, Subject::node("n1"));
    let body = http2(client.dialer().channel(&server.url).unwrap(), "/who").await;
    assert_eq!(
        body.collect().await.unwrap().to_bytes(),
        "system:node:n1 secrets=false"
    );
}

#[tokio::test]
async fn strangers_expired_certificates_and_posing_clients_fail_the_handshake() {
    let directory = tempfile::tempdir().unwrap();
    let ours = Authority::open_or_create(&directory.path().join("ours")).unwrap();
    let theirs = Authority::open_or_create(&directory.path().join("theirs")).unwrap();
    let server = start(&credentials(&ours, localhost()));
    let admin = || Subject::client("admin", &[Role::Admin]);

    let ca = Some(directory.path().join("ours/ca.crt"));
    let stranger = SecurityArgs {
        ca,
        ..theirs.issue(&admin()).unwrap()
    }
    .load()
    .unwrap();
    assert!(server.who(&stranger).await.is_err());

    let expired = credentials(
        &ours,
        Subject {
            valid_days: 0,
            ..admin()
        },
    );
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(server.who(&expired).await.is_err());

    let client = credentials(&ours, admin());
    assert!(server.who(&client).await.is_ok());
    assert!(start(&client).who(&client).await.is_err());

    let plain = Server {
        url: server.url.replace("https", "http"),
        ..server
    };
    assert!(plain.who(&Security::default()).await.is_err());
}

#[test]
fn only_loopback_is_open_without_tls_or_the_flag() {
    let error = Security::default().bind("0.0.0.0:0").err().unwrap();
    assert!(error.to_string().contains("--insecure"), "{error}");
    let insecure = SecurityArgs {
        insecure: true,
        ..Default::default()
    };
    insecure.load().unwrap().bind("0.0.0.0:0").unwrap();
    let partial = SecurityArgs {
        ca: Some("ca.crt".into()),
        ..Default::default()
    };
    assert!(partial.load().is_err());
}

#[tokio::test]
async fn half_sent_requests_are_ended() {
    let server = start(&Security::default());
    let plain = Security::default();
    let halves = ["GET /who HTTP/1.1\r\nhost", "", "PRI * HTTP/2.0\r\n"];
    let answers = join_all(halves.map(|half| server.exchange(&plain, half))).await;
    let answers: Vec<_> = answers.into_iter().map(Result::unwrap).collect();
    assert!(answers[0].starts_with("HTTP/1.1 408"), "{answers:?}");
    assert_eq!(answers[1..], ["", ""]);
}

#[tokio::test]
async fn an_aborted_connection_is_reset() {
    let server = start(&Security::default());
    let error = server
        .exchange(&Security::default(), "GET /abort HTTP/1.1\r\n\r\n")
        .await
        .unwrap_err();
    assert_eq!(
        error.downcast::<std::io::Error>().unwrap().kind(),
        std::io::ErrorKind::ConnectionReset
    );
}

#[tokio::test]
async fn a_reader_that_pauses_for_longer_than_a_dead_peer_gets_is_kept() {
    let server = start(&Security::default());
    let mut reader = server
        .send(&Security::default(), "GET /endless HTTP/1.1\r\n\r\n")
        .await
        .unwrap();
    tokio::time::sleep(Duration::from_secs(17)).await;
    reader.read_exact(&mut vec![0; 64 << 20]).await.unwrap();
}

#[tokio::test]
async fn a_shutdown_lets_streams_finish_cuts_off_the_rest_and_frees_the_port() {
    let server = start(&Security::default());
    let channel = Security::default().dialer().channel(&server.url).unwrap();
    let streams = join_all((0..2000).map(|_| http2(channel.clone(), "/until-closing"))).await;
    let stalled = http2(
        Security::default().dialer().channel(&server.url).unwrap(),
        "/endless",
    )
    .await;

    server.shutdown.cancel();
    for stream in streams {
        assert_eq!(stream.collect().await.unwrap().to_bytes(), "goodbye");
    }
    server.serving.await.unwrap().unwrap();
    assert!(stalled.collect().await.is_err());
    Security::default()
        .bind(server.url.trim_start_matches("http://"))
        .unwrap();
}

#[test]
fn two_servers_cannot_share_a_port() {
    let first = Security::default().bind("127.0.0.1:0").unwrap();
    assert!(Security::default().bind(first.local_addr()).is_err());
}

#[tokio::test]
async fn a_service_learns_the_client_in_a_proxy_header_only_from_a_trusted_balancer() {
    for (is_trusted, expected) in [(false, "[127.0.0.1]"), (true, "[192.0.2.1, 127.0.0.1]")] {
        let mut listener = Security::default().bind("127.0.0.1:0").unwrap();
        listener.balancers = tidemark_net::Network::everywhere();
        listener.trusts_balancers = is_trusted;
        let address = listener.local_addr();
        let route =
            async |Extension(peer): Extension<Peer>| format!("{:?}", Vec::from_iter(peer.route()));
        let routes = Router::new().route("/", get(route));
        tokio::spawn(serve(listener, routes, CancellationToken::new()));
        let mut client = tokio::net::TcpStream::connect(address).await.unwrap();
        let request = "PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\nGET / HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n";
        client.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        client.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains(expected), "{answer}");
    }
}
