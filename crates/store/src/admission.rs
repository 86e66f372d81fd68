//! Decides whether a write may be proposed. A refusal here leaves no trace in the store.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use tidemark_etcd::Error;
use tidemark_history::Snapshot;
use tidemark_kv::Cost;
use tidemark_mvcc::{Published, State};
use tidemark_proto::etcdserverpb::TxnRequest;
use tidemark_proto::etcdserverpb::request_op::Request;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The memory for writes that wait for their outcome. It is enough to hold 15,000 writes a second
/// of 5 KB, all sent to one member, for the length of an election.
const WAITING_BYTES: usize = 256 << 20;
/// A write that takes this long shows that a queue has built up. If the queue kept growing, every
/// write would time out although the store did all the work for it.
const CONGESTED_AFTER: Duration = Duration::from_millis(500);
/// What may wait while the store is congested. About 2,500 writes of 5 KB fit, which is enough to
/// keep batches full.
const WAITING_BYTES_IF_CONGESTED: usize = 32 << 20;
/// What a waiting request holds besides its keys and values: its task, stream and buffers.
const BYTES_PER_WAITING_REQUEST: usize = 8 << 10;
/// What a visit to a key counts for while its transaction waits. Each transaction is limited, but
/// they are decided one after another, and only about eight of the costliest may wait together.
const BYTES_PER_VISIT: usize = 16;
/// What a key or a lease counts for besides its contents; close to what `Record::bytes` adds.
pub(crate) const BYTES_PER_ITEM: usize = 144;

pub(crate) struct Admission {
    pub quota_bytes: usize,
    published: Published,
    waiting: Semaphore,
    /// The growth of the writes that are admitted and not yet answered.
    promised_bytes: AtomicUsize,
    /// Whether the latest write to succeed was slow. No write succeeds during an election, so an
    /// election alone does not make the store refuse writes.
    congested: AtomicBool,
    pub refused_for_space: Counter,
    pub refused_for_load: Counter,
}

/// The most that a transaction can ask of the store, whichever branches it takes.
#[derive(Default)]
struct Demand {
    /// Whether puts are measured against the values that they replace. Far from the quota they are
    /// not, which saves a lookup.
    exact: bool,
    carried_bytes: usize,
    growth_bytes: usize,
}

impl Admission {
    pub fn new(published: Published, quota_bytes: usize) -> Self {
        Self {
            quota_bytes,
            published,
            promised_bytes: AtomicUsize::new(0),
            waiting: Semaphore::new(WAITING_BYTES),
            congested: AtomicBool::new(false),
            refused_for_space: Counter::default(),
            refused_for_load: Counter::default(),
        }
    }

    pub fn admit_txn(&self, request: &TxnRequest) -> Result<Admitted<'_>, Error> {
        let state = self.published.state();
        let head = &state.view.head;
        let mut demand = Demand {
            exact: live_bytes(&state) + 2 * WAITING_BYTES > self.quota_bytes,
            ..Demand::default()
        };
        demand.add(head, request);
        let visits = Cost::of_txn(&state.view, request)?.visits();
        let work_bytes = (visits * BYTES_PER_VISIT).min(WAITING_BYTES_IF_CONGESTED);
        self.admit(demand.carried_bytes + work_bytes, demand.growth_bytes)
    }

    /// Writes that add nothing pass even a full store, so deletes and heartbeats go on. A member
    /// does not know what waits on the others, so together they can pass the quota by that much.
    pub fn admit(&self, carried_bytes: usize, growth_bytes: usize) -> Result<Admitted<'_>, Error> {
        let bytes = (BYTES_PER_WAITING_REQUEST + carried_bytes) as u32;
        let shedding = self.congested.load(Ordering::Relaxed)
            && WAITING_BYTES - self.waiting.available_permits() > WAITING_BYTES_IF_CONGESTED;
        let Some(room) = self
            .waiting
            .try_acquire_many(bytes)
            .ok()
            .filter(|_| !shedding)
        else {
            self.refused_for_load.inc();
            return Err(Error::TooManyRequests);
        };
        // Counted before the state is read, so that a write that just ended is in one or the other.
        let promised = self
            .promised_bytes
            .fetch_add(growth_bytes, Ordering::SeqCst)
            + growth_bytes;
        let admitted = Admitted {
            _room: room,
            growth_bytes,
            promised_bytes: &self.promised_bytes,
        };
        if growth_bytes > 0 && live_bytes(&self.published.state()) + promised > self.quota_bytes {
            return Err(Error::NoSpace);
        }
        Ok(admitted)
    }

    pub fn note_success(&self, took: Duration) {
        self.congested
            .store(took > CONGESTED_AFTER, Ordering::Relaxed);
    }
}

/// Held until a write is answered.
pub(crate) struct Admitted<'a> {
    _room: SemaphorePermit<'a>,
    growth_bytes: usize,
    promised_bytes: &'a AtomicUsize,
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.promised_bytes
            .fetch_sub(self.growth_bytes, Ordering::SeqCst);
    }
}

/// What counts against the quota. History does not: it has its own bound.
pub(crate) fn live_bytes(state: &State) -> usize {
    state.view.head.bytes() + state.leases.all().len() * BYTES_PER_ITEM
}

impl Demand {
    fn add(&mut self, head: &Snapshot, request: &TxnRequest) {
        for compare in &request.compare {
            self.carried_bytes += prost::Message::encoded_len(compare);
        }
        for operation in request.success.iter().chain(&request.failure) {
            match &operation.request {
                Some(Request::RequestTxn(nested)) => {
                    self.add(head, nested);
                    continue;
                }
                Some(Request::RequestPut(put)) => {
                    let old = self.exact.then(|| head.get(&put.key)).flatten();
                    self.growth_bytes += match old {
                        Some(_) if put.ignore_value => 0,
                        Some(old) => put.value.len().saturating_sub(old.value.len()),
                        None => BYTES_PER_ITEM + put.key.len() + put.value.len(),
                    };
                }
                _ => {}
            }
            self.carried_bytes += prost::Message::encoded_len(operation);
        }
    }
}
