//! Decides whether a member is sick, from what all have measured. It reads no clock.
//!
//! A member is *sick* if it is far slower than a majority that could do without it. So when all are
//! equally slow nobody is sick, and neither is a member that the cluster needs.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::wire::Vitals;
use crate::{MemberId, Sickness};

/// How many times slower than the majority a sick member is.
pub const SICK_FACTOR: u64 = 4;

/// The latest vitals of the voters that serve and were heard lately.
pub struct Examination<'a> {
    pub vitals: BTreeMap<MemberId, &'a Vitals>,
    pub majority: usize,
    /// Delays count in proportion to this, and so to the election timeout.
    pub tick: Duration,
}

impl Examination<'_> {
    pub fn diagnose(&self, patient: MemberId) -> Option<Sickness> {
        let (vitals, others) = (self.vitals.get(&patient)?, self.delay_without(patient)?);
        let tick = self.tick.as_micros() as u64;
        // A slow path may be the fault of its other end, so only the one that completes a majority counts.
        let link = nth_lowest(self.links_of(patient, patient), self.majority - 1)?;
        // A starved process answers late over any link, so that cause comes first. A slow disk delays no
        // write while a majority is quicker, and a snapshot can make it slow for a while.
        let symptoms = [
            (Sickness::Processor, vitals.processor_micros, tick / 2),
            (Sickness::Link, link, tick / 2),
            (Sickness::Disk, vitals.disk_micros, 4 * tick),
        ];
        let mut symptoms = symptoms.into_iter();
        let found = symptoms.find(|&(_, delay, least)| delay > least.max(SICK_FACTOR * others));
        found.map(|(sickness, ..)| sickness)
    }

    /// Whether `leader` is on time for a majority, and not for `follower`. A fair queue on a thin link
    /// delays only the path that brings the log.
    pub fn is_log_late(&self, follower: MemberId, leader: MemberId) -> bool {
        let is_late = |delay| u128::from(delay) > self.tick.as_micros();
        self.vitals.contains_key(&follower)
            && self.is_quick(leader)
            && self.link(follower, leader).is_some_and(is_late)
    }

    /// Whether `member` and its paths to a majority are on time.
    pub fn is_quick(&self, member: MemberId) -> bool {
        let delay = self.vitals.get(&member).and_then(|vitals| {
            let link = nth_lowest(self.links_of(member, member), self.majority - 1)?;
            Some(link.max(vitals.processor_micros))
        });
        delay.is_some_and(|delay| u128::from(delay) <= self.tick.as_micros() / 2)
    }

    /// The longest delay within the quickest majority that leaves out `absent`.
    fn delay_without(&self, absent: MemberId) -> Option<u64> {
        let others = self.vitals.iter().filter(|(id, _)| **id != absent);
        let delays = others.filter_map(|(id, vitals)| {
            let link = nth_lowest(self.links_of(*id, absent), self.majority - 1)?;
            Some(link.max(vitals.processor_micros).max(vitals.disk_micros))
        });
        nth_lowest(delays, self.majority)
    }

    /// The delay between two members, by the end that finds it longer.
    fn link(&self, one: MemberId, other: MemberId) -> Option<u64> {
        let measured = |from, to| self.vitals[&from].link_micros.get(&to).copied();
        measured(one, other).max(measured(other, one))
    }

    /// The delay between `member` and each other but `absent`.
    fn links_of(&self, member: MemberId, absent: MemberId) -> impl Iterator<Item = u64> {
        let others = (self.vitals.keys()).filter(move |id| ![member, absent].contains(id));
        others.filter_map(move |other| self.link(member, *other))
    }
}

/// Counts from one.
pub fn nth_lowest(values: impl Iterator<Item = u64>, nth: usize) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(nth.checked_sub(1)?).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who of `voters` is sick, given the milliseconds of each live one's processor, link and disk.
    fn sick(voters: usize, members: &[[u64; 3]]) -> Vec<(MemberId, Sickness)> {
        let vitals = Vec::from_iter(members.iter().map(|[processor, link, disk]| {
            Vitals {
                processor_micros: 1000 * processor,
                disk_micros: 1000 * disk,
                link_micros: ((0..).zip(members))
                    .map(|(id, other)| (id, 1000 * (processor + link + other[0] + other[1])))
                    .collect(),
                ..Vitals::default()
            }
        }));
        let examination = Examination {
            vitals: (0..).zip(&vitals).collect(),
            majority: voters / 2 + 1,
            tick: Duration::from_millis(60),
        };
        Vec::from_iter((0..5).filter_map(|id| Some((id, examination.diagnose(id)?))))
    }

    const WELL: [u64; 3] = [1, 1, 0];

    #[test]
    fn a_member_that_is_far_slower_than_a_majority_is_sick() {
        use Sickness::*;
        assert_eq!(sick(3, &[WELL, [90, 1, 0], WELL]), [(1, Processor)]);
        assert_eq!(sick(3, &[[1, 200, 0], WELL, WELL]), [(0, Link)]);
        assert_eq!(sick(3, &[WELL, WELL, [1, 1, 900]]), [(2, Disk)]);
        let two = [WELL, [1, 200, 0], WELL, [1, 1, 900], WELL];
        assert_eq!(sick(5, &two), [(1, Link), (3, Disk)]);
    }

    #[test]
    fn two_of_five_behind_one_slow_uplink_are_sick() {
        let is_behind = |id| id < 2;
        let vitals = [0, 1, 2, 3, 4].map(|id| Vitals {
            link_micros: (0..5)
                .map(|other| {
                    (
                        other,
                        400_000 * u64::from(is_behind(id) != is_behind(other)),
                    )
                })
                .collect(),
            ..Vitals::default()
        });
        let examination = Examination {
            vitals: (0..).zip(&vitals).collect(),
            majority: 3,
            tick: Duration::from_millis(60),
        };
        for id in 0..5 {
            assert_eq!(
                examination.diagnose(id),
                is_behind(id).then_some(Sickness::Link)
            );
        }
    }

    #[test]
    fn nobody_is_sick_who_is_needed_or_hardly_slower() {
        assert_eq!(sick(3, &[[90, 200, 900]; 3]), []);
        assert_eq!(sick(3, &[[9, 9, 120], WELL, WELL]), []);
        assert_eq!(sick(3, &[[1, 200, 0], WELL]), []);
        assert_eq!(sick(3, &[[1, 200, 0], WELL, [1, 1, 600]]), []);
        assert_eq!(sick(2, &[[1, 1, 900], WELL]), []);
        assert_eq!(sick(1, &[[900, 0, 900]]), []);
    }
}
