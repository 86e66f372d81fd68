//! Reduces an object's bytes to what the checker compares, without parsing them as JSON.

use std::hash::Hasher;
use std::sync::LazyLock;

use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use twox_hash::xxhash3_64::{RawHasher, SecretBuffer};

use super::{KeyId, Placement, Revision, decimal, key_of};

macro_rules! finder {
    ($name:ident, $needle:literal) => {
        static $name: LazyLock<Finder> = LazyLock::new(|| Finder::new($needle));
    };
}

finder!(METADATA, r#""metadata":{"#);
finder!(NAME, r#""name":""#);
finder!(RESOURCE_VERSION, r#""resourceVersion":""#);
finder!(NODE, r#""nodeName":"node-"#);
finder!(SHARD, r#""shard":""#);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub key: KeyId,
    /// The object's `resourceVersion`, or zero if it has none.
    pub revision: Revision,
    /// Covers every byte from `"metadata"` on, except the `resourceVersion` member. What comes
    /// before is `kind` and `apiVersion`, which list items may omit.
    pub digest: u64,
}

/// `None` if this is not one of the simulator's objects.
pub fn fingerprint(object: &[u8]) -> Option<Fingerprint> {
    let object = &object[METADATA.find(object)?..];
    let key = key_of(&object[string_after(&NAME, object)?])?;
    let mut hasher = RawHasher::new(SecretBuffer::default());
    let mut revision = 0;
    match string_after(&RESOURCE_VERSION, object) {
        None => hasher.write(object),
        Some(digits) => {
            let (start, end) = (
                digits.start - RESOURCE_VERSION.needle().len(),
                digits.end + 1,
            );
            revision = decimal(&object[digits])?;
            // The member goes with one comma, wherever in the metadata the server put it.
            let (start, end) = if object.get(end) == Some(&b',') {
                (start, end + 1)
            } else {
                (start - 1, end)
            };
            hasher.write(&object[..start]);
            hasher.write(&object[end..]);
        }
    }
    Some(Fingerprint {
        key,
        revision,
        digest: hasher.finish(),
    })
}

/// For readers that filter for themselves, because etcd cannot.
pub fn placement(object: &[u8]) -> Placement {
    let number =
        |finder| string_after(finder, object).and_then(|digits| decimal::<u32>(&object[digits]));
    Placement {
        node: number(&NODE).unwrap_or(0),
        shard: number(&SHARD).unwrap_or(0) as u16,
    }
}

fn string_after(opening: &Finder, object: &[u8]) -> Option<std::ops::Range<usize>> {
    let start = opening.find(object)? + opening.needle().len();
    Some(start..start + memchr::memchr(b'"', &object[start..])?)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn of(metadata: &str, spec: &str) -> Fingerprint {
        fingerprint(
            format!(r#"{{"kind":"Pod","metadata":{{{metadata}}},"spec":{spec}}}"#).as_bytes(),
        )
        .unwrap()
    }

    #[test]
    fn the_digest_ignores_where_the_resource_version_is_and_nothing_else() {
        let stored = of(r#""name":"a-00000007","uid":"u""#, "1");
        for served in [
            r#""resourceVersion":"12","name":"a-00000007","uid":"u""#,
            r#""name":"a-00000007","resourceVersion":"12","uid":"u""#,
            r#""name":"a-00000007","uid":"u","resourceVersion":"12""#,
        ] {
            assert_eq!(
                of(served, "1"),
                Fingerprint {
                    key: 7,
                    revision: 12,
                    digest: stored.digest
                }
            );
            assert_ne!(of(served, "2").digest, stored.digest);
            assert_ne!(
                of(&served.replace("\"u\"", "\"v\""), "1").digest,
                stored.digest
            );
        }
    }
}
