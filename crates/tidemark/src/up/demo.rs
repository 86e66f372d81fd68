//! A small fleet whose pods keep starting, failing and moving.

use std::path::Path;
use std::time::{Duration, SystemTime};

use futures::future::try_join_all;
use serde_json::{Value, json};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{DeleteRangeRequest, PutRequest};
use tonic::transport::Channel;

use crate::endpoints::{ANSWER_TIMEOUT, Cluster, explain};
use crate::manifest::Manifest;

const NODES: usize = 5;
const PODS_PER_APP: usize = 8;
/// Namespace and name.
const APPS: [(&str, &str); 4] = [
    ("default", "web"),
    ("default", "api"),
    ("data", "queue"),
    ("data", "search"),
];
const CHANGE_INTERVAL: Duration = Duration::from_millis(250);

pub struct Fleet {
    pods: Vec<Pod>,
    client: KvClient<Channel>,
}

impl Fleet {
    pub async fn load(cluster: &Cluster) -> anyhow::Result<Self> {
        let client = KvClient::new(cluster.connect().await?);
        let pods: Vec<_> = (0..APPS.len() * PODS_PER_APP).map(Pod::running).collect();
        let objects = (1..=NODES)
            .map(node)
            .chain(pods.iter().map(|pod| (pod.key(), pod.object())));
        try_join_all(objects.map(|(key, object)| put(client.clone(), key, object))).await?;
        Ok(Self { pods, client })
    }

    /// Never returns. It outlives any store, since killing one is part of trying things out.
    pub async fn keep_changing(mut self, cluster: &Cluster) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(CHANGE_INTERVAL).await;
            let changed = tokio::time::timeout(ANSWER_TIMEOUT, self.change_a_pod()).await;
            if !matches!(changed, Ok(Ok(())))
                && let Ok(channel) = cluster.connect().await
            {
                self.client = KvClient::new(channel);
            }
        }
    }

    async fn change_a_pod(&mut self) -> anyhow::Result<()> {
        // Unsettled pods go first, so that most of the fleet is running at any time.
        let unsettled = self.pods.iter().position(|pod| pod.phase != Phase::Running);
        let index = unsettled.unwrap_or_else(|| rand::random_range(..self.pods.len()));
        let pod = &mut self.pods[index];
        match pod.phase {
            Phase::Pending => pod.phase = Phase::Running,
            Phase::Running if rand::random_ratio(1, 3) => pod.phase = Phase::Failed,
            Phase::Running => pod.restarts += 1,
            Phase::Failed => {
                let request = DeleteRangeRequest {
                    key: pod.key().into(),
                    ..Default::default()
                };
                self.client.delete_range(request).await?;
                *pod = Pod {
                    node: rand::random_range(1..=NODES),
                    phase: Phase::Pending,
                    ..Pod::running(index)
                };
            }
        }
        put(self.client.clone(), pod.key(), pod.object()).await
    }
}

async fn put(mut client: KvClient<Channel>, key: String, object: Value) -> anyhow::Result<()> {
    let request = PutRequest {
        key: key.into(),
        value: object.to_string().into(),
        ..Default::default()
    };
    client.put(request).await.map(drop).map_err(explain)
}

#[derive(Clone, Copy, PartialEq, serde::Serialize)]
enum Phase {
    Pending,
    Running,
    Failed,
}

struct Pod {
    namespace: &'static str,
    app: &'static str,
    name: String,
    node: usize,
    phase: Phase,
    restarts: u32,
    created: String,
}

impl Pod {
    fn running(index: usize) -> Self {
        let (namespace, app) = APPS[index / PODS_PER_APP];
        let name = format!("{app}-{}", index % PODS_PER_APP);
        Self {
            namespace,
            app,
            name,
            node: index % NODES + 1,
            phase: Phase::Running,
            restarts: 0,
            created: now(),
        }
    }

    fn key(&self) -> String {
        format!("/registry/pods/{}/{}", self.namespace, self.name)
    }

    fn object(&self) -> Value {
        let image = format!("example/{}:1", self.app);
        let state = match self.phase {
            Phase::Pending => json!({"waiting": {"reason": "ContainerCreating"}}),
            Phase::Running => json!({"running": {"startedAt": self.created}}),
            Phase::Failed => json!({"terminated": {"reason": "Error", "exitCode": 1}}),
        };
        json!({
            "apiVersion": "v1",
            "kind": "Pod",
            "metadata": {"name": self.name, "namespace": self.namespace, "labels": {"app": self.app}, "creationTimestamp": self.created},
            "spec": {"nodeName": format!("node-{}", self.node), "containers": [{"name": self.app, "image": image}]},
            "status": {
                "phase": self.phase,
                "containerStatuses": [{"name": self.app, "image": image, "imageID": "", "ready": self.phase == Phase::Running, "restartCount": self.restarts, "state": state}],
            },
        })
    }
}

fn node(number: usize) -> (String, Value) {
    let name = format!("node-{number}");
    let object = json!({
        "apiVersion": "v1",
        "kind": "Node",
        "metadata": {"name": name, "creationTimestamp": now()},
        "status": {"conditions": [{"type": "Ready", "status": "True"}]},
    });
    (format!("/registry/minions/{name}"), object)
}

fn now() -> String {
    humantime::format_rfc3339_seconds(SystemTime::now()).to_string()
}

/// Commands that can be pasted into another terminal, in any directory.
pub fn suggestions(data_dir: &Path, manifest: &Manifest) -> String {
    let mut lines = vec![format!(
        "\n{} pods on {NODES} nodes keep changing. In another terminal, try:",
        APPS.len() * PODS_PER_APP
    )];
    let mut suggest =
        |purpose: &str, command: String| lines.push(format!("\n  # {purpose}\n  {command}"));
    if let Some(cache) = manifest.caches.first() {
        let curl = manifest
            .administrator
            .as_ref()
            .map_or("curl".to_owned(), |files| {
                format!(
                    "curl --cacert {} --cert {} --key {}",
                    quoted(&files.ca),
                    quoted(&files.cert),
                    quoted(&files.key)
                )
            });
        let pods = format!(
            "{}/api/v1/pods?fieldSelector=spec.nodeName=node-1",
            cache.http
        );
        suggest(
            "One node's pods, proven as fresh as the store",
            format!("{curl} '{pods}'"),
        );
        let stream = "watch=true&sendInitialEvents=true&resourceVersionMatch=NotOlderThan&allowWatchBookmarks=true";
        suggest(
            "The same as a stream: the state, a bookmark, then every change",
            format!("{curl} -N '{pods}&{stream}'"),
        );
        suggest(
            "If you have kubectl",
            format!(
                "kubectl --kubeconfig {} get pods -A -w",
                quoted(&data_dir.join("kubeconfig"))
            ),
        );
    }
    let program = quoted(Path::new(&manifest.stores[0].process.argv[0]));
    suggest(
        "The leader, and each cache's lag",
        format!("{program} status --cluster {}", quoted(data_dir)),
    );
    lines.join("\n")
}

fn quoted(path: &Path) -> String {
    let text = path.display().to_string();
    if text
        .chars()
        .all(|c| c.is_alphanumeric() || "/._-".contains(c))
    {
        return text;
    }
    format!("'{}'", text.replace('\'', r"'\''"))
}
