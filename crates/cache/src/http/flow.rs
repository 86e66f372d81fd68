//! Gives a read its priority, and shows it to the operator's policy.

use axum::body::{Body, HttpBody};
use http::header::USER_AGENT;
use http::request::Parts;
use http::{Method, Response};
use tidemark_clients::verb_and_resource;
use tidemark_kube::{Read, Status, Verb, WatchStart};
use tidemark_net::{FlowId, Identity, Meter, Peer, Priority, RequestInfo, Usage};

use super::HttpApi;
use super::full_caches::PassedOn;
use super::stages::header;

/// Whose read it is.
#[derive(Clone, Copy)]
pub struct Client<'a> {
    user: Identity<'a>,
    flow: FlowId,
    /// Whether an edge has chosen the flow.
    is_passed_on: bool,
}

impl<'a> From<Identity<'a>> for Client<'a> {
    fn from(user: Identity<'a>) -> Self {
        Self {
            user,
            flow: user.flow(),
            is_passed_on: false,
        }
    }
}

impl<'a> Client<'a> {
    /// The one that the TLS handshake has authenticated, or that an edge names.
    pub fn of(peer: &'a Peer, passed_on: Option<&'a PassedOn>, request: &Parts) -> Self {
        let named = passed_on.and_then(|_| peer.passed_on_flow(&request.headers));
        let edges_client = passed_on.filter(|_| named.is_some() && !peer.caller.is_anonymous());
        Self {
            user: edges_client
                .map_or(&peer.caller, |it| &it.caller)
                .identity(),
            flow: named.unwrap_or_else(|| peer.flow()),
            is_passed_on: named.is_some(),
        }
    }
}

impl HttpApi {
    /// The meter of a read, or of the write that it stands for, unless the policy refuses it.
    pub(super) fn meter(
        &self,
        peer: &Peer,
        client: Client,
        read: &Read,
        head: &Parts,
    ) -> Result<Meter, Status> {
        let request = RequestInfo {
            peer,
            user: client.user.name,
            groups: client.user.groups,
            user_agent: header(head, USER_AGENT),
            verb: match read.verb {
                _ if head.method != Method::GET => verb_and_resource(head).0,
                Verb::Get(_) => "get",
                Verb::List { .. } => "list",
                Verb::Watch { .. } => "watch",
            },
            api_group: &read.collection().group,
            resource: &read.collection().plural,
            head,
            flow: match client.is_passed_on {
                true => client.flow,
                false => client.flow.or_priority(default_priority(read, peer)),
            },
            is_passed_on: client.is_passed_on,
        };
        let (meter, refusal) = Meter::begin(self.policy.get().map(AsRef::as_ref), &request);
        let Some((why, pause)) = refusal else {
            return Ok(meter);
        };
        let refusal = Status::too_many_requests(why, pause.as_secs_f64().ceil().max(1.0) as u32);
        meter.answered(refusal.code, Some(&refusal.message));
        Err(refusal)
    }

    /// Shows the policy a request that was answered or refused before it became a read.
    pub(super) fn count_unserved(
        &self,
        peer: &Peer,
        head: &Parts,
        outcome: &Result<Response<Body>, Status>,
    ) {
        // The policy's own refusals have been counted.
        let is_counted = outcome.as_ref().is_err_and(|it| it.code == 429);
        let ((verb, resource), user) = (verb_and_resource(head), peer.caller.identity());
        let request = RequestInfo {
            peer,
            user: user.name,
            groups: user.groups,
            user_agent: header(head, USER_AGENT),
            verb,
            api_group: resource.group,
            resource: resource.plural,
            head,
            flow: peer.flow(),
            is_passed_on: false,
        };
        // These are all that a caller with no certificate can ask, and it must not fill the audit log.
        let is_health_check = tidemark_net::monitoring::HEALTH_PATHS.contains(&head.uri.path());
        let policy = (self.policy.get()).filter(|_| !is_counted && !is_health_check);
        match (policy.and_then(|it| it.account(&request)), outcome) {
            (None, _) => {}
            (Some(account), Err(refusal)) => account.answered(refusal.code, Some(&refusal.message)),
            (Some(account), Ok(document)) => {
                let bytes = document.body().size_hint().lower() as usize;
                account.charge(Usage {
                    bytes,
                    ..Usage::default()
                });
                account.answered(document.status().as_u16(), None);
            }
        }
    }
}

fn default_priority(read: &Read, peer: &Peer) -> Priority {
    let collection = read.collection();
    match read.verb {
        Verb::Get(_)
            if collection.plural == "leases" && collection.group == "coordination.k8s.io" =>
        {
            Priority::URGENT
        }
        Verb::List { .. } if !read.selector.is_narrow() => Priority::LOW,
        // Watches that are opened in a loop cost what lists in a loop do. But a client that asks for
        // an initial state again has probably been refused, and has nothing yet.
        Verb::Watch {
            start: WatchStart::Now | WatchStart::After(_),
            ..
        } if !read.selector.is_narrow()
            && peer.connection.repeats_beyond_allowance(collection.id.0) =>
        {
            Priority::LOW
        }
        _ => Priority::NORMAL,
    }
}

#[tokio::test(start_paused = true)]
async fn only_wide_watches_that_are_opened_in_a_loop_have_a_low_priority() {
    use tidemark_kube::{Catalog, Request};
    use tidemark_net::{Caller, Scheduler};

    let catalog = Catalog::new("/registry/", "").unwrap();
    let (scheduler, peer) = (Scheduler::new(1), Peer::detached(Caller::anonymous()));
    let is_low = |plural: &str, options: &str| {
        let (path, query) = (format!("/api/v1/{plural}"), format!("watch=true&{options}"));
        let Ok(Request::Read(read)) = Request::parse(&catalog, "GET", &path, &query, "") else {
            panic!("{path}?{query} is no read");
        };
        scheduler.is_busy(&peer.connection, 8 << 10);
        default_priority(&read, &peer) == Priority::LOW
    };
    let resume = "resourceVersion=5";
    assert!((0..100).all(|_| !is_low("pods", resume)));
    assert!((0..100).any(|_| is_low("pods", resume)));
    assert!(!is_low("services", resume));
    assert!(!is_low(
        "pods",
        "resourceVersion=5&fieldSelector=spec.nodeName=a"
    ));
    assert!(!is_low("pods", ""), "it asks for an initial state");
    assert!(is_low("pods", resume) && is_low("services", resume));
    tokio::time::advance(std::time::Duration::from_secs(1)).await;
    scheduler.is_busy(&peer.connection, 1 << 20);
    assert!(
        !is_low("pods", resume),
        "it has paused as a stock client does"
    );
}
