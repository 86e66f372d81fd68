//! The usage of the last minutes, and the watches that are open.
//!
//! Each thread counts in a shard of its own, so that no request waits for another core's memory. The
//! shards are summed once in each period, and for each report.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use slab::Slab;
use tidemark_net::threads::{SHARDS, own_shard};

use crate::heavy_hitters::{MAX_ACTIVITIES, Row, Table, User, summarize};
use crate::usage::{Activity, Report, Usage};

pub const PERIOD: Duration = Duration::from_secs(2);
/// How far back a report can go. The rows of each period take at most 110 KiB.
pub const REMEMBERED: Duration = Duration::from_secs(300);
/// A report holds a shard for no longer than it takes to count this many watches.
const WATCHES_AT_ONCE: usize = 1024;

pub struct Ledger {
    shards: [Shard; SHARDS],
    /// The last one is still being added to.
    periods: Mutex<VecDeque<Period>>,
    period_number: AtomicU32,
}

#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    table: Table,
    /// Lets requests share their activity's strings.
    activities: HashMap<u64, Arc<Activity>>,
    watches: Slab<(Arc<Activity>, User)>,
}

struct Period {
    began: Instant,
    rows: Vec<Row>,
}

/// An open watch's place in the ledger.
pub struct OpenWatch {
    shard: u8,
    index: u32,
}

impl Ledger {
    pub fn new(now: Instant) -> Self {
        let first = Period {
            began: now,
            rows: Vec::new(),
        };
        Self {
            shards: Default::default(),
            periods: Mutex::new([first].into()),
            period_number: 0.into(),
        }
    }

    pub fn period_number(&self) -> u32 {
        self.period_number.load(Relaxed)
    }

    /// The activity whose hash is `key`.
    pub fn activity(&self, key: u64, describe: impl FnOnce() -> Activity) -> Arc<Activity> {
        let known = &mut self.shards[own_shard()].0.lock().activities;
        if let Some(activity) = known.get(&key) {
            return activity.clone();
        }
        let activity = Arc::new(Activity { key, ..describe() });
        if known.len() < MAX_ACTIVITIES {
            known.insert(key, activity.clone());
        }
        activity
    }

    pub fn add(&self, activity: &Arc<Activity>, user: &User, usage: Usage) {
        let table = &mut self.shards[own_shard()].0.lock().table;
        table.add(activity, user, usage);
    }

    pub fn open_watch(&self, activity: &Arc<Activity>, user: &User) -> OpenWatch {
        let shard = own_shard();
        let watches = &mut self.shards[shard].0.lock().watches;
        OpenWatch {
            shard: shard as u8,
            index: watches.insert((activity.clone(), user.clone())) as u32,
        }
    }

    pub fn close_watch(&self, watch: OpenWatch) {
        let watches = &mut self.shards[usize::from(watch.shard)].0.lock().watches;
        watches.remove(watch.index as usize);
    }

    /// Begins the next period, and returns the rows of the one that has ended.
    pub fn end_period(&self, now: Instant) -> Vec<Row> {
        let mut periods = self.periods.lock();
        self.period_number.fetch_add(1, Relaxed);
        let ended = self.collect(&mut periods).to_vec();
        periods.retain(|period| now - period.began < REMEMBERED + PERIOD);
        periods.push_back(Period {
            began: now,
            rows: Vec::new(),
        });
        ended
    }

    /// Covers whole periods, and so up to one period more than `span`.
    pub fn report(&self, span: Duration, now: Instant) -> Report {
        let mut rows = Vec::from_iter(self.open_watches().into_rows());
        let (mut periods, mut covered) = (self.periods.lock(), Duration::ZERO);
        self.collect(&mut periods);
        for period in periods.iter().rev() {
            rows.extend_from_slice(&period.rows);
            covered = now - period.began;
            if covered >= span {
                break;
            }
        }
        drop(periods);
        Report {
            seconds: covered.as_secs_f64(),
            rows: summarize(rows).into_iter().map(Row::into).collect(),
        }
    }

    /// Moves the shards' counts into the last period, and returns its rows.
    fn collect<'a>(&self, periods: &'a mut VecDeque<Period>) -> &'a [Row] {
        let counted = self.shards.iter().flat_map(|Shard(counts)| {
            let mut counts = counts.lock();
            (counts.activities).retain(|_, it| Arc::strong_count(it) > 1);
            std::mem::take(&mut counts.table).into_rows()
        });
        let rows = &mut periods.back_mut().expect("there is always one").rows;
        *rows = summarize(rows.drain(..).chain(counted));
        rows
    }

    fn open_watches(&self) -> Table {
        let mut table = Table::default();
        let one = Usage {
            watches: 1,
            ..Usage::default()
        };
        for Shard(counts) in &self.shards {
            let places = counts.lock().watches.capacity();
            for first in (0..places).step_by(WATCHES_AT_ONCE) {
                let counts = counts.lock();
                let open = (first..first + WATCHES_AT_ONCE).filter_map(|it| counts.watches.get(it));
                open.for_each(|(activity, user)| table.add(activity, user, one));
                parking_lot::MutexGuard::unlock_fair(counts);
            }
        }
        table
    }
}
