//! The small languages inside a CRD: patterns, string formats and the paths of columns. None causes a
//! panic, and a table is always JSON. The input's lines are a pattern, a column's path and a value.
#![no_main]

use std::sync::{Arc, LazyLock};

use serde_json::{Value, json};
use tidemark_history::{Revision, ValueRef};
use tidemark_kube::write::{Write, WriteVerb};
use tidemark_kube::{
    Catalog, Collection, Declaration, Format, IncludeObject, Renderer, Shape, Stored, decode,
};

static WITH_EVERY_FORMAT: LazyLock<Arc<Collection>> = LazyLock::new(|| {
    let formats = "byte cidr date date-time email hostname ipv4 ipv6 uri uuid".split(' ');
    let formats = Vec::from_iter(formats.map(|it| json!({"format": it})));
    collection(json!({"type": "string", "anyOf": formats}), ".spec").unwrap()
});

fn collection(spec: Value, column: &str) -> Option<Arc<Collection>> {
    let crd = json!({
        "apiVersion": "apiextensions.k8s.io/v1",
        "kind": "CustomResourceDefinition",
        "spec": {"group": "a.b", "scope": "Cluster", "names": {"kind": "A", "plural": "a"}, "versions": [{
            "name": "v1",
            "storage": true,
            "additionalPrinterColumns": [{"name": "A", "type": "string", "jsonPath": column}],
            "schema": {"openAPIV3Schema": {"type": "object", "properties": {"spec": spec}}},
        }]},
    });
    let declared = Declaration::parse_with("[[collection]]\ncrd=''", |_| Ok(crd.to_string()));
    let catalog = Catalog::declared("/", declared.ok()?.0).ok()?;
    catalog.find("a.b", "v1", "a").cloned()
}

fn create(collection: Arc<Collection>, spec: &str) {
    let body =
        json!({"apiVersion": "a.b/v1", "kind": "A", "metadata": {"name": "a"}, "spec": spec});
    let write = Write::new(collection, WriteVerb::Create, "", "");
    _ = (write.with_body(body.to_string().as_bytes(), 0)).and_then(|it| it.apply(None, 0));
}

libfuzzer_sys::fuzz_target!(|input: &str| {
    let mut lines = input.splitn(3, '\n');
    let [pattern, path, text] = [(); 3].map(|()| lines.next().unwrap_or_default());
    create(WITH_EVERY_FORMAT.clone(), text);
    let spec = json!({"type": "string", "pattern": pattern});
    let Some(collection) = collection(spec, &format!(".a{path}")) else {
        return;
    };
    create(collection.clone(), text);

    let value = json!({"a": [{"a": text}, {"a": [text]}, text]}).to_string();
    let stored = Stored {
        key: &collection.key("", "a"),
        value: ValueRef::Slice(value.as_bytes()),
        decoded: &decode(&collection, value.as_bytes()),
        revision: Revision(1),
    };
    let (format, mut table) = (Format::json(Shape::Table(IncludeObject::None)), Vec::new());
    (Renderer::new(collection, format).object(&mut table, stored, 0)).unwrap();
    serde_json::from_slice::<Value>(&table).unwrap();
});
