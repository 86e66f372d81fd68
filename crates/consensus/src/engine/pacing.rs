//! Keeps snapshots and new writes in step.
//!
//! A snapshot rests while it has time, which spares the log's syncs. But until it is done, its
//! frozen state keeps old values in memory and the log cannot be trimmed. So it stops resting when
//! writes gain on it, and if they still do, the member stops taking them. A slow receiver
//! of a snapshot loses its transfer instead.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, timeout};

use crate::Chunks;
use crate::node::Shared;
use crate::storage::segments::Segments;

/// With less room than this, a few large commands would stop and start the log all the time.
const MIN_LEAD_BYTES: u64 = 16 << 20;

/// How far new commands may get ahead of the work that frees memory or disk.
fn max_lead_bytes(shared: &Shared) -> u64 {
    (shared.config.snapshot_log_bytes / 2).max(MIN_LEAD_BYTES)
}

/// A race between reading one frozen state and applying new commands.
pub struct Race {
    shared: Arc<Shared>,
    /// `Shared::command_bytes` at the start, plus what has been read of the state since.
    matched_bytes: AtomicU64,
}

impl Race {
    /// By how much the new commands are ahead.
    fn lead_bytes(&self) -> u64 {
        let applied = self.shared.command_bytes.load(Ordering::Relaxed);
        applied.saturating_sub(self.matched_bytes.load(Ordering::Relaxed))
    }

    pub fn is_overrun(&self) -> bool {
        self.lead_bytes() > max_lead_bytes(&self.shared)
    }

    /// The bytes of `chunks`, counted as they are read. The race ends when they are dropped.
    pub fn track(self: Arc<Self>, chunks: Chunks) -> impl Iterator<Item = Bytes> + Send {
        chunks.map(move |chunk| {
            let bytes = chunk.state_bytes as u64;
            self.matched_bytes.fetch_add(bytes, Ordering::Relaxed);
            chunk.bytes
        })
    }
}

/// The frozen states that are being saved or sent.
#[derive(Default)]
pub struct Races(Vec<Weak<Race>>);

impl Races {
    pub fn start(&mut self, shared: &Arc<Shared>) -> Arc<Race> {
        let race = Arc::new(Race {
            shared: shared.clone(),
            matched_bytes: shared.command_bytes.load(Ordering::Relaxed).into(),
        });
        self.0.retain(|race| race.strong_count() > 0);
        self.0.push(Arc::downgrade(&race));
        race
    }

    /// Whether the member must take no more entries for now.
    pub fn is_any_overrun(&self) -> bool {
        let mut races = self.0.iter().filter_map(Weak::upgrade);
        races.any(|race| race.is_overrun())
    }
}

/// How long writes may still wait for the receiver of a snapshot. One that is quick earns as much as
/// it spends, so it gets its state however fast the writes come.
pub struct Leeway {
    race: Weak<Race>,
    left: Duration,
}

impl Leeway {
    const AT_FIRST: Duration = Duration::from_millis(500);
    const AT_MOST: Duration = Duration::from_secs(5);
    const BYTES_THAT_EARN_A_SECOND: f64 = (32 << 20) as f64;
    const STEP: Duration = Duration::from_millis(50);
    /// For a receiver that holds up no write. It makes room only once megabytes have crossed the link.
    const PATIENCE: Duration = Duration::from_secs(120);

    pub fn new(race: &Arc<Race>) -> Self {
        Self {
            race: Arc::downgrade(race),
            left: Self::AT_FIRST,
        }
    }

    pub fn note_sent(&mut self, bytes: usize) {
        let earned = Duration::from_secs_f64(bytes as f64 / Self::BYTES_THAT_EARN_A_SECOND);
        self.left = (self.left + earned).min(Self::AT_MOST);
    }

    /// `None` if the transfer must be given up.
    pub async fn wait_for<T>(&mut self, room: impl Future<Output = T>) -> Option<T> {
        let (mut room, deadline) = (std::pin::pin!(room), Instant::now() + Self::PATIENCE);
        while Instant::now() < deadline {
            let began = Instant::now();
            let outcome = timeout(Self::STEP, &mut room).await;
            if self.race.upgrade().is_some_and(|race| race.is_overrun()) {
                // A stall of this process is not the receiver's doing.
                self.left = self.left.saturating_sub(began.elapsed().min(Self::STEP));
            }
            if self.left.is_zero() {
                tracing::warn!(
                    "a member takes its snapshot too slowly for these writes, and must begin again"
                );
                return None;
            } else if outcome.is_ok() {
                return outcome.ok();
            }
        }
        None
    }
}

/// Decides whether the snapshot that is being saved may rest.
pub struct Pace {
    pub race: Weak<Race>,
    pub shared: Arc<Shared>,
    pub segments: Segments,
    /// The last entry that the snapshot includes.
    pub index: u64,
    /// It hurries once the log has grown by this much.
    pub hurry_bytes: u64,
}

impl Pace {
    pub fn may_rest(&self) -> bool {
        let lead_bytes = self.race.upgrade().map_or(0, |race| race.lead_bytes());
        lead_bytes < max_lead_bytes(&self.shared) / 4
            && growth(&self.shared, &self.segments, self.index) < self.hurry_bytes
    }
}

/// How much the log has grown since the snapshot at `index`, on disk or as work for a restart.
pub fn growth(shared: &Shared, segments: &Segments, index: u64) -> u64 {
    let replay_cost = shared.replay_cost.load(Ordering::Relaxed);
    segments.bytes_after(index).max(replay_cost)
}

/// Lets the removal of old files rest, unless the log fills the disk quickly from now on.
pub fn removal_pace(shared: &Shared) -> impl Fn() -> bool + Send + Sync + use<> {
    let written = shared.metrics.log_written_bytes.clone();
    let hurry_at = written.get() + 2 * max_lead_bytes(shared);
    move || written.get() < hurry_at
}
