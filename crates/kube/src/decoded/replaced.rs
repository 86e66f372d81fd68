//! The note beside a damaged value, which holds the last good version of its key.
//!
//! A cache makes one from the key's history. The store only puts an empty one beside a partial
//! object that it has judged, which says that this took no object from its owner. Stores up to 0.5.0
//! wrote whole ones, and those stay with their values. As such a store knew no collections, its note may hold two versions:
//!
//! ```text
//! "\0two" | length of the first u32 | the version for other kinds | the version for pods
//! ```

use tidemark_history::Value;

const TWO_VERSIONS: &[u8] = b"\0two";
/// The note for a version that was looked for, and is gone. It decodes as nothing.
pub const LOST_VERSION: &[u8] = b"?";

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
