//! The writers. They keep to their schedule however slow the store is, and record every answer.

mod load;
mod plan;
mod settle;
mod store;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Exp1};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::{
    DeleteRangeRequest, PutRequest, RequestOp, ResponseOp, TxnRequest, TxnResponse,
};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::Status;
use tonic::transport::Channel;
use twox_hash::XxHash3_64;

use crate::check::{Effect, Ledger, Version, Write};
use crate::clock::{self, Micros};
use crate::objects::{Catalog, Object, Revision, fingerprint};
use crate::workload::{Encoding, Phase, WriteMix};
use plan::{Operation, Planner};
use store::RETRY_PAUSE;
pub use store::{REQUEST_TIMEOUT, Store};

/// Beyond this, a write is counted as offered and not sent, which bounds the simulator's memory.
const MAX_IN_FLIGHT: usize = 100_000;
/// How soon the pacer notices a new phase.
const PACER_NAP: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
struct Timeouts {
    attempt: Duration,
    /// No attempt begins after this.
    overall: Duration,
}

/// An attempt gets twice the p99 that a valid run may have, so retries add no load to such a run.
const OFFERED: Timeouts = Timeouts {
    attempt: Duration::from_secs(2),
    overall: Duration::from_secs(5),
};

/// How one offered write went.
#[derive(Clone, Copy)]
pub struct Sample {
    pub due: Micros,
    pub lateness: Micros,
    /// From when it was due, retries included. `None` if it was never acknowledged.
    pub latency: Option<Micros>,
}

#[derive(Default)]
struct Pace {
    per_second: f64,
    compact_keeping_seconds: Option<f64>,
    /// Ends this phase's closed-loop writers.
    over: CancellationToken,
}

struct Prepared {
    requests: Vec<Request>,
    effects: Vec<Effect>,
}

pub struct Writers {
    pub catalog: Catalog,
    pub store: Store,
    pub ledger: Mutex<Ledger>,
    pub samples: Mutex<Vec<Sample>>,
    /// When each new term was first seen.
    pub elections: Mutex<Vec<Micros>>,
    planner: Mutex<Planner>,
    pace: Mutex<Pace>,
    in_flight: TaskTracker,
    /// Makes every put's contents unique.
    serial: AtomicU64,
    acknowledged: AtomicI64,
    term: AtomicU64,
}

impl Writers {
    pub fn new(catalog: Catalog, mix: &WriteMix, store: Store) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            planner: Mutex::new(Planner::new(&catalog, mix)?),
            catalog,
            store,
            ledger: Mutex::default(),
            samples: Mutex::default(),
            elections: Mutex::default(),
            pace: Mutex::default(),
            in_flight: TaskTracker::new(),
            serial: AtomicU64::new(0),
            acknowledged: AtomicI64::new(0),
            term: AtomicU64::new(0),
        }))
    }

    /// The newest revision that any writer has been told of.
    pub fn acknowledged(&self) -> Revision {
        self.acknowledged.load(Ordering::SeqCst)
    }

    /// Starts the open-loop schedule, on a thread because the runtime's timer ticks only each
    /// millisecond. It offers nothing until a phase sets a rate.
    pub fn start(self: &Arc<Self>) {
        let (writers, runtime, running) = (
            self.clone(),
            tokio::runtime::Handle::current(),
            self.in_flight.token(),
        );
        std::thread::spawn(move || {
            let _context = (runtime.enter(), running);
            let mut random = SmallRng::seed_from_u64(!writers.catalog.seed);
            let mut due = clock::seconds(clock::local());
            while !writers.in_flight.is_closed() {
                let per_second = writers.pace.lock().per_second;
                let early = due - clock::seconds(clock::local());
                if per_second <= 0.0 {
                    std::thread::sleep(PACER_NAP);
                    due = clock::seconds(clock::local());
                } else if early > 0.0 {
                    std::thread::sleep(PACER_NAP.min(Duration::from_secs_f64(early)));
                } else {
                    writers
                        .in_flight
                        .spawn(writers.clone().offer(clock::micros(due)));
                    let gap: f64 = Exp1.sample(&mut random);
                    due += gap / per_second;
                }
            }
        });
    }

    pub fn enter(self: &Arc<Self>, phase: &Phase) {
        let usual: f64 = self
            .catalog
            .collections
            .iter()
            .map(|collection| collection.writes_per_second)
            .sum();
        let per_second = if phase.closed_loop_writers > 0 {
            0.0
        } else {
            usual * phase.write_factor
        };
        let over = CancellationToken::new();
        let pace = Pace {
            per_second,
            compact_keeping_seconds: phase.compact_keeping_seconds,
            over: over.clone(),
        };
        std::mem::replace(&mut *self.pace.lock(), pace)
            .over
            .cancel();
        for _ in (0..phase.closed_loop_writers).filter(|_| usual > 0.0) {
            let (writers, over) = (self.clone(), over.clone());
            self.in_flight.spawn(async move {
                while !over.is_cancelled() {
                    writers.clone().offer(clock::local()).await;
                }
            });
        }
    }

    /// Offers no more writes. Those in flight go on.
    pub fn stop(&self) {
        std::mem::take(&mut *self.pace.lock()).over.cancel();
        self.in_flight.close();
    }

    /// After `stop`, waits until every write has been acknowledged or looked up.
    pub async fn finish(&self) -> Result<()> {
        self.in_flight.wait().await;
        let last = self.store.revision().await?;
        self.ledger.lock().excuse(last);
        self.settle(last).await
    }

    async fn offer(self: Arc<Self>, due: Micros) {
        let mut sample = Sample {
            due,
            lateness: clock::local() - due,
            latency: None,
        };
        if self.in_flight.len() < MAX_IN_FLIGHT {
            let operations = self.planner.lock().next();
            if self
                .commit(self.prepare(&operations), OFFERED)
                .await
                .is_ok()
            {
                sample.latency = Some(clock::local() - due);
            }
        }

        self.samples.lock().push(sample);
    }

    fn prepare(&self, operations: &[Operation]) -> Prepared {
        let prepare = |&(id, placement): &Operation| {
            let collection = self
                .catalog
                .owner(id)
                .expect("the planner keeps to the catalog");
            let key = Bytes::from(collection.storage_key(id));
            let Some(placement) = placement else {
                let delete = DeleteRangeRequest {
                    key,
                    ..Default::default()
                };
                return (
                    Request::RequestDeleteRange(delete),
                    Effect { key: id, put: None },
                );
            };
            let serial = self.serial.fetch_add(1, Ordering::Relaxed);
            let object = Object::new(collection, self.catalog.seed, id, placement, serial);
            let value = Bytes::from(object.encode(collection.stored));
            let digest = |value: &[u8]| fingerprint(value).expect("objects have names").digest;
            let digests = Encoding::ALL.map(|encoding| match encoding == collection.stored {
                true => digest(&value),
                false if collection.converted => digest(&object.encode(encoding)),
                false => 0,
            });
            let effect = Effect {
                key: id,
                put: Some((Version { digests, placement }, XxHash3_64::oneshot(&value))),
            };
            let put = PutRequest {
                key,
                value,
                ..Default::default()
            };
            (Request::RequestPut(put), effect)
        };
        let (requests, effects) = operations.iter().map(prepare).collect();
        Prepared { requests, effects }
    }

    /// Each failed attempt may still be applied, so each goes in the ledger.
    async fn commit(&self, prepared: Prepared, timeouts: Timeouts) -> Result<(), Status> {
        let began = tokio::time::Instant::now();
        loop {
            let mut write = Write {
                sent: clock::now(),
                answered: Micros::MAX,
                floor: self.acknowledged(),
                effects: prepared.effects.clone(),
            };
            match self
                .store
                .call(timeouts.attempt, |channel| {
                    send(channel, &prepared.requests)
                })
                .await
            {
                Ok(response) => {
                    write.answered = clock::now();
                    let header = response.header.unwrap_or_default();
                    let mut missed = response.responses.iter().map(|each| {
                        matches!(&each.response, Some(Response::ResponseDeleteRange(delete)) if delete.deleted == 0)
                    });
                    write.effects.retain(|_| missed.next() != Some(true));
                    self.ledger.lock().acknowledge(header.revision, write);
                    self.acknowledged
                        .fetch_max(header.revision, Ordering::SeqCst);
                    if (1..header.raft_term)
                        .contains(&self.term.fetch_max(header.raft_term, Ordering::Relaxed))
                    {
                        self.elections.lock().push(clock::now());
                    }
                    return Ok(());
                }
                Err(status) => {
                    self.ledger.lock().give_up(write);
                    if began.elapsed() > timeouts.overall {
                        return Err(status);
                    }
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
    }
}

/// A lone put goes as a Put, and anything else as a transaction.
async fn send(channel: Channel, requests: &[Request]) -> Result<TxnResponse, Status> {
    let mut client = KvClient::new(channel);
    if let [Request::RequestPut(put)] = requests {
        let header = client.put(put.clone()).await?.into_inner().header;
        return Ok(TxnResponse {
            header,
            succeeded: true,
            responses: vec![ResponseOp::default()],
        });
    }
    let success = requests
        .iter()
        .map(|request| RequestOp {
            request: Some(request.clone()),
        })
        .collect();
    Ok(client
        .txn(TxnRequest {
            success,
            ..Default::default()
        })
        .await?
        .into_inner())
}
