//! What a seed decides before the run: the cluster, its settings, the load and the kinds of fault.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use crate::faults::Fault;
use crate::network::{Host, Weather};

/// Stores are the first hosts, then come the caches, and all clients share the last.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub stores: Range<Host>,
    pub membership: Membership,
    pub caches: Range<Host>,
    /// The last of the caches, which hold only slices and have no etcd port.
    pub edges: Range<Host>,
    /// The memory for an edge's slices, if so little that it passes some lists and watches on.
    pub slice_bytes: Option<u64>,
    /// Whether the last full cache is fed by the others, and the last edge by them all.
    pub is_chained: bool,
    /// The least time that any message takes.
    pub tick: Duration,
    pub weather: Weather,
    pub sync_delay: Duration,
    /// In place of the members' default.
    pub commit_delay: Option<Duration>,
    pub snapshot_log_bytes: u64,
    /// The revision of the empty store.
    pub first_revision: i64,
    /// Without it, no history is ever dropped, so nobody may be told "too old".
    pub forgetting: Option<Forgetting>,
    pub stall_timeout: Duration,
    pub rebalance_period: Duration,
    pub pods: u32,
    pub has_lease: bool,
    /// The chance that an object is tens of kilobytes long.
    pub large_objects: f64,
    /// Whether every object is long enough to be packed.
    pub has_long_values: bool,
    /// Whether the caches in front of etcd share their copies, however small.
    pub has_peers: bool,
    /// The longest that a writer rests between writes, apart from its idle spells.
    pub write_pause: Duration,
    /// Leaving kinds out lets the others go deeper than a mix of all would.
    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    pub fault_time: Range<Duration>,
    pub emphasis: Emphasis,
}

/// What a run is made to meet more often than its seed alone would.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Emphasis {
    None,
    /// Caches restart often, and their copies take seconds, so they answer much without a state.
    StartingCaches,
    /// There are edges too, and their streams often break. Readers also ask for names and shards.
    Edges,
    /// Writers offer damaged pods, and write some that the store must take and no cache can serve, while caches restart and edges serve.
    BadValues,
    /// Clients are on other machines and take gzip, and enough watch all pods to be a crowd.
    Crowds,
    /// Before the run, all members went back to older disks behind the caches' backs. Only consistent
    /// reads promise anything then, until the operator restarts the caches at the end of the faults.
    Rollback,
    /// The same, but all that is lost is one write outside the prefix, which a cache has just confirmed.
    RollbackOutside,
    /// An operator keeps changing what a field of pods means, and where config maps lie.
    Definitions,
    /// The members show none of Tidemark's extensions, so the caches take them for etcd.
    Etcd,
    /// The same, and an operator restores that etcd, by the manual or with no bump.
    EtcdRestores,
    /// An operator restores the store from a backup.
    Restores,
    /// An operator overrules one member, and later chooses between the histories.
    Overrules,
    /// Many watchers reach three caches or edges through a balancer. The only fault is that one of those
    /// has a slow processor, a thin link or loss for a while.
    SickCache,
    /// One of several others, with long values, most of which are packed.
    LongValues,
    /// Writes are frequent, and the leader waits so long for a round that it holds followers in reserve.
    Reserves,
    /// One of the two on etcd, with three caches that restart often and take their data from each other.
    Peers,
}

impl Emphasis {
    pub fn is_rollback(self) -> bool {
        matches!(self, Self::Rollback | Self::RollbackOutside)
    }

    pub fn is_on_etcd(self) -> bool {
        matches!(self, Self::Etcd | Self::EtcdRestores)
    }

    /// Whether the run may have several histories.
    pub fn forks(self) -> bool {
        matches!(self, Self::EtcdRestores | Self::Restores | Self::Overrules)
    }
}

/// The time before the run in which a rollback's lost writes are made.
pub const PROLOGUE: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Membership {
    Fixed,
    /// An operator keeps removing one member and adding it again.
    Changing,
    /// The same, after growing the cluster from its first two stores.
    Growing,
}

#[derive(Clone, Copy, Debug)]
pub struct Forgetting {
    pub history_age: Duration,
    pub history_bytes: usize,
    pub window_age: Duration,
    pub window_bytes: usize,
    /// Whether a client keeps compacting up to the newest revision.
    pub has_compactor: bool,
}

impl Forgetting {
    /// Whether a cache may drop events from its window before the run is over.
    pub fn trims_window(self) -> bool {
        self.window_age < Duration::from_secs(60) || self.window_bytes < 1 << 30
    }
}

/// One of `options`, each as likely as the next.
pub fn pick<T: Clone>(random: &mut StdRng, options: &[T]) -> T {
    options[random.random_range(0..options.len())].clone()
}

/// A time in `range` of milliseconds, with each order of magnitude as likely as the next.
pub fn spread(random: &mut StdRng, range: Range<u64>) -> Duration {
    let doublings = (range.end / range.start).ilog2();
    let low = range.start << random.random_range(0..doublings.max(1));
    let high = if low * 4 > range.end {
        range.end
    } else {
        low * 2
    };
    Duration::from_millis(random.random_range(low..high))
}

fn millis(random: &mut StdRng, options: &[u64]) -> Duration {
    Duration::from_millis(pick(random, options))
}

impl Scenario {
    pub fn draw(random: &mut StdRng, emphasis: Emphasis) -> Self {
        if emphasis == Emphasis::LongValues {
            use Emphasis::{Edges, None, Overrules, Restores};
            let other = pick(random, &[None, None, None, Edges, Restores, Overrules]);
            return Self {
                has_long_values: true,
                ..Self::draw(random, other)
            };
        }
        if emphasis == Emphasis::Peers {
            let other = pick(random, &[Emphasis::Etcd, Emphasis::EtcdRestores]);
            let mut drawn = Self::draw(random, other);
            (drawn.faults).extend([Fault::RestartAllCaches, Fault::Restart, Fault::Freeze]);
            let end = drawn.caches.start + 3;
            return Self {
                caches: drawn.caches.start..end,
                edges: end..end,
                is_chained: false,
                pods: pick(random, &[30, 300]),
                has_long_values: random.random(),
                has_peers: true,
                ..drawn
            };
        }
        if emphasis == Emphasis::Reserves {
            let other = pick(
                random,
                &[Emphasis::None, Emphasis::None, Emphasis::Overrules],
            );
            let drawn = Self::draw(random, other);
            return Self {
                commit_delay: Some(Duration::from_millis(50)),
                write_pause: Duration::from_millis(40),
                sync_delay: drawn.sync_delay.min(Duration::from_millis(5)),
                ..drawn
            };
        }
        let stores = match emphasis {
            Emphasis::Overrules => pick(random, &[3, 3, 3, 5]),
            _ => pick(random, &[1, 3, 3, 3, 3, 5]),
        };
        let caches = random.random_range(1..=3);
        let mut faults = Fault::ALL.to_vec();
        let share = pick(random, &[0.2, 0.5, 1.0]);
        faults.retain(|_| random.random_bool(share));
        faults.push(pick(random, &Fault::ALL));
        if matches!(emphasis, Emphasis::StartingCaches | Emphasis::BadValues) {
            faults.extend(vec![Fault::RestartAllCaches; faults.len()]);
        }
        let faults_begin = millis(random, &[0, 2000, 2000, 2000]);
        let mut scenario = Self {
            stores: 0..stores,
            membership: match random.random_range(0..10) {
                0..2 if stores > 1 => Membership::Changing,
                2 if stores > 1 => Membership::Growing,
                _ => Membership::Fixed,
            },
            caches: stores..stores + caches,
            edges: stores + caches..stores + caches,
            slice_bytes: None,
            is_chained: caches > 1 && random.random_bool(0.4),
            tick: millis(random, &[1, 2, 4, 4]),
            weather: Weather {
                latency: millis(random, &[0, 5, 20]),
                hiccups: pick(random, &[0.0, 0.002, 0.03]),
                stream_window: pick(random, &[None, None, Some(16 << 10)]),
            },
            sync_delay: millis(random, &[0, 1, 5, 15, 40]),
            commit_delay: None,
            snapshot_log_bytes: pick(random, &[8 << 10, 64 << 10, 256 << 20]),
            first_revision: if stores == 5 {
                1
            } else {
                1_800_000_000_000_000
            },
            forgetting: random.random_bool(0.7).then(|| Forgetting {
                history_age: millis(random, &[100, 2000, 600_000]),
                history_bytes: pick(random, &[16 << 10, 1 << 30]),
                window_age: millis(random, &[300, 3000, 60_000]),
                window_bytes: pick(random, &[16 << 10, 1 << 30, 1 << 30]),
                has_compactor: random.random_bool(0.5),
            }),
            stall_timeout: millis(random, &[2000, 30_000]),
            rebalance_period: millis(random, &[3000, 600_000]),
            pods: pick(random, &[4, 12, 12, 30, 30, 300]),
            has_lease: random.random_bool(0.3),
            large_objects: pick(random, &[0.0, 0.0, 0.0, 0.02]),
            has_long_values: false,
            has_peers: false,
            write_pause: millis(random, &[40, 150, 500]),
            faults,
            emphasis,
            fault_gap: millis(random, &[500, 1500, 4000]),
            fault_time: faults_begin..faults_begin + millis(random, &[5000, 10_000, 20_000]),
        };
        if matches!(emphasis, Emphasis::Edges | Emphasis::BadValues) {
            scenario.add_edges(random);
        }
        // Only while the history is whole must a bad value spare every reader but its own.
        if emphasis == Emphasis::BadValues
            && let Some(forgetting) = &mut scenario.forgetting
            && random.random()
        {
            forgetting.has_compactor = false;
            (forgetting.history_age, forgetting.history_bytes) =
                (Duration::from_secs(600), 1 << 30);
        }
        if emphasis.is_rollback() {
            scenario.follow_a_rollback(random);
        }
        if emphasis == Emphasis::Definitions {
            // Only while all history is kept can a relist be called needless.
            scenario.forgetting.take_if(|_| random.random());
            (scenario.faults).extend([Fault::Freeze, Fault::Restart, Fault::RestartAllCaches]);
        }
        if emphasis.is_on_etcd() {
            (scenario.membership, scenario.first_revision) = (Membership::Fixed, 1);
        }
        if emphasis.forks() {
            scenario.allow_for_forks();
        }
        if emphasis == Emphasis::SickCache {
            scenario.add_balancer(random);
        }
        let may_have_edges = matches!(
            emphasis,
            Emphasis::Definitions | Emphasis::Restores | Emphasis::Overrules
        );
        if may_have_edges && random.random() {
            scenario.add_edges(random);
        }
        scenario
    }

    fn add_balancer(&mut self, random: &mut StdRng) {
        let (full, edges) = pick(random, &[(3, 0), (1, 3)]);
        self.caches.end = self.caches.start + full + edges;
        self.edges = self.caches.start + full..self.caches.end;
        self.is_chained &= edges == 0;
        (self.membership, self.forgetting) = (Membership::Fixed, None);
        self.fault_time = Duration::from_secs(150)..Duration::from_secs(150);
        self.rebalance_period = Duration::from_secs(600);
        (self.pods, self.large_objects) = (12, 0.0);
        (self.tick, self.write_pause) = (Duration::from_millis(4), Duration::from_millis(500));
    }

    /// The caches behind the balancer, if there is one.
    pub fn balanced(&self) -> Range<Host> {
        let count = 3 * usize::from(self.emphasis == Emphasis::SickCache);
        self.caches.end - count..self.caches.end
    }

    fn allow_for_forks(&mut self) {
        // A lease's end has no entry in the ledger, so it could hide among skipped revisions.
        (self.membership, self.has_lease) = (Membership::Fixed, false);
        // After a restore or an overrule one disk has the only copy, so none may go bad by chance.
        let spares_disks =
            |it: &Fault| !matches!(it, Fault::BadDisk | Fault::Amnesia | Fault::StrayMember);
        self.faults.retain(spares_disks);
        self.faults.push(Fault::Freeze);
        self.fault_time = Duration::from_secs(2)..Duration::from_secs(16);
        self.tick = Duration::from_millis(4);
    }

    fn follow_a_rollback(&mut self, random: &mut StdRng) {
        self.membership = Membership::Fixed;
        self.fault_time = self.fault_time.start + PROLOGUE..self.fault_time.end + PROLOGUE;
        if random.random() {
            self.add_edges(random);
        }
    }

    /// Whether the store may compact its history before the run is over.
    pub fn compacts(&self) -> bool {
        self.forgetting.is_some_and(|it| {
            it.has_compactor
                || it.history_age < Duration::from_secs(600)
                || it.history_bytes < 1 << 30
        })
    }

    /// Whether clients also watch, and read at a revision of their choice or at any.
    pub fn has_unproven_reads(&self) -> bool {
        !self.emphasis.is_rollback()
    }

    /// Those whose watches promise anything. A restored etcd lets its own resume across the restore.
    pub fn watched_etcd_servers(&self) -> Range<Host> {
        match self.emphasis {
            Emphasis::EtcdRestores => self.full_caches(),
            _ => self.etcd_servers(),
        }
    }

    fn add_edges(&mut self, random: &mut StdRng) {
        self.edges.end += random.random_range(1..=3);
        self.caches.end = self.edges.end;
        self.slice_bytes = pick(random, &[None, None, Some(256 << 10)]);
        self.faults.push(Fault::Restart);
    }

    /// Whether a slice stream that opens at this time may break after any of its messages.
    pub fn breaks_slice_streams(&self, now: Duration) -> bool {
        self.emphasis == Emphasis::Edges && self.fault_time.contains(&now)
    }

    /// Whether servers refuse to be copied from at this time.
    pub fn refuses_scans(&self, now: Duration) -> bool {
        let is_due = self.fault_time.contains(&now) && !now.as_secs().is_multiple_of(5);
        matches!(
            self.emphasis,
            Emphasis::StartingCaches | Emphasis::BadValues
        ) && is_due
    }

    pub fn servers(&self) -> Range<Host> {
        0..self.caches.end
    }

    pub fn full_caches(&self) -> Range<Host> {
        self.caches.start..self.edges.start
    }

    /// Those with an etcd port.
    pub fn etcd_servers(&self) -> Range<Host> {
        0..self.edges.start
    }

    /// The most bad disks at once that are sure to be a minority of the voters'.
    pub fn tolerated_disks(&self) -> usize {
        let fewest_voters = match self.membership {
            Membership::Fixed => self.stores.len(),
            Membership::Changing => self.stores.len() - 1,
            Membership::Growing => 2,
        };
        (fewest_voters - 1) / 2
    }

    pub fn client_host(&self) -> Host {
        self.caches.end
    }

    /// Whom a cache is fed by.
    pub fn upstream_of(&self, cache: Host) -> Range<Host> {
        if self.is_chained && cache + 1 == self.edges.start {
            self.caches.start..cache
        } else if self.is_chained && !self.edges.is_empty() && cache + 1 == self.edges.end {
            self.full_caches()
        } else {
            self.stores.clone()
        }
    }

    pub fn name(&self, host: Host) -> String {
        match host {
            _ if self.stores.contains(&host) => format!("store-{host}"),
            _ if self.edges.contains(&host) => format!("edge-{host}"),
            _ if self.caches.contains(&host) => format!("cache-{host}"),
            _ => "clients".to_owned(),
        }
    }
}
