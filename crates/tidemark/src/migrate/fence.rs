//! Makes the source of a move refuse writes, since no check can see a write that comes after it.
//!
//! It uses etcd's `CORRUPT` alarm, which our store has too. That alarm is replicated, outlives a
//! restart and leaves reads alone. Unlike `NOSPACE`, it also stops deletes and the ends of leases.
//!
//! Before 3.6, etcd obeys only the alarm that came last, and a refused put can raise `NOSPACE`. So
//! that one is raised first, and then cannot come later.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tidemark_proto::etcdserverpb::alarm_request::AlarmAction;
use tidemark_proto::etcdserverpb::{AlarmRequest, AlarmType};
use tokio::time::sleep;
use tonic::{Code, Status};

use super::remote::Remote;
use crate::config::REQUEST;
use crate::endpoints::explain;

const UNDO: &str = "`etcdctl alarm disarm`";
const CANNOT_RAISE: &str =
    "cannot make the source refuse writes (--keep-source-writable does without that)";
/// Long enough for an election, or for a member to restart.
const TIME_TO_LOWER: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct FenceArgs {
    /// For a rehearsal: leave the source open to writes. The copy lacks any that come after its last check
    // It lets a move be tried without ending the source's service. It is off because a forgotten writer
    // would lose its later writes unnoticed. Turn it on only if the copy will be thrown away. See
    // journal/bugs/move_misses_later_write.md.
    #[arg(long, help_heading = REQUEST)]
    pub keep_source_writable: bool,
}

impl FenceArgs {
    /// Fails if the caller may not change the source's alarms, which [`Self::finish`] would find
    /// out only after the copy.
    pub async fn check_right(&self, source: &Remote) -> anyhow::Result<()> {
        if self.keep_source_writable {
            return Ok(());
        }
        // It names no alarm, and so changes nothing.
        let request = AlarmRequest {
            action: AlarmAction::Deactivate.into(),
            ..AlarmRequest::default()
        };
        let answer = source.maintenance().alarm(request).await;
        answer.map(drop).map_err(explain).context(CANNOT_RAISE)
    }

    /// Runs the last steps of a move while `source` refuses writes. It goes on refusing them if
    /// those succeed, and is otherwise left as it was, or else the error says so.
    pub async fn finish<T>(
        &self,
        source: &Remote,
        last_steps: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        if self.keep_source_writable {
            return last_steps.await;
        }
        let before = read(source).await?;
        if !before.is_raised {
            tracing::warn!("the source takes no more writes; {UNDO} undoes that");
        }
        let raising = match before.is_raised {
            true => Ok(()),
            false => set(source, AlarmAction::Activate).await,
        };
        let is_confirmed = raising.is_ok();
        let error = match raising {
            Ok(()) => match run_fenced(source, last_steps).await {
                Ok(outcome) => return Ok(outcome),
                Err(error) => error,
            },
            Err(status) if is_refusal(&status) => return Err(explain(status).context(CANNOT_RAISE)),
            Err(status) => explain(status).context(CANNOT_RAISE),
        };
        if before.is_raised {
            return Err(error);
        }
        match lower(source, before.cluster_id).await {
            Ok(()) if is_confirmed => {
                tracing::info!("the source takes writes again");
                Err(error)
            }
            // Nothing can withdraw a request that is still on its way.
            Ok(()) => bail!(
                "{error:#}. The request may yet take effect: if the source refuses writes, run {UNDO}"
            ),
            Err(reason) => {
                bail!("{error:#}. The source may still refuse writes ({reason:#}): run {UNDO}")
            }
        }
    }
}

async fn run_fenced<T>(
    source: &Remote,
    steps: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    ensure!(read(source).await?.is_raised, "the source ignores alarms");
    steps.await
}

/// Whether a request that got this answer has certainly had no effect.
fn is_refusal(status: &Status) -> bool {
    use Code::{FailedPrecondition, PermissionDenied, Unimplemented};
    [FailedPrecondition, PermissionDenied, Unimplemented].contains(&status.code())
}

/// The move may have failed because its member did, so this goes through any that answers.
async fn lower(source: &Remote, cluster_id: u64) -> anyhow::Result<()> {
    let give_up_at = Instant::now() + TIME_TO_LOWER;
    let attempt = async || {
        let source = source.reconnect().await?;
        let is_same = read(&source).await?.cluster_id == cluster_id;
        ensure!(is_same, "another cluster answers at its addresses");
        set(&source, AlarmAction::Deactivate).await.map_err(explain)
    };
    loop {
        match attempt().await {
            Err(_) if Instant::now() < give_up_at => sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
}

struct Alarm {
    cluster_id: u64,
    is_raised: bool,
}

async fn read(source: &Remote) -> anyhow::Result<Alarm> {
    let listed = alarm(source, AlarmAction::Get, AlarmType::Corrupt).await;
    listed
        .map_err(explain)
        .context("cannot read the source's alarms")
}

async fn set(source: &Remote, action: AlarmAction) -> Result<(), Status> {
    match alarm(source, action, AlarmType::Nospace).await {
        // Our store has no such alarm.
        Err(status) if status.code() != Code::Unimplemented => Err(status),
        _ => alarm(source, action, AlarmType::Corrupt).await.map(drop),
    }
}

async fn alarm(source: &Remote, action: AlarmAction, alarm: AlarmType) -> Result<Alarm, Status> {
    // No member is at fault, so it names none.
    let (member_id, alarm) = (0, alarm.into());
    let request = AlarmRequest {
        action: action.into(),
        member_id,
        alarm,
    };
    let answer = source.maintenance().alarm(request).await?.into_inner();
    let mut listed = answer.alarms.into_iter();
    Ok(Alarm {
        cluster_id: answer.header.unwrap_or_default().cluster_id,
        is_raised: listed.any(|it| (it.member_id, it.alarm) == (member_id, alarm)),
    })
}
