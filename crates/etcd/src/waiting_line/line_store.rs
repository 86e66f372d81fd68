//! What a waiting call needs from the store that keeps its line.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_history::{KeyRange, Revision};
use tidemark_proto::etcdserverpb::{LeaseGrantRequest, ResponseHeader, TxnRequest};
use tonic::Status;

/// The keys that concern one call.
pub struct Keys {
    pub line: KeyRange,
    pub own: Bytes,
    /// See [`super::marks`].
    pub mark: Option<Bytes>,
}

/// The revisions of a key that exists.
#[derive(Clone, Copy)]
pub struct Revisions {
    pub created: Revision,
    pub written: Revision,
}

/// A call's [`Keys`] at one revision.
pub struct Position {
    /// It has at least that revision.
    pub header: ResponseHeader,
    /// It includes every write that was acknowledged before it was asked for.
    pub is_current: bool,
    pub own: Option<Revisions>,
    pub mark: Option<Revisions>,
    /// The last key that was created before the call's own.
    pub ahead: Option<(Bytes, Revisions)>,
}

/// The outcome of a transaction.
pub struct Committed {
    pub succeeded: bool,
    pub revision: Revision,
}

/// A member's own store, or the etcd behind a cache.
#[async_trait]
pub trait LineStore: Send + Sync + 'static {
    /// After so long without its key in line, the caller hears of a timeout.
    const JOIN_TIMEOUT: Duration;
    /// Whether every caller that takes over a key writes it. One at etcd itself does not, so there any
    /// key that is first may be a holder's.
    const SEES_EVERY_TAKEOVER: bool;

    /// Returns the new lease's id.
    async fn grant(&self, request: LeaseGrantRequest) -> Result<i64, Status>;

    async fn txn(&self, request: TxnRequest) -> Result<Committed, Status>;

    /// Call it before each join, which may then be void if another call joins with the same key first.
    async fn prepare_join(&self, _keys: &Keys, _lease: i64) -> Result<(), Status> {
        Ok(())
    }

    /// Runs `request`, which creates the call's key on `lease` if that is absent, and waits for the outcome
    /// as long as it can. Later positions include it. `None` if it was not run, and never will be.
    async fn join(
        &self,
        keys: &Keys,
        lease: i64,
        request: TxnRequest,
    ) -> Result<Option<Committed>, Status>;

    /// The transaction after which the latest join can no longer take effect, if it could come late.
    fn voiding(&self, _keys: &Keys, _lease: i64) -> Option<TxnRequest> {
        None
    }

    /// Where a call stands whose key was in line at `joined`.
    async fn position(
        &self,
        keys: &Keys,
        joined: Revision,
        must_be_current: bool,
    ) -> Result<Position, Status>;

    /// Completes when the call's own key or the one ahead may have changed since `seen`.
    async fn changed(&self, keys: &Keys, seen: &Position);

    /// Whether a later call on the same lease may have got the lock since this one `joined`.
    async fn may_have_been_granted(&self, keys: &Keys, joined: Revision) -> Result<bool, Status>;

    /// Completes, with the status to end on, when the call must stop waiting.
    async fn interruption(&self) -> Status;

    /// Whether the call has been sent away to a cache, which sends it again.
    fn will_be_repeated(&self) -> bool {
        false
    }

    /// Completes when this process can write no more.
    async fn stopped(&self);
}
