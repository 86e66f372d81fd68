//! A writer may renew a lease, unless that holds keys and the writer may write none of them.
//!
//! Any writer can put a key on any lease. So if one closed key were enough for a refusal, it could end
//! another's lease, and with it objects that it may not delete.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_history::Key;
use tonic::Status;

use super::rules::Rules;
use super::{Judging, ReadRange};
use crate::access;
use crate::backend::{Backend, Store};
use crate::call::Call;

/// Whether a lease has a key of which something is true.
type HasKey<'a> = dyn Fn(&dyn Fn(&[u8]) -> bool) -> bool + Sync + 'a;

impl<B: Backend> Call<B> {
    /// Refuses unless the caller may renew the lease `id` of this member's `store`.
    pub async fn authorize_renewal(&self, store: &dyn Store, id: i64) -> Result<(), Status> {
        if !self.route.rights().are_limited() {
            return Ok(());
        }
        let has_key: &HasKey = &|is_wanted| store.find_lease_key(id, is_wanted).is_some();
        self.judge_renewal(Judging::new(&self.front), has_key).await
    }

    /// Whether a renewal has to list the lease's keys at etcd. A caller who may write every object is spared that.
    pub fn renewal_needs_keys(&self) -> bool {
        let rights = self.route.rights();
        let is_open = |rules: Arc<Rules>| rules.any_closed_to(rights.writer).is_none();
        rights.are_limited()
            && self.front.upstream_if_etcd().is_some()
            && !(rights.has_secrets && self.front.rules().is_some_and(is_open))
    }

    /// Whether the rules at hand let the caller write one of `keys`.
    pub fn may_write_any(&self, keys: &[Key]) -> bool {
        self.front.rules().is_some_and(|rules| {
            let closed = rules.closed_keys(self.route.rights());
            keys.iter().any(|key| !closed.covers(key))
        })
    }

    /// Judges a lease of etcd's with these `keys`. The `reader` must not wait for the cache's proof.
    pub async fn authorize_renewal_at_etcd(
        &self,
        reader: &dyn ReadRange,
        keys: &[Bytes],
    ) -> Result<(), Status> {
        let has_key: &HasKey = &|is_wanted| keys.iter().any(|key| is_wanted(key));
        (self.judge_renewal(Judging::new(&self.front).through(reader), has_key)).await
    }

    async fn judge_renewal(
        &self,
        mut judging: Judging<'_, B>,
        has_key: &HasKey<'_>,
    ) -> Result<(), Status> {
        let judge = |rules: &Rules| {
            let closed = rules.closed_keys(self.route.rights());
            Ok(access::require(
                has_key(&|key| !closed.covers(key)) || !has_key(&|_| true),
            )?)
        };
        judging.next(judge).await
    }
}
