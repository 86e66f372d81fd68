//! Builds a kind's history from two sources: the store names each key and revision, and
//! kube-apiserver shows the bytes. The history reaches a revision only when every event up to it
//! has been shown. Nothing here touches a socket or a clock.
//!
//! Until the list comes, the history has a window and no state. It then needs the version that each
//! event replaced as well, and so do events from before its start, for watchers that resume. Most
//! writes change no label or selectable field, and there the new version stands in for the old one.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_gateway::{Ending, Unfetched, Version};
use tidemark_history::{History, Key, KeyRange, Revision};
use tidemark_kube::Expiry;
use tidemark_mirror::{Event, Index, Record, Snapshot, Trimmed, View};

use super::admit::{Admitter, Listed};
use super::comparison::Unlike;
use super::quiet::Quiet;
use super::replayed::ShownVersions;

/// An event that the watch has not shown after this many ticks is fetched by itself, unless the
/// watch is still bringing earlier ones. Fetches would only slow a busy kube-apiserver further.
pub const OVERDUE_TICKS: usize = 4;
/// How long kube-apiserver may refuse to show one event, before the history starts over
/// or its past ends there.
pub const STALLED_TICKS: usize = 40;
const MAX_PENDING_EVENTS: usize = 500_000;
/// How far ahead versions are fetched. The search may begin again at each tick, and through a whole backlog
/// it would leave a slow cache no time to work that off.
pub const LOOKAHEAD_EVENTS: usize = 4096;
/// The most versions that are fetched because no watch will show them. An idle kube-apiserver takes
/// 10 s over so many and a busy one a minute, so starting over is quicker.
pub const MAX_GAP_EVENTS: usize = 16_384;
/// How long kube-apiserver may be away, or too busy to show one event. Starting over would cost it a list,
/// and every watcher one too.
pub const BUSY_TICKS: usize = 1200;
/// The most events from before its start that a history takes on. Each that kube-apiserver no longer
/// replays costs a fetch or two.
pub const MAX_PAST_EVENTS: usize = 300_000;
/// What an event that waits takes besides its object.
pub const EVENT_OVERHEAD_BYTES: usize = 384;
/// Even with a small window, this much may wait for the other source.
const MIN_BACKLOG_BYTES: usize = 64 << 20;

/// A version, or a deletion.
type Id = (Revision, Key);

#[derive(Clone)]
enum Shown {
    /// For a deletion, those of the last version.
    Bytes(Bytes),
    Admitted(Arc<Record>),
}

/// A version to fetch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Want {
    pub key: Key,
    /// When it was written.
    pub revision: Revision,
    /// The latest revision at which it is known to have been the key's version.
    pub at: Revision,
    is_for_past: bool,
}

pub struct Matcher {
    history: History<Index>,
    admitter: Admitter,
    /// The store's state after all of `pending`.
    stored: Snapshot,
    /// The store's events that the history has yet to take, oldest first.
    pending: VecDeque<Event>,
    /// The store's events from after `past_floor` up to the history's floor, oldest first.
    past: VecDeque<Event>,
    past_floor: Revision,
    /// The window cannot be extended below this.
    lowest: Revision,
    why_no_lower: Expiry,
    quiet: Quiet,
    /// As of the history's head.
    unlike: Unlike,
    shown: BTreeMap<Id, Shown>,
    /// The revisions at which the watch has shown an event, until the store has confirmed them.
    claims: VecDeque<Revision>,
    /// The watch will show every event after this revision.
    watched_after: Option<Revision>,
    /// The revision of the watch's latest event, and the ticks since, until it is overdue itself.
    last_watched: Option<(Revision, usize)>,
    /// While a list is awaited, a revision that it will not be older than.
    list_from: Option<Revision>,
    /// The list, until the history has reached its revision.
    listed: Option<Listed>,
    /// Whether kube-apiserver has given the list, and has not been lost since.
    is_supplied: bool,
    /// Whether somebody has use for a window without a state.
    is_window_wanted: bool,
    /// Whether kube-apiserver has refused a fetch since the history last took an event.
    was_refused: bool,
    /// The same for the past.
    was_past_refused: bool,
    asked: HashSet<Id>,
    /// How many of `pending` from the front, and of `past` from the back, need nothing more asked for.
    searched: (usize, usize),
    /// The revision of `stored` at each of the last few ticks.
    named_at_ticks: VecDeque<Revision>,
    /// No watch is expected to bring anything, so a version is overdue at the next tick.
    pub are_watches_stalled: bool,
    /// For how long the oldest of `pending` and the newest of `past` have been waiting.
    stalled_ticks: usize,
    past_stalled_ticks: usize,
    /// How much of the former has passed since `was_refused`.
    refused_ticks: usize,
    has_changed: bool,
}

impl Matcher {
    /// Starts `history` over, after revision `start` of the mirror's history.
    pub fn new(
        mut history: History<Index>,
        admitter: Admitter,
        mirror: &View,
        start: Revision,
    ) -> Self {
        let mut index = Index::assemble(admitter.catalog.clone(), Vec::new());
        index.era = mirror.indexes.era;
        history.restart(History::without_state(mirror.identity, start, index));
        history.keep_track_of_forgotten();
        Self {
            history,
            admitter,
            stored: Snapshot::from_sorted(start, []),
            pending: VecDeque::new(),
            past: VecDeque::new(),
            past_floor: start,
            lowest: Revision(0),
            why_no_lower: Expiry::Window,
            quiet: Quiet::after(start),
            unlike: Unlike::default(),
            shown: BTreeMap::new(),
            claims: VecDeque::new(),
            watched_after: None,
            last_watched: None,
            list_from: Some(start),
            listed: None,
            is_supplied: false,
            is_window_wanted: false,
            was_refused: false,
            was_past_refused: false,
            asked: HashSet::new(),
            searched: (0, 0),
            named_at_ticks: VecDeque::new(),
            are_watches_stalled: false,
            stalled_ticks: 0,
            past_stalled_ticks: 0,
            refused_ticks: 0,
            has_changed: false,
        }
    }

    /// The history, with the changes that [`Matcher::publish`] has yet to show.
    pub fn draft(&self) -> &View {
        self.history.draft()
    }

    pub fn publish(&mut self) {
        if std::mem::take(&mut self.has_changed) {
            self.history.publish();
        }
    }

    /// Tells every watcher that it is too old.
    pub fn abandon(&mut self) {
        let (view, catalog) = (self.draft(), self.admitter.catalog.clone());
        let index = Index::assemble(catalog, Vec::new());
        let empty = History::without_state(view.identity, view.revision(), index);
        self.history.restart(empty);
    }

    pub fn stored(&self) -> &Snapshot {
        &self.stored
    }

    pub fn unlike(&self) -> &Unlike {
        &self.unlike
    }

    pub fn quiet(&self) -> Quiet {
        self.quiet
    }

    /// The window cannot be extended below this.
    pub fn lowest(&self) -> Revision {
        self.lowest
    }

    pub fn why_no_lower(&self) -> Expiry {
        self.why_no_lower
    }

    /// Every event after this revision is in the window, or on its way there.
    pub fn past_floor(&self) -> Revision {
        self.past_floor
    }

    /// Whether the state is that of the kube-apiserver which now shows the kind.
    pub fn is_listed(&self) -> bool {
        self.is_supplied && self.listed.is_none()
    }

    /// For how long the history has been waiting for its next change to be shown.
    pub fn stalled_ticks(&self) -> usize {
        self.stalled_ticks
    }

    /// The revision of the newest change that the history has yet to take.
    pub fn last_pending(&self) -> Option<Revision> {
        self.pending.back().map(|event| event.revision)
    }

    /// How many events the history has yet to take: those after its head, and those before its floor.
    pub fn backlog(&self) -> (usize, usize) {
        (self.pending.len(), self.past.len())
    }

    /// How many of the versions that the past wrote have yet to be shown.
    pub fn unshown_past(&self) -> usize {
        let written = self.past.iter().filter_map(Event::current);
        written.filter(|it| !self.has(it)).count()
    }

    /// The revision of the watch's latest event, unless the watch has been silent for a while.
    pub fn last_watched(&self) -> Option<Revision> {
        self.last_watched.map(|(revision, _)| revision)
    }

    /// Whether kube-apiserver has refused to show the change that the history needs next.
    pub fn is_stuck_on_a_refusal(&self) -> bool {
        self.was_refused && !self.pending.is_empty()
    }

    /// Takes the kind's next events in the store, and the store's state after them.
    pub fn name(&mut self, events: Vec<Event>, stored: Snapshot) {
        self.pending.extend(events);
        self.stored = stored;
    }

    /// Takes the kind's events from after `floor` up to [`Matcher::past_floor`].
    pub fn name_past(&mut self, floor: Revision, events: Vec<Event>) {
        let window = self.history.draft();
        let replaced = window.events(window.floor, window.revision());
        for record in replaced.filter_map(|event| event.previous.clone()) {
            self.shown.insert(id_of(&record), Shown::Admitted(record));
        }
        self.quiet
            .note_older(floor, events.iter().map(|event| event.revision));
        events
            .into_iter()
            .rev()
            .for_each(|event| self.past.push_front(event));
        self.past_floor = floor;
        if let Some(excess) = self.past.len().checked_sub(MAX_PAST_EVENTS + 1) {
            self.limit_past(self.past[excess].revision, Expiry::Window);
        }
    }

    /// Gives up on the events up to `revision`.
    pub fn limit_past(&mut self, revision: Revision, why: Expiry) {
        if revision > self.lowest {
            (self.lowest, self.why_no_lower) = (revision, why);
        }
        self.past_floor = self.past_floor.max(revision.min(self.draft().floor));
        self.past.retain(|event| event.revision > revision);
    }

    /// Takes kube-apiserver's word for the revisions of all events from after `floor` up to
    /// [`Matcher::past_floor`], which the store has compacted away.
    pub fn note_compacted_past(&mut self, floor: Revision, revisions: &[Revision]) {
        self.quiet.note_older(floor, revisions.iter().copied());
    }

    /// Another kube-apiserver shows the kind from now on. Its list will be at or past `revision`.
    pub fn await_list(&mut self, revision: Revision) {
        self.lose_supply();
        self.list_from = Some(revision);
    }

    pub fn lose_supply(&mut self) {
        (self.list_from, self.listed, self.is_supplied) = (None, None, false);
        self.watch_after(None);
    }

    pub fn watch_after(&mut self, revision: Option<Revision>) {
        (self.watched_after, self.searched) = (revision, (0, 0));
    }

    /// Fails if the watch begins too long after the last one ended.
    pub fn check_gap(&self) -> Result<(), Ending> {
        let gap = (self.pending.iter()).take_while(|it| Some(it.revision) <= self.watched_after);
        let mut unshown = gap.filter(|event| event.current().is_some_and(|it| !self.has(it)));
        unshown
            .nth(MAX_GAP_EVENTS)
            .map_or(Ok(()), |_| Err(Ending::Broken))
    }

    pub fn want_window(&mut self) {
        if !std::mem::replace(&mut self.is_window_wanted, true) {
            self.searched = (0, 0);
        }
    }

    pub fn take_list(&mut self, listed: Listed) {
        (self.listed, self.is_supplied, self.searched) = (Some(listed), true, (0, 0));
    }

    /// Takes an event of the watch.
    pub fn take_event(&mut self, version: Version) {
        self.claims.push_back(Revision(version.revision));
        self.last_watched = Some((Revision(version.revision), 0));
        self.take_version(version);
    }

    /// Takes versions of the past that has been named.
    pub fn take_replayed(&mut self, ShownVersions { admitted, raw }: ShownVersions) {
        for record in admitted {
            self.shown
                .entry(id_of(&record))
                .or_insert(Shown::Admitted(record));
        }
        raw.into_iter().for_each(|it| self.take_version(it));
    }

    /// Takes a version or a deletion that may be of use.
    pub fn take_version(&mut self, version: Version) {
        let id = (Revision(version.revision), self.admitter.key(&version));
        let view = self.draft();
        if id.0 > view.revision() || !view.has_state || !self.past.is_empty() {
            self.shown.entry(id).or_insert(Shown::Bytes(version.object));
        }
    }

    /// Takes the outcome of fetching `want`.
    pub fn take_fetched(
        &mut self,
        want: Want,
        fetched: Result<Version, Unfetched>,
    ) -> Result<(), Ending> {
        self.asked.remove(&(want.revision, want.key));
        match fetched {
            Ok(version) if version.revision == want.revision.0 => self.take_version(version),
            Ok(_) | Err(Unfetched::Absent) => return Err(Ending::Elsewhere),
            Err(Unfetched::Compacted) if want.is_for_past => {
                // The latest event that needs it is the one that replaced it, unless it is the last.
                let needs =
                    |event: &&Event| event.versions().any(|it| it.mod_revision == want.revision);
                if let Some(event) = self.past.iter().rfind(needs) {
                    self.limit_past(event.revision, Expiry::Compacted);
                }
            }
            Err(Unfetched::Compacted) => return Err(Ending::Broken),
            // It is asked for again after the next tick.
            Err(Unfetched::Failed) => {}
            Err(Unfetched::Refused) if want.is_for_past => self.was_past_refused = true,
            Err(Unfetched::Refused) => self.was_refused = true,
        }
        Ok(())
    }

    /// Moves the history as far as has been shown, in both directions.
    pub fn advance(&mut self) -> Result<(), Ending> {
        loop {
            if self
                .listed
                .as_ref()
                .is_some_and(|it| it.state.revision <= self.reachable())
            {
                self.move_head();
                self.install()?;
            }
            if !self.take_next_revision() {
                break;
            }
        }
        self.move_head();
        while self.take_past() {}
        let view = self.history.draft();
        while let Some(claim) = self.claims.pop_front_if(|claim| *claim <= view.revision()) {
            if claim > view.floor && view.events(claim - 1, claim).len() == 0 {
                return Err(Ending::Elsewhere);
            }
        }
        if view.has_state && self.past.is_empty() {
            while let Some(oldest) = self.shown.first_entry()
                && oldest.key().0 <= view.revision()
            {
                oldest.remove();
            }
        }
        Ok(())
    }

    /// The revision up to which nothing is pending.
    fn reachable(&self) -> Revision {
        let next = self.pending.front();
        next.map_or(self.stored.revision, |event| event.revision - 1)
    }

    fn move_head(&mut self) {
        self.has_changed |= self.reachable() > self.draft().revision();
        self.history.advance(self.reachable());
    }

    fn take_next_revision(&mut self) -> bool {
        let has_state = self.draft().has_state;
        let first = self.pending.front().map(|event| event.revision);
        let events = || {
            self.pending
                .iter()
                .take_while(|it| Some(it.revision) == first)
        };
        if first.is_none() || !events().all(|event| self.is_shown(event, !has_state)) {
            return false;
        }
        for _ in 0..events().count() {
            let event = self.pending.pop_front().expect("it was counted");
            let (record, previous) = self.admit(&event, !has_state);
            self.unlike.note(&record, &event.record);
            match has_state {
                true => drop(self.history.change(record)),
                false => self.history.pass_on(record, previous, false),
            }
            let is_done_with =
                |old: &Arc<Record>| self.past.is_empty() && old.mod_revision < event.revision;
            if let Some(replaced) = event.previous.filter(is_done_with) {
                self.shown.remove(&id_of(&replaced));
            }
            self.searched.0 = self.searched.0.saturating_sub(1);
        }
        (self.has_changed, self.was_refused) = (true, false);
        (self.stalled_ticks, self.refused_ticks) = (0, 0);
        true
    }

    fn take_past(&mut self) -> bool {
        let unshown = self.past.iter().rfind(|event| !self.is_shown(event, true));
        let floor = unshown.map_or(self.past_floor, |event| event.revision);
        let is_lower = floor < self.draft().floor;
        if is_lower {
            let shown = self
                .past
                .split_off(self.past.partition_point(|it| it.revision <= floor));
            self.searched.1 = self.searched.1.saturating_sub(shown.len());
            // Newest first, since a deletion may be all that shows the version before it.
            let changes = Vec::from_iter(shown.iter().rev().map(|event| self.admit(event, true)));
            self.history.prepend(floor, changes.into_iter().rev());
            (
                self.has_changed,
                self.past_stalled_ticks,
                self.was_past_refused,
            ) = (true, 0, false);
        }
        is_lower
    }

    /// Makes the list the state, if it names the same keys and revisions as the store, and shows each
    /// object as the watchers have been shown it.
    fn install(&mut self) -> Result<(), Ending> {
        let Listed {
            mut state,
            mut index,
        } = self.listed.take().expect("there is a list");
        let view = self.history.draft();
        if state.revision < view.floor {
            return Err(Ending::Broken);
        }
        // kube-apiserver takes in a transaction's changes one at a time, so a list may have only some.
        let own = view.events(view.floor.max(state.revision - 1), state.revision);
        let is_listed = |event: &Event| {
            state.get(&event.record.key).map(|it| it.mod_revision)
                == event.current().map(|it| it.mod_revision)
        };
        let is_split = own.len() > 1;
        let unlisted = Vec::from_iter(own.filter(|it| is_split && !is_listed(it)));
        for event in (unlisted.into_iter()).chain(view.events(state.revision, view.revision())) {
            let replaced = state.set(&event.record.key, event.current().cloned());
            index.change(replaced.as_deref(), &event.record);
        }
        state.revision = view.revision();
        let mut stored = self.stored.clone();
        for event in self.pending.iter().rev() {
            stored.set(&event.record.key, event.previous.clone());
        }
        let keys = KeyRange::prefix(self.admitter.collection().prefix.as_bytes());
        if !stored
            .range(&keys)
            .map(|it| id_of(it))
            .eq(state.records().iter().map(|it| id_of(it)))
        {
            return Err(Ending::Elsewhere);
        }
        let mut pairs = view.head.records().iter().zip(state.records().iter());
        if !pairs.all(|(held, listed)| self.admitter.are_alike(held, listed)) {
            return Err(Ending::Redefined);
        }
        // A listed version has not been compared yet if the mirror had a later one by then.
        let pairs = (state.records().iter().zip(stored.range(&keys)))
            .map(|(shown, stored)| (self.admitter.shared(stored, shown), stored));
        self.unlike = Unlike::among(pairs);
        index.era = view.indexes.era;
        index.take_over_window(&view.indexes);
        self.history.set_state(state, index);
        (self.list_from, self.has_changed) = (None, true);
        Ok(())
    }

    fn has(&self, stored: &Record) -> bool {
        self.shown.contains_key(&id_of(stored)) || self.in_state(stored).is_some()
    }

    fn in_state(&self, stored: &Record) -> Option<&Arc<Record>> {
        let held = self.draft().head.get(&stored.key);
        held.filter(|it| it.mod_revision == stored.mod_revision)
    }

    fn is_shown(&self, event: &Event, needs_previous: bool) -> bool {
        event.current().is_none_or(|it| self.has(it))
            && !(needs_previous && self.lacks_previous(event))
    }

    fn lacks_previous(&self, event: &Event) -> bool {
        let is_in_deletion = || event.current().is_none() && self.has(&event.record);
        (event.previous.as_ref()).is_some_and(|it| !self.has(it) && !is_in_deletion())
            && !self.admitter.keeps_selection(event)
    }

    /// The new version or tombstone of an event that has been shown, and the version before it.
    fn admit(&mut self, event: &Event, needs_previous: bool) -> (Arc<Record>, Option<Arc<Record>>) {
        let previous = event.previous.as_ref().filter(|_| needs_previous);
        if event.current().is_some() {
            let record = self.version(&event.record);
            let previous = previous.map(|it| match self.has(it) {
                true => self.version(it),
                false => record.clone(),
            });
            return (record, previous);
        }
        if let (Some(last), Some(previous)) =
            (self.shown.get(&id_of(&event.record)).cloned(), previous)
        {
            self.shown.entry(id_of(previous)).or_insert(last);
        }
        (event.record.clone(), previous.map(|it| self.version(it)))
    }

    fn version(&mut self, stored: &Arc<Record>) -> Arc<Record> {
        let id = id_of(stored);
        let record = match (self.in_state(stored), self.shown.get(&id)) {
            (Some(record), _) | (None, Some(Shown::Admitted(record))) => return record.clone(),
            (None, Some(Shown::Bytes(object))) => self.admitter.record(stored, object),
            (None, None) => unreachable!("it has been shown"),
        };
        self.shown.insert(id, Shown::Admitted(record.clone()));
        record
    }

    /// The next version that nothing but a fetch will show. It is given once, until its outcome is in.
    pub fn next_want(&mut self, is_for_past: bool) -> Option<Want> {
        loop {
            let event = match is_for_past {
                false => self.pending.get(self.searched.0)?,
                true => self
                    .past
                    .get(self.past.len().checked_sub(self.searched.1 + 1)?)?,
            };
            let (searched, next) = match is_for_past {
                false => (self.searched.0, self.pending.front()?),
                true => (self.searched.1, self.past.back()?),
            };
            // The next revision is taken whole, however many events it has.
            if searched >= LOOKAHEAD_EVENTS && event.revision != next.revision {
                return None;
            }
            match self.want_of(event, is_for_past) {
                Some(want) => {
                    self.asked.insert((want.revision, want.key.clone()));
                    return Some(want);
                }
                None if is_for_past => self.searched.1 += 1,
                None => self.searched.0 += 1,
            }
        }
    }

    fn want_of(&self, event: &Event, is_for_past: bool) -> Option<Want> {
        let overdue = match self.are_watches_stalled {
            true => self.named_at_ticks.back().copied(),
            false => (self.named_at_ticks.len() > OVERDUE_TICKS).then(|| self.named_at_ticks[0]),
        };
        let overdue = overdue.map(|it| self.last_watched.map_or(it, |(last, _)| it.min(last)));
        let coming_after = (self.watched_after.filter(|_| !is_for_past))
            .map(|after| overdue.map_or(after, |it| it.max(after)));
        let is_coming = |revision| coming_after.is_some_and(|after| revision > after);
        let want = |stored: &Arc<Record>, at| {
            let is_open = !is_coming(stored.mod_revision) && !self.asked.contains(&id_of(stored));
            (is_open && !self.has(stored)).then(|| Want {
                key: stored.key.clone(),
                revision: stored.mod_revision,
                at,
                is_for_past,
            })
        };
        let needs_previous = is_for_past
            || !self.draft().has_state
                && (self.listed.as_ref()).map_or(self.is_window_wanted, |it| {
                    event.revision <= it.state.revision
                });
        let is_deletion_coming = event.current().is_none() && is_coming(event.revision);
        let previous = (event.previous.as_ref())
            .filter(|_| needs_previous && !is_deletion_coming && self.lacks_previous(event));
        (event.current().and_then(|it| want(it, event.revision)))
            .or_else(|| want(previous?, event.revision - 1))
    }

    /// Whether the first revision of `events` needs a fetch that is not under way.
    fn is_first_unasked<'a>(
        &self,
        events: impl Iterator<Item = &'a Event>,
        is_for_past: bool,
    ) -> bool {
        let mut first = None;
        events
            .take_while(|event| *first.get_or_insert(event.revision) == event.revision)
            .any(|event| self.want_of(event, is_for_past).is_some())
    }

    /// Call a few times a second.
    pub fn tick(&mut self) -> Result<(), Ending> {
        self.named_at_ticks.push_back(self.stored.revision);
        if self.named_at_ticks.len() > OVERDUE_TICKS + 1 {
            self.named_at_ticks.pop_front();
        }
        self.last_watched = (self.last_watched)
            .map(|(revision, ticks)| (revision, ticks + 1))
            .filter(|(_, ticks)| *ticks <= OVERDUE_TICKS);
        // Versions may have become overdue, and fetches may have failed. But a search unpacks each event,
        // which takes a slow cache longer than a tick. So it begins again only when it has to.
        if self.is_first_unasked(self.pending.iter(), false) {
            self.searched.0 = 0;
        }
        if self.is_first_unasked(self.past.iter().rev(), true) {
            self.searched.1 = 0;
        }
        let count = |ticks: usize, is_waiting: bool| if is_waiting { ticks + 1 } else { 0 };
        self.stalled_ticks = count(self.stalled_ticks, !self.pending.is_empty());
        self.refused_ticks = count(self.refused_ticks, self.is_stuck_on_a_refusal());
        self.was_past_refused &= !self.past.is_empty();
        let is_answering = self.is_supplied || self.was_past_refused;
        self.past_stalled_ticks = count(
            self.past_stalled_ticks,
            is_answering && !self.past.is_empty(),
        );
        if self.past_stalled_ticks > STALLED_TICKS {
            self.limit_past(self.draft().floor, Expiry::FetchFailed);
        }
        let has_waited_enough =
            self.stalled_ticks > BUSY_TICKS || self.refused_ticks > STALLED_TICKS;
        match has_waited_enough || self.pending.len() > MAX_PENDING_EVENTS {
            true => Err(Ending::Broken),
            false => Ok(()),
        }
    }

    /// Fails if too much is held for one source while the other is away: the store's events that
    /// have not been shown, versions that the store has not named, and a window that awaits its list.
    pub fn check_backlog(&self, window_limit: usize) -> Result<(), Ending> {
        let view = self.draft();
        let unshown = self.pending.iter().map(|event| event.record.value.len());
        let unnamed = self
            .shown
            .range((view.revision() + 1, Key::from(&[][..]))..);
        let unnamed = unnamed.map(|(_, shown)| match shown {
            Shown::Bytes(object) => object.len(),
            Shown::Admitted(record) => record.value.len(),
        });
        let waiting = unshown.chain(unnamed).map(|it| it + EVENT_OVERHEAD_BYTES);
        let untrimmed =
            (self.list_from).map_or(0, |_| view.window_bytes.saturating_sub(window_limit));
        match waiting.sum::<usize>() + untrimmed > backlog_limit(window_limit) {
            true => Err(Ending::Broken),
            false => Ok(()),
        }
    }

    pub fn history(&self) -> &History<Index> {
        &self.history
    }

    /// Drops the window's events up to `floor`, but none that a list will have to be brought past.
    pub fn trim(&mut self, floor: Revision, trimmed: &Mutex<Trimmed>) {
        let view = self.history.draft();
        let floor = floor
            .min(self.list_from.unwrap_or(floor))
            .min(view.revision());
        if floor > view.floor {
            self.quiet
                .note_trimmed(view.events(view.floor, floor).map(|it| it.revision));
            trimmed.lock().note(view, floor);
            self.history.trim(floor);
            self.limit_past(floor, Expiry::Window);
            self.has_changed = true;
        }
    }
}

/// How many bytes may wait beside a window of this limit.
pub fn backlog_limit(window_limit: usize) -> usize {
    window_limit.max(MIN_BACKLOG_BYTES)
}

fn id_of(record: &Record) -> Id {
    (record.mod_revision, record.key.clone())
}
