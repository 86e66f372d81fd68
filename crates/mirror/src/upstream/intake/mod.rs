//! What the ingest applies: the feed, and the progress that probes prove without it.

mod prefix;
mod search;

use std::pin::pin;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryFutureExt};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use self::prefix::PrefixCheck;
use super::feed::{Batch, Compacted, feed};
use crate::barrier::Probed;
use crate::slices::Slices;
use crate::upstream::Upstream;

/// A batch is about 64 KiB, or one revision.
const BATCHES_AHEAD: usize = 32;

/// Every change after `start`, once and in order. It never ends, but nothing follows an error.
pub fn intake(
    upstream: &Arc<Upstream>,
    slices: &Arc<Slices>,
    start: Probed,
) -> impl Stream<Item = Result<Batch, Compacted>> + Send + use<> {
    let (sender, mut batches) = mpsc::channel(BATCHES_AHEAD);
    let (mut probes, upstream) = (upstream.proof.probed(), upstream.clone());
    let (slices, mut prefix) = (slices.clone(), PrefixCheck::new(&upstream, start));
    // A task of its own, so that one batch is decoded while the one before is applied.
    let decoder = AbortOnDropHandle::new(tokio::spawn(async move {
        let mut feed = pin!(feed(&upstream, &slices, start));
        while let Some(batch) = feed.next().await {
            let is_last = batch.is_err();
            if sender.send(batch).await.is_err() || is_last {
                return;
            }
        }
    }));
    async_stream::stream! {
        let _decoder = decoder;
        prefix.pass(start.revision).await;
        let mut through = start.revision;
        loop {
            let is_within_reach = |probed: &Probed| {
                probed.era == start.era && (probed.quiet_after..probed.revision).contains(&through)
            };
            let batch = tokio::select! {
                biased;
                batch = batches.recv() => batch.expect("the feed has no end"),
                Ok(probed) = probes.wait_for(is_within_reach).map_ok(|probed| *probed) => Ok(Batch {
                    changes: Vec::new(),
                    through: probed.revision,
                    for_witness: None,
                }),
            };
            match batch {
                // Only servers that contradict each other could cause this, and a refill settles it.
                Ok(Batch { changes, .. }) if changes.first().is_some_and(|first| first.record.mod_revision <= through) => {
                    yield Err(Compacted);
                }
                Ok(batch) if batch.through <= through => {}
                Ok(batch) => {
                    prefix.pass(batch.through).await;
                    prefix.heal_by(&batch);
                    through = batch.through;
                    yield Ok(batch);
                }
                Err(compacted) => yield Err(compacted),
            }
        }
    }
}
