//! What clients and older releases are told of the declared kinds.

use serde_json::{Value, json};
use tidemark_history::Revision;
use tidemark_kube::{Catalog, CollectionsRecord, Declaration, Request};

fn kind(name: &str, version: &str) -> String {
    format!(
        "[[collection]]\ngroup = 'a.b'\nversion = '{version}'\nkind = 'K{name}'\nplural = '{name}s'\n"
    )
}

fn document(catalog: &Catalog, path: &str) -> Value {
    match super::request(catalog, path, "") {
        Ok(Request::Document(json, _)) => serde_json::from_slice(&json).unwrap(),
        other => panic!("{path} gave {other:?}"),
    }
}

#[test]
fn versions_are_preferred_in_the_order_of_kubernetes() {
    let order = [
        "v10",
        "v2",
        "v1",
        "v11beta2",
        "v3beta10",
        "v3beta2",
        "v12alpha1",
        "foo1",
        "foo10",
    ];
    let file = String::from_iter(order.map(|it| kind(it, it)));
    let group = document(&Catalog::new("/", &file).unwrap(), "/apis/a.b");
    let versions = group["versions"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(versions.map(|it| it["version"].clone())),
        order
    );
    assert_eq!(group["preferredVersion"]["version"], "v10");
}

#[test]
fn a_crds_own_singular_finds_its_kind_and_its_own_list_kind_is_named() {
    let names =
        json!({"kind": "WorkerPool", "plural": "pools", "singular": "pool", "listKind": "Pools"});
    let schema = json!({"openAPIV3Schema": {"type": "object"}});
    let versions = json!([{"name": "v1", "storage": true, "schema": schema}]);
    let crd = json!({
        "apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition",
        "spec": {"group": "a.b", "scope": "Cluster", "names": names, "versions": versions},
    });
    let parsed = Declaration::parse_with("[[collection]]\ncrd = 'a'", |_| Ok(crd.to_string()));
    let (declaration, notes) = parsed.unwrap();
    let served = document(
        &Catalog::declared("/", declaration).unwrap(),
        "/apis/a.b/v1",
    );
    assert_eq!(served["resources"][0]["shortNames"], json!(["pool"]));
    assert!(notes.concat().contains("listKind"), "{notes:?}");
}

#[test]
fn a_shown_file_takes_a_later_status_subresource_away() {
    let first = Declaration::parse(&kind("task", "v1")).unwrap();
    let later = Declaration::parse(&(kind("task", "v1") + "status-subresource = true")).unwrap();
    let saved = Declaration::parse(&first.to_toml().unwrap()).unwrap();
    assert_eq!(saved.replacing(&later), first);
}

#[test]
fn a_first_kind_can_be_appended_to_a_shown_file() {
    let (shown, task) = (
        Declaration::default().to_toml().unwrap(),
        kind("task", "v1"),
    );
    assert_eq!(Declaration::parse(&shown).unwrap(), Declaration::default());
    assert_eq!(
        Declaration::parse(&(shown + &task)).unwrap(),
        Declaration::parse(&task).unwrap()
    );
}

#[test]
fn a_default_kind_may_be_declared_with_its_default_settings() {
    for (settings, is_alike) in [
        ("plural = 'pods'\nowner = 'spec.nodeName'", true),
        (
            "plural = 'pods'\nowner = 'spec.nodeName'\nselectable = ['status.phase']",
            true,
        ),
        (
            "plural = 'pods'\nowner = 'spec.nodeName'\nnamespaced = true",
            true,
        ),
        (
            "plural = 'nodes'\nowner = 'metadata.name'\nstatus-subresource = true",
            true,
        ),
        (
            "plural = 'nodes'\nowner = 'metadata.name'\nprefix = 'nodes'",
            false,
        ),
        ("plural = 'pods'", false),
    ] {
        let declared = Declaration::parse(&format!("[[collection]]\n{settings}")).unwrap();
        let unlike = Declaration::default().settings_unlike(&declared);
        assert_eq!(unlike.is_empty(), is_alike, "{settings}");
    }
}

#[test]
fn a_move_that_was_only_announced_changes_no_meaning() {
    let present = Catalog::new("/registry/", "")
        .unwrap()
        .meanings("/registry/");
    let announced = serde_json::Map::from_iter(present.iter().map(|it| {
        let meanings = serde_json::json!({&it.text: 0, "about to change": 0});
        (
            it.name.clone(),
            serde_json::json!({"meanings": meanings, "since": 0}),
        )
    }));
    let announced = serde_json::to_vec(&announced).unwrap();
    let record = CollectionsRecord::of_0_5(&announced, Revision(9), &present).unwrap();
    for meaning in &present {
        assert_eq!(record.since_of(meaning), Revision(0));
    }
}
