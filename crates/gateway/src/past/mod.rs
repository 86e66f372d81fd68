//! Replays a kind's past from kube-apiserver's watch cache. It needs nothing but the Kubernetes API.
//!
//! A replay holds every change of its range once, in order, because:
//!
//! - A watch from a revision shows all later changes in order, or is refused.
//! - A revision counts as whole only once a later change or a bookmark has come. Each is taken from the
//!   first watch that has it whole.
//! - The watch cache takes in and forgets the changes of one revision one at a time. So each watch
//!   starts one revision early, and reads only as far as the watch cache had come when it opened.
//! - The result reaches back only to the newest revision that could not be read.
//!
//! kube-apiserver ends a watch once 1,000 live events queue behind it, and it then still copies every event
//! up to the present. On a saturated server those copies slow every later watch. So the slower the watches
//! are, the more are opened side by side, up to a few for each server.
//! journal/replaying-side-by-side.md has the figures.

mod coverage;
mod schedule;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::task::AbortOnDropHandle;

use self::schedule::Schedule;
use crate::showing::{Change, WatchCache};

/// How often the watches' speeds are looked at.
const TICK: Duration = Duration::from_millis(50);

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
    /// Set if it was abandoned, to the revision up to which the changes are forgotten.
    pub abandoned_at: Option<i64>,
}

/// Where a replay reads, and what is known beforehand.
#[derive(Clone)]
pub struct Replayer {
    /// The followed one comes first. Only its word shows that nobody remembers a revision.
    pub servers: Vec<Arc<dyn WatchCache>>,
    /// A guess, which serves until the replay has seen for itself.
    pub changes_per_revision: f64,
    /// Whether the changes after a revision are about to be forgotten. All servers are then asked for them.
    pub is_urgent: Arc<dyn Fn(i64) -> bool + Send + Sync>,
    /// Whether the replay should be abandoned if the changes up to a revision are forgotten.
    pub is_useless_above: Arc<dyn Fn(i64) -> bool + Send + Sync>,
    /// Whether that is expected. Each server then gets only one watch, until one has been accepted.
    pub is_doubtful: bool,
}

impl Replayer {
    /// One that reads whatever these servers remember.
    pub fn new(servers: Vec<Arc<dyn WatchCache>>) -> Self {
        Self {
            servers,
            changes_per_revision: 0.0,
            is_urgent: Arc::new(|_| false),
            is_useless_above: Arc::new(|_| false),
            is_doubtful: false,
        }
    }

    /// The changes after `after` and up to `through`, or as many of the newest as can be had and fit into
    /// `max_bytes`. The store must have passed `through`.
    pub async fn replay(&self, after: i64, through: i64, max_bytes: usize) -> Replay {
        // A watch from revision 0 would begin with the present objects instead.
        let mut schedule = Schedule::new(self, after.max(2), through, max_bytes);
        let (sender, mut reports) = mpsc::unbounded_channel();
        let mut tasks = HashMap::new();
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            for order in schedule.plan(Instant::now()) {
                let server = self.servers[order.server].clone();
                let reading = tokio::spawn(watch::read(server, order, sender.clone()));
                tasks.insert(order.id, AbortOnDropHandle::new(reading));
            }
            tasks.retain(|id, _| schedule.is_open(*id));
            while !schedule.is_over() {
                tokio::select! {
                    _ = ticks.tick() => break,
                    Some(report) = reports.recv() => {
                        let has_ended = report.end.is_some();
                        schedule.take(report, Instant::now());
                        if has_ended {
                            break;
                        }
                    }
                }
            }
            if schedule.is_over() {
                return schedule.finish();
            }
        }
    }
}

/// [`Replayer::replay`] from one server.
pub async fn replay(
    source: Arc<dyn WatchCache>,
    after: i64,
    through: i64,
    max_bytes: usize,
) -> Replay {
    let replayer = Replayer::new(vec![source]);
    replayer.replay(after, through, max_bytes).await
}
