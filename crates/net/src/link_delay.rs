//! Measures how late clients acknowledge this machine's writes, which shows loss and queues on its link.
//!
//! Writes of any size are sampled, each connection at most once in a period, so that a few busy or
//! dead clients cannot speak for the rest. A machine has one link, so a process has one set of samples.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Connection;
use crate::wire::Written;

/// How long a sample counts, which is also the longest delay that can be seen.
const PERIOD_MS: u64 = 2000;
const SAMPLE_INTERVAL_MS: u64 = 20;
/// A receiver may hold back an acknowledgement for 40 ms, so a shorter delay counts as none.
const HELD_BACK: Duration = Duration::from_millis(50);
/// Fewer late connections than this say more about their own networks than about ours.
const MIN_LATE_CONNECTIONS: usize = 4;

/// All times here are milliseconds since then.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
static NEXT_SAMPLE_MS: AtomicU64 = AtomicU64::new(0);
static SAMPLES: Mutex<VecDeque<Sample>> = Mutex::new(VecDeque::new());

struct Sample {
    taken_ms: u64,
    unacknowledged: Option<(Connection, Written)>,
    /// How late it was when it was last found unacknowledged. A process that is starved of processor
    /// time looks late, and must not blame the link for that.
    delay: Duration,
}

/// One connection's part in the sampling.
#[derive(Default)]
pub(crate) struct Sampler {
    next_sample_ms: u64,
}

impl Sampler {
    /// Call after each write.
    pub fn note_write(&mut self, connection: &Connection) {
        // Anybody can leave a handshake unacknowledged.
        if !connection.is_remote() || connection.shared.is_uncounted.load(Relaxed) {
            return;
        }
        let now_ms = ORIGIN.elapsed().as_millis() as u64;
        if now_ms < self.next_sample_ms.max(NEXT_SAMPLE_MS.load(Relaxed)) {
            return;
        }
        NEXT_SAMPLE_MS.store(now_ms + SAMPLE_INTERVAL_MS, Relaxed);
        self.next_sample_ms = now_ms + PERIOD_MS;
        let written = connection.shared.wire.lock().and_then(Written::to);
        if let Some(mut samples) = SAMPLES.try_lock() {
            update(&mut samples, now_ms);
            samples.push_back(Sample {
                taken_ms: ORIGIN.elapsed().as_millis() as u64,
                unacknowledged: written.map(|it| (connection.clone(), it)),
                delay: Duration::ZERO,
            });
        }
    }
}

/// The delay that a tenth of the connections have lately had, beyond their round trips.
pub(crate) fn of_acknowledgements() -> Duration {
    let mut samples = SAMPLES.lock();
    update(&mut samples, ORIGIN.elapsed().as_millis() as u64);
    of_slowest_tenth(samples.iter().map(|sample| sample.delay).collect())
}

fn update(samples: &mut VecDeque<Sample>, now_ms: u64) {
    samples.retain(|sample| sample.taken_ms + PERIOD_MS > now_ms);
    for sample in samples {
        let Some((connection, written)) = sample.unacknowledged.take() else {
            continue;
        };
        let age = Duration::from_millis(now_ms.saturating_sub(sample.taken_ms));
        let has_arrived = (connection.shared.wire.lock()).and_then(|it| written.has_arrived(it));
        match has_arrived {
            Some(true) => {}
            Some(false) => {
                sample.delay = age.saturating_sub(written.round_trip);
                sample.unacknowledged = Some((connection, written));
            }
            None => sample.delay = Duration::ZERO,
        }
    }
}

/// The median would miss loss: a link that drops a fifth of its packets delivers most writes on time.
fn of_slowest_tenth(mut delays: Vec<Duration>) -> Duration {
    delays.sort_unstable_by(|a, b| b.cmp(a));
    let rank = (delays.len() / 10).max(MIN_LATE_CONNECTIONS);
    let delay = delays.get(rank - 1).copied();
    delay.filter(|it| *it > HELD_BACK).unwrap_or_default()
}

#[test]
fn only_the_connections_of_known_clients_are_sampled() {
    let connection = Connection::new("192.0.2.1:1".parse().ok());
    let _registered = crate::Steering::default().register(&connection);
    let mut sampler = Sampler::default();
    sampler.note_write(&connection);
    assert_eq!(sampler.next_sample_ms, 0);
    connection.count_as_client();
    sampler.note_write(&connection);
    assert!(sampler.next_sample_ms >= PERIOD_MS);
}

#[test]
fn loss_shows_but_a_few_dead_clients_and_held_back_acknowledgements_do_not() {
    let delay_ms = |groups: &[(usize, u64)]| {
        let delays =
            (groups.iter()).flat_map(|&(count, ms)| vec![Duration::from_millis(ms); count]);
        of_slowest_tenth(delays.collect()).as_millis()
    };
    assert_eq!(delay_ms(&[(80, 0), (15, 200), (5, 600)]), 200);
    assert_eq!(delay_ms(&[(91, 0), (9, 1900)]), 0);
    assert_eq!(delay_ms(&[(3, 1900)]), 0);
    assert_eq!(delay_ms(&[(100, 40)]), 0);
}
