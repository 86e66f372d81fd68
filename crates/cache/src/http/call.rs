//! One read, and its waits for a view that is fresh enough, or old enough, to answer it from.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_gateway::{ServerTimeout, Withdrawn};
use tidemark_history::Revision;
use tidemark_kube::{Decoded, Defect, Freshness, Read, Status, Verb};
use tidemark_mirror::selection::unreadable;
use tidemark_mirror::{Definitions, Need, Record, Snapshot, View};
use tidemark_net::State;
use tokio::time::{Instant, timeout};

use super::rights::Rights;
use super::{HttpApi, ShownKind};
use crate::Unproven;
use crate::http::transfers::Transfer;
use crate::timing::{BACKFILL_TIMEOUT, CLOSING_GRACE, FUTURE_REVISION_TIMEOUT, RETRY_AFTER};

const STILL_FETCHING: &str = "the cache is still fetching older events";

/// One read that is being answered.
pub struct Call {
    pub api: Arc<HttpApi>,
    pub read: Read,
    /// Those under which `read` was parsed.
    pub definitions: Arc<Definitions>,
    /// In front of kube-apiserver, what is read in place of the mirror.
    pub shown: Option<Arc<dyn ShownKind>>,
    pub transfer: Arc<Transfer>,
    /// When it last got a view of the present window. Only a later loss of the window concerns it.
    pub viewed: Mutex<Instant>,
    pub may_gzip: bool,
    pub rights: Rights,
    /// Cancelled when a gateway no longer lets memory answer this watch.
    pub withdrawn: Option<Withdrawn>,
    /// Behind a gateway, the timeout of a watch that names none. The watcher takes it.
    pub server_timeout: Mutex<Option<ServerTimeout>>,
}

impl Call {
    /// A node is not told the names of objects that it may not read.
    pub fn may_name_others(&self) -> bool {
        matches!(self.rights, Rights::Collection)
    }

    /// Whether the caller is a node that asks for its own name in all namespaces. No slice is
    /// narrower for that than the whole collection.
    fn shares_slice_with_others(&self) -> bool {
        let selector = &self.read.selector;
        let is_own = || selector.owner().is_some() || selector.keys().single_key().is_some();
        matches!(self.rights, Rights::Selection) && !is_own()
    }

    /// A refusal that makes clients ask again, each at its own time, and not list again.
    pub fn retry_later(&self, why: impl ToString) -> Status {
        let wait = self.api.jitter(RETRY_AFTER);
        Status::too_many_requests(why.to_string(), wait.as_secs() as u32)
    }

    /// The error of an answer that would have to hold `record`. It names the key unless the value may
    /// be one that the caller has no right to.
    pub fn unreadable(&self, record: &Record) -> Status {
        match record.note {
            Some(Decoded::Foreign(encoding)) if !self.may_name_others() => {
                Status::unreadable_collection(self.read.collection(), encoding)
            }
            Some(ref bad) if bad.could_be_anybodys() && !self.may_name_others() => {
                Status::damaged_collection(self.read.collection())
            }
            // Its text quotes the value, which may be another node's object.
            Some(Decoded::Malformed(ref bad))
                if matches!(bad.defect, Defect::OtherObject(_)) && !self.may_name_others() =>
            {
                Status::unreadable_without_cause(&record.key)
            }
            _ => unreadable(record),
        }
    }

    /// Waits for `step`, unless the connection is told to close first. One that is only being
    /// rebalanced should still get its prompt answers, so there is a grace.
    pub async fn hold<T, E: ToString>(
        &self,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Status> {
        let mut step = pin!(step);
        let (connection, mut gives_up) = (&self.transfer.connection, None);
        // The connection polls this when its state changes, so a waiting read needs no waker or timer.
        poll_fn(|cx| {
            let outcome = step.as_mut().poll(cx).map_err(|why| self.retry_later(why));
            if outcome.is_ready() || connection.state() < State::Closing {
                return outcome;
            }
            let gives_up = *gives_up.get_or_insert_with(|| Instant::now() + CLOSING_GRACE);
            connection.wake_at(gives_up);
            match gives_up <= Instant::now() {
                true => Poll::Ready(Err(self.retry_later("the cache is closing this connection"))),
                false => Poll::Pending,
            }
        })
        .await
    }

    pub async fn fresh_view(&self, need: Need<'_>) -> Result<Arc<View>, Status> {
        if let Some(kind) = &self.shown {
            return Box::pin(self.shown_view(&**kind, true, need)).await;
        }
        self.wait_for(self.api.mirror.fresh_view(need)).await
    }

    pub async fn any_view(&self, need: Need<'_>) -> Result<Arc<View>, Status> {
        if let Some(kind) = &self.shown {
            return Box::pin(self.shown_view(&**kind, false, need)).await;
        }
        self.wait_for(self.api.mirror.any_view(need)).await
    }

    async fn wait_for(
        &self,
        viewing: impl Future<Output = Result<Arc<View>, Unproven>>,
    ) -> Result<Arc<View>, Status> {
        match self.hold(viewing.map(Ok::<_, Infallible>)).await? {
            Ok(_) if self.api.mirror.misses_objects() => Err(self.unproven(Unproven::WrongPrefix)),
            Ok(view) => self.noted(view),
            Err(why) => Err(self.unproven(why)),
        }
    }

    /// The refusal of a read that got no view.
    pub fn unproven(&self, why: Unproven) -> Status {
        // The client's next attempt should get the chance of another cache.
        if matches!(
            why,
            Unproven::Stale | Unproven::Full | Unproven::WrongPrefix
        ) {
            self.transfer.connection.close_gracefully();
        }
        match why {
            Unproven::TooWide => Status::too_wide(),
            why => self.retry_later(why),
        }
    }

    /// Every view goes through here.
    pub fn noted(&self, view: Arc<View>) -> Result<Arc<View>, Status> {
        self.require_current_definitions()?;
        if self.api.mirror.has_window() {
            *self.viewed.lock() = Instant::now();
        }
        Ok(view)
    }

    /// `view`, or a later one if that has not reached `revision`.
    pub async fn view_from(
        &self,
        view: Arc<View>,
        revision: Revision,
        need: Need<'_>,
    ) -> Result<Arc<View>, Status> {
        if view.revision() >= revision {
            return Ok(view);
        }
        drop(view);
        // The barrier tells a cache that lags from a revision that does not exist yet.
        let current = self.fresh_view(Need::Changes).await?.revision();
        let reached = self
            .history()
            .wait_until(|view| view.revision() >= revision);
        timeout(FUTURE_REVISION_TIMEOUT, reached)
            .await
            .map_err(|_| Status::too_large_revision(revision, current))?;
        self.fresh_view(need).await
    }

    /// A view that meets `need`, and whose floor is at or below `revision` if that can be had.
    pub async fn view_back_to(
        &self,
        need: Need<'_>,
        revision: Revision,
    ) -> Result<Arc<View>, Status> {
        let Some(kind) = &self.shown else {
            // How far back a slice reaches depends on when its objects changed. If some of them are
            // not the caller's to read, only the past of all keys may decide.
            let is_late = || self.history().view().floor > revision;
            let need = match self.shares_slice_with_others() && is_late() {
                true if need.has_state() => Need::Everything,
                true => Need::Changes,
                false => need,
            };
            return self
                .wait_for(self.api.mirror.view_back_to(need, revision))
                .await;
        };
        let era = match self.any_view(need).await? {
            view if view.floor <= revision => return Ok(view),
            view => view.indexes.era,
        };
        let extended = timeout(BACKFILL_TIMEOUT, kind.reach_back(revision));
        let view = self.hold(async { extended.await.or(Err(STILL_FETCHING)) });
        match view.await? {
            view if view.indexes.era == era => self.noted(view),
            // It was abandoned meanwhile, and its empty window would pass for a quiet one.
            _ => Err(self.retry_later("the cache is listing this kind again")),
        }
    }

    /// The state that a get or a list is answered from, and the view that it belongs to.
    pub async fn snapshot(&self, freshness: Freshness) -> Result<(Arc<View>, Snapshot), Status> {
        let need = Need::ObjectsOf(&self.read);
        let view = match freshness {
            Freshness::Consistent => self.fresh_view(need).await?,
            Freshness::Any => self.any_view(need).await?,
            Freshness::NotOlderThan(revision) | Freshness::Exact(revision) => {
                self.view_from(self.any_view(need).await?, revision, need)
                    .await?
            }
        };
        let Freshness::Exact(revision) = freshness else {
            return Ok(match self.read.verb {
                Verb::List { .. } => self.resumable_state(view).await,
                _ => (view.clone(), view.head.clone()),
            });
        };
        drop(view);
        let view = self.view_back_to(need, revision).await?;
        if self.api.mirror.skipped_revision(&view) == Some(revision) {
            return Err(Status::too_old(revision, revision + 1));
        }
        let snapshot = view
            .snapshot_at(revision)
            .map_err(|_| Status::too_old(revision, view.floor))?;
        Ok((view, snapshot))
    }
}
