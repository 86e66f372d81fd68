//! Has idle threads do a small job, which nothing else would wake them for.

use std::collections::HashSet;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::runtime::Handle;

use super::{APART, HANDSHAKES, POOL};

/// No worker is kept from its tasks for longer, besides the job itself.
const PATIENCE: Duration = Duration::from_millis(20);

/// Runs `job` on the threads of this runtime and of those beside it. It may miss some, above all busy ones.
pub async fn all(job: fn()) {
    let own = Handle::current();
    for threads in [&own, POOL.handle(), APART.handle(), HANDSHAKES.handle()] {
        workers(threads, job, PATIENCE).await;
    }
    blocking_threads(job).await;
}

/// tokio wakes the worker that slept last, so the others are reached only while that one is occupied.
async fn workers(threads: &Handle, job: fn(), patience: Duration) {
    let (count, deadline) = (threads.metrics().num_workers(), Instant::now() + patience);
    let meeting = Arc::new((Mutex::new(count), Condvar::new()));
    let visit = |_| {
        let meeting = meeting.clone();
        threads.spawn(async move {
            let (missing, all_have_come) = &*meeting;
            let mut missing = missing.lock();
            *missing -= 1;
            if *missing == 0 {
                all_have_come.notify_all();
            }
            all_have_come.wait_while_until(&mut missing, |it| *it > 0, deadline);
            drop(missing);
            job();
        })
    };
    futures::future::join_all((0..count).map(visit)).await;
}

/// These take turns, and jobs that came at once would make tokio start more of them.
async fn blocking_threads(job: fn()) {
    /// For the last thread to join the end of the line.
    const GAP: Duration = Duration::from_millis(10);
    let mut visited = HashSet::new();
    let visit = move || {
        job();
        thread::current().id()
    };
    while (tokio::task::spawn_blocking(visit).await).is_ok_and(|it| visited.insert(it)) {
        tokio::time::sleep(GAP).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 16)]
async fn every_idle_worker_is_visited() {
    static VISITED: Mutex<Vec<thread::ThreadId>> = Mutex::new(Vec::new());
    let note = || VISITED.lock().push(thread::current().id());
    workers(&Handle::current(), note, Duration::from_secs(60)).await;
    assert_eq!(HashSet::<_>::from_iter(VISITED.lock().drain(..)).len(), 16);
}
