//! Gives an object the form in which it is checked and stored.

use serde_json::{Map, Value};

use super::{Path, Schema, schema_of_member};

/// Every resource has these, whatever its schema lists.
const OF_EVERY_RESOURCE: [&str; 3] = ["apiVersion", "kind", "metadata"];

impl Schema {
    /// Whether a value at this path of members survives [`Schema::normalize`].
    pub fn keeps(&self, path: &str) -> bool {
        let (mut schema, mut is_resource) = (&self.root, true);
        for name in crate::member_path::names(path) {
            schema = match schema_of_member(schema, &name) {
                _ if is_resource && OF_EVERY_RESOURCE.contains(&name.as_str()) => return true,
                Some(Value::Bool(true)) => return true,
                Some(member) => member,
                None => return schema["x-kubernetes-preserve-unknown-fields"] == true,
            };
            is_resource = schema["x-kubernetes-embedded-resource"] == true;
        }
        true
    }

    /// Removes the fields that the schema does not have and the nulls that it does not allow, and adds
    /// its defaults. Returns the paths of the unknown fields.
    pub fn normalize(&self, object: &mut Value) -> Vec<String> {
        let mut unknown = Vec::new();
        normalize(&self.root, object, Path::Root, false, &mut unknown);
        unknown
    }
}

/// What a missing value becomes, with the defaults inside it too.
pub(super) fn default_of(schema: &Value) -> Option<Value> {
    let mut default = schema.get("default").filter(|it| !it.is_null())?.clone();
    let path = Path::Member(&Path::Root, "default");
    normalize(schema, &mut default, path, false, &mut Vec::new());
    Some(default)
}

/// A list that keeps unknown fields passes that on to its items, as `keeps_unknown`.
fn normalize(
    schema: &Value,
    value: &mut Value,
    path: Path,
    keeps_unknown: bool,
    unknown: &mut Vec<String>,
) {
    if value.is_null() && schema["nullable"] != true {
        value.clone_from(&schema["default"]);
    }
    let keeps_unknown = keeps_unknown || schema["x-kubernetes-preserve-unknown-fields"] == true;
    match value {
        Value::Object(members) => normalize_members(schema, members, path, keeps_unknown, unknown),
        Value::Array(items) => {
            for (index, item) in items.iter_mut().enumerate() {
                let path = Path::Item(&path, index);
                normalize(&schema["items"], item, path, keeps_unknown, unknown);
            }
        }
        _ => {}
    }
}

fn normalize_members(
    schema: &Value,
    members: &mut Map<String, Value>,
    path: Path,
    keeps_unknown: bool,
    unknown: &mut Vec<String>,
) {
    for (name, property) in schema["properties"].as_object().into_iter().flatten() {
        if !property["default"].is_null() && !members.contains_key(name) {
            members.insert(name.clone(), property["default"].clone());
        }
    }
    let is_resource =
        matches!(path, Path::Root) || schema["x-kubernetes-embedded-resource"] == true;
    members.retain(|name, member| {
        let path = Path::Member(&path, name);
        match schema_of_member(schema, name) {
            _ if is_resource && OF_EVERY_RESOURCE.contains(&name.as_str()) => true,
            Some(Value::Bool(true)) => true,
            Some(schema) => {
                normalize(schema, member, path, false, unknown);
                !member.is_null() || schema["nullable"] == true
            }
            None => {
                unknown.extend((!keeps_unknown).then(|| path.to_string()));
                keeps_unknown
            }
        }
    });
}
