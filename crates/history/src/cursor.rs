//! Reading a history: its latest view, or its events from a position.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use crate::subscriptions::{Hub, Subscription};
use crate::tree::Excerpt;
use crate::{Event, HistoryId, Indexes, KeyRange, Revision, TooOld, Topic, View};

/// A handle on what a [`crate::History`] publishes.
#[derive(Clone)]
pub struct Reader<I: Indexes = ()> {
    pub(crate) hub: Arc<Hub<I>>,
}

impl<I: Indexes> Reader<I> {
    /// The latest published view.
    pub fn view(&self) -> Arc<View<I>> {
        self.hub.view.load_full()
    }

    /// Waits for a view that satisfies `ready`. Every publication wakes every such waiter, so this
    /// suits a few tasks; a crowd shares one.
    pub async fn wait_until(&self, mut ready: impl FnMut(&View<I>) -> bool) -> Arc<View<I>> {
        loop {
            let published = self.hub.published.notified();
            if let Some(view) = Some(self.view()).filter(|view| ready(view)) {
                return view;
            }
            published.await;
        }
    }

    /// Follows the events on `topic` after revision `after` of the history `identity`. The
    /// revision may be in the future. If it is too old, the first read says so.
    pub fn watch(&self, identity: HistoryId, topic: Topic, after: Revision) -> Cursor<I> {
        self.watch_in_group(None, topic, after, |view| view.identity == identity)
    }

    /// The same for a cursor that [`crate::History::orphan`] can end with the rest of its group. It
    /// is too old from the start unless `can_follow` holds for the latest view.
    pub fn watch_in_group(
        &self,
        group: Option<u64>,
        topic: Topic,
        after: Revision,
        can_follow: impl FnOnce(&View<I>) -> bool,
    ) -> Cursor<I> {
        self.subscribe(group, topic, None, after, can_follow)
    }

    /// Follows a range of keys, whatever its bounds, and is woken for no event outside it.
    pub fn watch_keys(
        &self,
        keys: &KeyRange,
        after: Revision,
        can_follow: impl FnOnce(&View<I>) -> bool,
    ) -> Cursor<I> {
        let narrower = (!Topic::fits(keys)).then(|| keys.clone());
        self.subscribe(None, Topic::of_range(keys), narrower, after, can_follow)
    }

    fn subscribe(
        &self,
        group: Option<u64>,
        topic: Topic,
        keys: Option<KeyRange>,
        after: Revision,
        can_follow: impl FnOnce(&View<I>) -> bool,
    ) -> Cursor<I> {
        let (serial, subscription) = self.hub.subscribe(group, topic, keys, after, can_follow);
        Cursor {
            hub: self.hub.clone(),
            topic,
            within: topic,
            serial,
            subscription,
            position: after,
            deferred: Excerpt::default(),
        }
    }

    /// How many cursors exist.
    pub fn cursors(&self) -> usize {
        self.hub.subscribers()
    }
}

/// A visitor's answer to an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// Keep reading.
    More,
    /// Stop once this revision is complete.
    Enough,
    /// The same, and keep this event and the rest of its revision for [`Cursor::take_deferred`].
    /// They must all be taken before the next read.
    Defer,
}

/// A watcher's position in the shared window. It copies no events, so a slow one costs nothing.
pub struct Cursor<I: Indexes = ()> {
    hub: Arc<Hub<I>>,
    topic: Topic,
    /// See [`Cursor::within`].
    within: Topic,
    serial: u64,
    subscription: Arc<Subscription>,
    position: Revision,
    /// Outlasts the window, so that a reader can always finish a revision.
    deferred: Excerpt<Event<I::Note>>,
}

impl<I: Indexes> Cursor<I> {
    /// Lets it pass over the events whose keys do not begin with `prefix`. One event in about 200 seems
    /// to be on any given topic, which in a long backlog is far more than a narrow watcher's own.
    #[must_use]
    pub fn within(mut self, prefix: &[u8]) -> Self {
        self.within = Topic::of_directories(prefix).last().unwrap_or(self.topic);
        self
    }

    /// Every event on the topic up to this revision has been visited, and none after it. It never
    /// falls, and is above the head only while a watch from the future waits.
    pub fn position(&self) -> Revision {
        self.position
    }

    /// How many cursors shared this topic at its latest event.
    pub fn audience(&self) -> usize {
        self.subscription.audience.load(Ordering::Relaxed)
    }

    /// Whether [`Cursor::take_deferred`] may have more to give.
    pub fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// The next of the events that were visited from the first [`Flow::Defer`] on.
    pub fn take_deferred(&mut self) -> Option<Event<I::Note>> {
        self.deferred
            .take_first(|event| event.may_concern(self.topic))
    }

    /// Whether its history was replaced, or its group ended. It is then too old through no fault of its own.
    pub fn is_orphaned(&self) -> bool {
        self.subscription.mailbox.lock().orphaned
    }

    /// Ready when [`Cursor::read`] may have events or an error to give.
    pub fn poll_ready(&self, cx: &mut Context<'_>) -> Poll<()> {
        let mut mailbox = self.subscription.mailbox.lock();
        mailbox.is_idle = true;
        let published = |(first, _)| first <= self.hub.view.load().revision();
        if mailbox.orphaned || mailbox.unread.is_some_and(published) {
            return Poll::Ready(());
        }
        (mailbox.waker.get_or_insert_with(|| cx.waker().clone())).clone_from(cx.waker());
        let unpublished = mailbox.unread;
        drop(mailbox);
        if let Some(unread) = unpublished {
            self.hub.wait_for_publication();
            if published(unread) {
                return Poll::Ready(());
            }
        }
        Poll::Pending
    }

    /// Says that the reader has something to send, which may take any time. Until it calls
    /// [`Cursor::poll_ready`] again, it does not count for [`crate::History::first_awaited`].
    pub fn note_busy(&self) {
        self.subscription.mailbox.lock().is_idle = false;
    }

    /// The future of [`Cursor::poll_ready`].
    pub async fn ready(&self) {
        std::future::poll_fn(|cx| self.poll_ready(cx)).await;
    }

    /// Visits the unread events in order and in whole revisions, and moves past them. It visits
    /// every event on the topic and a few others, so the visitor tests each one itself.
    ///
    /// With nothing unread it moves straight to the head, however old its position was. Returns
    /// the head's revision, which the position is below only if the visitor stopped it.
    pub fn read(&mut self, visit: impl FnMut(&Event<I::Note>) -> Flow) -> Result<Revision, TooOld> {
        self.read_through(Revision(i64::MAX), visit)
    }

    /// Like [`Cursor::read`], but stops at `limit`, so that several cursors can meet there.
    pub fn read_through(
        &mut self,
        limit: Revision,
        visit: impl FnMut(&Event<I::Note>) -> Flow,
    ) -> Result<Revision, TooOld> {
        // The view comes first: see `Mailbox::unread`.
        let view = self.hub.view.load();
        let mut through = view.revision().min(limit);
        let Some((after, last)) = self.unread_in(&view)? else {
            self.position = self.position.max(through);
            return Ok(view.revision());
        };
        let positions = view.end_of(after)..view.end_of(last.min(through));
        let topics = [self.topic, self.within];
        let stop = visit_all(&view, topics, positions, &mut self.deferred, visit);
        through = stop.unwrap_or(through);
        self.position = self.position.max(through);
        self.note_position();
        Ok(view.revision())
    }

    /// Moves to the end of a published `view`, for a reader that takes the events from that itself, and
    /// never waits for anything else. It fails if `view` lacks an unread one.
    pub fn skip_through(&mut self, view: &View<I>) -> Result<(), TooOld> {
        self.unread_in(view)?;
        self.position = self.position.max(view.revision());
        self.note_position();
        self.subscription.mailbox.lock().is_idle = true;
        Ok(())
    }

    /// The revision after which the unread events begin, and their last one.
    fn unread_in(&self, view: &View<I>) -> Result<Option<(Revision, Revision)>, TooOld> {
        let mailbox = self.subscription.mailbox.lock();
        let unread = (mailbox.unread).map(|(first, last)| (self.position.max(first - 1), last));
        let is_trimmed = |(after, last)| after < view.floor && after < last;
        match mailbox.orphaned || unread.is_some_and(is_trimmed) {
            true => Err(TooOld { floor: view.floor }),
            false => Ok(unread),
        }
    }

    fn note_position(&self) {
        let mut mailbox = self.subscription.mailbox.lock();
        let remaining = mailbox.unread.filter(|&(_, last)| last > self.position);
        mailbox.unread = remaining.map(|(first, last)| (first.max(self.position + 1), last));
    }
}

impl<I: Indexes> Drop for Cursor<I> {
    fn drop(&mut self) {
        self.hub
            .unsubscribe(self.topic, self.serial, &self.subscription);
    }
}

/// A position in one view's window, which is read as a [`Cursor`] is. Nothing is added to that
/// window and nothing leaves it.
pub struct Replay<I: Indexes = ()> {
    view: View<I>,
    topic: Topic,
    position: Revision,
    deferred: Excerpt<Event<I::Note>>,
}

impl<I: Indexes> View<I> {
    /// Reads the events on `topic` after `after`, which may not lie below the floor.
    pub fn replay(&self, topic: Topic, after: Revision) -> Replay<I> {
        assert!(after >= self.floor, "a replay began before its window");
        Replay {
            view: self.clone(),
            topic,
            position: after,
            deferred: Excerpt::default(),
        }
    }
}

#[allow(missing_docs)] // Each is described on `Cursor`.
impl<I: Indexes> Replay<I> {
    pub fn position(&self) -> Revision {
        self.position
    }

    pub fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    pub fn take_deferred(&mut self) -> Option<Event<I::Note>> {
        self.deferred
            .take_first(|event| event.may_concern(self.topic))
    }

    /// Returns [`Flow::More`] unless the visitor stopped it.
    pub fn read_through(
        &mut self,
        limit: Revision,
        visit: impl FnMut(&Event<I::Note>) -> Flow,
    ) -> Flow {
        let (view, through) = (&self.view, self.view.revision().min(limit));
        let positions = view.end_of(self.position)..view.end_of(through);
        let stop = visit_all(view, [self.topic; 2], positions, &mut self.deferred, visit);
        self.position = self.position.max(stop.unwrap_or(through));
        stop.map_or(Flow::More, |_| Flow::Enough)
    }
}

/// Visits the events on both `topics` at these positions. If the visitor stops it, it finishes that
/// revision and returns it.
fn visit_all<I: Indexes>(
    view: &View<I>,
    topics: [Topic; 2],
    positions: Range<usize>,
    deferred: &mut Excerpt<Event<I::Note>>,
    mut visit: impl FnMut(&Event<I::Note>) -> Flow,
) -> Option<Revision> {
    let mut stop = None;
    for (place, event) in view.search(topics, positions) {
        if stop.is_some_and(|last| event.revision > last) {
            break;
        }
        let flow = visit(event);
        if flow != Flow::More {
            stop = Some(event.revision);
        }
        if flow == Flow::Defer && deferred.is_empty() {
            *deferred = Excerpt::new(&view.window, place..view.end_of(event.revision));
        }
    }
    stop
}
