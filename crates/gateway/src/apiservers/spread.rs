//! A few of the cache's own connections, which lead to as many different processes as can be found.
//!
//! Each process sends bookmarks on a timer of its own, so three of them halve the wait for the next.
//! No answer depends on whether they really differ.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use futures::future::{join_all, ready};
use futures::stream::{FuturesUnordered, StreamExt};
use http::Response;
use hyper::body::Incoming;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use super::{Answer, ApiServers, Connection, JSON, Lane, Query, Server};

/// How many connections there are.
pub const SPREAD: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// While two lead to one process, the pause between dials grows to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub struct Spread {
    servers: Arc<ApiServers>,
    slots: [ArcSwapOption<Link>; SPREAD],
    epoch: AtomicU64,
    /// The latest link of this epoch in each slot, even if it has been discarded.
    witnesses: tokio::sync::Mutex<[Option<Arc<Link>>; SPREAD]>,
}

pub struct Link {
    servers: Arc<ApiServers>,
    position: usize,
    connection: Arc<Connection>,
    /// The address that the process advertises.
    advertised: Value,
    /// A restore of etcd replaces all processes at once, and frozen ones close no connection. So a link
    /// begins a new epoch unless one of the present epoch still answers after it has been dialed.
    pub epoch: u64,
}

impl Link {
    pub fn server(&self) -> &Server {
        &self.servers.servers[self.position]
    }

    pub async fn ask(&self, query: Query<'_>) -> anyhow::Result<Answer> {
        self.server().ask_on(&self.connection, query).await
    }

    pub async fn open(&self, query: Query<'_>) -> anyhow::Result<Response<Incoming>> {
        let request = (self.server()).own_request(&query, &self.connection.credentials)?;
        Ok(self.connection.sender.clone().send_request(request).await?)
    }

    /// Its credentials may have expired, which is no sign of a restore.
    async fn has_store(self: Arc<Self>) -> bool {
        let answer = timeout(DIAL_TIMEOUT, self.ask(Query::get("/readyz", "*/*"))).await;
        matches!(answer, Ok(Ok(it)) if !it.status.is_server_error())
    }

    fn is_usable(&self) -> bool {
        (self.connection).takes_requests(&self.servers.credentials.load())
    }
}

impl Spread {
    pub fn new(servers: Arc<ApiServers>) -> Self {
        Self {
            servers,
            slots: Default::default(),
            epoch: 0.into(),
            witnesses: Default::default(),
        }
    }

    pub fn another(&self) -> Self {
        Self::new(self.servers.clone())
    }

    pub fn get(&self, slot: usize) -> Option<Arc<Link>> {
        (self.slots[slot].load_full()).filter(|it| it.epoch == self.epoch())
    }

    pub fn epoch(&self) -> u64 {
        self.epoch.load(SeqCst)
    }

    /// Has `link` replaced, unless it has been already.
    pub fn discard(&self, slot: usize, link: &Arc<Link>) {
        self.slots[slot].compare_and_swap(&Some(link.clone()), None);
    }

    pub async fn keep_dialing(self: Arc<Self>) {
        join_all((0..SPREAD).map(|slot| self.keep_filled(slot))).await;
    }

    async fn keep_filled(&self, slot: usize) {
        let leads_like = |link: &Link, other| {
            self.get(other)
                .is_some_and(|it| it.advertised == link.advertised)
        };
        let (mut pause, mut dialed) = (POLL_INTERVAL, Instant::now());
        loop {
            let current = self.get(slot).filter(|it| it.is_usable());
            let is_due = match &current {
                Some(link) if (0..slot).any(|it| leads_like(link, it)) => dialed.elapsed() >= pause,
                _ => {
                    pause = POLL_INTERVAL;
                    current.is_none()
                }
            };
            if is_due {
                match timeout(DIAL_TIMEOUT, self.dial()).await {
                    Ok(Ok(link))
                        if current.is_some() && (0..SPREAD).any(|it| leads_like(&link, it)) => {}
                    Ok(Ok(link)) => self.put(slot, link).await,
                    _ => sleep(PAUSE_AFTER_FAILURE).await,
                }
                (pause, dialed) = (LONGEST_PAUSE.min(pause.mul_f32(1.25)), Instant::now());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn put(&self, slot: usize, mut link: Link) {
        let mut witnesses = self.witnesses.lock().await;
        let asking = FuturesUnordered::new();
        for witness in witnesses.iter().flatten() {
            asking.push(witness.clone().has_store());
        }
        if !asking.is_empty() && !asking.any(ready).await {
            *witnesses = Default::default();
            self.epoch.fetch_add(1, SeqCst);
        }
        link.epoch = self.epoch();
        witnesses[slot] = Some(link.into());
        self.slots[slot].store(witnesses[slot].clone());
    }

    async fn dial(&self) -> anyhow::Result<Link> {
        let server = self.servers.next();
        let connection = server.new_connection(Lane::Own).await?;
        let answer = server.ask_on(&connection, Query::get("/api", JSON)).await?;
        let mut versions: Value = answer.json().unwrap_or_default();
        Ok(Link {
            advertised: versions
                .get_mut("serverAddressByClientCIDRs")
                .map(Value::take)
                .unwrap_or_default(),
            position: self.servers.position_of(server),
            servers: self.servers.clone(),
            connection,
            epoch: self.epoch(),
        })
    }
}
