//! Which leases exist, and which keys hang on them.

use std::ops::Range;

use tidemark_history::{Key, Record, Tree};
use tidemark_kv::Error;

/// etcd's lease id. Zero means no lease.
pub type LeaseId = i64;

/// Shorter leases are lengthened to this, as etcd does, so that an election alone cannot end one.
pub(crate) const MIN_TTL_SECONDS: i64 = 2;
pub(crate) const MAX_TTL_SECONDS: i64 = 9_000_000_000;

/// One lease. How much of it is left is for each member's own clock to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// Its id.
    pub id: LeaseId,
    /// How long it lasts after a grant or renewal.
    pub ttl_seconds: i64,
    /// Names its latest grant or renewal. No two have the same stamp, even when an id is reused.
    pub stamp: u64,
}

/// Every lease. Cloning is O(1).
#[derive(Clone, Default)]
pub struct Leases {
    /// In order of id.
    leases: Tree<Lease>,
    /// Sorted. Holds exactly the live keys that have a lease.
    attached: Tree<(LeaseId, Key)>,
    pub(crate) last_stamp: u64,
}

impl Leases {
    /// `leases` are in order of id, and `records` are all the live ones. `None` if one of them has
    /// a lease that is not there.
    pub(crate) fn restore<'a>(
        leases: Vec<Lease>,
        last_stamp: u64,
        records: impl Iterator<Item = &'a Record>,
    ) -> Option<Self> {
        let mut attached: Vec<_> = records.filter_map(attachment).collect();
        attached.sort_unstable();
        for (id, _) in &attached {
            leases.binary_search_by_key(id, |lease| lease.id).ok()?;
        }
        Some(Self {
            leases: leases.into_iter().collect(),
            attached: attached.into_iter().collect(),
            last_stamp,
        })
    }

    /// Every lease, in order of id.
    pub fn all(&self) -> &Tree<Lease> {
        &self.leases
    }

    /// One lease.
    pub fn get(&self, id: LeaseId) -> Option<Lease> {
        self.find(id).1
    }

    /// The keys on a lease, in order.
    pub fn keys(&self, id: LeaseId) -> impl Iterator<Item = &Key> {
        self.attached.slice(self.positions(id)).map(|(_, key)| key)
    }

    /// How many keys are on a lease. It takes O(log n).
    pub fn key_count(&self, id: LeaseId) -> usize {
        self.positions(id).len()
    }

    /// How many keys are on any lease.
    pub fn total_key_count(&self) -> usize {
        self.attached.len()
    }

    /// Whether any key on a lease begins with `prefix`.
    pub fn holds_key_under(&self, id: LeaseId, prefix: &[u8]) -> bool {
        let (_, first) = self
            .attached
            .search(|(lease, key)| (*lease, &key[..]) < (id, prefix));
        first.is_some_and(|(lease, key)| *lease == id && key.starts_with(prefix))
    }

    pub(crate) fn grant(&mut self, id: LeaseId, ttl_seconds: i64) -> Result<Lease, Error> {
        if id == 0 {
            return Err(Error::LeaseNotFound);
        }
        if ttl_seconds > MAX_TTL_SECONDS {
            return Err(Error::LeaseTtlTooLarge);
        }
        let (position, None) = self.find(id) else {
            return Err(Error::LeaseExists);
        };
        let lease = self.stamped(id, ttl_seconds.max(MIN_TTL_SECONDS));
        self.leases.insert(position, lease);
        Ok(lease)
    }

    pub(crate) fn renew(&mut self, id: LeaseId) -> Result<Lease, Error> {
        let (position, found) = self.find(id);
        let lease = self.stamped(id, found.ok_or(Error::LeaseNotFound)?.ttl_seconds);
        self.leases.replace(position, lease);
        Ok(lease)
    }

    /// Forgets a lease, and returns the keys that the caller must now delete.
    pub(crate) fn revoke(&mut self, id: LeaseId) -> Result<Vec<Key>, Error> {
        let (position, found) = self.find(id);
        found.ok_or(Error::LeaseNotFound)?;
        self.leases.remove(position);
        Ok(self.keys(id).cloned().collect())
    }

    /// Follows a key from one version to the next, or to its tombstone.
    pub(crate) fn reattach(&mut self, previous: Option<&Record>, next: &Record) {
        if previous.map_or(0, |previous| previous.lease) == next.lease {
            return;
        }
        previous
            .into_iter()
            .for_each(|previous| self.detach(previous));
        if let Some(new) = attachment(next) {
            let position = self.attached.partition_point(|entry| *entry < new);
            self.attached.insert(position, new);
        }
    }

    /// Takes a key off its lease, if this version of it has one.
    pub(crate) fn detach(&mut self, version: &Record) {
        if let Some(old) = attachment(version) {
            let position = self.attached.partition_point(|entry| *entry < old);
            let removed = self.attached.remove(position);
            assert_eq!(removed, old, "a leased key was not attached");
        }
    }

    fn stamped(&mut self, id: LeaseId, ttl_seconds: i64) -> Lease {
        self.last_stamp += 1;
        Lease {
            id,
            ttl_seconds,
            stamp: self.last_stamp,
        }
    }

    fn positions(&self, id: LeaseId) -> Range<usize> {
        let start = self.attached.partition_point(|(lease, _)| *lease < id);
        start..self.attached.partition_point(|(lease, _)| *lease <= id)
    }

    fn find(&self, id: LeaseId) -> (usize, Option<Lease>) {
        let (position, next) = self.leases.search(|lease| lease.id < id);
        (position, next.copied().filter(|lease| lease.id == id))
    }
}

fn attachment(record: &Record) -> Option<(LeaseId, Key)> {
    (record.lease != 0).then(|| (record.lease, record.key.clone()))
}
