//! What a service manager does to a server: passing it sockets, and sending it signals.

use std::net::{TcpListener, UdpSocket};
use std::os::fd::AsFd;
use std::os::unix::net::UnixListener;
use std::process::Command;

use tidemark_net::Security;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};

use crate::harness::*;

/// `tidemark` with `socket` as descriptor 3, announced the way that systemd does it.
fn activated(socket: &impl AsFd, arguments: &[&str]) -> Command {
    let mut command = Command::new("sh");
    command
        .args([
            "-c",
            r#"LISTEN_FDS=1 LISTEN_PID=$$ exec "$@" 3<&0 </dev/null"#,
        ])
        .args(["sh", env!("CARGO_BIN_EXE_tidemark")])
        .args(arguments);
    command.stdin(socket.as_fd().try_clone_to_owned().unwrap());
    command
}

async fn is_live(mut client: impl tidemark_net::Io) -> bool {
    let (request, mut answer) = ("GET /livez HTTP/1.0\r\n\r\n", String::new());
    client.write_all(request.as_bytes()).await.unwrap();
    _ = patiently("the answer", client.read_to_string(&mut answer)).await;
    answer.contains(" 200 ")
}

#[tokio::test]
async fn a_unit_may_give_the_port_another_address_or_a_path() {
    let directory = tempfile::tempdir().unwrap();
    let (path, log) = (
        directory.path().join("socket"),
        directory.path().join("log"),
    );
    let cache = |socket: &dyn AsFd, port: u16| {
        let listen = format!("--listen=127.0.0.1:{port}");
        let arguments = ["cache", "--upstream=127.0.0.1:1", &listen];
        Process::spawn(&mut activated(&socket, &arguments), &log)
    };
    let elsewhere = TcpListener::bind("127.0.0.2:0").unwrap();
    let address = elsewhere.local_addr().unwrap();
    let _first = cache(&elsewhere, address.port());
    assert!(is_live(TcpStream::connect(address).await.unwrap()).await);
    let _second = cache(&UnixListener::bind(&path).unwrap(), 0);
    assert!(is_live(UnixStream::connect(&path).await.unwrap()).await);
}

#[tokio::test]
async fn a_unit_that_passes_no_listening_stream_is_refused_by_its_setting() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let connected = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let datagrams = UdpSocket::bind("127.0.0.1:0").unwrap();
    for socket in [connected.as_fd(), datagrams.as_fd()] {
        let command = activated(
            &socket,
            &["cache", "--upstream=127.0.0.1:1", "--listen=127.0.0.1:0"],
        );
        let error = Output::of(command).await.failure();
        assert!(error.contains("Accept=no"), "{error}");
    }
}

#[tokio::test]
async fn a_request_sent_while_no_cache_runs_is_answered_by_the_next() {
    let cluster = Cluster::start(1, 0).await;
    let store = &cluster.stores[0];
    let socket = TcpListener::bind((store.ip, 0)).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let log = tempfile::NamedTempFile::new().unwrap();
    for name in ["first", "second"] {
        store
            .etcd()
            .put(&pod_key(name), pod(name, "n").to_string())
            .await;
        let mut client = TcpStream::connect(&address).await.unwrap();
        let request = "GET /api/v1/pods HTTP/1.1\r\nhost: cache\r\nconnection: close\r\n\r\n";
        client.write_all(request.as_bytes()).await.unwrap();

        let arguments = ["cache", "--upstream", &store.url, "--listen", &address];
        let _cache = Process::spawn(&mut activated(&socket, &arguments), log.path());
        let mut answer = String::new();
        patiently("the answer", client.read_to_string(&mut answer))
            .await
            .unwrap();
        assert!(
            answer.starts_with("HTTP/1.1 200") && answer.contains(name),
            "{answer}"
        );
    }
}

#[tokio::test]
async fn a_store_serves_on_an_inherited_socket() {
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let directory = tempfile::tempdir().unwrap();
    let data = format!("--data-dir={}", directory.path().join("data").display());
    let mut command = activated(&socket, &["store", &data, "--listen", &address]);
    let _store = Process::spawn(&mut command, &directory.path().join("log"));
    crate::harness::tidemark(["found", "--endpoints", &address])
        .await
        .success();
    let http = Http::new(&Security::default(), &format!("http://{address}"));
    until("readiness", async || {
        http.get("/readyz").await.status == 200
    })
    .await;
}

#[tokio::test]
async fn an_inherited_socket_that_nothing_would_serve_is_refused_by_address() {
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let directory = tempfile::tempdir().unwrap();
    let data = format!("--data-dir={}", directory.path().display());
    let command = activated(&socket, &["store", &data, "--listen=127.0.0.1:0"]);
    let error = Output::of(command).await.failure();
    let address = socket.local_addr().unwrap();
    assert!(
        error.contains(&format!("socket {address} matches no")),
        "{error}"
    );
}

#[tokio::test]
async fn an_inherited_socket_beyond_loopback_needs_tls() {
    let socket = TcpListener::bind("0.0.0.0:0").unwrap();
    let listen = format!("--listen=127.0.0.1:{}", socket.local_addr().unwrap().port());
    let directory = tempfile::tempdir().unwrap();
    let data = format!("--data-dir={}", directory.path().display());
    let error = Output::of(activated(&socket, &["store", &data, &listen]))
        .await
        .failure();
    assert!(error.contains("without TLS"), "{error}");
}

#[tokio::test]
async fn a_hangup_ends_no_server() {
    let cluster = Cluster::start(1, 1).await;
    for node in cluster.nodes() {
        node.signal(rustix::process::Signal::HUP);
        until("the signal to be logged", async || {
            assert!(node.is_running(), "{} died of SIGHUP", node.name);
            node.log().contains("SIGHUP")
        })
        .await;
        node.ready().await;
    }
}
