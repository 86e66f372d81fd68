//! Makes the source of a move refuse writes, since no check can see a write that comes after it.
//!
//! It uses etcd's `CORRUPT` alarm, which our store has too. That alarm is replicated, outlives a
//! restart and leaves reads alone. Unlike `NOSPACE`, it also stops deletes and the ends of leases.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tidemark_proto::etcdserverpb::alarm_request::AlarmAction;
use tidemark_proto::etcdserverpb::{AlarmRequest, AlarmType, TxnRequest};
use tidemark_proto::mvccpb::KeyValue;
use tokio::time::sleep;
use tonic::{Code, Status};

use super::export::put;
use super::remote::Remote;
use crate::config::REQUEST;
use crate::endpoints::explain;

const UNDO: &str = "`etcdctl alarm disarm`";
const CANNOT_RAISE: &str =
    "cannot make the source refuse writes (--keep-source-writable does without that)";
const FULL: &str = "the etcd is at its quota, and could not be kept from taking writes: raise its \
                    --quota-backend-bytes or defragment it, run `etcdctl alarm disarm`, and import again";
/// By default, the largest that every member of an etcd weighs against its quota, and the largest that
/// the one which receives it does.
const LARGEST_PUTS: [usize; 2] = [(1536 << 10) - 256, (2 << 20) - 256];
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
    /// Fails if the caller may not change the source's alarms, or if the fence might not hold.
    /// [`Self::finish`] would find that out only after the copy.
    pub async fn check_source(&self, source: &Remote) -> anyhow::Result<()> {
        if self.keep_source_writable {
            return Ok(());
        }
        // It names no alarm, and so changes nothing.
        let request = AlarmRequest {
            action: AlarmAction::Deactivate.into(),
            ..AlarmRequest::default()
        };
        let answer = source.maintenance().alarm(request).await;
        answer.map_err(explain).context(CANNOT_RAISE)?;
        ensure_room(source).await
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
        let raising = alarm(source, AlarmAction::Activate).await;
        let is_confirmed = raising.is_ok();
        let error = match raising {
            Ok(_) => match run_fenced(source, last_steps).await {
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

/// Before 3.6, etcd forgets `CORRUPT` when `NOSPACE` is raised or lowered, and even a refused put can
/// raise that. So etcd is shown such puts now, in a branch that never runs, and must have room for them.
async fn ensure_room(source: &Remote) -> anyhow::Result<()> {
    for bytes in LARGEST_PUTS {
        let (key, value) = ("room".into(), vec![0; bytes].into());
        let request = TxnRequest {
            failure: vec![put(&KeyValue {
                key,
                value,
                ..Default::default()
            })],
            ..Default::default()
        };
        // It may be refused for its size. The alarm is the answer.
        _ = source.kv().txn(request).await;
    }
    ensure!(!read(source).await?.is_full, FULL);
    Ok(())
}

async fn run_fenced<T>(
    source: &Remote,
    steps: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let alarm = read(source).await?;
    ensure!(alarm.is_raised, "the source ignores alarms");
    ensure!(!alarm.is_full, FULL);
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
        let lowering = alarm(&source, AlarmAction::Deactivate).await;
        lowering.map(drop).map_err(explain)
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
    /// Whether `NOSPACE` is raised.
    is_full: bool,
}

async fn read(source: &Remote) -> anyhow::Result<Alarm> {
    let listed = alarm(source, AlarmAction::Get).await.map_err(explain);
    listed.context("cannot read the source's alarms")
}

async fn alarm(source: &Remote, action: AlarmAction) -> Result<Alarm, Status> {
    // No member is at fault, so it names none.
    let (member_id, alarm) = (0, AlarmType::Corrupt.into());
    let request = AlarmRequest {
        action: action.into(),
        member_id,
        // Without a type, all are listed.
        alarm: if action == AlarmAction::Get {
            AlarmType::None.into()
        } else {
            alarm
        },
    };
    let answer = source.maintenance().alarm(request).await?.into_inner();
    let mut listed = answer.alarms.iter();
    Ok(Alarm {
        is_full: listed.clone().any(|it| it.alarm() == AlarmType::Nospace),
        cluster_id: answer.header.unwrap_or_default().cluster_id,
        is_raised: listed.any(|it| (it.member_id, it.alarm) == (member_id, alarm)),
    })
}
