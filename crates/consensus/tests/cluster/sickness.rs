//! A member that is alive, but far slower than the others.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use tidemark_consensus::Sickness;
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, seconds};

const WRITE_INTERVAL: Duration = Duration::from_millis(20);
const WRITE_BYTES: usize = 20_000;
const BYTES_PER_SECOND: usize = 50 * WRITE_BYTES;

/// A cluster under steady writes, which do not wait for each other.
struct Trial {
    cluster: Cluster,
    /// These run for a tenth of the time.
    starved: Vec<usize>,
    /// How long each value took to be confirmed, if it was.
    latencies: Arc<Mutex<Vec<Option<Duration>>>>,
}

impl Trial {
    async fn start(size: usize, seed: u64) -> Self {
        let mut trial = Self {
            cluster: Cluster::start(size, seed).await,
            starved: Vec::new(),
            latencies: Arc::default(),
        };
        trial.write_for(3, 0).await;
        trial
    }

    fn sicken(&mut self, member: usize, sickness: Sickness, link_percent: usize) {
        let Cluster {
            network, members, ..
        } = &self.cluster;
        match sickness {
            Sickness::Processor => self.starved.push(member),
            Sickness::Link => network.limit_from(member, BYTES_PER_SECOND * link_percent / 100),
            Sickness::Disk => members[member]
                .disk
                .set_sync_delay(Duration::from_millis(500)),
        }
    }

    fn heal(&mut self) {
        self.starved.clear();
        for (number, member) in self.cluster.members.iter().enumerate() {
            self.cluster.network.limit_from(number, usize::MAX);
            member.disk.set_sync_delay(Duration::from_millis(2));
        }
    }

    /// Returns how many of those writes, apart from the last, were not confirmed within 250 ms.
    async fn write_for(&mut self, duration_seconds: u64, through: usize) -> usize {
        let first = self.latencies.lock().len();
        for value in (first..).take(50 * duration_seconds as usize) {
            let mut command = vec![0; WRITE_BYTES];
            self.cluster.random.fill(&mut command[8..]);
            command[..8].copy_from_slice(&value.to_be_bytes());
            self.latencies.lock().push(None);
            let (node, latencies) = (self.cluster.node(through), self.latencies.clone());
            tokio::spawn(async move {
                let began = Instant::now();
                let outcome = node.propose(command.into()).await;
                latencies.lock()[value] = outcome.ok().map(|_| began.elapsed());
            });
            for member in &self.starved {
                self.cluster.set_frozen(*member, value % 10 != 9);
            }
            sleep(WRITE_INTERVAL).await;
        }
        let latencies = self.latencies.lock();
        let is_late = |it: &&Option<Duration>| it.is_none_or(|it| it.as_millis() > 250);
        latencies[first..latencies.len() - 13]
            .iter()
            .filter(is_late)
            .count()
    }

    fn sick(&self) -> Vec<(usize, Sickness)> {
        let sickness = |member| Some((member, self.cluster.status(member).sickness?));
        Vec::from_iter(self.cluster.running().into_iter().filter_map(sickness))
    }

    /// The leader of the latest term, and that term.
    fn leader(&self) -> (usize, u64) {
        let members = self.cluster.running().into_iter();
        let leaders = members.filter(|it| self.cluster.status(*it).is_leader());
        let terms = leaders.map(|it| (it, self.cluster.status(it).term));
        terms.max_by_key(|(_, term)| *term).unwrap()
    }

    async fn assert_holds_each_confirmed_write_once(&self) {
        let mut values = self.cluster.client(0).read().await.unwrap();
        self.cluster.assert_holds(&values).await;
        values.sort_unstable();
        assert!(values.is_sorted_by(|a, b| a < b));
        for (value, latency) in (0..).zip(&*self.latencies.lock()) {
            assert!(latency.is_none() || values.binary_search(&value).is_ok());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sick_leader_is_replaced_and_named_until_it_has_healed() {
    use Sickness::*;
    let cases = [
        (Link, 80),
        (Link, 50),
        (Link, 10),
        (Processor, 0),
        (Disk, 0),
    ];
    for (seed, (sickness, link_percent)) in (0..20).zip(cases.into_iter().cycle()) {
        let case = format!("seed {seed}: {sickness}");
        let mut trial = Trial::start(if seed < 15 { 3 } else { 5 }, seed).await;
        let (leader, follower, _) = trial.cluster.roles().await;
        trial.sicken(leader, sickness, link_percent);
        trial.write_for(4, follower).await;
        let successor = trial.leader();
        assert_ne!(successor.0, leader, "{case}");
        // A starved member has few ticks, so it takes longer to find itself sick.
        assert_eq!(trial.write_for(4, follower).await, 0, "{case}");
        // One that falls silent is replaced as a dead one is, perhaps before it has noticed.
        assert!(
            trial.sick() == [(leader, sickness)] || link_percent == 10,
            "{case}"
        );
        assert_eq!(trial.write_for(20, follower).await, 0, "{case}");
        trial.heal();
        trial.write_for(15, follower).await;
        assert_eq!(
            (trial.sick(), trial.leader()),
            (vec![], successor),
            "{case}"
        );
        sleep(seconds(1)).await;
        trial.assert_holds_each_confirmed_write_once().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sick_follower_is_named_and_neither_delays_nor_deposes_the_leader() {
    for sickness in [Sickness::Link, Sickness::Processor, Sickness::Disk] {
        let mut trial = Trial::start(3, 1).await;
        let ((leader, follower, _), before) = (trial.cluster.roles().await, trial.leader());
        match sickness {
            Sickness::Link => {
                (trial.cluster.network).limit_towards(follower, BYTES_PER_SECOND * 9 / 10)
            }
            _ => trial.sicken(follower, sickness, 0),
        }
        assert_eq!(trial.write_for(10, leader).await, 0, "{sickness}");
        assert_eq!(
            (trial.sick(), trial.leader()),
            (vec![(follower, sickness)], before)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn leadership_does_not_wander_among_members_that_are_equally_slow() {
    // A link that is too thin for any leader shows only on the leader, so one other is tried.
    let cases = [
        (Sickness::Link, 1),
        (Sickness::Processor, 0),
        (Sickness::Disk, 0),
    ];
    for (seed, (sickness, most_changes)) in (0..9).zip(cases.into_iter().cycle()) {
        let mut trial = Trial::start(3, seed).await;
        let mut leaders = vec![trial.leader()];
        (0..3).for_each(|member| trial.sicken(member, sickness, 95));
        for _ in 0..12 {
            trial.write_for(5, leaders.last().unwrap().0).await;
            leaders.push(trial.leader());
        }
        leaders.dedup();
        assert!(
            leaders.len() <= 1 + most_changes,
            "seed {seed}: {sickness}: {leaders:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn leaders_that_fall_sick_one_after_another_are_all_replaced() {
    let mut trial = Trial::start(3, 1).await;
    for _ in 0..5 {
        let leader = trial.leader().0;
        trial.sicken(leader, Sickness::Link, 70);
        trial.write_for(4, (leader + 1) % 3).await;
        assert_ne!(trial.leader().0, leader);
        trial.heal();
        trial.write_for(12, leader).await;
    }
    sleep(seconds(1)).await;
    trial.assert_holds_each_confirmed_write_once().await;
}
