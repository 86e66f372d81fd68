//! The one long watch that brings a kind's changes. It moves between the processes of one release.
//!
//! Nothing names a process, its feature gates or its etcd's history. So each connection first lists the
//! kind at the position, and its watch counts only if that list equals what the cache has.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use http::Response;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::RETRY;
use super::upstream::KindUpstream;
use crate::News;
use crate::apiservers::{Dedicated, Query};
use crate::kinds::listing::list_on;
use crate::kinds::location::Failure;
use crate::kinds::wire::Wire;
use crate::showing::{Archive, Replayed, Version};

const WATCH_SECONDS: u64 = 365 * 24 * 3600;
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILED_LIST: Duration = Duration::from_secs(2);
/// The watch moves once it has been silent for this long about a change that another has shown. Each
/// move costs a list, so the time doubles while moves follow each other.
const FIRST_STALL: Duration = Duration::from_millis(500);
const LONGEST_STALL: Duration = Duration::from_secs(4);
/// A new watch starts behind, so it moves for its lag only after this many of those times.
const STALLS_TO_CATCH_UP: u32 = 20;
/// A balancer that picks among three at random misses one this often in a row in 1% of cases.
const MAX_MISSES: usize = 12;
/// How long watchers are left without news while kube-apiserver is ready, and yet opens no watch.
const PATIENCE: Duration = Duration::from_secs(30);

/// The long watch, and its connection.
type Opened<'a> = (Dedicated<'a>, Response<Incoming>);

/// Why a watch brings no more.
#[derive(PartialEq)]
enum End {
    Closed,
    Stalled,
    /// That process cannot go on from the position.
    TooOld,
}

impl KindUpstream {
    /// Gives the cache the kind's objects and changes, from `first` and from the connections that take
    /// its place. It returns why no watch can go on.
    pub async fn feed<'a>(&'a self, first: Dedicated<'a>) -> &'static str {
        let mut opened = self.open(first, true).await;
        if !matches!(opened, Ok(Some(_))) {
            return "its list or its watch has failed";
        }
        let (mut misses, mut last_well, mut stall) = (0, Instant::now(), FIRST_STALL);
        let position = || self.prover.with_barrier(|it| it.position());
        loop {
            let (began, before, mut kept) = (Instant::now(), position(), None);
            let is_miss = match opened {
                Ok(Some((connection, watch))) => {
                    self.prover.with_barrier(|it| it.set_suspended(false));
                    let end = self.relay(watch, stall).await;
                    if position() > before || began.elapsed() > 2 * OPEN_TIMEOUT {
                        (misses, last_well) = (0, Instant::now());
                    }
                    if began.elapsed() > PATIENCE {
                        stall = FIRST_STALL;
                    } else if end == End::Stalled {
                        stall = LONGEST_STALL.min(stall * 2);
                    }
                    kept = (end == End::Closed).then_some(connection);
                    end == End::TooOld
                }
                Ok(None) | Err(Failure::Found(_)) => true,
                Err(_) => false,
            };
            self.prover.with_barrier(|it| it.set_suspended(true));
            // This goes by the health checks alone, since our own failed dial marks a server as unready.
            if self.archive.servers.by_version().is_empty() {
                last_well = Instant::now();
            }
            misses += usize::from(is_miss);
            if misses == MAX_MISSES {
                return "no kube-apiserver of the same release resumes its watch";
            } else if last_well.elapsed() > PATIENCE {
                return "kube-apiserver keeps failing to list or watch it";
            } else if !is_miss {
                sleep_until(began + RETRY).await;
            }
            opened = self.reopen(kept).await;
        }
    }

    /// `None` if that process cannot go on from the position.
    async fn reopen<'a>(
        &'a self,
        kept: Option<Dedicated<'a>>,
    ) -> Result<Option<Opened<'a>>, Failure> {
        let is_new = kept.is_none();
        let Some(mut connection) = self.connect(kept).await? else {
            return Ok(None);
        };
        if is_new && !self.would_resume(&mut connection).await? {
            return Ok(None);
        }
        // A process ends a custom kind's watches when it begins to show that kind otherwise.
        let needs_list = is_new || self.prover.is_for_custom_kind();
        let opened = self.open(connection, needs_list).await;
        if needs_list && opened.is_err() {
            sleep(PAUSE_AFTER_FAILED_LIST).await;
        }
        opened
    }

    /// Spares a process that has just started a list, after which it would refuse the watch.
    async fn would_resume(&self, connection: &mut Dedicated<'_>) -> Result<bool, Failure> {
        let no_object = "&fieldSelector=metadata.name%3Dtidemark.probe";
        let position = self.prover.with_barrier(|it| it.position());
        let path = self.archive.kind.watch_path(position, 1) + no_object;
        let mut wire = Wire::new(self.watch(connection, &path).await?);
        while let Some(next) =
            (timeout(OPEN_TIMEOUT, wire.replayed()).await).context("it does not answer")?
        {
            if let Replayed::TooOld = next {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Opens the long watch at the position. If the list differs from the cache's state, the cache ends the run.
    async fn open<'a>(
        &self,
        mut connection: Dedicated<'a>,
        needs_list: bool,
    ) -> Result<Option<Opened<'a>>, Failure> {
        let (kind, position) = (&self.archive.kind, || {
            self.prover.with_barrier(|it| it.position())
        });
        let list = match needs_list {
            true => match list_on(&mut connection, kind, position()).await? {
                None => return Ok(None),
                list => list,
            },
            false => None,
        };
        let path = kind.watch_path(position(), WATCH_SECONDS) + "&allowWatchBookmarks=true";
        let watch = self.watch(&mut connection, &path).await?;
        if let Some(list) = list {
            let (accept, accepted) = oneshot::channel();
            _ = self.news.send(News::Listed(list, accept)).await;
            _ = self
                .news
                .send(News::Watched(Replayed::Through(position())))
                .await;
            accepted.await.context("the cache has not taken its list")?;
        }
        Ok(Some((connection, watch)))
    }

    async fn watch(
        &self,
        connection: &mut Dedicated<'_>,
        path: &str,
    ) -> Result<Response<Incoming>, Failure> {
        let opening = connection.open(Query::get(path, self.archive.kind.accept()));
        let response = (timeout(OPEN_TIMEOUT, opening).await).context("it does not answer")??;
        Failure::unless_ok(response.status(), "watch", connection.server)?;
        Ok(response)
    }

    async fn relay(&self, watch: Response<Incoming>, stall: Duration) -> End {
        // A large change can take longer than `stall` to arrive.
        let has_new_bytes = AtomicBool::new(false);
        let mut wire = Wire::new(watch.map(|body| {
            body.map_frame(|frame| {
                has_new_bytes.store(true, Relaxed);
                frame
            })
        }));
        let (began, mut was_behind) = (Instant::now(), false);
        loop {
            has_new_bytes.store(false, Relaxed);
            let Ok(next) = timeout(stall, wire.replayed()).await else {
                if was_behind && !has_new_bytes.load(Relaxed) {
                    return End::Stalled;
                }
                was_behind = self
                    .prover
                    .with_barrier(|it| it.take_stranding() || it.is_behind());
                continue;
            };
            was_behind = false;
            let (revision, news) = match next {
                None => return End::Closed,
                Some(Replayed::TooOld) => return End::TooOld,
                Some(Replayed::Through(revision)) => (revision, Replayed::Through(revision)),
                Some(Replayed::Change(mut change)) => {
                    let Version {
                        namespace,
                        name,
                        revision,
                        ..
                    } = &change.version;
                    if !change.is_deletion && !self.archive.kind.is_shown_by_watches() {
                        match self.archive.fetch(namespace, name, *revision).await {
                            Ok(version) if version.revision == *revision => {
                                change.version = version
                            }
                            Err(crate::Unfetched::Failed) => return End::Stalled,
                            _ => return End::TooOld,
                        }
                    }
                    (change.version.revision, Replayed::Change(change))
                }
            };
            // In this order, so that no position is announced ahead of a change below it.
            _ = self.news.send(News::Watched(news)).await;
            let lags = self.prover.with_barrier(|it| {
                it.deliver(revision);
                it.take_lag()
            });
            if lags && began.elapsed() > STALLS_TO_CATCH_UP * stall {
                return End::Stalled;
            }
        }
    }
}
