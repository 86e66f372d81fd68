//! Keeps, under the prefix, the set of kube-apiserver's defaults that clients may hold.
//!
//! New defaults change objects with no new revision, and a cache keeps nothing on disk. So a cache
//! adds its defaults to a [record] before it serves with them, and holds them by a lease in the store.
//! A cache with other defaults removes those that nobody holds, and each removal ends all older watches.
//!
//! The record arrives on the feed, and a kind's history [stops before](Permit) a removal. So a lease
//! decides only when informers list again, and a paused cache does no harm. See journal/new-defaults.md.

mod holder;
mod record;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_gateway::{Defaults, Ending, FloorNote, FormsNote, Recording};
use tidemark_history::Revision;
use tidemark_kube::Collection;
use tidemark_mirror::{Excerpt, Mirror, Snapshot};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use self::holder::Holder;
pub use self::record::Keys;

pub struct HeldDefaults {
    mirror: Arc<Mirror>,
    excerpt: Arc<Excerpt>,
    pub keys: Arc<Keys>,
    /// By name. Each has a receiver for each kind that is shown with it.
    held: Arc<Mutex<BTreeMap<String, watch::Sender<Recording>>>>,
    /// Cancelled when the cache stops.
    stopping: CancellationToken,
    /// Each holder has a receiver, until it has let go.
    holders: watch::Sender<()>,
}

impl HeldDefaults {
    pub fn new(mirror: Arc<Mirror>, excerpt: Arc<Excerpt>, keys: Keys) -> Self {
        Self {
            mirror,
            excerpt,
            keys: keys.into(),
            held: Arc::default(),
            stopping: CancellationToken::new(),
            holders: watch::Sender::new(()),
        }
    }

    /// See [`tidemark_gateway::Memory::release_defaults`].
    pub async fn release_all(&self) {
        self.stopping.cancel();
        self.holders.closed().await;
    }

    /// See [`tidemark_gateway::Memory::hold_defaults`].
    pub fn hold(&self, name: &str) -> watch::Receiver<Recording> {
        let mut held = self.held.lock();
        if let Some(recording) = held.get(name) {
            return recording.subscribe();
        }
        let (recording, receiver) = watch::channel(Recording::Pending);
        held.insert(name.to_owned(), recording.clone());
        let holder = Holder::new(
            self.mirror.clone(),
            self.excerpt.clone(),
            self.keys.clone(),
            name.to_owned(),
        );
        let (held, name) = (self.held.clone(), name.to_owned());
        let (stopping, running) = (self.stopping.clone(), self.holders.subscribe());
        tokio::spawn(async move {
            let release = async {
                loop {
                    recording.closed().await;
                    // Another kind may have taken them up meanwhile.
                    let mut held = held.lock();
                    if recording.is_closed() {
                        break held.remove(&name);
                    }
                }
            };
            tokio::select! {
                _ = release => holder.let_go().await,
                () = stopping.cancelled() => holder.let_go().await,
                never = holder.hold(&recording) => match never {},
            }
            drop(running);
        });
        receiver
    }
}

/// Tells one kind's history whether it may go on.
pub struct Permit {
    keys: Arc<Keys>,
    defaults: Defaults,
    floor_key: String,
    /// The floor that the history began with.
    floor: i64,
    /// The last write of the record that was found to allow it.
    allowed_by: Option<Revision>,
}

impl Permit {
    pub fn new(keys: Arc<Keys>, defaults: Defaults, resource: &str, floor: i64) -> Self {
        Self {
            floor_key: keys.floor_note(resource),
            floor,
            keys,
            defaults,
            allowed_by: None,
        }
    }

    /// Whether the kind's own note has a higher floor in `state`.
    pub fn has_floor_risen(&self, state: &Snapshot) -> bool {
        state.get(self.floor_key.as_bytes()).is_some_and(|stored| {
            let note = FloorNote::decode(&stored.value.read(), stored.mod_revision.0);
            note.since > self.floor
        })
    }

    /// Whether the history may be taken as far as `state`. Even a bookmark past a removal would let
    /// its watcher resume with the defaults that were removed.
    pub fn reaches(&mut self, state: &Snapshot) -> bool {
        let written_at = (state.get(self.keys.record.as_bytes())).map(|it| it.mod_revision);
        if written_at != self.allowed_by {
            let Defaults { name, since, .. } = &self.defaults;
            let record = self.keys.record_in(state);
            self.allowed_by = record.and_then(|(it, at)| it.allows(name, *since).then_some(at));
        }
        self.allowed_by.is_some()
    }

    /// How a history of `collection` ends that may not reach `state`. Its watchers try to resume if the
    /// kind may turn out to be exempt, and are otherwise told at once to list again.
    pub fn ending(&self, state: &Snapshot, collection: &Collection) -> Ending {
        let key = (self.keys).forms_note(&(collection.resource(), collection.version.clone()));
        let note = (state.get(key.as_bytes())).map(|it| FormsNote::decode(&it.value.read()));
        match note.is_some_and(|it| it.has_other_than(&self.defaults.name)) {
            true => Ending::Interrupted,
            false => Ending::Broken,
        }
    }
}
