//! Lets equal reads of unchanged objects share one list of blocks, so that only the first walks them.
//!
//! Reads are equal if they apply one selector to the very same records. No revision has a part in
//! that, so it holds for every source, and through any change of history.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tidemark_history::{Fingerprint, Key};
use tidemark_kube::{Format, Selector};
use tidemark_mirror::ticks::{Ticks, seconds};

use super::kept::Name;
use crate::http::objects::Framing;

/// A plan is forgotten when nobody has asked for it for one to two of these.
const GENERATION: Ticks = seconds(10);
/// A generation also ends once it has this many. Each write to a collection begins another plan.
const MAX_PLANS: usize = 512;
/// Enough for 128 MB of objects, in 32 KB. Each reader finds the later blocks by itself.
const MAX_STEPS: usize = 1024;

/// Everything that decides an answer's blocks.
#[derive(PartialEq, Eq, Hash)]
pub struct Reading {
    pub records: Fingerprint,
    pub selector: Selector,
    pub format: Format,
    pub framing: Framing,
    pub is_deflated: bool,
}

/// What the readers so far have found out.
#[derive(Default)]
pub struct Plan {
    /// What [`prepare::all`](crate::http::prepare::all) gave, once it has succeeded in this format.
    pub item_bytes: OnceLock<usize>,
    /// How many blocks there are.
    pub(super) length: OnceLock<usize>,
    steps: Mutex<Vec<Step>>,
}

/// One block. It keeps neither the block nor its records alive.
#[derive(Clone)]
pub(super) struct Step {
    pub name: Weak<Name>,
    pub last_key: Key,
    pub value_bytes: usize,
}

#[derive(Default)]
pub struct Plans(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    newer: HashMap<Reading, Arc<Plan>>,
    older: HashMap<Reading, Arc<Plan>>,
}

impl Plan {
    pub(super) fn step(&self, nth: usize) -> Option<Step> {
        self.steps.lock().get(nth).cloned()
    }

    /// The steps before it must have been noted.
    pub(super) fn note(&self, nth: usize, step: Step) {
        let mut steps = self.steps.lock();
        match steps.get_mut(nth) {
            Some(known) => *known = step,
            None if nth < MAX_STEPS => steps.push(step),
            None => {}
        }
    }
}

impl Plans {
    pub fn of(&self, reading: Reading) -> Arc<Plan> {
        let Generations { newer, older } = &mut *self.0.lock();
        let earlier = |reading: &Reading| older.remove(reading).unwrap_or_default();
        let plan = newer.entry(reading).or_insert_with_key(earlier).clone();
        if newer.len() == MAX_PLANS {
            *older = std::mem::take(newer);
        }
        plan
    }

    pub fn tick(&self, now: Ticks) {
        if now.is_multiple_of(GENERATION) {
            let Generations { newer, older } = &mut *self.0.lock();
            *older = std::mem::take(newer);
        }
    }
}
