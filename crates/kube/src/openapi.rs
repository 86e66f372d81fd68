//! OpenAPI v3, as far as kubectl needs it.
//!
//! It looks for a kind's `patch` operation. That has `fieldValidation`, so kubectl leaves validation to
//! the server. `kubectl explain` reads the schemas.

use serde_json::{Map, Value, json};

use crate::catalog::Catalog;
use crate::collection::Collection;

/// The document at `/openapi/v3` and these further segments.
pub(crate) fn document(catalog: &Catalog, path: &[&str]) -> Option<Value> {
    if path.is_empty() {
        let entry = |it| {
            (
                root(it),
                json!({"serverRelativeURL": format!("/openapi/v3/{}", root(it))}),
            )
        };
        return Some(json!({"paths": Map::from_iter(catalog.served().map(|it| entry(it)))}));
    }
    let (mut paths, mut schemas) = (Map::new(), Map::new());
    for collection in catalog.served().filter(|it| root(it) == path.join("/")) {
        let Collection {
            group,
            version,
            kind,
            plural,
            ..
        } = &**collection;
        let type_name = json!({"group": group, "version": version, "kind": kind});
        let scope = if collection.namespaced {
            "namespaces/{namespace}/"
        } else {
            ""
        };
        let path = format!("/{}/{scope}{plural}/{{name}}", root(collection));
        paths.insert(path, json!({"patch": patch_operation(&type_name)}));
        let mut schema = schema(collection);
        schema["x-kubernetes-group-version-kind"] = json!([type_name]);
        let name = group.rsplit_terminator('.').chain([&**version, kind]);
        schemas.insert(Vec::from_iter(name).join("."), schema);
    }
    (!paths.is_empty()).then(|| {
        json!({
            "openapi": "3.0.0",
            "info": {"title": "Tidemark", "version": env!("CARGO_PKG_VERSION")},
            "paths": paths,
            "components": {"schemas": schemas},
        })
    })
}

fn root(collection: &Collection) -> String {
    let api = if collection.group.is_empty() {
        "api"
    } else {
        "apis"
    };
    format!("{api}/{}", collection.api_version)
}

fn patch_operation(type_name: &Value) -> Value {
    let parameter = |name| json!({"name": name, "in": "query", "schema": {"type": "string"}});
    json!({
        "parameters": (["dryRun", "fieldManager", "fieldValidation"].map(parameter)),
        "requestBody": {"content": {"application/json-patch+json": {}, "application/merge-patch+json": {}}},
        "responses": {"200": {"description": "OK"}},
        "x-kubernetes-action": "patch",
        "x-kubernetes-group-version-kind": type_name,
    })
}

fn schema(collection: &Collection) -> Value {
    match collection.schema.as_ref().and_then(|it| it.get().ok()) {
        Some(declared) => declared.root.clone(),
        None => json!({
            "type": "object",
            "description": "Tidemark publishes only the schemas that collections declare.",
            "x-kubernetes-preserve-unknown-fields": true,
        }),
    }
}
