//! One store or cache process: what it uses, and the means to stop and start it.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use tokio::process::{Child, Command};

use super::pins::Pins;
use super::wait_until;
use crate::clock::{self, Micros};
use crate::cluster::{Node, read_json};
use crate::dial::{Dialer, Target};
use crate::report::{Consumption, Process, Sort};
use crate::usage::{self, Usage};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SCRAPE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const EXIT_SECONDS: f64 = 120.0;
/// kube-apiserver needs minutes at full size.
pub const READY_SECONDS: f64 = 900.0;
/// Tidemark's name for it, and etcd's.
const SENT_BYTES: [&str; 2] = [
    "tidemark_etcd_sent_bytes_total",
    "etcd_network_client_grpc_sent_bytes_total",
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Store,
    Cache,
}

pub struct Server {
    pub role: Role,
    pub name: String,
    pub target: Target,
    pub consumption: Mutex<Consumption>,
    /// When each new process started, not counting the one that was running at first.
    pub starts: Mutex<Vec<Micros>>,
    became_ready: Mutex<Vec<Micros>>,
    /// Whether the latest fault with a victim was on this server.
    pub was_victim: Mutex<bool>,
    dialer: Dialer,
    pub sort: Sort,
    argv: Vec<String>,
    /// What goes before `argv` to start the process on its own cores.
    wrapper: Vec<String>,
    pid: Mutex<Option<i32>>,
    /// The process, if this run started it.
    child: Mutex<Option<Child>>,
    cluster_file: Option<PathBuf>,
}

impl Server {
    pub async fn new(
        role: Role,
        node: Node,
        dialer: Dialer,
        cluster_file: Option<PathBuf>,
        pins: &Pins,
    ) -> Result<Self> {
        let sort = match role {
            Role::Store => Sort::Store,
            Role::Cache if node.edge => Sort::Edge,
            Role::Cache => Sort::Cache,
        };
        Ok(Self {
            role,
            sort,
            target: Target::resolve(&node.url).await?,
            name: node.name,
            consumption: Mutex::default(),
            starts: Mutex::default(),
            became_ready: Mutex::default(),
            was_victim: Mutex::default(),
            dialer,
            wrapper: pins.wrapper(sort),
            argv: node.argv,
            pid: Mutex::new(node.pid),
            child: Mutex::default(),
            cluster_file,
        })
    }

    pub fn as_process(&self) -> Process {
        Process {
            name: self.name.clone(),
            sort: self.sort,
            consumption: self.consumption.lock().clone(),
            became_ready: self.became_ready.lock().clone(),
        }
    }

    pub fn signal(&self, signal: Signal) -> Result<i32> {
        let pid = self
            .pid
            .lock()
            .with_context(|| format!("{} has no pid here; use --observe", self.name))?;
        // A stale cluster file could name a pid that now belongs to something else. A wrapper such
        // as `env` leaves only the end of its arguments.
        let running = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let same = !running.is_empty()
            && ([&self.wrapper[..], &self.argv].concat().join("\0") + "\0").ends_with(&running);
        ensure!(
            same,
            "process {pid} is not {}: it died, or the cluster file is out of date",
            self.name
        );
        kill(Pid::from_raw(pid), signal).with_context(|| format!("signalling {}", self.name))?;
        Ok(pid)
    }

    pub async fn stop(&self, signal: Signal) -> Result<()> {
        let pid = self.signal(signal)?;
        wait_until(EXIT_SECONDS, async || usage::has_exited(pid))
            .await
            .with_context(|| format!("{} did not exit", self.name))
    }

    /// Starts the process again. Its output goes beside the cluster file, which gets its new pid.
    pub fn start(&self) -> Result<()> {
        let file = self
            .cluster_file
            .as_deref()
            .context("there is no cluster file")?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(file.with_file_name(format!("{}.restarted.log", self.name)))?;
        ensure!(!self.argv.is_empty(), "{} has no argv", self.name);
        let argv = [&self.wrapper[..], &self.argv].concat();
        self.starts.lock().push(clock::now());
        let child = Command::new(&argv[0])
            .args(&argv[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn();
        let child = child.with_context(|| format!("starting {}", self.name))?;
        let pid = child.id().context("a new child has an id")? as i32;
        *self.pid.lock() = Some(pid);
        *self.child.lock() = Some(child);
        self.publish_pid(file, pid)
    }

    /// Starts it anew, since a server sizes its threads by the cores that it starts on.
    pub async fn move_to_its_cores(&self) -> Result<()> {
        self.stop(Signal::SIGTERM).await?;
        self.start()?;
        self.wait_until_it_answers("/readyz").await
    }

    fn publish_pid(&self, file: &Path, pid: i32) -> Result<()> {
        let mut cluster: serde_json::Value = read_json(file)?;
        let nodes = cluster[if self.role == Role::Store {
            "stores"
        } else {
            "caches"
        }]
        .as_array_mut();
        nodes
            .into_iter()
            .flatten()
            .filter(|node| node["name"] == self.name)
            .for_each(|node| node["pid"] = pid.into());
        let mut replacement = tempfile::NamedTempFile::new_in(file.with_file_name("."))?;
        serde_json::to_writer_pretty(&mut replacement, &cluster)?;
        replacement.persist(file)?;
        Ok(())
    }

    /// Ends the process if this run started it.
    pub async fn end_if_restarted(&self) {
        let child = self.child.lock().take();
        if let Some(mut child) = child {
            _ = child.kill().await;
        }
    }

    pub async fn wait_until_it_answers(&self, path: &str) -> Result<()> {
        let answers = async || {
            self.dialer
                .get(&self.target, path, PROBE_TIMEOUT)
                .await
                .is_ok()
        };
        let died = || self.pid.lock().is_some_and(usage::has_exited);
        let waited = wait_until(READY_SECONDS, async || answers().await || died()).await;
        ensure!(!died(), "{} died", self.name);
        waited.with_context(|| format!("{} does not answer {path}", self.name))
    }

    /// Waits until it answers `path`, and says whether it knows of such a thing.
    pub async fn serves(&self, path: &str) -> Result<bool> {
        let mut known = true;
        let answers = async || match self.dialer.get(&self.target, path, PROBE_TIMEOUT).await {
            Ok(_) => true,
            Err(error) => {
                known = error.downcast_ref() != Some(&http::StatusCode::NOT_FOUND);
                !known
            }
        };
        wait_until(READY_SECONDS, answers)
            .await
            .with_context(|| format!("{} does not answer {path}", self.name))?;
        Ok(known)
    }

    /// Samples for ever: a local process from `/proc`, and any other from its own metrics.
    pub async fn monitor(&self) {
        let local = self.pid.lock().is_some();
        let sample = async {
            loop {
                let Some(pid) = *self.pid.lock() else { return };
                if let Some(usage) = usage::of_process(pid) {
                    self.consumption.lock().record(clock::now(), usage);
                }
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        };
        match self.role {
            Role::Store => _ = tokio::join!(sample, self.scrape(local)),
            Role::Cache if local => _ = tokio::join!(sample, self.note_readiness()),
            Role::Cache => _ = tokio::join!(self.scrape(local), self.note_readiness()),
        }
    }

    /// After each restart, asks until the new process says that it is ready.
    async fn note_readiness(&self) {
        loop {
            let started = self.starts.lock().last().copied();
            let ready = self.became_ready.lock().last().copied();
            let probe = || self.dialer.get(&self.target, "/readyz", PROBE_TIMEOUT);
            if started > ready && probe().await.is_ok() {
                self.became_ready.lock().push(clock::now());
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    async fn scrape(&self, local: bool) {
        let mut known_start = None;
        loop {
            let (asked, asked_unix) = (clock::now(), clock::unix_seconds());
            let page = self
                .dialer
                .get(&self.target, "/metrics", PROBE_TIMEOUT)
                .await
                .unwrap_or_default();
            let page = String::from_utf8_lossy(&page);
            let metric = |name| total(&page, name);
            if let Some(bytes) = SENT_BYTES.into_iter().find_map(metric) {
                self.consumption.lock().record_sent(clock::now(), bytes);
            }
            if let (false, Some(start_unix)) = (local, metric("process_start_time_seconds")) {
                // Counted back from when the page was asked for, so an error makes the start earlier
                // and time to fresh longer.
                let start = asked
                    - clock::micros(
                        metric("tidemark_uptime_seconds").unwrap_or(asked_unix - start_unix),
                    );
                self.note_start(
                    start,
                    known_start
                        .replace(start_unix)
                        .is_some_and(|known| known != start_unix),
                );
                if let (Some(cpu_seconds), Some(bytes)) = (
                    metric("process_cpu_seconds_total"),
                    metric("process_resident_memory_bytes"),
                ) {
                    let usage = Usage {
                        cpu_seconds,
                        resident_bytes: bytes,
                        peak_resident_bytes: bytes,
                    };
                    self.consumption.lock().record(clock::now(), usage);
                }
            }
            tokio::time::sleep(SCRAPE_INTERVAL).await;
        }
    }

    fn note_start(&self, start: Micros, new: bool) {
        let mut starts = self.starts.lock();
        if new {
            eprintln!("{} restarted", self.name);
            starts.push(start);
        } else if let Some(last) = starts.last_mut() {
            *last = start.max(*last);
        }
    }
}

/// A metric's value on a Prometheus page, summed over its labels.
fn total(page: &str, name: &str) -> Option<f64> {
    let series = page
        .lines()
        .filter_map(|line| line.strip_prefix(name))
        .filter(|rest| rest.starts_with([' ', '{']));
    series
        .filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok())
        .reduce(|sum, value| sum + value)
}
