//! The source of a full cache: its copy of all keys. A read that the copy cannot answer yet tries its
//! slice first, and falls back to waiting for the copy.

use std::sync::Arc;

use futures::FutureExt;
use tidemark_history::{Reader, Revision};
use tidemark_kube::{Expiry, Read};
use tidemark_replica::CheckedRevision;
use tokio::time::{Instant, timeout};

use super::{Abilities, Age, Past, Refusal, Source, State};
use crate::barrier::Wants;
use crate::timing::{BACKFILL_TIMEOUT, SHARED_PAST_PATIENCE};
use crate::views::IfNotYet;
use crate::{Hold, Index, Mirror, Unproven, View, Watch, slices};

pub struct FullCopy(pub Arc<Mirror>);

impl FullCopy {
    pub async fn copy(&self, wants: Wants, age: Age) -> Result<Arc<View>, Refusal> {
        self.0.checked(self.0.own_view(wants, age).await?)
    }

    /// The inner error says why the read has to fall back to the copy.
    async fn slice(
        &self,
        read: &Read,
        wants: Wants,
        after: Option<Revision>,
        age: Age,
        if_not_yet: IfNotYet,
    ) -> Result<Result<Arc<View>, slices::Refusal>, Refusal> {
        match (self.0.slice_view(read, wants, after, age, if_not_yet)).await? {
            Ok(view) => self.0.checked(view).map(Ok),
            refused => Ok(refused),
        }
    }

    /// A view with a floor at or below `past`, unless upstream has no events from that far back.
    pub async fn back_to(
        &self,
        read: &Read,
        wants: Wants,
        past: Past,
    ) -> Result<Arc<View>, Refusal> {
        let (mirror, revision) = (&self.0, past.revision);
        let own = mirror.own_view(Wants::Window, Age::Any).await?;
        let (has_state, is_late) = (own.has_state, own.floor > revision);
        let wants_state = wants == Wants::State;
        if !has_state && !wants_state {
            mirror.upstream.congestion.lock().note_resume(Instant::now);
        }
        if !is_late && (has_state || !wants_state) {
            return mirror.checked(own);
        }
        drop(own);
        // Boxed, because most resumes do not get here and all would pay for its size.
        Box::pin(self.fetch_back_to(read, wants, past, (has_state, is_late))).await
    }

    /// The same, for a mirror that lacks the state or whose window `is_late`.
    async fn fetch_back_to(
        &self,
        read: &Read,
        wants: Wants,
        past: Past,
        (has_state, is_late): (bool, bool),
    ) -> Result<Arc<View>, Refusal> {
        let (mirror, revision, wants_state) = (&self.0, past.revision, wants == Wants::State);
        if !wants_state && mirror.past_sharing.lock().admit(revision) {
            let shared = timeout(SHARED_PAST_PATIENCE, mirror.reach_back(revision)).await;
            if let Some(view) = shared.ok().filter(|view| view.floor <= revision) {
                return mirror.checked(view);
            }
        }
        let tries_slice = match has_state {
            // The past of all keys may have filled the window, while this reader's is short.
            true => is_late && !wants_state && revision < mirror.reach.extent().began,
            false => is_late || wants_state,
        };
        let slice = |if_not_yet| self.slice(read, wants, Some(revision), Age::Any, if_not_yet);
        // Only a past can be had at once in another way.
        let if_not_yet = match wants {
            Wants::State => IfNotYet::AskAgain,
            Wants::Window => IfNotYet::GiveUp,
        };
        let mut no_slice = None;
        if tries_slice && past.may_use_slice {
            match slice(if_not_yet).await? {
                Ok(view) => return Ok(view),
                Err(why) => no_slice = Some(why),
            }
        }
        // The widest slice is everything, whose past goes into the mirror's own window.
        if wants_state {
            mirror.own_view(Wants::State, Age::Any).await?;
        }
        let view = mirror.checked(match is_late {
            true => Box::pin(mirror.while_in_touch(mirror.reach_back(revision).map(Ok))).await?,
            false => mirror.history().view(),
        })?;
        if view.floor <= revision || mirror.why_too_old(revision) == Expiry::Compacted {
            return Ok(view);
        }
        // Upstream has not refused these events, so the reader is not "too old" while they may come.
        drop(view);
        if no_slice == Some(slices::Refusal::NotYet) {
            match slice(IfNotYet::AskAgain).await? {
                Ok(view) => return Ok(view),
                Err(why) => no_slice = Some(why),
            }
        }
        let is_refused = matches!(no_slice, Some(slices::Refusal::TooOld(_)));
        if no_slice == Some(slices::Refusal::Full) {
            Err(Unproven::Full.into())
        } else if !is_refused && mirror.has_failed_to_fetch(revision) {
            Err(Refusal::NotYet("the cache could not fetch older events"))
        } else {
            mirror.checked(mirror.history().view())
        }
    }
}

#[async_trait::async_trait]
impl Source for FullCopy {
    async fn position(&self, age: Age) -> Result<Arc<View>, Refusal> {
        self.copy(Wants::Window, age).await
    }

    async fn state(&self, read: &Read, age: Age) -> Result<State, Refusal> {
        if !self.history().view().has_state {
            let slice = self.slice(read, Wants::State, None, age, IfNotYet::AskAgain);
            let slice = slice.await?;
            self.0.upstream.congestion.lock().note_list(slice.is_err());
            if let Ok(view) = slice {
                return State::latest(view);
            }
        }
        State::latest(self.copy(Wants::State, age).await?)
    }

    async fn past_state(&self, read: &Read, at: Past) -> Result<State, Refusal> {
        let view = self.back_to(read, Wants::State, at).await?;
        self.0.state_at(view, at.revision)
    }

    async fn forgotten_state(
        &self,
        read: &Read,
        at: CheckedRevision,
    ) -> Result<Option<State>, Refusal> {
        self.copy(Wants::State, Age::Any).await?;
        let why = "the cache is still fetching the state that this list began with";
        let fetched = timeout(BACKFILL_TIMEOUT, self.0.old_state(&read.keys, at.get())).await;
        let view = fetched.or(Err(Refusal::NotYet(why)))?;
        view.map(State::latest).transpose()
    }

    async fn changes(&self, read: &Read, after: Option<Past>) -> Result<Arc<View>, Refusal> {
        match after {
            Some(past) => self.back_to(read, Wants::Window, past).await,
            None => self.copy(Wants::Window, Age::Fresh).await,
        }
    }

    fn follow(&self, view: &View, read: &Read, after: Revision) -> Watch {
        self.0.watch(view, read, after)
    }

    fn was_quiet_from(&self, view: &View, read: &Read, revision: Revision) -> bool {
        match &view.indexes.lease {
            Some(lease) => lease.was_quiet_from(view, revision),
            None => self.0.trimmed.lock().is_quiet_from(view, read, revision),
        }
    }

    fn why_too_old(&self, revision: Revision) -> Expiry {
        self.0.why_too_old(revision)
    }

    async fn fetch_events_of(&self, view: &View) {
        if !view.indexes.is_of_slice() {
            self.0.reach_back(view.revision() - 1).await;
        }
    }

    fn history(&self) -> &Reader<Index> {
        self.0.history()
    }

    fn hold_window(&self, revision: Revision) -> Hold {
        self.0.holds.hold(revision)
    }

    fn abilities(&self) -> Abilities {
        Abilities {
            has_every_change: true,
            counts_forgotten_events: true,
            has_fallback: false,
        }
    }
}
