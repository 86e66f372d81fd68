//! Decides what a member does about a diagnosis, and for how long. It counts ticks.
//!
//! Taking the load off a sick member hides its symptoms, and a load that is too much for any leader
//! makes each look sick in turn. Both would swing back and forth without the memory that is kept here.

use crate::Sickness;
use crate::config::ELECTION_TICKS;

/// A diagnosis must hold for this long. The members' reports of one trouble come at different times, and
/// a pause stays in their medians for a second after its end.
const CONFIRMATION_TICKS: u64 = 21;
/// One late path needs longer, since a leader that loses packets may be lucky on the others for a while.
const ONE_PATH_TICKS: u64 = 5 * CONFIRMATION_TICKS;
/// For how long a member counts as sick after its last symptom: 10 s, and at most 160 s.
const FIRST_REST_TICKS: u64 = 12 * ELECTION_TICKS;
const LONGEST_REST_TICKS: u64 = 16 * FIRST_REST_TICKS;
/// For 3 s after a rest, one late tick is a relapse. A diagnosis would keep its writers waiting for seconds.
const TRIAL_TICKS: u64 = 50;
/// A leader that has been well for 10 s shows that the load is not too much for every member.
const PROOF_TICKS: u64 = 12 * ELECTION_TICKS;
/// After ten minutes, a member that was deposed may well have healed.
const RESTRAINT_TICKS: u64 = 700 * ELECTION_TICKS;

/// The diagnoses at one tick.
#[derive(Clone, Copy)]
pub struct Findings {
    pub own: Option<Sickness>,
    /// Whether this very tick shows a symptom of the member's own, which may be chance.
    pub is_late_now: bool,
    /// Whether the path from the leader is late, although the leader is quick.
    pub is_log_late: bool,
    pub is_leader_sick: bool,
    /// A leader is neither sick nor quick if the others are slow too.
    pub is_leader_quick: bool,
}

#[derive(Default)]
pub struct Treatment {
    /// For how many ticks in a row this member was found sick, the leader was, and the leader was quick.
    sick_for: u64,
    leader_sick_for: u64,
    leader_well_for: u64,
    log_late_for: u64,
    sickness: Option<Sickness>,
    last_sickness: Option<Sickness>,
    rest_until: u64,
    rest_ticks: u64,
    /// While this is set, the member helps to depose nobody. So with three members, a successor that
    /// does no better stays.
    deposed_at: Option<u64>,
}

impl Treatment {
    pub fn tick(&mut self, now: u64, findings: Findings) {
        let count = |ticks: &mut u64, holds: bool| *ticks = if holds { *ticks + 1 } else { 0 };
        count(&mut self.sick_for, findings.own.is_some());
        count(&mut self.log_late_for, findings.is_log_late);
        count(&mut self.leader_sick_for, findings.is_leader_sick);
        count(&mut self.leader_well_for, findings.is_leader_quick);
        let is_over = |at: &mut u64| {
            self.leader_well_for.min(now - *at) >= PROOF_TICKS || now >= *at + RESTRAINT_TICKS
        };
        self.deposed_at.take_if(is_over);

        let confirmed = findings.own.filter(|_| self.sick_for >= CONFIRMATION_TICKS);
        let confirmed =
            confirmed.or((self.log_late_for >= ONE_PATH_TICKS).then_some(Sickness::Link));
        let is_on_trial = self.sickness.is_none() && now < self.rest_until + TRIAL_TICKS;
        let confirmed = confirmed.or(self
            .last_sickness
            .filter(|_| is_on_trial && findings.is_late_now));
        if confirmed.is_some() {
            self.last_sickness = confirmed;
            if self.sickness.is_none() {
                self.rest_ticks = match now < self.rest_until + self.rest_ticks {
                    true => LONGEST_REST_TICKS.min(2 * self.rest_ticks),
                    false => FIRST_REST_TICKS,
                };
            }
            (self.sickness, self.rest_until) = (confirmed, now + self.rest_ticks);
        } else if now >= self.rest_until {
            self.sickness = None;
        }
    }

    /// Another member wants this one to stop leading.
    pub fn note_deposal(&mut self, now: u64) {
        self.deposed_at = Some(now);
    }

    pub fn note_new_term(&mut self) {
        self.leader_sick_for = 0;
    }

    pub fn sickness(&self) -> Option<Sickness> {
        self.sickness
    }

    pub fn wants_other_leader(&self) -> bool {
        self.leader_sick_for >= CONFIRMATION_TICKS && self.deposed_at.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WELL: Findings = Findings {
        own: None,
        is_late_now: false,
        is_log_late: false,
        is_leader_sick: false,
        is_leader_quick: true,
    };

    #[derive(Default)]
    struct Member(Treatment, u64);

    impl Member {
        fn seconds_until(&mut self, findings: Findings, holds: fn(&Treatment) -> bool) -> u64 {
            let began = self.1;
            while !holds(&self.0) {
                self.1 += 1;
                self.0.tick(self.1, findings);
            }
            (self.1 - began) * 60 / 1000
        }
    }

    #[test]
    fn each_relapse_doubles_the_rest_and_every_rest_ends() {
        let mut member = Member::default();
        let rest = |member: &mut Member| {
            let own = Some(Sickness::Link);
            member.seconds_until(Findings { own, ..WELL }, |it| it.sickness().is_some());
            member.seconds_until(WELL, |it| it.sickness().is_none())
        };
        assert_eq!(
            [(); 6].map(|()| rest(&mut member)),
            [10, 20, 40, 80, 161, 161]
        );
        member.1 += LONGEST_REST_TICKS;
        assert_eq!(rest(&mut member), 10);
    }

    #[test]
    fn one_late_tick_counts_only_just_after_a_rest() {
        for (ticks_later, expected) in [(1, Some(Sickness::Link)), (TRIAL_TICKS, None)] {
            let (mut member, own) = (Member::default(), Some(Sickness::Link));
            member.seconds_until(Findings { own, ..WELL }, |it| it.sickness().is_some());
            member.seconds_until(WELL, |it| it.sickness().is_none());
            (member.0).tick(
                member.1 + ticks_later,
                Findings {
                    is_late_now: true,
                    ..WELL
                },
            );
            assert_eq!(member.0.sickness(), expected);
        }
    }

    #[test]
    fn a_deposed_member_deposes_only_a_leader_that_has_done_better_or_much_later() {
        let (mut member, sick) = (
            Member::default(),
            Findings {
                is_leader_sick: true,
                is_leader_quick: false,
                ..WELL
            },
        );
        member.0.note_deposal(member.1);
        assert_eq!(
            member.seconds_until(sick, Treatment::wants_other_leader),
            588
        );
        member.0.note_deposal(member.1);
        assert_eq!(member.seconds_until(WELL, |it| it.deposed_at.is_none()), 10);
        assert_eq!(member.seconds_until(sick, Treatment::wants_other_leader), 1);
    }
}
