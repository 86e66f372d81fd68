//! Starts a lone store above every revision that it may have issued.
//!
//! Nobody can tell a lone store that its directory is an old copy. If it went on counting, it would issue
//! the lost revisions again, and a client that holds one would mix the two histories. So at each restart it
//! skips to the time in microseconds and compacts all before, and every client is told "too old".
//! A read-only store issues no revision, and must not overtake the copy that has replaced it, so it skips
//! only when its alarm is lowered.
//! See journal/lone-restarts.md.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidemark_consensus::{self as consensus, Fatal, Phase};
use tidemark_history::Revision;
use tidemark_mvcc::Command;
use tokio::time::sleep;
use tonic::Status;

use crate::FirstRevision;
use crate::member::Member;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Member {
    /// Fails while this member could show or issue a revision that a lost history has used.
    pub fn check_started(&self) -> Result<(), Status> {
        if self.has_started.load(Ordering::Acquire) {
            return Ok(());
        }
        let status = self.status.borrow().clone();
        match status.phase {
            Phase::Loading => Err(tidemark_net::not_serving(Phase::Loading)),
            _ if !status.has_restarted_alone => Ok(()),
            Phase::Serving => Err(tidemark_net::not_serving("skipping ahead to the clock")),
            phase => Err(tidemark_net::not_serving(phase)),
        }
    }

    /// Makes the skip that a read-only start has left out. It must come before the alarm is lowered.
    pub async fn make_postponed_skip(&self) -> Result<(), Status> {
        let Some(flag) = *self.postponed_skip.lock() else {
            return Ok(());
        };
        let start = self.first_revision(flag);
        let start = start.map_err(|why| Status::failed_precondition(format!("tidemark: {why}")))?;
        self.skip_to(start).await?;
        *self.postponed_skip.lock() = None;
        Ok(())
    }

    /// A revision above all that were issued. It must rise with the clock, since two starts from one copy
    /// have nothing else to tell them apart. So the flag is added to the clock, and does not replace it.
    fn first_revision(&self, flag: FirstRevision) -> Result<Revision, Fatal> {
        let reached = self.published.state().view.revision();
        let clock = Revision(self.node.clock() as i64);
        let start = clock + flag.first_revision.unwrap_or(0);
        if start <= reached {
            return Err(Fatal::Config(format!(
                "a lone store restarts at the time in microseconds, which is {clock} by this machine's \
                 clock, but it has already reached revision {reached}; correct the clock, or give it a \
                 --first-revision above any ever issued, and keep that setting from then on"
            )));
        }
        Ok(start)
    }

    async fn skip_to(&self, start: Revision) -> Result<(), Status> {
        let reached = self.published.state().view.revision();
        // One higher, because the state that is raised takes the revision below the target.
        let raising = self.node.propose(Command::Raise(start + 1).encode());
        raising.await.map_err(|error| self.refusal(error))??;
        tracing::info!(
            from = reached.0,
            to = start.0 + 1,
            "a lone store skips revisions at each restart; all clients list again"
        );
        Ok(())
    }
}

/// Returns once the member may answer, or with the reason why it never may.
pub(crate) async fn skip_ahead(member: &Member, flag: FirstRevision) -> Result<(), Fatal> {
    let mut status = member.status.clone();
    let is_serving = |status: &consensus::Status| status.phase == Phase::Serving;
    let serving = status.wait_for(is_serving).await;
    if serving.is_ok_and(|it| it.has_restarted_alone) {
        // An attempt that timed out may still be applied, so the state is read only before the first.
        let start = member.first_revision(flag)?;
        if member.published.state().is_read_only {
            *member.postponed_skip.lock() = Some(flag);
        } else {
            while member.skip_to(start).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
        }
    }
    member.has_started.store(true, Ordering::Release);
    Ok(())
}
