//! Starting a new history, which both a restore and an overrule do, and choosing between two.

use std::cmp::Reverse;
use std::fmt::Display;
use std::time::SystemTime;

use anyhow::Context;
use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tidemark_consensus::{Order, Phase, Resolution};
use tidemark_etcd::Error;
use tidemark_history::{KeyRange, Revision, Snapshot};
use tidemark_mvcc::{Command, Machine, State};
use tidemark_net::{Peer, threads};
use tidemark_proto::etcdserverpb::{ResponseHeader, SnapshotResponse};
use tidemark_proto::mvccpb::KeyValue;
use tidemark_proto::tidemark::v1::operator_server::Operator;
use tidemark_proto::tidemark::v1::{
    CopyHistoryRequest, DescribeHistoryRequest, HistoryDescription, ListWarningsRequest,
    ListWarningsResponse, OrderRequest, OrderResponse, OverruleRequest, OverruleResponse,
    ResolveRequest, ResolveResponse, order_request,
};
use tonic::{Request, Response, Status};

use crate::backup;
use crate::member::Member;

const MOST_LATEST_KEYS: u32 = 1_000;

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
pub fn revision_from_clock() -> anyhow::Result<Revision> {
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

/// The name of the administrator who has sent `request`.
fn operator_of<T>(request: &Request<T>) -> Result<String, Error> {
    let peer = request.extensions().get::<Peer>();
    let operator = peer.filter(|peer| peer.caller.is_admin());
    Ok(operator
        .ok_or(Error::PermissionDenied)?
        .caller
        .name()
        .to_owned())
}

/// The `count` keys that were put last, newest first. It reads every key.
fn latest_keys(state: &Snapshot, count: usize) -> Vec<KeyValue> {
    let mut records = Vec::from_iter(state.range(&KeyRange::default()));
    records.sort_by_key(|record| Reverse(record.mod_revision));
    let latest = records.into_iter().take(count).map(|record| KeyValue {
        key: record.key.to_vec().into(),
        mod_revision: record.mod_revision.0,
        ..KeyValue::default()
    });
    latest.collect()
}

impl Member {
    /// After a crash, the last confirmed writes are in the log, and only a leader would have them applied.
    async fn state_at_end_of_log(&self, history: u64) -> Result<State, Status> {
        let failed = |error: &dyn Display| Status::unavailable(format!("tidemark: {error}"));
        let mut status = self.status.clone();
        let (chunks, commands) = tokio::select! {
            biased;
            copy = self.node.copy_log() => copy.map_err(|it| failed(&it))?,
            _ = status.wait_for(|it| it.phase == Phase::Stalled) => return Err(failed(&Phase::Stalled)),
        };
        if self.status.borrow().history != history {
            return Err(failed(&"this member has just changed its history"));
        }
        let applying = async move {
            let mut machine = Machine::default();
            machine.restore(chunks.map(|chunk| Ok(chunk.bytes)))?;
            for (command, term) in commands {
                // One that fails changes nothing, here as on any member.
                drop(machine.apply(Command::decode(command)?, term));
            }
            Ok(machine.state())
        };
        threads::run_pooled(applying)
            .await
            .map_err(|it: anyhow::Error| failed(&it))
    }
}

#[async_trait]
impl Operator for Member {
    type CopyHistoryStream = BoxStream<'static, Result<SnapshotResponse, Status>>;

    async fn give_order(
        &self,
        request: Request<OrderRequest>,
    ) -> Result<Response<OrderResponse>, Status> {
        let operator = operator_of(&request)?;
        let order = match request.get_ref().order() {
            order_request::Order::Found => Order::Found,
            order_request::Order::FoundFromDisk => Order::FoundFromDisk,
            order_request::Order::DiskLost => Order::DiskLost,
            order_request::Order::Unspecified => {
                return Err(Status::invalid_argument("tidemark: unknown order"));
            }
        };
        self.obey(order, operator).await.map(Response::new)
    }

    async fn list_warnings(
        &self,
        request: Request<ListWarningsRequest>,
    ) -> Result<Response<ListWarningsResponse>, Status> {
        operator_of(&request)?;
        let warnings = Vec::from_iter(self.gate.warning());
        Ok(Response::new(ListWarningsResponse { warnings }))
    }

    async fn describe_history(
        &self,
        request: Request<DescribeHistoryRequest>,
    ) -> Result<Response<HistoryDescription>, Status> {
        operator_of(&request)?;
        let (status, progress) = (self.status.borrow().clone(), self.node.progress());
        let head = self.published.state().view.head.clone();
        let (revision, keys) = (head.revision.0, head.records().len() as u64);
        let latest_keys = match request.get_ref().latest_keys {
            0 => Vec::new(),
            count @ ..=MOST_LATEST_KEYS => {
                let reading = async move { latest_keys(&head, count as usize) };
                let read = threads::pool().spawn(reading).await;
                read.map_err(|_| Error::Stopped)?
            }
            _ => {
                let limit = format!("tidemark: at most {MOST_LATEST_KEYS} keys can be shown");
                return Err(Status::invalid_argument(limit));
            }
        };
        Ok(Response::new(HistoryDescription {
            name: self.node.name().to_owned(),
            history: status.history,
            predecessors: status.predecessors,
            rivals: status.rivals,
            discarded: status.discarded.into_keys().collect(),
            last_round: status.last_round,
            member_urls: status.members.into_iter().map(|it| it.url).collect(),
            problem: match &status.phase {
                Phase::Serving => self
                    .serving()
                    .err()
                    .map(|it| it.message().to_owned())
                    .unwrap_or_default(),
                phase => phase.to_string(),
            },
            is_paused: matches!(status.phase, Phase::Paused(_)),
            is_stalled: status.phase == Phase::Stalled,
            logged: progress.logged,
            logged_term: Some(progress.logged_term),
            applied: progress.applied,
            revision,
            keys,
            latest_keys,
        }))
    }

    async fn copy_history(
        &self,
        request: Request<CopyHistoryRequest>,
    ) -> Result<Response<Self::CopyHistoryStream>, Status> {
        operator_of(&request)?;
        let (wanted, state) = (request.get_ref().history, self.published.state());
        if state.view.identity.0 != wanted || self.status.borrow().phase == Phase::Loading {
            return Err(Status::failed_precondition(format!(
                "tidemark: this member holds no state of history {wanted:x}"
            )));
        }
        let state = match request.get_ref().with_unapplied {
            true => self.state_at_end_of_log(wanted).await?,
            false => (*state).clone(),
        };
        let pieces = backup::stream(state).map_ok(|blob| SnapshotResponse {
            blob,
            ..SnapshotResponse::default()
        });
        Ok(Response::new(pieces.boxed()))
    }

    async fn resolve(
        &self,
        request: Request<ResolveRequest>,
    ) -> Result<Response<ResolveResponse>, Status> {
        let operator = operator_of(&request)?;
        let ResolveRequest {
            keep,
            discard,
            round,
            issued,
        } = request.into_inner();
        if issued > HIGHEST_START.0 {
            let limit = format!("tidemark: a revision is at most {HIGHEST_START}");
            return Err(Status::invalid_argument(limit));
        }
        let choice = format!("history {keep:x} is kept, and {discard:x?} discarded");
        let resolved = self.node.resolve(Resolution {
            keep,
            discard,
            round,
            issued,
        });
        resolved.await.map_err(|error| self.change_refusal(error))?;
        tracing::warn!(operator, round, "resolved: {choice}");
        Ok(Response::new(ResolveResponse {}))
    }

    async fn overrule(
        &self,
        request: Request<OverruleRequest>,
    ) -> Result<Response<OverruleResponse>, Status> {
        let operator = operator_of(&request)?;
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
            operator,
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
