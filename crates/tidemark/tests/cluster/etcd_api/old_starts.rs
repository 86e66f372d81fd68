//! A cache's short window ends no watch that has missed nothing.

use tidemark_proto::etcdserverpb::*;

use super::{bytes, put_of, revisions, txn_of};
use crate::harness::{Cluster, Node, until};

async fn until_the_window_starts_after(cache: &Node, revision: i64) {
    let request = RangeRequest {
        key: bytes("/registry/any"),
        revision,
        ..Default::default()
    };
    until("the window to move on", async || {
        cache.etcd().try_range(request.clone()).await.is_err()
    })
    .await;
}

/// Go's `Election.Observe` watches from the revision of its read.
#[tokio::test(flavor = "multi_thread")]
async fn the_current_revision_can_be_watched_however_old_or_large_it_is() {
    for limit in ["--window-age=1s", "--window-bytes=1KB"] {
        let cluster = Cluster::builder().cache_args(&[limit]).start().await;
        let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
        let value = "x".repeat(10_000);
        let both = txn_of(["/registry/e/a", "/registry/e/b"].map(|key| put_of(key, &value)));
        let mut head = 0;
        for _ in 0..3 {
            let written = store.kv().txn(both.clone()).await.unwrap().into_inner();
            head = written.header.unwrap().revision;
        }
        until_the_window_starts_after(cache, head - 2).await;
        let mut watch = cache.etcd().watch("/registry/e/", head).await;
        assert_eq!(revisions(&watch.events(2).await), [head; 2]);
    }
}
