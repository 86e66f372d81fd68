//! Of two processes that run as one member, only the later counts.
//!
//! A process that hangs and is replaced may wake up, still trusting its disk. So each process
//! claims a *generation* above all that it has heard of, and takes part only once those that
//! vouch for it pass that on. `journal/recovery.md` has the argument.

use std::collections::BTreeMap;

use rand::RngExt;

use super::Engine;
use crate::MemberId;
use crate::membership::random_id;
use crate::wire::Report;

#[derive(Default)]
pub struct Generations {
    /// This incarnation's, or zero until it has claimed one.
    pub own: u64,
    /// The tick at which it did.
    pub claimed_at: u64,
    /// The highest that is known of each member.
    pub highest: BTreeMap<MemberId, u64>,
}

impl Generations {
    fn is_outdated(&self, member: MemberId, generation: u64) -> bool {
        generation != 0 && self.highest.get(&member) > Some(&generation)
    }

    /// Whether a later process has taken the place of the sender.
    pub fn outdates(&self, report: &Report) -> bool {
        self.is_outdated(report.id, report.generation)
    }
}

impl<R: Send + 'static> Engine<R> {
    /// Only a process that enough members listen to may claim, so a stray never ousts the real one.
    pub(super) fn claim_generation(&mut self) {
        let highest = self.generations.highest.entry(self.id).or_default();
        // The clock matters only if all others lost power before they had saved the highest.
        // The random step keeps two claims apart that start from the same number.
        *highest = self.shared.clock().max(*highest) + self.random.random_range(1..1_000);
        (self.generations.own, self.generations.claimed_at) = (*highest, self.now);
        self.reports_due = true;
    }

    /// Takes on what a peer knows, and stops counting every process that this outdates.
    pub(super) fn learn_generations(&mut self, report: &Report) {
        let mut has_news = false;
        for (member, generation) in &report.generations {
            // Those that have left are forgotten, or the list would grow for ever.
            if self.membership.member(*member).is_none() {
                continue;
            }
            let highest = self.generations.highest.entry(*member).or_default();
            has_news |= *generation > *highest;
            *highest = (*highest).max(*generation);
            if let Some(peer) = self.peers.get_mut(member)
                && (peer.report.as_ref()).is_some_and(|its| self.generations.outdates(its))
                && std::mem::take(&mut peer.is_compatible)
            {
                self.forget_progress(*member);
            }
        }
        if has_news {
            self.reports_due = true;
            self.save_identity();
        }
    }

    pub(super) fn is_replaced(&self) -> bool {
        self.generations.is_outdated(self.id, self.generations.own)
    }

    /// Starts over as a new incarnation, whose state is merely an old disk of this member.
    pub(super) fn give_way_to_later_process(&mut self) {
        let reason = "another process has run as this member since this one started; asking the \
                      other members whether this disk is current";
        tracing::warn!("{reason}");
        self.distrust(reason.to_owned());
        self.proposals.abandon_sent();
        (self.incarnation, self.incarnated_at) = (random_id(&mut self.random), self.now);
        self.generations.own = 0;
        self.peers.clear();
        self.link_members();
    }
}
