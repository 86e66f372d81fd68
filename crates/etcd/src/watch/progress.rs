//! Where a stream stands with its client's progress requests.

use futures::future::BoxFuture;

/// Where a stream stands with its client's progress requests.
#[derive(Default)]
pub struct Progress {
    pub state: State,
    /// A request came after the current wait began, so it deserves a later answer of its own.
    pub requested_again: bool,
}

#[derive(Default)]
pub enum State {
    #[default]
    Idle,
    /// A cache is catching up with the store. Otherwise its revision would stand still while only
    /// keys outside its prefix change. Watches that are passed upstream pause meanwhile, or they
    /// would always be ahead of the cache.
    Refreshing(BoxFuture<'static, ()>),
    /// Some watch starts beyond the head. Events flow meanwhile.
    AwaitingHead(BoxFuture<'static, ()>),
    /// The request is answered as soon as no watch is waiting for older events to be fetched.
    Due,
}

impl Progress {
    /// Completes when a wait is over, and says whether the request must begin again. That is so if
    /// events have flowed, since a relay may then be ahead once more. Safe to cancel.
    pub async fn awaited(&mut self) -> bool {
        match &mut self.state {
            State::Refreshing(wait) | State::AwaitingHead(wait) => wait.await,
            State::Idle | State::Due => std::future::pending().await,
        }
        let waited = std::mem::replace(&mut self.state, State::Due);
        matches!(waited, State::AwaitingHead(_))
    }

    /// Call when a watch has ended, since the request may have been waiting for that one alone.
    pub fn reconsider(&mut self) {
        if matches!(self.state, State::AwaitingHead(_)) {
            self.state = State::Due;
        }
    }

    pub fn holds_back_relays(&self) -> bool {
        matches!(self.state, State::Refreshing(_) | State::Due)
    }
}

#[tokio::test]
async fn only_a_wait_during_which_relays_have_run_on_makes_a_request_begin_again() {
    for wait in [State::Refreshing, State::AwaitingHead] {
        let (state, requested_again) = (wait(Box::pin(async {})), false);
        let mut progress = Progress {
            state,
            requested_again,
        };
        let have_run_on = !progress.holds_back_relays();
        assert_eq!(progress.awaited().await, have_run_on);
    }
}
