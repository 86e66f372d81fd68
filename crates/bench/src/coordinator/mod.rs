//! One run from start to finish: find or start the cluster, load it, play the phases, and judge.

mod bad_link;
mod faults;
mod fleet;
mod judge;
mod launch;
mod pins;
mod server;
mod timeline;
mod writers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use tokio::net::TcpSocket;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::cluster::{Cluster, Endpoints, Node, read_json};
use crate::dial::Dialer;
use crate::link::{Setup, Stage};
use crate::objects::{Catalog, Filter};
use crate::reader::selection_path;
use crate::report::{Consumption, Measurer, Outcome, Process, Sort};
use crate::workload::Workload;
use crate::writer::{Books, Store};
use crate::{RunOptions, clock, usage};
use faults::Faults;
use fleet::Fleet;
pub use launch::OwnCluster;
pub use pins::Pin;
use pins::Pins;
use server::{Role, Server};
use writers::Writers;

const POLL_SECONDS: f64 = 0.005;
const SLOWEST_POLL_SECONDS: f64 = 0.2;
const OWN_SAMPLE_SECONDS: f64 = 0.1;
/// A thousand workers may connect at once.
const BACKLOG: u32 = 4096;

/// Polls less often as time passes, so that a wait's length is known to about 2%.
pub async fn wait_until(seconds: f64, mut condition: impl AsyncFnMut() -> bool) -> Result<()> {
    let began = clock::local();
    while !condition().await {
        let waited = clock::seconds(clock::local() - began);
        ensure!(waited < seconds, "gave up after {seconds} s");
        clock::sleep_seconds((waited / 50.0).clamp(POLL_SECONDS, SLOWEST_POLL_SECONDS)).await;
    }
    Ok(())
}

pub async fn run(
    options: &RunOptions,
    workload: &Workload,
    shutdown: CancellationToken,
) -> Result<Outcome> {
    let catalog = Catalog::new(workload, options.seed);
    let pins = Pins::new(&options.pin).await?;
    let mut own = None;
    let mut servers = Vec::new();
    let attempt = async {
        let mut file = options.cluster.clone();
        if file.is_none() && options.store.is_empty() {
            let own = own.insert(OwnCluster::spawn(options, workload, &catalog)?);
            own.wait_until_serving().await?;
            own.replace_serving_keys(options, workload.tls)?;
            file = Some(own.file.clone());
        }
        let credentials = options.credentials.clone().or(file.clone());
        let dialer = Dialer::new(credentials.as_deref())?;
        let cluster = describe(options, file.as_ref())?;
        let endpoints = cluster.endpoints();
        for (role, nodes) in [(Role::Store, cluster.stores), (Role::Cache, cluster.caches)] {
            for node in nodes {
                servers.push(Arc::new(
                    Server::new(role, node, dialer.clone(), file.clone(), &pins).await?,
                ));
            }
        }
        for server in servers.iter().filter(|it| pins.of(it.sort).is_some()) {
            server.move_to_its_cores().await?;
        }
        for pid in &options.balancer_pid {
            pins.move_process(Sort::Balancer, *pid).await?;
        }
        // The workers and writers that this process starts inherit its cores.
        pins.move_process(Sort::Simulator, std::process::id())
            .await?;
        let members: Vec<_> = servers[..endpoints.stores.len()]
            .iter()
            .map(|store| store.target.clone())
            .collect();
        let store = Store::new(&dialer, &members);
        let books = Books::new(catalog, store, options.writers.max(1));
        let writers = Arc::new(match options.writers {
            0 => Writers::here(books, &workload.writes)?,
            count => Writers::elsewhere(books, &workload.writes, &endpoints.stores, count),
        });
        let run = Run {
            options,
            workload,
            servers: &servers,
            writers: writers.clone(),
        };
        let bookkeeping = AbortOnDropHandle::new(tokio::spawn(async move { writers.run().await }));
        tokio::select! {
            biased;
            outcome = run.conduct(endpoints, credentials) => outcome,
            failure = bookkeeping => Err(failure?),
        }
    };
    let outcome = shutdown
        .run_until_cancelled(attempt)
        .await
        .context("interrupted");
    if let Some(own) = own {
        join_all(servers.iter().map(|server| server.end_if_restarted())).await;
        own.stop().await;
    }
    outcome?
}

pub fn describe(options: &RunOptions, file: Option<&PathBuf>) -> Result<Cluster> {
    let remote = |role: &str, urls: &[String]| {
        let node = |(number, url): (u32, &String)| Node {
            name: format!("{role}-{number}"),
            url: url.clone(),
            edge: role == "edge",
            ..Node::default()
        };
        (1..).zip(urls).map(node).collect::<Vec<_>>()
    };
    let mut cluster = match file {
        Some(file) => read_json(file)?,
        None => Cluster {
            stores: remote("store", &options.store),
            caches: [
                remote("cache", &options.cache),
                remote("edge", &options.edge),
            ]
            .concat(),
            ..Cluster::default()
        },
    };
    cluster.balancers = options.balancer.clone();
    ensure!(!cluster.stores.is_empty(), "the cluster has no store");
    if options.observe {
        cluster
            .stores
            .iter_mut()
            .chain(&mut cluster.caches)
            .for_each(|node| node.pid = None);
    }
    Ok(cluster)
}

struct Run<'a> {
    options: &'a RunOptions,
    workload: &'a Workload,
    servers: &'a [Arc<Server>],
    writers: Arc<Writers>,
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        self.writers.abandon();
    }
}

impl Run<'_> {
    fn books(&self) -> &Books {
        &self.writers.books
    }

    async fn conduct(&self, endpoints: Endpoints, credentials: Option<PathBuf>) -> Result<Outcome> {
        let socket = if self.options.listen.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket
            .bind(self.options.listen)
            .with_context(|| format!("listening on {}", self.options.listen))?;
        let (address, listener) = (socket.local_addr()?, socket.listen(BACKLOG)?);
        let (local_workers, _local_writers) = match self.options.workers {
            None => (
                launch::workers(self.workload, address, credentials.as_deref())?,
                launch::writers(self.options.writers, address, credentials.as_deref())?,
            ),
            Some(count) => {
                eprintln!("expecting {count} workers on {address}");
                Default::default()
            }
        };
        let over = CancellationToken::new();
        let _ends_the_links = over.drop_guard_ref();
        let setup = Setup {
            worker: 0,
            catalog: self.books().catalog.clone(),
            asks_for_weights: self.workload.balancer_asks_for_weights
                && endpoints.balancers.is_empty(),
            nodes_per_address: self.workload.nodes_per_address,
            endpoints,
        };
        let classes: Vec<_> = self.workload.phases[0].readers.values().cloned().collect();
        let fleet = Fleet::start(
            listener,
            setup,
            self.writers.clone(),
            &classes,
            over.clone(),
        );
        let (other_processes, _monitors) = self.monitor();

        let load_seconds = self.load().await?;
        let expected = self.options.workers.unwrap_or(local_workers.len());
        self.wait_for_start(&fleet, expected).await?;
        let missing = expected.saturating_sub(fleet.connected() + fleet.lost().len());

        let settling =
            AbortOnDropHandle::new(tokio::spawn(self.writers.books.clone().keep_settling()));
        let played = self.play(&fleet).await?;
        self.writers.reach(Stage::Finished).await?;
        eprintln!("checking");
        let checking_began = clock::local();
        if settling.is_finished() {
            settling.await??;
        }
        self.books().close().await?;

        let caches = self
            .servers
            .iter()
            .filter(|server| server.role == Role::Cache);
        let measurer = Measurer::new(
            self.workload,
            played,
            caches
                .flat_map(|cache| cache.starts.lock().clone())
                .collect(),
        );
        let (verdict, measurer) = self.judge(&fleet, measurer).await?;
        let mut processes: Vec<_> = self
            .servers
            .iter()
            .map(|server| server.as_process())
            .collect();
        processes.extend(self.writers.processes());
        processes.append(&mut other_processes.lock());
        let mut outcome = measurer.finish(self.books(), &processes, verdict);
        outcome.run.set("load_s", load_seconds);
        outcome
            .run
            .set("check_s", clock::seconds(clock::local() - checking_began));
        outcome.run.set("workers", fleet.connected() as f64);
        outcome.run.set("workers_missing", missing as f64);
        outcome.run.set("workers_lost", fleet.lost().len() as f64);
        over.cancel();
        Ok(outcome)
    }

    /// Samples the servers, the balancers and this process, until the handles are dropped. Returns
    /// those that are no servers.
    fn monitor(&self) -> (Arc<Mutex<Vec<Process>>>, Vec<AbortOnDropHandle<()>>) {
        let pids = [&[std::process::id()], &self.options.balancer_pid[..]].concat();
        let process = |name: &str, sort| Process::new(name.into(), sort, Consumption::default());
        let mut processes = vec![process("coordinator", Sort::Simulator)];
        processes.resize_with(pids.len(), || process("balancer", Sort::Balancer));
        let own = Arc::new(Mutex::new(processes));
        let sampled = own.clone();
        let mut tasks = vec![tokio::spawn(async move {
            loop {
                for (process, pid) in sampled.lock().iter_mut().zip(&pids) {
                    if let Some(usage) = usage::of_process(*pid as i32) {
                        process.consumption.record(clock::now(), usage);
                    }
                }
                clock::sleep_seconds(OWN_SAMPLE_SECONDS).await;
            }
        })];
        tasks.extend(
            self.servers
                .iter()
                .cloned()
                .map(|server| tokio::spawn(async move { server.monitor().await })),
        );
        (own, tasks.into_iter().map(AbortOnDropHandle::new).collect())
    }

    /// Returns once every cache holds the objects, with how long the store took to accept them.
    async fn load(&self) -> Result<f64> {
        let faults = Faults {
            servers: self.servers,
            books: self.books(),
        };
        let caches = faults.with_role(Role::Cache);
        let stopped = if self.workload.load_without_caches {
            &caches[..]
        } else {
            &[]
        };
        try_join_all(stopped.iter().map(|cache| cache.stop(Signal::SIGKILL))).await?;
        eprintln!("loading {} objects", self.books().catalog.objects());
        let patience = Duration::from_secs_f64(self.options.wait_for_workers);
        tokio::time::timeout(patience, self.writers.reach(Stage::Connected))
            .await
            .context("too few writers came")??;
        let began = clock::local();
        self.books().open().await.context("loading")?;
        self.writers.reach(Stage::Loaded).await.context("loading")?;
        let took = clock::seconds(clock::local() - began);
        eprintln!("loaded in {took:.1} s");
        stopped.iter().try_for_each(|cache| cache.start())?;
        try_join_all(caches.iter().map(|cache| self.require_declarations(cache))).await?;
        try_join_all(caches.iter().map(|cache| faults.wait_until_fresh(cache))).await?;
        Ok(took)
    }

    async fn require_declarations(&self, cache: &Server) -> Result<()> {
        let collections = self.books().catalog.collections.iter();
        for collection in collections.filter(|each| each.declaration().is_some()) {
            let path = selection_path(collection, Filter::Name(collection.keys.start));
            ensure!(
                cache.serves(&path).await?,
                "{} does not serve {}; start it with --collections and the file that `tidemark bench {} --collections` prints",
                cache.name,
                collection.plural,
                self.options.workload
            );
        }
        Ok(())
    }

    async fn wait_for_start(&self, fleet: &Fleet, expected: usize) -> Result<()> {
        let until_start = || {
            self.options
                .start_at
                .map(|start| start - clock::unix_seconds())
        };
        // A late start only shortens the first phase.
        let first_phase = self.workload.phases[0].seconds;
        if let Some(late) = until_start().filter(|seconds| *seconds < -first_phase) {
            bail!("--start-at passed {:.0} s before the load finished", -late);
        }
        _ = wait_until(
            until_start().unwrap_or(self.options.wait_for_workers),
            async || fleet.connected() >= expected,
        )
        .await;
        clock::sleep_seconds(until_start().unwrap_or(0.0)).await;
        let connected = fleet.connected();
        eprintln!("{connected} of {expected} workers are here");
        ensure!(
            connected >= expected || (connected > 0 && self.options.workers.is_some()),
            "too few workers came"
        );
        Ok(())
    }
}
