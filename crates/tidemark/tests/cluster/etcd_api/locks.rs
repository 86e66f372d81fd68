//! The Lock and Election services, on a member and through caches.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::range_request::{SortOrder, SortTarget};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::{
    Compare, LeaseRevokeRequest, MemberAddRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
    cluster_client::ClusterClient,
};
use tidemark_proto::v3electionpb::election_client::ElectionClient;
use tidemark_proto::v3electionpb::{
    CampaignRequest, LeaderRequest, ProclaimRequest, ResignRequest,
};
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tidemark_proto::v3lockpb::{LockRequest, UnlockRequest};
use tokio::task::JoinHandle;
use tonic::{Code, Status};

use super::{bytes, chain};
use crate::harness::{Cluster, Etcd, Link, Node, patiently, until};

async fn lock(etcd: Etcd, name: &str, lease: i64) -> Result<Bytes, Status> {
    let request = LockRequest {
        name: bytes(name),
        lease,
    };
    let locked = patiently("a lock", LockClient::new(etcd.channel).lock(request)).await?;
    Ok(locked.into_inner().key)
}

async fn until_line_has(etcd: &Etcd, prefix: &str, length: usize) {
    until("the line to change", async || {
        etcd.list(prefix).await.0.len() == length
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_has_one_holder_whichever_server_is_asked() {
    let cluster = Cluster::start(3, 1).await;
    let is_held = AtomicBool::new(false);
    let contend = async |etcd: Etcd| {
        let lease = etcd.grant(600).await;
        for _ in 0..10 {
            let key = lock(etcd.clone(), "mutex", lease).await.unwrap();
            assert_eq!(key, format!("mutex/{lease:x}"));
            assert!(!is_held.swap(true, SeqCst));
            etcd.put("work", "").await;
            is_held.store(false, SeqCst);
            let mut client = LockClient::new(etcd.channel.clone());
            client.unlock(UnlockRequest { key }).await.unwrap();
        }
    };
    join_all(
        cluster
            .nodes()
            .flat_map(|node| [node; 2])
            .map(|node| contend(node.etcd())),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_that_leaves_or_loses_its_lease_gives_way_to_the_next() {
    let cluster = chain(Cluster::builder()).await;
    let store = cluster.stores[0].etcd();
    let revoke = async |id| {
        store
            .lease()
            .lease_revoke(LeaseRevokeRequest { id })
            .await
            .unwrap()
    };
    for node in cluster.nodes() {
        let mut line = Vec::new();
        for length in 1..=4 {
            let lease = store.grant(600).await;
            line.push((lease, tokio::spawn(lock(node.etcd(), "mutex", lease))));
            until_line_has(&store, "mutex/", length).await;
        }
        let [holder, leaver, expired, last] = line.try_into().unwrap();
        holder.1.await.unwrap().unwrap();
        leaver.1.abort();
        until_line_has(&store, "mutex/", 3).await;
        revoke(expired.0).await;
        let refusal = expired.1.await.unwrap().unwrap_err();
        assert_eq!(refusal.message(), "mutex: session is expired");
        assert!(!last.1.is_finished());
        revoke(holder.0).await;
        last.1.await.unwrap().unwrap();
        revoke(last.0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_sees_each_leader_and_each_proclamation() {
    let cluster = chain(Cluster::builder()).await;
    for node in cluster.nodes() {
        let (etcd, name) = (node.etcd(), bytes(&node.name));
        let mut client = ElectionClient::new(etcd.channel.clone());
        let who = || LeaderRequest { name: name.clone() };
        assert_eq!(
            client.leader(who()).await.unwrap_err().message(),
            "election: no leader"
        );
        let mut observer = client.observe(who()).await.unwrap().into_inner();
        let mut observed = async || {
            let leader = patiently("a leader", observer.message()).await;
            leader.unwrap().unwrap().kv.unwrap().value
        };
        let campaign = |value: &str| {
            let mut client = ElectionClient::new(etcd.channel.clone());
            let request = CampaignRequest {
                name: name.clone(),
                lease: 0,
                value: bytes(value),
            };
            tokio::spawn(async move { client.campaign(request).await.unwrap().into_inner().leader })
        };
        let leader = campaign("first").await.unwrap();
        assert_eq!(observed().await, "first");
        let second = campaign("second");
        until_line_has(&etcd, &format!("{}/", node.name), 2).await;

        let proclamation = ProclaimRequest {
            leader: leader.clone(),
            value: bytes("news"),
        };
        client.proclaim(proclamation.clone()).await.unwrap();
        assert_eq!(observed().await, "news");
        assert!(!second.is_finished());
        client.resign(ResignRequest { leader }).await.unwrap();
        assert_eq!(observed().await, "second");
        let leads = client.leader(who()).await.unwrap().into_inner().kv.unwrap();
        assert_eq!(leads.key, second.await.unwrap().unwrap().key);
        assert_eq!(
            client.proclaim(proclamation).await.unwrap_err().message(),
            "election: not leader"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_is_no_way_to_reach_a_secret() {
    let cluster = Cluster::builder().tls().start().await;
    let secret = "/registry/secrets/default/token";
    cluster.stores[0].etcd().put(secret, "hunter2").await;
    let writer = cluster.credentials(&Subject::client("writer", &[Role::Writer]));
    for node in cluster.nodes() {
        let etcd = Etcd::new(&writer, &node.etcd_url);
        let mut client = ElectionClient::new(etcd.channel.clone());
        for name in ["/registry", "/registry/secrets/default"] {
            let who = LeaderRequest { name: bytes(name) };
            for refusal in [
                lock(etcd.clone(), name, 0).await.unwrap_err(),
                client.leader(who.clone()).await.unwrap_err(),
                client.observe(who).await.unwrap_err(),
            ] {
                assert_eq!(refusal.code(), Code::PermissionDenied);
            }
        }
        let unlocked = LockClient::new(etcd.channel)
            .unlock(UnlockRequest { key: bytes(secret) })
            .await;
        assert_eq!(unlocked.unwrap_err().code(), Code::PermissionDenied);
    }
}

/// Runs `calls` while the leader can commit nothing.
async fn while_commits_wait(cluster: &Cluster, leader: &Node, calls: impl Future<Output = ()>) {
    let followers = cluster.stores_except(leader);
    followers.iter().for_each(|follower| follower.pause());
    calls.await;
    followers.iter().for_each(|follower| follower.resume());
}

/// Long enough for a call, or its cancellation, to reach the member.
async fn let_it_arrive() {
    tokio::time::sleep(Duration::from_millis(150)).await;
}

/// Returns once `member` has had the call, and has seen it end. Were the cancellation still on its way
/// when the lock is granted, the key would rightly stay.
async fn lock_and_give_up(member: &Node, lease: i64) {
    let count = async |what| super::calls_at(member, what, "Lock").await;
    let before = count("requests").await;
    let call = tokio::spawn(lock(member.etcd(), "mutex", lease));
    until("the call", async || count("requests").await > before).await;
    let_it_arrive().await;
    call.abort();
    until("its end", async || count("responses").await > before).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_gives_up_during_a_slow_write_does_not_get_the_lock() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let etcd = leader.etcd();
    let (impatient, next) = (etcd.grant(600).await, etcd.grant(600).await);
    while_commits_wait(&cluster, leader, async {
        lock_and_give_up(leader, impatient).await;
    })
    .await;
    etcd.put_eventually("settled", "").await;
    lock(etcd, "mutex", next).await.unwrap();
}

/// This happens when the write of a call that timed out is committed after that of its retry.
#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_gives_up_does_not_release_the_lock_of_another_call_on_its_lease() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let etcd = leader.etcd();
    let (first, second) = (etcd.grant(600).await, etcd.grant(600).await);
    let key = lock(etcd.clone(), "mutex", first).await.unwrap();
    let staying = tokio::spawn(lock(etcd.clone(), "mutex", second));
    until_line_has(&etcd, "mutex/", 2).await;
    let leaving = tokio::spawn(lock(etcd.clone(), "mutex", second));
    let_it_arrive().await;
    etcd.put("settled", "").await;
    while_commits_wait(&cluster, leader, async {
        let mut client = LockClient::new(etcd.channel.clone());
        tokio::spawn(async move { client.unlock(UnlockRequest { key }).await });
        let_it_arrive().await;
        leaving.abort();
        let_it_arrive().await;
    })
    .await;
    let held = staying.await.unwrap().unwrap();
    etcd.put_eventually("settled", "").await;
    let line = etcd.list("mutex/").await.0;
    assert_eq!(Vec::from_iter(line.into_iter().map(|it| it.key)), [held]);
}

/// Waits until `member` has given up on a write, and on all that it took before.
async fn until_writes_fail(member: &Node) {
    let put = PutRequest {
        key: bytes("lost"),
        ..PutRequest::default()
    };
    member.etcd().kv().put(put).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_is_committed_long_after_its_caller_left_is_undone() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let etcd = leader.etcd();
    let (locker, campaigner) = (etcd.grant(600).await, etcd.grant(600).await);
    let before = etcd.revision().await;
    while_commits_wait(&cluster, leader, async {
        let locking = tokio::spawn(lock(etcd.clone(), "line", locker));
        let mut client = ElectionClient::new(etcd.channel.clone());
        let request = CampaignRequest {
            name: bytes("line"),
            lease: campaigner,
            value: bytes("me"),
        };
        let campaigning = tokio::spawn(async move { client.campaign(request).await });
        let_it_arrive().await;
        until_writes_fail(leader).await;
        locking.abort();
        campaigning.abort();
        let_it_arrive().await;
    })
    .await;
    etcd.put_eventually("settled", "").await;
    etcd.watch("line/", before + 1).await.events(2).await;
    until_line_has(&etcd, "line/", 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_and_its_retry_that_both_give_up_leave_no_key() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let etcd = leader.etcd();
    let lease = etcd.grant(600).await;
    while_commits_wait(&cluster, leader, async {
        for _ in 0..2 {
            lock_and_give_up(leader, lease).await;
        }
    })
    .await;
    etcd.put_eventually("settled", "").await;
    until_line_has(&etcd, "mutex/", 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_the_lock_although_the_call_before_it_gives_up() {
    let cluster = Cluster::start(3, 0).await;
    let etcd = cluster.leader().await.etcd();
    let (holder, lease) = (etcd.grant(600).await, etcd.grant(600).await);
    let key = lock(etcd.clone(), "mutex", holder).await.unwrap();
    let first = tokio::spawn(lock(etcd.clone(), "mutex", lease));
    until_line_has(&etcd, "mutex/", 2).await;
    let retry = tokio::spawn(lock(etcd.clone(), "mutex", lease));
    let_it_arrive().await;
    first.abort();
    let_it_arrive().await;
    let mut client = LockClient::new(etcd.channel.clone());
    client.unlock(UnlockRequest { key }).await.unwrap();
    let held = retry.await.unwrap().unwrap();
    etcd.put("settled", "").await;
    let line = etcd.list("mutex/").await.0;
    assert_eq!(Vec::from_iter(line.into_iter().map(|it| it.key)), [held]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_loses_its_place_also_on_a_member_that_is_cut_off_or_stops() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let (etcd, member) = (leader.etcd(), cluster.stores_except(leader)[0]);
    let (holder, lease) = (etcd.grant(600).await, etcd.grant(600).await);
    lock(etcd.clone(), "mutex", holder).await.unwrap();

    let call = tokio::spawn(lock(member.etcd(), "mutex", lease));
    until_line_has(&member.etcd(), "mutex/", 2).await;
    cluster.isolate(member, Link::Cut);
    until_writes_fail(member).await;
    call.abort();
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.heal();
    until_line_has(&etcd, "mutex/", 1).await;

    member.etcd().put_eventually("settled", "").await;
    let call = tokio::spawn(lock(member.etcd(), "mutex", lease));
    until_line_has(&member.etcd(), "mutex/", 2).await;
    assert!(member.stop().await.success());
    assert_eq!(call.await.unwrap().unwrap_err().code(), Code::Unavailable);
    assert_eq!(etcd.list("mutex/").await.0.len(), 1);
}

/// The first key holds the lock. The second one's call waits at `member`, and the third one's at `etcd`.
async fn line_of_three(
    etcd: &Etcd,
    member: &Node,
) -> (Bytes, [JoinHandle<Result<Bytes, Status>>; 2]) {
    let held = lock(etcd.clone(), "mutex", etcd.grant(600).await).await;
    let second = tokio::spawn(lock(member.etcd(), "mutex", etcd.grant(600).await));
    until_line_has(&member.etcd(), "mutex/", 2).await;
    let third = tokio::spawn(lock(etcd.clone(), "mutex", etcd.grant(600).await));
    until_line_has(etcd, "mutex/", 3).await;
    (held.unwrap(), [second, third])
}

async fn unlock(etcd: &Etcd, key: Bytes) {
    let mut client = LockClient::new(etcd.channel.clone());
    client.unlock(UnlockRequest { key }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_loses_its_place_when_its_member_is_gone_for_good() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let (etcd, member) = (leader.etcd(), cluster.stores_except(leader)[0]);
    let (held, [_, third]) = line_of_three(&etcd, member).await;
    member.kill();
    unlock(&etcd, held).await;
    let key = third.await.unwrap().unwrap();
    let left = etcd.list("mutex/").await.0;
    assert_eq!(Vec::from_iter(left.into_iter().map(|it| it.key)), [key]);
    assert_eq!(etcd.list("tidemark_waiting_").await.0, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_that_was_taken_for_gone_waits_again_behind_the_new_holder() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let (etcd, member) = (leader.etcd(), cluster.stores_except(leader)[0]);
    let (held, [second, third]) = line_of_three(&etcd, member).await;
    member.pause();
    unlock(&etcd, held).await;
    let held = third.await.unwrap().unwrap();
    member.resume();
    until_line_has(&etcd, "mutex/", 2).await;
    assert!(!second.is_finished());
    unlock(&etcd, held).await;
    second.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_waited_keeps_its_lock_when_its_member_is_gone() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let (etcd, member) = (leader.etcd(), cluster.stores_except(leader)[0]);
    let (held, [second, third]) = line_of_three(&etcd, member).await;
    unlock(&etcd, held).await;
    let held = second.await.unwrap().unwrap();
    member.kill();
    // Only the mark of the third call is left, and without one no key is evicted.
    let marks = etcd.list("tidemark_waiting_").await.0;
    assert!(marks.len() == 1 && marks[0].value != held);
    unlock(&etcd, held).await;
    third.await.unwrap().unwrap();
}

/// A member ends its waiting calls in the same way when it closes a connection whose certificate has lapsed.
#[tokio::test(flavor = "multi_thread")]
async fn a_call_at_a_cache_goes_on_waiting_when_its_member_sends_it_away() {
    let cluster = Cluster::start(3, 1).await;
    let etcd = cluster.caches[0].etcd();
    let (holder, lease) = (etcd.grant(600).await, etcd.grant(600).await);
    let held = lock(etcd.clone(), "mutex", holder).await.unwrap();
    let waiting = tokio::spawn(lock(etcd.clone(), "mutex", lease));
    for member in &cluster.stores {
        until_line_has(&member.etcd(), "mutex/", 2).await;
        assert!(member.stop().await.success());
        assert!(!waiting.is_finished());
        member.restart().await;
    }
    unlock(&cluster.stores[0].etcd(), held).await;
    assert_eq!(waiting.await.unwrap().unwrap(), format!("mutex/{lease:x}"));
}

/// The transaction with which Go's election begins, if `reads` is a plain read of `key`. Its mutex adds a
/// second read to both branches.
fn create_or_read(key: &str, lease: i64, reads: Vec<RangeRequest>) -> TxnRequest {
    let operation = |request| RequestOp {
        request: Some(request),
    };
    let failure = Vec::from_iter(reads.into_iter().map(Request::RequestRange).map(operation));
    let mut success = failure.clone();
    success[0] = operation(Request::RequestPut(PutRequest {
        key: bytes(key),
        lease,
        ..PutRequest::default()
    }));
    TxnRequest {
        compare: vec![Compare {
            key: bytes(key),
            target: CompareTarget::Create.into(),
            target_union: Some(TargetUnion::CreateRevision(0)),
            ..Compare::default()
        }],
        success,
        failure,
    }
}

fn read_of(key: &str) -> RangeRequest {
    RangeRequest {
        key: bytes(key),
        ..RangeRequest::default()
    }
}

/// Sends the transaction with which Go's election begins, and returns the key's first revision.
async fn join_as_go_does(etcd: &Etcd, key: &str, lease: i64) -> i64 {
    let request = create_or_read(key, lease, vec![read_of(key)]);
    let answer = etcd.kv().txn(request).await.unwrap().into_inner();
    assert_eq!(answer.responses.len(), 1);
    match &answer.responses[0].response {
        Some(Response::ResponseRange(found)) => found.kvs[0].create_revision,
        _ => {
            assert!(answer.succeeded);
            answer.header.unwrap().revision
        }
    }
}

async fn leases_in_line(etcd: &Etcd) -> Vec<i64> {
    let mut line = etcd.list("mutex/").await.0;
    line.sort_by_key(|it| it.create_revision);
    Vec::from_iter(line.iter().map(|it| it.lease))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_go_has_taken_over_from_a_crashed_member_is_not_evicted() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let (etcd, member) = (leader.etcd(), cluster.stores_except(leader)[0]);
    let (held, _calls) = line_of_three(&etcd, member).await;
    let line = leases_in_line(&etcd).await;
    member.kill();
    let key = format!("mutex/{:x}", line[1]);
    join_as_go_does(&etcd, &key, line[1]).await;
    unlock(&etcd, held).await;
    until("the sweep", async || {
        let marks = etcd.list("tidemark_waiting_").await.0;
        marks.iter().all(|mark| mark.value != key)
    })
    .await;
    assert_eq!(leases_in_line(&etcd).await, line[1..]);
}

/// A member that stops first lets its calls give up their places.
#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_fails_leaves_a_key_that_go_relies_on() {
    for is_call_first in [true, false] {
        let cluster = Cluster::start(3, 0).await;
        let leader = cluster.leader().await;
        let (etcd, member) = (leader.etcd(), cluster.stores_except(leader)[0]);
        let (holder, lease) = (etcd.grant(600).await, etcd.grant(600).await);
        let key = format!("mutex/{lease:x}");
        lock(etcd.clone(), "mutex", holder).await.unwrap();
        if is_call_first {
            tokio::spawn(lock(member.etcd(), "mutex", lease));
            until_line_has(&etcd, "mutex/", 2).await;
            join_as_go_does(&etcd, &key, lease).await;
        } else {
            join_as_go_does(&etcd, &key, lease).await;
            lock_and_give_up(member, lease).await;
        }
        assert!(member.stop().await.success());
        assert_eq!(leases_in_line(&etcd).await, [holder, lease]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_transaction_writes_no_key_that_is_not_named_after_its_lease() {
    let cluster = Cluster::start(1, 0).await;
    let etcd = cluster.stores[0].etcd();
    let lease = etcd.grant(600).await;
    let created = join_as_go_does(&etcd, "services/a", lease).await;
    assert_eq!(join_as_go_does(&etcd, "services/a", lease).await, created);
    assert_eq!(etcd.revision().await, created);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_transaction_with_the_reads_of_go_writes_the_key_that_it_finds() {
    let cluster = Cluster::start(1, 0).await;
    let etcd = cluster.stores[0].etcd();
    let lease = etcd.grant(600).await;
    let key = format!("mutex/{lease:x}");
    let created = join_as_go_does(&etcd, &key, lease).await;
    let own = read_of(&key);
    let holder = RangeRequest {
        range_end: bytes("mutex0"),
        limit: 1,
        sort_order: SortOrder::Ascend.into(),
        sort_target: SortTarget::Create.into(),
        ..read_of("mutex/")
    };
    let unchanged = |read: &RangeRequest| RangeRequest {
        max_mod_revision: created,
        ..read.clone()
    };
    for (reads, writes) in [
        (vec![unchanged(&own)], 0),
        (vec![own.clone(), unchanged(&holder)], 0),
        (vec![own.clone(), holder.clone(), unchanged(&own)], 0),
        (vec![own.clone()], 1),
        (vec![own, holder], 1),
    ] {
        let before = etcd.revision().await;
        let request = create_or_read(&key, lease, reads.clone());
        let answer = etcd.kv().txn(request).await.unwrap().into_inner();
        let found = answer.responses.iter().map(|it| match &it.response {
            Some(Response::ResponseRange(found)) => found.kvs.len(),
            _ => 0,
        });
        assert_eq!(Vec::from_iter(found), vec![1; reads.len()], "{reads:?}");
        assert_eq!(etcd.revision().await, before + writes, "{reads:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_are_marked_for_eviction_while_a_member_is_of_unknown_release() {
    let cluster = Cluster::start(3, 0).await;
    let (member, etcd) = (&cluster.stores[0], cluster.stores[0].etcd());
    let unheard = MemberAddRequest {
        peer_ur_ls: vec![format!("http://{}:1", member.ip)],
        is_learner: true,
    };
    let mut members = ClusterClient::new(etcd.channel.clone());
    members.member_add(unheard).await.unwrap();
    let _line = line_of_three(&etcd, member).await;
    assert_ne!(etcd.list("tidemark_waiting_").await.0, []);
}
