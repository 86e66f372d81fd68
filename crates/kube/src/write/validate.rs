//! Holds an object to its collection's [schema](crate::schema), if that has one, and to its own `immutable`.

use serde_json::Value;

use super::budget::Budget;
use crate::collection::Collection;
use crate::field_error::FieldError;
use crate::schema::{LazySchema, is_same_except};
use crate::status::Status;

/// Prunes and defaults all but the metadata of an object. Returns the paths of what it pruned.
pub(super) fn normalize(
    collection: &Collection,
    object: &mut Value,
    stored: Option<&Value>,
    budget: &mut Budget,
) -> Result<Vec<String>, Status> {
    match collection.schema.as_ref().map(LazySchema::get) {
        Some(Ok(schema)) => schema.normalize(object, stored, budget),
        Some(Err(_)) | None => Ok(Vec::new()),
    }
}

/// What is wrong with the object that is about to be stored in the place of `old`.
pub(super) fn validate(
    collection: &Collection,
    object: &Value,
    old: Option<&Value>,
    budget: &mut Budget,
) -> Result<Vec<FieldError>, Status> {
    match collection.schema.as_ref().map(LazySchema::get) {
        Some(Ok(schema)) => schema.violations(object, old, budget),
        Some(Err(_)) if old.is_some_and(|it| is_same_except(object, it, &["metadata"])) => {
            Ok(Vec::new())
        }
        // Only a record that was written by hand can have such a schema.
        Some(Err(why)) => {
            let why = format!("{why}: mend it with `tidemark collections apply`");
            Ok(vec![FieldError::forbidden("kind", &why)])
        }
        None => Ok(Vec::new()),
    }
}

/// What `object` changes of a config map or a secret that is marked `immutable`.
pub(super) fn check_immutable(
    collection: &Collection,
    object: &Value,
    old: &Value,
) -> Vec<FieldError> {
    if old["immutable"] != true || !collection.is_one_of("ConfigMap Secret") {
        return Vec::new();
    }
    let why = "field is immutable when `immutable` is set";
    let changed =
        (["immutable", "data", "binaryData"].into_iter()).filter(|it| object[it] != old[it]);
    let mut errors = Vec::from_iter(changed.map(|it| FieldError::forbidden(it, why)));
    // A secret that came through the etcd port may lack its default type.
    let [new_type, old_type] = [object, old].map(|it| it["type"].as_str().unwrap_or("Opaque"));
    if new_type != old_type {
        errors.push(FieldError::invalid("type", new_type, why));
    }
    errors
}
