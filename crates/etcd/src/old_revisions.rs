//! Refuses a client's revision if it may be one of a replaced history.

use tidemark_history::Revision;
use tidemark_kv::Error;
use tonic::Status;

use crate::backend::Backend;
use crate::call::Call;

/// Who names a revision.
#[derive(Clone, Copy)]
pub struct Origin {
    /// A cache that follows this one has a history of its own to go by.
    is_cache: bool,
}

impl Origin {
    pub fn of<B: Backend>(call: &Call<B>) -> Self {
        Self {
            is_cache: call.route.from_cache,
        }
    }

    /// Whether its revision may come from a restored etcd that only a later probe would show.
    pub fn needs_barrier(self, backend: &impl Backend) -> bool {
        !self.is_cache && backend.store_kind().is_etcd()
    }

    /// Call between the barrier and the check of `revision`, which a mere election of etcd could fail otherwise.
    pub async fn wait_for_verdict(self, backend: &impl Backend, revision: i64) {
        if revision > 0 && self.needs_barrier(backend) {
            backend.wait_for_restore_check().await;
        }
    }

    /// Checks a read at `revision`, once it has its view. Zero or less names no revision.
    pub fn check(self, backend: &impl Backend, revision: i64) -> Result<(), Error> {
        if self.is_cache || revision <= 0 {
            return Ok(());
        }
        backend.check_restores()?;
        match backend.era() > 1 && Revision(revision) < backend.first_revision() {
            true => Err(Error::Compacted),
            false => Ok(()),
        }
    }

    /// The same for a read that upstream is to answer.
    pub async fn check_passed_on(
        self,
        backend: &impl Backend,
        revision: i64,
    ) -> Result<(), Status> {
        if revision > 0 {
            backend.ready_to_pass_on_revisions().await?;
        }
        self.wait_for_verdict(backend, revision).await;
        Ok(self.check(backend, revision)?)
    }
}
