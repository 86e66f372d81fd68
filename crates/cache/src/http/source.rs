//! Where a call's views come from: the mirror, or the history of what kube-apiserver has shown.
//!
//! In front of kube-apiserver the mirror's values are never served. Each kind has a history of its
//! own there, with the mirror's keys and revisions and kube-apiserver's bytes.

use std::convert::Infallible;
use std::sync::Arc;

use tidemark_history::{Reader, Revision};
use tidemark_kube::{Catalog, Status, Verb};
use tidemark_mirror::selection::watch_topic;
use tidemark_mirror::{Hold, Index, Need, Unproven, View, Watch};

use super::Call;

/// One kind as kube-apiserver has shown it. Each method means what the mirror's of that name does.
#[async_trait::async_trait]
pub trait ShownKind: Send + Sync {
    /// It holds this one kind.
    fn catalog(&self) -> &Catalog;

    /// The published history.
    fn history(&self) -> &Reader<Index>;

    /// Waits for a view that holds every write acknowledged before this call.
    async fn fresh_view(&self, wanted: Wanted) -> Result<Arc<View>, Unshown>;

    /// A view of the store's present history, however stale.
    async fn any_view(&self, wanted: Wanted) -> Result<Arc<View>, Unshown>;

    /// Extends the window towards `revision`, and returns a view from after the attempt.
    async fn reach_back(&self, revision: Revision) -> Arc<View>;

    /// Whether the kind has no event between `revision` and the window, and at most one in it.
    fn was_quiet_from(&self, revision: Revision) -> bool;

    /// Keeps the changes from `revision` on from ageing.
    fn hold_window(&self, revision: Revision) -> Hold;
}

/// What a read needs of a kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// Only the window.
    Changes,
    /// One object.
    Object,
    /// The whole state.
    State,
}

/// Why there is no view of a kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unshown {
    /// The mirror has none.
    Unproven(Unproven),
    /// kube-apiserver is expected to show what is missing soon.
    NotYet,
    /// kube-apiserver had better answer this read itself.
    PassOn,
}

impl From<Unproven> for Unshown {
    fn from(why: Unproven) -> Self {
        Self::Unproven(why)
    }
}

impl Call {
    /// The history that the read is answered from.
    pub fn history(&self) -> &Reader<Index> {
        match &self.shown {
            Some(kind) => kind.history(),
            None => self.api.mirror.history(),
        }
    }

    pub async fn reach_back(&self, revision: Revision) -> Arc<View> {
        match &self.shown {
            Some(kind) => kind.reach_back(revision).await,
            None => self.api.mirror.reach_back(revision).await,
        }
    }

    /// Keeps the changes after a state for as long as that is being sent.
    pub fn hold_window(&self, revision: Revision) -> Hold {
        match &self.shown {
            Some(kind) => kind.hold_window(revision),
            None => self.api.mirror.hold_window(revision),
        }
    }

    pub fn was_quiet_from(&self, view: &View, revision: Revision) -> bool {
        match &self.shown {
            Some(kind) => kind.was_quiet_from(revision),
            None => (self.api.mirror).was_quiet_from(view, &self.read, revision),
        }
    }

    /// Follows the changes after `after` that the read may select.
    pub fn cursor(&self, view: &View, after: Revision) -> Result<Watch, Status> {
        let cursor = match &self.shown {
            None => self.api.mirror.watch(view, &self.read, after),
            Some(kind) => {
                let topic = watch_topic(view, &self.read, after);
                let can_follow = |latest: &View| latest.indexes.era == view.indexes.era;
                (kind.history())
                    .watch_in_group(None, topic, after, can_follow)
                    .into()
            }
        };
        self.require_current_definitions().map(|()| cursor)
    }

    /// Waits for a view of a shown kind. `is_fresh` says whether it must pass the barrier.
    pub(super) async fn shown_view(
        &self,
        kind: &dyn ShownKind,
        is_fresh: bool,
        need: Need<'_>,
    ) -> Result<Arc<View>, Status> {
        let wanted = match (need, self.read.verb) {
            (Need::ObjectsOf(_), Verb::Get(_)) => Wanted::Object,
            (Need::ObjectsOf(_) | Need::Everything, _) => Wanted::State,
            _ => Wanted::Changes,
        };
        let viewing = match is_fresh {
            true => kind.fresh_view(wanted),
            false => kind.any_view(wanted),
        };
        match self
            .hold(async { Ok::<_, Infallible>(viewing.await) })
            .await?
        {
            Ok(view) => self.noted(view),
            Err(Unshown::Unproven(why)) => Err(self.unproven(why)),
            Err(Unshown::NotYet) => {
                Err(self.retry_later("the cache is waiting for kube-apiserver"))
            }
            Err(Unshown::PassOn) => Err(Status::not_shown()),
        }
    }
}
