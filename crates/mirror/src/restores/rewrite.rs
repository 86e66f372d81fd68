//! Gives every key a new revision, after a documented restore of an etcd that had reused some.
//!
//! The bump moves etcd's revision, but each key keeps its own, which a lost version of it may have had too.
//! Where the histories parted is not always known, so no key is left out.

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_history::KeyRange;
use tidemark_kube::own_keys;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{
    PutRequest, RequestOp, StatusRequest, StatusResponse, TxnRequest,
};
use tidemark_proto::mvccpb::KeyValue;
use tokio::time::timeout;
use tonic::transport::Channel;

use super::bump::{MIN_PAGE_KEYS, next_page_keys, read_keys};
use super::note::{self, is_unchanged};
use super::reading::Reading;
use crate::timing::ETCD_PAST_SILENCE;
use crate::upstream::own_request;

/// Only the operator has a larger etcd rewritten.
const MAX_UNATTENDED_BYTES: i64 = 256 << 20;
/// The same for an etcd that does not tell its quota, as before 3.6.
const MAX_UNATTENDED_BYTES_WITHOUT_QUOTA: i64 = 8 << 20;
const WRITES_AT_ONCE: usize = 32;

/// Rewrites the keys of the etcd at `channel` if its restore needs that, and returns how many there were.
pub async fn rewrite_reused_keys(channel: &Channel) -> anyhow::Result<Option<usize>> {
    let reading = timeout(ETCD_PAST_SILENCE, note::read_alone(channel)).await;
    let (reading, _) = reading.context("etcd does not answer; it is safe to run this again")??;
    if !reading.awaits_rewrite() {
        return Ok(None);
    }
    let count = async {
        check_room(channel).await?;
        rewrite(channel, &reading).await
    };
    let count = count
        .await
        .context("cannot give all keys new revisions; another run goes on with the rest")?;
    Ok(Some(count))
}

/// etcd holds both versions of each key until it compacts, and takes no writes once it is full.
async fn check_room(channel: &Channel) -> anyhow::Result<StatusResponse> {
    let mut client = MaintenanceClient::new(channel.clone());
    let status = timeout(ETCD_PAST_SILENCE, client.status(StatusRequest {})).await??;
    let status = status.into_inner();
    let needed = status.db_size_in_use / 2 * 5;
    ensure!(
        status.db_size_quota <= 0 || needed <= status.db_size_quota,
        "etcd lacks the room for a second version of each key; compact it, or raise its --quota-backend-bytes to {needed}"
    );
    Ok(status)
}

/// Does that in the operator's place, and ends the caches' refusal of revisions.
pub(super) async fn finish_restore(channel: &Channel, before: &Reading) -> anyhow::Result<()> {
    let status = check_room(channel).await?;
    let limit = match status.db_size_quota {
        ..=0 => MAX_UNATTENDED_BYTES_WITHOUT_QUOTA,
        _ => MAX_UNATTENDED_BYTES,
    };
    ensure!(
        status.db_size_in_use <= limit,
        "etcd holds over {limit} bytes"
    );
    rewrite(channel, before).await?;
    let accepting = async {
        let (after, stored) = note::read_alone(channel).await?;
        if let Some(note) = after.acceptance_by_cache(before) {
            note::write_acceptance(channel, note, &stored).await?;
        }
        Ok(())
    };
    timeout(ETCD_PAST_SILENCE, accepting).await?
}

async fn rewrite(channel: &Channel, reading: &Reading) -> anyhow::Result<usize> {
    let (mut keys, mut limit, mut count) = (KeyRange::default(), MIN_PAGE_KEYS, 0);
    loop {
        let page = read_keys(channel, &keys, 0, limit).await?;
        let page = page.expect("the newest revision is never compacted");
        // Tidemark's own keys are no client's precondition, and their revisions have a meaning.
        let is_due =
            |it: &&KeyValue| it.mod_revision <= reading.lead() && !own_keys::is_own(&it.key);
        let writes = (page.kvs.iter().filter(is_due)).map(|it| rewrite_key(channel, it));
        let writes = Vec::from_iter(writes);
        count += writes.len();
        (stream::iter(writes)
            .buffer_unordered(WRITES_AT_ONCE)
            .try_collect::<()>())
        .await?;
        match page.kvs.last().filter(|_| page.more) {
            Some(last) => keys.start = KeyRange::successor(&last.key),
            None => return Ok(count),
        }
        limit = next_page_keys(limit, &page);
    }
}

/// Each key takes a revision of its own, as Kubernetes expects. One that has changed meanwhile has one already.
async fn rewrite_key(channel: &Channel, version: &KeyValue) -> anyhow::Result<()> {
    let request = Some(RequestPut(PutRequest {
        key: version.key.clone(),
        ignore_value: true,
        ignore_lease: true,
        ..PutRequest::default()
    }));
    let txn = own_request(TxnRequest {
        compare: vec![is_unchanged(version.key.clone(), version.mod_revision)],
        success: vec![RequestOp { request }],
        failure: Vec::new(),
    });
    let mut client = KvClient::new(channel.clone());
    timeout(ETCD_PAST_SILENCE, client.txn(txn)).await??;
    Ok(())
}
