//! Keeps a forwarded watch from taking its client past a change in the form or the source of a kind.
//!
//! kube-apiserver may accept a revision that memory calls too old. The next event would then let the
//! client return to memory, and keep its old objects for good.

use http::Method;
use http::request::Parts;
use serde_json::Value;
use tidemark_kube::own_keys::OWN_NAME;

use crate::attributes::{Verb, option};
use crate::fallback::{store_revision, takes_cached_state, without_revision};
use crate::kinds::Routes;
use crate::refusal::Refusal;
use crate::resume_points::kind_of;
use crate::visit::Visit;
use crate::{Memory, State};

/// Fails for a resume from before such a change. For the list that follows, it returns a consistent one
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
    let is_too_old = memory.last_state().is_some_and(|state| {
        let since = defaults_since(&*state)
            .unwrap_or(0)
            .max(routes.defined_at(read));
        // One that the store has yet to reach is left from before a restore.
        named < since && since <= state.position().revision + 1
    });
    if !is_too_old {
        return Ok(None);
    }
    // The revisions of another etcd do not compare, and only a kind in use has been located.
    if routes.shares_revisions(read).is_none() {
        Box::pin(routes.find(read)).await?;
    }
    match routes.shares_revisions(read) {
        Some(true) if is_resume => Err(Refusal::Expired(
            "the objects may have had another form then",
        )),
        Some(true) => Ok(without_revision(visit.request)),
        _ => Ok(None),
    }
}

/// A list with a limit and no rule for its revision is exact.
fn names_lower_bound(list: &Parts) -> bool {
    let is_given = |name| option(list, name).is_some_and(|it| !matches!(&*it, "" | "0"));
    takes_cached_state(list, Verb::List) && (is_given("resourceVersionMatch") || !is_given("limit"))
}

/// What [`Recording::Since`](crate::Recording::Since) would say, for a kind that is not being followed.
fn defaults_since(state: &dyn State) -> Option<i64> {
    let key = format!("{OWN_NAME}defaults");
    let record: Value = serde_json::from_slice(&state.value(&key)?).ok()?;
    Some(record["since"].as_i64()?.min(state.revision_of(&key)?))
}
