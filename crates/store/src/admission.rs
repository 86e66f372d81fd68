//! Decides whether a write may be proposed. A refusal here leaves no trace in the store.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use tidemark_etcd::Error;
use tidemark_history::Snapshot;
use tidemark_kv::Cost;
use tidemark_mvcc::{Published, State};
use tidemark_net::{FlowId, Permit, Queue, QueueLimits};
use tidemark_proto::etcdserverpb::TxnRequest;
use tidemark_proto::etcdserverpb::request_op::Request;

/// What Raft is given at once. It works first come, first served, so every write waits for up to this
/// much of the others'. About 600 writes of 5 KB fit, which is enough to keep batches full.
const PROPOSED_BYTES: usize = 8 << 20;
/// The memory for one client's writes, proposed or not. It is enough to hold 15,000 writes a second
/// of 5 KB, all sent to one member, for the length of an election.
const WAITING_BYTES: usize = 256 << 20;
/// If a client's queue kept growing, each of its writes would time out although the store did all
/// the work for it. So while that queue stands, a write that would wait longer than this is refused.
const STANDING_WAIT: Duration = Duration::from_secs(2);
/// As long as a proposal waits for a leader.
const PATIENCE: Duration = Duration::from_secs(5);
/// What a waiting request holds besides its keys and values: its task, stream and buffers.
const BYTES_PER_WAITING_REQUEST: usize = 8 << 10;
/// What a visit to a key counts for. Transactions are decided one after another, so one that visits
/// half a million keys leaves only spare seats.
const BYTES_PER_VISIT: usize = 16;
/// What a key or a lease counts for besides its contents; close to what `Record::bytes` adds.
const BYTES_PER_ITEM: usize = 144;

pub(crate) struct Admission {
    pub quota_bytes: usize,
    published: Published,
    /// A seat is a byte.
    proposals: Queue,
    /// The growth of the writes that are admitted and not yet answered.
    promised_bytes: AtomicUsize,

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

/// What a write asks of the store.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    carried_bytes: usize,
    growth_bytes: usize,
}

impl Size {
    pub const OF_LEASE: Self = Self {
        carried_bytes: 0,
        growth_bytes: BYTES_PER_ITEM,
    };

    fn seats(self) -> usize {
        BYTES_PER_WAITING_REQUEST + self.carried_bytes
    }
}

impl Admission {
    pub fn new(published: Published, quota_bytes: usize) -> Self {
        let limits = QueueLimits {
            // One client gets a third.
            waiting: 3 * (WAITING_BYTES - PROPOSED_BYTES),
            standing_wait: STANDING_WAIT,
            ..QueueLimits::held_for_long(PROPOSED_BYTES)
        };
        Self {
            quota_bytes,
            published,
            promised_bytes: AtomicUsize::new(0),
            proposals: Queue::new(limits, PATIENCE..PATIENCE),
            refused_for_space: Counter::default(),
            refused_for_load: Counter::default(),
        }
    }

    pub fn measure(&self, request: &TxnRequest) -> Result<Size, Error> {
        let state = self.published.state();
        let mut demand = Demand {
            exact: live_bytes(&state) + 2 * WAITING_BYTES > self.quota_bytes,
            ..Demand::default()
        };
        demand.add(&state.view.head, request);
        let visits = Cost::of_txn(&state.view, request)?.visits();
        Ok(Size {
            carried_bytes: demand.carried_bytes + visits * BYTES_PER_VISIT,
            growth_bytes: demand.growth_bytes,
        })
    }

    /// The right to propose a write now, if `flow` need not wait for it.
    pub fn try_take_seats(&self, flow: FlowId, size: Size) -> Option<Permit> {
        self.proposals.try_admit(flow, size.seats())
    }

    pub async fn wait_for_seats(&self, flow: FlowId, size: Size) -> Result<Permit, Error> {
        self.proposals
            .admit(flow, size.seats(), 0)
            .await
            .map_err(|_| {
                self.refused_for_load.inc();
                Error::TooManyRequests
            })
    }

    /// Writes that add nothing pass even a full store, so deletes and heartbeats go on. A member
    /// does not know what waits on the others, so together they can pass the quota by that much.
    pub fn reserve(&self, Size { growth_bytes, .. }: Size) -> Result<Reserved<'_>, Error> {
        // Counted before the state is read, so that a write that just ended is in one or the other.
        let promised = self
            .promised_bytes
            .fetch_add(growth_bytes, Ordering::SeqCst)
            + growth_bytes;
        let reserved = Reserved {
            growth_bytes,
            promised_bytes: &self.promised_bytes,
        };
        if growth_bytes > 0 && live_bytes(&self.published.state()) + promised > self.quota_bytes {
            return Err(Error::NoSpace);
        }
        Ok(reserved)
    }
}

/// Room within the quota, which is held until a write is answered.
pub(crate) struct Reserved<'a> {
    growth_bytes: usize,
    promised_bytes: &'a AtomicUsize,
}

impl Drop for Reserved<'_> {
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
