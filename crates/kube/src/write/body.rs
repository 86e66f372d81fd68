//! Reads the body of a write.

use std::collections::HashSet;

use serde_json::Value;

use super::budget::{Budget, check_object_size, size_of_json};
use super::inexact::Inexact;
use super::{Body, Change, Patch, Write, WriteVerb, metadata, text, yaml};
use crate::decoded::Defect;
use crate::json::Scanner;
use crate::protobuf::envelope::{self, MAGIC};
use crate::protobuf::{MessageId, checked_to_json};
use crate::request::Subresource;
use crate::status::Status;

/// The longest body, as in kube-apiserver.
pub const MAX_BODY_BYTES: usize = 3 << 20;
/// No more unknown and repeated members than this are reported.
pub(crate) const MAX_WARNINGS: usize = 32;
/// For a body that is only a question, and waits in no queue.
const QUESTION_BUDGET: usize = 64 << 10;

/// What a `Content-Type` says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MediaType {
    Json,
    Protobuf,
    Yaml,
    MergePatch,
    JsonPatch,
    StrategicMergePatch,
    Apply,
    Other,
}

impl MediaType {
    pub fn of(content_type: &str) -> Self {
        let name = content_type.split(';').next().unwrap_or_default();
        match &*name.trim().to_ascii_lowercase() {
            "" | "application/json" => Self::Json,
            "application/vnd.kubernetes.protobuf" => Self::Protobuf,
            "application/yaml" => Self::Yaml,
            "application/merge-patch+json" => Self::MergePatch,
            "application/json-patch+json" => Self::JsonPatch,
            "application/strategic-merge-patch+json" => Self::StrategicMergePatch,
            "application/apply-patch+yaml" | "application/apply-patch+cbor" => Self::Apply,
            _ => Self::Other,
        }
    }
}

impl Write {
    /// Adds the body. `random` decides the uid of a new object, and its name if that is generated.
    pub fn with_body(mut self, bytes: &[u8], random: u128) -> Result<Change, Status> {
        let is_protobuf = self.media_type == MediaType::Protobuf;
        let mut budget = Budget(self.budget);
        let converted;
        let bytes = match self.media_type {
            MediaType::Yaml if self.verb != WriteVerb::Patch && !bytes.is_empty() => {
                converted = yaml::to_json(bytes, &mut budget)?;
                self.media_type = MediaType::Json;
                &converted
            }
            _ => bytes,
        };
        let body = match self.verb {
            WriteVerb::Patch => Body::Patch(self.patch(bytes, &mut budget)?),
            WriteVerb::Delete if bytes.is_empty() => Body::Preconditions(Value::Null),
            WriteVerb::Delete => {
                self.take_delete_options(decode(self.media_type, bytes, &mut budget)?)?
            }
            _ if is_protobuf && !self.collection.has_protobuf() => {
                return Err(unsupported(
                    "only Kubernetes' own kinds can be sent as protobuf: send application/json",
                ));
            }
            _ => Body::Object(decode(self.media_type, bytes, &mut budget)?),
        };
        if let (WriteVerb::Create, Body::Object(object)) = (self.verb, &body) {
            let generated = metadata::generated_name(object, random);
            self.name = generated.unwrap_or_else(|| text(object, "name").into());
        }
        let mut duplicates = Vec::new();
        if !is_protobuf && self.verb != WriteVerb::Delete {
            find_duplicates(
                &mut Scanner::new(bytes),
                &mut String::new(),
                &mut duplicates,
            )
            .map_err(unreadable)?;
        }
        duplicates.dedup();
        Ok(Change {
            write: self,
            body,
            duplicates,
            random,
            budget,
        })
    }

    fn patch(&self, bytes: &[u8], budget: &mut Budget) -> Result<Patch, Status> {
        match self.media_type {
            MediaType::MergePatch => decode(MediaType::Json, bytes, budget).map(Patch::Merge),
            MediaType::JsonPatch => Patch::of_operations(parse_json(bytes, budget)?),
            MediaType::StrategicMergePatch => {
                let message = self.message_of_body().ok_or_else(|| unsupported(
                    "only Kubernetes' own kinds take a strategic merge patch: send application/merge-patch+json or application/json-patch+json. With kubectl, use `patch --type merge`",
                ))?;
                Ok(Patch::Strategic(
                    decode(MediaType::Json, bytes, budget)?,
                    message,
                ))
            }
            MediaType::Apply => Err(unsupported(
                "server-side apply is not supported: create the object, and then update or patch it. With kubectl, leave out --server-side, and with Helm, add --server-side=false",
            )),
            _ => Err(unsupported(
                "a patch must be application/merge-patch+json, application/json-patch+json or application/strategic-merge-patch+json",
            )),
        }
    }

    /// The Go type that the client has in mind, if Kubernetes has one.
    fn message_of_body(&self) -> Option<MessageId> {
        match self.subresource {
            Some(Subresource::Scale) => MessageId::of_kind("autoscaling/v1", "Scale"),
            _ if self.uses_events_api => MessageId::of_kind("events.k8s.io/v1", "Event"),
            _ => self.collection.message,
        }
    }

    fn take_delete_options(&mut self, options: Value) -> Result<Body, Status> {
        let is_text = |it: &Value| it.is_string() || it.is_null();
        for (name, value) in options.as_object().expect("a body is an object") {
            match (&**name, value) {
                ("apiVersion", _) | (_, Value::Null) => {}
                ("kind", kind) if kind == "DeleteOptions" => {}
                ("preconditions", Value::Object(all))
                    if all.iter().all(|(name, it)| {
                        matches!(&**name, "uid" | "resourceVersion") && is_text(it)
                    }) => {}
                ("dryRun", Value::Array(all)) => {
                    for value in all {
                        self.set_option(name, value.as_str().unwrap_or_default())?;
                    }
                }
                (_, Value::String(value)) => self.set_option(name, value)?,
                (_, value) => self.set_option(name, &value.to_string())?,
            }
        }
        Ok(Body::Preconditions(options["preconditions"].clone()))
    }
}

/// The JSON object in a small body, which may also be the protobuf of any of Kubernetes' own kinds.
pub fn decode_body(content_type: &str, bytes: &[u8]) -> Result<Value, Status> {
    decode(
        MediaType::of(content_type),
        bytes,
        &mut Budget(QUESTION_BUDGET),
    )
}

fn decode(media_type: MediaType, bytes: &[u8], budget: &mut Budget) -> Result<Value, Status> {
    let object = match media_type {
        MediaType::Json => parse_json(bytes, budget)?,
        MediaType::Yaml => parse_json(&yaml::to_json(bytes, budget)?, budget)?,
        MediaType::Protobuf => parse_protobuf(bytes, budget)?,
        _ => {
            return Err(unsupported(
                "the body must be application/json, application/yaml or application/vnd.kubernetes.protobuf",
            ));
        }
    };
    Some(object)
        .filter(Value::is_object)
        .ok_or_else(|| unreadable("it is not an object"))
}

fn parse_json(bytes: &[u8], budget: &mut Budget) -> Result<Value, Status> {
    let size = size_of_json(bytes);
    check_object_size(size)?;
    budget.spend(size)?;
    let mut value = serde_json::from_slice(bytes).map_err(unreadable)?;
    let inexact = Inexact::of_body(bytes).map_err(unreadable)?;
    inexact.require_none_in(&value).map_err(unreadable)?;
    make_whole_numbers_integers(&mut value);
    Ok(value)
}

/// kube-apiserver stores `3.0` as `3`. Go's clients would not take the former for an integer.
pub(crate) fn make_whole_numbers_integers(value: &mut Value) {
    match value {
        Value::Array(all) => all.iter_mut().for_each(make_whole_numbers_integers),
        Value::Object(all) => all.values_mut().for_each(make_whole_numbers_integers),
        Value::Number(number) if number.is_f64() => {
            let whole = number
                .as_f64()
                .filter(|it| it.fract() == 0.0 && it.abs() < i64::MAX as f64);
            *number = whole.map_or(number.clone(), |it| (it as i64).into());
        }
        _ => {}
    }
}

fn parse_protobuf(bytes: &[u8], budget: &mut Budget) -> Result<Value, Status> {
    budget.spend(bytes.len())?;
    let opened = bytes.starts_with(MAGIC).then(|| envelope::open(bytes).ok());
    let (named, object) = opened
        .flatten()
        .ok_or_else(|| unreadable(Defect::Protobuf))?;
    let [api_version, kind] = [named.api_version, named.kind].map(String::from_utf8_lossy);
    // Clients send these options under the version of the object that they delete.
    let home = if kind == "DeleteOptions" {
        "meta.k8s.io/v1"
    } else {
        &api_version
    };
    let message = MessageId::of_kind(home, &kind)
        .ok_or_else(|| unreadable(format!("{kind:.64} of {api_version:.64} is unknown")))?;
    let converted = checked_to_json(message, object).map_err(unreadable)?;
    if converted.has_repaired_text {
        return Err(unreadable(
            "a string in it is not UTF-8. Bytes belong in a Secret's data or a ConfigMap's binaryData",
        ));
    }
    let mut object = parse_json(&converted.json, budget)?;
    (object["apiVersion"], object["kind"]) = (api_version.into(), kind.into());
    Ok(object)
}

/// Passes one value, which has been parsed already and so does not nest deeply.
fn find_duplicates(
    scanner: &mut Scanner,
    path: &mut String,
    found: &mut Vec<String>,
) -> Result<(), Defect> {
    let (length, mut names, mut nth) = (path.len(), HashSet::new(), 0);
    match scanner.peek() {
        b'{' => scanner.object(|scanner, name| {
            path.truncate(length);
            path.extend([
                if length > 0 { "." } else { "" },
                &String::from_utf8_lossy(&name),
            ]);
            if !names.insert(name) && found.len() < MAX_WARNINGS {
                found.push(format!("{path:.256}"));
            }
            find_duplicates(scanner, path, found)
        }),
        b'[' => scanner.array(|scanner| {
            path.truncate(length);
            path.extend(["[", itoa::Buffer::new().format(nth), "]"]);
            nth += 1;
            find_duplicates(scanner, path, found)
        }),
        _ => scanner.skip(),
    }
}

pub(super) fn unreadable(why: impl std::fmt::Display) -> Status {
    Status::bad_request(format!("the body cannot be read: {why}"))
}

fn unsupported(why: &str) -> Status {
    Status::new(415, "UnsupportedMediaType", why)
}
