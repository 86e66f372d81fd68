//! A digest by which members compare their states.
//!
//! Members of different versions compare it, and one that differs stops. So what goes into it, and
//! in which order, must never change.

use std::ops::Range;

use xxhash_rust::xxh3::Xxh3;

use crate::State;

/// Hashing this many pods takes about 20 ms. A larger state is covered over several rounds.
const ITEMS_PER_ROUND: usize = 8192;
/// Once a round has read this much, further values count by their length alone.
const VALUE_BYTES_PER_ROUND: usize = 64 << 20;

impl State {
    /// Covers the revisions, the numbers of keys and leases, and the part of both that is due in
    /// `round`.
    pub fn digest(&self, round: u64) -> u64 {
        self.digest_within(round, VALUE_BYTES_PER_ROUND)
    }

    /// Together these cover every byte.
    pub fn digests_of_every_part(self) -> impl Iterator<Item = u64> + Send {
        (0..self.rounds_to_cover()).map(move |round| self.digest_within(round, usize::MAX))
    }

    /// How many rounds it takes to cover all keys and leases.
    pub fn rounds_to_cover(&self) -> u64 {
        parts(self.view.head.records().len().max(self.leases.all().len())) as u64
    }

    fn digest_within(&self, round: u64, max_value_bytes: usize) -> u64 {
        let (records, leases) = (self.view.head.records(), self.leases.all());
        let mut hasher = Xxh3::new();
        let counts = [records.len() as i64, leases.len() as i64];
        add(&mut hasher, [self.view.revision().0, self.compacted.0]);
        add(&mut hasher, counts);
        // Nothing is added to any state that an earlier version can hold.
        add(&mut hasher, self.is_read_only.then_some(1));
        add(&mut hasher, self.bases.iter().map(|(_, it)| it.id() as i64));
        for lease in leases.slice(part(leases.len(), round)) {
            add(
                &mut hasher,
                [lease.id, lease.ttl_seconds, lease.stamp as i64],
            );
        }
        let mut value_bytes = 0;
        for record in records.slice(part(records.len(), round)) {
            add(
                &mut hasher,
                [record.create_revision.0, record.mod_revision.0],
            );
            add(&mut hasher, [record.version, record.lease]);
            add(
                &mut hasher,
                [record.key.len() as i64, record.value.len() as i64],
            );
            hasher.update(&record.key);
            if value_bytes < max_value_bytes {
                value_bytes += record.value.len();
                hasher.update(&record.value.read());
            }
        }
        hasher.digest()
    }
}

fn add(hasher: &mut Xxh3, numbers: impl IntoIterator<Item = i64>) {
    for number in numbers {
        hasher.update(&number.to_le_bytes());
    }
}

fn parts(count: usize) -> usize {
    count.div_ceil(ITEMS_PER_ROUND).max(1)
}

/// The positions among `count` items that `round` covers.
fn part(count: usize, round: u64) -> Range<usize> {
    let start = (round % parts(count) as u64) as usize * ITEMS_PER_ROUND;
    start..count.min(start + ITEMS_PER_ROUND)
}

#[cfg(test)]
mod tests {
    use tidemark_history::{Record, Revision};

    use super::*;
    use crate::Machine;

    const KEYS: usize = 2 * ITEMS_PER_ROUND + 1;

    fn digests(odd_key: Option<usize>) -> [u64; 3] {
        let mut machine = Machine::default();
        for number in 0..KEYS {
            let value = if odd_key == Some(number) {
                b"odd"
            } else {
                b"one"
            };
            machine.write(Record {
                value: value[..].into(),
                version: 1,
                ..Record::tombstone(number.to_be_bytes().into(), Revision(2))
            });
        }
        let rounds = [0, 1, 2].map(|round| machine.state().digest(round));
        assert!(machine.state().digests_of_every_part().eq(rounds));
        rounds
    }

    #[test]
    fn any_one_value_shows_in_exactly_one_of_the_rounds() {
        let usual = digests(None);
        for key in [0, ITEMS_PER_ROUND - 1, ITEMS_PER_ROUND, KEYS - 1] {
            let pairs = digests(Some(key)).into_iter().zip(usual);
            assert_eq!(pairs.filter(|(odd, usual)| odd != usual).count(), 1);
        }
    }

    #[test]
    fn the_digest_is_the_same_in_every_version() {
        assert_eq!(digests(None)[2], 15_190_511_092_916_107_275);
    }
}
