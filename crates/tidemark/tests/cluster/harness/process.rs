//! Child processes that cannot outlive their test.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Resource, Rlimit, Signal};

use super::{eventually, patiently};

/// A running `tidemark`, killed on drop.
pub struct Process(Child);

impl Process {
    /// The binary under test, killed if the thread that spawns it ends.
    pub fn command(arguments: impl IntoIterator<Item: AsRef<std::ffi::OsStr>>) -> Command {
        Self::command_under(&[], arguments)
    }

    /// The same behind `launcher`, a command that ends by executing its last arguments.
    pub fn command_under(
        launcher: &[&str],
        arguments: impl IntoIterator<Item: AsRef<std::ffi::OsStr>>,
    ) -> Command {
        // Asking for that signal ourselves would take a fork, which copies the page tables of all the
        // tests' memory, and stalls every other test and its proxies meanwhile.
        let mut command = Command::new("setpriv");
        command
            .args(["--pdeathsig", "KILL"])
            .args(launcher)
            .arg(env!("CARGO_BIN_EXE_tidemark"));
        // Dozens of nodes run at once, and none needs a thread for every core.
        command
            .args(arguments)
            .env("TOKIO_WORKER_THREADS", "4")
            .env("RAYON_NUM_THREADS", "4");
        // Most tests have no certificates.
        command.env("TIDEMARK_ANONYMOUS_WRITES", "local");
        command.stdin(Stdio::null());
        command
    }

    /// Caps a resource of the process that `command` will start.
    pub fn limit(command: &mut Command, resource: Resource, limit: u64) {
        before_exec(command, move || {
            rustix::process::setrlimit(
                resource,
                Rlimit {
                    current: Some(limit),
                    maximum: Some(limit),
                },
            )
        });
    }

    /// Starts `command`, appending all that it prints to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log).unwrap();
        Self(
            command
                .stdout(log.try_clone().unwrap())
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }

    /// Starts `command` with its standard output in a pipe whose reader has gone.
    pub fn unread(mut command: Command) -> Self {
        // Shut down, not closed: another test's fork would hold a closed end open until its exec.
        let (output, _) = std::os::unix::net::UnixStream::pair().unwrap();
        output.shutdown(std::net::Shutdown::Write).unwrap();
        let output = std::os::fd::OwnedFd::from(output);
        Self(
            command
                .stdout(output)
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// Sends a signal, unless it has exited.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            rustix::process::kill_process(Pid::from_child(&self.0), signal).unwrap();
        }
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().unwrap()
    }

    /// Waits for it to end.
    pub async fn exited(&mut self) -> ExitStatus {
        eventually("the process to exit", async || self.exit_status()).await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[allow(
    unsafe_code,
    reason = "std offers no other way to act between fork and exec"
)]
fn before_exec(
    command: &mut Command,
    call: impl Fn() -> rustix::io::Result<()> + Send + Sync + 'static,
) {
    // SAFETY: both callers make one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(move || Ok(call()?)) };
}

/// What a finished command printed.
#[derive(Debug)]
pub struct Output {
    /// Whether it exited with 0.
    pub succeeded: bool,
    /// Its standard output.
    pub stdout: String,
    /// Its standard error.
    pub stderr: String,
}

impl Output {
    /// Runs `command` to its end.
    pub async fn of(command: Command) -> Self {
        let what = format!("{command:?}");
        let output = patiently(
            &what,
            tokio::process::Command::from(command)
                .kill_on_drop(true)
                .output(),
        )
        .await
        .unwrap();
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        Self {
            succeeded: output.status.success(),
            stdout: text(&output.stdout),
            stderr: text(&output.stderr),
        }
    }

    /// The standard output of a command that must have succeeded.
    #[track_caller]
    pub fn success(self) -> String {
        assert!(self.succeeded, "{self:#?}");
        self.stdout
    }

    /// The standard error of a command that must have failed.
    #[track_caller]
    pub fn failure(self) -> String {
        assert!(!self.succeeded, "{self:#?}");
        self.stderr
    }
}

/// Runs `tidemark` to its end.
pub async fn tidemark(arguments: impl IntoIterator<Item: AsRef<std::ffi::OsStr>>) -> Output {
    Output::of(Process::command(arguments)).await
}
