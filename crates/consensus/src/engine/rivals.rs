//! What a member does about a peer whose log is not its own: one of an earlier or a later history,
//! of a second overrule, of a fork, or of another cluster.
//!
//! It ignores that peer, or it stops and keeps its data, or it takes the peer's data in place of its
//! own. It gives up its own only once the other has arrived. `journal/recovery.md` has the argument.

use std::io;

use rand::RngExt;

use super::peers::Peer;
use super::snapshots::fetch;
use super::{Engine, Event, Exit, Restart};
use crate::config::ELECTION_TICKS;
use crate::runner::RESTORED_POSITION;
use crate::storage::snapshot::Staged;
use crate::wire::{Ending, Membership, Report};
use crate::{Fatal, MemberId};

#[derive(Default)]
pub struct Replacement {
    pub is_fetching: bool,
    /// No fetch begins before this tick.
    retry_at: u64,
}

/// A peer's state, which has arrived whole.
pub struct Fetched {
    source: MemberId,
    /// This member's id in `membership`.
    pub id: MemberId,
    pub membership: Membership,
    pub snapshot: Staged,
}

impl<R: Send + 'static> Engine<R> {
    /// Whether `theirs` is of a history that another overrule began, and this one has not ended.
    pub(super) fn is_rival(&self, theirs: &Membership) -> bool {
        theirs.is_related(&self.membership)
            && theirs.history != self.membership.history
            && !self.membership.superseded.contains(&theirs.history)
    }

    /// Why this member must stay out of Raft, whatever a poll says.
    pub(super) fn objection(&self) -> Option<String> {
        self.peers.values().find_map(|peer| peer.objection.clone())
    }

    /// What the operator can do if this member waits for a peer that another overrule has taken away.
    /// No poll counts that peer, although it answers.
    pub(super) fn advice_on_rival(&self) -> Option<String> {
        // An empty member has no history to offer, and must not suggest giving up the only one.
        if self.raft.raft_log.last_index() == 0 {
            return None;
        }
        let rival = self.recent_reports().find(|report| {
            let is_rival = |theirs: &Membership| {
                self.is_rival(theirs) && !theirs.superseded.contains(&self.membership.history)
            };
            report.membership.as_ref().is_some_and(is_rival)
                && report.last.unwrap_or_default().index > 0
                && self.membership.member(report.id).is_some()
        })?;
        Some(format!(
            "{} holds the data of another overrule, and only one history can go on; choose one, stop \
             the members of the other, empty their data directories, which gives up their writes, and \
             start them again; if the chosen member still waits, overrule on it again",
            rival.name
        ))
    }

    /// Stops this member, until the peer keeps the same log or has lost its own.
    fn stand_down(&mut self, peer: MemberId, reason: String) {
        let peer = self.peers.get_mut(&peer).expect("it has just reported");
        if peer.objection.replace(reason.clone()).as_ref() != Some(&reason) {
            self.distrust(reason);
        }
    }

    pub(super) fn judge_other_log(&mut self, report: &Report, theirs: &Membership) {
        let ours = &self.membership;
        if report.last.unwrap_or_default().index == 0 {
            // It has nothing that could take the place of this member's data.
        } else if theirs.superseded.contains(&ours.history) {
            self.judge_successor(report, theirs);
        } else if ours.superseded.contains(&theirs.history) {
            self.judge_predecessor(report, theirs);
        } else if ours.has_forked_from(theirs) {
            self.judge_fork(report, theirs);
        } else if self.is_rival(theirs) {
            let rank = |its: &Membership| (its.voters().count(), its.history);
            if report.has_leader && rank(theirs) > rank(ours) {
                let reason = format!(
                    "{} serves the history of another overrule; empty this member's data directory \
                     to join it, or stop the members of that history and restart this one",
                    report.name
                );
                self.stand_down(report.id, reason);
            }
        } else if self.has_founded_in_place_of(theirs) && report.trusted {
            let reason = format!(
                "this member founded a cluster of its own, but {} counts it in another; empty its \
                 data directory and start it with every member in --members, or stop that cluster and restart this member",
                report.name
            );
            self.stand_down(report.id, reason);
        }
    }

    /// Whether this member began alone at a first boot, although the cluster of `theirs` lists it.
    fn has_founded_in_place_of(&self, theirs: &Membership) -> bool {
        let ours = &self.membership;
        ours.history != theirs.history
            && ours.members.len() == 1
            && ours.superseded.is_empty()
            && ours.index < RESTORED_POSITION.index
            && theirs.member(self.id).is_some()
    }

    /// An overrule claims to have ended this member's history.
    fn judge_successor(&mut self, report: &Report, theirs: &Membership) {
        let name = &report.name;
        let doubt = |whom| {
            format!(
                "{name} keeps the history of an overrule, and only {whom} can tell whether this \
                 member has taken writes since; to give up any such writes, empty its data directory"
            )
        };
        let objection = match theirs.ending_of(self.membership.history) {
            Some(ending) if self.membership.disowns(ending) => return,
            Some(ending) if self.is_founders_old_disk(ending, report, theirs) => return,
            Some(ending) if Some(self.last_position()) <= ending.last => None,
            Some(ending) if self.has_written_since(ending, report) => Some(format!(
                "{name} keeps the history of an overrule, but this member has taken writes since \
                 that overrule; to give them up, empty this member's data directory; to keep them, \
                 stop the members of the new history, empty theirs, and start them again"
            )),
            // The overrule's time is by its founder's clock.
            Some(ending) if report.id != ending.founder => {
                Some(doubt(theirs.names([ending.founder])))
            }
            Some(_) => None,
            None if self.membership.member(report.id).is_none() => return,
            None if self.is_unrecorded(theirs) && self.last_position().index == 0 => None,
            // Also if the peer does not serve, since it may be waiting for this member.
            None if self.is_unrecorded(theirs) => {
                let reason = format!(
                    "{name} keeps the history of an overrule by an earlier release, so nothing shows \
                     whether this member has taken writes since; to join it and give up any such \
                     writes, empty this member's data directory; to keep them, stop the members of \
                     the new history, empty theirs, and start them again"
                );
                return self.stand_down(report.id, reason);
            }
            None => Some(doubt(theirs.names(theirs.voters()))),
        };
        match objection {
            None => self.replace_data(
                report,
                theirs,
                "an overrule has ended this member's history",
            ),
            Some(reason) if report.trusted || self.must_stop_for_waiting(report, theirs) => {
                self.stand_down(report.id, reason)
            }
            Some(_) => {}
        }
    }

    /// Whether a peer of a later history stops this member although it serves nothing. It may have
    /// confirmed writes before a restart. Without the overrule's record, which 0.4.0 drops, nothing
    /// shows whether its founder has been removed.
    fn must_stop_for_waiting(&self, report: &Report, theirs: &Membership) -> bool {
        // Each overrule since is given up only by its own founder.
        let mut endings =
            (theirs.endings.iter()).skip_while(|it| it.history != self.membership.history);
        self.membership.member(report.id).is_some()
            && endings.any(|it| !self.has_founder_rejoined(it, report))
    }

    /// Whether the peer is the founder, and waits on a copy of the disk that it has given up.
    fn is_founders_old_disk(&self, ending: &Ending, report: &Report, theirs: &Membership) -> bool {
        report.id == ending.founder
            && !report.trusted
            && theirs.endings.last() == Some(ending)
            && self.has_founder_rejoined(ending, report)
    }

    /// Whether the founder has come back empty since its overrule, and so has given that up.
    fn has_founder_rejoined(&self, ending: &Ending, report: &Report) -> bool {
        // If the peer's clock is behind, the overrule was that much later by this member's.
        let lag = self.shared.clock().saturating_sub(report.clock);
        let founder = self.peers.get(&ending.founder);
        founder.is_some_and(|it| it.seen_empty_at > ending.at.saturating_add(lag))
    }

    /// Whether a release before 0.5.0 made the overrule, and did not merely drop its record.
    fn is_unrecorded(&self, theirs: &Membership) -> bool {
        let history = self.membership.history;
        theirs.voters().filter(|id| *id != self.id).all(|voter| {
            let peer = self.peers.get(&voter).filter(|peer| peer.ends(history));
            (peer.and_then(Peer::membership)).is_some_and(|its| its.ending_of(history).is_none())
        })
    }

    /// The operator accepted the loss of earlier writes, but of no later ones.
    fn has_written_since(&self, ending: &Ending, report: &Report) -> bool {
        // If the peer's clock is ahead, the overrule was that much earlier by this member's.
        let lead = report.clock.saturating_sub(self.shared.clock());
        self.last_helped_at() > ending.at.saturating_sub(lead)
    }

    /// A peer still keeps a history that an overrule on this side was to end.
    fn judge_predecessor(&mut self, report: &Report, theirs: &Membership) {
        let Some(ending) = self.membership.ending_of(theirs.history) else {
            return;
        };
        let is_founder = ending.founder == self.id;
        if !report.has_leader {
            // It will join, or stop.
        } else if theirs.disowns(ending) && is_founder {
            self.exit = Some(Exit::Failed(Fatal::Removed));
        } else if theirs.disowns(ending) {
            let reason = format!(
                "this member keeps the history of an overrule, but {} has gone on with the former \
                 one; to rejoin it, empty this member's data directory",
                report.name
            );
            self.stand_down(report.id, reason);
        }
    }

    /// A fork begins with one voter on an old disk, so the side with more voters is the cluster.
    fn judge_fork(&mut self, report: &Report, theirs: &Membership) {
        let [own_voters, voters] = [&self.membership, theirs].map(|it| it.voters().count());
        let is_listed = self.own_id_in(theirs).is_some();
        let is_sole_voter = self.membership.voters().eq([self.id]);
        if !report.has_leader || voters < own_voters {
            // The peer is the one to give way, or nobody serves its side.
        } else if voters > own_voters && is_listed {
            self.abandon_fork(report, theirs);
        } else if voters > own_voters || is_listed && !is_sole_voter {
            let reason = format!(
                "this member's log has forked from the one that {} serves; to join that one, empty \
                 this member's data directory",
                report.name
            );
            self.stand_down(report.id, reason);
        }
    }

    /// Fetches the state of the peer, which keeps `theirs`, and then starts again from it.
    pub(super) fn replace_data(&mut self, report: &Report, theirs: &Membership, why: &str) {
        let Some(id) = self.own_id_in(theirs) else {
            self.exit = Some(Exit::Failed(Fatal::Removed));
            return;
        };
        let (source, name) = (report.id, &report.name);
        let reason = format!(
            "{why}; waiting for the data of {name}; {}",
            crate::recovery::OVERRULE_HINT
        );
        self.stand_down(source, reason);
        if self.replacement.is_fetching || self.now < self.replacement.retry_at {
            return;
        }
        tracing::info!("fetching a snapshot from {name}");
        self.replacement.is_fetching = true;
        let (shared, disk) = (self.shared.clone(), self.disk.clone());
        let (url, membership) = (self.peers[&source].url.clone(), theirs.clone());
        let salt = self.random.random();
        self.in_background("fetch-snapshot", async move {
            let fetched = async {
                let writer = fetch(shared, &*disk, source, &url, &membership, salt).await?;
                Ok(Box::new(Fetched {
                    source,
                    id,
                    snapshot: writer.stage().await?,
                    membership,
                }))
            };
            Event::ReplacementFetched(fetched.await)
        });
    }

    pub(super) fn handle_replacement(&mut self, result: io::Result<Box<Fetched>>) {
        self.replacement = Replacement {
            is_fetching: false,
            retry_at: self.now + ELECTION_TICKS,
        };
        let is_wanted = |source| {
            self.peers
                .get(&source)
                .is_some_and(|it| it.objection.is_some())
        };
        match result {
            Ok(fetched) if is_wanted(fetched.source) => {
                self.exit = Some(Exit::Restart(Restart::Replaced(fetched)));
            }
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "could not fetch a snapshot");
                self.shared.metrics.snapshot_failures.inc();
            }
        }
    }
}
