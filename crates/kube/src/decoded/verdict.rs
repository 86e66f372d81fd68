//! Which values the store refuses. It refuses only what is certainly damaged.
//!
//! That is less than a cache cannot serve. A kube-apiserver may write another encoding, another
//! version, deeper JSON, or a custom kind that was declared wrongly here, and none of its writes may
//! fail. Everything that it writes names its type, its uid, and the object that its key names.

use tidemark_history::Value;

use super::outline::outline_of;
use super::{Decoded, Defect, ForeignEncoding, LOST_VERSION, Malformed, decode_stored, note_of};
use crate::collection::Collection;
use crate::protobuf::envelope::MAGIC;
use crate::{json, protobuf};

/// What can be said of a value that is about to be written, without the version that it replaces.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is an object, or a kube-apiserver may have written it.
    Acceptable,
    /// It is a [partial object](Decoded::is_partial), so [`judge_overwrite`] decides.
    Partial,
    /// No version before it can make it good.
    Damaged(Defect),
}

/// Judges a value for `key`, which lies in `collection`. An object costs one [`decode_stored`].
pub fn judge(collection: &Collection, key: &[u8], value: &[u8]) -> Verdict {
    verdict_on(
        collection,
        key,
        value,
        decode_stored(collection, key, value, None),
    )
}

/// The same, with the value's [outline](crate::outline) from the same decoding.
pub fn judge_and_outline(collection: &Collection, key: &[u8], value: &[u8]) -> (Verdict, Vec<u8>) {
    let decoded = decode_stored(collection, key, value, None);
    let outline = outline_of(collection, &decoded);
    (verdict_on(collection, key, value, decoded), outline)
}

fn verdict_on(collection: &Collection, key: &[u8], value: &[u8], decoded: Decoded) -> Verdict {
    match decoded {
        object if object.is_partial() => Verdict::Partial,
        Decoded::Foreign(ForeignEncoding::Protobuf) if protobuf::envelope::open(value).is_err() => {
            Verdict::Damaged(Defect::Protobuf)
        }
        Decoded::Malformed(Malformed { defect, .. })
            if !may_be_from_kube_apiserver(collection, key, value, &defect) =>
        {
            Verdict::Damaged(defect)
        }
        _ => Verdict::Acceptable,
    }
}

/// What is wrong with a partial object in the place of `old`, the key's `version`th value.
pub fn judge_overwrite(
    collection: &Collection,
    key: &[u8],
    partial: &[u8],
    (old, version): (&Value, i64),
) -> Option<Defect> {
    let (contents, note) = (old.read(), note_of(old, version).unwrap_or(LOST_VERSION));
    let last_good = match decode_stored(collection, key, &contents, Some(note)) {
        Decoded::Malformed(_) => note,
        _ => &contents,
    };
    match decode_stored(collection, key, partial, Some(last_good)) {
        Decoded::Malformed(malformed) => Some(malformed.defect),
        _ => None,
    }
}

/// What an object says of itself. Strings that it lacks are empty.
#[derive(Default)]
pub(crate) struct Identity {
    pub api_version: Vec<u8>,
    pub kind: Vec<u8>,
    pub namespace: Vec<u8>,
    pub name: Vec<u8>,
    pub uid: Vec<u8>,
}

impl Identity {
    /// Whether it is complete, and kube-apiserver would keep that object at `key`.
    fn fits(&self, key: &[u8]) -> bool {
        let mut segments = key.rsplit(|&byte| byte == b'/');
        ![&self.api_version, &self.kind, &self.uid].contains(&&Vec::new())
            && segments.next() == Some(&self.name)
            && (self.namespace.is_empty() || segments.next() == Some(&self.namespace))
    }
}

fn may_be_from_kube_apiserver(
    collection: &Collection,
    key: &[u8],
    value: &[u8],
    defect: &Defect,
) -> bool {
    if *defect == Defect::NotAnObject {
        return is_stored_yaml(value);
    }
    let identity = match value.starts_with(MAGIC) {
        true => protobuf::identity(value),
        false => json::identity(value),
    };
    identity.fits(key)
        && match defect {
            // Another release may have given a protobuf field another type.
            Defect::TooDeep | Defect::Protobuf => true,
            Defect::OtherObject(other) if other.has_wrong_type => false,
            Defect::OtherObject(_) | Defect::OwnerType(_) if collection.is_custom => true,
            Defect::OtherObject(_) => {
                // It may cut a `generateName` inside a character, and some kinds take any name.
                identity.kind == collection.kind.as_bytes()
                    && (identity.api_version != collection.api_version.as_bytes()
                        || str::from_utf8(&identity.name).is_err())
            }
            _ => false,
        }
}

/// What `--storage-media-type=application/yaml` writes. A manifest has no uid.
fn is_stored_yaml(value: &[u8]) -> bool {
    let has_line = |start: &[u8]| {
        let mut lines = value.split(|&byte| byte == b'\n');
        lines.any(|line| line.starts_with(start))
    };
    has_line(b"apiVersion: ") && has_line(b"kind: ") && has_line(b"  uid: ")
}
