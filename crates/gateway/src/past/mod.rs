//! Replays a kind's past from kube-apiserver's watch cache. It needs nothing but the Kubernetes API.
//!
//! A replay holds every change of its range once, in order, because:
//!
//! - A watch from a revision shows all later changes in order, or is refused.
//! - The range is cut into segments, and each keeps only the changes of its own revisions.
//! - A revision counts as whole only once a later change or a bookmark has come. A watch that breaks
//!   off is opened again after the last whole revision.
//! - The watch cache takes in and forgets the changes of one revision one at a time. So each watch
//!   starts one revision early, and only once the watch cache has passed the segment's end.
//! - The result reaches back only to the newest revision that could not be read.
//!
//! kube-apiserver ends a watch once 1,000 live events queue behind it, and it copies every event from a
//! watch's start to the present, even after the watch has ended. So a replay opens as few as it can.
//! journal/past-from-kube-apiserver.md has the figures.

mod pace;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use self::pace::Pace;
use crate::showing::{Change, Replayed, WatchCache};

const MIN_SEGMENT_REVISIONS: i64 = 8192;
/// Where a refusal does not say how far back the watch cache reaches, a replay finds that in steps of
/// this fraction of its range. A refusal costs kube-apiserver little.
const STEPS: i64 = 128;
/// A busy kind's watch cache has forgotten more by the next watch. So from the second refusal on, each
/// watch starts this much later than the last one did, beyond what it was told.
const SLACK_REVISIONS: i64 = 128;
/// A segment is given up after so many watches in a row that got no further. A time would not do, since
/// an overloaded kube-apiserver takes seconds to refuse one.
const MAX_FRUITLESS_WATCHES: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// All of a kind's changes in a range of revisions.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Replay {
    /// The range begins after this revision, which is later than was asked for if some could not be had.
    pub floor: i64,
    /// Oldest first. None says what it replaced: that takes the objects as they were at `floor`.
    pub changes: Vec<Change>,
    /// The first change after the range, if that came before a bookmark.
    pub next: Option<Change>,
}

impl Replay {
    /// That of the empty range at `floor`.
    pub fn empty(floor: i64) -> Self {
        Self {
            floor,
            ..Self::default()
        }
    }

    /// `older` must end at this one's floor.
    pub fn prepend(&mut self, mut older: Self) {
        older.changes.append(&mut self.changes);
        (self.floor, self.changes) = (older.floor, older.changes);
    }

    /// What its objects take.
    pub fn bytes(&self) -> usize {
        self.changes.iter().map(|it| it.version.object.len()).sum()
    }
}

/// The changes after `after` and up to `through`, or as many of the newest as can be had and fit into
/// `max_bytes`. The store must have passed `through`.
pub async fn replay(
    source: Arc<dyn WatchCache>,
    after: i64,
    through: i64,
    max_bytes: usize,
) -> Replay {
    let count = ((through - after) / MIN_SEGMENT_REVISIONS).clamp(1, source.watches_at_once());
    let cut = |nth: i64| {
        after + (i128::from(through - after) * i128::from(nth) / i128::from(count)) as i64
    };
    let segments = (0..count).map(|nth| {
        let segment = Segment {
            // A watch from revision 0 would begin with the present objects instead.
            floor: cut(nth).max(2),
            through: cut(nth + 1),
            step: ((through - after) / STEPS).max(1),
            changes: VecDeque::new(),
            bytes: 0,
            max_bytes: max_bytes / count as usize,
        };
        AbortOnDropHandle::new(tokio::spawn(segment.read(source.clone())))
    });
    let segments = join_all(segments).await.into_iter();
    let mut segments = segments.map(|it| it.expect("a replay does not panic"));
    let mut whole = segments.next_back().expect("there is a segment");
    for (nth, older) in segments.enumerate().rev() {
        if whole.floor == cut(nth as i64 + 1) {
            whole.prepend(older);
        }
    }
    whole
}

/// A part of a replay, which is read from its oldest change on, since that is forgotten first.
struct Segment {
    floor: i64,
    through: i64,
    step: i64,
    changes: VecDeque<Change>,
    bytes: usize,
    max_bytes: usize,
}

/// How one watch ended.
enum End {
    /// With the first change after the segment, if that came before a bookmark.
    Complete(Option<Change>),
    Refused,
    /// The changes up to this revision are whole, and took this long to come.
    BrokenOff(i64, Duration),
    Disordered,
}

impl Segment {
    async fn read(mut self, source: Arc<dyn WatchCache>) -> Replay {
        let (mut whole, mut fruitless, mut slack) = (self.floor, 0, 0);
        let mut pace = Pace::new(source.apiservers());
        while whole <= self.through && fruitless < MAX_FRUITLESS_WATCHES {
            match self.watch(&*source, whole).await {
                End::Complete(next) => {
                    let (floor, changes) = (self.floor, self.changes.into());
                    return Replay {
                        floor,
                        changes,
                        next,
                    };
                }
                End::Refused => {
                    let hint = source.oldest_accepted().filter(|it| *it >= whole);
                    whole = hint.map_or(whole + self.step, |oldest| oldest + 1 + slack);
                    slack += SLACK_REVISIONS;
                    self.raise_floor(whole);
                }
                End::BrokenOff(reached, took) if reached > whole => {
                    let (read, rest) = (reached - whole, self.through - reached);
                    sleep_until(pace.next_watch(Instant::now(), took, read, rest)).await;
                    (whole, fruitless) = (reached, 0);
                }
                End::BrokenOff(..) => {
                    fruitless += 1;
                    sleep(RETRY_PAUSE).await;
                }
                End::Disordered => break,
            }
        }
        Replay::empty(self.through)
    }

    async fn watch(&mut self, source: &dyn WatchCache, began: i64) -> End {
        let (mut watch, mut whole) = (
            source.replay(source.start_for(began), Some(self.through + 1)),
            began,
        );
        let mut first = None;
        while let Some(replayed) = watch.next().await {
            first.get_or_insert_with(Instant::now);
            match replayed {
                Replayed::TooOld => return End::Refused,
                Replayed::Through(revision) if revision >= self.through => {
                    return End::Complete(None);
                }
                Replayed::Through(revision) => whole = whole.max(revision),
                Replayed::Change(change) => match change.version.revision {
                    revision if revision > self.through => return End::Complete(Some(change)),
                    revision if revision <= began => {}
                    revision if revision <= whole => return End::Disordered,
                    revision => {
                        whole = revision - 1;
                        self.push(change);
                    }
                },
            }
        }
        while let Some(partial) = self.changes.pop_back_if(|it| it.version.revision > whole) {
            self.bytes -= partial.version.object.len();
        }
        End::BrokenOff(whole, first.map_or(Duration::ZERO, |it| it.elapsed()))
    }

    fn push(&mut self, change: Change) {
        if change.version.revision > self.floor {
            self.bytes += change.version.object.len();
            self.changes.push_back(change);
        }
        while self.bytes > self.max_bytes {
            self.raise_floor(self.changes[0].version.revision);
        }
    }

    fn raise_floor(&mut self, floor: i64) {
        self.floor = floor;
        while let Some(old) = self.changes.pop_front_if(|it| it.version.revision <= floor) {
            self.bytes -= old.version.object.len();
        }
    }
}
