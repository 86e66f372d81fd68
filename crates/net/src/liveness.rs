//! The question by which the shipped balancer finds a frozen server: `HEAD /livez`, again and again on one connection.
//!
//! The balancer closes all connections of a server that leaves it unanswered for 2 s. Threads that serve no
//! requests answer it, so that overload does not count. They hold the answer back while those that serve hang.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use http::{Method, Request};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::server::FromFn;
use crate::{Responding, Service};

pub(crate) const PATH: &str = "/livez";
/// The threads that serve hang if none of them has made any progress for this long.
const HANG: Duration = Duration::from_secs(4);
const RECHECK: Duration = Duration::from_millis(50);

/// The balancer judges no connection's first answer, so the connection of such a request should stay open.
pub(crate) fn is_balancers_check<B>(request: &Request<B>) -> bool {
    request.method() == Method::HEAD && request.uri().path() == PATH
}

/// Has the balancer's checks wait while the current runtime hangs.
pub(crate) fn silent_while_hung(service: impl Service) -> impl Service {
    let progress = Arc::new(Mutex::new(Progress::new(Handle::current())));
    FromFn(move |request: Request<Body>| -> Responding {
        if !is_balancers_check(&request) {
            return service.respond(request);
        }
        let (progress, responding) = (progress.clone(), service.respond(request));
        Box::pin(async move {
            while progress.lock().last_seen().elapsed() >= HANG {
                sleep(RECHECK).await;
            }
            responding.await
        })
    })
}

/// Tells from outside whether a runtime's threads get anything done.
struct Progress {
    threads: Handle,
    /// An empty task, which idle threads run at once.
    marker: Option<JoinHandle<()>>,
    /// Overloaded threads may take long to reach that task, but each adds to this after a few dozen others.
    busy: Duration,
    last_seen: Instant,
}

impl Progress {
    fn new(threads: Handle) -> Self {
        Self {
            threads,
            marker: None,
            busy: Duration::ZERO,
            last_seen: Instant::now(),
        }
    }

    fn last_seen(&mut self) -> Instant {
        let metrics = self.threads.metrics();
        let workers = 0..metrics.num_workers();
        let busy: Duration = (workers.map(|it| metrics.worker_total_busy_duration(it))).sum();
        let has_run_marker = self.marker.as_ref().is_none_or(JoinHandle::is_finished);
        if has_run_marker {
            self.marker = Some(self.threads.spawn(async {}));
        }
        if has_run_marker || busy != self.busy {
            (self.busy, self.last_seen) = (busy, Instant::now());
        }
        self.last_seen
    }
}

#[test]
fn threads_that_are_far_behind_make_progress_and_blocked_ones_make_none() {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(1).build().unwrap();
    // Each task blocks the only thread until the next one is asked for.
    let (release, released) = std::sync::mpsc::channel::<()>();
    let (tell, has_begun) = std::sync::mpsc::channel();
    let released = Arc::new(Mutex::new(released));
    for _ in 0..1000 {
        let (released, tell) = (released.clone(), tell.clone());
        runtime.spawn(async move {
            _ = tell.send(());
            _ = released.lock().recv();
        });
    }
    has_begun.recv().unwrap();
    let mut progress = Progress::new(runtime.handle().clone());
    for _ in 0..3 {
        let before = progress.last_seen();
        assert_eq!(progress.last_seen(), before);
        for _ in 0..100 {
            release.send(()).unwrap();
            has_begun.recv().unwrap();
        }
        assert!(progress.last_seen() > before);
    }
}
