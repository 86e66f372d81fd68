//! The simulator's workloads, scaled down, on real processes. Only outcomes are asserted.

use std::path::Path;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::harness::{Cluster, Process, wait_for_cores};

/// 2,000 pods of 10 MB in all, 40 agents and 15 writes a second.
const SCALE: &str = "--scale=0.005";
const AGENTS: f64 = 40.0;
const DATA_MB: f64 = 10.0;
/// Enough that every kind of write happens in a short run.
const BUSY: &str = "--set=collections.pods.writes_per_second=20000";

/// Each run is a whole cluster under load.
static RUNS: Semaphore = Semaphore::const_new(3);

struct Results {
    succeeded: bool,
    json: Value,
    printed: String,
}

fn command(json: &Path, arguments: &[&str]) -> tokio::process::Command {
    let mut command = Process::command(["bench", SCALE, BUSY, "--json"]);
    command.arg(json).args(arguments);
    command.into()
}

/// A run bounds its own waits and stops its own cluster, so it is never killed from here.
async fn run(arguments: &[&str]) -> Results {
    wait_for_cores();
    let _permit = RUNS.acquire().await.unwrap();
    let json = tempfile::NamedTempFile::new().unwrap();
    let output = command(json.path(), arguments).output().await.unwrap();
    Results::read(json.path(), output)
}

impl Results {
    fn read(json: &Path, output: std::process::Output) -> Self {
        let printed =
            String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
        let json = serde_json::from_slice(&std::fs::read(json).unwrap())
            .unwrap_or_else(|_| panic!("no results:\n{printed}"));
        Self {
            succeeded: output.status.success(),
            json,
            printed,
        }
    }

    fn groups(&self, phase: &str) -> &Value {
        &self.json["phases"]
            .as_array()
            .unwrap()
            .iter()
            .find(|each| each["name"] == phase)
            .unwrap()["groups"]
    }

    /// A figure that is left out is zero.
    fn figure(&self, phase: &str, group: &str, name: &str) -> f64 {
        self.groups(phase)[group]
            .get(name)
            .map_or(0.0, |value| value.as_f64().unwrap_or(f64::INFINITY))
    }

    #[track_caller]
    fn expect(&self, figure: &str, holds: impl Fn(f64) -> bool) -> &Self {
        let [phase, group, name] = figure.split('.').collect::<Vec<_>>()[..] else {
            panic!("{figure}")
        };
        let value = self.figure(phase, group, name);
        assert!(holds(value), "{figure} is {value}\n{}", self.printed);
        self
    }

    #[track_caller]
    fn promises_kept(&self) -> &Self {
        let verdict = &self.json["verdict"];
        assert!(
            self.succeeded && verdict["violations"] == serde_json::json!({}),
            "{}",
            self.printed
        );
        assert!(
            verdict["answers_checked"].as_u64() > Some(1)
                && verdict["events_checked"].as_u64() > Some(0),
            "{}",
            self.printed
        );
        assert!(!self.printed.contains("never_fresh"), "{}", self.printed);
        self
    }

    #[track_caller]
    fn nobody_relisted(&self, phase: &str) -> &Self {
        self.expect(&format!("{phase}.agents.relisted_percent"), |share| {
            share == 0.0
        })
        .expect(&format!("{phase}.controllers.relisted_percent"), |share| {
            share == 0.0
        })
    }
}

const TWO_CONTROLLERS: &str = "--set=readers.controllers.count=2";

#[tokio::test]
async fn a_restart_storm_costs_the_store_one_copy_for_each_cache() {
    let results = run(&["tidewater", "--set=phase.steady.seconds=1"]).await;
    // 100 writes of 5 KB a second to each of three caches, allowing for large popular pods.
    let stream_mb = 6.0 * results.json["phases"][2]["seconds"].as_f64().unwrap();
    results
        .promises_kept()
        .expect("restart.agents.synced", |synced| synced == AGENTS)
        .expect("restart.controllers.synced", |synced| synced == 20.0)
        .expect("restart.controllers.received_mb", |mb| mb > 19.0 * DATA_MB)
        .expect("restart.stores.total_sent_mb", |mb| {
            // A refill travels compressed, to a fifth or less.
            mb > 0.0 && mb < 3.0 * 1.5 * DATA_MB / 5.0 + stream_mb
        });
}

#[tokio::test]
async fn the_fleet_syncs_over_tls_when_the_leader_dies_during_the_refill() {
    let results = run(&[
        "leader-killed",
        "--tls",
        TWO_CONTROLLERS,
        "--set=clients.retry=client-go",
    ])
    .await;
    results
        .promises_kept()
        .expect("restart.agents.synced", |synced| synced == AGENTS);
}

#[tokio::test]
async fn a_rolling_restart_makes_nobody_relist() {
    let results = run(&["rolling", TWO_CONTROLLERS]).await;
    results
        .promises_kept()
        .expect("rolling.agents.interruptions", |count| count >= AGENTS)
        .nobody_relisted("rolling");
}

#[tokio::test]
async fn clients_that_resume_need_no_relist_after_every_cache_was_killed() {
    let results = run(&["restarts", TWO_CONTROLLERS, "--set=writes.transaction=0"]).await;
    results
        .promises_kept()
        .expect("resume.agents.interruptions", |count| count >= AGENTS)
        .nobody_relisted("resume")
        .expect("relist.agents.synced", |synced| synced >= AGENTS)
        .expect("relist.cost.caches_core_s", |used| used > 0.0)
        .expect("steady.cost.seconds", |seconds| seconds == 0.0);
}

/// A client whose last revision held several of its events may be told "too old". That is rare for an
/// agent, since few transactions touch two pods of one node.
#[tokio::test]
async fn clients_that_resume_among_transactions_miss_nothing() {
    let results = run(&[
        "tidewater",
        TWO_CONTROLLERS,
        "--set=clients.after_break=resume",
        "--set=writes.transaction=50",
    ])
    .await;
    results
        .promises_kept()
        .expect("restart.agents.interruptions", |count| count >= AGENTS)
        .expect("restart.agents.relisted_percent", |percent| percent <= 10.0);
}

#[tokio::test]
async fn writers_in_other_processes_share_the_load_and_account_for_a_lost_leader() {
    let results = run(&["failover", TWO_CONTROLLERS, "--writers=3"]).await;
    // By when they were due, which does not depend on how fast the machine is.
    let offered = results.figure("sync", "writes", "offered_per_s");
    results
        .promises_kept()
        .expect("sync.writes.offered_per_s", |rate| {
            (70.0..130.0).contains(&rate)
        })
        .expect("sync.writes.committed_percent", |percent| {
            offered * percent / 100.0 >= 70.0
        })
        .expect("sync.controllers.received_mb", |mb| mb > 1.9 * DATA_MB)
        .expect("sync.writer-3.peak_mb", |mb| mb > 0.0);
    assert!(
        results.json["run"]["unanswered_writes"].as_f64() > Some(0.0),
        "{}",
        results.printed
    );
}

#[tokio::test]
async fn losing_the_leader_loses_no_write_and_makes_nobody_relist() {
    let results = run(&["failover", TWO_CONTROLLERS]).await;
    results
        .promises_kept()
        .nobody_relisted("kill")
        .nobody_relisted("freeze");
    assert!(
        results.json["run"]["unanswered_writes"].as_f64() > Some(0.0),
        "{}",
        results.printed
    );
}

#[tokio::test]
async fn a_frozen_cache_catches_up_and_serves_nothing_stale() {
    let shorter = r#"--set=phase.long.faults=[{ do = "freeze-cache", seconds = 6 }]"#;
    let results = run(&[
        "lag",
        TWO_CONTROLLERS,
        shorter,
        "--set=phase.long.seconds=8",
    ])
    .await;
    results
        .promises_kept()
        .expect("long.probes.reads_per_s", |rate| rate > 0.0)
        .nobody_relisted("short")
        .nobody_relisted("long");
}

#[tokio::test]
async fn stalled_readers_and_compaction_make_no_healthy_watcher_relist() {
    let shorter = [
        "--set=phase.steady.seconds=1",
        "--set=phase.stalled.seconds=12",
        "--set=phase.stalled.compact_keeping_seconds=2",
    ];
    let results = run(&[&["slow-watchers", TWO_CONTROLLERS], &shorter[..]].concat()).await;
    results
        .promises_kept()
        .nobody_relisted("stalled")
        .expect("stalled.slow.interruptions", |count| count == 0.0);
}

#[tokio::test]
async fn a_fleet_that_lists_in_a_loop_interrupts_no_watcher() {
    let results = run(&[
        "misbehaving",
        TWO_CONTROLLERS,
        "--set=phase.steady.seconds=1",
        "--set=phase.greedy.seconds=5",
    ])
    .await;
    results
        .promises_kept()
        .expect("greedy.greedy.received_mb", |mb| mb > 0.0)
        .expect("greedy.agents.interruptions", |count| count == 0.0);
}

#[tokio::test]
async fn every_read_path_gives_right_answers() {
    let results = run(&["paths"]).await;
    results.promises_kept();
    assert_eq!(results.json["server_errors"], serde_json::json!([]));
}

#[tokio::test]
async fn every_read_path_gives_right_answers_in_protobuf() {
    let results = run(&["paths", "--set=encoding=protobuf"]).await;
    results.promises_kept();
    assert_eq!(results.json["server_errors"], serde_json::json!([]));
}

#[tokio::test]
async fn objects_stored_in_one_encoding_are_right_in_the_other_across_a_restart() {
    for (stored, read) in [("protobuf", "json"), ("json", "protobuf")] {
        run(&[
            "tidewater",
            TWO_CONTROLLERS,
            "--set=phase.steady.seconds=1",
            &format!("--set=encoding={stored}"),
            &format!("--set=clients.encoding={read}"),
        ])
        .await
        .promises_kept()
        .expect("restart.agents.synced", |synced| synced == AGENTS);
    }
}

/// The recording has kube-apiserver's own bytes in both encodings, so this also holds conversion to them.
#[tokio::test]
async fn real_pods_are_right_in_the_other_encoding_across_both_restarts() {
    for [workload, other] in [["real-pods", "json"], ["real-pods-json", "protobuf"]] {
        let other = format!("--set=readers.controllers.encoding={other}");
        let by_list = "--set=readers.controllers.initial=list";
        run(&[workload, TWO_CONTROLLERS, by_list, &other])
            .await
            .promises_kept()
            .expect("relist.agents.synced", |synced| synced >= AGENTS)
            .expect("relist.controllers.synced", |synced| synced >= 2.0);
    }
}

#[tokio::test]
async fn the_footprint_of_pods_and_of_leases_has_all_its_figures() {
    for workload in ["footprint", "footprint-leases"] {
        let brief = ["loaded", "restarted"].map(|phase| format!("--set=phase.{phase}.seconds=2"));
        run(&[workload, &brief[0], &brief[1]])
            .await
            .promises_kept()
            .expect("restarted.stores.max_bytes_per_object", |bytes| bytes > 0.0)
            .expect("restarted.caches.max_bytes_per_object", |bytes| bytes > 0.0)
            .expect("json.caches.max_core_us_per_object", |time| time > 0.0)
            .expect("json.json.first_byte_max_ms", |time| time > 0.0);
    }
}

#[tokio::test]
async fn twenty_shards_together_read_the_collection_once() {
    let results = run(&[
        "tidewater",
        "--set=phase.steady.seconds=1",
        "--set=readers.controllers.select=uid-range",
        "--set=readers.controllers.shards=20",
    ])
    .await;
    results
        .promises_kept()
        .expect("restart.controllers.synced", |synced| synced == 20.0)
        .expect("restart.controllers.received_mb", |mb| {
            (0.9 * DATA_MB..5.0 * DATA_MB).contains(&mb)
        });
}

#[tokio::test]
async fn many_watches_collections_and_selectors_survive_a_restart() {
    for workload in ["ten-watches", "collections", "selectors"] {
        run(&[workload, TWO_CONTROLLERS, "--set=phase.steady.seconds=1"])
            .await
            .promises_kept();
    }
}

#[tokio::test]
async fn whole_nodes_come_back_from_both_restarts_in_either_encoding() {
    // What one encoding stores and the other reads shows that the two are the same objects.
    for (stored, read) in [("protobuf", "json"), ("json", "protobuf")] {
        run(&[
            "nodes",
            "--tls",
            "--cache-arg=--gzip=always",
            "--set=phase.steady.seconds=2",
            "--set=phase.settle.seconds=1",
            "--set=readers.new-pods.lifetime_seconds=1",
            "--set=readers.services.initial=list",
            "--set=phase.steady.bursts.slices=5",
            &format!("--set=encoding={stored}"),
            &format!("--set=clients.encoding={read}"),
        ])
        .await
        .promises_kept()
        .expect("steady.new-pods.synced", |synced| synced > 0.0)
        .expect("resume.whole-nodes.synced", |synced| synced == AGENTS)
        .expect("relist.whole-nodes.synced", |synced| synced == AGENTS);
    }
}

#[tokio::test]
async fn real_nodes_come_back() {
    let results = run(&[
        "real-nodes",
        "--set=phase.steady.seconds=2",
        "--set=phase.settle.seconds=1",
    ])
    .await;
    results
        .promises_kept()
        // A node keeps two connections. Whether its 22 watches dial more depends on how soon the first
        // handshake ends, so a unit test of the dialling forces that.
        .expect("sync.whole-nodes.connections_each", |each| each >= 2.0)
        .expect("resume.whole-nodes.synced", |synced| synced == AGENTS)
        .expect("relist.whole-nodes.synced", |synced| synced == AGENTS);
}

#[tokio::test]
async fn whole_nodes_come_back_while_one_cache_is_slow() {
    run(&[
        "nodes-slow",
        "--set=phase.steady.seconds=2",
        "--set=phase.settle.seconds=1",
    ])
    .await
    .promises_kept()
    .expect("resume.whole-nodes.synced", |synced| synced == AGENTS)
    .expect("relist.whole-nodes.synced", |synced| synced == AGENTS);
}

#[tokio::test]
async fn whole_nodes_come_back_while_every_node_lists_in_a_loop() {
    run(&[
        "nodes-flooded",
        "--set=phase.flood.seconds=2",
        "--set=readers.add-on.bytes_per_second=2000000",
    ])
    .await
    .promises_kept()
    .expect("flooded-resume.whole-nodes.synced", |synced| {
        synced == AGENTS
    })
    .expect("flooded-relist.whole-nodes.synced", |synced| {
        synced == AGENTS
    });
}

#[tokio::test]
async fn whole_nodes_and_their_controllers_come_back_on_edges() {
    run(&[
        "nodes",
        "--edges=2",
        "--set=phase.steady.seconds=2",
        "--set=phase.settle.seconds=1",
    ])
    .await
    .promises_kept()
    .expect("steady.edges.max_peak_mb", |mb| mb > 0.0)
    .expect("resume.whole-nodes.synced", |synced| synced == AGENTS)
    .expect("relist.whole-nodes.synced", |synced| synced == AGENTS);
}

#[tokio::test]
async fn the_roofline_has_each_unit_for_a_cache_and_for_the_floor() {
    wait_for_cores();
    let _permit = RUNS.acquire().await.unwrap();
    let command = Process::command(["bench", "roofline", SCALE]);
    let output = tokio::process::Command::from(command).output().await;
    let output = output.unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{complaint}");
    assert_eq!(printed.lines().count(), 6, "{printed}");
    let connection = printed.lines().nth(1).unwrap().split_whitespace();
    let mut costs = connection.rev().take(3).map(|cost| cost.parse::<f64>());
    assert!(costs.all(|cost| cost.unwrap() > 0.0), "{printed}");
}

#[tokio::test]
async fn a_run_stops_and_says_so_if_the_caches_lack_one_of_its_kinds() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (
        format!("--store={}", cluster.stores[0].url),
        format!("--cache={}", cluster.caches[0].url),
    );
    let json = cluster.path().join("results.json");
    let output = command(&json, &["nodes", "--observe", &store, &cache])
        .output()
        .await
        .unwrap();
    let printed = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && printed.contains("does not serve secrets"),
        "{printed}"
    );
}

#[tokio::test]
async fn an_observer_sees_a_restart_through_remote_workers_and_does_without_a_missing_one() {
    let cluster = Cluster::start(1, 1).await;
    let json = cluster.path().join("results.json");
    let (store, cache) = (
        format!("--store={}", cluster.stores[0].url),
        format!("--cache={}", cluster.caches[0].url),
    );
    let remote = [
        "--observe",
        "--listen=127.0.0.1:0",
        "--workers=3",
        "--wait-for-workers=10",
        "--set=phase.restart.seconds=15",
    ];
    let mut coordinator = command(
        &json,
        &[&["tidewater", TWO_CONTROLLERS, &store, &cache], &remote[..]].concat(),
    );
    let piped = std::process::Stdio::piped;
    let mut coordinator = coordinator.stdout(piped()).stderr(piped()).spawn().unwrap();
    let mut lines = BufReader::new(coordinator.stderr.take().unwrap()).lines();
    let mut workers = Vec::new();
    while let Some(line) = lines.next_line().await.unwrap() {
        eprintln!("{line}");
        if let Some(address) = line.strip_prefix("expecting 3 workers on ") {
            for sort in ["--threads=1", "--bulk"] {
                let mut worker =
                    Process::command(["bench", "worker", "--coordinator", address, sort]);
                workers.push(Process::spawn(
                    &mut worker,
                    &cluster.path().join("workers.log"),
                ));
            }
        } else if line.starts_with("phase restart starts") {
            cluster.caches[0].restart().await;
        }
    }
    let results = Results::read(&json, coordinator.wait_with_output().await.unwrap());
    results
        .promises_kept()
        .expect("restart.agents.synced", |synced| synced == AGENTS);
    assert_eq!(results.json["run"]["workers_missing"], 1.0);
    for worker in &mut workers {
        assert!(worker.exited().await.success());
    }
}

/// Relays to `upstream`, turning a running pod into a pending one wherever a read holds the word.
async fn tampering_relay(upstream: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let (mut requests, mut client) = listener.accept().await.unwrap().0.into_split();
            let (mut answers, mut server) =
                TcpStream::connect(&upstream).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut server).await });
            tokio::spawn(async move {
                let mut chunk = Vec::with_capacity(64 << 10);
                while answers.read_buf(&mut chunk).await? > 0 {
                    if let Some(at) = chunk.windows(7).position(|word| word == b"Running") {
                        chunk[at..at + 7].copy_from_slice(b"Pending");
                    }
                    client.write_all(&chunk).await?;
                    chunk.clear();
                }
                std::io::Result::Ok(())
            });
        }
    });
    url
}

#[tokio::test]
async fn a_server_that_alters_objects_fails_the_run() {
    let cluster = Cluster::start(1, 1).await;
    let relay = tampering_relay(cluster.caches[0].url.trim_start_matches("http://").into()).await;
    let (store, cache) = (
        format!("--store={}", cluster.stores[0].url),
        format!("--cache={relay}"),
    );
    let brief = [
        "--set=phase.steady.seconds=1",
        "--set=drain_seconds=2",
        "--set=readers.controllers.count=0",
    ];
    let results = run(&[&["steady", "--observe", &store, &cache], &brief[..]].concat()).await;
    let violations = &results.json["verdict"]["violations"];
    assert!(
        !results.succeeded && results.json["valid"] == false,
        "{}",
        results.printed
    );
    assert!(
        violations.get("wrong_contents").is_some() && violations.get("wrong_event").is_some(),
        "{}",
        results.printed
    );
    assert!(
        violations.get("lost_write").is_none(),
        "{}",
        results.printed
    );
}
