//! Gets a wrong state out of the caches and clients that have copied it.
//!
//! A member whose state is outvoted stops. Nobody knows who has read from it, and those who follow
//! the others' events from there would keep its errors for ever. So it asks another member to skip
//! some revisions and compact all before them. Every watcher is then told "too old", and lists again.

use std::time::Duration;

use tidemark_mvcc::Command;
use tidemark_proto::tidemark::v1::WrongStateRequest;
use tidemark_proto::tidemark::v1::departure_client::DepartureClient;
use tokio::time::{sleep, timeout};
use tonic::Status;

use crate::channels::Channels;
use crate::member::Member;

/// Only a gap stops a watcher, so this is more than the writes that can be under way. It is also
/// one second's worth, which keeps the revision below the clock: see [`crate::NewHistory`].
pub(crate) const SKIPPED_REVISIONS: i64 = 1_000_000;
/// The others may have to elect a leader first.
const PATIENCE: Duration = Duration::from_secs(15);
/// A frozen member must not use up all of that.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Tells another member. Call it once this one has stopped serving.
pub(crate) async fn report(member: &Member, name: String, channels: &Channels) {
    let status = member.status.borrow().clone();
    let others = status.members.iter().filter(|it| it.id != status.id);
    let others = Vec::from_iter(others.filter_map(|it| channels.to(&it.url)));
    let request = WrongStateRequest {
        name,
        history: status.history,
    };
    let telling = async {
        for channel in others.iter().cycle() {
            let mut client = DepartureClient::new(channel.clone());
            let attempt = timeout(ATTEMPT_TIMEOUT, client.report_wrong_state(request.clone()));
            if let Ok(Ok(_)) = attempt.await {
                return true;
            }
            sleep(RETRY_PAUSE).await;
        }
        false
    };
    if timeout(PATIENCE, telling).await != Ok(true) {
        tracing::error!(
            "caches may have copied this member's state, and no other member could tell them: restart them"
        );
    }
}

pub(crate) async fn expire_copies(
    member: &Member,
    report: WrongStateRequest,
) -> Result<(), Status> {
    member.barrier().await?;
    if report.history != member.status.borrow().history {
        return Err(Status::failed_precondition(
            "tidemark: it keeps another history",
        ));
    }
    let target = member.published.state().view.revision() + SKIPPED_REVISIONS;
    member.propose(Command::Raise(target)).await??;
    tracing::error!(
        member = report.name,
        "a member has served from a wrong state, so all caches and clients must list again"
    );
    Ok(())
}
