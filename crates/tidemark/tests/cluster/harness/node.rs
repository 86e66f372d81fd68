//! One store or cache, and the faults of a single machine.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustix::process::{Resource, Signal};
use tidemark_net::Security;

use super::founding::Founding;
use super::{Etcd, Http, PATIENCE, Process, eventually, until};

const LOG_LINES_ON_FAILURE: usize = 40;

/// A store or a cache. Its clients connect directly, whatever the links between nodes do.
pub struct Node {
    /// `store-1`, `cache-2` and so on.
    pub name: String,
    /// Its own loopback address.
    pub ip: IpAddr,
    /// A store's endpoint, or a cache's HTTP side.
    pub url: String,
    /// Where it serves etcd v3.
    pub etcd_url: String,
    /// `url` through the proxy, where links apply.
    pub proxied_url: String,
    /// `etcd_url` through the proxy. This is the URL that other nodes know it by.
    pub proxied_etcd_url: String,
    /// A store's data directory.
    pub data_dir: PathBuf,
    /// Its command line, without the program. Changes apply from the next start.
    pub arguments: Mutex<Vec<String>>,
    /// Caps on its resources. Changes apply from the next start.
    pub limits: Mutex<Vec<(Resource, u64)>>,
    pub(super) log: PathBuf,
    pub(super) founding: Mutex<Founding>,
    pub(super) security: Security,
    pub(super) process: Mutex<Option<Process>>,
}

impl Node {
    /// Starts the process, without waiting for it to be ready.
    pub fn start(&self) {
        self.start_under(&[]);
    }

    /// The same behind a launcher, as in [`Process::command_under`].
    pub fn start_under(&self, launcher: &[&str]) {
        assert!(!self.is_running(), "{} is already running", self.name);
        let mut command = Process::command_under(launcher, self.arguments.lock().iter());
        command.env("TIDEMARK_STATE_DIR", &self.data_dir);
        for &(resource, limit) in self.limits.lock().iter() {
            Process::limit(&mut command, resource, limit);
        }
        let order = self.order_for_start();
        *self.process.lock() = Some(Process::spawn(&mut command, &self.log));
        if let Some(order) = order {
            self.order(order);
        }
    }

    /// SIGKILL. The process is gone when this returns.
    pub fn kill(&self) {
        self.process.lock().take();
    }

    /// Kills it, starts it and waits until it is ready.
    pub async fn restart(&self) {
        self.kill();
        self.start();
        self.ready().await;
    }

    /// SIGTERM, then waits for the exit.
    pub async fn stop(&self) -> ExitStatus {
        self.signal(Signal::TERM);
        self.exited().await
    }

    /// Waits for it to exit by itself.
    pub async fn exited(&self) -> ExitStatus {
        eventually(&format!("{} to exit", self.name), async || {
            self.with_process(Process::exit_status)
        })
        .await
    }

    /// SIGSTOP. Every thread has stopped when this returns.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        let is_running = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| !stat.contains(") T "))
        };
        while self.is_running()
            && fs::read_dir(format!("/proc/{}/task", self.pid()))
                .unwrap()
                .flatten()
                .any(is_running)
        {
            std::thread::yield_now();
        }
    }

    /// SIGCONT.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Sends any signal.
    pub fn signal(&self, signal: Signal) {
        self.with_process(|process| process.signal(signal));
    }

    /// Whether it has a process, paused or not.
    pub fn is_running(&self) -> bool {
        self.process
            .lock()
            .as_mut()
            .is_some_and(|process| process.exit_status().is_none())
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.with_process(|process| process.pid())
    }

    /// Kills it and empties its disk.
    pub fn wipe(&self) {
        self.kill();
        fs::remove_dir_all(&self.data_dir).unwrap();
        fs::create_dir(&self.data_dir).unwrap();
    }

    /// Copies the disk of a node that is dead or paused, for [`Self::restore_disk`].
    pub fn copy_disk(&self) -> tempfile::TempDir {
        let copy = tempfile::tempdir().unwrap();
        copy_tree(&self.data_dir, copy.path());
        copy
    }

    /// Kills it and puts an older disk back.
    pub fn restore_disk(&self, copy: &tempfile::TempDir) {
        self.wipe();
        copy_tree(copy.path(), &self.data_dir);
    }

    /// Whether `/readyz` answers 200 now.
    pub async fn is_ready(&self) -> bool {
        self.http()
            .try_get("/readyz")
            .await
            .is_ok_and(|reply| reply.status == 200)
    }

    /// Waits for `/readyz` to answer 200.
    pub async fn ready(&self) {
        until(&format!("{} to be ready", self.name), async || {
            assert!(self.is_running(), "{} is not running", self.name);
            self.is_ready().await
        })
        .await;
    }

    /// Waits until a cache answers over HTTP, which it does before it is ready.
    pub async fn listening(&self) {
        let http = self.http();
        super::until("the cache to listen", async || {
            http.try_get("/livez").await.is_ok()
        })
        .await;
    }

    /// Waits until a cache has applied `revision`, so that compacting there cannot overtake it.
    pub async fn reached(&self, revision: i64) {
        until(&format!("{} to catch up", self.name), async || {
            self.metric("tidemark_cache_revision").await >= revision as f64
        })
        .await;
    }

    /// An administrator's etcd client, with a connection of its own.
    pub fn etcd(&self) -> Etcd {
        Etcd::new(&self.security, &self.etcd_url)
    }

    /// The same, but it does not hang up when a busy machine makes the answer to a ping late.
    pub fn patient_etcd(&self) -> Etcd {
        self.patient_client(&self.etcd_url)
    }

    /// Such a client at any of the node's ports.
    pub fn patient_client(&self, url: &str) -> Etcd {
        let (security, url) = (self.security.clone(), url.to_owned());
        let endpoint = tidemark_net::endpoint(&url).unwrap();
        let connector = tower::service_fn(move |_| {
            let (security, url) = (security.clone(), url.clone());
            async move { security.connect_http2(&url).await.map(TokioIo::new) }
        });
        let channel =
            (endpoint.keep_alive_timeout(PATIENCE)).connect_with_connector_lazy(connector);
        Etcd { channel }
    }

    /// An administrator's HTTP/1.1 client.
    pub fn http(&self) -> Http {
        let arguments = self.arguments.lock();
        let mut words = arguments.iter().flat_map(|it| it.splitn(2, '='));
        let tenant = words.find(|it| *it == "--tenant").and(words.next());
        let path = tenant.map(tidemark_kube::TenantPath::of);
        Http::new(&self.security, &self.url).under(path.unwrap_or_default().as_str())
    }

    /// The sum of the samples called `name`, or of the one written exactly as `name{labels}`.
    pub async fn metric(&self, name: &str) -> f64 {
        let text = self.http().get("/metrics").await.text();
        let samples = text
            .lines()
            .filter_map(|line| line.strip_prefix(name))
            .filter(|rest| rest.starts_with([' ', '{']));
        let values = samples.map(|rest| rest.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
        // A family with labels has no sample until its first use.
        let declared = format!(
            "# TYPE {} ",
            name.split('{').next().unwrap().trim_end_matches("_total")
        );
        let sum = values.reduce(|sum, value| sum + value);
        sum.or(text.contains(&declared).then_some(0.0))
            .unwrap_or_else(|| panic!("{} has no metric {name}", self.name))
    }

    /// The most memory that its process has had resident.
    pub fn peak_memory_bytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid())).unwrap();
        let line = status
            .lines()
            .find(|line| line.starts_with("VmHWM"))
            .unwrap();
        line.split_whitespace()
            .nth(1)
            .unwrap()
            .parse::<u64>()
            .unwrap()
            << 10
    }

    /// All that it has logged, over every restart.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }

    fn with_process<T>(&self, act: impl FnOnce(&mut Process) -> T) -> T {
        act(self
            .process
            .lock()
            .as_mut()
            .unwrap_or_else(|| panic!("{} is not running", self.name)))
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = self.log();
            let lines: Vec<_> = log.lines().collect();
            eprintln!(
                "--- {}\n{}",
                self.name,
                lines[lines.len().saturating_sub(LOG_LINES_ON_FAILURE)..].join("\n")
            );
        }
    }
}

fn copy_tree(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_dir() {
            copy_tree(&entry.path(), &to.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}
