//! Finds the objects that a request selects in one snapshot, by index where that is cheaper.

use std::ops::Range;
use std::sync::Arc;

use tidemark_history::{Fingerprint, Key, KeyRange, Revision, Topic};
use tidemark_kube::{Decoded, Read, Selector, Status, Term, TermKind};

use crate::index::{
    Postings, Record, Snapshot, View, foreign_topic, malformed_topic, many_labels_topic, term_topic,
};
use crate::slices::Lease;

/// Looking a key up costs about as much as testing this many neighbours in a scan.
const LOOKUP_COST: usize = 8;
/// Testing a record costs about as much as sending this many bytes.
const SCAN_COST_BYTES: usize = 64;
const TESTED_TOGETHER: usize = 32;
const MIN_SAMPLES: usize = 8;
const MAX_SAMPLES: usize = 512;
/// Enough when every candidate matches. A fleet that lists in a loop pays for each, even if refused.
const MAX_SIZE_SAMPLES: usize = 32;
/// Candidates to test between two chances for other tasks to run: about 0.2 ms.
pub const SCAN_STEP: usize = 2048;

/// The matches of one request in one snapshot, in key order. They are found as they are taken.
#[derive(Clone)]
pub struct Selection {
    snapshot: Snapshot,
    /// `None` when every candidate matches.
    filter: Option<Selector>,
    /// The candidates that an index named; without them, the snapshot's own records.
    indexed: Option<Postings>,
    /// The candidates not yet taken.
    rest: Range<usize>,
    /// Keeps later readers of its slice on the same copy, for as long as this one is being sent.
    _lease: Option<Lease>,
}

impl Selection {
    /// `snapshot` is one of `view`'s states.
    pub fn new(view: &View, snapshot: Snapshot, read: &Read) -> Self {
        let positions = snapshot.positions(&read.keys);
        let is_cheaper = |count| is_by_owner(read) || count * LOOKUP_COST < positions.len();
        let indexed = narrowest_term(view, read)
            .filter(|&(count, ..)| view.indexes.has_terms && is_cheaper(count))
            .map(|(_, kind, topic)| candidates(view, snapshot.revision, kind, topic, read));
        Self {
            filter: (!read.selector.takes_whole_range()).then(|| read.selector.clone()),
            rest: indexed
                .as_ref()
                .map_or(positions, |postings| postings.positions(read.key_bounds())),
            indexed,
            snapshot,
            _lease: view.indexes.lease.clone(),
        }
    }

    /// How many matches are left, if that is known without testing them.
    pub fn remaining(&self) -> Option<usize> {
        self.filter.is_none().then(|| self.rest.len())
    }

    /// The key of the next candidate, which need not match.
    pub fn first_candidate(&self) -> Option<&[u8]> {
        let at = self.rest.clone().next()?;
        match &self.indexed {
            Some(postings) => postings.keys(at..at + 1).next(),
            None => Some(&self.snapshot.records().get(at)?.key),
        }
    }

    /// That of the records from its next candidate to its last. With the selector, they decide its matches.
    pub fn fingerprint(&self) -> Fingerprint {
        let records = self.snapshot.records();
        let Some(postings) = self.indexed.as_ref().filter(|_| !self.is_exhausted()) else {
            return records.fingerprint(self.rest.clone());
        };
        let key = |at| postings.keys(at..at + 1).next().expect("it is a candidate");
        let (first, last) = (key(self.rest.start), key(self.rest.end - 1));
        let start = records.partition_point(|record| *record.key < *first);
        records.fingerprint(start..records.partition_point(|record| *record.key <= *last))
    }

    /// How many of the remaining candidates have keys up to `key`.
    pub fn candidates_through(&self, key: &[u8]) -> usize {
        let end = match &self.indexed {
            Some(postings) => postings.positions(key..&KeyRange::successor(key)).end,
            None => (self.snapshot.records()).partition_point(|record| *record.key <= *key),
        };
        (self.rest.start..end.min(self.rest.end)).len()
    }

    /// All the matches, if finding and writing them is no more work than a get.
    pub fn if_tiny(&self) -> Option<Vec<Arc<Record>>> {
        const MAX_CANDIDATES: usize = 32;
        const MAX_BYTES: usize = 32 << 10;
        if self.rest.len() > MAX_CANDIDATES {
            return None;
        }
        let (mut matches, mut bytes) = (Vec::with_capacity(self.rest.len()), 0);
        self.look_at(0..MAX_CANDIDATES, |record| {
            bytes += record.key.len() + record.value.len();
            matches.push(record.clone());
            bytes <= MAX_BYTES
        });
        (bytes <= MAX_BYTES).then_some(matches)
    }

    /// Estimates what taking up to `limit` matches costs, as bytes to send.
    pub fn cost_bytes(&self, limit: usize) -> usize {
        let most = match self.filter {
            Some(_) => MAX_SAMPLES,
            None => MAX_SIZE_SAMPLES,
        };
        let samples = (self.rest.len() / SCAN_STEP * 4).clamp(MIN_SAMPLES, most);
        let stride = self.rest.len().div_ceil(samples).max(1);
        let places = self.rest.clone().step_by(stride);
        let sampled: Vec<_> = match &self.indexed {
            Some(postings) => self
                .snapshot
                .get_each(places.flat_map(|at| postings.keys(at..at + 1)))
                .collect(),
            None => places.map(|at| self.snapshot.records().get(at)).collect(),
        };
        // The first counts as a match in any case, since matches may lie between the samples.
        let matching = sampled
            .into_iter()
            .flatten()
            .enumerate()
            .filter(|(nth, record)| *nth == 0 || self.passes(record));
        let (count, bytes) = matching.fold((0, 0), |(count, bytes), (_, record)| {
            (count + stride, bytes + stride * record.value.len())
        });
        let whole = bytes + self.rest.len() * SCAN_COST_BYTES;
        if count > limit {
            whole / count * limit
        } else {
            whole
        }
    }

    /// Tests at most `candidates` more, and offers each match to `take` until it returns false.
    /// The bound lets a caller yield during a long scan that finds little.
    pub fn advance(&mut self, candidates: usize, take: impl FnMut(&Arc<Record>) -> bool) {
        self.rest.start += self.look_at(0..candidates, take);
    }

    /// Offers the matches among these of the remaining candidates until `take` returns false, and
    /// counts those tested. They all remain.
    pub fn look_at<'a>(
        &'a self,
        candidates: Range<usize>,
        take: impl FnMut(&'a Arc<Record>) -> bool,
    ) -> usize {
        let place = |nth| self.rest.end.min(self.rest.start.saturating_add(nth));
        let batch = place(candidates.start)..place(candidates.end);
        match &self.indexed {
            Some(postings) => self.offer(self.snapshot.get_each(postings.keys(batch)), take),
            None => self.offer(self.snapshot.records().slice(batch).map(Some), take),
        }
    }

    /// Offers the matches among `candidates` until `take` returns false, and counts those tested.
    fn offer<'a>(
        &self,
        mut candidates: impl Iterator<Item = Option<&'a Arc<Record>>>,
        mut take: impl FnMut(&'a Arc<Record>) -> bool,
    ) -> usize {
        let (mut tested, mut group) = (0, Vec::with_capacity(TESTED_TOGETHER));
        loop {
            group.clear();
            group.extend(candidates.by_ref().take(TESTED_TOGETHER));
            if self.filter.as_ref().is_some_and(Selector::reads_strings) {
                Decoded::prefetch(group.iter().flatten().flat_map(|record| &record.note));
            }
            let wants_more = group.iter().all(|record| {
                tested += 1;
                record
                    .filter(|record| self.passes(record))
                    .is_none_or(&mut take)
            });
            if !wants_more || group.len() < TESTED_TOGETHER {
                return tested;
            }
        }
    }

    /// Takes the next match.
    pub async fn take_one(&mut self) -> Option<Arc<Record>> {
        let mut found = None;
        loop {
            self.advance(SCAN_STEP, |record| {
                found = Some(record.clone());
                false
            });
            if found.is_some() || self.is_exhausted() {
                return found;
            }
            tidemark_net::threads::end_step().await;
        }
    }

    /// An upper bound on the matches that are left.
    pub fn candidates(&self) -> usize {
        self.rest.len()
    }

    /// Whether every candidate has been tested.
    pub fn is_exhausted(&self) -> bool {
        self.rest.is_empty()
    }

    /// Leaves out everything that `later`, a clone that went ahead, has not taken.
    pub fn end_at(&mut self, later: &Self) {
        self.rest.end = later.rest.start;
    }

    fn passes(&self, record: &Record) -> bool {
        self.filter
            .as_ref()
            .is_none_or(|selector| matches(selector, record))
    }
}

/// The owner that every match has, whether it is named in the value or by the key. It is `None` if
/// the selector demands two different ones.
pub fn sole_owner(selector: &Selector) -> Option<&[u8]> {
    let field = selector.collection().owner_field()?.as_bytes();
    let is_owner = |term: &Term<'_>| term.kind != TermKind::Label && term.name == field;
    let mut owners = selector.terms().filter(is_owner).map(|term| term.value);
    let first = owners.next().filter(|first| !first.is_empty())?;
    owners.all(|other| other == first).then_some(first)
}

/// Whether `selector` takes a record from its own key range.
pub fn matches(selector: &Selector, record: &Record) -> bool {
    record
        .note
        .as_ref()
        .is_some_and(|decoded| selector.matches(&record.key, decoded))
}

/// The topic with the fewest objects among those that all of a watch's events after `after` are on.
/// The head must hold no foreign value of its collection.
pub fn watch_topic(view: &View, read: &Read, after: Revision) -> Topic {
    // Such a value concerns every watcher, but few of its events are on every topic.
    let prefix = read.collection().prefix.as_bytes();
    let (topic, healed) = (foreign_topic(read.collection()), view.indexes.last_healed);
    let meets_foreign = view
        .events_on(topic, after, healed)
        .filter_map(|event| event.previous.as_ref())
        .any(|old| matches!(old.note, Some(Decoded::Foreign(_))) && old.key.starts_with(prefix));
    if meets_foreign {
        return Topic::of_range(&KeyRange::prefix(prefix));
    }
    let range = &read.keys;
    // Counting takes several searches, which the narrowest watches can do without.
    let by_term = match read.selector.owner() {
        Some(owner) => term_topic(read.collection(), owner),
        None if range.single_key().is_some() => None,
        None => narrowest_term(view, read)
            .filter(|&(count, ..)| count <= view.head.positions(range).len())
            .map(|(.., topic)| topic),
    };
    by_term.unwrap_or_else(|| Topic::of_range(range))
}

/// The values of a collection that cannot be sent, in one snapshot.
pub struct Unreadable {
    /// The first that the request selects.
    pub selected: Option<Arc<Record>>,
    /// The first malformed one that it does not.
    pub passed_over: Option<Arc<Record>>,
}

impl Unreadable {
    /// Fails as [`Unreadable::rule_out_foreign`] does.
    pub fn find(view: &View, snapshot: &Snapshot, read: &Read) -> Result<Self, Arc<Record>> {
        Self::rule_out_foreign(view, snapshot, read)?;
        let (selected, passed_over): (Vec<_>, Vec<_>) =
            maybe_on_topic(view, snapshot, read, malformed_topic(read.collection()))
                .filter(|record| matches!(record.note, Some(Decoded::Malformed(_))))
                .partition(|record| {
                    read.keys.contains(&record.key) && matches(&read.selector, record)
                });
        let first = |records: Vec<&Arc<Record>>| {
            records
                .into_iter()
                .min_by_key(|record| &record.key)
                .cloned()
        };
        Ok(Self {
            selected: first(selected),
            passed_over: first(passed_over),
        })
    }

    /// Fails with a foreign value if the collection holds one anywhere, since that could match anything.
    pub fn rule_out_foreign(
        view: &View,
        snapshot: &Snapshot,
        read: &Read,
    ) -> Result<(), Arc<Record>> {
        let mut suspects = maybe_on_topic(view, snapshot, read, foreign_topic(read.collection()));
        let foreign = suspects.find(|record| matches!(record.note, Some(Decoded::Foreign(_))));
        foreign.map_or(Ok(()), |record| Err(record.clone()))
    }
}

/// Includes every record of the request's collection that is on `topic` in `snapshot`.
fn maybe_on_topic<'a>(
    view: &'a View,
    snapshot: &'a Snapshot,
    read: &'a Read,
    topic: Topic,
) -> impl Iterator<Item = &'a Arc<Record>> {
    // Spares each page of a list a scan of the window, when nothing in it was unreadable.
    let healed = snapshot.revision..view.indexes.last_healed;
    let keys = view
        .indexes
        .all_keys(topic)
        .chain(changed_in(view, healed, topic));
    keys.filter_map(|key| snapshot.get(key))
        .filter(|record| record.key.starts_with(read.collection().prefix.as_bytes()))
}

/// The error of an answer that would have to hold `record`.
pub fn unreadable(record: &Record) -> Status {
    Status::unreadable(
        &record.key,
        record.note.as_ref().expect("it is in a collection"),
    )
}

/// Such a read goes by its owner's index alone. How a node's answer is framed, and when its watch
/// wakes, then tells it nothing about the objects of others.
fn is_by_owner(read: &Read) -> bool {
    read.selector.owner().is_some()
}

fn narrowest_term(view: &View, read: &Read) -> Option<(usize, TermKind, Topic)> {
    let (keys, owner) = (read.key_bounds(), read.selector.owner());
    let terms = (read.selector.terms()).filter(|term| owner.is_none_or(|owner| owner == *term));
    // Without a state every count is zero, and the kind of term decides.
    let ranked = terms.filter_map(|term| {
        let topic = term_topic(read.collection(), term)?;
        let count = |topic| view.indexes.count(topic, keys.clone());
        let unposted = unposted_topic(read, term.kind).map_or(0, count);
        Some((count(topic) + unposted * LOOKUP_COST, term.kind, topic))
    });
    ranked.min()
}

/// The topic of the objects that may have a term of this kind although the index does not say so.
fn unposted_topic(read: &Read, kind: TermKind) -> Option<Topic> {
    (kind == TermKind::Label).then(|| many_labels_topic(read.collection()))
}

/// Includes every key of the request's range that was on `topic` at `revision`.
fn candidates(
    view: &View,
    revision: Revision,
    kind: TermKind,
    topic: Topic,
    read: &Read,
) -> Postings {
    let mut postings = view.indexes.postings(topic);
    let unposted = unposted_topic(read, kind).map(|it| view.indexes.postings(it));
    let unposted = unposted
        .iter()
        .flat_map(|it| it.shared_keys(it.positions(read.key_bounds())));
    changed_in(view, revision..view.revision(), topic)
        .chain(unposted)
        .filter(|key| read.keys.contains(key))
        .for_each(|key| postings.include(key));
    postings
}

/// The index describes only the head. A key that has left a topic since did so in an event.
fn changed_in(view: &View, span: Range<Revision>, topic: Topic) -> impl Iterator<Item = &Key> {
    let events = view.events_on(topic, span.start, span.end);
    events.map(|event| &event.record.key)
}
