//! The record of a prefix's collections, as the store holds it.

use serde_json::json;
use tidemark_history::Revision;
use tidemark_kube::{Catalog, CollectionsRecord, Declaration, MAX_OWNED_KINDS, RecordError};

const ROOT: &str = "/registry/";

fn tasks(plural: &str, more: &str) -> String {
    let kind = "group = 'example.com'\nversion = 'v1'\nkind = 'Task'\nowner = 'host'";
    format!("[[collection]]\n{kind}\nplural = '{plural}'\n{more}\n")
}

/// `record` after `file` was applied to it at `revision`.
fn apply(record: CollectionsRecord, file: &str, revision: i64) -> CollectionsRecord {
    let written = record.changed_to(&Catalog::new(ROOT, file).unwrap(), ROOT);
    CollectionsRecord::decode(&written.encode(), Revision(revision)).unwrap()
}

/// The names from which a read can go on only since some revision.
fn limits(record: &CollectionsRecord) -> Vec<(String, i64)> {
    let meanings = record.catalog(ROOT).unwrap().meanings(ROOT).into_iter();
    let all = meanings.map(|it| (it.name.clone(), record.since_of(&it).0));
    all.filter(|(_, since)| *since > 0).collect()
}

#[test]
fn only_a_name_that_has_stood_for_something_else_is_dated() {
    let record = apply(CollectionsRecord::default(), &tasks("tasks", ""), 10);
    let record = apply(record, &tasks("tasks", "selectable = ['wish']"), 20);
    assert_eq!(limits(&record), []);
    let host = [("example.com/v1/tasks host".to_owned(), 30)];
    let record = apply(record, &tasks("tasks", "paths = { host = 'wish' }"), 30);
    assert_eq!(limits(&record), host);

    // The record remembers a kind that is not declared for a while.
    let record = apply(record, "", 40);
    let same = tasks("tasks", "paths = { host = 'wish' }");
    assert_eq!(limits(&apply(record.clone(), &same, 50)), host);
    assert_eq!(limits(&apply(record, &tasks("tasks", ""), 50))[0].1, 50);
}

#[test]
fn a_default_collection_is_dated_when_it_is_changed_and_when_it_is_changed_back() {
    let moved = "[[collection]]\nplural = 'pods'\nprefix = 'moved'";
    let record = apply(CollectionsRecord::default(), moved, 10);
    assert_eq!(limits(&record), [("v1/pods".to_owned(), 10)]);
    assert_eq!(limits(&apply(record, "", 20)), [("v1/pods".to_owned(), 20)]);
}

#[test]
fn a_stored_record_keeps_its_format() {
    let stored = json!({
        "format": 1,
        "collections": [{"group": "apps", "plural": "deployments", "shared": true}],
        "since": 5,
        "meanings": {"v1/pods": {"text": r#"["/registry/pods/","Pod",true]"#, "since": 900}},
    });
    let record = CollectionsRecord::decode(stored.to_string().as_bytes(), Revision(7)).unwrap();
    // It was copied from a store that had come further.
    assert_eq!(limits(&record), [("v1/pods".to_owned(), 7)]);
    let catalog = record.catalog(ROOT).unwrap();
    assert_eq!(record.since(&catalog), Revision(5));
    assert!(catalog.find("apps", "v1", "deployments").unwrap().shared);
    let file = record.collections.to_toml().unwrap();
    assert_eq!(Declaration::parse(&file).unwrap(), record.collections);
}

#[test]
fn what_a_later_release_adds_is_never_misread() {
    let decode = |stored: serde_json::Value| {
        CollectionsRecord::decode(stored.to_string().as_bytes(), Revision(7))
    };
    let collections = json!([{"plural": "pods", "later": 1}]);
    let stored =
        json!({"format": 1, "collections": collections, "since": 0, "meanings": {}, "note": 1});
    let catalog = decode(stored).unwrap().catalog(ROOT).unwrap();
    let unknown = |plural| catalog.find("", "v1", plural).unwrap().unknown_key.clone();
    assert_eq!(unknown("pods").as_deref(), Some("later"));
    assert_eq!(unknown("nodes"), None);
    let newer = decode(json!({"format": 2}));
    assert!(matches!(newer, Err(RecordError::Newer(2))));
    assert!(matches!(decode(json!({})), Err(RecordError::Damaged(_))));
    assert!(Declaration::parse("[[collection]]\nplural = 'pods'\nlater = 1").is_err());
}

#[test]
fn the_first_record_takes_over_the_limits_of_0_5() {
    let file = tasks("tasks", "selectable = ['wish']");
    let own = Catalog::new(ROOT, &file).unwrap().meanings(ROOT);
    let old = json!({
        "example.com/v1/tasks": {"meanings": {r#"["/registry/example.com/tasks/","Task",true]"#: 0}, "since": 0},
        "example.com/v1/tasks host": {"meanings": {r#"[["host",""]]"#: 4}, "since": 12},
        "example.com/v1/tasks wish": {"meanings": {r#"[["wish",""]]"#: 1, r#"[["a",""]]"#: 2}, "since": 0},
    });
    let old = CollectionsRecord::of_0_5(old.to_string().as_bytes(), Revision(15), &own);
    let expected = [("host", 12), ("wish", 20)];
    assert_eq!(
        limits(&apply(old.unwrap(), &file, 20)),
        expected.map(|(name, since)| (format!("example.com/v1/tasks {name}"), since))
    );
}

#[test]
fn no_more_kinds_may_have_an_owner_than_a_source_can_index() {
    let file = |kinds| String::from_iter((0..kinds).map(|nth| tasks(&format!("tasks{nth}"), "")));
    assert!(Catalog::new(ROOT, &file(MAX_OWNED_KINDS - 1)).is_ok());
    let refusal = Catalog::new(ROOT, &file(MAX_OWNED_KINDS)).unwrap_err();
    assert!(refusal.to_string().contains("at most 16 collections"));
}

#[test]
fn no_two_prefixes_share_a_key() {
    use tidemark_kube::own_keys::{listing_key, prefix_of_listing, prefix_of_record, record_key};
    for prefix in ["/team/a/", "/team_a/", "/team%2Fa/", "team/a/", "/"] {
        let listed = prefix_of_listing(listing_key(prefix).as_bytes());
        let recorded = prefix_of_record(record_key(prefix).as_bytes());
        assert_eq!([listed.unwrap(), recorded.unwrap()], [prefix; 2]);
    }
}
