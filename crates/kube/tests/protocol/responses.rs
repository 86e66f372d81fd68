//! The shapes of lists, events and errors.

use serde_json::{Value, json};
use tidemark_history::{HistoryId, Revision, ValueRef};
use tidemark_kube::{
    Continue, Encoding, EventType, Format, IncludeObject, ListMeta, Renderer, Shape, Status,
    Stored, decode,
};

use crate::{POD_KEY, pods};

/// The lines that `write` makes of the pod `shop/web` at revision 7.
fn lines(format: Format, write: impl FnOnce(&mut Renderer, &mut Vec<u8>, Stored)) -> Vec<Value> {
    let (value, mut out) = (br#"{"spec":{}}"#, Vec::new());
    let stored: Stored = Stored {
        key: POD_KEY,
        value: ValueRef::Slice(value),
        decoded: &decode(pods(), value),
        revision: Revision(7),
    };
    write(&mut Renderer::new(pods().clone(), format), &mut out, stored);
    str::from_utf8(&out)
        .unwrap()
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

#[test]
fn a_page_has_its_kind_its_token_and_its_items_in_every_format() {
    let next = Continue::after(HistoryId(1), Revision(9), POD_KEY);
    for (format, kind, item, item_kind) in [
        (Format::json(Shape::Object), "PodList", "/items/1", "Pod"),
        (
            Format::json(Shape::Metadata),
            "PartialObjectMetadataList",
            "/items/1",
            "PartialObjectMetadata",
        ),
        (
            Format::json(Shape::Table(IncludeObject::Metadata)),
            "Table",
            "/rows/1/object",
            "PartialObjectMetadata",
        ),
        (
            Format::json(Shape::Table(IncludeObject::Object)),
            "Table",
            "/rows/1/object",
            "Pod",
        ),
    ] {
        let page = &lines(format, |renderer, out, stored| {
            renderer.list_head(
                out,
                &ListMeta {
                    revision: Revision(9),
                    next: Some(next.clone()),
                    remaining: Some(3),
                    ..ListMeta::default()
                },
            );
            renderer.list_item(out, stored, true, 0).unwrap();
            renderer.list_item(out, stored, false, 0).unwrap();
            out.extend(renderer.list_tail());
        })[0];
        assert_eq!(page["kind"], kind);
        assert_eq!(
            page["metadata"],
            json!({"resourceVersion": "9", "continue": next.encode(), "remainingItemCount": 3})
        );
        let item = page.pointer(item).unwrap();
        assert_eq!(item["kind"], item_kind);
        assert_eq!(item["metadata"]["resourceVersion"], "7");
        assert_eq!(item["spec"].is_object(), item_kind == "Pod");
    }
}

#[test]
fn bookmarks_carry_only_a_type_and_a_revision() {
    let events = lines(Format::json(Shape::Object), |renderer, out, _| {
        renderer.bookmark(out, Revision(8));
        renderer.initial_events_end(out, Revision(9));
    });
    let bookmark = |metadata| json!({"type": "BOOKMARK", "object": {"kind": "Pod", "apiVersion": "v1", "metadata": metadata}});
    let closing =
        json!({"resourceVersion": "9", "annotations": {"k8s.io/initial-events-end": "true"}});
    assert_eq!(
        events,
        [bookmark(json!({"resourceVersion": "8"})), bookmark(closing)]
    );
}

#[test]
fn a_table_watch_sends_its_columns_once() {
    let events = lines(
        Format::json(Shape::Table(IncludeObject::None)),
        |renderer, out, stored| {
            renderer.bookmark(out, Revision(6));
            renderer.event(out, EventType::Modified, stored, 0).unwrap();
            renderer.event(out, EventType::Deleted, stored, 0).unwrap();
        },
    );
    let has_columns = events.iter().map(|event| {
        (
            event["type"].as_str().unwrap(),
            event["object"]["columnDefinitions"].is_array(),
        )
    });
    assert!(has_columns.eq([("BOOKMARK", false), ("MODIFIED", true), ("DELETED", false)]));
    assert_eq!(events[2]["object"]["metadata"]["resourceVersion"], "7");
}

#[test]
fn errors_have_the_details_that_clients_branch_on() {
    let too_large = json!({
        "causes": [{"reason": "ResourceVersionTooLarge", "message": "Too large resource version"}],
        "retryAfterSeconds": 1,
    });
    for (status, code, reason, message, details) in [
        (
            Status::not_found(pods(), POD_KEY),
            404,
            "NotFound",
            "pods \"web\" not found",
            json!({"name": "web", "kind": "pods"}),
        ),
        (
            Status::too_old(tidemark_kube::Expiry::Window, Revision(3), Revision(8)),
            410,
            "Expired",
            "too old resource version: 3 (8)",
            Value::Null,
        ),
        (
            Status::too_many_requests("busy", 2),
            429,
            "TooManyRequests",
            "busy",
            json!({"retryAfterSeconds": 2}),
        ),
        (
            Status::too_large_revision(Revision(9), Revision(8)),
            504,
            "Timeout",
            "Timeout: Too large resource version: 9, current: 8",
            too_large,
        ),
    ] {
        let body: Value = serde_json::from_slice(&status.body(Encoding::Json)).unwrap();
        let shown =
            ["kind", "status", "code", "reason", "message", "details"].map(|name| &body[name]);
        assert_eq!(
            json!(shown),
            json!(["Status", "Failure", code, reason, message, details])
        );
        assert_eq!(
            json!(status.retry_after_seconds()),
            details["retryAfterSeconds"]
        );
        assert_eq!(
            lines(Format::json(Shape::Object), |renderer, out, _| renderer
                .error(out, &status)),
            [json!({"type": "ERROR", "object": body})]
        );
    }
}
