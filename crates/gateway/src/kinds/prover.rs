//! Shows one kind to be equal to kube-apiserver's, and keeps checking that it still is.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, sleep, timeout};

use super::compare::{Comparison, Extent, Failure};
use super::reason::Reason;
use super::{Candidate, Shared};
use crate::apiservers::Server;
use crate::memory::current_state;

/// kube-apiserver applies a changed definition a moment after storing it. A comparison before
/// that would be with the old one.
const DEFINITION_SETTLING: Duration = Duration::from_secs(2);
/// How long reads are held for a comparison that follows a change, before they are passed on.
const HOLD_AFTER_CHANGE: Duration = Duration::from_secs(4);
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LAST_RETRY: Duration = Duration::from_secs(2);
/// A kind that differs becomes equal when its objects are written again, so it is tried again.
const FIRST_RETRIAL: Duration = Duration::from_secs(5);
const LAST_RETRIAL: Duration = Duration::from_secs(600);
/// One newly written object of the kind is compared this often.
const SPOT_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A feature gate can change defaults with no new release, which only a full comparison finds.
const FULL_CHECK_INTERVAL: Duration = Duration::from_secs(3600);

pub struct Prover {
    pub shared: Arc<Shared>,
    pub candidate: Candidate,
    /// The releases of kube-apiserver that are up.
    pub releases: String,
}

impl Prover {
    /// `follows_change` is false when the kind is new to this process. Its reads are then held for
    /// as long as it takes, since they may be a whole fleet's.
    pub async fn run(self, follows_change: bool) {
        let (kind, routes) = (&self.candidate.kind, &self.shared.routes);
        let mut proving = pin!(self.first_proof());
        let mut outcome = match timeout(HOLD_AFTER_CHANGE, &mut proving).await {
            Ok(outcome) => outcome,
            Err(_) => {
                if follows_change {
                    routes.set(kind, Reason::ComparingAgain);
                }
                proving.await
            }
        };
        let mut pause = FIRST_RETRIAL;
        loop {
            let finding = match outcome {
                Ok(()) => {
                    routes.set(kind, Reason::Equal(self.releases.clone()));
                    self.shared
                        .ledger
                        .record(&kind.resource(), Some(&self.conditions()))
                        .await;
                    self.patrol().await
                }
                Err(finding) => finding,
            };
            routes.set(kind, finding);
            self.shared.ledger.record(&kind.resource(), None).await;
            sleep(pause).await;
            pause = LAST_RETRIAL.min(pause * 2);
            outcome = self.prove(Extent::Whole).await;
        }
    }

    /// Everything whose change calls for a new comparison.
    fn conditions(&self) -> String {
        let (releases, version) = (&self.releases, &self.candidate.kind.version);
        match &self.candidate.definition {
            Some(stamp) => format!("{releases} {version} {} {}", stamp.uid, stamp.generation),
            None => format!("{releases} {version}"),
        }
    }

    async fn first_proof(&self) -> Result<(), Reason> {
        let Candidate { kind, definition } = &self.candidate;
        if self
            .shared
            .ledger
            .has(&kind.resource(), &self.conditions())
            .await
        {
            return self.prove(Extent::Sample).await;
        }
        if definition
            .as_ref()
            .is_some_and(|stamp| stamp.generation > 1)
        {
            sleep(DEFINITION_SETTLING).await;
        }
        self.prove(Extent::Whole).await
    }

    /// Compares with each release until that is decided.
    async fn prove(&self, extent: Extent) -> Result<(), Reason> {
        let mut pause = FIRST_RETRY;
        loop {
            let comparing = async {
                let servers = self.shared.servers.by_version();
                for release in self.releases.split(' ') {
                    let server = servers
                        .get(release)
                        .context("kube-apiserver is not ready")?;
                    let _turn = self.shared.turn(extent).await;
                    self.against(server).lists(extent).await?;
                }
                Ok(())
            };
            match comparing.await {
                Ok(()) => return Ok(()),
                Err(Failure::Found(reason)) => return Err(reason),
                Err(Failure::Undecided(why)) if pause >= LAST_RETRY / 2 && pause < LAST_RETRY => {
                    let (resource, why) = (self.candidate.kind.resource(), format!("{why:#}"));
                    tracing::warn!(
                        resource,
                        why,
                        "cannot compare a kind with kube-apiserver's yet"
                    );
                }
                Err(Failure::Undecided(why)) => tracing::debug!(%why, "cannot compare a kind yet"),
            }
            sleep(pause).await;
            pause = LAST_RETRY.min(pause * 2);
        }
    }

    /// Returns once the kind is found to differ.
    async fn patrol(&self) -> Reason {
        let mut since = current_state(&*self.shared.memory).await.position();
        // At random, so that neither the kinds nor the caches act in step.
        let jittered = |interval: Duration| interval.mul_f64(rand::random_range(0.5..1.5));
        let mut full_check = Instant::now() + jittered(FULL_CHECK_INTERVAL);
        loop {
            sleep(jittered(SPOT_CHECK_INTERVAL)).await;
            if Instant::now() >= full_check {
                if let Err(reason) = self.prove(Extent::Whole).await {
                    return reason;
                }
                full_check = Instant::now() + jittered(FULL_CHECK_INTERVAL);
            }
            let Some(state) = self.shared.memory.state() else {
                continue;
            };
            let mut written = state
                .changed_keys(&self.candidate.kind.prefix, since)
                .unwrap_or_default();
            since = state.position();
            written.retain(|key| state.revision_of(key).is_some());
            drop(state);
            let Some(key) = written.get(rand::random_range(0..written.len().max(1))) else {
                continue;
            };
            let server = self
                .shared
                .servers
                .in_turn()
                .next()
                .expect("there is a server");
            if let Err(Failure::Found(reason)) = self.against(server).object(key).await {
                return reason;
            }
        }
    }

    fn against<'a>(&'a self, server: &'a Server) -> Comparison<'a> {
        Comparison {
            kind: &self.candidate.kind,
            is_custom: self.candidate.definition.is_some(),
            memory: &*self.shared.memory,
            server,
        }
    }
}
