//! The joins of one stream whose past begins before a cache's window. As for its own clients, the cache
//! first fetches the older events of all keys, and then asks its upstream for those of the slice.
//! The stream's other slices go on meanwhile.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::future::{AbortHandle, Abortable, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_slices::source::EarlierPast;
use tidemark_slices::{Join, Refusal, SliceId};

use crate::backend::Backend;

type Outcome<B> = Result<EarlierPast<<B as Backend>::Indexes>, Refusal>;
type Asking<B> = Abortable<BoxFuture<'static, (SliceId, Outcome<B>)>>;

pub struct OlderPasts<B: Backend> {
    backend: Arc<B>,
    /// Those that are being cut, and have another try left.
    considered: HashMap<SliceId, Join>,
    /// Those that wait for their second try or are at it, each with where its past begins.
    deferred: HashMap<SliceId, Revision>,
    /// Those that wait for it, by where their past begins.
    waiting: BTreeMap<Revision, BTreeSet<SliceId>>,
    /// Those that upstream has yet to answer.
    asked: HashMap<SliceId, AbortHandle>,
    answered: HashMap<SliceId, Outcome<B>>,
    /// These two are behind locks only because a future is not `Sync`.
    fetch: Mutex<Option<(Revision, BoxFuture<'static, ()>)>>,
    asking: Mutex<FuturesUnordered<Asking<B>>>,
}

impl<B: Backend> OlderPasts<B> {
    pub fn new(backend: Arc<B>) -> Self {
        Self {
            backend,
            considered: HashMap::new(),
            deferred: HashMap::new(),
            waiting: BTreeMap::new(),
            asked: HashMap::new(),
            answered: HashMap::new(),
            fetch: Mutex::default(),
            asking: Mutex::default(),
        }
    }

    /// Notes a join that is about to be cut, in case it turns out too old.
    pub fn consider(&mut self, join: &Join) {
        self.considered.insert(join.id, join.clone());
    }

    /// What upstream has said to the join `id`, if it was asked.
    pub fn take_answer(&mut self, id: SliceId) -> Option<Outcome<B>> {
        self.answered.remove(&id)
    }

    /// The join `id`, which was too old, if it now waits for another try. If not, `refusal` is corrected
    /// by what fetching could still do for a later one.
    pub fn try_again(&mut self, id: SliceId, refusal: &mut Refusal) -> Option<Join> {
        let join = self.considered.remove(&id)?;
        let (after, reach) = (join.after?, self.backend.reach());
        if self.deferred.remove(&id).is_none() && reach <= after {
            self.deferred.insert(id, after);
            self.waiting.entry(after).or_default().insert(id);
        } else if self.backend.store_kind().is_etcd() {
            // etcd cuts no slices.
            if self.backend.has_failed_to_fetch(after) {
                *refusal = Refusal::NotYet;
            } else if let Refusal::TooOld(from) = refusal
                && after < reach
            {
                *from = reach.min(*from);
            }
            return None;
        } else {
            let (backend, slice) = (self.backend.clone(), join.slice.clone());
            let asking = async move { (id, backend.earlier_past(slice, after).await) };
            let (asking, handle) = abortable(asking.boxed());
            self.asking.get_mut().push(asking);
            self.asked.insert(id, handle);
        }
        Some(join)
    }

    /// Call once a join has been answered or left.
    pub fn forget(&mut self, id: SliceId) {
        self.considered.remove(&id);
        self.answered.remove(&id);
        self.asked.remove(&id).inspect(AbortHandle::abort);
        if let Some(after) = self.deferred.remove(&id)
            && let Some(ids) = self.waiting.get_mut(&after)
            && ids.remove(&id)
            && ids.is_empty()
        {
            self.waiting.remove(&after);
        }
    }

    /// Completes with some joins that are ready for their next try, the shortest pasts first.
    /// Cancelling it loses nothing.
    pub async fn fetched(&mut self) -> Vec<SliceId> {
        let (asking, fetch) = (self.asking.get_mut(), self.fetch.get_mut());
        let fetching = async {
            let (&latest, _) = self.waiting.last_key_value()?;
            let (after, fetch) = fetch.get_or_insert_with(|| {
                let backend = self.backend.clone();
                (
                    latest,
                    Box::pin(async move { backend.reach_back(latest).await }),
                )
            });
            fetch.await;
            Some(*after)
        };
        tokio::select! {
            biased;
            Some(first) = asking.next() => {
                let more = std::iter::from_fn(|| asking.next().now_or_never()?);
                let note = |(id, outcome)| {
                    self.asked.remove(&id);
                    self.answered.insert(id, outcome);
                    id
                };
                [first].into_iter().chain(more).flatten().map(note).collect()
            }
            Some(after) = fetching => {
                *self.fetch.get_mut() = None;
                let mut ready = self.waiting.split_off(&self.backend.history().view().floor);
                // A fetch that fell short says nothing about the shorter pasts that were asked for meanwhile.
                ready.extend(self.waiting.remove_entry(&after));
                ready.into_values().flatten().collect()
            }
            else => std::future::pending().await,
        }
    }
}
