//! Which slices are held, who waits for which, and what to ask the sources next.
//!
//! It touches no socket and no clock. Readers arrive and depart, streams take [`Ask`]s and report
//! what became of them, and [`Table::tick`] lets time pass.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidemark_history::{Reader, Revision};
use tidemark_slices::{Slice, SliceId};
use tokio::sync::oneshot;

use super::{Lease, Membership, Outcome, Refusal, SliceHistory, Want, cut};
use crate::barrier::Probed;
use crate::index::{Index, View};
use crate::ticks::Ticks;
use crate::timing::SLICE_REVIEW;

/// What an entry takes beside its names and its contents.
const ENTRY_BYTES: usize = 400;
/// How many entries one arrival looks at to make room.
const EVICTION_STEPS: usize = 64;

/// One request to a source, which serves all who wait for a slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ask {
    /// It and the next number are free to be used as names on a stream.
    pub id: SliceId,
    pub slice: Arc<Slice>,
    /// All that those readers need.
    pub want: Want,
    /// Whether to fetch the state. An edge also does that to find out whether a range is too wide
    /// to follow.
    pub with_state: bool,
    /// Whether the feed should go on bringing the slice's events.
    pub follows: bool,
    /// The source is known to have nothing from before this.
    pub oldest: Revision,
    /// Where the feed began to follow the slice, if it does. It may not be cut before that.
    pub since: Option<Revision>,
    /// Whether to fetch the events of the latest revision, although no reader has asked for them.
    /// A list can be resumed from only if those are known.
    pub with_latest: bool,
}

/// Which streams take an ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// An edge's feed, the only one that can follow a slice.
    Feed,
    /// Any of the streams that fetch one owner's objects, or one key, side by side.
    Lane,
    /// Any of those that fetch all other slices, so that no node waits behind one of these.
    WideLane,
}

impl Route {
    pub const ALL: [Self; 3] = [Self::Feed, Self::Lane, Self::WideLane];
}

/// A place in a queue. On the feed wide slices come first, since they are few and have the most
/// readers. On a lane resumes do, since they are small.
type Place = (bool, SliceId);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Turn {
    #[default]
    Idle,
    Queued(Route, Place),
    Asked(SliceId),
}

#[derive(Default)]
struct Entry {
    waiting: BTreeMap<u64, (Want, oneshot::Sender<Outcome>)>,
    turn: Turn,
    /// Without a state, and with one. They are apart, so that a long past need not come with each
    /// state, nor a state with each longer past.
    contents: [Option<Arc<SliceHistory>>; 2],
    /// For each of those, the latest start from which it is known to be too large.
    too_large: [Option<Revision>; 2],
    oldest: Revision,
    /// It was too large with the events of the latest revision, which may have been a mass delete.
    spares_latest: bool,
    /// A lane's member has no index for it yet, while the feed's has.
    avoids_lanes: bool,
    membership: Option<Arc<Membership>>,
    /// Whether anybody has read it since its last review.
    is_used: bool,
    is_under_review: bool,
    /// Its place in [`Table::evictable`].
    filled: Option<u64>,
}

pub struct Table {
    /// The mirror's own history, which carries the slices on.
    window: Reader<Index>,
    is_edge: bool,
    /// Where the present feed began, if there is one.
    start: Option<Probed>,
    /// Once the mirror has its copy, no slice needs a state.
    has_copy: bool,
    entries: HashMap<Arc<Slice>, Entry>,
    /// One for each [`Route`].
    queues: [BTreeMap<Place, Arc<Slice>>; Route::ALL.len()],
    /// Every entry that a source has answered for, once: when it is due, and the revision at which
    /// it was put here. Any other entry goes with its last reader.
    reviews: VecDeque<(Ticks, Revision, Arc<Slice>)>,
    /// The entries with contents, oldest first.
    evictable: BTreeMap<u64, Arc<Slice>>,
    leaves: Vec<SliceId>,
    /// The slices that the feed has stopped following while they may have had watchers.
    dropped: Vec<SliceId>,
    bytes: Arc<AtomicUsize>,
    max_bytes: usize,
    serial: u64,
    now: Ticks,
}

impl Entry {
    /// The answer to `want`, if no source need be asked.
    fn answer(&self, want: Want, window: &View) -> Option<Outcome> {
        let lease = |contents| {
            let membership = self.membership.clone();
            Some(Ok(Lease {
                contents,
                membership,
            }))
        };
        let after = want.after.unwrap_or(window.revision() - 1);
        let is_in_window = |it: &Arc<Membership>| it.since.max(window.floor) <= after;
        if !want.state && self.membership.as_ref().is_some_and(is_in_window) {
            return lease(None);
        }
        let mut held = self.contents[usize::from(want.state)..].iter().flatten();
        let found = held.find(|contents| contents.serves(window, want));
        if found.is_some() {
            return lease(found.cloned());
        }
        if want.after.is_some_and(|after| after < self.oldest) {
            return Some(Err(Refusal::TooOld(self.oldest)));
        }
        let start = Some(want.after.unwrap_or(Revision(i64::MAX)));
        (start <= self.too_large[usize::from(want.state)]).then_some(Err(Refusal::NeedsCopy))
    }

    /// Answers the readers for whom `answer` has an outcome.
    fn release(&mut self, answer: impl Fn(&Self, Want) -> Option<Outcome>) {
        for (ticket, (want, tell)) in std::mem::take(&mut self.waiting) {
            match answer(self, want) {
                Some(outcome) => _ = tell.send(outcome),
                None => _ = self.waiting.insert(ticket, (want, tell)),
            }
        }
    }

    fn is_being_read(&self) -> bool {
        let mut contents = self.contents.iter().flatten();
        contents.any(|contents| Arc::strong_count(contents) > 1)
    }
}

impl Table {
    pub fn new(window: Reader<Index>, is_edge: bool) -> Self {
        Self {
            window,
            is_edge,
            start: None,
            has_copy: false,
            entries: HashMap::new(),
            queues: Default::default(),
            reviews: VecDeque::new(),
            evictable: BTreeMap::new(),
            leaves: Vec::new(),
            dropped: Vec::new(),
            bytes: Arc::default(),
            max_bytes: usize::MAX,
            serial: 0,
            now: 0,
        }
    }

    /// Answers a reader through `tell`. If that has to wait, it returns the reader's ticket.
    pub fn arrive(
        &mut self,
        slice: &Arc<Slice>,
        want: Want,
        tell: oneshot::Sender<Outcome>,
    ) -> Option<u64> {
        let window = self.window.view();
        let known = self.entries.get_mut(slice).and_then(|entry| {
            entry.is_used = true;
            entry.answer(want, &window)
        });
        let outcome = match known {
            None if want.state && self.has_copy => Some(Err(Refusal::NeedsCopy)),
            None if !self.make_room() => Some(Err(Refusal::Full)),
            known => known,
        };
        if let Some(outcome) = outcome {
            _ = tell.send(outcome);
            return None;
        }
        let ticket = self.next_serial();
        let entry = self.entries.entry(slice.clone()).or_insert_with(|| {
            self.bytes.fetch_add(entry_bytes(slice), Relaxed);
            Entry::default()
        });
        entry.waiting.insert(ticket, (want, tell));
        self.settle(slice);
        Some(ticket)
    }

    /// Forgets a reader that has stopped waiting.
    pub fn depart(&mut self, slice: &Slice, ticket: u64) {
        if let Some(entry) = self.entries.get_mut(slice) {
            entry.waiting.remove(&ticket);
            self.settle(slice);
        }
    }

    pub fn has_asks(&self, route: Route) -> bool {
        self.start.is_some() && !self.queues[route as usize].is_empty()
    }

    /// The next thing to ask a source. Report what became of it.
    pub fn take_ask(&mut self, route: Route, start: Probed) -> Option<Ask> {
        // A stream of an earlier feed may take a moment to stop.
        self.start.filter(|present| *present == start)?;
        let ((is_narrow, id), slice) = self.queues[route as usize].pop_first()?;
        let entry = self.entries.get_mut(&slice).expect("it is queued");
        entry.turn = Turn::Asked(id);
        let wants = || entry.waiting.values().map(|(want, _)| *want);
        let follows = self.is_edge && entry.membership.is_none();
        // A fleet's states are most of the bytes. They come over the lanes once the feed follows their
        // slices, so that they hold up no event and are decoded on several cores.
        let defers_state = follows && is_narrow && slice.filter.is_some();
        let state = wants().next().expect("somebody waits").state && !defers_state;
        let mut alike = wants().filter(|want| want.state == state);
        let mut starts = Vec::from_iter(alike.clone().filter_map(|want| want.after));
        starts.sort_unstable();
        // Once a past was too large, the middle one is tried: either answer settles half the readers.
        let after = match entry.too_large[usize::from(state)] {
            Some(_) => starts.get(starts.len().saturating_sub(1) / 2).copied(),
            None => starts.first().copied(),
        };
        let spares_previous = !state && after.is_some() && alike.all(|want| want.spares_previous);
        Some(Ask {
            id,
            want: Want {
                state,
                after,
                spares_previous,
            },
            with_state: state || (follows && !is_narrow),
            follows,
            oldest: entry.oldest,
            since: entry.membership.as_ref().map(|it| it.since),
            with_latest: after.is_none() && !entry.spares_latest,
            slice,
        })
    }

    /// What contents count their memory in.
    pub fn meter(&self) -> Arc<AtomicUsize> {
        self.bytes.clone()
    }

    /// Takes the answer to `ask`. `since` is where the feed began to follow it, if it was to.
    pub fn joined(&mut self, ask: &Ask, contents: SliceHistory, since: Option<Revision>) {
        // What is already on its way may go beyond the limit, but only so far. If no other slice is
        // held, no later attempt would find more room.
        let is_overfull =
            !self.make_room() && self.bytes() / 2 > self.max_bytes && !self.evictable.is_empty();
        let is_needless = ask.with_state && self.has_copy;
        let (window, filled) = (self.window.view(), self.next_serial());
        let Some(entry) = self.answered(ask) else {
            self.leaves.extend(since.map(|_| ask.id));
            return;
        };
        if let Some(since) = since {
            entry.membership = Some(Arc::new(Membership::new(ask.id, since)));
        }
        if is_overfull {
            entry.release(|_, _| Some(Err(Refusal::Full)));
        } else if !is_needless {
            entry.contents[usize::from(ask.with_state)] = Some(Arc::new(contents));
            entry.release(|entry, want| entry.answer(want, &window));
            if let Some(earlier) = entry.filled.replace(filled) {
                self.evictable.remove(&earlier);
            }
            self.evictable.insert(filled, ask.slice.clone());
        }
        self.settle(&ask.slice);
    }

    /// The source found `ask` too large.
    pub fn too_large(&mut self, ask: &Ask) {
        let from = match ask.want.after {
            // Any shorter past may fit.
            Some(after) => after,
            None if ask.with_latest => return self.learn(ask, |entry| entry.spares_latest = true),
            // If the feed cannot follow it, its state is of no use either.
            None if ask.follows => return self.not_cut(ask),
            None => Revision(i64::MAX),
        };
        self.learn(ask, |entry| {
            entry.too_large[usize::from(ask.want.state)] = Some(from);
        });
    }

    /// The source cannot cut this slice at all.
    pub fn not_cut(&mut self, ask: &Ask) {
        self.learn(ask, |entry| entry.too_large = [Some(Revision(i64::MAX)); 2]);
    }

    /// The source has the slice's events only after `oldest`.
    pub fn too_old(&mut self, ask: &Ask, oldest: Revision) {
        self.learn(ask, |entry| entry.oldest = entry.oldest.max(oldest));
    }

    /// Puts back an ask that has had no answer.
    pub fn put_back(&mut self, ask: &Ask) {
        if let Some(entry) = self.asked(ask) {
            entry.turn = Turn::Idle;
            self.settle(&ask.slice);
        }
    }

    /// The member cannot cut `ask` yet. On an edge, what was asked of a lane goes to the feed, whose
    /// member follows the slice already.
    pub fn not_yet(&mut self, ask: &Ask, route: Route) {
        let has_feed = self.is_edge && route != Route::Feed;
        match self.asked(ask).filter(|_| has_feed) {
            Some(entry) => entry.avoids_lanes = true,
            None => return self.refuse(ask, Refusal::NotYet),
        }
        self.put_back(ask);
    }

    /// Refuses those who wait for `ask`, and remembers nothing.
    pub fn refuse(&mut self, ask: &Ask, why: Refusal) {
        if let Some(entry) = self.asked(ask) {
            entry.release(|_, _| Some(Err(why)));
        }
        self.put_back(ask);
    }

    pub fn has_leaves(&self) -> bool {
        !self.leaves.is_empty()
    }

    /// The slices that the feed need not follow any more.
    pub fn take_leaves(&mut self) -> Vec<SliceId> {
        std::mem::take(&mut self.leaves)
    }

    /// The slices that a new stream has to follow.
    pub fn followed(&mut self) -> Vec<(SliceId, Arc<Slice>)> {
        self.leaves.clear();
        let slices = self.reviews.iter().map(|(_, _, slice)| slice);
        let followed = |slice: &Arc<Slice>| {
            let membership = self.entries[slice].membership.as_ref()?;
            Some((membership.id, slice.clone()))
        };
        slices.filter_map(followed).collect()
    }

    /// Has every state and past fetched again when it is next read. The feed goes on with its slices.
    pub fn drop_contents(&mut self) {
        self.for_each(|entry| entry.contents = Default::default());
    }

    /// Has the past of `slice` fetched again, unless the window goes on from where its source cut it.
    pub fn drop_past_cut_before_window(&mut self, slice: &Slice) {
        if let Some(entry) = self.entries.get_mut(slice) {
            let floor = self.window.view().floor;
            entry.contents[0].take_if(|it| it.cut_at < floor);
        }
    }

    /// Forgets the followed slices that the feed no longer brings every event of. Whoever waits for
    /// one has it joined anew.
    pub fn drop_followed(&mut self, is_dropped: impl Fn(SliceId, &Slice) -> bool) {
        let leaves = std::mem::take(&mut self.leaves);
        let followed = self.followed().into_iter();
        self.leaves = leaves;
        for (id, slice) in followed.filter(|(id, slice)| is_dropped(*id, slice)) {
            let entry = self.entries.get_mut(&slice).expect("it is followed");
            entry.membership.take().inspect(|it| it.lose());
            entry.contents = Default::default();
            if let Turn::Queued(route, place) = std::mem::take(&mut entry.turn) {
                self.queues[route as usize].remove(&place);
            }
            self.leaves.push(id);
            self.dropped.push(id);
            self.settle(&slice);
        }
    }

    /// The slices whose watchers have to end before the window moves on.
    pub fn take_dropped(&mut self) -> Vec<SliceId> {
        std::mem::take(&mut self.dropped)
    }

    /// The mirror has its copy, which serves all who need a state.
    pub fn drop_states(&mut self) {
        self.has_copy = true;
        self.for_each(|entry| {
            entry.contents[1] = None;
            entry.release(|_, want| want.state.then_some(Err(Refusal::NeedsCopy)));
        });
    }

    /// Lets the streams of the feed that began at `start` take asks.
    pub fn open(&mut self, start: Probed) {
        self.start = Some(start);
    }

    /// Forgets all that the sources have said, since the next window will not continue this one.
    pub fn close(&mut self) {
        self.start = None;
        self.reviews.clear();
        self.evictable.clear();
        self.leaves.clear();
        self.for_each(|entry| {
            entry.membership.take().inspect(|it| it.lose());
            entry.release(|_, _| Some(Err(Refusal::NotYet)));
            let queued = Some(entry.turn).filter(|turn| matches!(turn, Turn::Queued(..)));
            *entry = Entry::default();
            entry.turn = queued.unwrap_or_default();
        });
    }

    /// Lets one tick pass. The slices may take `max_bytes` from now on.
    pub fn tick(&mut self, max_bytes: usize) {
        (self.now, self.max_bytes) = (self.now + 1, max_bytes);
        while let Some((_, earlier, slice)) = self.reviews.pop_front_if(|it| it.0 <= self.now) {
            self.review(&slice, earlier);
        }
        self.make_room();
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Drops what nobody has used since the last review, which was at revision `earlier`.
    fn review(&mut self, slice: &Arc<Slice>, earlier: Revision) {
        let entry = self.entries.get_mut(slice).expect("it is under review");
        let is_used = std::mem::take(&mut entry.is_used) || entry.turn != Turn::Idle;
        (entry.too_large, entry.oldest, entry.spares_latest) = Default::default();
        if is_used || entry.is_being_read() {
            // Whoever asked for its past has had until now to read that.
            let contents = entry.contents.iter().flatten();
            contents.for_each(|contents| contents.trim(earlier - 1));
        } else {
            entry.contents = Default::default();
            if let Some(filled) = entry.filled.take() {
                self.evictable.remove(&filled);
            }
            let left = entry.membership.take_if(|it| Arc::strong_count(it) == 1);
            self.leaves.extend(left.map(|it| it.id));
        }
        entry.is_under_review = entry.membership.is_some() || entry.filled.is_some();
        match entry.is_under_review {
            true => self.schedule_review(slice),
            false => self.settle(slice),
        }
    }

    fn schedule_review(&mut self, slice: &Arc<Slice>) {
        let (due, head) = (self.now + SLICE_REVIEW, self.window.view().revision());
        self.reviews.push_back((due, head, slice.clone()));
    }

    /// Drops the oldest contents that nobody is reading, and then such entries, while there are too
    /// many. Returns whether that was enough.
    ///
    /// Streams add to the count from other threads. It stops just under the limit, so it must not look
    /// again once it has found room.
    fn make_room(&mut self) -> bool {
        for _ in 0..EVICTION_STEPS {
            if self.bytes() <= self.max_bytes {
                return true;
            }
            let Some((_, slice)) = self.evictable.pop_first() else {
                break;
            };
            let later = self.next_serial();
            let entry = self.entries.get_mut(&slice).expect("it has contents");
            // Dropping them under a reader would free nothing, and the next would get a second copy.
            entry.filled = entry.is_being_read().then_some(later);
            match entry.filled {
                Some(later) => _ = self.evictable.insert(later, slice),
                None => entry.contents = Default::default(),
            }
        }
        for _ in 0..EVICTION_STEPS.min(self.reviews.len()) {
            if self.bytes() <= self.max_bytes {
                return true;
            }
            let Some((due, earlier, slice)) = self.reviews.pop_front() else {
                break;
            };
            let entry = self.entries.get_mut(&slice).expect("it is under review");
            let is_busy = entry.turn != Turn::Idle || entry.is_being_read();
            entry.is_used = is_busy;
            match is_busy && due > self.now {
                true => self.reviews.push_back((due, earlier, slice)),
                false => self.review(&slice, earlier),
            }
        }
        self.bytes() <= self.max_bytes
    }

    fn learn(&mut self, ask: &Ask, note: impl FnOnce(&mut Entry)) {
        let window = self.window.view();
        if let Some(entry) = self.answered(ask) {
            note(entry);
            entry.release(|entry, want| entry.answer(want, &window));
            self.settle(&ask.slice);
        }
    }

    /// The entry that waits for `ask`, unless the table was closed since.
    fn asked(&mut self, ask: &Ask) -> Option<&mut Entry> {
        let entry = self.entries.get_mut(&ask.slice)?;
        (entry.turn == Turn::Asked(ask.id)).then_some(entry)
    }

    /// The same, for an answer that is worth remembering.
    fn answered(&mut self, ask: &Ask) -> Option<&mut Entry> {
        let entry = self.asked(ask)?;
        entry.turn = Turn::Idle;
        if !std::mem::replace(&mut entry.is_under_review, true) {
            self.schedule_review(&ask.slice);
        }
        self.entries.get_mut(&ask.slice)
    }

    /// Keeps an entry in the queue exactly while it has readers that no ask is out for, and in the
    /// table only while it has a purpose.
    fn settle(&mut self, slice: &Slice) {
        let id = self.next_serial();
        let (key, entry) = self.entries.get_key_value(slice).expect("it is held");
        let turn = match (entry.turn, entry.waiting.is_empty()) {
            (Turn::Idle, false) => {
                let is_bulk =
                    entry.membership.is_some() && slice.filter.is_some() && !entry.avoids_lanes;
                let wants_state = entry.waiting.values().all(|(want, _)| want.state);
                let (route, is_later) = match self.is_edge && !is_bulk {
                    true => (Route::Feed, cut::is_narrow(slice)),
                    false if cut::is_of_one_node(slice) => (Route::Lane, wants_state),
                    false => (Route::WideLane, wants_state),
                };
                let place = (is_later, id);
                self.queues[route as usize].insert(place, key.clone());
                Turn::Queued(route, place)
            }
            (Turn::Queued(route, place), true) => {
                self.queues[route as usize].remove(&place);
                Turn::Idle
            }
            (turn, _) => turn,
        };
        if turn == Turn::Idle && !entry.is_under_review {
            self.entries.remove(slice);
            self.bytes.fetch_sub(entry_bytes(slice), Relaxed);
        } else {
            self.entries.get_mut(slice).expect("it is held").turn = turn;
        }
    }

    /// In an order that does not depend on the hasher's keys, so that a simulation repeats.
    fn for_each(&mut self, change: impl Fn(&mut Entry)) {
        let entries = self.entries.iter();
        let first_ticket = |entry: &Entry| entry.waiting.keys().next().copied();
        let mut all = Vec::from_iter(entries.map(|(slice, it)| (first_ticket(it), slice.clone())));
        all.sort_unstable_by_key(|(ticket, _)| *ticket);
        for (_, slice) in all {
            change(self.entries.get_mut(&slice).expect("it was just seen"));
            self.settle(&slice);
        }
    }

    /// Even numbers, since an ask may take two names on a stream.
    fn next_serial(&mut self) -> u64 {
        self.serial += 2;
        self.serial
    }
}

fn entry_bytes(slice: &Slice) -> usize {
    ENTRY_BYTES + cut::name_bytes(slice)
}
