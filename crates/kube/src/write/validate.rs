//! Holds an object to its collection's [schema](crate::schema), if that has one.

use serde_json::Value;

use crate::collection::Collection;
use crate::field_error::FieldError;
use crate::schema::LazySchema;

/// Prunes and defaults all but the metadata of a request's object. Returns the paths of what it pruned.
pub(super) fn normalize(collection: &Collection, object: &mut Value) -> Vec<String> {
    match collection.schema.as_ref().map(LazySchema::get) {
        Some(Ok(schema)) => schema.normalize(object),
        Some(Err(_)) | None => Vec::new(),
    }
}

/// What is wrong with the object that is about to be stored in the place of `old`.
pub(super) fn validate(
    collection: &Collection,
    object: &Value,
    old: Option<&Value>,
) -> Vec<FieldError> {
    match collection.schema.as_ref().map(LazySchema::get) {
        Some(Ok(schema)) => schema.violations(object, old),
        // Only a record that was written by hand can have such a schema.
        Some(Err(why)) => {
            let why = format!("{why}: mend it with `tidemark collections apply`");
            vec![FieldError::forbidden("kind", &why)]
        }
        None => Vec::new(),
    }
}
