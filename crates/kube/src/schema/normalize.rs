//! Gives an object the form in which it is checked and stored.

use std::collections::HashSet;

use serde_json::{Map, Value};

use super::{Schema, schema_of_member};
use crate::field_error::Path;
use crate::status::Status;
use crate::write::{Budget, MAX_BUDGET, MAX_WARNINGS};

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
    /// its defaults. Returns the paths of the first unknown fields.
    ///
    /// Readers get the `stored` object as it is, whatever schema it was written under. So a field that
    /// is the same there is never removed, and only the maps and lists that differ get defaults.
    pub fn normalize(
        &self,
        object: &mut Value,
        stored: Option<&Value>,
        budget: &mut Budget,
    ) -> Result<Vec<String>, Status> {
        let unknown = Vec::new();
        let mut normalizer = Normalizer { unknown, budget };
        normalizer.value(&self.root, object, stored, Path::Root, false)?;
        Ok(normalizer.unknown)
    }
}

/// What a missing value becomes, with the defaults inside it too.
pub(super) fn default_of(schema: &Value) -> Option<Result<Value, Status>> {
    let mut default = schema.get("default").filter(|it| !it.is_null())?.clone();
    let (unknown, budget) = (Vec::new(), &mut Budget(MAX_BUDGET));
    let path = Path::Member(&Path::Root, "default");
    let outcome = Normalizer { unknown, budget }.value(schema, &mut default, None, path, false);
    Some(outcome.map(|()| default))
}

fn is_in_list(path: &Path) -> bool {
    match path {
        Path::Root => false,
        Path::Member(parent, _) => is_in_list(parent),
        Path::Item(..) => true,
    }
}

struct Normalizer<'a> {
    unknown: Vec<String>,
    budget: &'a mut Budget,
}

impl Normalizer<'_> {
    /// A list that keeps unknown fields passes that on to its items, as `keeps_unknown`.
    fn value(
        &mut self,
        schema: &Value,
        value: &mut Value,
        stored: Option<&Value>,
        path: Path,
        keeps_unknown: bool,
    ) -> Result<(), Status> {
        if value.is_null() && schema["nullable"] != true {
            *value = self.budget.copy(&schema["default"])?;
        }
        let keeps_unknown = keeps_unknown || schema["x-kubernetes-preserve-unknown-fields"] == true;
        match value {
            Value::Object(members) => self.members(schema, members, stored, path, keeps_unknown),
            Value::Array(items) => {
                let stored_items: HashSet<_> = stored
                    .and_then(Value::as_array)
                    .into_iter()
                    .flatten()
                    .collect();
                items.iter_mut().enumerate().try_for_each(|(index, item)| {
                    // An item may have moved, or have been changed in its place.
                    let stored = stored_items
                        .get(&*item)
                        .copied()
                        .or_else(|| stored?.get(index));
                    let path = Path::Item(&path, index);
                    self.value(&schema["items"], item, stored, path, keeps_unknown)
                })
            }
            _ => Ok(()),
        }
    }

    fn members(
        &mut self,
        schema: &Value,
        members: &mut Map<String, Value>,
        stored: Option<&Value>,
        path: Path,
        keeps_unknown: bool,
    ) -> Result<(), Status> {
        let stored_member = |name: &str| stored?.get(name);
        // Every update changes the root, so there it gets a default only for what it has removed.
        let is_updated_root = matches!(path, Path::Root) && stored.is_some();
        for (name, property) in schema["properties"].as_object().into_iter().flatten() {
            if !property["default"].is_null()
                && !members.contains_key(name)
                && (!is_updated_root || stored_member(name).is_some())
            {
                self.budget.add_member(name, members.len())?;
                members.insert(name.clone(), self.budget.copy(&property["default"])?);
            }
        }
        let is_resource =
            matches!(path, Path::Root) || schema["x-kubernetes-embedded-resource"] == true;
        let mut outcome = Ok(());
        members.retain(|name, member| {
            let path = Path::Member(&path, name);
            let stored = stored_member(name);
            match schema_of_member(schema, name) {
                _ if outcome.is_err() => true,
                _ if is_resource && OF_EVERY_RESOURCE.contains(&name.as_str()) => true,
                Some(Value::Bool(true)) => true,
                None if stored == Some(&*member) => true,
                // A changed list may be validated as a whole, so all of it needs its defaults.
                Some(_) if stored == Some(&*member) && !is_in_list(&path) => true,
                Some(schema) => {
                    outcome = self.value(schema, member, stored, path, false);
                    !member.is_null() || schema["nullable"] == true
                }
                None => {
                    if !keeps_unknown && self.unknown.len() < MAX_WARNINGS {
                        self.unknown.push(path.to_string());
                    }
                    keeps_unknown
                }
            }
        });
        outcome
    }
}
