//! Chooses a response format from the `Accept` header.

use crate::status::Status;

/// The shape that objects are sent in. All of them are JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Format {
    /// The whole object.
    Object,
    /// `PartialObjectMetadata`.
    Metadata,
    /// The rows that kubectl prints.
    Table(IncludeObject),
}

/// What each row of a table carries beside its cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IncludeObject {
    /// Nothing.
    None,
    /// The object's metadata.
    Metadata,
    /// The whole object.
    Object,
}

pub(super) fn negotiate(
    accept: &str,
    is_list: bool,
    include_object: &str,
) -> Result<Format, Status> {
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
    best(accept, |kind| match kind {
        "" => Some(Format::Object),
        "Table" => Some(Format::Table(include)),
        _ => (kind == partial).then_some(Format::Metadata),
    })
}

pub(super) fn require_json(accept: &str) -> Result<(), Status> {
    best(accept, |kind| kind.is_empty().then_some(()))
}

/// The first of the most preferred JSON media types for whose `as` parameter `offer` has a format.
fn best<T>(accept: &str, offer: impl Fn(&str) -> Option<T>) -> Result<T, Status> {
    let ranges = if accept.trim().is_empty() {
        "*/*"
    } else {
        accept
    };
    ranges
        .split(',')
        .filter_map(json_range)
        .filter_map(|(kind, quality)| Some((offer(kind)?, quality)))
        .reduce(|best, next| if next.1 > best.1 { next } else { best })
        .map(|(format, _)| format)
        .ok_or_else(|| {
            Status::not_acceptable(format!(
                "only application/json is served, and nothing in {accept:?} fits this request"
            ))
        })
}

/// The `as` parameter and quality of one media range, unless it rules out what we can send.
fn json_range(range: &str) -> Option<(&str, f32)> {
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
    let is_json = ["application/json", "application/*", "*/*"]
        .iter()
        .any(|json| media_type.eq_ignore_ascii_case(json));
    let is_known = kind.is_empty() || (group, version) == ("meta.k8s.io", "v1");
    (is_json && is_known && quality > 0.0).then_some((kind, quality))
}
