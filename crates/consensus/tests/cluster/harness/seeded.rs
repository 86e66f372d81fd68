//! What the seeded tests share: their seeds, their runtime, and the judging of clients' answers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The range in the environment `variable`, or else `default`.
pub fn seeds(variable: &str, default: &str) -> Range<u64> {
    let seeds = std::env::var(variable).unwrap_or(default.to_owned());
    let (first, end) = seeds.split_once("..").expect("a range such as 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Plays one seed on a runtime of its own, in simulated time.
pub fn simulate<T>(seed: u64, run: impl AsyncFnOnce(u64) -> T) -> T {
    println!("seed {seed}");
    let mut builder = tokio::runtime::Builder::new_current_thread();
    // Tokio draws the order in which a `watch` wakes its receivers.
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    runtime.block_on(run(seed))
}

/// What the clients have been told, against which each new answer is checked.
#[derive(Default)]
pub struct Told {
    last_value: u64,
    /// The longest ledger seen. Every other must be a prefix of it.
    pub ledger: Vec<u64>,
    /// Acknowledged values, by place.
    pub acknowledged: BTreeMap<usize, u64>,
    /// Values whose writes were said not to have happened.
    pub refused: BTreeSet<u64>,
    /// No read that starts from now on may be shorter.
    pub fresh_length: usize,
    pub violation: Option<String>,
}

impl Told {
    pub fn check(&mut self, holds: bool, what: impl FnOnce() -> String) {
        if !holds {
            self.violation.get_or_insert_with(what);
        }
    }

    /// One that nobody has written.
    pub fn new_value(&mut self) -> u64 {
        self.last_value += 1;
        self.last_value
    }

    pub fn note_write(&mut self, place: usize, value: u64) {
        self.fresh_length = self.fresh_length.max(place + 1);
        let is_new = self.acknowledged.insert(place, value).is_none();
        self.check(is_new, || format!("place {place} was acknowledged twice"));
    }

    /// `fresh_length` is as it was when the read began.
    pub fn note_read(&mut self, values: &[u64], fresh_length: usize) {
        self.check(values.len() >= fresh_length, || {
            format!("a read gave {} values after {fresh_length}", values.len())
        });
        self.fresh_length = self.fresh_length.max(values.len());
    }

    pub fn note_published(&mut self, values: &[u64]) {
        let shared = values.len().min(self.ledger.len());
        let agrees = values[..shared] == self.ledger[..shared];
        self.check(agrees, || "two members published different ledgers".into());
        self.ledger.extend_from_slice(&values[shared..]);
    }

    /// Holds the ledger at the end of a run against all of it.
    pub fn assert_kept_in(&self, ledger: &[u64]) {
        assert_eq!(self.violation, None);
        assert!(
            ledger.starts_with(&self.ledger),
            "something that was published is gone"
        );
        let is_kept = |(place, value): (&usize, &u64)| ledger.get(*place) == Some(value);
        assert!(self.acknowledged.iter().all(is_kept), "a write is gone");
        assert!(
            !ledger.iter().any(|value| self.refused.contains(value)),
            "a refused write was applied"
        );
        let distinct: BTreeSet<_> = ledger.iter().collect();
        assert_eq!(distinct.len(), ledger.len(), "a write was applied twice");
    }
}
