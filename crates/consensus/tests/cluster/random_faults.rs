//! Seeded faults under load. `CONSENSUS_SEEDS=17..18` replays one seed; a wider range runs more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use tidemark_consensus::{Error, Fatal, MemberId, MemoryDisk, Phase};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::seeded::{Told, seeds, simulate};
use crate::harness::{COMMAND_BYTES, Client, Cluster, name};

const FAULTS: usize = 50;

async fn write(client: Client, told: Arc<Mutex<Told>>) {
    loop {
        let value = told.lock().new_value();
        let outcome = client.node.propose(command(value, COMMAND_BYTES)).await;
        match outcome {
            Ok(place) => told.lock().note_write(place, value),
            Err(Error::Unknown) => {}
            Err(_) => drop(told.lock().refused.insert(value)),
        }
        sleep(Duration::from_millis(20 + value % 20)).await;
    }
}

async fn read(client: Client, told: Arc<Mutex<Told>>) {
    loop {
        let fresh_length = told.lock().fresh_length;
        if let Ok(values) = client.read().await {
            told.lock().note_read(&values, fresh_length);
        }
        told.lock().note_published(&client.published.lock().values);
        sleep(Duration::from_millis(25)).await;
    }
}

struct Run {
    cluster: Cluster,
    told: Arc<Mutex<Told>>,
    clients: BTreeMap<usize, [AbortOnDropHandle<()>; 2]>,
    copies: Vec<MemoryDisk>,
    /// Members whose disk was emptied or made old, and that have not served since.
    forgetful: BTreeSet<usize>,
    /// The member that is being removed and added again, and its old id.
    replacing: Option<(usize, MemberId)>,
}

impl Run {
    fn boot(&mut self, member: usize) {
        if !self.cluster.is_running(member) {
            self.cluster.boot(member);
        }
        let (client, told) = (self.cluster.client(member), self.told.clone());
        let tasks = [
            tokio::spawn(write(client.clone(), told.clone())),
            tokio::spawn(read(client, told)),
        ];
        self.clients
            .insert(member, tasks.map(AbortOnDropHandle::new));
    }

    /// Plays an operator who replaces a member, asking `through` what is left to do.
    async fn continue_replacing(&mut self, through: usize) {
        let Some((member, old_id)) = self.replacing.filter(|_| self.cluster.is_running(through))
        else {
            return;
        };
        let (node, status) = (self.cluster.node(through), self.cluster.status(through));
        match status
            .members
            .iter()
            .find(|listed| listed.name == name(member))
        {
            _ if status.phase != Phase::Serving => {}
            Some(listed) if listed.id == old_id => {
                drop(tokio::spawn(
                    async move { node.remove_member(old_id).await },
                ))
            }
            None => drop(tokio::spawn(async move {
                node.add_member(name(member), url(member), false).await
            })),
            Some(listed) if !listed.is_learner => self.replacing = None,
            Some(_) if self.cluster.has_exited(member) => {
                assert!(matches!(
                    self.cluster.exit_of(member).await,
                    Err(Fatal::Removed)
                ));
                self.cluster.wipe(member);
                self.copies[member] = MemoryDisk::default();
                self.boot(member);
            }
            Some(_) => {}
        }
    }

    async fn inject_fault(&mut self) {
        let through = self
            .cluster
            .random
            .random_range(0..self.cluster.members.len());
        self.continue_replacing(through).await;
        let cluster = &mut self.cluster;
        let size = cluster.members.len();
        self.forgetful.retain(|member| {
            !cluster.is_running(*member) || cluster.status(*member).phase != Phase::Serving
        });
        let leader = cluster
            .running()
            .into_iter()
            .find(|member| cluster.status(*member).is_leader());
        let member = leader
            .filter(|_| cluster.random.random_bool(0.3))
            .unwrap_or(cluster.random.random_range(0..size));
        let (other, fault) = (
            cluster.random.random_range(0..size),
            cluster.random.random_range(0..17),
        );
        tracing::info!(fault, member, other);
        if !cluster.is_running(member) {
            return self.boot(member);
        }
        let may_forget =
            self.forgetful.len() + usize::from(self.replacing.is_some()) < (size - 1) / 2;
        match fault {
            16 if may_forget
                && self.replacing.is_none()
                && cluster.status(member).phase == Phase::Serving =>
            {
                self.replacing = Some((member, cluster.status(member).id));
            }
            0 => cluster.kill(member).await,
            1 => cluster.cut_power(member).await,
            2 => {
                cluster.set_frozen(member, false);
                assert!(matches!(
                    cluster.terminate(member).await,
                    Ok(()) | Err(Fatal::Removed)
                ));
            }
            3 | 4 if may_forget => {
                cluster.kill(member).await;
                self.forgetful.insert(member);
                cluster.members[member].disk = if fault == 3 {
                    self.copies[member].copy()
                } else {
                    MemoryDisk::default()
                };
            }
            5 => self.copies[member] = cluster.members[member].disk.copy(),
            6 => cluster.isolate(member),
            7 => cluster.network.cut(member, other),
            8 => cluster.set_frozen(member, true),
            9 => cluster.members[member]
                .disk
                .set_sync_delay(Duration::from_millis(cluster.random.random_range(0..300))),
            10 => {
                for member in cluster.running() {
                    cluster.cut_power(member).await;
                }
                return self.heal();
            }
            _ => self.heal(),
        }
        if !self.cluster.is_running(member) && self.cluster.random.random_bool(0.6) {
            self.boot(member);
        }
    }

    fn heal(&mut self) {
        self.cluster.network.heal();
        for member in 0..self.cluster.members.len() {
            if !self.cluster.is_running(member) {
                self.boot(member);
            }
            self.cluster.set_frozen(member, false);
            self.cluster.members[member]
                .disk
                .set_sync_delay(Duration::from_millis(2));
        }
    }
}

/// Returns the final ledger.
async fn run(seed: u64) -> Vec<u64> {
    let size = [3, 5, 3, 1, 3, 5][seed as usize % 6];
    run_on(Cluster::start(size, seed).await.with_careless_operator()).await
}

async fn run_on(cluster: Cluster) -> Vec<u64> {
    let size = cluster.members.len();
    let copies = cluster
        .members
        .iter()
        .map(|member| member.disk.copy())
        .collect();
    let mut run = Run {
        cluster,
        told: Arc::default(),
        clients: BTreeMap::new(),
        copies,
        forgetful: BTreeSet::new(),
        replacing: None,
    };
    (0..size).for_each(|member| run.boot(member));
    for _ in 0..FAULTS {
        let longest_pause = [5, 200, 2_500][run.cluster.random.random_range(0..3)];
        sleep(Duration::from_millis(
            run.cluster.random.random_range(0..longest_pause),
        ))
        .await;
        run.inject_fault().await;
        assert_eq!(run.told.lock().violation, None);
    }
    run.heal();
    for step in 0..200 {
        if run.replacing.is_some() {
            run.continue_replacing(step % size).await;
            sleep(Duration::from_millis(100)).await;
        }
    }
    run.cluster.settle().await;
    run.clients.clear();
    sleep(Duration::from_secs(6)).await;

    let ledger = run.cluster.client(0).read().await.unwrap();
    run.cluster.assert_holds(&ledger).await;
    let told = run.told.lock();
    told.assert_kept_in(&ledger);
    assert!(!told.acknowledged.is_empty());
    ledger
}

#[test]
fn no_fault_loses_repeats_or_hides_a_write() {
    seeds("CONSENSUS_SEEDS", "0..30").for_each(|seed| drop(simulate(seed, run)));
}

#[test]
fn nor_does_any_while_followers_are_held_in_reserve() {
    let run = |seed| async move {
        let (size, delay) = ([3, 3, 5][seed as usize % 3], Duration::from_millis(30));
        run_on(
            Cluster::start_with_commit_delay(size, seed, delay)
                .await
                .with_careless_operator(),
        )
        .await
    };
    seeds("CONSENSUS_SEEDS", "0..30").for_each(|seed| drop(simulate(seed, run)));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in seeds("CONSENSUS_SEEDS", "46..49") {
        assert!(simulate(seed, run) == simulate(seed, run), "seed {seed}");
    }
}
