//! Shows one kind to be equal to kube-apiserver's, and keeps checking that it still is.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, sleep, sleep_until};

use super::compare::{Comparison, Conduct, Extent, Failure};
use super::ledger::Since;
use super::reason::Reason;
use super::{Candidate, Shared};
use crate::apiservers::Server;
use crate::memory::current_state;

/// kube-apiserver applies a changed definition a moment after storing it. A comparison before
/// that would be with the old one.
const DEFINITION_SETTLING: Duration = Duration::from_secs(2);
/// How long reads are held for a comparison that follows a change, before they are passed on.
const HOLD_AFTER_CHANGE: Duration = Duration::from_secs(4);
/// The same for the first comparison, counted from the fill. One that never ends must not shut clients out.
const HOLD_AT_START: Duration = Duration::from_secs(60);
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LAST_RETRY: Duration = Duration::from_secs(2);
/// A kind that differs becomes equal when its objects are written again, so it is tried again.
const FIRST_RETRIAL: Duration = Duration::from_secs(5);
const LAST_RETRIAL: Duration = Duration::from_secs(600);
/// One newly written object of the kind is compared this often.
const SPOT_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A feature gate can change defaults with no new release, and a restore can bring back old objects.
/// So every object is compared again, while the kind is served, this long after either may have happened.
const FULL_CHECK_AFTER_RESTART: Duration = Duration::from_secs(10);
/// The same for whatever happened while the cache was down. The fleet has settled by then.
const FULL_CHECK_AFTER_OWN_START: Duration = Duration::from_secs(60);
/// For restarts that a balancer in front of kube-apiserver hides from us.
const FULL_CHECK_INTERVAL: Duration = Duration::from_secs(3600);

pub struct Prover {
    pub shared: Arc<Shared>,
    pub candidate: Candidate,
    /// The releases of kube-apiserver that are up.
    pub releases: String,
}

impl Prover {
    /// `is_first` says that this process has never given the kind a way. Its reads are then held
    /// much longer, since they may be a whole fleet's.
    pub async fn run(self, is_first: bool) {
        let Shared {
            routes,
            ledger,
            memory,
            ..
        } = &*self.shared;
        let Candidate { kind, definition } = &self.candidate;
        let resource = kind.resource();
        let extent = match ledger.has(&resource, &self.conditions()).await {
            true => Extent::Sample,
            false => Extent::Whole,
        };
        let is_redefined = extent == Extent::Whole
            && definition
                .as_ref()
                .is_some_and(|stamp| stamp.generation > 1);
        if is_redefined {
            ledger.record_since(&resource, Since::Undecided).await;
        }
        let proving = async {
            if is_redefined {
                sleep(DEFINITION_SETTLING).await;
            }
            self.prove(extent).await
        };
        let holding = async {
            current_state(&**memory).await;
            sleep(if is_first {
                HOLD_AT_START
            } else {
                HOLD_AFTER_CHANGE
            })
            .await;
            routes.set(kind, Reason::StillComparing);
            std::future::pending().await
        };
        let mut outcome = tokio::select! {
            outcome = proving => outcome,
            never = holding => never,
        };
        let mut next_full_check = match extent {
            Extent::Sample => FULL_CHECK_AFTER_OWN_START,
            Extent::Whole => FULL_CHECK_INTERVAL,
        };
        let mut pause = FIRST_RETRIAL;
        loop {
            let finding = match outcome {
                Ok(()) => {
                    routes.pass_on_reads_before(&resource, self.equal_since().await);
                    routes.set(kind, Reason::Equal(self.releases.clone()));
                    ledger.record(&resource, Some(&self.conditions())).await;
                    self.patrol(next_full_check).await
                }
                Err(finding) => finding,
            };
            routes.set(kind, finding);
            ledger.record_since(&resource, Since::Undecided).await;
            ledger.record(&resource, None).await;
            sleep(pause).await;
            pause = LAST_RETRIAL.min(pause * 2);
            next_full_check = FULL_CHECK_INTERVAL;
            outcome = self.prove(Extent::Whole).await;
        }
    }

    /// The revision from which the kind is equal, given that it has just been shown to be.
    async fn equal_since(&self) -> i64 {
        let Shared { ledger, memory, .. } = &*self.shared;
        let kind = &self.candidate.kind;
        let resource = kind.resource();
        let recorded = ledger.since(&resource).await;
        if recorded == Since::Revision(0) {
            return 0;
        }
        let state = current_state(&**memory).await;
        let revision = match recorded {
            // One that lies in the future was recorded before a restore.
            Since::Revision(revision) if revision <= state.position().revision => revision,
            _ => state.last_change(&kind.prefix),
        };
        drop(state);
        ledger
            .record_since(&resource, Since::Revision(revision))
            .await;
        revision
    }

    /// Everything whose change calls for a new comparison.
    fn conditions(&self) -> String {
        let (releases, version) = (&self.releases, &self.candidate.kind.version);
        match &self.candidate.definition {
            Some(stamp) => format!("{releases} {version} {} {}", stamp.uid, stamp.generation),
            None => format!("{releases} {version}"),
        }
    }

    /// Compares with each release until that is decided.
    async fn prove(&self, extent: Extent) -> Result<(), Reason> {
        let mut pause = FIRST_RETRY;
        loop {
            let comparing = async {
                let servers = self.shared.servers.by_version();
                let mut conduct = Conduct::default();
                for release in self.releases.split(' ') {
                    let server = servers
                        .get(release)
                        .context("kube-apiserver is not ready")?;
                    let _turn = self.shared.turn(extent).await;
                    conduct.merge(self.against(server).run(extent).await?);
                }
                let resource = self.candidate.kind.resource();
                self.shared.routes.note_conduct(&resource, conduct);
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
    async fn patrol(&self, first_full_check: Duration) -> Reason {
        let Shared {
            servers, memory, ..
        } = &*self.shared;
        // At random, so that neither the kinds nor the caches act in step.
        let after =
            |interval: Duration| Instant::now() + interval.mul_f64(rand::random_range(0.5..1.5));
        let mut since = current_state(&**memory).await.position();
        let (mut full_check, mut restarts) = (after(first_full_check), servers.restarts());
        loop {
            sleep_until(after(SPOT_CHECK_INTERVAL)).await;
            let state = current_state(&**memory).await;
            let earlier = std::mem::replace(&mut since, state.position());
            let mut written = state
                .changed_keys(&self.candidate.kind.prefix, earlier)
                .unwrap_or_default();
            written.retain(|key| state.revision_of(key).is_some());
            drop(state);

            let is_restored = since.history != earlier.history || since.revision < earlier.revision;
            let is_restarted = std::mem::replace(&mut restarts, servers.restarts()) != restarts;
            if is_restored || is_restarted {
                full_check = full_check.min(after(FULL_CHECK_AFTER_RESTART));
            }
            if Instant::now() >= full_check {
                if let Err(reason) = self.prove(Extent::Whole).await {
                    return reason;
                }
                full_check = after(FULL_CHECK_INTERVAL);
            } else if let Some(key) = written.get(rand::random_range(0..written.len().max(1)))
                && let Some(server) = servers.in_turn().next()
                && let Err(Failure::Found(reason)) = self.against(server).object(key).await
            {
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
