//! What the checker compares of an object, and of a set of objects.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use twox_hash::xxhash3_64::{RawHasher, SecretBuffer};

use super::{KeyId, Placement, Revision, json, protobuf};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub key: KeyId,
    /// The object's `resourceVersion`, or zero if it has none.
    pub revision: Revision,
    /// A hash of the rest of its bytes, so it differs between the encodings.
    pub digest: u64,
}

/// Of a stored value in either encoding. `None` if this is not one of the simulator's objects.
pub fn fingerprint(value: &[u8]) -> Option<Fingerprint> {
    match protobuf::unwrap(value) {
        Some(object) => protobuf::fingerprint(object),
        None => json::fingerprint(value),
    }
}

/// For readers that filter stored values for themselves, because etcd cannot.
pub fn placement(value: &[u8]) -> Placement {
    protobuf::unwrap(value).map_or_else(|| json::placement(value), protobuf::placement)
}

pub(super) fn digest<const N: usize>(parts: [&[u8]; N]) -> u64 {
    let mut hasher = RawHasher::new(SecretBuffer::default());
    parts.iter().for_each(|part| hasher.write(part));
    hasher.finish()
}

/// A set of objects, each with its revision, summed so that their order does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub count: u32,
    sum: u64,
}

impl Contents {
    pub fn add(&mut self, object: Fingerprint) {
        self.count += 1;
        self.sum = self.sum.wrapping_add(Self::term(object));
    }

    pub fn remove(&mut self, object: Fingerprint) {
        self.count -= 1;
        self.sum = self.sum.wrapping_sub(Self::term(object));
    }

    /// Hashed together, so that two objects cannot swap revisions unnoticed.
    fn term(object: Fingerprint) -> u64 {
        XxHash3_64::oneshot_with_seed(object.digest, &object.revision.to_le_bytes())
    }
}
