//! The rule by which no cache hands a lost history to another, whatever the data and the protocol.
//!
//! The taker has a probe answered before it asks, and another after the last byte, with no loss of
//! the store in between. So its history was the store's all along. The giver has a probe answered
//! within that time, so its history is the same. journal/read-once.md has the argument.

use std::sync::Arc;

use tidemark_history::Revision;
use tidemark_replica::{NotProvided, Provenance, Verdict};

use super::Upstream;
use super::members::Continuity;
use crate::barrier::{Holding, Wants};
use crate::{Era, Mirror};

/// One side of a transfer between two caches.
#[derive(Clone)]
pub struct Transfer {
    upstream: Arc<Upstream>,
    pub(super) continuity: Continuity,
    provenance: Provenance,
}

impl Mirror {
    /// Call after another cache's request has arrived, and take the view to send only afterwards. It
    /// waits as long as a consistent read does.
    pub async fn begin_giving(&self) -> Result<Transfer, NotProvided> {
        let upstream = &self.upstream;
        let mut transfer = Transfer::begin(upstream).await?;
        (upstream.proof.pass(Wants::Window).await).map_err(NotProvided::because)?;
        upstream.members.await_comparison().await;
        upstream.restores.checked_verdict().await;
        let first = self.first_revision();
        transfer.provenance = Provenance {
            floor: if first > Revision(1) { first.0 } else { 0 },
            ..present_provenance(upstream)?
        };
        if upstream.proof.holding() == Holding::Nothing {
            return Err(NotProvided::because("it is starting over"));
        }
        transfer.check().map_err(NotProvided::because)?;
        Ok(transfer)
    }

    /// Call before asking another cache for data. It waits for as long as the store has never answered.
    pub async fn begin_taking(&self) -> Result<Transfer, NotProvided> {
        Transfer::begin(&self.upstream).await
    }
}

/// Fails unless the cache's verdict on restores lets revisions be trusted.
fn present_provenance(upstream: &Upstream) -> Result<Provenance, NotProvided> {
    // The barrier has a probe's answer before anybody who waits for it is woken.
    let latest = upstream.proof.trial_probe();
    match upstream.restores.verdict() {
        Verdict::Trusted => Ok(Provenance {
            identity: latest.identity.0,
            revision: latest.known.0,
            floor: 0,
            doubts: upstream.restores.doubts(),
        }),
        verdict => Err(NotProvided::because(
            verdict.explanation().unwrap_or_default(),
        )),
    }
}

impl Transfer {
    pub(super) async fn begin(upstream: &Arc<Upstream>) -> Result<Self, NotProvided> {
        _ = (upstream.proof.probed().wait_for(|it| it.era != Era::NONE)).await;
        upstream.restores.checked_verdict().await;
        // In this order, a replaced history can only fail the later checks.
        let continuity = upstream.members.continuity();
        Ok(Self {
            upstream: upstream.clone(),
            continuity,
            provenance: present_provenance(upstream)?,
        })
    }

    /// What a giver sends with its data.
    pub fn provenance(&self) -> Provenance {
        self.provenance
    }

    /// Fails if this side has lost the store since the transfer began. A giver calls it after it has
    /// taken the data from its history, and before the last message.
    pub fn check(&self) -> Result<(), NotProvided> {
        let is_continuous = self.upstream.members.continuity() == self.continuity;
        is_continuous.then_some(()).ok_or(NotProvided::Interrupted)
    }

    /// Fails if data of that provenance could never be [accepted](Transfer::accept).
    pub fn admit(&self, theirs: &Provenance) -> Result<(), NotProvided> {
        let own = &self.provenance;
        let is_same = theirs.identity == own.identity && theirs.revision >= own.revision;
        (is_same.then_some(())).ok_or_else(|| NotProvided::because("it follows another history"))
    }

    /// A taker calls this after the last byte, and uses none of the data unless it succeeds. The
    /// giver's floor and doubts are this cache's too from then on, for the revisions from before its feed.
    /// It waits until the store answers.
    pub async fn accept(&self, theirs: &Provenance) -> Result<(), NotProvided> {
        self.accept_all(std::slice::from_ref(theirs)).await
    }

    /// The same for the data of several givers, at the cost of one probe.
    pub(super) async fn accept_all(&self, givers: &[Provenance]) -> Result<(), NotProvided> {
        let upstream = &self.upstream;
        upstream.await_new_probe().await;
        // A busy etcd is slow to be read on a new connection, which is no reason to discard anything.
        while upstream.restores.checked_verdict().await == Verdict::Unchecked {}
        let now = present_provenance(upstream)?;
        self.check()?;
        for theirs in givers {
            self.admit(theirs)?;
            if theirs.revision > now.revision {
                return Err(NotProvided::because("it is ahead of the store"));
            }
        }
        let witnessed_after = upstream
            .members
            .recent
            .lock()
            .witnessed_after(self.continuity.era);
        let witnessed_after = witnessed_after.unwrap_or(Revision(now.revision));
        for theirs in givers {
            (upstream.restores).inherit(
                self.continuity.era,
                theirs.inherited_doubts(witnessed_after),
            );
        }
        Ok(())
    }
}
