//! What the writers record, and the coordinator's books in which all of it ends up.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Store;
use crate::check::{Ledger, Write};
use crate::clock::{self, Micros};
use crate::objects::{Catalog, Revision};
use crate::observation::Answer;

/// How one offered write went.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sample {
    pub due: Micros,
    pub lateness: Micros,
    /// From when it was due, retries included. `None` if it was never acknowledged.
    pub latency: Option<Micros>,
}

/// What one writer has done since its records were last taken.
#[derive(Default, Serialize, Deserialize)]
pub struct Records {
    pub acknowledged: Vec<(Revision, Write)>,
    /// Each failed attempt, since it may still be applied.
    pub unanswered: Vec<Write>,
    pub samples: Vec<Sample>,
    /// Parts of the store's final contents.
    pub audits: Vec<Answer>,
    /// The highest Raft term in any answer.
    pub term: u64,
}

pub struct Books {
    pub catalog: Catalog,
    pub store: Store,
    pub ledger: Mutex<Ledger>,
    pub samples: Mutex<Vec<Sample>>,
    pub audits: Mutex<Vec<Answer>>,
    /// When each new term was first heard of.
    pub elections: Mutex<Vec<Micros>>,
    /// If set, the store is compacted every second, keeping this much history.
    pub compact_keeping_seconds: Mutex<Option<f64>>,
    /// For each writer, the time up to which its records are here.
    pub(super) entered_until: Vec<AtomicI64>,
    acknowledged: AtomicI64,
    term: AtomicU64,
}

impl Books {
    pub fn new(catalog: Catalog, store: Store, writers: u32) -> Self {
        Self {
            catalog,
            store,
            ledger: Mutex::default(),
            samples: Mutex::default(),
            audits: Mutex::default(),
            elections: Mutex::default(),
            compact_keeping_seconds: Mutex::default(),
            entered_until: (0..writers).map(|_| AtomicI64::new(0)).collect(),
            acknowledged: AtomicI64::new(0),
            term: AtomicU64::new(0),
        }
    }

    /// The newest revision in the ledger. The writers may know of a newer one.
    pub fn acknowledged(&self) -> Revision {
        self.acknowledged.load(Ordering::SeqCst)
    }

    /// Enters a writer's records up to time `at`. They are taken under the ledger's lock, so that
    /// none is still on its way through another call when this one returns.
    pub fn enter(&self, writer: u32, at: Micros, take: impl FnOnce() -> Records) {
        let mut ledger = self.ledger.lock();
        let records = take();
        for (revision, write) in records.acknowledged {
            ledger.acknowledge(revision, write);
            self.acknowledged.fetch_max(revision, Ordering::SeqCst);
        }
        for write in records.unanswered {
            ledger.give_up(write);
        }
        self.samples.lock().extend(records.samples);
        self.audits.lock().extend(records.audits);
        if (1..records.term).contains(&self.term.fetch_max(records.term, Ordering::Relaxed)) {
            self.elections.lock().push(clock::now());
        }
        self.entered_until[writer as usize].store(at, Ordering::SeqCst);
    }
}
