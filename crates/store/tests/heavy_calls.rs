//! Calls whose work grows with the store leave the serving threads free, since Raft shares those.
//!
//! The pool for such work is one for each process, so this file holds no other test.

use std::sync::{Arc, Barrier};
use std::time::Duration;

use tidemark_consensus::{Config, MemoryDisk};
use tidemark_kv::Error;
use tidemark_net::{Security, serve, threads};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    CompactionRequest, HashKvRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_proto::tidemark::v1::OrderRequest;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tidemark_store::{Limits, assemble};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;

const KEYS: u64 = 4096;
/// After this many steps, tokio makes a task give way. Hashing takes a step for each key.
const STEPS_PER_TURN: u64 = 128;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

async fn start_member() -> Channel {
    let listener = Security::default().bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr());
    let (dialer, never) = (Security::default().dialer(), CancellationToken::new());
    let channel = dialer.channel(&url).unwrap();
    let config = Config::new("a", [("a".into(), url)].into(), 1);
    let limits = Limits {
        history_age: Duration::from_secs(3600),
        history_bytes: Some(1 << 30),
        quota_bytes: 1 << 30,
        txn: tidemark_kv::validate::TxnLimit::DEFAULT,
    };
    let disk = Arc::new(MemoryDisk::default());
    let (routes, member) = assemble(
        config,
        limits,
        Default::default(),
        disk,
        dialer,
        never.clone(),
    );
    tokio::spawn(member);
    tokio::spawn(serve(listener, routes, never));
    let (mut operator, order) = (OperatorClient::new(channel.clone()), Order::Found.into());
    operator.give_order(OrderRequest { order }).await.unwrap();
    let probe = RangeRequest {
        key: "/".into(),
        ..Default::default()
    };
    while KvClient::new(channel.clone())
        .range(probe.clone())
        .await
        .is_err()
    {
        sleep(POLL_INTERVAL).await;
    }
    channel
}

/// Keeps every thread of the pool busy until it is dropped.
struct OccupiedPool(Arc<Barrier>);

impl OccupiedPool {
    fn new() -> Self {
        let all = Arc::new(Barrier::new(threads::cores() + 1));
        for _ in 0..threads::cores() {
            let all = all.clone();
            threads::pool().spawn(async move { (all.wait(), all.wait()) });
        }
        all.wait();
        Self(all)
    }
}

impl Drop for OccupiedPool {
    fn drop(&mut self) {
        self.0.wait();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hashing_and_rewinding_for_it_leave_the_serving_threads_free() {
    let channel = start_member().await;
    let (mut kv, mut revisions) = (KvClient::new(channel.clone()), Vec::new());
    for first in (0..KEYS).step_by(64) {
        let puts = (first..first + 64).map(|key| RequestOp {
            request: Some(Request::RequestPut(PutRequest {
                key: format!("/{key}").into(),
                ..Default::default()
            })),
        });
        let txn = TxnRequest {
            success: puts.collect(),
            ..Default::default()
        };
        revisions.push(
            kv.txn(txn)
                .await
                .unwrap()
                .into_inner()
                .header
                .unwrap()
                .revision,
        );
    }
    let hash = async |revision| {
        let mut client = MaintenanceClient::new(channel.clone());
        client.hash_kv(HashKvRequest { revision }).await
    };
    let pool = threads::pool().metrics();

    // The pool is what gives way between the keys.
    let (past, turns_before) = (
        revisions[revisions.len() - 2],
        pool.budget_forced_yield_count(),
    );
    assert_eq!(hash(past).await.unwrap().get_ref().hash_revision, past);
    let turns = pool.budget_forced_yield_count() - turns_before;
    assert!(
        turns >= KEYS / STEPS_PER_TURN - 2,
        "the pool took {turns} turns"
    );

    // Only the rewinding finds that a revision is compacted, so even that answer needs the pool.
    let compaction = CompactionRequest {
        revision: past,
        physical: false,
    };
    kv.compact(compaction).await.unwrap();
    let occupied = OccupiedPool::new();
    let queued = pool.global_queue_depth();
    let mut refusal = std::pin::pin!(hash(revisions[0]));
    while pool.global_queue_depth() == queued {
        tokio::select! {
            answer = &mut refusal => panic!("it was rewound without the pool: {answer:?}"),
            () = sleep(POLL_INTERVAL) => {}
        }
    }
    drop(occupied);
    assert!(Error::Compacted.is(&refusal.await.unwrap_err()));
}
