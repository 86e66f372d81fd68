//! For which revisions a cache's last look at the record still holds.
//!
//! Other caches neither serve under a new meaning nor drop ours until the lease has ended. So the
//! look holds for every revision that the store had reached by then, and for no later one.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_mirror::{Era, Mirror};
use tokio::time::Instant;

pub struct Lease {
    time_suspended: fn() -> Duration,
    origin: Instant,
    /// In milliseconds after `origin`. Every write of a watcher reads it, so it takes no lock.
    end: AtomicU64,
    /// The era of the look. Another history has another record.
    era: AtomicU64,
    /// What remains covered after the end. Stale reads go on with that while the store is away.
    covered: Mutex<(Era, Revision)>,
}

impl Lease {
    pub fn new(time_suspended: fn() -> Duration) -> Self {
        Self {
            time_suspended,
            origin: Instant::now(),
            end: AtomicU64::new(0),
            era: AtomicU64::new(Era::NONE.0),
            covered: Mutex::default(),
        }
    }

    /// The time that the lease goes by. Other caches' clocks run on while this machine is suspended,
    /// so it is ahead of the timers' by that much.
    pub fn now(&self) -> Instant {
        let suspended = (self.time_suspended)();
        Instant::now() + suspended
    }

    pub fn extend_to(&self, era: Era, end: Instant) {
        self.era.store(era.0, SeqCst);
        (self.end).fetch_max((end - self.origin).as_millis() as u64, SeqCst);
    }

    fn is_running(&self, era: Era) -> bool {
        self.era.load(SeqCst) == era.0
            && ((self.now() - self.origin).as_millis() as u64) < self.end.load(SeqCst)
    }

    pub fn cover(&self, era: Era, revision: Revision) {
        let mut covered = self.covered.lock();
        *covered = (era, revision).max(*covered);
    }

    /// Covers what the mirror has heard of, unless the lease has ended.
    pub fn keep_up_with(&self, mirror: &Mirror) {
        let view = mirror.history().view();
        let revision = view.revision().max(mirror.probed_revision());
        if self.is_running(view.indexes.era) {
            self.cover(view.indexes.era, revision);
        }
    }

    /// The store must have reached `revision` before this call.
    pub fn covers(&self, mirror: &Mirror, revision: Revision) -> bool {
        let era = mirror.era();
        self.is_running(era) || (era, revision) <= *self.covered.lock()
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_runs_out_while_the_machine_is_suspended() {
    static SECONDS_SUSPENDED: AtomicU64 = AtomicU64::new(100);
    let lease = Lease::new(|| Duration::from_secs(SECONDS_SUSPENDED.load(SeqCst)));
    for _ in 0..2 {
        lease.extend_to(Era::FIRST, lease.now() + Duration::from_secs(4));
        SECONDS_SUSPENDED.fetch_add(3, SeqCst);
        assert!(lease.is_running(Era::FIRST));
        SECONDS_SUSPENDED.fetch_add(1, SeqCst);
        assert!(!lease.is_running(Era::FIRST));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_holds_only_in_the_history_that_it_was_earned_in() {
    let lease = Lease::new(|| Duration::ZERO);
    lease.extend_to(Era::FIRST, lease.now() + Duration::from_secs(4));
    assert!(lease.is_running(Era::FIRST) && !lease.is_running(Era::FIRST.next()));
}
