//! Passes a request on to kube-apiserver as its caller, and streams the answer back.

use std::sync::Arc;

use axum::body::Body;
use http::header::{ACCEPT_ENCODING, AUTHORIZATION, CONNECTION, HOST, UPGRADE, VIA};
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderValue, Request, Response, StatusCode, Version};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use tidemark_net::{Peer, Upgrade};

use crate::apiservers::{
    ApiServers, Connection, Failed, Lane, MAX_TURNED_AWAY, OUR_MARK, Progress, Server,
    USUAL_PREFIX, remove_headers,
};
use crate::attributes::has_broken_escape;
use crate::caller::Credential;
use crate::passed_watch::PassedWatch;
use crate::refusal::Refusal;
use crate::replay::Replayable;

const FORWARDED_FOR: &str = "x-forwarded-for";
/// These describe one connection, and not the message.
const HOP_BY_HOP: [&str; 10] = [
    "connection",
    "expect",
    "host",
    "http2-settings",
    "keep-alive",
    "proxy-authorization",
    "proxy-connection",
    "te",
    "transfer-encoding",
    "upgrade",
];

/// Beyond one for each server, because a server that is up may have just closed a connection.
const EXTRA_ATTEMPTS: usize = 3;
/// kube-apiserver closes an HTTP/2 connection, with all its streams, on a head well over 1 MiB.
const MAX_SHARED_HEAD_BYTES: usize = 256 << 10;
/// What HTTP/2 adds to the size of each header. HTTP/1.1 adds only 4.
const HEADER_OVERHEAD: usize = 32;

/// A response, and the shared connection on which it occupies a stream until its body ends.
pub type Forwarded = (Response<Body>, Option<Arc<Connection>>);

/// One request to pass on.
pub struct Errand<'a> {
    pub peer: &'a Peer,
    pub caller: &'a Credential,
    pub request: &'a Parts,
    /// Whether kube-apiserver has accepted the caller's token a moment ago.
    pub is_known: bool,
    pub watch: Option<PassedWatch>,
}

impl Errand<'_> {
    pub async fn forward(&self, servers: &ApiServers, body: Body) -> Result<Forwarded, Refusal> {
        servers.ensure_some_left().await?;
        let body = Replayable::new(body);
        let is_repeatable = self.request.method.is_safe() && !self.is_upgrade();
        let order = Vec::from_iter(servers.in_turn());
        let (mut failure, mut failures, mut turned_away) = (String::new(), 0, 0);
        while failures < order.len() + EXTRA_ATTEMPTS
            && turned_away < MAX_TURNED_AWAY
            && let Some(body) = body.replay()
        {
            let server = order[failures % order.len()];
            let Failed { why, progress } = match self.attempt(server, body).await {
                Ok(forwarded) => return Ok(forwarded),
                Err(failed) => failed,
            };
            failure = format!("{why:#}");
            match progress {
                Progress::TurnedAway => turned_away += 1,
                Progress::BrokenBody => return Err(Refusal::BrokenBody),
                Progress::Unknown if !is_repeatable => {
                    let why = format!("kube-apiserver was lost during the request: {failure}");
                    return Err(Refusal::OutcomeUnknown(why));
                }
                Progress::Unsent | Progress::Unknown => failures += 1,
            }
        }
        // The client's next attempt should get the chance of another cache.
        self.peer.connection.close_gracefully();
        Err(Refusal::Unreachable(failure))
    }

    fn is_upgrade(&self) -> bool {
        let headers = &self.request.headers;
        self.request.version == Version::HTTP_11
            && headers.contains_key(UPGRADE)
            && connection_options(headers).any(|option| option.eq_ignore_ascii_case("upgrade"))
    }

    /// Whether kube-apiserver might break off an HTTP/2 stream or connection, and give no answer.
    fn has_odd_head(&self) -> bool {
        let headers = self.request.headers.iter();
        let sizes =
            headers.map(|(name, value)| name.as_str().len() + value.len() + HEADER_OVERHEAD);
        sizes.sum::<usize>() > MAX_SHARED_HEAD_BYTES || has_broken_escape(self.request.uri.path())
    }

    /// The lane of the HTTP/2 connections that this caller may share. kube-apiserver closes one on
    /// which a caller turns out to be unauthenticated, so a stranger could disturb all the others.
    fn shared_lane(&self) -> Option<Lane> {
        match self.caller {
            Credential::Certified(_) => Some(Lane::FrontProxy),
            Credential::Bearer(_) if self.is_known => Some(Lane::Bare),
            Credential::Bearer(_) | Credential::Anonymous => None,
        }
    }

    async fn attempt(&self, server: &Server, body: Body) -> Result<Forwarded, Failed> {
        let preparing = async {
            let shared = match self.shared_lane() {
                Some(lane) => Some(server.connection(lane).await?),
                None => None,
            };
            let unshared = match shared.is_none() || self.is_upgrade() || self.has_odd_head() {
                true => {
                    // Only strangers take turns, so that they can hold up nobody else.
                    let turn = match shared {
                        None => Some(server.stranger_turns.acquire().await?),
                        Some(_) => None,
                    };
                    Some((server.unshared_connection(shared.as_deref()).await?, turn))
                }
                false => None,
            };
            let head = self.head(server, shared.as_deref(), unshared.is_some())?;
            anyhow::Ok((head, shared, unshared))
        };
        let (head, shared, unshared) = preparing.await.map_err(Failed::unsent)?;
        let request = head.map(|()| body);
        if let Some((mut sender, _turn)) = unshared {
            let response = sender.try_send_request(request).await?;
            if shared.is_none() {
                server.recycle(sender);
            }
            return Ok((self.relay(response), None));
        }
        let shared = shared.expect("there is one connection or the other");
        let response = server.send_on(&shared, request).await?;
        Ok((self.relay(response), Some(shared)))
    }

    fn head(
        &self,
        server: &Server,
        shared: Option<&Connection>,
        is_http1: bool,
    ) -> anyhow::Result<Request<()>> {
        let mut headers = self.request.headers.clone();
        remove_hop_by_hop(&mut headers);
        remove_headers(&mut headers, |name| name.starts_with(USUAL_PREFIX));
        let earlier = headers
            .get_all(FORWARDED_FOR)
            .iter()
            .flat_map(HeaderValue::to_str);
        let address = self.peer.address.ip().to_canonical().to_string();
        let route = Vec::from_iter(earlier.chain([&*address])).join(", ");
        headers.insert(FORWARDED_FOR, route.try_into()?);
        headers.append(VIA, OUR_MARK);
        // The identity comes last, so that nothing that the caller sent can remove a part of it.
        if let Credential::Certified(user) = self.caller {
            headers.remove(AUTHORIZATION);
            let names = shared.and_then(|shared| shared.identity_headers.as_ref());
            names
                .expect("it is the front proxy's lane")
                .write(user, &mut headers)?;
        }

        let path = self.request.uri.path_and_query().cloned();
        let mut path = path.unwrap_or(PathAndQuery::from_static("/"));
        if let Some(watch) = self.watch {
            // We have to see where its events end.
            headers.remove(ACCEPT_ENCODING);
            if watch.adds_bookmarks {
                let (route, query) = (path.path(), path.query().unwrap_or_default());
                path = format!("{route}?allowWatchBookmarks=true&{query}").parse()?;
            }
        }
        let mut head = Request::new(());
        if self.is_upgrade() {
            headers.insert(CONNECTION, HeaderValue::from_static("Upgrade"));
            headers.insert(UPGRADE, self.request.headers[UPGRADE].clone());
        }
        if is_http1 {
            headers.insert(HOST, server.authority.as_str().try_into()?);
            *head.uri_mut() = path.into();
        } else {
            *head.uri_mut() = server.uri(path);
        }
        *head.method_mut() = self.request.method.clone();
        *head.headers_mut() = headers;
        Ok(head)
    }

    fn relay(&self, mut response: Response<Incoming>) -> Response<Body> {
        let is_switching = response.status() == StatusCode::SWITCHING_PROTOCOLS;
        let switch = is_switching.then(|| hyper::upgrade::on(&mut response));
        let (head, body) = response.into_parts();
        // As text, or hyper would copy a cause of NO_ERROR into its reset, which clients take for an end.
        let body = body.map_err(|cause| std::io::Error::other(cause.to_string()));
        let mut relayed = Response::new(Body::new(body));
        *relayed.status_mut() = head.status;
        *relayed.headers_mut() = head.headers;
        let Some(switch) = switch else {
            remove_hop_by_hop(relayed.headers_mut());
            return relayed;
        };
        let is_websocket = relayed
            .headers()
            .get(UPGRADE)
            .is_some_and(|name| name == "websocket");
        let (watch, connection) = (
            self.watch.filter(|_| is_websocket),
            self.peer.connection.clone(),
        );
        let tunnel = Upgrade::new(async move |mut caller| {
            let Ok(mut server) = switch.await.map(TokioIo::new) else {
                return;
            };
            match watch {
                Some(watch) => {
                    watch
                        .relay_websocket(caller, server, connection.closing())
                        .await
                }
                // Either end may hang up in any way, and the other learns of it by being closed.
                None => _ = tokio::io::copy_bidirectional(&mut caller, &mut server).await,
            }
        });
        relayed.extensions_mut().insert(tunnel);
        relayed
    }
}

fn connection_options(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let lists = headers
        .get_all(CONNECTION)
        .iter()
        .flat_map(HeaderValue::to_str);
    lists.flat_map(|list| list.split(',')).map(str::trim)
}

fn remove_hop_by_hop(headers: &mut HeaderMap) {
    remove_headers(headers, |name| HOP_BY_HOP.contains(&name));
}
