//! Shares a limited resource so that one client cannot take it from the rest.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_kv::Error;
use tidemark_net::Peer;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::xxh3_64;

/// How long a call waits for its part before it is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// A fixed number of bytes or slots, of which one client may hold a quarter.
pub struct Budget {
    all: Arc<Semaphore>,
    per_client: usize,
    clients: Mutex<BTreeMap<Client, Weak<Semaphore>>>,
}

/// Who a share belongs to. Without TLS callers have no names, so each connection counts as a
/// client. A cache's clients each have their own, or one of them could take the whole of the cache's.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Client {
    Named(String),
    Connection(u64),
    OfCache(u64),
}

/// The number by which the next server tells `peer` from this one's other clients.
pub fn client_number(peer: &Peer) -> u64 {
    match peer.caller.acts_for() {
        Some(client) => client,
        None if peer.caller.is_anonymous() => peer.connection.phase().into(),
        None => xxh3_64(peer.caller.name().as_bytes()),
    }
}

/// A part of a budget, returned on drop.
pub type Claim = [OwnedSemaphorePermit; 2];

/// Returns what `claim` holds beyond `amount`.
pub fn shrink(claim: &mut Claim, amount: usize) {
    for permit in claim {
        drop(permit.split(permit.num_permits().saturating_sub(amount)));
    }
}

impl Budget {
    pub fn new(total: usize) -> Self {
        Self {
            all: Arc::new(Semaphore::new(total)),
            per_client: total / 4,
            clients: Mutex::default(),
        }
    }

    /// Waits until `amount` is free, and gives up after [`QUEUE_TIMEOUT`].
    pub async fn take(&self, peer: &Peer, amount: usize) -> Result<Claim, Error> {
        tokio::time::timeout(QUEUE_TIMEOUT, self.wait_for(peer, amount))
            .await
            .or(Err(Error::TooManyRequests))
    }

    /// Waits until `amount` is free, however long that takes. An amount above a client's share
    /// takes the whole share.
    pub async fn wait_for(&self, peer: &Peer, amount: usize) -> Claim {
        const OPEN: &str = "a budget is never closed";
        let amount = amount.min(self.per_client) as u32;
        let own = self
            .share_of(peer)
            .acquire_many_owned(amount)
            .await
            .expect(OPEN);
        [
            own,
            self.all
                .clone()
                .acquire_many_owned(amount)
                .await
                .expect(OPEN),
        ]
    }

    /// Takes `amount` only if it is free now.
    pub fn try_take(&self, peer: &Peer, amount: usize) -> Option<Claim> {
        let amount = amount.try_into().ok()?;
        let own = self.share_of(peer).try_acquire_many_owned(amount).ok()?;
        Some([own, self.all.clone().try_acquire_many_owned(amount).ok()?])
    }

    fn share_of(&self, peer: &Peer) -> Arc<Semaphore> {
        let client = match peer.caller.acts_for() {
            Some(client) => Client::OfCache(client),
            None if peer.caller.is_anonymous() => Client::Connection(peer.connection.id()),
            None => Client::Named(peer.caller.name().to_owned()),
        };
        let mut clients = self.clients.lock();
        clients
            .get(&client)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                let share = Arc::new(Semaphore::new(self.per_client));
                // Departed clients are swept out as the map doubles, not at every call.
                if clients.len().is_power_of_two() {
                    clients.retain(|_, share| share.strong_count() > 0);
                }
                clients.insert(client, Arc::downgrade(&share));
                share
            })
    }
}
