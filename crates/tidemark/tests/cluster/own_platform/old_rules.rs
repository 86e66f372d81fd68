//! In front of etcd, a cache lets nobody in by rules that may be out of date.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use http_body_util::{BodyExt, Full};
use tidemark_net::Role;
use tonic::body::Body;
use tonic::{Code, Status};
use tower::ServiceExt;

use super::judged_writes::{MAP, assert_denied, client, name_writer};
use crate::harness::*;

/// A cache whose etcd refuses to read `keys`, with `code`, while the returned flag is set.
async fn cluster_that_refuses(keys: &'static str, code: Code) -> (Cluster, Arc<AtomicBool>) {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    name_writer(&cluster, "/registry/", "scheduler").await;
    let is_refusing = Arc::new(AtomicBool::new(false));
    let (flag, store) = (is_refusing.clone(), cluster.stores[0].etcd().channel);
    start_cache_behind(&mut cluster, &[], move |mut request| {
        for name in ["writer", "spares-secrets", "spares-records"] {
            request.headers_mut().remove(format!("tidemark-{name}"));
        }
        let store = store.clone();
        match request.uri().path() {
            path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            path if path.ends_with("/Range") && flag.load(SeqCst) => Break(Box::pin(async move {
                let (head, body) = request.into_parts();
                let body = body.collect().await.unwrap_or_default().to_bytes();
                if String::from_utf8_lossy(&body).contains(keys) {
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
    (cluster, is_refusing)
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
