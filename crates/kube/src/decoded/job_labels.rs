//! The one default that is applied on reading: a job with no labels has those of its pod template.
//!
//! kube-apiserver generates a new job's template labels after it has applied its defaults, so the
//! job is stored without labels and gains them on every read. Controllers select by them.

use std::ops::Range;

use crate::json::member_at;
use crate::protobuf::envelope::{self, MAGIC};
use crate::protobuf::wire::{self, Invalid, Reader};

const METADATA: usize = 1;
const LABELS: usize = 11;
/// The field numbers of a job's `spec.template.metadata`.
const TEMPLATE_METADATA: [usize; 3] = [2, 6, METADATA];

/// The valid job `value` with its template's labels as its own, if the template has any.
pub(super) fn with_template_labels(value: &[u8]) -> Option<Vec<u8>> {
    if value.starts_with(MAGIC) {
        return in_protobuf(value).ok().flatten();
    }
    in_json(value)
}

/// Everything else stays byte for byte, where a parser would rewrite numbers and limit the depth.
fn in_json(job: &[u8]) -> Option<Vec<u8>> {
    let labels = &job[member_at(job, &["spec", "template", "metadata", "labels"])?];
    if is_empty_object(labels)? {
        return None;
    }
    let add = |object: Range<usize>, before: &[u8], after: &[u8]| {
        let (head, rest) = job.split_at(object.start + 1);
        let comma = if is_empty_object(&job[object])? {
            ""
        } else {
            ","
        };
        Some([head, before, labels, after, comma.as_bytes(), rest].concat())
    };
    if let Some(own) = member_at(job, &["metadata", "labels"]) {
        Some([&job[..own.start], labels, &job[own.end..]].concat())
    } else if let Some(metadata) = member_at(job, &["metadata"]) {
        add(metadata, br#""labels":"#, b"")
    } else {
        add(member_at(job, &[])?, br#""metadata":{"labels":"#, b"}")
    }
}

/// `None` if the JSON value is no object.
fn is_empty_object(value: &[u8]) -> Option<bool> {
    Some(value.strip_prefix(b"{")?.trim_ascii_start() == b"}")
}

fn in_protobuf(value: &[u8]) -> Result<Option<Vec<u8>>, Invalid> {
    let (named, job) = envelope::open(value)?;
    let mut template = job;
    for number in TEMPLATE_METADATA {
        template = payload(split(template, number)?[1])?;
    }
    let [_, labels, _] = split(template, LABELS)?;
    if labels.is_empty() {
        return Ok(None);
    }
    let [before, metadata, after] = split(job, METADATA)?;
    let [earlier, _, later] = split(payload(metadata)?, LABELS)?;
    let (mut object, mut labelled) = (before.to_vec(), Vec::new());
    wire::put_bytes(&mut object, METADATA, &[earlier, labels, later].concat());
    object.extend_from_slice(after);
    named.wrap(&mut labelled, &object);
    Ok(Some(labelled))
}

/// Cuts a message, whose fields Go writes in order, before and after those with `number`.
fn split(message: &[u8], number: usize) -> Result<[&[u8]; 3], Invalid> {
    let (start, end) = (start_of(message, number)?, start_of(message, number + 1)?);
    Ok([&message[..start], &message[start..end], &message[end..]])
}

/// Where the first field with at least this number begins, or else the end.
fn start_of(message: &[u8], number: usize) -> Result<usize, Invalid> {
    let mut reader = Reader(message);
    loop {
        let at = message.len() - reader.0.len();
        if reader.field()?.is_none_or(|(found, _)| found >= number) {
            return Ok(at);
        }
    }
}

/// What the first field of `fields` holds; nothing if there is none.
fn payload(fields: &[u8]) -> Result<&[u8], Invalid> {
    Reader(fields)
        .field()?
        .map_or(Ok(&[]), |(_, payload)| payload.bytes())
}
