//! Topics: how an event finds its watchers without trying each one.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::KeyRange;

/// Deeper directories share their ancestor's topic, which bounds the topics of one key.
const MAX_DIRECTORY_DEPTH: usize = 8;

/// The hash of something that all of a watcher's events have in common: a key, a directory of
/// keys, or a term such as a label. A collision costs a needless wake, since watchers still test
/// each event themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Topic(pub u64);

impl Topic {
    /// An event on this topic is on all others too.
    pub const EVERY: Self = Self(0);

    /// The narrowest topic that every key of `range` is on.
    pub fn of_range(range: &KeyRange) -> Self {
        let name = range.single_key().or_else(|| {
            directories(&range.start)
                .filter(|name| KeyRange::prefix(name).covers(range))
                .last()
        });
        Self::of_name(name.unwrap_or_default())
    }

    /// Whether no other key is on [`Topic::of_range`]. A key that ends in a slash shares its topic
    /// with the directory of that name.
    pub fn fits(range: &KeyRange) -> bool {
        let directory = directories(&range.start).last().unwrap_or_default();
        match range.single_key() {
            Some(key) => key != directory,
            None => *range == KeyRange::prefix(directory),
        }
    }

    /// The topic of exactly this key or directory.
    pub fn of_name(name: &[u8]) -> Self {
        Self(xxh3_64(name))
    }

    /// A topic within this one, named by `part`.
    #[must_use]
    pub fn and(self, part: &[u8]) -> Self {
        Self(xxh3_64_with_seed(part, self.0))
    }

    /// The topics of the directories that `key` lies in.
    pub fn of_directories(key: &[u8]) -> impl Iterator<Item = Self> {
        directories(key).map(Self::of_name)
    }

    /// Those, and the topic of the key itself.
    pub fn of_key(key: &[u8]) -> impl Iterator<Item = Self> {
        Self::of_directories(key).chain([Self::of_name(key)])
    }
}

/// The empty prefix, then each prefix of `key` that ends in a slash.
fn directories(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = (0..key.len())
        .filter(|&at| key[at] == b'/')
        .take(MAX_DIRECTORY_DEPTH);
    [&key[..0]].into_iter().chain(ends.map(|at| &key[..=at]))
}

/// A Bloom filter of one event's topics. With a dozen topics, one test in a thousand is a false
/// positive.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TopicFilter([u64; 4]);

impl TopicFilter {
    pub(crate) const BITS: usize = 256;

    pub(crate) fn words(self) -> [u64; 4] {
        self.0
    }

    /// The places of the bits that `topic` sets.
    pub(crate) fn bits_of(topic: Topic) -> [usize; 4] {
        let masks = Self::bits(topic);
        std::array::from_fn(|word| word * 64 + masks[word].trailing_zeros() as usize)
    }

    pub(crate) fn insert(&mut self, topic: Topic) {
        for (word, bit) in self.0.iter_mut().zip(Self::bits(topic)) {
            *word |= if topic == Topic::EVERY { u64::MAX } else { bit };
        }
    }

    #[inline]
    pub(crate) fn may_contain(&self, topic: Topic) -> bool {
        self.0
            .iter()
            .zip(Self::bits(topic))
            .fold(0, |missing, (word, bit)| missing | bit & !word)
            == 0
    }

    #[inline]
    fn bits(topic: Topic) -> [u64; 4] {
        [0, 6, 12, 18].map(|shift| 1 << (topic.0 >> shift & 63))
    }
}
