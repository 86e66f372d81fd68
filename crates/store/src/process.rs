//! `tidemark store`: one member on a real socket and a real disk.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::Router;
use bytesize::ByteSize;
use tidemark_consensus::{Config, Directory, Fatal};
use tidemark_kv::validate::TxnLimit;
use tidemark_net::{Listener, SecurityArgs, parse_url};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::retirement::ensure_not_moved;
use crate::{FirstRevision, Limits, assemble};

pub(crate) const DEFAULT_LISTEN: &str = "127.0.0.1:7400";

/// The flags of `tidemark store`.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    member: MemberOptions,
    /// Address for clients, other members, /metrics, /livez and /readyz
    #[arg(long, value_name = "HOST:PORT", default_value = DEFAULT_LISTEN)]
    listen: String,
    /// Compact history that is older than this
    #[arg(long, value_name = "DURATION", value_parser = tidemark_net::parse_duration, default_value = "10m")]
    history_age: Duration,
    /// Compact the oldest history once it takes more memory than this [default: half the live data, and at least 2GiB]
    #[arg(long, value_name = "SIZE")]
    history_bytes: Option<ByteSize>,
    /// Refuse writes that would grow the live data beyond this [default: two fifths of the memory, and at least 16GiB]
    #[arg(long, value_name = "SIZE")]
    quota_bytes: Option<ByteSize>,
    /// The most compares, or operations in a branch, of a transaction. Give every member and cache the same
    #[arg(long, value_name = "COUNT", default_value_t)]
    max_txn_ops: TxnLimit,
    /// Write a snapshot once the log has grown by this, or by twice the size of the last snapshot if that is more
    #[arg(long, value_name = "SIZE", default_value = "256MiB")]
    snapshot_log_bytes: ByteSize,
    /// The least silence from a leader before an election [default: 840ms]
    #[arg(long, value_name = "DURATION", value_parser = tidemark_net::parse_duration)]
    election_timeout: Option<Duration>,
    /// While a commit is under way, hold later writes, and followers that a majority does not need, for up to this long. This saves processor time and syncs [default: 2ms]
    #[arg(long, value_name = "DURATION", value_parser = tidemark_net::parse_duration)]
    commit_delay: Option<Duration>,
    /// Threads for connections and small requests, used while one, which they share with Raft, is not enough
    #[arg(long, value_name = "COUNT", default_value = "3")]
    pub threads: NonZeroUsize,
    #[command(flatten)]
    first_revision: FirstRevision,
    /// For tests: a lone store restarts with its history, as etcd does
    // It lets one process stand in for etcd or a cluster. It is off, and hidden, because a start from an old
    // copy of the directory then gives wrong answers. See journal/lone-restarts.md.
    #[arg(long, hide = true)]
    trust_lone_disk: bool,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    denied: tidemark_net::DeniedArgs,
}

/// Which member of which cluster this is, and where its files are.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct MemberOptions {
    /// This member's name in --members
    #[arg(long, default_value = "store-1", value_parser = parse_name)]
    name: String,
    /// Every member, this one included [default: this member alone, at --listen]
    #[arg(long, value_name = "NAME=URL,..", value_delimiter = ',', value_parser = parse_member)]
    members: Vec<(String, String)>,
    /// Directory for this member's log and snapshots
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
}

impl MemberOptions {
    /// `own_url` stands in for a missing `--members`.
    pub fn config(&self, own_url: String) -> anyhow::Result<Config> {
        let mut members = BTreeMap::new();
        for (name, url) in &self.members {
            ensure!(
                !members.values().any(|other| other == url),
                "--members has the URL {url} twice"
            );
            ensure!(
                members.insert(name.clone(), url.clone()).is_none(),
                "--members has the name {name} twice"
            );
        }
        if members.is_empty() {
            members.insert(self.name.clone(), own_url);
        }
        ensure!(
            members.contains_key(&self.name),
            "--members does not have this member's --name, {}",
            self.name
        );
        Ok(Config::new(&self.name, members, rand::random()))
    }

    pub fn open_disk(&self) -> anyhow::Result<Directory> {
        Directory::open(&self.data_dir)
            .with_context(|| format!("cannot use the data directory {}", self.data_dir.display()))
    }
}

fn parse_name(text: &str) -> anyhow::Result<String> {
    ensure!(!text.trim().is_empty(), "a member needs a name");
    Ok(text.trim().to_owned())
}

fn parse_member(text: &str) -> anyhow::Result<(String, String)> {
    let (name, url) = text.split_once('=').context("expected NAME=URL")?;
    Ok((parse_name(name)?, parse_url(url)?))
}

/// Runs a member until `shutdown`, or until it must stop by itself.
pub async fn run(options: Options, shutdown: CancellationToken) -> anyhow::Result<()> {
    // Caught, this signal becomes a write error that is reported like any other full disk.
    let _file_too_large = signal(SignalKind::from_raw(libc::SIGXFSZ))?;
    // To etcd, a zero here asks for the default or for no limit. Taken at its word, it is the opposite.
    ensure!(
        options.quota_bytes != Some(ByteSize(0)),
        "--quota-bytes 0 would refuse every write: leave it out for the default"
    );
    ensure!(
        !options.history_age.is_zero() && options.history_bytes != Some(ByteSize(0)),
        "a --history-age or --history-bytes of 0 would keep no history: to keep more, give a large value"
    );
    // In a virtual machine the first touch of a huge page takes up to 10 ms, and all writes wait
    // for it. Small pages cost about the same in all, a little at a time.
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::info!(%error, "cannot turn off huge pages, so writes may pause briefly");
    }
    // At first use, rayon would panic if the system refused it a thread.
    (rayon::ThreadPoolBuilder::new().build_global()).context("cannot start threads")?;
    let security = options.security.load()?;
    security.deny(&options.denied)?;
    let mut listener = security.bind(&options.listen)?;
    listener.limits = tidemark_net::Limits::ETCD;
    let own_url = format!("{}://{}", security.scheme(), listener.local_addr());
    let mut config = options.member.config(own_url)?;
    config.snapshot_log_bytes = options.snapshot_log_bytes.as_u64();
    config.election_timeout = options.election_timeout.unwrap_or(config.election_timeout);
    config.commit_delay = options.commit_delay.unwrap_or(config.commit_delay);
    config.first_command = options.first_revision.command()?;
    config.trusts_lone_disk = options.trust_lone_disk;
    let limits = Limits {
        history_age: options.history_age,
        history_bytes: options.history_bytes.map(|it| it.as_u64() as usize),
        quota_bytes: (options.quota_bytes)
            .map_or_else(crate::quota::default_bytes, |it| it.as_u64())
            as usize,
        txn: options.max_txn_ops,
    };
    let disk = Arc::new(options.member.open_disk()?);
    ensure_not_moved(&*disk)?;
    tracing::info!(name = config.name, address = %listener.local_addr(), "store listening");

    let (routes, member) = assemble(
        config,
        limits,
        options.first_revision,
        disk,
        security.dialer(),
        shutdown,
    );
    serve(listener, routes, member).await
}

/// Serves `routes` until `member` has ended, and leaves what they hold to the end of the process.
async fn serve(
    listener: Listener,
    routes: Router,
    member: impl Future<Output = Result<(), Fatal>> + Send + 'static,
) -> anyhow::Result<()> {
    // They hold the whole state. Whoever dropped that last would free it object by object, which for ten
    // million takes longer than a supervisor waits.
    std::mem::forget(routes.clone());
    // The port outlives the member, which needs it to hand over its leadership.
    let stopped = CancellationToken::new();
    let member = async {
        // As a task, the member runs on the thread that has just read its input. If it ran in this
        // future, every message would have to wake the main thread too.
        let outcome = AbortOnDropHandle::new(tokio::spawn(member)).await?;
        stopped.cancel();
        anyhow::Ok(outcome)
    };
    let (outcome, ()) = tokio::try_join!(
        member,
        tidemark_net::serve(listener, routes, stopped.clone())
    )?;
    Ok(outcome?)
}

#[tokio::test]
async fn a_member_that_stops_frees_nothing_of_its_state() {
    let state = Arc::new(());
    let watched = Arc::downgrade(&state);
    let listener = tidemark_net::Security::default().bind("127.0.0.1:0");
    let routes = Router::new().layer(axum::Extension(state));
    let served = serve(listener.unwrap(), routes, async { Ok(()) });
    served.await.unwrap();
    assert!(watched.upgrade().is_some());
}
