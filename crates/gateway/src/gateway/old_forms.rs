//! Holds a forwarded read to its resource's [floor](crate::floor).
//!
//! kube-apiserver may accept a revision that memory calls too old. The next event would then let the
//! client return to memory, and keep its old objects for good.

use std::sync::Arc;

use http::Method;
use http::request::Parts;

use crate::Memory;
use crate::attributes::{Verb, option};
use crate::fallback::{store_revision, takes_cached_state, without_revision};
use crate::floor::{FloorNote, floor_in};
use crate::kinds::Routes;
use crate::memory::SharedMemory;
use crate::passed_watch::Fence;
use crate::refusal::Refusal;
use crate::resume_points::kind_of;
use crate::visit::Visit;

/// Fails for a resume from below the floor. For the list that follows, it returns a consistent one
/// to forward instead, since kube-apiserver's watch cache of a quiet kind may still be at that revision.
pub async fn leave_old_form(
    memory: &dyn Memory,
    routes: &Routes,
    visit: &Visit<'_>,
) -> Result<Option<Parts>, Refusal> {
    let named = option(visit.request, "resourceVersion").and_then(|it| it.parse::<i64>().ok());
    let Some(named @ 1..) = named.filter(|_| visit.request.method == Method::GET) else {
        return Ok(None);
    };
    let is_resume = visit.watch.is_some_and(|it| !it.begins_with_state);
    let is_wanted = visit.watch.is_some() || names_lower_bound(visit.request);
    let Some(read) = &kind_of(visit.request).filter(|_| is_wanted) else {
        return Ok(None);
    };
    // A cache that has never reached the store knows no better than kube-apiserver does.
    if is_resume && memory.last_state().is_none() && store_revision(memory).await.is_some() {
        let proof = memory.prove_fresh().await;
        proof.map_err(|why| Refusal::RetryLater(why.to_string()))?;
    }
    let Some(state) = memory.last_state() else {
        return Ok(None);
    };
    let note = FloorNote::in_state(&*state, &read.resource()).unwrap_or_default();
    // A date that the store has yet to reach is left from before a restore.
    let defined_at = Some(routes.defined_at(read)).filter(|it| *it <= state.position().revision);
    let floor = floor_in(&*state, &read.resource()).max(defined_at.unwrap_or(0));
    drop(state);
    // The revisions of another etcd do not compare, and only a kind in use is located.
    if (named < floor || note.is_elsewhere) && routes.shares_revisions(read).is_none() {
        Box::pin(routes.find(read)).await?;
    }
    // Another cache may have found it back first.
    let is_in_store = routes.shares_revisions(read) == Some(true)
        || routes
            .found_elsewhere_at(read)
            .is_some_and(|it| it < note.since);
    match named < floor && is_in_store && !note.is_elsewhere {
        true if is_resume => Err(Refusal::Expired(
            "the objects may have had another form then",
        )),
        true => Ok(without_revision(visit.request)),
        false => Ok(None),
    }
}

/// Holds a list or a watch for the moment between a change of its CRD and the rise of its floor,
/// which would end it.
pub async fn await_new_floor(routes: &Routes, visit: &Visit<'_>) {
    if visit.request.method == Method::GET
        && let Some(read) = kind_of(visit.request)
    {
        routes.wait_until_settled(&read).await;
    }
}

/// For a watch of a kind that memory may ever serve. Call it before [`leave_old_form`], so that one of
/// the two sees every floor.
pub fn fence(memory: &SharedMemory, routes: &Arc<Routes>, visit: &Visit<'_>) -> Option<Fence> {
    let watch = visit.watch?;
    let read = kind_of(visit.request).filter(|it| routes.may_have_floor(it))?;
    let named = option(visit.request, "resourceVersion").and_then(|it| it.parse().ok());
    Fence::new(
        memory,
        routes,
        read,
        named.filter(|_| !watch.begins_with_state),
    )
}

/// A list with a limit and no rule for its revision is exact.
fn names_lower_bound(list: &Parts) -> bool {
    let is_given = |name| option(list, name).is_some_and(|it| !matches!(&*it, "" | "0"));
    takes_cached_state(list, Verb::List) && (is_given("resourceVersionMatch") || !is_given("limit"))
}
