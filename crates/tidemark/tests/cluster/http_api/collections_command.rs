//! `tidemark collections` refuses a step that would hide objects.

use std::ops::ControlFlow::{Break, Continue};

use tower::ServiceExt;

use super::definitions::*;
use super::*;
use crate::harness::{Cluster, go_between, tidemark};

const OF_0_5: &str = "tidemark_definitions1_registry";
const MOVE: [&str; 4] = ["collections", "move", "--from=/registry/", "--to=/blue/"];

#[tokio::test]
async fn a_move_is_refused_until_the_copy_is_exact() {
    let cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    // More than one page of keys lie before those that differ.
    for batch in 0..12 {
        let prefix = ["registry", "blue"][batch % 2];
        let pair = |nth| (format!("/{prefix}/a/{}-{nth}", batch / 2), "same".into());
        store.put_all((0..100).map(pair)).await;
    }
    store.put("/registry/b/created", "new").await;
    store.put("/registry/b/updated", "new").await;
    store.put("/blue/b/updated", "old").await;
    store.put("/blue/b/deleted", "old").await;
    let refusal = cluster.cli(&MOVE).await.failure();
    for part in ["3 keys", "b/created", "b/updated", "b/deleted"] {
        assert!(refusal.contains(part), "{refusal}");
    }
    assert_eq!(store.get(RECORD).await, None);

    store.put("/blue/b/created", "new").await;
    store.put("/blue/b/updated", "new").await;
    store.delete("/blue/b/deleted").await;
    let leased = tidemark_proto::etcdserverpb::PutRequest {
        key: "/registry/b/created".into(),
        value: "new".into(),
        lease: store.grant(600).await,
        ..Default::default()
    };
    store.kv().put(leased).await.unwrap();
    let refusal = cluster.cli(&MOVE).await.failure();
    assert!(refusal.contains("differs in its lease"), "{refusal}");
    store.put("/registry/b/created", "new").await;
    cluster.cli(&MOVE).await.success();
}

#[tokio::test]
async fn a_move_is_refused_if_the_new_prefix_lacks_a_declared_kind() {
    let cluster = Cluster::start(1, 0).await;
    apply(&cluster, "").await;
    let mut at_blue = vec!["collections", "apply", "--prefix=/blue/", "--tenant=/blue/"];
    cluster.cli(&at_blue).await.success();
    let refusal = cluster.cli(&MOVE).await.failure();
    assert!(refusal.contains("lack tasks.example.com"), "{refusal}");
    let file = declare(&cluster, "same", "").replace("--collections=", "");
    at_blue.push(&file);
    cluster.cli(&at_blue).await.success();
    cluster.cli(&MOVE).await.success();
}

#[tokio::test]
async fn a_move_names_a_key_that_was_written_while_it_ran() {
    let cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    // The write lands after the comparison, just before the command's transaction.
    let server = go_between(&cluster, move |request| {
        if !request.uri().path().ends_with("/Txn") {
            return Continue(request);
        }
        let store = store.clone();
        Break(Box::pin(async move {
            store.put_pod("late", "n1").await;
            store.channel.oneshot(request).await.unwrap()
        }))
    })
    .await;
    let output = tidemark(MOVE.into_iter().chain(["--endpoints", &server])).await;
    assert!(output.failure().contains("pods/default/late"));
}

#[tokio::test]
async fn a_prefix_without_a_record_is_not_taken_for_the_default_collections() {
    let cluster = Cluster::start(1, 0).await;
    let mistyped = ["collections", "move", "--from=/regsitry/", "--to=/blue/"];
    assert!(cluster.cli(&mistyped).await.failure().contains("no record"));
    apply(&cluster, "").await;
    cluster.stores[0].etcd().delete(RECORD).await;
    let bare = cluster.cli(&["collections", "apply"]).await;
    assert!(bare.failure().contains("FILE"));
}

#[tokio::test]
async fn a_file_drops_only_what_the_command_names() {
    let cluster = Cluster::start(1, 0).await;
    apply(&cluster, "[[collection]]\nplural = 'services'").await;
    let mut command = vec!["collections", "apply", "/dev/null"];
    for name in ["services", "tasks.example.com"] {
        let refusal = cluster.cli(&command).await.failure();
        assert!(refusal.contains(&format!("--drop {name}")), "{refusal}");
        command.extend(["--drop", name]);
    }
    cluster.cli(&command).await.success();
}

#[tokio::test]
async fn a_kind_with_objects_gets_other_keys_only_if_they_are_copied_or_dropped() {
    let cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let apply_file = async |more| {
        let file = write_file(&cluster, "next", more);
        cluster.cli(&["collections", "apply", &file]).await
    };
    store.put_pod("a", "n1").await;
    let refusal = apply_file("[[collection]]\nplural = 'pods'\nprefix = 'moved'").await;
    assert!(refusal.failure().contains("--drop pods"));
    apply_file("prefix = 'empty'").await.success();
    apply_file("").await.success();

    store.put("/registry/example.com/tasks/a/one", "{}").await;
    for more in ["prefix = 'secrets/tasks'", "namespaced = false"] {
        let refusal = apply_file(more).await.failure();
        assert!(refusal.contains("--drop tasks.example.com"), "{refusal}");
    }
    store.put("/registry/secrets/tasks/a/one", "{}").await;
    apply_file("prefix = 'secrets/tasks'").await.success();
    apply(&cluster, "prefix = 'empty'").await;
}

#[tokio::test]
async fn the_first_record_keeps_the_kinds_of_0_5() {
    let cluster = Cluster::start(1, 0).await;
    let agreed = json!({
        "example.com/v1/tasks": {"meanings": {r#"["/registry/example.com/tasks/","Task",true]"#: 0}, "since": 0},
        "example.com/v1/tasks host": {"meanings": {r#"[["host",""]]"#: 0}, "since": 0},
    });
    let store = cluster.stores[0].etcd();
    store.put(OF_0_5, agreed.to_string()).await;
    let bare = cluster.cli(&["collections", "apply"]).await;
    assert!(bare.failure().contains("tasks.example.com"));
    apply(&cluster, "").await;
}
