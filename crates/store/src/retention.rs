//! Keeps history within its age and its size, in two steps.
//!
//! Compacting refuses new reads of the past. Trimming frees it, a little later, so that a watcher
//! that is a moment behind is never cancelled by a race. The leader proposes both.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidemark_history::{Event, Origin, Reader, Revision, View};
use tidemark_kv::ADVANCE_KEY;
use tidemark_mvcc::Command;
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{PutRequest, RequestOp, TxnRequest};
use tokio::time::{Instant, sleep};

use crate::Limits;
use crate::member::Member;

const TICK: Duration = Duration::from_millis(100);
/// Longer than a cache's feed may stall and still be expected to catch up from where it was.
const TRIM_DELAY: Duration = Duration::from_secs(3);
/// Dropping this many takes under a millisecond, which writes then wait for.
const EVENTS_PER_TRIM: usize = 1024;
/// How far history may pass its limit while it waits for [`TRIM_DELAY`]. That is reached at about
/// 60 MB of overwrites a second. Anything beyond it is trimmed without that delay.
const OVERDRAFT_BYTES: usize = 192 << 20;
/// The events of the last write stay whatever the limits are, unless they take more than this.
const IDLE_HISTORY_BYTES: usize = 16 << 20;
const LEAST_DEFAULT_HISTORY_BYTES: usize = 2 << 30;

/// A restarted cache fetches its window from here, and by default that holds half the live data.
fn history_bytes(limits: &Limits, live_bytes: usize) -> usize {
    let default = LEAST_DEFAULT_HISTORY_BYTES.max(live_bytes / 2);
    limits.history_bytes.unwrap_or(default)
}

/// Walking the window takes milliseconds, so this runs apart from the threads that serve writes.
pub(crate) async fn run(member: Arc<Member>, limits: Limits) -> Infallible {
    threads::run_pooled(async move {
        tokio::select! {
            biased;
            never = compact_and_trim(&member, limits) => never,
            never = free_trimmed(member.published.history()) => never,
        }
    })
    .await
}

/// Always holds a view from a moment ago. What a trim drops is then freed here, when that view
/// goes, and not on the thread that applies writes. In a large store that takes milliseconds.
async fn free_trimmed(history: &Reader) -> Infallible {
    loop {
        let _held = history.view();
        sleep(TICK).await;
    }
}

async fn compact_and_trim(member: &Member, limits: Limits) -> Infallible {
    // Followers keep their trails too, so that elections do not postpone compaction.
    let mut written = Trail::new(limits.history_age);
    let mut compacted = Trail::new(TRIM_DELAY);
    let mut kept = Newest::default();
    let mut live_sizes = VecDeque::new();
    let view = || member.published.history().view();
    loop {
        sleep(TICK).await;
        let (compact_at, trim_through, needs_write) = {
            let (view, now) = (view(), Instant::now());
            let too_old = written.advance(now, view.revision());
            let trim_through = compacted.advance(now, view.compacted) - 1;
            let deleted_bytes = lately_deleted(&mut live_sizes, now, view.head.bytes());
            if member.leading_term().is_none() {
                continue;
            }
            let history_bytes = history_bytes(&limits, view.head.bytes());
            let beyond_floor = |floor: Revision| Some(floor).filter(|&floor| floor > view.floor);
            // Compacting keeps the events of its own revision.
            let too_large = beyond_floor(kept.floor_to_fit(&view, history_bytes))
                .map_or(Revision(0), |floor| view.revision().min(floor + 1));
            let compact_at =
                Some(too_old.max(too_large)).filter(|&at| at > view.compacted.max(view.floor + 1));
            // A large delete moves data into history without taking more memory, and its watchers
            // need their time more than any others.
            let allowed = history_bytes.saturating_add(OVERDRAFT_BYTES + deleted_bytes);
            let overdrawn_through =
                beyond_floor(view.floor_to_fit(allowed)).filter(|&floor| floor < view.revision());
            // No later write may come to take the last one's events out of history.
            let head = view.revision();
            let is_too_large = view.window_bytes > IDLE_HISTORY_BYTES
                && (view.window_bytes > history_bytes || too_old == head);
            let is_due = view.floor == head - 1 && trim_through == view.floor;
            (
                compact_at,
                trim_through.max(overdrawn_through.unwrap_or_default()),
                is_due && is_too_large,
            )
        };
        // Whatever a failed proposal leaves undone is found again at the next tick.
        if let Some(revision) = compact_at {
            _ = member.propose(Command::Compact(revision)).await;
        }
        trim(member, trim_through).await;
        if needs_write {
            advance(member).await;
        }
        erase_a_base(member).await;
    }
}

/// A base that 0.6.0 chose would keep the start of a value for good, however long ago that was deleted.
async fn erase_a_base(member: &Member) {
    let erasure = {
        let state = member.published.state();
        state.bases.next_erasure().filter(|_| !state.is_read_only)
    };
    if let Some(erasure) = erasure {
        _ = member.propose(Command::Rebase(erasure)).await;
    }
}

/// A watch may start at the compacted revision, so only a later one lets the last write's events go.
async fn advance(member: &Member) {
    if member.published.state().is_read_only {
        return;
    }
    let put = RequestPut(PutRequest {
        key: ADVANCE_KEY,
        ..PutRequest::default()
    });
    let write = TxnRequest {
        success: vec![RequestOp { request: Some(put) }],
        ..TxnRequest::default()
    };
    _ = member.propose(Command::Txn(write)).await;
}

/// Trims towards `through` in small steps, between which writes go on.
async fn trim(member: &Member, through: Revision) {
    let view = || member.published.history().view();
    // A long run of steps must not keep compaction from its next turn.
    let next_turn = Instant::now() + 2 * TICK;
    let mut step_began_at = view().revision();
    while Instant::now() < next_turn {
        let step = {
            let view = view();
            // Each step waits behind the writes, so it must drop more than they add meanwhile.
            let added = view.events(step_began_at, view.revision()).len();
            step_began_at = view.revision();
            next_trim(&view, through, EVENTS_PER_TRIM.max(2 * added))
        };
        let Some(step) = step else { return };
        if member.propose(Command::Trim(step)).await.is_err() {
            return;
        }
    }
}

/// Notes the size of the live data, and returns how far that is below its recent peak.
fn lately_deleted(sizes: &mut VecDeque<(Instant, usize)>, now: Instant, bytes: usize) -> usize {
    sizes.retain(|&(noted, _)| now - noted <= TRIM_DELAY + TRIM_DELAY / 2);
    sizes.push_back((now, bytes));
    sizes.iter().map(|&(_, size)| size).max().unwrap_or(bytes) - bytes
}

fn next_trim(view: &View, through: Revision, events: usize) -> Option<Revision> {
    let through = through.min(view.compacted - 1);
    (through > view.floor).then(|| {
        let last = view.events(view.floor, through).nth(events);
        last.map_or(through, |event| event.revision)
    })
}

/// The newest events that fit a size. [`View::floor_to_fit`] would walk all that wait to be
/// trimmed at every tick, where this visits each event twice in its life.
#[derive(Default)]
struct Newest {
    origin: Option<Origin<()>>,
    /// `bytes` is the size of the events after `floor` and up to `through`.
    floor: Revision,
    through: Revision,
    bytes: usize,
}

impl Newest {
    /// The lowest floor at which the window would hold at most `max_bytes`. It does not fall
    /// again when that grows, since what lies below it has been compacted.
    fn floor_to_fit(&mut self, view: &View, max_bytes: usize) -> Revision {
        let is_same_window = self.origin.replace(view.origin()) == Some(view.origin());
        if is_same_window && self.floor > view.floor {
            self.bytes += view
                .events(self.through, view.revision())
                .map(Event::bytes)
                .sum::<usize>();
        } else {
            (self.floor, self.bytes) = (view.floor, view.window_bytes);
        }
        self.through = view.revision();
        assert!(
            self.bytes <= view.window_bytes,
            "a part of the window counts for {} bytes of {}",
            self.bytes,
            view.window_bytes
        );
        for event in view.events(self.floor, self.through) {
            // A revision goes as a whole.
            if self.bytes <= max_bytes && event.revision > self.floor {
                break;
            }
            (self.floor, self.bytes) = (event.revision, self.bytes - event.bytes());
        }
        self.floor
    }
}

/// Follows a rising revision at a fixed distance in time.
struct Trail {
    delay: Duration,
    /// Oldest first. Each is younger than `delay` as of the last call.
    samples: VecDeque<(Instant, Revision)>,
    reached: Revision,
}

impl Trail {
    fn new(delay: Duration) -> Self {
        Self {
            delay,
            samples: VecDeque::new(),
            reached: Revision(0),
        }
    }

    /// Notes the present revision, and returns the latest that was noted at least `delay` ago.
    fn advance(&mut self, now: Instant, revision: Revision) -> Revision {
        if self.samples.back().map_or(self.reached, |&(_, last)| last) != revision {
            self.samples.push_back((now, revision));
        }
        while let Some((_, old)) = self
            .samples
            .pop_front_if(|(noted, _)| now - *noted >= self.delay)
        {
            self.reached = old;
        }
        self.reached
    }
}

#[cfg(test)]
mod tests {
    use tidemark_history::{History, HistoryId, Record, Snapshot};

    use super::*;

    #[test]
    fn the_running_size_finds_the_floor_that_a_full_walk_does() {
        let mut history = History::new(HistoryId(1), Snapshot::from_sorted(Revision(0), []), ());
        let mut newest = Newest::default();
        for revision in 1..300 {
            for key in 0..=revision % 3 {
                history.change(Arc::new(Record {
                    value: vec![0; revision * 7 % 500][..].into(),
                    version: 1,
                    ..Record::tombstone([key as u8].into(), Revision(revision as i64))
                }));
            }
            if revision % 40 == 0 {
                history.trim(Revision((revision - revision % 120 / 3) as i64));
            }
            if revision % 7 < 3 {
                let view = history.draft();
                assert_eq!(newest.floor_to_fit(view, 8000), view.floor_to_fit(8000));
            }
        }
    }

    #[test]
    fn the_default_history_keeps_up_with_a_caches_window() {
        let mut limits = Limits {
            history_age: Duration::MAX,
            history_bytes: None,
            quota_bytes: usize::MAX,
            txn: tidemark_kv::validate::TxnLimit::DEFAULT,
        };
        assert_eq!(history_bytes(&limits, 0), 2 << 30);
        assert_eq!(history_bytes(&limits, 6 << 30), 3 << 30);
        limits.history_bytes = Some(1);
        assert_eq!(history_bytes(&limits, 6 << 30), 1);
    }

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
