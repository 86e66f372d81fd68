//! `tidemark collections` refuses a step that would hide objects, or that a cache of 0.5.0 would miss.

use super::definitions::*;
use super::*;
use crate::harness::{Cluster, until};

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
    let writer = async {
        until("the command", async || store.get(OF_0_5).await.is_some()).await;
        store.put_pod("late", "n1").await;
    };
    let (output, ()) = tokio::join!(cluster.cli(&MOVE), writer);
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

async fn store_with_tasks_of_0_5() -> (Cluster, String) {
    let cluster = Cluster::start(1, 0).await;
    let agreed = json!({
        "example.com/v1/tasks": {"meanings": {r#"["/registry/example.com/tasks/","Task",true]"#: 0}, "since": 0},
        "example.com/v1/tasks host": {"meanings": {r#"[["host",""]]"#: 0}, "since": 0},
    });
    let store = cluster.stores[0].etcd();
    store.put(OF_0_5, agreed.to_string()).await;
    (cluster, agreed.to_string())
}

#[tokio::test]
async fn the_first_record_keeps_the_kinds_of_0_5_and_a_change_reaches_its_key() {
    let (cluster, _) = store_with_tasks_of_0_5().await;
    let bare = cluster.cli(&["collections", "apply"]).await;
    assert!(bare.failure().contains("tasks.example.com"));
    apply(&cluster, "").await;
    let changed = apply(&cluster, BY_WISH).await;
    let value = cluster.stores[0].etcd().get(OF_0_5).await.unwrap();
    let entry = &serde_json::from_str::<Value>(&value).unwrap()["example.com/v1/tasks host"];
    assert_eq!(entry["meanings"], json!({r#"[["wish",""]]"#: 0}));
    assert!(entry["since"].as_i64().unwrap() >= changed);
}

#[tokio::test]
async fn a_step_is_refused_while_a_cache_of_0_5_speaks_for_the_old_meaning() {
    let (cluster, agreed) = store_with_tasks_of_0_5().await;
    let store = cluster.stores[0].etcd();
    let file = declare(&cluster, "new", BY_WISH).replace("--collections=", "");
    for command in [&["collections", "apply", &file][..], &MOVE] {
        // Such a cache writes the key again once it finds a second meaning there.
        let old_cache = async {
            let read = async || store.get(OF_0_5).await.unwrap();
            until("a dispute", async || read().await != agreed).await;
            store.put(OF_0_5, read().await).await;
            std::future::pending().await
        };
        let refusal = tokio::select! {
            output = cluster.cli(command) => output.failure(),
            never = old_cache => never,
        };
        assert!(refusal.contains("0.5.0"), "{refusal}");
        assert_eq!(store.get(OF_0_5).await.unwrap(), agreed);
        if store.get(RECORD).await.is_none() {
            apply(&cluster, "").await;
        }
    }
}
