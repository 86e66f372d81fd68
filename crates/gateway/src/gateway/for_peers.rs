//! Admits another cache that asks for a kind's objects or changes. It needs the rights that it would
//! need to get the same from kube-apiserver: to list and to watch the whole kind.

use axum::body::Body;
use http::request::Parts;
use http::{Method, Response, StatusCode};
use tidemark_net::{Account, Peer, Usage, threads};

use super::Gateway;
use crate::apiservers::Awaited;
use crate::attributes::{Attributes, Verb};
use crate::body::observed;
use crate::kinds::Route;
use crate::refusal::Refusal;
use crate::visit::Visit;

impl Gateway {
    /// `list_path` is what follows [`PEER_PATH`](crate::apiservers::PEER_PATH).
    pub(super) async fn respond_to_peer(
        &self,
        peer: &Peer,
        request: &Parts,
        list_path: &str,
    ) -> Response<Body> {
        let is_whole_kind = |it: &Attributes| it.namespace.is_empty() && it.name.is_empty();
        let list = Attributes::from_path(list_path).filter(is_whole_kind);
        let list = list.map(|it| Attributes {
            lists_objects: true,
            ..it
        });
        let Some(list) = list.filter(|_| request.method == Method::GET) else {
            return Refusal::NotForPeers("the path does not name a kind").into();
        };
        let mut visit = Visit {
            read: Some(&list),
            ..self.visit(peer, request)
        };
        let answer = self.try_respond_to_peer(&mut visit, &list).await;
        let response = answer.unwrap_or_else(|refusal| {
            let (message, response) = (refusal.to_string(), Response::from(refusal));
            self.count_refusal(&visit, response.status(), &message);
            response
        });
        self.audit.follow(&visit, response)
    }

    async fn try_respond_to_peer(
        &self,
        visit: &mut Visit<'_>,
        list: &Attributes,
    ) -> Result<Response<Body>, Refusal> {
        let (peer, request) = (visit.peer, visit.request);
        if request.headers.contains_key("impersonate-user") {
            return Err(Refusal::NotForPeers("it takes no impersonation"));
        }
        let caller = self.authorities.credential(peer, &request.headers).await?;
        visit.user = self.rights.authenticate(&caller).await?;
        let user = visit.user.clone().ok_or(Refusal::Unauthorized)?;
        let watch = Attributes {
            verb: Verb::Watch,
            ..list.clone()
        };
        let may = |read| (self.rights).guard(&caller, &user, read, async { Response::default() });
        let (may_list, may_watch) = tokio::try_join!(may(list), may(&watch))?;
        (may_list.and(may_watch)).ok_or(Refusal::NotForPeers(
            "it needs the rights to list and to watch the kind in all namespaces",
        ))?;
        if self
            .servers
            .named_authorities
            .have_shrunk_since(&visit.authorities)
        {
            return Err(Refusal::AuthoritiesChanged);
        }
        visit.is_allowed = true;
        // In a storm, the clients' threads would keep it waiting behind those who need its answer.
        peer.connection.move_to(threads::apart());

        let meter = self.new_meter(visit, Some(&user));
        visit.meter = Some(meter.clone());
        let (_, seat) = self.flow_control.admit(&user, list, meter.clone());
        if let Some(seat) = &seat {
            seat.take().await?;
        }
        // Like a client's read, this puts the kind in use, and a list ends the delay of the first one.
        let route = match request.uri.query() {
            None => None,
            Some(query) if query == Awaited::Past.query() => {
                let resume = Attributes {
                    lists_objects: false,
                    ..watch
                };
                Some(self.routes.find(&resume).await?)
            }
            Some(query) if query == Awaited::State.query() => Some(self.routes.find(list).await?),
            Some(_) => return Err(Refusal::NotForPeers("it has no such option")),
        };
        if (route.as_ref()).is_some_and(|it| !matches!(it, Route::Memory { .. })) {
            return Err(Refusal::RetryLater("the kind is not in memory".into()));
        }
        let (kind, waits) = (list.kind(), route.is_some());
        let giving = self.memory.give_to_peer(&kind, waits, &request.headers);
        let response = giving.await.map_err(Refusal::RetryLater)?;
        meter.answered(StatusCode::OK.as_u16(), None);
        let count = move |bytes| {
            _ = &seat;
            meter.charge(Usage {
                bytes,
                ..Usage::default()
            });
        };
        Ok(response.map(|body| observed(body, count)))
    }
}
