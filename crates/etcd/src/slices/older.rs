//! The joins of one stream whose past begins before a cache's window. The cache fetches older events
//! for them, as it does for its own clients, and the stream's other slices go on meanwhile.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_slices::{Join, SliceId};

use crate::backend::Backend;

pub struct OlderPasts<B> {
    backend: Arc<B>,
    /// Those at their first try, which succeeds if their slices have been quiet.
    considered: HashMap<SliceId, Join>,
    /// Those that wait for their second try or are at it, each with where its past begins.
    deferred: HashMap<SliceId, Revision>,
    /// Those that wait, by where their past begins.
    waiting: BTreeMap<Revision, BTreeSet<SliceId>>,
    /// Behind a lock only because a future is not `Sync`.
    fetch: Mutex<Option<(Revision, BoxFuture<'static, ()>)>>,
}

impl<B: Backend> OlderPasts<B> {
    pub fn new(backend: Arc<B>) -> Self {
        Self {
            backend,
            considered: HashMap::new(),
            deferred: HashMap::new(),
            waiting: BTreeMap::new(),
            fetch: Mutex::default(),
        }
    }

    /// Notes a join that is about to be cut, in case it turns out too old.
    pub fn consider(&mut self, join: &Join) {
        if !self.deferred.contains_key(&join.id) {
            self.considered.insert(join.id, join.clone());
        }
    }

    /// The join `id`, which was too old, if fetching may help it. If it cannot, `from` is lowered to
    /// where it could help a later one.
    pub fn second_try(&mut self, id: SliceId, from: &mut Revision) -> Option<Join> {
        let (join, reach) = (self.considered.remove(&id), self.backend.reach());
        let after = join
            .as_ref()
            .map_or(self.deferred.get(&id).copied(), |it| it.after)?;
        if after < reach {
            *from = reach.min(*from);
            return None;
        }
        join
    }

    pub fn wait(&mut self, join: &Join) {
        let after = join.after.expect("it was too old");
        self.deferred.insert(join.id, after);
        self.waiting.entry(after).or_default().insert(join.id);
    }

    /// Call once a join has been answered or left.
    pub fn forget(&mut self, id: SliceId) {
        self.considered.remove(&id);
        if let Some(after) = self.deferred.remove(&id)
            && let Some(ids) = self.waiting.get_mut(&after)
            && ids.remove(&id)
            && ids.is_empty()
        {
            self.waiting.remove(&after);
        }
    }

    /// Completes with some joins that are ready for their second try, the shortest pasts first.
    /// Cancelling it loses nothing.
    pub async fn fetched(&mut self) -> Vec<SliceId> {
        let Some((&latest, _)) = self.waiting.last_key_value() else {
            return std::future::pending().await;
        };
        let (after, fetch) = self.fetch.get_mut().get_or_insert_with(|| {
            let backend = self.backend.clone();
            (
                latest,
                Box::pin(async move { backend.reach_back(latest).await }),
            )
        });
        fetch.await;
        let tried = self.backend.history().view().floor.min(*after);
        *self.fetch.get_mut() = None;
        let ready = self.waiting.split_off(&tried);
        ready.into_values().flatten().collect()
    }
}
