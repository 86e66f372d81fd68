//! Finds a member that is alive but far slower than the others, and replaces it if it leads.
//!
//! Each member reports its [`symptoms`]. From all reports it makes a [`diagnosis`] of itself and of the
//! leader, and [`treatment`] decides what follows. Once a majority wants another leader, its members stop
//! listening to this one, and hold an election as if it had died. A hand-over would have to wait behind
//! everything that is queued on the sick member's link. Raft is safe whatever messages are ignored.

mod diagnosis;
mod symptoms;
mod treatment;

use std::sync::atomic::Ordering;

use tokio::time::Instant;

use self::diagnosis::{Examination, SICK_FACTOR, nth_lowest};
use self::symptoms::{Observation, Symptoms};
use self::treatment::{Findings, Treatment};
use super::{Engine, Readiness};
use crate::config::SILENCE_TICKS;
use crate::wire::{Report, Vitals};
use crate::{MemberId, Sickness};

pub struct Health {
    began: Instant,
    symptoms: Symptoms,
    treatment: Treatment,
    /// The last leader that this member has known, and its term.
    leader: (MemberId, u64),
    /// Whether a majority wants that leader replaced.
    is_leader_deposed: bool,
}

impl Default for Health {
    fn default() -> Self {
        Self {
            began: Instant::now(),
            symptoms: Symptoms::default(),
            treatment: Treatment::default(),
            leader: Default::default(),
            is_leader_deposed: false,
        }
    }
}

impl Health {
    pub fn sickness(&self) -> Option<Sickness> {
        self.treatment.sickness()
    }

    /// Whether what `member` sends as the leader of `term` is to be ignored.
    pub fn is_deposed(&self, member: MemberId, term: u64) -> bool {
        self.is_leader_deposed && self.leader == (member, term)
    }

    fn micros(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn vitals(&self) -> Vitals {
        let health = &self.health;
        let deposes = health.treatment.wants_other_leader() && health.leader.0 != self.id;
        Vitals {
            is_serving: self.is_examined() && self.stop_by.is_none(),
            deposes_term: if deposes { health.leader.1 } else { 0 },
            sync_micros: self.writes.sync_ticks(self.now) * self.tick_micros(),
            ..health.symptoms.vitals(health.micros())
        }
    }

    /// After so many ticks, a sync is far slower than those of a majority of the other members.
    pub(super) fn ticks_of_sick_sync(&self) -> u64 {
        let syncs = self.vitals_of_peers().map(|(_, it)| it.sync_micros);
        let usual = nth_lowest(syncs, self.membership.majority()).unwrap_or(0);
        SICK_FACTOR * (usual / self.tick_micros())
    }

    fn tick_micros(&self) -> u64 {
        self.shared.config.tick().as_micros() as u64
    }

    pub(super) fn note_vitals(&mut self, report: &Report) {
        let Some(vitals) = &report.vitals else { return };
        let health = &mut self.health;
        // An earlier incarnation of this member had another clock.
        let is_for_us = report.seen.contains(&self.incarnation);
        let echo = vitals.echoes.get(&self.id).copied().filter(|_| is_for_us);
        let now = health.micros();
        health
            .symptoms
            .hear(report.id, vitals.sent_micros, echo, now);
        if health.leader == (self.id, vitals.deposes_term) {
            health.treatment.note_deposal(self.now);
        }
        if vitals.deposes_term == self.raft.term {
            self.count_votes_against_leader();
        }
    }

    pub(super) fn tick_health(&mut self) {
        self.observe_self();
        if let Some(leader) = self.leader().map(|id| (id, self.raft.term))
            && std::mem::replace(&mut self.health.leader, leader) != leader
        {
            self.health.treatment.note_new_term();
        }
        let own = self.vitals();
        // A sick leader may be silent to each follower in turn, which brings no election.
        let leader = self.health.leader.0;
        let of_leader = (self.peers.get(&leader))
            .and_then(|peer| Some((leader, peer.report.as_ref()?.vitals.as_ref()?)));
        let all = (self.vitals_of_peers().chain(of_leader)).chain([(self.id, &own)]);
        let examination = Examination {
            vitals: all.filter(|(_, vitals)| vitals.is_serving).collect(),
            majority: self.membership.majority(),
            tick: self.shared.config.tick(),
        };
        let findings = Findings {
            own: examination.diagnose(self.id),
            is_late_now: u128::from(self.health.symptoms.latest_delay())
                > examination.tick.as_micros() / 2,
            is_log_late: examination.is_log_late(self.id, leader),
            is_leader_sick: examination.diagnose(leader).is_some(),
            is_leader_quick: examination.is_quick(leader),
        };
        self.health.treatment.tick(self.now, findings);
        self.count_votes_against_leader();
        self.publish_sickness();
    }

    /// A disk that stalls now and then must still come to count as sick.
    fn is_examined(&self) -> bool {
        self.readiness == Readiness::Serving || self.is_waiting_for_disk
    }

    fn observe_self(&mut self) {
        let tick_micros = self.tick_micros();
        let seen = Observation {
            now: self.health.micros(),
            tick_micros,
            // A write of a moment ago belongs to the tick before.
            sync_wait_micros: self.writes.ticks_waited(self.now).saturating_sub(1) * tick_micros,
            given_to_applier: (self.raft.raft_log.applied).min(self.raft.raft_log.persisted),
            applied: self.shared.applied.load(Ordering::Relaxed),
        };
        let symptoms = &mut self.health.symptoms;
        symptoms.retain_peers(|id| self.peers.contains_key(&id));
        symptoms.tick(seen, SILENCE_TICKS * tick_micros);
        if !self.is_examined() {
            self.health.symptoms.forget_delays();
        }
    }

    fn vitals_of_peers(&self) -> impl Iterator<Item = (MemberId, &Vitals)> {
        let vitals = |id| Some((id, self.live_report(id)?.vitals.as_ref()?));
        self.membership.voters().filter_map(vitals)
    }

    fn count_votes_against_leader(&mut self) {
        let (leader, term) = self.health.leader;
        let others = (self.vitals_of_peers())
            .filter(|(_, it)| it.deposes_term == term)
            .count();
        let is_deposed = term == self.raft.term
            && leader != self.id
            && self.raft.promotable()
            && self.health.treatment.wants_other_leader()
            && 1 + others >= self.membership.majority();
        if !std::mem::replace(&mut self.health.is_leader_deposed, is_deposed) && is_deposed {
            tracing::warn!(
                leader = self.membership.names([leader]),
                "the leader is far slower than the other members, who elect another"
            );
            self.reports_due = true;
            self.abandon_leader();
        }
    }

    fn publish_sickness(&self) {
        let sickness = self.health.sickness();
        let change =
            |it: &mut crate::Status| std::mem::replace(&mut it.sickness, sickness) != sickness;
        if self.shared.status.send_if_modified(change) {
            self.shared.metrics.set_sickness(sickness);
            match sickness {
                Some(sickness) => tracing::warn!("this member is sick: {sickness}"),
                None => tracing::info!("this member no longer counts as sick"),
            }
        }
    }
}
