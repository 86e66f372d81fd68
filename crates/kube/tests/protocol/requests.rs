//! What each combination of path, options and `Accept` means, or why it is refused.

use std::time::Duration;

use tidemark_history::{HistoryId, Revision};
use tidemark_kube::Freshness::{Any, Consistent, Exact, NotOlderThan};
use tidemark_kube::{Continue, Encoding, Format, IncludeObject, Request, Shape, Verb, WatchStart};

use crate::{CATALOG, POD_KEY, read, read_from, request};

const STREAMED: &str = "resourceVersionMatch=NotOlderThan&sendInitialEvents";

fn assert_refused(target: &str, code: u16, cause: &str) {
    let status = request(&CATALOG, target, "").expect_err(target);
    assert!(
        status.code == code && status.message.contains(cause),
        "{target}: {status:?}"
    );
}

#[test]
fn gets_and_lists_choose_their_snapshot_as_kubernetes_does() {
    for (query, freshness) in [
        ("", Consistent),
        ("resourceVersion=", Consistent),
        ("resourceVersion=0", Any),
        ("resourceVersion=9", NotOlderThan(Revision(9))),
    ] {
        assert_eq!(
            read(&format!("/api/v1/nodes/n1?{query}")).verb,
            Verb::Get(freshness)
        );
        assert_eq!(
            read(&format!("/api/v1/nodes?{query}")).verb,
            Verb::List {
                freshness,
                limit: None,
                identity: None
            }
        );
    }
    for (query, freshness, limit) in [
        ("&limit=5", Consistent, Some(5)),
        ("limit=0&watch=false", Consistent, None),
        ("limit=5&resourceVersion=0", Any, None),
        ("limit=5&resourceVersion=9", Exact(Revision(9)), Some(5)),
        (
            "resourceVersionMatch=Exact&resourceVersion=9",
            Exact(Revision(9)),
            None,
        ),
        (
            "resourceVersionMatch=NotOlderThan&resourceVersion=0",
            Any,
            None,
        ),
        (
            "resourceVersionMatch=NotOlderThan&resourceVersion=9&limit=5",
            NotOlderThan(Revision(9)),
            Some(5),
        ),
    ] {
        assert_eq!(
            read(&format!("/api/v1/pods?{query}")).verb,
            Verb::List {
                freshness,
                limit,
                identity: None
            },
            "{query}"
        );
    }
}

#[test]
fn watches_choose_their_start_as_kubernetes_does() {
    let state = |not_older_than, end_bookmark| WatchStart::State {
        not_older_than: Revision(not_older_than),
        end_bookmark,
    };
    for (query, start, bookmarks) in [
        ("", state(0, false), false),
        (
            "resourceVersion=0&allowWatchBookmarks=True",
            state(0, true),
            true,
        ),
        ("resourceVersion=9", WatchStart::After(Revision(9)), false),
        (&format!("{STREAMED}=true"), state(0, true), false),
        (
            &format!("{STREAMED}=true&resourceVersion=9&allowWatchBookmarks=true"),
            state(9, true),
            true,
        ),
        (&format!("{STREAMED}=false"), WatchStart::Now, false),
        (
            &format!("{STREAMED}=false&resourceVersion=0"),
            WatchStart::Now,
            false,
        ),
        (
            &format!("{STREAMED}=false&resourceVersion=9"),
            WatchStart::After(Revision(9)),
            false,
        ),
    ] {
        for path in [
            "/api/v1/pods?watch=1&",
            "/api/v1/watch/pods?",
            "/api/v1/watch/namespaces/shop/pods/web?",
        ] {
            assert_eq!(
                read(&format!("{path}{query}")).verb,
                Verb::Watch { start, bookmarks },
                "{path}{query}"
            );
        }
    }
}

#[test]
fn bad_options_are_refused_by_name() {
    for (query, code, cause) in [
        ("resourceVersion=abc", 400, "resourceVersion"),
        ("resourceVersion=-1", 400, "resourceVersion"),
        (
            "resourceVersion=9223372036854775808&watch=1",
            400,
            "resourceVersion",
        ),
        ("limit=-1", 400, "limit"),
        ("timeoutSeconds=soon", 400, "timeoutSeconds"),
        ("timeout=soon", 400, "timeout"),
        ("timeout=5", 400, "timeout"),
        ("timeout=-5s", 400, "timeout"),
        ("includeObject=All", 400, "includeObject"),
        ("shardSelector=x", 400, "shardSelector"),
        ("labelSelector=a&labelSelector=b", 400, "twice"),
        ("continue=abc", 400, "continue token"),
        (
            "continue=abc&resourceVersion=9",
            400,
            "not allowed when using continue",
        ),
        (
            "continue=abc&resourceVersion=9&resourceVersionMatch=Exact",
            422,
            "continue",
        ),
        ("continue=abc&watch=1", 422, "continue"),
        ("resourceVersionMatch=Exact", 422, "unless resourceVersion"),
        (
            "resourceVersionMatch=NotOlderThan",
            422,
            "unless resourceVersion",
        ),
        ("resourceVersionMatch=Exact&resourceVersion=0", 422, "\"0\""),
        (
            "resourceVersionMatch=Newest&resourceVersion=9",
            422,
            "Newest",
        ),
        ("sendInitialEvents=false", 422, "forbidden for list"),
        ("watch=1&sendInitialEvents=true", 422, "NotOlderThan"),
        (
            "watch=1&sendInitialEvents=true&resourceVersionMatch=Exact&resourceVersion=9",
            422,
            "NotOlderThan",
        ),
        (
            "watch=1&resourceVersionMatch=NotOlderThan&resourceVersion=9",
            422,
            "unless sendInitialEvents",
        ),
    ] {
        assert_refused(&format!("/api/v1/pods?{query}"), code, cause);
    }
    assert_refused("/api/v1/nodes/n1?labelSelector=a", 400, "labelSelector");
    assert_eq!(
        Request::parse(&CATALOG, "DELETE", "/api/v1/pods", "", "")
            .unwrap_err()
            .code,
        405
    );
}

#[test]
fn paths_map_to_keys() {
    for (target, start, end) in [
        ("/api/v1/pods/", "pods/", "pods0"),
        ("/api/v1/namespaces/shop/pods", "pods/shop/", "pods/shop0"),
        (
            "/api/v1/pods?fieldSelector=metadata.namespace%3Dshop",
            "pods/shop/",
            "pods/shop0",
        ),
        (
            "/api/v1/pods?fieldSelector=metadata.name=web",
            "pods/",
            "pods0",
        ),
        (
            "/api/v1/namespaces/watch/services/a%3Ab",
            "services/specs/watch/a:b",
            "services/specs/watch/a:b\0",
        ),
        (
            "/api/v1/nodes?fieldSelector=metadata.name=n1",
            "minions/n1",
            "minions/n1\0",
        ),
        (
            "/apis/discovery.k8s.io/v1/endpointslices",
            "endpointslices/",
            "endpointslices0",
        ),
    ] {
        let read = read(target);
        let keys = read.key_bounds();
        assert_eq!(
            keys.start,
            format!("/registry/{start}").as_bytes(),
            "{target}"
        );
        assert_eq!(keys.end, format!("/registry/{end}").as_bytes(), "{target}");
    }
    for path in [
        "/api/v1/secrets",
        "/api/v2/pods",
        "/apis//v1/pods",
        "/api/v1/leases",
        "/api/v1/pods/web",
        "/api/v1/watch",
        "/api/v1/namespaces/shop/nodes",
        "/api/v1/namespaces//pods",
        "/api/v1/namespaces/shop/pods/web/log",
        "/openapi/v2",
        "/openapi/v3/apis/none/v1",
    ] {
        assert_refused(path, 404, "could not find");
    }
    assert_refused("/api/v1/namespaces/shop%2Fweb/pods", 400, "shop/web");
    assert_refused("/api/v1/nodes/..", 400, "..");
}

#[test]
fn timeouts_come_in_seconds_or_as_go_durations() {
    for (query, seconds) in [
        ("timeoutSeconds=0", None),
        ("timeout=5m3s", Some(303)),
        ("timeout=32s&timeoutSeconds=2", Some(2)),
        ("timeout=0", None),
        ("timeout=1.5h2000ms", Some(5402)),
        ("timeout=18446744073709551615s1000ms", Some(365 * 24 * 3600)),
    ] {
        assert_eq!(
            read(&format!("/api/v1/pods?{query}")).timeout,
            seconds.map(Duration::from_secs)
        );
    }
}

#[test]
fn a_token_continues_its_own_list_and_cannot_widen_another() {
    let token = Continue::after(HistoryId(77), Revision(9), POD_KEY).encode();
    for revision in ["", "0"] {
        let page = read(&format!(
            "/api/v1/namespaces/shop/pods?limit=2&resourceVersion={revision}&continue={token}"
        ));
        assert_eq!(
            page.verb,
            Verb::List {
                freshness: Exact(Revision(9)),
                limit: Some(2),
                identity: Some(HistoryId(77))
            }
        );
        assert_eq!(page.key_bounds().start, b"/registry/pods/shop/web\0");
        assert_eq!(page.key_bounds().end, b"/registry/pods/shop0");
    }
    for list in [
        "namespaces/a/pods",
        "namespaces/z/pods",
        "services",
        "nodes",
    ] {
        assert_refused(
            &format!("/api/v1/{list}?continue={token}"),
            400,
            "another list",
        );
    }
    for place in 0..token.len() {
        let mut damaged = token.clone();
        damaged.replace_range(
            place..=place,
            if &token[place..=place] == "A" {
                "B"
            } else {
                "A"
            },
        );
        assert!(Continue::decode(&damaged).is_err() && Continue::decode(&token[..place]).is_err());
    }
}

#[test]
fn each_client_gets_the_first_format_it_asks_for_that_is_served() {
    let as_kind =
        |media: &str, kind: &str| format!("application/{media};as={kind};v=v1;g=meta.k8s.io");
    let (table, partial) = (
        as_kind("json", "Table"),
        as_kind("json", "PartialObjectMetadata"),
    );
    let in_protobuf = |shape| Format {
        shape,
        encoding: Encoding::Protobuf,
    };
    let protobuf = as_kind("vnd.kubernetes.protobuf", "PartialObjectMetadataList");
    for (query, accept, format) in [
        (
            "",
            "application/vnd.kubernetes.protobuf, */*",
            in_protobuf(Shape::Object),
        ),
        (
            "",
            "text/html,application/xml;q=0.9,*/*;q=0.8",
            Format::json(Shape::Object),
        ),
        (
            "",
            &format!("{table},application/json"),
            Format::json(Shape::Table(IncludeObject::Metadata)),
        ),
        (
            "includeObject=None",
            &table,
            Format::json(Shape::Table(IncludeObject::None)),
        ),
        (
            "",
            &format!("{table};q=0.5,application/json"),
            Format::json(Shape::Object),
        ),
        (
            "",
            "application/json;as=Table;v=v1beta1;g=meta.k8s.io,application/json",
            Format::json(Shape::Object),
        ),
        (
            "",
            &format!(
                "{protobuf},{}",
                as_kind("json", "PartialObjectMetadataList")
            ),
            in_protobuf(Shape::Metadata),
        ),
        ("watch=1", &partial, Format::json(Shape::Metadata)),
    ] {
        assert_eq!(
            read_from(&CATALOG, &format!("/api/v1/pods?{query}"), accept).format,
            format,
            "{accept}"
        );
    }
    for accept in [
        &*as_kind("vnd.kubernetes.protobuf", "Table"),
        "application/yaml",
        "application/json;q=0",
        &partial,
    ] {
        assert_eq!(
            request(&CATALOG, "/api/v1/pods", accept).unwrap_err().code,
            406,
            "{accept}"
        );
    }
}
