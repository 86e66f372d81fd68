//! The `tidemark` command: both servers, a local cluster, a small client and the operator's tools.

mod allocator;
mod balancer;
mod certs;
mod cli;
mod client;
mod collections;
mod config;
mod endpoints;
#[cfg(test)]
mod flags_page;
mod gateway_status;
mod kubeconfig;
mod limit;
mod logging;
mod manifest;
mod migrate;
mod objects;
mod operate;
mod order;
mod pages;
mod preflight;
mod resolve;
mod status;
mod top;
mod up;

use std::io::ErrorKind;
use std::process::ExitCode;

use anyhow::Context;
use clap::CommandFactory;
use tidemark_consensus::Fatal;
use tidemark_gateway::checks;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::cli::{Cli, Command};

/// Tells a supervisor that starting this member again is of no use.
const EXIT_REMOVED: u8 = 3;

fn main() -> ExitCode {
    tidemark_net::monitoring::mark_process_start();
    let cli = Cli::from_process();
    let logging = cli.logging.clone();
    match start(cli) {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of the output, such as `head`, has seen enough.
        Err(error)
            if error
                .downcast_ref()
                .is_some_and(|io: &std::io::Error| io.kind() == ErrorKind::BrokenPipe) =>
        {
            ExitCode::SUCCESS
        }
        Err(error) => {
            logging.report(&error);
            match error.downcast_ref() {
                Some(Fatal::Removed | Fatal::Moved) => EXIT_REMOVED.into(),
                _ => ExitCode::FAILURE,
            }
        }
    }
}

fn start(cli: Cli) -> anyhow::Result<()> {
    cli.logging.install();
    for variable in config::unknown_variables(&Cli::command(), &config::environment()) {
        tracing::warn!(variable, "no setting has this name");
    }
    tidemark_net::inherit_sockets()?;
    tidemark_net::raise_open_file_limit().context("cannot raise the limit on open files")?;
    let runtime = start_threads(&cli.command)?;
    let outcome = runtime.block_on(run(cli));
    // Freeing gigabytes object by object would only delay the restart.
    std::mem::forget(runtime);
    outcome
}

fn start_threads(command: &Command) -> std::io::Result<tokio::runtime::Runtime> {
    // tokio reports a refused thread by a panic, which would abort.
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!("{}", panic.payload_as_str().unwrap_or_default());
        std::process::exit(1);
    }));
    let runtime = match command {
        Command::Store(options) => {
            allocator::keep_freed_memory();
            // Caches that refill can keep every core busy, and writes must not wait for them.
            tidemark_net::threads::make_pool_give_way();
            tidemark_net::threads::overflow::runtime(options.threads.get())?
        }
        _ => {
            tidemark_net::threads::start(tokio::runtime::Builder::new_multi_thread().enable_all())?
        }
    };
    if matches!(command, Command::Store(_) | Command::Cache(_)) {
        let _inside = runtime.enter();
        tidemark_net::threads::start_all();
    }
    drop(std::panic::take_hook());
    Ok(runtime)
}

async fn run(cli: Cli) -> anyhow::Result<()> {
    match cli.command {
        Command::Up(options) => up::run(options, &cli.logging, on_signal()?).await,
        Command::Bench(options) => tidemark_bench::run(*options, on_signal()?).await,
        Command::Cache(options) => {
            tokio::spawn(allocator::keep_returning_freed_memory());
            tidemark_cache::run(*options, on_server_signal()?).await
        }
        Command::Store(options) => {
            tokio::spawn(allocator::keep_returning_members_freed_memory());
            tidemark_store::run(options, on_server_signal()?).await
        }
        Command::Found(options) => order::found(options).await,
        Command::Backup(options) => operate::backup(options, on_signal_or_hangup()?).await,
        Command::Restore(options) => operate::restore(options).await,
        Command::Import(options) => migrate::import(options).await,
        Command::Export(options) => migrate::export(options).await,
        Command::AcceptRestore(options) => migrate::accept_restore(options).await,
        Command::Overrule(options) => operate::overrule(options).await,
        Command::Resolve(options) => resolve::run(options).await,
        Command::Member(command) => operate::member(command).await,
        Command::Status(options) => status::run(options).await,
        Command::Preflight(options) => preflight::run(options).await,
        Command::Verify(options) => checks::verify::run(options, on_signal()?).await,
        Command::Balancer(command) => balancer::run(command).await,
        Command::Top(options) => top::run(options).await,
        Command::Limit(options) => limit::run(options),
        Command::Put(options) => client::put(options).await,
        Command::Get(options) => client::get(options).await,
        Command::Delete(options) => client::delete(options).await,
        Command::Watch(options) => client::watch(options).await,
        Command::Collections(command) => collections::run(command).await,
        Command::Certs(options) => certs::run(options),
    }
}

/// A token that SIGINT or SIGTERM cancels. Commands that never ask for one just die of the signal.
fn on_signal() -> anyhow::Result<CancellationToken> {
    let shutdown = CancellationToken::new();
    cancel_on(SignalKind::interrupt(), shutdown.clone())?;
    cancel_on(SignalKind::terminate(), shutdown.clone())?;
    Ok(shutdown)
}

/// As [`on_signal`], and also when the terminal closes, unless `nohup` has that ignored.
fn on_signal_or_hangup() -> anyhow::Result<CancellationToken> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let ignored = ignored.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    let shutdown = on_signal()?;
    // SIGHUP is the first signal, and so the mask's lowest bit.
    if ignored.is_some_and(|mask| mask & 1 == 0) {
        cancel_on(SignalKind::hangup(), shutdown.clone())?;
    }
    Ok(shutdown)
}

fn cancel_on(kind: SignalKind, shutdown: CancellationToken) -> std::io::Result<()> {
    let mut signals = signal(kind)?;
    tokio::spawn(async move {
        signals.recv().await;
        shutdown.cancel();
    });
    Ok(())
}

/// As [`on_signal`], and survives SIGHUP. Operators and log rotation send that to ask for a reload,
/// and systemd would take a death by it for a clean exit and leave the server down.
fn on_server_signal() -> anyhow::Result<CancellationToken> {
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::info!(
                "ignoring SIGHUP: certificates reload by themselves, and other settings need a restart"
            );
        }
    });
    on_signal()
}
