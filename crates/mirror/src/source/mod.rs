//! Where the objects and changes of a read come from. A reader holds one [`Source`], and need not
//! know which: a full copy, slices, or a history that somebody else supplies.

mod earlier_past;
mod full_copy;
mod namespaces;
mod only_slices;

use std::sync::Arc;

use tidemark_history::{Reader, Revision};
use tidemark_kube::{Expiry, Read};
use tidemark_replica::CheckedRevision;
pub use tidemark_slices::Slice;

pub use self::earlier_past::EarlierOutcome;
use self::full_copy::FullCopy;
pub(crate) use self::namespaces::{KnownTransitions, ListedNamespaces};
use self::only_slices::OnlySlices;
use crate::{Hold, Index, Mirror, Snapshot, Unproven, View, Watch};

/// Answers reads with states and with changes. A view that it gives is exact for the read that it was
/// asked for, and may lack all other objects.
#[async_trait::async_trait]
pub trait Source: Send + Sync {
    /// Waits for a view that says how far the source is, and in which history. Read no objects from it.
    async fn position(&self, age: Age) -> Result<Arc<View>, Refusal>;

    /// Waits for the latest state of the objects that `read` may select.
    async fn state(&self, read: &Read, age: Age) -> Result<State, Refusal>;

    /// Waits for their state at a revision that the source has reached.
    async fn past_state(&self, read: &Read, at: Past) -> Result<State, Refusal>;

    /// The same for a later page, once [`Source::past_state`] has failed as too old.
    async fn forgotten_state(
        &self,
        read: &Read,
        at: CheckedRevision,
    ) -> Result<Option<State>, Refusal>;

    /// Waits for a view from which to follow the changes that `read` may select: those `after` a
    /// revision, or else from now on. If the older ones cannot be had, the view's floor says so.
    async fn changes(&self, read: &Read, after: Option<Past>) -> Result<Arc<View>, Refusal>;

    /// Follows the changes after `after`. `view` is one that this source has given for `read`, and that
    /// the caller has checked for unreadable values.
    fn follow(&self, view: &View, read: &Read, after: Revision) -> Watch;

    /// Whether the events before `view`'s floor are known to include none for `read` after
    /// `revision`, and at most one in it.
    fn was_quiet_from(&self, view: &View, read: &Read, revision: Revision) -> bool;

    /// Why the changes after `revision` could not be had, once an attempt has failed.
    fn why_too_old(&self, revision: Revision) -> Expiry;

    /// Tries to get the events of `view`'s own revision into the window, if that begins there.
    async fn fetch_events_of(&self, view: &View);

    /// The published window, in which every watch goes on.
    fn history(&self) -> &Reader<Index>;

    /// Keeps the changes from `revision` on from ageing out of the window.
    fn hold_window(&self, revision: Revision) -> Hold;

    /// Whether a restarted cache could get so little of the past that each second of a watcher's
    /// revision counts.
    fn has_short_past(&self) -> bool {
        false
    }

    /// When the last upgrade of kube-apiserver ended. It rises before the window reaches that revision.
    fn last_upgrade(&self) -> Revision {
        Revision(0)
    }

    /// Whether a client that resumed at `from` holds its objects as they are shown after the upgrades since.
    fn may_pass_upgrades(&self, _read: &Read, _from: Revision) -> bool {
        true
    }

    /// What sets it apart from other sources.
    fn abilities(&self) -> Abilities;
}

/// What a reader may count on.
#[derive(Clone, Copy, Debug)]
pub struct Abilities {
    /// Its window has every change, and not just those of readers that were following it by then.
    pub has_every_change: bool,
    /// If it has forgotten the events of a revision, asking for the later ones may show their number.
    pub counts_forgotten_events: bool,
    /// Another server answers the reads that this one cannot, as long as no answer has begun.
    pub has_fallback: bool,
}

/// How fresh a view must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    /// It holds every write that was acknowledged before the call.
    Fresh,
    /// It is of the store's present history, however stale.
    Any,
}

/// A revision that may have left the window. A reader can make one only of a revision that it has checked.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Past {
    /// The window has to reach back to this.
    pub revision: Revision,
    /// Whether the read's slice may supply what the window lacks. How far back that reaches depends on
    /// when its objects changed, which not every reader may find out.
    pub may_use_slice: bool,
}

impl Past {
    /// See the fields.
    pub fn new(revision: CheckedRevision, may_use_slice: bool) -> Self {
        Self {
            revision: revision.get(),
            may_use_slice,
        }
    }
}

/// Why a source has no answer, and so what its reader should do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// List again.
    TooOld {
        /// The revision that was asked for.
        asked: Revision,
        /// The oldest one that it has.
        floor: Revision,
    },
    /// Ask again later, or ask another cache.
    Unproven(Unproven),
    /// Ask again later. This says what the source is waiting for.
    NotYet(&'static str),
    /// Ask the fallback: see [`Abilities::has_fallback`].
    PassOn,
}

impl From<Unproven> for Refusal {
    fn from(why: Unproven) -> Self {
        Self::Unproven(why)
    }
}

/// Objects at one revision. None can be made from a view that has only a window, whose empty head
/// would pass for an empty collection.
#[non_exhaustive]
pub struct State {
    /// It may be at a later revision than `snapshot`.
    pub view: Arc<View>,
    /// The objects.
    pub snapshot: Snapshot,
}

impl State {
    /// The head of `view`.
    pub fn latest(view: Arc<View>) -> Result<Self, Refusal> {
        let snapshot = view.has_state.then(|| view.head.clone());
        let snapshot = snapshot.ok_or(Unproven::Filling)?;
        Ok(Self { view, snapshot })
    }

    /// The state at `revision`, which `view` has reached.
    pub fn at(view: Arc<View>, revision: Revision) -> Result<Self, Refusal> {
        let (asked, floor) = (revision, view.floor);
        let snapshot = match view.has_state {
            _ if revision < floor => None,
            true => view.snapshot_at(revision).ok(),
            // The history was replaced while the reader waited.
            false => return Err(Unproven::Filling.into()),
        };
        let snapshot = snapshot.ok_or(Refusal::TooOld { asked, floor })?;
        Ok(Self { view, snapshot })
    }
}

impl Mirror {
    /// What answers reads from this mirror's own objects.
    pub fn source(self: &Arc<Self>) -> Arc<dyn Source> {
        match self.is_edge() {
            true => Arc::new(OnlySlices(self.clone())),
            false => Arc::new(FullCopy(self.clone())),
        }
    }

    /// Like [`State::at`], for a revision that a client names. A window may reach back to the one just
    /// below its history's first, but the store never had that, so nothing may be read there.
    pub fn state_at(&self, view: Arc<View>, asked: Revision) -> Result<State, Refusal> {
        let floor = asked + 1;
        match self.skipped_revision(&view) == Some(asked) {
            true => Err(Refusal::TooOld { asked, floor }),
            false => State::at(view, asked),
        }
    }

    /// Every view that is read by collection goes through here.
    fn checked(&self, view: Arc<View>) -> Result<Arc<View>, Refusal> {
        match self.misses_objects() {
            true => Err(Unproven::WrongPrefix.into()),
            false => Ok(view),
        }
    }
}

#[test]
fn a_window_without_a_state_gives_no_state() {
    use tidemark_history::{History, HistoryId};

    let catalog = Arc::new(tidemark_kube::Catalog::new("/registry/", "").unwrap());
    let index = Index::assemble(catalog, Vec::new());
    let (asked, floor) = (Revision(4), Revision(5));
    let window = History::without_state(HistoryId(1), floor, index).reader();
    let refusal = |revision| State::at(window.view(), revision).err();
    assert_eq!(refusal(floor), Some(Unproven::Filling.into()));
    assert_eq!(refusal(asked), Some(Refusal::TooOld { asked, floor }));
}
