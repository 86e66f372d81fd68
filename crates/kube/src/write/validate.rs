//! Holds an object to its collection's schema. No collection has one yet.

use serde_json::Value;

use crate::collection::Collection;
use crate::field_error::FieldError;

/// Prunes and defaults all but the metadata of a request's object. Returns the paths of what it pruned.
pub(super) fn normalize(_collection: &Collection, _object: &mut Value) -> Vec<String> {
    Vec::new()
}

/// What is wrong with the object that is about to be stored in the place of `old`.
pub(super) fn validate(
    _collection: &Collection,
    _object: &Value,
    _old: Option<&Value>,
) -> Vec<FieldError> {
    Vec::new()
}
