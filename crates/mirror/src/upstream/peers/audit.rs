//! Checks a copy that has come from other caches against etcd.
//!
//! A restart cures a cache whose copy has gone wrong. It would not, if the cache took the same fault
//! back from another. So all that another cache has held is compared, values too. Of a page that one has
//! only just read from etcd and passed on, the keys and revisions are, which costs etcd a hundredth as much.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use tidemark_history::{KeyRange, Revision};
use tidemark_kv::block::Entry;
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tokio::time::{Instant, sleep};

use crate::barrier::Probed;
use crate::index::View;
use crate::upstream::Upstream;
use crate::upstream::members::{Digest, pages_of};
use crate::upstream::source::Source;

/// The fleet comes back first. That takes about as long again as the copy did, but is not waited for longer.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// After each page, etcd is left alone for this many times as long as the page took.
const REST_FACTOR: u32 = 4;
const MAX_REST: Duration = Duration::from_millis(200);

/// What has to be compared of a copy, beside all keys and their revisions.
#[derive(Default)]
pub struct Unchecked {
    pub with_values: Vec<KeyRange>,
}

/// Whether the mirror's state agrees with etcd's. It waits for the copy to be
/// published. Drop it if the mirror starts over.
pub async fn audit_copy(
    upstream: Arc<Upstream>,
    start: Probed,
    unchecked: Unchecked,
    copied_at: Revision,
    copy_took: Duration,
) -> bool {
    let is_published = |view: &View| {
        view.has_state && view.indexes.era == start.era && view.revision() >= copied_at
    };
    upstream.history.wait_until(is_published).await;
    sleep(MAX_DELAY.min(2 * copy_took)).await;
    let mut source = Source::new(&upstream, start, upstream.members.preferred());
    let (state, keys) = (
        upstream.history.view().head.clone(),
        upstream.keys().clone(),
    );
    for keys in threads::run_pooled(async move { pages_of(&state, keys) }).await {
        let with_values = unchecked.with_values.iter().any(|it| it.overlaps(&keys));
        let began = Instant::now();
        loop {
            match compare(&mut source, &keys, with_values).await {
                Ok(None) => break,
                Ok(Some(key)) => {
                    tracing::error!(
                        key = %key.escape_ascii(),
                        "this cache's copy differs from etcd; all caches now copy etcd, and their watchers must list again"
                    );
                    return false;
                }
                Err(failure) => source.move_on("check the copy", &failure).await,
            }
        }
        sleep(MAX_REST.min(began.elapsed() * REST_FACTOR)).await;
    }
    tracing::info!("this cache's copy agrees with etcd");
    true
}

/// The first of `keys` that differs. Each page is compared at the newest revision, so that neither a compaction nor memory holds it up.
async fn compare(
    source: &mut Source,
    keys: &KeyRange,
    with_values: bool,
) -> anyhow::Result<Option<Bytes>> {
    let mut client = KvClient::new(source.channel().await?).max_decoding_message_size(usize::MAX);
    let state = source.upstream.history.view().head.clone();
    let (key, range_end) = keys.to_etcd();
    let request = RangeRequest {
        key,
        range_end,
        revision: state.revision.0,
        limit: state.positions(keys).len() as i64 + 1,
        keys_only: !with_values,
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
    let keys = keys.clone();
    let comparing = async move {
        let short =
            |entry: Entry<'_>| (entry.mod_revision, with_values.then(|| Digest::from(entry)));
        let mut own = (state.range(&keys)).map(|it| (&it.key[..], short(Entry::from(&**it))));
        let mut stored = page.kvs.iter().map(|it| (&it.key[..], short(it.into())));
        loop {
            match (own.next(), stored.next()) {
                (None, None) => return None,
                (own, stored) if own == stored => {}
                (own, stored) => {
                    let keys = own.into_iter().chain(stored).map(|(key, _)| key);
                    return keys.min().map(Bytes::copy_from_slice);
                }
            }
        }
    };
    Ok(threads::run_pooled(comparing).await)
}
