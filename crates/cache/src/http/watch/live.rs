//! Runs a watch: carries out the steps of its [`Lifecycle`] on the cache's clock and connection.

use std::pin::pin;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::follower::{Failure, Follower};
use super::lifecycle::{Action, Input, Lifecycle, Plan};
use crate::handoff::{Reason, Stay};
use crate::http::Call;
use crate::http::encoding::Piece;
use crate::http::pacer::{Traffic, Turn};
use crate::timing::{BOOKMARK_INTERVAL, DEFAULT_WATCH_LIFETIME, TIMER_RESOLUTION, period_of_crowd};

/// The whole stream of a watch: `state`, then changes until the watch ends.
pub fn stream(
    state: Option<BoxStream<'static, Piece>>,
    mut follower: Follower,
    takes_bookmarks: bool,
) -> impl Stream<Item = Piece> + Send {
    let call = &follower.output.call;
    let (api, transfer) = (call.api.clone(), call.transfer.clone());
    let withdrawn = call.withdrawn.clone().map(|withdrawn| withdrawn.0);
    let plan = plan(call, takes_bookmarks);
    let stay = Stay {
        began: *call.viewed.lock(),
        share_of_round: takes_bookmarks.then(|| 0.5 + api.random_share() as f32 / 2.0),
    };
    async_stream::stream! {
        let mut has_sent = false;
        if let Some(state) = state {
            for await piece in state {
                has_sent |= !piece.is_empty();
                yield piece;
            }
        }
        // Between half an interval and a whole one from now.
        let (half, phase) = (plan.interval / 2, transfer.connection.phase());
        let first_due = api.pacer.beat(phase, half, Instant::now() + half);
        *transfer.traffic.lock() = Traffic::Own;
        // Only in a crowd.
        let mut turn = None;
        let mut lifecycle = Lifecycle::new(plan, first_due, has_sent);
        let mut closing = pin!(transfer.connection.closing().fuse());
        let mut timer = pin!(sleep_until(api.clock.round_up(first_due)));
        let (mut input, mut has_failed) = (Input::Woken, false);
        loop {
            let is_behind = matches!(input, Input::Read(progress) if !progress.is_caught_up);
            let step = (!has_failed).then(|| lifecycle.step(Instant::now(), input));
            if step.is_some_and(|step| step.bookmark) {
                follower.bookmark();
            }
            for unsent in follower.output.take() {
                yield unsent.made().await;
            }
            let Some(step) = step else { return };
            let is_withdrawn = withdrawn.as_ref().is_some_and(|it| it.is_cancelled());
            if let Some(revision) = step.advance_past {
                api.advancer.request_past(revision);
            }
            if is_behind {
                yield_now().await;
            }
            let period = period_of_crowd(follower.audience());
            let is_crowd = period.is_some();
            if is_crowd != turn.is_some() {
                turn = is_crowd.then(|| Turn::new(&api.pacer, transfer.connection.clone(), phase));
                follower.output.set_crowd(is_crowd);
                *transfer.traffic.lock() = if is_crowd { Traffic::Crowd } else { Traffic::Own };
            }
            let action = match step.action {
                Action::ReadToResumePoint => Action::Read { through: follower.resume_point().await },
                action => action,
            };
            input = match action {
                Action::ReadToResumePoint => unreachable!("it has become a read"),
                Action::Read { through } => match follower.read(through) {
                    // It gets all that there is first, since no watch of a deleted kind can resume.
                    Ok(progress) if is_withdrawn && progress.is_idle() => Input::Withdrawn,
                    Ok(progress) => Input::Read(progress),
                    // Its resume will be passed on.
                    Err(Failure::Unwritable(_)) if withdrawn.is_some() => Input::Withdrawn,
                    // It was too slow to leave before the window went.
                    Err(Failure::Overtaken(_))
                        if api.hand_off.reason_to_leave(&stay) == Some(Reason::Evacuation) =>
                    {
                        Input::Evacuated(follower.position())
                    }
                    Err(
                        Failure::Overtaken(status)
                        | Failure::Unwritable(status)
                        | Failure::Other(status),
                    ) => {
                        api.metrics.count_refusal(&status);
                        follower.output.error(&status);
                        has_failed = true;
                        continue;
                    }
                },
                Action::Wait { until } => {
                    let ready = async {
                        match turn.as_ref().zip(period).filter(|_| !is_behind) {
                            Some((turn, period)) => turn.after(follower.ready(), period).await,
                            None => follower.ready().await,
                        }
                    };
                    let until = api.clock.round_up(until);
                    if timer.deadline() != until || timer.is_elapsed() {
                        timer.as_mut().reset(until);
                    }
                    let withdrawal = OptionFuture::from(withdrawn.as_ref().map(|it| it.cancelled()));
                    tokio::select! {
                        biased;
                        Some(()) = withdrawal => Input::Woken,
                        () = &mut closing => {
                            let delay = api.jitter(Duration::ZERO..api.hand_off.drain_time());
                            Input::Closing(api.hand_off.reason_to_leave(&stay), delay)
                        }
                        () = &mut timer => Input::Due(api.hand_off.reason_to_leave(&stay)),
                        () = ready => Input::Woken,
                    }
                }
                Action::Search(split) => {
                    // Boxed, or every idle watch would hold the memory for it.
                    Input::Searched(Box::pin(follower.output.call.resume_point_from(split)).await)
                }
                Action::End { at, closes_connection } => {
                    if at > Instant::now() {
                        timer.as_mut().reset(at);
                        timer.await;
                    }
                    if closes_connection {
                        transfer.connection.close_gracefully();
                    }
                    return;
                }
            };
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
    let interval = (api.settings.mirror.window_age / 4).clamp(TIMER_RESOLUTION, BOOKMARK_INTERVAL);
    Plan {
        began,
        ends: began + asked.unwrap_or_else(|| api.jitter(longest / 2..longest)),
        long_lived: began + longest / 2,
        takes_bookmarks,
        interval,
        beat: api
            .pacer
            .beat(call.transfer.connection.phase(), interval, began),
    }
}
