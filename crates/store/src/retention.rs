//! Keeps history within its age and its size, in two steps.
//!
//! Compacting refuses new reads of the past. Trimming frees it, a little later, so that a watcher
//! that is a moment behind is never cancelled by a race. The leader proposes both.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use tidemark_history::{Reader, Revision, View};
use tidemark_mvcc::Command;
use tidemark_net::threads;
use tokio::time::{Instant, sleep};

use crate::Limits;
use crate::member::Member;

const TICK: Duration = Duration::from_millis(250);
/// Longer than a cache's feed may stall and still be expected to catch up from where it was.
const TRIM_DELAY: Duration = Duration::from_secs(3);
const FREE_INTERVAL: Duration = Duration::from_millis(100);
/// Dropping this many takes under a millisecond, which writes then wait for.
const EVENTS_PER_TRIM: usize = 1024;

pub(crate) async fn run(member: &Member, limits: Limits) -> Infallible {
    let freeing = threads::run_pooled(free_trimmed(member.published.history().clone()));
    tokio::select! {
        biased;
        never = compact_and_trim(member, limits) => never,
        never = freeing => never,
    }
}

/// Always holds a view from a moment ago. What a trim drops is then freed here, when that view
/// goes, and not on the thread that applies writes. In a large store that takes milliseconds.
async fn free_trimmed(history: Reader) -> Infallible {
    loop {
        let _held = history.view();
        sleep(FREE_INTERVAL).await;
    }
}

async fn compact_and_trim(member: &Member, limits: Limits) -> Infallible {
    // Followers keep their trails too, so that elections do not postpone compaction.
    let mut written = Trail::new(limits.history_age);
    let mut compacted = Trail::new(TRIM_DELAY);
    let view = || member.published.history().view();
    loop {
        sleep(TICK).await;
        let (compact_at, trim_through) = {
            let (view, now) = (view(), Instant::now());
            let too_old = written.advance(now, view.revision());
            let trim_through = compacted.advance(now, view.compacted) - 1;
            if member.leading_term().is_none() {
                continue;
            }
            // Compacting keeps the events of its own revision.
            let too_large = Some(view.floor_to_fit(limits.history_bytes))
                .filter(|&floor| floor > view.floor)
                .map_or(Revision(0), |floor| view.revision().min(floor + 1));
            let wanted = Some(too_old.max(too_large));
            (
                wanted.filter(|&at| at > view.compacted.max(view.floor + 1)),
                trim_through,
            )
        };
        // Whatever a failed proposal leaves undone is found again at the next tick.
        if let Some(revision) = compact_at {
            _ = member.propose(Command::Compact(revision)).await;
        }
        while let Some(step) = next_trim(&view(), trim_through)
            && member.propose(Command::Trim(step)).await.is_ok()
        {}
    }
}

fn next_trim(view: &View, through: Revision) -> Option<Revision> {
    let through = through.min(view.compacted - 1);
    (through > view.floor).then(|| {
        let last = view.events(view.floor, through).nth(EVENTS_PER_TRIM);
        last.map_or(through, |event| event.revision)
    })
}

/// Follows a rising revision at a fixed distance in time.
struct Trail {
    delay: Duration,
    marks: VecDeque<(Instant, Revision)>,
    reached: Revision,
}

impl Trail {
    fn new(delay: Duration) -> Self {
        Self {
            delay,
            marks: VecDeque::new(),
            reached: Revision(0),
        }
    }

    /// Notes the present revision, and returns the latest that was noted at least `delay` ago.
    fn advance(&mut self, now: Instant, revision: Revision) -> Revision {
        if self.marks.back().map_or(self.reached, |&(_, last)| last) != revision {
            self.marks.push_back((now, revision));
        }
        while let Some((_, old)) = self
            .marks
            .pop_front_if(|(noted, _)| now - *noted >= self.delay)
        {
            self.reached = old;
        }
        self.reached
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trail_stays_its_delay_behind_and_catches_up_when_writes_stop() {
        let (mut trail, start) = (Trail::new(Duration::from_secs(2)), Instant::now());
        let reached: Vec<_> = (0..)
            .zip([10, 20, 30, 40, 40, 40, 40])
            .map(|(second, revision)| {
                trail
                    .advance(start + Duration::from_secs(second), Revision(revision))
                    .0
            })
            .collect();
        assert_eq!(reached, [0, 0, 10, 20, 30, 40, 40]);
    }
}
