//! What a write means, for every kind as in Kubernetes for a custom resource.
//!
//! A [`Write`] is the head of a request, and with its body a [`Change`]. [`Change::apply`] takes the
//! stored value, and returns the [`Outcome`]. The caller stores that with one
//! compare-and-swap, and applies the change again if another write came first.
//!
//! ```
//! use tidemark_history::Revision;
//! use tidemark_kube::Catalog;
//! use tidemark_kube::write::{Effect, Write, WriteVerb};
//!
//! let catalog = Catalog::new("/registry/", "")?;
//! let maps = catalog.find("", "v1", "configmaps").unwrap().clone();
//! let body = br#"{"metadata": {"name": "prices"}}"#;
//! let change = Write::new(maps, WriteVerb::Create, "shop", "").with_body(body, 7)?;
//! assert_eq!(change.key(), b"/registry/configmaps/shop/prices");
//!
//! let created = change.apply(None, 0)?;
//! assert_eq!(created.effect, Effect::Put);
//! let stored = created.value.as_deref().map(|it| (it, Revision(1)));
//! assert_eq!(change.apply(stored, 0).unwrap_err().reason, "AlreadyExists");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod answer;
mod body;
mod budget;
mod defaults;
mod deletions;
mod events;
mod inexact;
mod metadata;
mod normalize;
mod patch;
mod rules;
mod scale;
mod stored;
mod strategic;
mod strategy;
mod validate;
mod whole;
mod yaml;

use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;

pub use self::body::{MAX_BODY_BYTES, decode_body};
pub(crate) use self::body::{MAX_WARNINGS, MediaType, make_whole_numbers_integers};
pub(crate) use self::budget::Budget;
pub use self::budget::{MAX_BUDGET, is_over_budget};
pub use self::deletions::Deletions;
use self::patch::Patch;
pub use self::rules::DELETION_MARK_BYTES;
pub use self::whole::check_intact;
use crate::collection::Collection;
use crate::format::{Encoding, Format, Shape};
use crate::request::{Freshness, Read, Subresource, Verb};
use crate::selector::Selector;
use crate::status::Status;

/// The head of a request that changes one object.
#[derive(Clone, Debug)]
pub struct Write {
    /// The object's collection.
    pub collection: Arc<Collection>,
    /// What to do.
    pub verb: WriteVerb,
    /// The part of the object that it goes to.
    pub subresource: Option<Subresource>,
    /// For the deletion of a collection, the query that lists its objects, still percent-encoded.
    pub list_query: Option<String>,
    /// Whether it is to be answered as usual, but not stored.
    pub is_dry_run: bool,
    /// Whether its writer has a right to the status alone, and so not to the annotations beside it.
    pub is_limited_to_status: bool,
    /// When the client stops waiting, if it said.
    pub timeout: Option<Duration>,
    /// The bytes that parsing, patching, defaulting and validation may take together.
    pub budget: usize,
    /// Empty outside namespaces.
    pub(crate) namespace: String,
    /// A create has it only from its body.
    pub(crate) name: String,
    /// Whether the client speaks of an Event in the form of `events.k8s.io`.
    pub(crate) uses_events_api: bool,
    /// Whether a deletion says that the object's dependents may be collected.
    pub(crate) asks_for_background: bool,
    pub(crate) field_validation: FieldValidation,
    pub(crate) media_type: MediaType,
    /// Of the answer.
    pub(crate) format: Format,
}

/// The four ways to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum WriteVerb {
    Create,
    Update,
    Patch,
    Delete,
}

/// What to do about members that are unknown or repeated. They are never stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FieldValidation {
    Ignore,
    Warn,
    Strict,
}

/// A write with its body.
#[derive(Clone, Debug)]
pub struct Change {
    /// Its head, and the options that the body has added.
    pub write: Write,
    body: Body,
    /// The paths of the members that the body has twice.
    duplicates: Vec<String>,
    /// For a new object's uid and generated name.
    random: u128,
    /// What the body has left of the write's budget.
    budget: Budget,
}

#[derive(Clone, Debug)]
enum Body {
    Object(Value),
    /// See [`whole`].
    Whole(Value),
    Patch(Patch),
    /// The `uid` and the `resourceVersion` that an object must have to be deleted, if they are given.
    Preconditions(Value),
}

/// What a change comes to.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// What the store has to do, unless it is a dry run.
    pub effect: Effect,
    /// Whether the object is a new one.
    pub is_new: bool,
    /// The object afterwards, or as it last was. It still has the `resourceVersion` of the stored one.
    pub object: Value,
    /// For the client's `Warning` headers.
    pub warnings: Vec<String>,
    /// What to put, if that is its effect.
    pub value: Option<Vec<u8>>,
    /// How much of the write's budget it took, the body included.
    pub spent: usize,
}

/// An object that the writer must have a right to.
pub enum Access<'a> {
    /// The stored one, before any answer could give it away. It is `None` if the key has no value, or
    /// an unreadable one. A create has no such step.
    Stored(Option<&'a Value>),
    /// The one that is to replace it. It is `None` for a delete.
    New(Option<&'a Value>),
}

/// Why a step has failed that does not know whose object it was given.
enum Failure {
    /// The code of the answer depends on whether it is a body's, a patch's or the store's.
    Invalid(String),
    Refused(Status),
}

impl Failure {
    fn invalid(why: impl ToString) -> Self {
        Self::Invalid(why.to_string())
    }

    fn into_status(self, if_invalid: impl FnOnce(String) -> Status) -> Status {
        match self {
            Self::Invalid(why) => if_invalid(why),
            Self::Refused(status) => status,
        }
    }
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        Self::Refused(status)
    }
}

/// What happens to the object's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Effect {
    Put,
    Delete,
    Nothing,
}

impl Write {
    /// A write in JSON, with no options. `namespace` is empty outside namespaces, and `name` for a create.
    pub fn new(collection: Arc<Collection>, verb: WriteVerb, namespace: &str, name: &str) -> Self {
        Self {
            collection,
            verb,
            subresource: None,
            list_query: None,
            is_dry_run: false,
            is_limited_to_status: false,
            timeout: None,
            budget: MAX_BUDGET,
            namespace: namespace.into(),
            name: name.into(),
            uses_events_api: false,
            asks_for_background: false,
            field_validation: FieldValidation::Warn,
            media_type: match verb {
                WriteVerb::Patch => MediaType::MergePatch,
                _ => MediaType::Json,
            },
            format: Format::json(Shape::Object),
        }
    }

    /// A read of its collection. A write waits for the same definitions, and has the same priority.
    pub fn as_read(&self) -> Read {
        let selector = Selector::parse(self.collection.clone(), "", "").expect("it is empty");
        Read {
            verb: Verb::Get(Freshness::Consistent),
            keys: selector.keys(),
            selector,
            format: self.format,
            subresource: self.subresource,
            takes_both_encodings: false,
            error_encoding: self.format.encoding,
            timeout: self.timeout,
        }
    }
}

impl Change {
    /// The key of its object. For a create it means something only once [`Change::apply`] has succeeded.
    pub fn key(&self) -> Vec<u8> {
        (self.write.collection).key(&self.write.namespace, &self.write.name)
    }

    /// The encoding of its body, in which a new object is stored. Its writer's like will read it.
    fn encoding(&self) -> Encoding {
        match self.write.media_type {
            MediaType::Protobuf => Encoding::Protobuf,
            _ => Encoding::Json,
        }
    }

    fn is_whole(&self) -> bool {
        matches!(self.body, Body::Whole(_))
    }

    /// The same create under another generated name. `None` if the client has chosen the name.
    pub fn with_another_name(&self, random: u128) -> Option<Self> {
        let Body::Object(object) = &self.body else {
            return None;
        };
        let name = metadata::generated_name(object, random)
            .filter(|_| self.write.verb == WriteVerb::Create)?;
        let mut other = self.clone();
        other.write.name = name;
        Some(other)
    }
}

/// A string of the object's metadata, which is empty if it is absent.
fn text<'a>(object: &'a Value, member: &str) -> &'a str {
    object["metadata"][member].as_str().unwrap_or_default()
}

/// Sets a member of `object`, or removes it.
fn set(object: &mut Value, member: &str, value: Option<Value>) {
    match (value, object) {
        (Some(value), object) => object[member] = value,
        (None, Value::Object(members)) => drop(members.remove(member)),
        (None, _) => {}
    }
}
