//! What is wrong with one field, in Kubernetes' words.

use std::fmt::Display;

use serde::Serialize;
use serde_json::Value;

/// One cause of a [`Status`](crate::Status).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct FieldError {
    /// The word that clients branch on, such as `FieldValueInvalid`.
    pub reason: &'static str,
    /// For people.
    pub message: String,
    /// Its path, such as `spec.ports[0].name`.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub field: String,
}

impl FieldError {
    /// `field` may not have this `value`.
    pub fn invalid(field: impl Into<String>, value: impl Into<Value>, why: impl Display) -> Self {
        Self {
            reason: "FieldValueInvalid",
            message: format!("Invalid value: {:.256}: {why}", value.into().to_string()),
            field: field.into(),
        }
    }

    /// `field` is missing.
    pub fn required(field: impl Into<String>, why: &str) -> Self {
        Self {
            reason: "FieldValueRequired",
            message: format!("Required value: {why}"),
            field: field.into(),
        }
    }

    /// `field` is well formed, but not allowed here.
    pub fn forbidden(field: impl Into<String>, why: &str) -> Self {
        Self {
            reason: "FieldValueForbidden",
            message: format!("Forbidden: {why}"),
            field: field.into(),
        }
    }

    /// `value` is none of `supported`.
    pub fn unsupported(field: &str, value: &str, supported: &[&str]) -> Self {
        Self {
            reason: "FieldValueNotSupported",
            message: format!("Unsupported value: {value:?}: supported values: {supported:?}"),
            field: field.into(),
        }
    }
}

/// The way to a value from the object's root. It becomes text only for an error, with long names cut.
#[derive(Clone, Copy)]
pub(crate) enum Path<'a> {
    Root,
    Member(&'a Path<'a>, &'a str),
    Item(&'a Path<'a>, usize),
}

impl Display for Path<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Root => Ok(()),
            Self::Member(Self::Root, name) => write!(f, "{name:.256}"),
            Self::Member(parent, name) => write!(f, "{parent}.{name:.256}"),
            Self::Item(parent, index) => write!(f, "{parent}[{index}]"),
        }
    }
}
