//! Fetches a slice's past for an edge or a cache behind this one, as for a client of its own.

use std::sync::Arc;

use tidemark_history::Revision;
use tidemark_slices::source::EarlierPast;
use tidemark_slices::{Refusal, Slice};

use super::Age;
use crate::barrier::Wants;
use crate::slices::{self, Want};
use crate::{Index, Mirror};

/// The start of a join's past, or what to answer that join.
pub type EarlierOutcome = Result<EarlierPast<Index>, Refusal>;

impl Mirror {
    /// Asks upstream for the events of `slice` from `after` into the window.
    pub async fn earlier_past(&self, slice: Slice, after: Revision) -> EarlierOutcome {
        let fetching = async { Ok(self.fetch_earlier_past(slice.into(), after).await) };
        (self.while_in_touch(fetching).await).unwrap_or(Err(Refusal::NotYet))
    }

    async fn fetch_earlier_past(&self, slice: Arc<Slice>, after: Revision) -> EarlierOutcome {
        let want = Want {
            state: false,
            after: Some(after),
            spares_previous: false,
        };
        let (origin, doubts) = (
            self.history().view().origin(),
            self.upstream.members.doubts(),
        );
        let first = self.first_revision();
        if after < first {
            return Err(Refusal::TooOld(first));
        }
        self.slices
            .with(|table| table.drop_past_cut_before_window(&slice));
        let lease = self
            .slices
            .lease(&slice, want)
            .await
            .map_err(|why| match why {
                slices::Refusal::TooOld(oldest) => Refusal::TooOld(oldest),
                // The holder remembers the answer, and any shorter past may fit.
                slices::Refusal::NeedsCopy => Refusal::TooOld(after + 1),
                slices::Refusal::NotYet | slices::Refusal::Full => Refusal::NotYet,
            })?;
        let contents = lease.contents.clone().ok_or(Refusal::NotYet)?;
        if contents.cut_at > self.history().view().revision() {
            (self.own_view(Wants::Window, Age::Fresh).await).or(Err(Refusal::NotYet))?;
        }
        let mut view = contents.view();
        // It may have been trimmed meanwhile, or its history replaced.
        if view.floor.max(self.first_revision()) > after || doubts != self.upstream.members.doubts()
        {
            return Err(Refusal::NotYet);
        }
        view.indexes.lease = Some(lease);
        Ok(EarlierPast {
            is_floor_resume_point: contents.resume_point == Some(view.floor),
            view: view.into(),
            after,
            through: contents.cut_at.max(after),
            origin,
        })
    }
}
