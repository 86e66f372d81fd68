//! Decides whether a write may be proposed. A refusal here leaves no trace in the store.

use prometheus_client::metrics::counter::Counter;
use tidemark_etcd::Error;
use tidemark_history::{KeyRange, Snapshot};
use tidemark_mvcc::State;
use tidemark_proto::etcdserverpb::TxnRequest;
use tidemark_proto::etcdserverpb::request_op::Request;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Three seconds of 15,000 writes a second at 5 KB. A longer queue would only time out.
const WAITING_BYTES: usize = 256 << 20;
/// What a waiting request holds besides its keys and values: its task, stream and buffers.
const BYTES_PER_WAITING_REQUEST: usize = 8 << 10;
/// The reads of a transaction that also writes are assembled in memory, at about 200 bytes a row.
const MAX_ROWS_READ: usize = 2 << 20;
/// What a key or a lease counts for besides its contents; close to what `Record::bytes` adds.
pub(crate) const BYTES_PER_ITEM: usize = 144;

pub(crate) struct Admission {
    pub quota_bytes: usize,
    waiting: Semaphore,
    pub refused_for_space: Counter,
    pub refused_for_load: Counter,
}

/// The most that a transaction can ask of the store, whichever branches it takes.
#[derive(Default)]
struct Demand {
    carried_bytes: usize,
    growth_bytes: usize,
    rows_read: usize,
}

impl Admission {
    pub fn new(quota_bytes: usize) -> Self {
        Self {
            quota_bytes,
            waiting: Semaphore::new(WAITING_BYTES),
            refused_for_space: Counter::default(),
            refused_for_load: Counter::default(),
        }
    }

    /// Hold the permit until the transaction is answered.
    pub fn admit_txn(
        &self,
        state: &State,
        request: &TxnRequest,
    ) -> Result<SemaphorePermit<'_>, Error> {
        let mut demand = Demand::default();
        demand.add(&state.view.head, request);
        if demand.rows_read > MAX_ROWS_READ.max(state.view.head.records().len()) {
            return Err(Error::RequestTooLarge);
        }
        self.admit(state, demand.carried_bytes, demand.growth_bytes)
    }

    /// Writes that add nothing pass even a full store, so deletes and heartbeats go on. The quota
    /// is checked against applied state, so writes in flight can take the store a little past it.
    pub fn admit(
        &self,
        state: &State,
        carried_bytes: usize,
        growth_bytes: usize,
    ) -> Result<SemaphorePermit<'_>, Error> {
        if growth_bytes > 0 && live_bytes(state) + growth_bytes > self.quota_bytes {
            self.refused_for_space.inc();
            return Err(Error::NoSpace);
        }
        let bytes = (BYTES_PER_WAITING_REQUEST + carried_bytes) as u32;
        self.waiting.try_acquire_many(bytes).map_err(|_| {
            self.refused_for_load.inc();
            Error::TooManyRequests
        })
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
                    self.growth_bytes += match head.get(&put.key) {
                        Some(old) => put.value.len().saturating_sub(old.value.len()),
                        None => BYTES_PER_ITEM + put.key.len() + put.value.len(),
                    };
                }
                Some(Request::RequestRange(range)) if !range.count_only => {
                    let rows = head
                        .positions(&KeyRange::from_etcd(&range.key, &range.range_end))
                        .len();
                    let limit = usize::try_from(range.limit).ok().filter(|&limit| limit > 0);
                    self.rows_read += rows.min(limit.unwrap_or(rows));
                }
                _ => {}
            }
            self.carried_bytes += prost::Message::encoded_len(operation);
        }
    }
}
