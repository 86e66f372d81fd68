//! Where one reader leaves its observations for the worker's next report.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::Item;
use crate::clock::{self, Micros};
use crate::observation::{Milestone, Observation, ReaderId, Record};

/// A long answer's bytes are reported in steps of this, so they count in the phase they came in.
const RECEIVED_STEP: u64 = 1 << 20;

/// Shared by the readers of one thread.
pub type Recorder = Arc<Mutex<Recorded>>;

#[derive(Default)]
pub struct Recorded {
    /// Encoded at once, while they are in this core's cache.
    pub records: Vec<u8>,
    pub milestones: Vec<(ReaderId, Micros, Milestone)>,
}

#[derive(Default)]
pub struct Log {
    reader: ReaderId,
    recorder: Recorder,
    unreported_bytes: AtomicU64,
}

impl Log {
    pub fn new(reader: ReaderId, recorder: Recorder) -> Self {
        Self {
            reader,
            recorder,
            unreported_bytes: AtomicU64::new(0),
        }
    }

    pub fn record(&self, observation: Observation) {
        self.record_all([observation]);
    }

    pub fn record_items(&self, items: &mut Vec<Item>) {
        self.record_all(items.drain(..).map(|item| match item {
            Item::Event(event) => Observation::Event(event),
            Item::Bookmark { revision, .. } => Observation::Bookmark(revision),
        }));
    }

    fn record_all(&self, observations: impl IntoIterator<Item = Observation>) {
        let (reader, at) = (self.reader, clock::now());
        let recorded = &mut *self.recorder.lock();
        for observation in observations {
            let milestone = observation.milestone().map(|reached| (reader, at, reached));
            recorded.milestones.extend(milestone);
            let record = Record {
                reader,
                at,
                observation,
            };
            postcard::to_io(&record, &mut recorded.records).expect("a record can be encoded");
        }
    }

    pub fn count_received(&self, bytes: usize) {
        if self
            .unreported_bytes
            .fetch_add(bytes as u64, Ordering::Relaxed)
            >= RECEIVED_STEP
        {
            self.record_received();
        }
    }

    pub fn record_received(&self) {
        match self.unreported_bytes.swap(0, Ordering::Relaxed) {
            0 => {}
            bytes => self.record(Observation::Received(bytes)),
        }
    }
}
