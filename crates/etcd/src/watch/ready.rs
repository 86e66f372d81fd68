//! Which watches of a stream have something to do.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::{Poll, Wake, Waker};

use futures::task::AtomicWaker;
use parking_lot::Mutex;

/// The ids of the watches that have been woken, each at most once.
#[derive(Default)]
pub struct ReadyQueue {
    ids: Mutex<BTreeSet<i64>>,
    stream: AtomicWaker,
}

impl ReadyQueue {
    /// A waker that queues `id` and wakes the stream.
    pub fn waker(self: &Arc<Self>, id: i64) -> Waker {
        Arc::new(Entry {
            queue: self.clone(),
            id,
        })
        .into()
    }

    pub async fn not_empty(&self) {
        std::future::poll_fn(|cx| {
            self.stream.register(cx.waker());
            if self.ids.lock().is_empty() {
                Poll::Pending
            } else {
                Poll::Ready(())
            }
        })
        .await;
    }

    pub fn take(&self) -> BTreeSet<i64> {
        std::mem::take(&mut self.ids.lock())
    }
}

struct Entry {
    queue: Arc<ReadyQueue>,
    id: i64,
}

impl Wake for Entry {
    fn wake(self: Arc<Self>) {
        self.queue.ids.lock().insert(self.id);
        self.queue.stream.wake();
    }
}
