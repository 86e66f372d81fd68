//! The one task that a connection and all its answers run in: how it is woken, and its timer.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::task::{Poll, Wake, Waker};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::Connection;
use crate::connection::State;
use crate::scheduler::Flow;
use crate::threads::overflow::when_overloaded;
use crate::threads::spawn_on;

/// What others have for a connection's task, and what its answers ask of it.
#[derive(Default)]
pub(crate) struct Mailbox {
    /// Taken by whoever wakes the task, and absent while it runs.
    task: Option<Waker>,
    /// Something has come that the task has not looked at.
    has_mail: bool,
    woken: Vec<u32>,
    pub news: News,
    pub wishes: Wishes,
    pub flow: Flow,
}

#[derive(Default)]
pub(crate) struct News {
    pub is_socket_ready: bool,
    /// The streams that are to be reset.
    pub aborted: Vec<u32>,
    /// Those that are to be reset and counted if they have been stalled for so long.
    pub suspected: Vec<(u32, Duration, Counter)>,
    /// The answers that want a ping sent, and to hear of its acknowledgement.
    pub round_trips: Vec<oneshot::Sender<()>>,
    /// The bits of the turns that have come.
    pub granted: u64,
}

/// What an answer wants to be polled again for.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wishes {
    pub deadline: Option<Instant>,
    /// The bits of the turns that it waits for.
    pub turns: u64,
    /// When its stream is to be reset. Unlike the others, this is asked for only once.
    pub cancel_at: Option<Instant>,
}

/// Wakes one row of an HTTP/2 connection.
pub(crate) struct StreamWaker {
    connection: Connection,
    /// Whether the row is going to be polled anyway.
    is_set: AtomicBool,
}

struct SocketWaker(Connection);

impl Wishes {
    pub fn wake_at(&mut self, deadline: Instant) {
        self.deadline = Some(
            self.deadline
                .map_or(deadline, |earlier| earlier.min(deadline)),
        );
    }
}

impl StreamWaker {
    /// Says whether it was clear.
    pub fn set(&self) -> bool {
        !self.is_set.swap(true, AcqRel)
    }

    /// Call before polling the row.
    pub fn clear(&self) {
        self.is_set.swap(false, AcqRel);
    }
}

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.set() {
            (self.connection).post(|mailbox| mailbox.woken.push(self.connection.stream));
        }
    }
}

impl Wake for SocketWaker {
    fn wake(self: Arc<Self>) {
        self.0.post(|mailbox| mailbox.news.is_socket_ready = true);
    }
}

impl Connection {
    /// Has the answer that is being polled polled again at `deadline`, or a little later. It must ask
    /// each time that it returns `Pending`. All answers of a connection share one timer this way.
    pub fn wake_at(&self, deadline: Instant) {
        self.shared.mailbox.lock().wishes.wake_at(deadline);
    }

    /// Has the HTTP/2 answer that is being polled dropped at `deadline`, even if it is waiting for its
    /// client to read. Its stream is reset with CANCEL, as gRPC asks. That does not say whether the
    /// request had an effect.
    pub fn cancel_answer_at(&self, deadline: Instant) {
        self.shared.mailbox.lock().wishes.cancel_at = Some(deadline);
    }

    /// Ends this one answer at once, and frees what it holds. That takes the connection on HTTP/1.1, and
    /// if the client has stopped reading all of it.
    pub fn abort_answer(&self) {
        match self.is_multiplexed() {
            true => self.post(|mailbox| mailbox.news.aborted.push(self.stream)),
            false => self.abort(),
        }
    }

    /// The same, but on HTTP/2 only if the client has given this answer no room for `limit`. One that
    /// merely waits behind the connection's other answers goes on. `aborted` counts those that end.
    pub fn abort_answer_if_stalled(&self, limit: Duration, aborted: &Counter) {
        if self.is_multiplexed() {
            let suspect = (self.stream, limit, aborted.clone());
            self.post(|mailbox| mailbox.news.suspected.push(suspect));
        } else {
            aborted.inc();
            self.abort();
        }
    }

    /// Waits until an HTTP/2 client has read all that has been framed so far. False if it has gone.
    pub async fn round_trip(&self) -> bool {
        let (tell, told) = oneshot::channel();
        self.post(|mailbox| mailbox.news.round_trips.push(tell));
        told.await.is_ok()
    }

    /// Leaves something for the task, and wakes it.
    pub(crate) fn post<T>(&self, leave: impl FnOnce(&mut Mailbox) -> T) -> T {
        let mut mailbox = self.shared.mailbox.lock();
        let outcome = leave(&mut mailbox);
        mailbox.has_mail = true;
        let task = mailbox.task.take();
        drop(mailbox);
        task.into_iter().for_each(Waker::wake);
        outcome
    }

    pub(crate) fn stream_waker(&self) -> Arc<StreamWaker> {
        Arc::new(StreamWaker {
            connection: self.clone(),
            is_set: false.into(),
        })
    }

    pub(crate) fn socket_waker(&self) -> Waker {
        Arc::new(SocketWaker(self.clone())).into()
    }

    /// Also moves the streams that have been woken to `woken`.
    pub(crate) fn take_news(&self, woken: &mut VecDeque<u32>) -> News {
        let mut mailbox = self.shared.mailbox.lock();
        mailbox.has_mail = false;
        mailbox.flow.take_granted();
        woken.extend(mailbox.woken.drain(..));
        std::mem::take(&mut mailbox.news)
    }

    /// What the answer that was just polled has asked for.
    pub(crate) fn take_wishes(&self) -> Wishes {
        std::mem::take(&mut self.shared.mailbox.lock().wishes)
    }

    /// Runs `conversation` as this connection's task, until it ends or is aborted. It goes on in other
    /// threads from the first time that it is woken after [`Connection::move_to`].
    pub(crate) async fn run(
        self,
        conversation: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) -> anyhow::Result<()> {
        let mut task = Task {
            connection: self,
            conversation: Box::pin(conversation),
            timer: None,
        };
        let here = when_overloaded(async move {
            let here = poll_fn(|cx| match task.connection.shared.destination.get() {
                Some(threads) => Poll::Ready(Err(threads.clone())),
                None => task.poll(cx).map(Ok),
            });
            here.await.map_err(|threads| (threads, task))
        });
        match here.await {
            Ok(outcome) => outcome,
            Err((threads, mut task)) => {
                AbortOnDropHandle::new(spawn_on(&threads, poll_fn(move |cx| task.poll(cx)))).await?
            }
        }
    }
}

struct Task<F> {
    connection: Connection,
    conversation: Pin<Box<F>>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl<F: Future<Output = anyhow::Result<()>>> Task<F> {
    fn poll(&mut self, cx: &mut std::task::Context<'_>) -> Poll<anyhow::Result<()>> {
        let shared = &self.connection.shared;
        let waker = {
            let mut mailbox = shared.mailbox.lock();
            mailbox.has_mail = false;
            mailbox.flow.take_granted();
            mailbox
                .task
                .take()
                .filter(|waker| waker.will_wake(cx.waker()))
        };
        if self.connection.state() == State::Aborted {
            return Poll::Ready(Ok(()));
        }
        let outcome = self.conversation.as_mut().poll(cx);
        let mut mailbox = shared.mailbox.lock();
        let (wishes, mut has_more) = (std::mem::take(&mut mailbox.wishes), mailbox.has_mail);
        mailbox.task = Some(waker.unwrap_or_else(|| cx.waker().clone()));
        let holds_turns = mailbox.flow.holds_any();
        drop(mailbox);
        if holds_turns {
            self.connection.give_back_turns(false);
        }
        // Without a wish the timer is left as it is, which at worst wakes the task for nothing.
        if let Some(deadline) = wishes.deadline {
            let timer = (self.timer).get_or_insert_with(|| Box::pin(sleep_until(deadline)));
            if timer.deadline() != deadline {
                timer.as_mut().reset(deadline);
            }
            has_more |= timer.as_mut().poll(cx).is_ready();
        }
        if has_more || self.connection.state() == State::Aborted {
            cx.waker().wake_by_ref();
        }
        outcome
    }
}

impl<F> Drop for Task<F> {
    fn drop(&mut self) {
        self.connection.give_back_turns(true);
    }
}

#[cfg(test)]
mod tests {
    use crate::{Caller, Peer, threads};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_connection_goes_on_at_its_destination() {
        let is_pooled = || std::thread::current().name() == Some("bulk");
        let connection = Peer::detached(Caller::anonymous()).connection;
        let running = connection.clone().run(async move {
            let before = is_pooled();
            connection.move_to(threads::pool());
            tokio::task::yield_now().await;
            assert_eq!((before, is_pooled()), (false, true));
            Ok(())
        });
        running.await.unwrap();
    }
}
