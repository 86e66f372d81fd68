//! Answers small reads before the mirror has its state, by fetching only what they select.
//!
//! A node's agent needs its own pods and nothing else. While the mirror fills, such reads queue here
//! and go to the store in shared batches. Each subset comes back exact at one revision, and the
//! window's events then bring it up to any later one. So a range that all agents list, such as the
//! services, is fetched once and kept, and their answers share its objects.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Revision, Topic};
use tidemark_kube::{Catalog, Read};
use tokio::sync::{Notify, oneshot};

use crate::index::{Snapshot, View, foreign_topic, malformed_topic, term_topic};
use crate::own_past::SubsetEvents;

/// The kept ranges are forgotten together when they pass this. Those still wanted soon come back.
const MAX_KEPT_BYTES: usize = 256 << 20;
/// What a kept range is charged beyond its keys and objects.
const KEPT_OVERHEAD_BYTES: usize = 1 << 10;

/// Keys that include all that some read can select.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subset {
    pub key: Bytes,
    pub range_end: Bytes,
    /// Narrows the range to one owner's objects, and the values that cannot be decoded.
    pub owner: Option<Owner>,
    /// Asks for the events after this revision, in place of the objects.
    pub events_after: Option<Revision>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    /// See [`tidemark_kube::Collection::owner_definition`].
    pub definition: String,
    pub name: Bytes,
}

/// A subset as it stood at one revision of one era.
#[derive(Clone)]
pub struct Fetched {
    pub era: u64,
    pub catalog: Arc<Catalog>,
    pub objects: Snapshot,
}

#[derive(Clone)]
pub enum Delivery {
    Objects(Fetched),
    Events(SubsetEvents),
}

/// The reads that wait for one subset. Dropping it sends them to wait for the refill or the backfill.
pub type Waiters = Vec<oneshot::Sender<Delivery>>;

impl Subset {
    /// The subset for `read`, and topics that every change to it is on.
    pub fn of(read: &Read) -> (Self, Vec<Topic>) {
        let (collection, keys) = (read.collection(), read.keys.clone());
        let owned = (read.selector.owner())
            .filter(|_| keys.single_key().is_none())
            .and_then(|term| Some((term, term_topic(collection, term)?)));
        let (keys, owner, topics) = match owned {
            Some((term, topic)) => (
                KeyRange::prefix(collection.prefix.as_bytes()),
                Some(Owner {
                    definition: collection.owner_definition().to_string(),
                    name: Bytes::copy_from_slice(term.value),
                }),
                vec![
                    topic,
                    malformed_topic(collection),
                    foreign_topic(collection),
                ],
            ),
            None => (keys.clone(), None, vec![Topic::of_range(&keys)]),
        };
        let (key, range_end) = keys.to_etcd();
        let subset = Self {
            key,
            range_end,
            owner,
            events_after: None,
        };
        (subset, topics)
    }
}

impl Fetched {
    /// Whether `view`'s window leads on from this, and both are decoded as `read` needs.
    pub fn joins(&self, view: &View, read: &Read) -> bool {
        self.fits(view, read) && self.objects.revision <= view.revision()
    }

    /// The same, but `view` may have yet to reach this.
    fn fits(&self, view: &View, read: &Read) -> bool {
        self.era == view.indexes.era
            && view.floor <= self.objects.revision
            && self.catalog.get(read.collection().id).is_some()
            && view.indexes.decodes(read.collection())
    }

    /// `view`, which this must join, with these objects as its head. The events on `topics` bring
    /// them up to its revision.
    ///
    /// A key may be on a topic by chance, and then keep a version that is out of date. No read sees
    /// that, because any change to a version that it selects is on one of the topics.
    pub fn into_view(self, view: &View, topics: &[Topic]) -> Arc<View> {
        let mut objects = self.objects;
        for event in view.events_on_any(topics, objects.revision, view.revision()) {
            objects.set(&event.record.key, event.current().cloned());
        }
        objects.revision = view.revision();
        let mut view = view.clone();
        view.head = objects;
        Arc::new(view)
    }
}

/// What clients are waiting for while the mirror fills.
pub struct Demand {
    queue: Mutex<Queue>,
    arrived: Notify,
    max_waiting: usize,
}

#[derive(Default)]
struct Queue {
    /// The keys of `waiters`, in order of arrival.
    order: VecDeque<Subset>,
    waiters: BTreeMap<Subset, Waiters>,
    reads: usize,
    /// Each range at the latest revision that a read has brought it to.
    kept: BTreeMap<Subset, Fetched>,
    kept_bytes: usize,
    is_closed: bool,
}

impl Demand {
    pub fn new(max_waiting: usize) -> Self {
        Self {
            queue: Mutex::default(),
            arrived: Notify::new(),
            max_waiting,
        }
    }

    /// `subset` as an earlier read left it, if that can be used with `view`.
    pub fn recall(&self, subset: &Subset, view: &View, read: &Read) -> Option<Fetched> {
        let kept = self.queue.lock().kept.get(subset).cloned();
        kept.filter(|kept| kept.fits(view, read))
    }

    /// Keeps the head of `view`, which holds `subset`. An owner's objects have few readers, and
    /// would only crowd the ranges out.
    pub fn keep(&self, subset: Subset, view: &View) {
        let queue = &mut *self.queue.lock();
        if queue.is_closed || subset.owner.is_some() {
            return;
        }
        if queue.kept_bytes > MAX_KEPT_BYTES {
            (queue.kept, queue.kept_bytes) = Default::default();
        }
        let overhead = KEPT_OVERHEAD_BYTES + subset.key.len() + subset.range_end.len();
        let fetched = Fetched {
            era: view.indexes.era,
            catalog: view.indexes.catalog.clone(),
            objects: view.head.clone(),
        };
        queue.kept_bytes += overhead + fetched.objects.bytes();
        if let Some(earlier) = queue.kept.insert(subset, fetched) {
            queue.kept_bytes -= overhead + earlier.objects.bytes();
        }
    }

    /// Waits for `subset`. Gives `None` if the read has to wait for the refill or the backfill instead.
    pub async fn fetch(&self, subset: Subset) -> Option<Delivery> {
        let (deliver, delivered) = oneshot::channel();
        {
            let queue = &mut *self.queue.lock();
            if queue.is_closed || queue.reads >= self.max_waiting {
                return None;
            }
            queue.reads += 1;
            let waiters = queue.waiters.entry(subset).or_insert_with_key(|subset| {
                queue.order.push_back(subset.clone());
                Waiters::new()
            });
            waiters.push(deliver);
        }
        self.arrived.notify_one();
        delivered.await.ok()
    }

    /// Waits for subsets that reads still want, and takes up to `most` of them.
    pub async fn take(&self, most: usize) -> VecDeque<(Subset, Waiters)> {
        loop {
            let mut batch = VecDeque::new();
            {
                let mut queue = self.queue.lock();
                while batch.len() < most
                    && let Some(subset) = queue.order.pop_front()
                {
                    let mut waiters = queue.waiters.remove(&subset).expect("it was queued");
                    queue.reads -= waiters.len();
                    waiters.retain(|waiter| !waiter.is_closed());
                    batch.extend((!waiters.is_empty()).then_some((subset, waiters)));
                }
                if !queue.order.is_empty() {
                    self.arrived.notify_one();
                }
            }
            if !batch.is_empty() {
                return batch;
            }
            self.arrived.notified().await;
        }
    }

    /// Called once the mirror has a state, which serves all who wait.
    pub fn close(&self) {
        *self.queue.lock() = Queue {
            is_closed: true,
            ..Queue::default()
        };
    }
}
