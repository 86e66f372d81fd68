//! Decides whether an answer comes from the history that the mirror holds.
//!
//! Tidemark's store lists its timelines, and those decide: see [`super::followed`].
//!
//! In front of etcd there are none, so it goes by runs. A history is replaced only while its servers
//! are down, so one run of a server has one history. A run is trusted if a trusted one answers a probe
//! after it was seen. Otherwise it must show that it has all that the mirror holds. A single member of
//! etcd can also split off while the others run, and keep its identity, so it must also list the
//! cluster's members. Even a trusted run may have lagged while the others lost writes: see
//! [`super::rollback`]. journal/trust.md has the argument.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use anyhow::{bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_kv::Mismatch;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Channel;

use super::Members;
use super::connection::{Connection, Run, greet, is_broken, read_roster};
use super::continuity::{Verdict, compare_events, compare_state};
use super::member::{Answer, Listed, Member};
use super::probing::Reply;
use super::roster::Roster;
use super::vote::{Lineage, Vote};
use crate::Era;
use crate::barrier::Probe;
use crate::timing::{PROBE_TIMEOUT, RETRY_PAUSE, VOUCH_TIMEOUT};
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

/// It stays the same for as long as some trusted server has vouched for the mirror's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Continuity {
    pub era: Era,
    /// How many comparisons have begun while none did.
    losses: u64,
}

/// A server that has answered `probe` under the mirror's identity, and has yet to be compared.
pub struct Candidate {
    probe: Probe,
    vote: Vote,
    /// For renewals. The second carries the comparison's pages, but a balancer may lead the first elsewhere.
    channels: [Channel; 2],
    run: u64,
}

/// A server of Tidemark's store whose timelines cannot show that it continues the mirror's history.
#[derive(Debug, thiserror::Error)]
pub enum MissingTimelines {
    #[error(
        "{0} names no timelines, since it is of 0.5.0, or is a cache that was started in front of 0.5.0; restart it with 0.7.0 or later"
    )]
    All(String),
    #[error(
        "{0} cannot show that it continues this cache's history, since its data has come from 0.5.0; if no member can, restart this cache, and its clients too if the store was set back"
    )]
    Earlier(String),
}

/// What the runs that were trusted before say now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trusted {
    /// One of them still serves the mirror's history.
    Vouch,
    /// None does, but one may yet.
    AreSilent,
    AreGone,
}

impl Members {
    /// The serial number of the latest connection. Read it before a probe is sent.
    pub fn latest_connection(&self) -> u64 {
        self.connections.load(SeqCst)
    }

    /// The serial number of a connection that is made now. Only a probe that begins later vouches for it.
    pub(super) fn next_serial(&self) -> u64 {
        self.connections.fetch_add(1, SeqCst) + 1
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

    /// How often the mirror has gone on without proof that the history is still its own, after
    /// dropping what it had copied.
    pub fn doubts(&self) -> u64 {
        self.doubts.load(SeqCst)
    }

    /// How many of those times it had no events to compare either. It then knows no more than after a restart.
    pub fn blind_losses(&self) -> u64 {
        self.blind_losses.load(SeqCst)
    }

    pub fn continuity(&self) -> Continuity {
        Continuity {
            era: self.vouched.borrow().era,
            losses: self.losses.load(SeqCst),
        }
    }

    /// Waits for the end of any comparison that is under way.
    pub async fn await_comparison(&self) {
        drop(self.comparing.lock().await);
    }

    /// Finds out whether an answer comes from the mirror's history, or is a vote for another.
    pub(super) async fn verify(
        &self,
        member: &Member,
        connection: Arc<Connection>,
        probe: Probe,
        mut answer: Answer,
        timelines: Listed,
    ) -> anyhow::Result<Reply> {
        if !answer.store.is_etcd() && timelines.is_none() {
            bail!(MissingTimelines::All(connection.url.clone()));
        }
        if probe.era != Era::NONE && answer.identity == probe.identity {
            let has_timelines = self.followed().has_timelines();
            connection.has_timelines.store(has_timelines, Relaxed);
            answer.is_replaced = !match has_timelines {
                true => self.continues_timelines(member, &connection, probe, answer, &timelines)?,
                false => self.is_same(member, &connection, probe, answer).await?,
            };
        }
        // A survey runs beside the probes, and may have judged by a history that is gone.
        let era = self.vouched.borrow().era;
        ensure!(era == probe.era, "the history was replaced meanwhile");
        let roster = connection.roster.lock().clone();
        ensure!(
            !roster.as_ref().is_some_and(|it| it.contradicts(&answer)),
            "its list of members has come from another cluster"
        );
        let is_same =
            probe.era != Era::NONE && answer.identity == probe.identity && !answer.is_replaced;
        match is_same {
            true => member.trust(&connection, probe.era, answer),
            false => *connection.trusted_at.lock() = None,
        }
        let vote = (!is_same).then(|| Vote {
            roster: roster.clone(),
            ..vote_of(member, &connection, answer)
        });
        Ok(Reply {
            position: member.position,
            answer,
            timelines,
            connection,
            roster,
            vote,
        })
    }

    /// Whether an answer with the mirror's identity continues its timelines. It fails if this member
    /// cannot tell, or is at fault.
    fn continues_timelines(
        &self,
        member: &Member,
        connection: &Connection,
        probe: Probe,
        answer: Answer,
        timelines: &Listed,
    ) -> anyhow::Result<bool> {
        let followed = self.followed();
        ensure!(
            followed.era == probe.era,
            "the history was replaced meanwhile"
        );
        let Some(timelines) = timelines else {
            bail!(MissingTimelines::All(connection.url.clone()));
        };
        // A member that lags cannot answer a probe, so a lower revision is no lag.
        if answer.revision < probe.known {
            return self.has_gone_back(member, connection, probe, answer);
        }
        match followed.follow(timelines) {
            Ok(()) => Ok(true),
            Err(Mismatch::Diverged) => self.has_gone_back(member, connection, probe, answer),
            Err(Mismatch::TooOld) => Ok(false),
            Err(Mismatch::Unknown) => {
                // A balancer may lead the next connection to a member with a longer list.
                member.disconnect();
                bail!(MissingTimelines::Earlier(connection.url.clone()))
            }
        }
    }

    /// The same by the server's run, or else by its contents. It fails if that cannot
    /// be told yet, or if the member is at fault.
    async fn is_same(
        &self,
        member: &Member,
        connection: &Connection,
        probe: Probe,
        answer: Answer,
    ) -> anyhow::Result<bool> {
        let this_run = Some((probe.era, answer.run));
        // A member that lags cannot answer a probe, so a lower revision is no lag.
        if answer.revision < probe.known || *connection.differed_at.lock() == this_run {
            return self.has_gone_back(member, connection, probe, answer);
        }
        let is_trusted = *connection.trusted_at.lock() == this_run;
        if !is_trusted {
            let roster = connection.roster.lock().clone();
            if self.has_split_off(roster.as_deref()) {
                return Ok(false);
            }
            let mut trusted = self.trusted(probe.era);
            if answer.run.id != 0 && trusted.any(|(_, run)| run == answer.run) {
                return Ok(true);
            }
        }
        let by_recent_events = async || match self
            .check_recent_events(connection, probe, answer)
            .await?
        {
            Verdict::Same => Ok(Some(true)),
            Verdict::Differs => (self.has_gone_back(member, connection, probe, answer)).map(Some),
            Verdict::Unknown => Ok(None),
        };
        // It has had another history under this identity, so running beside the others proves nothing.
        let is_suspect = !is_trusted && member.is_stray();
        let has_kept_running =
            is_trusted || (!is_suspect && self.is_vouched(connection, probe.era, answer.run));
        if has_kept_running && let Some(is_same) = by_recent_events().await? {
            return Ok(is_same);
        }
        let candidate = (!is_suspect).then(|| {
            Arc::new(Candidate {
                probe,
                vote: vote_of(member, connection, answer),
                channels: [
                    member.dial_unchecked(&connection.url),
                    connection.channel.clone(),
                ],
                run: answer.run.id,
            })
        });
        let while_it_waits = candidate.as_ref().map(Arc::downgrade).unwrap_or_default();
        *member.candidate.lock() = while_it_waits.clone();
        // All members would otherwise send their whole state at once.
        let mut turn = self.comparing.lock().await;
        // A member that may have lagged can vouch for nobody.
        let mut trusted = match has_kept_running {
            true => Trusted::AreGone,
            false => ask_runs(self.trusted(probe.era), probe, VOUCH_TIMEOUT).await,
        };
        if trusted == Trusted::Vouch && !is_suspect {
            drop(turn);
            if let Some(is_same) = by_recent_events().await? {
                return Ok(is_same);
            }
            (turn, trusted) = (self.comparing.lock().await, Trusted::AreGone);
        }
        let _turn = turn;
        *self.being_compared.lock() = while_it_waits;
        // Once the pages fill a thin link, a new connection takes seconds.
        if let Some(candidate) = &candidate {
            _ = timeout(VOUCH_TIMEOUT, greet(&candidate.channels[0], &self.keys)).await;
        }
        let (verdict, was_whole) = self.compare(connection, probe, answer, trusted).await?;
        match verdict {
            Verdict::Same => Ok(true),
            Verdict::Differs => self.has_gone_back(member, connection, probe, answer),
            Verdict::Unknown if trusted == Trusted::Vouch && !was_whole => Ok(true),
            Verdict::Unknown if was_whole => {
                ensure!(
                    trusted == Trusted::AreGone,
                    "its history cannot be checked before another member has answered"
                );
                if !member.is_stray() {
                    tracing::warn!(
                        member = connection.url,
                        "it has compacted all that this cache could compare, so a restore cannot be ruled out"
                    );
                }
                Ok(false)
            }
            Verdict::Unknown => self.doubt().map(|()| true),
        }
    }

    /// Where to renew leases while no other call can be passed on, which can take longer than they
    /// last. That is the server under comparison, or else a trusted one that is slow to answer probes.
    pub fn unproven_channel(&self, path: usize) -> Option<(Channel, u64)> {
        let compared = self.being_compared.lock().upgrade();
        if let Some(compared) = compared.filter(|it| self.would_win_vote(it)) {
            return Some((compared.channels[path % 2].clone(), compared.run));
        }
        let preferred = self.preferred();
        if preferred.probed_channel().is_some() {
            return None;
        }
        let slow = preferred.last_trusted.lock().clone()?;
        let is_trusted = slow.trusted_at.lock().is_some() && !slow.is_known_to_be_broken();
        is_trusted.then(|| (slow.channel.clone(), preferred.trusted_run()))
    }

    /// Whether so many servers stand behind `candidate` that the store cannot be running elsewhere. A
    /// fork would confirm the renewal of a lease that the store ends.
    fn would_win_vote(&self, candidate: &Candidate) -> bool {
        let waiting = self
            .all
            .iter()
            .filter_map(|it| it.candidate.lock().upgrade());
        let others = Vec::from_iter(waiting.filter(|it| it.vote.url != candidate.vote.url));
        let votes = Vec::from_iter(others.iter().map(|it| &it.vote).chain([&candidate.vote]));
        self.count_votes(candidate.probe, &votes, |it| it.is_won_by(&candidate.vote))
    }

    /// The outcome for a server that lacks a part of the mirror's history.
    fn has_gone_back(
        &self,
        member: &Member,
        connection: &Connection,
        probe: Probe,
        answer: Answer,
    ) -> anyhow::Result<bool> {
        *connection.trusted_at.lock() = None;
        *connection.differed_at.lock() = Some((probe.era, answer.run));
        if answer.store.is_etcd() {
            return Ok(false);
        }
        // Our store never goes back under one identity, so this member is at fault.
        let fault = "its history is not the one that this cache has followed";
        if !member.has_diverged.swap(true, Relaxed) {
            tracing::error!(
                member = connection.url,
                known = probe.known.0,
                revision = answer.revision.0,
                "{fault}, so it proves nothing; if the store was set back on purpose, restart the cache and its clients"
            );
        }
        bail!(fault)
    }

    /// Each member's connection that was last trusted in `era`, with its run. One may have been given
    /// up only for being slow.
    pub(super) fn trusted(&self, era: Era) -> impl Iterator<Item = (Arc<Connection>, Run)> {
        self.all.iter().filter_map(move |member| {
            let connection = member.last_trusted.lock().clone()?;
            let (_, run) = (*connection.trusted_at.lock()).filter(|it| it.0 == era)?;
            Some((connection, run))
        })
    }

    /// Whether the connection has led to this run since before a probe that was believed.
    pub(super) fn is_vouched(&self, connection: &Connection, era: Era, run: Run) -> bool {
        let vouched = *self.vouched.borrow();
        vouched.era == era
            && (vouched.after + 1..=vouched.through).contains(&connection.serial)
            && Run::of(&connection.greeted) == run
    }

    /// Whether a cluster with these members lacks most members of the mirror's.
    pub(super) fn has_split_off(&self, theirs: Option<&Roster>) -> bool {
        let believed = self.believed.lock().clone();
        let own = believed.and_then(|it| it.roster);
        (theirs.zip(own)).is_some_and(|(theirs, own)| !theirs.continues(&own))
    }

    /// Compares all that the mirror holds, and says whether that was a whole copy. Nothing less can
    /// show that the history is the same.
    async fn compare(
        &self,
        connection: &Connection,
        probe: Probe,
        answer: Answer,
        trusted: Trusted,
    ) -> anyhow::Result<(Verdict, bool)> {
        let mut recent = {
            let mut recent = self.recent.lock();
            ensure!(recent.era == probe.era, "this cache is starting over");
            if trusted != Trusted::Vouch {
                (recent.fences, recent.uncompared_through) = (recent.fences + 1, recent.through);
                self.losses.fetch_add(1, SeqCst);
            }
            recent.clone()
        };
        let is_whole = recent.copied_at.is_some();
        // The ingest takes a moment to apply what the feed has passed on. It takes for good if it
        // waits for a check of the prefix, and the replay then covers the rest.
        let began = Instant::now();
        while is_whole
            && self.history.view().revision() < recent.through
            && began.elapsed() < VOUCH_TIMEOUT
        {
            sleep(RETRY_PAUSE).await;
        }
        let view = self.history.view();
        if view.indexes.era == probe.era {
            // Probes carry the mirror past revisions that change none of its keys.
            recent.through = recent.through.max(view.revision());
        }
        // The feed may have gone beyond the answer, so only a later one can be too low.
        let later = timeout(PROBE_TIMEOUT, connection.probe(probe.applied)).await??;
        let reached = self.followed().revision_in(later.header.as_ref())?;
        ensure!(Run::of(&later) == answer.run, "it has been restarted");
        if reached < recent.through {
            return Ok((Verdict::Differs, is_whole));
        }
        let is_published = view.indexes.era == probe.era
            && (recent.copied_at).is_none_or(|at| view.has_state && view.revision() >= at);
        ensure!(is_published || !is_whole, "this cache is starting over");
        let options = WatchOptions {
            keys: self.keys.clone(),
            followed: self.followed(),
            with_previous: false,
            is_etcd: answer.store.is_etcd() && !answer.is_cache,
        };
        let replay = compare_events(&connection.channel, options, &recent, reached);
        let verdict = match connection.step(replay).await? {
            Verdict::Differs => Verdict::Differs,
            _ if is_whole => {
                tracing::info!(
                    member = connection.url,
                    "no server that this cache has trusted answers; comparing its state with this one's"
                );
                compare_state(connection, &self.keys, view.head.clone()).await?
            }
            of_events => {
                let is_blind = of_events == Verdict::Unknown && trusted != Trusted::Vouch;
                self.blind_losses.fetch_add(is_blind.into(), SeqCst);
                Verdict::Unknown
            }
        };
        Ok((verdict, is_whole))
    }

    /// Drops all that was copied from a history which may be gone, so that the mirror can go on as
    /// one that has just started.
    fn doubt(&self) -> anyhow::Result<()> {
        let mut recent = self.recent.lock();
        ensure!(
            recent.copied_at.is_none(),
            "this cache's copy has changed meanwhile"
        );
        recent.is_doubted = true;
        drop(recent);
        self.slices.with(|table| table.drop_contents());
        self.doubts.fetch_add(1, SeqCst);
        Ok(())
    }
}

/// Whether any of these runs still answers from the mirror's history.
pub(super) async fn ask_runs(
    runs: impl IntoIterator<Item = (Arc<Connection>, Run)>,
    probe: Probe,
    patience: Duration,
) -> Trusted {
    let asking = runs.into_iter().map(|(connection, run)| async move {
        match timeout(patience, connection.probe(probe.applied)).await {
            Ok(Ok(answer)) => {
                let header = answer.header.unwrap_or_default();
                let is_same = header.cluster_id == probe.identity.0
                    && header.revision >= probe.known.0
                    && Run::of(&answer) == run;
                match is_same {
                    true => Trusted::Vouch,
                    false => Trusted::AreGone,
                }
            }
            Ok(Err(failure)) if is_broken(&failure) => Trusted::AreGone,
            _ => Trusted::AreSilent,
        }
    });
    let (mut answers, mut outcome) = (FuturesUnordered::from_iter(asking), Trusted::AreGone);
    while let Some(answer) = answers.next().await {
        match answer {
            Trusted::Vouch => return answer,
            Trusted::AreSilent => outcome = answer,
            Trusted::AreGone => {}
        }
    }
    outcome
}

fn vote_of(member: &Member, connection: &Connection, answer: Answer) -> Vote {
    Vote {
        url: connection.url.clone(),
        displaced: (member.place.lock().own.clone()).filter(|_| connection.url == member.url),
        lineage: Lineage {
            identity: answer.identity,
            predecessors: connection.predecessors.lock().clone(),
        },
        revision: answer.revision,
        is_cache: answer.is_cache,
        member_id: answer.member_id,
        roster: connection.roster.lock().clone(),
    }
}

impl Upstream {
    /// Whether `member` is etcd itself, and no server of Tidemark's.
    pub(in crate::upstream) fn is_etcd(&self, member: &Member) -> bool {
        self.proof.store_kind().is_etcd() && !member.is_cache.load(Relaxed)
    }

    /// Waits until a probe that begins after this call has been believed, whatever the mirror holds.
    pub async fn await_new_probe(&self) {
        let serial = self.members.next_serial();
        let mut vouched = self.members.vouched.subscribe();
        self.proof.request_probe();
        _ = vouched.wait_for(|it| it.through >= serial).await;
    }

    /// A new connection to `member` that leads to the history of `era`. If the history has been
    /// replaced it never completes, and the caller's refill is ended instead.
    pub async fn connect(
        &self,
        member: &Member,
        era: Era,
        patience: &mut Patience,
    ) -> anyhow::Result<Channel> {
        let (channel, serial) = self.dial(member, patience).await?;
        self.await_vouching(member, era, serial).await?;
        Ok(channel)
    }

    /// A new connection that nothing has vouched for yet, and its serial number.
    pub(super) async fn dial(
        &self,
        member: &Member,
        patience: &mut Patience,
    ) -> anyhow::Result<(Channel, u64)> {
        // The connection before may still be receiving.
        patience.arrivals = Default::default();
        let connecting = member.connect(patience.arrivals.clone());
        let (channel, serial) = patience.wait(connecting).await?;
        if self.proof.store_kind().is_etcd() {
            let url = member.address();
            let roster = patience.wait(read_roster(&url, &channel)).await?;
            let has_split_off = self.members.has_split_off(roster.as_ref());
            ensure!(!has_split_off, "it has left this cache's cluster");
        }
        Ok((channel, serial))
    }

    pub(super) async fn await_vouching(
        &self,
        member: &Member,
        era: Era,
        serial: u64,
    ) -> anyhow::Result<()> {
        let mut vouched = self.members.vouched.subscribe();
        self.proof.request_probe();
        _ = vouched
            .wait_for(|vouched| vouched.era == era && vouched.through >= serial)
            .await;
        ensure!(!member.is_stray(), "its history is not this cache's");
        Ok(())
    }
}
