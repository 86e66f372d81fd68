//! The history of one era, and the check that an answer comes from it.
//!
//! Tidemark's store names a timeline in each answer, so each is judged by itself, whichever process or
//! connection it came from. `journal/timelines.md` has the argument. Without timelines only the identity
//! is checked here, and [`super::trust`] judges the servers.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use tidemark_etcd::{Expected, Guard};
use tidemark_history::{HistoryId, Revision};
use tidemark_kv::{Mismatch, Position, Timeline, Timelines};
use tidemark_proto::etcdserverpb::ResponseHeader;
use tidemark_replica::Spans;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tonic::Status;
use tonic::transport::Channel;

use crate::Era;
use crate::timing::PROBE_TIMEOUT;

/// How many earlier histories a cache remembers.
const REPLACED_KEPT: usize = 16;

/// The revisions that a history is known to have issued, also before the cache began to follow it.
#[derive(Clone)]
struct Seen {
    identity: HistoryId,
    revisions: RangeInclusive<Revision>,
}

#[derive(Default)]
pub struct Followed {
    pub era: Era,
    pub identity: HistoryId,
    /// The newest ends at the highest revision of any answer. Only a change of the list wakes anybody.
    timelines: Option<watch::Sender<Timelines>>,
    /// The revisions that the cache has seen another history issue too, from where it took this one on.
    /// [`crate::phase::Course::oldest`] guards the earlier ones.
    pub reissued: Spans,
    /// The revision below the one to which it jumped as it began, or zero if the store had forgotten that.
    skipped: Revision,
    /// The histories before it, latest first.
    replaced: Vec<Seen>,
    probe_wanted: Arc<Notify>,
}

impl Followed {
    /// Before the first era.
    pub fn nothing(probe_wanted: Arc<Notify>) -> Self {
        Self {
            probe_wanted,
            ..Self::default()
        }
    }

    /// The history that takes the place of this one.
    pub fn replaced_by(
        &self,
        era: Era,
        identity: HistoryId,
        timelines: Option<Timelines>,
        skipped: Revision,
    ) -> Self {
        let oldest = self.read(|all| all.iter().next()).flatten();
        let seen = oldest.zip(self.position()).map(|(oldest, position)| Seen {
            identity: self.identity,
            // Its timelines span its jump, inside which an earlier history may count on.
            revisions: Revision(oldest.first).max(self.skipped + 1)..=position.revision,
        });
        let replaced = seen.iter().chain(&self.replaced).take(REPLACED_KEPT);
        let of_others = (replaced.clone().filter(|it| it.identity != identity))
            .map(|it| Spans::between(it.revisions.start().0 - 1, it.revisions.end().0));
        let newest = timelines.as_ref().and_then(Timelines::newest);
        Self {
            era,
            identity,
            reissued: (of_others.fold(Spans::default(), Spans::union))
                .above(newest.map_or(0, |it| it.last) - 1),
            skipped,
            replaced: replaced.cloned().collect(),
            timelines: timelines.map(watch::Sender::new),
            probe_wanted: self.probe_wanted.clone(),
        }
    }

    pub fn has_timelines(&self) -> bool {
        self.timelines.is_some()
    }

    pub fn read<T>(&self, read: impl FnOnce(&Timelines) -> T) -> Option<T> {
        Some(read(&self.timelines.as_ref()?.borrow()))
    }

    /// All that the cache has seen lies on the way to this.
    pub fn position(&self) -> Option<Position> {
        let newest = self.read(Timelines::newest)??;
        Some(Position {
            identity: self.identity,
            timeline: newest.id,
            revision: Revision(newest.last),
        })
    }

    /// Takes the list in a probe's answer, if it continues the cache's.
    pub fn follow(&self, theirs: &[Timeline]) -> Result<(), Mismatch> {
        self.change(|own| own.follow(theirs))
    }

    /// The revision in a response's header, if it is known to come from this history.
    pub fn revision_in(&self, header: Option<&ResponseHeader>) -> anyhow::Result<Revision> {
        let header = header.context("a response has no header")?;
        match self.take(header)? {
            true => Ok(Revision(header.revision)),
            false => bail!("it is in a timeline that no probe has shown yet"),
        }
    }

    /// The same, but the first answers after an election wait for the probe that shows its timeline.
    async fn admit(&self, header: &ResponseHeader) -> anyhow::Result<()> {
        if !self.take(header)?
            && let Some(timelines) = &self.timelines
        {
            let mut changes = timelines.subscribe();
            let is_listed = |all: &Timelines| all.iter().any(|it| it.id == header.timeline);
            drop(timeout(PROBE_TIMEOUT, changes.wait_for(is_listed)).await);
            self.revision_in(Some(header))?;
        }
        Ok(())
    }

    /// Holds each message of a stream back until [`Followed::revision_in`] can judge it, so that an
    /// election ends no stream. Cancelling a read loses nothing.
    pub fn admitted<T: Send + 'static>(
        self: &Arc<Self>,
        messages: impl Stream<Item = tonic::Result<T>> + Send + 'static,
        header_of: fn(&T) -> Option<ResponseHeader>,
    ) -> BoxStream<'static, tonic::Result<T>> {
        let followed = self.clone();
        let admit = move |message: T| {
            let (followed, header) = (followed.clone(), header_of(&message));
            async move { followed.check_message(header).await.map(|()| message) }
        };
        match self.has_timelines() {
            true => messages.and_then(admit).boxed(),
            false => messages.boxed(),
        }
    }

    /// False if only a probe can tell. It asks for one then.
    fn take(&self, header: &ResponseHeader) -> anyhow::Result<bool> {
        let named = header.cluster_id;
        ensure!(
            named == self.identity.0,
            "it holds another history, {named:x}"
        );
        ensure!(
            header.timeline != 0 || !self.has_timelines(),
            "it names no timeline"
        );
        match self.change(|own| own.take(header.timeline, Revision(header.revision))) {
            Ok(()) => Ok(true),
            Err(Mismatch::Diverged) => Err(anyhow!("its history has left this cache's")),
            Err(Mismatch::Unknown | Mismatch::TooOld) => {
                self.probe_wanted.notify_one();
                Ok(false)
            }
        }
    }

    fn change(
        &self,
        change: impl FnOnce(&mut Timelines) -> Result<(), Mismatch>,
    ) -> Result<(), Mismatch> {
        let mut outcome = Ok(());
        if let Some(timelines) = &self.timelines {
            timelines.send_if_modified(|own| {
                let before = own.newest().map(|it| it.id);
                outcome = change(own);
                before != own.newest().map(|it| it.id)
            });
        }
        outcome
    }
}

/// The server checks the position before it acts, so a refusal needs no check here.
#[async_trait]
impl Guard for Followed {
    fn expected(&self) -> Expected {
        (self.position()).map_or(Expected::Nothing, Expected::Position)
    }

    async fn check_answer(&self, _: &Channel, header: Option<ResponseHeader>) -> tonic::Result<()> {
        self.check_message(header).await
    }

    async fn check_message(&self, header: Option<ResponseHeader>) -> tonic::Result<()> {
        let Some(header) = header else {
            return Ok(());
        };
        let admitted = self.admit(&header).await;
        admitted.map_err(|why| Status::unavailable(why.to_string()))
    }
}
