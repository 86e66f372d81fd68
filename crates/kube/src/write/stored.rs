//! Between the bytes in the store and the JSON object that a write works on.

use std::borrow::Cow;
use std::collections::HashSet;

use serde_json::{Value, json};
use tidemark_history::Revision;

use super::budget::{Budget, size_of_json};
use super::inexact::Inexact;
use super::{Failure, set, text};
use crate::collection::Collection;
use crate::decoded::{Decoded, Defect, decode_stored};
use crate::field_error::{FieldError, Path};
use crate::format::{Encoding, Format, Shape};
use crate::protobuf::envelope::{self, MAGIC, Type};
use crate::protobuf::{self, KeepsMember, MessageId, Mismatch, UnknownMembers};
use crate::status::Status;

/// A stored value, parsed.
#[derive(Default)]
pub(super) struct Stored {
    /// It has its type and its name.
    pub object: Value,
    pub inexact: Inexact,
    /// Its members that Kubernetes' Go types lack, each with the type that it was found in. So too
    /// the quantities that Go would spell otherwise, which a patch may test for as it has read them.
    unknown: HashSet<(MessageId, String)>,
}

impl Stored {
    pub fn load(
        collection: &Collection,
        key: &[u8],
        value: &[u8],
        budget: &mut Budget,
    ) -> Result<Self, Status> {
        let decoded = decode_stored(collection, key, value, None);
        let Decoded::Object(found) = &decoded else {
            return Err(Status::unreadable(key, &decoded));
        };
        let served = found.replacement().unwrap_or(value);
        let mut stored = Self::parse(collection, value, served, budget)
            .map_err(|it| it.into_status(|why| Status::unconvertible(key, Encoding::Json, &why)))?;
        set_type(collection, &mut stored.object);
        let (named, metadata) = (collection.name_of(key), &mut stored.object["metadata"]);
        if !metadata.is_object() {
            *metadata = Value::Null;
        }
        metadata["name"] = String::from_utf8_lossy(named.name).into();
        let namespace = collection
            .namespaced
            .then(|| String::from_utf8_lossy(named.namespace).into());
        set(metadata, "namespace", namespace);
        Ok(stored)
    }

    /// The same, with its `resourceVersion`.
    pub fn load_version(
        collection: &Collection,
        key: &[u8],
        (value, revision): (&[u8], Revision),
        budget: &mut Budget,
    ) -> Result<Self, Status> {
        let mut stored = Self::load(collection, key, value, budget)?;
        stored.object["metadata"]["resourceVersion"] = revision.to_string().into();
        Ok(stored)
    }

    /// An `object` that is derived from another, and is never stored itself.
    pub fn made_up(object: Value) -> Self {
        Self {
            object,
            ..Self::default()
        }
    }

    /// Whether its writer's Go type has this member, which ours lacks. Its readers get such a member,
    /// so a write keeps it, wherever in the object it has moved.
    pub fn has_unknown(&self, message: MessageId, name: &str) -> bool {
        self.unknown.contains(&(message, name.into()))
    }

    /// `served` is what readers get in place of `value`.
    fn parse(
        collection: &Collection,
        value: &[u8],
        served: &[u8],
        budget: &mut Budget,
    ) -> Result<Self, Failure> {
        let (json, has_repaired_text) = match encoding_of(value) {
            Encoding::Protobuf => {
                let convert = || {
                    protobuf::checked_to_json(
                        collection.message_of(true),
                        envelope::open(served)?.1,
                    )
                };
                let converted = convert().map_err(Failure::invalid)?;
                (Cow::Owned(converted.json), converted.has_repaired_text)
            }
            Encoding::Json => {
                let check = || crate::json::require_one_value(from_first_brace(value));
                let is_repaired = served != value && matches!(check(), Err(Defect::Unicode(_)));
                (Cow::Borrowed(from_first_brace(served)), is_repaired)
            }
        };
        let (mut object, mut unknown) = (parse_json(&json, budget)?, HashSet::new());
        // What came through the etcd port may be spelled otherwise than a write would leave it. That
        // must not count as a change. If it does not fit the Go type at all, it stays as it is.
        let conformed = conform(collection, &mut object, budget, &mut |message, name, _| {
            unknown.insert((message, name.into()));
            true
        });
        if let Err(refusal @ Failure::Refused(_)) = conformed {
            return Err(refusal);
        }
        Ok(Self {
            object,
            inexact: Inexact::of_stored(&json, has_repaired_text).map_err(Failure::invalid)?,
            unknown,
        })
    }
}

/// Skips a byte order mark.
pub(super) fn from_first_brace(json: &[u8]) -> &[u8] {
    &json[memchr::memchr(b'{', json).unwrap_or(0)..]
}

fn parse_json(json: &[u8], budget: &mut Budget) -> Result<Value, Failure> {
    budget.spend(size_of_json(json))?;
    serde_json::from_slice(json).map_err(Failure::invalid)
}

/// Holds the metadata, and all of a built-in kind, to Kubernetes' Go types. Of the members that those
/// lack, it leaves the ones that `keeps` asks for, also if it fails.
pub(super) fn conform(
    collection: &Collection,
    object: &mut Value,
    budget: &mut Budget,
    keeps: &mut KeepsMember,
) -> Result<(), Failure> {
    let (message, part, name, path) = match collection.message {
        Some(message) => (message, object, "", Path::Root),
        None if object["metadata"].is_null() => return Ok(()),
        None => (
            MessageId::named("meta/v1.ObjectMeta"),
            &mut object["metadata"],
            "metadata",
            Path::Member(&Path::Root, "metadata"),
        ),
    };
    let mut unknown = UnknownMembers::default();
    let outcome = match protobuf::conform(message, part, path, keeps, &mut unknown) {
        Ok(json) => parse_json(&json, budget).map(|conformed| *part = conformed),
        Err(why) => Err(Failure::invalid(why.within(name))),
    };
    unknown.put_back(part);
    outcome
}

pub(super) fn set_type(collection: &Collection, object: &mut Value) {
    object["apiVersion"] = collection.api_version.as_str().into();
    object["kind"] = collection.kind.as_str().into();
}

/// The encoding of a stored object. An update keeps it, since programs at the etcd port may rely on it.
pub(super) fn encoding_of(value: &[u8]) -> Encoding {
    match value.starts_with(MAGIC) {
        true => Encoding::Protobuf,
        false => Encoding::Json,
    }
}

/// The value to store for `object`, in the place of `replaced`, which is empty for a new key. It
/// fails unless every reader could be served the value. `object` is left as it was.
pub(super) fn encode(
    collection: &Collection,
    key: &[u8],
    object: &mut Value,
    encoding: Encoding,
    replaced: &[u8],
) -> Result<Vec<u8>, Status> {
    let revision = (object["metadata"].as_object_mut()).and_then(|it| it.remove("resourceVersion"));
    let value = serialize(object, encoding);
    set(&mut object["metadata"], "resourceVersion", revision);
    let refuse = |why: String| {
        let error = FieldError::forbidden("object", &format!("it could not be served: {why}"));
        Status::invalid_object(collection, text(object, "name"), vec![error])
    };
    let value = value.map_err(|why| refuse(why.to_string()))?;
    match decode_stored(collection, key, &value, Some(replaced)) {
        Decoded::Object(_) => Ok(value),
        Decoded::Malformed(bad) => Err(refuse(bad.defect.to_string())),
        Decoded::Foreign(encoding) => Err(refuse(encoding.to_string())),
    }
}

/// An object as an answer, and the encoding of that. A write is done by then, so this may not fail.
/// Clients go by the answer's `Content-Type`.
pub(super) fn serialize_answer(mut object: Value, format: Format) -> (Vec<u8>, Encoding) {
    if format.shape == Shape::Metadata {
        let metadata = object["metadata"].take();
        object = json!({"kind": "PartialObjectMetadata", "apiVersion": "meta.k8s.io/v1", "metadata": metadata});
    }
    match serialize(&object, format.encoding) {
        Ok(body) => (body, format.encoding),
        Err(_) => (object.to_string().into_bytes(), Encoding::Json),
    }
}

/// An object that names its type, in `encoding`.
fn serialize(object: &Value, encoding: Encoding) -> Result<Vec<u8>, Mismatch> {
    let mut bytes = Vec::with_capacity(1024);
    crate::json::write(&mut bytes, object);
    if encoding == Encoding::Protobuf {
        let [api_version, kind] =
            ["apiVersion", "kind"].map(|it| object[it].as_str().unwrap_or_default());
        let message = MessageId::of_kind(api_version, kind)
            .ok_or_else(|| Mismatch::new("it has no protobuf"))?;
        let fields = protobuf::from_json(message, &bytes)?;
        bytes.clear();
        Type::new(api_version, kind).wrap(&mut bytes, &fields);
    }
    Ok(bytes)
}
