//! Keeps damaged values out of the store's collections, and packs the others.
//!
//! The member that takes a write judges, outlines and packs its values before it proposes them. So
//! applying a write parses nothing, and members of different releases apply it alike. What a restore
//! or an import brings is not judged.

mod collections;
mod decision;
mod outlines;
mod packing;

use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidemark_consensus::Patience;
use tidemark_kv::{Error, TxnOutcome};
use tidemark_mvcc::{Command, Outcome};
use tidemark_proto::etcdserverpb::TxnRequest;
use tokio::time::Instant;
use tonic::Status;

use self::collections::Collections;
use self::decision::{Damage, Decision, Fate, Outlines, decide};
pub(crate) use self::outlines::keep_outlined;
pub(crate) use self::packing::known_bases;
use crate::member::Member;

/// For so long a conditional transaction is tried again while other writes to its keys come first.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A writer that fails in a loop must not fill the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// `tidemark status` shows a refusal for as long as the alert `DamagedWrites` fires.
const REFUSAL_SHOWN_FOR: Duration = Duration::from_mins(10);
const REMEDY: &str = "mend its writer, or the collection with `tidemark collections apply`";

#[derive(Default)]
pub(crate) struct ValueGate {
    collections: Collections,
    pub refused: Counter,
    warned_at: Mutex<Option<Instant>>,
    last_refusal: Mutex<Option<(Instant, String)>>,
}

impl ValueGate {
    /// Runs `request`, unless it would write a damaged value.
    pub async fn propose(
        &self,
        member: &Member,
        patience: Patience,
        request: TxnRequest,
    ) -> Result<TxnOutcome, Status> {
        match self.decide(member, &request) {
            Decision::Propose(outlines) => run_packed(member, patience, request, outlines).await,
            // Boxed, so that this rare path adds nothing to the size of every write's future.
            other => Box::pin(self.carry_out(other, member, patience, request)).await,
        }
    }

    fn decide(&self, member: &Member, request: &TxnRequest) -> Decision {
        let view = member.published.history().view();
        decide(&self.collections.prefixes(&view), &view, request)
    }

    async fn carry_out(
        &self,
        mut decision: Decision,
        member: &Member,
        patience: Patience,
        request: TxnRequest,
    ) -> Result<TxnOutcome, Status> {
        let (started, mut has_caught_up) = (Instant::now(), false);
        loop {
            match decision {
                Decision::Propose(outlines) => {
                    return run_packed(member, patience, request, outlines).await;
                }
                Decision::Exceeds(limit) => return Err(limit.into()),
                Decision::Refuse(damage) if has_caught_up => return Err(self.refusal(&damage)),
                // This member may lag behind a confirmed write that makes the value good.
                Decision::Refuse(_) => member.barrier().await?,
                Decision::ProposeInstead(outer, conditional) => {
                    match conditional.fate(run(member, patience, outer).await?) {
                        Fate::Ran(outcome) => return Ok(outcome?),
                        Fate::Refused(damage) => return Err(self.refusal(&damage)),
                        Fate::Overtaken if started.elapsed() < CONTENTION_TIMEOUT => {}
                        Fate::Overtaken => return Err(Error::TooManyRequests.into()),
                    }
                }
            }
            (decision, has_caught_up) = (self.decide(member, &request), true);
        }
    }

    /// Names the last value that this member refused, if that was recent.
    pub fn warning(&self) -> Option<String> {
        let (at, refusal) = self.last_refusal.lock().clone()?;
        let seconds = at.elapsed().as_secs();
        // The key is a client's, so it is escaped for the operator's terminal.
        (at.elapsed() < REFUSAL_SHOWN_FOR)
            .then(|| format!("it last refused a write {seconds} s ago: {refusal:?}; {REMEDY}"))
    }

    fn refusal(&self, damage: &Damage) -> Status {
        self.refused.inc();
        *self.last_refusal.lock() = Some((Instant::now(), damage.to_string()));
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            tracing::warn!(
                refusal = ?damage.to_string(),
                "refused a write; {REMEDY}"
            );
        }
        Status::invalid_argument(damage.to_string())
    }
}

async fn run_packed(
    member: &Member,
    patience: Patience,
    request: TxnRequest,
    outlines: Outlines,
) -> Result<TxnOutcome, Status> {
    let known = known_bases(member.status.borrow().required_version);
    Ok(run(member, patience, packing::pack(request, outlines, known)).await??)
}

/// The errors are those of [`Member::propose`].
async fn run(
    member: &Member,
    patience: Patience,
    txn: Command,
) -> Result<Result<TxnOutcome, Error>, Status> {
    let reply = member.propose_with(patience, txn).await?;
    Ok(reply.map(|outcome| match outcome {
        Outcome::Txn(outcome) => outcome,
        _ => unreachable!("a transaction has a transaction's outcome"),
    }))
}
