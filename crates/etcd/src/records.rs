//! Guards the records of collections, which say what nodes may read. Only an administrator changes
//! one. A caller with a cache's rights, who can read everything anyway, may create one that is missing.

use tidemark_history::{KeyRange, Snapshot};
use tidemark_kube::own_keys::{self, LISTINGS};
use tidemark_net::Caller;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::{Compare, PutRequest};
use tonic::Status;

/// What a request could do to the records and their listings.
#[derive(Default)]
pub struct RecordWrites {
    creates: bool,
    changes: bool,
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
        if is_guarded(&put.key) {
            let is_harmless = is_listing(&put.key) || conditions.iter().any(says_absent);
            self.creates = true;
            self.changes |= !is_harmless || put.lease != 0;
        }
    }

    pub fn add_delete(&mut self, keys: &KeyRange) {
        match keys.single_key() {
            Some(key) => self.changes |= is_guarded(key),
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
        let is_allowed = caller.is_admin()
            || caller.is_member()
            || !(self.changes
                || self.creates && !caller.may_read_secrets()
                || !self.deleted_ranges.is_empty() && self.deletes_any(held, state().as_ref()));
        match is_allowed {
            true => Ok(()),
            false => Err(Status::permission_denied(
                "tidemark: only an administrator may change or delete a record of collections, at the store itself, with `tidemark collections`",
            )),
        }
    }

    fn deletes_any<N>(&self, held: &KeyRange, state: Option<&Snapshot<N>>) -> bool {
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
