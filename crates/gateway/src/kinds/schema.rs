//! Checks that one kube-apiserver has heard of a custom kind's present schema.
//!
//! kube-apiserver defaults and prunes objects by the schema that it knows, and does not say which
//! that is. Its OpenAPI document is built from the same copy of the definition, and takes longer to
//! build than the kind's handler does. That is no proof: see journal/bugs/resume_after_late_definition.md.

use std::fmt;

use http::StatusCode;
use serde::de::{Deserialize, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::{Map, Value};

use super::location::Failure;
use crate::Kind;
use crate::apiservers::{Answer, Dedicated, JSON, Pinned, Query, Server};

const EMBEDDED: &str = "x-kubernetes-embedded-resource";
/// The keywords that decide what a read makes of a stored object, apart from those that nest.
const KEYWORDS: [&str; 4] = [
    "default",
    "nullable",
    "x-kubernetes-preserve-unknown-fields",
    EMBEDDED,
];

/// The part of a schema that shapes objects. It is the same in a definition and in the document.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shape(Value);

impl Shape {
    pub fn of(schema: &Value) -> Self {
        Self(shape_of(schema, true))
    }

    /// The shape that `source` publishes for `kind`. One that has just started has none yet.
    pub async fn published(source: &Pinned, kind: &Kind) -> Result<Option<Self>, Failure> {
        let answer = source.ask(Query::get(&document_path(kind), JSON)).await?;
        Self::in_document(&answer, source.server(), kind)
    }

    /// The same for the process at the end of `connection`.
    pub async fn published_on(
        connection: &mut Dedicated<'_>,
        kind: &Kind,
    ) -> Result<Option<Self>, Failure> {
        let answer = connection
            .ask(Query::get(&document_path(kind), JSON))
            .await?;
        Self::in_document(&answer, connection.server, kind)
    }

    fn in_document(answer: &Answer, server: &Server, kind: &Kind) -> Result<Option<Self>, Failure> {
        if answer.status == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        Failure::unless_ok(answer.status, "get of /openapi/v3", server)?;
        let name = Vec::from_iter(kind.group.rsplit('.').chain([&*kind.version, &*kind.kind]));
        let mut document = serde_json::Deserializer::from_slice(&answer.body);
        let schema = Member(&["components", "schemas", &name.join(".")]).deserialize(&mut document);
        let schema = schema.map_err(|why| Failure::Refused(why.into()))?;
        Ok(schema.as_ref().map(Self::of))
    }
}

fn document_path(kind: &Kind) -> String {
    format!("/openapi/v3/apis/{}/{}", kind.group, kind.version)
}

/// Reads the member at this path and skips all others, which may be large or nested too deeply to read.
struct Member<'a>(&'a [&'a str]);

impl<'de> DeserializeSeed<'de> for Member<'_> {
    type Value = Option<Value>;

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<Self::Value, D::Error> {
        match self.0 {
            [] => Value::deserialize(input).map(Some),
            _ => input.deserialize_map(self),
        }
    }
}

impl<'de> Visitor<'de> for Member<'_> {
    type Value = Option<Value>;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object of an OpenAPI document")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut members: M) -> Result<Self::Value, M::Error> {
        let mut found = None;
        while let Some(name) = members.next_key::<String>()? {
            match name == self.0[0] {
                true => found = members.next_value_seed(Member(&self.0[1..]))?,
                false => _ = members.next_value::<IgnoredAny>()?,
            }
        }
        Ok(found)
    }
}

fn shape_of(schema: &Value, is_root: bool) -> Value {
    let mut shape = Map::new();
    for keyword in KEYWORDS {
        let value = &schema[keyword];
        if !value.is_null() && (keyword == "default" || *value == true) {
            shape.insert(keyword.into(), with_plain_numbers(value));
        }
    }
    for keyword in ["items", "additionalProperties"] {
        if schema[keyword].is_object() {
            shape.insert(keyword.into(), shape_of(&schema[keyword], false));
        }
    }
    // The document has its own schemas for these fields of a resource.
    let is_resource = is_root || schema[EMBEDDED] == true;
    let is_replaced =
        |name: &str| is_resource && matches!(name, "apiVersion" | "kind" | "metadata");
    let properties = schema["properties"].as_object().into_iter().flatten();
    let properties = properties.filter(|(name, _)| !is_replaced(name));
    let properties = properties.map(|(name, it)| (name.clone(), shape_of(it, false)));
    shape.insert("properties".into(), properties.collect());
    shape.into()
}

/// A definition keeps a default as it was written, and the document may write 1.0 as 1.
fn with_plain_numbers(value: &Value) -> Value {
    match value {
        Value::Number(number) => number.as_f64().into(),
        Value::Array(items) => items.iter().map(with_plain_numbers).collect(),
        Value::Object(fields) => (fields.iter())
            .map(|(name, it)| (name.clone(), with_plain_numbers(it)))
            .collect(),
        other => other.clone(),
    }
}

#[test]
fn a_shape_changes_with_what_defaults_or_prunes_and_with_nothing_else() {
    use serde_json::json;

    let of = |field: Value| Shape::of(&json!({"properties": {"spec": {"items": field}}}));
    let plain = of(json!({"type": "string"}));
    assert_eq!(plain, of(json!({"description": "a", "nullable": false})));
    assert_eq!(of(json!({"default": [1.0]})), of(json!({"default": [1]})));
    for other in [
        json!({"default": false}),
        json!({"nullable": true}),
        json!({"properties": {"kind": {}}}),
        json!({"additionalProperties": {}}),
        json!({"x-kubernetes-preserve-unknown-fields": true}),
    ] {
        assert_ne!(plain, of(other));
    }
}
