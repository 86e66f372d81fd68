//! Checks that a bump belongs to the latest restore of etcd, and not to an earlier one.
//!
//! A bump leaves a gap just below the new log: revisions that are compacted, and that no key was written at.
//! If a backup from after that is restored with no bump, its own last writes lie there instead.

use std::ops::RangeInclusive;

use tidemark_history::KeyRange;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse};
use tokio::time::timeout;
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::reading::Reading;
use crate::timing::ETCD_PAST_SILENCE;
use crate::upstream::own_request;

pub const MIN_PAGE_KEYS: i64 = 1000;
/// etcd counts the rest of the range for each page, so pages grow with the number of keys.
const MAX_PAGES: i64 = 64;

/// Fills in what etcd shows of the [gap](Reading::gap). A caller who may not read all keys goes by `own_keys`.
pub async fn inspect_gap(
    channel: &Channel,
    own_keys: &KeyRange,
    reading: &mut Reading,
) -> tonic::Result<()> {
    reading.has_write_in_gap = match search(channel, KeyRange::default(), reading).await {
        Err(refusal) if refusal.code() == Code::PermissionDenied => {
            search(channel, own_keys.clone(), reading).await
        }
        outcome => outcome,
    }?;
    Ok(())
}

async fn search(
    channel: &Channel,
    mut keys: KeyRange,
    reading: &mut Reading,
) -> tonic::Result<bool> {
    let (gap, any_key) = (reading.gap(), KeyRange::key(&keys.to_etcd().0));
    let mut revision = oldest_readable(channel, &any_key, gap.end() - 1..=reading.revision).await?;
    reading.oldest_readable = revision;
    if revision < *gap.end() {
        return Ok(true);
    }
    // A later compaction leaves only the revisions of the keys to go by.
    let mut limit = MIN_PAGE_KEYS;
    loop {
        let Some(page) = read_keys(channel, &keys, revision, limit).await? else {
            // Compaction has moved on meanwhile. Zero is the newest revision.
            revision = 0;
            continue;
        };
        let mut writes = (page.kvs.iter()).flat_map(|it| [it.create_revision, it.mod_revision]);
        if writes.any(|it| gap.contains(&it)) {
            return Ok(true);
        }
        match page.kvs.last().filter(|_| page.more) {
            Some(last) => keys.start = KeyRange::successor(&last.key),
            None => return Ok(false),
        }
        limit = next_page_keys(limit, &page);
    }
}

/// How many keys to ask for after `page`, which had this `limit`.
pub fn next_page_keys(limit: i64, page: &RangeResponse) -> i64 {
    limit.max(page.count / MAX_PAGES)
}

/// The first of `revisions` that is not compacted, or else the last.
async fn oldest_readable(
    channel: &Channel,
    key: &KeyRange,
    revisions: RangeInclusive<i64>,
) -> tonic::Result<i64> {
    let (mut low, mut high) = revisions.into_inner();
    while low < high {
        let middle = low.midpoint(high);
        match read_keys(channel, key, middle, 1).await? {
            Some(_) => high = middle,
            None => low = middle + 1,
        }
    }
    Ok(low)
}

/// Gives nothing if `revision` is compacted.
pub async fn read_keys(
    channel: &Channel,
    keys: &KeyRange,
    revision: i64,
    limit: i64,
) -> tonic::Result<Option<RangeResponse>> {
    let (key, range_end) = keys.to_etcd();
    let request = own_request(RangeRequest {
        key,
        range_end,
        revision,
        limit,
        keys_only: true,
        ..RangeRequest::default()
    });
    let mut client = KvClient::new(channel.clone()).max_decoding_message_size(usize::MAX);
    match timeout(ETCD_PAST_SILENCE, client.range(request)).await {
        Ok(Ok(page)) => Ok(Some(page.into_inner())),
        // The read is linearizable, so the revision cannot lie in this member's future.
        Ok(Err(refusal)) if refusal.code() == Code::OutOfRange && revision > 0 => Ok(None),
        Ok(Err(failure)) => Err(failure),
        Err(_) => Err(Status::unavailable("etcd does not answer")),
    }
}
