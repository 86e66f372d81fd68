//! A member that is not serving passes writes on. They must never reach another cluster.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::map_request;
use futures::{StreamExt, TryStreamExt};
use tidemark_consensus::{Config, Disk, MemoryDisk};
use tidemark_mvcc::Machine;
use tidemark_net::{Listener, Security, SecurityArgs};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::lease_client::LeaseClient;
use tidemark_proto::etcdserverpb::request_op::Request::RequestRange;
use tidemark_proto::etcdserverpb::{
    LeaseGrantRequest, LeaseKeepAliveRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_proto::tidemark::v1::OrderRequest;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tidemark_proto::v3lockpb::LockRequest;
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tidemark_store::{Limits, assemble};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Channel;
use tonic::{Code, Status};

const LIMITS: Limits = Limits {
    history_age: Duration::from_secs(600),
    history_bytes: Some(1 << 30),
    quota_bytes: 1 << 30,
    txn: tidemark_kv::validate::TxnLimit::DEFAULT,
};

fn plain_text() -> Security {
    SecurityArgs::default().load().unwrap()
}

fn listen() -> (Listener, String) {
    let listener = plain_text().bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr());
    (listener, url)
}

/// The settings of the first of `members`.
fn config(members: &[(&str, &str)], seed: u64) -> Config {
    let listed = members.iter().map(|&(name, url)| (name.into(), url.into()));
    Config::new(members[0].0, listed.collect(), seed)
}

struct Member {
    kv: KvClient<Channel>,
    /// How many streams of renewals it has been sent.
    renewal_calls: Arc<AtomicUsize>,
    _running: AbortOnDropHandle<()>,
}

impl Member {
    fn start(listener: Listener, config: Config, disk: MemoryDisk) -> Self {
        let (dialer, never) = (plain_text().dialer(), CancellationToken::new());
        let channel = dialer.channel(&config.members[&config.name]).unwrap();
        let kv = KvClient::new(channel.clone());
        if disk.list().unwrap().is_empty() {
            let (mut operator, order) = (OperatorClient::new(channel), Order::Found.into());
            tokio::spawn(async move { operator.give_order(OrderRequest { order }).await });
        }
        let (routes, run) = assemble(
            config,
            LIMITS,
            Default::default(),
            Arc::new(disk),
            dialer,
            never.clone(),
        );
        let renewal_calls = Arc::new(AtomicUsize::new(0));
        let counted = renewal_calls.clone();
        let routes = routes.layer(map_request(move |request: Request| {
            let is_renewal = request.uri().path().ends_with("/LeaseKeepAlive");
            counted.fetch_add(is_renewal.into(), Ordering::Relaxed);
            std::future::ready(request)
        }));
        let running = async {
            let (ran, served) = tokio::join!(run, tidemark_net::serve(listener, routes, never));
            ran.unwrap();
            served.unwrap();
        };
        let _running = AbortOnDropHandle::new(tokio::spawn(running));
        Self {
            kv,
            renewal_calls,
            _running,
        }
    }

    async fn put(&self) -> Result<(), Status> {
        let request = PutRequest {
            key: "/written".into(),
            ..Default::default()
        };
        self.kv.clone().put(request).await.map(drop)
    }

    /// Waits until the member serves.
    async fn holds_the_write(&self) -> bool {
        let request = RangeRequest {
            key: "/written".into(),
            ..Default::default()
        };
        for _ in 0..3000 {
            if let Ok(answer) = self.kv.clone().range(request.clone()).await {
                return answer.get_ref().count == 1;
            }
            sleep(Duration::from_millis(10)).await;
        }
        panic!("the member did not start");
    }
}

#[tokio::test]
async fn a_member_that_has_moved_passes_no_write_to_its_old_address() {
    let ((old_port, old_url), (new_port, new_url)) = (listen(), listen());
    let disk = MemoryDisk::default();
    let original = Member::start(old_port, config(&[("a", &old_url)], 1), disk.clone());
    assert!(!original.holds_the_write().await);

    let copy = Member::start(new_port, config(&[("a", &new_url)], 2), disk.copy());
    // By now it has read its disk, and as the only voter it waits a moment before it serves.
    sleep(Duration::from_millis(100)).await;
    copy.put().await.unwrap();
    assert!(!original.holds_the_write().await);
    assert!(copy.holds_the_write().await);
}

#[tokio::test]
async fn a_member_that_keeps_another_history_takes_no_write_that_is_passed_on() {
    let ((port_a, url_a), (port_b, url_b)) = (listen(), listen());
    let stranger = Member::start(port_b, config(&[("b", &url_b)], 1), MemoryDisk::default());
    assert!(!stranger.holds_the_write().await);

    let config = config(&[("a", &url_a), ("b", &url_b)], 2);
    let (disk, backup) = (MemoryDisk::default(), Machine::default().state().chunks());
    tidemark_consensus::found(&config, &disk, backup)
        .await
        .unwrap();
    let restored = Member::start(port_a, config, disk);
    let outcome = timeout(Duration::from_secs(1), restored.put()).await;
    assert!(!matches!(outcome, Ok(Ok(()))), "it was acknowledged");
    assert!(!stranger.holds_the_write().await);
}

#[tokio::test]
async fn a_write_waits_while_a_lone_store_skips_ahead() {
    let (disk, (port, url)) = (MemoryDisk::default(), listen());
    let first = Member::start(port, config(&[("a", &url)], 1), disk.clone());
    assert!(!first.holds_the_write().await);

    let (disk, (port, url)) = (disk.copy(), listen());
    disk.set_sync_delay(Duration::from_millis(200));
    let restarted = Member::start(port, config(&[("a", &url)], 2), disk.clone());
    let read = RangeRequest {
        key: "/written".into(),
        ..Default::default()
    };
    // The skip is one sync long, so a starved machine may miss it. Then the write is merely late.
    while (restarted.kv.clone().range(read.clone()).await)
        .is_err_and(|it| !it.message().contains("skipping ahead"))
    {
        sleep(Duration::from_millis(1)).await;
    }
    disk.set_sync_delay(Duration::ZERO);
    restarted.put().await.unwrap();
}

#[tokio::test]
async fn a_member_without_a_leader_keeps_only_the_txns_that_need_one_waiting() {
    let [(a, url_a), (b, url_b)] = [(); 2].map(|()| listen());
    let mut listed = [("a", &*url_a), ("b", &url_b)];
    let [mut alone, other] = [(1, a), (2, b)].map(|(seed, port)| {
        let member = Member::start(port, config(&listed, seed), MemoryDisk::default());
        listed.rotate_left(1);
        member
    });
    assert!(!alone.holds_the_write().await && !other.holds_the_write().await);
    drop(other);
    let reading = |serializable| TxnRequest {
        success: vec![RequestOp {
            request: Some(RequestRange(RangeRequest {
                key: "/written".into(),
                serializable,
                ..Default::default()
            })),
        }],
        ..Default::default()
    };
    // Only a member that knows no leader refers etcd's Go client to another.
    loop {
        let mut request = tonic::Request::new(reading(false));
        (request.metadata_mut()).insert("client-api-version", "3.6".parse().unwrap());
        if (alone.kv.txn(request).await).is_err_and(|it| tidemark_net::is_referral(&it)) {
            break;
        }
    }
    let mut kv = alone.kv.clone();
    let two_reads = async {
        for _ in 0..2 {
            alone.kv.txn(reading(true)).await.unwrap();
        }
    };
    tokio::select! {
        outcome = kv.txn(reading(false)) => panic!("it waited no longer than they did: {outcome:?}"),
        () = two_reads => {}
    }
}

fn needing_leader<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request
        .metadata_mut()
        .insert("hasleader", "true".parse().unwrap());
    request
}

/// Three members, a connection to one whose disk has long been stalled, and a lease.
async fn with_stalled_member() -> ([Member; 3], Channel, i64) {
    let [(a, url_a), (b, url_b), (c, url_c)] = [(); 3].map(|()| listen());
    let mut listed = [("a", &*url_a), ("b", &url_b), ("c", &url_c)];
    let disks = [(); 3].map(|()| MemoryDisk::default());
    let members = [(0, a), (1, b), (2, c)].map(|(nth, port)| {
        let member = Member::start(port, config(&listed, nth as u64), disks[nth].clone());
        listed.rotate_left(1);
        member
    });
    for member in &members {
        member.holds_the_write().await;
    }
    let stalled = plain_text().dialer().channel(&url_a).unwrap();
    let lease = 7;
    let is_leaderless = async {
        let mut leases = LeaseClient::new(stalled.clone());
        let grant = LeaseGrantRequest {
            ttl: 600,
            id: lease,
        };
        while (leases.lease_grant(grant).await).is_err_and(|it| it.code() == Code::Unavailable) {
            sleep(Duration::from_millis(100)).await;
        }
        disks[0].set_sync_delay(Duration::from_secs(600));
        loop {
            _ = members[1].put().await;
            let mut kv = members[0].kv.clone();
            // It has no key, so only `hasleader` makes the member mention its disk.
            match kv.range(needing_leader(RangeRequest::default())).await {
                Err(why) if why.message().contains("its disk has stalled") => break,
                _ => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    timeout(Duration::from_secs(60), is_leaderless)
        .await
        .unwrap();
    (members, stalled, lease)
}

#[tokio::test]
async fn a_stalled_member_takes_a_new_stream_of_renewals_that_needs_a_leader() {
    let (_members, stalled, id) = with_stalled_member().await;
    let mut leases = LeaseClient::new(stalled);
    // The others may be between two leaders.
    for _ in 0..100 {
        let renewals = needing_leader(futures::stream::iter([LeaseKeepAliveRequest { id }]));
        if let Ok(answers) = leases.lease_keep_alive(renewals).await
            && let Ok(Some(answer)) = answers.into_inner().message().await
        {
            return assert_eq!(answer.ttl, 600);
        }
        sleep(Duration::from_millis(100)).await;
    }
    panic!("every stream was refused");
}

#[tokio::test]
async fn a_member_passes_many_renewals_on_in_few_calls_and_answers_each() {
    const RENEWALS: usize = 3000;
    let (members, stalled, lease) = with_stalled_member().await;
    // No lease has the id 0.
    let ids = Vec::from_iter((0..RENEWALS).map(|nth| if nth == 100 { 0 } else { lease }));
    let renewals = futures::stream::iter(ids.clone()).map(|id| LeaseKeepAliveRequest { id });
    let answers = LeaseClient::new(stalled).lease_keep_alive(renewals).await;
    let answers = answers.unwrap().into_inner().map_ok(|it| (it.id, it.ttl));
    let expected = ids
        .iter()
        .map(|&id| (id, if id == lease { 600 } else { 0 }));
    assert_eq!(
        answers.try_collect::<Vec<_>>().await.unwrap(),
        Vec::from_iter(expected)
    );
    let calls = members.map(|it| it.renewal_calls.load(Ordering::Relaxed));
    assert!(calls[1] + calls[2] < RENEWALS / 2, "{calls:?}");
}

#[tokio::test]
async fn a_stalled_member_refers_a_new_lock_call_to_the_others() {
    let (_members, stalled, lease) = with_stalled_member().await;
    let request = LockRequest {
        name: "free".into(),
        lease,
    };
    let refusal = LockClient::new(stalled).lock(request).await.unwrap_err();
    assert!(tidemark_net::is_referral(&refusal), "{refusal}");
}
