//! Reloads HAProxy, and closes the connections that its old workers still hold.
//!
//! A watcher keeps its connection for good, so a reload alone moves nobody. HAProxy's own
//! `hard-stop-after` would send the whole fleet back at one instant.

use std::collections::BTreeMap;
use std::io::{Write, stdout};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use tidemark_net::resolve_address;

use super::new_file::try_servers;
use super::routes::route_without_server;
use crate::config::REQUEST;

/// A worker lists 100,000 connections well within this.
const PATIENCE: Duration = Duration::from_secs(30);
/// A new worker has checked each server several times by then.
const PATIENCE_WITH_CHECKS: Duration = Duration::from_secs(10);
const RELOAD_POLL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL_SECONDS: usize = 10;

#[derive(clap::Args)]
#[command(next_help_heading = REQUEST)]
pub struct Options {
    /// Where clients reach the balancer. Its other ports are left alone
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    listen: SocketAddr,
    /// The socket of HAProxy's master process, as in its -S
    #[arg(long, value_name = "FILE", default_value = "/run/haproxy-master.sock")]
    master_socket: PathBuf,
    /// How many addresses lose their connections each second
    #[arg(long, value_name = "N", default_value = "20")]
    nodes_per_second: NonZeroU16,
}

/// A connection's id in a worker, which is named by its process id.
struct Session {
    worker: u32,
    id: String,
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let socket = &options.master_socket;
    let mut nodes = BTreeMap::<IpAddr, Vec<Session>>::new();
    let old_workers = reload(socket).await?;
    await_servers(socket).await?;
    for worker in old_workers {
        let sessions = ask(socket, &format!("@!{worker} show sess")).await?;
        for (id, source) in sessions.lines().filter_map(id_and_source) {
            let session = Session { worker, id };
            if is_at_our_port(options, &session).await? {
                nodes.entry(source).or_default().push(session);
            }
        }
    }
    if nodes.is_empty() {
        let listen = options.listen;
        return Ok(writeln!(
            stdout(),
            "HAProxy has reloaded, and had no client at {listen}: if it has some, check --listen"
        )?);
    }
    let (rate, mut closed) = (options.nodes_per_second.get(), 0);
    let mut turns = interval(Duration::from_secs(1) / u32::from(rate));
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for (done, sessions) in nodes.values().enumerate() {
        if done % (PROGRESS_INTERVAL_SECONDS * usize::from(rate)) == 0 {
            writeln!(stdout(), "{} nodes to go", nodes.len() - done)?;
        }
        turns.tick().await;
        await_servers(socket).await?;
        for session @ Session { worker, id } in sessions {
            // It may have ended meanwhile, and HAProxy reuses ids.
            if is_at_our_port(options, session).await? {
                let answer = ask(socket, &format!("@!{worker} shutdown session {id}")).await?;
                closed += usize::from(answer.trim().is_empty());
                ensure!(
                    !answer.contains("Permission denied"),
                    "{} does not have the level admin",
                    socket.display()
                );
            }
        }
    }
    let (nodes, listen) = (nodes.len(), options.listen);
    Ok(writeln!(
        stdout(),
        "closed {closed} connections of {nodes} nodes, which came to {listen} before the reload"
    )?)
}

/// A working connection must not be closed while the new worker has nowhere to send the next one.
async fn await_servers(socket: &Path) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE_WITH_CHECKS;
    while let Some(route) = route_without_server(&ask(socket, "@1 show stat").await?) {
        ensure!(
            Instant::now() < deadline,
            "HAProxy has reloaded, but no server of {route} passes its checks, so the remaining nodes keep their \
             connections. New ones may fail: mend that or put the earlier file back, and run this again"
        );
        sleep(RELOAD_POLL).await;
    }
    Ok(())
}

async fn is_at_our_port(
    options: &Options,
    Session { worker, id }: &Session,
) -> anyhow::Result<bool> {
    let details = ask(
        &options.master_socket,
        &format!("@!{worker} show sess {id}"),
    )
    .await?;
    let frontend = details
        .lines()
        .find(|it| it.trim().starts_with("frontend="));
    let (ours, dialled) = (options.listen, frontend.and_then(|it| address(it, "addr=")));
    Ok(dialled.is_some_and(|it| {
        it.port() == ours.port() && (ours.ip().is_unspecified() || it.ip() == ours.ip())
    }))
}

async fn ask(socket: &Path, command: &str) -> anyhow::Result<String> {
    let asking = async {
        let (mut stream, mut answer) = (UnixStream::connect(socket).await?, String::new());
        stream.write_all(format!("{command}\n").as_bytes()).await?;
        stream.shutdown().await?;
        stream.read_to_string(&mut answer).await?;
        std::io::Result::Ok(answer)
    };
    let answer = timeout(PATIENCE, asking)
        .await
        .map_err(Into::into)
        .flatten();
    answer.with_context(|| format!("cannot ask HAProxy at --master-socket {}", socket.display()))
}

/// Returns the process ids of the old workers, once a new one takes the connections.
async fn reload(socket: &Path) -> anyhow::Result<Vec<u32>> {
    let before = ask(socket, "show proc").await?;
    ensure!(
        reloads(&before).is_some(),
        "--master-socket is not that of HAProxy's master process, which its -S names"
    );
    match read_new_configuration(socket, &before).await {
        Ok(configuration) => await_new_servers(&configuration).await?,
        Err(why) => tracing::warn!("the new servers can be checked only after the reload: {why:#}"),
    }
    // The master starts anew, so it may answer neither this nor the next questions.
    _ = ask(socket, "reload").await;
    let reloading = async {
        loop {
            match ask(socket, "show proc").await {
                Ok(after) if reloads(&after) > reloads(&before) => return after,
                _ => sleep(RELOAD_POLL).await,
            }
        }
    };
    let after = timeout(PATIENCE, reloading).await;
    let after = after.context("HAProxy has not come back from its reload")?;
    ensure!(
        has_new_worker(&before, &after),
        "HAProxy has refused its new configuration, and nobody was moved: see its log"
    );
    Ok(ids_under("# old workers", &after))
}

/// The files that the master will read again, as one text.
async fn read_new_configuration(socket: &Path, processes: &str) -> anyhow::Result<String> {
    const FILES: &str = "HAPROXY_CFGFILES";
    let worker = all_workers(processes).next().context("it has no worker")?;
    let answer = ask(socket, &format!("@!{worker} show env {FILES}")).await?;
    let files = answer.trim().strip_prefix(&format!("{FILES}="));
    let files = files.context("HAProxy does not name its files")?;
    let master = processes.lines().find_map(|it| it.split_once(" master "));
    let (master, _) = master.context("it has no master")?;
    let read = |file| {
        let path = Path::new(&format!("/proc/{}/cwd", master.trim())).join(file);
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {file}"))?;
        Ok(text + "\n")
    };
    files.split(';').map(read).collect()
}

async fn await_new_servers(configuration: &str) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE_WITH_CHECKS;
    while let Err(why) = try_servers(configuration).await {
        if Instant::now() >= deadline {
            return Err(why.context(
                "HAProxy was not reloaded, and nobody was moved. Mend its new file, or put the earlier one back",
            ));
        }
        sleep(RELOAD_POLL).await;
    }
    Ok(())
}

/// Both are answers to `show proc`. After a refused reload, HAProxy 3.2 counts the worker that goes on as an old one.
fn has_new_worker(before: &str, after: &str) -> bool {
    let is_new = |id: &u32| all_workers(before).all(|earlier| earlier != *id);
    ids_under("# workers", after).iter().any(is_new)
}

fn all_workers(processes: &str) -> impl Iterator<Item = u32> {
    (["# workers", "# old workers"].into_iter()).flat_map(|heading| ids_under(heading, processes))
}

/// The master's count of them in `show proc`.
fn reloads(processes: &str) -> Option<u32> {
    let (_, rest) = processes.split_once(" master ")?;
    rest.split_whitespace().next()?.parse().ok()
}

/// The process ids under a heading of `show proc`.
fn ids_under(heading: &str, processes: &str) -> Vec<u32> {
    let lines = processes.lines().skip_while(|it| *it != heading).skip(1);
    (lines.map_while(|it| it.split(' ').next()?.parse().ok())).collect()
}

/// Of a line of `show sess`, if a client has dialled it.
fn id_and_source(line: &str) -> Option<(String, IpAddr)> {
    let (id, _) = line.split_once(": proto=tcp")?;
    Some((id.to_owned(), address(line, "src=")?.ip()))
}

/// HAProxy writes an IPv6 address without brackets.
fn address(line: &str, name: &str) -> Option<SocketAddr> {
    let value = line.split(' ').find_map(|it| it.strip_prefix(name))?;
    let (host, port) = value.rsplit_once(':')?;
    let host: IpAddr = host.parse().ok()?;
    Some((host.to_canonical(), port.parse().ok()?).into())
}

#[test]
fn only_a_worker_that_was_not_there_before_shows_that_a_reload_has_worked() {
    // HAProxy 3.2.0's answers, without their first line.
    let started = "\
29381           master          0 [failed: 0]   0d00h00m02s     3.2.0-e134140d2
# workers
29383           worker          0               0d00h00m02s     3.2.0-e134140d2
";
    let refused = "\
29381           master          1 [failed: 1]   0d00h00m02s     3.2.0-e134140d2
# workers
# old workers
29383           worker          1               0d00h00m02s     3.2.0-e134140d2
";
    let reloaded = "\
29381           master          3 [failed: 0]   0d00h00m05s     3.2.0-e134140d2
# workers
29603           worker          0               0d00h00m00s     3.2.0-e134140d2
";
    assert!(!has_new_worker(started, refused) && !has_new_worker(refused, refused));
    assert!(has_new_worker(started, reloaded) && has_new_worker(refused, reloaded));
    // After a refusal, 2.6 lists its worker as before.
    assert!(!has_new_worker(started, started));
}
