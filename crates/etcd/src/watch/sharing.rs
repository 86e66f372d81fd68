//! Encodes and compresses a batch of events once, for all the watches that would send the same bytes.
//!
//! Every cache follows its member with the same watch, so those form a group. The first of a group
//! to read past a revision makes a batch and leaves it here, and the others send that batch. A watch
//! that stands between two batches reads only as far as the next, and shares from there on.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::{KnownBases, Origin, Revision};
use tokio::sync::SetOnce;
use tokio::time::Instant;

/// Batches are kept for watches that lag, up to this age and this much memory for all groups.
const MAX_AGE: Duration = Duration::from_secs(10);
const MAX_BYTES: usize = 256 << 20;
/// What a batch costs besides its message.
const BYTES_PER_BATCH: usize = 256;
/// A large and busy group waits this long between batches. Each batch costs every watch a write to
/// its socket, and a longer one compresses better.
const REST: Duration = Duration::from_millis(2);
const LARGE_GROUP: usize = 4;

/// Everything about a watch that decides the bytes of its responses.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shape {
    pub key: Box<[u8]>,
    pub range_end: Box<[u8]>,
    pub watch_id: i64,
    pub wants_puts: bool,
    pub wants_deletes: bool,
    pub wants_previous: bool,
    /// The bases that its caller knows, if that takes values in their portable form.
    pub portable_for: Option<KnownBases>,
}

/// A group's events after some revision and up to `through`, of which there is at least one.
pub struct Batch {
    pub first: Revision,
    pub last: Revision,
    pub through: Revision,
    pub events: usize,
    /// The framed response. Its maker sets it without waiting for anything in between.
    pub message: SetOnce<Bytes>,
}

/// What a watch should do next.
pub enum Next {
    Send(Arc<Batch>),
    /// Read events for itself, but none beyond this revision.
    ReadThrough(Revision),
    RestUntil(Instant),
}

/// The last group that was formed for a shape, and the contents that it follows.
type Latest<N> = (Origin<N>, Weak<Group>);

/// One server's groups.
pub struct Groups<N> {
    by_shape: Mutex<BTreeMap<Shape, Latest<N>>>,
    kept: Arc<Mutex<Kept>>,
}

#[derive(Default)]
struct Kept {
    /// By group, and by the revision that the batch follows.
    batches: BTreeMap<(u64, Revision), Arc<Batch>>,
    /// The names of finished batches, oldest first, each with its time and size.
    order: VecDeque<((u64, Revision), Instant, usize)>,
    /// The sum of the sizes in `order`.
    bytes: usize,
    last_group: u64,
}

/// The watches of one shape on one history. Each holds one reference to it.
pub struct Group {
    id: u64,
    kept: Arc<Mutex<Kept>>,
    rests_until: Mutex<Option<Instant>>,
}

impl<N> Default for Groups<N> {
    fn default() -> Self {
        Self {
            by_shape: Mutex::default(),
            kept: Arc::default(),
        }
    }
}

impl<N> Groups<N> {
    /// `origin` names the contents that the watch follows. Once those have been replaced, the same
    /// revisions may stand for other events, so later watches form a new group.
    pub fn join(&self, shape: Shape, origin: Origin<N>) -> Arc<Group> {
        let mut groups = self.by_shape.lock();
        let alike = groups.get(&shape).filter(|(known, _)| *known == origin);
        if let Some(group) = alike.and_then(|(_, group)| group.upgrade()) {
            return group;
        }
        // Groups that have ended are swept out as the map doubles, not at every call.
        if groups.len().is_power_of_two() {
            groups.retain(|_, (_, group)| group.strong_count() > 0);
        }
        let mut kept = self.kept.lock();
        kept.last_group += 1;
        let group = Arc::new(Group {
            id: kept.last_group,
            kept: self.kept.clone(),
            rests_until: Mutex::default(),
        });
        groups.insert(shape, (origin, Arc::downgrade(&group)));
        group
    }
}

impl Group {
    /// Whether there is anybody to share with.
    pub fn has_company(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1
    }

    /// Decides for a watch at `position`. One that has a `limit` is answering a request for
    /// progress, and never rests.
    pub fn next(&self, position: Revision, limit: Option<Revision>) -> Next {
        let kept = self.kept.lock();
        let (here, end) = ((self.id, position), limit.unwrap_or(Revision(i64::MAX)));
        let mut before = kept.batches.range((self.id, Revision(i64::MIN))..=here);
        if let Some((_, batch)) = before.next_back()
            && position < batch.first
            && batch.through <= end
        {
            return Next::Send(batch.clone());
        }
        let after = (
            Bound::Excluded(here),
            Bound::Included((self.id, Revision(i64::MAX))),
        );
        if let Some((&(_, start), _)) = kept.batches.range(after).next() {
            return Next::ReadThrough(start.min(end));
        }
        match *self.rests_until.lock() {
            Some(until) if limit.is_none() && until > Instant::now() => Next::RestUntil(until),
            _ => Next::ReadThrough(end),
        }
    }

    /// Returns the batch to send for the events that a watch has just read after `after`. `encode` is
    /// not called if another watch read the same events a moment earlier.
    pub fn offer(
        &self,
        after: Revision,
        batch: Batch,
        encode: impl FnOnce() -> Bytes,
    ) -> Arc<Batch> {
        let (name, batch) = ((self.id, after), Arc::new(batch));
        let known = self
            .kept
            .lock()
            .batches
            .entry(name)
            .or_insert_with(|| batch.clone())
            .clone();
        let is_first = Arc::ptr_eq(&known, &batch);
        if !is_first && known.through == batch.through {
            assert_eq!(
                known.events, batch.events,
                "two watches of a group read different events"
            );
            return known;
        }
        let message = encode();
        if is_first {
            self.kept
                .lock()
                .account_for(name, BYTES_PER_BATCH + message.len());
        }
        let outcome = batch.message.set(message);
        assert!(outcome.is_ok(), "only its maker sets it");
        batch
    }

    /// Call when the group has caught up with writes that come quickly.
    pub fn rest(self: &Arc<Self>) {
        if Arc::strong_count(self) >= LARGE_GROUP {
            *self.rests_until.lock() = Some(Instant::now() + REST);
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        let own = (self.id, Revision(i64::MIN))..=(self.id, Revision(i64::MAX));
        self.kept
            .lock()
            .batches
            .extract_if(own, |_, _| true)
            .for_each(drop);
    }
}

impl Kept {
    fn account_for(&mut self, name: (u64, Revision), bytes: usize) {
        let now = Instant::now();
        self.order.push_back((name, now, bytes));
        self.bytes += bytes;
        while let Some((oldest, _, bytes)) = self
            .order
            .pop_front_if(|(_, made, _)| self.bytes > MAX_BYTES || now - *made > MAX_AGE)
        {
            self.batches.remove(&oldest);
            self.bytes -= bytes;
        }
    }
}
