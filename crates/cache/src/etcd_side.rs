//! Puts the etcd front end on a cache, so that etcd's clients and further caches can read from it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use axum::Router;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tidemark_etcd::{Authority, Backend, Error, Responder};
use tidemark_history::{HistoryId, KeyRange, Reader, Revision};
use tidemark_kube::Collection;
use tidemark_kv::{StoreKind, Timelines};
use tidemark_load::Board;
use tidemark_mirror::source::{EarlierOutcome, Slice};
use tidemark_mirror::{Index, Need};
use tidemark_net::Policy;
use tidemark_replica::Validity;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::handoff::Resume;
use crate::{Cache, HttpApi, Unproven};

/// So many reads may share the probes' connection at once, which must not wait for them.
const MAX_SHORTCUTS: usize = 128;

impl Cache {
    /// The etcd v3 API. Reads and watches under the prefix are answered from memory; everything
    /// else is passed upstream. `advertised_urls` are what MemberList gives, if there are any.
    pub fn etcd_routes(
        self: &Arc<Self>,
        advertised_urls: Vec<String>,
        registry: &mut Registry,
        shutdown: CancellationToken,
    ) -> Router {
        let Some(mirror) = self.mirror.clone() else {
            return Router::new();
        };
        tidemark_etcd::routes(
            Arc::new(EtcdSide {
                cache: self.clone(),
                mirror,
                advertised_urls,
                shortcuts: Arc::new(Semaphore::new(MAX_SHORTCUTS)),
            }),
            registry,
            shutdown,
        )
    }
}

struct EtcdSide {
    cache: Arc<Cache>,
    mirror: Arc<tidemark_mirror::Mirror>,
    advertised_urls: Vec<String>,
    shortcuts: Arc<Semaphore>,
}

impl EtcdSide {
    /// Waits until the mirror meets `need`. One that has lost its window sends the client to
    /// another cache instead.
    async fn holds(&self, need: Need, is_met: bool) -> Result<(), Status> {
        if !is_met && self.sends_elsewhere(Revision(0)).await {
            return Err(Error::Unhealthy.into());
        }
        proven(self.mirror.any_view(need).await)
    }
}

#[async_trait]
impl Backend for EtcdSide {
    type Indexes = Index;

    fn history(&self) -> &Reader<Index> {
        self.mirror.history()
    }

    fn txn_limit(&self) -> tidemark_kv::validate::TxnLimit {
        self.cache.txn_limit
    }

    fn acknowledged(&self) -> Arc<tidemark_etcd::Acknowledged> {
        self.mirror.acknowledged.clone()
    }

    /// A cache is no member, and has no term.
    fn responder(&self) -> Responder {
        Responder::default()
    }

    fn is_serving(&self) -> bool {
        self.mirror.is_filled()
    }

    async fn ready(&self) -> Result<(), Status> {
        self.holds(Need::Everything, self.mirror.is_filled()).await
    }

    async fn barrier(&self) -> Result<(), Status> {
        proven(self.mirror.fresh_view(Need::Everything).await)
    }

    async fn ready_to_watch(&self) -> Result<(), Status> {
        self.holds(Need::Changes, self.mirror.has_window()).await
    }

    async fn barrier_for_watches(&self) -> Result<(), Status> {
        proven(self.mirror.fresh_view(Need::Changes).await)
    }

    fn has_leader(&self) -> watch::Receiver<bool> {
        self.mirror.in_touch()
    }

    async fn reach_back(&self, revision: Revision) {
        self.mirror.reach_back(revision).await;
    }

    fn has_failed_to_fetch(&self, revision: Revision) -> bool {
        self.mirror.has_failed_to_fetch(revision)
    }

    fn reach(&self) -> Revision {
        self.mirror.oldest()
    }

    async fn earlier_past(&self, slice: Slice, after: Revision) -> EarlierOutcome {
        self.mirror.earlier_past(slice, after).await
    }

    fn skipped_revision(&self, view: &tidemark_mirror::View) -> Option<Revision> {
        self.mirror.skipped_revision(view)
    }

    fn validity(&self) -> Validity {
        let of_store = self.mirror.validity();
        Validity {
            history_since: self.mirror.first_revision(),
            ..of_store
        }
    }

    /// An outage that a compaction has overtaken begins an era too.
    fn has_seen_restore(&self) -> bool {
        self.era() > 1 && self.mirror.has_seen_restore()
    }

    async fn wait_for_restore_check(&self) {
        self.mirror.wait_for_restore_check().await;
    }

    fn note_passed_on_write(&self, key: &[u8]) {
        self.mirror.note_passed_on_write(key);
    }

    /// Calls reach a restored etcd as soon as the cache has noticed. The verdict comes a moment later,
    /// and the new era only with the cache's new window.
    async fn ready_to_pass_on_revisions(&self) -> Result<(), Status> {
        match &self.mirror {
            mirror if !mirror.store_kind().is_etcd() => Ok(()),
            mirror if mirror.has_checked_upstream() => self.ready_to_watch().await,
            _ => self.barrier_for_watches().await,
        }
    }

    async fn evacuated_since(&self, arrived: Instant) {
        self.cache.hand_off.evacuated_since(arrived).await;
    }

    async fn sends_elsewhere(&self, after: Revision) -> bool {
        let Resume::SendOn(pause) = self.cache.hand_off.resume(after) else {
            return false;
        };
        sleep(pause).await;
        true
    }

    fn store_kind(&self) -> StoreKind {
        self.mirror.store_kind()
    }

    fn predecessors(&self) -> BTreeMap<u64, u64> {
        let predecessors = self.mirror.predecessors();
        predecessors
            .into_iter()
            .map(|(id, round)| (id.0, round))
            .collect()
    }

    fn era(&self) -> u64 {
        self.mirror.era().0
    }

    fn run_id(&self) -> u64 {
        self.mirror.run_id()
    }

    fn has_right_prefix(&self) -> bool {
        self.mirror.has_right_prefix()
    }

    fn keys(&self) -> KeyRange {
        self.mirror.keys().clone()
    }

    fn advertised_urls(&self) -> Vec<String> {
        self.advertised_urls.clone()
    }

    fn timelines(&self, identity: HistoryId) -> Option<Timelines> {
        self.mirror.timelines(identity)
    }

    fn shortcut(&self) -> Option<OwnedSemaphorePermit> {
        self.shortcuts.clone().try_acquire_owned().ok()
    }

    /// The caches behind this one read the record of definitions through it.
    fn shortcut_for(&self, key: &[u8]) -> Option<OwnedSemaphorePermit> {
        HttpApi::is_own_key(key).then(|| self.shortcut())?
    }

    fn board(&self) -> Arc<Mutex<Board>> {
        self.mirror.exchange.board.clone()
    }

    fn unrecorded_collections(&self) -> Vec<Arc<Collection>> {
        let file = self.mirror.definitions().unrecorded_file();
        file.map_or_else(Vec::new, |it| it.collections().to_vec())
    }

    fn awaits_rules(&self) -> bool {
        self.cache.awaits_rules.load(Relaxed)
    }

    fn note_rules_known(&self) {
        self.cache.awaits_rules.store(false, Relaxed);
    }

    fn policy(&self) -> Option<&dyn Policy> {
        self.cache.http().policy.get().map(AsRef::as_ref)
    }

    fn authority(&self) -> Authority {
        Authority::Upstream(self.mirror.clone())
    }
}

fn proven<V>(view: Result<V, Unproven>) -> Result<(), Status> {
    match view {
        Ok(_) => Ok(()),
        Err(Unproven::Filling | Unproven::Stale | Unproven::TooWide) => Err(Error::Timeout.into()),
        Err(why @ Unproven::WrongPrefix) => Err(Status::unavailable(format!("tidemark: {why}"))),
        Err(Unproven::Crowded | Unproven::Full) => Err(Error::TooManyRequests.into()),
    }
}
