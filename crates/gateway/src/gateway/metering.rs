//! Counts each request for `tidemark top`, whichever way it goes, and holds forwarded reads to their rates.

use std::sync::Arc;

use axum::body::Body;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, USER_AGENT};
use http::{Response, StatusCode};
use tidemark_clients::{Description, Forwarded, Meter, verb_and_resource};
use tidemark_net::{Account, Usage};

use super::Gateway;
use crate::attributes::{Attributes, Verb};
use crate::caller::{Credential, User};
use crate::refusal::Refusal;
use crate::visit::Visit;

/// The cache passes most requests with a token on without asking whose it is.
const UNREVIEWED: &str = "(a token)";
const UNKNOWN: &str = "system:anonymous";

impl Gateway {
    /// Begins to count the request as `user`'s.
    pub(super) fn new_meter(&self, visit: &Visit<'_>, user: Option<&User>) -> Arc<Meter> {
        let (verb, resource) = verb_and_resource(visit.request);
        let header = |name| visit.request.headers.get(name)?.to_str().ok();
        let nameless = header(AUTHORIZATION).map_or(UNKNOWN, |_| UNREVIEWED);
        Arc::new(self.clients.meter(&Description {
            user: user.map_or(nameless, |user| &user.name),
            groups: user.map_or(&[], |user| &user.groups),
            user_agent: header(USER_AGENT).unwrap_or_default(),
            verb,
            resource,
        }))
    }

    fn meter(&self, visit: &Visit<'_>, claimed: Option<User>) -> Arc<Meter> {
        let user = visit.user.as_deref().or(claimed.as_ref());
        (visit.meter.clone()).unwrap_or_else(|| self.new_meter(visit, user))
    }

    /// Fails if the caller's level has had its most requests. A read with a meter has been counted already.
    pub(super) async fn limit_forwarded(
        &self,
        visit: &mut Visit<'_>,
        caller: &Credential,
    ) -> Result<(), Refusal> {
        let request = visit.request;
        if request.method != http::Method::GET
            || visit.meter.is_some()
            || !self.flow_control.has_rates()
        {
            return Ok(());
        }
        // An option that memory does not know must not lift the limit.
        let by_path = || {
            let read = Attributes::from_path(request.uri.path())?;
            let verb = visit.watch.map_or(read.verb, |_| Verb::Watch);
            Some(Attributes { verb, ..read })
        };
        let Some(read) = visit.read.cloned().or_else(by_path) else {
            return Ok(());
        };
        // If the review fails, kube-apiserver may still be able to answer.
        let user = match visit.user.clone() {
            None => self.rights.authenticate(caller).await.unwrap_or_default(),
            known => known,
        };
        let admit = |user: &Arc<User>| self.flow_control.admit_forwarded(user, &read);
        // The refusal is counted and logged as this user's.
        (user.as_ref().map_or(Ok(()), admit)).inspect_err(|_| visit.user = user.clone())
    }

    pub(super) fn count_refusal(&self, visit: &Visit<'_>, status: StatusCode, why: &str) {
        (self.meter(visit, None)).answered(status.as_u16(), Some(why));
    }

    /// Counts an answer of kube-apiserver's, and returns the meter for its body.
    pub(super) fn count_passed_on(
        &self,
        visit: &Visit<'_>,
        response: &mut Response<Body>,
    ) -> Arc<Meter> {
        response.extensions_mut().insert(Forwarded);
        let (headers, status) = (&visit.request.headers, response.status());
        // kube-apiserver names a FlowSchema only once it has authenticated the caller. So the token
        // is genuine, and so is the account that it names.
        let is_accepted = (response.headers()).contains_key("x-kubernetes-pf-flowschema-uid");
        let claimed = (is_accepted && visit.user.is_none()).then(|| User::claimed_in(headers));
        if let Some(Some(_)) = claimed {
            visit.peer.connection.count_as_client();
        }
        let meter = self.meter(visit, claimed.flatten());
        meter.note_forwarded();
        let length = || headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
        // Only a body that was taken is sure to be as long as it says.
        let received: u32 = length().filter(|_| status.is_success()).unwrap_or(0);
        meter.charge(Usage {
            received: received as usize,
            ..Usage::default()
        });
        meter.answered(
            status.as_u16(),
            Some("kube-apiserver has too many requests"),
        );
        // It holds a seat at kube-apiserver in place of one here.
        meter.follows();
        meter
    }
}
