//! Makes the source of a move refuse writes, since no check can see a write that comes after it.
//!
//! It uses etcd's `CORRUPT` alarm, which our store has too. That alarm is replicated, outlives a
//! restart and leaves reads alone. Unlike `NOSPACE`, it also stops deletes and the ends of leases.

use anyhow::{Context, ensure};
use tidemark_proto::etcdserverpb::alarm_request::AlarmAction;
use tidemark_proto::etcdserverpb::{AlarmRequest, AlarmType};

use super::remote::Remote;
use crate::config::REQUEST;
use crate::endpoints::explain;

const UNDO: &str = "`etcdctl alarm disarm`";

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct FenceArgs {
    /// For a rehearsal: leave the source open to writes. The copy lacks any that come after its last check
    #[arg(long, help_heading = REQUEST)]
    keep_source_writable: bool,
}

impl FenceArgs {
    /// Runs the last steps of a move while `source` refuses writes. It goes on refusing them if
    /// those succeed, and is otherwise left as it was.
    pub async fn finish<T>(
        &self,
        source: &Remote,
        last_steps: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        if self.keep_source_writable {
            return last_steps.await;
        }
        let was_fenced = is_fenced(source).await?;
        tracing::warn!("the source takes no more writes; {UNDO} undoes that");
        let fenced_steps = async {
            alarm(source, AlarmAction::Activate).await.context(
                "cannot make the source refuse writes (--keep-source-writable does without that)",
            )?;
            ensure!(is_fenced(source).await?, "the source ignores alarms");
            last_steps.await
        };
        let outcome = fenced_steps.await;
        if outcome.is_err() && !was_fenced {
            match alarm(source, AlarmAction::Deactivate).await {
                Ok(_) => tracing::info!("the source takes writes again"),
                Err(error) => tracing::error!("the source may still refuse writes: {error}"),
            }
        }
        outcome
    }
}

async fn is_fenced(source: &Remote) -> anyhow::Result<bool> {
    let listed = alarm(source, AlarmAction::Get).await;
    listed.context("cannot read the source's alarms")
}

/// Returns whether the answer lists the alarm.
async fn alarm(source: &Remote, action: AlarmAction) -> anyhow::Result<bool> {
    // No member is at fault, so it names none.
    let (member_id, alarm) = (0, AlarmType::Corrupt.into());
    let request = AlarmRequest {
        action: action.into(),
        member_id,
        alarm,
    };
    let answer = source.maintenance().alarm(request).await.map_err(explain)?;
    let mut listed = answer.into_inner().alarms.into_iter();
    Ok(listed.any(|it| (it.member_id, it.alarm) == (member_id, alarm)))
}
