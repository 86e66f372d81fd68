//! Moves the tasks of an HTTP/2 connection to other threads.
//!
//! Only its first call shows whether a connection brings small requests or takes gigabytes. Sending
//! those would keep the small requests of all other connections waiting.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

/// Where the tasks of one connection are to run, once that has been decided.
#[derive(Clone, Debug, Default)]
pub struct Destination(Arc<OnceLock<Handle>>);

impl Destination {
    pub fn set(&self, threads: Handle) {
        _ = self.0.set(threads);
    }

    /// Runs `work` here, and at the destination from the first time that it is woken after one is set.
    pub async fn follow<F>(self, mut work: Pin<Box<F>>) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let here = poll_fn(|cx| match self.0.get() {
            Some(threads) => Poll::Ready(Err(threads)),
            None => work.as_mut().poll(cx).map(Ok),
        });
        match here.await {
            Ok(output) => output,
            Err(threads) => {
                let moved = AbortOnDropHandle::new(threads.spawn(work));
                moved.await.expect("the work does not panic")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::threads;

    #[tokio::test(flavor = "multi_thread")]
    async fn work_goes_on_at_the_destination() {
        let is_pooled = || std::thread::current().name() == Some("bulk");
        let destination = Destination::default();
        let deciding = destination.clone();
        let work = Box::pin(async move {
            let before = is_pooled();
            deciding.set(threads::pool());
            tokio::task::yield_now().await;
            (before, is_pooled())
        });
        assert_eq!(destination.follow(work).await, (false, true));
    }
}
