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
        if self.record.is_none() {
            return Ok(None);
        }
        let search = async {
            let first = Self::read(store, &self.tenant, &self.tenant).await?;
            let last = first.after_moves(store).await?;
            // A retired prefix may have been deleted with its record, or left behind in a migration. One
            // that has had a record is served only with one, so a stray object there does not count.
            let is_other = last.prefix != self.prefix
                && (last.record.is_some()
                    || !last.is_listed && has_default_objects(store, &last.prefix).await?);
            Ok((is_other || self.is_foreign_to_tenant(store).await?).then_some(last.prefix))
        };
        unless_denied(search).await
    }

    /// Whether the store shows that a further tenant has never come to this prefix. A tenant whose retired
    /// prefix was deleted has left only its listing, which counts unless the first tenant lives here.
    pub(super) async fn is_foreign_to_tenant(&self, store: &impl ReadKeys) -> Result<bool, Status> {
        let named = self.record().and_then(|it| it.ok()?.tenant);
        if self.tenant == FIRST_TENANT || self.tenant == self.prefix || named.is_some() {
            return Ok(false);
        }
        let search = async {
            let origin = Self::read(store, &self.tenant, &self.tenant).await?;
            let has_existed =
                origin.record.is_some() || origin.is_listed || origin.of_0_5.is_some();
            if !has_existed || origin.after_moves(store).await?.prefix == self.prefix {
                return Ok(!has_existed);
            }
            let first = Self::read(store, FIRST_TENANT, FIRST_TENANT).await?;
            Ok(first.after_moves(store).await?.prefix == self.prefix)
        };
        unless_denied(search).await
    }
}

/// A user who is limited to one prefix finds nothing out about the others.
async fn unless_denied<T: Default>(
    search: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    match search.await {
        Err(why) if why.code() == Code::PermissionDenied => Ok(T::default()),
        outcome => outcome,
    }
}
