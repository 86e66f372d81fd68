//! Which slice a read maps to, and which versions are in it.

use bytes::Bytes;
use tidemark_history::{KeyRange, Topic};
use tidemark_kube::Read;
use tidemark_slices::{Filter, Part, Shard, Slice};

use crate::index::{Record, foreign_topic, malformed_topic, term_topic};

/// The narrowest slice that holds all that `read` can select, on any of its pages.
pub fn slice_of(read: &Read) -> Slice {
    let (collection, selector) = (read.collection(), &read.selector);
    let keys = selector.keys();
    let (keys, part) = match (selector.owner(), selector.shard()) {
        // The owner counts even beside a name. That key may be another node's, and then not even
        // the age of its slice is the reader's to know.
        (Some(owner), _) => (
            KeyRange::prefix(collection.prefix.as_bytes()),
            Some(Part::Owner(Bytes::copy_from_slice(owner.value))),
        ),
        _ if keys.single_key().is_some() => (keys, None),
        // A source cuts shards only of the kinds that it indexes.
        (None, Some((by_namespace, hashes))) if collection.has_owner_in_value() => {
            let shard = Shard {
                by_namespace,
                hashes,
            };
            (keys, Some(Part::Shard(shard)))
        }
        (None, _) => (keys, None),
    };
    let filter = part.map(|part| Filter {
        definition: collection.owner_definition(),
        part,
    });
    Slice { keys, filter }
}

/// Whether its changes can be taken to be few without asking: it is one key, one owner, or at most
/// an eighth of all uids. A shard's controller then resumes without the shard's state.
pub fn is_narrow(slice: &Slice) -> bool {
    match slice.filter.as_ref().map(|filter| &filter.part) {
        Some(Part::Owner(_)) => true,
        Some(Part::Shard(shard)) => {
            let widths = shard.hashes.iter().map(|it| it.end() - it.start());
            !shard.by_namespace && widths.fold(0, u64::saturating_add) <= u64::MAX / 8
        }
        None => slice.keys.single_key().is_some(),
    }
}

/// Whether it is what a node reads for itself: its own objects, or one by name.
pub fn is_of_one_node(slice: &Slice) -> bool {
    match &slice.filter {
        Some(filter) => matches!(filter.part, Part::Owner(_)),
        None => slice.keys.single_key().is_some(),
    }
}

/// Topics that every change to `slice`, which is that of `read`, is on.
pub fn topics(slice: &Slice, read: &Read) -> Vec<Topic> {
    let collection = read.collection();
    let owner = read.selector.owner().filter(|_| slice.filter.is_some());
    match owner.and_then(|owner| term_topic(collection, owner)) {
        Some(own) => vec![own, malformed_topic(collection), foreign_topic(collection)],
        None => vec![Topic::of_range(&slice.keys)],
    }
}

/// Whether a live version is in `slice`, which is that of `read`.
pub fn holds(slice: &Slice, read: &Read, record: &Record) -> bool {
    let (collection, key) = (read.collection(), &*record.key);
    slice.keys.contains(key)
        && match (&slice.filter, &record.note) {
            // A malformed value that has no one owner, or no uid, could be anybody's.
            (Some(filter), Some(decoded)) => match &filter.part {
                Part::Owner(name) => (decoded.owner(collection, key)).is_none_or(|it| it == name),
                Part::Shard(shard) => decoded.uid_hash().is_none_or(|uid_hash| {
                    shard.contains(match shard.by_namespace {
                        true => collection.namespace_hash(key),
                        false => uid_hash,
                    })
                }),
            },
            _ => true,
        }
}

/// The length of all that names `slice`, most of which a client chooses.
pub fn name_bytes(slice: &Slice) -> usize {
    let filter = slice.filter.as_ref().map_or(0, |filter| {
        filter.definition.len()
            + match &filter.part {
                Part::Owner(name) => name.len(),
                Part::Shard(shard) => size_of_val(&*shard.hashes),
            }
    });
    2 * slice.keys.start.len() + filter
}

/// How large `slice` may be when it is joined, if all slices together may take `room`. It is counted
/// unpacked, which is about three times the memory.
pub fn max_bytes(slice: &Slice, room: usize) -> usize {
    match slice.filter.as_ref().map(|filter| &filter.part) {
        // A fleet has few shards, and the whole copy that would serve one is many times as large.
        Some(Part::Shard(_)) => room.saturating_mul(2),
        // A busy node's past can be long, and the past of all nodes is far longer.
        Some(Part::Owner(_)) => room / 2,
        None => room / 16,
    }
}
