//! Intervals of keys.

use bytes::Bytes;

/// The keys from `start` up to, but without, `end`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyRange {
    /// The lowest key.
    pub start: Bytes,
    /// The first key above the range; `None` when it has no upper bound.
    pub end: Option<Bytes>,
}

impl KeyRange {
    /// Exactly one key.
    pub fn key(key: &[u8]) -> Self {
        let end = Self::successor(key);
        Self {
            start: end.slice(..key.len()),
            end: Some(end),
        }
    }

    /// Every key that begins with `prefix`.
    pub fn prefix(prefix: &[u8]) -> Self {
        let end = prefix.iter().rposition(|&byte| byte < 0xff).map(|last| {
            let mut end = prefix[..=last].to_vec();
            end[last] += 1;
            end.into()
        });
        Self {
            start: Bytes::copy_from_slice(prefix),
            end,
        }
    }

    /// Reads etcd's convention: an empty `range_end` is one key, and `"\0"` is no upper bound.
    pub fn from_etcd(key: &[u8], range_end: &[u8]) -> Self {
        match range_end {
            [] => Self::key(key),
            end => Self {
                start: Bytes::copy_from_slice(key),
                end: (end != [0]).then(|| Bytes::copy_from_slice(end)),
            },
        }
    }

    /// The `key` and `range_end` that ask etcd for this range. It has no empty key.
    pub fn to_etcd(&self) -> (Bytes, Bytes) {
        let zero = Bytes::from_static(&[0]);
        let start = if self.start.is_empty() {
            zero.clone()
        } else {
            self.start.clone()
        };
        (start, self.end.clone().unwrap_or(zero))
    }

    /// The lowest key above `key`.
    pub fn successor(key: &[u8]) -> Bytes {
        [key, &[0]].concat().into()
    }

    /// Whether `key` is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.start.as_ref() <= key && self.end.as_deref().is_none_or(|end| key < end)
    }

    /// Whether the range holds no key at all.
    pub fn is_empty(&self) -> bool {
        self.end.as_ref().is_some_and(|end| *end <= self.start)
    }

    /// Whether both bounds of `other` lie within this range.
    pub fn covers(&self, other: &Self) -> bool {
        let reaches_end = |end| other.end.as_ref().is_some_and(|other_end| other_end <= end);
        self.start <= other.start && self.end.as_ref().is_none_or(reaches_end)
    }

    /// Whether some key is in both ranges.
    pub fn overlaps(&self, other: &Self) -> bool {
        let start = (&self.start).max(&other.start);
        self.contains(start) && other.contains(start)
    }

    /// The only key of a range made by [`KeyRange::key`].
    pub fn single_key(&self) -> Option<&[u8]> {
        self.end
            .as_deref()?
            .strip_suffix(&[0])
            .filter(|key| self.start == key)
    }
}
