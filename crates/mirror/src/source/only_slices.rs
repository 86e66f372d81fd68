//! The source of an edge: each read's slice, with no copy to fall back to.

use std::sync::Arc;

use tidemark_history::{Reader, Revision};
use tidemark_kube::{Expiry, Read};
use tidemark_replica::CheckedRevision;

use super::{Abilities, Age, Past, Refusal, Source, State};
use crate::barrier::Wants;
use crate::views::IfNotYet;
use crate::{Hold, Index, Mirror, Unproven, View, Watch, slices};

pub struct OnlySlices(pub Arc<Mirror>);

impl OnlySlices {
    async fn slice(
        &self,
        read: &Read,
        wants: Wants,
        past: Option<Past>,
        age: Age,
    ) -> Result<Arc<View>, Refusal> {
        let (mirror, after) = (&self.0, past.map(|past| past.revision));
        if let Some(past) = past {
            mirror.own_view(Wants::Window, Age::Any).await?;
            if !past.may_use_slice {
                return Err(Unproven::TooWide.into());
            }
        }
        let slice = mirror.slice_view(read, wants, after, age, IfNotYet::AskAgain);
        match (slice.await?, after) {
            (Ok(view), _) => mirror.checked(view),
            (Err(slices::Refusal::TooOld(floor)), Some(asked)) => {
                mirror.checked(self.history().view())?;
                Err(Refusal::TooOld { asked, floor })
            }
            (Err(slices::Refusal::Full), _) => Err(Unproven::Full.into()),
            (Err(_), _) => Err(Unproven::TooWide.into()),
        }
    }
}

#[async_trait::async_trait]
impl Source for OnlySlices {
    async fn position(&self, age: Age) -> Result<Arc<View>, Refusal> {
        self.0.checked(self.0.own_view(Wants::Window, age).await?)
    }

    async fn state(&self, read: &Read, age: Age) -> Result<State, Refusal> {
        State::latest(self.slice(read, Wants::State, None, age).await?)
    }

    async fn past_state(&self, read: &Read, at: Past) -> Result<State, Refusal> {
        let view = self.slice(read, Wants::State, Some(at), Age::Any).await?;
        self.0.state_at(view, at.revision)
    }

    async fn forgotten_state(
        &self,
        _: &Read,
        _: CheckedRevision,
    ) -> Result<Option<State>, Refusal> {
        Err(Unproven::TooWide.into())
    }

    async fn changes(&self, read: &Read, after: Option<Past>) -> Result<Arc<View>, Refusal> {
        let age = after.map_or(Age::Fresh, |_| Age::Any);
        self.slice(read, Wants::Window, after, age).await
    }

    fn follow(&self, view: &View, read: &Read, after: Revision) -> Watch {
        assert!(view.indexes.is_of_slice(), "the window alone lacks changes");
        self.0.watch(view, read, after)
    }

    fn was_quiet_from(&self, view: &View, _: &Read, revision: Revision) -> bool {
        // The window has seen only some of the collection, so it proves nothing.
        (view.indexes.lease.as_ref()).is_some_and(|lease| lease.was_quiet_from(view, revision))
    }

    fn why_too_old(&self, revision: Revision) -> Expiry {
        match revision < self.0.first_revision() {
            true => Expiry::OtherHistory,
            false => Expiry::Compacted,
        }
    }

    /// A slice comes with all that its source knows of them.
    async fn fetch_events_of(&self, _: &View) {}

    fn history(&self) -> &Reader<Index> {
        self.0.history()
    }

    fn hold_window(&self, revision: Revision) -> Hold {
        self.0.holds.hold(revision)
    }

    fn abilities(&self) -> Abilities {
        Abilities {
            has_every_change: false,
            counts_forgotten_events: true,
            has_fallback: false,
        }
    }
}
