//! One of three caches behind a balancer falls sick, and heals.

use std::time::Duration;

use anyhow::ensure;
use rand::RngExt;
use rand::rngs::StdRng;

use super::World;
use crate::network::{Harm, Host, Impairment};
use crate::process::now;
use crate::scenario::pick;

const FALLS_SICK: Duration = Duration::from_secs(8);
const IS_RELIEVED: Duration = Duration::from_secs(18);
const HEALS: Duration = Duration::from_secs(30);
/// Of a second, a starved process runs for only two such times.
const TIME_SLICE: Duration = Duration::from_millis(40);

impl World {
    pub(super) fn sicken_a_cache(&mut self, random: &mut StdRng) -> anyhow::Result<()> {
        let sick = random.random_range(self.scenario.balanced());
        let harm = pick(random, &[None, Some(Harm::Lossy), Some(Harm::Thin)]);
        self.step_until(FALLS_SICK)?;
        tracing::info!(sick, ?harm, "FAULT");
        let everybody = Vec::from_iter(0..=self.scenario.client_host());
        let ways = [(vec![sick], everybody.clone()), (everybody, vec![sick])];
        let harms = [harm, harm.filter(|it| *it == Harm::Lossy)]
            .into_iter()
            .flatten();
        for ((from, to), kind) in ways.into_iter().zip(harms) {
            self.network.impair(Impairment {
                from,
                to,
                kind,
                until: HEALS,
            });
        }
        while now() < HEALS {
            let next = now() + Duration::from_millis(500);
            if harm.is_none() {
                self.machines[sick].freeze(next - TIME_SLICE, true);
            }
            self.step_until(next)?;
            let share = self.share_of(sick);
            ensure!(
                now() < IS_RELIEVED || share == 0.0,
                "kept clients: {share:.2} of its share at {:?}, with {harm:?}",
                now()
            );
        }
        self.step_until(HEALS + Duration::from_secs(20))?;
        let share = self.share_of(sick);
        ensure!(share < 0.25, "hasty return: {share:.2} of its share");

        let end = self.scenario.fault_time.end;
        self.step_until(end - Duration::from_secs(20))?;
        let (share, dials) = (self.share_of(sick), self.network.balancer.dials());
        ensure!(share > 0.75, "slow return: {share:.2} of its share");
        self.step_until(end)?;
        let moved = self.network.balancer.dials() - dials;
        ensure!(moved == 0, "no rest: {moved} watchers have moved");
        Ok(())
    }

    fn share_of(&self, cache: Host) -> f64 {
        let watchers_of = |host| self.network.balancer.watchers_of(host) as f64;
        let all: f64 = self.scenario.balanced().map(watchers_of).sum();
        watchers_of(cache) * self.scenario.balanced().len() as f64 / all
    }
}
