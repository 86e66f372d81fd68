//! Holds a forwarded read to its resource's [floor](crate::floor).
//!
//! kube-apiserver may accept a revision that memory calls too old. The next event would then let the
//! client return to memory, and keep its old objects for good.

use std::sync::Arc;

use http::Method;
use http::request::Parts;
use tidemark_history::Revision;
use tidemark_replica::{InvalidRevision, Validity};

use super::Gateway;
use super::named_revision::names_revision;
use crate::attributes::{Attributes, Verb, option};
use crate::fallback::{store_revision, takes_cached_state, without_revision};
use crate::floor::{FloorNote, first_floor_in, validity_in};
use crate::kinds::{Routes, has_stayed_since};
use crate::memory::SharedMemory;
use crate::passed_watch::Fence;
use crate::refusal::Refusal;
use crate::resume_points::kind_of;
use crate::returned::{WHY_REFUSED, was_elsewhere};
use crate::visit::Visit;

impl Gateway {
    /// Fails for a resume from below the floor, or of a resource that [waits for the operator](crate::returned).
    /// For the list that follows, it returns a consistent one to forward instead,
    /// since kube-apiserver's watch cache of a quiet kind may still be at that revision.
    pub(super) async fn leave_old_form(&self, visit: &Visit<'_>) -> Result<Option<Parts>, Refusal> {
        let rewritten = self.hold_to_floor(visit).await?;
        self.refuse_if_returned(visit).await?;
        Ok(rewritten)
    }

    async fn hold_to_floor(&self, visit: &Visit<'_>) -> Result<Option<Parts>, Refusal> {
        let (memory, routes) = (&*self.memory, &self.routes);
        let Some(named) = revision_in(visit).filter(|_| visit.request.method == Method::GET) else {
            return Ok(None);
        };
        let is_resume = resumes_from(visit).is_some();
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
        // A date that the store has yet to reach is left from before a restore.
        let defined_at =
            Some(routes.defined_at(read)).filter(|it| *it <= state.position().revision);
        let validity = Validity {
            defined_since: Revision(defined_at.unwrap_or(0)),
            ..validity_in(&*state, &read.resource())
        };
        drop(state);
        let Err(why) = validity.check(Revision(named)) else {
            return Ok(None);
        };
        Box::pin(routes.wait_for_new_look(read)).await?;
        // The revisions of another etcd do not compare, and only a kind in use is located.
        if routes.shares_revisions(read).is_none() {
            Box::pin(routes.find(read)).await?;
        }
        if routes.shares_revisions(read) != Some(true) {
            Ok(None)
        } else if !is_resume {
            Ok(without_revision(visit.request))
        } else if why == InvalidRevision::UnrecordedForm
            && self.only_apiserver_resumes(visit, read).await
        {
            Ok(None)
        } else {
            Err(Refusal::Expired(InvalidRevision::OldForm.explanation()))
        }
    }

    /// Whether the request goes on from a revision that may be another etcd's. A cache's own continue
    /// token is from memory, and so from this one.
    pub(super) fn may_name_other_etcd(&self, visit: &Visit<'_>, resource: &str) -> bool {
        names_revision(visit)
            && (self.memory.last_state()).is_some_and(|it| was_elsewhere(&*it, resource))
            && self.own_token(visit.request).is_none()
    }

    /// Fails for such a request, unless kube-apiserver still keeps the resource there.
    async fn refuse_if_returned(&self, visit: &Visit<'_>) -> Result<(), Refusal> {
        let Some(read) = names_revision(visit)
            .then(|| kind_of(visit.request))
            .flatten()
        else {
            return Ok(());
        };
        let (routes, resource) = (&self.routes, read.resource());
        if !self.may_name_other_etcd(visit, &resource) {
            return Ok(());
        }
        Box::pin(routes.wait_for_new_look(&read)).await?;
        if routes.shares_revisions(&read).is_none() {
            Box::pin(routes.find(&read)).await?;
        }
        // A look that finds it elsewhere has the note say so again.
        let note = (self.memory.last_state()).and_then(|it| FloorNote::in_state(&*it, &resource));
        match note.is_some_and(|it| it.is_elsewhere) && routes.shares_revisions(&read) != Some(true)
        {
            true => Ok(()),
            false => Err(Refusal::Expired(WHY_REFUSED)),
        }
    }

    /// Whether it is a resume from below the first floor, for which kube-apiserver vouches.
    pub(super) async fn only_apiserver_resumes(
        &self,
        visit: &Visit<'_>,
        read: &Attributes,
    ) -> bool {
        let first_floor = || (self.memory.last_state()).map_or(0, |it| first_floor_in(&*it));
        let Some(named) = resumes_from(visit).filter(|it| *it < first_floor()) else {
            return false;
        };
        Box::pin(has_stayed_since(&self.servers, &self.routes, read, named)).await
    }
}

fn revision_in(visit: &Visit<'_>) -> Option<i64> {
    let named = option(visit.request, "resourceVersion")?;
    named.parse().ok().filter(|it| *it > 0)
}

fn resumes_from(visit: &Visit<'_>) -> Option<i64> {
    visit.watch.filter(|it| !it.begins_with_state)?;
    revision_in(visit)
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
    visit.watch?;
    let read = kind_of(visit.request).filter(|it| routes.may_have_floor(it))?;
    Fence::new(memory, routes, read, resumes_from(visit))
}

/// A list with a limit and no rule for its revision is exact.
fn names_lower_bound(list: &Parts) -> bool {
    let is_given = |name| option(list, name).is_some_and(|it| !matches!(&*it, "" | "0"));
    takes_cached_state(list, Verb::List) && (is_given("resourceVersionMatch") || !is_given("limit"))
}
