//! The index from topics to cursors, and the publication of views to them.

mod ranges;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Waker;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::ranges::Ranges;
use crate::{Indexes, KeyRange, Revision, Topic, View};

/// All that the writer keeps for one cursor, however far behind it is.
#[derive(Default)]
pub(crate) struct Mailbox {
    /// Encloses every unread event on the cursor's topic: the first and the last revision. It is
    /// widened before those events are published, so a reader that loads a view and then finds
    /// this empty has missed nothing in that view.
    pub unread: Option<(Revision, Revision)>,
    /// The history was swapped for another, so the revisions above mean nothing.
    pub orphaned: bool,
    pub group: Option<u64>,
    pub waker: Option<Waker>,
}

impl Mailbox {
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

#[derive(Default)]
struct Registry {
    by_topic: BTreeMap<(Topic, u64), Arc<Subscription>>,
    /// Those that have `keys`. They are also in `by_topic`, under [`NO_TOPIC`].
    by_keys: Ranges<Arc<Subscription>>,
    next_serial: u64,
}

/// No event is on it.
const NO_TOPIC: Topic = Topic(1);

impl Registry {
    /// Marks the cursors in `by_keys` for the events of `view` after `after`.
    fn mark_ranges<I: Indexes>(
        &self,
        view: &View<I>,
        after: Revision,
        marked: &mut Vec<Arc<Subscription>>,
    ) {
        if self.by_keys.is_empty() {
            return;
        }
        let mut mark = |subscription: &Arc<Subscription>, first, last| {
            let mut mailbox = subscription.mailbox.lock();
            if mailbox.unread.is_none_or(|(_, last)| last <= after) {
                marked.push(subscription.clone());
            }
            mailbox.widen(first, last);
        };
        if view.floor > after {
            // These events were trimmed at once, and could have been anybody's.
            let all = self.by_topic.range((NO_TOPIC, 0)..=(NO_TOPIC, u64::MAX));
            all.for_each(|(_, it)| mark(it, after + 1, view.floor));
        }
        for event in view.events(after, view.revision()) {
            (self.by_keys).holding(&event.record.key, |it| {
                mark(it, event.revision, event.revision)
            });
        }
    }
}

/// What the writer and its readers share.
pub(crate) struct Hub<I: Indexes> {
    pub view: ArcSwap<View<I>>,
    pub published: Notify,
    /// Held across a publication, so that a new cursor sees a view or is told of its events.
    registry: Mutex<Registry>,
}

impl<I: Indexes> Hub<I> {
    pub fn new(view: View<I>) -> Self {
        let view = ArcSwap::from_pointee(view);
        Self {
            view,
            published: Notify::new(),
            registry: Mutex::default(),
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
        let mut registry = self.registry.lock();
        let view = self.view.load();
        *subscription.mailbox.lock() = Mailbox {
            unread: (after < view.revision()).then(|| (after + 1, view.revision())),
            orphaned: !belongs(&view),
            group,
            waker: None,
        };
        registry.next_serial += 1;
        let serial = registry.next_serial;
        registry
            .by_topic
            .insert((topic, serial), subscription.clone());
        if let Some(keys) = subscription.keys.clone() {
            registry.by_keys.insert(keys, serial, subscription.clone());
        }
        (serial, subscription)
    }

    pub fn unsubscribe(&self, topic: Topic, serial: u64, subscription: &Subscription) {
        let mut registry = self.registry.lock();
        let topic = subscription.keys.as_ref().map_or(topic, |keys| {
            registry.by_keys.remove(keys, serial);
            NO_TOPIC
        });
        registry.by_topic.remove(&(topic, serial));
    }

    pub fn subscribers(&self) -> usize {
        self.registry.lock().by_topic.len()
    }

    /// Publishes a view that adds events on these topics.
    pub fn publish(&self, view: View<I>, touched: &mut [(Topic, Revision)]) {
        touched.sort_unstable();
        self.publish_after_marking(view, |registry, view, marked| {
            if let Some(first) = touched.iter().map(|&(_, revision)| revision).min() {
                registry.mark_ranges(view, first - 1, marked);
            }
            for run in touched.chunk_by(|a, b| a.0 == b.0) {
                let ((topic, first), (_, last)) = (run[0], run[run.len() - 1]);
                let start = marked.len();
                let highest = if topic == Topic::EVERY {
                    Topic(u64::MAX)
                } else {
                    topic
                };
                let subscribers = registry.by_topic.range((topic, 0)..=(highest, u64::MAX));
                marked.extend(subscribers.map(|(_, subscription)| subscription.clone()));
                for subscription in &marked[start..] {
                    subscription.mailbox.lock().widen(first, last);
                    subscription
                        .audience
                        .store(marked.len() - start, Ordering::Relaxed);
                }
            }
        });
    }

    /// Publishes a view that was not built on the last one, so anything may have happened.
    pub fn publish_replacement(&self, view: View<I>, is_continued: bool) {
        let old = self.view.load_full();
        let head = view.revision();
        self.publish_after_marking(view, |registry, _, marked| {
            for subscription in registry.by_topic.values() {
                let mut mailbox = subscription.mailbox.lock();
                mailbox.orphaned |= !is_continued;
                if head > old.revision() {
                    mailbox.widen(old.revision() + 1, head);
                }
                marked.push(subscription.clone());
            }
        });
    }

    /// Publishes a view with no new events, in which the cursors of some groups cannot go on.
    pub fn publish_orphaning(&self, view: View<I>, is_ended: impl Fn(u64) -> bool) {
        self.publish_after_marking(view, |registry, _, marked| {
            for subscription in registry.by_topic.values() {
                let mut mailbox = subscription.mailbox.lock();
                if mailbox.group.is_some_and(&is_ended) {
                    mailbox.orphaned = true;
                    marked.push(subscription.clone());
                }
            }
        });
    }

    fn publish_after_marking(
        &self,
        view: View<I>,
        mark: impl FnOnce(&Registry, &View<I>, &mut Vec<Arc<Subscription>>),
    ) {
        let mut marked = Vec::new();
        let registry = self.registry.lock();
        mark(&registry, &view, &mut marked);
        // Freeing what only the old view held can take long, so it waits until all are woken.
        let _old = self.view.swap(Arc::new(view));
        drop(registry);
        self.published.notify_waiters();
        for subscription in marked {
            let waker = subscription.mailbox.lock().waker.take();
            if let Some(waker) = waker {
                waker.wake();
            }
        }
    }
}
