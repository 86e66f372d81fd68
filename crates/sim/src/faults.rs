//! What goes wrong, to whom and for how long.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tidemark_consensus::{Disk, DiskFault, MemoryDisk};

use crate::machine::{Ending, Machine};
use crate::network::{Harm, Host, Impairment, Network};
use crate::process::now;
use crate::scenario::{Scenario, pick, spread};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A server is terminated or killed, or loses power.
    Restart,
    /// Every member loses power in the same instant.
    Blackout,
    RestartAllCaches,
    /// Every member is terminated in turn, without waiting for the one before to be back.
    RollingRestart,
    Freeze,
    ClockJump,
    /// Hosts fall into two random sides.
    Partition,
    /// A member loses the other members, while caches and clients still reach it.
    IsolateMember,
    /// Two servers lose each other, and only each other.
    CutLink,
    SlowHost,
    StallConnections,
    ResetConnections,
    SlowDisk,
    FailingDisk,
    /// A member comes back with an empty disk, an old copy, or a flipped byte.
    BadDisk,
    /// A bare majority acknowledges writes while the others are away. Then it dies, and all of it
    /// but the leader returns with disks from before those writes, to meet those who were away.
    Amnesia,
    /// For a while, a member's address leads to an empty cluster of one. Clients reach it only
    /// through caches, since nothing protects those who dial it themselves.
    StrayMember,
}

impl Fault {
    pub const ALL: [Self; 17] = [
        Self::Restart,
        Self::Blackout,
        Self::RestartAllCaches,
        Self::RollingRestart,
        Self::Freeze,
        Self::ClockJump,
        Self::Partition,
        Self::IsolateMember,
        Self::CutLink,
        Self::SlowHost,
        Self::StallConnections,
        Self::ResetConnections,
        Self::SlowDisk,
        Self::FailingDisk,
        Self::BadDisk,
        Self::Amnesia,
        Self::StrayMember,
    ];
}

/// The second half of a fault.
enum Sequel {
    End(Host, Ending, Duration),
    /// Waits for the process to have ended.
    SwapDisk(Host, MemoryDisk),
}

pub struct Faults {
    scenario: Arc<Scenario>,
    network: Network,
    random: StdRng,
    next_at: Duration,
    sequels: Vec<(Duration, Sequel)>,
}

impl Faults {
    pub fn new(scenario: Arc<Scenario>, network: Network, random: StdRng) -> Self {
        Self {
            next_at: scenario.fault_time.start,
            scenario,
            network,
            random,
            sequels: Vec::new(),
        }
    }

    /// Does whatever is due.
    pub fn step(&mut self, machines: &mut [Machine]) {
        for (at, sequel) in std::mem::take(&mut self.sequels) {
            match sequel {
                Sequel::End(host, ending, until) if at <= now() => {
                    self.end(machines, host, ending, until)
                }
                Sequel::SwapDisk(host, disk) if at <= now() && !machines[host].is_running() => {
                    self.swap_disk(machines, host, disk);
                }
                waiting => self.sequels.push((at, waiting)),
            }
        }
        if self.next_at <= now() {
            self.next_at = now()
                + self
                    .scenario
                    .fault_gap
                    .mul_f64(2.0 * self.random.random::<f64>());
            let backed_up = &mut machines[self.random.random_range(self.scenario.stores.clone())];
            backed_up.backups.push(backed_up.disk.copy());
            let fault = pick(&mut self.random, &self.scenario.faults);
            self.strike(fault, machines);
        }
        // An empty member that hears from its cluster joins it again, which is `BadDisk`'s case.
        let stores = self.scenario.stores.clone();
        for stray in stores
            .clone()
            .filter(|&it| machines[it].is_becoming_stray())
        {
            self.network.impair(Impairment {
                from: stores.clone().filter(|&other| other != stray).collect(),
                to: vec![stray],
                kind: Harm::Resetting,
                until: now() + self.scenario.tick,
            });
        }
    }

    fn strike(&mut self, fault: Fault, machines: &mut [Machine]) {
        let scenario = self.scenario.clone();
        let random = &mut self.random;
        let leader = scenario.stores.clone().find(|&host| machines[host].leads());
        let member = leader.filter(|_| random.random_bool(0.5));
        let member = member.unwrap_or_else(|| random.random_range(scenario.stores.clone()));
        let server = if random.random_bool(0.6) {
            member
        } else {
            random.random_range(scenario.caches.clone())
        };
        let lasts = spread(random, 100..12_800);
        let until = now() + lasts;
        let ending = pick(
            random,
            &[Ending::Terminate, Ending::Kill, Ending::PowerLoss],
        );
        let mut hosts: Vec<_> = (0..=scenario.client_host()).collect();
        hosts.shuffle(random);
        let other_members = scenario
            .stores
            .clone()
            .filter(|&host| host != member)
            .collect();
        tracing::info!(?fault, member, server, ?leader, ?lasts, "FAULT");
        match fault {
            Fault::Restart => self.end(machines, server, ending, until),
            Fault::Blackout => {
                for host in scenario.stores.clone() {
                    let until = now() + spread(&mut self.random, 50..3200);
                    self.end(machines, host, Ending::PowerLoss, until);
                }
            }
            Fault::RestartAllCaches => {
                scenario
                    .caches
                    .clone()
                    .for_each(|host| self.end(machines, host, ending, now() + lasts / 4));
            }
            Fault::RollingRestart => {
                let mut at = now();
                for host in hosts
                    .into_iter()
                    .filter(|host| scenario.stores.contains(host))
                {
                    let back = at + spread(random, 50..1600);
                    self.sequels
                        .push((at, Sequel::End(host, Ending::Terminate, back)));
                    at += spread(random, 25..1600);
                }
            }
            Fault::Freeze => machines[server].freeze(until, random.random_bool(0.7)),
            Fault::ClockJump => machines[server].jump_clock(lasts),
            Fault::Partition => {
                let others = hosts.split_off(random.random_range(1..hosts.len()));
                self.separate(hosts, others, until);
            }
            Fault::IsolateMember => self.separate(vec![member], other_members, until),
            Fault::CutLink => {
                let other = hosts
                    .into_iter()
                    .find(|&host| host != server && host != scenario.client_host());
                self.separate(vec![server], other.into_iter().collect(), until);
            }
            Fault::SlowHost => {
                let kind = Harm::Slow(spread(random, 20..1280));
                let (from, to) = if random.random_bool(0.5) {
                    (vec![server], hosts)
                } else {
                    (hosts, vec![server])
                };
                self.impair(Impairment {
                    from,
                    to,
                    kind,
                    until,
                });
            }
            Fault::StallConnections => self.network.stall_some(server, until),
            Fault::ResetConnections => self.network.reset_some(server),
            Fault::SlowDisk => machines[member].slow_disk(spread(random, 50..1600), until),
            Fault::FailingDisk => {
                machines[member].fail_disk(
                    pick(random, &[DiskFault::Full, DiskFault::FailedSync]),
                    until,
                );
            }
            Fault::BadDisk => {
                let disk = bad_disk(&machines[member], random);
                self.sequels.push((now(), Sequel::SwapDisk(member, disk)));
                self.end(machines, member, ending, until);
            }
            Fault::Amnesia => self.amnesia(machines, leader.unwrap_or(member), lasts),
            // With one member, the stray would be all that a cache could go by.
            Fault::StrayMember if scenario.stores.len() == 1 => {}
            Fault::StrayMember => {
                let ending = pick(random, &[Ending::Kill, Ending::PowerLoss]);
                let back = now() + spread(random, 10..640);
                self.end(machines, member, ending, back);
                // That leaves it the time to start and to be founded.
                let until = until + Duration::from_millis(2_500);
                machines[member].stray(until);
                self.impair(Impairment {
                    from: vec![scenario.client_host()],
                    to: vec![member],
                    kind: Harm::Resetting,
                    until,
                });
            }
        }
    }

    fn amnesia(&mut self, machines: &[Machine], leader: Host, lasts: Duration) {
        let mut away: Vec<_> = self
            .scenario
            .stores
            .clone()
            .filter(|&host| host != leader)
            .collect();
        away.shuffle(&mut self.random);
        let mut majority = away.split_off(away.len() / 2);
        let death = now() + spread(&mut self.random, 200..1600);
        for &host in &majority {
            let back = death + spread(&mut self.random, 10..640);
            self.sequels
                .push((death, Sequel::End(host, Ending::PowerLoss, back)));
            self.sequels
                .push((death, Sequel::SwapDisk(host, machines[host].disk.copy())));
        }
        self.sequels.push((
            death,
            Sequel::End(leader, Ending::PowerLoss, death + lasts * 2),
        ));
        majority.push(leader);
        self.impair(Impairment {
            from: majority,
            to: away,
            kind: Harm::Resetting,
            until: death,
        });
    }

    fn end(&self, machines: &mut [Machine], host: Host, ending: Ending, until: Duration) {
        tracing::info!(host, ?ending, ?until, "FAULT");
        machines[host].end(ending, until);
    }

    /// The store tolerates a minority of bad disks, so there are never more.
    fn swap_disk(&self, machines: &mut [Machine], host: Host, disk: MemoryDisk) {
        let others = self
            .scenario
            .stores
            .clone()
            .filter(|&other| other != host && machines[other].has_bad_disk());
        if others.count() < self.scenario.tolerated_disks() {
            tracing::info!(host, files = ?disk.list(), "FAULT: another disk");
            machines[host].replace_disk(disk);
        }
    }

    fn separate(&mut self, one: Vec<Host>, other: Vec<Host>, until: Duration) {
        let kind = pick(
            &mut self.random,
            &[Harm::Silent, Harm::Silent, Harm::Resetting],
        );
        let (there, back) = pick(
            &mut self.random,
            &[(true, true), (true, true), (true, false), (false, true)],
        );
        if there {
            self.impair(Impairment {
                from: one.clone(),
                to: other.clone(),
                kind,
                until,
            });
        }
        if back {
            self.impair(Impairment {
                from: other,
                to: one,
                kind,
                until,
            });
        }
    }

    fn impair(&self, impairment: Impairment) {
        tracing::info!(?impairment, "FAULT");
        self.network.impair(impairment);
    }
}

fn bad_disk(machine: &Machine, random: &mut StdRng) -> MemoryDisk {
    match random.random_range(0..4) {
        0 => MemoryDisk::default(),
        1 => {
            let disk = machine.disk.copy();
            flip_a_byte(&disk, random).expect("a copy has no faults");
            disk
        }
        _ if machine.backups.is_empty() => machine.disk.copy(),
        _ => pick(random, &machine.backups).copy(),
    }
    .copy()
}

fn flip_a_byte(disk: &MemoryDisk, random: &mut StdRng) -> std::io::Result<()> {
    let mut names = disk.list()?;
    names.shuffle(random);
    for name in names {
        let file = disk.open(&name)?;
        // Not among the zeroes that the log writes ahead of itself, where a flip harms nothing.
        let contents = file.read_at(0, file.size()? as usize)?;
        if let Some(last) = contents.iter().rposition(|&byte| byte != 0) {
            let offset = random.random_range(0..=last as u64);
            return file.write_at(offset, &[!file.read_at(offset, 1)?[0]]);
        }
    }
    Ok(())
}
