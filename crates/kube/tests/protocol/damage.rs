//! The store and every cache agree on what is damaged, and on whom that concerns.

use serde_json::json;
use tidemark_history::Value;
use tidemark_kube::{
    Catalog, Decoded, LOST_VERSION, Verdict, decode_stored, judge, judge_overwrite,
};

use crate::{CATALOG, POD_KEY, read_from};

/// Whether the store refuses `value`, whatever it replaces.
pub fn is_damaged(key: &[u8], value: &[u8]) -> bool {
    is_damaged_in(&CATALOG, key, value)
}

fn is_damaged_in(catalog: &Catalog, key: &[u8], value: &[u8]) -> bool {
    let collection = catalog.collection_of(key).unwrap();
    matches!(judge(collection, key, value), Verdict::Damaged(_))
}

/// Whether the store refuses `value` in the place of `old`.
fn is_refused(catalog: &Catalog, key: &[u8], [old, value]: [&str; 2]) -> bool {
    let (collection, old) = (
        catalog.collection_of(key).unwrap(),
        Value::from(old.as_bytes()),
    );
    match judge(collection, key, value.as_bytes()) {
        Verdict::Partial => judge_overwrite(collection, key, value.as_bytes(), (&old, 2)).is_some(),
        verdict => verdict != Verdict::Acceptable,
    }
}

/// What a cache makes of the last of `versions`, if it has seen them all.
fn after_writing(catalog: &Catalog, key: &[u8], versions: &[&str]) -> Decoded {
    let (collection, mut last_good) = (catalog.collection_of(key).unwrap(), "");
    let mut last = None;
    for value in versions {
        let decoded = decode_stored(
            collection,
            key,
            value.as_bytes(),
            Some(last_good.as_bytes()),
        );
        if is_served(&decoded) {
            last_good = value;
        }
        last = Some(decoded);
    }
    last.unwrap()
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
            assert!(is_refused(catalog, key, [&good, first]), "{first}");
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
fn every_object_is_served_under_a_name_of_its_own_that_a_get_finds() {
    for (key, value) in [
        (&b"/registry/pods/shop/caf\xe9"[..], "{}"),
        (b"/registry/pods//shop/web", "{}"),
        (b"/registry/pods/web", "{}"),
        (b"/registry/pods/shop/", "{}"),
        (b"/registry/pods/shop/..", "{}"),
        (b"/registry/pods/shop/web/1", "{}"),
        (b"/registry/minions/shop/n1", "{}"),
        (b"/registry/pods/shop/7", r#"{"metadata":{"name":7}}"#),
    ] {
        let decoded = after_writing(&CATALOG, key, &[value, value]);
        assert!(is_damaged(key, value.as_bytes()));
        assert!(!is_served(&decoded) && !decoded.could_be_anybodys());
    }
}

#[test]
fn damaged_protobuf_is_refused_although_it_leaves_out_its_type() {
    let lease = b"/registry/leases/shop/web";
    for (key, object) in [
        (POD_KEY, "\x12\x05\x12\x03\x52\x02n"),
        (lease, "\x12\x04\x12\x02\x08\x07"),
    ] {
        for named in ["\x0a\x04\x0a\x02v1", "\x0a\0"] {
            assert!(is_damaged(key, format!("k8s\0{named}{object}").as_bytes()));
        }
    }
}

#[test]
fn of_the_two_versions_in_a_note_of_0_5_each_collection_takes_its_own() {
    let [other, pod] =
        ["a", "b"].map(|app| json!({"metadata": {"labels": {"app": app}}}).to_string());
    let length = (other.len() as u32).to_le_bytes();
    let note = [b"\0two", &length, other.as_bytes(), pod.as_bytes()].concat();
    for (plural, app) in [("configmaps", "a"), ("pods", "b")] {
        let key = format!("/registry/{plural}/shop/web").into_bytes();
        let decoded = decode_stored(
            CATALOG.collection_of(&key).unwrap(),
            &key,
            b"{",
            Some(&note),
        );
        for asked in ["a", "b"] {
            let read = read_from(
                &CATALOG,
                &format!("/api/v1/{plural}?labelSelector=app={asked}"),
                "",
            );
            assert_eq!(read.selector.matches(&key, &decoded), asked == app);
        }
    }
}

const TASK_KEY: &[u8] = b"/registry/example.com/tasks/shop/web";

fn tasks(settings: &str) -> Catalog {
    let kind =
        "[[collection]]\ngroup = 'example.com'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'";
    Catalog::new("/registry/", &format!("{kind}\n{settings}")).unwrap()
}

#[test]
fn a_declared_kind_leaves_its_owner_only_by_a_whole_object() {
    let with_fallback = "owner = 'status.host'\nselectable = ['spec.wish']\nfallbacks = { 'status.host' = 'spec.wish' }";
    let (spec, status) = (r#"{"spec":{}}"#, r#"{"status":{"phase":"Running"}}"#);
    for (settings, owned, mistakes, removals) in [
        (
            "owner = 'spec.host'",
            r#"{"spec":{"host":"h1"}}"#,
            [
                status,
                r#"{"size":1}"#,
                r#"{"spec":{"host":["h1"]}}"#,
                r#"{"spec":"{}"}"#,
            ],
            [spec, r#"{"spec":{"host":7}}"#],
        ),
        (
            "owner = 'host'",
            r#"{"host":"h1"}"#,
            [
                status,
                "{}",
                r#"{"host":{}}"#,
                r#"{"metadata":{"name":"web"}}"#,
            ],
            [r#"{"size":1}"#, r#"{"host":null}"#],
        ),
        (
            with_fallback,
            r#"{"spec":{"wish":"h1"}}"#,
            [
                status,
                "{}",
                r#"{"spec":{"wish":[]}}"#,
                r#"{"spec":{},"status":7}"#,
            ],
            [spec, r#"{"status":{"host":"h2"}}"#],
        ),
    ] {
        let catalog = tasks(settings);
        let collection = catalog.collection_of(TASK_KEY).unwrap();
        for value in mistakes {
            let decoded = after_writing(&catalog, TASK_KEY, &[owned, value, value]);
            assert!(!is_served(&decoded), "{value}");
            assert_eq!(
                decoded.owner(collection, TASK_KEY),
                Some(&b"h1"[..]),
                "{value}"
            );
            assert!(is_refused(&catalog, TASK_KEY, [owned, value]), "{value}");
            let lost = decode_stored(collection, TASK_KEY, value.as_bytes(), Some(LOST_VERSION));
            assert!(lost.could_be_anybodys(), "{value}");
        }
        for value in removals {
            assert!(
                is_served(&after_writing(&catalog, TASK_KEY, &[owned, value])),
                "{value}"
            );
            assert!(!is_refused(&catalog, TASK_KEY, [owned, value]), "{value}");
        }
        assert!(!is_refused(&catalog, TASK_KEY, [spec, status]));
        assert!(is_refused(&catalog, TASK_KEY, ["unreadable", status]));
    }
    assert!(!is_refused(&tasks(""), TASK_KEY, ["unreadable", status]));
}

#[test]
fn the_store_takes_whatever_a_kube_apiserver_may_write_and_no_imitation_without_a_uid() {
    let catalog = tasks("owner = 'spec.host'");
    let object = |version: &str, kind: &str, namespace: &str, rest: &str| {
        let metadata = json!({"name": "web", "namespace": namespace, "uid": "u1"});
        format!(r#"{{"apiVersion":"{version}","kind":"{kind}","metadata":{metadata}{rest}}}"#)
    };
    let deep = format!(
        r#","spec":{{"x":{}{}}}"#,
        "[".repeat(9000),
        "]".repeat(9000)
    );
    let (task, lease) = ("example.com/v1", &b"/registry/leases/shop/web"[..]);
    let retyped = "k8s\0\x0a\x09\x0a\x02v1\x12\x03Pod\x12\x15\x0a\x0f\x0a\x03web\x1a\x04shop\x2a\x02u1\x12\x02\x50\x07";
    for (key, value) in [
        (
            lease,
            object("coordination.k8s.io/v1beta1", "Lease", "shop", ""),
        ),
        (
            POD_KEY,
            "apiVersion: v1\nkind: Pod\nmetadata:\n  uid: u1\n".into(),
        ),
        (POD_KEY, retyped.into()),
        (TASK_KEY, object("example.com/v2", "Task", "shop", "")),
        (TASK_KEY, object(task, "Task", "shop", &deep)),
        (TASK_KEY, object(task, "Task", "shop", r#","status":{}"#)),
        // The collection is declared wrongly for these.
        (TASK_KEY, object(task, "Chore", "shop", "")),
        (
            TASK_KEY,
            object(task, "Task", "shop", r#","spec":{"host":[]}"#),
        ),
        (
            b"/registry/example.com/tasks/web",
            object(task, "Task", "", ""),
        ),
    ] {
        let owned = r#"{"spec":{"host":"h1"}}"#;
        assert!(!is_refused(&catalog, key, [owned, &value]), "{value:.200}");
        let imitation = value
            .replace("uid", "uix")
            .replace("\x2a\x02u1", "\x12\x02u1");
        assert!(
            is_refused(&catalog, key, [owned, &imitation]),
            "{value:.200}"
        );
    }
    for value in [
        &b"k8s:enc:kms:v2:x"[..],
        b"\xd9\xd9\xf7\xa0",
        retyped.as_bytes(),
    ] {
        assert!(!is_damaged_in(&catalog, TASK_KEY, value));
    }
    for (key, value) in [
        (POD_KEY, object("v1", "Service", "shop", r#","spec":{}"#)),
        (POD_KEY, object("v1", "Pod", "shop", r#","spec":7"#)),
        (TASK_KEY, object(task, "Task", "staging", "")),
        (TASK_KEY, object(task, "Task", "shop", ",")),
        (TASK_KEY, "k8s\0\x0a".into()),
    ] {
        assert!(is_damaged_in(&catalog, key, value.as_bytes()), "{value}");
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

#[test]
fn the_store_takes_an_event_whose_name_kube_apiserver_has_cut_inside_a_character() {
    let field = |number: u8, bytes: &[u8]| [&[number << 3 | 2, bytes.len() as u8], bytes].concat();
    let key = b"/registry/events/a/x\xc3";
    let is_taken = |uid: &[u8]| {
        let metadata = [field(1, b"x\xc3"), field(3, b"a"), field(5, uid)].concat();
        let kind = [field(1, b"v1"), field(2, b"Event")].concat();
        let value = [
            b"k8s\0".to_vec(),
            field(1, &kind),
            field(2, &field(1, &metadata)),
        ]
        .concat();
        let events = super::CATALOG.collection_of(key).unwrap();
        tidemark_kube::judge(events, key, &value) == tidemark_kube::Verdict::Acceptable
    };
    assert!(is_taken(b"uid"));
    assert!(!is_taken(b""));
}
