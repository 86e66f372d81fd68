//! Who may change which keys.
//!
//! Every call that changes keys takes two steps. [`Call::authorize_write`] refuses what needs no state,
//! at each server on the call's way. The server that carries it out, which is a member or a cache in
//! front of etcd, then [judges](Judging) it by the records of collections. That gives [`Conditions`],
//! which go into the write itself, so it has no effect if a record has changed by then.

mod conditions;
mod known;
mod own_keys;
mod renewal;
mod revocation;
mod rules;
mod writer;

use tidemark_kv::TxnOutcome;
use tidemark_proto::etcdserverpb::{TxnRequest, TxnResponse};
use tonic::Status;

pub use self::conditions::Conditions;
pub use self::known::{Judging, KnownRules, ReadRange, SecretsGuard};
pub use self::own_keys::OwnKeyWrites;
pub use self::revocation::revoke;
pub use self::writer::Writer;
use crate::access::Footprint;
use crate::backend::Backend;
use crate::call::Call;
use crate::delivery::{Answer, decode};
use crate::front::Front;
use crate::upstream::{Lane, TXN_PATH, Target, Upstream};

/// What the first caller and every server that has passed its call on are all allowed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Rights {
    pub writer: Writer,
    pub has_secrets: bool,
    pub is_administrator: bool,
}

impl Rights {
    /// Whether some key may be closed to the caller, besides the records of collections.
    pub fn are_limited(self) -> bool {
        self.writer != Writer::Exempt || !self.has_secrets
    }

    /// Whether the records of collections decide if it may write `footprint`.
    pub fn depend_on_records(self, footprint: &Footprint) -> bool {
        let may_delete_record = || footprint.written_keys().any(|it| it.single_key().is_none());
        footprint.writes && (self.are_limited() || !self.is_administrator && may_delete_record())
    }
}

impl<B: Backend> Call<B> {
    /// Refuses a write that the caller may not make, whatever the store holds.
    pub fn authorize_write(&self, footprint: &Footprint) -> Result<(), Status> {
        self.authorize_all(footprint)?;
        // In front of etcd, a cache that follows this one runs its callers' locks, and has refused their own
        // writes of marks. Nothing evicts a key by its mark there.
        let is_from_line =
            self.front.upstream_if_etcd().is_some() && self.peer.caller.speaks_for_others();
        let mut own_keys = footprint.own_keys;
        own_keys.has_mark &= !is_from_line;
        own_keys.authorize(self.route.rights())?;
        for closed in self.closed_by_file() {
            footprint
                .written_keys()
                .try_for_each(|it| closed.check(it))?;
        }
        Ok(())
    }

    fn closed_by_file(&self) -> impl Iterator<Item = rules::Guarded> + use<B> {
        let (writer, all) = (
            self.route.writer,
            self.front.backend.unrecorded_collections(),
        );
        let guarded = all.into_iter().filter_map(|it| rules::Guarded::of(&it));
        guarded.filter(move |it| it.is_closed_to(writer))
    }

    /// Has etcd run `request` if the caller may write `footprint`, and returns the start of the answer.
    /// With `is_alone`, that is the answer to its only operation.
    pub async fn deliver_judged(
        &self,
        etcd: &dyn Upstream,
        lane: Lane<'_>,
        (request, is_alone): (&TxnRequest, bool),
        footprint: &Footprint,
    ) -> Result<(Answer, Target), Status> {
        let mut judging = Judging::new(&self.front);
        loop {
            let conditions = judging.of_write(self.route.rights(), footprint).await?;
            let (conditional, form) = conditions.impose_on(request.clone(), footprint)?;
            let (answer, target) = self.deliver(etcd, lane, TXN_PATH, conditional).await?;
            if let Some(answer) = form.own_answer(answer, is_alone).await? {
                return Ok((answer, target));
            }
        }
    }

    /// The same for a transaction whose answer is small.
    pub async fn judged_txn_at_etcd(
        &self,
        etcd: &dyn Upstream,
        request: &TxnRequest,
        footprint: &Footprint,
    ) -> Result<TxnResponse, Status> {
        let delivery = self.deliver_judged(etcd, Lane::Shared, (request, false), footprint);
        let (answer, _target) = Box::pin(delivery).await?;
        decode(self.whole_answer(etcd, answer).await?)
    }
}

impl<B: Backend> Front<B> {
    /// Has this member's store `run` a `request`, if `rights` allow writing `footprint`.
    pub async fn judged_txn<F: Future<Output = Result<TxnOutcome, Status>>>(
        &self,
        rights: Rights,
        request: TxnRequest,
        footprint: &Footprint,
        run: impl Fn(TxnRequest) -> F,
    ) -> Result<TxnOutcome, Status> {
        if !rights.depend_on_records(footprint) {
            return run(request).await;
        }
        let mut judging = Judging::new(self);
        loop {
            let conditions = Box::pin(judging.of_write(rights, footprint)).await?;
            let (conditional, form) = conditions.impose_on(request.clone(), footprint)?;
            if let Some(outcome) = form.own_outcome(run(conditional).await?) {
                return Ok(outcome);
            }
        }
    }
}
