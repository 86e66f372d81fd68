//! Decides whether a connection leads to the history that the mirror holds.
//!
//! A history is replaced only while its servers are down, so one connection sees one history. A
//! connection is trusted if a trusted one answered a probe after it was made, or else once it has
//! replayed the mirror's latest events.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use anyhow::{bail, ensure};
use tokio::time::timeout;
use tonic::transport::Channel;

use super::Members;
use super::continuity::{Verdict, compare_state};
use super::member::{Answer, Connection, Member};
use crate::Era;
use crate::barrier::Probe;
use crate::timing::REPLAY_TIMEOUT;
use crate::upstream::Upstream;
use crate::upstream::retry::Patience;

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

    /// Passes on an answer that can be believed, marked if it comes from a replaced history.
    pub(super) async fn verify(
        &self,
        member: &Member,
        connection: &Connection,
        probe: Probe,
        mut answer: Answer,
    ) -> anyhow::Result<Answer> {
        if probe.era != Era::NONE && answer.identity == probe.identity {
            let verdict = self.compare(connection, probe, answer).await?;
            answer.is_replaced = match verdict {
                Verdict::Same => false,
                // Our store never goes back under one identity, so this member is at fault.
                Verdict::Differs if answer.names_history => {
                    *connection.trusted_at.lock() = None;
                    let fault = "its history is not the one that this cache has followed";
                    if !member.has_diverged.swap(true, Relaxed) {
                        let (member, known, revision) =
                            (&member.url, probe.known.0, answer.revision.0);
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
                Verdict::Unknown => {
                    let others = self
                        .all
                        .iter()
                        .filter(|other| other.position != member.position);
                    let mut others = others.filter_map(|other| other.control.lock().clone());
                    ensure!(
                        !others.any(|other| self.is_trusted(&other, probe.era, Era::FIRST)),
                        "its history cannot be checked before another member has answered"
                    );
                    tracing::warn!(
                        member = member.url,
                        "it has compacted all that this cache could compare, so a restore cannot be ruled out"
                    );
                    true
                }
            };
        }
        // The barrier begins a new era for an answer from any other history.
        let is_same =
            probe.era != Era::NONE && answer.identity == probe.identity && !answer.is_replaced;
        let era = if is_same { probe.era } else { probe.era.next() };
        *connection.trusted_at.lock() = Some((era, answer.member_era));
        member.has_diverged.fetch_and(!is_same, Relaxed);
        Ok(answer)
    }

    async fn compare(
        &self,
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
        if is_checked
            || (self.is_trusted(connection, probe.era, answer.member_era) && !has_diverged())
        {
            return Ok(Verdict::Same);
        }
        let witness = self.witness.lock().clone();
        if witness.era != probe.era {
            return Ok(Verdict::Unknown);
        }
        let replay = witness.compare(&connection.channel, &self.keys, probe.identity);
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
    /// A new connection to `member` that leads to the history of `era`. If the history has been
    /// replaced it never completes, and the caller's refill is ended instead.
    pub(in crate::upstream) async fn connect(
        &self,
        member: &Member,
        era: Era,
        patience: &mut Patience,
    ) -> anyhow::Result<Channel> {
        let connection = patience.wait(member.connect()).await?;
        let mut vouched = self.members.vouched.subscribe();
        self.proof.request_probe();
        _ = vouched
            .wait_for(|vouched| vouched.era == era && vouched.through >= connection.serial)
            .await;
        ensure!(
            !member.has_diverged.load(Relaxed),
            "its history is not this cache's"
        );
        Ok(connection.channel)
    }
}
