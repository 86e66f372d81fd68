//! The store and every cache agree on what is damaged, and on whom that concerns.

use tidemark_history::Value;
use tidemark_kube::{Catalog, Decoded, decode_stored, note_for, note_of};

use crate::{CATALOG, POD_KEY, read_from};

/// Whether the store keeps a note when `value` replaces an empty object.
pub fn is_damaged(key: &[u8], value: &[u8]) -> bool {
    note_for(key, value, &Value::from(&b"{}"[..]), 1).is_some()
}

/// What a cache makes of the last of `versions`, given only that and the store's note.
fn after_writing(catalog: &Catalog, key: &[u8], versions: &[&str]) -> Decoded {
    let mut stored = Value::from(versions[0].as_bytes());
    for (version, value) in (1..).zip(&versions[1..]) {
        let note = note_for(key, value.as_bytes(), &stored, version);
        stored = Value::from(value.as_bytes()).replacing(note);
    }
    let note = note_of(&stored, versions.len() as i64);
    decode_stored(
        catalog.collection_of(key).unwrap(),
        key,
        &stored.read(),
        note,
    )
}

fn is_served(decoded: &Decoded) -> bool {
    matches!(decoded, Decoded::Object(_))
}

const NOT_THAT_POD: [&str; 11] = [
    "{",
    "{}",
    r#"{"replicas":3}"#,
    r#"{"spec":"{}"}"#,
    r#"{"kind":"List"}"#,
    r#"{"kind":"ConfigMap","metadata":{"labels":{"app":"shop"}}}"#,
    r#"{"apiVersion":"v2","spec":{}}"#,
    r#"{"metadata":{"name":"else"},"spec":{"nodeName":"n3"}}"#,
    r#"{"metadata":{"namespace":"else"},"spec":{}}"#,
    r#"{"metadata":{"labels":{"tier":2}},"spec":{}}"#,
    "k8s\0\x0a\x0f\x0a\x02v1\x12\x09ConfigMap\x12\0",
];

#[test]
fn whatever_is_written_over_a_pod_concerns_its_node_and_no_other_under_any_prefix() {
    let moved = "[[collection]]\nplural = 'pods'\nprefix = 'workloads'\nowner = 'spec.nodeName'";
    let moved = Catalog::new("/registry/", moved).unwrap();
    let [earlier, good] = ["n2", "n1"].map(|node| format!(r#"{{"spec":{{"nodeName":"{node}"}}}}"#));
    for (catalog, key) in [
        (&*CATALOG, POD_KEY),
        (&moved, b"/registry/workloads/shop/web"),
    ] {
        let on = |node| format!("/api/v1/pods?fieldSelector=spec.nodeName={node}");
        let [own, other] = ["n1", "n2"].map(|node| read_from(catalog, &on(node), "").selector);
        for first in NOT_THAT_POD {
            for second in NOT_THAT_POD {
                for versions in [
                    &[&*earlier, &good, first][..],
                    &[&good, first, second, first],
                ] {
                    let decoded = after_writing(catalog, key, versions);
                    assert!(!is_served(&decoded), "{versions:?}");
                    assert!(own.matches(key, &decoded), "{versions:?}");
                    assert!(!other.matches(key, &decoded), "{versions:?}");
                }
            }
        }
        for versions in [
            &[&*good, "{", r#"{"spec":{}}"#][..],
            &[r#"{"spec":{}}"#, "{", "{}"],
        ] {
            assert!(is_served(&after_writing(catalog, key, versions)));
        }
    }
}

#[test]
fn a_kind_that_only_resembles_pods_is_selected_as_its_own_last_good_version() {
    let declared = "[[collection]]\ngroup = 'example.com'\nversion = 'v1'\nkind = 'Metrics'\nplural = 'pods'\nowner = 'host'";
    let catalog = Catalog::new("/registry/", declared).unwrap();
    let key = b"/registry/example.com/pods/shop/web";
    let on = |node| format!("/apis/example.com/v1/pods?fieldSelector=host={node}");
    let [own, other] = ["n1", "n2"].map(|node| read_from(&catalog, &on(node), "").selector);
    let first = r#"{"host":"n2","spec":{"nodeName":"n2"}}"#;
    for good in [
        r#"{"kind":"Metrics","host":"n1"}"#,
        r#"{"spec":1,"host":"n1"}"#,
        r#"{"host":"n1"}"#,
    ] {
        assert!(is_served(&after_writing(&catalog, key, &[first, good])));
        let decoded = after_writing(&catalog, key, &[first, good, good, "{", "["]);
        assert!(
            own.matches(key, &decoded) && !other.matches(key, &decoded),
            "{good}"
        );
    }
}

#[test]
fn a_label_that_is_no_string_fails_those_who_select_it_or_the_version_before() {
    let key = b"/registry/configmaps/shop/web";
    let labelled = |labels: &str| format!(r#"{{"metadata":{{"labels":{labels}}}}}"#);
    let selects = |selector: &str, decoded: &Decoded| {
        let list = read_from(
            &CATALOG,
            &format!("/api/v1/configmaps?labelSelector={selector}"),
            "",
        );
        list.selector.matches(key, decoded)
    };
    let good = labelled(r#"{"tier":"1"}"#);
    for labels in [r#"{"tier":2}"#, r#"{"tier":{}}"#, r#"["tier=1"]"#] {
        let decoded = after_writing(&CATALOG, key, &[&good, &labelled(labels)]);
        assert!(
            !is_served(&decoded) && selects("tier=1", &decoded) && !selects("tier=3", &decoded)
        );
    }
    assert!(selects(
        "tier=2",
        &after_writing(&CATALOG, key, &[&labelled(r#"{"tier":2}"#)])
    ));
    let null = after_writing(&CATALOG, key, &[&labelled(r#"{"tier":null}"#)]);
    assert!(is_served(&null) && selects("tier=", &null) && !selects("!tier", &null));
}

#[test]
fn no_two_keys_are_served_under_one_name() {
    for (key, value) in [
        (&b"/registry/pods/shop/caf\xe9"[..], "{}"),
        (b"/registry/pods//shop/web", "{}"),
        (b"/registry/pods/shop/7", r#"{"metadata":{"name":7}}"#),
    ] {
        let decoded = after_writing(&CATALOG, key, &[value, value]);
        assert!(!is_served(&decoded) && !decoded.could_be_anybodys());
    }
}

#[test]
fn a_damaged_value_in_protobuf_is_noted_although_it_leaves_out_its_type() {
    let cut_short = "\x12\x05\x12\x03\x52\x02n";
    for named in ["\x0a\x05\x12\x03Pod", "\x0a\x04\x0a\x02v1", "\x0a\0"] {
        let versions = [
            r#"{"spec":{"nodeName":"n2"}}"#,
            &format!("k8s\0{named}{cut_short}"),
        ];
        let decoded = after_writing(&CATALOG, POD_KEY, &versions);
        assert!(!is_served(&decoded) && !decoded.could_be_anybodys());
    }
}

#[test]
fn the_note_beside_a_pods_first_damage_is_the_plain_version_that_older_caches_read() {
    let good = br#"{"spec":{"nodeName":"n1"}}"#;
    for value in NOT_THAT_POD {
        let note = note_for(POD_KEY, value.as_bytes(), &Value::from(&good[..]), 1);
        assert_eq!(note.as_deref(), Some(&good[..]), "{value}");
    }
}

#[test]
fn a_pod_that_loses_its_spec_is_damaged_also_where_pods_have_equivalent_versions() {
    let declared = "[[collection]]\nplural = 'pods'\nequivalent-versions = ['v1beta3']";
    let catalog = Catalog::new("/registry/", declared).unwrap();
    let own = read_from(&catalog, "/api/v1/pods?fieldSelector=spec.nodeName=n1", "").selector;
    let versions = [r#"{"spec":{"nodeName":"n1"}}"#, "{}", "{}"];
    for count in [2, 3] {
        let decoded = after_writing(&catalog, POD_KEY, &versions[..count]);
        assert!(!is_served(&decoded) && own.matches(POD_KEY, &decoded));
    }
}
