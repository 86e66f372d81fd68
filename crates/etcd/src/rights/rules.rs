//! What the records of all prefixes say about rights. It does no I/O.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_history::{KeyRange, Revision};
use tidemark_kube::own_keys::{OWN_NAME, RESERVED, normal_prefix, prefix_of_listing, record_key};
use tidemark_kube::{Collection, CollectionsRecord};
use tidemark_kv::Protection;
use tidemark_proto::etcdserverpb::Compare;
use tidemark_proto::etcdserverpb::compare::CompareResult;
use tonic::Status;
use xxhash_rust::xxh3::xxh3_128;

use super::own_keys::{ALL_LISTINGS, OwnKeyWrites};
use super::{Conditions, Rights, Writer};
use crate::access::{self, Footprint};
use crate::front::HistoryKey;
use crate::waiting_line::{FENCES, MARKS, written_at};

/// It needs no listing.
const DEFAULT_PREFIX: &str = "/registry/";

/// The rules as some server has read them. They may be old, so each verdict comes with conditions.
#[derive(Clone)]
pub struct Rules {
    pub listed: Listed,
    pub prefixes: Vec<Prefix>,
}

/// Tells one state of the listings from another. A listing is written again with each record.
#[derive(Clone, Copy, PartialEq)]
pub struct Listed {
    pub history: HistoryKey,
    pub count: usize,
    /// `None` if etcd confines the cache's user to its own prefix.
    pub latest: Option<Revision>,
}

/// The rules of one prefix.
#[derive(Clone)]
pub struct Prefix {
    pub name: String,
    keys: KeyRange,
    secrets: KeyRange,
    own_keys: KeyRange,
    record_key: Bytes,
    /// Zero if it has no record, and `None` if etcd hides that from the cache's user.
    record_revision: Option<Revision>,
    record_digest: Option<u128>,
    /// `None` if the record cannot be read, so that nobody knows who may write.
    guarded: Option<Arc<[Guarded]>>,
}

/// A collection that names its writers.
pub struct Guarded {
    resource: String,
    keys: KeyRange,
    writers: Vec<Writer>,
}

impl Guarded {
    pub fn of(collection: &Collection) -> Option<Self> {
        let names = collection.write_rights.writers.as_ref()?;
        Some(Self {
            resource: collection.resource(),
            keys: KeyRange::prefix(collection.prefix.as_bytes()),
            writers: names.iter().map(|it| Writer::named(it)).collect(),
        })
    }

    pub fn is_closed_to(&self, writer: Writer) -> bool {
        writer != Writer::Exempt && !self.writers.contains(&writer)
    }

    /// Refuses a range that could hold one of its keys, whether or not it does.
    pub fn check(&self, keys: &KeyRange) -> Result<(), Status> {
        match keys.overlaps(&self.keys) {
            true => Err(self.refusal("")),
            false => Ok(()),
        }
    }

    pub fn refusal(&self, consequence: &str) -> Status {
        Status::permission_denied(format!(
            "tidemark: the caller is not among the writers of {}{consequence}",
            self.resource
        ))
    }
}

/// The prefixes that have rules, for a server that holds the keys `held`.
pub fn prefix_names<'a>(
    listings: impl Iterator<Item = &'a [u8]>,
    held: &KeyRange,
) -> BTreeSet<String> {
    let own = str::from_utf8(&held.start).ok().filter(|it| !it.is_empty());
    let unlisted = own.into_iter().chain([DEFAULT_PREFIX]).map(String::from);
    let all = listings.filter_map(prefix_of_listing).chain(unlisted);
    all.map(|it| normal_prefix(&it)).collect()
}

impl Prefix {
    /// `record` is the value and revision of its record. It is parsed only if the `earlier` rules had another.
    pub fn new(name: String, record: Option<(&[u8], Revision)>, earlier: Option<&Rules>) -> Self {
        let record_digest = record.map(|(value, _)| xxh3_128(value));
        let mut earlier = earlier.into_iter().flat_map(|it| &it.prefixes);
        let same = earlier.find(|it| it.record_digest == record_digest && it.name == name);
        let parse = |(value, revision)| {
            let record = CollectionsRecord::decode(value, revision).ok()?;
            let catalog = record.catalog(&name).ok()?;
            let all = catalog.collections().iter();
            Some(all.filter_map(|it| Guarded::of(it)).collect())
        };
        let under = |start: &str| KeyRange::prefix(format!("{name}{start}").as_bytes());
        Self {
            keys: under(""),
            secrets: under("secrets/"),
            own_keys: under(OWN_NAME),
            record_key: record_key(&name).into(),
            record_revision: Some(record.map_or(Revision(0), |(_, revision)| revision)),
            record_digest,
            guarded: match same {
                Some(same) => same.guarded.clone(),
                None => record.map_or(Some(Arc::default()), parse),
            },
            name,
        }
    }

    /// A prefix whose record the cache's user may neither read nor compare.
    pub fn hidden(name: String) -> Self {
        Self {
            record_revision: None,
            ..Self::new(name, None, None)
        }
    }

    fn closed_to(&self, writer: Writer) -> impl Iterator<Item = &Guarded> {
        let all = self.guarded.iter().flat_map(|it| it.iter());
        all.filter(move |it| it.is_closed_to(writer))
    }

    fn check(&self, rights: Rights, keys: &KeyRange) -> Result<(), Status> {
        access::require(rights.has_secrets || !keys.overlaps(&self.secrets))?;
        let has_record = self.record_revision > Some(Revision(0));
        let own_keys = OwnKeyWrites {
            needs_cache: keys.overlaps(&self.own_keys),
            has_mark: false,
            // One key has been judged by its name, and by how it is written.
            needs_administrator: has_record
                && keys.single_key().is_none()
                && keys.contains(&self.record_key),
        };
        own_keys.authorize(rights)?;
        if self.guarded.is_none() && rights.writer != Writer::Exempt {
            return Err(Status::failed_precondition(format!(
                "tidemark: the record that says who may write under {} cannot be read: replace it with `tidemark collections apply FILE`",
                self.name
            )));
        }
        (self.closed_to(rights.writer)).try_for_each(|it| it.check(keys))
    }
}

impl Rules {
    pub fn have_prefix(&self, name: &str) -> bool {
        self.prefixes.iter().any(|it| it.name == name)
    }

    /// Whether `keys` could hold a secret.
    pub fn reach_secrets(&self, keys: &KeyRange) -> bool {
        self.prefixes.iter().any(|it| keys.overlaps(&it.secrets))
    }

    /// A collection that `writer` may not write.
    pub fn any_closed_to(&self, writer: Writer) -> Option<&Guarded> {
        let mut prefixes = self.prefixes.iter();
        prefixes.find_map(|it| it.closed_to(writer).next())
    }

    /// Whether the records keep `writer` from every key of `collection`.
    pub fn close(&self, collection: &Guarded, writer: Writer) -> bool {
        let mut closed = self.prefixes.iter().flat_map(|it| it.closed_to(writer));
        closed.any(|it| it.keys.covers(&collection.keys))
    }

    /// The keys of each prefix whose record etcd hides from the cache's user.
    pub fn hidden_prefixes(&self) -> impl Iterator<Item = &KeyRange> {
        let all = self.prefixes.iter();
        all.filter_map(|it| it.record_revision.is_none().then_some(&it.keys))
    }

    /// Refuses `keys` if etcd hides who may write them. etcd would usually refuse too, but the cache's user
    /// may get the permission while the write is on its way.
    pub fn require_readable(&self, writer: Writer, keys: &KeyRange) -> Result<(), Status> {
        // A tenant's prefix may lie inside one that its cache may not read. The names are sorted.
        let innermost =
            (self.prefixes.iter()).rfind(|it| it.record_revision.is_some() && it.keys.covers(keys));
        let governs = |hidden: &KeyRange| {
            hidden.overlaps(keys) && innermost.is_none_or(|it| !hidden.covers(&it.keys))
        };
        let may_have_unknown_prefix = self.listed.latest.is_none() && innermost.is_none();
        if writer != Writer::Exempt
            && (may_have_unknown_prefix || self.hidden_prefixes().any(governs))
        {
            return Err(Status::permission_denied(
                "tidemark: permission denied: etcd does not let the cache's user read the record that says who may write these keys",
            ));
        }
        Ok(())
    }

    /// Refuses a write, or says what allowing it rests on.
    pub fn judge(&self, rights: Rights, footprint: &Footprint) -> Result<Conditions, Status> {
        let is_written =
            |it: &&Prefix| footprint.written_keys().any(|keys| keys.overlaps(&it.keys));
        let written = self.prefixes.iter().filter(is_written);
        for prefix in written.clone() {
            (footprint.written_keys()).try_for_each(|keys| prefix.check(rights, keys))?;
        }
        (footprint.written_keys()).try_for_each(|it| self.require_readable(rights.writer, it))?;
        // What it only reads was checked as it arrived, perhaps by older rules than these.
        access::require(
            rights.has_secrets || !footprint.keys.iter().any(|it| self.reach_secrets(it)),
        )?;
        Ok(Conditions(self.conditions(written)))
    }

    /// The keys that are known to be closed to the caller.
    pub fn closed_keys(&self, rights: Rights) -> Protection {
        let mut closed = Protection::default();
        for prefix in &self.prefixes {
            let collections = prefix.closed_to(rights.writer).map(|it| &it.keys);
            let all = collections.chain((!rights.has_secrets).then_some(&prefix.secrets));
            closed.prefixes.extend(all.map(|it| it.start.clone()));
        }
        if !rights.writer.keeps_own_keys() {
            closed.prefixes.push(RESERVED.into());
            closed.names.push(OWN_NAME.into());
            // A waiter's mark and fence are on its caller's own lease.
            closed.exceptions.extend([MARKS.into(), FENCES.into()]);
        }
        closed
    }

    /// The keys that may be closed to the caller, and what that rests on.
    pub fn protection(&self, rights: Rights) -> Protection {
        let mut protection = self.closed_keys(rights);
        let unreadable = self.prefixes.iter().filter(|it| it.guarded.is_none());
        (protection.prefixes).extend(unreadable.map(|it| it.keys.start.clone()));
        protection.conditions = self.conditions(self.prefixes.iter());
        protection
    }

    /// That no further prefix has been listed, and that `prefixes` still have the same records.
    fn conditions<'a>(&self, prefixes: impl Iterator<Item = &'a Prefix>) -> Vec<Compare> {
        let none_is_newer = self.listed.latest.map(|latest| {
            let (first, range_end) = ALL_LISTINGS.to_etcd();
            Compare {
                range_end,
                result: CompareResult::Less.into(),
                ..written_at(first, latest + 1)
            }
        });
        let unchanged =
            prefixes.filter_map(|it| Some(written_at(it.record_key.clone(), it.record_revision?)));
        unchanged.chain(none_is_newer).collect()
    }
}

#[test]
fn a_cache_that_etcd_confines_to_an_inner_prefix_takes_writes_only_there() {
    let rules = Rules {
        listed: Listed {
            history: (1, 1),
            count: 0,
            latest: None,
        },
        prefixes: vec![
            Prefix::hidden("/registry/".into()),
            Prefix::new("/registry/blue/".into(), None, None),
        ],
    };
    let is_taken = |key: &str| {
        let verdict = rules.require_readable(Writer::named("app"), &KeyRange::key(key.as_bytes()));
        verdict.is_ok()
    };
    let keys = ["/registry/blue/pods/a", "/registry/pods/a", "/green/pods/a"];
    assert_eq!(keys.map(is_taken), [true, false, false]);
}
