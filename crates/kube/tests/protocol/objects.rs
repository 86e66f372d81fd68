//! Values that people really store, good and bad.

use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{
    Catalog, Decoded, Defect, ForeignEncoding, Format, MAX_NESTING, Renderer, Shape, Stored,
    decode, decode_stored,
};

use crate::damage::is_damaged;
use crate::{POD_KEY, get, object_model, pods, read, read_from};

fn served(value: &str) -> String {
    let (value, mut out) = (value.as_bytes(), Vec::new());
    let stored = Stored {
        key: POD_KEY,
        value: ValueRef::Slice(value),
        decoded: &decode(pods(), value),
        revision: Revision(7),
    };
    Renderer::new(pods().clone(), Format::json(Shape::Object))
        .list_item(&mut out, stored, true, 0)
        .unwrap();
    String::from_utf8(out).unwrap()
}

#[test]
fn only_the_revision_is_added_to_a_complete_object() {
    let stored = r#"{"z":1.50,"metadata":{"name":"w\u0065b","namespace":"shop"},"kind":"Pod","apiVersion":"v1"}"#;
    assert_eq!(
        served(stored),
        stored.replace(r#"{"name""#, r#"{"resourceVersion":"7","name""#)
    );
}

#[test]
fn an_empty_object_gets_what_clients_need_from_its_key() {
    let expected = r#"{"kind":"Pod","apiVersion":"v1","metadata":{"name":"web","namespace":"shop","resourceVersion":"7"}}"#;
    for value in [
        "{}",
        "\u{feff}{\r\n}\r\n",
        r#"{"metadata":null,"kind":""}"#,
        r#"{"metadata":{}}"#,
    ] {
        assert_eq!(served(value), expected, "{value}");
    }
}

#[test]
fn a_client_sees_one_revision_and_one_set_of_labels_however_often_the_value_repeats_them() {
    let served = served(
        r#"{"metadata":{"labels":{"old":"1"}},
            "metadata":{"resourceVersion":"1","labels":{"app":"a","app":"b"},"resourceVersion":2}}"#,
    );
    assert_eq!(served.matches("resourceVersion").count(), 1, "{served}");
    assert_eq!(served.matches("labels").count(), 1, "{served}");
    assert!(
        served.contains(r#""labels":{"app":"b"}"#) && served.contains(r#""resourceVersion":"7""#),
        "{served}"
    );
}

pub fn defect_of(value: &[u8]) -> Option<Defect> {
    match decode_stored(pods(), POD_KEY, value, None) {
        Decoded::Malformed(malformed) => Some(malformed.defect),
        _ => None,
    }
}

#[test]
fn an_object_that_names_another_than_its_key_is_damaged() {
    let in_protobuf = |metadata: &[u8]| {
        let length = metadata.len() as u8;
        [
            b"k8s\0\x0a\x09\x0a\x02v1\x12\x03Pod\x12",
            &[length + 2, 0x0a, length][..],
            metadata,
        ]
        .concat()
    };
    let in_json = |metadata: &str| format!(r#"{{"metadata":{{{metadata}}}}}"#).into_bytes();
    for (value, is_other) in [
        (in_json(r#""name":"w\u0065b","namespace":"shop""#), false),
        (in_json(r#""name":"","namespace":null"#), false),
        (in_json(r#""name":"db","name":"web""#), false),
        (in_json(r#""name":"web","name":"db""#), true),
        (in_json(r#""name":"db""#), true),
        (in_json(r#""name":["web"]"#), true),
        (in_json(r#""name":"web","namespace":"staging""#), true),
        (in_protobuf(b"\x0a\x03web\x1a\x04shop"), false),
        (in_protobuf(b"\x0a\x02db"), true),
        (in_protobuf(b"\x0a\x03web\x1a\x04test"), true),
    ] {
        let shown = value.escape_ascii();
        let defect = defect_of(&value).map(|it| matches!(it, Defect::OtherObject(_)));
        assert_eq!(defect, is_other.then_some(true), "{shown}");
        assert_eq!(is_damaged(POD_KEY, &value), is_other, "{shown}");
    }
}

#[test]
fn a_spec_of_the_wrong_type_damages_only_a_pod() {
    for (value, is_misshapen) in [
        (r#"{"spec":"{}"}"#, true),
        (r#"{"spec":[{}]}"#, true),
        (r#"{"spec":{"nodeName":["n1"]}}"#, true),
        (r#"{"spec":{"nodeName":{}}}"#, true),
        (r#"{"metadata":{"labels":[]},"spec":null}"#, false),
        (r#"{"spec":{"nodeName":7}}"#, true),
        (r#"{"spec":1,"spec":{}}"#, false),
    ] {
        let defect = is_misshapen.then_some(Defect::OwnerType("spec.nodeName".to_owned().into()));
        assert_eq!(defect_of(value.as_bytes()), defect, "{value}");
        assert_eq!(is_damaged(POD_KEY, value.as_bytes()), is_misshapen);
        assert!(!is_damaged(b"/registry/configmaps/a/b", value.as_bytes()));
    }
}

#[test]
fn another_kind_in_a_pods_place_is_damaged_and_keeps_any_labels_and_fields_of_its_own() {
    for (value, says_nothing) in [
        (
            r#"{"kind":"List","items":[{"spec":{"nodeName":"n1"}}]}"#,
            true,
        ),
        (
            r#"{"kind":"Status","metadata":{},"status":"Failure"}"#,
            true,
        ),
        (r#"{"kind":"Task","spec":{"nodeName":"n1"}}"#, false),
        (r#"{"kind":"Task","metadata":{"labels":{"a":"b"}}}"#, false),
    ] {
        let defect = defect_of(value.as_bytes()).unwrap();
        assert_eq!(defect == Defect::NotAPod, says_nothing, "{value}");
        assert!(is_damaged(POD_KEY, value.as_bytes()));
    }
}

#[test]
fn a_damaged_value_is_selected_as_the_version_that_it_replaced() {
    let good = br#"{"metadata":{"labels":{"app":"a"}},"spec":{"nodeName":"n1"}}"#;
    // Whether it matches if it replaced `good`, nothing, and a version that is not known.
    for (query, expected) in [
        ("fieldSelector=spec.nodeName=n1", [true, false, true]),
        ("fieldSelector=spec.nodeName=n2", [false, false, true]),
        ("fieldSelector=spec.nodeName=", [false, false, true]),
        ("fieldSelector=spec.nodeName!=n1", [false, true, true]),
        ("labelSelector=app=a", [true, false, true]),
        ("labelSelector=!app", [false, true, true]),
        ("fieldSelector=metadata.name=web", [true; 3]),
        ("fieldSelector=metadata.namespace=other", [false; 3]),
    ] {
        let selector = read(&format!("/api/v1/pods?{query}")).selector;
        let found = [Some(&good[..]), Some(b""), None].map(|replaced| {
            selector.matches(POD_KEY, &decode_stored(pods(), POD_KEY, b"{,}", replaced))
        });
        assert_eq!(found, expected, "{query}");
    }
}

#[test]
fn a_bad_value_fails_with_its_key_and_the_cause() {
    let malformed = Ok;
    let cases: [(&[u8], Result<Defect, ForeignEncoding>, &str); 8] = [
        (b"", malformed(Defect::NotAnObject), "not a JSON object"),
        (b"[{}]", malformed(Defect::NotAnObject), "not a JSON object"),
        (b"{\"a\":1,}", malformed(Defect::Syntax(7)), "byte 7"),
        (b"{} {}", malformed(Defect::Syntax(3)), "byte 3"),
        (
            br#"{"metadata":[]}"#,
            malformed(Defect::Metadata),
            "metadata",
        ),
        (b"k8s\0\n\x09", malformed(Defect::Protobuf), "protobuf"),
        (
            b"k8s:enc:aescbc:v1:key1:",
            Err(ForeignEncoding::Encrypted),
            "encrypted",
        ),
        (b"\xd9\xd9\xf7\xa0", Err(ForeignEncoding::Cbor), "CBOR"),
    ];
    for (value, decoded, cause) in cases {
        assert_eq!(is_damaged(POD_KEY, value), decoded.is_ok());
        match decoded {
            Ok(defect) => assert_eq!(defect_of(value), Some(defect)),
            Err(encoding) => assert_eq!(decode(pods(), value), Decoded::Foreign(encoding)),
        }
        let status = get(&read("/api/v1/namespaces/shop/pods/web"), value, 0).unwrap_err();
        assert_eq!(status.code, 500);
        assert!(
            status.message.contains("/registry/pods/shop/web") && status.message.contains(cause),
            "{status}"
        );
    }
}

#[test]
fn nesting_is_accepted_up_to_the_limit_and_no_further() {
    for (open, close) in [("[", "]"), ("{\"a\":", "}")] {
        let nested = |depth: usize| {
            format!(
                "{{\"a\":{}0{}}}",
                open.repeat(depth - 1),
                close.repeat(depth - 1)
            )
        };
        assert!(served(&nested(MAX_NESTING)).ends_with(&nested(MAX_NESTING)[1..]));
        for depth in [MAX_NESTING + 1, MAX_NESTING * 500] {
            assert_eq!(defect_of(nested(depth).as_bytes()), Some(Defect::TooDeep));
        }
    }
}

#[test]
fn every_byte_is_judged_the_same_at_every_place_in_a_string() {
    for byte in 0..=u8::MAX {
        for place in 0..140 {
            let mut value = format!("{{\"a\":\"{}\"}}", "n".repeat(140)).into_bytes();
            value[6 + place] = byte;
            object_model::check(pods(), &value);
        }
    }
}

#[test]
fn broken_unicode_is_served_and_selected_as_kube_apiserver_reads_it() {
    let value = b"{\"metadata\":{\"annotations\":{\"a\":\"\\ud83d \\\\ud83d \\ude00\\ud83d\\ude00 \xe2\x82\"}},\
                  \"spec\":{\"nodeName\":\"n1\"}}";
    let own = read("/api/v1/pods?fieldSelector=spec.nodeName=n1");
    assert!(own.selector.matches(POD_KEY, &decode(pods(), value)));
    let pod = get(&read("/api/v1/namespaces/shop/pods/web"), value, 0).unwrap();
    assert_eq!(
        pod["metadata"]["annotations"]["a"],
        "\u{fffd} \\ud83d \u{fffd}\u{1f600} \u{fffd}\u{fffd}"
    );
}

#[test]
fn an_object_of_another_version_or_kind_fails_those_who_select_it() {
    for (named, cause) in [
        (r#""apiVersion":"v2""#, "equivalent-versions"),
        (r#""kind":"Node""#, "its kind is Node"),
    ] {
        let value = format!(r#"{{{named},"spec":{{"nodeName":"n1"}}}}"#).into_bytes();
        let selects = |node| {
            let list = read(&format!("/api/v1/pods?fieldSelector=spec.nodeName={node}"));
            list.selector.matches(POD_KEY, &decode(pods(), &value))
        };
        assert!(selects("n1") && !selects("n2"));
        let status = get(&read("/api/v1/namespaces/shop/pods/web"), &value, 0).unwrap_err();
        assert_eq!(status.code, 500);
        assert!(
            status.message.contains("/registry/pods/shop/web") && status.message.contains(cause),
            "{status}"
        );
    }
}

#[test]
fn an_equivalent_version_is_served_as_the_collections_own() {
    let declared = "[[collection]]\nplural = 'pods'\nequivalent-versions = ['v1beta3']";
    let catalog = Catalog::new("/registry/", declared).unwrap();
    let read = read_from(&catalog, "/api/v1/namespaces/shop/pods/web", "");
    let protobuf = b"k8s\0\x0a\x0e\x0a\x07v1beta3\x12\x03Pod\x12\0";
    for value in [&br#"{"apiVersion":"v1beta3"}"#[..], protobuf] {
        assert_eq!(get(&read, value, 0).unwrap()["apiVersion"], "v1");
        assert!(matches!(defect_of(value), Some(Defect::OtherObject(_))));
    }
}
