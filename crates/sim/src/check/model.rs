//! The store's true history, worked out from the writes alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;

use super::Definitions;

pub type Revision = i64;

/// A value, reduced to what selectors and comparisons need.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Object {
    pub digest: u64,
    pub node: u8,
    pub app: u8,
    pub is_leased: bool,
    pub flaw: Option<Flaw>,
}

/// Why a value must never be sent over HTTP.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// It cannot be parsed, and so is selected by the node and the app of the last good version.
    Damaged,
    /// It names another API version than its collection. It is selected by its own and by those of the last good version.
    OtherVersion,
}

/// The node and the app of a key that has only ever been damaged.
const NONE: u8 = u8::MAX;
/// A longer run of revisions with no write in them is a skip, as after a restore.
pub const LEAST_SKIP: Revision = 1000;

#[derive(Clone, Debug)]
pub enum Operation {
    Put(String, Object),
    Delete {
        start: String,
        end: String,
    },
    /// What the record of collections says, which the same write puts.
    Define(Definitions),
}

/// One transaction.
#[derive(Clone, Debug, Default)]
pub struct Write {
    /// The operations are done only if this key was last changed at this revision.
    pub guard: Option<(String, Revision)>,
    pub operations: Vec<Operation>,
    /// The highest revision that any client had seen when it was sent.
    pub floor: Revision,
    /// Its revision, and whether the guard held.
    pub acknowledged: Option<(Revision, bool)>,
    pub acknowledged_at: Duration,
}

/// What the store says at the end of a history.
#[derive(Default)]
pub struct Ledger {
    /// The revision of the empty store.
    pub first_revision: Revision,
    pub revision: Revision,
    /// For each write that took effect, its number.
    pub writes: BTreeMap<Revision, usize>,
    /// The revisions of the caches' own writes, which change no object.
    pub advances: BTreeSet<Revision>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Protocol {
    Http,
    Etcd,
}

/// Which objects a read is about.
#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub protocol: Protocol,
    pub start: String,
    pub end: String,
    pub node: Option<u8>,
    /// A value of the label, and whether objects must have it or must not.
    pub app: Option<(u8, bool)>,
}

/// An object as a client gets it.
#[derive(Clone, Debug, PartialEq)]
pub struct Item {
    pub key: String,
    pub revision: Revision,
    pub digest: u64,
    /// etcd's create revision and version.
    pub lineage: Option<(Revision, i64)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ChangeKind {
    Added,
    Modified,
    Deleted,
}

/// An event as a client gets it.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub kind: ChangeKind,
    pub item: Item,
    /// etcd's, which compaction may have taken.
    pub previous: Option<Item>,
}

#[derive(Clone, Copy)]
struct Version {
    object: Object,
    /// The node and the app of the latest version without a flaw, which may be this one.
    last_good: Option<(u8, u8)>,
    created: Revision,
    modified: Revision,
    count: i64,
}

struct Event {
    revision: Revision,
    key: String,
    before: Option<Version>,
    after: Option<Version>,
}

pub struct Model {
    pub head: Revision,
    events: Vec<Event>,
    /// Positions in `events`.
    by_key: BTreeMap<String, Vec<usize>>,
    /// The revisions that this history has never had.
    skips: Vec<Range<Revision>>,
    /// Each change, with its revision.
    definitions: Vec<(Revision, Definitions)>,
}

impl Model {
    /// Fails if the ledger contradicts itself, or what its writers were told.
    pub fn replay(writes: &[Write], ledger: &Ledger, may_skip: bool) -> anyhow::Result<Self> {
        let mut model = Self {
            head: ledger.first_revision,
            events: Vec::new(),
            by_key: BTreeMap::new(),
            skips: Vec::new(),
            definitions: Vec::new(),
        };
        while model.head < ledger.revision {
            let revision = model.head + 1;
            let next_write = ledger.writes.range(revision..).next().map(|it| it.0);
            let entries = next_write
                .into_iter()
                .chain(ledger.advances.range(revision..).next());
            let next_entry = entries.min().map_or(ledger.revision + 1, |it| *it);
            if may_skip && next_entry - revision > LEAST_SKIP {
                // A skip ends with two revisions that change nothing.
                model.skips.push(revision..next_entry - 2);
                model.head = next_entry - 1;
                continue;
            }
            if ledger.advances.contains(&revision) {
                model.head += 1;
                continue;
            }
            let Some(&number) = ledger.writes.get(&revision) else {
                ensure!(
                    model.expire_lease(),
                    "repeated write: revision {revision} belongs to no write, or to one that was applied again"
                );
                continue;
            };
            let write = &writes[number];
            ensure!(
                revision > write.floor,
                "lost write: {number} got revision {revision}, though a client had seen {} before it was sent",
                write.floor
            );
            let succeeded = model.apply(write);
            // An overrule takes a whole log, with entries that the others have dropped and proposed again.
            // Such a write is once in each history, and was acknowledged in the other.
            ensure!(
                write.acknowledged != Some((revision, !succeeded)),
                "wrong comparison: the guard of write {number} should have given {succeeded}"
            );
        }
        Ok(model)
    }

    fn apply(&mut self, write: &Write) -> bool {
        self.head += 1;
        let head = self.head;
        let modified = |key| {
            self.version(key, head)
                .map_or(0, |version| version.modified)
        };
        if write
            .guard
            .as_ref()
            .is_some_and(|(key, revision)| modified(key) != *revision)
        {
            return false;
        }
        for operation in &write.operations {
            match operation {
                Operation::Put(key, object) => {
                    let (old, mut object) = (self.version(key, head), *object);
                    let (created, count) =
                        old.map_or((head, 1), |old| (old.created, old.count + 1));
                    let last_good = match object.flaw {
                        None => Some((object.node, object.app)),
                        Some(_) => old.and_then(|old| old.last_good),
                    };
                    if object.flaw == Some(Flaw::Damaged) {
                        (object.node, object.app) = last_good.unwrap_or((NONE, NONE));
                    }
                    self.change(
                        key,
                        Some(Version {
                            object,
                            last_good,
                            created,
                            modified: head,
                            count,
                        }),
                    );
                }
                Operation::Define(definitions) => self.definitions.push((head, *definitions)),
                Operation::Delete { start, end } => {
                    let keys: Vec<_> = self
                        .by_key
                        .range(start.clone()..end.clone())
                        .map(|(key, _)| key.clone())
                        .collect();
                    keys.iter().for_each(|key| self.change(key, None));
                }
            }
        }
        true
    }

    /// Returns whether the lease had any keys, without which its end takes no revision.
    fn expire_lease(&mut self) -> bool {
        self.head += 1;
        let is_leased = |key: &&String| {
            self.version(key, self.head)
                .is_some_and(|version| version.object.is_leased)
        };
        let keys: Vec<_> = self.by_key.keys().filter(is_leased).cloned().collect();
        keys.iter().for_each(|key| self.change(key, None));
        !keys.is_empty()
    }

    fn change(&mut self, key: &str, after: Option<Version>) {
        let before = self.version(key, self.head);
        if before.or(after).is_some() {
            self.by_key
                .entry(key.to_owned())
                .or_default()
                .push(self.events.len());
            self.events.push(Event {
                revision: self.head,
                key: key.to_owned(),
                before,
                after,
            });
        }
    }

    fn version(&self, key: &str, revision: Revision) -> Option<Version> {
        let positions = self.by_key.get(key)?;
        let count =
            positions.partition_point(|&position| self.events[position].revision <= revision);
        self.events[*positions[..count].last()?].after
    }

    /// Whether `revision` names one of its states.
    pub fn has(&self, revision: Revision) -> bool {
        revision <= self.head && !self.skips.iter().any(|it| it.contains(&revision))
    }

    /// Whether a client with `query` as of `revision` has to list again before it can reach `later`.
    pub fn needs_relist(&self, query: &Query, revision: Revision, later: Revision) -> bool {
        let is_before_skip = self.skips.last().is_some_and(|it| revision < it.end);
        is_before_skip || (self.next_redefinition(query, revision)).is_some_and(|it| it <= later)
    }

    /// What `query` stands for under the definitions at `revision`.
    fn meaning(&self, query: &Query, revision: Revision) -> Query {
        let latest = self.definitions.iter().rfind(|it| it.0 <= revision);
        latest.map_or_else(|| query.clone(), |it| it.1.meaning(query))
    }

    /// The first revision after `after` that changes what `query` stands for.
    pub fn next_redefinition(&self, query: &Query, after: Revision) -> Option<Revision> {
        let before = self.meaning(query, after);
        let differs = |it: &&(_, Definitions)| it.0 > after && it.1.meaning(query) != before;
        self.definitions.iter().find(differs).map(|it| it.0)
    }

    /// What `query` selects at `revision`, in order of key.
    pub fn state(&self, query: &Query, revision: Revision) -> Vec<Item> {
        let query = self.meaning(query, revision);
        let keys = self
            .by_key
            .range(query.start.clone()..query.end.clone())
            .map(|(key, _)| key);
        let item = |key: &String| query.item(key, self.version(key, revision)?);
        keys.filter_map(item).collect()
    }

    /// Whether at some time from `since` on, `key` had a bad value that `query` selects, or that
    /// replaced a version which it selects.
    pub fn has_bad_value(&self, query: &Query, key: &str, since: Revision) -> bool {
        let selects =
            |version: Option<Version>| version.and_then(|it| query.item(key, it)).is_some();
        let mut later = self.events_of(key, since);
        let at_first = self.version(key, since);
        (is_bad(at_first) && selects(at_first))
            || later.any(|it| {
                (is_bad(it.after) && (selects(it.after) || selects(it.before)))
                    || (is_bad(it.before) && selects(it.before))
            })
    }

    /// Whether at some time from `since` on, `key` had a bad value that replaced another. A cache
    /// that can no longer read that other one cannot tell whom the bad value concerns.
    pub fn has_bad_overwrite(&self, key: &str, since: Revision) -> bool {
        let later = self.events_of(key, since);
        let versions = later.flat_map(|it| [it.before, it.after]);
        let mut versions = versions.chain([self.version(key, since)]);
        versions.any(|version| is_bad(version) && version.is_some_and(|it| it.count > 1))
    }

    /// The revisions from `since` on that have mended or deleted a bad value of `key`, or replaced one
    /// that concerns `query` with one that does not.
    pub fn healings(
        &self,
        query: &Query,
        key: &str,
        since: Revision,
    ) -> impl Iterator<Item = Revision> {
        let selects =
            move |version: Option<Version>| version.and_then(|it| query.item(key, it)).is_some();
        self.events_of(key, since)
            .filter(|it| is_bad(it.before))
            .filter(move |it| !is_bad(it.after) || (selects(it.before) && !selects(it.after)))
            .map(|it| it.revision)
    }

    fn events_of(&self, key: &str, since: Revision) -> impl Iterator<Item = &Event> {
        let positions = self.by_key.get(key).into_iter().flatten();
        (positions.map(|&at| &self.events[at])).filter(move |event| event.revision >= since)
    }

    /// What a watch of `query` from `after` must deliver, in order.
    pub fn changes(&self, query: &Query, after: Revision) -> impl Iterator<Item = Change> {
        let first = self.events.partition_point(|event| event.revision <= after);
        let query = self.meaning(query, after);
        self.events[first..].iter().filter_map(move |event| {
            let [before, after] =
                [event.before, event.after].map(|version| query.item(&event.key, version?));
            let (kind, item) = match (before.clone(), after) {
                (None, None) => return None,
                (None, Some(item)) => (ChangeKind::Added, item),
                (Some(_), Some(item)) => (ChangeKind::Modified, item),
                (Some(item), None) if query.protocol == Protocol::Http => (
                    ChangeKind::Deleted,
                    Item {
                        revision: event.revision,
                        ..item
                    },
                ),
                (Some(item), None) => (
                    ChangeKind::Deleted,
                    Item::new(item.key, event.revision, b"", Some((0, 0))),
                ),
            };
            Some(Change {
                kind,
                item,
                previous: before,
            })
        })
    }
}

impl Query {
    pub fn prefix(protocol: Protocol, prefix: &str) -> Self {
        Self {
            protocol,
            start: prefix.to_owned(),
            end: format!("{prefix}~"),
            node: None,
            app: None,
        }
    }

    pub fn key(protocol: Protocol, key: &str) -> Self {
        Self {
            end: format!("{key}\0"),
            ..Self::prefix(protocol, key)
        }
    }

    /// The rest, after a page that ended with `last`.
    pub fn after(&self, last: &Item) -> Self {
        Self {
            start: format!("{}\0", last.key),
            ..self.clone()
        }
    }

    fn item(&self, key: &str, version: Version) -> Option<Item> {
        let Object {
            digest, node, app, ..
        } = version.object;
        let takes = |(node, app)| {
            self.node.is_none_or(|wanted| wanted == node)
                && (self.app).is_none_or(|(named, is_wanted)| (named == app) == is_wanted)
        };
        let is_selected = (self.start.as_str()..self.end.as_str()).contains(&key)
            && (takes((node, app)) || version.last_good.is_some_and(takes));
        let lineage = (self.protocol == Protocol::Etcd).then_some((version.created, version.count));
        is_selected.then(|| Item {
            key: key.to_owned(),
            revision: version.modified,
            digest,
            lineage,
        })
    }
}

impl Object {
    pub fn new(value: &[u8], node: u8, app: u8, is_leased: bool) -> Self {
        Self {
            digest: digest(value),
            node,
            app,
            is_leased,
            flaw: None,
        }
    }
}

impl Item {
    pub fn new(
        key: String,
        revision: Revision,
        value: &[u8],
        lineage: Option<(Revision, i64)>,
    ) -> Self {
        Self {
            key,
            revision,
            digest: digest(value),
            lineage,
        }
    }
}

fn is_bad(version: Option<Version>) -> bool {
    version.is_some_and(|it| it.object.flaw.is_some())
}

fn digest(value: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(value)
}
