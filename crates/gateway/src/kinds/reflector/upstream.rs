//! What the cache may ask about a reflected kind: its objects, its past, and a proof of freshness.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::RETRY;
use super::prover::Prover;
use super::requests::{SHORT_WATCH_LIMIT, dial_and_probe, short_watch_path};
use crate::apiservers::{Pinned, Query, SPREAD};
use crate::kinds::archive::KindArchive;
use crate::kinds::listing::list;
use crate::kinds::wire::Wire;
use crate::reflection::Upstream;
use crate::showing::{List, Replayed, WatchCache};

/// Each may reach another process. One that has just started remembers less than the others.
const ATTEMPTS: usize = 3;
/// kube-apiserver itself gives up on a page after a minute.
const LIST_TIMEOUT: Duration = Duration::from_secs(70);

pub struct KindUpstream {
    pub archive: KindArchive,
    /// All the kind's objects come from this release, or they could differ in their defaults.
    pub release: Pinned,
    pub prover: Prover,
    /// The lowest revision that the refusals of the latest replay named.
    pub oldest_accepted: Arc<AtomicI64>,
    pub news: mpsc::Sender<Replayed>,
}

#[async_trait::async_trait]
impl Upstream for KindUpstream {
    async fn list_at(&self, revision: i64) -> Option<List> {
        for _ in 0..ATTEMPTS {
            match timeout(
                LIST_TIMEOUT,
                list(&self.archive.kind, &self.release, Some(revision)),
            )
            .await
            {
                Ok(Ok(list)) if list.revision == revision => return Some(list),
                _ => sleep(RETRY).await,
            }
        }
        None
    }

    async fn pass_barrier(&self) -> Option<i64> {
        let position = self.prover.pass().await?;
        self.news.send(Replayed::Through(position)).await.ok()?;
        Some(position)
    }
}

impl WatchCache for KindUpstream {
    /// Each revision has only one change. And a watch cache that began at this one would refuse an earlier.
    fn start_for(&self, revision: i64) -> i64 {
        revision
    }

    /// A replay goes on one revision later, which other sources need.
    fn oldest_accepted(&self) -> Option<i64> {
        Some(self.oldest_accepted.load(Relaxed) - 1)
    }

    fn apiservers(&self) -> usize {
        SPREAD
    }

    /// The probe brings the watch cache up to the store.
    fn replay(&self, after: i64, _reached: Option<i64>) -> BoxStream<'static, Replayed> {
        let (KindArchive { kind, servers, .. }, release) =
            (self.archive.clone(), self.release.clone());
        let oldest_accepted = self.oldest_accepted.clone();
        let replay = async_stream::stream! {
            let (path, mut refusals) = (short_watch_path(&kind, after), Vec::new());
            for _ in 0..ATTEMPTS {
                let dialed = dial_and_probe(servers.next(), &kind).await.ok();
                let Some((mut connection, _)) = dialed.filter(|it| release.is_reached_by(&it.0)) else {
                    continue;
                };
                let deadline = Instant::now() + SHORT_WATCH_LIMIT;
                let mut wire = match timeout_at(deadline, connection.open(Query::get(&path, kind.accept()))).await {
                    Ok(Ok(response)) if response.status().is_success() => Wire::new(response),
                    _ => continue,
                };
                let mut next = timeout_at(deadline, wire.replayed()).await;
                if let Ok(Some(Replayed::TooOld)) = next {
                    refusals.push(wire.oldest_accepted);
                    continue;
                }
                while let Ok(Some(replayed)) = next {
                    yield replayed;
                    next = timeout_at(deadline, wire.replayed()).await;
                }
                return;
            }
            if let Some(lowest) = refusals.into_iter().min() {
                oldest_accepted.store(lowest, Relaxed);
                yield Replayed::TooOld;
            }
        };
        replay.boxed()
    }
}
