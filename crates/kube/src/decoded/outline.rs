//! What was learned from an object, as bytes that travel with it, so that others need not decode it.
//!
//! ```text
//! outline id u64 | uid hash u64 | encoding u8 | layout | fields and labels
//! ```
//!
//! An outline is only a hint. One with another id is passed over, and the value is decoded instead.

use tidemark_history::ValueRef;

use super::findings::{Summary, is_packed};
use super::{Decoded, Layout, Object, decode_stored};
use crate::collection::Collection;
use crate::convert::Conversions;
use crate::{json, protobuf};

/// Part of every outline's id. Files hold outlines, so raise it whenever decoding can find something
/// else in the same value.
pub(crate) const OUTLINE_VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), "/3");

const JSON: u8 = 0;
const PROTOBUF: u8 = 1;

/// The outline of the value at `key`. It is empty unless that is an object which is served as it is.
pub fn outline(collection: &Collection, key: &[u8], value: &[u8]) -> Vec<u8> {
    outline_of(collection, &decode_stored(collection, key, value, None))
}

pub(super) fn outline_of(collection: &Collection, decoded: &Decoded) -> Vec<u8> {
    let Decoded::Object(object) = decoded else {
        return Vec::new();
    };
    if object.replacement.is_some() {
        return Vec::new();
    }
    let mut out = Vec::with_capacity(64 + object.summary.strings.len());
    out.extend(collection.outline_id.to_le_bytes());
    out.extend(object.summary.uid_hash.to_le_bytes());
    match &object.layout {
        Layout::Json(layout) => {
            out.push(JSON);
            layout.put(&mut out);
        }
        Layout::Protobuf(layout) => {
            out.push(PROTOBUF);
            layout.put(&mut out);
        }
    }
    out.extend_from_slice(&object.summary.strings);
    out
}

/// Like [`decode_stored`], but a value that has a usable outline is not even unpacked.
pub fn decode_outlined(
    collection: &Collection,
    key: &[u8],
    value: ValueRef<'_>,
    replaced: Option<&[u8]>,
) -> Decoded {
    let length = value.len();
    let outlined = value.with_outline(|it| Decoded::from_outline(collection, it, length));
    // An outline is made without `replaced`, which can turn a partial object into a malformed value.
    (outlined.filter(|it| !it.is_partial()))
        .unwrap_or_else(|| decode_stored(collection, key, &value.read(), replaced))
}

impl Collection {
    /// A gateway checks less of a value, so only another gateway may rely on its outlines.
    fn gateways_outline_id(&self) -> [u8; 8] {
        (!self.outline_id).to_le_bytes()
    }

    /// Whether this release made `outline` under this definition.
    pub fn has_made(&self, outline: &[u8]) -> bool {
        outline.starts_with(&self.outline_id.to_le_bytes())
    }
}

impl Decoded {
    /// The [`outline`] of its value, which must have been decoded under `collection`.
    pub fn outline(&self, collection: &Collection) -> Vec<u8> {
        let mut outline = outline_of(collection, self);
        if let Some(id) = outline
            .first_chunk_mut()
            .filter(|_| collection.is_behind_gateway)
        {
            *id = collection.gateways_outline_id();
        }
        outline
    }

    /// What decoding the value would give, if `outline` was made under the same definition, and fits
    /// a value of `length` bytes.
    pub fn from_outline(collection: &Collection, outline: &[u8], length: usize) -> Option<Self> {
        let of_gateway = || {
            outline
                .strip_prefix(&collection.gateways_outline_id())
                .filter(|_| collection.is_behind_gateway)
        };
        let rest =
            (outline.strip_prefix(&collection.outline_id.to_le_bytes())).or_else(of_gateway)?;
        let (uid_hash, mut rest) = rest.split_first_chunk()?;
        let layout = match *rest.split_off_first()? {
            JSON => Layout::Json(json::Layout::take(&mut rest, length)?),
            PROTOBUF if collection.message.is_some() => {
                Layout::Protobuf(protobuf::Layout::take(&mut rest, length)?)
            }
            _ => return None,
        };
        is_packed(rest).then(|| {
            Self::Object(Object {
                summary: Summary {
                    strings: rest.into(),
                    uid_hash: u64::from_le_bytes(*uid_hash),
                },
                layout,
                replacement: None,
                conversions: Conversions::default(),
            })
        })
    }
}

#[test]
fn only_a_gateway_takes_a_gateways_outline() {
    let catalog = crate::Catalog::new("/registry/", "").unwrap();
    let key = b"/registry/pods/d/p";
    let value = br#"{"apiVersion":"v1","kind":"Pod","metadata":{"name":"p","namespace":"d"}}"#;
    let alone: &Collection = catalog.collection_of(key).unwrap();
    let mut outline = decode_stored(alone, key, value, None).outline(alone);
    assert!(Decoded::from_outline(alone, &outline, value.len()).is_some());
    outline[..8].copy_from_slice(&alone.gateways_outline_id());
    assert!(Decoded::from_outline(alone, &outline, value.len()).is_none());
}
