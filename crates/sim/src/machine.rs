//! A server's machine: its disk, and a process that is started again whenever it ends.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_consensus::{DiskFault, Fatal, MemoryDisk};
use tidemark_proto::tidemark::v1::order_request::Order;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::etcd_front::EtcdLog;
use crate::network::{Host, Network};
use crate::process::{Process, now};
use crate::scenario::{Membership, Scenario};
use crate::servers::{Boot, Signs};

/// The fewest stores from which a cluster can grow.
const FOUNDERS: std::ops::Range<Host> = 0..2;

pub struct Machine {
    scenario: Arc<Scenario>,
    network: Network,
    host: Host,
    random: StdRng,
    running: Option<Running>,
    /// When a process that has ended may start again.
    restart_at: Duration,
    /// How many processes it has started.
    pub starts: usize,
    pub disk: MemoryDisk,
    /// What the disk is to those who take this member for etcd.
    pub etcd_log: EtcdLog,
    /// Copies of the disk from earlier in the run.
    pub backups: Vec<MemoryDisk>,
    /// Whether the disk was tampered with, and no process has been ready since.
    is_suspect: bool,
    pub has_been_ready: bool,
    /// What the operator tells each of its processes, until one has served.
    pub order: Option<Order>,
    /// Whether its command line names only the founders of a cluster that is to grow.
    lists_founders: bool,
    /// Until then it runs as a cluster of its own, on an empty disk.
    stray_until: Option<Duration>,
    is_disk_failing: bool,
    slow_disk_until: Option<Duration>,
}

struct Running {
    process: Process,
    shutdown: CancellationToken,
    signs: Arc<Signs>,
    exit: oneshot::Receiver<anyhow::Result<()>>,
    freeze: Option<Freeze>,
}

struct Freeze {
    since: Duration,
    until: Duration,
    /// A stopped process finds that time has passed. A suspended virtual machine may not.
    keeps_time: bool,
}

/// How a process is ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    Terminate,
    Kill,
    PowerLoss,
}

impl Machine {
    pub fn new(scenario: Arc<Scenario>, network: Network, host: Host, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let disk = MemoryDisk::default();
        disk.set_sync_delay(scenario.sync_delay);
        Self {
            restart_at: Duration::from_millis(random.random_range(0..200)),
            lists_founders: scenario.membership == Membership::Growing && FOUNDERS.contains(&host),
            scenario,
            network,
            host,
            random,
            running: None,
            starts: 0,
            disk,
            etcd_log: EtcdLog::FIRST,
            backups: Vec::new(),
            is_suspect: false,
            has_been_ready: false,
            order: (host == FOUNDERS.start).then_some(Order::Found),
            stray_until: None,
            is_disk_failing: false,
            slow_disk_until: None,
        }
    }

    /// Lets one tick pass. Fails if the server exits without a cause.
    pub fn step(&mut self) -> anyhow::Result<()> {
        if self
            .slow_disk_until
            .take_if(|until| *until <= now())
            .is_some()
        {
            self.disk.set_sync_delay(self.scenario.sync_delay);
        }
        if self.stray_until.take_if(|until| *until <= now()).is_some() {
            self.running = None;
        }
        if self.running.is_none() && self.restart_at <= now() {
            self.start();
        }
        let Some(running) = &mut self.running else {
            return Ok(());
        };
        if let Some(freeze) = running.freeze.take_if(|freeze| freeze.until <= now())
            && freeze.keeps_time
        {
            running.process.jump(now() - freeze.since);
        }
        if running.freeze.is_none() {
            running.process.step(self.scenario.tick);
        }
        if running.signs.has_been_ready.load(Relaxed) && self.stray_until.is_none() {
            (self.is_suspect, self.order, self.has_been_ready) = (false, None, true);
        }
        let Ok(exit) = running.exit.try_recv() else {
            return Ok(());
        };
        let was_asked = running.shutdown.is_cancelled();
        self.running = None;
        let name = self.scenario.name(self.host);
        tracing::info!(name, ?exit, "exited");
        match exit.as_ref().map_err(|error| error.downcast_ref()) {
            Ok(()) => anyhow::ensure!(was_asked, "{name} stopped unasked"),
            Err(Some(Fatal::Disk(_))) if self.is_disk_failing => {}
            // Its cluster has reached it before it founded another, and its flags name only itself.
            Err(Some(Fatal::Config(_))) if self.stray_until.is_some() => {}
            // What these two messages tell an operator to do.
            Err(Some(Fatal::Damaged(_))) if self.is_suspect => {
                self.replace_disk(MemoryDisk::default())
            }
            Err(Some(Fatal::Removed)) if self.scenario.membership != Membership::Fixed => {
                self.lists_founders = false;
                self.replace_disk(MemoryDisk::default());
            }
            Err(_) => exit.with_context(|| format!("{name} exited"))?,
        }
        Ok(())
    }

    fn start(&mut self) {
        self.starts += 1;
        self.network.restore_power(self.host);
        self.disk.set_fault(None);
        self.is_disk_failing = false;
        let process = Process::new(&self.scenario.name(self.host), self.random.random());
        let (shutdown, signs) = (CancellationToken::new(), Arc::<Signs>::default());
        let boot = Boot {
            scenario: self.scenario.clone(),
            network: self.network.clone(),
            host: self.host,
            seed: self.random.random(),
            shutdown: shutdown.clone(),
            signs: signs.clone(),
            etcd_log: self.etcd_log,
            steering: Default::default(),
            order: self.stray_until.map(|_| Order::Found).or(self.order),
            repeats_order: self.order == Some(Order::DiskLost)
                && !self.has_been_ready
                && self.stray_until.is_none(),
        };
        let disk = self
            .scenario
            .stores
            .contains(&self.host)
            .then(|| match self.stray_until {
                Some(_) => MemoryDisk::default(),
                None => self.disk.clone(),
            });
        let members = if self.stray_until.is_some() {
            self.host..self.host + 1
        } else if self.lists_founders {
            FOUNDERS
        } else {
            self.scenario.stores.clone()
        };
        let (report, exit) = oneshot::channel();
        process.spawn(async move {
            _ = report.send(match disk {
                Some(disk) => boot.store(disk, members).await,
                None => boot.cache().await,
            });
        });
        self.running = Some(Running {
            process,
            shutdown,
            signs,
            exit,
            freeze: None,
        });
    }

    pub fn end(&mut self, ending: Ending, restart_at: Duration) {
        self.restart_at = restart_at;
        match ending {
            Ending::Terminate => self
                .running
                .iter()
                .for_each(|running| running.shutdown.cancel()),
            Ending::Kill => self.running = None,
            Ending::PowerLoss => {
                self.network.cut_power(self.host);
                self.running = None;
                self.disk.lose_power(self.random.random());
            }
        }
    }

    /// Gives a machine whose process has ended a disk that has lost something.
    pub fn replace_disk(&mut self, disk: MemoryDisk) {
        assert!(!self.is_running());
        disk.set_sync_delay(self.scenario.sync_delay);
        (self.disk, self.is_suspect) = (disk, true);
        self.order.get_or_insert(Order::DiskLost);
    }

    /// Makes a machine whose process has ended forget its cluster and its disk for a while.
    pub fn stray(&mut self, until: Duration) {
        assert!(!self.is_running());
        self.stray_until = Some(until);
    }

    pub fn freeze(&mut self, until: Duration, keeps_time: bool) {
        if let Some(running) = &mut self.running {
            running.freeze.get_or_insert(Freeze {
                since: now(),
                until,
                keeps_time,
            });
        }
    }

    pub fn jump_clock(&mut self, time: Duration) {
        let awake = self
            .running
            .iter()
            .filter(|running| running.freeze.is_none());
        awake.for_each(|running| running.process.jump(time));
    }

    pub fn slow_disk(&mut self, sync_delay: Duration, until: Duration) {
        self.disk.set_sync_delay(sync_delay);
        self.slow_disk_until = Some(until);
    }

    /// The disk fails until the process has been started again.
    pub fn fail_disk(&mut self, fault: DiskFault, restart_at: Duration) {
        self.disk.set_fault(Some(fault));
        (self.is_disk_failing, self.restart_at) = (true, restart_at);
    }

    /// Call once the store has served. If this member's disk failed before its first write, the others may
    /// be waiting for that disk, and the operator has to say that nothing is left on it.
    pub fn note_store_has_served(&mut self) {
        if self.is_disk_failing && !self.has_been_ready {
            self.order = Some(Order::DiskLost);
        }
    }

    /// Ends every fault.
    pub fn heal(&mut self) {
        self.restart_at = now();
        self.slow_disk_until = Some(now());
        self.stray_until = self.stray_until.map(|_| now());
        self.disk.set_fault(None);
        if let Some(freeze) = self
            .running
            .as_mut()
            .and_then(|running| running.freeze.as_mut())
        {
            freeze.until = now();
        }
    }

    /// Whether it is to be a stray, but has no history of its own yet.
    pub fn is_becoming_stray(&self) -> bool {
        let is_ready = |running: &Running| running.signs.has_been_ready.load(Relaxed);
        self.stray_until.is_some() && !self.running.as_ref().is_some_and(is_ready)
    }

    /// What its member serves, even while it is frozen or cut off.
    pub fn routes(&self) -> Option<Router> {
        self.running.as_ref()?.signs.routes.get().cloned()
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Nobody can tell a disk that is still empty from one that was emptied.
    pub fn has_bad_disk(&self) -> bool {
        self.is_suspect || !self.has_been_ready
    }

    pub fn leads(&self) -> bool {
        self.running
            .as_ref()
            .is_some_and(|running| running.freeze.is_none() && running.signs.leads.load(Relaxed))
    }
}
