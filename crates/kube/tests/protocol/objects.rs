//! Values that people really store, good and bad.

use tidemark_kube::{Decoded, Defect, Encoding, Format, MAX_NESTING, Renderer, Stored, decode};

use crate::{POD_KEY, get, object_model, pods, read};

fn served(value: &str) -> String {
    let (value, mut out) = (value.as_bytes(), Vec::new());
    let stored = Stored {
        key: POD_KEY,
        value,
        decoded: &decode(pods(), value),
        revision: 7,
    };
    Renderer::new(pods().clone(), Format::Object)
        .list_item(&mut out, stored, 0)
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

#[test]
fn a_bad_value_fails_with_its_key_and_the_cause() {
    let malformed = Decoded::Malformed;
    let cases: [(&[u8], Decoded, &str); 10] = [
        (b"", malformed(Defect::NotAnObject), "not a JSON object"),
        (b"[{}]", malformed(Defect::NotAnObject), "not a JSON object"),
        (b"{\"a\":1,}", malformed(Defect::Syntax(7)), "byte 7"),
        (b"{} {}", malformed(Defect::Syntax(3)), "byte 3"),
        (
            b"{\"a\":\"\xff\"}",
            malformed(Defect::Unicode(6)),
            "Unicode",
        ),
        (
            br#"{"a":"\ud800"}"#,
            malformed(Defect::Unicode(6)),
            "Unicode",
        ),
        (
            br#"{"metadata":[]}"#,
            malformed(Defect::Metadata),
            "metadata",
        ),
        (
            b"k8s\0\n\x09",
            Decoded::Foreign(Encoding::Protobuf),
            "protobuf",
        ),
        (
            b"k8s:enc:aescbc:v1:key1:",
            Decoded::Foreign(Encoding::Encrypted),
            "encrypted",
        ),
        (
            b"\xd9\xd9\xf7\xa0",
            Decoded::Foreign(Encoding::Cbor),
            "CBOR",
        ),
    ];
    for (value, decoded, cause) in cases {
        assert_eq!(decode(pods(), value), decoded);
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
            assert_eq!(
                decode(pods(), nested(depth).as_bytes()),
                Decoded::Malformed(Defect::TooDeep)
            );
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
