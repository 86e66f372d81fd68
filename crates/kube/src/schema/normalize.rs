//! Gives an object the form in which it is checked and stored.

use serde_json::{Map, Value};

use super::past::{DroppedFields, PastItems, has_keys, is_same, is_same_except, pair_without_keys};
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
        let mut normalizer = Normalizer::new(budget);
        if let Some(stored) = stored {
            normalizer.dropped = DroppedFields::new(&self.root, object, stored);
        }
        // Neither a label nor the status may change what the object asks for.
        normalizer.defaults_root =
            stored.is_none_or(|it| !is_same_except(object, it, &["metadata", "status"]));
        normalizer.value(&self.root, object, stored, Path::Root, false)?;
        Ok(normalizer.unknown)
    }
}

/// What a missing value becomes, with the defaults inside it too.
pub(super) fn default_of(schema: &Value) -> Option<Result<Value, Status>> {
    let mut default = schema.get("default").filter(|it| !it.is_null())?.clone();
    let budget = &mut Budget(MAX_BUDGET);
    let path = Path::Member(&Path::Root, "default");
    let outcome = Normalizer::new(budget).value(schema, &mut default, None, path, false);
    Some(outcome.map(|()| default))
}

struct Normalizer<'a> {
    unknown: Vec<String>,
    budget: &'a mut Budget,
    defaults_root: bool,
    dropped: DroppedFields<'a>,
    /// Whether it is inside a changed list without keys. That is validated as a whole, so all of it
    /// needs its defaults.
    is_in_changed_list: bool,
}

impl<'a> Normalizer<'a> {
    fn new(budget: &'a mut Budget) -> Self {
        Self {
            unknown: Vec::new(),
            budget,
            defaults_root: true,
            dropped: DroppedFields::default(),
            is_in_changed_list: false,
        }
    }

    /// A list that keeps unknown fields passes that on to its items, as `keeps_unknown`.
    fn value(
        &mut self,
        schema: &'a Value,
        value: &mut Value,
        stored: Option<&'a Value>,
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
                let counterparts = match has_keys(schema) {
                    true => {
                        let past = PastItems::new(schema, stored);
                        items.iter().map(|it| past.find(it)).collect()
                    }
                    false => pair_without_keys(items, stored),
                };
                let was_in_changed_list = self.is_in_changed_list;
                self.is_in_changed_list |= !has_keys(schema);
                for (index, (item, stored)) in items.iter_mut().zip(counterparts).enumerate() {
                    if self.is_in_changed_list || !stored.is_some_and(|it| is_same(item, it)) {
                        let path = Path::Item(&path, index);
                        self.value(&schema["items"], item, stored, path, keeps_unknown)?;
                    }
                }
                self.is_in_changed_list = was_in_changed_list;
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn members(
        &mut self,
        schema: &'a Value,
        members: &mut Map<String, Value>,
        stored: Option<&'a Value>,
        path: Path,
        keeps_unknown: bool,
    ) -> Result<(), Status> {
        let stored_member = |name: &str| stored?.get(name);
        let gets_defaults = self.defaults_root || !matches!(path, Path::Root);
        for (name, property) in schema["properties"].as_object().into_iter().flatten() {
            if !property["default"].is_null()
                && !members.contains_key(name)
                && (gets_defaults || stored_member(name).is_some())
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
                _ if !self.is_in_changed_list && stored.is_some_and(|it| is_same(member, it)) => {
                    true
                }
                Some(schema)
                    if member.is_null()
                        && stored == Some(&Value::Null)
                        && schema["default"].is_null() =>
                {
                    true
                }
                Some(schema) => {
                    outcome = self.value(schema, member, stored, path, false);
                    !member.is_null() || schema["nullable"] == true
                }
                None if keeps_unknown => true,
                None => {
                    // Even a multiplied one stays, since nothing says which of them is the new one.
                    let stays = self.dropped.has(schema, name, member);
                    let is_new = !stays || self.dropped.is_multiplied(schema, name, member);
                    if is_new && self.unknown.len() < MAX_WARNINGS {
                        self.unknown.push(path.to_string());
                    }
                    stays
                }
            }
        });
        outcome
    }
}
