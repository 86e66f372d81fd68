//! Seeded faults beside an operator who replaces a member that only hangs, moves members, empties
//! disks or rolls them back, and overrules and chooses between histories at any moment.
//! `OPERATOR_SEEDS=17..18` replays one seed; a wider range runs more.

mod maintenance;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use tidemark_consensus::{ChangeError, Error, MemoryDisk, Phase, Status};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::harness::ledger::command;
use crate::harness::seeded::{Told, seeds, simulate};
use crate::harness::{COMMAND_BYTES, Client, Cluster, seconds};

const STEPS: usize = 40;

#[derive(Default)]
struct Seen {
    /// Each history is judged by itself.
    told: BTreeMap<u64, Told>,
    last_value: u64,
    /// Values whose writes were said to have had no effect. No history may hold one.
    refused: BTreeSet<u64>,
    /// When each history's overrule succeeded.
    founded: BTreeMap<u64, Instant>,
    /// Those of them whose founder then went on to wait, and not to serve.
    stuck: BTreeSet<u64>,
    /// The value that each overrule writes, and whether a kill left its outcome unknown.
    overrules: BTreeMap<u64, bool>,
    /// For each machine, a write that it has confirmed, and when that write began.
    held: BTreeMap<usize, (u64, Instant)>,
    /// When the operator last emptied each machine, or told it to give up its data.
    given_up_at: BTreeMap<usize, Instant>,
}

impl Seen {
    fn new_value(&mut self) -> u64 {
        self.last_value += 1;
        self.last_value
    }

    /// The value of the overrule that began `history`, if the operator was told that it may have.
    fn unknown_overrule_behind(&self, history: u64) -> Option<u64> {
        let mut ledger = self.told[&history].ledger.iter().copied();
        let latest = ledger.rfind(|it| self.overrules.contains_key(it));
        latest.filter(|it| self.overrules[it])
    }
}

/// Writes and reads through one process.
async fn use_member(machine: usize, client: Client, seen: Arc<Mutex<Seen>>) {
    let history = || client.node.status().borrow().history;
    loop {
        let (value, began, before) = (seen.lock().new_value(), Instant::now(), history());
        let outcome = client.node.propose(command(value, COMMAND_BYTES)).await;
        if outcome.is_err_and(|error| error != Error::Unknown) {
            seen.lock().refused.insert(value);
        }
        if let Some(place) = outcome.ok().filter(|_| history() == before) {
            let mut seen = seen.lock();
            let told = seen.told.entry(before).or_default();
            told.note_write(place, value);
            let held = seen.held.get(&machine).copied();
            let given_up_at = seen.given_up_at.get(&machine).copied();
            let must_hold = held.filter(|(_, began)| Some(*began) > given_up_at);
            let values = &client.published.lock().values;
            let is_kept = must_hold.is_none_or(|(value, _)| values.contains(&value));
            let told = seen.told.entry(before).or_default();
            told.check(is_kept, || "a confirmed write was given up unasked".into());
            seen.held.insert(machine, (value, began));
        }
        let before = history();
        let fresh_length = seen
            .lock()
            .told
            .get(&before)
            .map_or(0, |it| it.fresh_length);
        if let Some(values) = client.read().await.ok().filter(|_| history() == before) {
            let mut seen = seen.lock();
            let told = seen.told.entry(before).or_default();
            told.note_read(&values, fresh_length);
            told.note_published(&values);
        }
        sleep(Duration::from_millis(30 + value % 50)).await;
    }
}

struct Run {
    cluster: Cluster,
    seen: Arc<Mutex<Seen>>,
    clients: BTreeMap<usize, AbortOnDropHandle<()>>,
    /// A machine that runs no member.
    spare: Option<usize>,
}

impl Run {
    fn new(cluster: Cluster) -> Self {
        let cluster = cluster.with_careless_operator();
        let mut run = Self {
            cluster,
            seen: Arc::default(),
            clients: BTreeMap::new(),
            spare: None,
        };
        (0..run.cluster.members.len()).for_each(|machine| run.boot(machine));
        run
    }

    fn below(&mut self, end: usize) -> usize {
        self.cluster.random.random_range(0..end)
    }

    fn boot(&mut self, machine: usize) {
        if self.spare == Some(machine) {
            return;
        }
        if !self.cluster.is_running(machine) {
            self.cluster.boot(machine);
        }
        let client = self.cluster.client(machine);
        let client = tokio::spawn(use_member(machine, client, self.seen.clone()));
        self.clients.insert(machine, AbortOnDropHandle::new(client));
    }

    async fn pause(&mut self) {
        let longest = [20, 400, 5_000][self.below(3)];
        sleep(Duration::from_millis(self.below(longest) as u64)).await;
        for told in self.seen.lock().told.values() {
            assert_eq!(told.violation, None);
        }
        // The operator's next step would hide that.
        let exited = (0..self.cluster.members.len()).find(|it| self.cluster.has_exited(*it));
        assert_eq!(exited, None, "a member stopped by itself");
    }

    /// A fault that takes no data.
    async fn strike(&mut self, machine: usize) {
        match self.below(6) {
            _ if !self.cluster.is_running(machine) => self.boot(machine),
            0 => self.cluster.kill(machine).await,
            1 => self.cluster.set_frozen(machine, true),
            2 | 3 => {
                let machines = 0..self.cluster.members.len();
                let side = Vec::from_iter(machines.filter(|_| self.below(2) == 0));
                self.cluster.network.heal();
                self.cluster.split(&side);
            }
            _ => self.heal(),
        }
    }

    fn heal(&mut self) {
        self.cluster.network.heal();
        for machine in 0..self.cluster.members.len() {
            match self.cluster.is_running(machine) {
                true => self.cluster.set_frozen(machine, false),
                false => self.boot(machine),
            }
        }
    }

    async fn empty(&mut self, machine: usize) {
        if self.cluster.is_running(machine) {
            self.cluster.kill(machine).await;
        }
        self.cluster.wipe(machine);
        self.give_up_data_of(machine);
        self.boot(machine);
    }

    fn give_up_data_of(&self, machine: usize) {
        self.seen.lock().given_up_at.insert(machine, Instant::now());
    }

    /// Tells `reached` to keep the history of `kept`. A member may refuse, or be frozen.
    async fn resolve(&self, kept: usize, reached: &[usize]) {
        let keep = self.cluster.status(kept).history;
        let resolution = self.cluster.resolution(keep, reached);
        for &machine in reached {
            let node = self.cluster.node(machine);
            let is_discarded = self.cluster.status(machine).history != keep;
            if is_discarded {
                self.give_up_data_of(machine);
            }
            drop(timeout(seconds(1), node.resolve(resolution.clone())).await);
            if is_discarded {
                self.give_up_data_of(machine);
            }
        }
    }

    fn has_data(&self, machine: usize) -> bool {
        self.cluster.is_running(machine) && self.cluster.node(machine).progress().logged > 0
    }

    fn serves(&self, machine: usize) -> bool {
        self.cluster.status(machine).phase == Phase::Serving
    }

    /// With all members in reach, the operator does as their messages say, in favour of `kept`.
    async fn bring_all_over_to(&mut self, kept: usize) {
        let everyone = self.cluster.running();
        let serving = everyone.iter().filter(|it| self.serves(**it));
        let served = BTreeSet::from_iter(serving.map(|it| self.cluster.status(*it).history));
        assert!(served.len() <= 1, "two histories that have met both serve");
        self.resolve(kept, &everyone).await;
        sleep(seconds(10)).await;
        // Most voters may have come from the other side. But an overrule that nobody asks for would
        // hide a member that is stuck.
        if !everyone.iter().all(|it| self.serves(*it)) {
            let phase = |it: &usize| self.cluster.status(*it).phase.to_string();
            let phases = Vec::from_iter(everyone.iter().map(phase));
            let is_advised = phases.iter().any(|it| it.contains("tidemark overrule"));
            assert!(is_advised, "nobody asks for an overrule: {phases:?}");
            self.overrule(kept).await.unwrap();
            sleep(seconds(5)).await;
            assert!(everyone.iter().all(|it| self.serves(*it)));
        }
    }

    fn overrule(&self, machine: usize) -> AbortOnDropHandle<()> {
        let (node, seen) = (self.cluster.node(machine), self.seen.clone());
        AbortOnDropHandle::new(tokio::spawn(async move {
            let value = seen.lock().new_value();
            seen.lock().overrules.insert(value, false);
            // As the store does.
            let outcome = node.overrule_with(move |_| Ok(command(value, 8))).await;
            let Ok(history) = outcome else {
                let is_unknown = matches!(outcome, Err(ChangeError::Request(Error::Unknown)));
                let was_killed = node.status().borrow().phase == Phase::Stopped;
                seen.lock()
                    .overrules
                    .insert(value, is_unknown && was_killed);
                return;
            };
            seen.lock().founded.insert(history, Instant::now());
            let mut status = node.status();
            let is_settled = |it: &Status| !matches!(it.phase, Phase::Loading | Phase::CatchingUp);
            let settled = status.wait_for(is_settled).await;
            // Only a kill may keep it from serving.
            if settled.is_ok_and(|it| matches!(it.phase, Phase::Waiting(_))) {
                seen.lock().stuck.insert(history);
            }
        }))
    }

    async fn reach(&self, machine: usize, phase: Phase) -> bool {
        let mut status = self.cluster.node(machine).status();
        let reached = status.wait_for(|status| status.phase == phase);
        timeout(seconds(3), reached).await.is_ok()
    }

    /// Member 0 lags, and is the only one that keeps its disk.
    async fn lose_a_second_disk_during_a_refill(&mut self) {
        self.heal();
        self.cluster.isolate(0);
        sleep(seconds(4)).await;
        self.cluster.kill(0).await;
        self.empty(1).await;
        self.heal();
        self.reach(1, Phase::CatchingUp).await;
        self.empty(2).await;
    }

    async fn interrupt_an_overrule(&mut self, machine: usize) {
        self.cluster.isolate(machine);
        sleep(seconds(4)).await;
        let _overrule = self.overrule(machine);
        if self.reach(machine, Phase::Loading).await {
            // That is less than its five syncs take.
            sleep(Duration::from_millis(self.below(9) as u64)).await;
        }
        self.cluster.kill(machine).await;
        self.heal();
    }

    /// The operator stops the command, or the power fails, while the member writes its snapshot.
    async fn abandon_an_overrule(&mut self, machine: usize) {
        self.cluster.isolate(machine);
        sleep(seconds(4)).await;
        let overrule = self.overrule(machine);
        if self.reach(machine, Phase::Loading).await {
            // That is less than the fewest syncs take that it may need.
            sleep(Duration::from_millis(self.below(5) as u64)).await;
        }
        match self.below(3) {
            0 => self.cluster.cut_power(machine).await,
            _ => drop(overrule),
        }
    }

    async fn assert_nothing_is_lost(mut self) {
        let leader = self.cluster.settle().await;
        self.clients.clear();
        sleep(seconds(6)).await;
        let ledger = self.cluster.client(leader).read().await.unwrap();
        self.cluster.assert_holds(&ledger).await;
        let mut seen = self.seen.lock();
        let told = seen.told.entry(self.cluster.status(leader).history);
        told.or_default().assert_kept_in(&ledger);
        let mut published = seen.told.values().flat_map(|it| &it.ledger).chain(&ledger);
        let applied = published.find(|it| seen.refused.contains(it));
        assert_eq!(applied, None, "a refused write was applied");
    }
}

/// Two machines run as member 0, and each other member dials now one and now the other.
async fn run_two_processes(seed: u64) {
    let size = [3, 5][seed as usize % 2];
    let mut cluster = Cluster::start(size, seed).await;
    let double = cluster.prepare_double(0);
    cluster.network.redirect(0..size, 0, 0);
    let mut run = Run::new(cluster);
    for _ in 0..STEPS {
        run.pause().await;
        let machine = run.below(size + 1);
        if run.below(3) > 0 {
            run.strike(machine).await;
            continue;
        }
        let (callers, side) = (run.below(size)..size, run.below(2));
        let (dialled, other) = [(0, double), (double, 0)][side];
        run.cluster.network.heal();
        run.cluster.network.redirect(callers, 0, dialled);
        // Callers give up the other once it has been silent for a while.
        if run.cluster.is_running(other) {
            run.cluster.set_frozen(other, true);
            sleep(seconds(5)).await;
            run.cluster.set_frozen(other, false);
            if run.below(2) == 0 {
                // Each process now has just enough members to itself for a majority.
                let callers = 1..size / 2 + 1;
                run.cluster.network.redirect(callers.clone(), 0, other);
                run.cluster.split(&Vec::from_iter(callers.chain([other])));
                sleep(seconds(6)).await;
            }
        }
    }
    run.heal();
    run.cluster.kill(double).await;
    run.cluster.network.redirect(0..size, 0, 0);
    run.assert_nothing_is_lost().await;
}

async fn run_overrules(seed: u64) {
    let mut run = Run::new(Cluster::start(3, seed).await);
    let first_history = run.cluster.status(0).history;
    // Member 0 keeps its disk, so that the cluster never boots for the first time again.
    let mut overrules = Vec::new();
    for _ in 0..STEPS {
        run.pause().await;
        let machine = run.below(3);
        match run.below(9) {
            8 if run.has_data(machine) => {
                let mut reached = run.cluster.running();
                reached.retain(|it| *it == machine || run.below(2) == 0);
                run.resolve(machine, &reached).await;
            }
            3 if run.cluster.running().len() == 3 => run.lose_a_second_disk_during_a_refill().await,
            4 if run.cluster.is_running(machine) => run.interrupt_an_overrule(machine).await,
            0 if machine != 0 => run.empty(machine).await,
            1 | 2 if run.cluster.is_running(machine) => overrules.push(run.overrule(machine)),
            _ => run.strike(machine).await,
        }
    }
    run.heal();
    sleep(seconds(10)).await;
    {
        let seen = run.seen.lock();
        let served = seen.told.keys().filter(|it| **it != first_history);
        let unannounced = served.filter(|it| !seen.founded.contains_key(it));
        let mut unknown = BTreeSet::new();
        for history in unannounced {
            let overrule = seen.unknown_overrule_behind(*history);
            let is_explained = overrule.is_some_and(|it| unknown.insert(it));
            assert!(is_explained, "an overrule that failed took effect");
        }
        let is_served = |history: &&u64| seen.told.contains_key(history);
        let late = seen.stuck.iter().find(is_served);
        assert_eq!(late, None, "an overrule took effect only later");
    }

    let holders = Vec::from_iter((0..3).filter(|it| run.has_data(*it)));
    let kept = holders[run.below(holders.len())];
    run.bring_all_over_to(kept).await;
    run.assert_nothing_is_lost().await;
}

/// A minority is cut off and overruled while all sides write, and the operator keeps either side.
/// Clocks jump at restarts, and disks go back to copies from any history that there has been.
async fn run_choices(seed: u64) {
    let size = [3, 3, 5][seed as usize % 3];
    let mut run = Run::new(Cluster::start(size, seed).await);
    let mut copies = Vec::new();
    for _ in 0..STEPS / 8 {
        let machine = run.below(size);
        let mut kept = (machine + 1) % size;
        if copies.is_empty() || run.below(2) == 0 {
            let side = [machine, (machine + 2) % size];
            run.cluster.split(&side[..size / 2]);
            sleep(seconds(5)).await;
            run.overrule(machine).await.unwrap();
            run.pause().await;
            copies.extend((0..size).map(|it| (it, run.cluster.members[it].disk.copy())));
            kept = [kept, machine][run.below(2)];
        } else {
            let chosen = run.below(copies.len());
            let (machine, copy) = &copies[chosen];
            run.cluster.kill(*machine).await;
            run.cluster.members[*machine].disk = copy.copy();
            run.give_up_data_of(*machine);
            run.boot(*machine);
            kept = (machine + 1) % size;
        }
        let history = run.cluster.status(kept).history;
        for _ in 0..run.below(4) {
            run.pause().await;
            let restarted = run.below(size);
            run.cluster.cut_power(restarted).await;
            run.cluster.members[restarted].clock_lead = seconds(run.below(600) as u64);
            run.boot(restarted);
        }
        run.heal();
        sleep(seconds(10)).await;
        run.bring_all_over_to(kept).await;
        let leader = run.cluster.settle().await;
        let confirmed = (run.seen.lock().told.get(&history)).map(|it| it.acknowledged.clone());
        let ledger = run.cluster.client(leader).read().await.unwrap();
        let is_kept = |(place, value): (usize, u64)| ledger.get(place) == Some(&value);
        let mut confirmed = confirmed.into_iter().flatten();
        assert!(confirmed.all(is_kept), "the kept history has lost a write");
    }
    run.assert_nothing_is_lost().await;
}

/// Nothing here may cost a write, begin a history or need an overrule.
async fn run_harmless_operator(seed: u64) {
    let size = [3, 3, 5][seed as usize % 3];
    let mut run = Run::new(Cluster::start(size, seed).await);
    let history = run.cluster.status(0).history;
    let mut spare = run.cluster.prepare_member(0);
    run.spare = Some(spare);
    let mut copies = Vec::from_iter(run.cluster.members.iter().map(|it| it.disk.copy()));
    // The one machine whose disk is old or empty, until it serves again.
    let mut forgetful: Option<usize> = None;
    for _ in 0..STEPS {
        run.pause().await;
        let cluster = &run.cluster;
        forgetful
            .take_if(|it| cluster.is_running(*it) && cluster.status(*it).phase == Phase::Serving);
        let machine = run.below(size + 1);
        if !run.cluster.is_running(machine) {
            run.boot(machine);
            continue;
        }
        match run.below(12) {
            0 | 1 => run.abandon_an_overrule(machine).await,
            2 => copies[machine] = run.cluster.members[machine].disk.copy(),
            fault @ (3 | 4) if forgetful.is_none() => {
                run.cluster.kill(machine).await;
                let disk = match fault {
                    3 => copies[machine].copy(),
                    _ => MemoryDisk::default(),
                };
                disk.set_sync_delay(Duration::from_millis(2));
                (run.cluster.members[machine].disk, forgetful) = (disk, Some(machine));
            }
            5 => {
                run.cluster.kill(machine).await;
                run.cluster.move_member(machine, spare);
                copies.swap(machine, spare);
                forgetful = forgetful.map(|it| if it == machine { spare } else { it });
                let moved = std::mem::replace(&mut spare, machine);
                run.spare = Some(spare);
                run.boot(moved);
                // The others restart one at a time, and some only much later.
                for other in run.cluster.running() {
                    if other != moved && run.below(4) > 0 {
                        run.pause().await;
                        run.cluster.kill(other).await;
                        run.boot(other);
                    }
                }
            }
            _ => run.strike(machine).await,
        }
    }
    for machine in run.cluster.running() {
        run.cluster.kill(machine).await;
    }
    run.heal();
    let leader = run.cluster.settle().await;
    assert_eq!(run.cluster.status(leader).history, history);
    run.assert_nothing_is_lost().await;
}

fn check_seeds(run: impl AsyncFn(u64) + Copy + std::panic::RefUnwindSafe) {
    check_seeds_among("0..40", run);
}

fn check_seeds_among(default: &str, run: impl AsyncFn(u64) + Copy + std::panic::RefUnwindSafe) {
    let fails = |seed: &u64| std::panic::catch_unwind(|| simulate(*seed, run)).is_err();
    let failed: Vec<_> = seeds("OPERATOR_SEEDS", default).filter(fails).collect();
    assert!(failed.is_empty(), "failed seeds: {failed:?}");
}

#[test]
fn two_processes_of_one_member_never_both_count() {
    check_seeds(run_two_processes);
}

#[test]
fn no_overrule_or_lost_disk_changes_a_history_unannounced() {
    check_seeds(run_overrules);
}

#[test]
fn no_clock_or_old_disk_costs_the_chosen_history_a_write() {
    check_seeds(run_choices);
}

#[test]
fn moves_old_disks_and_abandoned_overrules_lose_nothing() {
    check_seeds(run_harmless_operator);
}
