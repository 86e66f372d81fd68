//! A move to another prefix changes nothing about a kind.

use crate::harness::*;

#[tokio::test]
async fn a_move_is_refused_if_the_new_prefix_declares_a_kind_otherwise() {
    let cluster = Cluster::start(1, 0).await;
    let apply = async |prefix: &str, setting: &str| {
        let file = cluster.path().join("kinds.toml");
        let names = "group = 'a.b'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'";
        std::fs::write(&file, format!("[[collection]]\n{names}\n{setting}")).unwrap();
        let file = file.to_str().unwrap();
        let command = [
            "collections",
            "apply",
            file,
            "--prefix",
            prefix,
            "--tenant",
            prefix,
        ];
        cluster.cli(&command).await.success();
    };
    apply("/registry/", "writers = ['a']").await;
    for (key, setting) in [
        ("writers", "writers = ['b']"),
        ("owner", "writers = ['a']\nowner = 'host'"),
        (
            "status-subresource",
            "writers = ['a']\nstatus-subresource = true",
        ),
    ] {
        apply("/blue/", setting).await;
        let command = ["collections", "move", "--from=/registry/", "--to=/blue/"];
        let refusal = cluster.cli(&command).await.failure();
        assert!(
            refusal.contains(&format!("the {key} of tasks")),
            "{refusal}"
        );
    }
    let with_pods = "writers = ['a']\n[[collection]]\nplural = 'pods'\nprefix = 'workloads'";
    apply("/blue/", with_pods).await;
    let command = ["collections", "move", "--from=/registry/", "--to=/blue/"];
    let refusal = cluster.cli(&command).await.failure();
    assert!(
        refusal.contains("the default settings of pods"),
        "{refusal}"
    );
}
