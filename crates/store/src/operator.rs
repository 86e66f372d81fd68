//! Starting a new history, which both a restore and an overrule do.

use std::time::SystemTime;

use anyhow::Context;
use async_trait::async_trait;
use tidemark_etcd::Error;
use tidemark_history::Revision;
use tidemark_mvcc::Command;
use tidemark_net::Peer;
use tidemark_proto::etcdserverpb::ResponseHeader;
use tidemark_proto::tidemark::v1::operator_server::Operator;
use tidemark_proto::tidemark::v1::{OverruleRequest, OverruleResponse};
use tonic::{Request, Response, Status};

use crate::member::Member;

/// From here, a million writes a second would take a hundred thousand years to overflow.
pub(crate) const HIGHEST_START: Revision = Revision(1 << 62);

/// Where a new history starts.
///
/// The revisions that the old one issued are lost with it, and a second restore of one backup
/// knows nothing of the first. Only time orders them all: no store issues a million revisions a
/// second, so none has ever reached the number of microseconds since 1970.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct NewHistory {
    /// First revision of the new history, above any ever issued [default: microseconds since 1970]
    #[arg(long)]
    revision: Option<i64>,
}

impl NewHistory {
    /// The revision to start at.
    pub fn revision(self) -> anyhow::Result<Revision> {
        self.revision
            .map(Revision)
            .map_or_else(revision_from_clock, Ok)
    }
}

/// Microseconds since 1970. That stays below 2^53, which JSON tools hold exactly, until 2255.
pub(crate) fn revision_from_clock() -> anyhow::Result<Revision> {
    let now = SystemTime::UNIX_EPOCH
        .elapsed()
        .context("the clock is set before 1970")?;
    Ok(Revision(now.as_micros() as i64))
}

/// The command that starts a new history at `revision`, from a state that has reached `reached`.
pub(crate) fn raise(reached: Revision, revision: Revision) -> Result<Command, String> {
    if revision <= reached {
        Err(format!(
            "the new history would start at revision {revision}, but the old one reached {reached}; \
             correct this machine's clock, or give a --revision above any ever issued"
        ))
    } else if revision > HIGHEST_START {
        Err(format!("--revision is at most {HIGHEST_START}"))
    } else {
        // One higher, because the state that is raised takes the revision below the target.
        Ok(Command::Raise(revision + 1))
    }
}

#[async_trait]
impl Operator for Member {
    async fn overrule(
        &self,
        request: Request<OverruleRequest>,
    ) -> Result<Response<OverruleResponse>, Status> {
        let peer = request.extensions().get::<Peer>();
        let operator = peer
            .filter(|peer| peer.caller.is_admin())
            .ok_or(Error::PermissionDenied)?;
        let asked = Revision(request.get_ref().revision);
        let published = self.published.clone();
        let command =
            raise(published.state().view.revision(), asked).map_err(Status::invalid_argument)?;
        let Command::Raise(Revision(revision)) = command else {
            unreachable!("it raises")
        };
        let overruled = self.node.overrule_with(move |unapplied| {
            // After a crash, the last confirmed writes are in the log and not yet in the state.
            let after = |reached: Revision, command| match Command::decode(command) {
                Ok(Command::Raise(to)) => to.max(reached + 1),
                _ => reached + 1,
            };
            let reached = unapplied
                .into_iter()
                .fold(published.state().view.revision(), after);
            raise(reached, asked).map(|command| command.encode())
        });
        let history = overruled
            .await
            .map_err(|error| self.change_refusal(error))?;
        tracing::warn!(
            operator = operator.caller.name(),
            history,
            revision,
            "overruled: a new history starts"
        );
        let header = ResponseHeader {
            cluster_id: history,
            revision,
            ..Default::default()
        };
        Ok(Response::new(OverruleResponse {
            header: Some(header),
        }))
    }
}
