//! A short record of etcd's history as this cache saw it, which any other history contradicts.
//!
//! The note holds a random id, so a history with the same note is the same up to that write. From there on,
//! the record has a running sum of the digests of all events.

use serde::{Deserialize, Serialize};
use tidemark_proto::etcdserverpb::RangeResponse;
use tidemark_proto::mvccpb::KeyValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::change::RawEvent;
use crate::restores::note::StoredNote;

/// The note is renewed this often, which bounds the events that etcd has to replay.
pub const RENEWAL_REVISIONS: i64 = 10_000;
const MAX_PUTS: usize = 12;
/// So many of them are the very last. After a compaction a put tells only if its key has not been written
/// again, and the last keys are usually the busiest. So the others reach further back.
const LAST_PUTS: usize = 3;
pub const MAX_PASSED_ON: usize = 4;
/// They prove less, since another history may never have had the key.
const MAX_LATEST_DELETIONS: usize = 2;
const MAX_CHECKPOINTS: usize = 16;
const MAX_KEY_BYTES: usize = 512;
/// These keep a witness within its slot of the file.
const MAX_LATEST_BYTES: usize = 3600;
const MAX_PASSED_ON_BYTES: usize = 1200;

/// What one revision wrote to one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub key: String,
    pub revision: i64,
    /// `None` for a deletion.
    pub digest: Option<u64>,
}

impl Version {
    /// `None` if the key is too long or too odd to keep.
    fn of(version: &KeyValue) -> Option<Self> {
        let is_plain = |key: &&str| key.len() <= MAX_KEY_BYTES && !key.contains(char::is_control);
        let key = str::from_utf8(&version.key).ok().filter(is_plain)?;
        Some(Self {
            key: key.to_owned(),
            revision: version.mod_revision,
            digest: (version.version > 0).then(|| digest_of(version)),
        })
    }

    /// What a read of `key` has found.
    pub fn in_answer(key: &[u8], found: &RangeResponse) -> Option<Self> {
        let absent = KeyValue {
            key: key.to_vec().into(),
            mod_revision: found.header?.revision,
            ..KeyValue::default()
        };
        Self::of(found.kvs.first().unwrap_or(&absent))
    }

    /// At least its length as JSON.
    fn bytes(&self) -> usize {
        self.key.len() + self.key.matches(['"', '\\']).count() + 80
    }
}

/// Puts the newest first, and keeps one version of each key. A put stays beside a deletion, which proves less.
fn keep_newest(versions: &mut Vec<Version>) {
    versions.sort_by_key(|it| std::cmp::Reverse(it.revision));
    for at in (1..versions.len()).rev() {
        let (newer, own) = (&versions[..at], &versions[at]);
        if (newer.iter()).any(|it| it.key == own.key && it.digest.is_some() == own.digest.is_some())
        {
            versions.remove(at);
        }
    }
}

fn keep_within(versions: &mut Vec<Version>, limit: usize) {
    let mut bytes = 0;
    versions.retain(|it| {
        bytes += it.bytes();
        bytes <= limit
    });
}

/// Drops puts so that the gaps between the rest grow with their age. The oldest stays.
fn thin_out(puts: &mut Vec<Version>) {
    while puts.len() > MAX_PUTS {
        let age = |at: usize| (puts[0].revision - puts[at].revision + 1) as f64;
        let gap = |at: &usize| age(at + 1) / age(at - 1);
        let closest =
            (LAST_PUTS..puts.len() - 1).min_by(|one, other| gap(one).total_cmp(&gap(other)));
        puts.remove(closest.expect("there are more than the last"));
    }
}

pub fn digest_of(version: &KeyValue) -> u64 {
    let numbers = [
        version.mod_revision,
        version.create_revision,
        version.version,
        version.lease,
    ];
    let seed = xxh3_64(numbers.map(i64::to_le_bytes).as_flattened());
    xxh3_64_with_seed(&version.value, xxh3_64_with_seed(&version.key, seed))
}

/// The note's latest version, and the Raft term just before that was written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    pub version: Version,
    /// A note of 0.7.0 or of the operator has none, so another history may hold the same.
    pub has_id: bool,
    pub term: u64,
}

/// The sums of two checkpoints differ by the digests of the events between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub revision: i64,
    pub sum: u64,
}

/// Some consecutive events, in short.
#[derive(Default)]
pub struct Events {
    pub sum: u64,
    latest: Vec<Version>,
}

impl Events {
    pub fn of(events: &[RawEvent]) -> Self {
        let digests = events.iter().map(|it| digest_of(&it.version));
        // Nested transactions can write one key twice in a revision, and a read shows only the second.
        let is_readable = |at: &usize| {
            let KeyValue {
                key, mod_revision, ..
            } = &events[*at].version;
            let later = events[at + 1..].iter().map(|it| &it.version);
            !(later.take_while(|it| it.mod_revision == *mod_revision)).any(|it| it.key == key)
        };
        let last = |are_puts: bool, count: usize| {
            let is_such = move |at: &usize| (events[*at].version.version > 0) == are_puts;
            let places = (0..events.len()).rev().filter(is_such).take(count);
            (places.filter(is_readable)).filter_map(|at| Version::of(&events[at].version))
        };
        let latest = last(true, 2 * LAST_PUTS).chain(last(false, MAX_LATEST_DELETIONS));
        Self {
            sum: digests.fold(0, u64::wrapping_add),
            latest: latest.collect(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub anchor: Option<Anchor>,
    /// Recent puts and deletions, newest first. One read checks each, however far etcd has gone since.
    pub latest: Vec<Version>,
    /// The same for the last keys outside the prefix that clients have written through this cache.
    #[serde(default)]
    pub passed_on: Vec<Version>,
    /// Where a replay can begin, oldest first. The later ones outlast a compaction of the first.
    pub checkpoints: Vec<Checkpoint>,
    /// How far the feed has come.
    pub end: Checkpoint,
}

impl Evidence {
    /// For a cache that has just found etcd at `revision`.
    pub fn starting_at(revision: i64) -> Self {
        let end = Checkpoint { revision, sum: 0 };
        Self {
            checkpoints: vec![end],
            end,
            ..Self::default()
        }
    }

    /// Takes all events above revision `after`, up to `through`.
    pub fn add_events(&mut self, after: i64, events: Events, through: i64) {
        // A feed that has started over leaves a gap, which no sum covers.
        if after != self.end.revision {
            self.end.revision = after;
            self.checkpoints = vec![self.end];
        }
        self.end = Checkpoint {
            revision: through,
            sum: self.end.sum.wrapping_add(events.sum),
        };
        self.add_versions(events.latest);
    }

    /// Keeps the latest of these and of its own.
    pub fn add_versions(&mut self, versions: impl IntoIterator<Item = Version>) {
        self.latest.extend(versions);
        keep_newest(&mut self.latest);
        let (mut puts, deletions): (Vec<_>, Vec<_>) =
            self.latest.drain(..).partition(|it| it.digest.is_some());
        thin_out(&mut puts);
        self.latest.extend(
            puts.into_iter()
                .chain(deletions.into_iter().take(MAX_LATEST_DELETIONS)),
        );
        (self.latest).sort_by_key(|it| std::cmp::Reverse(it.revision));
        keep_within(&mut self.latest, MAX_LATEST_BYTES);
    }

    /// Likewise.
    pub fn add_passed_on(&mut self, versions: impl IntoIterator<Item = Version>) {
        self.passed_on.extend(versions);
        keep_newest(&mut self.passed_on);
        // Keys that come and go, such as locks, must not push out a put.
        let (mut puts, mut deletions) = (0..MAX_PASSED_ON, 0..1);
        self.passed_on.retain(|it| match it.digest {
            Some(_) => puts.next().is_some(),
            None => deletions.next().is_some(),
        });
        keep_within(&mut self.passed_on, MAX_PASSED_ON_BYTES);
    }

    /// Takes the note that etcd holds now.
    pub fn add_note(&mut self, stored: &StoredNote) {
        let note = stored.note.unwrap_or_default();
        let version = stored.version.as_ref().and_then(Version::of);
        self.anchor = version.map(|version| Anchor {
            version,
            has_id: stored.stamp.id.is_some(),
            term: note.term,
        });
        if self.checkpoints.last() != Some(&self.end) {
            self.checkpoints.push(self.end);
        }
        let anchored = self.anchored_revision();
        let covered = (self.checkpoints).partition_point(|it| it.revision <= anchored);
        self.checkpoints.drain(..covered.saturating_sub(1));
        if self.checkpoints.len() > MAX_CHECKPOINTS {
            self.checkpoints.remove(1);
        }
    }

    fn anchored_revision(&self) -> i64 {
        let anchor = self.anchor.as_ref().filter(|it| it.has_id);
        anchor.map_or(0, |it| it.version.revision)
    }

    /// Whether the note is too old for an etcd at `revision`, or older than the events in the sum.
    pub fn needs_new_note(&self, revision: i64) -> bool {
        let anchored = self.anchored_revision();
        (self.checkpoints.first()).is_none_or(|first| anchored < first.revision)
            || revision - anchored >= RENEWAL_REVISIONS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::restores::NOTE_KEY;

    fn note_at(revision: i64, value: &'static str) -> StoredNote {
        StoredNote::of(Some(KeyValue {
            key: NOTE_KEY,
            value: value.into(),
            mod_revision: revision,
            version: 1,
            ..KeyValue::default()
        }))
    }

    fn add_event(evidence: &mut Evidence, revision: i64) {
        let latest = Vec::new();
        evidence.add_events(revision - 1, Events { sum: 1, latest }, revision);
    }

    #[test]
    fn the_note_is_renewed_unless_it_and_the_sum_cover_every_revision() {
        let mut evidence = Evidence::starting_at(100);
        for (revision, value, is_due) in [
            (99, r#"{"id":1}"#, true),
            (100, "{}", true),
            (100, r#"{"id":1}"#, false),
        ] {
            evidence.add_note(&note_at(revision, value));
            assert_eq!(evidence.needs_new_note(100), is_due);
        }
        add_event(&mut evidence, 101);
        assert!(!evidence.needs_new_note(101));
        assert!(evidence.needs_new_note(100 + RENEWAL_REVISIONS));
        add_event(&mut evidence, 103);
        assert!(evidence.needs_new_note(103));
    }

    #[test]
    fn deletions_push_no_put_out_and_no_overwritten_event_is_kept() {
        let event = |(key, mod_revision, version): (&'static str, i64, i64)| RawEvent {
            version: KeyValue {
                key: key.into(),
                mod_revision,
                version,
                ..KeyValue::default()
            },
            previous: None,
            held: None,
        };
        let mut evidence = Evidence::starting_at(1);
        let events = [("put", 2, 1), ("brief", 3, 1), ("brief", 3, 0)].map(event);
        evidence.add_events(1, Events::of(&events), 3);
        for revision in 4..10 {
            let key = ["went", "gone"][revision as usize % 2];
            let events = Events::of(&[event((key, revision, 0))]);
            evidence.add_events(revision - 1, events, revision);
        }
        let kept = evidence.latest.iter().map(|it| (&*it.key, it.revision));
        assert_eq!(Vec::from_iter(kept), [("gone", 9), ("went", 8), ("put", 2)]);
    }

    #[test]
    fn busy_keys_push_no_quiet_one_out_and_older_puts_are_kept_ever_more_thinly() {
        let mut evidence = Evidence::default();
        let mut put = |key: String, revision| {
            let digest = Some(0);
            evidence.add_versions([Version {
                key,
                revision,
                digest,
            }]);
        };
        (1..=10_000).for_each(|revision| put(format!("once-{revision}"), revision));
        (10_001..=10_100).for_each(|revision| put(format!("busy-{}", revision % 3), revision));
        let ages = Vec::from_iter(evidence.latest.iter().map(|it| 10_100 - it.revision));
        assert_eq!((ages.len(), &ages[..3]), (MAX_PUTS, &[0, 1, 2][..]));
        for span in [100..200, 200..2000, 2000..10_100] {
            assert!(ages.iter().any(|it| span.contains(it)), "{ages:?}");
        }
    }

    #[test]
    fn deletions_push_out_no_put_that_was_passed_on() {
        let mut evidence = Evidence::default();
        for revision in 1..10 {
            let (key, digest) = (revision.to_string(), (revision == 1).then_some(0));
            evidence.add_passed_on([Version {
                key,
                revision,
                digest,
            }]);
        }
        let kept = evidence.passed_on.iter().map(|it| it.revision);
        assert_eq!(Vec::from_iter(kept), [9, 1]);
    }

    #[test]
    fn a_replay_can_always_begin_at_or_before_the_note_and_close_to_the_end() {
        let mut evidence = Evidence::starting_at(100);
        for revision in 101..200 {
            add_event(&mut evidence, revision);
            let noted = if revision < 150 { 100 } else { 148 };
            evidence.add_note(&note_at(noted, r#"{"id":1}"#));
            let (first, sum) = (evidence.checkpoints[0], noted as u64 - 100);
            assert_eq!((first.revision, first.sum), (noted, sum));
            assert_eq!(evidence.checkpoints.last(), Some(&evidence.end));
            assert!(evidence.checkpoints.len() <= MAX_CHECKPOINTS);
        }
    }
}
