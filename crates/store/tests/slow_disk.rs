//! A lone member on a simulated disk, which can be slow and can lose power.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use rand::RngExt;
use tidemark_consensus::{Config, Disk, File, MemoryDisk};
use tidemark_etcd::Error;
use tidemark_net::{Caller, Dialer, Peer, Role};
use tidemark_proto::etcdserverpb::compare::CompareResult;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::lease_client::LeaseClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    Compare, LeaseGrantRequest, LeaseKeepAliveRequest, LeaseLeasesRequest, PutRequest,
    RangeRequest, RequestOp, StatusRequest, TxnRequest,
};
use tidemark_proto::tidemark::v1::OrderRequest;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tidemark_store::{Limits, assemble};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

const LIMITS: Limits = Limits {
    history_age: Duration::from_secs(600),
    history_bytes: Some(1 << 30),
    quota_bytes: 1 << 30,
    txn: tidemark_kv::validate::TxnLimit::DEFAULT,
};

fn config(seed: u64) -> Config {
    let members = [("only".to_owned(), "http://127.0.0.1:1".to_owned())];
    Config::new("only", members.into(), seed)
}

struct Member {
    maintenance: MaintenanceClient<Router>,
    kv: KvClient<Router>,
    lease: LeaseClient<Router>,
    others_kv: KvClient<Router>,
    _running: AbortOnDropHandle<()>,
}

fn found(routes: Router) {
    let routes = routes.layer(Extension(Peer::detached(Caller::anonymous())));
    let (mut operator, order) = (OperatorClient::new(routes), Order::Found.into());
    tokio::spawn(async move { operator.give_order(OrderRequest { order }).await });
}

impl Member {
    async fn start(disk: &MemoryDisk, seed: u64) -> Self {
        Self::start_with(disk, config(seed), LIMITS).await
    }

    async fn start_with(disk: &MemoryDisk, config: Config, limits: Limits) -> Self {
        let nobody = Dialer::from_fn(|url| panic!("a lone member dialled {url}"));
        let (routes, run) = assemble(
            config,
            limits,
            Default::default(),
            Arc::new(disk.clone()),
            nobody,
            CancellationToken::new(),
        );
        let other = Extension(Peer::detached(Caller::new("other", [Role::Writer])));
        let others_kv = KvClient::new(routes.clone().layer(other));
        let routes = routes.layer(Extension(Peer::detached(Caller::anonymous())));
        if disk.list().unwrap().is_empty() {
            found(routes.clone());
        }
        let member = Self {
            maintenance: MaintenanceClient::new(routes.clone()),
            lease: LeaseClient::new(routes.clone()),
            kv: KvClient::new(routes),
            others_kv,
            _running: AbortOnDropHandle::new(tokio::spawn(async { run.await.unwrap() })),
        };
        for _ in 0..1000 {
            if member.revision(false).await.is_ok() {
                return member;
            }
            sleep(Duration::from_millis(10)).await;
        }
        panic!("the member did not start");
    }

    async fn put(&self, value: Bytes) -> Result<i64, Status> {
        let request = PutRequest {
            key: "/n".into(),
            value,
            ..Default::default()
        };
        Ok(self
            .kv
            .clone()
            .put(request)
            .await?
            .into_inner()
            .header
            .unwrap()
            .revision)
    }

    async fn grant(&self, ttl: i64) {
        let request = LeaseGrantRequest { id: 1, ttl };
        self.lease.clone().lease_grant(request).await.unwrap();
    }

    async fn has_lease(&self) -> bool {
        let listed = self.lease.clone().lease_leases(LeaseLeasesRequest {}).await;
        !listed.unwrap().get_ref().leases.is_empty()
    }

    async fn revision(&self, serializable: bool) -> Result<i64, Status> {
        let request = RangeRequest {
            key: "/n".into(),
            count_only: true,
            serializable,
            ..Default::default()
        };
        Ok(self
            .kv
            .clone()
            .range(request)
            .await?
            .into_inner()
            .header
            .unwrap()
            .revision)
    }
}

/// etcd-io/etcd#14370
#[test]
fn whatever_was_acknowledged_or_seen_survives_a_power_cut() {
    let (disk, mut promised) = (MemoryDisk::default(), 1);
    disk.set_sync_delay(Duration::from_millis(40));
    for seed in 0..100 {
        // Dropping the runtime stops every task at once, as the power would.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap();
        runtime.block_on(async {
            let member = Member::start(&disk, seed).await;
            assert!(
                member.revision(false).await.unwrap() >= promised,
                "seed {seed}"
            );
            let (mut acknowledged, mut seen) = (0, 0);
            let write = async {
                loop {
                    acknowledged = member.put("value".into()).await.unwrap();
                }
            };
            let read = async {
                for _ in 0..100 + seed {
                    sleep(Duration::from_millis(1)).await;
                    seen = member.revision(true).await.unwrap();
                }
            };
            tokio::select! { biased; () = write => {}, () = read => {} }
            assert!(acknowledged > promised, "seed {seed}");
            promised = acknowledged.max(seen);
        });
        drop(runtime);
        disk.lose_power(seed);
    }
}

#[tokio::test(start_paused = true)]
async fn writes_beyond_what_may_wait_are_refused_and_leave_no_trace() {
    let disk = MemoryDisk::default();
    let member = Member::start(&disk, 1).await;
    disk.set_sync_delay(Duration::from_millis(5));
    // Larger ones would be left unread until there is memory for them.
    let value = Bytes::from(vec![0; 60 << 10]);
    let outcomes = join_all((0..4000).map(|_| member.put(value.clone()))).await;

    let (acknowledged, refused): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(Result::is_ok);
    assert!(!acknowledged.is_empty() && !refused.is_empty());
    assert!(
        refused
            .into_iter()
            .all(|outcome| Error::TooManyRequests.is(&outcome.unwrap_err()))
    );
    assert_eq!(
        member.put(value).await.unwrap(),
        acknowledged.len() as i64 + 2
    );
}

#[tokio::test(start_paused = true)]
async fn a_standing_queue_is_kept_short_and_a_single_stall_sheds_nothing() {
    let disk = MemoryDisk::default();
    let member = Member::start(&disk, 1).await;
    let burst = async || {
        let outcomes = join_all((0..100).map(|_| member.put(vec![0; 1 << 20].into()))).await;
        let refusals = outcomes.into_iter().filter_map(Result::err);
        refusals
            .inspect(|status| assert!(Error::TooManyRequests.is(status), "{status}"))
            .count()
    };
    disk.set_sync_delay(Duration::from_millis(600));
    let (refused, ()) = tokio::join!(burst(), async {
        sleep(Duration::from_millis(100)).await;
        disk.set_sync_delay(Duration::from_millis(1));
    });
    assert_eq!(refused, 0);

    // A hundred puts a second, of which the disk takes at most forty.
    disk.set_sync_delay(Duration::from_millis(200));
    let value = Bytes::from(vec![0; 1 << 20]);
    let waits = join_all((0..1000).map(async |nth| {
        sleep(Duration::from_millis(10 * nth)).await;
        let sent = tokio::time::Instant::now();
        (member.put(value.clone()).await, sent.elapsed())
    }));
    let late = waits.await.split_off(800);
    assert!((101..190).contains(&late.iter().filter(|it| it.0.is_err()).count()));
    for (outcome, took) in late {
        match outcome {
            Ok(_) => assert!(took < Duration::from_secs(4), "{took:?}"),
            Err(status) => assert!(Error::TooManyRequests.is(&status) && took.is_zero()),
        }
    }
    disk.set_sync_delay(Duration::from_millis(1));
    assert_eq!(burst().await, 0);
}

#[tokio::test(start_paused = true)]
async fn clients_that_time_out_and_try_again_still_get_most_commits_confirmed() {
    let disk = MemoryDisk::default();
    let member = Member::start(&disk, 1).await;
    // Forty puts a second, of which Raft takes about fourteen.
    disk.set_sync_delay(Duration::from_millis(250));
    let value = Bytes::from(vec![0; 1 << 20]);
    let outcomes = join_all((0..1000).map(async |nth| {
        sleep(Duration::from_millis(25 * nth)).await;
        tokio::time::timeout(Duration::from_secs(2), member.put(value.clone())).await
    }));
    let confirmed = outcomes.await.iter().flatten().flatten().count() as i64;
    disk.set_sync_delay(Duration::from_millis(1));
    sleep(Duration::from_secs(5)).await;
    let committed = member.revision(false).await.unwrap() - 1;
    assert!(
        confirmed > 100 && confirmed > committed * 3 / 4,
        "{confirmed} of {committed}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_runaway_writer_neither_shuts_out_another_nor_keeps_it_waiting() {
    const SYNC: Duration = Duration::from_millis(100);
    let disk = MemoryDisk::default();
    let member = Member::start(&disk, 1).await;
    disk.set_sync_delay(SYNC);
    let value = Bytes::from(vec![0; 1 << 20]);
    let runaway = join_all((0..400).map(|_| member.put(value.clone())));
    let other = async {
        for _ in 0..5 {
            sleep(SYNC / 10).await;
            let put = PutRequest {
                key: "/other".into(),
                value: value.clone(),
                ..Default::default()
            };
            let outcome = tokio::time::timeout(4 * SYNC, member.others_kv.clone().put(put)).await;
            outcome.unwrap().unwrap();
        }
    };
    assert!(tokio::join!(runaway, other).0.iter().any(Result::is_err));
}

/// Every member decides the compares on the one thread that applies writes, and again at a restart.
#[tokio::test(start_paused = true)]
async fn a_write_whose_compares_would_visit_millions_of_keys_is_refused() {
    let mut member = Member::start(&MemoryDisk::default(), 1).await;
    let putting = |keys: std::ops::Range<usize>, compares| {
        let every_key_exists = Compare {
            key: vec![0].into(),
            range_end: vec![0].into(),
            result: CompareResult::Greater.into(),
            ..Default::default()
        };
        let puts = keys.map(|key| RequestOp {
            request: Some(Request::RequestPut(PutRequest {
                key: key.to_string().into(),
                ..Default::default()
            })),
        });
        TxnRequest {
            compare: vec![every_key_exists; compares],
            success: puts.collect(),
            failure: Vec::new(),
        }
    };
    for first in (0..17_000).step_by(100) {
        member.kv.txn(putting(first..first + 100, 0)).await.unwrap();
    }
    let answer = member.kv.txn(putting(0..1, 4)).await.unwrap();
    assert!(answer.get_ref().succeeded);
    let refusal = member.kv.txn(putting(0..1, 128)).await.unwrap_err();
    assert!(Error::RequestTooLarge.is(&refusal), "{refusal}");
}

/// The log takes 16 MiB with each sync and a snapshot only 2, so these writers would outrun it.
#[tokio::test(start_paused = true)]
async fn fast_overwrites_keep_history_and_log_within_their_bounds() {
    const MIB: u64 = 1 << 20;
    let disk = MemoryDisk::default();
    let config = Config {
        snapshot_log_bytes: 32 * MIB,
        ..config(1)
    };
    let limits = Limits {
        history_bytes: Some(8 << 20),
        ..LIMITS
    };
    let member = Member::start_with(&disk, config, limits).await;
    disk.set_sync_delay(Duration::from_millis(20));
    let mut noise = vec![0; MIB as usize];
    rand::rng().fill(&mut noise[..]);
    let value = Bytes::from(noise);
    let sizes = |prefix: &'static str| {
        let names = disk.list().unwrap().into_iter();
        let files = names.filter(move |name| name.starts_with(prefix));
        files
            .map(|name| disk.open(&name).unwrap().size().unwrap())
            .sum::<u64>()
    };
    for _ in 0..70 {
        for outcome in join_all((0..12).map(|_| member.put(value.clone()))).await {
            outcome.unwrap();
        }
        let status = member.maintenance.clone().status(StatusRequest {}).await;
        let memory = status.unwrap().get_ref().db_size as u64;
        // The limit, the overdraft of 192 MiB, and the writes of two ticks.
        assert!(memory < 330 * MIB, "history holds {} MiB", memory / MIB);
        // The log is due for a snapshot at the last one's size, and grows no faster than the next.
        let (log, allowed) = (
            sizes("log-"),
            sizes("snapshot-").max(32 * MIB) * 2 + sizes("tmp-snapshot-") + 64 * MIB,
        );
        assert!(log < allowed, "the log holds {} MiB", log / MIB);
    }
}

#[tokio::test(start_paused = true)]
async fn time_in_which_nothing_commits_does_not_count_against_a_lease() {
    for stall_seconds in [2, 4, 20] {
        let disk = MemoryDisk::default();
        let member = Member::start(&disk, 1).await;
        member.grant(3).await;
        sleep(Duration::from_secs(2)).await;
        let stall = Duration::from_secs(stall_seconds);
        disk.set_sync_delay(stall);
        _ = tokio::join!(member.put("".into()), async {
            sleep(stall - Duration::from_millis(1)).await;
            disk.set_sync_delay(Duration::ZERO);
            sleep(Duration::from_millis(800)).await;
            assert!(member.has_lease().await, "after {stall:?}");
        });
        sleep(Duration::from_secs(3)).await;
        assert!(!member.has_lease().await);
    }
}

#[tokio::test(start_paused = true)]
async fn leases_still_end_on_a_disk_that_is_always_slow() {
    let disk = MemoryDisk::default();
    let member = Member::start(&disk, 1).await;
    disk.set_sync_delay(Duration::from_secs(1));
    member.grant(10).await;
    sleep(Duration::from_secs(25)).await;
    assert!(!member.has_lease().await);
}

#[tokio::test(start_paused = true)]
async fn leases_do_not_end_while_slow_commits_keep_their_renewals_unread() {
    const LEASES: i64 = 20_000;
    let disk = MemoryDisk::default();
    let mut member = Member::start(&disk, 1).await;
    let grants = (1..=LEASES).map(|id| {
        let mut leases = member.lease.clone();
        async move { leases.lease_grant(LeaseGrantRequest { id, ttl: 8 }).await }
    });
    let granted = futures::stream::iter(grants).buffer_unordered(500);
    granted.map(Result::unwrap).count().await;
    disk.set_sync_delay(Duration::from_secs(1));
    let renewals = futures::stream::iter(1..=LEASES).map(|id| LeaseKeepAliveRequest { id });
    let answers = member.lease.lease_keep_alive(renewals).await.unwrap();
    let answers = answers
        .into_inner()
        .map(|it| assert_eq!(it.unwrap().ttl, 8));
    assert_eq!(answers.count().await, LEASES as usize);

    // Without the crowd, slow commits count in full again.
    sleep(Duration::from_secs(60)).await;
    assert!(!member.has_lease().await);
}

#[tokio::test(start_paused = true)]
async fn leases_that_run_out_together_end_a_few_thousand_keys_at_a_time() {
    let disk = MemoryDisk::default();
    let mut member = Member::start(&disk, 1).await;
    // The last lease is a session's.
    for (id, keys) in (1..).zip([128; 120].into_iter().chain([1])) {
        let grant = LeaseGrantRequest { id, ttl: 5 };
        member.lease.lease_grant(grant).await.unwrap();
        let puts = (0..keys).map(|nth| RequestOp {
            request: Some(Request::RequestPut(PutRequest {
                key: format!("/{id}/{nth}").into(),
                lease: id,
                ..Default::default()
            })),
        });
        let txn = TxnRequest {
            success: puts.collect(),
            ..Default::default()
        };
        member.kv.txn(txn).await.unwrap();
    }
    disk.set_sync_delay(Duration::from_millis(20));
    let count = RangeRequest {
        key: "/".into(),
        range_end: "0".into(),
        count_only: true,
        serializable: true,
        ..Default::default()
    };
    let mut left = 120 * 128 + 1;
    for _ in 0..1000 {
        sleep(Duration::from_millis(10)).await;
        let now_left = member
            .kv
            .range(count.clone())
            .await
            .unwrap()
            .get_ref()
            .count;
        assert!(left - now_left <= 4000, "from {left} to {now_left} at once");
        assert!(now_left == left || now_left % 128 == 0, "the session waits");
        left = now_left;
    }
    assert_eq!(left, 0);
}

#[tokio::test(start_paused = true)]
async fn a_large_lease_ends_although_smaller_ones_run_out_during_every_commit() {
    let disk = MemoryDisk::default();
    let mut member = Member::start(&disk, 1).await;
    let large = LeaseGrantRequest { id: 1, ttl: 5 };
    member.lease.lease_grant(large).await.unwrap();
    for part in 0..33 {
        let puts = (0..128).map(|nth| RequestOp {
            request: Some(Request::RequestPut(PutRequest {
                key: format!("/{part}/{nth}").into(),
                lease: 1,
                ..Default::default()
            })),
        });
        let txn = TxnRequest {
            success: puts.collect(),
            ..Default::default()
        };
        member.kv.txn(txn).await.unwrap();
    }
    disk.set_sync_delay(Duration::from_millis(60));
    for id in 2..1000 {
        // With one TTL they would run out in clumps, with commits in between that have none.
        let (mut lease, ttl) = (member.lease.clone(), 2 + id % 5);
        let small = LeaseGrantRequest { id, ttl };
        tokio::spawn(async move { lease.lease_grant(small).await });
        sleep(Duration::from_millis(10)).await;
    }
    let count = RangeRequest {
        key: "/".into(),
        range_end: "0".into(),
        count_only: true,
        serializable: true,
        ..Default::default()
    };
    assert_eq!(member.kv.range(count).await.unwrap().get_ref().count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_member_stops_although_its_disk_does_not_answer() {
    let disk = Arc::new(StuckDisk::default());
    let (nobody, stop) = (
        Dialer::from_fn(|_| unreachable!()),
        CancellationToken::new(),
    );
    let (routes, run) = assemble(
        config(1),
        LIMITS,
        Default::default(),
        disk,
        nobody,
        stop.clone(),
    );
    found(routes);
    let running = tokio::spawn(run);
    sleep(Duration::from_secs(5)).await;
    stop.cancel();
    let stopped = tokio::time::timeout(Duration::from_secs(5), running).await;
    stopped.unwrap().unwrap().unwrap();
}

/// The thread that writes its log never ends, as when it is blocked in the kernel.
#[derive(Default)]
struct StuckDisk(MemoryDisk);

#[async_trait::async_trait]
impl Disk for StuckDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.0.create(name)
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.0.open(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    async fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names().await
    }
    fn spawn(&self, name: &str, work: BoxFuture<'static, ()>) {
        match name {
            "log" => std::mem::forget(work),
            _ => self.0.spawn(name, work),
        }
    }
}
