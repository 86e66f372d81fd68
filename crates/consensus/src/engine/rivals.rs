//! What a member does about a peer whose log is a fork of its own, or of another cluster, and how it
//! takes a peer's data in place of its own.
//!
//! It gives up its own only once the other has arrived. `journal/recovery.md` has the argument.

use std::io;

use rand::RngExt;

use super::own_disk::FetchWrites;
use super::snapshots::fetch;
use super::{Engine, Event, Exit, Restart};
use crate::config::ELECTION_TICKS;
use crate::runner::RESTORED_POSITION;
use crate::storage::snapshot::Staged;
use crate::wire::{Membership, Report};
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
    /// The last entry that it holds.
    index: u64,
    /// This member's id in `membership`.
    pub id: MemberId,
    pub membership: Membership,
    pub snapshot: Staged,
}

impl<R: Send + 'static> Engine<R> {
    /// Why this member must stay out of Raft, whatever a poll says.
    pub(super) fn objection(&self) -> Option<String> {
        self.peers.values().find_map(|peer| peer.objection.clone())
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
        if !report.has_data() {
            // It has nothing that could take the place of this member's data.
        } else if ours.has_forked_from(theirs) {
            self.judge_fork(report, theirs);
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
            && self.own_id_in(theirs).is_some()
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

    /// Leaves Raft, and takes the state of the peer in place of a forked log.
    pub(super) fn replace_data(&mut self, report: &Report, theirs: &Membership, why: &str) {
        let reason = format!(
            "{why}; waiting for the data of {}; {}",
            report.name,
            crate::recovery::OVERRULE_HINT
        );
        self.stand_down(report.id, reason);
        self.fetch_replacement(report, theirs);
    }

    /// Fetches the state of the peer, which keeps `theirs`, to start again from it.
    pub(super) fn fetch_replacement(&mut self, report: &Report, theirs: &Membership) {
        let Some(id) = self.own_id_in(theirs) else {
            self.exit = Some(Exit::Failed(Fatal::Removed));
            return;
        };
        let (source, name) = (report.id, &report.name);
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
                let writes = &FetchWrites::default();
                let writer = fetch(shared, &*disk, source, &url, &membership, salt, writes).await?;
                Ok(Box::new(Fetched {
                    source,
                    index: writer.index(),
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
        // The log may have grown meanwhile, and the operator may have chosen otherwise.
        let is_wanted = |fetched: &Fetched| {
            if self.membership.is_compatible(&fetched.membership) {
                (self.peers.get(&fetched.source)).is_some_and(|it| it.objection.is_some())
            } else {
                self.may_join(&fetched.membership, fetched.index)
            }
        };
        match result {
            Ok(fetched) if is_wanted(&fetched) => {
                self.exit = Some(Exit::Restart(Restart::Replaced(fetched)));
            }
            Ok(fetched) => {
                let disk = self.disk.clone();
                // If this fails, the next start removes it.
                let discarding = async move { drop(fetched.snapshot.discard(&*disk)) };
                self.workers.spawn("discard-snapshot", discarding);
            }
            Err(error) => {
                tracing::warn!(%error, "could not fetch a snapshot");
                self.shared.metrics.snapshot_failures.inc();
            }
        }
    }
}
