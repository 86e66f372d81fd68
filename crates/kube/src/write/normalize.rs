//! Gives the client's object the form in which it is compared and stored. Reads neither prune nor
//! default, so neither does a write where it leaves the stored object as it is.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::Value;

use super::budget::Budget;
use super::stored::{Stored, conform, set_type};
use super::{Body, Change, Failure, FieldValidation, MAX_WARNINGS, events, validate};
use crate::collection::Collection;

impl Change {
    /// Normalizes the client's object. Returns the warnings.
    pub(super) fn normalize(
        &self,
        object: &mut Value,
        stored: Option<&Stored>,
        budget: &mut Budget,
    ) -> Result<Vec<String>, Failure> {
        let collection = &*self.write.collection;
        if !object.is_object() {
            return Err(Failure::invalid("it is not an object"));
        }
        if self.write.uses_events_api {
            events::from_events_api(object);
        }
        check_type(collection, object)?;
        let mut unknown = Vec::new();
        conform(collection, object, budget, &mut |message, name, path| {
            let is_kept = self.is_whole() || stored.is_some_and(|it| it.has_unknown(message, name));
            if let Some(path) = path.filter(|_| !is_kept && unknown.len() < MAX_WARNINGS) {
                unknown.push(path.to_string());
            }
            is_kept
        })?;
        if !collection.is_custom {
            set_type(collection, object);
        }
        let old = stored.map(|it| &it.object);
        unknown.extend(validate::normalize(collection, object, old, budget)?);
        if is_kind(collection, "v1", "Secret") {
            // One that came through the etcd port may have it stored, where a patch has not named it.
            let is_inherited = matches!(self.body, Body::Patch(_))
                && stored.is_some_and(|it| it.object["stringData"] == object["stringData"]);
            if !is_inherited {
                merge_string_data(object);
            }
        }
        let duplicates = (self.duplicates.iter()).map(|it| format!("duplicate field \"{it}\""));
        let unknown = (unknown.iter()).map(|it| format!("unknown field \"{it:.256}\""));
        let warnings = Vec::from_iter(duplicates.chain(unknown).take(MAX_WARNINGS));
        match self.write.field_validation {
            FieldValidation::Strict if !warnings.is_empty() => Err(Failure::invalid(format!(
                "strict decoding error: {}",
                warnings.join(", ")
            ))),
            FieldValidation::Ignore => Ok(Vec::new()),
            _ => Ok(warnings),
        }
    }
}

fn check_type(collection: &Collection, object: &Value) -> Result<(), Failure> {
    for (member, expected) in [
        ("apiVersion", &collection.api_version),
        ("kind", &collection.kind),
    ] {
        let given = &object[member];
        let is_implied = !collection.is_custom && (given.is_null() || given == "");
        // As in kube-apiserver, this one is refused later, among the invalid fields.
        let is_other_kind = collection.is_custom && member == "kind" && given.is_string();
        if given != expected && !is_implied && !is_other_kind {
            return Err(Failure::invalid(format!(
                "its {member} is {:.64}, and must be {expected:?}",
                given.to_string()
            )));
        }
    }
    Ok(())
}

pub(super) fn is_kind(collection: &Collection, api_version: &str, kind: &str) -> bool {
    collection.api_version == api_version && collection.kind == kind
}

/// A Secret's `stringData` is only a way to write its `data`.
fn merge_string_data(secret: &mut Value) {
    let plain = secret
        .as_object_mut()
        .and_then(|it| it.remove("stringData"));
    for (name, text) in plain.iter().filter_map(Value::as_object).flatten() {
        secret["data"][name] = STANDARD.encode(text.as_str().unwrap_or_default()).into();
    }
}
