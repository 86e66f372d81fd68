//! The manual fits the binary. `UPDATE_EXPECT=1` rewrites the page of metrics.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use tidemark_net::pki::Subject;

use crate::harness::*;
use crate::up::Ports;

const METRICS_INTRODUCTION: &str = "\
# Metrics

This page is [generated](testing.md) from `/metrics`. Names that end in `_total` are counters, and the others are gauges
unless they are marked. The [runbook](runbook.md#alerts) has the alerts.
";

/// The title of each section, and the prefix that its metrics share.
const METRICS_SECTIONS: [(&str, &str); 6] = [
    ("A cache", "tidemark_cache_"),
    ("In front of kube-apiserver", "tidemark_gateway_"),
    ("A store", "tidemark_store_"),
    ("A store's consensus", "tidemark_raft_"),
    ("The etcd API of both", "tidemark_etcd_"),
    ("Every server", ""),
];

/// The help of each metric in a scrape, by the name that Prometheus shows.
fn described_metrics(scrape: &str) -> BTreeMap<String, String> {
    let describe = |family: &str| {
        let mut lines = family.lines();
        let (name, help) = lines.next().unwrap().split_once(' ').unwrap();
        let (suffix, mark) = match lines.next().unwrap().rsplit(' ').next().unwrap() {
            "counter" => ("_total", ""),
            "info" => ("_info", ""),
            "histogram" => ("", " (histogram)"),
            _ => ("", ""),
        };
        let help = help.trim_end_matches('.');
        (format!("{name}{suffix}"), format!("{help}{mark}."))
    };
    scrape.split("# HELP ").skip(1).map(describe).collect()
}

/// Adds a cache in front of a kube-apiserver that is down, which is enough for its metrics.
async fn add_gateway(cluster: &mut Cluster) {
    let kubeconfig = cluster.path().join("kubeconfig");
    let files = cluster.issue(&Subject::client("front-proxy", &[]));
    let [ca, cert, key] = [files.ca, files.cert, files.key].map(Option::unwrap);
    let settings = serde_json::json!({
        "current-context": "test",
        "contexts": [{"name": "test", "context": {"cluster": "test"}}],
        "clusters": [{"name": "test", "cluster": {
            "server": format!("https://{}:1", cluster.stores[0].ip),
            "certificate-authority": ca,
        }}],
    });
    std::fs::write(&kubeconfig, settings.to_string()).unwrap();
    let store = cluster.stores[0].proxied_url.clone();
    let gateway = cluster.add_cache(
        &store,
        &[
            &format!("--kubeconfig={}", kubeconfig.display()),
            &format!("--proxy-client-cert={}", cert.display()),
            &format!("--proxy-client-key={}", key.display()),
        ],
    );
    {
        let mut arguments = gateway.arguments.lock();
        let etcd_port = arguments.iter().position(|it| it == "--etcd-listen");
        arguments.drain(etcd_port.map(|flag| flag..flag + 2).unwrap());
    }
    gateway.start();
    gateway.listening().await;
}

#[tokio::test]
async fn every_metric_is_listed() {
    let mut cluster = Cluster::builder().stores(1).tls().start().await;
    // A family with labels appears with its first sample, and only an edge is sure to join a slice.
    let edge = cluster.add_edge(0, &[]);
    edge.start();
    edge.ready().await;
    edge.http().json("/api/v1/pods").await;
    add_gateway(&mut cluster).await;

    let mut metrics = BTreeMap::new();
    for node in cluster.nodes() {
        let reply = node.http().get("/metrics").await;
        assert_eq!(reply.status, 200, "{}: {}", node.name, reply.text());
        metrics.extend(described_metrics(&reply.text()));
    }
    let mut page = METRICS_INTRODUCTION.to_owned();
    for (title, prefix) in METRICS_SECTIONS {
        page += &format!("\n## {title}\n\n");
        if !prefix.is_empty() {
            page += &format!("Each name starts with `{prefix}`.\n\n");
        }
        for (name, help) in metrics.extract_if(.., |name, _| name.starts_with(prefix)) {
            page += &format!("- `{}`: {help}\n", &name[prefix.len()..]);
        }
    }
    expect_test::expect_file!["../../../../docs/metrics.md"].assert_eq(&page);
}

#[test]
fn every_alert_is_in_the_runbook() {
    let runbook = include_str!("../../../../docs/runbook.md");
    let rules = include_str!("../../../../deploy/alerts.yml").lines();
    let alerts = Vec::from_iter(rules.filter_map(|it| it.trim().strip_prefix("- alert: Tidemark")));
    assert!(alerts.len() > 30);
    for alert in alerts {
        assert!(
            runbook.contains(&format!("`{alert}`")),
            "{alert} has no row"
        );
    }
}

fn code_blocks<'a>(page: &'a str, language: &str) -> Vec<&'a str> {
    let blocks = page.split("```").skip(1).step_by(2);
    let code = |block: &'a str| block.strip_prefix(language)?.strip_prefix('\n');
    blocks.filter_map(code).collect()
}

#[tokio::test]
async fn the_tutorial_works_as_typed() {
    let tutorial = include_str!("../../../../docs/tutorial.md");
    let commands = code_blocks(tutorial, "sh");
    assert_eq!(commands[0], "tidemark up\n");
    let (ports, directory) = (Ports::claim(), tempfile::tempdir().unwrap());
    let mut up = Process::command(["up", &format!("--base-port={}", ports.base())]);
    let mut up = Process::spawn(up.current_dir(&directory), &directory.path().join("up.out"));
    let manifest = directory.path().join("tidemark-data/cluster.json");
    until("cluster.json", async || manifest.exists()).await;

    let script = (commands[1..].concat()).replace(":74", &format!(":{}", ports.base() / 100));
    let programs = Path::new(env!("CARGO_BIN_EXE_tidemark")).parent().unwrap();
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("sh");
    shell.current_dir(&directory).env("PATH", path);
    shell.args(["-c", &format!("{script}kill $!")]);
    let output = Output::of(shell).await;
    up.signal(Signal::TERM);
    up.exited().await;

    let events = code_blocks(tutorial, "text")[0];
    assert!(output.stdout.contains(r#""name": "web""#), "{output:#?}");
    assert!(output.stdout.contains("PROBLEM"), "{output:#?}");
    assert_eq!(output.stdout.matches(events).count(), 2, "{output:#?}");
}
