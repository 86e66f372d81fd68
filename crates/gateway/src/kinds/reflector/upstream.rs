//! What the cache may ask about a reflected kind: its objects, its past, and a proof of freshness.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::anyhow;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};

use super::RETRY;
use super::prover::{Prover, STANDSTILL_GAP};
use super::requests::{check_schema, dial_and_probe, probe, revision_of, watch_cache_revision};
use super::seams::Seams;
use super::touched::list_touched;
use crate::apiservers::{Dedicated, Pinned};
use crate::kinds::archive::KindArchive;
use crate::kinds::location::Failure;
use crate::kinds::schema::Shape;
use crate::reflection::{Held, News, Upstream};
use crate::showing::{Change, List, Unfetched};

/// Each may reach another process. One that has just started remembers less than the others.
pub const ATTEMPTS: usize = 3;
/// From Kubernetes 1.33 on, the watch cache can answer an exact list. Before that, etcd does.
const FIRST_RELEASE_WITH_SNAPSHOTS: u32 = 33;

/// What is about to be read from a process.
#[derive(Clone, Copy, PartialEq)]
pub enum Read {
    ExactList,
    /// It comes from the watch cache in every release.
    Watch,
}

/// What has passed a revision.
#[derive(Clone, Copy, PartialEq)]
pub enum Passed {
    Nothing,
    /// The watch cache lags, as that of a quiet kind does if kube-apiserver asks etcd for no progress.
    OnlyStore,
    /// It has taken in all of the revision's changes.
    Process,
}

#[derive(Clone)]
pub struct KindUpstream {
    pub archive: KindArchive,
    /// All the kind's objects come from this release, or they could differ in their defaults.
    pub release: Pinned,
    /// Only if its definition has had another before, by which a kube-apiserver may still go.
    pub changed_shape: Option<Arc<Shape>>,
    pub prover: Arc<Prover>,
    /// The lowest revision that the refusals of the latest replay named.
    pub oldest_accepted: Arc<AtomicI64>,
    pub unanswered_replays: Arc<AtomicU64>,
    pub lacks_bookmarks: Arc<AtomicBool>,
    pub seams: Arc<Seams>,
    /// The store had reached the run's start by then.
    pub began: Instant,
    pub news: mpsc::Sender<News>,
    /// See [`crate::Reflection::room`].
    pub room: watch::Sender<isize>,
}

impl KindUpstream {
    /// A new connection from which the kind's objects may be taken. Each can lead to another process, so
    /// each is checked. `None` if it leads to another release or an earlier history.
    pub async fn connect(&self) -> Result<Option<Dedicated<'_>>, Failure> {
        let (kind, prover) = (&self.archive.kind, &self.prover);
        let (position, doubt) = prover.with_barrier(|it| (it.position(), it.doubt()));
        let (mut connection, answer) = dial_and_probe(self.archive.servers.next(), kind).await?;
        let revision = revision_of(&answer)?;
        prover.with_barrier(|it| it.check_history(position, revision));
        if !self.release.is_reached_by(&connection) || prover.with_barrier(|it| it.has_gone_back())
        {
            return Ok(None);
        }
        check_schema(&mut connection, kind, self.changed_shape.as_deref()).await?;
        prover.with_barrier(|it| {
            // Then the same watch has been open since before the probe.
            if doubt.is_some() && it.doubt() == doubt {
                it.note_opened_by(revision);
            }
        });
        Ok(Some(connection))
    }

    /// Waits at most `patience` for the process to pass `revision`. It fails if etcd has, while the watch
    /// cache may be stuck among that revision's changes. That of an old release rests there whenever its
    /// kind is quiet.
    pub async fn passes(
        &self,
        connection: &mut Dedicated<'_>,
        revision: i64,
        read: Read,
        patience: Duration,
    ) -> Result<Passed, Failure> {
        let (kind, began) = (&self.archive.kind, Instant::now());
        let lists_from_etcd =
            (self.release.minor_release()).is_some_and(|it| it < FIRST_RELEASE_WITH_SNAPSHOTS);
        loop {
            let mut passed = Passed::Nothing;
            if revision_of(&probe(connection, kind).await?)? > revision {
                if lists_from_etcd && read == Read::ExactList {
                    return Ok(Passed::Process);
                }
                let reached = watch_cache_revision(connection, kind).await?;
                if reached > revision {
                    return Ok(Passed::Process);
                } else if reached == revision && !lists_from_etcd && began.elapsed() >= patience {
                    return Err(Failure::Refused(anyhow!(
                        "its watch cache lags behind etcd"
                    )));
                }
                passed = Passed::OnlyStore;
            }
            if began.elapsed() >= patience {
                return Ok(passed);
            }
            sleep(STANDSTILL_GAP).await;
        }
    }

    /// Tells the cache which objects it may serve.
    pub async fn announce(&self) {
        if let Some(revision) = self.prover.with_barrier(|it| it.listable()) {
            _ = self.news.send(News::Listable(revision)).await;
        }
    }

    /// The cache's objects at `revision`, which lies at or before the position and every seam.
    pub async fn held(&self, revision: i64) -> Option<Held> {
        let (answer, answered) = oneshot::channel();
        _ = self.news.send(News::Asked(revision, answer)).await;
        answered.await.ok()
    }
}

#[async_trait::async_trait]
impl Upstream for KindUpstream {
    async fn list_at(&self, revision: i64, later: &[Change]) -> Result<List, Unfetched> {
        for _ in 0..ATTEMPTS {
            if let Ok(Some(mut connection)) = self.connect().await
                && let Ok(list) =
                    list_touched(&mut connection, &self.archive.kind, revision, later).await
            {
                return list.ok_or(Unfetched::Compacted);
            }
            sleep(RETRY).await;
        }
        Err(Unfetched::Failed)
    }

    fn unanswered_replays(&self) -> u64 {
        self.unanswered_replays.load(Relaxed)
    }

    fn lacks_bookmarks(&self) -> bool {
        self.lacks_bookmarks.load(Relaxed)
    }

    fn is_lagging(&self) -> bool {
        self.prover.has_had_slow_probe()
    }

    async fn pass_barrier(&self) -> Option<i64> {
        let revision = self.prover.pass().await?;
        self.news.send(News::Listable(revision)).await.ok()?;
        Some(revision)
    }

    async fn flush(&self) {
        self.held(self.prover.with_barrier(|it| it.position()))
            .await;
    }

    fn list_if_stuck_in(&self, revision: i64) {
        self.prover.with_barrier(|it| it.list_if_stuck_in(revision));
    }
}
