//! The checks of rights refuse no call that is allowed, and make none costly.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::future::join_all;
use tidemark_net::Role;
use tidemark_proto::etcdserverpb::compare::TargetUnion;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    Compare, LeaseKeepAliveRequest, LeaseTimeToLiveResponse, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tidemark_proto::v3lockpb::{LockRequest, UnlockRequest};
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::judged_writes::{
    MAP, WITH_SECRETS, assert_denied, client, cluster, file_naming, name_writer, put, revoke,
};
use crate::harness::*;

/// Its last cache follows one that stands in front of etcd.
async fn chain() -> Cluster {
    let mut cluster = cluster().await;
    let first = cluster.caches[1].etcd_url.clone();
    cluster.add_cache(&first, &[]).start();
    cluster.ready().await;
    cluster
}

/// A writer who is not the config maps' revokes a lease at `node`, unless that holds one.
async fn assert_revocations_go_by_keys(cluster: &Cluster, node: &Node) {
    let other = client(cluster, node, "other", &[Role::Writer]);
    let administrator = node.patient_etcd();
    let (own, guarded) = (
        administrator.grant(600).await,
        administrator.grant(600).await,
    );
    other.kv().put(put("/locks/mine", own)).await.unwrap();
    administrator.kv().put(put(MAP, guarded)).await.unwrap();
    revoke(&other, own).await.unwrap();
    assert_denied(revoke(&other, guarded).await);
}

#[tokio::test]
async fn a_burst_of_renewals_has_etcd_list_the_leases_keys_at_most_once() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let (lists, all_sent) = (Arc::new(AtomicUsize::new(0)), CancellationToken::new());
    let (answered, gate) = (lists.clone(), all_sent.clone());
    start_cache_behind(&mut cluster, &[], move |request| {
        let (answered, gate) = (answered.clone(), gate.clone());
        match request.uri().path() {
            path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            path if path.ends_with("/LeaseTimeToLive") => Break(Box::pin(async move {
                answered.fetch_add(1, SeqCst);
                gate.cancelled().await;
                answer_with(LeaseTimeToLiveResponse::default())
            })),
            _ => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (cache, id) = (
        &cluster.caches[0],
        cluster.stores[0].etcd().grant(600).await,
    );
    let writer = client(&cluster, cache, "writer", &[Role::Writer]);
    let opening = async {
        let renewals = "tidemark_etcd_requests_total{method=\"LeaseKeepAlive\"}";
        until("the whole burst", async || {
            cache.metric(renewals).await == 100.0
        })
        .await;
        all_sent.cancel();
    };
    let (ttls, ()) = tokio::join!(join_all((0..100).map(|_| writer.renew(id))), opening);
    assert_eq!(ttls, [Some(600); 100]);
    // The one list is asked for again twice a second while it is held back, for up to 10 s.
    let listed = lists.load(SeqCst);
    assert!(listed <= 25, "{listed} lists");

    let vault = client(&cluster, cache, "vault", WITH_SECRETS);
    for _ in 0..30 {
        assert_eq!(vault.renew(id).await, Some(600));
    }
    assert!(
        lists.load(SeqCst) <= 25,
        "one who may write every object needs no list"
    );
}

#[tokio::test]
async fn a_writer_takes_its_turn_at_a_lock_behind_two_caches_in_front_of_etcd() {
    let cluster = chain().await;
    let writer = client(&cluster, &cluster.caches[2], "writer", &[Role::Writer]);
    let locks = || LockClient::new(writer.channel.clone());
    let lock = async |lease| {
        let name = "/locks/a".into();
        locks()
            .lock(LockRequest { name, lease })
            .await
            .unwrap()
            .into_inner()
            .key
    };
    let (key, second) = (lock(writer.grant(600).await).await, writer.grant(600).await);
    let unlocking = async {
        let waiter = format!("/locks/a/{second:x}");
        until("the second call waits", async || {
            writer.get(&waiter).await.is_some()
        })
        .await;
        locks().unlock(UnlockRequest { key }).await.unwrap();
    };
    tokio::join!(lock(second), unlocking);
    for node in cluster.nodes() {
        let writer = client(&cluster, node, "writer", WITH_SECRETS);
        assert_denied(writer.try_put("tidemark_waiting_0", "").await);
    }
}

#[tokio::test]
async fn a_foreign_secret_ends_no_lease_behind_two_caches_in_front_of_etcd() {
    let cluster = chain().await;
    let writer = client(&cluster, &cluster.caches[2], "writer", &[Role::Writer]);
    let id = writer.grant(600).await;
    for key in ["/own", "/registry/secrets/default/a"] {
        cluster.stores[0]
            .etcd()
            .kv()
            .put(put(key, id))
            .await
            .unwrap();
    }
    assert_eq!(writer.renew(id).await, Some(600));
}

#[tokio::test]
async fn a_file_that_lacks_a_recorded_kind_holds_no_revocation_up() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let (file, longer) = (
        file_naming(&cluster, "scheduler"),
        cluster.path().join("longer.toml"),
    );
    let text = std::fs::read_to_string(&file).unwrap() + "\n[[collection]]\nplural = 'pods'";
    std::fs::write(&longer, text).unwrap();
    cluster
        .cli(&["collections", "apply", longer.to_str().unwrap()])
        .await
        .success();
    let url = cluster.stores[0].url.clone();
    cluster.add_cache(&url, &["--collections", &file]).start();
    cluster.ready().await;
    assert_revocations_go_by_keys(&cluster, &cluster.caches[0]).await;
}

#[tokio::test]
async fn a_cache_with_kubeadms_certificate_keeps_its_own_keys_and_speaks_for_nobody() {
    let cluster = Cluster::builder().tls().caches(0).start().await;
    name_writer(&cluster, "/registry/", "scheduler").await;
    let cache = client(
        &cluster,
        &cluster.stores[0],
        "kube-apiserver-etcd-client",
        &[],
    );
    let write = async |key, claim: &str| {
        let mut request = tonic::Request::new(put(key, 0));
        (request.metadata_mut()).insert("tidemark-writer", claim.parse().unwrap());
        cache.kv().put(request).await
    };
    write("tidemark_advance_key", "exempt").await.unwrap();
    write("/registry/tidemark%defaults", "exempt")
        .await
        .unwrap();
    assert_denied(write("/registry/tidemark%collections", "exempt").await);
    assert_denied(write(MAP, "exempt").await);
    assert_denied(write("/own", "7").await);
}

#[tokio::test]
async fn a_ready_cache_serves_its_first_reader_without_the_store() {
    let cluster = Cluster::builder().tls().start().await;
    cluster.stores[0].kill();
    let reader = client(&cluster, &cluster.caches[0], "reader", &[Role::Reader]);
    let request = RangeRequest {
        key: MAP.into(),
        serializable: true,
        ..Default::default()
    };
    assert_eq!(reader.kv().range(request).await.unwrap().get_ref().count, 0);
}

#[tokio::test]
async fn only_its_granter_renews_a_lease_while_etcd_lists_no_keys() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    start_cache_behind(&mut cluster, &[], |request| match request.uri().path() {
        path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
        path if path.ends_with("/LeaseTimeToLive") => Break(Box::pin(std::future::pending())),
        _ => Continue(request),
    })
    .await;
    cluster.ready().await;
    let writer = client(&cluster, &cluster.caches[0], "writer", &[Role::Writer]);
    let id = writer.grant(600).await;
    assert_eq!(writer.renew(id).await, Some(600));

    let other = client(&cluster, &cluster.caches[0], "other", &[Role::Writer]);
    assert_eq!(other.renew(id).await, None);

    // A Go client has one stream for all its leases, and gives up each one that gets no answer.
    let own = other.grant(600).await;
    let renewals = [id, own].map(|id| LeaseKeepAliveRequest { id });
    let mut leases = other.lease();
    // The last is sent only once the first has run out of time.
    let last = futures::stream::once(async move {
        tokio::time::sleep(std::time::Duration::from_secs(12)).await;
        LeaseKeepAliveRequest { id: own }
    });
    let requests = futures::StreamExt::chain(futures::stream::iter(renewals), last);
    let answers = leases.lease_keep_alive(requests);
    let mut answers = answers.await.unwrap().into_inner();
    for _ in 0..2 {
        let answer = patiently("an answer", answers.message()).await;
        assert_eq!(answer.unwrap().map(|it| (it.id, it.ttl)), Some((own, 600)));
    }
}

#[tokio::test]
async fn a_key_in_the_caches_copy_lets_its_writer_renew_while_etcd_lists_no_keys() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let store = cluster.stores[0].etcd();
    let (own, foreign) = (store.grant(600).await, store.grant(600).await);
    for (key, lease) in [(MAP, own), ("/registry/secrets/default/a", foreign)] {
        store.kv().put(put(key, lease)).await.unwrap();
    }
    start_cache_behind(&mut cluster, &[], |request| match request.uri().path() {
        path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
        path if path.ends_with("/LeaseTimeToLive") => Break(Box::pin(std::future::pending())),
        _ => Continue(request),
    })
    .await;
    cluster.ready().await;
    let writer = client(&cluster, &cluster.caches[0], "writer", &[Role::Writer]);
    assert_eq!(writer.renew(own).await, Some(600));
    assert_eq!(writer.renew(foreign).await, None);
}

#[tokio::test]
async fn a_writer_keeps_the_leases_that_it_was_allowed_while_etcd_lists_no_keys() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let (stall, is_stalled) = tokio::sync::watch::channel(false);
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.uri().path() {
            path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            path if path.ends_with("/LeaseTimeToLive") && *is_stalled.borrow() => {
                Break(Box::pin(std::future::pending()))
            }
            _ => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let store = cluster.stores[0].etcd();
    let (own, foreign) = (store.grant(600).await, store.grant(600).await);
    let secret = put("/registry/secrets/default/a", foreign);
    store.kv().put(secret).await.unwrap();

    let writer = client(&cluster, &cluster.caches[0], "writer", &[Role::Writer]);
    let (sender, requests) = futures::channel::mpsc::unbounded();
    let renew = |id| sender.unbounded_send(LeaseKeepAliveRequest { id }).unwrap();
    renew(own);
    let mut answers = writer
        .lease()
        .lease_keep_alive(requests)
        .await
        .unwrap()
        .into_inner();
    let mut next = async || {
        let answer = patiently("an answer", answers.message()).await;
        answer.unwrap().map(|it| (it.id, it.ttl))
    };
    assert_eq!(next().await, Some((own, 600)));
    renew(foreign);
    assert_eq!(next().await, Some((foreign, 0)));
    stall.send_replace(true);
    for _ in 0..2 {
        renew(foreign);
        renew(own);
        assert_eq!(next().await, Some((own, 600)));
    }
    // A cache behind this one makes a call for each renewal.
    assert_eq!(writer.renew(own).await, Some(600));
}

#[tokio::test]
async fn only_the_cache_next_to_etcd_judges_a_renewal() {
    let cluster = chain().await;
    let writer = client(&cluster, &cluster.caches[2], "writer", &[Role::Writer]);
    let id = writer.grant(600).await;
    assert_eq!(writer.renew(id).await, Some(600));
    let secret = put("/registry/secrets/default/a", id);
    cluster.stores[0].etcd().kv().put(secret).await.unwrap();
    until("a refusal", async || writer.renew(id).await == Some(0)).await;
    let lists = "tidemark_etcd_requests_total{method=\"LeaseTimeToLive\"}";
    assert_eq!(cluster.caches[1].metric(lists).await, 0.0);
}

#[tokio::test]
async fn a_writer_may_compare_put_and_otherwise_get_over_a_hundred_keys() {
    let cluster = cluster().await;
    for node in cluster.nodes() {
        let mut txn = TxnRequest::default();
        for key in (0..124).map(|nth| format!("/{}/{nth}", node.name)) {
            let put = put(&key, 0);
            txn.compare.push(Compare {
                key: put.key.clone(),
                target_union: Some(TargetUnion::Version(0)),
                ..Default::default()
            });
            let request = Some(Request::RequestRange(RangeRequest {
                key: put.key.clone(),
                ..Default::default()
            }));
            txn.failure.push(RequestOp { request });
            let request = Some(Request::RequestPut(put));
            txn.success.push(RequestOp { request });
        }
        let writer = client(&cluster, node, "writer", &[Role::Writer]);
        for is_first in [true, false] {
            let answer = writer.kv().txn(txn.clone()).await.unwrap().into_inner();
            assert_eq!((answer.succeeded, answer.responses.len()), (is_first, 124));
        }
    }
}
