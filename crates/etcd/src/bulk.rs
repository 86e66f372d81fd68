//! Keeps large reads apart from everything else: on other threads, and few at a time.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_net::Peer;
use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

use crate::Error;

/// The piece in which a large response leaves.
pub const CHUNK_BYTES: usize = crate::block::TARGET_BYTES;
/// How long a large read waits for a slot before it is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// A snapshot keeps every version that has since been overwritten, so a slow reader costs as much
/// as is written meanwhile.
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(300);

static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder
        .thread_name("etcd-bulk")
        .enable_time()
        .build()
        .expect("threads can be started")
});

/// Where large reads run, so that a write never queues behind one. A single-threaded runtime, such
/// as a simulation's, keeps them to itself.
pub fn runtime() -> Handle {
    let current = Handle::current();
    match current.runtime_flavor() {
        RuntimeFlavor::CurrentThread => current,
        _ => THREADS.handle().clone(),
    }
}

/// Runs `work` on [`runtime`], and waits for it.
pub async fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let task = tokio_util::task::AbortOnDropHandle::new(runtime().spawn(work));
    task.await.expect("a large read does not panic")
}

/// Bounds how long `sending` may hold on to its snapshot.
pub async fn within_lifetime(
    sending: impl Future<Output = Result<(), Status>>,
) -> Result<(), Status> {
    let late = |_| Status::aborted("tidemark: the response was not read within five minutes");
    tokio::time::timeout(SNAPSHOT_LIFETIME, sending)
        .await
        .map_err(late)?
}

/// Admits a fixed number of large reads, of which one client may hold a quarter.
pub struct Slots {
    all: Arc<Semaphore>,
    per_client: usize,
    clients: Mutex<BTreeMap<Client, Weak<Semaphore>>>,
}

/// Without TLS there are no names, and a connection is the nearest thing to one.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Client {
    Named(String),
    Connection(u64),
}

/// The right to run one large read.
pub type Slot = [OwnedSemaphorePermit; 2];

impl Slots {
    pub fn new(count: usize) -> Self {
        Self {
            all: Arc::new(Semaphore::new(count)),
            per_client: count / 4,
            clients: Mutex::default(),
        }
    }

    /// Waits its turn, within a bound.
    pub async fn take(&self, peer: &Peer) -> Result<Slot, Error> {
        let share = self.share_of(peer);
        let both = async {
            let own = share.acquire_owned().await.ok()?;
            Some([own, self.all.clone().acquire_owned().await.ok()?])
        };
        tokio::time::timeout(QUEUE_TIMEOUT, both)
            .await
            .ok()
            .flatten()
            .ok_or(Error::TooManyRequests)
    }

    fn share_of(&self, peer: &Peer) -> Arc<Semaphore> {
        let client = match peer.identity.is_anonymous() {
            true => Client::Connection(peer.connection.id()),
            false => Client::Named(peer.identity.name().to_owned()),
        };
        let mut clients = self.clients.lock();
        clients
            .get(&client)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                let share = Arc::new(Semaphore::new(self.per_client));
                clients.retain(|_, share| share.strong_count() > 0);
                clients.insert(client, Arc::downgrade(&share));
                share
            })
    }
}
