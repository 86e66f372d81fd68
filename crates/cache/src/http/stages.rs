//! The stages that a request runs through: authenticate, classify, authorize, serve and deliver.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use http::header::{ACCEPT, CONNECTION, RETRY_AFTER, USER_AGENT};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Response, StatusCode, Version};
use tidemark_kube::{Catalog, Encoding, Read, Request, Status, Verb, WatchStart};
use tidemark_mirror::source::Source;
use tidemark_net::{Identity, Peer, State};
use tokio::time::Instant;

use super::definitions::Attempt;
use super::flow::Client;
use super::full_caches::{PassedOn, WideRead};
use super::rights::{Rights, authorize};
use super::transfers::Transfer;
use super::websocket::Handshake;
use super::{Call, HttpApi, encoding, error_event, list, response, watch};
use crate::Gzip;

/// What any request costs besides its objects, counted as bytes to send.
const REQUEST_COST: usize = 8 << 10;

/// Marks the response of a watch.
#[derive(Clone)]
struct Watching {
    websocket: Option<Handshake>,
}

/// A request that may be answered.
enum Authorized {
    Document(Vec<u8>, &'static str),
    Call(Arc<Call>),
}

impl HttpApi {
    /// Answers one request, with the rights that the peer's certificate gives it.
    pub async fn respond(self: &Arc<Self>, peer: &Peer, request: &Parts) -> Response<Body> {
        let passed_on = PassedOn::of(self, peer, request);
        if let Some(declined) = passed_on.as_ref().and_then(PassedOn::declined) {
            return declined;
        }
        let mut attempt = Attempt::first(self);
        let outcome = loop {
            let outcome = match self.authorize(peer, passed_on.as_ref(), request, &attempt) {
                Ok(Authorized::Call(call)) => match self.serve(peer, call, request).await {
                    Ok(response) => break Ok(response),
                    refusal => refusal,
                },
                Ok(Authorized::Document(document, content_type)) => {
                    let answer = Ok(response(content_type, document));
                    Box::pin(self.conclude(peer, request, &attempt, answer)).await
                }
                // Boxed, because few requests get here and all would pay for its size.
                Err(refusal) => {
                    Box::pin(self.conclude(peer, request, &attempt, Err(refusal))).await
                }
            };
            if !attempt.repeats(self) {
                break outcome;
            }
        };
        let response = self.deliver(peer, request, outcome);
        match passed_on {
            Some(passed_on) => passed_on.answered_by(response),
            None => response,
        }
    }

    /// Ends a request that reads no object.
    async fn conclude(
        &self,
        peer: &Peer,
        request: &Parts,
        attempt: &Attempt,
        answer: Result<Response<Body>, Status>,
    ) -> Result<Response<Body>, Status> {
        let outcome = self.catch_up_for(request, attempt, answer).await;
        self.count_unserved(peer, request, &outcome);
        outcome
    }

    fn authorize(
        self: &Arc<Self>,
        peer: &Peer,
        passed_on: Option<&PassedOn>,
        request: &Parts,
        attempt: &Attempt,
    ) -> Result<Authorized, Status> {
        let mut read = match self.classify(&attempt.definitions.catalog, request)? {
            Request::Document(document, content_type) => {
                return Ok(Authorized::Document(document, content_type));
            }
            Request::Read(read) => read,
        };
        // The TLS handshake has authenticated the peer already.
        let client = Client::of(peer, passed_on, request);
        let mut rights = authorize(&peer.caller, &read);
        if let Some(passed_on) = passed_on {
            rights = rights.and_then(|rights| passed_on.narrow(rights, &read));
        }
        let rights = rights.inspect_err(|refusal| self.count_response(&read, refusal.code))?;
        // An edge then looks among the node's own objects, and never fetches another node's.
        if let Rights::ObjectOf(caller) = &rights
            && let Some(node) = caller.node()
        {
            read.selector = read.selector.of_owner(node);
        }
        let is_implied = attempt.definitions.catalog.implies(read.collection());
        // The store has no old state of implied namespaces, from which a later page could come.
        if is_implied && let Verb::List { limit, .. } = &mut read.verb {
            *limit = None;
        }
        let source = match is_implied {
            true => (self.store.clone().implied_namespaces(read.collection()))
                .ok_or_else(Status::unknown_path)?,
            false => self.source.clone(),
        };
        let call = self.call(peer, (client, rights), read, source, request, attempt)?;
        Ok(Authorized::Call(call))
    }

    /// Answers a get, list or watch that somebody else has authenticated as `user`'s, and has
    /// authorized. The outcome has yet to go through [`HttpApi::deliver`].
    pub(crate) async fn serve_authorized(
        self: &Arc<Self>,
        peer: &Peer,
        user: Identity<'_>,
        catalog: &Catalog,
        source: Arc<dyn Source>,
        request: &Parts,
    ) -> Result<Response<Body>, Status> {
        let mut attempt = Attempt::first(self);
        loop {
            let Request::Read(mut read) = self.classify(catalog, request)? else {
                return Err(Status::unknown_path());
            };
            // kube-apiserver can give the client its first choice.
            read.takes_both_encodings = false;
            // The right may be to one namespace or one name, and no more.
            let caller = (Client::from(user), Rights::Selection);
            let call = self.call(peer, caller, read, source.clone(), request, &attempt)?;
            let outcome = self.serve(peer, call, request).await;
            if outcome.is_ok() || !attempt.repeats(self) {
                return outcome;
            }
        }
    }

    /// The last stage: writes out a refusal, and fits the response to the connection.
    pub fn deliver(
        &self,
        peer: &Peer,
        request: &Parts,
        outcome: Result<Response<Body>, Status>,
    ) -> Response<Body> {
        let mut response = outcome.unwrap_or_else(|status| {
            self.refuse(&status, Encoding::for_errors(header(request, ACCEPT)))
        });
        let is_last = match response.extensions_mut().remove::<Watching>() {
            Some(Watching {
                websocket: Some(handshake),
            }) => return handshake.complete(response),
            // A watch's connection may be told to close long after the response's head has left.
            Some(_) => true,
            None => peer.connection.state() >= State::Retired,
        };
        // Without this the client would send its next request into a connection that is closing.
        if is_last && request.version < Version::HTTP_2 {
            let headers = response.headers_mut();
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    /// Answers a watch of any kind with one ERROR event, which is the only form that all clients act on.
    pub(crate) fn end_watch(&self, peer: &Peer, request: &Parts, status: Status) -> Response<Body> {
        let outcome = Handshake::of(request).map(|websocket| {
            self.metrics.count_refusal(&status);
            let (content_type, event) =
                error_event::encode(&status, header(request, ACCEPT), websocket.is_some());
            let mut response = response(content_type, event);
            response.extensions_mut().insert(Watching { websocket });
            response
        });
        self.deliver(peer, request, outcome)
    }

    fn classify(&self, catalog: &Catalog, request: &Parts) -> Result<Request, Status> {
        let uri = &request.uri;
        Request::parse(
            catalog,
            request.method.as_str(),
            uri.path(),
            uri.query().unwrap_or(""),
            header(request, ACCEPT),
        )
        .inspect_err(|refusal| self.metrics.tallies.count_response("", None, refusal.code))
    }

    /// A whole fleet's reads may wait at once, so each keeps its particulars once, here, and not in
    /// every future that it passes through.
    fn call(
        self: &Arc<Self>,
        peer: &Peer,
        (client, rights): (Client, Rights),
        read: Read,
        source: Arc<dyn Source>,
        request: &Parts,
        attempt: &Attempt,
    ) -> Result<Arc<Call>, Status> {
        if attempt.is_first {
            self.metrics.tallies.count_request(verb_name(read.verb));
        }
        let is_websocket = matches!(read.verb, Verb::Watch { .. })
            && matches!(Handshake::of(request), Ok(Some(_)));
        let meter = self.meter(peer, client, &read, request);
        let meter = meter.inspect_err(|refusal| self.count_response(&read, refusal.code))?;
        Ok(Arc::new(Call {
            api: self.clone(),
            may_gzip: !is_websocket && self.may_gzip(peer, &read, request),
            read,
            definitions: attempt.definitions.clone(),
            source,
            rights,
            transfer: Transfer::new(meter, peer.connection.clone()),
            viewed: Instant::now().into(),
            withdrawn: request.extensions.get().cloned(),
            seat: request.extensions.get().cloned(),
            server_timeout: request.extensions.get().cloned().into(),
        }))
    }

    /// Hands a read to its verb, and counts the outcome.
    async fn serve(
        self: &Arc<Self>,
        peer: &Peer,
        call: Arc<Call>,
        request: &Parts,
    ) -> Result<Response<Body>, Status> {
        let (transfer, scheduler) = (&call.transfer, &self.scheduler);
        let is_busy = transfer.expect_work(scheduler, REQUEST_COST);
        let outcome = {
            let mut answer = pin!(dispatch(&call, request));
            let mut deferred = is_busy.then(|| transfer.connection.defer_request());
            poll_fn(|cx| {
                transfer.poll_work(scheduler, || {
                    drop(deferred.take());
                    answer.as_mut().poll(cx)
                })
            })
            .await
        };
        let outcome = match outcome {
            Err(too_wide) if too_wide.code == StatusCode::MISDIRECTED_REQUEST => {
                // Boxed, because few reads get here and all would pay for its size.
                let read = WideRead::of(&call, peer, request);
                transfer.expect_no_work();
                Box::pin(self.serve_elsewhere(read, too_wide)).await
            }
            outcome => outcome,
        };
        let code = match &outcome {
            Ok(response) => match response.extensions().get::<Status>() {
                Some(only_event) => only_event.code,
                None => response.status().as_u16(),
            },
            // It is made again.
            Err(_) if call.require_current_definitions().is_err() => return outcome,
            Err(refusal) => refusal.code,
        };
        self.count_response(&call.read, code);
        // A streamed answer has no length, and is charged as it goes.
        if let Some(length) = outcome
            .as_ref()
            .ok()
            .and_then(|it| it.body().size_hint().exact())
        {
            transfer.meter.sent(length as usize);
        }
        transfer
            .meter
            .answered(code, outcome.as_ref().err().map(|it| &*it.message));
        outcome
    }

    fn count_response(&self, read: &Read, code: u16) {
        (self.metrics.tallies).count_response(verb_name(read.verb), Some(read.collection()), code);
    }

    async fn serve_elsewhere(
        self: &Arc<Self>,
        read: WideRead<'_>,
        too_wide: Status,
    ) -> Result<Response<Body>, Status> {
        if !read.is_watch {
            return self.pass_on(read, too_wide).await;
        }
        let websocket = Handshake::of(read.request)?;
        let mut response = self.pass_on(read, too_wide).await?;
        if response.status().is_success() {
            response.extensions_mut().insert(Watching { websocket });
        }
        Ok(response)
    }

    fn may_gzip(&self, peer: &Peer, read: &Read, request: &Parts) -> bool {
        let is_worthwhile = match self.settings.gzip {
            Gzip::Always => true,
            Gzip::Remote => !peer.address.ip().to_canonical().is_loopback(),
            Gzip::Never => false,
        };
        is_worthwhile
            && encoding::accepts_gzip(&request.headers)
            && encoding::client_inflates(read, header(request, USER_AGENT))
    }

    pub(super) fn refuse(&self, status: &Status, encoding: Encoding) -> Response<Body> {
        self.metrics.count_refusal(status);
        let mut response = response(encoding.content_type(), status.body(encoding));
        *response.status_mut() = StatusCode::from_u16(status.code).expect("it is an HTTP status");
        if let Some(seconds) = status.retry_after_seconds() {
            response.headers_mut().insert(RETRY_AFTER, seconds.into());
        }
        response
    }
}

async fn dispatch(call: &Arc<Call>, request: &Parts) -> Result<Response<Body>, Status> {
    let is_urgent = call.read.selector.is_narrow() && !matches!(call.read.verb, Verb::Get(_));
    let _urgent = is_urgent.then(|| call.api.scheduler.urgent());
    call.wait_for_definitions().await?;
    match call.read.verb {
        Verb::Get(freshness) => list::get(call, freshness).await,
        // Boxed, so that a resume does not carry the size of a list.
        Verb::List {
            freshness,
            limit,
            identity,
        } => Box::pin(list::list(call, freshness, limit, identity)).await,
        Verb::Watch { start, bookmarks } => {
            let websocket = Handshake::of(request)?;
            let mut response = watch::watch(call, start, bookmarks).await?;
            response.extensions_mut().insert(Watching { websocket });
            Ok(response)
        }
    }
}

/// The `verb` label of a request's metrics.
fn verb_name(verb: Verb) -> &'static str {
    match verb {
        Verb::Get(_) => "get",
        Verb::List { .. } => "list",
        Verb::Watch {
            start: WatchStart::State { .. },
            ..
        } => "streamed_list",
        Verb::Watch { .. } => "watch",
    }
}

/// Empty if the header is absent.
pub fn header(request: &Parts, name: HeaderName) -> &str {
    let value = request.headers.get(name);
    value.and_then(|value| value.to_str().ok()).unwrap_or("")
}
