//! The index from topics to cursors, and the publication of views to them.

mod ranges;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Waker;

use arc_swap::ArcSwap;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use self::ranges::Ranges;
use crate::gap::Gap;
use crate::{Indexes, Key, KeyRange, Revision, Topic, View};

/// All that the writer keeps for one cursor, however far behind it is.
#[derive(Default)]
pub(crate) struct Mailbox {
    /// Encloses every unread event on the cursor's topic: the first and the last revision. It is
    /// widened before those events are published, so a reader that loads a view and then finds
    /// this empty has missed nothing in that view.
    pub unread: Option<(Revision, Revision)>,
    /// The history was swapped for another, so the revisions above mean nothing.
    pub orphaned: bool,
    /// Its reader has asked for more and has nothing else to do, so it reads as soon as it runs.
    pub is_idle: bool,
    pub group: Option<u64>,
    pub waker: Option<Waker>,
}

impl Mailbox {
    /// Notes events, and takes the waker that is to be woken once they are published.
    fn mark(&mut self, first: Revision, last: Revision, wakers: &mut Vec<Waker>) {
        self.widen(first, last);
        wakers.extend(self.waker.take());
    }

    fn widen(&mut self, first: Revision, last: Revision) {
        let (old_first, old_last) = self.unread.unwrap_or((first, last));
        self.unread = Some((first.min(old_first), last.max(old_last)));
    }
}

#[derive(Default)]
pub(crate) struct Subscription {
    pub mailbox: Mutex<Mailbox>,
    /// How many cursors shared the topic at its latest event.
    pub audience: AtomicUsize,
    /// Set if its topic is wider than its keys. It is then told only of the events in these.
    keys: Option<KeyRange>,
}

/// New cursors lock only their topic's shard, so a whole fleet can subscribe side by side.
struct Registry {
    /// By the top bits of the topic.
    shards: [Mutex<Shard>; 1 << SHARD_BITS],
    /// Those that have `keys`. They are also in `shards`, under [`NO_TOPIC`].
    by_keys: Mutex<Ranges<Arc<Subscription>>>,
}

#[derive(Default)]
#[repr(align(64))]
struct Shard {
    by_topic: BTreeMap<(Topic, u64), Arc<Subscription>>,
    next_serial: u64,
}

const SHARD_BITS: u32 = 8;

fn shard_of(topic: Topic) -> usize {
    (topic.0 >> (u64::BITS - SHARD_BITS)) as usize
}

/// No event is on it.
const NO_TOPIC: Topic = Topic(1);

impl Registry {
    fn on(&mut self, topic: Topic) -> impl Iterator<Item = &Arc<Subscription>> {
        let by_topic = &self.shards[shard_of(topic)].get_mut().by_topic;
        by_topic
            .range((topic, 0)..=(topic, u64::MAX))
            .map(|(_, it)| it)
    }

    fn all(&mut self) -> impl Iterator<Item = &Arc<Subscription>> {
        (self.shards.iter_mut()).flat_map(|shard| shard.get_mut().by_topic.values())
    }

    /// Marks the cursors in `by_keys` for the events after `after`: the `trimmed` ones, and those of `view`.
    fn mark_ranges<I: Indexes>(
        &mut self,
        view: &View<I>,
        after: Revision,
        trimmed: &[(Key, Revision)],
        wakers: &mut Vec<Waker>,
    ) {
        if self.by_keys.get_mut().is_empty() {
            return;
        }
        let trimmed = trimmed.iter().map(|(key, revision)| (key, *revision));
        let held = view.events(after, view.revision());
        for (key, revision) in trimmed.chain(held.map(|it| (&it.record.key, it.revision))) {
            self.by_keys.get_mut().holding(key, |subscription| {
                subscription.mailbox.lock().mark(revision, revision, wakers);
            });
        }
    }
}

/// What the writer and its readers share.
pub(crate) struct Hub<I: Indexes> {
    pub view: ArcSwap<View<I>>,
    pub published: Notify,
    subscribers: AtomicUsize,
    /// Held exclusively across a publication, so that a new cursor sees a view or is told of its events.
    registry: RwLock<Registry>,
}

impl<I: Indexes> Hub<I> {
    pub fn new(view: View<I>) -> Self {
        let view = ArcSwap::from_pointee(view);
        Self {
            view,
            published: Notify::new(),
            subscribers: AtomicUsize::new(0),
            registry: RwLock::new(Registry {
                shards: std::array::from_fn(|_| Mutex::default()),
                by_keys: Mutex::default(),
            }),
        }
    }

    pub fn subscribe(
        &self,
        group: Option<u64>,
        topic: Topic,
        keys: Option<KeyRange>,
        after: Revision,
        belongs: impl FnOnce(&View<I>) -> bool,
    ) -> (u64, Arc<Subscription>) {
        let topic = if keys.is_some() { NO_TOPIC } else { topic };
        let subscription = Arc::new(Subscription {
            keys,
            ..Subscription::default()
        });
        let registry = self.registry.read();
        let view = self.view.load();
        *subscription.mailbox.lock() = Mailbox {
            unread: (after < view.revision()).then(|| (after + 1, view.revision())),
            orphaned: !belongs(&view),
            is_idle: false,
            group,
            waker: None,
        };
        let mut shard = registry.shards[shard_of(topic)].lock();
        self.subscribers.fetch_add(1, Ordering::Relaxed);
        shard.next_serial += 1;
        let serial = shard.next_serial;
        shard.by_topic.insert((topic, serial), subscription.clone());
        if let Some(keys) = subscription.keys.clone() {
            registry
                .by_keys
                .lock()
                .insert(keys, serial, subscription.clone());
        }
        (serial, subscription)
    }

    pub fn unsubscribe(&self, topic: Topic, serial: u64, subscription: &Subscription) {
        let registry = self.registry.read();
        let topic = subscription.keys.as_ref().map_or(topic, |keys| {
            registry.by_keys.lock().remove(keys, serial);
            NO_TOPIC
        });
        registry.shards[shard_of(topic)]
            .lock()
            .by_topic
            .remove(&(topic, serial));
        self.subscribers.fetch_sub(1, Ordering::Relaxed);
    }

    pub fn subscribers(&self) -> usize {
        self.subscribers.load(Ordering::Relaxed)
    }

    /// See [`crate::History::first_awaited`].
    pub fn first_awaited(&self) -> Option<Revision> {
        let floor = self.view.load().floor;
        self.least(|mailbox| {
            let (first, _) = mailbox.unread?;
            (mailbox.is_idle && !mailbox.orphaned && first > floor).then_some(first)
        })
    }

    /// See [`crate::History::read_by_all`].
    pub fn read_by_all(&self) -> Option<Revision> {
        let head = self.view.load().revision();
        self.least(|mailbox| Some(mailbox.unread.map_or(head, |(first, _)| first - 1)))
    }

    fn least(&self, revision_of: impl Fn(&Mailbox) -> Option<Revision>) -> Option<Revision> {
        let of = |subscription: &Arc<Subscription>| revision_of(&subscription.mailbox.lock());
        let registry = self.registry.read();
        let shards = registry.shards.iter();
        (shards.filter_map(|shard| shard.lock().by_topic.values().filter_map(of).min())).min()
    }

    /// Publishes a view that adds events on these topics.
    pub fn publish(
        &self,
        view: View<I>,
        touched: &mut [(Topic, Revision)],
        trimmed: &[(Key, Revision)],
    ) {
        touched.sort_unstable();
        self.publish_after_marking(view, |registry, view, wakers| {
            if let Some(first) = touched.iter().map(|&(_, revision)| revision).min() {
                registry.mark_ranges(view, first - 1, trimmed, wakers);
            }
            for run in touched.chunk_by(|a, b| a.0 == b.0) {
                let ((topic, first), (_, last)) = (run[0], run[run.len() - 1]);
                let audience: Vec<_> = match topic {
                    Topic::EVERY => registry.all().collect(),
                    _ => registry.on(topic).collect(),
                };
                // In a loop with no lock, the processor fetches many of them from memory at once.
                for subscription in &audience {
                    (subscription.audience).store(audience.len(), Ordering::Relaxed);
                }
                for subscription in audience {
                    subscription.mailbox.lock().mark(first, last, wakers);
                }
            }
        });
    }

    /// Publishes a view that was not built on the last one, so anything may have happened, except
    /// as `gap` tells.
    pub fn publish_replacement(&self, view: View<I>, is_continued: bool, gap: Option<Gap>) {
        let old = self.view.load_full();
        let head = view.revision();
        self.publish_after_marking(view, |registry, view, wakers| {
            let all = (registry.shards.iter_mut()).flat_map(|shard| &shard.get_mut().by_topic);
            for ((topic, _), subscription) in all {
                let known_through = match (&gap, &subscription.keys) {
                    (Some(gap), None) if gap.is_quiet_on(*topic) => view.floor,
                    (Some(gap), Some(keys)) if gap.is_quiet_in(keys) => view.floor,
                    _ => old.revision(),
                };
                let mut mailbox = subscription.mailbox.lock();
                mailbox.orphaned |= !is_continued;
                if head > known_through {
                    mailbox.widen(known_through + 1, head);
                }
                wakers.extend(mailbox.waker.take());
            }
        });
    }

    /// Publishes a view with no new events, in which the cursors of some groups cannot go on.
    pub fn publish_orphaning(&self, view: View<I>, is_ended: impl Fn(Option<u64>) -> bool) {
        self.publish_after_marking(view, |registry, _, wakers| {
            for subscription in registry.all() {
                let mut mailbox = subscription.mailbox.lock();
                if is_ended(mailbox.group) {
                    mailbox.orphaned = true;
                    wakers.extend(mailbox.waker.take());
                }
            }
        });
    }

    fn publish_after_marking(
        &self,
        view: View<I>,
        mark: impl FnOnce(&mut Registry, &View<I>, &mut Vec<Waker>),
    ) {
        let mut wakers = Vec::new();
        let mut registry = self.registry.write();
        mark(&mut registry, &view, &mut wakers);
        // Freeing what only the old view held can take long, so it waits until all are woken.
        let _old = self.view.swap(Arc::new(view));
        drop(registry);
        self.published.notify_waiters();
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Returns once a publication that has begun to mark cursors has ended. It takes their wakers as it
    /// marks them, and so misses one that is left later.
    pub fn wait_for_publication(&self) {
        drop(self.registry.read());
    }
}
