//! A watch from a revision that its client names. [`plan()`] decides each step, and this takes it.

mod empty;
mod plan;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use axum::body::Body;
use http::Response;
use tidemark_history::Revision;
use tidemark_kube::{Expiry, Status};
use tidemark_mirror::View;
use tidemark_mirror::source::{Age, Refusal};

use self::empty::{send_on, wait_for_proof};
use self::plan::{Cause, Facts, Found, Plan, plan};
use super::changes_after;
use crate::handoff::Resume;
use crate::http::Call;

pub async fn resume(
    call: &Arc<Call>,
    from: Revision,
    bookmarks: bool,
) -> Result<Response<Body>, Status> {
    let hand_off = &call.api.hand_off;
    let (mut found, mut has_passed_barrier) = (Found::Nothing, false);
    let counts_forgotten_events = call.source.abilities().counts_forgotten_events;
    let mut has_heard_of_restores = call.api.store.names_histories();
    let mut view: Option<Arc<View>> = None;
    loop {
        let checked = call.validity().await?.check(from);
        let next = plan(&Facts {
            from,
            hand_off: hand_off.resume(from),
            checked,
            found,
            has_heard_of_restores,
            has_passed_barrier,
        });
        found = match next {
            Plan::Serve(after, start) => {
                let view = view.expect("a window was found");
                return changes_after(call, &view, after, start, Some(from), bookmarks);
            }
            Plan::HearOfRestores => {
                has_heard_of_restores = true;
                call.hear_of_restores().await?;
                Found::Nothing
            }
            Plan::Fetch(after) => {
                let is_first_try = !matches!(found, Found::Gap { .. });
                let may_learn_more = checked
                    .ok()
                    .filter(|_| is_first_try && counts_forgotten_events);
                drop(view.take());
                let fetching = call.source.changes(&call.read, Some(call.past(after)));
                match call.try_ask(fetching).await {
                    Ok(Ok(fetched)) if is_first_try && fetched.floor <= after.get() => {
                        Found::Window {
                            head: view.insert(fetched).revision(),
                        }
                    }
                    Ok(Ok(fetched)) => Found::Gap {
                        floor: fetched.floor,
                        quiet_until: call.same_point_in_window(view.insert(fetched), from),
                        may_learn_more,
                    },
                    Ok(Err(Refusal::TooOld { floor, .. })) => Found::Gap {
                        floor,
                        quiet_until: None,
                        may_learn_more,
                    },
                    Ok(Err(refusal)) => return Err(call.refused(refusal)),
                    Err(_) if !is_first_try && hand_off.resume(from) != Resume::Serve => {
                        Found::Nothing
                    }
                    Err(refusal) => return Err(refusal),
                }
            }
            Plan::AwaitBarrier => {
                has_passed_barrier = true;
                // Boxed, because few resumes get here and all would pay for its size.
                Box::pin(pass_barrier(call, view.as_ref().expect("it lags"))).await?
            }
            Plan::SendOn => return Ok(Box::pin(send_on(call, from)).await),
            Plan::Wait(longest) => return wait_for_proof(call, from, longest),
            Plan::Refuse(why) => return Err(call.invalid(from, why)),
            Plan::TooOld(cause) => return Err(too_old(call, from, cause)),
        };
    }
}

async fn pass_barrier(call: &Call, lagging: &View) -> Result<Found, Status> {
    let fresh = call.position(Age::Fresh).await?;
    let is_named = fresh.identity != lagging.identity && call.api.store.names_histories();
    Ok(Found::Store {
        revision: fresh.revision(),
        is_replaced: fresh.indexes.era != lagging.indexes.era && !is_named,
    })
}

fn too_old(call: &Call, from: Revision, cause: Cause) -> Status {
    match cause {
        Cause::Forgotten(floor) => {
            Status::too_old(call.source.why_too_old(from - 1), from, floor + 1)
        }
        Cause::Unreached => Status::expired(
            Expiry::OtherHistory,
            format!(
                "too old resource version: the store has not reached {from}, so it is from another history"
            ),
        ),
    }
}
