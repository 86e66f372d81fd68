//! The clients. They retry promptly, and note everything in the log.

mod definer;
mod etcd;
mod etcd_watcher;
mod http;
mod kubernetes;
mod lease;
mod operator;
mod writer;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use tonic::transport::Channel;

use crate::check::{Client, Count, Demand, Log, Revision};
use crate::network::{Host, Network, Window, url};
use crate::scenario::{Emphasis, Membership, Scenario, spread};
use crate::servers::ETCD_PORT;
pub use writer::read_ledger;

const WRITERS: usize = 3;
const HTTP_WATCHERS: usize = 4;
const ETCD_WATCHERS: usize = 2;
/// For a whole read or write, or for the start of a watch.
const PATIENCE: Duration = Duration::from_secs(4);
/// A slow reader's buffers, small enough for the server to feel it.
const SLOW_WINDOW_BYTES: u32 = 8 << 10;

const PODS: &str = "/registry/pods/";
/// Seldom written.
pub const CONFIG_MAPS: &str = "/registry/configmaps/";
/// Not cached, so only progress notifications move a cache past a write here.
pub const OUTSIDE: &str = "/outside/";
const NAMESPACES: u32 = 2;
pub const NODES: u8 = 3;
const APPS: u8 = 2;

/// What all clients share.
#[derive(Clone)]
pub struct Stage {
    pub scenario: Arc<Scenario>,
    pub network: Network,
    pub log: Log,
}

/// One client.
struct Actor {
    scenario: Arc<Scenario>,
    network: Network,
    log: Client,
    random: StdRng,
    /// The revision that its latest request has named.
    named: Revision,
}

/// Why an attempt ended.
enum Setback {
    /// Try again, maybe elsewhere.
    Retry,
    /// Start over from a fresh state.
    TooOld,
    /// The server has not reached that revision. Start over from a fresh state.
    TooNew,
    /// The value at this key cannot be served. Start over from a fresh state.
    Unreadable(String),
    /// A watch has met such a value, and is told that it has since been mended or deleted.
    Healed(String),
    /// No client should ever be told this.
    Unexpected(String),
}

/// Starts every client.
pub async fn run(stage: Stage, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let scenario = &stage.scenario;
    let mut actor = |role| Actor {
        scenario: scenario.clone(),
        network: stage.network.clone(),
        log: stage.log.client(role),
        random: random.fork(),
        named: Revision::MAX,
    };
    for _ in 0..WRITERS {
        tokio::spawn(actor("writer").write());
    }
    if scenario
        .forgetting
        .is_some_and(|forgetting| forgetting.has_compactor)
    {
        tokio::spawn(actor("compactor").compact());
    }
    if scenario.membership != Membership::Fixed {
        tokio::spawn(actor("operator").operate());
    }
    if scenario.emphasis == Emphasis::Definitions {
        tokio::spawn(actor("definer").define());
    }
    if scenario.has_lease {
        tokio::spawn(actor("lease holder").hold_lease());
    }
    // Readers stay with one server each, so that every server has to recover.
    for server in scenario.etcd_servers() {
        tokio::spawn(actor("etcd reader").read_etcd(server));
    }
    for cache in scenario.caches.clone() {
        tokio::spawn(actor("HTTP reader").read_http(cache));
    }
    for cache in scenario
        .caches
        .clone()
        .filter(|_| scenario.emphasis.forks())
    {
        tokio::spawn(actor("second reader").read_twice(cache));
    }
    if !scenario.has_unproven_reads() {
        return;
    }
    // Each cache needs 32 watchers of the same to have a crowd.
    let crowds = usize::from(scenario.emphasis == Emphasis::Crowds) * 45 * scenario.caches.len();
    for _ in 0..HTTP_WATCHERS + crowds + 30 * scenario.balanced().len() {
        tokio::spawn(actor("HTTP watcher").watch_http());
    }
    for _ in 0..ETCD_WATCHERS {
        tokio::spawn(actor("etcd watcher").watch_etcd());
    }
}

impl Actor {
    fn choose_server(&mut self, among: Range<Host>) {
        self.log.server = self.random.random_range(among);
    }

    fn channel(&self, window: Option<Window>) -> Channel {
        self.network.channel(
            self.scenario.client_host(),
            &url(self.log.server, ETCD_PORT),
            window,
        )
    }

    async fn rest(&mut self, millis: Range<u64>) {
        sleep(spread(&mut self.random, millis)).await;
    }

    /// What a slow reader does between reads. Being slow is a fault, and ends with the others.
    async fn dawdle(&mut self) {
        const STEP: Duration = Duration::from_millis(50);
        let mut left = spread(&mut self.random, 25..6400);
        while !left.is_zero() && !self.log.faults_have_ended() {
            sleep(left.min(STEP)).await;
            left = left.saturating_sub(STEP);
        }
    }

    fn namespace(&mut self) -> String {
        format!("ns{}", self.random.random_range(0..NAMESPACES))
    }

    fn key(&mut self, prefix: &str) -> String {
        let names = if prefix == PODS {
            self.scenario.pods / NAMESPACES
        } else {
            2
        };
        format!(
            "{prefix}{}/o{}",
            self.namespace(),
            self.random.random_range(0..names)
        )
    }

    /// A revision that the store has reached, not long ago.
    fn recent_revision(&mut self) -> Revision {
        let distance = spread(&mut self.random, 1..256).as_millis() as Revision - 1;
        (self.log.highest_seen() - distance).max(self.scenario.first_revision)
    }

    /// What a read may demand that does not ask to be consistent.
    const ANY: Demand = Demand::AtLeast(1);

    /// Whether a server may lack the past of a revision that a client has got.
    fn may_be_forgotten(&self) -> bool {
        let server = self.log.server;
        self.scenario.forgetting.is_some()
            || self.log.has_forked()
            || self.scenario.caches.contains(&server)
                && self.network.elections.may_put_in_doubt(server, self.named)
            || self.scenario.has_peers
                && self.network.elections.may_inherit_doubt(server, self.named)
    }

    /// Notes a setback, and waits as long as a prompt client does.
    async fn suffer(&mut self, setback: &Setback) {
        match setback {
            Setback::Retry | Setback::Unreadable(_) | Setback::Healed(_) => {}
            Setback::TooOld if self.may_be_forgotten() => self.log.count(Count::TooOld),
            Setback::TooNew if self.log.has_forked() => {}
            Setback::TooNew => self
                .log
                .complain("unexpected answer: a revision that was seen is too new".to_owned()),
            Setback::TooOld => self
                .log
                .complain("needless relist: \"too old\", though all history is kept".to_owned()),
            Setback::Unexpected(what) => self.log.complain(format!("unexpected answer: {what}")),
        }
        self.rest(50..250).await;
    }
}

/// Gives up on `attempt` after a client's patience.
async fn patiently<T>(attempt: impl Future<Output = Result<T, Setback>>) -> Result<T, Setback> {
    tokio::time::timeout(PATIENCE, attempt)
        .await
        .unwrap_or(Err(Setback::Retry))
}
