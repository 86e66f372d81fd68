//! Spaces the watches of a replay, so that what they leave kube-apiserver to do does not pile up.
//!
//! One core goes on copying events up to the present for each watch that has ended. Once those take
//! all cores, each new watch brings fewer events for the same cost, and the replay never ends.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// How many of one kube-apiserver's cores may be busy like that.
const CORES_PER_SERVER: usize = 3;
/// Copying is at least this much of the work of sending an event.
const COPYING_SHARE: f64 = 0.5;
/// One core copies a whole watch cache in about this time.
const LONGEST_COPYING: Duration = Duration::from_secs(3);

pub struct Pace {
    cores: usize,
    /// The revision at which the replay ends.
    present: i64,
    /// When the copying for each earlier watch will probably end.
    ends: Vec<Instant>,
}

impl Pace {
    /// For watches that go to so many kube-apiservers in turn.
    pub fn new(apiservers: usize, present: i64) -> Self {
        Self {
            cores: apiservers * CORES_PER_SERVER,
            present,
            ends: Vec::new(),
        }
    }

    /// When to go on after a watch that `took` this long to bring the revisions `read`.
    pub fn next_watch(&mut self, now: Instant, took: Duration, read: Range<i64>) -> Instant {
        let (rest, read) = (self.present - read.end, read.end - read.start);
        let copying = took.as_secs_f64() * COPYING_SHARE * rest as f64 / read as f64;
        self.ends
            .push(now + Duration::from_secs_f64(copying.min(LONGEST_COPYING.as_secs_f64())));
        self.ends.retain(|end| *end > now);
        self.ends.sort();
        let in_the_way = self.ends.len().checked_sub(self.cores);
        in_the_way
            .and_then(|it| self.ends.get(it).copied())
            .unwrap_or(now)
    }
}

#[test]
fn a_watch_waits_only_while_earlier_ones_keep_the_cores_of_every_server_busy() {
    let waits = |apiservers, rest: i64| {
        let (mut pace, now) = (Pace::new(apiservers, 5000 + rest), Instant::now());
        [(); 4]
            .map(|()| (pace.next_watch(now, Duration::from_millis(250), 0..5000) - now).as_secs())
    };
    assert_eq!(waits(1, 80_000), [0, 0, 2, 2]);
    assert_eq!([waits(2, 80_000), waits(1, 0)], [[0; 4]; 2]);
}
