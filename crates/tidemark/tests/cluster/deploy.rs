//! The files under `deploy/` fit the binary.

mod reloads;

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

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
    // The example's file of limits is refused after that port, which the example therefore leaves closed.
    let error = run(&[]).await;
    assert!(error.contains("--limits cannot be used"), "{error}");
}

#[test]
fn a_flag_that_does_not_fit_the_mode_is_a_usage_error_and_a_pod_needs_no_kubeconfig() {
    let (alone, in_front) = ("--upstream=a:1", "--upstream=a:1 --kubeconfig=a");
    for (mode, flag, is_refused) in [
        (in_front, "--edge", true),
        (in_front, "--etcd-listen=a:1", true),
        (in_front, "--limits=a", true),
        (in_front, "--denied=a", true),
        (alone, "--apiservers=a:1", true),
        (alone, "--shutdown-delay-duration=3s", true),
        ("", "--apiservers=a:1", false),
        ("", "--shutdown-delay-duration=3s", false),
    ] {
        // The certificates are the first thing to be opened once every setting is accepted.
        let line = format!("cache --listen=a:1 --ca=/no/such --cert=a --key=a {mode} {flag}");
        let mut cache = Command::new(env!("CARGO_BIN_EXE_tidemark"));
        cache.env("KUBERNETES_SERVICE_HOST", "127.0.0.1");
        let output = cache.args(line.split_whitespace()).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        let (code, named) = match is_refused {
            true => (2, flag.split('=').next().unwrap()),
            false => (1, "/no/such"),
        };
        assert_eq!(output.status.code(), Some(code), "{line}: {error}");
        assert!(error.contains(named), "{line}: {error}");
    }
}

/// Tests and benchmarks use the script, which also takes an inherited socket. Users get the command's file.
#[tokio::test]
async fn the_script_and_the_command_print_the_same_rules_for_the_balancer() {
    let (listen, caches) = ("127.0.0.1:7000", ["127.0.0.2:7001", "127.0.0.3:7002"]);
    let mut script = Command::new(format!("{DEPLOY}/../scripts/haproxy-config"));
    let of_script = script
        .env_remove("THREADS")
        .env_remove("SHARING")
        .arg(listen)
        .args(caches)
        .output()
        .unwrap();
    let list = caches.join(",");
    let command = ["balancer", "config", "--listen", listen, "--caches", &list];
    let of_command = tidemark(command).await.success();
    // Each names its internal sockets, and the place of the Lua file, in its own way.
    let is_internal = |word: &str| word.starts_with("127.") && !word.starts_with("127.0.");
    let rules = |text: &str| {
        let is_shared = |word: &&str| !is_internal(word) && !word.contains("haproxy.lua");
        let rule = |line: &str| Vec::from_iter(line.split(' ').filter(is_shared)).join(" ");
        Vec::from_iter(text.lines().map(rule))
    };
    let of_script = String::from_utf8(of_script.stdout).unwrap();
    assert!(of_script.contains(caches[1]), "{of_script}");
    assert_eq!(rules(&of_script), rules(&of_command));
}

/// Runs the file `haproxy.cfg` of the cluster's directory.
fn spawn_haproxy(cluster: &Cluster, flags: &[&str]) -> Process {
    let mut haproxy = Command::new("setpriv");
    // Debian installs it there, and only root has that on its PATH.
    haproxy.env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin");
    haproxy.args(["--pdeathsig", "KILL", "haproxy", "-db", "-n", "100", "-f"]);
    haproxy.arg(cluster.path().join("haproxy.cfg")).args(flags);
    Process::spawn(&mut haproxy, &cluster.path().join("haproxy.log"))
}

/// Runs the file that we ship before the cluster's one cache. Returns its address, and a client of it.
async fn start_balancer(cluster: &Cluster) -> (Process, String, Http) {
    let (_, cache) = cluster.caches[0].url.split_once("://").unwrap();
    start_balancer_before(cluster, [cache; 3]).await
}

/// The same, for addresses that all lead to that cache.
async fn start_balancer_before(cluster: &Cluster, caches: [&str; 3]) -> (Process, String, Http) {
    let (scheme, _) = cluster.caches[0].url.split_once("://").unwrap();
    // The cache's certificate names this host.
    let listen = format!("{}:7690", cluster.caches[0].ip);
    let config = Command::new(format!("{DEPLOY}/../scripts/haproxy-config"))
        .arg(&listen)
        .args(caches)
        .output();
    let file = cluster.path().join("haproxy.cfg");
    let socket = cluster.path().join("haproxy.sock");
    let global = format!("global\n  stats socket {} level admin\n", socket.display());
    std::fs::write(
        &file,
        [global.into_bytes(), config.unwrap().stdout].concat(),
    )
    .unwrap();
    let haproxy = spawn_haproxy(cluster, &[]);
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

/// Passes connections on to `cache`, and counts the answers on those that ask for its life. With `stalls`, the
/// first of those gets only one answer, as when a link keeps losing one of its packets.
async fn relay_to(cache: &str, stalls: bool) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (answers, may_stall) = (
        Arc::<AtomicUsize>::default(),
        Arc::new(AtomicBool::new(stalls)),
    );
    let (cache, counted) = (cache.to_owned(), answers.clone());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (cache, counted, may_stall) = (cache.clone(), counted.clone(), may_stall.clone());
            tokio::spawn(async move {
                let (mut server, mut bytes) = (TcpStream::connect(cache).await?, [0; 1024]);
                client.peek(&mut bytes).await?;
                while bytes.starts_with(b"HEAD /livez") {
                    let length = client.read(&mut bytes).await?;
                    server.write_all(&bytes[..length]).await?;
                    let length = server.read(&mut bytes).await?;
                    client.write_all(&bytes[..length]).await?;
                    counted.fetch_add(1, Relaxed);
                    if may_stall.swap(false, Relaxed) {
                        std::future::pending::<()>().await;
                    }
                    client.peek(&mut bytes).await?;
                }
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    (address, answers)
}

#[tokio::test]
async fn the_balancer_keeps_a_cache_although_one_connection_to_it_stalls() {
    let cluster = Cluster::start(1, 1).await;
    let (_, cache) = cluster.caches[0].url.split_once("://").unwrap();
    let ((lossy, _), (sound, answers)) =
        (relay_to(cache, true).await, relay_to(cache, false).await);
    let _balancer = start_balancer_before(&cluster, [&lossy, &sound, &sound]).await;
    // That takes over 4 s, even while the balancer asks more often at first.
    until("many answers", async || answers.load(Relaxed) > 80).await;
    let log = std::fs::read_to_string(cluster.path().join("haproxy.log")).unwrap();
    assert!(!log.contains("does not answer"), "{log}");
}

/// Waits until the balancer allows each cache, under both its names, fewer connections than its file does.
async fn until_paced(cluster: &Cluster) {
    until("limits below the file's", async || {
        let mut socket = UnixStream::connect(cluster.path().join("haproxy.sock")).unwrap();
        socket.write_all(b"show stat\n").unwrap();
        let table = std::io::read_to_string(socket).unwrap();
        let limit_of = |row: &str| row.split(',').nth(6)?.parse::<u32>().ok();
        let rows = (table.lines()).filter(|it| it.starts_with("caches,") && it.contains("cache-"));
        let limits = Vec::from_iter(rows.filter_map(limit_of));
        limits.len() == 6 && limits.iter().all(|it| *it < 14_000)
    })
    .await;
}

#[tokio::test]
async fn the_balancer_allows_a_cache_only_as_many_dials_as_it_asks_for() {
    let cluster = Cluster::builder().tls().start().await;
    let (_haproxy, _, client) = start_balancer(&cluster).await;
    until_paced(&cluster).await;
    assert_eq!(client.try_get("/api/v1/pods").await.unwrap().status, 200);
}

/// Passes all checks. Unless it `is_stuck`, it asks for more dials, and answers each `hello` with one byte.
async fn stand_in_for_cache(is_stuck: bool) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let more = if is_stuck { 0 } else { 100 };
    let answer =
        format!("HTTP/1.1 200 100%\r\ntidemark-more-dials: {more}\r\ncontent-length: 0\r\n\r\n");
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let answer = answer.clone();
            tokio::spawn(async move {
                let mut bytes = [0; 1024];
                while let Ok(length @ 1..) = client.read(&mut bytes).await {
                    let request = String::from_utf8_lossy(&bytes[..length]);
                    if request.contains(" HTTP/1.") {
                        _ = client.write_all(answer.as_bytes()).await;
                    } else if request.ends_with("hello") && !is_stuck {
                        _ = client.write_all(b"!").await;
                    }
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn the_balancer_moves_waiting_dials_from_a_cache_that_takes_none_to_the_others() {
    let cluster = Cluster::start(1, 1).await;
    let caches = futures::future::join_all([true, false, false].map(stand_in_for_cache)).await;
    let (_haproxy, listen, _) =
        start_balancer_before(&cluster, [0, 1, 2].map(|it| &*caches[it])).await;
    until_paced(&cluster).await;
    let dial = async |number: u8| {
        let socket = TcpSocket::new_v4()?;
        socket.bind(([127, 254, 0, number], 0).into())?;
        let mut stream = socket.connect(listen.parse().unwrap()).await?;
        stream.write_all(b"hello").await?;
        stream.read_u8().await
    };
    // A third of them draw the stuck cache, which keeps the few that it was given at once.
    let dials = FuturesUnordered::from_iter((1..=90).map(dial));
    let answered = dials
        .filter(|it| std::future::ready(it.is_ok()))
        .take(80)
        .count();
    assert_eq!(patiently("the answers", answered).await, 80);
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
