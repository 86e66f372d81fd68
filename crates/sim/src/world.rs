//! One run: faults, then calm, then the verdict.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, bail};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;

use crate::check::{self, Log, Recovery, Tally};
use crate::clients::{self, Stage};
use crate::faults::Faults;
use crate::machine::{Ending, Machine};
use crate::network::Network;
use crate::process::{Process, now, set_now, take_panic};
use crate::scenario::{Emphasis, PROLOGUE, Scenario, spread};

/// Every write has been applied or dropped long before this.
const SETTLING_LIMIT: Duration = Duration::from_secs(30);

/// What a run that kept the promises did.
#[derive(Debug, PartialEq)]
pub struct Summary {
    /// Of every byte that crossed the network, and when.
    pub trace_hash: u64,
    pub simulated: Duration,
    /// From the end of the faults until the last client was known to be fresh.
    pub recovery: Duration,
    pub tally: Tally,
}

struct World {
    scenario: Arc<Scenario>,
    network: Network,
    machines: Vec<Machine>,
    /// All in one process, so that their requests and answers have one exact order.
    clients: Process,
}

/// Plays the scenario of `seed`.
pub fn run(seed: u64, emphasis: Emphasis) -> anyhow::Result<Summary> {
    set_now(Duration::ZERO);
    take_panic();
    let mut random = StdRng::seed_from_u64(seed);
    let scenario = Arc::new(Scenario::draw(&mut random, emphasis));
    tracing::info!("{scenario:?}");
    let network = Network::new(scenario.weather, random.random());
    let machine = |host| Machine::new(scenario.clone(), network.clone(), host, random.random());
    let mut world = World {
        machines: scenario.servers().map(machine).collect(),
        clients: Process::new("clients", random.random()),
        scenario: scenario.clone(),
        network: network.clone(),
    };
    if emphasis == Emphasis::Rollback {
        world.roll_back(&mut random)?;
    }
    let log = Log::default();
    let stage = Stage {
        scenario: scenario.clone(),
        network: network.clone(),
        log: log.clone(),
    };
    world
        .clients
        .spawn(clients::run(stage.clone(), random.random()));

    let mut faults = Faults::new(scenario.clone(), network.clone(), random.fork());
    while now() < scenario.fault_time.end {
        faults.step(&mut world.machines);
        world.step()?;
    }

    tracing::info!("the faults end");
    let healed = now();
    network.heal();
    if emphasis == Emphasis::Rollback {
        (scenario.caches.clone()).for_each(|host| world.machines[host].end(Ending::Kill, now()));
    }
    world.machines.iter_mut().for_each(Machine::heal);
    log.lock().heal();
    let mut recovery = Recovery::default();
    while recovery.is_undecided(&log.lock(), now() - healed) {
        world.step()?;
    }
    let decided = now();
    log.lock().close();

    let (sender, mut ledger) = oneshot::channel();
    world
        .clients
        .spawn(async move { _ = sender.send(clients::read_ledger(stage).await) });
    let ledger = loop {
        world.step()?;
        match ledger.try_recv() {
            Ok(ledger) => break ledger,
            Err(_) if now() - healed > SETTLING_LIMIT => {
                bail!("store down: no read {SETTLING_LIMIT:?} after the faults")
            }
            Err(_) => {}
        }
    };
    let tally = check::judge(&log.lock(), &recovery, &ledger)?;
    Ok(Summary {
        trace_hash: network.trace_hash(),
        simulated: now(),
        recovery: decided - healed,
        tally,
    })
}

impl World {
    /// Lets clients write whom nobody judges, and then puts back every member's disk from before.
    fn roll_back(&mut self, random: &mut StdRng) -> anyhow::Result<()> {
        let stores = self.scenario.stores.clone();
        self.step_until(PROLOGUE / 3)?;
        let copies = Vec::from_iter(stores.clone().map(|host| self.machines[host].disk.copy()));
        let stage = Stage {
            scenario: self.scenario.clone(),
            network: self.network.clone(),
            log: Log::default(),
        };
        self.clients.spawn(clients::run(stage, random.random()));
        self.step_until(now() + spread(random, 100..1600))?;
        self.clients = Process::new("clients", random.random());
        // None of their writes is still on its way after this.
        self.step_until(PROLOGUE)?;
        for (machine, copy) in self.machines[stores].iter_mut().zip(copies) {
            machine.end(Ending::PowerLoss, now() + spread(random, 10..640));
            machine.replace_disk(copy);
        }
        // A cache that sleeps meets a store that has passed its revision again.
        for cache in &mut self.machines[self.scenario.caches.clone()] {
            if random.random() {
                cache.freeze(now() + spread(random, 1600..6400), true);
            }
        }
        Ok(())
    }

    fn step_until(&mut self, time: Duration) -> anyhow::Result<()> {
        while now() < time {
            self.step()?;
        }
        Ok(())
    }

    /// Within a tick processes cannot hear each other, so the order of their steps hides nothing.
    fn step(&mut self) -> anyhow::Result<()> {
        self.network.deliver();
        self.clients.step(self.scenario.tick);
        let stepped = self.machines.iter_mut().try_for_each(Machine::step);
        let outcome = match take_panic() {
            Some(panic) => Err(anyhow!("panic: at {:?}, {panic}", now())),
            None => stepped.map_err(|error| anyhow!("exit: at {:?}, {error:#}", now())),
        };
        set_now(now() + self.scenario.tick);
        outcome
    }
}
