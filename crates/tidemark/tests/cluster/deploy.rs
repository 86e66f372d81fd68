//! The files under `deploy/` fit the binary.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

use crate::harness::*;

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

#[tokio::test]
async fn every_metric_in_the_alert_rules_is_exported() {
    let cluster = Cluster::builder().tls().start().await;
    // A family appears with its first sample.
    cluster.caches[0]
        .http()
        .get("/api/v1/no-such-collection")
        .await;
    let mut exported = String::new();
    for node in cluster.nodes() {
        exported += &node.http().get("/metrics").await.text();
    }
    let rules = std::fs::read_to_string(format!("{DEPLOY}/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    // compat/suite checks a gateway's, which need a kube-apiserver.
    let is_own =
        |word: &&str| word.starts_with("tidemark_") && !word.starts_with("tidemark_gateway_");
    let names: Vec<_> = words.filter(is_own).collect();
    assert!(names.len() > 10);
    for name in names {
        assert!(
            exported
                .lines()
                .any(|line| line.split([' ', '{']).next() == Some(name)),
            "{name} is not exported"
        );
    }
}

#[tokio::test]
async fn the_example_settings_are_complete_for_both_servers() {
    for server in ["store", "cache"] {
        // The certificates are the first thing to be opened once every setting is accepted.
        let error = tidemark([
            server,
            "--config",
            &format!("{DEPLOY}/tidemark.toml"),
            "--ca=/no/such/ca.crt",
        ])
        .await
        .failure();
        assert!(error.contains("cannot read /no/such/ca.crt"), "{error}");
    }
}

#[tokio::test]
async fn the_unit_does_not_restart_a_removed_member() {
    let cluster = Cluster::start(3, 0).await;
    let leaving = cluster.stores_except(cluster.leader().await)[0];
    let leader = &cluster.leader().await.url;
    tidemark(["member", "remove", &leaving.name, "--endpoints", leader])
        .await
        .success();
    let code = leaving.exited().await.code().unwrap();
    assert_ne!(code, 1, "other failures must still be restarted");
    let unit = std::fs::read_to_string(format!("{DEPLOY}/tidemark-store.service")).unwrap();
    assert!(unit.contains(&format!("\nRestartPreventExitStatus={code}\n")));
}

#[tokio::test]
async fn in_front_of_kube_apiserver_no_port_goes_round_rbac() {
    let run = async |further: &[&str]| {
        let own = [
            "cache",
            &format!("--config={DEPLOY}/tidemark.toml"),
            "--ca=/no/such/ca.crt",
            "--kubeconfig=/no/such/kubeconfig",
            "--proxy-client-cert=/no/such.crt",
            "--proxy-client-key=/no/such.key",
        ];
        tidemark([&own, further].concat()).await.failure()
    };
    let error = run(&["--etcd-listen=127.0.0.1:0"]).await;
    assert!(
        error.contains("--etcd-listen") && error.contains("RBAC"),
        "{error}"
    );
    let error = run(&[]).await;
    assert!(error.contains("cannot read /no/such/ca.crt"), "{error}");
}

/// Runs the file that we ship before the cluster's one cache. Returns its address, and a client of it.
async fn start_balancer(cluster: &Cluster) -> (Process, String, Http) {
    let (scheme, cache) = cluster.caches[0].url.split_once("://").unwrap();
    // The cache's certificate names this host.
    let listen = format!("{}:7690", cluster.caches[0].ip);
    let config = Command::new(format!("{DEPLOY}/../scripts/haproxy-config"))
        .arg(&listen)
        .args([cache; 3])
        .output();
    let file = cluster.path().join("haproxy.cfg");
    let socket = cluster.path().join("haproxy.sock");
    let global = format!("global\n  stats socket {} level admin\n", socket.display());
    std::fs::write(
        &file,
        [global.into_bytes(), config.unwrap().stdout].concat(),
    )
    .unwrap();
    let mut haproxy = Command::new("setpriv");
    // Debian installs it there, and only root has that on its PATH.
    haproxy.env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin");
    haproxy.args(["--pdeathsig", "KILL", "haproxy", "-db", "-n", "100", "-f"]);
    let haproxy = Process::spawn(haproxy.arg(file), &cluster.path().join("haproxy.log"));
    let security = cluster.administrator.load().unwrap();
    let client = Http::new(&security, &format!("{scheme}://{listen}"));
    until("the balancer", async || {
        client.try_get("/livez").await.is_ok()
    })
    .await;
    (haproxy, listen, client)
}

#[tokio::test]
async fn the_balancer_holds_a_dial_that_comes_before_it_has_noticed_an_outage() {
    let cluster = Cluster::start(1, 1).await;
    let (_haproxy, _, client) = start_balancer(&cluster).await;
    let cache = &cluster.caches[0];
    cache.kill();
    let mut dial = std::pin::pin!(client.try_get("/livez"));
    let early = tokio::time::timeout(Duration::from_secs(1), &mut dial).await;
    assert!(early.is_err(), "the connection was closed");
    cache.start();
    assert_eq!(dial.await.unwrap().status, 200);
}

/// A balancer can send a refused dial elsewhere, but not one that is accepted and then reset.
#[tokio::test]
async fn a_killed_cache_refuses_dials_before_its_clients_learn_of_its_death() {
    use std::io::{ErrorKind, Read, Write};
    use std::net::TcpStream;

    let cluster = Cluster::start(1, 1).await;
    let address = cluster.caches[0].url.replace("http://", "");
    let connect = |_| {
        let mut client = TcpStream::connect(&address).unwrap();
        let request = b"GET /livez HTTP/1.1\r\nHost: cache\r\n\r\n";
        client.write_all(request).unwrap();
        client.read_exact(&mut [0]).unwrap();
        client
    };
    let mut clients = Vec::from_iter((0..600).map(connect));
    let mut middle = clients.swap_remove(300);
    let redial = std::thread::spawn(move || {
        _ = middle.read_to_end(&mut Vec::new());
        TcpStream::connect(address).err().map(|error| error.kind())
    });
    cluster.caches[0].kill();
    assert_eq!(redial.join().unwrap(), Some(ErrorKind::ConnectionRefused));
}

/// The kernel's default would leave a watcher of a lost cache without events for two hours.
#[tokio::test]
async fn the_balancer_probes_both_sides_of_a_quiet_connection_within_seconds() {
    let cluster = Cluster::start(1, 1).await;
    let (_haproxy, listen, client) = start_balancer(&cluster).await;
    let _watch = client.watch("/api/v1/pods?watch=1").await;
    let cache = cluster.caches[0].url.replace("http://", "");
    for side in [["src", &listen], ["dst", &cache]] {
        until("a keepalive that is due in seconds", async || {
            let mut ss = Command::new("ss");
            let sockets = ss
                .args(["-Htnop", "state", "established"])
                .args(side)
                .output();
            let sockets = String::from_utf8(sockets.unwrap().stdout).unwrap();
            (sockets.lines().filter(|it| it.contains("haproxy")))
                .any(|it| it.contains("timer:(keepalive,") && !it.contains("min"))
        })
        .await;
    }
}

/// With TLS, a cache keeps the balancer's plain connection only for its question of life.
#[tokio::test(flavor = "multi_thread")]
async fn the_balancer_closes_the_connections_of_a_frozen_cache_and_takes_it_back() {
    let cluster = Cluster::builder().tls().start().await;
    let (_haproxy, _, client) = start_balancer(&cluster).await;
    let mut watch = client.watch("/api/v1/pods?watch=1").await;
    cluster.caches[0].pause();
    assert!(!matches!(watch.try_next().await, Ok(Some(_))));
    let log = std::fs::read_to_string(cluster.path().join("haproxy.log")).unwrap();
    assert!(log.contains("does not answer"), "{log}");
    cluster.caches[0].resume();
    until("the cache's return", async || {
        client.try_get("/api/v1/pods").await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn the_balancer_takes_a_weight_between_none_and_all() {
    let cluster = Cluster::start(1, 1).await;
    let _balancer = start_balancer(&cluster).await;
    let mut socket = UnixStream::connect(cluster.path().join("haproxy.sock")).unwrap();
    // It judges this as it does a cache's own report, but says so when it refuses.
    socket
        .write_all(b"set weight caches/cache-1 50%\n")
        .unwrap();
    assert_eq!(std::io::read_to_string(socket).unwrap().trim(), "");
}
