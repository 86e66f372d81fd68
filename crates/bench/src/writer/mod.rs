//! The writers. They keep to their schedule however slow the store is, and record every answer.

mod audit;
mod books;
mod load;
mod plan;
pub mod remote;
mod settle;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Exp1};
use serde::{Deserialize, Serialize};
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

use crate::check::{Effect, Version, Write};
use crate::clock::{self, Micros};
use crate::link::{Share, Stage};
use crate::objects::{Catalog, Collection, Revision, fingerprint};
use crate::workload::{Encoding, Phase, WriteMix};
pub use books::{Books, Records, Sample};
use plan::{Operation, Planner};
use store::RETRY_PAUSE;
pub use store::Store;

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

/// How fast all the writers together write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Pace {
    /// This many times the workload's rate, however slowly the store answers. The collections
    /// named have a further factor.
    Open(f64, BTreeMap<String, f64>),
    /// This many writes at a time, each as soon as the last is answered.
    Closed(u32),
}

impl From<&Phase> for Pace {
    fn from(phase: &Phase) -> Self {
        match phase.closed_loop_writers {
            0 => Self::Open(phase.write_factor, phase.bursts.clone()),
            writers => Self::Closed(writers),
        }
    }
}

#[derive(Default)]
struct Schedule {
    per_second: f64,
    /// Ends this phase's closed-loop writers.
    over: CancellationToken,
}

struct Prepared {
    requests: Vec<Request>,
    effects: Vec<Effect>,
}

/// One process's share of the writes. Every writer draws the same schedule and the same plan from
/// the seed, and sends only its own turns, so the load is the same however many there are.
pub struct Writer {
    catalog: Catalog,
    store: Store,
    share: Share,
    records: Mutex<Records>,
    planner: Mutex<Planner>,
    schedule: Mutex<Schedule>,
    in_flight: TaskTracker,
    /// Makes every put's contents unique.
    serial: AtomicU64,
    acknowledged: AtomicI64,
}

impl Writer {
    pub fn new(catalog: Catalog, mix: &WriteMix, store: Store, share: Share) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            planner: Mutex::new(Planner::new(&catalog, mix)?),
            catalog,
            store,
            share,
            records: Mutex::default(),
            schedule: Mutex::default(),
            in_flight: TaskTracker::new(),
            serial: AtomicU64::new(share.position.into()),
            acknowledged: AtomicI64::new(0),
        }))
    }

    /// The newest revision that this writer has been told of.
    pub fn acknowledged(&self) -> Revision {
        self.acknowledged.load(Ordering::SeqCst)
    }

    pub fn take_records(&self) -> Records {
        std::mem::take(&mut self.records.lock())
    }

    /// Does the work that leads to a stage.
    pub async fn reach(self: &Arc<Self>, stage: Stage) -> Result<()> {
        match stage {
            Stage::Connected => {}
            Stage::Loaded => {
                self.load().await?;
                self.start();
            }
            Stage::Finished => {
                self.stop();
                self.in_flight.wait().await;
            }
            Stage::Audited => self.audit().await?,
        }
        Ok(())
    }

    /// Starts the open-loop schedule, on a thread because the runtime's timer ticks only each
    /// millisecond. It offers nothing until a phase sets a rate.
    fn start(self: &Arc<Self>) {
        let (writer, runtime, running) = (
            self.clone(),
            tokio::runtime::Handle::current(),
            self.in_flight.token(),
        );
        std::thread::spawn(move || {
            let _context = (runtime.enter(), running);
            let mut random = SmallRng::seed_from_u64(!writer.catalog.seed);
            let mut due = clock::seconds(clock::local());
            let mut turn = 0;
            while !writer.in_flight.is_closed() {
                let per_second = writer.schedule.lock().per_second;
                let early = due - clock::seconds(clock::local());
                if per_second <= 0.0 {
                    std::thread::sleep(PACER_NAP);
                    due = clock::seconds(clock::local());
                } else if early > 0.0 {
                    std::thread::sleep(PACER_NAP.min(Duration::from_secs_f64(early)));
                } else {
                    if turn == writer.share.position {
                        writer
                            .in_flight
                            .spawn(writer.clone().offer(clock::micros(due)));
                    }
                    turn = (turn + 1) % writer.share.of;
                    let gap: f64 = Exp1.sample(&mut random);
                    due += gap / per_second;
                }
            }
        });
    }

    pub fn set_pace(self: &Arc<Self>, pace: Pace) {
        let rate = |collection: &Collection| match &pace {
            Pace::Open(_, bursts) if let Some(burst) = bursts.get(&collection.name) => {
                burst * collection.writes_per_second
            }
            _ => collection.writes_per_second,
        };
        let rates: Vec<_> = self.catalog.collections.iter().map(rate).collect();
        self.planner.lock().set_rates(&rates);
        let usual: f64 = rates.iter().sum();
        let (per_second, closed_loop) = match pace {
            Pace::Open(factor, _) => (usual * factor, 0),
            Pace::Closed(writers) => (0.0, if usual > 0.0 { writers } else { 0 }),
        };
        let over = CancellationToken::new();
        let schedule = Schedule {
            per_second,
            over: over.clone(),
        };
        std::mem::replace(&mut *self.schedule.lock(), schedule)
            .over
            .cancel();
        for _ in (self.share.position..closed_loop).step_by(self.share.of as usize) {
            let (writer, over) = (self.clone(), over.clone());
            self.in_flight.spawn(async move {
                while !over.is_cancelled() {
                    writer.clone().offer(clock::local()).await;
                }
            });
        }
    }

    /// Offers no more writes. Those in flight go on.
    pub fn stop(&self) {
        std::mem::take(&mut *self.schedule.lock()).over.cancel();
        self.in_flight.close();
    }

    /// `due` is on this process's own clock.
    async fn offer(self: Arc<Self>, due: Micros) {
        let lateness = clock::local() - due;
        let mut sample = Sample {
            due: clock::now() - lateness,
            lateness,
            latency: None,
        };
        if self.in_flight.len() < MAX_IN_FLIGHT {
            let operations = self.planner.lock().next_of(self.share);
            if self
                .commit(self.prepare(&operations), OFFERED)
                .await
                .is_ok()
            {
                sample.latency = Some(clock::local() - due);
            }
        }
        self.records.lock().samples.push(sample);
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
            let serial = self
                .serial
                .fetch_add(self.share.of.into(), Ordering::Relaxed);
            let encode = collection.draw(self.catalog.seed, id, placement, serial);
            let value = Bytes::from(encode(collection.stored));
            let digest = |value: &[u8]| fingerprint(value).expect("objects have names").digest;
            let digests = Encoding::ALL.map(|encoding| match encoding == collection.stored {
                true => digest(&value),
                false if collection.converted => digest(&encode(encoding)),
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
                    self.acknowledged
                        .fetch_max(header.revision, Ordering::SeqCst);
                    let mut records = self.records.lock();
                    records.acknowledged.push((header.revision, write));
                    records.term = records.term.max(header.raft_term);
                    return Ok(());
                }
                Err(status) => {
                    self.records.lock().unanswered.push(write);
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
