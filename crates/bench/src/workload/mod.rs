//! What a workload file can say. `crates/bench/README.md` is the reference for users.

mod file;

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::dial::SMALL_READ_BYTES;
pub use file::{built_in, load};

/// Fits a core's cache, so a chunk is hashed without going back to memory.
const BULK_READ_BYTES: usize = 256 << 10;
/// A class no larger than this gets the large buffers.
const FEW_READERS: u32 = 1000;

/// A workload with inheritance, overrides and scale all applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub about: String,
    /// The figures on the last line, each `PHASE.CLASS.FIGURE`.
    pub headline: Vec<String>,
    /// Adds each process's memory and processor time, divided by the number of objects, to its figures.
    pub figures_per_object: bool,
    pub stores: u32,
    pub caches: u32,
    /// If there are any, clients go to them and not to the full caches.
    pub edges: u32,
    pub nodes: u32,
    /// How many real nodes dial from one source address, as they do from behind NAT.
    pub nodes_per_address: NonZeroU32,
    /// How objects are stored, and read by every class that does not say otherwise.
    pub encoding: Encoding,
    /// The keys of a cluster that the simulator starts, or writes certificates for.
    pub tls: Keys,
    /// Keeps the caches down while loading, for a peer that ingests slowly.
    pub load_without_caches: bool,
    /// Whether the simulated balancer goes by the caches' weights, as the shipped one does.
    // Without it, two sick caches get each other's clients, since they have the fewest connections.
    // It is off so that older workloads stay comparable. Turn it on for many caches. See journal/ultra.md.
    pub balancer_asks_for_weights: bool,
    /// How long readers get, once writes stop, to receive the last of them.
    pub drain_seconds: f64,
    pub collections: BTreeMap<String, CollectionSpec>,
    pub writes: WriteMix,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectionSpec {
    pub kind: Kind,
    /// How many collections of this shape there are. Objects and writes are shared out among them.
    #[serde(default = "one")]
    pub copies: u32,
    pub objects: u32,
    pub mean_bytes: u32,
    pub writes_per_second: f64,
    /// Fills the objects out with random text, which compresses poorly.
    #[serde(default)]
    pub random: bool,
    /// Makes the pods or leases from those that a real control plane stored.
    #[serde(default)]
    pub recorded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Pod,
    ConfigMap,
    Lease,
    Service,
    EndpointSlice,
    Secret,
    Node,
    /// A kind that the caches must be told about.
    Custom,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Encoding {
    #[default]
    Json,
    Protobuf,
}

impl Encoding {
    pub const ALL: [Self; 2] = [Self::Json, Self::Protobuf];

    /// Custom kinds have no protobuf.
    pub fn for_kind(self, kind: Kind) -> Self {
        if kind == Kind::Custom {
            Self::Json
        } else {
            self
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Keys {
    /// Plain text, unless `--tls` asks for `P256`.
    None,
    P256,
    /// kubeadm's RSA authority, and P-256 keys for the caches.
    RsaAuthority,
    /// kubeadm's RSA authority and serving key.
    Rsa,
}

/// The weight of each kind of write.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WriteMix {
    pub zipf_exponent: f64,
    pub update: f64,
    pub create: f64,
    pub delete: f64,
    pub reassign: f64,
    pub relabel: f64,
    pub transaction: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub seconds: f64,
    /// Goes on for up to this much longer while a follower is not fresh.
    #[serde(default)]
    pub wait_for_fresh_seconds: f64,
    /// Multiplies every collection's write rate.
    #[serde(default = "one")]
    pub write_factor: f64,
    /// Multiplies the write rates of single collections too.
    #[serde(default)]
    pub bursts: BTreeMap<String, f64>,
    /// If not zero, this many writers each write as fast as they are answered.
    #[serde(default)]
    pub closed_loop_writers: u32,
    /// Compacts the store every second, keeping this many seconds of history.
    pub compact_keeping_seconds: Option<f64>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Every phase has the same classes, so their position identifies them.
    pub readers: BTreeMap<String, Class>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(rename = "do")]
    pub kind: FaultKind,
    /// Seconds into the phase.
    #[serde(default)]
    pub at: f64,
    /// How long the process stays dead, frozen or slow; in a rolling restart, the pause after each cache.
    pub seconds: f64,
    /// The share of the time for which a slow server runs.
    pub speed: Option<f64>,
    /// Who is slow, or has the bad link.
    pub on: Option<Victim>,
    /// What a bad link loses each way, carries each way, and adds to a round trip.
    pub loss_percent: Option<f64>,
    pub mb_per_second: Option<f64>,
    pub delay_ms: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Victim {
    /// The first that clients use, which is an edge if there are any.
    Cache,
    AllCaches,
    Leader,
    Follower,
    AllStores,
    /// That of the fault before, which may have stopped leading since.
    Same,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    KillCaches,
    RollCaches,
    FreezeCache,
    SlowCache,
    SlowServer,
    BadLink,
    KillLeader,
    FreezeLeader,
    RestartFollower,
}

impl FaultKind {
    /// Such a fault ends with its phase at the latest, and outlasts a restart of its server.
    pub fn is_sickness(self) -> bool {
        matches!(self, Self::SlowCache | Self::SlowServer | Self::BadLink)
    }
}

/// Readers that behave alike.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Class {
    pub count: u32,
    /// Readers for each of `count` agents.
    pub watches: u32,
    /// Whether `--scale` applies to `count` and `rate`.
    pub scaled: bool,
    /// Runs on the bulk workers, apart from readers whose timing it would spoil.
    pub bulk: bool,
    /// The program of a node that these readers are part of. Over HTTP/2, each has one connection.
    pub program: String,
    pub collection: String,
    pub select: Select,
    /// Into how many ranges `Select::UidRange` cuts the collection.
    pub shards: u32,
    pub action: Action,
    /// What it asks for over HTTP.
    pub encoding: Encoding,
    pub protocol: Protocol,
    pub dialer: Dialing,
    /// Each client shows a certificate of its own, and not the one in the cluster file.
    pub own_certificate: bool,
    /// What the name in that certificate starts with. Up to a colon, it makes them a kind of caller.
    pub name_prefix: String,
    pub gzip: bool,
    /// Inflates and parses only once the blocks of a watch that many readers are sent alike.
    // In a relist of whole nodes, the readers took 25 to 28 core-seconds with it and 40 to 41 without.
    // It is off because only readers that are sent the same blocks can gain. Turn it on for a gzipped
    // collection that every node copies. See journal/simulator-cost.md.
    pub inflate_once: bool,
    /// How long, on average, a follower lasts before one with another selector takes its place.
    /// Zero means for ever.
    pub lifetime_seconds: f64,
    /// Keeps to the first cache.
    pub one_cache: bool,
    pub retry: Retry,
    pub initial: Initial,
    pub after_break: AfterBreak,
    /// Reads a second for the whole class. Zero means as fast as they are answered.
    pub rate: f64,
    /// Objects in a page of a list. Zero means no paging.
    pub page: u32,
    /// Lists at exactly, or replays from, this many revisions before the newest.
    pub behind: u32,
    /// Stops reading for this long after each watch is accepted.
    pub stall_seconds: f64,
    /// Reads no faster than this. Zero means no limit.
    pub bytes_per_second: u32,
}

impl Class {
    pub fn readers(&self) -> u32 {
        self.count * self.watches
    }

    /// For each reader. Zero when they read as fast as they are answered.
    pub fn seconds_between_reads(&self) -> f64 {
        if self.rate > 0.0 {
            f64::from(self.readers()) / self.rate
        } else {
            0.0
        }
    }

    /// How much a reader takes from its socket at once.
    pub fn read_bytes(&self) -> usize {
        if self.readers() <= FEW_READERS && self.action != Action::Get {
            BULK_READ_BYTES
        } else {
            SMALL_READ_BYTES
        }
    }

    /// Whether a phase waits for these readers, and a run fails if one never syncs.
    pub fn must_be_fresh(&self) -> bool {
        self.action == Action::Follow && self.stall_seconds == 0.0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Select {
    #[default]
    All,
    Node,
    Namespace,
    Name,
    LabelEquals,
    LabelBelow,
    LabelDiffers,
    /// One of `shards` equal ranges of Kubernetes' `shardSelector`.
    UidRange,
    /// The services that have a cluster IP, as a kubelet reads them.
    ClusterIp,
    /// The services or the endpoint slices that kube-proxy reads.
    KubeProxy,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// Gets a copy and keeps it current.
    #[default]
    Follow,
    List,
    /// Lists without inflating, parsing or checking, so that a flood does not exhaust the simulator.
    Download,
    Get,
    /// Watches from `behind` until it reaches the present, over and over.
    Replay,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Protocol {
    #[default]
    Http1,
    /// All of one agent's readers share a connection.
    Http2,
    /// The caches' etcd side.
    Etcd,
    /// Straight from the store.
    Store,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Dialing {
    /// One dial at a time for each connection, with the cheapest key exchange.
    #[default]
    Frugal,
    /// As Go does over HTTP/2: each request that finds no connection dials, and the first
    /// connection to be made is kept. The hello offers a post-quantum key exchange.
    Go,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Retry {
    #[default]
    Prompt,
    ClientGo,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Initial {
    #[default]
    Stream,
    List,
    /// Takes no copy, and watches from the newest acknowledged revision.
    None,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AfterBreak {
    #[default]
    Resume,
    Relist,
}

fn one<T: From<u8>>() -> T {
    T::from(1)
}
