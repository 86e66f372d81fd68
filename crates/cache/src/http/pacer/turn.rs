//! A watcher's turn to write, when a crowd watches the same thing.
//!
//! The history wakes a watcher by its `Waker`. One of a crowd gives it a waker that only asks the
//! pacer for a turn, so an event starts no thousands of tasks at once.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_net::Connection;

use super::Pacer;

pub struct Turn {
    pacer: Weak<Pacer>,
    pub(super) connection: Connection,
    pub(super) phase: u32,
    state: Mutex<State>,
}

struct State {
    stage: Stage,
    period: Duration,
    task: Option<Waker>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unwanted,
    Asked,
    Given,
}

impl Turn {
    pub fn new(pacer: &Arc<Pacer>, connection: Connection, phase: u32) -> Arc<Self> {
        Arc::new(Self {
            pacer: Arc::downgrade(pacer),
            connection,
            phase,
            state: Mutex::new(State {
                stage: Stage::Unwanted,
                period: Duration::ZERO,
                task: None,
            }),
        })
    }

    /// Waits for `ready`, then for the connection's next moment in `period`, and then for the link.
    /// If it is cancelled, a turn that it asked for goes to the next call.
    pub async fn after(self: &Arc<Self>, ready: impl Future<Output = ()>, period: Duration) {
        let mut ready = pin!(ready);
        poll_fn(|cx| {
            let mut state = self.state.lock();
            if state.stage == Stage::Given {
                state.stage = Stage::Unwanted;
                return Poll::Ready(());
            }
            (state.period, state.task) = (period, Some(cx.waker().clone()));
            if state.stage == Stage::Unwanted {
                drop(state);
                let asker = Waker::from(self.clone());
                if ready
                    .as_mut()
                    .poll(&mut Context::from_waker(&asker))
                    .is_ready()
                {
                    asker.wake();
                }
            }
            Poll::Pending
        })
        .await;
    }

    pub(super) fn give(&self) {
        let mut state = self.state.lock();
        state.stage = Stage::Given;
        let task = state.task.take();
        drop(state);
        task.into_iter().for_each(Waker::wake);
    }
}

impl Wake for Turn {
    fn wake(self: Arc<Self>) {
        let mut state = self.state.lock();
        if state.stage == Stage::Unwanted
            && let Some(pacer) = self.pacer.upgrade()
        {
            state.stage = Stage::Asked;
            let period = state.period;
            drop(state);
            pacer.ask(self, period);
        }
    }
}
