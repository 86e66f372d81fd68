//! One member's two ways to the cluster, a proposal and a read barrier, with etcd's errors.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_consensus::{self as consensus, ChangeError, Node, Patience, Phase};
use tidemark_etcd::Error;
use tidemark_history::Origin;
use tidemark_mvcc::{Command, Published};
use tidemark_net::{not_serving, not_taken};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::Status;

use crate::FirstRevision;
use crate::replica::Reply;
use crate::values::ValueGate;

/// Under the one second that a Kubernetes probe waits by default, so that it sees the reason.
const READINESS_TIMEOUT: Duration = Duration::from_millis(900);
const QUORUM_RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A member reports that it has no leader after this many election timeouts, as etcd does. That
/// leaves room for one split vote.
const ELECTIONS_BEFORE_LEADERLESS: u32 = 3;

pub(crate) struct Member {
    pub node: Node<Reply>,
    pub published: Published,
    pub status: watch::Receiver<consensus::Status>,
    /// Whether a read barrier passed lately. A cut-off leader still takes itself for one, so
    /// Raft's own opinion is no evidence.
    pub has_quorum: watch::Sender<bool>,
    /// The history whose events the index by owner follows.
    pub indexed: watch::Sender<Option<Origin<()>>>,
    pub gate: ValueGate,
    /// Set once it has served, and a lone store has skipped ahead.
    pub has_started: AtomicBool,
    /// Set while a lone store that has restarted read-only has yet to skip ahead.
    pub postponed_skip: Mutex<Option<FirstRevision>>,
}

impl Member {
    pub fn new(node: Node<Reply>, published: Published) -> Self {
        Self {
            status: node.status(),
            node,
            published,
            has_quorum: watch::Sender::new(false),
            indexed: watch::Sender::new(None),
            gate: ValueGate::default(),
            has_started: AtomicBool::new(false),
            postponed_skip: Mutex::default(),
        }
    }

    /// The outer error says that the cluster did not answer. The inner one says that the command
    /// was committed, and failed.
    pub async fn propose(&self, command: Command) -> Result<Reply, Status> {
        self.propose_with(Patience::Usual, command).await
    }

    pub async fn propose_with(
        &self,
        patience: Patience,
        command: Command,
    ) -> Result<Reply, Status> {
        self.check_started()?;
        let encoded = command.encode();
        drop(command);
        let history = self.published.history().view().identity;
        let reply = self
            .node
            .propose_with(patience, encoded)
            .await
            .map_err(|error| self.refusal(error))?;
        if let Ok(outcome) = &reply {
            // A read that follows an acknowledgement must see the write.
            let (view, written) = (self.published.history().view(), outcome.revision());
            assert!(
                written <= view.revision() || view.identity != history,
                "revision {written} would be acknowledged while readers see {}",
                view.revision()
            );
        }
        Ok(reply)
    }

    pub async fn barrier(&self) -> Result<(), Status> {
        self.node
            .read_barrier()
            .await
            .map_err(|error| self.refusal(error))?;
        self.set_quorum(true);
        self.check_revisions_are_new()
    }

    /// Fails while this member's state may be older than one that it has served before.
    pub fn serving(&self) -> Result<(), Status> {
        if self.status.borrow().phase == Phase::Serving {
            self.check_revisions_are_new()
        } else {
            Err(self.refusal(consensus::Error::Recovering))
        }
    }

    fn check_revisions_are_new(&self) -> Result<(), Status> {
        self.check_started()?;
        match self.revision_to_skip() {
            Some(_) => Err(not_serving("skipping the revisions of a discarded history")),
            None => Ok(()),
        }
    }

    /// The current term, if this member takes itself for its leader.
    pub fn leading_term(&self) -> Option<u64> {
        let status = self.status.borrow();
        (status.is_leader() && status.phase == Phase::Serving).then_some(status.term)
    }

    /// A member is ready if it can prove that its state is current, so each check makes it do that.
    pub async fn readiness(self: Arc<Self>) -> Result<(), String> {
        self.serving()
            .map_err(|status| status.message().to_owned())?;
        let deadline = Instant::now() + READINESS_TIMEOUT;
        match timeout_at(deadline, self.barrier()).await {
            Ok(outcome) => outcome.map_err(|status| status.message().to_owned())?,
            Err(_) => {
                return Err("no majority confirms a leader, or this member lags behind it".into());
            }
        }
        // An index that began after a compaction could not say that an owner was idle before it.
        let mut indexed = self.indexed.subscribe();
        let is_current = |it: &Option<_>| *it == Some(self.published.history().view().origin());
        match timeout_at(deadline, indexed.wait_for(is_current)).await {
            Ok(_) => Ok(()),
            Err(_) => Err("it has yet to begin its index by owner".into()),
        }
    }

    pub async fn watch_quorum(&self, election_timeout: Duration) -> Infallible {
        loop {
            let proof = async {
                while self.barrier().await.is_err() {
                    sleep(QUORUM_RETRY_PAUSE).await;
                }
            };
            match timeout(election_timeout * ELECTIONS_BEFORE_LEADERLESS, proof).await {
                Ok(()) => sleep(election_timeout / 2).await,
                Err(_) => {
                    self.set_quorum(false);
                    // Its streams must end, and look only when they are woken.
                    let is_stalled = self.status.borrow().phase == Phase::Stalled;
                    self.has_quorum.send_if_modified(|_| is_stalled);
                }
            }
        }
    }

    fn set_quorum(&self, has_quorum: bool) {
        if *self.has_quorum.borrow() != has_quorum {
            self.has_quorum.send_replace(has_quorum);
            tracing::info!(has_quorum, "contact with a majority changed");
        }
    }

    pub fn refusal(&self, error: consensus::Error) -> Status {
        match error {
            consensus::Error::NoLeader => not_taken(Error::NoLeader),
            consensus::Error::Overloaded => Error::TooManyRequests.into(),
            consensus::Error::TooLarge => Error::RequestTooLarge.into(),
            consensus::Error::Stopped => Error::Stopped.into(),
            consensus::Error::Unknown => Error::Timeout.into(),
            consensus::Error::Recovering => not_serving(&self.status.borrow().phase),
        }
    }

    pub fn change_refusal(&self, error: ChangeError) -> Status {
        match error {
            ChangeError::NotFound(_) => Error::MemberNotFound.into(),
            ChangeError::Exists => Error::PeerUrlExists.into(),
            ChangeError::NotLearner => Error::MemberNotLearner.into(),
            ChangeError::LearnerBehind => Error::LearnerNotReady.into(),
            ChangeError::Refused(reason) => {
                Status::failed_precondition(format!("tidemark: {reason}"))
            }
            ChangeError::Request(error) => self.refusal(error),
        }
    }
}
