//! Moves a connection's tasks to the background threads while it carries a bulk answer.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::threads;

/// Counts the bulk answers on one connection.
#[derive(Clone, Debug, Default)]
pub(crate) struct Priority(Arc<AtomicUsize>);

/// Keeps a connection in the background until it is dropped.
pub struct Background(Priority);

impl Drop for Background {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

impl Priority {
    pub fn lower(&self) -> Background {
        self.0.fetch_add(1, Relaxed);
        Background(self.clone())
    }

    fn is_low(&self) -> bool {
        self.0.load(Relaxed) > 0
    }

    /// Runs `work` on whichever threads the priority calls for. It moves only when it is woken.
    pub async fn run<T: Send + 'static>(self, work: impl Future<Output = T> + Send + 'static) -> T {
        let mut work = Box::pin(work);
        loop {
            if let Some(outcome) = poll_while(work.as_mut(), || !self.is_low()).await {
                return outcome;
            }
            let (priority, home) = (self.clone(), Handle::current());
            let stay = threads::background().spawn(async move {
                // Timers and tasks that it starts meanwhile outlast the stay.
                let at_home = poll_fn(|cx| {
                    let _entered = home.enter();
                    work.as_mut().poll(cx)
                });
                let outcome = poll_while(std::pin::pin!(at_home), || priority.is_low()).await;
                outcome.ok_or(work)
            });
            match AbortOnDropHandle::new(stay)
                .await
                .expect("it does not panic")
            {
                Ok(outcome) => return outcome,
                Err(unfinished) => work = unfinished,
            }
        }
    }
}

/// Gives up on `work` as soon as it waits while `stays` is false.
fn poll_while<F: Future>(
    mut work: Pin<&mut F>,
    stays: impl Fn() -> bool,
) -> impl Future<Output = Option<F::Output>> {
    poll_fn(move |cx| match work.as_mut().poll(cx) {
        Poll::Pending if !stays() => Poll::Ready(None),
        poll => poll.map(Some),
    })
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Priority {
    fn execute(&self, stream: F) {
        tokio::spawn(self.clone().run(stream));
    }
}
