//! Guards [Tidemark's own keys](own_keys), by which caches decide what they may serve. Only a server or
//! an administrator writes them.
//!
//! The records of collections also say what nodes may read, so only an administrator changes one. A
//! cache, which can read everything anyway, may create one that is missing.

use std::sync::LazyLock;

use tidemark_history::KeyRange;
use tidemark_kube::own_keys::{self, LISTINGS, OWN_NAME, RESERVED};
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::{Compare, PutRequest};
use tonic::Status;

use super::Rights;
use crate::waiting_line::{FENCES, MARKS};

pub static ALL_LISTINGS: LazyLock<KeyRange> =
    LazyLock::new(|| KeyRange::prefix(LISTINGS.as_bytes()));

/// What a request could do to those keys.
#[derive(Clone, Copy, Default)]
pub struct OwnKeyWrites {
    pub(super) needs_cache: bool,
    /// It names a waiter's mark or fence, which needs a cache too.
    pub(super) has_mark: bool,
    pub(super) needs_administrator: bool,
}

impl OwnKeyWrites {
    /// `conditions` all hold if the put is made.
    pub fn add_put(&mut self, put: &PutRequest, conditions: &[Compare]) {
        let says_absent = |it: &Compare| {
            it.key == put.key
                && it.range_end.is_empty()
                && (it.target(), it.result()) == (CompareTarget::Mod, CompareResult::Equal)
                && it.target_union == Some(TargetUnion::ModRevision(0))
        };
        self.add_name(&put.key);
        if declares_collections(&put.key) {
            let creates = ALL_LISTINGS.contains(&put.key) || conditions.iter().any(says_absent);
            self.needs_administrator |= !creates || put.lease != 0;
        }
    }

    /// For keys that may be changed in any way. Whether a range reaches a prefix's own keys from outside
    /// them, only the [rules](super::rules) can say.
    pub fn add(&mut self, keys: &KeyRange) {
        if let Some(key) = keys.single_key() {
            self.add_name(key);
            self.needs_administrator |= declares_collections(key);
            return;
        }
        let mut names = keys.start.split(|it| *it == b'/');
        self.needs_cache |= names.any(|it| it.starts_with(OWN_NAME.as_bytes()))
            || keys.overlaps(&KeyRange::prefix(RESERVED.as_bytes()));
        self.needs_administrator |= keys.overlaps(&ALL_LISTINGS);
    }

    fn add_name(&mut self, key: &[u8]) {
        let is_waiters = [MARKS, FENCES]
            .iter()
            .any(|it| key.starts_with(it.as_bytes()));
        match is_waiters && !key.contains(&b'/') {
            true => self.has_mark = true,
            false => self.needs_cache |= is_reserved(key),
        }
    }

    pub fn authorize(&self, rights: Rights) -> Result<(), Status> {
        if self.needs_administrator && !rights.is_administrator {
            return Err(Status::permission_denied(
                "tidemark: only an administrator may change or delete a record of collections, at the store itself, with `tidemark collections`",
            ));
        }
        if (self.needs_cache || self.has_mark) && !rights.writer.keeps_own_keys() {
            return Err(Status::permission_denied(
                "tidemark: only an administrator or a cache, with the group tidemark:caches, may write or delete the keys whose names start with `tidemark_` or `tidemark%`",
            ));
        }
        Ok(())
    }
}

fn is_reserved(key: &[u8]) -> bool {
    key.starts_with(RESERVED.as_bytes()) || own_keys::is_own(key)
}

fn declares_collections(key: &[u8]) -> bool {
    own_keys::prefix_of_record(key).is_some() || ALL_LISTINGS.contains(key)
}
