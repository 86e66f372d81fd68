//! Runs a watch: carries out the steps of its [`Lifecycle`] each time that its connection polls it.
//!
//! A watcher is plain data. It has no task and no timer of its own, and one that is not polled costs
//! nothing more.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use tidemark_history::Revision;
use tidemark_kube::Status;
use tidemark_net::{Class, Crowd, State};
use tokio::time::Instant;

use super::follower::{Failure, Follower};
use super::lifecycle::{Action, Input, Lifecycle, Plan};
use super::output::Unsent;
use crate::handoff::Reason;
use crate::http::Call;
use crate::http::encoding::Piece;
use crate::http::objects::CHUNK_BYTES;
use crate::timing::{
    BOOKMARK_INTERVAL, DEFAULT_WATCH_LIFETIME, SHORT_BOOKMARK_INTERVAL, TIMER_RESOLUTION,
};

/// What each of a crowd's reads counts against its connection's allowance. A node uses a quarter of that.
const CROWD_READ_COST: usize = 512;

/// The whole stream of a watch: its initial state if it has one, then changes until it ends.
pub struct Watcher {
    follower: Follower,
    lifecycle: Lifecycle,
    next: Next,
    /// What the last step produced beyond one piece.
    unsent: VecDeque<Unsent>,
    /// When it got the view that it started from.
    began: Instant,
    /// The crowd that it is one of, and the waker that keeps to that crowd's period.
    crowd: Option<(Crowd, Waker)>,
    /// The state of its connection that it has acted on.
    has_heard: State,
    /// Completes when a gateway no longer lets memory answer it.
    withdrawal: Option<BoxFuture<'static, ()>>,
    is_withdrawn: bool,
    /// Completes with the time that kube-apiserver would let it last, once that is known.
    server_timeout: Option<BoxFuture<'static, Duration>>,
    /// Its last read left events unread, or its next must wait for a turn.
    is_behind: bool,
    owes_yield: bool,
}

enum Next {
    /// The rest of the initial state, and whether that has had any bytes.
    State(BoxStream<'static, Piece>, bool),
    Start,
    Act(Action),
    /// The search for a resume point to leave at.
    Search(BoxFuture<'static, Option<Revision>>),
    /// The wait for a resume point to follow this split revision, before that is read.
    HoldBack(BoxFuture<'static, Option<Revision>>, Revision),
    Done,
}

impl Watcher {
    pub fn new(
        state: Option<BoxStream<'static, Piece>>,
        follower: Follower,
        takes_bookmarks: bool,
    ) -> Self {
        let call = &follower.output.call;
        let plan = plan(call, takes_bookmarks);
        let withdrawal = (call.withdrawn.clone()).map(|it| it.0.cancelled_owned().boxed());
        let server_timeout = (call.server_timeout.lock().take()).map(|it| it.length().boxed());
        let (lifecycle, began) = (
            Lifecycle::new(plan, first_due(call, &plan, plan.began), false),
            *call.viewed.lock(),
        );
        Self {
            lifecycle,
            next: state.map_or(Next::Start, |state| Next::State(state, false)),
            unsent: VecDeque::new(),
            began,
            crowd: None,
            has_heard: State::Open,
            withdrawal,
            is_withdrawn: false,
            server_timeout,
            is_behind: false,
            owes_yield: false,
            follower,
        }
    }

    fn call(&self) -> &Call {
        &self.follower.output.call
    }

    fn reason_to_leave(&self) -> Option<Reason> {
        self.call().api.hand_off.reason_to_leave(self.began)
    }

    /// Works on `next` until it has an outcome for the lifecycle. `None` if it has only moved on.
    fn poll_input(&mut self, now: Instant, cx: &mut Context<'_>) -> Poll<Option<Input>> {
        Poll::Ready(match &mut self.next {
            Next::Start => {
                self.call().transfer.follow_changes();
                Some(Input::Woken)
            }
            Next::Act(Action::Read { through }) => {
                let through = *through;
                self.read(now, through)
            }
            Next::Act(Action::ReadToResumePoint) => match self.follower.resume_point() {
                Ok(through) => self.read(now, through),
                Err(split) => {
                    self.next = Next::HoldBack(self.search(split), split);
                    None
                }
            },
            Next::HoldBack(search, split) => {
                let through = ready!(search.poll_unpin(cx)).unwrap_or(*split);
                self.follower.release(through);
                self.read(now, through)
            }
            Next::Act(Action::Wait { until }) => {
                let until = *until;
                Some(ready!(self.poll_wait(now, until, cx)))
            }
            Next::Act(Action::Search(split)) => {
                let split = *split;
                self.next = Next::Search(self.search(split));
                None
            }
            Next::Search(search) => Some(Input::Searched(ready!(search.poll_unpin(cx)))),
            &mut Next::Act(Action::End {
                at,
                closes_connection,
            }) => {
                let connection = &self.call().transfer.connection;
                if at > now {
                    connection.wake_at(at);
                    return Poll::Pending;
                }
                if closes_connection {
                    connection.close_gracefully();
                }
                self.next = Next::Done;
                None
            }
            Next::State(..) | Next::Done => unreachable!("neither has a step"),
        })
    }

    fn search(&self, split: Revision) -> BoxFuture<'static, Option<Revision>> {
        let call = self.follower.output.call.clone();
        async move { call.resume_point_from(split).await }.boxed()
    }

    /// `None` if the watch has failed, and has written its error.
    fn read(&mut self, now: Instant, through: Revision) -> Option<Input> {
        self.follow_audience();
        match self.follower.read(through.min(self.lifecycle.limit(now))) {
            // It gets all that there is first, since no watch of a deleted kind can resume.
            Ok(progress) if self.is_withdrawn && progress.is_idle() => Some(Input::Withdrawn),
            Ok(progress) => Some(Input::Read(progress)),
            // Its resume will be passed on.
            Err(Failure::Unwritable(_)) if self.call().withdrawn.is_some() => {
                Some(Input::Withdrawn)
            }
            // It was too slow to leave before the window went.
            Err(Failure::Overtaken(_)) if self.reason_to_leave() == Some(Reason::Evacuation) => {
                Some(Input::Evacuated(self.follower.position()))
            }
            Err(Failure::Overtaken(_)) if self.follower.is_dropped() => {
                Some(Input::Dropped(self.follower.position()))
            }
            Err(
                Failure::Overtaken(status) | Failure::Unwritable(status) | Failure::Other(status),
            ) => {
                // A list would succeed by now, and some clients make one only after a 410.
                let status = match self.follower.has_healed() {
                    true => Status::expired(tidemark_kube::Expiry::UnreadableValue, status.message),
                    false => status,
                };
                self.call().api.metrics.count_refusal(&status);
                self.follower.output.error(&status);
                self.next = Next::Done;
                None
            }
        }
    }

    /// Joins or leaves a crowd, as the number of its topic's watchers changes.
    fn follow_audience(&mut self) {
        let crowd = Crowd::of(self.follower.audience());
        if crowd == self.crowd.as_ref().map(|(crowd, _)| *crowd) {
            return;
        }
        let Call { api, transfer, .. } = self.call();
        transfer.set_class(if crowd.is_some() {
            Class::Crowd
        } else {
            Class::Small
        });
        let waker = |crowd| {
            transfer
                .connection
                .crowd_waker(&api.scheduler, crowd, &transfer.meter.flow)
        };
        self.crowd = crowd.map(|crowd| (crowd, waker(crowd)));
        self.follower.output.set_crowd(crowd.is_some());
    }

    fn poll_wait(&mut self, now: Instant, until: Instant, cx: &mut Context<'_>) -> Poll<Input> {
        if self.is_withdrawn {
            return Poll::Ready(Input::Woken);
        }
        let state = self.call().transfer.connection.state();
        if std::mem::replace(&mut self.has_heard, state) != state && state >= State::Closing {
            let reason = self.reason_to_leave();
            // Only to even out the load, a client that may not expect to resume is not moved.
            let may_stay = state == State::Closing
                && !self.lifecycle.plan().takes_bookmarks
                && reason.is_none();
            if !may_stay {
                let Call { api, transfer, .. } = self.call();
                let delay = match transfer.connection.is_moved() {
                    true => Duration::ZERO,
                    false => api.jitter(Duration::ZERO..api.hand_off.drain_time()),
                };
                return Poll::Ready(Input::Closing(reason, delay));
            }
        }
        if now >= until {
            self.lifecycle.set_interval(bookmark_interval(self.call()));
            return Poll::Ready(Input::Due(self.reason_to_leave()));
        }
        let Call { api, transfer, .. } = self.call();
        let is_ready = match &self.crowd {
            Some((_, waker)) if !self.is_behind => {
                let has_turn = transfer.connection.has_crowd_turn();
                let has_events = self
                    .follower
                    .poll_ready(&mut Context::from_waker(waker))
                    .is_ready();
                if has_events && !has_turn {
                    waker.wake_by_ref();
                }
                // A connection with thousands of watchers would keep every thread from the others.
                if has_events && has_turn && transfer.expect_work(&api.scheduler, CROWD_READ_COST) {
                    self.is_behind = true;
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
                has_events && has_turn
            }
            _ => self.follower.poll_ready(cx).is_ready(),
        };
        if is_ready {
            return Poll::Ready(Input::Woken);
        }
        transfer.connection.wake_at(api.clock.round_up(until));
        Poll::Pending
    }

    fn poll_server_timeout(&mut self, cx: &mut Context<'_>) {
        if let Some(Poll::Ready(length)) = self.server_timeout.as_mut().map(|it| it.poll_unpin(cx))
        {
            self.server_timeout = None;
            let deadline = self.lifecycle.plan().began + length;
            self.lifecycle.end_by(deadline);
            if let Next::Act(Action::Wait { until }) = &mut self.next {
                *until = deadline.min(*until);
            }
        }
    }

    fn step(&mut self, now: Instant, input: Input) {
        let is_behind = matches!(input, Input::Read(progress) if !progress.is_caught_up);
        let Call { api, transfer, .. } = self.call();
        if is_behind {
            transfer.expect_work(&api.scheduler, CHUNK_BYTES);
        } else if self.is_behind {
            transfer.expect_no_work();
        }
        self.is_behind = is_behind;
        // A long backlog is read a chunk at a time, and other answers have their turns in between.
        self.owes_yield = self.is_behind;
        let step = self.lifecycle.step(now, input);
        if step.bookmark {
            self.follower.bookmark();
        }
        if let Some(revision) = step.advance_past {
            self.call().api.advancer.request_past(revision);
        }
        self.next = Next::Act(step.action);
    }
}

impl Stream for Watcher {
    type Item = Piece;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Piece>> {
        let this = self.get_mut();
        if let Next::State(pieces, has_sent) = &mut this.next {
            if let Some(piece) = ready!(pieces.poll_next_unpin(cx)) {
                *has_sent |= !piece.is_empty();
                return Poll::Ready(Some(piece));
            }
            let (plan, call) = (*this.lifecycle.plan(), &this.follower.output.call);
            this.lifecycle =
                Lifecycle::new(plan, first_due(call, &plan, Instant::now()), *has_sent);
            this.next = Next::Start;
        }
        let withdrawal = (this.withdrawal).take_if(|it| it.poll_unpin(cx).is_ready());
        this.is_withdrawn |= withdrawal.is_some();
        this.poll_server_timeout(cx);
        let now = Instant::now();
        loop {
            if !this.follower.output.is_empty()
                && let Some(piece) = this.follower.output.take(&mut this.unsent)
            {
                return Poll::Ready(Some(piece));
            }
            if let Some(Unsent::Block(block)) = this.unsent.front_mut() {
                this.unsent[0] = Unsent::Ready(Piece::Shared(ready!(block.poll_unpin(cx))));
            }
            if let Some(Unsent::Ready(piece)) = this.unsent.pop_front() {
                return Poll::Ready(Some(piece));
            }
            if let Next::Done = this.next {
                return Poll::Ready(None);
            }
            if std::mem::take(&mut this.owes_yield) {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            if let Some(input) = ready!(this.poll_input(now, cx)) {
                this.step(now, input);
            }
        }
    }
}

fn plan(call: &Call, takes_bookmarks: bool) -> Plan {
    let (api, began) = (&call.api, Instant::now());
    let longest = match takes_bookmarks {
        true => api.settings.rebalance_period,
        false => DEFAULT_WATCH_LIFETIME,
    };
    // A client that takes no bookmarks may not expect to resume, so it gets the time it asks for.
    let asked = (call.read.timeout).filter(|asked| !takes_bookmarks || *asked < longest);
    let interval = bookmark_interval(call);
    Plan {
        began,
        ends: began + asked.unwrap_or_else(|| api.jitter(longest / 2..longest)),
        deadline: (call.read.timeout)
            .filter(|_| call.withdrawn.is_some())
            .and_then(|asked| began.checked_add(asked)),
        long_lived: began + longest / 2,
        takes_bookmarks,
        interval,
        beat: (api.scheduler).beat(call.transfer.connection.phase(), interval, began),
    }
}

fn bookmark_interval(call: &Call) -> Duration {
    let longest = match call.source.has_short_past() {
        true => SHORT_BOOKMARK_INTERVAL,
        false => BOOKMARK_INTERVAL,
    };
    (call.api.settings.mirror.window_age / 4).clamp(TIMER_RESOLUTION, longest)
}

/// Between half an interval and a whole one from `now`.
fn first_due(call: &Call, plan: &Plan, now: Instant) -> Instant {
    let half = plan.interval / 2;
    (call.api.scheduler).beat(call.transfer.connection.phase(), half, now + half)
}
