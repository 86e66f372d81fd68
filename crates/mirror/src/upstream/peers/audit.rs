//! Checks a copy that has come from other caches against etcd's keys and revisions.
//!
//! A restart cures a cache whose copy has gone wrong. It would not, if the cache took the same fault
//! back from another. The check reads no values, so it costs etcd a few percent of a copy.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use tidemark_history::{KeyRange, Revision};
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tokio::time::{Instant, sleep};

use crate::barrier::Probed;
use crate::cuts;
use crate::index::View;
use crate::upstream::Upstream;
use crate::upstream::source::Source;

/// The fleet comes back first. That takes about as long again as the copy did, but is not waited for longer.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// After each page, etcd is left alone for this many times as long as the page took.
const REST_FACTOR: u32 = 4;
const MAX_REST: Duration = Duration::from_millis(200);

/// Whether the mirror's state agrees with etcd's. It waits for the copy to be
/// published. Drop it if the mirror starts over.
pub async fn audit_copy(
    upstream: Arc<Upstream>,
    start: Probed,
    copied_at: Revision,
    copy_took: Duration,
) -> bool {
    let is_published = |view: &View| {
        view.has_state && view.indexes.era == start.era && view.revision() >= copied_at
    };
    upstream.history.wait_until(is_published).await;
    sleep(MAX_DELAY.min(2 * copy_took)).await;
    let mut source = Source::new(&upstream, start, upstream.members.preferred());
    let ends = cuts::of_state(&upstream.history.view().head)
        .map(|cut| Some(Bytes::copy_from_slice(cut)))
        .collect::<Vec<_>>();
    let mut keys = upstream.keys().clone();
    for end in ends.into_iter().chain([keys.end.clone()]) {
        keys.end = end;
        let began = Instant::now();
        loop {
            match compare(&mut source, &keys).await {
                Ok(None) => break,
                Ok(Some(key)) => {
                    tracing::error!(
                        key = %key.escape_ascii(),
                        "the copy that other caches sent differs from etcd; copying etcd instead. Restart those caches, and the clients that have listed from them"
                    );
                    return false;
                }
                Err(failure) => source.move_on("check the copy", &failure).await,
            }
        }
        sleep(MAX_REST.min(began.elapsed() * REST_FACTOR)).await;
        keys.start = keys.end.clone().unwrap_or_default();
    }
    tracing::info!("the copy that other caches sent agrees with etcd's keys and revisions");
    true
}

/// The first of `keys` that differs. Each page is compared at the newest revision, so that neither a compaction nor memory holds it up.
async fn compare(source: &mut Source, keys: &KeyRange) -> anyhow::Result<Option<Bytes>> {
    let mut client = KvClient::new(source.channel().await?).max_decoding_message_size(usize::MAX);
    let state = source.upstream.history.view().head.clone();
    let (key, range_end) = keys.to_etcd();
    let request = RangeRequest {
        key,
        range_end,
        revision: state.revision.0,
        limit: state.positions(keys).len() as i64 + 1,
        keys_only: true,
        // In a storm, members often lag behind the one that the feed follows.
        serializable: false,
        ..RangeRequest::default()
    };
    let page = source
        .patience
        .wait(client.range(request))
        .await?
        .into_inner();
    let reached = source.followed.revision_in(page.header.as_ref())?;
    ensure!(
        reached >= state.revision,
        "it is still at revision {reached}"
    );
    let mut own = state.range(keys).map(|it| (&it.key[..], it.mod_revision.0));
    let mut stored = page.kvs.iter().map(|it| (&it.key[..], it.mod_revision));
    loop {
        match (own.next(), stored.next()) {
            (None, None) => return Ok(None),
            (own, stored) if own == stored => {}
            (own, stored) => {
                let first = own.into_iter().chain(stored).min();
                return Ok(first.map(|(key, _)| Bytes::copy_from_slice(key)));
            }
        }
    }
}
