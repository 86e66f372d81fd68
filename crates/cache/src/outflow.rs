//! Keeps track of streamed answers, to bound their number and drop the ones that nobody reads.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidemark_mirror::ticks::{TICK, Ticks, seconds};
use tidemark_net::{Connection, Peer};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Cache, Settings};

const NOT_BLOCKED: Ticks = Ticks::MAX;
/// A slow reader shows that it is alive by finishing a chunk, so none may be huge.
const MAX_CHUNK_BYTES: usize = 256 << 10;

/// Whom fairness is between: a certificate's name or, without TLS, an address and a user agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Client {
    hash: u64,
    /// Without a name, a whole fleet behind one balancer may look like one client.
    is_named: bool,
}

impl Client {
    pub fn of(peer: &Peer, user_agent: &str) -> Self {
        let is_named = !peer.identity.is_anonymous();
        let hash = match is_named {
            true => xxh3_64(peer.identity.name().as_bytes()),
            false => xxh3_64(format!("{} {user_agent}", peer.address.ip()).as_bytes()),
        };
        Self { hash, is_named }
    }
}

/// One streamed answer.
pub struct Outflow {
    pub client: Client,
    pub connection: Connection,
    /// When the connection was handed bytes that it has not finished with.
    blocked_since: AtomicU64,
    /// While it is written from a snapshot: the bytes that writes had replaced when that was taken.
    snapshot_mark: AtomicU64,
}

impl Outflow {
    pub fn new(client: Client, connection: Connection) -> Arc<Self> {
        Arc::new(Self {
            client,
            connection,
            blocked_since: NOT_BLOCKED.into(),
            snapshot_mark: u64::MAX.into(),
        })
    }

    pub fn release_snapshot(&self) {
        self.snapshot_mark.store(u64::MAX, Relaxed);
    }

    /// How long the reader has kept it waiting.
    pub fn blocked_for(&self, now: Ticks) -> Ticks {
        now.saturating_sub(self.blocked_since.load(Relaxed))
    }
}

/// Every streamed answer of a cache.
pub struct Outflows {
    open: Mutex<Open>,
    now: AtomicU64,
    /// The memory of all the versions that writes have replaced.
    replaced_bytes: Counter,
    stall_limit: Ticks,
    max_watches: usize,
}

#[derive(Default)]
struct Open {
    by_serial: BTreeMap<u64, Arc<Outflow>>,
    per_client: BTreeMap<Client, usize>,
    next_serial: u64,
}

/// An outflow's place among the open ones, until it is dropped.
pub struct Registered {
    cache: Arc<Cache>,
    pub outflow: Arc<Outflow>,
    serial: u64,
}

impl Outflows {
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

    /// From now on, `outflow` keeps alive whatever writes replace.
    pub fn hold_snapshot(&self, outflow: &Outflow) {
        outflow.snapshot_mark.store(self.replaced_bytes(), Relaxed);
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
            .for_each(|outflow| outflow.connection.close_gracefully());
    }

    /// Disconnects and counts the readers that have stalled for too long, and those so slow that
    /// writes have replaced more than `allowance_bytes` since their snapshot.
    pub fn tick(&self, now: Ticks, allowance_bytes: usize) -> u64 {
        self.now.store(now, Relaxed);
        if !now.is_multiple_of(seconds(1)) {
            return 0;
        }
        let oldest_mark = self.replaced_bytes().saturating_sub(allowance_bytes as u64);
        let open = self.open.lock();
        let stalled = open.by_serial.values().filter(|outflow| {
            outflow.blocked_for(now) > self.stall_limit
                || outflow.snapshot_mark.load(Relaxed) < oldest_mark
        });
        stalled
            .inspect(|outflow| outflow.connection.abort())
            .count() as u64
    }
}

impl Registered {
    pub fn new(cache: &Arc<Cache>, outflow: Arc<Outflow>) -> Self {
        let mut open = cache.outflows.open.lock();
        open.next_serial += 1;
        let serial = open.next_serial;
        *open.per_client.entry(outflow.client).or_default() += 1;
        open.by_serial.insert(serial, outflow.clone());
        Self {
            cache: cache.clone(),
            outflow,
            serial,
        }
    }

    /// A response body. The connection asks for a chunk only when it has room, so the time from one
    /// chunk to the next request is the reader's.
    pub fn body(self, chunks: impl Stream<Item = Bytes> + Send + 'static) -> axum::body::Body {
        let mut chunks = Box::pin(chunks.flat_map(|chunk| futures::stream::iter(cut(chunk))));
        axum::body::Body::from_stream(futures::stream::poll_fn(move |cx| {
            let Self { cache, outflow, .. } = &self;
            outflow.blocked_since.store(NOT_BLOCKED, Relaxed);
            chunks.poll_next_unpin(cx).map(|chunk| {
                outflow
                    .blocked_since
                    .store(cache.outflows.now.load(Relaxed), Relaxed);
                chunk
                    .inspect(|chunk| _ = cache.metrics.sent_bytes.inc_by(chunk.len() as u64))
                    .map(Ok::<_, Infallible>)
            })
        }))
    }
}

fn cut(mut bytes: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || match bytes.len() {
        0 => None,
        1..=MAX_CHUNK_BYTES => Some(std::mem::take(&mut bytes)),
        _ => Some(bytes.split_to(MAX_CHUNK_BYTES)),
    })
}

impl Drop for Registered {
    fn drop(&mut self) {
        let mut open = self.cache.outflows.open.lock();
        open.by_serial.remove(&self.serial);
        let held = open
            .per_client
            .get_mut(&self.outflow.client)
            .expect("it was counted");
        *held -= 1;
        if *held == 0 {
            open.per_client.remove(&self.outflow.client);
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use tidemark_kube::Catalog;
    use tidemark_net::{Identity, Security};

    use super::*;

    #[tokio::test]
    async fn a_slow_reader_of_the_largest_object_is_not_taken_for_a_stalled_one() {
        const BYTES_PER_TICK: usize = 14_000 / seconds(1) as usize;
        let settings = Settings::parse_from(["cache", "--upstream", "http://127.0.0.1:1"]);
        let catalog = Catalog::new("/registry/", "").unwrap();
        let (cache, _) = Cache::new(settings, catalog, Security::default().dialer(), 0).unwrap();
        let peer = Peer::detached(Identity::new("slow", []));
        let outflow = Outflow::new(Client::of(&peer, ""), peer.connection);
        let object = Bytes::from_iter((0..3 << 19).map(|at| (at % 251) as u8));
        let chunks = futures::stream::iter([object.clone(), "end".into()]);
        let body = Registered::new(&cache, outflow).body(chunks);
        let (mut body, mut read, mut now) = (body.into_data_stream(), Vec::new(), 0);
        while let Some(chunk) = body.next().await {
            for part in chunk.unwrap().chunks(BYTES_PER_TICK) {
                read.extend_from_slice(part);
                now += 1;
                assert_eq!(cache.outflows.tick(now, 0), 0, "at byte {}", read.len());
            }
        }
        assert!(read == [&object[..], b"end"].concat());
    }
}
