//! What a TLS port agrees on with its clients.

#[path = "../src/p521.rs"]
mod p521;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use rustix::time::{ClockId, clock_gettime};
use rustls::crypto::aws_lc_rs::{self, kx_group};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::{ClientConfig, ClientConnection, HandshakeKind, NamedGroup, RootCertStore};
use tidemark_net::pki::{Authority, Subject};
use tidemark_net::{PemFile, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::sync::CancellationToken;

/// Starts a server. Returns its address, and a client with these key exchanges and this protocol on offer.
fn start(groups: &[&'static dyn SupportedKxGroup], protocol: &str) -> (SocketAddr, TlsConnector) {
    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::open_or_create(directory.path()).unwrap();
    let files = authority
        .issue(&Subject::cache("cache", &["127.0.0.1".into()]))
        .unwrap();
    let listener = files.load().unwrap().bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr();
    let routes = Router::new().route("/livez", axum::routing::get(async || "ok"));
    tokio::spawn(serve(listener, routes, CancellationToken::new()));

    let mut roots = RootCertStore::empty();
    let ca = PemFile::read(&files.ca.unwrap()).unwrap();
    roots.add_parsable_certificates(ca.certificates().unwrap());
    let provider = CryptoProvider {
        kx_groups: groups.to_vec(),
        ..aws_lc_rs::default_provider()
    };
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![protocol.into()];
    (address, TlsConnector::from(Arc::new(config)))
}

async fn connect((address, connector): &(SocketAddr, TlsConnector)) -> TlsStream<TcpStream> {
    let socket = TcpStream::connect(address).await.unwrap();
    connector
        .connect("127.0.0.1".try_into().unwrap(), socket)
        .await
        .unwrap()
}

/// The shipped balancer closes all connections of a cache that leaves this unanswered for 2 s.
#[test]
fn a_balancers_kept_check_is_answered_while_the_threads_that_serve_are_busy() {
    use std::io::{BufRead, BufReader, Write};

    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(1).enable_all().build().unwrap();
    let (address, _) = runtime.block_on(async { start(&[kx_group::X25519], "h2") });
    let mut socket = std::net::TcpStream::connect(address).unwrap();
    (socket.set_read_timeout(Some(Duration::from_secs(30)))).unwrap();
    let mut lines = BufReader::new(socket.try_clone().unwrap()).lines();
    let mut ask = || {
        let question = b"HEAD /livez HTTP/1.1\r\nHost: cache\r\n\r\n";
        socket.write_all(question).unwrap();
        let head = lines.by_ref().map(|line| line.expect("no answer came"));
        Vec::from_iter(head.take_while(|line| !line.is_empty())).remove(0)
    };
    assert_eq!(ask(), "HTTP/1.1 200 OK");

    let (_release, released) = std::sync::mpsc::channel::<()>();
    let (tell, is_busy) = std::sync::mpsc::channel();
    runtime.spawn(async move {
        tell.send(()).unwrap();
        _ = released.recv();
    });
    is_busy.recv().unwrap();
    assert_eq!(ask(), "HTTP/1.1 200 OK");
}

#[test]
fn a_balancers_kept_check_is_not_answered_while_the_threads_that_serve_hang() {
    use std::io::{Read, Write};

    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(1).enable_all().build().unwrap();
    let (address, _) = runtime.block_on(async { start(&[kx_group::X25519], "h2") });
    let mut socket = std::net::TcpStream::connect(address).unwrap();
    let mut is_answered = |seconds| {
        (socket.set_read_timeout(Some(Duration::from_secs(seconds)))).unwrap();
        let question = b"HEAD /livez HTTP/1.1\r\nHost: cache\r\n\r\n";
        socket.write_all(question).unwrap();
        socket.read(&mut [0; 1024]).is_ok_and(|length| length > 0)
    };
    assert!(is_answered(30));

    let (_release, released) = std::sync::mpsc::channel::<()>();
    let (tell, is_busy) = std::sync::mpsc::channel();
    runtime.spawn(async move {
        tell.send(()).unwrap();
        _ = released.recv();
    });
    is_busy.recv().unwrap();
    assert!(is_answered(30));
    std::thread::sleep(Duration::from_secs(4));
    assert!(!is_answered(2));
}

#[tokio::test]
async fn every_usual_offer_of_key_exchanges_is_taken_in_one_round_trip() {
    use kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768};
    for (offer, expected) in [
        (
            &[X25519MLKEM768, X25519, SECP256R1, SECP384R1][..],
            NamedGroup::X25519MLKEM768,
        ),
        (&[X25519MLKEM768], NamedGroup::X25519MLKEM768),
        (&[X25519, SECP256R1, SECP384R1], NamedGroup::X25519),
        (&[SECP256R1, SECP384R1], NamedGroup::secp256r1),
        (&[SECP384R1], NamedGroup::secp384r1),
        (&[&p521::P521], NamedGroup::secp521r1),
    ] {
        let stream = connect(&start(offer, "h2")).await;
        let (_, session) = stream.get_ref();
        assert_eq!(
            session.negotiated_key_exchange_group().unwrap().name(),
            expected
        );
        assert_eq!(
            session.handshake_kind(),
            Some(HandshakeKind::Full),
            "{offer:?}"
        );
    }
}

#[tokio::test]
async fn once_http2_is_agreed_nothing_is_answered_in_http1() {
    for (protocol, is_answered) in [("http/1.1", true), ("h2", false)] {
        for text in [
            "these words are no preface\r\n\r\n",
            "GET / HTTP/1.1\r\nhost: a\r\n\r\n",
        ] {
            let mut stream = connect(&start(&[kx_group::X25519], protocol)).await;
            stream.write_all(text.as_bytes()).await.unwrap();
            let mut start = [0; 7];
            _ = stream.read_exact(&mut start).await;
            assert_eq!(&start == b"HTTP/1.", is_answered, "{protocol}: {text}");
        }
    }
}

/// It compares processor times, which a busy machine stretches alike. A server's half of a handshake
/// costs about as much as its client's, and this curve makes all else small beside that.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_flood_of_hellos_costs_the_serving_thread_little() {
    let own_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (server, before) = (start(&[&p521::P521], "h2"), own_time());
    for _ in 0..200 {
        connect(&server).await;
    }
    let serving = tokio::spawn(async move { own_time() }).await.unwrap();
    let dialling = own_time() - before;
    assert!(serving < dialling / 2, "{serving:?} beside {dialling:?}");
}

/// Otherwise the port could not tell that it is behind.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn hellos_that_come_faster_than_they_are_answered_count_as_waiting() {
    let server = start(&[&p521::P521], "h2");
    let dialling = async {
        for _ in 0..50 {
            // Sent together, since making a hello takes about as long as answering it.
            let mut hellos = Vec::new();
            for _ in 0..20 {
                let (config, name) = (server.1.config().clone(), "127.0.0.1".try_into().unwrap());
                let (mut client, mut hello) =
                    (ClientConnection::new(config, name).unwrap(), vec![]);
                client.write_tls(&mut hello).unwrap();
                hellos.push((TcpStream::connect(server.0).await.unwrap(), hello));
            }
            for (socket, hello) in &mut hellos {
                socket.write_all(hello).await.unwrap();
            }
            for (socket, _) in &mut hellos {
                socket.read_u8().await.unwrap();
            }
        }
    };
    let watching = async {
        while tidemark_net::monitoring::waiting_dials() == 0 {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = watching => {}
        () = dialling => panic!("no dial was ever counted as waiting"),
    }
}
