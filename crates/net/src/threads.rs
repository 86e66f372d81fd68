//! Keeps heavy work off the threads that serve requests, so that no request waits behind it.
//!
//! A single-threaded runtime, such as a simulation's, keeps all of it to itself.

pub mod overflow;
pub mod visit;

use std::future::poll_fn;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

static POOL_GIVES_WAY: AtomicBool = AtomicBool::new(false);

static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    start(
        Builder::new_multi_thread()
            .thread_name("bulk")
            .on_thread_start(give_way_if_asked)
            .enable_all(),
    )
    .expect("threads can be started")
});

static APART: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    start(
        Builder::new_multi_thread()
            .thread_name("apart")
            .worker_threads(cores.clamp(2, 8))
            .enable_all(),
    )
    .expect("threads can be started")
});

static FEEDS: LazyLock<Runtime> = LazyLock::new(|| {
    start(
        Builder::new_multi_thread()
            .thread_name("feeds")
            .worker_threads(1)
            .enable_all(),
    )
    .expect("threads can be started")
});

static HANDSHAKES: LazyLock<Runtime> = LazyLock::new(|| {
    start(
        Builder::new_multi_thread()
            .thread_name("handshake")
            .worker_threads(Handle::current().metrics().num_workers())
            .on_thread_start(give_way)
            .enable_time(),
    )
    .expect("threads can be started")
});

/// Builds a runtime that keeps a thread for blocking work. With none, tokio would panic when the
/// system refuses another.
pub fn start(builder: &mut Builder) -> std::io::Result<Runtime> {
    const FOR_GOOD: Duration = Duration::from_secs(u32::MAX as u64);
    let runtime = builder.thread_keep_alive(FOR_GOOD).build()?;
    runtime.spawn_blocking(|| {});
    Ok(runtime)
}

/// A server calls this before it serves, since tokio panics if the system refuses a runtime its thread.
pub fn start_all() {
    for threads in [&POOL, &APART, &FEEDS, &HANDSHAKES] {
        LazyLock::force(threads);
    }
}

/// Lets the other threads go first when cores are short. Call it before the [`pool`] is first used.
pub fn make_pool_give_way() {
    POOL_GIVES_WAY.store(true, Ordering::Relaxed);
}

fn give_way_if_asked() {
    if POOL_GIVES_WAY.load(Ordering::Relaxed) {
        give_way();
    }
}

fn give_way() {
    // Such a thread gets a third as much of a busy core as another.
    const NICENESS: i32 = 5;
    // Elsewhere it would apply to the whole process.
    if cfg!(target_os = "linux") {
        _ = rustix::process::nice(NICENESS);
    }
}

/// Whether this is a simulation, or another runtime that keeps all work to itself.
pub fn is_single_threaded() -> bool {
    Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread
}

/// The threads that all large answers share. A connection that moves there brings all its calls.
pub fn pool() -> Handle {
    if is_single_threaded() {
        Handle::current()
    } else {
        POOL.handle().clone()
    }
}

/// Runs `work` on the [`pool`], and waits for it.
pub async fn run_pooled<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let task = AbortOnDropHandle::new(pool().spawn(work));
    task.await.expect("the work does not panic")
}

/// The threads of [`run_apart`].
pub fn apart() -> Handle {
    if is_single_threaded() {
        Handle::current()
    } else {
        APART.handle().clone()
    }
}

/// Threads for a stream that every write wakes, which keeps the permit for as long as it lasts.
///
/// The first few streams share one thread. Those of [`apart`] would wake each other for each write,
/// which doubles what a feed costs (journal/one-record.md).
pub fn for_feed() -> (Handle, Option<SemaphorePermit<'static>>) {
    static SEATS: Semaphore = Semaphore::const_new(4);
    match SEATS.try_acquire() {
        Ok(seat) if !is_single_threaded() => (FEEDS.handle().clone(), Some(seat)),
        _ => (apart(), None),
    }
}

/// Starts `work` on `threads`. But the thread of [`for_feed`] takes it only while Raft's is overloaded,
/// since waking another thread for each round costs as much as sending that round does.
pub fn spawn_on<T: Send + 'static>(
    threads: &Handle,
    work: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    match LazyLock::get(&FEEDS).map(Runtime::handle) {
        Some(feeds) if feeds.id() == threads.id() => {
            threads.spawn(overflow::when_overloaded_to(Some(feeds), work))
        }
        _ => threads.spawn(work),
    }
}

/// Runs `work`, with the tasks and connections that it makes, on threads that serve no requests. Among
/// thousands of busy tasks, each of its steps would otherwise wait for all of them to have a turn.
pub async fn run_apart<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    if is_single_threaded() {
        return work.await;
    }
    let task = AbortOnDropHandle::new(APART.spawn(work));
    task.await.expect("the work does not panic")
}

/// Runs `work` that asks tokio for a blocking thread, as the lookup of a name does. A server's runtimes
/// keep one, but that of [`run_alone`] does not, and would panic if the system refused it.
pub(crate) async fn run_with_spare_thread<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    let Some(apart) = LazyLock::get(&APART) else {
        return work.await;
    };
    let task = AbortOnDropHandle::new(apart.spawn(work));
    task.await.expect("the work does not panic")
}

/// How many copies to keep of a count that every thread adds to.
pub const SHARDS: usize = 32;

/// This thread's among the [`SHARDS`].
pub fn own_shard() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local! {
        static SHARD: usize = THREADS.fetch_add(1, Ordering::Relaxed) % SHARDS;
    }
    SHARD.with(|shard| *shard)
}

/// Ends one step of an answer that is produced in turns. tokio's own yield would keep it waiting until
/// its thread is idle or has run 61 other tasks, and under a flood each of those is a whole turn.
pub async fn end_step() {
    let mut has_yielded = false;
    let pause = |cx: &mut Context<'_>| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    };
    poll_fn(pause).await
}

/// Runs a TLS handshake on threads that give way to those that serve. There are as many of each.
pub(crate) async fn run_handshake<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    if is_single_threaded() {
        return work.await;
    }
    let task = AbortOnDropHandle::new(HANDSHAKES.spawn(work));
    task.await.expect("the work does not panic")
}

/// How many cores there are to spread work over.
pub fn cores() -> usize {
    pool().metrics().num_workers()
}

/// Runs `work`, and the connections that it makes, on a thread of its own, and waits for it.
pub async fn run_alone<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    if is_single_threaded() {
        return work.await;
    }
    let (mut finish, finished) = tokio::sync::oneshot::channel();
    tokio::task::spawn_blocking(move || {
        // A runtime needs descriptors, which may have run out for the moment.
        let runtime = loop {
            match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => break runtime,
                Err(_) if finish.is_closed() => return,
                Err(error) => tracing::warn!("cannot start a thread's work yet: {error}"),
            }
            std::thread::sleep(Duration::from_secs(1));
        };
        runtime.block_on(async {
            tokio::select! {
                outcome = work => drop(finish.send(outcome)),
                () = finish.closed() => {}
            }
        });
    });
    finished.await.expect("the work does not panic")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_that_has_moved_to_the_pool_can_open_sockets() {
    let bound = run_pooled(tokio::net::TcpListener::bind("127.0.0.1:0")).await;
    assert!(bound.is_ok());
}
