//! The Kubernetes API, as a client of a real cache sees it.

mod bad_values;
mod busy_streams;
mod collections;
mod collections_command;
mod definitions;
mod encodings;
mod encrypted_at_edge;
mod fleets;
mod kept_across_apply;
mod lists;
mod namespaces;
mod old_revisions;
mod overwritten;
mod pages;
mod prefixes;
mod proven_definitions;
mod record_of_collections;
mod split_revisions;
mod tenants;
mod transport;
mod watches;
mod websockets;
mod writes;

use serde_json::{Value, json};

use crate::harness::{Etcd, Events, Reply, name_of, pod, pod_key, revision_of};

const PODS: &str = "/api/v1/pods";
/// The header in which an answer states the revision of its snapshot.
const REVISION_HEADER: &str = "tidemark-revision";

fn pod_path(name: &str) -> String {
    format!("/api/v1/namespaces/default/pods/{name}")
}

/// A watch of the pods that `selectors` picks, from after `revision`.
fn watch_path(revision: i64, selectors: &str) -> String {
    format!("{PODS}?watch=true&resourceVersion={revision}&{selectors}")
}

/// Writes a pod with the label `app`, and returns the revision.
async fn put_labelled(store: &Etcd, name: &str, node: &str, app: &str) -> i64 {
    let mut pod = pod(name, node);
    pod["metadata"]["labels"] = json!({"app": app});
    store.put(&pod_key(name), pod.to_string()).await
}

/// A list's items, each as `name@revision`.
fn versions(list: &Value) -> Vec<String> {
    list["items"]
        .as_array()
        .unwrap()
        .iter()
        .map(version)
        .collect()
}

fn version(object: &Value) -> String {
    format!("{}@{}", name_of(object), revision_of(object))
}

/// Checks the next event that is not a bookmark, and returns its object.
async fn expect_change(events: &mut Events, kind: &str, name: &str, revision: i64) -> Value {
    let mut event = events.next_change().await;
    assert_eq!(event["type"], kind, "{event}");
    assert_eq!(version(&event["object"]), format!("{name}@{revision}"));
    event["object"].take()
}

/// Checks that the watch now fails with `code` and then ends, and returns the message.
async fn expect_error(events: &mut Events, code: u16) -> String {
    let event = events.next_change().await;
    assert_eq!(event["type"], "ERROR", "{event}");
    assert_eq!(events.try_next().await.unwrap(), None);
    message_of(&event["object"], code)
}

/// Checks that the answer is a Status with `code`, and returns the message.
fn expect_status(reply: &Reply, code: u16) -> String {
    assert_eq!(reply.status, code, "{}", reply.text());
    assert_eq!(reply.headers["content-type"], "application/json");
    message_of(&reply.json(), code)
}

fn message_of(status: &Value, code: u16) -> String {
    assert!(
        status["kind"] == "Status" && status["code"] == code,
        "{status}"
    );
    status["message"].as_str().unwrap().to_owned()
}
