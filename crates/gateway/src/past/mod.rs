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
mod race;
mod segment;
mod shares;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::pace::Pace;
pub use self::race::Race;
use self::segment::Segment;
use self::shares::{Share, take_over};
use crate::showing::{Change, WatchCache};

const MIN_SEGMENT_REVISIONS: i64 = 8192;
/// Where a refusal does not say how far back the watch cache reaches, a replay finds that in steps of
/// this fraction of its range. A refusal costs kube-apiserver little.
const STEPS: i64 = 128;

/// All of a kind's changes in a range of revisions.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Replay {
    /// The range begins after this revision, which is later than was asked for if some could not be had.
    pub floor: i64,
    /// Oldest first. None says what it replaced: that takes the objects as they were at `floor`.
    pub changes: Vec<Change>,
    /// The first change after the range, if that came before a bookmark.
    pub next: Option<Change>,
    /// Whether it reaches no further only because watches broke off, so that another attempt may.
    pub is_unanswered: bool,
    /// Older changes that were read before a watch failed. Some are missing between them and `floor`.
    pub before_hole: Vec<Change>,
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
        self.is_unanswered = older.is_unanswered;
        self.before_hole.append(&mut older.before_hole);
    }

    /// What its objects take.
    pub fn bytes(&self) -> usize {
        let all = self.changes.iter().chain(&self.before_hole);
        all.map(|it| it.version.object.len()).sum()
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
    let count = ((through - after) / MIN_SEGMENT_REVISIONS).clamp(1, source.apiservers() as i64);
    let cut = |nth: i64| {
        after + (i128::from(through - after) * i128::from(nth) / i128::from(count)) as i64
    };
    let first =
        Vec::from_iter((0..count).map(|nth| Share::new(cut(nth), cut(nth + 1), Instant::now())));
    let readers = Arc::new(Readers {
        pace: Pace::new(source.apiservers(), through).into(),
        shares: first.clone().into(),
        step: ((through - after) / STEPS).max(1),
        source,
    });
    let reading = first.into_iter().map(|share| {
        AbortOnDropHandle::new(tokio::spawn(
            readers.clone().read(share, max_bytes / count as usize),
        ))
    });
    let read = join_all(reading).await.into_iter();
    let mut segments = Vec::from_iter(read.flat_map(|it| it.expect("a replay does not panic")));
    segments.sort_by_key(|(end, _)| *end);
    let (_, mut whole) = segments.pop().expect("there is a segment");
    for (end, older) in segments.into_iter().rev() {
        if whole.floor == end {
            whole.prepend(older);
        } else {
            (whole.before_hole).extend(older.before_hole.into_iter().chain(older.changes));
        }
    }
    whole
}

/// What the readers of one replay have in common.
struct Readers {
    source: Arc<dyn WatchCache>,
    pace: Mutex<Pace>,
    shares: Mutex<Vec<Arc<Mutex<Share>>>>,
    step: i64,
}

impl Readers {
    /// One reader's segments, each with its last revision. Together they take at most `room` bytes.
    async fn read(
        self: Arc<Self>,
        first: Arc<Mutex<Share>>,
        mut room: usize,
    ) -> Vec<(i64, Replay)> {
        let (mut next, mut segments) = (Some(first), Vec::new());
        while let Some(share) = next {
            let segment = Segment::new(share.clone(), self.step, room);
            let (end, replay) = segment.read(&*self.source, &self.pace).await;
            let now = Instant::now();
            // Refusals are quick, but say nothing of how fast it reads.
            let (after, speed) = {
                let share = share.lock();
                (share.after, share.speed(now))
            };
            let speed = speed * (end - replay.floor) as f64 / (end - after).max(1) as f64;
            room -= replay.bytes();
            // It must not take over what it has no room for.
            let has_room = room > replay.bytes();
            next = has_room
                .then(|| take_over(&mut self.shares.lock(), speed, now))
                .flatten();
            segments.push((end, replay));
        }
        segments
    }
}
