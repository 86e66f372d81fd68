//! Collections that are taken from CRDs, and what their schemas do to a write.

use serde_json::{Value, json};
use tidemark_history::Revision;
use tidemark_kube::write::{Write, WriteVerb};
use tidemark_kube::{Catalog, Declaration};

use crate::tables::row_from;

const TASKS: &str = include_str!("../../../../examples/api/example.com_tasks.yaml");

fn declare(keys: &str, crd: &str) -> Result<(Declaration, Vec<String>), String> {
    let file = format!("[[collection]]\ncrd = 'crd.yaml'\n{keys}");
    Declaration::parse_with(&file, |_| Ok(crd.into())).map_err(|why| why.to_string())
}

/// A CRD of things whose `spec` has this schema.
fn things(spec: &Value) -> String {
    let schema = json!({"openAPIV3Schema": {"type": "object", "properties": {"spec": spec}}});
    let versions = json!([{"name": "v1", "served": true, "storage": true, "schema": schema}, {"name": "v2", "served": true}]);
    let names = json!({"kind": "Thing", "plural": "things"});
    let spec = json!({"group": "a.b", "scope": "Cluster", "names": names, "versions": versions});
    json!({"apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition", "metadata": {"name": "things.a.b"}, "spec": spec}).to_string()
}

/// The `spec` that is stored when `new` is written, in the place of `old` if there is one.
fn write(schema: &Value, old: Option<&Value>, new: &Value) -> Result<Value, String> {
    let catalog = Catalog::declared("/registry/", declare("", &things(schema))?.0).unwrap();
    let thing = |spec| {
        let metadata = json!({"name": "a", "resourceVersion": old.map(|_| "1")});
        json!({"apiVersion": "a.b/v1", "kind": "Thing", "metadata": metadata, "spec": spec})
    };
    let verb = old.map_or(WriteVerb::Create, |_| WriteVerb::Update);
    let write = Write::new(
        catalog.find("a.b", "v1", "things").unwrap().clone(),
        verb,
        "",
        "a",
    );
    let change = write
        .with_body(thing(new).to_string().as_bytes(), 0)
        .unwrap();
    let stored = old.map(|it| thing(it).to_string());
    let outcome = change.apply(stored.as_ref().map(|it| (it.as_bytes(), Revision(1))), 0);
    Ok(outcome.map_err(|why| why.message)?.object["spec"].take())
}

#[test]
fn a_crd_is_read_however_it_was_saved_and_is_shown_as_a_file_that_declares_the_same() {
    let (plain, notes) = declare("", TASKS).unwrap();
    assert!(notes.is_empty(), "{notes:?}");
    let other = things(&json!({"type": "string"}));
    for saved in [
        format!("\u{feff}{}", TASKS.replace('\n', "\r\n")),
        format!("# ours\nkind: Namespace\n{TASKS}---\n{other}\n---\n"),
    ] {
        assert_eq!(declare("plural = 'tasks'", &saved).unwrap().0, plain);
    }
    assert_eq!(
        Declaration::parse(&plain.to_toml().unwrap()).unwrap(),
        plain
    );
    let listed = declare("", &format!(r#"{{"kind": "List", "items": [{other}]}}"#));
    assert_eq!(
        listed.unwrap().1,
        [r#"crd.yaml: version "v2" is not served, only "v1""#]
    );

    let conditions =
        json!([{"type": "Other", "status": "False"}, {"type": "Running", "status": "True"}]);
    let task = json!({"spec": {"node": "n1"}, "status": {"conditions": conditions}});
    let catalog = Catalog::declared("/registry/", plain).unwrap();
    let row = row_from(
        &catalog,
        "/apis/example.com/v1/namespaces/a/tasks/b",
        task,
        5,
    );
    assert_eq!(row, ["Name=b", "Node=n1", "Running=True", "Age=5s"]);
}

#[test]
fn what_cannot_be_honoured_is_refused_by_name() {
    let with_rule = things(
        &json!({"type": "string", "x-kubernetes-validations": [{"rule": "self == oldSelf"}]}),
    );
    assert!(declare("ignore = ['x-kubernetes-validations']", &with_rule).is_ok());
    for (keys, crd, cause) in [
        ("", &*with_rule, "`x-kubernetes-validations` at .spec"),
        (
            "",
            &things(&json!({"type": "string", "format": "mac"})),
            r#"ignore = ["format: mac"]"#,
        ),
        (
            "",
            &things(&json!({"type": "string", "maxLenght": 1})),
            "maxLenght",
        ),
        (
            "",
            &things(&json!({"type": "text"})),
            "/properties/spec/type",
        ),
        (
            "",
            &things(&json!({"type": "string", "pattern": "("})),
            "`pattern: (` at .spec",
        ),
        (
            "",
            &things(&json!({"type": "string", "default": 1})),
            "the default of .spec",
        ),
        (
            "",
            &format!("{TASKS}---\n{with_rule}"),
            r#""tasks.example.com", "things.a.b": choose one"#,
        ),
        ("", "kind: Task", "no CustomResourceDefinition"),
        (
            "",
            &TASKS.replace("k8s.io/v1\n", "k8s.io/v1beta1\n"),
            "apiextensions.k8s.io/v1",
        ),
        ("version = 'v3'", TASKS, r#"no version "v3""#),
        ("owner = 'spec.ndoe'", TASKS, "no field spec.ndoe"),
        ("owner-writes = 'all'", TASKS, "needs an owner"),
        ("owner-namespaces = ['a']", TASKS, "needs owner-writes"),
        ("writers = ['system:node:a']", TASKS, "cannot name a node"),
        (
            "owner = 'spec.node'\nowner-writes = 'status'\nstatus-subresource = false",
            TASKS,
            "no status subresource",
        ),
    ] {
        let catalog = declare(keys, crd)
            .and_then(|it| Catalog::declared("/registry/", it.0).map_err(|why| why.to_string()));
        let error = catalog.expect_err(cause);
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn an_object_is_pruned_and_gets_its_defaults() {
    let schema = json!({"type": "object", "properties": {
        "limits": {"type": "object", "default": {}, "required": ["cpu"], "properties": {"cpu": {"type": "integer", "default": 1.0}}},
        "free": {"type": "object", "x-kubernetes-preserve-unknown-fields": true, "properties": {"known": {"type": "object"}}},
        "map": {"type": "object", "additionalProperties": {"type": "string"}},
        "list": {"type": "array", "items": {"type": "object", "default": {}}},
        "nullable": {"type": "string", "enum": ["a"], "nullable": true, "default": "a"},
    }});
    let sent = json!({"unknown": 1, "limits": null, "free": {"a": null, "known": {"b": 1}}, "map": {"a": "b", "c": null}, "list": [null, {"a": 1}], "nullable": null});
    let stored = json!({"limits": {"cpu": 1}, "free": {"a": null, "known": {}}, "map": {"a": "b"}, "list": [{}, {}], "nullable": null});
    assert_eq!(write(&schema, None, &sent), Ok(stored));
}

#[test]
fn each_rule_takes_a_good_value_and_names_the_field_of_a_bad_one() {
    let text = |format| json!({"type": "string", "format": format});
    for case in [
        json!([{"type": "integer", "format": "int32"}, 3.0, 1_i64 << 31]),
        json!([{"type": "number", "minimum": 0, "exclusiveMinimum": true}, 0.5, 0]),
        json!([{"x-kubernetes-int-or-string": true}, "50%", true]),
        json!([{"type": "string", "pattern": r"^[\w.]+\d\\d$"}, r"a.1\d", r"é.1\d"]),
        json!([{"type": "string", "maxLength": 2}, "éé", "abc"]),
        json!([{"type": "array", "items": {"type": "integer"}, "x-kubernetes-list-type": "set"}, [1, 2], [1, 1]]),
        json!([{"type": "object", "nullable": true, "properties": {"a": {}, "b": {}}, "oneOf": [{"required": ["a"]}, {"required": ["b"]}]}, null, {}]),
        json!([
            text("date-time"),
            "2027-01-01T00:00:00.5+01:00",
            "2027-01-01"
        ]),
        json!([
            text("date-time"),
            "2027-01-01T23:59:59Z",
            "2027-01-01T23:59:60Z"
        ]),
        json!([text("date"), "2027-01-01", "2027-02-30"]),
        json!([text("byte"), "YQ==", "a"]),
        json!([text("cidr"), "10.0.0.0/8", "10.0.0.0/33"]),
        json!([text("uri"), "/a", "a b"]),
        json!([text("uuid"), "4efcf3fd-acca-4a8a-8aa8-1b1b884dd681", "4e"]),
    ] {
        let schema =
            json!({"type": "object", "additionalProperties": {"type": "array", "items": case[0]}});
        assert_eq!(write(&schema, None, &json!({"7": [case[1]]})).err(), None);
        let error =
            write(&schema, None, &json!({"7": [case[1], case[2]]})).expect_err(&case.to_string());
        assert!(error.contains("is invalid: spec.7[1]"), "{error}");
    }
}

#[test]
fn a_stricter_schema_lets_unchanged_values_through() {
    let item = json!({"type": "object", "properties": {"name": {"type": "string"}, "size": {"type": "integer", "maximum": 1}}});
    let keyed = json!({"type": "array", "items": item, "x-kubernetes-list-type": "map", "x-kubernetes-list-map-keys": ["name"]});
    let old = json!([{"name": "a", "size": 5}]);
    let longer = json!([{"name": "b"}, old[0]]);
    assert!(write(&keyed, Some(&old), &longer).is_ok());
    assert!(write(&keyed, Some(&old), &json!([{"name": "a", "size": 4}])).is_err());
    let plain = json!({"type": "array", "items": item});
    assert!(write(&plain, Some(&old), &old).is_ok());
    assert!(write(&plain, Some(&old), &longer).is_err());
}
