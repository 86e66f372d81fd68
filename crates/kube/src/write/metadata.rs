//! Kubernetes' rules for the metadata of any object.

use std::collections::HashSet;

use serde_json::Value;

use super::text;
use crate::collection::Collection;
use crate::field_error::FieldError;
use crate::selector::labels::{SEGMENT_RULE, check_name, is_segment, is_subdomain};

const MAX_ANNOTATION_BYTES: usize = 256 << 10;
const SUBDOMAIN_RULE: &str = "must be at most 253 lowercase letters, digits, '-' or '.', and start and end with a letter or digit";
const PATH_SEGMENT_RULE: &str =
    "must have at most 253 bytes, no '/' or '%', and not be '.' or '..'";

/// The name for a new object that has only a `generateName`.
pub(super) fn generated_name(object: &Value, random: u128) -> Option<String> {
    // Kubernetes' choice, with which no word can come about. The whole name fits in a label.
    const LETTERS: &[u8; 27] = b"bcdfghjklmnpqrstvwxz2456789";
    let letter = |place| char::from(LETTERS[(random / 27u128.pow(place) % 27) as usize]);
    let prefix = text(object, "generateName");
    (text(object, "name").is_empty() && !prefix.is_empty())
        .then(|| prefix.chars().take(58).chain((0..5).map(letter)).collect())
}

/// What is wrong with the metadata of a new object.
pub(super) fn check_new(collection: &Collection, object: &Value) -> Vec<FieldError> {
    let [name, prefix, namespace] =
        ["name", "generateName", "namespace"].map(|it| text(object, it));
    let (is_name, rule): (fn(&str) -> bool, _) = match collection.is_freely_named() {
        true => (is_path_segment, PATH_SEGMENT_RULE),
        false => (is_subdomain, SUBDOMAIN_RULE),
    };
    let mut errors = Vec::new();
    let completed = prefix.strip_suffix('-').map(|it| format!("{it}a"));
    if !prefix.is_empty() && !is_name(completed.as_deref().unwrap_or(prefix)) {
        errors.push(FieldError::invalid("metadata.generateName", prefix, rule));
    }
    if name.is_empty() {
        errors.push(FieldError::required(
            "metadata.name",
            "name or generateName is required",
        ));
    } else if !is_name(name) {
        errors.push(FieldError::invalid("metadata.name", name, rule));
    }
    if collection.namespaced
        && (namespace.len() > 63 || namespace.contains('.') || !is_subdomain(namespace))
    {
        let rule = "must be at most 63 lowercase letters, digits or '-', and start and end with a letter or digit";
        errors.push(FieldError::invalid("metadata.namespace", namespace, rule));
    }
    errors.extend(check_contents(&object["metadata"]));
    errors
}

fn is_path_segment(name: &str) -> bool {
    name.len() <= 253 && !name.contains(['/', '%']) && !matches!(name, "." | "..")
}

/// What is wrong with the metadata of an object that replaces `old`.
pub(super) fn check_update(object: &Value, old: &Value) -> Vec<FieldError> {
    let (new, old) = (&object["metadata"], &old["metadata"]);
    let mut errors = check_contents(new);
    if !errors.is_empty() {
        // Nothing holds a write at the etcd port to these rules, and its object must stay writable.
        let inherited = HashSet::<_>::from_iter(check_contents(old));
        errors.retain(|it| !inherited.contains(it));
    }
    if old.get("deletionTimestamp").is_some() {
        let known = HashSet::<_>::from_iter(elements(&old["finalizers"]));
        if let Some(added) = elements(&new["finalizers"]).find(|it| !known.contains(it)) {
            let why = format!(
                "no new finalizers can be added if the object is being deleted, found {added}"
            );
            errors.push(FieldError::forbidden("metadata.finalizers", &why));
        }
    }
    for member in ["uid", "deletionTimestamp", "deletionGracePeriodSeconds"] {
        if new[member] != old[member] {
            errors.push(FieldError::invalid(
                format!("metadata.{member}"),
                new[member].clone(),
                "field is immutable",
            ));
        }
    }
    errors
}

pub(super) fn check_contents(metadata: &Value) -> Vec<FieldError> {
    let entries = |member: &str| {
        let all = metadata[member].as_object().into_iter().flatten();
        all.map(|(name, value)| (name.as_str(), value.as_str().unwrap_or_default()))
    };
    let bad_name =
        |field, name: &str| Some(FieldError::invalid(field, name, check_name(name).err()?));
    let mut errors = Vec::new();
    for (name, value) in entries("labels") {
        errors.extend(bad_name("metadata.labels", name));
        if !value.is_empty() && !is_segment(value) {
            errors.push(FieldError::invalid("metadata.labels", value, SEGMENT_RULE));
        }
    }
    let mut bytes = 0;
    for (name, value) in entries("annotations") {
        errors.extend(bad_name("metadata.annotations", &name.to_ascii_lowercase()));
        bytes += name.len() + value.len();
    }
    if bytes > MAX_ANNOTATION_BYTES {
        errors.push(FieldError {
            reason: "FieldValueTooLong",
            message: format!("Too long: may not be more than {MAX_ANNOTATION_BYTES} bytes"),
            field: "metadata.annotations".into(),
        });
    }
    check_owners(&metadata["ownerReferences"], &mut errors);
    for name in elements(&metadata["finalizers"]).filter_map(Value::as_str) {
        errors.extend(bad_name("metadata.finalizers", name));
        if matches!(name, "orphan" | "foregroundDeletion") {
            let why = "only a garbage collector would remove it, and Tidemark has none";
            errors.push(FieldError::invalid("metadata.finalizers", name, why));
        }
    }
    errors
}

fn check_owners(owners: &Value, errors: &mut Vec<FieldError>) {
    for (nth, owner) in elements(owners).enumerate() {
        for member in ["apiVersion", "kind", "name", "uid"] {
            if owner[member].as_str().is_none_or(str::is_empty) {
                errors.push(FieldError::required(
                    format!("metadata.ownerReferences[{nth}].{member}"),
                    "must not be empty",
                ));
            }
        }
    }
    if let Some(second) = elements(owners)
        .filter(|it| it["controller"] == true)
        .nth(1)
    {
        let why = "only one reference can have controller set to true";
        errors.push(FieldError::invalid(
            "metadata.ownerReferences",
            second.clone(),
            why,
        ));
    }
}

pub(super) fn elements(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}
