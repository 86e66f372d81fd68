//! Background work that ends with its owner.

use std::sync::Arc;

use futures::FutureExt;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::Disk;

/// Runs work that may block. Dropping this cancels all of it at its next `await`.
pub struct Workers {
    disk: Arc<dyn Disk>,
    cancel: CancellationToken,
    tracker: TaskTracker,
}

impl Workers {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            cancel: CancellationToken::new(),
            tracker: TaskTracker::new(),
        }
    }

    pub fn spawn(&self, name: &str, work: impl Future<Output = ()> + Send + 'static) {
        let cancelled = self.cancel.clone().cancelled_owned();
        let work = async move {
            tokio::select! {
                biased;
                () = cancelled => {}
                () = work => {}
            }
        };
        self.disk
            .spawn(name, self.tracker.track_future(work).boxed());
    }

    /// Starts `work` at once; the returned future yields its result.
    pub fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        name: &str,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        self.spawn(name, async move { drop(sender.send(work.await)) });
        receiver.map(|result| result.expect("a worker panicked"))
    }

    /// Cancels everything, and returns once nothing touches the disk any more.
    pub async fn stop(&self) {
        self.cancel.cancel();
        self.tracker.close();
        self.tracker.wait().await;
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.cancel.cancel();
    }
}
