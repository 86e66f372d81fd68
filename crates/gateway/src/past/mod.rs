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
//! journal/past-from-kube-apiserver.md has the figures.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::showing::{Change, Replayed, WatchCache};

/// One core of kube-apiserver writes each watch, which it ends once 1,000 live events queue behind it.
const MAX_SEGMENTS: i64 = 8;
const MIN_SEGMENT_REVISIONS: i64 = 8192;
/// How often a refused segment is halved, to find where kube-apiserver's memory begins.
const HALVINGS: u32 = 4;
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
    fn empty(floor: i64) -> Self {
        Self {
            floor,
            ..Self::default()
        }
    }

    /// `older` must end at this one's floor.
    fn prepend(&mut self, mut older: Self) {
        older.changes.append(&mut self.changes);
        (self.floor, self.changes) = (older.floor, older.changes);
    }
}

/// The changes after `after` and up to `through`, or as many of the newest as can be had. The store
/// must have passed `through`. Reading stops once the objects take more than `max_bytes`.
pub async fn replay(
    archive: Arc<dyn WatchCache>,
    after: i64,
    through: i64,
    max_bytes: usize,
) -> Replay {
    let room = AtomicIsize::new(max_bytes.try_into().unwrap_or(isize::MAX));
    let reader = Arc::new(Reader { archive, room });
    let count = ((through - after) / MIN_SEGMENT_REVISIONS).clamp(1, MAX_SEGMENTS);
    let cut = |nth: i64| {
        after + (i128::from(through - after) * i128::from(nth) / i128::from(count)) as i64
    };
    let segments = (0..count).map(|nth| {
        let (reader, after, through) = (reader.clone(), cut(nth), cut(nth + 1));
        let reading = async move { (through, reader.read_newest(after, through, HALVINGS).await) };
        AbortOnDropHandle::new(tokio::spawn(reading))
    });
    let mut segments = join_all(segments)
        .await
        .into_iter()
        .map(|it| it.expect("a replay does not panic"));
    let (_, mut whole) = segments.next_back().expect("there is a segment");
    for (end, older) in segments.rev() {
        if whole.floor == end {
            whole.prepend(older);
        }
    }
    whole
}

struct Reader {
    archive: Arc<dyn WatchCache>,
    /// The bytes that all segments together may still take.
    room: AtomicIsize,
}

enum Unread {
    Forgotten,
    Failed,
}

impl Reader {
    async fn read_newest(&self, after: i64, through: i64, halvings: u32) -> Replay {
        match self.read(after, through).await {
            Ok(replay) => replay,
            Err(Unread::Forgotten) if halvings > 0 && through - after > 1 => {
                let middle = after.midpoint(through);
                // Both at once, since kube-apiserver goes on forgetting meanwhile.
                let (older, mut newer) = tokio::join!(
                    Box::pin(self.read_newest(after, middle, halvings - 1)),
                    Box::pin(self.read_newest(middle, through, halvings - 1))
                );
                if newer.floor == middle {
                    newer.prepend(older);
                }
                newer
            }
            Err(_) => Replay::empty(through),
        }
    }

    async fn read(&self, after: i64, through: i64) -> Result<Replay, Unread> {
        // A watch from revision 0 would begin with the present objects instead.
        if after <= 1 {
            return Err(Unread::Forgotten);
        }
        let (mut replay, mut whole, mut fruitless) = (Replay::empty(after), after, 0);
        loop {
            let began = whole;
            let mut watch = self
                .archive
                .replay(self.archive.start_for(began), Some(through + 1));
            while let Some(replayed) = watch.next().await {
                match replayed {
                    Replayed::TooOld => return Err(Unread::Forgotten),
                    Replayed::Through(revision) if revision >= through => return Ok(replay),
                    Replayed::Through(revision) => whole = whole.max(revision),
                    Replayed::Change(change) if change.version.revision > through => {
                        replay.next = Some(change);
                        return Ok(replay);
                    }
                    Replayed::Change(change) if change.version.revision <= began => {}
                    Replayed::Change(change) => {
                        let (revision, bytes) = (
                            change.version.revision,
                            change.version.object.len() as isize,
                        );
                        if revision <= whole || self.room.fetch_sub(bytes, Relaxed) < bytes {
                            return Err(Unread::Failed);
                        }
                        whole = revision - 1;
                        replay.changes.push(change);
                    }
                }
            }
            while (replay.changes.pop_if(|it| it.version.revision > whole)).is_some() {}
            fruitless += 1;
            if whole > began {
                fruitless = 0;
            } else if fruitless < MAX_FRUITLESS_WATCHES {
                sleep(RETRY_PAUSE).await;
            } else {
                return Err(Unread::Failed);
            }
        }
    }
}
