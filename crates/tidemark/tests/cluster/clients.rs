//! The operator sees who uses the caches, and can limit them.

use std::path::PathBuf;

use serde_json::{Value, json};
use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tonic::Code;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

/// Two full caches and an edge with TLS, which share a file of limits.
async fn limited_cluster(limits: &str) -> (Cluster, PathBuf) {
    let mut cluster = Cluster::builder().tls().caches(0).build();
    let path = cluster.path().join("limits.toml");
    std::fs::write(&path, limits).unwrap();
    let flags = [&*format!("--limits={}", path.display())];
    let store = cluster.stores[0].url.clone();
    cluster.add_cache(&store, &flags);
    cluster.add_cache(&store, &flags);
    cluster.add_edge(2, &flags);
    cluster.nodes().for_each(Node::start);
    cluster.ready().await;
    (cluster, path)
}

fn reader(cluster: &Cluster, cache: usize, name: &str) -> Http {
    let credentials = cluster.credentials(&Subject::client(name, &[Role::Reader]));
    Http::new(&credentials, &cluster.caches[cache].url).header("user-agent", "scan/1")
}

async fn top_as(cluster: &Cluster, who: &Subject, flags: &[&str]) -> Output {
    let urls = Vec::from_iter(cluster.caches.iter().map(|it| &*it.url)).join(",");
    let own = [&["top", "--last=5m", "--cache-urls", &urls], flags].concat();
    let own = own.into_iter().map(String::from);
    tidemark(own.chain(cluster.issue(who).flags())).await
}

/// The line whose `column` is `name`, or null.
async fn line(cluster: &Cluster, column: &str, name: &str) -> Value {
    let monitor = Subject::client("monitor", &[Role::Monitor]);
    let printed = top_as(cluster, &monitor, &["--json", "--by", column]).await;
    let top: Value = serde_json::from_str(&printed.success()).unwrap();
    let mut lines = top["lines"].as_array().unwrap().iter();
    let found = lines.find(|line| line[column.replace('-', "_")] == name);
    found.cloned().unwrap_or_default()
}

async fn limit(path: &std::path::Path, flags: &str) -> Output {
    let own = ["limit", "--limits", path.to_str().unwrap()];
    tidemark(own.into_iter().chain(flags.split(' '))).await
}

#[tokio::test]
async fn top_counts_each_request_once_across_caches_edges_and_both_ports() {
    let (cluster, _) = limited_cluster("").await;
    let writer = cluster.credentials(&Subject::client("wes", &[Role::Writer]));
    let writer = Etcd::new(&writer, &cluster.caches[0].etcd_url);
    writer.put_pod("a", "n1").await;
    let mut bytes = 0;
    for cache in 0..3 {
        let reply = reader(&cluster, cache, "ann").get(PODS).await;
        assert_eq!(reply.status, 200);
        bytes += reply.body.len();
    }
    let node = cluster.credentials(&Subject::node("n1"));
    let node = Http::new(&node, &cluster.caches[1].url);
    assert_eq!(node.get(PODS).await.status, 403);
    let own_pods = format!("{PODS}?watch=1&fieldSelector=spec.nodeName=n1");
    let watch = node.watch(&own_pods).await;

    let ann = line(&cluster, "user", "ann").await;
    assert_eq!(
        (&ann["requests"], &ann["sent_bytes"]),
        (&json!(3), &json!(bytes))
    );
    assert_eq!(ann["mostly"], "list pods");
    assert!(ann["cpu_nanos"].as_u64() > Some(0));
    assert_eq!(line(&cluster, "user-agent", "scan/1").await["requests"], 3);
    assert_eq!(
        line(&cluster, "group", "tidemark:readers").await["requests"],
        3
    );
    assert_eq!(line(&cluster, "resource", "pods").await["requests"], 6);
    let wes = line(&cluster, "user", "wes").await;
    assert_eq!(wes["mostly"], "Put pods");
    assert!(wes["received_bytes"].as_u64() > Some(pod("a", "n1").to_string().len() as u64));
    let node = line(&cluster, "user", "system:node:n1").await;
    assert_eq!(
        (&node["watches"], &node["refusals"]),
        (&json!(1), &json!({"Forbidden": 1}))
    );
    drop(watch);
    until("the watch is no longer counted", async || {
        line(&cluster, "user", "system:node:n1").await["watches"] == 0
    })
    .await;
}

#[tokio::test]
async fn top_needs_a_monitor_or_an_administrator_and_names_a_cache_that_is_missing() {
    let (cluster, _) = limited_cluster("").await;
    let writer = Subject::client("wes", &[Role::Writer, Role::Secrets]);
    for other in [writer, Subject::node("n1"), Subject::client("nobody", &[])] {
        let error = top_as(&cluster, &other, &[]).await.failure();
        assert!(
            error.contains("403") && error.contains("--monitor"),
            "{error}"
        );
    }
    cluster.caches[1].kill();
    let partial = top_as(&cluster, &Subject::client("boss", &[Role::Admin]), &[]).await;
    let problem = format!("PROBLEM  {}", cluster.caches[1].url);
    assert!(partial.stdout.starts_with(&problem) && partial.stdout.contains("2 caches"));
    assert!(partial.failure().contains("1 of 3 caches"));
}

#[tokio::test]
async fn a_limit_is_tried_then_enforced_and_outlives_a_bad_file() {
    let (cluster, path) = limited_cluster("").await;
    let (ann, bob) = (reader(&cluster, 0, "ann"), reader(&cluster, 0, "bob"));
    let cache = &cluster.caches[0];
    let flags = "--user ann --requests-per-second 0.001";
    limit(&path, &format!("{flags} --report-only"))
        .await
        .success();
    until("the limit reports", async || {
        assert_eq!(ann.get(PODS).await.status, 200);
        cache.metric("tidemark_cache_limit_reports_total").await > 0.0
    })
    .await;
    let why = |line| format!("over the requests-per-second of the limit at line {line}");
    assert_eq!(
        line(&cluster, "user", "ann").await["would_refuse"],
        json!({why(2): 1})
    );

    assert!(limit(&path, flags).await.success().contains("line 7 "));
    let refusal = eventually("the limit refuses", async || {
        Some(ann.get(PODS).await).filter(|it| it.status == 429)
    })
    .await;
    assert_eq!(refusal.json()["message"], why(7));
    assert!(refusal.headers.contains_key("retry-after"));
    assert_eq!(
        line(&cluster, "user", "ann").await["refusals"],
        json!({why(7): 1})
    );
    assert_eq!(bob.get(PODS).await.status, 200);

    let replace = |text| {
        std::fs::write(path.with_extension("new"), text).unwrap();
        std::fs::rename(path.with_extension("new"), &path).unwrap();
    };
    replace("[[limit]]\nuser = 'ann'\n");
    until("the file is refused", async || {
        cache.metric("tidemark_cache_limits_refused").await == 1.0
    })
    .await;
    assert_eq!(ann.get(PODS).await.status, 429);
    let status = cluster.cli(&["status", "--cache-urls", &cache.url]).await;
    assert!(status.stdout.contains("line 2: unknown field `user`"));
    assert!(limit(&path, flags).await.failure().contains("line 2"));
    cluster.caches[1].kill();
    cluster.caches[1].start();
    assert!(!cluster.caches[1].exited().await.success());
    assert!(cluster.caches[1].log().contains("limits.toml: line 2"));

    replace("");
    until("the limit is lifted", async || {
        ann.get(PODS).await.status == 200
    })
    .await;
}

#[tokio::test]
async fn a_limit_refuses_writes_but_keeps_leases_alive() {
    let (cluster, _) = limited_cluster("[[limit]]\nusers = ['w*']\nrequests-per-second = 0").await;
    let lease = cluster.stores[0].etcd().grant(600).await;
    let writer = cluster.credentials(&Subject::client("wes", &[Role::Writer]));
    let writer = Etcd::new(&writer, &cluster.caches[0].etcd_url);
    let refusal = writer.try_put("/a", "b").await.unwrap_err();
    assert_eq!(refusal.code(), Code::ResourceExhausted);
    assert_eq!(cluster.stores[0].etcd().get("/a").await, None);
    assert_eq!(writer.renew(lease).await, Some(600));
}

#[tokio::test]
async fn a_limit_on_everybody_spares_a_cache_that_follows_this_one_and_no_client_that_copies_like_one()
 {
    use tidemark_proto::tidemark::v1::{ScanRequest, refill_client::RefillClient};

    let (mut cluster, _) =
        limited_cluster("[[limit]]\nusers = ['*']\nrequests-per-second = 0").await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    let upstream = cluster.caches[0].etcd_url.clone();
    let follower = cluster.add_cache(&upstream, &[]);
    follower.start();
    follower.ready().await;
    assert_eq!(follower.http().names(PODS).await, ["a"]);

    let reader = cluster.credentials(&Subject::client("ann", &[Role::Reader]));
    let mut reader = RefillClient::new(reader.dialer().channel(&upstream).unwrap());
    let scan = ScanRequest {
        key: "/registry/pods/".into(),
        range_end: "/registry/pods0".into(),
        ..ScanRequest::default()
    };
    assert_eq!(
        reader.scan(scan).await.unwrap_err().code(),
        Code::ResourceExhausted
    );
}

#[tokio::test]
async fn a_limit_on_bytes_holds_a_watch_back_and_loses_no_event() {
    hold_a_watch_back_until(|_| String::new()).await;
}

#[tokio::test]
async fn a_later_rule_with_a_higher_rate_frees_a_watch_that_is_held_back() {
    hold_a_watch_back_until(|rule| format!("{rule}\n{}", rule.replace("1KB", "1GB"))).await;
}

/// `relief` makes the file that ends the wait from the one that causes it.
async fn hold_a_watch_back_until(relief: fn(&str) -> String) {
    let limits = "[[limit]]\nuser-agents = ['scan/*']\nbytes-per-second = '1KB'\nper-user = true";
    let (cluster, path) = limited_cluster(limits).await;
    let (ann, store) = (reader(&cluster, 0, "ann"), cluster.stores[0].etcd());
    let mut watch = ann.watch(&format!("{PODS}?watch=1")).await;
    // It takes longer to pay for than the test has patience.
    let mut large = pod("a", "n1");
    large["metadata"]["annotations"] = json!({"padding": "x".repeat(200_000)});
    store.put(&pod_key("a"), large.to_string()).await;
    assert_eq!(name_of(&watch.next_change().await["object"]), "a");
    assert_eq!(ann.get(PODS).await.status, 429);
    store.put_pod("b", "n1").await;
    assert_eq!(
        reader(&cluster, 0, "bob").get("/api/v1/nodes").await.status,
        200
    );
    let held = tokio::time::timeout(std::time::Duration::from_secs(2), watch.next_change());
    assert!(held.await.is_err());
    std::fs::write(path, relief(limits)).unwrap();
    assert_eq!(name_of(&watch.next_change().await["object"]), "b");
}

#[tokio::test]
async fn counts_of_compressed_bytes_are_hidden_from_callers_that_may_not_read_everything() {
    let (cluster, _) = limited_cluster("").await;
    for (who, is_shown) in [
        (Subject::node("n1"), false),
        (Subject::client("wes", &[Role::Writer]), false),
        (Subject::client("monitor", &[Role::Monitor]), true),
    ] {
        for server in cluster.nodes() {
            let http = Http::new(&cluster.credentials(&who), &server.url);
            let metrics = http.get("/metrics").await.text();
            assert!(metrics.contains("tidemark_connections"));
            assert_eq!(metrics.contains("sent_bytes_total"), is_shown);
        }
    }
}

#[tokio::test]
async fn a_cache_on_its_own_audits_both_ports_with_each_answers_size() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let flags = [&*format!("--audit-log-path={}", log.path().display())];
    let cluster = Cluster::builder().tls().cache_args(&flags).start().await;
    let cache = &cluster.caches[0];
    let wes = cluster.credentials(&Subject::client("wes", &[Role::Writer]));
    Etcd::new(&wes, &cache.etcd_url).put_pod("a", "n1").await;
    let wes = Http::new(&wes, &cache.url);
    let size = wes.get(PODS).await.body.len();
    wes.watch(&format!("{PODS}?watch=1")).await.next().await;
    let node = cluster.credentials(&Subject::node("n1"));
    Http::new(&node, &cache.url).get(PODS).await;
    cache.stop().await;

    let log = std::fs::read_to_string(log.path()).unwrap();
    let events = Vec::from_iter(
        log.lines()
            .map(|it| serde_json::from_str::<Value>(it).unwrap()),
    );
    let fields = [
        "/user/username",
        "/verb",
        "/objectRef/resource",
        "/stage",
        "/responseStatus/code",
    ];
    let summary = |event: &Value| {
        let values = fields.map(|it| event.pointer(it).unwrap().to_string());
        values.join(" ").replace('"', "")
    };
    let mut summaries = Vec::from_iter(events.iter().map(summary));
    summaries.sort();
    let expected = [
        "system:node:n1 list pods ResponseComplete 403",
        "wes Put pods ResponseComplete 200",
        "wes list pods ResponseComplete 200",
        "wes watch pods ResponseComplete 200",
        "wes watch pods ResponseStarted 200",
    ];
    assert_eq!(summaries, expected);
    let list = events.iter().find(|it| summary(it) == expected[2]).unwrap();
    assert_eq!(
        list["annotations"]["tidemark/response-bytes"],
        size.to_string()
    );
}
