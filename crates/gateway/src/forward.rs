//! Passes a request on to kube-apiserver as its caller, and streams the answer back.

use std::sync::Arc;

use axum::body::Body;
use http::header::{AUTHORIZATION, CONNECTION, HOST, UPGRADE, VIA};
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderValue, Request, Response, StatusCode, Version};
use http_body::Body as _;
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use tidemark_net::{Peer, Upgrade};

use crate::apiservers::{ApiServers, Connection, Lane, Server, USUAL_PREFIX, remove_headers};
use crate::caller::Credential;
use crate::refusal::Refusal;

const OUR_MARK: HeaderValue = HeaderValue::from_static("1.1 tidemark");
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

/// A response, and the connection on which it occupies a stream until its body ends.
pub type Forwarded = (Response<Body>, Arc<Connection>);

pub async fn forward(
    servers: &ApiServers,
    peer: &Peer,
    caller: &Credential,
    request: &Parts,
    body: Body,
) -> Result<Forwarded, Refusal> {
    if request
        .headers
        .get_all(VIA)
        .iter()
        .any(|via| via == OUR_MARK)
    {
        return Err(Refusal::Loop);
    }
    let errand = Errand {
        peer,
        caller,
        request,
        lane: match caller {
            Credential::Certified(_) => Lane::FrontProxy,
            Credential::Bearer(_) | Credential::Anonymous => Lane::Bare,
        },
    };
    let is_repeatable = request.method.is_safe() && body.is_end_stream() && !errand.is_upgrade();
    let (mut body, mut why) = (body, String::new());
    let order = Vec::from_iter(servers.in_turn());
    // The first gets a second try, because its pooled connection may have closed just now.
    for server in order.iter().chain(order.first()) {
        (body, why) = match errand.attempt(server, body).await {
            Ok(forwarded) => return Ok(forwarded),
            Err(Failed {
                why,
                unsent: Some(body),
            }) => (body, format!("{why:#}")),
            Err(Failed { why, .. }) if is_repeatable => (Body::empty(), format!("{why:#}")),
            Err(Failed { why, .. }) => {
                let why = format!("kube-apiserver was lost during the request: {why:#}");
                return Err(Refusal::OutcomeUnknown(why));
            }
        };
    }
    Err(Refusal::RetryLater(format!(
        "cannot reach kube-apiserver: {why}"
    )))
}

struct Errand<'a> {
    peer: &'a Peer,
    caller: &'a Credential,
    request: &'a Parts,
    lane: Lane,
}

struct Failed {
    why: anyhow::Error,
    /// The request's body, if the server cannot have seen the request.
    unsent: Option<Body>,
}

impl Errand<'_> {
    fn is_upgrade(&self) -> bool {
        let headers = &self.request.headers;
        self.request.version == Version::HTTP_11
            && headers.contains_key(UPGRADE)
            && connection_options(headers).any(|option| option.eq_ignore_ascii_case("upgrade"))
    }

    async fn attempt(&self, server: &Server, body: Body) -> Result<Forwarded, Failed> {
        let preparing = async {
            let connection = server.connection(self.lane).await?;
            let head = self.head(server, &connection)?;
            let own_connection = match self.is_upgrade() {
                true => Some(Box::pin(server.dial_for_upgrade(self.lane, &connection)).await?),
                false => None,
            };
            anyhow::Ok((connection, head, own_connection))
        };
        let (connection, head, own_connection) = match preparing.await {
            Ok(prepared) => prepared,
            Err(why) => {
                return Err(Failed {
                    why,
                    unsent: Some(body),
                });
            }
        };
        let request = head.map(|()| body);
        let sent = match own_connection {
            Some(mut sender) => sender.try_send_request(request).await,
            None => connection.sender.clone().try_send_request(request).await,
        };
        match sent {
            Ok(response) => Ok((relay(response), connection)),
            Err(mut error) => {
                // Otherwise the fault lies with the caller's own body.
                if !error.error().is_user() {
                    server.retire(self.lane, &connection);
                }
                Err(Failed {
                    unsent: error.take_message().map(Request::into_body),
                    why: error.into_error().into(),
                })
            }
        }
    }

    fn head(&self, server: &Server, connection: &Connection) -> anyhow::Result<Request<()>> {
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
            let names = connection.identity_headers.as_ref();
            names
                .expect("it is the front proxy's lane")
                .write(user, &mut headers)?;
        }

        let path = self.request.uri.path_and_query().cloned();
        let path = path.unwrap_or(PathAndQuery::from_static("/"));
        let mut head = Request::new(());
        if self.is_upgrade() {
            headers.insert(HOST, server.authority.as_str().try_into()?);
            headers.insert(CONNECTION, HeaderValue::from_static("Upgrade"));
            headers.insert(UPGRADE, self.request.headers[UPGRADE].clone());
            *head.uri_mut() = path.into();
        } else {
            *head.uri_mut() = server.uri(path);
        }
        *head.method_mut() = self.request.method.clone();
        *head.headers_mut() = headers;
        Ok(head)
    }
}

fn relay(mut response: Response<Incoming>) -> Response<Body> {
    let is_switching = response.status() == StatusCode::SWITCHING_PROTOCOLS;
    let switch = is_switching.then(|| hyper::upgrade::on(&mut response));
    let (head, body) = response.into_parts();
    let mut relayed = Response::new(Body::new(body));
    *relayed.status_mut() = head.status;
    *relayed.headers_mut() = head.headers;
    let Some(switch) = switch else {
        remove_hop_by_hop(relayed.headers_mut());
        return relayed;
    };
    let tunnel = Upgrade::new(async move |mut caller| {
        if let Ok(server) = switch.await {
            // Either end may hang up in any way, and the other learns of it by being closed.
            _ = tokio::io::copy_bidirectional(&mut caller, &mut TokioIo::new(server)).await;
        }
    });
    relayed.extensions_mut().insert(tunnel);
    relayed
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
