//! What a write may change and what it may cost, over HTTP and with `tidemark put` and `delete`.

mod budget;
mod built_in_kinds;
mod commands;
mod deletions;
mod kinds;
mod lossless;
mod races;
mod sizes;

use serde_json::{Value, json};

use crate::harness::*;

const MAPS: &str = "/api/v1/namespaces/default/configmaps";
const MAP: &str = "/api/v1/namespaces/default/configmaps/a";
const MAP_KEY: &str = "/registry/configmaps/default/a";
const TASKS: &str = "/apis/example.com/v1/namespaces/default/tasks";
const TASK: &str = "/apis/example.com/v1/namespaces/default/tasks/a";
const TASK_KEY: &str = "/registry/example.com/tasks/default/a";
const TASK_NAMES: &str =
    "[[collection]]\ngroup = 'example.com'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'\n";
const LOCAL_WRITES: [&str; 2] = ["--anonymous-writes", "local"];
const PROTOBUF: &str = "vnd.kubernetes.protobuf";

async fn apply(cluster: &Cluster, collections: &str) -> String {
    let file = cluster.path().join("kinds.toml");
    std::fs::write(&file, collections).unwrap();
    let arguments = ["collections", "apply", file.to_str().unwrap()];
    cluster.cli(&arguments).await.success()
}

/// A store and a cache that serves tasks with a status subresource, and these members if there are any.
async fn with_tasks(members: Option<Value>) -> Cluster {
    let cluster = Cluster::builder().tls().start().await;
    let schema = members.map_or(String::new(), |it| format!("schema = '{}'", object(it)));
    let file = format!("{TASK_NAMES}status-subresource = true\n{schema}");
    apply(&cluster, &file).await;
    serves_tasks(&cluster).await;
    cluster
}

async fn serves_tasks(cluster: &Cluster) {
    let http = cluster.caches[0].http();
    until("tasks", async || http.get(TASKS).await.status == 200).await;
}

fn object(members: Value) -> Value {
    json!({"type": "object", "properties": members})
}

fn task(spec: Value) -> Value {
    json!({"apiVersion": "example.com/v1", "kind": "Task", "metadata": {"name": "a"}, "spec": spec})
}

async fn send(http: &Http, method: &str, path: &str, media_type: &str, body: Vec<u8>) -> Reply {
    let typed = (http.clone()).header("content-type", &format!("application/{media_type}"));
    typed.try_exchange(method, path, body.into()).await.unwrap()
}

async fn json_patch(http: &Http, path: &str, operations: Value) -> Reply {
    let body = operations.to_string().into();
    send(http, "PATCH", path, "json-patch+json", body).await
}

#[track_caller]
fn expect(reply: Reply, code: u16) -> Value {
    assert_eq!(reply.status, code, "{:.500}", reply.text());
    reply.json()
}

/// A short field of protobuf.
fn field(number: u32, payload: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    prost::encoding::bytes::encode(number, &payload.to_vec(), &mut out);
    out
}

/// The protobuf of the ConfigMap `a`, with further fields in its metadata and beside it.
fn protobuf_map(metadata: &[u8], rest: &[u8]) -> Vec<u8> {
    let kind = [field(1, b"v1"), field(2, b"ConfigMap")].concat();
    let metadata = field(1, &[&field(1, b"a"), metadata].concat());
    let object = field(2, &[&metadata, rest].concat());
    [b"k8s\0".to_vec(), field(1, &kind), object].concat()
}
