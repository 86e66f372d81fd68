//! Notices a rollback of most of etcd that a member has kept running through.
//!
//! A run of a server has one history, but a member that lagged may never have had the mirror's latest
//! events. If the others lose those, it goes on with whatever they bring. Three rules cover that.
//!
//! 1. The feed opens only at a member that has all that the mirror holds. So a loss ends the feed.
//! 2. After an election, after the feed has left a member, and after a silence, the mirror's latest events
//!    have to be shown before an answer counts. A term alone would not do, since older disks can reach it again.
//! 3. If there are no events to compare, a run that is known to have had them must answer. Otherwise
//!    the whole state is compared.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use tidemark_history::Revision;
use tokio::time::Instant;
use tonic::transport::Channel;

use super::Members;
use super::connection::{Connection, Run, read_revision};
use super::continuity::{Verdict, compare_events, compare_quiet_end};
use super::member::{Answer, Member};
use super::trust::{Trusted, ask_runs};
use crate::Era;
use crate::barrier::Probe;
use crate::timing::VOUCH_TIMEOUT;
use crate::upstream::watch::WatchOptions;
use crate::upstream::{Patience, Upstream};

/// Members take longer to stop, start from other disks and elect a leader. A cache that was paused
/// meanwhile may get an answer before it sees that its feed has ended.
const LONGEST_SILENCE: Duration = Duration::from_millis(750);
/// How long a member then gets to show that it still runs, or that it does not.
const SURVIVOR_PATIENCE: Duration = Duration::from_millis(200);

/// When an answer was known to come from the mirror's history.
#[derive(Clone, Copy)]
pub struct Checked {
    era: Era,
    term: u64,
    feeds_left: u64,
    asked: Instant,
    /// The member has had that history up to here, and keeps it for as long as it runs.
    revision: Revision,
}

impl Checked {
    pub fn of(era: Era, answer: Answer) -> Self {
        Self {
            era,
            term: answer.term,
            feeds_left: answer.feeds_left,
            asked: answer.asked,
            revision: answer.revision,
        }
    }
}

/// The members of etcd as a copy begins. Its pages can hold writes that the feed has not had yet, which no
/// replay covers.
#[derive(Clone)]
pub struct RollCall {
    interruptions: u64,
    term: Option<u64>,
    connections: Vec<Arc<Connection>>,
}

impl RollCall {
    /// Whether etcd may have lost writes between then and the latest probe. That takes an interruption, and
    /// in it an election or the restart of a member. A busy etcd has only the first.
    pub async fn may_have_lost_writes(&self, upstream: &Upstream) -> bool {
        let (members, probe) = (&upstream.members, upstream.proof.trial_probe());
        if members.interruptions.load(SeqCst) == self.interruptions {
            return false;
        }
        let asking = (self.connections.iter()).map(|it| {
            ask_runs(
                [(it.clone(), Run::of(&it.greeted))],
                probe,
                SURVIVOR_PATIENCE,
            )
        });
        members.term() != self.term || join_all(asking).await.contains(&Trusted::AreGone)
    }
}

impl Members {
    /// The Raft term in the answer that was believed last.
    fn term(&self) -> Option<u64> {
        let believed = self.believed.lock().clone()?;
        believed.connection.checked.lock().map(|it| it.term)
    }

    pub fn roll_call(&self) -> RollCall {
        let connections = self.all.iter().filter_map(|it| it.control.lock().clone());
        RollCall {
            interruptions: self.interruptions.load(SeqCst),
            term: self.term(),
            connections: connections
                .filter(|it| !it.is_known_to_be_broken())
                .collect(),
        }
    }

    /// Whether a member of a cluster that has kept running still has the mirror's latest events. It is
    /// unknown only if nothing short of the whole state can tell.
    pub(super) async fn check_recent_events(
        &self,
        connection: &Connection,
        probe: Probe,
        answer: Answer,
    ) -> anyhow::Result<Verdict> {
        // A cache upstream checks its own.
        if answer.is_cache {
            return Ok(Verdict::Same);
        }
        let checked = |it: &Connection| (*it.checked.lock()).filter(|it| it.era == probe.era);
        let own = checked(connection);
        let latest = (self.believed.lock().as_ref()).and_then(|it| checked(&it.connection));
        let follows_silence = latest.is_none_or(|it| it.asked.elapsed() > LONGEST_SILENCE);
        let follows_election = own.or(latest).is_none_or(|it| it.term != answer.term);
        let is_covered = !follows_silence
            && latest
                .is_some_and(|it| it.term == answer.term && it.feeds_left >= answer.feeds_left);
        (self.interruptions).fetch_add((follows_silence || follows_election).into(), SeqCst);
        let is_this = |it: &Arc<Connection>| it.serial == connection.serial;
        let feed_member = self.recent.lock().feed_member.clone();
        let with_run = |it: Arc<Connection>| (it.clone(), Run::of(&it.greeted));

        if follows_election {
            self.recent.lock().shut_out_feed(|term| term != answer.term);
        } else if (own.is_some() && is_covered) || feed_member.as_ref().is_some_and(is_this) {
            return Ok(Verdict::Same);
        } else if follows_silence {
            let runs = feed_member.clone().map(with_run);
            match ask_runs(runs, probe, SURVIVOR_PATIENCE).await {
                Trusted::Vouch => return Ok(Verdict::Same),
                Trusted::AreGone => self.recent.lock().shut_out_feed(|_| feed_member.is_some()),
                // What it has sent has been read by now.
                Trusted::AreSilent => {}
            }
        }

        let recent = self.recent.lock().clone();
        let shared = match own {
            Some(own) => own.revision,
            None if self.is_vouched(connection, probe.era, answer.run) => connection.first_revision,
            None => Revision(0),
        };
        if recent.era != probe.era
            || (!follows_election && own.is_some() && shared >= recent.through)
        {
            return Ok(Verdict::Same);
        }
        let options = WatchOptions {
            keys: self.keys.clone(),
            followed: self.followed(),
            with_previous: false,
            is_etcd: true,
        };
        let (channel, reached) = (&connection.channel, answer.revision);
        let replay = compare_events(channel, options.clone(), &recent, reached);
        let verdict = match connection.step(replay).await? {
            Verdict::Unknown if is_covered => Verdict::Same,
            Verdict::Unknown => {
                let replay = compare_quiet_end(channel, options, &recent, shared, reached);
                connection.step(replay).await?
            }
            verdict => verdict,
        };
        if verdict != Verdict::Unknown {
            return Ok(verdict);
        }

        let has_had_all =
            |it: &Connection| checked(it).is_some_and(|it| it.revision >= recent.through);
        let witnesses = (self.trusted(probe.era).filter(|it| has_had_all(&it.0)))
            .chain(recent.feed_member.clone().map(with_run))
            .filter(|it| !is_this(&it.0));
        Ok(match ask_runs(witnesses, probe, VOUCH_TIMEOUT).await {
            Trusted::Vouch => Verdict::Same,
            Trusted::AreSilent | Trusted::AreGone => Verdict::Unknown,
        })
    }
}

impl Upstream {
    /// Like [`Upstream::connect`], and with the count of fences that the feed's stream is good for.
    pub async fn connect_feed(
        &self,
        member: &Member,
        era: Era,
        patience: &mut Patience,
    ) -> anyhow::Result<(Channel, u64)> {
        let recent = &self.members.recent;
        loop {
            let fences = recent.lock().fences;
            let mut control = member.control.lock().clone();
            let (channel, mut serial) = self.dial(member, patience).await?;
            if self.is_etcd(member) {
                // A member that lags cannot answer this, and the next probe shows which history it was in.
                let answer = patience.wait(read_revision(&channel, self.keys())).await?;
                let header = answer.context("a response has no header")?;
                // A balancer may lead the two connections to different members.
                control = control.filter(|it| it.watches(header));
                recent.lock().feed_term = Some(header.raft_term);
                serial = self.members.next_serial();
            }
            self.await_vouching(member, era, serial).await?;
            let mut recent = recent.lock();
            if recent.fences == fences {
                recent.feed_member = control;
                return Ok((channel, fences));
            }
        }
    }
}
