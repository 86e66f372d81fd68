//! What a declared field reads as. Only the owner's can keep an object from being served.

use tidemark_kube::{Catalog, Collection, Decoded, decode};

use crate::read_from;

fn selects(catalog: &Catalog, path: &str, selector: &str, value: &[u8]) -> bool {
    let list = read_from(catalog, &format!("{path}?fieldSelector={selector}"), "");
    let decoded = decode(list.collection(), value);
    assert!(matches!(decoded, Decoded::Object(_)), "{decoded:?}");
    (list.selector).matches(&list.collection().key("shop", "web"), &decoded)
}

fn pods(more: &str) -> Catalog {
    Catalog::new(
        "/registry/",
        &format!("[[collection]]\nplural = 'pods'\n{more}"),
    )
    .unwrap()
}

const PODS: &str = "/api/v1/pods";
const TASKS: &str = "/apis/example.com/v1/tasks";

fn tasks(more: &str) -> Catalog {
    let kind = "group = 'example.com'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'";
    let fields = "owner = 'host'\nselectable = ['wish', 'pool']";
    Catalog::new(
        "/registry/",
        &format!("[[collection]]\n{kind}\n{fields}\n{more}"),
    )
    .unwrap()
}

#[test]
fn a_pod_that_does_not_convert_still_has_its_annotations_and_its_node() {
    let field = |tag: &[u8], bytes: &[u8]| [tag, &[bytes.len() as u8], bytes].concat();
    let metadata = field(b"\x62", b"\x0a\x04team\x12\x01a");
    let newer = field(b"\x9a\x06", b"x");
    let spec = [field(b"\x52", b"n1"), newer.clone()].concat();
    let pod = [
        field(b"\x0a", &[metadata, newer].concat()),
        field(b"\x12", &spec),
    ]
    .concat();
    let value = [
        &b"k8s\0\x0a\x09\x0a\x02v1\x12\x03Pod"[..],
        &field(b"\x12", &pod),
    ]
    .concat();
    let catalog = pods("selectable = ['team']\npaths = { team = 'metadata.annotations.team' }");
    assert!(selects(&catalog, PODS, "team=a,spec.nodeName=n1", &value));
}

#[test]
fn only_a_pods_own_spec_and_node_name_must_have_their_types() {
    let catalog = pods("selectable = ['metadata.annotations.spec', 'status.nodeName']");
    let value = br#"{"metadata":{"annotations":{"spec":"small"}},"status":{"nodeName":1}}"#;
    assert!(selects(
        &catalog,
        PODS,
        "metadata.annotations.spec=small",
        value
    ));
}

#[test]
fn a_field_may_be_declared_by_its_alias() {
    let value = br#"{"spec":{"nodeName":"n1"},"status":{"podIPs":[{"ip":"::1"}]}}"#;
    for more in ["owner = 'spec.host'", "indexed = ['spec.host']"] {
        assert!(selects(
            &pods(more),
            PODS,
            "spec.host=n1,status.podIPs=",
            value
        ));
    }
    let catalog = pods("owner = 'spec.host'");
    assert_eq!(
        catalog.find("", "v1", "pods").unwrap().owner_field(),
        Some("spec.nodeName")
    );
}

#[test]
fn an_empty_field_reads_as_its_fallback_reads_at_a_cache_and_at_its_source() {
    for more in [
        "fallbacks = { host = 'wish' }\ndefaults = { wish = 'n1' }",
        "fallbacks = { host = 'wish', wish = 'pool' }",
        "fallbacks = { host = 'wish', wish = 'pool', pool = 'host' }",
    ] {
        let (catalog, value) = (tasks(more), br#"{"host":"","pool":"n1"}"#);
        assert!(selects(&catalog, TASKS, "host=n1,wish=n1", value), "{more}");
        let definition = catalog
            .find("example.com", "v1", "tasks")
            .unwrap()
            .owner_definition();
        let at_source = Collection::with_owner_definition(&definition).unwrap();
        assert_eq!(
            decode(&at_source, value).owner(&at_source, b""),
            Some(&b"n1"[..])
        );
    }
}

#[test]
fn a_list_or_an_object_reads_neither_as_the_default_nor_as_the_fallback() {
    let catalog = tasks("fallbacks = { wish = 'host' }\ndefaults = { pool = 'all' }");
    let value = br#"{"wish":["n2"],"host":"n1","pool":{"at":1}}"#;
    assert!(selects(&catalog, TASKS, "wish!=n1,wish!=,pool!=all", value));
}

#[test]
fn a_source_indexes_a_kind_of_another_group_that_is_called_secrets() {
    let catalog = tasks("prefix = 'example.com/secrets'");
    let definition = catalog
        .find("example.com", "v1", "tasks")
        .unwrap()
        .owner_definition();
    assert!(Collection::with_owner_definition(&definition).is_some());
}

#[test]
fn a_prefix_that_repeats_the_root_or_has_a_stray_space_stops_the_start() {
    for prefix in ["registry/pods", "pods ", " pods/"] {
        let declared = format!("[[collection]]\nplural = 'pods'\nprefix = '{prefix}'");
        let refusal = Catalog::new("/registry/", &declared)
            .unwrap_err()
            .to_string();
        assert!(refusal.contains("prefix"), "{refusal}");
    }
}
