//! Asks the members for the store's revision, and picks the answer to believe.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use futures::stream::select_all;
use futures::{Stream, StreamExt};
use tidemark_history::HistoryId;
use tidemark_kv::Timelines;
use tokio::time::{Instant, sleep, timeout_at};

use super::Members;
use super::connection::{Connection, Run};
use super::member::{Answer, Listed, Member};
use super::roster::Roster;
use super::trust::MissingTimelines;
use super::vote::{Election, Lineage, Predecessors, Vote};
use crate::Era;
use crate::barrier::Probe;
use crate::timing::{HEDGE_DELAY, PROBE_TIMEOUT, REPLAY_TIMEOUT};
use crate::upstream::unsuitable::Unsuitable;

/// A member's answer to a probe, and where it came from.
#[derive(Clone)]
pub(super) struct Reply {
    /// That of its member.
    pub position: usize,
    pub answer: Answer,
    pub timelines: Listed,
    pub connection: Arc<Connection>,
    /// The members of the cluster that has answered.
    pub roster: Option<Arc<Roster>>,
    /// Which history it comes from, unless that is the mirror's.
    pub vote: Option<Vote>,
}

/// The connection whose answer was believed last, and what its server had said by then. Through a
/// proxy, the same connection may lead to a stray later.
#[derive(Clone)]
pub(super) struct Believed {
    pub connection: Arc<Connection>,
    pub run: Run,
    pub identity: HistoryId,
    pub roster: Option<Arc<Roster>>,
    pub predecessors: Predecessors,
}

impl Members {
    /// Asks until a member gives the current revision of the mirror's history, or the members have
    /// voted for another. An unsuitable member is an error for the first probe, and later only
    /// skipped, unless all are unsuitable.
    pub async fn probe(&self, probe: Probe) -> Result<Answer, Unsuitable> {
        let is_first = probe.era == Era::NONE;
        let mut order = Vec::from_iter(self.rotation().take(self.count()));
        // Another member takes a sick one's place only by answering, since it may be frozen.
        if order[0].is_sick.load(Relaxed) {
            order.sort_by_cached_key(|member| !member.is_usable());
        }
        let mut replies = select_all((0..).zip(&order).map(|(turn, member)| {
            // The first history needs a vote, so nobody's answer can be spared.
            Box::pin(self.keep_asking(member, probe, if is_first { 0 } else { turn }))
        }));
        // The latest vote from each address. One place may try several.
        let mut dissent = Vec::<Reply>::new();
        let mut was_tried = vec![false; self.count()];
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
            self.check_unmixed()?;
            let mut voter = None;
            if let Ok(Some((member, url, reply))) = next {
                awaits_home &= member.position != order[0].position;
                was_tried[member.position] = true;
                unsuitable[member.position] = reply.as_ref().is_err_and(|it| it.is::<Unsuitable>());
                let url = reply.as_ref().map_or(&url, |reply| &reply.connection.url);
                dissent.retain(|earlier| earlier.connection.url != *url);
                match reply {
                    Ok(reply) if reply.vote.is_some() => {
                        voter = Some(member);
                        dissent.push(reply);
                    }
                    // The survey's result gets the time to be confirmed.
                    Ok(_) if is_outvoted && began.elapsed() < REPLAY_TIMEOUT => {}
                    Ok(reply) => return Ok(self.believe(member, &reply)),
                    Err(error) => match error.downcast() {
                        Ok(why) if is_first || !unsuitable.contains(&false) => return Err(why),
                        _ => {}
                    },
                }
            }
            let is_silent = began.elapsed() > PROBE_TIMEOUT;
            let winner = self.winner_of(probe, &dissent, !was_tried.contains(&false));
            if let (None, Some(stray)) = (winner, voter) {
                self.try_elsewhere(stray);
            }
            match winner {
                Some(winner) if !awaits_home => return Ok(self.adopt(probe, &dissent, winner)),
                None if !has_warned && is_silent && !dissent.is_empty() => {
                    has_warned = true;
                    tracing::error!(
                        "too few members serve the same history, so none is believed; start the others, or restart this cache with an --upstream that names the right ones"
                    );
                }
                _ => {}
            }
        }
    }

    /// Asks every member. That finds strays, and a history that should replace the mirror's although
    /// some member still serves that. It also returns to the home member, unless that is a cache:
    /// two that name each other and a third would keep forming a cycle.
    pub async fn survey(&self, probe: Probe) {
        if probe.era == Era::NONE {
            return;
        }
        let asking = self.all.iter().map(|member| async move {
            let reply = self.ask(member, probe, true).await.ok()?;
            if member.is_sick.load(Relaxed) {
                self.recall.notify_one();
            } else if member.position == self.home().position
                && !member.was_slow()
                && reply.vote.is_none()
                && !reply.answer.is_cache
            {
                self.believe(member, &reply);
                self.recall.notify_one();
            }
            reply.vote.is_some().then_some(reply)
        });
        let dissent = Vec::from_iter(join_all(asking).await.into_iter().flatten());
        if self.winner_of(probe, &dissent, true).is_some() {
            *self.outvoted.lock() = probe.era;
        }
    }

    fn keep_asking<'a>(
        &'a self,
        member: &'a Member,
        probe: Probe,
        turn: u32,
    ) -> impl Stream<Item = (&'a Member, String, anyhow::Result<Reply>)> + Send {
        async_stream::stream! {
            if turn > 0 {
                sleep(HEDGE_DELAY * turn).await;
            }
            loop {
                yield (member, member.address(), self.ask(member, probe, false).await);
                sleep(HEDGE_DELAY).await;
            }
        }
    }

    async fn ask(
        &self,
        member: &Member,
        mut probe: Probe,
        is_survey: bool,
    ) -> anyhow::Result<Reply> {
        let followed = self.followed();
        // Answers that were relayed to clients may have gone beyond the feed and the last probe.
        probe.known = followed
            .position()
            .map_or(probe.known, |it| it.revision.max(probe.known));
        let timeline = followed.read(Timelines::id_to_probe).unwrap_or_default();
        let reply = async {
            let probing = member.probe(&self.keys, probe.applied, timeline, is_survey);
            let feeds_left = self.recent.lock().feeds_left;
            let (mut answer, timelines, connection) = probing.await?;
            answer.feeds_left = feeds_left;
            let is_new = (connection.trusted_at.lock()).is_none_or(|(_, run)| run != answer.run);
            if is_new && answer.run.id != 0 && timelines.is_none() && !followed.has_timelines() {
                connection.check_one_run().await?;
            }
            self.verify(member, connection, probe, answer, timelines)
                .await
        };
        let reply = reply.await;
        let refusal = reply.as_ref().err();
        let refusal = refusal.filter(|it| it.is::<Unsuitable>() || it.is::<MissingTimelines>());
        *member.refusal.lock() = refusal.map(ToString::to_string);
        let was_failing = member.is_failing.swap(reply.is_err(), Relaxed);
        match &reply {
            // The whole chain says the same several times, over several lines.
            Err(error) if !was_failing => tracing::warn!(
                member = member.address(),
                "no answer to a revision probe: {}",
                error.root_cause()
            ),
            Err(_) => {}
            Ok(reply) => self.note_stray(member, reply.vote.as_ref(), probe),
        }
        if let Err(error) = &reply
            && (member.control.lock().is_none()
                || is_out_of_service(error, was_failing)
                || self.is_at_learner(member))
        {
            self.try_elsewhere(member);
        }
        reply
    }

    fn note_stray(&self, member: &Member, vote: Option<&Vote>, probe: Probe) {
        let (is_stray, held) = (vote.is_some(), self.lineage(probe));
        let choice =
            (vote.zip(held.as_ref())).and_then(|(vote, held)| vote.lineage.choice_over(held));
        if member.is_stray.swap(is_stray, Relaxed) != is_stray && is_stray && held.is_some() {
            tracing::warn!(
                member = member.address(),
                "it serves another history than this cache's, and is not used unless {}",
                choice.as_deref().unwrap_or("most members do")
            );
        }
        *member.choice.lock() = choice;
        // Clients' writes go to the preferred member, and a stray would acknowledge them.
        if is_stray && self.preferred().position == member.position {
            let other = self.instead_of(member).position;
            self.prefer(other);
        }
    }

    /// A cache that follows a stray beside a healthy member cannot be told from the reverse.
    fn check_unmixed(&self) -> Result<(), Unsuitable> {
        let first = |is_cache| {
            let is_such = |member: &&Arc<Member>| member.began_as_cache.get() == Some(&is_cache);
            self.all.iter().find(is_such)
        };
        match first(true).zip(first(false)) {
            Some((cache, member)) => Err(Unsuitable::Mixed {
                cache: cache.url.clone(),
                member: member.url.clone(),
            }),
            None => Ok(()),
        }
    }

    /// All replies in `dissent` are votes.
    fn winner_of(&self, probe: Probe, dissent: &[Reply], has_tried_all: bool) -> Option<usize> {
        let votes = Vec::from_iter(dissent.iter().flat_map(|reply| &reply.vote));
        self.count_votes(probe, &votes, |election| {
            Election {
                has_tried_all,
                ..election
            }
            .winner()
        })
    }

    /// `None` while the mirror holds no history.
    fn lineage(&self, probe: Probe) -> Option<Lineage> {
        (probe.era != Era::NONE).then(|| Lineage {
            identity: probe.identity,
            predecessors: self.predecessors(),
        })
    }

    /// Has `judge` count the `votes` by what the mirror knows of its cluster.
    pub(super) fn count_votes<T>(
        &self,
        probe: Probe,
        votes: &[&Vote],
        judge: impl FnOnce(Election) -> T,
    ) -> T {
        judge(Election {
            addresses: &Vec::from_iter(self.all.iter().map(|member| &*member.url)),
            has_tried_all: false,
            held: self.lineage(probe),
            roster: self.roster().as_deref(),
            votes,
        })
    }

    /// Takes on the history of the `winner`. The barrier begins a new era for its answer.
    fn adopt(&self, probe: Probe, dissent: &[Reply], winner: usize) -> Answer {
        let won = &dissent[winner];
        let agreeing = Vec::from_iter(dissent.iter().filter(|reply| {
            let votes = reply.vote.as_ref().zip(won.vote.as_ref());
            votes.is_some_and(|(own, won)| own.agrees_with(won))
        }));
        let (timelines, have_timelines) = (won.timelines.clone(), won.timelines.is_some());
        let (era, timelines) = (probe.era.next(), timelines.map(Timelines::from_iter));
        let (identity, skipped) = (won.answer.identity, won.answer.skipped_revision);
        let followed = (self.followed()).replaced_by(era, identity, timelines, skipped);
        self.followed.store(Arc::new(followed));
        let mut preferred = won.position;
        for reply in agreeing {
            let member = &self.all[reply.position];
            (reply.connection.has_timelines).store(have_timelines, Relaxed);
            member.trust(&reply.connection, era, reply.answer);
            member.is_stray.store(false, Relaxed);
            if member.position == self.home().position {
                preferred = member.position;
            }
        }
        self.believe(&self.all[preferred], won)
    }

    fn believe(&self, member: &Member, reply: &Reply) -> Answer {
        let before = self.prefer(member.position);
        if before.position != member.position && before.is_sick.load(Relaxed) {
            self.recall.notify_one();
        }
        let believed = Believed {
            connection: reply.connection.clone(),
            run: reply.answer.run,
            identity: reply.answer.identity,
            roster: reply.roster.clone(),
            predecessors: reply.connection.predecessors.lock().clone(),
        };
        *self.believed.lock() = Some(believed);
        let mut round_trips = self.round_trips.lock();
        round_trips.rotate_right(1);
        round_trips[0] = reply.answer.round_trip;
        reply.answer
    }
}

/// Such a member keeps its connections, but is of no more use than one that is down. It says so, or
/// it is unavailable twice in a row, as when it is cut off. A mere change of leader can fail one probe.
fn is_out_of_service(error: &anyhow::Error, was_failing: bool) -> bool {
    let refusal = error.downcast_ref::<tonic::Status>();
    refusal.is_some_and(|it| {
        it.message().starts_with(tidemark_net::NOT_SERVING)
            || (was_failing && it.code() == tonic::Code::Unavailable)
    })
}
