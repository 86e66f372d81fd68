//! Seeded suspensions among three or five members, with old disks, overrules, and dials that take
//! several ticks.

use std::time::Duration;

use rand::seq::SliceRandom;
use tidemark_consensus::MemoryDisk;
use tokio::time::sleep;

use super::{Run, check_seeds_among};
use crate::harness::{Cluster, name, seconds};

const SEEDS: &str = "0..24";
const ROUNDS: usize = 4;

impl Run {
    /// Draws anew how long each machine's dials take.
    fn delay_dials(&mut self) {
        for machine in 0..self.cluster.members.len() {
            let delay = Duration::from_millis([0, 100, 250, 400][self.below(4)]);
            self.cluster.network.delay_dials(machine, delay);
        }
    }

    /// Suspends fewer than half of the members. Returns those, and the rest, each in a random order.
    async fn suspend_some(&mut self) -> (Vec<usize>, Vec<usize>) {
        let mut rest = self.cluster.running();
        rest.shuffle(&mut self.cluster.random);
        let most = rest.len() / 2;
        let count = if self.below(4) == 0 { 1 } else { most };
        let away = Vec::from_iter(rest.drain(..count));
        for machine in &away {
            self.cluster.suspend(*machine).await;
        }
        self.pause().await;
        (away, rest)
    }

    async fn cut_all_power(&mut self) {
        for machine in self.cluster.running() {
            self.cluster.cut_power(machine).await;
        }
    }
}

/// After each suspension the power fails, and as many disks go back as the promise allows.
async fn run_old_disks(seed: u64) {
    let size = [3, 5][seed as usize % 2];
    let mut run = Run::new(Cluster::start(size, seed).await);
    let copy_disks = |run: &Run| -> Vec<MemoryDisk> {
        Vec::from_iter(run.cluster.members.iter().map(|it| it.disk.copy()))
    };
    let first_copies = copy_disks(&run);
    for _ in 0..ROUNDS {
        run.delay_dials();
        let (away, rest) = run.suspend_some().await;
        let latest_copies = copy_disks(&run);
        if rest.len() > 2 && run.below(3) > 0 {
            run.cluster.kill(*rest.last().unwrap()).await;
        }
        away.iter().for_each(|machine| run.boot(*machine));
        run.cluster
            .until("a suspended member votes again", || {
                away.iter().any(|it| run.serves(*it))
            })
            .await;
        sleep(seconds(2)).await;

        let voters = run.cluster.voters(rest[0]);
        run.cut_all_power().await;
        let copies = [&first_copies, &latest_copies][run.below(2)];
        for machine in &rest[..(voters - 1) / 2] {
            run.cluster.members[*machine].disk = copies[*machine].copy();
        }
        rest.iter().for_each(|machine| run.boot(*machine));
        sleep(seconds(3)).await;
        run.pause().await;
        run.heal();
        run.cluster.settle().await;
    }
    run.assert_nothing_is_lost().await;
}

/// A suspended member is overruled while all others are down, and then those return.
async fn run_overrules(seed: u64) {
    let size = [3, 5][seed as usize % 2];
    let mut run = Run::new(Cluster::start(size, seed).await);
    let ended = run.cluster.status(0).history;
    run.delay_dials();
    let (away, rest) = run.suspend_some().await;
    let (founder, witness) = (away[0], rest[0]);
    // It then lacks a write, so the others may not simply join it.
    run.cluster.write(witness, 1).await;
    for machine in &rest[1..] {
        run.cluster.cut_power(*machine).await;
    }
    if run.below(3) == 0 {
        // It takes its new id, but no leader is left to name it.
        sleep(seconds(4)).await;
        run.boot(founder);
        sleep(seconds(2)).await;
    }
    run.cluster.cut_power(witness).await;
    run.boot(founder);
    sleep(seconds(4)).await;
    run.overrule(founder).await.unwrap();
    run.cluster.until_serving(founder).await;
    run.pause().await;

    let is_replacing = run.below(2) == 0;
    if is_replacing {
        for lost in &rest {
            let new = run.cluster.prepare_member(0);
            run.cluster.replace(*lost, new).await;
            run.cluster.list_only(new, [founder, new]);
            run.boot(new);
        }
        run.cluster.settle().await;
    } else {
        sleep(seconds(1)).await;
    }
    let members = run.cluster.status(founder).members;
    assert!(members.iter().any(|it| it.name == name(founder)));
    if !is_replacing && run.below(3) > 0 {
        run.cluster.kill(founder).await;
        run.boot(founder);
    }

    rest.iter().for_each(|machine| run.boot(*machine));
    sleep(seconds(6)).await;
    for machine in &rest {
        let status = run.cluster.status(*machine);
        assert_eq!(status.history, ended, "a write was given up unasked");
        assert!(!run.serves(*machine), "the ended history serves");
    }
    if is_replacing {
        for machine in &rest {
            run.cluster.kill(*machine).await;
        }
    } else {
        run.heal();
        sleep(seconds(3)).await;
        run.bring_all_over_to(witness).await;
    }
    run.assert_nothing_is_lost().await;
}

#[test]
fn no_old_disk_from_before_or_during_a_suspension_loses_a_write() {
    check_seeds_among(SEEDS, run_old_disks);
}

#[test]
fn the_overrule_of_a_suspended_member_ends_the_others_history() {
    check_seeds_among(SEEDS, run_overrules);
}
