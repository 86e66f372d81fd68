//! `tidemark up`, held to what scripts rely on.

use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tidemark_net::{Security, SecurityArgs};

use crate::harness::*;

/// A hundred ports that no other test will use, claimed by holding the last of them.
/// They lie below the ephemeral range, which on some hosts starts at 16,384.
pub struct Ports(TcpListener);

impl Ports {
    pub fn claim() -> Self {
        wait_for_cores();
        // Probing by binding would race with other tests' forks, which hold every socket until exec.
        let is_free = |port: u16| TcpStream::connect(("127.0.0.1", port)).is_err();
        let claim = |base: u16| {
            TcpListener::bind(("127.0.0.1", base + 99))
                .ok()
                .filter(|_| (base..base + 99).all(is_free))
        };
        Self(
            (81..160)
                .find_map(|hundreds| claim(hundreds * 100))
                .expect("a hundred free ports"),
        )
    }

    pub fn base(&self) -> u16 {
        self.0.local_addr().unwrap().port() - 99
    }
}

struct Up {
    process: Process,
    manifest: Value,
    ports: Ports,
    directory: TempDir,
}

impl Up {
    async fn start(flags: &[&str]) -> Self {
        let (ports, directory) = (Ports::claim(), tempfile::tempdir().unwrap());
        let mut command = Process::command([
            "up",
            "--data-dir",
            "my data",
            "--base-port",
            &ports.base().to_string(),
        ]);
        let output = directory.path().join("up.out");
        let mut process = Process::spawn(command.args(flags).current_dir(&directory), &output);
        let manifest = eventually("cluster.json", async || {
            assert_eq!(
                process.exit_status(),
                None,
                "{}",
                std::fs::read_to_string(&output).unwrap()
            );
            std::fs::read(directory.path().join("my data/cluster.json")).ok()
        });
        let manifest = serde_json::from_slice(&manifest.await).unwrap();
        Self {
            process,
            manifest,
            ports,
            directory,
        }
    }

    fn data_dir(&self) -> PathBuf {
        self.directory.path().join("my data")
    }

    fn text(&self, pointer: &str) -> &str {
        self.manifest
            .pointer(pointer)
            .and_then(Value::as_str)
            .unwrap_or_else(|| panic!("no {pointer}"))
    }

    fn nodes(&self) -> impl Iterator<Item = &Value> {
        ["stores", "caches"]
            .into_iter()
            .flat_map(|tier| self.manifest[tier].as_array().unwrap())
    }
}

fn is_alive(node: &Value) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", node["pid"]));
    stat.is_ok_and(|stat| !stat.contains(") Z "))
}

fn signal(node: &Value, signal: Signal) {
    kill_process(
        Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(),
        signal,
    )
    .unwrap();
}

#[tokio::test]
async fn it_starts_an_empty_cluster_and_stops_every_node_on_a_signal() {
    let mut up = Up::start(&["--first-revision", "1"]).await;
    let plain = Security::default();
    assert_eq!(up.nodes().count(), 5);
    assert_eq!(
        up.text("/stores/0/endpoint"),
        format!("http://127.0.0.1:{}", up.ports.base())
    );
    assert_eq!(
        up.text("/caches/1/etcd"),
        format!("http://127.0.0.1:{}", up.ports.base() + 41)
    );
    assert!(up.manifest.get("ca").is_none());
    for node in up.nodes() {
        let url = node
            .get("http")
            .unwrap_or(&node["endpoint"])
            .as_str()
            .unwrap();
        for path in ["/readyz", "/livez", "/metrics"] {
            assert_eq!(
                Http::new(&plain, url).get(path).await.status,
                200,
                "{url}{path}"
            );
        }
    }
    assert_eq!(
        Etcd::new(&plain, up.text("/caches/0/etcd"))
            .revision()
            .await,
        1
    );
    assert!(
        std::fs::read_to_string(up.data_dir().join("kubeconfig"))
            .unwrap()
            .contains(up.text("/caches/0/http"))
    );

    signal(&up.manifest["caches"][0], Signal::STOP);
    up.process.signal(Signal::INT);
    assert!(up.process.exited().await.success());
    assert!(!up.nodes().any(is_alive));
}

#[tokio::test]
async fn a_dead_node_stays_dead_and_its_argv_brings_it_back_with_an_empty_disk() {
    let mut up = Up::start(&["--caches", "1"]).await;
    let plain = Security::default();
    Etcd::new(&plain, up.text("/stores/0/endpoint"))
        .put("/a", "1")
        .await;
    let store = &up.manifest["stores"][2];
    signal(store, Signal::KILL);
    until("the store to be reaped", async || {
        !Path::new(&format!("/proc/{}", store["pid"])).exists()
    })
    .await;
    std::fs::remove_dir_all(up.text("/stores/2/data_dir")).unwrap();

    let argv: Vec<_> = store["argv"]
        .as_array()
        .unwrap()
        .iter()
        .map(|word| word.as_str().unwrap())
        .collect();
    let program = std::fs::canonicalize(env!("CARGO_BIN_EXE_tidemark")).unwrap();
    assert_eq!(Path::new(argv[0]), program);
    let _again = Process::spawn(
        Process::command(&argv[1..]).env_clear().current_dir("/"),
        &up.data_dir().join("again.log"),
    );
    let etcd = Etcd::new(&plain, up.text("/stores/2/endpoint"));
    let value = eventually("the store to answer", async || {
        etcd.try_get("/a").await.ok()
    })
    .await;
    assert_eq!(value.as_deref(), Some("1"));
    assert_eq!(up.process.exit_status(), None);
}

#[tokio::test]
async fn edges_follow_the_full_caches_and_answer_every_request() {
    let up = Up::start(&["--stores", "1", "--caches", "1", "--edges", "2"]).await;
    let plain = Security::default();
    let store = Etcd::new(&plain, up.text("/stores/0/endpoint"));
    let revision = store.put_pod("a", "n1").await;
    let caches = up.manifest["caches"].as_array().unwrap();
    let kinds = caches
        .iter()
        .map(|it| (it["edge"] == true, it.get("etcd").is_some()));
    assert!(kinds.eq([(false, true), (true, false), (true, false)]));
    let exact = format!("resourceVersion={revision}&resourceVersionMatch=Exact");
    for cache in caches {
        let http = Http::new(&plain, cache["http"].as_str().unwrap());
        for query in ["", "fieldSelector=spec.nodeName=n1", &exact] {
            assert_eq!(http.names(&format!("/api/v1/pods?{query}")).await, ["a"]);
        }
    }
}

#[tokio::test]
async fn the_demo_keeps_changing_over_tls() {
    let up = Up::start(&["--tls", "--demo", "--stores", "1"]).await;
    let file = |pointer| Some(PathBuf::from(up.text(pointer)));
    let administrator = SecurityArgs {
        ca: file("/ca"),
        cert: file("/cert"),
        key: file("/key"),
        ..Default::default()
    };
    let mut pods = Http::new(&administrator.load().unwrap(), up.text("/caches/0/http"))
        .stream("/api/v1/pods")
        .await;
    let (state, revision) = pods.initial_state().await;
    assert!(state.len() > 10);
    assert!(revision_of(&pods.next_change().await["object"]) > revision);

    let nodes = tidemark([
        "get",
        "--prefix",
        "--keys-only",
        "/registry/minions/",
        "--cluster",
        up.data_dir().to_str().unwrap(),
    ])
    .await;
    assert_eq!(nodes.success().lines().count(), 5);
}

#[tokio::test]
async fn the_certificates_of_a_data_directory_leave_the_source_address_in_force() {
    let up = Up::start(&["--tls", "--stores", "1", "--caches", "0"]).await;
    let directory = up.data_dir();
    let cluster = directory.to_str().unwrap();
    let put = tidemark([
        "put",
        "a",
        "b",
        "--cluster",
        cluster,
        "--source-address=::1",
    ])
    .await;
    assert!(put.failure().contains("--source-address"));
}

#[tokio::test]
async fn a_data_directory_keeps_its_number_of_stores() {
    let mut up = Up::start(&["--caches", "0"]).await;
    up.process.signal(Signal::TERM);
    assert!(up.process.exited().await.success());
    let (directory, port) = (up.data_dir(), up.ports.base().to_string());
    let output = tidemark([
        "up",
        "--stores=1",
        "--data-dir",
        directory.to_str().unwrap(),
        "--base-port",
        &port,
    ])
    .await;
    assert!(output.failure().contains("give --stores 3"));
}

#[tokio::test]
async fn a_killed_up_leaves_no_node_behind() {
    let mut up = Up::start(&["--stores", "1", "--caches", "1"]).await;
    up.process.signal(Signal::KILL);
    until("the nodes to stop", async || !up.nodes().any(is_alive)).await;
}

#[tokio::test]
async fn a_busy_directory_a_busy_port_and_a_bad_flag_are_each_explained() {
    let up = Up::start(&["--stores", "1", "--caches", "0"]).await;
    let (other, free) = (tempfile::tempdir().unwrap(), Ports::claim());
    let refusal = async |directory: &Path, ports: &Ports, flag: &str| {
        tidemark([
            "up",
            "--data-dir",
            directory.to_str().unwrap(),
            "--base-port",
            &ports.base().to_string(),
            flag,
        ])
        .await
        .failure()
    };
    assert!(
        refusal(&up.data_dir(), &free, "--tls")
            .await
            .contains("another `tidemark up`")
    );
    assert!(up.data_dir().join("cluster.json").exists());
    assert!(
        refusal(other.path(), &up.ports, "--tls")
            .await
            .contains("--base-port")
    );
    assert!(
        refusal(other.path(), &free, "--cache-arg=--no-such-flag")
            .await
            .contains("--no-such-flag")
    );
}
