//! Members compare their states at equal places in the log, and one that is outvoted stops.
//!
//! Raft compares only terms and indexes. It cannot see two logs that hold different entries under
//! the same numbers, a bug in the state machine, or damaged memory. So every few seconds the leader
//! logs an entry at which each member takes a digest of its state. The digests travel in reports.
//!
//! A member that was refilled by another, or has installed its snapshot, is a *copy*: it shares whatever
//! was wrong with its source, so it is no second witness. It votes only against that source, until a digest of the whole
//! state has shown that every voter agrees with it.

use std::collections::VecDeque;

use tokio::sync::oneshot;

use super::{Engine, Event, Exit, Readiness};
use crate::applier::Job;
use crate::config::ELECTION_TICKS;
use crate::wire::{Entry, StateDigest};
use crate::{Coverage, Digester, MemberId};

/// About five seconds with the default election timeout.
const INTERVAL_TICKS: u64 = 6 * ELECTION_TICKS;
/// Rounds come more often if they would otherwise take longer than this, ten minutes, to cover the state.
const SWEEP_TICKS: u64 = 120 * INTERVAL_TICKS;
/// Rounds this close take a twentieth of a core, and cover 12 million keys in that time.
const SHORTEST_INTERVAL_TICKS: u64 = ELECTION_TICKS / 2;
/// A whole digest takes a core for a second for each 2 GB, and is repeated while members differ.
const WHOLE_INTERVAL_TICKS: u64 = 12 * INTERVAL_TICKS;
/// A member that lags by less than this can still compare.
const KEPT_TICKS: u64 = 3 * INTERVAL_TICKS;

#[derive(Default)]
pub struct Comparison {
    /// The digests of this member's latest rounds, oldest first.
    rounds: VecDeque<StateDigest>,
    /// Kept apart, because another member may finish it many rounds later.
    whole: Option<StateDigest>,
    /// The member that this one is a copy of, or zero.
    pub copied_from: MemberId,
    /// The index of the latest snapshot that was installed. Earlier digests are of another state.
    copied_at: u64,
    /// The round after the last that was applied, so that a new leader carries the count on.
    next_round: u64,
    /// As of the latest digest.
    rounds_to_cover: u64,
    /// The tick at which a comparison was last proposed or applied.
    last_round_at: u64,
    /// No whole comparison is proposed before this tick.
    next_whole_at: u64,
    /// One digest at a time bounds the threads and the frozen states that this holds.
    is_digesting: bool,
    /// The index of the last difference that was logged.
    logged_index: u64,
}

impl Comparison {
    /// Notes that the state now descends from that of `source` at `index`.
    pub fn note_copy(&mut self, source: MemberId, index: u64) {
        (self.copied_from, self.copied_at) = (source, index);
        (self.rounds, self.whole) = Default::default();
    }

    fn interval_ticks(&self) -> u64 {
        (SWEEP_TICKS / self.rounds_to_cover.max(1)).clamp(SHORTEST_INTERVAL_TICKS, INTERVAL_TICKS)
    }

    pub fn digests(&self) -> Vec<StateDigest> {
        self.rounds.iter().copied().chain(self.whole).collect()
    }
}

/// Another voter's digest at some index.
struct Vote {
    voter: MemberId,
    digest: u64,
    counts: bool,
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn tick_comparison(&mut self) {
        let is_due = self.now >= self.comparison.last_round_at + self.comparison.interval_ticks();
        let has_company = self.membership.members.len() > 1 && self.membership.history != 0;
        if is_due && has_company && self.may_change() {
            let coverage = match self.can_confirm_a_copy() {
                true => Coverage::Whole,
                false => Coverage::Round(self.comparison.next_round),
            };
            self.comparison.last_round_at = self.now;
            self.append(Entry::with_comparison(coverage));
        }
    }

    fn can_confirm_a_copy(&self) -> bool {
        // A member that shows a digest has caught up, and so will take the next one too.
        let taking_part = |id| self.live_report(id).filter(|its| !its.digests.is_empty());
        let mut reports = self.peers.keys().filter_map(|id| taking_part(*id));
        self.now >= self.comparison.next_whole_at
            && (self.comparison.copied_from != 0 || reports.any(|its| its.copied_from != 0))
            && self.other_voters().all(|id| taking_part(id).is_some())
    }

    fn other_voters(&self) -> impl Iterator<Item = MemberId> {
        self.membership.voters().filter(|id| *id != self.id)
    }

    /// Call for each committed entry, just after handing it to the applier.
    pub(super) fn take_digest_if_asked(&mut self, index: u64, coverage: Option<Coverage>) {
        let Some(coverage) = coverage else { return };
        let comparison = &mut self.comparison;
        comparison.last_round_at = self.now;
        match coverage {
            Coverage::Round(round) => comparison.next_round = round + 1,
            Coverage::Whole => comparison.next_whole_at = self.now + WHOLE_INTERVAL_TICKS,
        }
        // A member that is catching up applies its backlog in bulk, and cannot stop at this entry.
        if self.readiness != Readiness::Serving || comparison.is_digesting {
            return;
        }
        comparison.is_digesting = true;
        let (sender, digester) = oneshot::channel();
        self.submit(Job::Digest(coverage, sender));
        self.in_background("digest", async move {
            let Ok((digester, rounds_to_cover)) = digester.await else {
                return Event::Digested(None);
            };
            let digest = StateDigest {
                index,
                digest: combine(digester).await,
                is_whole: coverage == Coverage::Whole,
            };
            Event::Digested(Some((digest, rounds_to_cover)))
        });
    }

    pub(super) fn handle_digest(&mut self, taken: Option<(StateDigest, u64)>) {
        let comparison = &mut self.comparison;
        comparison.is_digesting = false;
        let (digest, rounds_to_cover) = taken.unzip();
        comparison.rounds_to_cover = rounds_to_cover.unwrap_or(1);
        match digest.filter(|digest| digest.index > comparison.copied_at) {
            Some(whole) if whole.is_whole => comparison.whole = Some(whole),
            round => comparison.rounds.extend(round),
        }
        while comparison.rounds.len() as u64 > KEPT_TICKS / comparison.interval_ticks() {
            comparison.rounds.pop_front();
        }
        self.shared.metrics.state_digests.inc();
        self.compare_digests();
    }

    fn vote_of(&self, voter: MemberId, index: u64) -> Option<Vote> {
        let peer = self.peers.get(&voter).filter(|peer| peer.is_compatible)?;
        let report = peer.report.as_ref()?;
        Some(Vote {
            voter,
            digest: report.digests.iter().find(|its| its.index == index)?.digest,
            counts: [0, self.id].contains(&report.copied_from),
        })
    }

    pub(super) fn compare_digests(&mut self) {
        for own in self.comparison.digests() {
            let votes = self.other_voters();
            let (agreeing, differing): (Vec<_>, Vec<_>) = votes
                .filter_map(|voter| self.vote_of(voter, own.index))
                .partition(|vote| vote.digest == own.digest);
            let is_confirmed = own.is_whole && agreeing.len() == self.other_voters().count();
            if is_confirmed && std::mem::take(&mut self.comparison.copied_from) != 0 {
                self.save_identity();
            }
            if differing.is_empty() {
                continue;
            }
            let others = self.membership.names(differing.iter().map(|it| it.voter));
            let finding = format!(
                "its state at log entry {} differs from that of {others}",
                own.index
            );
            let counted = || differing.iter().filter(|vote| vote.counts);
            let witnesses = |digest| counted().filter(|vote| vote.digest == digest).count();
            if counted().any(|vote| witnesses(vote.digest) >= self.membership.majority()) {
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

/// One part gives its own digest, as in the builds that knew of no more.
async fn combine(parts: Digester) -> u64 {
    let mut digest = 0_u64;
    for part in parts {
        digest = digest.rotate_left(1) ^ part;
        // Lets a shutdown through.
        tokio::task::yield_now().await;
    }
    digest
}

#[test]
fn a_larger_state_is_compared_more_often_so_that_a_sweep_takes_no_longer() {
    let interval_ticks = |rounds_to_cover| {
        let comparison = Comparison {
            rounds_to_cover,
            ..Comparison::default()
        };
        comparison.interval_ticks()
    };
    assert_eq!([0, 49, 120].map(interval_ticks), [INTERVAL_TICKS; 3]);
    for rounds in [121, 500, 1221] {
        assert!((SWEEP_TICKS * 4 / 5..=SWEEP_TICKS).contains(&(rounds * interval_ticks(rounds))));
    }
    assert_eq!(interval_ticks(1 << 20), SHORTEST_INTERVAL_TICKS);
}
