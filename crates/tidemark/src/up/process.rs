//! One node's process.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::config::ENVIRONMENT_PREFIX;
use crate::manifest::Process;

/// Longer than a server's own drain.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const LAST_LINES: usize = 10;

pub struct Node {
    pub name: String,
    pub url: String,
    log: PathBuf,
    stop: oneshot::Sender<()>,
    supervisor: JoinHandle<()>,
}

impl Node {
    /// Starts the process and fills in its pid.
    pub fn start(process: &mut Process, url: &str) -> anyhow::Result<Self> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(&process.log)?;
        let mut command = Command::new(&process.argv[0]);
        command
            .args(&process.argv[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        // Scripts restart a node from its command line alone, so no setting may come from elsewhere.
        for (name, _) in std::env::vars_os() {
            if name.to_string_lossy().starts_with(ENVIRONMENT_PREFIX) {
                command.env_remove(name);
            }
        }
        #[cfg(target_os = "linux")]
        #[allow(
            unsafe_code,
            reason = "a killed `up` must not leave nodes holding its ports"
        )]
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe {
            command.pre_exec(|| {
                Ok(rustix::process::set_parent_process_death_signal(Some(
                    Signal::TERM,
                ))?)
            });
        }
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {}", process.name))?;
        process.pid = child.id().context("the process has no id")?;
        let (stop, stopped) = oneshot::channel();
        let supervisor = tokio::spawn(supervise(process.name.clone(), child, stopped));
        Ok(Self {
            name: process.name.clone(),
            url: url.to_owned(),
            log: process.log.clone(),
            stop,
            supervisor,
        })
    }

    pub fn has_exited(&self) -> bool {
        self.supervisor.is_finished()
    }

    /// The end of its log.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LAST_LINES)..].join("\n")
    }

    pub async fn stop(self) {
        drop(self.stop);
        self.supervisor
            .await
            .expect("the supervisor does not panic");
    }
}

/// Reaps the process as soon as it dies, and signals it only while its pid is still ours.
async fn supervise(name: String, mut child: Child, stop: oneshot::Receiver<()>) {
    tokio::select! {
        _ = stop => {}
        status = child.wait() => {
            match status {
                Ok(status) if status.success() => tracing::info!(node = name, "stopped"),
                Ok(status) => tracing::warn!(node = name, %status, "died, and will not be restarted"),
                Err(error) => tracing::error!(node = name, %error, "cannot wait for the process"),
            }
            return;
        }
    }
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        // A paused process acts on SIGTERM only once SIGCONT has woken it.
        let _ = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
    }
    if tokio::time::timeout(STOP_TIMEOUT, child.wait())
        .await
        .is_err()
    {
        tracing::warn!(node = name, "did not stop in time, so it is killed");
        let _ = child.kill().await;
    }
}
