//! Keeps track of streamed answers, to bound their number and drop the ones that nobody reads.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use slab::Slab;
use tidemark_mirror::ticks::{TICK, Ticks, seconds};
use tidemark_net::{Class, Connection, Peer, Scheduler};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::HttpApi;
use crate::Settings;
use crate::timing::EVICT_AFTER;

const NOT_BLOCKED: Ticks = Ticks::MAX;
/// A shorter chunk never waits for a turn.
const SMALL_BYTES: usize = 8 << 10;

/// The unit that shares are fair between: a user's name or, without one, an address and a user agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Client {
    pub hash: u64,
    /// Without a name, a whole fleet behind one balancer may look like one client.
    is_named: bool,
}

impl Client {
    pub fn of(peer: &Peer, user_agent: &str) -> Self {
        if !peer.caller.is_anonymous() {
            return Self::named(peer.caller.name());
        }
        let address = match peer.address.ip() {
            std::net::IpAddr::V4(address) => address.to_ipv6_mapped(),
            std::net::IpAddr::V6(address) => address,
        };
        Self {
            hash: xxh3_64_with_seed(user_agent.as_bytes(), xxh3_64(&address.octets())),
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
    standing: Mutex<Standing>,
}

#[derive(Clone, Copy)]
struct Standing {
    /// What its next chunks count as.
    class: Class,
    /// How long it may be left unread.
    stall_limit: Ticks,
    /// Whether it is a watch past its initial state, which holds nothing but its next chunk.
    only_follows: bool,
    /// When the connection last took a chunk, if it has not asked for the next one since.
    blocked_since: Ticks,
    /// The total memory that writes had replaced when this answer's snapshot was taken. Whatever they
    /// have replaced since may be kept alive by it. It is `u64::MAX` while it holds no snapshot.
    replaced_before_snapshot: u64,
}

impl Transfer {
    pub fn new(client: Client, connection: Connection) -> Arc<Self> {
        let standing = Mutex::new(Standing {
            class: Class::Small,
            stall_limit: Ticks::MAX,
            only_follows: false,
            blocked_since: NOT_BLOCKED,
            replaced_before_snapshot: u64::MAX,
        });
        Arc::new(Self {
            client,
            connection,
            standing,
        })
    }

    pub fn set_class(&self, class: Class) {
        self.standing.lock().class = class;
    }

    pub fn release_snapshot(&self) {
        self.standing.lock().replaced_before_snapshot = u64::MAX;
    }

    /// It has sent its initial state, if it had one.
    pub fn follow_changes(&self) {
        let mut standing = self.standing.lock();
        (standing.class, standing.only_follows) = (Class::Small, true);
    }
}

/// Every streamed answer of a cache.
pub struct Transfers {
    open: Mutex<Open>,
    now: AtomicU64,
    /// The memory of all the versions that writes have replaced.
    replaced_bytes: Counter,
    list_stall_limit: Ticks,
    watch_stall_limit: Ticks,
    max_watches: usize,
}

#[derive(Default)]
struct Open {
    all: Slab<Arc<Transfer>>,
    per_client: HashMap<u64, usize, foldhash::fast::RandomState>,
}

/// A transfer's place among the open ones, until it is dropped.
pub struct OpenTransfer {
    api: Arc<HttpApi>,
    transfer: Arc<Transfer>,
    place: usize,
}

impl Transfers {
    pub fn new(settings: &Settings, replaced_bytes: Counter) -> Self {
        let ticks = |timeout: std::time::Duration| timeout.div_duration_f64(TICK) as Ticks;
        Self {
            open: Mutex::default(),
            now: AtomicU64::new(0),
            replaced_bytes,
            list_stall_limit: ticks(settings.stall_timeout),
            watch_stall_limit: ticks(
                settings
                    .watch_stall_timeout
                    .unwrap_or(settings.stall_timeout),
            ),
            max_watches: settings.max_watches,
        }
    }

    /// From now on, `transfer` keeps alive whatever writes replace.
    pub fn hold_snapshot(&self, transfer: &Transfer) {
        transfer.standing.lock().replaced_before_snapshot = self.replaced_bytes.get();
    }

    /// Whether `client` may open another watch.
    pub fn has_room_for_watch(&self, client: Client) -> bool {
        self.has_room(&self.open.lock(), client)
    }

    fn has_room(&self, open: &Open, client: Client) -> bool {
        let held = open.per_client.get(&client.hash).copied().unwrap_or(0);
        open.all.len() < self.max_watches
            && (!client.is_named || held < self.max_watches.div_ceil(10))
    }

    /// Asks every connection that carries an answer to close after it. That ends its watches.
    pub fn close_all(&self) {
        let open = self.open.lock();
        let connections = Vec::from_iter(open.all.iter().map(|(_, it)| it.connection.clone()));
        drop(open);
        connections.iter().for_each(Connection::close_gracefully);
    }

    /// Ends and counts the answers that have been left unread for too long, and those so slow that
    /// writes have replaced more than `allowance_bytes` since their snapshot.
    pub fn tick(
        &self,
        now: Ticks,
        allowance_bytes: usize,
        scheduler: &Scheduler,
        dropped: &Counter,
    ) {
        self.now.store(now, Relaxed);
        if !now.is_multiple_of(seconds(1)) {
            return;
        }
        let lowest_allowed = (self.replaced_bytes.get()).saturating_sub(allowance_bytes as u64);
        for (_, transfer) in &self.open.lock().all {
            let (standing, connection) = (*transfer.standing.lock(), &transfer.connection);
            let blocked = now.saturating_sub(standing.blocked_since);
            let must_give_way = !standing.only_follows
                && ((blocked >= EVICT_AFTER && scheduler.is_full(standing.class))
                    || standing.replaced_before_snapshot < lowest_allowed);
            // Its client may be busy with the connection's other streams. It goes on when it is read.
            let may_pause = standing.only_follows && connection.is_multiplexed();
            let stall_timeout = TICK * standing.stall_limit as u32;
            if must_give_way {
                dropped.inc();
                connection.abort_answer();
            } else if blocked > standing.stall_limit && !may_pause {
                connection.abort_answer_if_stalled(stall_timeout, dropped);
            } else if blocked >= EVICT_AFTER && !connection.is_multiplexed() {
                connection.allow_pause(stall_timeout);
            }
        }
    }
}

impl OpenTransfer {
    pub fn new(api: &Arc<HttpApi>, transfer: &Arc<Transfer>) -> Self {
        transfer.standing.lock().stall_limit = api.transfers.list_stall_limit;
        Self::add(api, transfer, &mut api.transfers.open.lock())
    }

    /// `None` if the cache or the client has too many watches.
    pub fn of_watch(api: &Arc<HttpApi>, transfer: &Arc<Transfer>) -> Option<Self> {
        transfer.standing.lock().stall_limit = api.transfers.watch_stall_limit;
        let open = &mut *api.transfers.open.lock();
        (api.transfers.has_room(open, transfer.client)).then(|| Self::add(api, transfer, open))
    }

    /// For a watch that had room when the edge passed it on.
    pub fn of_relayed_watch(api: &Arc<HttpApi>, transfer: &Arc<Transfer>) -> Self {
        transfer.standing.lock().stall_limit = api.transfers.watch_stall_limit;
        Self::add(api, transfer, &mut api.transfers.open.lock())
    }

    fn add(api: &Arc<HttpApi>, transfer: &Arc<Transfer>, open: &mut Open) -> Self {
        *open.per_client.entry(transfer.client.hash).or_default() += 1;
        Self {
            api: api.clone(),
            transfer: transfer.clone(),
            place: open.all.insert(transfer.clone()),
        }
    }

    /// The connection asks for a chunk only when it has sent the last, so the time until this call
    /// was the reader's.
    pub fn note_demand(&self) {
        self.transfer.standing.lock().blocked_since = NOT_BLOCKED;
    }

    /// Ready when a chunk of `bytes` may be handed to the connection. If not, the connection polls
    /// its answer again when it may.
    pub fn poll_send(&self, bytes: usize) -> Poll<()> {
        let Self { api, transfer, .. } = self;
        let class = transfer.standing.lock().class;
        if bytes >= SMALL_BYTES && !transfer.connection.take_turn(&api.scheduler, class) {
            return Poll::Pending;
        }
        transfer.connection.spend(class, bytes);
        transfer.standing.lock().blocked_since = api.transfers.now.load(Relaxed);
        api.metrics.tallies.count_sent(bytes);
        Poll::Ready(())
    }
}

impl Drop for OpenTransfer {
    fn drop(&mut self) {
        let (mut open, client) = (self.api.transfers.open.lock(), self.transfer.client.hash);
        open.all.remove(self.place);
        let held = open.per_client.get_mut(&client).expect("it was counted");
        *held -= 1;
        if *held == 0 {
            open.per_client.remove(&client);
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use clap::Parser;
    use futures::StreamExt;
    use tidemark_kube::Catalog;
    use tidemark_net::{Caller, Security};

    use super::*;
    use crate::http::encoding::{self, Piece};

    #[tokio::test]
    async fn an_unread_watch_is_kept_far_longer_than_a_list_unless_the_flags_say_otherwise() {
        let seconds_kept = |flags: &[&str], is_watch: bool| {
            let arguments = ["cache", "--upstream", "http://127.0.0.1:1"];
            let settings = Settings::parse_from(arguments.iter().chain(flags));
            let catalog = Catalog::new("/registry/", "").unwrap();
            let (cache, _) =
                crate::Cache::new(settings, catalog, Security::default().dialer(), 0).unwrap();
            let (api, peer) = (cache.http(), Peer::detached(Caller::new("slow", [])));
            let transfer = Transfer::new(Client::of(&peer, ""), peer.connection);
            let open = match is_watch {
                true => OpenTransfer::of_watch(api, &transfer).unwrap(),
                false => OpenTransfer::new(api, &transfer),
            };
            assert!(open.poll_send(1).is_ready());
            let dropped = Counter::default();
            (1..1000).find(|second| {
                (api.transfers).tick(seconds(*second), 0, &api.scheduler, &dropped);
                dropped.get() > 0
            })
        };
        assert_eq!(seconds_kept(&[], false), Some(31));
        assert_eq!(seconds_kept(&[], true), Some(601));
        assert_eq!(seconds_kept(&["--stall-timeout=3s"], true), Some(4));
        assert_eq!(seconds_kept(&["--watch-stall-timeout=5s"], true), Some(6));
    }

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
        let chunks = futures::stream::iter([object.clone(), "end".into()]).map(Piece::Relayed);
        let body = encoding::body(OpenTransfer::new(api, &transfer), false, chunks);
        let (mut body, mut read, mut now) = (body.into_data_stream(), Vec::new(), 0);
        while let Some(chunk) = body.next().await {
            for part in chunk.unwrap().chunks(BYTES_PER_TICK) {
                read.extend_from_slice(part);
                now += 1;
                let dropped = Counter::default();
                api.transfers.tick(now, 0, &api.scheduler, &dropped);
                assert_eq!(dropped.get(), 0, "at byte {}", read.len());
            }
        }
        assert!(read == [&object[..], b"end"].concat());
    }
}
