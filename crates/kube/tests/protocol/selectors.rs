//! The edges of the selector grammars, and what selectors tell indexes and authorization.

use tidemark_kube::{MAX_REQUIREMENTS, MAX_SELECTOR_BYTES, Selector, Status, TermKind, decode};

use crate::{POD_KEY, pods, read};

fn parse(labels: &str, fields: &str) -> Result<Selector, Status> {
    Selector::parse(pods().clone(), labels, fields)
}

#[test]
fn bad_label_selectors_are_refused() {
    let long_value = format!("a={}", "v".repeat(64));
    for text in [
        ",",
        "a,",
        ",a",
        "a,,b",
        "a b",
        "=a",
        "!",
        "!a=b",
        "!!a",
        "a===b",
        "a=b=c",
        "a=(b)",
        "a in",
        "a in b",
        "a in (b",
        "a in (b c)",
        "a in (b))",
        "a>b",
        "a>",
        "a>-1",
        "a>=1",
        "a<99999999999999999999",
        "-a",
        "a=b/c",
        "a/b/c",
        "/a",
        "A.com/a",
        "a..b/c",
        "é",
        "a\0",
        &long_value,
    ] {
        let status = parse(text, "").expect_err(text);
        assert!(
            status.code == 400 && status.message.contains("labelSelector"),
            "{status}"
        );
    }
}

#[test]
fn bad_field_selectors_are_refused() {
    for (text, cause) in [
        ("spec.nodeName", "can't understand"),
        ("spec.nodeName in (a)", "can't understand"),
        ("spec.color=red", "field label not supported: spec.color"),
        ("=", "field label not supported"),
        ("spec.nodeName=a=b", "unescaped"),
        ("spec.nodeName=a\\b", "escape"),
        ("spec.nodeName=a\\", "escape"),
    ] {
        let status = parse("", text).expect_err(text);
        assert!(
            status.code == 400 && status.message.contains(cause),
            "{status}"
        );
    }
}

#[test]
fn different_spellings_of_one_selector_are_equal() {
    for (one, other) in [
        ("a=b,c", " c , a in (b,b)"),
        ("a in ()", "a="),
        ("a notin (b,)", "a notin (,b)"),
        ("", " "),
    ] {
        assert_eq!(parse(one, ""), parse(other, ""));
    }
    assert_eq!(
        parse("", ",metadata.namespace==shop,").unwrap(),
        read("/api/v1/namespaces/shop/pods").selector
    );
    assert_ne!(
        read("/api/v1/pods").selector,
        read("/api/v1/nodes").selector
    );
}

#[test]
fn selectors_are_limited_in_length() {
    let field = |length: usize| format!("spec.nodeName={}", "a".repeat(length - 14));
    let label = |length: usize| format!("a{}", " ".repeat(length - 1));
    assert!(parse(&label(MAX_SELECTOR_BYTES), &field(MAX_SELECTOR_BYTES)).is_ok());
    for length in [MAX_SELECTOR_BYTES + 1, MAX_SELECTOR_BYTES * 10] {
        assert!(
            parse(&label(length), "")
                .unwrap_err()
                .message
                .contains("the limit is 16384")
        );
        assert!(
            parse("", &field(length))
                .unwrap_err()
                .message
                .contains("the limit is 16384")
        );
    }
}

#[test]
fn absent_fields_read_as_in_kube_apiserver() {
    let unscheduled = decode(pods(), b"{}");
    assert!(
        parse("", "spec.nodeName=,spec.hostNetwork=false")
            .unwrap()
            .matches(POD_KEY, &unscheduled)
    );
    let on_host = decode(pods(), br#"{"spec":{"hostNetwork":true}}"#);
    assert!(
        parse("", "spec.hostNetwork=true")
            .unwrap()
            .matches(POD_KEY, &on_host)
    );
}

#[test]
fn a_malformed_value_has_only_its_key_and_a_foreign_one_could_be_anything() {
    let malformed = decode(
        pods(),
        br#"{"metadata":{"labels":{"app":"x"}},"spec":{"nodeName":"n1"}"#,
    );
    let foreign = decode(pods(), b"k8s:enc:");
    for (labels, fields, matches) in [
        ("", "", true),
        ("app!=x", "metadata.name=web,metadata.namespace=shop", true),
        ("", "spec.nodeName=", false),
        ("app=x", "", false),
        ("", "spec.nodeName=n1", false),
        ("", "metadata.name=other", false),
    ] {
        let selector = parse(labels, fields).unwrap();
        assert_eq!(
            selector.matches(POD_KEY, &malformed),
            matches,
            "{labels} {fields}"
        );
        assert!(selector.matches(POD_KEY, &foreign));
    }
}

#[test]
fn only_equalities_on_indexed_things_become_terms() {
    let selector = parse(
        "a=1,b!=2,c in (3,4),d",
        "spec.nodeName=n1,status.phase=Running,metadata.name!=x",
    )
    .unwrap();
    let terms: Vec<_> = selector
        .terms()
        .map(|term| (term.kind, term.value))
        .collect();
    assert_eq!(
        terms,
        [
            (TermKind::IndexedField, &b"n1"[..]),
            (TermKind::Label, b"1")
        ]
    );
}

#[test]
fn only_an_equality_on_the_owner_field_pins_it() {
    for (target, pins) in [
        ("/api/v1/pods?fieldSelector=spec.nodeName=n1", true),
        (
            "/api/v1/pods?fieldSelector=status.phase!=Failed,spec.nodeName==n1",
            true,
        ),
        ("/api/v1/nodes/n1", true),
        (
            "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/n1",
            true,
        ),
        ("/api/v1/pods?fieldSelector=spec.nodeName!=n1", false),
        ("/api/v1/pods?fieldSelector=spec.nodeName=n10", false),
        (
            "/api/v1/pods?fieldSelector=status.phase!=x\\,spec.nodeName\\=n1",
            false,
        ),
        ("/api/v1/pods?labelSelector=spec.nodeName=n1", false),
        ("/api/v1/namespaces/n1/pods/n1", false),
        ("/api/v1/namespaces/n1/configmaps/n1", false),
    ] {
        assert_eq!(read(target).selector.pins_owner("n1"), pins, "{target}");
    }
    assert!(
        !read("/api/v1/pods?fieldSelector=spec.nodeName=")
            .selector
            .pins_owner("")
    );
}

#[test]
fn selectors_are_limited_in_requirements() {
    let absent = |count: usize| {
        (0..count)
            .map(|number| format!("!l{number}"))
            .collect::<Vec<_>>()
            .join(",")
    };
    assert!(parse(&absent(MAX_REQUIREMENTS), "").is_ok());
    for (count, fields) in [
        (MAX_REQUIREMENTS, "spec.nodeName=n1"),
        (MAX_REQUIREMENTS * 10, ""),
    ] {
        assert!(
            parse(&absent(count), fields)
                .unwrap_err()
                .message
                .contains("the limit is 128")
        );
    }
}
