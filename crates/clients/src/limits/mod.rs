//! The operator's limits on a cache that stands on its own, which follow a file.

pub mod file;
pub mod rate;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use arc_swap::ArcSwap;
use foldhash::HashMap;
use parking_lot::Mutex;

use self::file::{Rule, parse_limits};
use self::rate::Bucket;
use crate::heavy_hitters::User;
use crate::usage::Activity;

/// A client that is further behind with its bytes gets no new answer. One that waits for the end of
/// each answer never is, so it is only slowed.
const MAX_DEBT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Limits {
    path: Option<PathBuf>,
    current: ArcSwap<Vec<Arc<Limit>>>,
    /// Rises with each change, so that open watches notice it.
    version: AtomicU32,
    /// Why the file as it is now is not in force.
    problem: Mutex<Option<String>>,
}

/// A rule, and what has been used of its rates.
pub struct Limit {
    pub rule: Rule,
    line: usize,
    /// By user, or all under zero. Those of idle users are dropped.
    buckets: Arc<Mutex<HashMap<u64, Buckets>>>,
}

struct Buckets {
    requests: Bucket,
    bytes: Bucket,
}

/// The limits of one request.
#[derive(Default)]
pub struct Matched {
    version: u32,
    pub enforced: Option<Arc<Limit>>,
    /// It only reports, so it must not take the place of one that is enforced.
    pub reported: Option<Arc<Limit>>,
}

impl Limits {
    pub fn open(path: Option<PathBuf>) -> anyhow::Result<Self> {
        let limits = Self {
            path,
            ..Self::default()
        };
        limits.read()?;
        Ok(limits)
    }

    /// A bad file leaves the limits as they are.
    pub fn reload(&self, now: Instant) {
        let problem = self.read().err();
        let problem = problem.map(|error| format!("{error:#}; the previous limits still apply"));
        let earlier = std::mem::replace(&mut *self.problem.lock(), problem.clone());
        if let Some(problem) = problem.filter(|it| Some(it) != earlier.as_ref()) {
            tracing::warn!("{problem}");
        }
        for limit in self.current.load().iter() {
            let mut buckets = limit.buckets.lock();
            buckets.retain(|_, it| !it.requests.is_full(now) || !it.bytes.is_full(now));
        }
    }

    pub fn has_had_any(&self) -> bool {
        self.version.load(Ordering::Relaxed) > 0
    }

    pub fn problem(&self) -> Option<String> {
        self.problem.lock().clone()
    }

    fn read(&self) -> anyhow::Result<()> {
        let Some(path) = &self.path else {
            return Ok(());
        };
        let read = || parse_limits(&std::fs::read_to_string(path)?);
        let rules = read().with_context(|| format!("cannot use --limits {}", path.display()))?;
        let before = self.current.load();
        let in_force = before.iter().map(|it| (it.line, &it.rule));
        if in_force.eq(rules.iter().map(|(line, rule)| (*line, rule))) {
            return Ok(());
        }
        tracing::info!(count = rules.len(), "read the limits");
        let limits = rules.into_iter().map(|(line, rule)| {
            let unchanged = before.iter().rfind(|it| it.rule == rule);
            Arc::new(Limit {
                buckets: unchanged.map(|it| it.buckets.clone()).unwrap_or_default(),
                rule,
                line,
            })
        });
        self.current.store(Arc::new(limits.collect()));
        self.version.fetch_add(1, Ordering::Release);
        Ok(())
    }

    /// Brings `matched` up to date. The last rule that matches counts, so an added one always does.
    pub fn rematch(&self, matched: &mut Matched, user: &User, activity: &Activity) {
        let version = self.version.load(Ordering::Acquire);
        if matched.version == version {
            return;
        }
        let limits = self.current.load();
        let last = |report_only| {
            let mut of_mode = (limits.iter()).filter(|it| it.rule.report_only == report_only);
            (of_mode.rfind(|it| it.rule.matches(&user.name, activity))).cloned()
        };
        *matched = Matched {
            version,
            enforced: last(false),
            reported: last(true),
        };
    }
}

impl Limit {
    /// Counts a request, or says why it is refused and when one would be taken.
    pub fn admit(&self, user: &User, now: Instant) -> Result<(), (String, Duration)> {
        let (requests, bytes) = (self.rule.requests_per_second, self.rule.bytes_per_second);
        if requests.is_none() && bytes.is_none() {
            return Ok(());
        }
        let outcome = self.with_buckets(user, now, |buckets| match buckets.bytes.debt(now) {
            debt if debt > MAX_DEBT => Err(("bytes", debt)),
            _ => requests.map_or(Ok(()), |rate| {
                (buckets.requests.take_one(rate, now)).map_err(|wait| ("requests", wait))
            }),
        });
        let line = self.line;
        let why = |unit| format!("over the {unit}-per-second of the limit at line {line}");
        outcome.map_err(|(unit, wait)| (why(unit), wait))
    }

    pub fn charge(&self, user: &User, bytes: u64, now: Instant) {
        let Some(rate) = self.rule.bytes_per_second else {
            return;
        };
        self.with_buckets(user, now, |buckets| {
            // Nothing slows a client whose limit only reports, so its debt would have no end.
            if !self.rule.report_only || buckets.bytes.debt(now) <= MAX_DEBT {
                buckets.bytes.charge(bytes, rate.0, now);
            }
        });
    }

    /// How long `user` has to wait for further bytes.
    pub fn debt(&self, user: &User, now: Instant) -> Option<Duration> {
        self.rule.bytes_per_second?;
        let debt = self.with_buckets(user, now, |buckets| buckets.bytes.debt(now));
        (!debt.is_zero()).then_some(debt)
    }

    fn with_buckets<T>(&self, user: &User, now: Instant, act: impl FnOnce(&mut Buckets) -> T) -> T {
        let key = if self.rule.per_user { user.key } else { 0 };
        act(self.buckets.lock().entry(key).or_insert(Buckets {
            requests: Bucket::full(now),
            bytes: Bucket::full(now),
        }))
    }
}
