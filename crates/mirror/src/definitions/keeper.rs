//! Holds a mirror's [`Definitions`], reads them from the store, and creates a record that is missing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_history::{HistoryId, Revision};
use tidemark_kube::own_keys::{listing_key, normal_prefix, record_key};
use tidemark_kube::{Catalog, CollectionsRecord, FIRST_TENANT};
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::{Definitions, NotRecorded, Own, ReadKeys, Standing, Stored};
use crate::change::Change;
use crate::proof::Prefix;
use crate::timing::RETRY_PAUSE;
use crate::{Mirror, Need, Settings};

/// A read that takes longer is sent again beside it, since the probes may have left a frozen member.
const READ_AGAIN_AFTER: Duration = Duration::from_millis(500);
const CREATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Between two attempts to create the record that the store refuses.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

/// A mirror's definitions, and what it does about a missing record.
pub struct Keeper {
    own: Own,
    key: String,
    current: ArcSwap<Definitions>,
    /// Why the last attempt to create the record was refused.
    obstacle: ArcSwapOption<NotRecorded>,
    /// Whether a read has needed the record.
    is_wanted: AtomicBool,
    /// Tells of a change to any of those three.
    news: watch::Sender<()>,
    pub(crate) has_caused_restart: AtomicBool,
}

impl Keeper {
    pub(crate) fn new(settings: &Settings, catalog: Arc<Catalog>) -> Self {
        let own = Own {
            catalog,
            prefix: normal_prefix(settings.root()),
            tenant: normal_prefix(&settings.tenant),
        };
        Self {
            key: record_key(&own.prefix),
            current: ArcSwap::from_pointee(Definitions::unread(&own)),
            obstacle: ArcSwapOption::empty(),
            is_wanted: AtomicBool::new(false),
            news: watch::Sender::new(()),
            has_caused_restart: AtomicBool::new(false),
            own,
        }
    }

    /// For a cache that reads no store, so that no record limits its reads.
    pub fn without_store(settings: &Settings, catalog: Arc<Catalog>) -> Self {
        let keeper = Self::new(settings, catalog);
        keeper.current.store(Arc::new(Definitions {
            standing: Standing::Recorded,
            of_all: super::Admission::Since(Revision(0)),
            ..Definitions::unread(&keeper.own)
        }));
        keeper
    }

    /// The key of the record.
    pub fn key(&self) -> &[u8] {
        self.key.as_bytes()
    }

    /// They are replaced before the mirror publishes any revision that they do not hold for.
    pub fn current(&self) -> Arc<Definitions> {
        self.current.load_full()
    }

    /// Whether `definitions` are still the current ones.
    pub fn is_current(&self, definitions: &Arc<Definitions>) -> bool {
        Arc::ptr_eq(&self.current.load(), definitions)
    }

    /// Completes once `definitions` are not the current ones.
    pub async fn replaced(&self, definitions: &Arc<Definitions>) {
        self.wait_until(|| !self.is_current(definitions)).await;
    }

    /// Has the record created, which `definitions` lack. It completes once they have been replaced,
    /// and fails at once if the last attempt was refused.
    pub async fn record(&self, definitions: &Arc<Definitions>) -> Result<(), String> {
        if !self.is_wanted.swap(true, Relaxed) {
            self.news.send_replace(());
        }
        let is_over = || !self.is_current(definitions) || self.obstacle.load().is_some();
        self.wait_until(is_over).await;
        self.obstacle().map_or(Ok(()), Err)
    }

    /// Why reads by collection are refused, all or some, and what ends that.
    pub fn refusal(&self) -> Option<String> {
        let refusal = self.current.load().refusal().map(str::to_owned);
        refusal.or_else(|| self.obstacle())
    }

    /// The collections of the cache's file, unless the store's record is known to say the same.
    pub fn unrecorded_file(&self) -> Option<&Catalog> {
        let current = self.current.load();
        let is_recorded = current.standing == Standing::Recorded && !current.differs_from_file;
        self.own.file().filter(|_| !is_recorded)
    }

    /// What to tell the operator of a cache whose file is not the store's record.
    pub fn difference(&self) -> Option<String> {
        let prefix = &self.own.prefix;
        self.current.load().differs_from_file.then(|| format!(
            "its --collections differ from the store's, which it serves with the stricter rights of the two: run `tidemark collections apply --prefix {prefix} FILE`, or restart it without --collections"
        ))
    }

    /// Fails if the cache serves no read by collection, or is about to record its collections.
    pub fn check_ready(&self) -> Result<(), String> {
        let (current, obstacle) = (self.current.load(), self.obstacle.load());
        match (current.refusal(), obstacle.as_deref()) {
            (Some(why), _) => Err(why.into()),
            (_, Some(why @ (NotRecorded::SecondPrefix { .. } | NotRecorded::Unreadable(_)))) => {
                Err(why.to_string())
            }
            _ => Ok(()),
        }
    }

    /// Whether the cache has yet to try to record the collections of its file.
    pub fn is_recording(&self) -> bool {
        self.current.load().standing == Standing::Unrecorded
            && self.records_unasked()
            && self.obstacle.load().is_none()
    }

    /// The default collections under the default prefix need no record. Another prefix than the
    /// tenant's may be mistyped, or be there only for etcd's clients, so it gets one when a read needs it.
    fn records_unasked(&self) -> bool {
        let Own {
            catalog,
            prefix,
            tenant,
        } = &self.own;
        let is_other_tenant = prefix != FIRST_TENANT && catalog.declaration().is_some();
        prefix == tenant && (self.own.file().is_some() || is_other_tenant)
    }

    fn obstacle(&self) -> Option<String> {
        self.obstacle.load().as_deref().map(|it| self.explain(it))
    }

    fn explain(&self, obstacle: &NotRecorded) -> String {
        let (key, prefix) = (&self.key, &self.own.prefix);
        match obstacle {
            NotRecorded::Store(why) if why.code() == Code::PermissionDenied => format!(
                "the cache cannot record its collections: let its user write {key} and {}, and give it --tenant {prefix} if that user is limited to this prefix; or run `tidemark collections apply --prefix {prefix} --tenant {prefix} FILE`",
                listing_key(prefix)
            ),
            NotRecorded::Store(_) => format!(
                "the cache cannot record its collections in {key} until the store takes writes again: {obstacle}"
            ),
            _ => obstacle.to_string(),
        }
    }

    fn note(&self, obstacle: NotRecorded) {
        let why = self.explain(&obstacle);
        if self.obstacle().as_ref() != Some(&why) {
            tracing::error!("refusing reads over HTTP, because {why}");
        }
        self.obstacle.store(Some(Arc::new(obstacle)));
        self.news.send_replace(());
    }

    async fn wait_until(&self, is_met: impl Fn() -> bool) {
        _ = self.news.subscribe().wait_for(|()| is_met()).await;
    }

    /// Makes `next` the current ones, and says whether the mirror can go on under them.
    fn adopt(&self, next: Definitions) -> bool {
        let (refused, differed) = (self.refusal(), self.difference());
        let continues = next.continues(&self.current.load());
        if next.standing != Standing::Unrecorded {
            self.obstacle.store(None);
        }
        self.current.store(Arc::new(next));
        self.news.send_replace(());
        if let Some(why) = self.refusal().filter(|it| Some(it) != refused.as_ref()) {
            tracing::error!("serving no collection, because {why}");
        }
        if let Some(difference) = self.difference().filter(|_| differed.is_none()) {
            tracing::warn!("{difference}");
        }
        continues
    }

    /// Call while nothing is served. What was known of another history says nothing of this one.
    pub(crate) fn forget(&self) {
        self.adopt(Definitions {
            catalog: self.current.load().catalog.clone(),
            ..Definitions::unread(&self.own)
        });
    }

    /// Whether the mirror last started over for a change of the record, as all others do too.
    pub fn has_caused_restart(&self) -> bool {
        self.has_caused_restart.load(Relaxed)
    }

    /// Reads the record of the history `identity`, for as long as that takes. Call while nothing is
    /// served, and after the probe that the feed starts from. Returns whether the catalog is the same.
    pub(crate) async fn read(&self, mirror: &Mirror, identity: HistoryId) -> bool {
        let (store, Own { prefix, tenant, .. }) = (Probed { mirror, identity }, &self.own);
        let mut attempts = FuturesUnordered::new();
        let attempt = || async {
            let stored = Stored::read(&store, prefix, tenant).await?;
            let other = match self.own.borrows_path() {
                true => stored.other_prefix_of_tenant(&store).await?,
                false => None,
            };
            Ok::<_, Status>((stored, other))
        };
        let (stored, other_prefix) = loop {
            attempts.push(attempt());
            match timeout(READ_AGAIN_AFTER, attempts.next()).await {
                Ok(Some(Ok(found))) => break found,
                Ok(Some(Err(why))) => {
                    mirror.request_probe();
                    if why.code() == Code::PermissionDenied {
                        self.note(NotRecorded::Unreadable(self.key.clone()));
                        sleep(REFUSAL_PAUSE).await;
                    }
                    tracing::debug!(%why, "cannot read the record of collections");
                    sleep(RETRY_PAUSE).await;
                }
                Ok(None) | Err(_) => {}
            }
        };
        self.obstacle.store(None);
        let earlier = self.current();
        let mut next = earlier.after_reading(&self.own, &stored);
        if let Some(other) = other_prefix {
            next = next.of_other_tenant(&self.own, &other);
        }
        let is_same = Arc::ptr_eq(&next.catalog, &earlier.catalog);
        self.adopt(next);
        is_same
    }

    /// Call before `changes` are applied. If it returns false, they must not be, and the mirror has to
    /// start over. It offers a new catalog to `takes_on`, before anybody else can see that.
    pub(crate) fn follow(
        &self,
        changes: &[Change],
        mut takes_on: impl FnMut(&Arc<Catalog>) -> bool,
    ) -> bool {
        let versions = changes.iter().map(|it| &it.record);
        for version in versions.filter(|it| *it.key == *self.key()) {
            let (earlier, revision) = (self.current(), version.mod_revision);
            let next = match version.is_tombstone() {
                // The read of the record may have been ahead of the feed.
                _ if revision <= earlier.revision => continue,
                true => earlier.after_deletion(),
                // Only a new read can show whether the tenant has moved here.
                false if self.own.borrows_path() && !earlier.serves_record() => return false,
                false => {
                    let record = CollectionsRecord::decode(&version.value.read(), revision);
                    earlier.after_write(&self.own, record, revision)
                }
            };
            let are_served = earlier.refusal().is_none() && next.refusal().is_none();
            if !(next.continues(&earlier) || are_served && takes_on(&next.catalog)) {
                return false;
            }
            self.adopt(next);
        }
        true
    }

    /// Call before a batch is applied. It holds a vacant prefix's first object back until the prefix has
    /// its record. If it returns false, the batch must not be applied, and the mirror has to start over.
    pub(crate) async fn claim_if_occupied(&self, mirror: &Mirror) -> bool {
        let is_empty = || *mirror.upstream.proof.prefix.borrow() == Prefix::Empty;
        if self.current.load().standing != Standing::Vacant || is_empty() {
            return true;
        }
        let claiming = async {
            self.create(mirror).await.ok()?;
            let store = Probed::at_window(mirror);
            let stored = Stored::read(&store, &self.own.prefix, &self.own.tenant).await;
            let (stored, earlier) = (stored.ok()?, self.current());
            let next = earlier.after_reading(&self.own, &stored);
            (stored.record.is_some() && next.continues(&earlier)).then_some(next)
        };
        let claimed = Box::pin(timeout(CREATION_TIMEOUT, claiming)).await;
        claimed.ok().flatten().is_some_and(|next| self.adopt(next))
    }

    /// Serves a prefix that could take the tenant's place without doing so, if the store has no object.
    /// It may be mistyped, and would then keep out the right one.
    async fn leave_vacant(&self, mirror: &Mirror, held: &Arc<Definitions>) -> Result<bool, Status> {
        let prefix = &mirror.upstream.proof.prefix;
        if *prefix.borrow() != Prefix::Empty || self.own.file().is_some() {
            return Ok(false);
        }
        let view = mirror.fresh_view(Need::Changes).await;
        let view = view.map_err(|why| Status::unavailable(why.to_string()))?;
        // While this is borrowed, no check can let a first object into the feed.
        let prefix = prefix.borrow();
        if *prefix == Prefix::Empty && self.is_current(held) {
            self.adopt(held.vacant_since(view.revision()));
        }
        Ok(*prefix != Prefix::Right)
    }

    fn lacks_record(&self) -> bool {
        let current = self.current.load();
        let has_had_one = current.revision > Revision(0);
        matches!(current.standing, Standing::Unrecorded | Standing::Deleted)
            && (has_had_one
                || self.records_unasked()
                || self.is_wanted.load(Relaxed)
                || current.were_moved_by_0_5(&self.own))
    }

    /// Does nothing if there is a record by now. The feed brings whichever is written.
    async fn create(&self, mirror: &Mirror) -> Result<(), NotRecorded> {
        let (held, Own { prefix, tenant, .. }) = (self.current(), &self.own);
        let store = Probed::at_window(mirror);
        let stored = Stored::read(&store, prefix, tenant).await?;
        if stored.record.is_some() {
            return Ok(());
        }
        let write = match held.catalog.declaration() {
            _ if held.revision > Revision(0) => stored.replace(&held.record.clone().renewed()),
            Some(_) => {
                let write = stored.create(&store, &held.catalog).await?;
                stored.check_upgrade(&held.catalog)?;
                let is_claim = prefix != tenant && !stored.is_listed && stored.of_0_5.is_none();
                if is_claim && self.leave_vacant(mirror, &held).await? {
                    return Ok(());
                }
                write
            }
            None => {
                let defaults = Catalog::new(prefix, "").expect("they are valid under any prefix");
                stored.create(&store, &defaults).await?
            }
        };
        mirror.txn(write).await.map_err(Status::from)?;
        Ok(())
    }
}

/// Creates the record whenever it is missing and needed. It never ends.
pub async fn keep_recorded(mirror: Arc<Mirror>) -> anyhow::Error {
    let keeper = mirror.definitions();
    let mut prefix = mirror.upstream.proof.prefix.subscribe();
    loop {
        keeper.wait_until(|| keeper.lacks_record()).await;
        _ = (prefix.wait_for(|it| matches!(it, Prefix::Empty | Prefix::Right))).await;
        let lacking = keeper.current();
        let outcome = match mirror.misses_objects() || !keeper.lacks_record() {
            true => None,
            false => timeout(CREATION_TIMEOUT, keeper.create(&mirror)).await.ok(),
        };
        match outcome {
            Some(Err(NotRecorded::Store(why))) if !is_lasting(&why) => sleep(RETRY_PAUSE).await,
            Some(Err(obstacle)) => {
                keeper.note(obstacle);
                // A record may have arrived during the attempt.
                if !keeper.lacks_record() {
                    keeper.obstacle.store(None);
                }
                sleep(REFUSAL_PAUSE).await;
            }
            Some(Ok(())) | None => {
                _ = timeout(REFUSAL_PAUSE, mirror.fresh_view(Need::Changes)).await;
                _ = timeout(REFUSAL_PAUSE, keeper.replaced(&lacking)).await;
            }
        }
    }
}

/// Whether readers should be told of it: the store checks rights, is full or overloaded, or has been
/// left read-only by a move. The last two codes are those of our store and of etcd for that.
fn is_lasting(failure: &Status) -> bool {
    use Code::{DataLoss, FailedPrecondition, PermissionDenied, ResourceExhausted};
    matches!(
        failure.code(),
        PermissionDenied | ResourceExhausted | FailedPrecondition | DataLoss
    )
}

/// Reads over the probes' connection, which is open already and carries no client's call.
struct Probed<'a> {
    mirror: &'a Mirror,
    identity: HistoryId,
}

impl<'a> Probed<'a> {
    fn at_window(mirror: &'a Mirror) -> Self {
        let identity = mirror.history().view().identity;
        Self { mirror, identity }
    }
}

impl ReadKeys for Probed<'_> {
    async fn range(&self, request: RangeRequest) -> Result<RangeResponse, Status> {
        let answer = self.mirror.range_beside_probes(request).await?;
        match answer.header.unwrap_or_default().cluster_id == self.identity.0 {
            true => Ok(answer),
            false => Err(Status::unavailable("the store's history was replaced")),
        }
    }
}
