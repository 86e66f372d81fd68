//! Lets clients' calls go to another server than the probes do, as they must behind a balancer.
//!
//! The rule is that of [`super::trust`]: a run that was seen before a trusted one answered a probe has
//! the same history, unless its identity, revision or members say otherwise.

use anyhow::{Context, ensure};
use tidemark_history::Revision;
use tonic::transport::Channel;

use super::Members;
use super::connection::{Connection, Run};
use crate::timing::REPLAY_TIMEOUT;
use crate::upstream::retry::Patience;

/// Spares a server the search for the latest change.
const UP_TO_DATE: Revision = Revision(i64::MAX);

impl Members {
    /// See [`crate::Mirror::vouch_for`].
    pub async fn vouch_for(&self, channel: Channel) -> anyhow::Result<u64> {
        let member = self.preferred();
        let control = member.trusted_control().context("no server is trusted")?;
        let (era, trusted) = (*control.trusted_at.lock()).context("no server is trusted")?;
        let (url, patience) = (member.address(), Patience::new(REPLAY_TIMEOUT));
        let other = Connection::open(channel, url, patience, &self.keys, &self.connections).await?;
        let run = Run::of(&other.greeted);
        let ours = control.probe(UP_TO_DATE).await?;
        ensure!(Run::of(&ours) == trusted, "the trusted run has ended");
        if !ours.names_history {
            other.read_roster().await?;
            let roster = other.roster.lock().clone();
            ensure!(!self.has_split_off(roster.as_deref()), "it has split off");
        }
        let theirs = other.probe(UP_TO_DATE).await?;
        ensure!(run.id != 0 && Run::of(&theirs) == run, "its run is unknown");
        let [ours, theirs] = [ours, theirs].map(|it| it.header.unwrap_or_default());
        ensure!(
            theirs.cluster_id == ours.cluster_id && theirs.revision >= ours.revision,
            "it serves another history"
        );
        member.note_proof(run.id, era);
        Ok(run.id)
    }
}
