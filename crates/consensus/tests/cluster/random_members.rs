//! Seeded changes of members, mixed with old and empty disks. `MEMBER_SEEDS=17..18` replays one
//! seed; a wider range runs more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use tidemark_consensus::{ChangeError, Fatal, Member, MemberId, MemoryDisk, Phase, Status};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::seeded::{Told, seeds, simulate};
use crate::harness::{COMMAND_BYTES, Client, Cluster, name, seconds};

const MACHINES: usize = 5;
const STEPS: usize = 120;
/// Until then, a starting member does without no voter's report, unless it sent a shutdown notice.
const ALMOST_AN_ELECTION_TIMEOUT: Duration = Duration::from_millis(750);

/// What clients and the operator have seen. Ids are never reused, so all of it only grows.
#[derive(Default)]
struct Seen {
    told: Told,
    leaders: BTreeMap<u64, MemberId>,
    pasts: BTreeMap<MemberId, Past>,
    /// The machine whose status changed last.
    stirred: usize,

    added: BTreeMap<MemberId, usize>,
    voters: BTreeSet<MemberId>,
    removed: BTreeSet<MemberId>,
    /// Removals that were asked for and not refused, which may take effect at any time.
    leaving: BTreeMap<MemberId, usize>,
}

/// What one member has shown, over all its starts.
#[derive(Default)]
struct Past {
    /// The last term in which it had a leader.
    followed: u64,
    /// The voters that it has listed, and those of them that it later did not.
    listed: BTreeSet<MemberId>,
    unlisted: BTreeSet<MemberId>,
    is_recovered: bool,
    /// Whether it has stopped cleanly since it last recovered.
    took_leave: bool,
}

impl Seen {
    fn observe(&mut self, status: &Status, uptime: Duration) {
        let (id, term) = (status.id, status.term);
        for member in &status.members {
            self.added.insert(member.id, machine_of(member));
            self.voters
                .extend((!member.is_learner).then_some(member.id));
        }
        if let Some(leader) = status.leader {
            let first = *self.leaders.entry(term).or_insert(leader);
            self.told
                .check(first == leader, || format!("term {term} has two leaders"));
        }
        let past = self.pasts.entry(id).or_default();
        let lists = |id: &MemberId| status.members.iter().any(|member| member.id == *id);
        let voters = status.members.iter().filter(|member| !member.is_learner);
        past.listed.extend(voters.map(|member| member.id));
        let is_recovered = matches!(status.phase, Phase::CatchingUp | Phase::Serving);
        // A removal that shows only now may have come just after the recovery.
        let gone: Vec<_> = past
            .unlisted
            .iter()
            .copied()
            .filter(|id| !lists(id))
            .collect();
        past.unlisted
            .extend(past.listed.iter().filter(|id| !lists(id)));
        if !std::mem::replace(&mut past.is_recovered, is_recovered) && is_recovered {
            self.check_recovery(status, &gone, uptime);
        }
        // A sole voter leads before its term is durable, and tells nobody until it is.
        let is_alone = status.is_leader() && voters_in(status) == 1;
        if status.leader.is_some() && !is_alone {
            self.pasts.entry(id).or_default().followed = term;
        }
    }

    /// Shows a bad recovery at once. Losing a write by one takes several more well-timed faults.
    fn check_recovery(&mut self, status: &Status, gone: &[MemberId], uptime: Duration) {
        let Status { id, term, .. } = *status;
        let past = self.pasts.entry(id).or_default();
        let (followed, took_leave) = (past.followed, std::mem::take(&mut past.took_leave));
        self.told.check(term >= followed, || {
            format!("{id:x} followed a leader of term {followed}, and recovered to {term}")
        });

        // A removed voter may hold a forgotten vote, and win with that of one that still lists it.
        let voters = status.members.iter().filter(|member| !member.is_learner);
        let is_unaware = |past: &Past| {
            let still_lists =
                |id: &MemberId| past.listed.contains(id) && !past.unlisted.contains(id);
            gone.iter().any(still_lists)
        };
        let mut pasts = voters.filter_map(|member| self.pasts.get(&member.id));
        let has_asked_all = uptime < ALMOST_AN_ELECTION_TIMEOUT && !took_leave;
        let is_sound = !has_asked_all || !pasts.any(is_unaware);
        self.told.check(is_sound, || {
            format!("{id:x} recovered while a voter had not heard of a removal")
        });
    }

    /// Each member's machine and id.
    fn member_ids(&self) -> BTreeMap<usize, MemberId> {
        let member_ids = self.added.iter();
        member_ids
            .filter(|(id, _)| !self.removed.contains(id))
            .map(|(id, machine)| (*machine, *id))
            .collect()
    }

    fn is_leaving(&self, id: MemberId) -> bool {
        self.leaving.get(&id).is_some_and(|requests| *requests > 0)
    }

    /// Whether `forgetful` are fewer than half of the voters, however the changes under way end.
    fn is_within_promise(&self, forgetful: &BTreeSet<usize>) -> bool {
        let is_sound = |(machine, id): &(usize, MemberId)| {
            self.voters.contains(id) && !self.is_leaving(*id) && !forgetful.contains(machine)
        };
        forgetful.is_empty()
            || forgetful.len() < self.member_ids().into_iter().filter(is_sound).count()
    }
}

fn machine_of(member: &Member) -> usize {
    (0..MACHINES).find(|it| url(*it) == member.url).unwrap()
}

fn voters_in(status: &Status) -> usize {
    status.members.iter().filter(|it| !it.is_learner).count()
}

async fn write(client: Client, seen: Arc<Mutex<Seen>>) {
    loop {
        let value = seen.lock().told.new_value();
        if let Ok(place) = client.node.propose(command(value, COMMAND_BYTES)).await {
            seen.lock().told.note_write(place, value);
        }
        sleep(Duration::from_millis(100 + value % 100)).await;
    }
}

async fn read(client: Client, seen: Arc<Mutex<Seen>>) {
    loop {
        let (fresh_length, known) = {
            let seen = seen.lock();
            (seen.told.fresh_length, seen.added.clone())
        };
        let outcome = client.read().await;
        {
            let mut seen = seen.lock();
            if let Ok(values) = outcome {
                seen.told.note_read(&values, fresh_length);
                let members = client.node.status().borrow().members.clone();
                let is_gone = |id: &MemberId| members.iter().all(|member| member.id != *id);
                seen.removed.extend(known.into_keys().filter(is_gone));
            }
            seen.told.note_published(&client.published.lock().values);
        }
        sleep(Duration::from_millis(150)).await;
    }
}

async fn watch(machine: usize, client: Client, seen: Arc<Mutex<Seen>>, stirred: Arc<Notify>) {
    let (mut status, start) = (client.node.status(), Instant::now());
    status.mark_changed();
    while status.changed().await.is_ok() {
        let mut seen = seen.lock();
        seen.observe(&status.borrow_and_update(), start.elapsed());
        seen.stirred = machine;
        stirred.notify_waiters();
    }
}

struct Run {
    cluster: Cluster,
    seen: Arc<Mutex<Seen>>,
    stirred: Arc<Notify>,
    clients: BTreeMap<usize, [AbortOnDropHandle<()>; 3]>,
    requests: Vec<AbortOnDropHandle<()>>,
    /// Each machine's old disk, and how many voters that knows of.
    copies: BTreeMap<usize, (MemoryDisk, usize)>,
    /// The same number for each machine that was given an old or empty disk and has not served since.
    forgetful: BTreeMap<usize, usize>,
    /// Machines that stopped as removed. Nobody starts one again unless it has been added again.
    retired: BTreeSet<usize>,
    /// The operator steers towards this many members.
    wanted: usize,
}

impl Run {
    fn below(&mut self, end: usize) -> usize {
        self.cluster.random.random_range(0..end)
    }

    fn boot(&mut self, machine: usize) {
        self.retired.remove(&machine);
        if !self.cluster.is_running(machine) {
            let in_service = (0..MACHINES).filter(|other| !self.retired.contains(other));
            self.cluster.list_only(machine, in_service);
            self.cluster.boot(machine);
        }
        let (client, seen) = (self.cluster.client(machine), &self.seen);
        let tasks = [
            tokio::spawn(write(client.clone(), seen.clone())),
            tokio::spawn(read(client.clone(), seen.clone())),
            tokio::spawn(watch(machine, client, seen.clone(), self.stirred.clone())),
        ];
        self.clients
            .insert(machine, tasks.map(AbortOnDropHandle::new));
    }

    async fn take_stock(&mut self) {
        for machine in self.cluster.running() {
            let status = self.cluster.status(machine);
            if self.cluster.has_exited(machine) {
                let exit = self.cluster.exit_of(machine).await;
                assert!(matches!(exit, Err(Fatal::Removed)), "{exit:?}");
                self.seen.lock().removed.insert(status.id);
                self.retired.insert(machine);
            } else if status.phase == Phase::Serving {
                self.forgetful.remove(&machine);
            } else if self.waits_for_retired(&status.phase) {
                // The operator does as the message says.
                self.cluster.kill(machine).await;
                self.boot(machine);
            }
        }
        let member_ids = self.seen.lock().member_ids();
        for machine in self.retired.clone() {
            if member_ids.contains_key(&machine) {
                self.boot(machine);
            }
        }
        assert_eq!(self.seen.lock().told.violation, None);
    }

    fn waits_for_retired(&self, phase: &Phase) -> bool {
        let reason = phase.to_string();
        let is_named = |machine: &usize| reason.contains(&name(*machine));
        reason.contains("take them out of --members") && self.retired.iter().any(is_named)
    }

    fn leader(&self) -> Option<usize> {
        let running = self.cluster.running().into_iter();
        running
            .filter(|machine| self.cluster.status(*machine).is_leader())
            .max_by_key(|machine| self.cluster.status(*machine).term)
    }

    fn change_members(&mut self, machine: usize) {
        let Some(leader) = self.leader() else { return };
        let (node, seen) = (self.cluster.node(leader), self.seen.clone());
        let members = self.cluster.status(leader).members;
        let (as_learner, against_the_trend) = (self.below(2) == 0, self.below(4) == 0);
        let shrinks = (members.len() > self.wanted) != against_the_trend;
        let listed = members.iter().find(|it| machine_of(it) == machine);
        let learner = members.iter().find(|it| it.is_learner);
        let vacant =
            (0..MACHINES).find(|it| members.iter().all(|listed| machine_of(listed) != *it));
        let request = match (listed, learner, vacant) {
            (Some(&Member { id, .. }), ..) if shrinks => {
                tracing::info!(machine, "remove");
                *seen.lock().leaving.entry(id).or_default() += 1;
                let forgetful = self.forgetful.keys().copied().collect();
                let is_allowed = seen.lock().is_within_promise(&forgetful);
                tokio::spawn(async move {
                    if !is_allowed
                        || matches!(node.remove_member(id).await, Err(ChangeError::Refused(_)))
                    {
                        *seen.lock().leaving.entry(id).or_default() -= 1;
                    }
                })
            }
            (_, Some(&Member { id, .. }), _) if vacant.is_none() || as_learner => {
                tracing::info!(id, "promote");
                tokio::spawn(async move { drop(node.promote_member(id).await) })
            }
            (.., Some(new)) if !shrinks => {
                let as_learner = self.below(2) == 0;
                tracing::info!(new, as_learner, "add");
                tokio::spawn(
                    async move { drop(node.add_member(name(new), url(new), as_learner).await) },
                )
            }
            _ => return,
        };
        self.requests.push(AbortOnDropHandle::new(request));
    }

    /// Gives a stopped machine an old or empty disk, if the promise covers that.
    fn forget(&mut self, machine: usize) {
        let is_old = self.below(3) > 0;
        let copy = self.copies.get(&machine).filter(|_| is_old);
        let (disk, voters) = copy.map_or((MemoryDisk::default(), MACHINES), |(disk, voters)| {
            (disk.copy(), *voters)
        });
        let mut forgetful = self.forgetful.clone();
        forgetful.insert(machine, voters);
        // The promise is also about the voters that an old disk knows of.
        let could_rule = |voters: &usize| forgetful.len() > 1 && *voters <= 2 * forgetful.len();
        let machines = forgetful.keys().copied().collect();
        if self.seen.lock().is_within_promise(&machines) && !forgetful.values().any(could_rule) {
            tracing::info!(machine, is_old, "forget");
            self.cluster.members[machine].disk = disk;
            self.forgetful = forgetful;
        }
    }

    /// Replaces the partitions by random ones, some of them one-way.
    fn rewire(&mut self) {
        self.cluster.network.heal();
        let share = 1 + self.below(3);
        for (one, other) in (0..MACHINES).flat_map(|one| (0..one).map(move |other| (one, other))) {
            if self.below(5) < share {
                let spared = self.below(6);
                tracing::info!(one, other, spared, "cut");
                for (way, (from, to)) in [(one, other), (other, one)].into_iter().enumerate() {
                    if way != spared {
                        self.cluster.network.cut(from, to);
                    }
                }
            }
        }
    }

    /// Ends a process in some way, and mostly takes its memory too.
    async fn stop(&mut self, machine: usize) {
        let how = self.below(4);
        tracing::info!(machine, how, "stop");
        self.cluster.set_frozen(machine, false);
        let id = self.cluster.status(machine).id;
        match how {
            0 => self.cluster.kill(machine).await,
            1 => self.cluster.cut_power(machine).await,
            _ => assert!(matches!(
                self.cluster.terminate(machine).await,
                Ok(()) | Err(Fatal::Removed)
            )),
        }
        self.seen.lock().pasts.entry(id).or_default().took_leave |= how > 1;
        if self.below(3) > 0 {
            self.forget(machine);
        }
    }

    /// Restarts a member behind the leader's back, and then again with only the leader in reach.
    async fn restart_on_both_sides(&mut self, machine: usize) {
        let Some(leader) = self.leader().filter(|leader| *leader != machine) else {
            return;
        };
        self.stop(machine).await;
        sleep(Duration::from_millis(10)).await;
        self.cluster.network.heal();
        self.cluster.isolate(leader);
        self.boot(machine);
        let mut status = self.cluster.node(machine).status();
        let serves = status.wait_for(|status| status.phase == Phase::Serving);
        drop(timeout(seconds(4), serves).await);
        self.take_stock().await;
        if self.cluster.is_running(machine) {
            self.stop(machine).await;
            self.cluster.network.heal();
            for other in (0..MACHINES).filter(|other| ![leader, machine].contains(other)) {
                self.cluster.network.cut(other, leader);
                self.cluster.network.cut(other, machine);
            }
            self.boot(machine);
        }
    }

    async fn step(&mut self) {
        // Half of the faults strike just as a member's term, leader, phase or members change.
        let mut machine = self.below(MACHINES);
        let longest_pause = [10, 300, 3_000][self.below(3)];
        let pause = Duration::from_millis(self.below(longest_pause) as u64);
        if self.below(2) == 0 {
            sleep(pause).await;
        } else if timeout(pause, self.stirred.notified()).await.is_ok() {
            machine = self.seen.lock().stirred;
            // Cut off at once, it keeps the news to itself.
            if self.below(4) == 0 {
                self.rewire();
            }
            sleep(Duration::from_millis(self.below(8) as u64)).await;
        }
        self.take_stock().await;
        if self.below(5) == 0 {
            machine = self.leader().unwrap_or(machine);
        } else if self.below(5) == 0
            && let Some(leader) = self.leader()
        {
            let members = self.cluster.status(leader).members;
            let learner = members.iter().find(|member| member.is_learner);
            machine = learner.map_or(machine, machine_of);
        }
        if !self.cluster.is_running(machine) {
            if !self.retired.contains(&machine) {
                self.boot(machine);
            }
            return;
        }
        let fault = self.below(24);
        tracing::info!(fault, machine);
        match fault {
            0..8 => self.change_members(machine),
            8..11 => {
                self.stop(machine).await;
                if self.below(3) == 0 {
                    self.rewire();
                }
                if self.below(5) > 0 {
                    self.boot(machine);
                }
            }
            11 => self.restart_on_both_sides(machine).await,
            12 | 13 => {
                let status = self.cluster.status(machine);
                let copy = self.cluster.members[machine].disk.copy();
                if status.phase == Phase::Serving {
                    self.copies.insert(machine, (copy, voters_in(&status)));
                }
            }
            14 | 15 => self.rewire(),
            16 => self.cluster.isolate(machine),
            17 => self.cluster.set_frozen(machine, true),
            18 => {
                let delay = Duration::from_millis(self.below(200) as u64);
                self.cluster.members[machine].disk.set_sync_delay(delay);
            }
            19 => self.wanted = 1 + self.below(MACHINES),
            _ => self.heal(),
        }
    }

    fn heal(&mut self) {
        self.cluster.network.heal();
        for machine in 0..MACHINES {
            if self.cluster.is_running(machine) {
                self.cluster.set_frozen(machine, false);
            } else if !self.retired.contains(&machine) {
                self.boot(machine);
            }
            let disk = &self.cluster.members[machine].disk;
            disk.set_sync_delay(Duration::from_millis(2));
        }
    }
}

async fn run(seed: u64, resizes_freely: bool) {
    let founders = [3, 4, 2, 3, 5, 4, 1][seed as usize % 7];
    let mut cluster = match resizes_freely {
        true => Cluster::start_resizable(founders, seed).await,
        false => Cluster::start(founders.max(2), seed)
            .await
            .with_careless_operator(),
    };
    let founders = cluster.members.len();
    for _ in founders..MACHINES {
        cluster.prepare_member(MACHINES);
    }
    cluster.list_everyone();
    let mut run = Run {
        cluster,
        seen: Arc::default(),
        stirred: Arc::default(),
        clients: BTreeMap::new(),
        requests: Vec::new(),
        copies: BTreeMap::new(),
        forgetful: BTreeMap::new(),
        retired: BTreeSet::new(),
        wanted: 4,
    };
    (0..MACHINES).for_each(|machine| run.boot(machine));
    sleep(seconds(1)).await;
    for _ in 0..STEPS {
        run.step().await;
        for status in run
            .cluster
            .running()
            .into_iter()
            .map(|it| run.cluster.status(it))
        {
            assert!(resizes_freely || voters_in(&status) != 1, "{status:?}");
        }
    }
    run.heal();
    for _ in 0..10 {
        sleep(seconds(1)).await;
        run.take_stock().await;
    }
    run.clients.clear();
    let member_ids = run.seen.lock().member_ids();
    for machine in run.cluster.running() {
        // A machine that knows none of the members cannot learn that it is to stop.
        let known = run.cluster.status(machine).members;
        let is_current = |member: &Member| member_ids.get(&machine_of(member)) == Some(&member.id);
        let phase = run.cluster.status(machine).phase;
        let is_new = phase.to_string().contains("add it first");
        if !member_ids.contains_key(&machine) && (is_new || !known.iter().any(is_current)) {
            run.cluster.kill(machine).await;
        }
    }
    let leader = run.cluster.settle().await;
    sleep(seconds(1)).await;
    let members = run.cluster.status(leader).members;
    assert_eq!(members.len(), run.cluster.running().len());

    let ledger = run.cluster.client(leader).read().await.unwrap();
    run.cluster.assert_holds(&ledger).await;
    run.seen.lock().told.assert_kept_in(&ledger);
}

fn run_seeds(resizes_freely: bool) {
    let run = |seed| run(seed, resizes_freely);
    let fails = |seed: &u64| std::panic::catch_unwind(|| simulate(*seed, run)).is_err();
    let failed: Vec<_> = seeds("MEMBER_SEEDS", "0..70").filter(fails).collect();
    assert!(failed.is_empty(), "failed seeds: {failed:?}");
}

#[test]
fn no_change_of_members_lets_a_forgetful_disk_do_harm() {
    run_seeds(false);
}

/// A log of 0.5.0 may hold such changes.
#[test]
fn nor_does_growing_from_one_or_shrinking_to_one_while_the_flags_are_kept_current() {
    run_seeds(true);
}
