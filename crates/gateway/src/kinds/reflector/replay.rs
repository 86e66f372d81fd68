//! The short watches from which a reflected kind's past is [replayed](crate::past).
//!
//! A watch cache takes in and forgets the changes of one revision one at a time. So a watch can lack the start
//! of the oldest revision that is remembered, and the rest of the one in which it opens.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::BoxStream;
use hyper::body::Incoming;
use tokio::time::{Instant, timeout_at};

use super::barrier::STANDSTILL;
use super::requests::{
    SHORT_WATCH_LIMIT, SHORT_WATCH_SECONDS, short_watch_path, watch_cache_revision,
};
use super::upstream::{ATTEMPTS, KindUpstream, Read};
use crate::apiservers::{Dedicated, Query, SPREAD};
use crate::kinds::wire::Wire;
use crate::showing::{Replayed, WatchCache};

/// A watch cache that has forgotten any change still holds at least this many.
const FEWEST_REMEMBERED: usize = 100;

/// How a process has answered.
enum Opening {
    /// With what has been read of the watch. That is nothing only if it has ended.
    Accepted(Box<Wire<Incoming>>, VecDeque<Replayed>),
    /// With the oldest revision after which it has all changes, or zero if it names none.
    Refused(i64),
}

/// Keeps a watch from passing for whole a revision in which it may have opened.
struct OpenedIn {
    /// From the watch cache's revision just before the watch opened, to the end of those that are wanted.
    revisions: Range<i64>,
    /// Changes up to this revision are not wanted.
    after: i64,
    /// The one of those whose change has come.
    shown: Option<i64>,
}

impl OpenedIn {
    /// What `news` proves. `None` if the watch must end, so that a new one brings all of that revision.
    fn screen(&mut self, news: Replayed) -> Option<Replayed> {
        let revision = match &news {
            Replayed::Change(change) => change.version.revision,
            Replayed::Through(revision) => *revision,
            Replayed::TooOld => return Some(news),
        };
        match (&news, self.shown) {
            (_, Some(shown)) if revision > shown => return None,
            // A bookmark counts only if the watch cache has stood still at the last revision that is wanted.
            (Replayed::Through(_), Some(shown)) if self.revisions != (shown..shown + 1) => {
                return Some(Replayed::Through(shown - 1));
            }
            (Replayed::Change(_), _)
                if revision > self.after && self.revisions.contains(&revision) =>
            {
                self.shown = Some(revision);
            }
            _ => {}
        }
        Some(news)
    }
}

/// Reads on in a watch of all that its process remembers, which begins with a change at `oldest`. If a
/// bookmark comes after only a few changes, the process has forgotten none, and so has all of that revision.
async fn unless_it_has_forgotten(
    mut wire: Box<Wire<Incoming>>,
    mut read: VecDeque<Replayed>,
    oldest: i64,
) -> Opening {
    while read.len() < FEWEST_REMEMBERED {
        match wire.replayed().await {
            Some(change @ Replayed::Change(_)) => read.push_back(change),
            Some(bookmark @ Replayed::Through(_)) => {
                read.push_back(bookmark);
                return Opening::Accepted(wire, read);
            }
            Some(Replayed::TooOld) => break,
            None => return Opening::Accepted(wire, VecDeque::new()),
        }
    }
    Opening::Refused(oldest)
}

impl KindUpstream {
    /// A watch that has the start of the revision after `after`. It may begin with earlier changes.
    async fn open_replay(&self, connection: &mut Dedicated<'_>, after: i64) -> Option<Opening> {
        let kind = &self.archive.kind;
        let mut open = async |start| {
            let path = short_watch_path(kind, start);
            let response = connection.open(Query::get(&path, kind.accept())).await;
            let mut wire = Wire::new(response.ok().filter(|it| it.status().is_success())?);
            Some(match wire.replayed().await {
                Some(Replayed::TooOld) => {
                    // The connection takes another request only after this answer's end.
                    wire.replayed().await;
                    Opening::Refused(wire.oldest_accepted)
                }
                first => Opening::Accepted(Box::new(wire), first.into_iter().collect()),
            })
        };
        Some(match open(after - 1).await? {
            // The watch cache may have begun at that very revision, or may have forgotten up to it and beyond.
            Opening::Refused(oldest) if oldest <= after => match open(after).await? {
                Opening::Accepted(wire, read) if matches!(read.front(), Some(Replayed::Change(it)) if it.version.revision == after + 1) => {
                    unless_it_has_forgotten(wire, read, after + 1).await
                }
                opening => opening,
            },
            opening => opening,
        })
    }
}

impl WatchCache for KindUpstream {
    /// A watch cache that began at this revision would refuse an earlier, so a replay tries both.
    fn start_for(&self, revision: i64) -> i64 {
        revision
    }

    /// A replay goes on one revision later, which other sources need.
    fn oldest_accepted(&self) -> Option<i64> {
        Some(self.oldest_accepted.load(Relaxed) - 1)
    }

    fn most_watches(&self) -> usize {
        SPREAD
    }

    /// The probe brings the watch cache up to the store, from Kubernetes 1.31 on.
    fn replay(&self, after: i64, reached: Option<i64>) -> BoxStream<'static, Replayed> {
        let upstream = self.clone();
        let replay = async_stream::stream! {
            let (kind, mut refusals) = (&upstream.archive.kind, Vec::new());
            for _ in 0..ATTEMPTS {
                let Ok(Some(mut connection)) = upstream.connect().await else {
                    continue;
                };
                // The watch must not open inside the last revision that is wanted.
                let patience = STANDSTILL.saturating_sub(upstream.began.elapsed());
                if let Some(reached) = reached
                    && upstream.passes(&mut connection, reached - 1, Read::Watch, patience).await.is_err()
                {
                    continue;
                }
                let Ok(before) = watch_cache_revision(&mut connection, kind).await else {
                    continue;
                };
                let mut opened_in = OpenedIn { revisions: before..reached.unwrap_or(i64::MAX), after, shown: None };
                let began = Instant::now();
                let deadline = began + SHORT_WATCH_LIMIT;
                let (mut wire, mut read) = match timeout_at(deadline, upstream.open_replay(&mut connection, after)).await {
                    Ok(Some(Opening::Accepted(wire, read))) => (wire, read),
                    Ok(Some(Opening::Refused(oldest))) => {
                        refusals.push(oldest);
                        continue;
                    }
                    _ => continue,
                };
                let mut next = read.pop_front();
                // Only a watch that gets no bookmarks shows nothing until it times out.
                if next.is_none() && began.elapsed().as_secs() < SHORT_WATCH_SECONDS {
                    continue;
                }
                let mut has_bookmark = false;
                while let Some(replayed) = next.and_then(|it| opened_in.screen(it)) {
                    if let Replayed::Through(_) = replayed {
                        has_bookmark = true;
                        upstream.lacks_bookmarks.store(false, Relaxed);
                    }
                    yield replayed;
                    next = match read.pop_front() {
                        None => timeout_at(deadline, wire.replayed()).await.ok().flatten(),
                        next => next,
                    };
                }
                let has_timed_out = wire.has_ended_cleanly && began.elapsed().as_secs() >= SHORT_WATCH_SECONDS;
                upstream.lacks_bookmarks.store(has_timed_out && !has_bookmark, Relaxed);
                return;
            }
            if let Some(lowest) = refusals.into_iter().min() {
                upstream.lacks_bookmarks.store(false, Relaxed);
                upstream.oldest_accepted.store(lowest, Relaxed);
                yield Replayed::TooOld;
            } else {
                upstream.unanswered_replays.fetch_add(1, Relaxed);
            }
        };
        replay.boxed()
    }
}
