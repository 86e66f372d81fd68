//! Gives each watch of a replay to whichever kube-apiserver delivers first.
//!
//! One that is collecting garbage can take seconds to open a watch, and meanwhile all of them forget the
//! oldest changes. But every watch costs its server the whole distance. So the quickest server so far gets
//! a head start, unless the changes are about to be forgotten. See journal/one-replay.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream, FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::showing::{Replayed, WatchCache};

/// The first watch to bring so many events wins. A healthy one takes some 40 ms over them.
const WINNING_EVENTS: usize = 512;
/// Only a server that has sent nothing for so long loses its watch to another. At 1.5 s, saturated servers
/// got several times as many watches, and each brought less.
const HEAD_START: Duration = Duration::from_secs(3);
const URGENCY_CHECK: Duration = Duration::from_millis(250);
/// How long the others may still win once a watch has broken off early, or an urgent one has just been too late.
const SHORT_GRACE: Duration = Duration::from_millis(100);
/// The same after any other refusal by the followed server.
const LONG_GRACE: Duration = Duration::from_secs(1);
/// A server whose memory ends further from the start of a watch may have restarted lately.
const NEAR_MISS_REVISIONS: i64 = 8192;
/// Above that of any kube-apiserver, in events a second, so that each gets a watch.
const UNTRIED_SPEED: f64 = 1e6;

/// The watch caches of several servers as one.
#[derive(Clone)]
pub struct Race(Arc<Shared>);

struct Shared {
    /// The followed one comes first. Only its word shows that nobody remembers a revision.
    servers: Vec<Arc<dyn WatchCache>>,
    loads: Mutex<Vec<Load>>,
    /// Whether the changes after a revision may soon be forgotten.
    is_urgent: Box<dyn Fn(i64) -> bool + Send + Sync>,
    oldest_accepted: AtomicI64,
}

#[derive(Clone)]
struct Load {
    /// Those of this replay that are open.
    watches: usize,
    /// That of its latest watch, in events a second.
    speed: f64,
}

/// The beginning of one server's watch.
struct Trial {
    position: usize,
    first: Vec<Replayed>,
    /// `None` if it has ended.
    rest: Option<BoxStream<'static, Replayed>>,
}

impl Race {
    pub fn new(
        servers: Vec<Arc<dyn WatchCache>>,
        is_urgent: impl Fn(i64) -> bool + Send + Sync + 'static,
    ) -> Self {
        let untried = Load {
            watches: 0,
            speed: UNTRIED_SPEED,
        };
        Self(Arc::new(Shared {
            loads: vec![untried; servers.len()].into(),
            servers,
            is_urgent: Box::new(is_urgent),
            oldest_accepted: 0.into(),
        }))
    }

    /// Counts a new watch at the one of the `untried` servers that promises to serve it fastest.
    fn choose(&self, untried: &mut Vec<usize>) -> Option<OpenWatch> {
        let mut loads = self.0.loads.lock();
        let promise = |it: &&usize| loads[**it].speed as usize / (loads[**it].watches + 1);
        let position = *untried.iter().rev().max_by_key(promise)?;
        untried.retain(|it| *it != position);
        loads[position].watches += 1;
        Some(OpenWatch {
            race: self.clone(),
            position,
            began: Instant::now(),
            events: Some(0),
        })
    }

    /// It counts itself among the `accepted` from its first event until it returns.
    async fn try_out(
        &self,
        mut open: OpenWatch,
        after: i64,
        reached: Option<i64>,
        accepted: &AtomicUsize,
    ) -> Trial {
        let (position, mut first) = (open.position, Vec::new());
        let watch = self.0.servers[position].replay(after, reached);
        let mut rest = Some(watch.inspect(move |it| open.count(it)).boxed());
        while let Some(watch) = rest.as_mut().filter(|_| first.len() < WINNING_EVENTS) {
            let next = watch.next().await;
            let is_enough = match &next {
                Some(Replayed::Change(it)) => reached.is_some_and(|end| it.version.revision >= end),
                Some(Replayed::Through(_)) => true,
                Some(Replayed::TooOld) | None => rest.take().is_some(),
            };
            accepted.fetch_add(usize::from(first.is_empty()), Relaxed);
            first.extend(next);
            if is_enough {
                break;
            }
        }
        accepted.fetch_sub(1, Relaxed);
        Trial {
            position,
            first,
            rest,
        }
    }

    async fn run(
        self,
        mut untried: Vec<usize>,
        mut next: Option<OpenWatch>,
        after: i64,
        reached: Option<i64>,
    ) -> BoxStream<'static, Replayed> {
        let accepted = AtomicUsize::new(0);
        let mut trials = FuturesUnordered::new();
        // What to give if nobody wins: the longest beginning, or else the mildest refusal.
        let (mut longest, mut refusals, mut give_up_at) = (Vec::new(), Vec::new(), None);
        loop {
            trials.extend(next.map(|open| self.try_out(open, after, reached, &accepted)));
            let now = Instant::now();
            let is_urgent = self.is_urgent(after);
            let next_due = async {
                let is_stalled = || now.elapsed() >= HEAD_START && accepted.load(Relaxed) == 0;
                while !self.is_urgent(after) && !is_stalled() {
                    sleep(URGENCY_CHECK).await;
                }
            };
            let has_events = !longest.is_empty();
            let giving_up = async {
                sleep_until(give_up_at?).await;
                // A refusal costs all that has been read so far, so any events are better.
                (has_events || accepted.load(Relaxed) == 0).then_some(())
            };
            let ended = tokio::select! {
                biased;
                ended = trials.next() => ended,
                Some(()) = giving_up => None,
                () = next_due, if !untried.is_empty() && !has_events => {
                    next = self.choose(&mut untried);
                    continue;
                }
            };
            let Some(Trial {
                position,
                first,
                rest,
            }) = ended
            else {
                break;
            };
            let mut grace = None;
            if let Some(rest) = rest {
                return stream::iter(first).chain(rest).boxed();
            } else if let [Replayed::TooOld] = first[..] {
                let oldest = self.0.servers[position].oldest_accepted().unwrap_or(0);
                let is_near = (after..after + NEAR_MISS_REVISIONS).contains(&oldest);
                grace = match is_urgent && is_near {
                    true => Some(SHORT_GRACE),
                    false => (position == 0).then_some(LONG_GRACE),
                };
                refusals.push(oldest);
            } else if first.len() > longest.len() {
                (longest, grace) = (first, Some(SHORT_GRACE));
            }
            let ends = grace.map(|it| Instant::now() + it);
            give_up_at = give_up_at.into_iter().chain(ends).min();
            // Each further watch would only cost as much again.
            next = longest
                .is_empty()
                .then(|| self.choose(&mut untried))
                .flatten();
        }
        if longest.is_empty() && give_up_at.is_some() {
            let named = refusals.into_iter().filter(|it| *it >= after).min();
            self.0.oldest_accepted.store(named.unwrap_or(0), Relaxed);
            longest.push(Replayed::TooOld);
        }
        stream::iter(longest).boxed()
    }
}

/// Notes a watch's speed when it is dropped.
struct OpenWatch {
    race: Race,
    position: usize,
    began: Instant,
    /// `None` after a refusal, which says nothing of the speed.
    events: Option<usize>,
}

impl OpenWatch {
    fn count(&mut self, replayed: &Replayed) {
        let events = self
            .events
            .filter(|_| !matches!(replayed, Replayed::TooOld));
        self.events = events.map(|it| it + 1);
    }
}

impl Drop for OpenWatch {
    fn drop(&mut self) {
        let load = &mut self.race.0.loads.lock()[self.position];
        load.watches -= 1;
        let (server, events, lasted) = (self.position, self.events, self.began.elapsed());
        tracing::debug!(server, events, ?lasted, "a replaying watch has ended");
        if let Some(events) = self.events {
            load.speed = events as f64 / self.began.elapsed().as_secs_f64().max(0.001);
        }
    }
}

impl WatchCache for Race {
    fn replay(&self, after: i64, reached: Option<i64>) -> BoxStream<'static, Replayed> {
        let mut untried = Vec::from_iter(0..self.0.servers.len());
        let first = self.choose(&mut untried);
        let running = self.clone().run(untried, first, after, reached);
        stream::once(running).flatten().boxed()
    }

    fn oldest_accepted(&self) -> Option<i64> {
        Some(self.0.oldest_accepted.load(Relaxed))
    }

    fn is_urgent(&self, after: i64) -> bool {
        (self.0.is_urgent)(after)
    }

    fn apiservers(&self) -> usize {
        self.0.servers.len()
    }
}
