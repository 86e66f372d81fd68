//! Counts each request for `tidemark top`, whichever way it goes.

use std::sync::Arc;

use axum::body::Body;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, USER_AGENT};
use http::{Response, StatusCode};
use tidemark_clients::{Description, Meter, verb_and_resource};
use tidemark_net::{Account, Usage};

use super::Gateway;
use crate::caller::User;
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

    pub(super) fn count_refusal(&self, visit: &Visit<'_>, status: StatusCode, why: &str) {
        (self.meter(visit, None)).answered(status.as_u16(), Some(why));
    }

    /// Counts an answer of kube-apiserver's, and returns the meter for its body.
    pub(super) fn count_passed_on(
        &self,
        visit: &Visit<'_>,
        response: &Response<Body>,
    ) -> Arc<Meter> {
        let (headers, status) = (&visit.request.headers, response.status());
        // kube-apiserver names a FlowSchema only once it has authenticated the caller. So the token
        // is genuine, and so is the account that it names.
        let is_accepted = (response.headers()).contains_key("x-kubernetes-pf-flowschema-uid");
        let claimed = (is_accepted && visit.user.is_none()).then(|| User::claimed_in(headers));
        if let Some(Some(_)) = claimed {
            visit.peer.connection.count_as_client();
        }
        let meter = self.meter(visit, claimed.flatten());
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
