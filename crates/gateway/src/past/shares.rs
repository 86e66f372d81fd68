//! Divides a replay among its readers, so that they finish together.
//!
//! A kube-apiserver that is collecting garbage sends a tenth as many events, for some ten seconds. So a
//! reader that has finished takes over the end of the share that would take longest.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A smaller gain is not worth another watch.
const MIN_SECONDS_GAINED: f64 = 0.3;
const MIN_TAKEN_REVISIONS: i64 = 1000;

/// The revisions of one segment.
pub struct Share {
    pub after: i64,
    /// Its reader has come this far, so nobody else may take anything up to here.
    reached: i64,
    through: i64,
    began: Instant,
}

impl Share {
    pub fn new(after: i64, through: i64, now: Instant) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self {
            after,
            reached: after,
            through,
            began: now,
        }))
    }

    /// Notes that its reader has come to `revision`, and returns its last revision.
    pub fn advance(&mut self, revision: i64) -> i64 {
        self.reached = self.reached.max(revision).min(self.through);
        self.through
    }

    /// In revisions a second.
    pub fn speed(&self, now: Instant) -> f64 {
        (self.reached - self.after).max(1) as f64 / (now - self.began).as_secs_f64().max(0.001)
    }

    fn seconds_left(&self, now: Instant) -> f64 {
        (self.through - self.reached) as f64 / self.speed(now)
    }
}

/// Cuts a new share off one of `shares`, for a reader of this `speed`.
pub fn take_over(
    shares: &mut Vec<Arc<Mutex<Share>>>,
    speed: f64,
    now: Instant,
) -> Option<Arc<Mutex<Share>>> {
    let left = shares
        .iter()
        .map(|share| (share.lock().seconds_left(now), share));
    let slowest = left
        .max_by(|one, other| one.0.total_cmp(&other.0))?
        .1
        .clone();
    let mut slowest = slowest.lock();
    let (fraction, rest) = (
        speed / (speed + slowest.speed(now)),
        slowest.through - slowest.reached,
    );
    let taken = rest.min((rest as f64 * fraction) as i64);
    if taken < MIN_TAKEN_REVISIONS || slowest.seconds_left(now) * fraction < MIN_SECONDS_GAINED {
        return None;
    }
    slowest.through -= taken;
    shares.push(Share::new(slowest.through, slowest.through + taken, now));
    shares.last().cloned()
}
