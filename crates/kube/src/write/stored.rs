//! Between the bytes in the store and the JSON object that a write works on.

use serde_json::Value;
use tidemark_history::Revision;

use super::{set, text};
use crate::collection::Collection;
use crate::decoded::{Decoded, decode_stored};
use crate::field_error::FieldError;
use crate::format::Encoding;
use crate::protobuf::envelope::{self, MAGIC, Type};
use crate::protobuf::{self, MessageId, Mismatch, UnknownMember};
use crate::status::Status;

/// The object in a stored value, with its type, its name and its `resourceVersion`.
pub fn load(
    collection: &Collection,
    key: &[u8],
    value: &[u8],
    revision: Revision,
) -> Result<Value, Status> {
    let decoded = decode_stored(collection, key, value, None);
    let Decoded::Object(found) = &decoded else {
        return Err(Status::unreadable(key, &decoded));
    };
    let mut object = parse(collection, found.replacement().unwrap_or(value))
        .map_err(|why| Status::unconvertible(key, Encoding::Json, &why.to_string()))?;
    set_type(collection, &mut object);
    let (named, metadata) = (collection.name_of(key), &mut object["metadata"]);
    if !metadata.is_object() {
        *metadata = Value::Null;
    }
    metadata["name"] = String::from_utf8_lossy(named.name).into();
    let namespace = collection
        .namespaced
        .then(|| String::from_utf8_lossy(named.namespace).into());
    set(metadata, "namespace", namespace);
    metadata["resourceVersion"] = revision.to_string().into();
    Ok(object)
}

pub(super) fn parse(collection: &Collection, value: &[u8]) -> Result<Value, Mismatch> {
    if encoding_of(value) == Encoding::Protobuf {
        let json = protobuf::to_json(
            collection,
            collection.message_of(true),
            envelope::open(value)?.1,
        )?;
        return serde_json::from_slice(&json).map_err(Mismatch::new);
    }
    let start = memchr::memchr(b'{', value).unwrap_or(0);
    let object: Value = serde_json::from_slice(&value[start..]).map_err(Mismatch::new)?;
    // What came through the etcd port may be spelled otherwise than a write would leave it. That must
    // not count as a change.
    let mut conformed = object.clone();
    Ok(match conform(collection, &mut conformed, Some(&object)) {
        Ok(_) => conformed,
        Err(_) => object,
    })
}

/// Holds the metadata, and all of a built-in kind, to Kubernetes' Go types. It takes out the members
/// that they lack, and returns their paths. But those stay that `stored` has, for its readers get them.
pub(super) fn conform(
    collection: &Collection,
    object: &mut Value,
    stored: Option<&Value>,
) -> Result<Vec<String>, Mismatch> {
    let (root, unknown) = match collection.message {
        Some(message) => ("", protobuf::conform(message, object)?),
        None if object["metadata"].is_null() => ("", Vec::new()),
        None => {
            let outcome = protobuf::conform(
                MessageId::named("meta/v1.ObjectMeta"),
                &mut object["metadata"],
            );
            ("/metadata", outcome.map_err(|it| it.within("metadata"))?)
        }
    };
    let mut dropped = Vec::new();
    for UnknownMember {
        parent,
        name,
        value,
    } in unknown
    {
        let parent = [root, &parent].concat();
        let was_stored = stored
            .and_then(|it| it.pointer(&parent)?.get(&name))
            .is_some();
        match object.pointer_mut(&parent) {
            Some(Value::Object(members)) if was_stored => drop(members.insert(name, value)),
            _ => dropped.push(field_path(&parent, &name)),
        }
    }
    Ok(dropped)
}

/// As in `spec.ports[0].name`.
fn field_path(parent: &str, name: &str) -> String {
    let steps = parent
        .split('/')
        .skip(1)
        .map(|step| match step.parse::<usize>() {
            Ok(nth) => format!("[{nth}]"),
            Err(_) => format!(".{step}"),
        });
    format!("{}.{name}", String::from_iter(steps))[1..].into()
}

pub(super) fn set_type(collection: &Collection, object: &mut Value) {
    object["apiVersion"] = collection.api_version.as_str().into();
    object["kind"] = collection.kind.as_str().into();
}

/// The encoding of a stored object. An update keeps it, since programs at the etcd port may rely on it.
pub fn encoding_of(value: &[u8]) -> Encoding {
    match value.starts_with(MAGIC) {
        true => Encoding::Protobuf,
        false => Encoding::Json,
    }
}

/// The value to store for `object`, in the place of `replaced`, which is empty for a new key. It
/// fails unless every reader could be served the value. `object` is left as it was.
pub fn encode(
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

/// An object that names its type, in `encoding`.
pub(super) fn serialize(object: &Value, encoding: Encoding) -> Result<Vec<u8>, Mismatch> {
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
