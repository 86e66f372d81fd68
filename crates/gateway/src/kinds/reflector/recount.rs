//! Counts the changes of the revisions in which the long watch may have opened, on a second watch.
//!
//! kube-apiserver takes in the changes of one revision one at a time. A watch that opens between two of them
//! is never sent the rest, and nothing on that watch shows it. A second watch has all of them if it opens
//! after its process has passed the revision. They are forgotten one at a time too, and a watch from just
//! before them is accepted while one is left, so the second watch starts a revision earlier. Its objects are never used.

use hyper::body::Incoming;
use tokio::time::{Instant, sleep, timeout};

use super::RETRY;
use super::barrier::STANDSTILL;
use super::prover::STANDSTILL_GAP;
use super::requests::{SHORT_WATCH_LIMIT, probe, short_watch_path, watch_cache_revision};
use super::upstream::KindUpstream;
use crate::apiservers::Query;
use crate::kinds::wire::Wire;
use crate::showing::Replayed;

/// How many objects a revision has changed.
#[derive(Clone, Copy, PartialEq)]
pub enum Count {
    One,
    Several,
    /// No second watch has come past the revision in time, as when etcd has had no later write, or its
    /// process does not remember the one before.
    Unknown,
}

pub struct Recount<'a> {
    upstream: &'a KindUpstream,
    /// It is kept for the following revisions.
    watch: Option<SecondWatch>,
}

struct SecondWatch {
    wire: Wire<Incoming>,
    /// Its process had reached this revision before it opened, so it has all of each earlier one.
    opened_after: i64,
    /// What has ended the latest count.
    unread: Option<Replayed>,
}

impl<'a> Recount<'a> {
    pub fn new(upstream: &'a KindUpstream) -> Self {
        Self {
            upstream,
            watch: None,
        }
    }

    /// `revision` is that of a change which the long watch has brought.
    pub async fn changes_of(&mut self, revision: i64) -> Count {
        let counting = async {
            loop {
                let kept = self.watch.take().filter(|it| revision < it.opened_after);
                let mut watch = match kept {
                    Some(watch) => watch,
                    None => match self.open(revision).await {
                        Ok(Some(watch)) => watch,
                        Ok(None) => return Count::Unknown,
                        Err(()) => {
                            sleep(RETRY).await;
                            continue;
                        }
                    },
                };
                match watch.count(revision).await {
                    Some(count) => {
                        self.watch = Some(watch).filter(|_| count == Count::One);
                        return count;
                    }
                    None => sleep(RETRY).await,
                }
            }
        };
        (timeout(SHORT_WATCH_LIMIT, counting).await).unwrap_or(Count::Unknown)
    }

    /// Closes the second watch, which would otherwise go on bringing every change.
    pub fn close(&mut self) {
        self.watch = None;
    }

    /// A watch that has all of `revision`. `None` if its process does not pass that.
    async fn open(&self, revision: i64) -> Result<Option<SecondWatch>, ()> {
        let (kind, began) = (&self.upstream.archive.kind, Instant::now());
        let mut connection = self.upstream.connect().await.ok().flatten().ok_or(())?;
        loop {
            let opened_after = (watch_cache_revision(&mut connection, kind).await).map_err(drop)?;
            if opened_after > revision {
                let path = short_watch_path(kind, (revision - 2).max(1));
                let response = connection.open(Query::get(&path, kind.accept())).await;
                let response = response.ok().filter(|it| it.status().is_success());
                return Ok(Some(SecondWatch {
                    wire: Wire::new(response.ok_or(())?),
                    opened_after,
                    unread: None,
                }));
            } else if began.elapsed() >= STANDSTILL {
                return Ok(None);
            }
            sleep(STANDSTILL_GAP).await;
            // This brings the watch cache up to etcd.
            probe(&mut connection, kind).await.map_err(drop)?;
        }
    }
}

impl SecondWatch {
    /// `None` if the watch ends before it has shown a later revision.
    async fn count(&mut self, revision: i64) -> Option<Count> {
        let mut count = Count::Unknown;
        loop {
            let news = match self.unread.take() {
                Some(news) => news,
                None => self.wire.replayed().await?,
            };
            let reached = match &news {
                Replayed::Change(change) => change.version.revision,
                Replayed::Through(revision) => *revision,
                Replayed::TooOld => return Some(Count::Unknown),
            };
            if reached > revision {
                self.unread = Some(news);
                return Some(count);
            } else if reached == revision && matches!(news, Replayed::Change(_)) {
                if count == Count::One {
                    return Some(Count::Several);
                }
                count = Count::One;
            }
        }
    }
}
