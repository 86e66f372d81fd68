//! The mirror's part of the command line.

use std::time::Duration;

use bytesize::ByteSize;
use tidemark_history::KeyRange;
use tidemark_net::parse_endpoint;

use crate::PeerPort;
use crate::restores::WitnessLocation;

/// What a mirror copies, from where, and how much of the past it keeps.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "mirror")]
pub struct Settings {
    /// The members of the store or of etcd, or other caches' etcd ports. Required, except with --kubeconfig or in a pod
    #[arg(long, value_name = "URL", value_delimiter = ',', value_parser = parse_endpoint)]
    pub upstream: Vec<String>,
    /// The keys to cache. Collections lie under it, or under /registry/ if it is empty
    #[arg(long, default_value = "/registry/")]
    pub prefix: String,
    /// Set it to --prefix if this cache has other clients than the caches of the store's first prefix. They then add /tenants/PREFIX to its URL
    // It lets several fleets share one store. It is off because nothing else tells a second tenant from
    // a change of --prefix, across which a client could resume and miss changes. Turn it on for a
    // prefix whose clients have never read another. See journal/definitions-in-the-feed.md.
    #[arg(long, default_value = "/registry/", value_name = "PREFIX", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub tenant: String,
    /// Serve even while no key lies under --prefix and objects lie elsewhere, as for a new tenant
    // It lets a tenant's clients start before its first object is written. It is off because a mistyped
    // prefix looks the same, and its bookmarks would carry informers past changes. Turn it on for a
    // tenant that starts empty in a shared store. See journal/prefix-check.md.
    #[arg(long)]
    pub allow_empty_prefix: bool,
    /// Whether etcd's clients read it too. They need no collection to hold their keys.
    #[arg(skip)]
    pub serves_etcd: bool,
    /// Whether it stands in front of kube-apiserver, where every node waits for the copy.
    #[arg(skip)]
    pub is_copy_awaited: bool,
    /// Where it keeps its witness if it follows etcd itself. `None` if it has no disk.
    #[arg(skip)]
    pub witness: Option<WitnessLocation>,
    /// How other caches reach it. `None` if they cannot.
    #[arg(skip)]
    pub peer_port: Option<PeerPort>,
    /// When caches in front of etcd take their data from each other, and give it. With `never`, this one starts from etcd and kube-apiserver alone
    #[arg(long, default_value = "auto", value_name = "WHEN")]
    pub peers: Peers,
    /// How long changes are kept for watchers that resume or fall behind
    #[arg(long, default_value = "60s", value_name = "DURATION", value_parser = tidemark_net::parse_duration)]
    pub window_age: Duration,
    /// The most memory that those changes may take [default: half the live data, at least 1GiB]
    #[arg(long, value_name = "SIZE")]
    pub window_bytes: Option<ByteSize>,
    /// Never copy the data, but hold only the slices of it that clients read
    // An edge's memory follows its own clients, and going from 2 edges to 8 left what the store sends
    // as it was. It is off because an edge needs Tidemark's store, and a relist on one machine was
    // slower through edges: 1.5 s for agents, against 0.8. Turn it on when a fleet needs more than a
    // dozen caches. See journal/slices.md, and for these figures journal/many-machines.md and
    // journal/wide-reads.md.
    #[arg(long)]
    pub edge: bool,
    /// The most memory for what an edge or a starting cache fetches for its clients [default: half the live data, at least 1GiB]
    #[arg(long, value_name = "SIZE")]
    pub slice_bytes: Option<ByteSize>,
    /// The most reads that may wait for proof of freshness at once
    #[arg(long, default_value_t = 200_000, value_name = "COUNT", value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..))]
    pub max_waiting_reads: usize,
}

/// When a cache shares data with the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Peers {
    /// Once the store holds 32 MiB
    Auto,
    /// However little it holds
    // It lets a small trial show what a large store gets. It is off because each start then writes a key
    // in etcd, to spare a copy of some milliseconds. Turn it on for tests. See journal/read-once.md.
    Always,
    /// It neither takes nor gives any
    Never,
}

impl Settings {
    /// The keys to cache. Collections lie one slash below the prefix, however many it ends in.
    pub(crate) fn keys(&self) -> KeyRange {
        let stem = self.prefix.trim_end_matches('/').len();
        KeyRange::prefix(&self.prefix.as_bytes()[..self.prefix.len().min(stem + 1)])
    }

    /// What the keys of all collections start with.
    pub fn root(&self) -> &str {
        match self.prefix.as_str() {
            "" => "/registry/",
            prefix => prefix,
        }
    }

    /// The window's limit beside this much live data. More data takes longer to list, and the
    /// window has to hold whatever changes meanwhile.
    pub fn window_limit(&self, live_bytes: usize) -> usize {
        limit(self.window_bytes, live_bytes)
    }

    /// The slices' limit beside this much live data.
    pub(crate) fn slice_limit(&self, live_bytes: usize) -> usize {
        limit(self.slice_bytes, live_bytes)
    }
}

fn limit(given: Option<ByteSize>, live_bytes: usize) -> usize {
    let by_default = (live_bytes / 2).max(1 << 30);
    given.map_or(by_default, |limit| limit.as_u64() as usize)
}
