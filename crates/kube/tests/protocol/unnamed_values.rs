//! A write changes only what it names, also in an object that predates its schema or its limits.

use std::sync::Arc;

use serde_json::{Value, json};
use tidemark_history::Revision;
use tidemark_kube::write::{Change, Effect, Outcome, Write};
use tidemark_kube::{Catalog, Status};

fn catalog() -> Catalog {
    let object = |members| json!({"type": "object", "properties": members});
    let (text, three) = (
        json!({"type": "string"}),
        json!({"type": "integer", "default": 3}),
    );
    let mut port = object(json!({"weight": three}));
    port["required"] = json!(["weight"]);
    let [ports, rows] =
        [port, object(json!({"a": text}))].map(|it| json!({"type": "array", "items": it}));
    let mut spec = object(json!({"image": text, "replicas": three, "ports": ports, "rows": rows}));
    let mut step = object(json!({"name": text, "queue": text, "lane": three, "url": text}));
    step["required"] = json!(["name", "queue"]);
    spec["properties"]["steps"] = json!({
        "type": "array", "items": step,
        "x-kubernetes-list-type": "map", "x-kubernetes-list-map-keys": ["name", "lane"],
    });
    spec["properties"]["named"] =
        json!({"type": "object", "additionalProperties": object(json!({"a": text}))});
    let mut source = object(json!({"file": text, "url": text}));
    source["oneOf"] = json!([{"required": ["file"]}, {"required": ["url"]}]);
    spec["properties"]["sources"] = json!({"type": "array", "items": source});
    spec["properties"]["sizes"] = json!({"type": "array", "items": three});
    let status = object(json!({"load": {"type": "number"}}));
    let mut schema = object(json!({"spec": spec, "status": status, "tier": three}));
    schema["required"] = json!(["tier"]);
    let labels = json!({"type": "object", "additionalProperties": {"enum": ["b"]}});
    schema["properties"]["metadata"] = object(json!({"labels": labels}));
    let names = "group = 'a.b'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'";
    let file = format!("[[collection]]\n{names}\nstatus-subresource = true\nschema = '{schema}'");
    Catalog::new("/", &file).unwrap()
}

fn patch(subresource: &str, body: &str, stored: &Value) -> Result<Outcome, Status> {
    let media_type = match body.starts_with('[') {
        true => "application/json-patch+json",
        false => "application/merge-patch+json",
    };
    let path = format!("/apis/a.b/v1/namespaces/a/tasks/b{subresource}");
    let write = Write::parse(
        &catalog(),
        "PATCH",
        &path,
        "fieldValidation=Strict",
        "",
        media_type,
    )?;
    let change = write.with_body(body.as_bytes(), 0)?;
    change.apply(Some((stored.to_string().as_bytes(), Revision(1))), 0)
}

fn task(spec: Value) -> Value {
    json!({"metadata": {"generation": 1}, "spec": spec})
}

#[test]
fn a_write_of_the_status_or_a_label_leaves_an_older_spec_alone() {
    let stored = task(json!({"note": "dropped from the schema"}));
    for (subresource, body) in [
        (
            "/status",
            r#"{"status":{"load":1},"spec":{"image":"ignored"},"tier":1}"#,
        ),
        ("", r#"{"metadata":{"labels":{"a":"b"}}}"#),
    ] {
        let object = patch(subresource, body, &stored).unwrap().object;
        assert_eq!(object["spec"], stored["spec"]);
        assert_eq!(object.get("tier"), None);
        assert_eq!(object["metadata"]["generation"], 1);
    }
}

#[test]
fn a_patch_can_copy_or_move_a_field_that_the_schema_has_dropped() {
    let stored = task(json!({"picture": "nginx"}));
    for op in ["copy", "move"] {
        let body = json!([{"op": op, "from": "/spec/picture", "path": "/spec/image"}]);
        let object = patch("", &body.to_string(), &stored).unwrap().object;
        assert_eq!(object["spec"]["image"], "nginx");
        assert_eq!(object["spec"]["picture"] == "nginx", op == "copy");
        assert_eq!(object["metadata"]["generation"], 2);
    }
    assert!(patch("", r#"{"spec":{"picture":"other"}}"#, &stored).is_err());
}

#[test]
fn a_dropped_field_moves_with_its_item() {
    let stored = task(json!({"ports": [{"note": "a"}, {"note": "b"}]}));
    let removal = r#"[{"op":"remove","path":"/spec/ports/0"}]"#;
    let object = patch("", removal, &stored).unwrap().object;
    assert_eq!(object["spec"]["ports"], json!([{"note": "b", "weight": 3}]));
}

#[test]
fn a_float_may_be_printed_with_any_number_of_digits() {
    for (printed, float) in [
        ("71.98999999999999", 71.99),
        ("1799486054741.643066", 1799486054741.643),
    ] {
        let body = format!(r#"{{"status":{{"load":{printed}}}}}"#);
        let object = patch("/status", &body, &task(json!({}))).unwrap().object;
        assert_eq!(object["status"]["load"], float);
    }
}

#[test]
fn an_object_above_the_limit_can_lose_its_finalizer() {
    let mut stored = task(json!({"rows": vec![json!({"a": 1}); 150_000]}));
    stored["metadata"] =
        json!({"finalizers": ["a/b"], "deletionTimestamp": "2026-01-01T00:00:00Z"});
    let outcome = patch("", r#"{"metadata":{"finalizers":null}}"#, &stored);
    assert_eq!(outcome.unwrap().effect, Effect::Delete);
}

#[test]
fn a_status_write_of_a_medium_object_fits_in_the_smallest_budget() {
    let stored = task(json!({"rows": vec![json!({"a": "worker-000001"}); 800]}));
    let spent = patch("/status", r#"{"status":{"load":1}}"#, &stored)
        .unwrap()
        .spent;
    assert!(spent < 2 << 20, "{spent}");
}

#[test]
fn a_put_stores_a_whole_float_as_an_integer() {
    let tasks = Arc::clone(catalog().find("a.b", "v1", "tasks").unwrap());
    let change = Change::put(tasks, b"/a.b/tasks/a/b", br#"{"spec":{"replicas":2.0}}"#, 0);
    let object = change.unwrap().apply(None, 0).unwrap().object;
    assert_eq!(object["spec"]["replicas"].to_string(), "2");
}

#[test]
fn a_put_takes_a_large_number_only_if_a_float_holds_it() {
    let tasks = Arc::clone(catalog().find("a.b", "v1", "tasks").unwrap());
    let put = |number: &str| {
        let value = format!(r#"{{"spec":{{"flops":{number}}}}}"#);
        Change::put(tasks.clone(), b"/a.b/tasks/a/b", value.as_bytes(), 0)
    };
    assert!(put("100000000000000000000").is_ok());
    assert!(put("100000000000000000001").is_err());
}

#[test]
fn a_write_of_the_spec_adds_a_default_beside_it() {
    let outcome = patch("", r#"{"spec":{"image":"a"}}"#, &task(json!({})));
    assert_eq!(outcome.unwrap().object["tier"], 3);
}

#[test]
fn a_write_of_only_a_label_is_held_to_the_rule_for_labels() {
    let outcome = patch("", r#"{"metadata":{"labels":{"a":"c"}}}"#, &task(json!({})));
    assert_eq!(outcome.err().map(|it| it.code), Some(422));
}

#[test]
fn an_older_item_of_a_list_with_keys_is_left_alone_and_keeps_its_key() {
    let stored = task(json!({"steps": [{"name": "a"}]}));
    let append = |name| {
        let step = json!({"name": name, "queue": "fast"});
        let body = json!([{"op": "add", "path": "/spec/steps/-", "value": step}]);
        patch("", &body.to_string(), &stored)
    };
    assert_eq!(
        append("b").unwrap().object["spec"]["steps"],
        json!([{"name": "a"}, {"name": "b", "queue": "fast", "lane": 3}])
    );
    assert!(append("a").is_err_and(|it| it.message.contains("Duplicate")));
}

#[test]
fn a_dropped_field_stays_in_an_item_that_is_both_moved_and_changed() {
    let stored = task(json!({"steps": [{"name": "a", "note": 1}, {"name": "b", "note": 2}]}));
    let body = json!([
        {"op": "remove", "path": "/spec/steps/0"},
        {"op": "add", "path": "/spec/steps/0/queue", "value": "fast"},
    ]);
    let object = patch("", &body.to_string(), &stored).unwrap().object;
    assert_eq!(object["spec"]["steps"][0]["note"], 2);
}

#[test]
fn a_whole_float_that_is_sent_back_is_no_change() {
    let spec = json!({"dropped": 2.0, "steps": [{"name": "a", "lane": 1.0}]});
    let outcome = patch("", &json!({"spec": spec}).to_string(), &task(spec));
    assert_eq!(outcome.unwrap().object["metadata"]["generation"], 1);
}

#[test]
fn a_dropped_field_stays_in_an_item_that_nothing_identifies() {
    let stored = task(json!({
        "rows": [{"note": 1}, {"note": 2}],
        "steps": [{"name": "a", "queue": "fast", "note": 3}],
    }));
    let body = json!([
        {"op": "remove", "path": "/spec/rows/0"},
        {"op": "add", "path": "/spec/rows/0/a", "value": "b"},
        {"op": "add", "path": "/spec/steps/0/name", "value": "b"},
    ]);
    let object = patch("", &body.to_string(), &stored).unwrap().object;
    assert_eq!(object["spec"]["rows"], json!([{"a": "b", "note": 2}]));
    assert_eq!(object["spec"]["steps"][0]["note"], 3);
    for (list, item) in [
        ("rows", json!({"a": "c", "note": 1})),
        ("rows", json!({"a": "c", "note": 3})),
        ("steps", json!({"name": "c", "queue": "fast", "note": 3})),
    ] {
        let addition = json!([{"op": "add", "path": format!("/spec/{list}/-"), "value": item}]);
        let outcome = patch("", &addition.to_string(), &stored);
        assert!(
            outcome.is_err_and(|it| it.message.contains("unknown field")),
            "{item}"
        );
    }
}

#[test]
fn a_dropped_field_stays_in_one_of_two_equal_items_and_under_a_new_name_in_a_map() {
    let rows = json!([{"note": 1}, {"note": 2}, {"note": 2}]);
    let stored = task(json!({"rows": rows, "named": {"old": {"note": 3}}}));
    let body = json!([
        {"op": "remove", "path": "/spec/rows/0"},
        {"op": "add", "path": "/spec/rows/0/a", "value": "b"},
        {"op": "move", "from": "/spec/named/old", "path": "/spec/named/new"},
    ]);
    let spec = &patch("", &body.to_string(), &stored).unwrap().object["spec"];
    assert_eq!(spec["rows"], json!([{"a": "b", "note": 2}, {"note": 2}]));
    assert_eq!(spec["named"], json!({"new": {"note": 3}}));
}

/// The list `name` after a merge patch has replaced it, or the code of the refusal.
fn replace_list(name: &str, stored: &Value, new: &Value) -> Result<Value, u16> {
    let body = json!({"spec": {name: new}}).to_string();
    let outcome = patch("", &body, &task(json!({name: stored}))).map_err(|it| it.code)?;
    Ok(outcome.object["spec"][name].clone())
}

#[test]
fn a_stored_null_stays_in_an_item_that_keeps_its_key_or_its_content_or_its_place() {
    let (file, moved) = (json!({"file": "a", "url": null}), json!({"file": "b"}));
    let step = |url| json!([{"name": "a", "queue": null, "lane": 1, "url": url}]);
    for (list, stored, new) in [
        ("steps", step("a"), step("b")),
        ("sources", json!([file, moved]), json!([moved, file])),
        ("sources", json!([file]), json!([moved, file, moved])),
        (
            "sources",
            json!([file]),
            json!([{"file": "c", "url": null}]),
        ),
        ("sources", json!([file, file]), json!([moved, file])),
    ] {
        assert_eq!(replace_list(list, &stored, &new), Ok(new));
    }
}

#[test]
fn any_other_null_is_removed_or_defaulted_or_refused_as_in_kubernetes() {
    let step = |name, queue: Option<&str>| json!({"name": name, "queue": queue});
    let row = json!({"a": null});
    let port = |weight: Option<i32>| json!({"weight": weight});
    for (list, stored, new, expected) in [
        (
            "rows",
            json!([row]),
            json!([row, row]),
            Ok(json!([row, {}])),
        ),
        (
            "sources",
            json!([{"file": "a", "url": null}, {"url": "b"}]),
            json!([{"file": "a"}, {"file": "b", "url": null}, {"file": "c", "url": null}]),
            Ok(json!([{"file": "a"}, {"file": "b"}, {"file": "c"}])),
        ),
        (
            "ports",
            json!([port(None), port(Some(5))]),
            json!([port(Some(1)), port(None)]),
            Ok(json!([port(Some(1)), port(Some(3))])),
        ),
        (
            "sizes",
            json!([null, 1]),
            json!([2, null]),
            Ok(json!([2, 3])),
        ),
        (
            "steps",
            json!([step("a", None)]),
            json!([step("a", Some("slow")), step("b", None)]),
            Err(422),
        ),
        // A null is not one of the two that the item must have.
        (
            "sources",
            json!([{"file": "a", "url": null}]),
            json!([{"url": null}]),
            Err(422),
        ),
    ] {
        assert_eq!(replace_list(list, &stored, &new), expected, "{new}");
    }
}

#[test]
fn a_stored_null_does_not_move_to_an_item_that_had_a_value() {
    let step = |name, queue: Option<&str>| json!({"name": name, "queue": queue, "lane": 1});
    let body = json!([
        {"op": "add", "path": "/spec/steps/0/queue", "value": "slow"},
        {"op": "add", "path": "/spec/steps/1/queue", "value": null},
    ]);
    let steps_after = |first| {
        let stored = task(json!({"steps": [step("a", first), step("b", Some("fast"))]}));
        let outcome = patch("", &body.to_string(), &stored);
        outcome
            .map(|it| it.object["spec"]["steps"].clone())
            .map_err(|it| it.code)
    };
    assert_eq!(steps_after(None), steps_after(Some("fast")));
}
