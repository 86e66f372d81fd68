//! The events that wait for one stream, and how far they are complete.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidemark_history::{Event, Revision};
use tidemark_kv::packed::Frame;
use tokio::sync::Notify;
use tonic::Status;

/// Events that are still in the window cost a stream only their entries. It may keep this much of
/// those that have left it.
const MAX_BYTES_BEHIND_WINDOW: usize = 32 << 20;

/// Some consecutive events of a stream. Streams that are due the same ones share it.
pub struct Delivery<N> {
    /// Each with whether the holder may lack the version that it replaced.
    pub events: Vec<(Event<N>, bool)>,
    /// The stream's position after them.
    pub through: Revision,
    /// Of the versions that are to be sent.
    pub bytes: usize,
    /// Present if several streams share it. The first of them to send it compresses it.
    pub frame: Option<OnceLock<Frame>>,
}

/// Why a source has stopped filling a mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ended {
    /// The history was replaced, or the source itself fell behind the window.
    Restarted,
    /// The stream's reader fell behind the window.
    TooSlow,
}

/// Where the source leaves one stream's events.
pub struct Mailbox<N> {
    queue: Mutex<Queue<N>>,
    /// Notified when there are events, an end, or progress that was asked for.
    pub news: Notify,
}

struct Queue<N> {
    deliveries: VecDeque<Arc<Delivery<N>>>,
    through: Revision,
    /// All progress is news until this is reached.
    reach: Revision,
    /// How many of the first deliveries have left the window, and their bytes.
    behind_window: (usize, usize),
    ended: Option<Ended>,
}

impl<N> Mailbox<N> {
    pub(super) fn new(through: Revision) -> Self {
        Self {
            queue: Mutex::new(Queue {
                deliveries: VecDeque::new(),
                through,
                reach: through,
                behind_window: (0, 0),
                ended: None,
            }),
            news: Notify::new(),
        }
    }

    /// Adds all of the stream's events up to `through`, and possibly the first of the next revision.
    pub fn deliver(&self, delivery: Option<Arc<Delivery<N>>>, through: Revision) {
        let mut queue = self.queue.lock();
        if queue.ended.is_some() {
            return;
        }
        queue.deliveries.extend(delivery);
        let is_news = !queue.deliveries.is_empty() || queue.through < queue.reach.min(through);
        queue.through = through;
        if is_news {
            self.news.notify_one();
        }
    }

    /// Ends the stream if it keeps too much of what has left the window.
    pub fn note_floor(&self, floor: Revision) {
        let mut queue = self.queue.lock();
        let (mut count, mut bytes) = queue.behind_window;
        while let Some(delivery) = queue.deliveries.get(count)
            && delivery.through < floor
        {
            count += 1;
            bytes += (delivery.events.iter())
                .flat_map(|(event, _)| event.versions())
                .map(|version| version.bytes())
                .sum::<usize>();
        }
        queue.behind_window = (count, bytes);
        drop(queue);
        if bytes > MAX_BYTES_BEHIND_WINDOW {
            self.end(Ended::TooSlow);
        }
    }

    /// Drops what waits, and tells the stream why.
    pub fn end(&self, why: Ended) {
        let mut queue = self.queue.lock();
        queue.ended.get_or_insert(why);
        queue.deliveries.clear();
        self.news.notify_one();
    }

    /// Asks to hear of all progress up to `revision`. Returns whether any is still to come.
    pub fn reach(&self, revision: Revision) -> bool {
        let mut queue = self.queue.lock();
        queue.reach = queue.reach.max(revision);
        queue.through < revision
    }

    /// The position after all that it holds.
    pub fn through(&self) -> Revision {
        self.queue.lock().through
    }

    /// Takes the deliveries for one message, of those that lie within `limit`, and gives the position
    /// after it. The message is either one shared delivery, or others of about `bytes` together.
    pub fn take(&self, limit: Revision, bytes: usize) -> Result<Taken<N>, Ended> {
        let mut queue = self.queue.lock();
        queue.ended.map_or(Ok(()), Err)?;
        let (mut deliveries, mut length) = (Vec::<Arc<Delivery<N>>>::new(), 0);
        while let Some(next) = queue.deliveries.pop_front_if(|next| {
            let is_alone = |it: &Delivery<N>| it.frame.is_some();
            let fits = |last: &Arc<_>| length < bytes && !is_alone(last) && !is_alone(next);
            next.events[0].0.revision <= limit && deliveries.last().is_none_or(fits)
        }) {
            length += next.bytes;
            deliveries.push(next);
        }
        queue.behind_window = (0, 0);
        let next = queue.deliveries.front();
        let through = next.map_or(queue.through, |next| next.events[0].0.revision - 1);
        Ok((deliveries, through.min(limit)))
    }
}

/// See [`Mailbox::take`].
pub type Taken<N> = (Vec<Arc<Delivery<N>>>, Revision);

impl From<Ended> for Status {
    fn from(why: Ended) -> Self {
        match why {
            Ended::Restarted => Self::unavailable("tidemark: the slices must be joined again"),
            Ended::TooSlow => Self::resource_exhausted(
                "tidemark: the stream was read too slowly, and fell behind the history",
            ),
        }
    }
}
