//! The Kubernetes read API: parses and authorizes a request, and hands it to its verb.

mod blocks;
mod call;
mod encoding;
mod list;
mod objects;
mod watch;

use std::sync::Arc;

use axum::body::Body;
use futures::FutureExt;
use http::header::{ACCEPT, CONNECTION, CONTENT_TYPE, RETRY_AFTER, USER_AGENT, WARNING};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Response, StatusCode, Version};
use tidemark_history::Revision;
use tidemark_kube::{Read, Renderer, Request, Status, Verb, WatchStart};
use tidemark_mirror::Record;
use tidemark_mirror::selection::unreadable;
use tidemark_net::{Identity, Peer};
use tokio::time::Instant;

pub use self::blocks::SharedBlocks;
use self::call::Call;
use crate::outflow::{Client, Outflow};
use crate::{Cache, Gzip};

/// States the revision of the snapshot behind a get, a 404 or a list.
const REVISION_HEADER: HeaderName = HeaderName::from_static("tidemark-revision");
/// Marks the response of a watch, whose connection may be told to close long after its head left.
#[derive(Clone)]
struct LongLived;

impl Cache {
    /// Answers one request of the Kubernetes API.
    pub async fn respond(self: &Arc<Self>, peer: &Peer, request: &Parts) -> Response<Body> {
        let answer = self.try_respond(peer, request).await;
        let mut response = answer.unwrap_or_else(|status| self.refuse(&status));
        let is_closing = peer.connection.closing().now_or_never().is_some();
        // Or the client would send its next request into a connection that is about to close.
        if request.version < Version::HTTP_2
            && (is_closing || response.extensions().get::<LongLived>().is_some())
        {
            response
                .headers_mut()
                .insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    async fn try_respond(
        self: &Arc<Self>,
        peer: &Peer,
        request: &Parts,
    ) -> Result<Response<Body>, Status> {
        let header = |name| {
            request
                .headers
                .get(name)
                .and_then(|value| value.to_str().ok())
                .unwrap_or("")
        };
        let (method, uri) = (request.method.as_str(), &request.uri);
        let read = match Request::parse(
            &self.mirror.catalog(),
            method,
            uri.path(),
            uri.query().unwrap_or(""),
            header(ACCEPT),
        )? {
            Request::Document(document) => return Ok(json(document)),
            Request::Read(read) => read,
        };
        authorize(&peer.identity, &read)?;
        let call = Call {
            cache: self.clone(),
            outflow: Outflow::new(
                Client::of(peer, header(USER_AGENT)),
                peer.connection.clone(),
            ),
            may_gzip: encoding::accepts_gzip(&request.headers)
                && match self.settings.gzip {
                    Gzip::Always => true,
                    Gzip::Remote => !peer.address.ip().to_canonical().is_loopback(),
                    Gzip::Never => false,
                },
            arrived: Instant::now(),
            may_name_others: peer.identity.node().is_none() || read.collection().shared,
            read,
        };
        let count = |verb| _ = self.metrics.requests.get_or_create(&[("verb", verb)]).inc();
        match call.read.verb {
            Verb::Get(freshness) => {
                count("get");
                list::get(&call, freshness, &peer.identity).await
            }
            Verb::List {
                freshness,
                limit,
                identity,
            } => {
                count("list");
                list::list(call, freshness, limit, identity).await
            }
            Verb::Watch { start, bookmarks } => {
                count(if matches!(start, WatchStart::State { .. }) {
                    "streamed_list"
                } else {
                    "watch"
                });
                watch::watch(call, start, bookmarks).await
            }
        }
    }

    fn refuse(&self, status: &Status) -> Response<Body> {
        self.count_refusal(status);
        let mut response = json(status.body());
        *response.status_mut() = StatusCode::from_u16(status.code).expect("it is an HTTP status");
        if let Some(seconds) = status.retry_after_seconds() {
            response.headers_mut().insert(RETRY_AFTER, seconds.into());
        }
        response
    }

    fn count_refusal(&self, status: &Status) {
        self.metrics
            .refusals
            .get_or_create(&[("reason", status.reason)])
            .inc();
    }
}

fn authorize(identity: &Identity, read: &Read) -> Result<(), Status> {
    let collection = read.collection();
    let why = match identity.node() {
        _ if collection.secret && !identity.may_read_secrets() => {
            "lacks the grant for secrets".into()
        }
        None if identity.may_read() => return Ok(()),
        None => "is not a reader".into(),
        Some(node) if collection.shared || read.selector.pins_owner(node) => return Ok(()),
        Some(node) => match collection.owner_field() {
            // Whose the object is shows only once it is read.
            Some(_) if matches!(read.verb, Verb::Get(_)) => return Ok(()),
            Some(owner) => format!("may read only with fieldSelector={owner}={node}"),
            None => "is a node, and this collection is neither owned nor shared".into(),
        },
    };
    Err(Status::forbidden(
        collection,
        &format!("{} {why}", identity.name()),
    ))
}

fn json(body: impl Into<Body>) -> Response<Body> {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(
        CONTENT_TYPE,
        HeaderValue::from_static(Renderer::CONTENT_TYPE),
    );
    response
}

/// Says which snapshot a response is from, and which unreadable value it went past.
fn describe(response: &mut Response<Body>, revision: Revision, passed_over: Option<&Record>) {
    response
        .headers_mut()
        .insert(REVISION_HEADER, revision.0.into());
    if let Some(record) = passed_over {
        let text = unreadable(record).message.replace(
            |c: char| !c.is_ascii() || c.is_control() || "\"\\".contains(c),
            "'",
        );
        let warning = format!("299 - \"{text:.512}\"")
            .try_into()
            .expect("it is printable ASCII");
        response.headers_mut().insert(WARNING, warning);
    }
}
