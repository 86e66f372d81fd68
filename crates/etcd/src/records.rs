//! Guards [Tidemark's own keys](own_keys), by which caches decide what they may serve. Writing any of
//! them takes a cache's rights.
//!
//! The records of collections also say what nodes may read, so only an administrator changes one. A
//! caller with a cache's rights, who can read everything anyway, may create one that is missing.

use tidemark_history::{KeyRange, Snapshot};
use tidemark_kube::own_keys::{self, LISTINGS, OUTSIDE_PREFIXES, OWN_NAME};
use tidemark_net::Caller;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::{Compare, PutRequest};
use tonic::Status;

/// What a request could do to those keys.
#[derive(Default)]
pub struct RecordWrites {
    needs_cache: bool,
    needs_administrator: bool,
    deleted_ranges: Vec<KeyRange>,
}

impl RecordWrites {
    /// Those of a request that puts or deletes `key` in any way.
    pub fn of_key(key: &[u8]) -> Self {
        let mut writes = Self::default();
        writes.add_delete(&KeyRange::key(key));
        writes
    }

    /// `conditions` all hold if the put is made.
    pub fn add_put(&mut self, put: &PutRequest, conditions: &[Compare]) {
        let says_absent = |it: &Compare| {
            it.key == put.key
                && it.range_end.is_empty()
                && (it.target(), it.result()) == (CompareTarget::Mod, CompareResult::Equal)
                && it.target_union == Some(TargetUnion::ModRevision(0))
        };
        self.needs_cache |= own_keys::is_own(&put.key);
        if is_guarded(&put.key) {
            let is_harmless = is_listing(&put.key) || conditions.iter().any(says_absent);
            self.needs_administrator |= !is_harmless || put.lease != 0;
        }
    }

    pub fn add_delete(&mut self, keys: &KeyRange) {
        // A range that starts before a prefix's own keys meets its record of collections first.
        let mut names = keys.start.split(|it| *it == b'/');
        self.needs_cache |= match keys.single_key() {
            Some(key) => own_keys::is_own(key),
            None => names.any(|it| it.starts_with(OWN_NAME.as_bytes())),
        };
        match keys.single_key() {
            Some(key) => self.needs_administrator |= is_guarded(key),
            None => self.deleted_ranges.push(keys.clone()),
        }
    }

    /// `state` gives this server's copy of the keys `held`, if it has one yet. It is asked only about
    /// the deletion of a range.
    pub fn authorize<N>(
        &self,
        caller: &Caller,
        held: &KeyRange,
        state: impl FnOnce() -> Option<Snapshot<N>>,
    ) -> Result<(), Status> {
        // A member passes on what it has authorized itself.
        if caller.is_admin() || caller.is_member() {
            return Ok(());
        }
        let deletes_ranges = !self.deleted_ranges.is_empty();
        let state = deletes_ranges.then(state).flatten();
        if self.needs_administrator
            || deletes_ranges && self.deletes_collections(held, state.as_ref())
        {
            return Err(Status::permission_denied(
                "tidemark: only an administrator may change or delete a record of collections, at the store itself, with `tidemark collections`",
            ));
        }
        if !caller.may_read_secrets()
            && (self.needs_cache || self.may_delete_other_keys(held, state.as_ref()))
        {
            return Err(Status::permission_denied(
                "tidemark: only a cache or an administrator may write or delete the keys that caches keep, whose names start with `tidemark_` or `tidemark%`",
            ));
        }
        Ok(())
    }

    /// The keys that no record of collections stands before: the usual prefix needs none. A server that
    /// does not hold them takes them to exist.
    fn may_delete_other_keys<N>(&self, held: &KeyRange, state: Option<&Snapshot<N>>) -> bool {
        self.deleted_ranges.iter().any(|deleted| {
            let usual = format!("/registry/{OWN_NAME}");
            OUTSIDE_PREFIXES.into_iter().chain([&*usual]).any(|name| {
                let keys = KeyRange::prefix(name.as_bytes());
                let state = state.filter(|_| held.covers(&keys));
                deleted.overlaps(&keys) && state.is_none_or(|it| it.range(&keys).next().is_some())
            })
        })
    }

    fn deletes_collections<N>(&self, held: &KeyRange, state: Option<&Snapshot<N>>) -> bool {
        let all_listings = KeyRange::prefix(LISTINGS.as_bytes());
        let listings = state.into_iter().flat_map(|it| it.range(&all_listings));
        let listings = Vec::from_iter(listings.map(|it| it.key.to_vec()));
        // A cache holds no listing, but the record of its own prefix.
        let listed = listings
            .iter()
            .filter_map(|it| own_keys::prefix_of_listing(it));
        let prefixes = listed.chain([String::from_utf8_lossy(&held.start).into()]);
        let records = prefixes.map(|it| own_keys::record_key(&it).into_bytes());
        records.chain(listings.iter().cloned()).any(|key| {
            self.deleted_ranges.iter().any(|it| it.contains(&key))
                && state.is_none_or(|it| it.get(&key).is_some())
        })
    }
}

fn is_guarded(key: &[u8]) -> bool {
    own_keys::prefix_of_record(key).is_some() || is_listing(key)
}

fn is_listing(key: &[u8]) -> bool {
    key.starts_with(LISTINGS.as_bytes())
}
