//! The source of the namespaces that are not stored, but implied by the objects in them.
//!
//! Objects may be written to any namespace, so a get finds every name. A list has `default` and those
//! that hold objects. Each read has a small window of its own, which is derived from the mirror's. So
//! every cache gives the same events the same revisions, and a watch resumes at any of them.

mod derive;
mod known;
mod listed;

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_history::{Cursor, History, KeyRange, Reader, Revision};
use tidemark_kube::{Catalog, Collection, Expiry, Read, Verb};
use tidemark_replica::CheckedRevision;
use tokio::time::sleep;

use self::derive::{Transition, names_in, namespace};
pub use self::known::KnownTransitions;
pub use self::listed::ListedNamespaces;
use super::full_copy::FullCopy;
use super::{Abilities, Age, Past, Refusal, Source, State};
use crate::barrier::Wants;
use crate::index::group_of;
use crate::selection::{matches, watch_topic};
use crate::{Hold, Index, Mirror, Record, Snapshot, Unproven, View, Watch};

/// The events of all objects have to be looked at, so watches catch up in batches.
const CATCH_UP_PERIOD: Duration = Duration::from_millis(100);
/// A watcher that falls further behind than this, some 50,000 events, has to list again.
const MAX_WINDOW_BYTES: usize = 16 << 20;

/// Answers one read.
struct ImpliedNamespaces {
    mirror: Arc<Mirror>,
    /// Its catalog has namespaces alone.
    empty_index: Index,
    window: Arc<Mutex<Window>>,
    reader: Reader<Index>,
}

/// The changes to the namespaces since the view that the read got last.
struct Window {
    namespaces: Arc<Collection>,
    history: History<Index>,
    mirror: Arc<Mirror>,
    /// It makes the mirror's window wait for the next catch-up, and tells when its other watchers end.
    cursor: Option<Cursor<Index>>,
}

impl Mirror {
    /// What answers one read of `namespaces`, which the catalog [implies](Catalog::implies).
    pub fn implied_namespaces(self: &Arc<Self>, namespaces: &Arc<Collection>) -> Arc<dyn Source> {
        let catalog = Arc::new(Catalog::only(namespaces.clone()));
        let empty_index = Index::of_slices(catalog, self.era());
        let identity = self.history().view().identity;
        let history = History::without_state(identity, Revision(0), empty_index.clone());
        let reader = history.reader();
        let window = Arc::new(Mutex::new(Window {
            namespaces: namespaces.clone(),
            history,
            mirror: self.clone(),
            cursor: None,
        }));
        tokio::spawn(keep_up(Arc::downgrade(&window)));
        Arc::new(ImpliedNamespaces {
            mirror: self.clone(),
            empty_index,
            window,
            reader,
        })
    }
}

/// It ends with the read.
async fn keep_up(window: Weak<Mutex<Window>>) {
    loop {
        sleep(CATCH_UP_PERIOD).await;
        let Some(window) = window.upgrade() else {
            return;
        };
        window.lock().catch_up();
    }
}

impl Window {
    fn catch_up(&mut self) {
        let Some(cursor) = &mut self.cursor else {
            return;
        };
        // The view is taken first, so a cursor that still works shows that it continues the last one.
        let objects = self.mirror.history().view();
        if objects.has_state && cursor.skip_through(&objects).is_ok() {
            self.extend_to(&objects);
        } else {
            self.cursor = None;
            self.history.orphan(|_| true);
        }
    }

    fn extend_to(&mut self, objects: &View) {
        let draft = self.history.draft();
        // The mirror's floor can have passed revisions that had no events.
        let after = draft.revision().max(objects.floor);
        let floor = draft.floor_to_fit(MAX_WINDOW_BYTES);
        // The events of the watcher's own revision stay, since they decide whether it can resume there.
        let unwanted = self.history.read_by_all().map_or(floor, |it| it - 1);
        self.history.trim(floor.max(unwanted));
        for Transition {
            namespace,
            is_added,
        } in (self.mirror.known_transitions).after(after, &self.namespaces, objects)
        {
            if is_added {
                self.history.pass_on(namespace, None, false);
            } else {
                let tombstone = Record::tombstone(namespace.key.clone(), namespace.mod_revision);
                (self.history).pass_on(Arc::new(tombstone), Some(namespace), false);
            }
        }
        self.history.advance(objects.revision());
        self.history.publish();
    }
}

impl ImpliedNamespaces {
    /// Namespaces follow from all keys together, which an edge never has.
    fn copy(&self) -> Result<FullCopy, Refusal> {
        match self.mirror.is_edge() {
            true => Err(Unproven::TooWide.into()),
            false => Ok(FullCopy(self.mirror.clone())),
        }
    }

    /// A view of all objects, whose window reaches back to `revision` if that can be had.
    async fn objects_back_to(&self, read: &Read, revision: Revision) -> Result<Arc<View>, Refusal> {
        let past = Past {
            revision,
            may_use_slice: false,
        };
        let objects = self.copy()?.back_to(read, Wants::State, past).await?;
        Ok(State::latest(objects)?.view)
    }

    fn index_for(&self, objects: &View) -> Index {
        let mut index = self.empty_index.clone();
        index.era = objects.indexes.era;
        index
    }

    /// Makes the window begin after `after`, or as near to that as `objects` allows.
    fn start_window(&self, objects: &View, after: Revision) -> Arc<View> {
        let (head, window) = (objects.revision(), &mut *self.window.lock());
        let floor = after.clamp(objects.floor, head);
        let empty = History::without_state(objects.identity, floor, self.index_for(objects));
        window.history.restart(empty);
        window.extend_to(objects);
        let continues = |latest: &View| {
            latest.indexes.era == objects.indexes.era
                && Arc::ptr_eq(&latest.indexes.catalog, &objects.indexes.catalog)
        };
        let mut cursor = (self.mirror.history()).watch_keys(self.mirror.keys(), head, continues);
        // The first catch-up finds any failure again.
        _ = cursor.skip_through(objects);
        window.cursor = Some(cursor);
        self.reader.view()
    }

    fn state_of(&self, objects: &State, read: &Read) -> Result<State, Refusal> {
        let (view, revision) = (&objects.view, objects.snapshot.revision);
        let record = |name| namespace(read.collection(), name, revision);
        let snapshot = if let Verb::Get(_) = read.verb {
            let name = str::from_utf8(read.collection().name_of(&read.keys.start).name);
            Snapshot::from_sorted(revision, name.ok().and_then(record))
        } else {
            (self.mirror.listed_namespaces).get_or_make(view.origin(), revision, || {
                let names = names_in(&view.indexes.catalog, &objects.snapshot);
                Snapshot::from_sorted(revision, names.into_iter().filter_map(record))
            })?
        };
        let history = History::new(view.identity, snapshot, self.index_for(view));
        State::latest(Arc::new(history.draft().clone()))
    }
}

#[async_trait::async_trait]
impl Source for ImpliedNamespaces {
    async fn position(&self, age: Age) -> Result<Arc<View>, Refusal> {
        self.mirror.source().position(age).await
    }

    async fn state(&self, read: &Read, age: Age) -> Result<State, Refusal> {
        let objects = State::latest(self.copy()?.copy(Wants::State, age).await?)?;
        self.start_window(&objects.view, objects.view.revision());
        self.state_of(&objects, read)
    }

    async fn past_state(&self, read: &Read, at: Past) -> Result<State, Refusal> {
        let objects = self.objects_back_to(read, at.revision).await?;
        self.state_of(&self.mirror.state_at(objects, at.revision)?, read)
    }

    /// It would take the old state of every collection.
    async fn forgotten_state(
        &self,
        _: &Read,
        _: CheckedRevision,
    ) -> Result<Option<State>, Refusal> {
        Ok(None)
    }

    async fn changes(&self, read: &Read, after: Option<Past>) -> Result<Arc<View>, Refusal> {
        let objects = match after {
            Some(past) => self.objects_back_to(read, past.revision).await?,
            None => self.copy()?.copy(Wants::State, Age::Fresh).await?,
        };
        let after = after.map_or(objects.revision(), |past| past.revision);
        Ok(self.start_window(&objects, after))
    }

    fn follow(&self, view: &View, read: &Read, after: Revision) -> Watch {
        // Under the lock, so that the window cannot end between this check and the subscription.
        let (window, topic) = (self.window.lock(), watch_topic(view, read, after));
        let can_follow =
            |latest: &View| window.cursor.is_some() && latest.indexes.era == view.indexes.era;
        let group = Some(group_of(read.collection()));
        (self.reader.watch_in_group(group, topic, after, can_follow)).into()
    }

    fn was_quiet_from(&self, view: &View, read: &Read, revision: Revision) -> bool {
        let objects = self.mirror.history().view();
        if !objects.has_state || objects.indexes.era != view.indexes.era {
            return false;
        }
        if revision <= objects.floor && !were_forgotten_events_quiet(&objects, revision) {
            return false;
        }
        let after = (revision - 1).clamp(objects.floor, objects.revision());
        let all = (self.mirror.known_transitions).after(after, read.collection(), &objects);
        let mut missed = (all.iter().map(|it| &it.namespace))
            .filter(|it| it.mod_revision <= view.floor && matches(&read.selector, it));
        missed.next().is_none_or(|it| it.mod_revision == revision) && missed.next().is_none()
    }

    fn why_too_old(&self, revision: Revision) -> Expiry {
        self.mirror.why_too_old(revision)
    }

    async fn fetch_events_of(&self, view: &View) {
        self.mirror.reach_back(view.revision() - 1).await;
    }

    fn history(&self) -> &Reader<Index> {
        &self.reader
    }

    fn hold_window(&self, revision: Revision) -> Hold {
        self.mirror.holds.hold(revision)
    }

    fn abilities(&self) -> Abilities {
        Abilities {
            has_every_change: true,
            counts_forgotten_events: false,
            has_fallback: false,
        }
    }
}

/// Whether the events that have left the window changed no object in a namespace after `revision`, and
/// at most one in it.
fn were_forgotten_events_quiet(objects: &View, revision: Revision) -> bool {
    let sources = objects.indexes.catalog.sources_of_namespaces();
    let ranges = Vec::from_iter(sources.map(|it| KeyRange::prefix(it.prefix.as_bytes())));
    let mut changed = (ranges.iter()).filter(|it| objects.last_forgotten_in(it) >= revision);
    ranges.iter().all(|it| objects.was_quiet_in(it, revision)) && changed.nth(1).is_none()
}
