//! Asks the members for the store's revision, and picks the answer to believe.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use futures::stream::select_all;
use futures::{Stream, StreamExt};
use tidemark_history::HistoryId;
use tokio::time::{Instant, sleep, timeout_at};

use super::Members;
use super::member::{Answer, Connection, Member};
use super::vote::{Lineage, Vote, Voter, winner};
use crate::Era;
use crate::barrier::Probe;
use crate::timing::{HEDGE_DELAY, PROBE_TIMEOUT, REPLAY_TIMEOUT};
use crate::upstream::unsuitable::Unsuitable;

/// A member's answer to a probe, and where it came from.
#[derive(Clone)]
pub(super) struct Reply {
    pub answer: Answer,
    pub connection: Arc<Connection>,
    /// Which history it comes from, unless that is the mirror's.
    pub vote: Option<Vote>,
}

impl Members {
    /// Asks until a member gives the current revision of the mirror's history, or the members have
    /// voted for another. An unsuitable member is an error for the first probe, and later only
    /// skipped, unless all are unsuitable.
    pub async fn probe(&self, probe: Probe) -> Result<Answer, Unsuitable> {
        let is_first = probe.era == Era::NONE;
        let order = Vec::from_iter(self.rotation().take(self.count()));
        let mut replies = select_all((0..).zip(&order).map(|(turn, member)| {
            // The first history needs a vote, so nobody's answer can be spared.
            Box::pin(self.keep_asking(member, probe, if is_first { 0 } else { turn }))
        }));
        let mut dissent: Vec<Option<Reply>> = vec![None; self.count()];
        let mut unsuitable = vec![false; self.count()];
        let began = Instant::now();
        // Without this, all mirrors would start on the quickest member and not on their own.
        let mut awaits_home = is_first;
        let is_outvoted = std::mem::take(&mut *self.outvoted.lock()) == probe.era;
        let mut has_warned = false;
        loop {
            let patience = if awaits_home {
                HEDGE_DELAY
            } else {
                PROBE_TIMEOUT
            };
            let next = timeout_at(Instant::now() + patience, replies.next()).await;
            awaits_home &= began.elapsed() < HEDGE_DELAY;
            if let Ok(Some((member, reply))) = next {
                awaits_home &= member.position != order[0].position;
                unsuitable[member.position] = reply.as_ref().is_err_and(|it| it.is::<Unsuitable>());
                dissent[member.position] = match reply {
                    Ok(reply) if reply.vote.is_some() => Some(reply),
                    // The survey's result gets the time to be confirmed.
                    Ok(_) if is_outvoted && began.elapsed() < REPLAY_TIMEOUT => None,
                    Ok(reply) => return Ok(self.believe(member, &reply)),
                    Err(error) => match error.downcast() {
                        Ok(why) if is_first || !unsuitable.contains(&false) => return Err(why),
                        _ => None,
                    },
                };
            }
            match self.winner_of(probe, &dissent) {
                Some(winner) if !awaits_home => return Ok(self.adopt(probe, &dissent, winner)),
                None if !has_warned
                    && began.elapsed() > PROBE_TIMEOUT
                    && dissent.iter().any(Option::is_some) =>
                {
                    has_warned = true;
                    tracing::error!(
                        "too few members of --upstream serve the same history, so none is believed; start the others, or correct --upstream"
                    );
                }
                _ => {}
            }
        }
    }

    /// Asks every member. That finds strays, and a history that should replace the mirror's although
    /// some member still serves that. It also returns to the home member, unless that is a cache:
    /// two that name each other would keep forming a cycle.
    pub async fn survey(&self, probe: Probe) {
        if probe.era == Era::NONE {
            return;
        }
        let asking = self.all.iter().map(|member| async move {
            let reply = self.ask(member, probe, true).await.ok()?;
            if member.position == self.home && reply.vote.is_none() && !reply.answer.is_cache {
                self.believe(member, &reply);
                self.home_answered.notify_one();
            }
            Some(reply)
        });
        let replies = join_all(asking).await;
        if self.winner_of(probe, &replies).is_some() {
            *self.outvoted.lock() = probe.era;
        }
    }

    fn keep_asking<'a>(
        &'a self,
        member: &'a Member,
        probe: Probe,
        turn: u32,
    ) -> impl Stream<Item = (&'a Member, anyhow::Result<Reply>)> + Send {
        async_stream::stream! {
            if turn > 0 {
                sleep(HEDGE_DELAY * turn).await;
            }
            loop {
                yield (member, self.ask(member, probe, false).await);
                sleep(HEDGE_DELAY).await;
            }
        }
    }

    async fn ask(&self, member: &Member, probe: Probe, is_survey: bool) -> anyhow::Result<Reply> {
        let reply = async {
            let (answer, connection) = member.probe(&self.keys, probe.applied, is_survey).await?;
            let reply = self.verify(member, connection, probe, answer).await?;
            let is_configured = reply.connection.url == member.url;
            if reply.vote.is_some() && !is_configured {
                member.disconnect();
                anyhow::bail!("it serves another history");
            } else if reply.vote.is_none() && is_configured {
                member.place.lock().own_id = Some(answer.member_id);
            }
            Ok(reply)
        };
        let reply = reply.await;
        let was_failing = member.is_failing.swap(reply.is_err(), Relaxed);
        match &reply {
            // The whole chain says the same several times, over several lines.
            Err(error) if !was_failing => tracing::warn!(
                member = member.address(),
                "no answer to a revision probe: {}",
                error.root_cause()
            ),
            Err(_) => {}
            Ok(reply) => self.note_stray(member, reply.vote.is_some(), probe),
        }
        if reply.is_err() && member.control.lock().is_none() {
            self.try_elsewhere(member);
        }
        reply
    }

    fn note_stray(&self, member: &Member, is_stray: bool, probe: Probe) {
        if member.is_stray.swap(is_stray, Relaxed) != is_stray && is_stray && probe.era != Era::NONE
        {
            tracing::warn!(
                member = member.url,
                "it serves another history than this cache's, and is not used unless most members do"
            );
        }
        // Clients' writes go to the preferred member, and a stray would acknowledge them.
        if is_stray && self.preferred().position == member.position {
            let other = self.instead_of(member).position;
            self.preferred.store(other, Relaxed);
        }
    }

    fn winner_of(&self, probe: Probe, replies: &[Option<Reply>]) -> Option<usize> {
        // A first history need not wait for a cache that holds the same, or none. Two starting
        // caches that name each other would otherwise wait for good.
        let has_no_other = |member: &Member| {
            let held = HistoryId(member.held_when_greeted.load(Relaxed));
            held == HistoryId(0)
                || replies
                    .iter()
                    .flatten()
                    .all(|it| it.answer.identity == held)
        };
        let voters = self.all.iter().zip(replies).map(|(member, reply)| Voter {
            url: &member.url,
            is_cache: member.is_cache.load(Relaxed),
            abstains: probe.era == Era::NONE && reply.is_none() && has_no_other(member),
            vote: reply.as_ref().and_then(|reply| reply.vote.as_ref()),
        });
        let held = (probe.era != Era::NONE).then(|| Lineage {
            identity: probe.identity,
            predecessors: self.predecessors(),
        });
        winner(held.as_ref(), &Vec::from_iter(voters))
    }

    /// Takes on the history of the `winner`. The barrier begins a new era for its answer.
    fn adopt(&self, probe: Probe, replies: &[Option<Reply>], winner: usize) -> Answer {
        let won = replies[winner].as_ref().expect("it has voted");
        let mut preferred = winner;
        for (member, reply) in self.all.iter().zip(replies) {
            let Some(reply) = reply else { continue };
            let votes = reply.vote.as_ref().zip(won.vote.as_ref());
            if votes.is_some_and(|(own, won)| own.agrees_with(won)) {
                *reply.connection.trusted_at.lock() =
                    Some((probe.era.next(), reply.answer.member_era));
                member.is_stray.store(false, Relaxed);
                member.place.lock().own_id = Some(reply.answer.member_id);
                if member.position == self.home {
                    preferred = self.home;
                }
            }
        }
        self.believe(&self.all[preferred], won)
    }

    fn believe(&self, member: &Member, reply: &Reply) -> Answer {
        self.preferred.store(member.position, Relaxed);
        *self.believed.lock() = Some(reply.connection.clone());
        reply.answer
    }
}
