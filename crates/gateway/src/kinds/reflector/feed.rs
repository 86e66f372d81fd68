//! The one long watch that brings a kind's changes. It moves between the processes of one release.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use futures::stream::{FuturesOrdered, StreamExt};
use http::Response;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::time::{Instant, sleep_until, timeout};

use super::barrier::Barrier;
use super::mark::Mark;
use super::recount::{Count, Recount};
use super::requests::watch_cache_revision;
use super::seams::Seam;
use super::upstream::KindUpstream;
use super::{MAX_MISSES, PATIENCE, RETRY};
use crate::apiservers::{Dedicated, Query};
use crate::kinds::location::Failure;
use crate::kinds::wire::Wire;
use crate::showing::{Archive, Replayed, Version};
use crate::{Kind, News};

const WATCH_SECONDS: u64 = 365 * 24 * 3600;
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
/// The watch moves once it has been silent for this long about a change that another has shown. Each
/// move costs a list, so the time doubles while moves follow each other.
const FIRST_STALL: Duration = Duration::from_millis(500);
const LONGEST_STALL: Duration = Duration::from_secs(4);
/// A new watch starts behind, so it moves for its lag only after this many of those times.
const STALLS_TO_CATCH_UP: u32 = 20;
/// Each change of a service or claim is fetched. With a round trip of 50 ms, this allows 320 a second.
const FETCHES_AT_ONCE: usize = 16;

/// A long watch that has yet to be read.
pub struct Opened {
    response: Response<Incoming>,
    pub after: i64,
    /// Its process had reached this revision before, so it has not opened inside an earlier one.
    reached: i64,
}

impl Opened {
    pub async fn after(
        after: i64,
        kind: &Kind,
        mut connection: Dedicated<'_>,
    ) -> Result<Self, Failure> {
        let reached = watch_cache_revision(&mut connection, kind).await?;
        let path = kind.watch_path(after, WATCH_SECONDS) + "&allowWatchBookmarks=true";
        let opening = connection.open(Query::get(&path, kind.accept()));
        let response = (timeout(OPEN_TIMEOUT, opening).await).context("it does not answer")??;
        Failure::unless_ok(response.status(), "watch", connection.server)?;
        Ok(Self {
            response,
            after,
            reached,
        })
    }
}

/// Why a watch brings no more.
#[derive(PartialEq)]
enum End {
    Closed,
    Stalled,
    /// That process cannot go on from the position.
    TooOld,
    /// It may lack a part of a revision that changed several objects.
    MayLackChanges,
}

impl KindUpstream {
    /// Gives the cache the kind's changes, from `first` and from the connections that take its place.
    /// It returns why no watch can go on, or `None` if it `may_start_over` and that is cheaper.
    pub async fn feed(&self, first: Opened, may_start_over: bool) -> Option<&'static str> {
        let mut opened = Ok(Some(first));
        let (mut misses, mut last_well, mut stall) = (0, Instant::now(), FIRST_STALL);
        let position = || self.prover.with_barrier(|it| it.position());
        loop {
            let (began, before) = (Instant::now(), position());
            let is_miss = match opened {
                Ok(Some(watch)) => {
                    self.open_seam(|_| {}).await;
                    let end = self.relay(watch, stall).await;
                    self.prover.with_barrier(Barrier::lose_watch);
                    if end == End::MayLackChanges {
                        return Some(
                            "its watch has opened at a revision that changed several objects",
                        );
                    }
                    // The next watch would cost a second list. It would also begin behind, and kube-apiserver
                    // often ends such a watch of a busy kind several times before it has caught up.
                    if may_start_over
                        && end == End::Closed
                        && position() > before
                        && self.prover.with_barrier(|it| it.awaits_first_list())
                    {
                        return None;
                    }
                    if position() > before || began.elapsed() > 2 * OPEN_TIMEOUT {
                        (misses, last_well) = (0, Instant::now());
                    }
                    if began.elapsed() > PATIENCE {
                        stall = FIRST_STALL;
                    } else if end == End::Stalled {
                        stall = LONGEST_STALL.min(stall * 2);
                    }
                    end == End::TooOld
                }
                Ok(None) | Err(Failure::Found(_)) => true,
                Err(_) => false,
            };
            // This goes by the health checks alone, since our own failed dial marks a server as unready.
            if self.archive.servers.by_version().is_empty() {
                last_well = Instant::now();
            }
            misses += usize::from(is_miss);
            if misses == MAX_MISSES {
                return Some("no kube-apiserver of the same release resumes its watch");
            } else if last_well.elapsed() > PATIENCE {
                return Some("kube-apiserver keeps failing to list or watch it");
            } else if self.seams.is_full() {
                return Some("its watch keeps moving faster than it can be listed");
            } else if !is_miss {
                sleep_until(began + RETRY).await;
            }
            opened = match self.connect().await {
                Ok(Some(connection)) => {
                    (Opened::after(position(), &self.archive.kind, connection).await).map(Some)
                }
                failure => failure.map(|_| None),
            };
        }
    }

    /// Has the cache hold back what the watch brings from now on, if a list is due after `step`.
    async fn open_seam(&self, step: impl FnOnce(&mut Barrier)) {
        let Ok(permit) = self.news.reserve().await else {
            return;
        };
        self.prover.with_barrier(step);
        let seam = Seam {
            doubt: self.prover.open_watch(),
            revision: self.prover.with_barrier(|it| it.position()),
        };
        if self.prover.with_barrier(|it| it.doubt()).is_some() && !self.seams.renew(seam) {
            permit.send(News::Moved);
            self.seams.add(seam);
        }
    }

    async fn relay(
        &self,
        Opened {
            response,
            after,
            reached,
        }: Opened,
        stall: Duration,
    ) -> End {
        // A large change can take longer than `stall` to arrive.
        let has_new_bytes = AtomicBool::new(false);
        let mut wire = Wire::new(response.map(|body| {
            body.map_frame(|frame| {
                has_new_bytes.store(true, Relaxed);
                frame
            })
        }));
        let (began, mut was_behind, mut mark) = (Instant::now(), false, Mark::whole(after));
        let (mut completing, mut has_ended) = (FuturesOrdered::new(), false);
        let mut recount = Recount::new(self);
        loop {
            has_new_bytes.store(false, Relaxed);
            let may_read = !has_ended && completing.len() < FETCHES_AT_ONCE;
            let completed = tokio::select! {
                biased;
                Some(completed) = completing.next() => completed,
                next = timeout(stall, wire.replayed()), if may_read => {
                    if let Ok(next) = next {
                        has_ended = matches!(next, None | Some(Replayed::TooOld));
                        completing.push_back(self.complete(next));
                    } else if completing.is_empty() {
                        if was_behind && !has_new_bytes.load(Relaxed) {
                            return End::Stalled;
                        }
                        was_behind = (self.prover).with_barrier(|it| it.take_stranding() || it.is_behind());
                    }
                    continue;
                }
            };
            was_behind = false;
            let news = match completed {
                Ok(news) => news,
                Err(end) => return end,
            };
            mark = mark.after(&news);
            if matches!(news, Replayed::Change(_)) {
                self.prover.note_change();
            }
            let is_suspect = matches!(news, Replayed::Change(_))
                // The watch cache may have forgotten a part of the very first revision.
                && (mark.revision == after + 1 || mark.revision >= reached.max(after + 1))
                && (self.prover).with_barrier(|it| it.may_have_opened_in(mark.revision));
            let mut needs_list = false;
            if is_suspect {
                match recount.changes_of(mark.revision).await {
                    Count::One => {}
                    Count::Several => return End::MayLackChanges,
                    Count::Unknown => needs_list = true,
                }
            } else {
                recount.close();
            }
            _ = self.room.subscribe().wait_for(|it| *it >= 0).await;
            self.room.send_modify(|it| *it -= news.room_taken());
            // In this order, so that no position is announced ahead of a change below it.
            _ = self.news.send(News::Watched(news)).await;
            // Later changes could overwrite what is missing, so they wait for a whole list of this revision.
            if needs_list {
                self.open_seam(|it| {
                    it.raise_doubt();
                    it.deliver(mark);
                })
                .await;
            }
            let lags = self.prover.with_barrier(|it| {
                it.deliver(mark);
                it.take_lag()
            });
            self.announce().await;
            if lags && began.elapsed() > STALLS_TO_CATCH_UP * stall
                || needs_list && self.seams.is_full()
            {
                return End::Stalled;
            }
        }
    }

    /// Puts what the watch has brought into the form that lists show, for kinds where that differs.
    async fn complete(&self, next: Option<Replayed>) -> Result<Replayed, End> {
        match next.ok_or(End::Closed)? {
            Replayed::TooOld => Err(End::TooOld),
            Replayed::Change(mut change)
                if !change.is_deletion && !self.archive.kind.is_shown_by_watches() =>
            {
                let Version {
                    namespace,
                    name,
                    revision,
                    ..
                } = &change.version;
                change.version = match self.archive.fetch(namespace, name, *revision).await {
                    Ok(version) if version.revision == *revision => version,
                    Err(crate::Unfetched::Failed) => return Err(End::Stalled),
                    _ => return Err(End::TooOld),
                };
                Ok(Replayed::Change(change))
            }
            news => Ok(news),
        }
    }
}
