//! In front of etcd, a cache lets nobody in by rules that may be out of date.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use http_body_util::{BodyExt, Full};
use tidemark_kube::own_keys::listing_key;
use tidemark_net::Role;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{LeaseKeepAliveRequest, RangeRequest, RequestOp, TxnRequest};
use tonic::body::Body;
use tonic::{Code, Status};
use tower::ServiceExt;

use super::judged_writes::{MAP, WITH_SECRETS, assert_denied, client, name_writer, put, revoke};
use crate::harness::*;

/// A cache whose etcd refuses to read `keys`, with `code`, while the returned flag is set.
async fn cluster_that_refuses(keys: &'static str, code: Code) -> (Cluster, Arc<AtomicBool>) {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    name_writer(&cluster, "/registry/", "scheduler").await;
    let is_refusing = Arc::new(AtomicBool::new(false));
    let flag = is_refusing.clone();
    let refusal = move || std::future::ready(flag.load(SeqCst).then_some(code));
    start_cache_at_etcd(&mut cluster, keys, refusal).await;
    (cluster, is_refusing)
}

/// Its etcd awaits `refusal` at each read of `keys`, and answers if there is none.
async fn start_cache_at_etcd<F: Future<Output = Option<Code>> + Send + 'static>(
    cluster: &mut Cluster,
    keys: &'static str,
    refusal: impl Fn() -> F + Clone + Send + Sync + 'static,
) {
    let store = cluster.stores[0].etcd().channel;
    start_cache_behind(cluster, &[], move |mut request| {
        for name in ["writer", "spares-secrets", "spares-records"] {
            request.headers_mut().remove(format!("tidemark-{name}"));
        }
        let (store, refusal) = (store.clone(), refusal.clone());
        match request.uri().path() {
            path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            path if path.ends_with("/Range") => Break(Box::pin(async move {
                let (head, body) = request.into_parts();
                let body = body.collect().await.unwrap_or_default().to_bytes();
                if String::from_utf8_lossy(&body).contains(keys)
                    && let Some(code) = refusal().await
                {
                    return Status::new(code, "").into_http();
                }
                let request = http::Request::from_parts(head, Body::new(Full::new(body)));
                store.oneshot(request).await.unwrap()
            })),
            _ => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
}

#[tokio::test]
async fn a_record_that_etcd_had_hidden_counts_again_at_once() {
    let (cluster, is_hidden) = cluster_that_refuses("%collections", Code::PermissionDenied).await;
    let other = client(&cluster, &cluster.caches[0], "other", &[Role::Writer]);
    is_hidden.store(true, SeqCst);
    // This makes the cache read the rules. A real etcd would refuse the put too.
    _ = other.try_put(MAP, "{}").await;
    is_hidden.store(false, SeqCst);
    assert_denied(other.try_put(MAP, "{}").await);
}

#[tokio::test]
async fn a_cache_that_cannot_look_for_new_prefixes_shows_none_of_their_secrets() {
    let (cluster, is_blind) = cluster_that_refuses("tidemark_prefix:", Code::Aborted).await;
    let reader = client(&cluster, &cluster.caches[0], "reader", &[Role::Reader]);
    let mut watch = reader.watch("/blue/secrets/", 0).await;
    is_blind.store(true, SeqCst);
    name_writer(&cluster, "/blue/", "scheduler").await;
    // The manual allows a cache this long.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let secret = "/blue/secrets/a/b";
    cluster.stores[0].etcd().put(secret, "hunter2").await;
    let (got, watched) = tokio::join!(reader.try_get(secret), watch.try_next());
    assert!(got.is_err() && watched.is_err(), "{got:?} {watched:?}");
}

#[tokio::test]
async fn a_transaction_that_also_writes_shows_no_secret_of_a_new_prefix() {
    let (cluster, is_blind) = cluster_that_refuses("tidemark_prefix:", Code::Aborted).await;
    let writer = client(&cluster, &cluster.caches[0], "writer", &[Role::Writer]);
    is_blind.store(true, SeqCst);
    name_writer(&cluster, "/blue/", "scheduler").await;
    let get = RangeRequest {
        key: "/blue/secrets/a/b".into(),
        ..Default::default()
    };
    let steps = [
        Request::RequestPut(put("/own", 0)),
        Request::RequestRange(get),
    ];
    let success = steps.map(|it| RequestOp { request: Some(it) }).to_vec();
    is_blind.store(false, SeqCst);
    let answer = writer
        .kv()
        .txn(TxnRequest {
            success,
            ..Default::default()
        })
        .await;
    assert_eq!(answer.unwrap_err().code(), Code::PermissionDenied);
}

#[tokio::test]
async fn a_cache_without_tls_follows_the_rules_for_a_writer_that_a_call_names() {
    let mut cluster = Cluster::start(1, 0).await;
    start_cache_at_etcd(&mut cluster, "", || async { None }).await;
    let store = cluster.stores[0].etcd();
    let id = store.grant(600).await;
    store.kv().put(put(MAP, id)).await.unwrap();
    let renew = async || {
        let mut request =
            tonic::Request::new(futures::stream::iter([LeaseKeepAliveRequest { id }]));
        (request.metadata_mut()).insert("tidemark-writer", "7".parse().unwrap());
        let answers = cluster.caches[0]
            .etcd()
            .lease()
            .lease_keep_alive(request)
            .await;
        answers
            .unwrap()
            .into_inner()
            .message()
            .await
            .unwrap()
            .unwrap()
            .ttl
    };
    assert_eq!(renew().await, 600);
    name_writer(&cluster, "/registry/", "scheduler").await;
    until("a refusal", async || renew().await == 0).await;
}

#[tokio::test]
async fn one_slow_reading_of_the_rules_serves_many_messages_of_a_watch() {
    assert_few_readings_of_slow_listings(None).await;
}

#[tokio::test]
async fn one_slow_refusal_of_the_listings_serves_many_messages_of_a_watch() {
    assert_few_readings_of_slow_listings(Some(Code::PermissionDenied)).await;
}

async fn assert_few_readings_of_slow_listings(refusal: Option<Code>) {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let readings = Arc::new(AtomicUsize::new(0));
    let counted = readings.clone();
    start_cache_at_etcd(&mut cluster, "tidemark_prefix:", move || {
        counted.fetch_add(1, SeqCst);
        async move {
            tokio::time::sleep(Duration::from_millis(1100)).await;
            refusal
        }
    })
    .await;
    let reader = client(&cluster, &cluster.caches[0], "reader", &[Role::Reader]);
    let (mut watch, store) = (
        reader.watch("/services/", 0).await,
        cluster.stores[0].etcd(),
    );
    for _ in 0..100 {
        store.put("/services/a", "b").await;
    }
    let mut events = 0;
    while events < 100 {
        events += watch.next().await.events.len();
    }
    assert!(readings.load(SeqCst) < 100);
}

#[tokio::test]
async fn nothing_is_written_or_revoked_under_a_record_that_etcd_hides() {
    let (cluster, is_hidden) = cluster_that_refuses("%collections", Code::PermissionDenied).await;
    let other = client(&cluster, &cluster.caches[0], "other", WITH_SECRETS);
    let store = cluster.stores[0].etcd();
    let lease = store.grant(600).await;
    store.kv().put(put(MAP, lease)).await.unwrap();
    // This etcd takes every write, as if the permission came back just in time.
    is_hidden.store(true, SeqCst);
    assert_denied(other.try_put(MAP, "{}").await);
    assert_denied(revoke(&other, lease).await);
    other.try_put("/own", "").await.unwrap();
}

const INNER_SECRET: &str = "/registry/blue/secrets/a/b";

#[tokio::test]
async fn a_cache_with_old_rules_shows_no_secret_of_a_new_prefix_inside_its_own() {
    let (cluster, is_blind) = cluster_that_refuses("tidemark_prefix:", Code::Aborted).await;
    let reader = client(&cluster, &cluster.caches[0], "reader", &[Role::Reader]);
    let mut watch = reader.watch("/registry/blue/secrets/", 0).await;
    is_blind.store(true, SeqCst);
    name_writer(&cluster, "/registry/blue/", "scheduler").await;
    // The manual allows a cache this long.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.stores[0].etcd().put(INNER_SECRET, "{}").await;
    let (got, watched) = tokio::join!(reader.try_get(INNER_SECRET), watch.try_next());
    assert!(got.is_err() && watched.is_err(), "{got:?} {watched:?}");
}

#[tokio::test]
async fn a_cache_with_old_rules_serves_its_copy_while_that_has_no_new_prefix() {
    let (cluster, is_blind) = cluster_that_refuses("tidemark_prefix:", Code::Aborted).await;
    let reader = client(&cluster, &cluster.caches[0], "reader", &[Role::Reader]);
    let mut watch = reader.watch(MAP, 0).await;
    is_blind.store(true, SeqCst);
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.stores[0].etcd().put(MAP, "{}").await;
    watch.events(1).await;
    reader.try_get(MAP).await.unwrap();
}

#[tokio::test]
async fn a_member_that_applies_a_new_prefix_and_its_secret_together_does_not_show_it() {
    let cluster = Cluster::builder().tls().caches(0).start().await;
    let reader = client(&cluster, &cluster.stores[0], "reader", &[Role::Reader]);
    let mut watch = reader.watch("/registry/blue/secrets/", 0).await;
    let writes = [&*listing_key("/registry/blue/"), INNER_SECRET].map(|key| RequestOp {
        request: Some(Request::RequestPut(put(key, 0))),
    });
    let both = TxnRequest {
        success: writes.to_vec(),
        ..Default::default()
    };
    cluster.stores[0].etcd().kv().txn(both).await.unwrap();
    watch.try_next().await.unwrap_err();
}
