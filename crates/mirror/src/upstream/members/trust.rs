//! Decides whether a connection leads to the history that the mirror holds.
//!
//! A history is replaced only while its servers are down, so one connection sees one history. A
//! connection is trusted if a trusted one answered a probe after it was made, or else once it has
//! replayed the mirror's latest events. A single member can also split off while the others run.
//! Ours then has another identity. etcd may not, so it must also list the cluster's members.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use anyhow::{bail, ensure};
use tokio::time::timeout;
use tonic::transport::Channel;

use super::Members;
use super::continuity::{Verdict, compare_state};
use super::member::{Answer, Connection, Member, is_broken};
use super::probing::Reply;
use super::vote::{Lineage, Vote};
use crate::Era;
use crate::barrier::Probe;
use crate::timing::{PROBE_TIMEOUT, REPLAY_TIMEOUT};
use crate::upstream::Upstream;
use crate::upstream::retry::Patience;
use crate::upstream::watch::WatchOptions;

/// The connections that a trusted probe has outlasted.
#[derive(Clone, Copy, Default)]
pub struct Vouched {
    era: Era,
    /// The serial numbers above `after` and up to `through`.
    after: u64,
    through: u64,
}

impl Members {
    /// The serial number of the latest connection. Read it before a probe is sent.
    pub fn latest_connection(&self) -> u64 {
        self.connections.load(SeqCst)
    }

    /// Notes that a probe which was sent after connection `through` was made has found `era`.
    pub fn vouch(&self, era: Era, through: u64) {
        self.vouched.send_if_modified(|vouched| {
            let is_news = (era, through) != (vouched.era, vouched.through);
            // Before the first era there is no other history that a connection could lead to.
            if era != vouched.era && vouched.era != Era::NONE {
                vouched.after = self.latest_connection();
                self.all
                    .iter()
                    .for_each(|member| member.has_diverged.store(false, Relaxed));
            }
            (vouched.era, vouched.through) = (era, through);
            is_news
        });
    }

    /// Finds out whether an answer comes from the mirror's history, or is a vote for another.
    pub(super) async fn verify(
        &self,
        member: &Member,
        connection: Arc<Connection>,
        probe: Probe,
        mut answer: Answer,
    ) -> anyhow::Result<Reply> {
        if probe.era != Era::NONE && answer.identity == probe.identity {
            let verdict = self.compare(member, &connection, probe, answer).await?;
            answer.is_replaced = match verdict {
                Verdict::Same => false,
                // Our store never goes back under one identity, so this member is at fault.
                Verdict::Differs if answer.names_history => {
                    *connection.trusted_at.lock() = None;
                    let fault = "its history is not the one that this cache has followed";
                    if !member.has_diverged.swap(true, Relaxed) {
                        let (member, known, revision) =
                            (&connection.url, probe.known.0, answer.revision.0);
                        tracing::error!(
                            member,
                            known,
                            revision,
                            "{fault}, so it proves nothing; if the store was set back on purpose, restart the cache and its clients"
                        );
                    }
                    bail!(fault);
                }
                Verdict::Differs => true,
                Verdict::Unknown if answer.names_history => member.has_diverged.load(Relaxed),
                Verdict::Unknown if self.has_outlasted(probe).await? => false,
                Verdict::Unknown => {
                    let others = (self.all.iter())
                        .filter(|other| other.position != member.position && !other.is_stray());
                    let mut others = others.filter_map(|other| other.control.lock().clone());
                    ensure!(
                        !others.any(|other| self.is_trusted(&other, probe.era, Era::FIRST)),
                        "its history cannot be checked before another member has answered"
                    );
                    if !member.is_stray() {
                        tracing::warn!(
                            member = connection.url,
                            "it has compacted all that this cache could compare, so a restore cannot be ruled out"
                        );
                    }
                    true
                }
            };
        }
        // A survey runs beside the probes, and may have judged by a history that is gone.
        let era = self.vouched.borrow().era;
        ensure!(era == probe.era, "the history was replaced meanwhile");
        let is_same =
            probe.era != Era::NONE && answer.identity == probe.identity && !answer.is_replaced;
        *connection.trusted_at.lock() = is_same.then_some((probe.era, answer.member_era));
        member.has_diverged.fetch_and(!is_same, Relaxed);
        let vote = (!is_same).then(|| Vote {
            lineage: Lineage {
                identity: answer.identity,
                predecessors: connection.predecessors.lock().clone(),
            },
            revision: answer.revision,
            member_id: answer.member_id,
            roster: connection.roster.lock().clone(),
        });
        Ok(Reply {
            answer,
            connection,
            vote,
        })
    }

    /// Whether the connection that was believed last still proves the mirror's history. It may have
    /// been given up only for being slow. Fails while it neither answers nor breaks.
    async fn has_outlasted(&self, probe: Probe) -> anyhow::Result<bool> {
        let believed = self.believed.lock().clone();
        let Some(believed) = believed else {
            return Ok(false);
        };
        let Some((_, member_era)) = *believed.trusted_at.lock() else {
            return Ok(false);
        };
        match timeout(PROBE_TIMEOUT, believed.probe(&self.keys, probe.applied)).await? {
            Ok(answer) => {
                let header = answer.header.unwrap_or_default();
                Ok(header.cluster_id == probe.identity.0
                    && header.revision >= probe.known.0
                    && Era(answer.era).max(Era::FIRST) == member_era)
            }
            Err(failure) if is_broken(&failure) => Ok(false),
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// Whether `connection` leads to a cluster that lacks most members of the mirror's.
    fn has_split_off(&self, connection: &Connection) -> bool {
        let theirs = connection.roster.lock().clone();
        (theirs.zip(self.roster())).is_some_and(|(theirs, own)| !theirs.continues(&own))
    }

    async fn compare(
        &self,
        member: &Member,
        connection: &Connection,
        probe: Probe,
        answer: Answer,
    ) -> anyhow::Result<Verdict> {
        // A member that lags cannot answer a probe, so a lower revision is no lag.
        if answer.revision < probe.known {
            return Ok(Verdict::Differs);
        }
        let has_diverged = || {
            self.all
                .iter()
                .any(|member| member.has_diverged.load(Relaxed))
        };
        let is_checked = *connection.trusted_at.lock() == Some((probe.era, answer.member_era));
        if is_checked {
            return Ok(Verdict::Same);
        }
        if !answer.names_history && self.has_split_off(connection) {
            return Ok(Verdict::Differs);
        }
        let is_suspect = member.is_stray() || has_diverged();
        if self.is_trusted(connection, probe.era, answer.member_era) && !is_suspect {
            return Ok(Verdict::Same);
        }
        let witness = self.witness.lock().clone();
        if witness.era != probe.era {
            return Ok(Verdict::Unknown);
        }
        let options = WatchOptions {
            keys: self.keys.clone(),
            identity: probe.identity,
            with_previous: false,
            is_etcd: !answer.names_history && !answer.is_cache,
        };
        let replay = witness.compare(&connection.channel, options, answer.revision);
        // Our store is believed unless it is shown to differ.
        if answer.names_history {
            let verdict = timeout(REPLAY_TIMEOUT, replay).await;
            return verdict.unwrap_or(Ok(Verdict::Unknown));
        }
        let comparing = async {
            let verdict = replay.await?;
            let view = Some(self.history.view()).filter(|view| view.indexes.era == probe.era);
            match view
                .filter(|view| view.has_state)
                .map(|view| view.head.clone())
            {
                Some(state) if verdict == Verdict::Unknown => {
                    compare_state(&connection.channel, &self.keys, &state).await
                }
                _ => Ok(verdict),
            }
        };
        // A server that is slow, such as a cache that is starting, has not said that it differs.
        let mut patience = *connection.patience.lock();
        let verdict = patience.wait(comparing).await;
        *connection.patience.lock() = patience;
        verdict
    }

    /// A cache upstream can take on another history without closing its connections, and counts those.
    fn is_trusted(&self, connection: &Connection, era: Era, member_era: Era) -> bool {
        let vouched = *self.vouched.borrow();
        let is_vouched = vouched.era == era
            && (vouched.after + 1..=vouched.through).contains(&connection.serial);
        *connection.trusted_at.lock() == Some((era, member_era))
            || (is_vouched && member_era == Era::FIRST)
    }
}

impl Upstream {
    /// Whether `member` is etcd itself, and no server of Tidemark's.
    pub(in crate::upstream) fn is_etcd(&self, member: &Member) -> bool {
        !self.proof.names_history() && !member.is_cache.load(Relaxed)
    }

    /// A new connection to `member` that leads to the history of `era`. If the history has been
    /// replaced it never completes, and the caller's refill is ended instead.
    pub async fn connect(
        &self,
        member: &Member,
        era: Era,
        patience: &mut Patience,
    ) -> anyhow::Result<Channel> {
        let connection = patience.wait(member.connect()).await?;
        if self.is_etcd(member) {
            patience.wait(member.read_roster(&connection)).await?;
            let has_split_off = self.members.has_split_off(&connection);
            ensure!(!has_split_off, "it has left this cache's cluster");
        }
        let mut vouched = self.members.vouched.subscribe();
        self.proof.request_probe();
        _ = vouched
            .wait_for(|vouched| vouched.era == era && vouched.through >= connection.serial)
            .await;
        ensure!(!member.is_stray(), "its history is not this cache's");
        Ok(connection.channel)
    }
}
