//! Members compare their states at equal places in the log, and one that is outvoted stops.
//!
//! Raft compares only terms and indexes. It cannot see two logs that hold different entries under
//! the same numbers, a bug in the state machine, or damaged memory. So every few seconds the leader
//! logs an entry at which each member takes a digest of its state. The digests travel in reports.

use std::collections::VecDeque;

use tokio::sync::oneshot;

use super::{Engine, Event, Exit, Readiness};
use crate::MemberId;
use crate::applier::Job;
use crate::config::ELECTION_TICKS;
use crate::wire::{Entry, StateDigest};

/// About five seconds with the default election timeout.
const INTERVAL_TICKS: u64 = 6 * ELECTION_TICKS;
/// A member that lags by fewer rounds than this can still compare.
const DIGESTS_KEPT: usize = 3;

#[derive(Default)]
pub struct Comparison {
    /// This member's latest digests, oldest first.
    pub digests: VecDeque<StateDigest>,
    /// The round after the last that was applied, so that a new leader carries the count on.
    next_round: u64,
    /// The tick at which a round was last proposed or applied.
    last_round_at: u64,
    /// One digest at a time bounds the threads and the frozen states that this holds.
    is_digesting: bool,
    /// The index of the last difference that was logged.
    logged_index: u64,
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn tick_comparison(&mut self) {
        let is_due = self.now >= self.comparison.last_round_at + INTERVAL_TICKS;
        let has_company = self.membership.members.len() > 1 && self.membership.history != 0;
        if is_due && has_company && self.may_change() {
            self.comparison.last_round_at = self.now;
            self.append(Entry::with_comparison(self.comparison.next_round));
        }
    }

    /// Call for each committed entry, just after handing it to the applier.
    pub(super) fn take_digest_if_asked(&mut self, index: u64, round: Option<u64>) {
        let Some(round) = round else { return };
        let comparison = &mut self.comparison;
        (comparison.next_round, comparison.last_round_at) = (round + 1, self.now);
        // A member that is catching up applies its backlog in bulk, and cannot stop at this entry.
        if self.readiness != Readiness::Serving || comparison.is_digesting {
            return;
        }
        comparison.is_digesting = true;
        let (sender, digester) = oneshot::channel();
        self.submit(Job::Digest(round, sender));
        self.in_background("digest", async move {
            let digest = digester.await.ok().map(|digester| digester());
            Event::Digested(digest.map(|digest| StateDigest { index, digest }))
        });
    }

    pub(super) fn handle_digest(&mut self, digest: Option<StateDigest>) {
        let comparison = &mut self.comparison;
        comparison.is_digesting = false;
        comparison.digests.extend(digest);
        if comparison.digests.len() > DIGESTS_KEPT {
            comparison.digests.pop_front();
        }
        self.shared.metrics.state_digests.inc();
        self.compare_digests();
    }

    pub(super) fn compare_digests(&mut self) {
        for own in self.comparison.digests.clone() {
            let digest_of = |id: MemberId| {
                let peer = self.peers.get(&id).filter(|peer| peer.is_compatible)?;
                let mut digests = peer.report.as_ref()?.digests.iter();
                Some((id, digests.find(|its| its.index == own.index)?.digest))
            };
            let voters = self.membership.voters().filter_map(digest_of);
            let differing: Vec<_> = voters.filter(|(_, its)| *its != own.digest).collect();
            if differing.is_empty() {
                continue;
            }
            let others = self.membership.names(differing.iter().map(|(id, _)| *id));
            let finding = format!(
                "its state at log entry {} differs from that of {others}",
                own.index
            );
            let holders = |digest| differing.iter().filter(|(_, its)| *its == digest).count();
            if differing
                .iter()
                .any(|(_, digest)| holders(*digest) >= self.membership.majority())
            {
                self.exit = Some(Exit::Diverged(finding));
                return;
            }
            if self.comparison.logged_index < own.index {
                self.comparison.logged_index = own.index;
                self.shared.metrics.state_mismatches.inc();
                tracing::error!("this member is not outvoted, but {finding}");
            }
        }
    }
}
