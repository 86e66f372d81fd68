//! Tells the balancers how many more dials to pass on.
//!
//! Most of a storm's dials are spare. Passed on all at once, they fill the link and the open files, and the
//! needed handshakes wait behind them. In a balancer's queue they cost nothing, and an address's dials stay
//! together. `deploy/haproxy.lua` reads the answer. See journal/pacing-dials.md.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use http::HeaderName;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::accept::RegisteredQueue;
use crate::capacity::CAPACITY;
use crate::dials::Origin;

/// In an answer to `HEAD /livez`: by how many the asker may raise its connections, or should lower them.
pub(crate) const HEADER: HeaderName = HeaderName::from_static("tidemark-more-dials");

/// A core settles this many in about a quarter of a second, which is as long as a spare dial stays.
const DIALS_PER_THREAD: usize = 1024;
const LEAST_AND_MOST_DIALS: (usize, usize) = (2048, 8192);
/// An older dial waits for a client that has stalled. If it counted, a few such clients could shut out all others.
/// So it counts only as far as open files run short.
const COUNTS_FOR: Duration = Duration::from_secs(2);
const COHORT_PERIOD: Duration = Duration::from_millis(250);
/// No more of an address's dials count in one period, so one address cannot take half of the window.
const MOST_OF_AN_ADDRESS: usize = 96;

/// The connections that one port wants between their TLS hello and their first request.
pub(crate) struct Window {
    size: usize,
    cohorts: Mutex<Cohorts>,
    queues: Mutex<Vec<Weak<RegisteredQueue>>>,
    askers: Member,
}

#[derive(Default)]
struct Cohorts {
    /// When each began. Its dials hold clones of its [`Member`].
    all: VecDeque<(Instant, Member)>,
    /// How many of the latest one's came from each address.
    latest: HashMap<Origin, usize>,
}

/// It is counted for as long as it is held.
#[derive(Clone, Default)]
pub(crate) struct Member(Arc<()>);

impl Member {
    fn others(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// A connection that may ask for more dials. From its first question on, it has a share of the window.
#[derive(Clone, Default)]
pub(crate) struct Asker(Arc<OnceLock<Member>>);

pub(crate) struct Room {
    /// The asker's share of the free places. It is negative if too many have come.
    pub share: isize,
    /// Half of the window is taken, so the balancers probably hold further dials back.
    pub is_short: bool,
}

impl Window {
    pub fn new(threads: usize) -> Self {
        let (least, most) = LEAST_AND_MOST_DIALS;
        let size = (threads * DIALS_PER_THREAD).clamp(least, most);
        Self::of_size(size.min(CAPACITY.limit.div_ceil(4)))
    }

    fn of_size(size: usize) -> Self {
        Self {
            size,
            cohorts: Mutex::default(),
            queues: Mutex::default(),
            askers: Member::default(),
        }
    }

    /// Also counts the connections that wait in `queue`, as they do while the threads that accept are behind.
    pub fn include(&self, queue: &Arc<RegisteredQueue>) {
        self.queues.lock().push(Arc::downgrade(queue));
    }

    /// Counts a dial that has sent its hello, unless its address has had its share.
    pub fn enter(&self, origin: Origin) -> Option<Member> {
        let (Cohorts { all, latest }, now) = (&mut *self.cohorts.lock(), Instant::now());
        if (all.back()).is_none_or(|(began, _)| now - *began >= COHORT_PERIOD) {
            all.retain(|(_, cohort)| cohort.others() > 0);
            all.push_back((now, Member::default()));
            *latest = HashMap::new();
        }
        let count = latest.entry(origin).or_default();
        *count += 1;
        let (_, cohort) = all.back().expect("one was just added");
        (*count <= MOST_OF_AN_ADDRESS).then(|| cohort.clone())
    }

    pub fn room_for(&self, asker: &Asker) -> Room {
        self.room_within(CAPACITY.limit as isize - CAPACITY.open() as isize, asker)
    }

    fn room_within(&self, free_slots: isize, asker: &Asker) -> Room {
        asker.0.get_or_init(|| self.askers.clone());
        let (mut recent, mut old) = (0, 0);
        for (began, cohort) in &self.cohorts.lock().all {
            match began.elapsed() < COUNTS_FOR {
                true => recent += cohort.others(),
                false => old += cohort.others(),
            }
        }
        let queues = Vec::from_iter(self.queues.lock().iter().filter_map(Weak::upgrade));
        let queued: usize = queues.iter().map(|it| it.length()).sum();
        let (taken, askers) = (recent + queued, self.askers.others());
        let most = self.size as isize - taken as isize;
        // A port that is full of lasting connections still takes dials, to tell their clients so.
        let free = (free_slots - queued as isize).clamp(most - old as isize, most);
        Room {
            // It is rounded up, so that any number of askers all get on.
            share: (free + askers as isize - 1).div_euclid(askers as isize),
            is_short: 2 * taken >= self.size,
        }
    }
}

#[cfg(test)]
fn origin(number: u8) -> Origin {
    let (peer, client) = ([10, 0, 0, 10].into(), Some([10, 1, 0, number].into()));
    Origin { peer, client }
}

#[tokio::test(start_paused = true)]
async fn one_address_cannot_make_the_smallest_window_short() {
    let (window, mut stalled) = (Window::of_size(LEAST_AND_MOST_DIALS.0), Vec::new());
    for _ in 0..100 {
        stalled.extend((0..200).map(|_| window.enter(origin(1))));
        assert!(!window.room_within(100_000, &Asker::default()).is_short);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn askers_share_the_places_that_no_recent_dial_holds() {
    let (window, asker) = (Window::of_size(100), Asker::default());
    let room = || {
        let Room { share, is_short } = window.room_within(1000, &asker);
        (share, is_short)
    };
    assert_eq!(room(), (100, false));
    let mut dials = Vec::from_iter((0..120).map(|it| window.enter(origin(it))));
    assert_eq!(room(), (-20, true));
    dials.truncate(60);
    let other = Asker::default();
    assert_eq!(window.room_for(&other).share, 20);
    drop(other);
    assert_eq!(room(), (40, true));
    tokio::time::sleep(COUNTS_FOR).await;
    assert_eq!(room(), (100, false), "stalled dials shut nobody out");
    let shares = [70, 0].map(|free_slots| window.room_within(free_slots, &asker).share);
    assert_eq!(shares, [70, 40], "unless they hold the last open files");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn dials_that_have_yet_to_be_accepted_hold_places() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, window) = (listener.local_addr().unwrap(), Window::of_size(100));
    let queue = crate::accept::Queue::Tcp(listener).register(0, &crate::Limits::OWN);
    let queue = Arc::new(queue.unwrap());
    window.include(&queue);
    let _dials = [(); 3].map(|()| std::net::TcpStream::connect(address).unwrap());
    // The kernel may queue the last one just after its client has been answered.
    let counted = async {
        while window.room_for(&Asker::default()).share != 97 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let counted = tokio::time::timeout(Duration::from_secs(30), counted).await;
    counted.expect("all three are counted");
}
