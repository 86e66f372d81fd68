//! Copies the store into an empty etcd.
//!
//! etcd's API cannot set a key's revisions, so every key gets new ones. The etcd must already count
//! above the store: then no revision that a client still holds can mean something else there.

use std::collections::HashSet;
use std::io::{Write, stdout};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    CompactionRequest, DeleteRangeRequest, LeaseGrantRequest, LeaseRevokeRequest, PutRequest,
    RequestOp, TxnRequest,
};
use tidemark_proto::mvccpb::KeyValue;
use tidemark_store::revision_from_clock;
use tonic::Code;

use super::fence::FenceArgs;
use super::locks::LockArgs;
use super::remote::{CALLS_AT_ONCE, EtcdArgs, Extent, Leases, Remote};
use super::verify::Verifier;
use super::versions::VersionArgs;
use crate::endpoints::{Endpoints, explain};

/// etcd's default `--max-txn-ops`.
pub const TXN_KEYS: usize = 128;
/// Well below etcd's default `--max-request-bytes`. A larger value goes alone.
pub const TXN_BYTES: usize = 1 << 20;
/// Room for what the store issues while the operator prepares the etcd.
const REVISION_MARGIN: i64 = 1_000_000_000;

#[derive(clap::Args)]
pub struct Export {
    #[command(flatten)]
    etcd: EtcdArgs,
    #[command(flatten)]
    cluster: Endpoints,
    #[command(flatten)]
    fence: FenceArgs,
    #[command(flatten)]
    versions: VersionArgs,
    #[command(flatten)]
    locks: LockArgs,
}

pub async fn export(options: Export) -> anyhow::Result<()> {
    let store = Remote::connect(options.cluster.locate()?).await?;
    let etcd = options.etcd.connect().await?;
    let (source, target) = (store.extent().await?, etcd.extent().await?);
    ensure!(
        target.keys == 0,
        "the etcd must be empty, but has {} keys",
        target.keys
    );
    ensure_above(target, source.revision)?;
    options.fence.check_source(&store).await?;

    let has_frozen_leases = store.has_frozen_leases().await?;
    let leases = store.live_leases(store.lease_ids().await?).await?;
    options.locks.ensure_none(&store, &leases).await?;
    options.versions.prepare(&store, source, &etcd).await?;
    grant(&etcd, &leases).await?;
    copy(&store, source, &etcd).await?;

    let copied = etcd.extent().await?;
    let live = etcd.lease_ids().await?;
    let is_same = |one: &KeyValue, other: &KeyValue| {
        one.value == other.value
            && one.lease == other.lease
            && (one.version == other.version || !options.versions.keeps(one))
    };
    let mut verifier = Verifier::new(&store, &leases, has_frozen_leases);
    let read_back = etcd.pairs(copied, "reading back");
    let compared = verifier.compare(read_back, is_same).await?;
    // A watch from one of the store's revisions must hear "too old", and not the copy as changes.
    let compaction = CompactionRequest {
        revision: copied.revision,
        physical: false,
    };
    if copied.revision > target.revision {
        etcd.kv().compact(compaction).await.map_err(explain)?;
    }
    // These come before the fence, which a store that is in use should never meet. It also stops
    // the store's leases from expiring, which is what excuses their end in the copy.
    let compared = verifier.check_since(compared).await?;
    verifier.check_copy_since(&etcd, copied.revision).await?;
    ensure!(
        !has_frozen_leases || store.has_frozen_leases().await?,
        "the store's alarm was lowered during the copy, so leases may have been renewed: start again"
    );
    // Caches would otherwise find an etcd that was restored, and nothing that says how.
    etcd.accept_restore().await?;
    let last_steps = async {
        ensure_above(target, verifier.check_since(compared).await?)?;
        verifier.check_leases().await?;
        verifier.renew_in(&etcd).await?;
        for id in Vec::from_iter(verifier.expired()) {
            match etcd.lease().lease_revoke(LeaseRevokeRequest { id }).await {
                Err(refusal) if refusal.code() != Code::NotFound => return Err(explain(refusal)),
                _ => {}
            }
        }
        Ok(())
    };
    options.fence.finish(&store, last_steps).await?;
    Ok(writeln!(
        stdout(),
        "exported and verified {} keys and {} leases from revision {}; the etcd is at revision {}",
        copied.keys,
        live.len(),
        source.revision,
        copied.revision
    )?)
}

fn ensure_above(etcd: Extent, store_revision: i64) -> anyhow::Result<()> {
    ensure!(
        etcd.revision > store_revision,
        "the etcd is at revision {}, and must start above the store's {store_revision}. \
         Save a snapshot of the empty etcd, and start each member from \
         `etcdutl snapshot restore FILE --mark-compacted --bump-revision {}`",
        etcd.revision,
        bump_above(store_revision)?
    );
    Ok(())
}

/// A restore counts from the clock. So an etcd that stays behind the clock can be left again
/// without a revision going back.
fn bump_above(store_revision: i64) -> anyhow::Result<i64> {
    let now = revision_from_clock()?.0;
    Ok(match store_revision < now {
        true => now.min(store_revision + REVISION_MARGIN),
        false => store_revision + REVISION_MARGIN,
    })
}

async fn grant(etcd: &Remote, leases: &Leases) -> anyhow::Result<()> {
    stream::iter(leases)
        .map(Ok)
        .try_for_each_concurrent(CALLS_AT_ONCE, async |(&id, lease)| {
            let ttl = lease.granted_ttl;
            let granted = etcd
                .lease()
                .lease_grant(LeaseGrantRequest { id, ttl })
                .await;
            granted
                .map(drop)
                .map_err(explain)
                .with_context(|| format!("cannot grant the lease {id:x}"))
        })
        .await
}

async fn copy(store: &Remote, source: Extent, etcd: &Remote) -> anyhow::Result<()> {
    let mut pairs = store.pairs(source, "copying");
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    while let Some(pair) = pairs.try_next().await? {
        let bytes = pair.key.len() + pair.value.len();
        if batch.len() == TXN_KEYS || batch_bytes + bytes > TXN_BYTES {
            put_all(etcd, std::mem::take(&mut batch)).await?;
            batch_bytes = 0;
        }
        batch.push(pair);
        batch_bytes += bytes;
    }
    put_all(etcd, batch).await
}

/// Writes one transaction, leaving out the keys whose leases have ended meanwhile.
async fn put_all(etcd: &Remote, mut batch: Vec<KeyValue>) -> anyhow::Result<()> {
    while let Some(first) = batch.first().map(|pair| pair.key.clone()) {
        let request = TxnRequest {
            success: batch.iter().map(put).collect(),
            ..Default::default()
        };
        let Err(refusal) = etcd.kv().txn(request).await else {
            break;
        };
        let before = batch.len();
        if refusal.code() == Code::NotFound {
            let leases: HashSet<_> = batch.iter().map(|pair| pair.lease).collect();
            for lease in leases.into_iter().filter(|&lease| lease != 0) {
                if etcd.live_lease(lease).await?.is_none() {
                    // Each may be there already, without a value or a lease, for its version's sake.
                    for KeyValue { key, .. } in batch.extract_if(.., |pair| pair.lease == lease) {
                        let request = DeleteRangeRequest {
                            key,
                            ..Default::default()
                        };
                        etcd.kv().delete_range(request).await.map_err(explain)?;
                    }
                }
            }
        }
        if batch.len() == before {
            let keys = format!("cannot write {before} keys from {}", first.escape_ascii());
            return Err(explain(refusal).context(keys));
        }
    }
    Ok(())
}

pub fn put(pair: &KeyValue) -> RequestOp {
    RequestOp {
        request: Some(Request::RequestPut(PutRequest {
            key: pair.key.clone(),
            value: pair.value.clone(),
            lease: pair.lease,
            ..Default::default()
        })),
    }
}
