//! Passes a request on to kube-apiserver as its caller, and streams the answer back.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use http::header::{ACCEPT_ENCODING, CONNECTION, UPGRADE, VIA};
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderValue, Request, Response, StatusCode, Version};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use scopeguard::ScopeGuard;
use tidemark_net::{FlowId, Queue, QueueLimits};
use tidemark_net::{Peer, Upgrade};
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::apiservers::{
    ApiServers, AsCaller, Connection, OUR_MARK, Pinned, Sent, Subjects, USUAL_PREFIX,
    remove_headers,
};
use crate::attributes::has_broken_escape;
use crate::caller::Credential;
use crate::passed_watch::{Fence, Guard, PassedWatch, Resume, state_check};
use crate::refusal::Refusal;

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

/// kube-apiserver closes an HTTP/2 connection, with all its streams, on a head well over 1 MiB.
const MAX_SHARED_HEAD_BYTES: usize = 256 << 10;
/// What HTTP/2 adds to the size of each header. HTTP/1.1 adds only 4.
const HEADER_OVERHEAD: usize = 32;

/// One caller can cancel 640 requests a second, which wear out four connections.
const CANCELLATIONS_PER_PAUSE: usize = 64;
const CANCELLATION_PAUSE: Duration = Duration::from_millis(100);
const MAX_PACING: Duration = Duration::from_secs(5);

/// A response, the HTTP/2 connection on which it occupies a stream until its body ends, and
/// [its source](Sent::informers_source).
pub type Forwarded = (Response<Body>, Option<Arc<Connection>>, Option<Pinned>);

/// One request to pass on.
pub struct Errand<'a> {
    pub peer: &'a Peer,
    pub caller: &'a Credential,
    /// See [`AsCaller::judged_by`].
    pub judged_by: &'a Subjects,
    pub request: &'a Parts,
    /// Whether kube-apiserver has accepted the caller's token a moment ago.
    pub is_known: bool,
    pub watch: Option<PassedWatch>,
    /// Makes the watch start one revision earlier. Its [`Guard`] hides that from the client.
    pub resume: Option<Resume>,
    pub fence: Option<Fence>,
    /// See [`AsCaller::feeds_informer`].
    pub feeds_informer: bool,
}

/// Slows down a caller who keeps cancelling its requests. Each of those costs a part of a
/// connection, and dialling new ones would hold up the other callers.
pub struct Cancellations(Queue);

impl Default for Cancellations {
    fn default() -> Self {
        let limits = QueueLimits {
            per_principal: CANCELLATIONS_PER_PAUSE,
            ..QueueLimits::NONE
        };
        Self(Queue::new(limits, MAX_PACING..MAX_PACING))
    }
}

impl Cancellations {
    /// Runs `sending` once the caller's earlier cancellations are paid for.
    pub async fn pace<T>(&self, flow: FlowId, sending: impl Future<Output = T>) -> T {
        drop(self.0.admit(flow, 1, 0).await);
        let on_cancellation = scopeguard::guard(self.0.clone(), |queue| {
            // There is none while the process ends.
            if let Ok(runtime) = Handle::try_current() {
                runtime.spawn(async move {
                    let _seat = queue.admit(flow, 1, 0).await;
                    sleep(CANCELLATION_PAUSE).await;
                });
            }
        });
        let sent = sending.await;
        ScopeGuard::into_inner(on_cancellation);
        sent
    }
}

impl Errand<'_> {
    pub async fn forward(
        &self,
        servers: &Arc<ApiServers>,
        body: Body,
    ) -> Result<Forwarded, Refusal> {
        let request = AsCaller {
            caller: self.caller,
            judged_by: self.judged_by,
            head: self
                .head()
                .map_err(|why| Refusal::Unreachable(format!("{why:#}")))?,
            is_known: self.is_known,
            needs_http1: self.is_upgrade() || self.has_odd_head(),
            is_repeatable: self.request.method.is_safe() && !self.is_upgrade(),
            feeds_informer: self.feeds_informer,
        };
        // Only strangers take turns, so that they can hold up nobody else.
        let _turn = match request.shared_lane() {
            None => Some(servers.stranger_turn(!body.is_end_stream()).await?),
            Some(_) => None,
        };
        let sent = request.send(servers, body).await?;
        let source = sent.informers_source(servers)?;
        let Sent {
            response,
            connection,
            ..
        } = sent;
        // A tunnel that kube-apiserver has not taken over would speak with the front proxy's certificate.
        if response.status() == StatusCode::SWITCHING_PROTOCOLS && !self.is_upgrade() {
            let why = "kube-apiserver switched protocols, which the request did not ask for";
            return Err(Refusal::OutcomeUnknown(why.into()));
        }
        Ok((self.relay(servers, response), connection, source))
    }

    pub fn guard(&self, servers: &Arc<ApiServers>) -> Guard {
        let is_needed = self.watch.is_some_and(|watch| watch.may_need_state_check);
        Guard {
            check: is_needed.then(|| state_check(servers, self.caller, self.request)),
            resume: self.resume.clone(),
            fence: self.fence.clone(),
        }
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

    fn head(&self) -> anyhow::Result<Parts> {
        let mut headers = self.request.headers.clone();
        remove_hop_by_hop(&mut headers);
        remove_headers(&mut headers, |name| name.starts_with(USUAL_PREFIX));
        let earlier = headers
            .get_all(FORWARDED_FOR)
            .iter()
            .flat_map(HeaderValue::to_str);
        let own = self.peer.route().map(|it| it.to_string());
        let route = Vec::from_iter(earlier.map(String::from).chain(own)).join(", ");
        headers.insert(FORWARDED_FOR, route.try_into()?);
        headers.append(VIA, OUR_MARK);

        let path = self.request.uri.path_and_query().cloned();
        let mut path = path.unwrap_or(PathAndQuery::from_static("/"));
        if let Some(watch) = self.watch {
            // We have to see where its events end.
            headers.remove(ACCEPT_ENCODING);
            let added = match &self.resume {
                Some(resume) => Some(format!("resourceVersion={}", resume.revision - 1)),
                None => (watch.adds_bookmarks).then(|| "allowWatchBookmarks=true".into()),
            };
            // Of two options with one name, kube-apiserver takes the first.
            if let Some(added) = added {
                let (route, query) = (path.path(), path.query().unwrap_or_default());
                path = format!("{route}?{added}&{query}").parse()?;
            }
        }
        if self.is_upgrade() {
            headers.insert(CONNECTION, HeaderValue::from_static("Upgrade"));
            headers.insert(UPGRADE, self.request.headers[UPGRADE].clone());
        }
        let (mut head, ()) = Request::new(()).into_parts();
        (head.method, head.uri, head.headers) = (self.request.method.clone(), path.into(), headers);
        Ok(head)
    }

    fn relay(&self, servers: &Arc<ApiServers>, mut response: Response<Incoming>) -> Response<Body> {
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
            relayed
                .extensions_mut()
                .insert(tidemark_net::ForwardedBody {
                    window_bytes: crate::apiservers::handshake::STREAM_WINDOW_BYTES,
                    may_pause: crate::is_long_running(self.request),
                });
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
        let guard = self.guard(servers);
        let tunnel = Upgrade::new(async move |mut caller| {
            let Ok(mut server) = switch.await.map(TokioIo::new) else {
                return;
            };
            match watch {
                Some(watch) => {
                    watch
                        .relay_websocket(caller, server, guard, connection.reaches(watch.leaves_at))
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
