//! Refuses a client's revision if it may be one of a replaced history.

use tidemark_history::Revision;
use tidemark_kube::own_keys;
use tidemark_kv::Error;
use tidemark_net::not_taken;
use tidemark_proto::etcdserverpb::compare::TargetUnion::{CreateRevision, ModRevision};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{Compare, TxnRequest};
use tidemark_replica::{CheckedRevision, Validity};
use tonic::Status;

use crate::access::Footprint;
use crate::backend::Backend;
use crate::call::Call;

/// Whether a transaction reads at a revision, or compares one. Tidemark's own keys do not
/// count, since caches have to write them to record a restore and its acceptance.
pub fn names_revision(request: &TxnRequest) -> bool {
    let compares_one = |it: &Compare| {
        matches!(
            it.target_union,
            Some(CreateRevision(1..) | ModRevision(1..))
        ) && !own_keys::is_own(&it.key)
    };
    let mut operations = request.success.iter().chain(&request.failure);
    request.compare.iter().any(compares_one)
        || operations.any(|operation| match &operation.request {
            Some(Request::RequestRange(range)) => range.revision > 0,
            Some(Request::RequestTxn(nested)) => names_revision(nested),
            _ => false,
        })
}

impl<B: Backend> Call<B> {
    /// Checks a transaction whose revisions the client has chosen, now and again at its delivery. One of a
    /// lost history could match a write that the client has never seen.
    pub async fn check_compares(
        &mut self,
        request: &TxnRequest,
        footprint: &Footprint,
    ) -> Result<(), Status> {
        const IN_DOUBT: &str = "tidemark: etcd may have been restored, so no revision is compared; see `tidemark status`";
        self.route.names_revision = !self.route.from_cache && names_revision(request);
        // A read of the past is refused further on, as too old.
        if !self.route.names_revision || !footprint.past_reads.is_empty() {
            return Ok(());
        }
        let (origin, backend) = (Origin::of(self), &*self.front.backend);
        origin.wait_for_verdict(backend, i64::MAX).await;
        (backend.validity().check_verdict()).map_err(|_| not_taken(Status::unavailable(IN_DOUBT)))
    }
}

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
    pub fn check(
        self,
        backend: &impl Backend,
        revision: i64,
    ) -> Result<Option<CheckedRevision>, Error> {
        let validity = match self.is_cache {
            _ if revision <= 0 => return Ok(None),
            true => Validity::default(),
            false => backend.validity(),
        };
        match validity.check(Revision(revision)) {
            Ok(checked) => Ok(Some(checked)),
            Err(why) if why.is_temporary() => Err(Error::Unhealthy),
            Err(_) => Err(Error::Compacted),
        }
    }

    /// Checks the reads that upstream is to answer. Any of them may lie in a doubted span, not only the oldest.
    pub async fn check_passed_on(
        self,
        backend: &impl Backend,
        revisions: &[i64],
    ) -> Result<(), Status> {
        if let Some(&past) = revisions.iter().find(|it| **it > 0) {
            backend.ready_to_pass_on_revisions().await?;
            self.wait_for_verdict(backend, past).await;
        }
        for &revision in revisions {
            self.check(backend, revision)?;
        }
        Ok(())
    }
}
