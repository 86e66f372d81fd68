//! Starts a cluster and workers on this machine, from this executable.

use std::collections::HashMap;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::wait_until;
use crate::RunOptions;
use crate::certificates::Authority;
use crate::objects::Catalog;
use crate::workload::{Class, Dialing, Keys, Protocol, Workload};

/// Below the ephemeral ports, which on some hosts start at 16,384, or a reader could take the port
/// of a cache that is restarting.
const PORTS: std::ops::Range<u16> = 8_100..16_000;
const PORTS_PER_CLUSTER: u16 = 100;
/// Where `up` keeps its authority and what that issues.
const KEYS: &str = "pki";
const START_SECONDS: f64 = 120.0;
/// Under the usual limit of 20,000 files, counting two for each stalled reader.
const FILES_PER_WORKER: u32 = 15_000;

pub struct OwnCluster {
    up: Child,
    pub file: PathBuf,
    _scratch: TempDir,
    _ports: Option<Ports>,
}

/// A block of ports. `up` leaves the last one unused, and holding it keeps other runs out of the
/// block, also while nodes are still starting or have been killed.
struct Ports {
    base: u16,
    _last: TcpListener,
}

impl Ports {
    fn claim() -> Result<Self> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let claim = |base| {
            let last = base + PORTS_PER_CLUSTER - 1;
            // First, since trying the others would itself take them from their owner for a moment.
            let _last = bind(last)?;
            (base..last)
                .all(|port| bind(port).is_some())
                .then_some(Self { base, _last })
        };
        PORTS
            .step_by(PORTS_PER_CLUSTER.into())
            .find_map(claim)
            .context("no 100 consecutive ports are free")
    }
}

impl OwnCluster {
    pub fn spawn(options: &RunOptions, workload: &Workload, catalog: &Catalog) -> Result<Self> {
        let scratch = tempfile::Builder::new()
            .prefix("tidemark-bench-")
            .tempdir()?;
        let directory = std::path::absolute(options.data_dir.as_deref().unwrap_or(scratch.path()))?;
        std::fs::create_dir_all(&directory)?;
        let file = directory.join("cluster.json");
        if file.exists() {
            bail!(
                "{} exists; pass it as --cluster, or choose an empty --data-dir",
                file.display()
            );
        }
        let program = options
            .servers
            .clone()
            .map_or_else(std::env::current_exe, Ok)?;
        let mut up = Command::new(&program);
        up.arg("up").arg("--data-dir").arg(&directory);
        let (base_port, ports) = match options.base_port {
            Some(port) => (port, None),
            None => Ports::claim().map(|ports| (ports.base, Some(ports)))?,
        };
        up.args([
            format!("--base-port={base_port}"),
            format!("--stores={}", workload.stores),
            format!("--caches={}", workload.caches),
        ]);
        let edges = options.edges.unwrap_or(workload.edges);
        // An older build knows no such flag.
        up.args((edges > 0).then(|| format!("--edges={edges}")));
        let tls = options.tls || workload.tls != Keys::None;
        up.args(tls.then_some("--tls"));
        if workload.tls >= Keys::RsaAuthority {
            Authority::open_or_create(&directory.join(KEYS), workload.tls)?;
        }
        up.args(
            options
                .store_arg
                .iter()
                .map(|argument| format!("--store-arg={argument}")),
        );
        up.args(
            options
                .cache_arg
                .iter()
                .map(|argument| format!("--cache-arg={argument}")),
        );
        // All readers show one certificate, which would get only one client's share of the watches.
        if tls
            && !options
                .cache_arg
                .iter()
                .any(|each| each.starts_with("--max-watches"))
        {
            up.arg("--cache-arg=--max-watches=5000000");
        }
        let collections = catalog.declarations();
        if !collections.is_empty() {
            let path = directory.join("collections.toml");
            std::fs::write(&path, collections)?;
            up.arg(format!("--cache-arg=--collections={}", path.display()));
        }
        let log = File::create(directory.join("up.log"))?;
        let up = up
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("starting {}", program.display()))?;
        Ok(Self {
            up,
            file,
            _scratch: scratch,
            _ports: ports,
        })
    }

    pub async fn wait_until_serving(&mut self) -> Result<()> {
        _ = wait_until(START_SECONDS, async || {
            self.file.exists() || !matches!(self.up.try_wait(), Ok(None))
        })
        .await;
        if !self.file.exists() {
            bail!(
                "the cluster did not start:\n{}",
                std::fs::read_to_string(self.file.with_file_name("up.log"))?
            );
        }
        Ok(())
    }

    /// `up` issues only P-256 keys. Caches take new files while they run.
    pub fn replace_serving_keys(&self, options: &RunOptions, keys: Keys) -> Result<()> {
        if keys != Keys::Rsa {
            return Ok(());
        }
        let directory = self.file.with_file_name(KEYS);
        let cluster = super::describe(options, Some(&self.file))?;
        Authority::open_or_create(&directory, keys)?.issue_to_caches(&directory, &cluster, keys)
    }

    pub async fn stop(mut self) {
        if let Some(pid) = self.up.id() {
            _ = kill(Pid::from_raw(pid as i32), Signal::SIGTERM);
        }
        _ = self.up.wait().await;
    }
}

fn files<'a>(classes: impl Iterator<Item = &'a Class>) -> u32 {
    let (mut own, mut by_program) = (0, HashMap::new());
    for class in classes {
        if class.protocol == Protocol::Http2 && class.dialer == Dialing::Frugal {
            let shared = by_program.entry(&class.program).or_default();
            *shared = class.count.max(*shared);
        } else {
            own += class.readers();
        }
        own += class.readers() * u32::from(class.stall_seconds > 0.0);
    }
    own + by_program.values().sum::<u32>()
}

/// Starts as many workers as the readers' connections need. Bulk readers get processes of their own.
pub fn workers(
    workload: &Workload,
    coordinator: SocketAddr,
    credentials: Option<&Path>,
) -> Result<Vec<Child>> {
    let cores = std::thread::available_parallelism()?.get() as u32;
    let mut children = Vec::new();
    for bulk in [false, true] {
        let files = workload.phases.iter().map(|phase| {
            let classes = phase.readers.values().filter(|class| class.bulk == bulk);
            files(classes)
        });
        let files = files.max().unwrap_or(0);
        let processes = files.div_ceil(FILES_PER_WORKER);
        let mut classes = workload.phases[0].readers.values();
        let reads_much = bulk || classes.any(|class| !class.bulk && class.inflate_once);
        let threads = if reads_much { cores } else { cores.div_ceil(3) }.min(files);
        for _ in 0..processes {
            let mut worker = subordinate("worker", coordinator, credentials)?;
            worker
                .arg(format!("--threads={}", threads.div_ceil(processes)))
                .args(bulk.then_some("--bulk"));
            children.push(worker.spawn()?);
        }
    }
    Ok(children)
}

pub fn writers(
    count: u32,
    coordinator: SocketAddr,
    credentials: Option<&Path>,
) -> Result<Vec<Child>> {
    (0..count)
        .map(|_| Ok(subordinate("writer", coordinator, credentials)?.spawn()?))
        .collect()
}

fn subordinate(role: &str, coordinator: SocketAddr, credentials: Option<&Path>) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["bench", role, &format!("--coordinator={coordinator}")]);
    if let Some(file) = credentials {
        command.arg("--credentials").arg(file);
    }
    command.stdin(Stdio::null()).kill_on_drop(true);
    Ok(command)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_that_start_together_get_different_ports() {
        let claims = [(); 8].map(|()| std::thread::spawn(Ports::claim));
        let held = claims.map(|claim| claim.join().unwrap().unwrap());
        let bases = std::collections::BTreeSet::from_iter(held.iter().map(|ports| ports.base));
        assert_eq!(bases.len(), held.len());
    }
}
