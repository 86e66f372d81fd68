//! The operator's limits on a cache that stands on its own, which follow a file.

pub mod file;
pub mod rate;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use arc_swap::ArcSwap;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use self::file::{Priority, Rule, parse_limits};
use self::rate::Bucket;
use crate::heavy_hitters::User;
use crate::usage::Activity;

/// A client that is further behind with its bytes gets no new answer. One that waits for the end of
/// each answer never is, so it is only slowed.
const MAX_DEBT: Duration = Duration::from_secs(1);

/// The first of the paused answers looks this often whether the file has changed.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// The number and the shares of a priority level.
pub type Level = (u16, u32);
/// Why a request is refused, and when one would be taken.
pub type Refusal = (String, Duration);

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
    /// Its place among the file's rules.
    place: u16,
    /// By user, or all under zero. Those of idle users are dropped.
    buckets: Arc<Mutex<HashMap<u64, Buckets>>>,
    /// Set by any change of the file, after which another rule may win.
    is_replaced: AtomicBool,
}

struct Buckets {
    requests: Bucket,
    bytes: Bucket,
    /// Paused answers queue for this, so that only the first is woken when the debt is paid.
    line: Arc<tokio::sync::Mutex<()>>,
}

impl Buckets {
    fn has_line(&self) -> bool {
        Arc::strong_count(&self.line) > 1
    }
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
            buckets.retain(|_, it| {
                !it.requests.is_full(now) || !it.bytes.is_full(now) || it.has_line()
            });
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
        let limits = rules.into_iter().enumerate().map(|(place, (line, rule))| {
            let unchanged = before.iter().rfind(|it| it.rule == rule);
            Arc::new(Limit {
                buckets: unchanged.map(|it| it.buckets.clone()).unwrap_or_default(),
                is_replaced: false.into(),
                place: place.try_into().unwrap_or(u16::MAX),
                rule,
                line,
            })
        });
        self.current.store(Arc::new(limits.collect()));
        self.version.fetch_add(1, Ordering::Release);
        (before.iter()).for_each(|it| it.is_replaced.store(true, Ordering::Release));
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
    /// The priority level of its requests, unless they stay among everybody else's.
    pub fn level(&self) -> Option<Level> {
        let priority = self.rule.priority.unwrap_or(Priority::Normal);
        let number = match (self.rule.bytes_per_second, priority) {
            // Paused answers keep their seats, and each level has seats of its own.
            (Some(_), _) => self.place.saturating_add(Priority::High as u16 + 1),
            // A level of its own would give a normal client as much as all others together.
            (None, Priority::Normal) => return None,
            (None, _) => priority as u16,
        };
        Some((number, priority.shares()))
    }

    /// Counts a request, or refuses it.
    pub fn admit(&self, user: &User, now: Instant) -> Result<(), Refusal> {
        let (requests, bytes) = (self.rule.requests_per_second, self.rule.bytes_per_second);
        if requests.is_none() && bytes.is_none() {
            return Ok(());
        }
        let outcome = self.with_buckets(user.key, now, |buckets| match buckets.bytes.debt(now) {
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
        self.with_buckets(user.key, now, |buckets| {
            // Nothing slows a client whose limit only reports, so its debt would have no end.
            if !self.rule.report_only || buckets.bytes.debt(now) <= MAX_DEBT {
                buckets.bytes.charge(bytes, rate.0, now);
            }
        });
    }

    /// Charges `bytes` as soon as nothing is owed and the earlier answers have paid. `None` if that was now.
    /// The wait ends with false, and nothing is charged, if the file changes first.
    pub fn pay_in_turn(
        self: &Arc<Self>,
        user: &User,
        bytes: u64,
    ) -> Option<BoxFuture<'static, bool>> {
        let (rate, user) = (self.rule.bytes_per_second?.0, user.key);
        let debt_unless_paid = move |bucket: &mut Bucket, now| {
            let debt = Some(bucket.debt(now)).filter(|it| !it.is_zero());
            if debt.is_none() {
                bucket.charge(bytes, rate, now);
            }
            debt
        };
        let now = Instant::now();
        let line = self.with_buckets(user, now, |it| {
            (it.has_line() || debt_unless_paid(&mut it.bytes, now).is_some())
                .then(|| it.line.clone())
        })?;
        let limit = self.clone();
        // A task of its own, so that an answer which is not polled holds up nobody behind it.
        let waiting = tokio::spawn(async move {
            let _first = line.lock().await;
            let try_at =
                |now| limit.with_buckets(user, now, |it| debt_unless_paid(&mut it.bytes, now));
            while !limit.is_replaced.load(Ordering::Acquire) {
                match try_at(Instant::now()) {
                    Some(debt) => tokio::time::sleep(debt.min(LONGEST_PAUSE)).await,
                    None => return true,
                }
            }
            false
        });
        // It is cancelled only when the process stops.
        Some(
            AbortOnDropHandle::new(waiting)
                .map(|it| it.unwrap_or(true))
                .boxed(),
        )
    }

    fn with_buckets<T>(&self, user: u64, now: Instant, act: impl FnOnce(&mut Buckets) -> T) -> T {
        let key = if self.rule.per_user { user } else { 0 };
        let mut buckets = self.buckets.lock();
        act(buckets.entry(key).or_insert_with(|| Buckets {
            requests: Bucket::full(now),
            bytes: Bucket::full(now),
            line: Arc::default(),
        }))
    }
}

#[tokio::test]
async fn paused_answers_go_on_in_the_order_in_which_they_asked() {
    let mut rules = parse_limits("[[limit]]\nusers = ['*']\nbytes-per-second = '1MB'").unwrap();
    let (line, rule) = rules.remove(0);
    let limit = Arc::new(Limit {
        rule,
        line,
        place: 0,
        buckets: Arc::default(),
        is_replaced: false.into(),
    });
    let user = &User {
        key: 1,
        name: "ann".into(),
    };
    let began = Instant::now();
    assert!(limit.pay_in_turn(user, 3_000_000).is_none());
    let pauses = (0..100).map(|nth| limit.pay_in_turn(user, 1000).unwrap().map(move |_| nth));
    let pauses = futures::stream::FuturesUnordered::from_iter(pauses);
    let order: Vec<_> = futures::StreamExt::collect(pauses).await;
    assert!(order.is_sorted() && began.elapsed() > Duration::from_millis(2090));
}
