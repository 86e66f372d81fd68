//! Decides how far back a mirror reads etcd's past, and in which steps.
//!
//! While any watch lags, etcd makes a *pass* ten times a second. It reads every revision from the
//! oldest such watch up to the head, under the lock that writes need, and gives each watch a thousand.
//! So the past is read in *rounds*: many watches are opened together on each member, and cancelled
//! after one pass. journal/long-outages-on-etcd.md has the figures.

use std::time::Duration;

use tidemark_history::Revision;
use tokio::sync::watch;
use tokio::time::timeout;

/// How far back each waiting reader lets the mirror go. One reader's list costs less than a long pass.
pub const REVISIONS_PER_READER: i64 = 20_000;
/// An outage of 30 s at 3,000 writes a second, with time for the clients' backoff. Going back a
/// minute overloaded kube-apiserver and etcd (journal/past-from-kube-apiserver.md).
pub const MAX_REVISIONS: i64 = 130_000;
/// The same for a gap, which takes one pass or few. From 190,000 revisions away, one
/// held up writes for 5 s (journal/kinds-from-peers.md).
pub const MAX_GAP_DISTANCE: i64 = 150_000;
/// etcd holds a copy of all the values of a pass.
pub const MAX_PASS_BYTES: usize = 1 << 30;
/// A pass also costs etcd a step for each event and each watch, of all caches together. A member
/// refuses writes once 5,000 wait, so it has to stay well below 1.5 s.
pub const WATCHES_PER_PASS: usize = 12;
/// By then a pass has begun. A cancellation waits for its end, and prevents the next.
pub const ONE_PASS: Duration = Duration::from_millis(130);
/// How long a reader waits for enough others to come.
const COMPANY_PATIENCE: Duration = Duration::from_secs(2);

/// How long etcd is left to its writes after a round that began so many revisions back: about as
/// long as the pass took.
pub fn pause_after(revisions: i64) -> Duration {
    Duration::from_micros(5 * revisions.max(0) as u64)
}

/// How far back the readers that have waited together let the mirror go.
#[derive(Default)]
pub struct Depth(watch::Sender<Demand>);

#[derive(Default)]
struct Demand {
    /// The readers that are waiting for more than each could have alone.
    far_readers: i64,
    /// What has been granted stays so, since a fleet's last clients come back one by one.
    granted: Option<Revision>,
}

impl Demand {
    fn grants(&self, revision: Revision) -> bool {
        self.granted.is_some_and(|granted| granted <= revision)
    }
}

/// One reader that waits for older events. It counts until this is dropped.
pub struct PastReader<'a> {
    depth: &'a Depth,
    revision: Revision,
    distance: i64,
    longest: i64,
}

impl Depth {
    /// Counts a reader of the events after `revision`, for which a pass would read `distance` revisions.
    /// No number of readers is granted more than the `longest`.
    pub fn join(&self, revision: Revision, distance: i64, longest: i64) -> PastReader<'_> {
        let reader = PastReader {
            depth: self,
            revision,
            distance,
            longest,
        };
        if reader.is_far() {
            self.0.send_if_modified(|demand| {
                demand.far_readers += 1;
                let depth = longest.min(demand.far_readers * REVISIONS_PER_READER);
                let lowest = revision + distance - depth;
                let is_lower = !demand.grants(lowest);
                is_lower.then(|| demand.granted = Some(lowest)).is_some()
            });
        }
        reader
    }
}

impl PastReader<'_> {
    /// Whether one reader alone may have these events fetched.
    pub fn is_near(&self) -> bool {
        self.distance <= REVISIONS_PER_READER
    }

    /// Whether no number of readers may.
    pub fn is_too_far(&self) -> bool {
        self.distance > self.longest
    }

    fn is_far(&self) -> bool {
        !self.is_near() && !self.is_too_far()
    }

    /// Whether the events may be fetched now.
    pub fn is_granted(&self) -> bool {
        self.is_near() || self.is_far() && self.depth.0.borrow().grants(self.revision)
    }

    /// The same, after waiting a little for more readers if that could help.
    pub async fn await_grant(&self) -> bool {
        if self.is_far() {
            let mut demand = self.depth.0.subscribe();
            let granting = demand.wait_for(|it| it.grants(self.revision));
            _ = timeout(COMPANY_PATIENCE, granting).await;
        }
        self.is_granted()
    }
}

impl Drop for PastReader<'_> {
    fn drop(&mut self) {
        if self.is_far() {
            self.depth.0.send_if_modified(|demand| {
                demand.far_readers -= 1;
                false
            });
        }
    }
}

#[test]
fn the_depth_grows_with_the_readers_that_wait_together_and_stays_for_those_who_come_late() {
    let depth = Depth::default();
    let join = |distance| depth.join(Revision(1_000_000 - distance), distance, MAX_REVISIONS);
    let crowd = |count, distance| Vec::from_iter((0..count).map(|_| join(distance)));
    assert!(join(20_000).is_granted());
    // Neither one who keeps asking counts for more, nor do those who need no grant or can have none.
    let _others = (crowd(100, 500), crowd(100, MAX_REVISIONS + 1));
    assert!((0..100).all(|_| !join(20_001).is_granted()));
    assert!(!crowd(4, 90_000)[0].is_granted());
    assert!(crowd(5, 90_000)[0].is_granted());
    assert!(join(100_000).is_granted() && !join(100_001).is_granted());
    let fleet = crowd(1000, MAX_REVISIONS);
    assert!(fleet[0].is_granted() && !join(MAX_REVISIONS + 1).is_granted());
}
