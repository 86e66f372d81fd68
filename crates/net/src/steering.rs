//! Lets a service act on all the connections of its port at once.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// The longest that kube-apiserver works on a request, and waits for one when it stops.
const FINISH_TIMEOUT: Duration = Duration::from_secs(60);

/// A handle on a [`Listener`](crate::Listener)'s connections.
#[derive(Clone, Debug)]
pub struct Steering {
    /// Cancelled at the shutdown.
    pub(crate) stop: CancellationToken,
    /// A child of `stop`, and the parent of what tells each open connection to close.
    present: Arc<Mutex<CancellationToken>>,
    unfinished: TaskTracker,
}

impl Default for Steering {
    fn default() -> Self {
        let stop = CancellationToken::new();
        Self {
            present: Arc::new(stop.child_token().into()),
            stop,
            unfinished: TaskTracker::new(),
        }
    }
}

impl Steering {
    /// Asks every open connection to close, so that its client dials again. The port stays open.
    pub fn send_clients_away(&self) {
        let earlier = std::mem::replace(&mut *self.present.lock(), self.stop.child_token());
        earlier.cancel();
    }

    /// While the result is held, a shutdown cuts off nothing, for up to a minute.
    pub fn finish_before_shutdown(&self) -> TaskTrackerToken {
        self.unfinished.token()
    }

    pub(crate) fn closing_of_new_connection(&self) -> CancellationToken {
        self.present.lock().child_token()
    }

    /// Whether there was anything to wait for.
    pub(crate) async fn await_unfinished(&self) -> bool {
        self.unfinished.close();
        let had_some = !self.unfinished.is_empty();
        _ = timeout(FINISH_TIMEOUT, self.unfinished.wait()).await;
        had_some
    }
}
