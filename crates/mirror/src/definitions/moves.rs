//! Follows a tenant's moves from one prefix to the next, to find where its clients belong.
//!
//! A tenant has one path, so only one prefix may be served to it. Every release has noted a move in
//! the record of the prefix that it retires, whereas a record's own word on its tenant can be missing.

use std::collections::BTreeSet;

use tidemark_kube::FIRST_TENANT;
use tonic::{Code, Status};

use super::stored::has_default_objects;
use super::{ReadKeys, Stored};

impl Stored {
    /// The prefix that this one's clients have ended up at, which is itself if they never moved.
    pub async fn after_moves(self, store: &impl ReadKeys) -> Result<Self, Status> {
        let (mut at, mut passed) = (self, BTreeSet::new());
        while let Some(to) = at.record().and_then(|it| it.ok()?.moved_to)
            && passed.insert(to.clone())
        {
            at = Self::read(store, &to, &to).await?;
        }
        Ok(at)
    }

    /// The prefix that the tenant's clients belong to, if that is not this one.
    pub(super) async fn other_prefix_of_tenant(
        &self,
        store: &impl ReadKeys,
    ) -> Result<Option<String>, Status> {
        let Some(Ok(record)) = self.record() else {
            return Ok(None);
        };
        // A retired prefix may have been deleted, or left behind in a migration, or be hidden from the
        // cache. The first tenant's records cannot say whose they are, so its caches then go by their flags.
        let is_vouched_for = record.tenant.as_deref().unwrap_or(FIRST_TENANT) == self.tenant;
        let search = async {
            let first = Self::read(store, &self.tenant, &self.tenant).await?;
            let last = first.after_moves(store).await?;
            let is_other = last.prefix != self.prefix
                && (!is_vouched_for
                    || last.record.is_some()
                    || has_default_objects(store, &last.prefix).await?);
            Ok::<_, Status>(is_other.then_some(last.prefix))
        };
        match search.await {
            Err(why) if why.code() == Code::PermissionDenied && is_vouched_for => Ok(None),
            outcome => outcome,
        }
    }
}
