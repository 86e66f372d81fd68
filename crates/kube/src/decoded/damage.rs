//! Finds the last good version before a damaged value, for a store that knows no collections.
//!
//! A cache trusts the store's note, so the store must never pass over a version that the cache would
//! have served. Some values are damaged in every collection, and some only if they are pods. No key
//! says which objects are pods, so the store follows both readings. Where they differ, the note has
//! a version for each, and the cache takes its own:
//!
//! ```text
//! "\0two" | length of the first u32 | the version for other kinds | the version for pods
//! ```

use std::sync::{Arc, LazyLock};

use tidemark_history::Value;

use super::{Decoded, Object, foreign_encoding};
use crate::collection::Collection;
use crate::definition::Definition;
use crate::protobuf::envelope::MAGIC;
use crate::{json, protobuf};

const TWO_VERSIONS: &[u8] = b"\0two";
/// Stands for a version that is not known. It decodes as nothing, so a cache does not rely on it.
const UNKNOWN: &[u8] = b"?";
/// A note is no longer than the largest value, but for its header.
const MAX_NOTE_BYTES: usize = 3 << 20;

/// Each version has its own copy of a note. A longer one than this is not handed on to a much
/// shorter value, or a key that once held JSON would fill the history with a few tiny writes.
const ALWAYS_INHERITED_BYTES: usize = 16 << 10;

/// Pods under any prefix.
static PODS: LazyLock<Collection> = LazyLock::new(|| {
    let definition = Definition::built_in("", "pods").expect("it is built in");
    Collection {
        knows_prefix: false,
        ..definition.build("/").expect("it is valid")
    }
});

/// What can be said of a value without knowing its collection.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    /// No collection serves it.
    Damaged,
    /// It may be an object of another kind.
    NoPod,
    /// It passes for a pod, unless it [takes a pod from its node](unbinds).
    NoSpec,
    /// It is a pod, or in an encoding that is not read.
    Passes,
}

impl Reading {
    fn of(key: &[u8], value: &[u8]) -> Self {
        if foreign_encoding(value).is_some() {
            return Self::Passes;
        }
        let lacks_spec = match value.starts_with(MAGIC) {
            true => {
                protobuf::check_as_named(&PODS, key, value).map(|is_pod| is_pod.then_some(false))
            }
            false => json::decode(&PODS, Some(key), value).map(|it| Some(it.lacks_spec())),
        };
        match lacks_spec {
            Ok(Some(false)) => Self::Passes,
            Ok(Some(true)) => Self::NoSpec,
            Err(defect) if defect.holds_for_any_kind() => Self::Damaged,
            Ok(None) | Err(_) => Self::NoPod,
        }
    }

    /// Whether it is damaged if it is a pod, whose last good version is `last_good`.
    fn is_damaged_pod(self, last_good: &[u8]) -> bool {
        match self {
            Self::Damaged | Self::NoPod => true,
            Self::NoSpec => has_node(last_good),
            Self::Passes => false,
        }
    }
}

/// Whether `value` is a pod that is bound to a node.
fn has_node(value: &[u8]) -> bool {
    let decoded = super::decode(&PODS, value);
    matches!(decoded, Decoded::Object(_)) && decoded.owner(&PODS, b"") != Some(b"")
}

/// Whether `object` is no version of the pod in `note`, but something that was written over it.
/// Served as a pod without a node, it would make that node stop the pod.
pub(super) fn unbinds(object: &Object, note: &[u8]) -> bool {
    object.lacks_spec() && has_node(version_in(note, true))
}

/// The note of the key's `version`th value: see [`Value::replaced`]. The first replaced nothing.
pub fn note_of(value: &Value, version: i64) -> Option<&[u8]> {
    match version {
        1 => Some(&[]),
        _ => value.replaced().map(|note| &**note),
    }
}

/// The version in `note` for a collection that does or does not hold pods as Kubernetes has them.
pub(super) fn version_in(note: &[u8], is_for_pods: bool) -> &[u8] {
    let both = note.strip_prefix(TWO_VERSIONS).and_then(|rest| {
        let (length, rest) = rest.split_first_chunk()?;
        rest.split_at_checked(u32::from_le_bytes(*length) as usize)
    });
    both.map_or(note, |(other, pod)| if is_for_pods { pod } else { other })
}

/// The note to keep beside `value`, if it may be damaged. It replaces `old`, the key's `version`th value.
pub fn note_for(key: &[u8], value: &[u8], old: &Value, version: i64) -> Option<Arc<[u8]>> {
    let reading = Reading::of(key, value);
    if reading == Reading::Passes {
        return None;
    }
    let before = &*old.read();
    let is_worth_keeping = |note: &&[u8]| {
        note.len() <= ALWAYS_INHERITED_BYTES.max(4 * value.len()) || lies_among_pods(key)
    };
    let inherited = note_of(old, version).filter(is_worth_keeping);
    let earlier = |is_for_pods| version_in(inherited.unwrap_or(UNKNOWN), is_for_pods);
    let old_reading = Reading::of(key, before);
    let pod = match old_reading.is_damaged_pod(earlier(true)) {
        true => earlier(true),
        false => before,
    };
    let other = match (reading, old_reading) {
        (Reading::Damaged, Reading::Damaged) => earlier(false),
        (Reading::Damaged, _) => before,
        // Most such values are good objects of other kinds, which must not each keep a note.
        _ if !reading.is_damaged_pod(pod) || !(lies_among_pods(key) || has_node(pod)) => {
            return None;
        }
        _ if pod == before => before,
        _ => UNKNOWN,
    };
    if other == pod {
        return (pod != UNKNOWN).then(|| pod.into());
    }
    let fits = other.len() + pod.len() <= MAX_NOTE_BYTES;
    let (other, pod) = match (fits, lies_among_pods(key)) {
        (true, _) => (other, pod),
        (false, true) => (UNKNOWN, pod),
        (false, false) => (other, UNKNOWN),
    };
    let length = (other.len() as u32).to_le_bytes();
    Some([TWO_VERSIONS, &length, other, pod].concat().into())
}

/// A guess, which decides only what is worth keeping.
fn lies_among_pods(key: &[u8]) -> bool {
    key.rsplit(|&byte| byte == b'/').nth(2) == Some(b"pods")
}
