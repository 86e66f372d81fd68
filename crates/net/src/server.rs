//! Serves one port: the handshake, the choice of protocol, its limits, and the drain.

use std::future::{poll_fn, ready};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::Context;
use axum::body::Body;
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{BoxFuture, join};
use http::{Request, Response};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use tower::ServiceExt;

use crate::accept::{self, Accepted};
use crate::dials::Dials;
use crate::greeting::{Greeter, Speaking};
use crate::http2::{self, Respond};
use crate::liveness::{is_balancers_check, silent_while_hung};
use crate::monitoring::HEALTH_PATHS;
use crate::over_limit::{self, OverLimit};
use crate::preface::Sniffed;
use crate::recheck::{Credentials, reset_untrusted, while_trusted};
use crate::socket::{Io, Socket};
use crate::upgrade::{Lent, Takeover};
use crate::web_pages::{Names, refuse_foreign_pages};
use crate::window::{self, Asker, Window};
use crate::{
    BoxError, Caller, CoarseClock, Connection, Limits, Listener, Peer, State, Steering, inherited,
    refusal,
};

/// The time that open requests get to finish after a shutdown begins.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// The time that a client gets to read why its request was malformed or late.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

const REQUEST_TIMEOUT: &[u8] =
    b"HTTP/1.1 408 Request Timeout\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";

/// The response to one request, once it is ready.
pub type Responding = BoxFuture<'static, Result<Response<Body>, BoxError>>;

/// What [`serve`] can serve: an axum `Router`, tonic's `Routes`, or any tower service like them.
pub trait Service: Clone + Send + Sync + 'static {
    /// Answers one request.
    fn respond(&self, request: Request<Body>) -> Responding;
}

impl<S, B> Service for S
where
    S: tower::Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>, Future: Send>
        + Clone
        + Send
        + Sync
        + 'static,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    fn respond(&self, request: Request<Body>) -> Responding {
        let responding = self.clone().oneshot(request).map_err(Into::into);
        Box::pin(responding.map_ok(|response| response.map(Body::new)))
    }
}

/// A function as a service. Unlike tower's, it is not cloned for each request.
#[derive(Clone)]
pub(crate) struct FromFn<F>(pub F);

impl<F: Fn(Request<Body>) -> Responding + Clone + Send + Sync + 'static> Service for FromFn<F> {
    fn respond(&self, request: Request<Body>) -> Responding {
        self.0(request)
    }
}

/// Serves HTTP/1.1, HTTP/2 and gRPC until `shutdown`, with a [`Peer`] in every request.
///
/// A shutdown closes the port and asks every connection to close. The service should end its own
/// long streams then: what is still open five seconds later is cut off, unless
/// [`Steering::finish_before_shutdown`] asks for more time.
pub async fn serve(
    listener: Listener,
    service: impl Service,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let further = inherited::claim_rest(listener.local_addr().port())?;
    let (stop, steering) = (CancellationToken::new(), listener.steering);
    // Dropping this future closes the port and the connections too.
    let _guards = (stop.drop_guard_ref(), CutOff(steering.clone()));
    let connections = TaskTracker::new();
    let threads = tokio::runtime::Handle::current().metrics().num_workers();
    let dials = Dials::new(2 * threads);
    steering.set_dials(&dials);
    let _clock = AbortOnDropHandle::new(tokio::spawn(dials.clone().keep_time()));
    let revoking = listener
        .tls
        .as_ref()
        .filter(|_| !listener.is_open)
        .map(|tls| {
            let denying = tls.denied.clone().enforce(steering.clone());
            join(denying, reset_untrusted(steering.clone()))
        });
    let _revoking = revoking.map(|it| AbortOnDropHandle::new(tokio::spawn(it)));
    let names = listener
        .tls
        .is_none()
        .then_some(match listener.is_insecure {
            true => Names::Any,
            false => Names::Local,
        });
    let port = Arc::new(Port {
        service: silent_while_hung(refuse_foreign_pages(service, names)),
        greeter: Arc::new(Greeter {
            tls: listener.tls.clone(),
            is_open: listener.is_open,
            balancers: listener.balancers,
            trusts_balancers: listener.trusts_balancers,
            dials,
            window: Window::new(threads),
        }),
        clock: CoarseClock::default(),
        limits: listener.limits,
        steering: steering.clone(),
    });

    for (nth, queue) in listener.queues.into_iter().chain(further).enumerate() {
        let queue = Arc::new(queue.register(nth, &listener.limits)?);
        port.greeter.window.include(&queue);
        let (port, tracker) = (port.clone(), connections.clone());
        connections.spawn(stop.clone().run_until_cancelled_owned(async move {
            loop {
                let accepted = accept::next(&queue, &port.greeter.dials).await;
                tracker.spawn(port.clone().run(accepted));
            }
        }));
    }

    shutdown.cancelled().await;
    stop.cancel();
    steering.stop(State::Dismissed);
    connections.close();
    let drain = || timeout(DRAIN_TIMEOUT, connections.wait());
    // The end of a request that was waited for may still lie in its connection's buffers.
    let is_drained =
        drain().await.is_ok() || (steering.await_unfinished().await && drain().await.is_ok());
    if !is_drained {
        tracing::info!(
            connections = connections.len(),
            "cutting off the connections that did not drain"
        );
    }
    Ok(())
}

/// Serves one connection that no listener accepted, such as a simulated one, until it ends.
pub async fn serve_stream(io: impl Io, service: impl Service, peer: Peer) -> anyhow::Result<()> {
    let connection = peer.connection.clone();
    let conversation = async move {
        speak(
            timeout(Limits::OWN.greeting, Speaking::wait(Box::new(io))).await??,
            service,
            peer,
            CoarseClock::default(),
            &Limits::OWN,
        )
        .await
    };
    connection.run(conversation).await
}

/// Resets a port's remaining connections when it is dropped.
struct CutOff(Steering);

impl Drop for CutOff {
    fn drop(&mut self) {
        self.0.stop(State::Aborted);
    }
}

struct Port<S> {
    service: S,
    greeter: Arc<Greeter>,
    clock: CoarseClock,
    limits: Limits,
    steering: Steering,
}

impl<S: Service> Port<S> {
    async fn run(self: Arc<Self>, accepted: Accepted) {
        let address = accepted.address;
        let connection = Connection::new(Some(address));
        let _registered = self.steering.register(&connection);
        let conversation = self.converse(accepted, connection.clone());
        let outcome = connection.run(conversation).await;
        if let Err(error) = outcome {
            tracing::debug!(%address, error = format!("{error:#}"), "connection ended");
        }
    }

    async fn converse(
        self: Arc<Self>,
        accepted: Accepted,
        connection: Connection,
    ) -> anyhow::Result<()> {
        let Accepted {
            stream,
            address,
            mut slot,
        } = accepted;
        let socket = Socket::new(stream, address.port(), &self.limits)?.serving(connection.clone());
        // Each phase is boxed apart, so that an idle watcher holds memory only for the one it is in.
        let greeting = Box::pin(async {
            tokio::select! {
                biased;
                greeted = timeout(self.limits.greeting, self.greeter.greet(socket, address, slot.is_over_limit)) => greeted.ok(),
                () = over_limit::turn_ends(), if slot.is_over_limit => None,
            }
        });
        let Some((speaking, client)) = greeting.await.context("no request in time")?? else {
            return Ok(());
        };
        slot.assign(&client.caller);
        let peer = Peer {
            caller: client.caller,
            certificate: client.certificate,
            address,
            proxied_from: client.proxied_from,
            connection,
        };
        let service = self.service.clone();
        // The service of an open port judges certificates itself.
        if let Some(tls) = (self.greeter.tls.as_ref()).filter(|_| !self.greeter.is_open)
            && let Some(chain) = &peer.certificate
        {
            peer.connection.shared.client.get_or_init(|| Credentials {
                caller: peer.caller.clone(),
                chain: chain.clone(),
                tls: tls.clone(),
            });
        }
        if slot.is_over_limit {
            let place = OverLimit::new(slot);
            let service = place
                .clone()
                .screen(while_trusted(service), client.lack.is_none());
            return Box::pin(async move {
                tokio::select! {
                    biased;
                    outcome = speak(speaking, service, peer, self.clock, &self.limits) => outcome,
                    () = place.ends() => Ok(()),
                }
            })
            .await;
        }
        if self.steering.is_finishing() {
            let service = while_trusted(service);
            let checks = FromFn(move |it| health_checks_only(&service, it, refusal::stopping));
            return Box::pin(speak(speaking, checks, peer, self.clock, &self.limits)).await;
        }
        let Some(lack) = client.lack else {
            let service = while_trusted(service);
            return speak(speaking, service, peer, self.clock, &self.limits).await;
        };
        assert_eq!(peer.caller, Caller::unauthenticated(), "despite {lack:?}");
        let refuse = move |request: &Request<Body>| refusal::unauthenticated(request, lack);
        let (port, asker) = (self.clone(), Asker::default());
        let checks = FromFn(move |request: Request<Body>| match request.uri().path() {
            // A balancer asks this again and again on one connection, which no queue of dials delays.
            "/livez" => port.offer_room(&asker, service.respond(request)),
            _ => health_checks_only(&service, request, refuse),
        });
        Box::pin(timeout(
            self.limits.greeting,
            speak(speaking, checks, peer, self.clock, &self.limits),
        ))
        .await?
    }

    /// Adds to an answer how many more dials its asker may pass on.
    fn offer_room(&self, asker: &Asker, responding: Responding) -> Responding {
        let room = self.greeter.window.room_for(asker);
        if room.is_short {
            self.greeter.dials.note_held_back();
        }
        Box::pin(responding.map_ok(move |mut response| {
            (response.headers_mut()).insert(window::HEADER, room.share.into());
            response
        }))
    }
}

/// Serves a kubelet's probe or a balancer's check, and refuses all else.
fn health_checks_only(
    service: &impl Service,
    request: Request<Body>,
    refuse: impl FnOnce(&Request<Body>) -> Response<Full<Bytes>>,
) -> Responding {
    let peer: &Peer = (request.extensions().get()).expect("every request has a peer");
    if !is_balancers_check(&request) {
        peer.connection.close_gracefully();
    }
    if HEALTH_PATHS.contains(&request.uri().path()) {
        service.respond(request)
    } else {
        Box::pin(ready(Ok(refuse(&request).map(Body::new))))
    }
}

async fn speak<S: Service>(
    speaking: Speaking,
    service: S,
    peer: Peer,
    clock: CoarseClock,
    limits: &Limits,
) -> anyhow::Result<()> {
    let Speaking {
        io,
        is_http2,
        first_requests,
    } = speaking;
    if !is_http2 {
        return Box::pin(speak_http1(io, service, peer, clock, limits)).await;
    }
    let respond: Respond = Box::new(move |request| service.respond(request));
    http2::serve(io.into_rest(), peer, respond, first_requests, limits).await
}

async fn speak_http1<S: Service>(
    io: Sniffed,
    service: S,
    peer: Peer,
    clock: CoarseClock,
    limits: &Limits,
) -> anyhow::Result<()> {
    let (connection, takeover) = (peer.connection.clone(), Takeover::default());
    let inspector = takeover.clone();
    let service = hyper::service::service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(peer.clone());
        inspector.note_request(request.body());
        let (method, version) = (request.method().clone(), request.version());
        let (inspector, responding) = (inspector.clone(), service.respond(request.map(Body::new)));
        async move {
            Ok::<_, io::Error>(inspector.inspect(
                responding.await.map_err(io::Error::other)?,
                &method,
                version,
            ))
        }
    });
    let io = TokioIo::new(Lent {
        io,
        takeover: takeover.clone(),
    });
    let mut http = Box::new(http1_settings(clock, limits).serve_connection(io, service));
    let mut is_closing = false;
    let outcome = poll_fn(|cx| {
        loop {
            match Pin::new(&mut *http).poll(cx) {
                // It falls due only while hyper is polled, so it needs no waking.
                Poll::Pending if takeover.is_due() => return Poll::Ready(Ok(())),
                Poll::Pending if !is_closing && connection.state() >= State::Retired => {
                    is_closing = true
                }
                Poll::Pending => {
                    takeover.check_client(&connection, limits.stall);
                    return Poll::Pending;
                }
                outcome => return outcome,
            }
            Pin::new(&mut *http).graceful_shutdown();
        }
    })
    .await;
    // In a block of its own, so that all else that hyper held is freed before a long takeover.
    let (mut io, read_buf) = {
        let finished = http;
        let http1::Parts { io, read_buf, .. } = finished.into_parts();
        (io.into_inner().io, read_buf)
    };
    let Err(error) = outcome else {
        if let Some(conversation) = takeover.run(read_buf, io) {
            conversation.await;
        }
        return Ok(());
    };
    // With nothing read, a timeout only ends an idle connection.
    if error.is_timeout() && !read_buf.is_empty() {
        Box::pin(timeout(REFUSAL_TIMEOUT, io.write_all(REQUEST_TIMEOUT))).await??;
    } else if error.is_parse() {
        // Closing with bytes unread is a reset, which would destroy the refusal that hyper sent.
        let mut sink = tokio::io::sink();
        Box::pin(timeout(
            REFUSAL_TIMEOUT,
            tokio::io::copy(&mut io, &mut sink),
        ))
        .await??;
    }
    Err(error.into())
}

fn http1_settings(clock: CoarseClock, limits: &Limits) -> http1::Builder {
    let mut settings = http1::Builder::new();
    settings
        .timer(clock)
        .header_read_timeout(limits.next_head)
        .title_case_headers(limits.capitalizes_headers)
        .max_buf_size(limits.head_bytes);
    if let Some(count) = limits.header_count {
        settings.max_headers(count);
    }
    settings
}
