//! An import or an export fails if its source is written while it compares.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::FutureExt;
use futures::future::BoxFuture;
use tower::ServiceExt;

use super::*;

type Write = fn(Etcd, i64) -> BoxFuture<'static, ()>;

const PUT: Write = |etcd, _| async move { _ = etcd.put("/late", "new").await }.boxed();
const DELETE: Write = |etcd, _| async move { _ = etcd.delete("/late").await }.boxed();
const REVOKE: Write = |etcd, id| {
    let request = pb::LeaseRevokeRequest { id };
    async move { _ = etcd.lease().lease_revoke(request).await.unwrap() }.boxed()
};

/// A way to `source` on which `write` happens just before the comparison's page is read. That is
/// the last of the five Ranges that a probe, a copy and a comparison of a small store make.
async fn written_during_comparison(source: &Cluster, write: Write) -> String {
    let etcd = source.stores[0].etcd();
    let lease = etcd.grant(1000).await;
    put_on_lease(&etcd, "/late", lease).await;
    let ranges = Arc::new(AtomicUsize::new(0));
    go_between(source, move |request| {
        if !request.uri().path().ends_with("/Range") || ranges.fetch_add(1, SeqCst) != 4 {
            return Continue(request);
        }
        let etcd = etcd.clone();
        let answer = async move {
            write(etcd.clone(), lease).await;
            etcd.channel.oneshot(request).await.unwrap()
        };
        Break(answer.boxed())
    })
    .await
}

#[tokio::test]
async fn an_import_fails_unless_it_was_only_the_end_of_a_lease() {
    for (write, is_harmless) in [(PUT, false), (DELETE, false), (REVOKE, true)] {
        let source = stores(1, &[]).await;
        let directory = source.path().join("imported");
        let url = written_during_comparison(&source, write).await;
        let output = tidemark([
            "import".into(),
            format!("--etcd-servers={url}"),
            format!("--data-dir={}", directory.display()),
            "--members=store-1=http://127.0.0.1:1".into(),
        ])
        .await;
        assert_eq!(output.succeeded, is_harmless, "{output:?}");
        assert_eq!(output.stderr.contains("/late changed"), !is_harmless);
        assert_eq!(directory.join("member").exists(), is_harmless);
    }
}

#[tokio::test]
async fn an_export_fails() {
    let source = stores(1, &["--first-revision=1"]).await;
    let target = stores(1, &[]).await;
    let url = written_during_comparison(&source, PUT).await;
    let etcd = &target.stores[0].url;
    let output = tidemark(["export", "--endpoints", &url, "--etcd-servers", etcd]).await;
    assert!(output.failure().contains("/late changed"));
}
