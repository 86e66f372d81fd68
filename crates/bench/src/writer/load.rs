//! Puts the initial objects in place.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use tidemark_proto::etcdserverpb::DeleteRangeRequest;

use super::store::{PATIENCE, REQUEST_TIMEOUT};
use super::{Books, Timeouts, Writer};

use crate::objects::{Collection, NAMESPACE_PREFIX, recorded};
use crate::workload::Kind;

/// The most operations that etcd allows in a transaction.
const BATCH_OBJECTS: u32 = 128;
/// Leaves room under etcd's 1.5 MiB for a batch of larger than average objects.
const BATCH_BYTES: u32 = 640 << 10;
const BATCHES_IN_FLIGHT: usize = 24;
const LOADING: Timeouts = Timeouts {
    attempt: REQUEST_TIMEOUT.saturating_mul(4),
    overall: PATIENCE,
};

/// The first key after all those that start with `prefix`, which ends in ASCII punctuation.
fn prefix_end(prefix: &str) -> String {
    let (stem, last) = prefix.split_at(prefix.len() - 1);
    format!("{stem}{}", char::from(last.as_bytes()[0] + 1))
}

impl Writer {
    pub(super) async fn load(self: &Arc<Self>) -> Result<()> {
        let mut batches = Vec::new();
        for collection in &self.catalog.collections {
            let mut planner = self.planner.lock();
            let all: Vec<_> = collection
                .keys
                .clone()
                .take(collection.objects as usize)
                .map(|key| planner.place(key))
                .collect();
            let size = match collection.recorded {
                None => BATCH_BYTES / collection.mean_bytes.max(1),
                // Replicas lie together, so a whole batch can be of the largest size.
                Some(_) => 2 * BATCH_BYTES / recorded::largest_bytes(collection.kind),
            };
            let size = size.clamp(1, BATCH_OBJECTS);
            batches.extend(all.chunks(size as usize).map(<[_]>::to_vec));
        }
        let send = |batch: Vec<_>| {
            let writer = self.clone();
            tokio::spawn(async move {
                anyhow::Ok(writer.commit(writer.prepare(&batch), LOADING).await?)
            })
        };
        let own = batches
            .into_iter()
            .skip(self.share.position as usize)
            .step_by(self.share.of as usize);
        let sent = futures::stream::iter(own)
            .map(send)
            .buffer_unordered(BATCHES_IN_FLIGHT.div_ceil(self.share.of as usize));
        sent.map(|joined| joined?).try_collect().await
    }
}

impl Books {
    /// Removes what an earlier run left, and opens the ledger at the revision after that.
    pub async fn open(&self) -> Result<()> {
        for collection in &self.catalog.collections {
            self.clear(collection).await?;
        }
        let empty = self.store.revision().await?;
        self.ledger.lock().excuse(empty);
        Ok(())
    }

    /// Nobody else's objects are ever touched.
    async fn clear(&self, collection: &Collection) -> Result<()> {
        let all = collection.key_prefix();
        let ours = format!("{all}{NAMESPACE_PREFIX}");
        let mut left = self.store.count(&ours, &prefix_end(&ours)).await?.count;
        if collection.kind == Kind::Pod {
            let others = self.store.count(&all, &prefix_end(&all)).await?.count - left;
            ensure!(
                others == 0,
                "the store holds {others} pods that the simulator did not write; give it a cluster of its own"
            );
        }
        // One namespace at a time, so that no revision is huge.
        for namespace in 0..crate::objects::NAMESPACES {
            if left == 0 {
                return Ok(());
            }
            let prefix = collection.namespace_prefix(namespace);
            let request = &DeleteRangeRequest {
                range_end: prefix_end(&prefix).into(),
                key: prefix.into(),
                prev_kv: false,
            };
            self.store
                .insist(|mut client| async move { client.delete_range(request.clone()).await })
                .await?;
            left = self.store.count(&ours, &prefix_end(&ours)).await?.count;
        }
        anyhow::bail!("the store holds {left} keys under {ours} that the simulator did not write")
    }
}
