//! Serves on one thread while that is enough, and on several while it is not.
//!
//! A runtime with several threads wakes a second whenever two tasks are ready, and most often that
//! finds nothing to do. In a store that was a fifth of all processor time (journal/write-cost.md). So
//! its runtime has one thread, and clients' tasks move to others only while that one is overloaded.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::OnceLock;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, Either};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// The first thread is overloaded if it has slept for less than a tenth of such a period.
const PERIOD: Duration = Duration::from_millis(20);
/// How long the tasks then stay away. Only bringing them back shows whether the load has passed.
const ABSENCE: Duration = Duration::from_millis(500);

static THREADS: OnceLock<Threads> = OnceLock::new();
static LOAD: Mutex<Option<Load>> = Mutex::new(None);

struct Threads {
    first: Handle,
    others: Runtime,
}

/// Builds a runtime of one thread, whose [`when_overloaded`] tasks can move to `others` instead.
/// With only one other there would be nothing to gain.
pub fn runtime(others: usize) -> std::io::Result<Runtime> {
    let first = super::start(
        Builder::new_multi_thread()
            .worker_threads(1)
            .on_thread_park(|| with_load(Load::fall_asleep))
            .on_thread_unpark(|| with_load(Load::wake))
            .enable_all(),
    )?;
    if others > 1 {
        let mut builder = Builder::new_multi_thread();
        let others = super::start(
            builder
                .thread_name("overflow")
                .worker_threads(others)
                .enable_all(),
        )?;
        let first = first.handle().clone();
        _ = THREADS.set(Threads { first, others });
    }
    Ok(first)
}

/// Lets `work` move to the other threads, in a process that has such a [`runtime`].
pub fn when_overloaded<F>(work: F) -> impl Future<Output = F::Output> + Send
where
    F: Future<Output: Send> + Send + 'static,
{
    when_overloaded_to(None, work)
}

/// The same, with `others` in place of the runtime's own.
pub(super) fn when_overloaded_to<F>(
    others: Option<&'static Handle>,
    work: F,
) -> impl Future<Output = F::Output> + Send
where
    F: Future<Output: Send> + Send + 'static,
{
    match THREADS.get() {
        Some(threads) => {
            let is_overloaded = || with_load(Load::is_overloaded);
            Either::Left(Box::pin(follow(
                Box::pin(work),
                [&threads.first, others.unwrap_or(threads.others.handle())],
                is_overloaded,
            )))
        }
        None => Either::Right(work),
    }
}

/// Polls `work` on the first of `threads`, and on the second while `is_overloaded`.
async fn follow<T: Send + 'static>(
    mut work: BoxFuture<'static, T>,
    threads: [&Handle; 2],
    is_overloaded: fn() -> bool,
) -> T {
    loop {
        let was_overloaded = is_overloaded();
        let stay = async move {
            let outcome = poll_fn(|cx| match is_overloaded() == was_overloaded {
                true => Pin::new(&mut work).poll(cx).map(Some),
                false => Poll::Ready(None),
            });
            outcome.await.ok_or(work)
        };
        let stay = AbortOnDropHandle::new(threads[usize::from(was_overloaded)].spawn(stay));
        match stay.await.expect("the work does not panic") {
            Ok(outcome) => return outcome,
            Err(unfinished) => work = unfinished,
        }
    }
}

fn with_load<T>(act: fn(&mut Load, Instant) -> T) -> T {
    let mut load = LOAD.lock();
    let now = Instant::now();
    act(load.get_or_insert_with(|| Load::new(now)), now)
}

/// How much the first thread sleeps.
struct Load {
    period_began: Instant,
    slept: Duration,
    asleep_since: Option<Instant>,
    overloaded_until: Instant,
}

impl Load {
    fn new(now: Instant) -> Self {
        Self {
            period_began: now,
            slept: Duration::ZERO,
            asleep_since: None,
            overloaded_until: now,
        }
    }

    fn fall_asleep(&mut self, now: Instant) {
        self.asleep_since = Some(now);
    }

    fn wake(&mut self, now: Instant) {
        self.slept += now - self.asleep_since.take().unwrap_or(now);
    }

    fn is_overloaded(&mut self, now: Instant) -> bool {
        let elapsed = now - self.period_began;
        if elapsed >= PERIOD && self.asleep_since.is_none() {
            if std::mem::take(&mut self.slept) < elapsed / 10 {
                self.overloaded_until = now + ABSENCE;
            }
            self.period_began = now;
        }
        now < self.overloaded_until
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;

    #[test]
    fn a_thread_is_overloaded_for_a_while_after_it_has_hardly_slept() {
        let mut now = Instant::now();
        let mut load = Load::new(now);
        let mut play = |awake_micros, asleep_micros, times| {
            for _ in 0..times {
                now += Duration::from_micros(awake_micros);
                load.fall_asleep(now);
                now += Duration::from_micros(asleep_micros);
                load.wake(now);
                load.is_overloaded(now);
            }
            load.is_overloaded(now)
        };
        assert!(!play(800, 200, 100));
        assert!(play(950, 50, 40));
        assert!(play(100, 900, 400));
        assert!(!play(100, 900, 200));
    }

    #[test]
    fn work_moves_away_and_back() {
        static IS_BUSY: AtomicBool = AtomicBool::new(false);
        let [first, others] = ["first", "others"].map(|name| {
            Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name(name)
                .build()
                .unwrap()
        });
        let work = Box::pin(async {
            let mut places = Vec::new();
            for is_busy in [false, true, false] {
                IS_BUSY.store(is_busy, Relaxed);
                tokio::task::yield_now().await;
                places.push(std::thread::current().name().unwrap().to_owned());
            }
            places
        });
        let moving = follow(work, [first.handle(), others.handle()], || {
            IS_BUSY.load(Relaxed)
        });
        assert_eq!(first.block_on(moving), ["first", "others", "first"]);
    }
}
