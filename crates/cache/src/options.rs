//! The cache's command line.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use tidemark_net::{SecurityArgs, parse_url};

/// Runs one cache.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Where to serve the Kubernetes read API
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: String,
    /// Where to serve etcd v3, if anywhere
    #[arg(long, value_name = "HOST:PORT")]
    pub etcd_listen: Option<String>,
    /// A TOML file that declares further collections and indexes
    #[arg(long, value_name = "FILE")]
    pub collections: Option<PathBuf>,
    /// How the cache behaves.
    #[command(flatten)]
    pub settings: Settings,
    /// Its credentials.
    #[command(flatten)]
    pub security: SecurityArgs,
}

/// What a cache needs to know, apart from its sockets and files.
#[derive(Clone, Debug, clap::Parser)]
pub struct Settings {
    /// The members of the store, or other caches' etcd ports
    #[arg(long, value_name = "URL", required = true, value_delimiter = ',', value_parser = parse_url)]
    pub upstream: Vec<String>,
    /// The keys to cache. Collections lie under it, or under /registry/ if it is empty
    #[arg(long, default_value = "/registry/")]
    pub prefix: String,
    /// How long changes are kept for watchers that resume or fall behind
    #[arg(long, default_value = "60s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub window_age: Duration,
    /// The most memory that those changes may take [default: half the live data, at least 1GiB]
    #[arg(long, value_name = "SIZE")]
    pub window_bytes: Option<ByteSize>,
    /// The most HTTP watches at once. One authenticated client may hold a tenth of them
    #[arg(long, default_value_t = 500_000, value_name = "COUNT")]
    pub max_watches: usize,
    /// The most reads that may wait for proof of freshness at once
    #[arg(long, default_value_t = 200_000, value_name = "COUNT")]
    pub max_waiting_reads: usize,
    /// How long a client may leave an answer unread before it is disconnected
    #[arg(long, default_value = "30s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub stall_timeout: Duration,
    /// The longest that a watcher with bookmarks stays before it is asked to reconnect, which
    /// evens out the load behind a balancer
    #[arg(long, default_value = "10m", value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub rebalance_period: Duration,
    /// Which clients that accept gzip get it, on large answers
    #[arg(long, default_value = "remote")]
    pub gzip: Gzip,
}

impl Settings {
    /// The window's limit beside this much live data. More data takes longer to list, and the
    /// window has to hold whatever changes meanwhile.
    pub(crate) fn window_limit(&self, live_bytes: usize) -> usize {
        let by_default = (live_bytes / 2).max(1 << 30);
        self.window_bytes
            .map_or(by_default, |limit| limit.as_u64() as usize)
    }
}

/// When to compress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Gzip {
    /// All of them; use it behind a proxy on the same machine
    Always,
    /// Those on other machines: on loopback, inflating takes longer than copying
    Remote,
    /// None
    Never,
}
