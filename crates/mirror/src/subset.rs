//! Answers small reads before the mirror has its state, by fetching only what they select.
//!
//! A node's agent needs its own pods and nothing else. While the mirror fills, such reads queue here
//! and go to the store in shared batches. Each subset comes back exact at one revision, and the
//! window's events then bring it up to any later one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Topic};
use tidemark_kube::{Catalog, Read};
use tokio::sync::{Notify, oneshot};

use crate::index::{Snapshot, View, foreign_topic, malformed_topic, term_topic};

/// Keys that include all that some read can select.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subset {
    pub key: Bytes,
    pub range_end: Bytes,
    /// Narrows the range to one owner's objects, and the values that cannot be decoded.
    pub owner: Option<Owner>,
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

/// The reads that wait for one subset. Dropping it sends them to wait for the whole state.
pub type Waiters = Vec<oneshot::Sender<Fetched>>;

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
                    definition: collection.owner_definition(),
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
        };
        (subset, topics)
    }
}

/// `view` with `objects` as its head, brought up to its revision by the events on `topics`. Gives
/// `None` if the window does not join the two.
///
/// A key may be on a topic by chance, and then keep a version that is out of date. No read sees
/// that, because any change to a version that it selects is on one of the topics.
pub fn view_of(view: &View, mut objects: Snapshot, topics: &[Topic]) -> Option<Arc<View>> {
    if !(view.floor..=view.revision()).contains(&objects.revision) {
        return None;
    }
    for event in view.events(objects.revision, view.revision()) {
        if topics.iter().any(|&topic| event.may_concern(topic)) {
            objects.set(&event.record.key, event.current().cloned());
        }
    }
    objects.revision = view.revision();
    let mut view = view.clone();
    view.head = objects;
    Some(Arc::new(view))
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

    /// Waits for `subset`. Gives `None` if the read has to wait for the whole state instead.
    pub async fn fetch(&self, subset: Subset) -> Option<Fetched> {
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
