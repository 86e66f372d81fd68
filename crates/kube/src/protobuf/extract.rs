//! Checks a stored value, and collects its labels, fields and layout.

use super::layout::{Layout, METADATA, NAME, NAMESPACE, RESOURCE_VERSION};
use super::to_json::to_json_as_far_as_possible;
use super::wire::{self, Reader};
use super::{MessageId, check, envelope};
use crate::collection::Collection;
use crate::decoded::{self, Defect, Findings, Identity, Object, Span};
use crate::json;

const UID: usize = 5;
const LABELS: usize = 11;

/// `value` starts with the magic bytes, and `message` is that of the collection's kind.
pub(crate) fn decode(
    collection: &Collection,
    message: MessageId,
    key: Option<&[u8]>,
    value: &[u8],
) -> Result<Object, Defect> {
    let (named, object) = envelope::open(value)?;
    if collection.holds_pods() {
        require_pod(named.kind)?;
    }
    let json;
    let mut found = Findings::new(collection);
    (found.api_version, found.kind) = (named.api_version.into(), named.kind.into());
    let layout = read_metadata(value, object, &mut found)?;
    let fields = check::check(message, object)
        .and_then(|()| collection.routes.follow(object, &mut found.fields));
    if fields.is_ok() && !collection.unrouted.is_empty() {
        json = to_json_as_far_as_possible(message, object);
        let mut all = json::read_fields(collection, &json).unwrap_or_default();
        for &position in &collection.unrouted {
            found.fields[position] = all.get_mut(position).and_then(Option::take);
        }
    }
    // An object of another kind or version may well not fit the schema. Its type is the cause.
    found.require_identity(collection, key.filter(|_| fields.is_ok()))?;
    fields?;
    Ok(found.into_object(collection, decoded::Layout::Protobuf(layout)))
}

/// What `value` says of itself, whatever follows its metadata. It says nothing if that is not valid.
pub(crate) fn identity(value: &[u8]) -> Identity {
    let read = || {
        let (named, object) = envelope::open(value)?;
        let mut found = Findings::default();
        read_metadata(value, object, &mut found)?;
        Ok::<_, Defect>(Identity {
            api_version: named.api_version.into(),
            kind: named.kind.into(),
            namespace: found.namespace.into(),
            name: found.name.into(),
            uid: found.uid.into(),
        })
    };
    read().unwrap_or_default()
}

/// Another kind in a pod's place is damage, since it does not say which node had that pod.
fn require_pod(kind: &[u8]) -> Result<(), Defect> {
    match kind {
        b"" | b"Pod" => Ok(()),
        _ => Err(Defect::NotAPod),
    }
}

/// Checks a value that we made ourselves, and finds only its layout.
pub(crate) fn decode_layout(message: MessageId, value: &[u8]) -> Result<Layout, Defect> {
    let (_, object) = envelope::open(value)?;
    check::check(message, object)?;
    read_metadata(value, object, &mut Findings::default())
}

fn read_metadata<'a>(
    value: &[u8],
    object: &'a [u8],
    found: &mut Findings<'a>,
) -> Result<Layout, Defect> {
    let span = |part: &[u8]| Span::within(value, part);
    let (metadata_field, metadata) = only_metadata(object)?;
    let mut resource_version = None;
    let mut reader = Reader(metadata);
    while let (before, Some((number, payload))) = (reader.0, reader.field()?) {
        match number {
            NAME => found.name = payload.bytes()?.into(),
            NAMESPACE => found.namespace = payload.bytes()?.into(),
            UID => found.uid = payload.bytes()?.into(),
            RESOURCE_VERSION if resource_version.is_some() => return Err(Defect::Protobuf),
            RESOURCE_VERSION => resource_version = Some(&before[..before.len() - reader.0.len()]),
            LABELS => {
                let [name, value] = wire::first_strings(payload.bytes()?)?;
                found.labels.push((name.into(), value.into()));
            }
            _ => {}
        }
    }
    // As in Go, the last of several entries with one name counts.
    if !found.labels.is_sorted_by(|a, b| a.0 < b.0) {
        found.labels.reverse();
        found.labels.sort_by(|a, b| a.0.cmp(&b.0));
        found.labels.dedup_by(|a, b| a.0 == b.0);
    }
    Ok(Layout {
        object: span(object),
        metadata_field: span(metadata_field),
        metadata: span(metadata),
        resource_version: span(resource_version.unwrap_or(reader.0)),
        has_name: !found.name.is_empty(),
        has_namespace: !found.namespace.is_empty(),
    })
}

/// The whole field of the metadata and its payload; both are empty if there is none. A second one
/// could show a client another revision or other labels than ours, and no encoder writes that.
fn only_metadata(object: &[u8]) -> Result<(&[u8], &[u8]), Defect> {
    let (mut reader, mut metadata) = (Reader(object), None);
    while let (before, Some((number, payload))) = (reader.0, reader.field()?) {
        let field = &before[..before.len() - reader.0.len()];
        if number == METADATA && metadata.replace((field, payload.bytes()?)).is_some() {
            return Err(Defect::Protobuf);
        }
    }
    Ok(metadata.unwrap_or((&object[..0], &object[..0])))
}
