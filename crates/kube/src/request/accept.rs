//! Chooses a response format from the `Accept` header.

use crate::collection::Collection;
use crate::format::{Encoding, Format, IncludeObject, Shape};
use crate::status::Status;

const DISCOVERY_LIST: &str = "APIGroupDiscoveryList";

/// The format that the client prefers, and whether it also takes that shape in the other encoding.
pub(super) fn negotiate(
    collection: &Collection,
    accept: &str,
    is_list: bool,
    include_object: &str,
) -> Result<(Format, bool), Status> {
    let include = match include_object {
        "None" => IncludeObject::None,
        "Metadata" | "" => IncludeObject::Metadata,
        "Object" => IncludeObject::Object,
        other => {
            return Err(Status::bad_request(format!(
                "invalid includeObject {other:?}: it must be None, Metadata or Object"
            )));
        }
    };
    let partial = if is_list {
        "PartialObjectMetadataList"
    } else {
        "PartialObjectMetadata"
    };
    let offer = |encoding, kind: &str| {
        let is_json = encoding == Encoding::Json;
        let shape = match kind {
            "" if is_json || collection.message.is_some() => Shape::Object,
            "Table" if is_json => Shape::Table(include),
            _ if kind == partial => Shape::Metadata,
            _ => return None,
        };
        Some(Format { shape, encoding })
    };
    let format = best(accept, offer).ok_or_else(|| match collection.message {
        Some(_) => refusal(accept, "JSON and Kubernetes' protobuf are"),
        None => refusal(accept, "application/json is"),
    })?;
    let other = format.in_other_encoding();
    let is_other = |encoding, kind: &str| offer(encoding, kind).filter(|it| *it == other);
    Ok((format, best(accept, is_other).is_some()))
}

/// The format of the answer to a write or of a `/scale`, which is never a table.
pub(super) fn negotiate_for_write(collection: &Collection, accept: &str) -> Result<Format, Status> {
    let offer = |encoding, kind: &str| {
        let shape = match kind {
            "" if encoding == Encoding::Json || collection.message.is_some() => Shape::Object,
            "PartialObjectMetadata" => Shape::Metadata,
            _ => return None,
        };
        Some(Format { shape, encoding })
    };
    best(accept, offer).ok_or_else(|| refusal(accept, "an object or its metadata is"))
}

pub(super) fn require_json(accept: &str) -> Result<(), Status> {
    let is_plain_json = |encoding, kind: &str| encoding == Encoding::Json && kind.is_empty();
    best(accept, |encoding, kind| {
        is_plain_json(encoding, kind).then_some(())
    })
    .ok_or_else(|| refusal(accept, "application/json is"))
}

pub(super) fn prefers_aggregated_discovery(accept: &str) -> bool {
    let is_aggregated = |encoding, kind: &str| match (encoding, kind) {
        (Encoding::Json, "" | DISCOVERY_LIST) => Some(kind == DISCOVERY_LIST),
        _ => None,
    };
    best(accept, is_aggregated) == Some(true)
}

impl Encoding {
    /// The encoding in which to refuse a request with this `Accept` header. As in kube-apiserver,
    /// a choice that asks for metadata or a table does not count.
    pub fn for_errors(accept: &str) -> Self {
        best(accept, |encoding, kind| kind.is_empty().then_some(encoding)).unwrap_or(Self::Json)
    }
}

fn refusal(accept: &str, served: &str) -> Status {
    Status::not_acceptable(format!(
        "only {served} served here, and nothing in {accept:?} fits this request"
    ))
}

/// What `offer` makes of the first of the most preferred media types that it has anything for. It
/// is given each one's encoding and `as` parameter.
fn best<T>(accept: &str, offer: impl Fn(Encoding, &str) -> Option<T>) -> Option<T> {
    let ranges = if accept.trim().is_empty() {
        "*/*"
    } else {
        accept
    };
    ranges
        .split(',')
        .filter_map(media_range)
        .filter_map(|(encoding, kind, quality)| Some((offer(encoding, kind)?, quality)))
        .reduce(|best, next| if next.1 > best.1 { next } else { best })
        .map(|(format, _)| format)
}

/// The encoding, `as` parameter and quality of one media range, unless we can send nothing in it.
fn media_range(range: &str) -> Option<(Encoding, &str, f32)> {
    let mut parts = range.split(';').map(str::trim);
    let media_type = parts.next()?;
    let (mut kind, mut group, mut version, mut quality) = ("", "", "", 1.0);
    for (name, value) in parts.filter_map(|parameter| parameter.split_once('=')) {
        match name {
            "as" => kind = value,
            "g" => group = value,
            "v" => version = value,
            "q" => quality = value.parse().ok()?,
            _ => {}
        }
    }
    let is = |known: &str| media_type.eq_ignore_ascii_case(known);
    let encoding = if is(Encoding::Protobuf.content_type()) {
        Encoding::Protobuf
    } else if is(Encoding::Json.content_type()) || is("application/*") || is("*/*") {
        Encoding::Json
    } else {
        return None;
    };
    let is_known = match kind {
        "" => true,
        DISCOVERY_LIST => (group, version) == ("apidiscovery.k8s.io", "v2"),
        _ => (group, version) == ("meta.k8s.io", "v1"),
    };
    (is_known && quality > 0.0).then_some((encoding, kind, quality))
}
