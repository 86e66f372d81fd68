//! One run: faults, then calm, then the verdict.

mod overrule;
mod restore;
mod rollback;
mod sickness;
mod witness;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, bail};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;
use tonic::transport::Channel;

use self::witness::Witness;
use crate::check::{self, History, Log, Recovery, Tally};
use crate::clients::{self, Stage};
use crate::faults::Faults;
use crate::machine::{Ending, Machine};
use crate::network::{Host, Network, url};
use crate::process::{Process, now, set_now, take_panic};
use crate::scenario::{Emphasis, Scenario, spread};
use crate::servers::ETCD_PORT;

/// Every write has been applied or dropped long before this.
const SETTLING_LIMIT: Duration = Duration::from_secs(30);
/// For one call of the operator's.
const CALL_LIMIT: Duration = Duration::from_secs(2);
/// The operator's work is done long before this has passed since the faults.
const OPERATOR_LIMIT: Duration = Duration::from_secs(60);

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
    log: Log,
    /// Until they end.
    faults: Option<Faults>,
    witness: Witness,
    /// A cache that has confirmed a lost write, and how many processes it had started by then.
    betrayed: Option<(Host, usize)>,
}

/// Plays the scenario of `seed`.
pub fn run(seed: u64, emphasis: Emphasis) -> anyhow::Result<Summary> {
    set_now(Duration::ZERO);
    take_panic();
    let mut random = StdRng::seed_from_u64(seed);
    let scenario = Arc::new(Scenario::draw(&mut random, emphasis));
    let emphasis = scenario.emphasis;
    tracing::info!("{scenario:?}");
    let network = Network::new(scenario.weather, random.random());
    let machine = |host| Machine::new(scenario.clone(), network.clone(), host, random.random());
    let mut world = World {
        machines: scenario.servers().map(machine).collect(),
        clients: Process::new("clients", random.random()),
        scenario: scenario.clone(),
        network: network.clone(),
        log: Log::default(),
        faults: None,
        witness: Witness::default(),
        betrayed: None,
    };
    let (log, stage) = (world.log.clone(), world.stage());
    match emphasis {
        Emphasis::Rollback => world.roll_back(&mut random)?,
        Emphasis::RollbackOutside => world.lose_a_write_outside(&mut random)?,
        _ if emphasis.forks() => log.lock().allow_forks(),
        _ => {}
    }
    world
        .clients
        .spawn(clients::run(stage.clone(), random.random()));

    world.faults = Some(Faults::new(
        scenario.clone(),
        network.clone(),
        random.fork(),
    ));
    match emphasis {
        Emphasis::EtcdRestores => world.restore_etcd(&mut random)?,
        Emphasis::Restores => world.restore_store(&mut random)?,
        Emphasis::SickCache => world.sicken_a_cache(&mut random)?,
        Emphasis::Overrules => world.overrule(&mut random)?,
        _ => {}
    }
    world.step_until(scenario.fault_time.end)?;
    let healed = now();
    world.end_faults();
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
    let witnessed = world.witness.into_histories(scenario.first_revision)?;
    let tally = check::judge(&log.lock(), &recovery, &History::last(ledger), &witnessed)?;
    Ok(Summary {
        trace_hash: network.trace_hash(),
        simulated: now(),
        recovery: decided - healed,
        tally,
    })
}

impl World {
    fn stage(&self) -> Stage {
        Stage {
            scenario: self.scenario.clone(),
            network: self.network.clone(),
            log: self.log.clone(),
        }
    }

    fn end_faults(&mut self) {
        tracing::info!("the faults end");
        self.faults = None;
        self.network.heal();
        if self.scenario.emphasis.is_rollback() {
            let caches = &mut self.machines[self.scenario.caches.clone()];
            caches.iter_mut().for_each(|it| it.end(Ending::Kill, now()));
        }
        self.machines.iter_mut().for_each(Machine::heal);
    }

    /// The operator's way to a server.
    fn dialer(&self) -> impl Fn(Host) -> Channel + Send + 'static + use<> {
        let (network, from) = (self.network.clone(), self.scenario.client_host());
        move |host| network.channel(from, &url(host, ETCD_PORT), None)
    }

    /// Runs a command of the operator's in a process of its own, while the world goes on.
    fn command<T: Send + 'static>(
        &mut self,
        command: impl Future<Output = T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let (process, (sender, mut outcome)) = (Process::new("operator", 0), oneshot::channel());
        process.spawn(async move { _ = sender.send(command.await) });
        loop {
            process.step(self.scenario.tick);
            self.step()?;
            if let Ok(outcome) = outcome.try_recv() {
                return Ok(outcome);
            }
            if now() > self.scenario.fault_time.end + OPERATOR_LIMIT {
                bail!("store down: the operator is not done {OPERATOR_LIMIT:?} after the faults");
            }
        }
    }

    /// Tries `call` at each of `hosts` in turn, until it succeeds.
    fn insist<T: Send + 'static, F>(
        &mut self,
        hosts: Range<Host>,
        call: fn(Channel) -> F,
    ) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>> + Send + 'static,
    {
        let dial = self.dialer();
        self.command(async move {
            let mut hosts = hosts.cycle();
            loop {
                let calling = call(dial(hosts.next().expect("there is a host")));
                if let Ok(Ok(answer)) = tokio::time::timeout(CALL_LIMIT, calling).await {
                    return answer;
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        })
    }

    fn wait(&mut self, random: &mut StdRng, millis: Range<u64>) -> anyhow::Result<()> {
        self.step_until(now() + spread(random, millis))
    }

    fn step_until(&mut self, time: Duration) -> anyhow::Result<()> {
        while now() < time {
            self.step()?;
        }
        Ok(())
    }

    /// Within a tick processes cannot hear each other, so the order of their steps hides nothing.
    fn step(&mut self) -> anyhow::Result<()> {
        match &mut self.faults {
            Some(faults) if now() < self.scenario.fault_time.end => faults.step(&mut self.machines),
            // The operator is still at work.
            Some(_) => self.end_faults(),
            None => {}
        }
        self.network.deliver();
        self.clients.step(self.scenario.tick);
        let stores = &mut self.machines[self.scenario.stores.clone()];
        if stores.iter().any(|it| it.has_been_ready) {
            stores.iter_mut().for_each(Machine::note_store_has_served);
        }
        let stepped = self.machines.iter_mut().try_for_each(Machine::step);
        let outcome = match take_panic() {
            Some(panic) => Err(anyhow!("panic: at {:?}, {panic}", now())),
            None => stepped.map_err(|error| anyhow!("exit: at {:?}, {error:#}", now())),
        };
        set_now(now() + self.scenario.tick);
        for routes in self.machines.iter().filter_map(Machine::routes) {
            self.witness.look_at(routes, now() + self.scenario.tick);
        }
        let has_restarted = |it: &mut (Host, usize)| self.machines[it.0].starts > it.1;
        if self.betrayed.take_if(has_restarted).is_some() {
            self.log.lock().betray(None);
        }
        outcome
    }
}
