//! Keeps track of streamed answers, to bound their number and drop the ones that nobody reads.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Poll, ready};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidemark_mirror::ticks::{TICK, Ticks, seconds};
use tidemark_net::{Connection, Peer};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64;

use super::HttpApi;
use super::pacer::{SMALL_BYTES, Traffic};
use crate::Settings;

const NOT_BLOCKED: Ticks = Ticks::MAX;
/// A slow reader shows that it is alive by finishing a chunk, so none may be huge.
const MAX_CHUNK_BYTES: usize = 256 << 10;
/// Copies and bulk answers pay for this much at a time, so that they make few and large writes.
const INSTALMENT_BYTES: usize = 112 << 10;

/// The unit that shares are fair between: a user's name or, without one, an address and a user agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Client {
    hash: u64,
    /// Without a name, a whole fleet behind one balancer may look like one client.
    is_named: bool,
}

impl Client {
    pub fn of(peer: &Peer, user_agent: &str) -> Self {
        if !peer.caller.is_anonymous() {
            return Self::named(peer.caller.name());
        }
        Self {
            hash: xxh3_64(format!("{} {user_agent}", peer.address.ip()).as_bytes()),
            is_named: false,
        }
    }

    pub fn named(user: &str) -> Self {
        Self {
            hash: xxh3_64(user.as_bytes()),
            is_named: true,
        }
    }
}

impl std::fmt::Display for Client {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.hash.fmt(f)
    }
}

/// One streamed answer.
pub struct Transfer {
    pub client: Client,
    pub connection: Connection,
    /// What its next chunks count as on the link.
    pub traffic: Mutex<Traffic>,
    /// When the connection last took a chunk, if it has not asked for the next one since.
    blocked_since: AtomicU64,
    /// The total memory that writes had replaced when this answer's snapshot was taken. Whatever they
    /// have replaced since may be kept alive by it. It is `u64::MAX` while it holds no snapshot.
    replaced_before_snapshot: AtomicU64,
}

impl Transfer {
    pub fn new(client: Client, connection: Connection) -> Arc<Self> {
        Arc::new(Self {
            client,
            connection,
            traffic: Mutex::new(Traffic::Own),
            blocked_since: NOT_BLOCKED.into(),
            replaced_before_snapshot: u64::MAX.into(),
        })
    }

    pub fn release_snapshot(&self) {
        self.replaced_before_snapshot.store(u64::MAX, Relaxed);
    }

    /// How long the reader has kept it waiting.
    pub fn blocked_for(&self, now: Ticks) -> Ticks {
        now.saturating_sub(self.blocked_since.load(Relaxed))
    }
}

/// Every streamed answer of a cache.
pub struct Transfers {
    open: Mutex<Open>,
    now: AtomicU64,
    /// The memory of all the versions that writes have replaced.
    replaced_bytes: Counter,
    stall_limit: Ticks,
    max_watches: usize,
}

#[derive(Default)]
struct Open {
    by_serial: BTreeMap<u64, Arc<Transfer>>,
    per_client: BTreeMap<Client, usize>,
    next_serial: u64,
}

/// A transfer's place among the open ones, until it is dropped.
pub struct OpenTransfer {
    api: Arc<HttpApi>,
    pub transfer: Arc<Transfer>,
    serial: u64,
}

impl Transfers {
    pub fn new(settings: &Settings, replaced_bytes: Counter) -> Self {
        Self {
            open: Mutex::default(),
            now: AtomicU64::new(0),
            replaced_bytes,
            stall_limit: settings.stall_timeout.div_duration_f64(TICK) as Ticks,
            max_watches: settings.max_watches,
        }
    }

    fn replaced_bytes(&self) -> u64 {
        self.replaced_bytes.get()
    }

    /// From now on, `transfer` keeps alive whatever writes replace.
    pub fn hold_snapshot(&self, transfer: &Transfer) {
        transfer
            .replaced_before_snapshot
            .store(self.replaced_bytes(), Relaxed);
    }

    /// Whether `client` may open another watch.
    pub fn has_room_for_watch(&self, client: Client) -> bool {
        let open = self.open.lock();
        let held = open.per_client.get(&client).copied().unwrap_or(0);
        open.by_serial.len() < self.max_watches
            && (!client.is_named || held < self.max_watches.div_ceil(10))
    }

    /// Asks every connection that carries an answer to close after it. That ends its watches.
    pub fn close_all(&self) {
        let open = Vec::from_iter(self.open.lock().by_serial.values().cloned());
        open.iter()
            .for_each(|transfer| transfer.connection.close_gracefully());
    }

    /// Disconnects and counts the readers that have stalled for too long, and those so slow that
    /// writes have replaced more than `allowance_bytes` since their snapshot.
    pub fn tick(&self, now: Ticks, allowance_bytes: usize) -> u64 {
        self.now.store(now, Relaxed);
        if !now.is_multiple_of(seconds(1)) {
            return 0;
        }
        let lowest_allowed = self.replaced_bytes().saturating_sub(allowance_bytes as u64);
        let open = self.open.lock();
        let stalled = open.by_serial.values().filter(|transfer| {
            transfer.blocked_for(now) > self.stall_limit
                || transfer.replaced_before_snapshot.load(Relaxed) < lowest_allowed
        });
        stalled
            .inspect(|transfer| transfer.connection.abort())
            .count() as u64
    }
}

impl OpenTransfer {
    pub fn new(api: &Arc<HttpApi>, transfer: Arc<Transfer>) -> Self {
        let mut open = api.transfers.open.lock();
        open.next_serial += 1;
        let serial = open.next_serial;
        *open.per_client.entry(transfer.client).or_default() += 1;
        open.by_serial.insert(serial, transfer.clone());
        Self {
            api: api.clone(),
            transfer,
            serial,
        }
    }

    /// A response body. The connection asks for a chunk only when it has room, so the time from one
    /// chunk to the next request is the reader's.
    pub fn body(self, chunks: impl Stream<Item = Bytes> + Send + 'static) -> axum::body::Body {
        let mut chunks = Box::pin(chunks.flat_map(|chunk| futures::stream::iter(cut(chunk))));
        let (mut credit, mut held) = (0, None);
        axum::body::Body::from_stream(futures::stream::poll_fn(move |cx| {
            let Self { api, transfer, .. } = &self;
            transfer.blocked_since.store(NOT_BLOCKED, Relaxed);
            if held.is_none() {
                let chunk = ready!(chunks.poll_next_unpin(cx));
                held = chunk.map(|chunk| (self.pay(chunk.len(), &mut credit), chunk));
            }
            if let Some((Some(paid), _)) = &mut held {
                _ = ready!(paid.poll_unpin(cx));
            }
            (transfer.blocked_since).store(api.transfers.now.load(Relaxed), Relaxed);
            Poll::Ready(held.take().map(|(_, chunk)| {
                if transfer.connection.is_remote() {
                    api.pacer.offer(&transfer.connection);
                }
                api.metrics.sent_bytes.inc_by(chunk.len() as u64);
                Ok::<_, Infallible>(chunk)
            }))
        }))
    }

    /// Pays for a chunk from `credit`, or else at the pacer, which may make it wait.
    fn pay(&self, bytes: usize, credit: &mut usize) -> Option<oneshot::Receiver<()>> {
        if !self.transfer.connection.is_remote() || bytes < *credit + SMALL_BYTES {
            *credit = credit.saturating_sub(bytes);
            return None;
        }
        let (traffic, owed) = (*self.transfer.traffic.lock(), bytes - *credit);
        let paid = match traffic {
            Traffic::Copy | Traffic::Bulk => owed.max(INSTALMENT_BYTES),
            Traffic::Own | Traffic::Crowd => owed,
        };
        *credit = paid - owed;
        self.api.pacer.pay(traffic, paid)
    }
}

fn cut(mut bytes: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || match bytes.len() {
        0 => None,
        1..=MAX_CHUNK_BYTES => Some(std::mem::take(&mut bytes)),
        _ => Some(bytes.split_to(MAX_CHUNK_BYTES)),
    })
}

impl Drop for OpenTransfer {
    fn drop(&mut self) {
        let mut open = self.api.transfers.open.lock();
        open.by_serial.remove(&self.serial);
        let held = open
            .per_client
            .get_mut(&self.transfer.client)
            .expect("it was counted");
        *held -= 1;
        if *held == 0 {
            open.per_client.remove(&self.transfer.client);
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use tidemark_kube::Catalog;
    use tidemark_net::{Caller, Security};

    use super::*;

    #[tokio::test]
    async fn a_slow_reader_of_the_largest_object_is_not_taken_for_a_stalled_one() {
        const BYTES_PER_TICK: usize = 14_000 / seconds(1) as usize;
        let settings = Settings::parse_from(["cache", "--upstream", "http://127.0.0.1:1"]);
        let catalog = Catalog::new("/registry/", "").unwrap();
        let (cache, _) =
            crate::Cache::new(settings, catalog, Security::default().dialer(), 0).unwrap();
        let api = cache.http();
        let peer = Peer::detached(Caller::new("slow", []));
        let transfer = Transfer::new(Client::of(&peer, ""), peer.connection);
        let object = Bytes::from_iter((0..3 << 19).map(|at| (at % 251) as u8));
        let chunks = futures::stream::iter([object.clone(), "end".into()]);
        let body = OpenTransfer::new(api, transfer).body(chunks);
        let (mut body, mut read, mut now) = (body.into_data_stream(), Vec::new(), 0);
        while let Some(chunk) = body.next().await {
            for part in chunk.unwrap().chunks(BYTES_PER_TICK) {
                read.extend_from_slice(part);
                now += 1;
                assert_eq!(api.transfers.tick(now, 0), 0, "at byte {}", read.len());
            }
        }
        assert!(read == [&object[..], b"end"].concat());
    }
}
