//! Sends a request under a caller's own identity, and tries again where that is safe.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{bail, ensure};
use axum::body::Body;
use http::header::{AUTHORIZATION, HOST};
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderValue, Request, Response, StatusCode};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use percent_encoding::percent_decode_str;
use tokio::time::timeout;

use super::failure::{Failed, MAX_TURNED_AWAY, Progress};
use super::front_proxy::Link;
use super::process::Process;
use super::server::{own_message, read_whole};
use super::startup::Startup;
use super::unknown_headers::UnknownHeaders;
use super::{Answer, ApiServers, Connection, Lane, Pinned, Query, Server, Subjects};
use crate::caller::Credential;
use crate::refusal::Refusal;
use crate::replay::Replayable;

/// Beyond one for each server, because a server that is up may have just closed a connection.
const EXTRA_ATTEMPTS: usize = 3;
/// HTTP/1.1 has no pings to show that a process behind a balancer has frozen. One that runs gives up
/// on a request after 60 s by default.
const HTTP1_PATIENCE: Duration = Duration::from_secs(70);

/// kube-apiserver's answer to a caller.
pub struct Sent {
    pub response: Response<Incoming>,
    /// The HTTP/2 connection on which it occupies a stream until its body ends.
    pub connection: Option<Arc<Connection>>,
    startup: Startup,
    /// For a read that feeds an informer, the position of its server and the process there.
    origin: Option<anyhow::Result<(usize, Process)>>,
}

impl Sent {
    /// The process that has given objects to an informer's read, if it was one. It fails if that is not known.
    pub fn informers_source(&self, servers: &Arc<ApiServers>) -> Result<Option<Pinned>, Refusal> {
        let status = self.response.status();
        let has_objects = status.is_success() || status == StatusCode::SWITCHING_PROTOCOLS;
        match self.origin.as_ref().filter(|_| has_objects) {
            None => Ok(None),
            Some(Ok((position, process))) => {
                let server = &servers.servers[*position];
                Ok(Some(Pinned::at(servers, server, process.clone())))
            }
            Some(Err(why)) => Err(Refusal::unrecorded_build(&format!("{why:#}"))),
        }
    }
}

/// A request that kube-apiserver is to take for the caller's own.
pub struct AsCaller<'a> {
    pub caller: &'a Credential,
    /// The client authorities that were named when the caller's certificate was judged.
    pub judged_by: &'a Subjects,
    /// Its URI has only a path and a query. A token is already among its headers.
    pub head: Parts,
    /// Whether kube-apiserver has accepted the caller's token a moment ago.
    pub is_known: bool,
    /// Whether it must have an HTTP/1.1 connection to itself.
    pub needs_http1: bool,
    /// Whether it may be sent again after kube-apiserver may have acted on it.
    pub is_repeatable: bool,
    /// Whether an informer may keep its answer. If the record of defaults lacks the build that gave that,
    /// nothing would make it list again when the upgrade is taken back.
    pub feeds_informer: bool,
}

impl ApiServers {
    /// Asks a question in the caller's name. A token travels only in its header, because
    /// admission webhooks are shown the body. It also returns whether a no in the answer
    /// [can be believed](super::startup).
    pub async fn ask_as(
        &self,
        caller: &Credential,
        is_known: bool,
        query: Query<'_>,
    ) -> anyhow::Result<(Answer, bool)> {
        let (mut head, _) = own_message(&query)?.into_parts();
        if let Credential::Bearer(token) = caller {
            let mut bearer = HeaderValue::try_from(format!("Bearer {token}"))?;
            bearer.set_sensitive(true);
            head.headers.insert(AUTHORIZATION, bearer);
        }
        let request = AsCaller {
            caller,
            judged_by: &self.named_authorities.current(),
            head,
            is_known,
            needs_http1: false,
            is_repeatable: true,
            feeds_informer: false,
        };
        // A process that has lost etcd goes on allowing what has been revoked since, while memory may have
        // newer objects from another. The reviews of a token or of a path show nobody any object.
        let must_reach_etcd = self.is_api_only()
            && (query.body).is_some_and(|it| it["spec"]["resourceAttributes"].is_object());
        let mut may_deny = false;
        let asking = async {
            for _ in 0..=EXTRA_ATTEMPTS {
                let sent = request.send(self, own_message(&query)?.into_body()).await?;
                let connection = sent.connection.as_ref().expect("it does not need HTTP/1.1");
                if !must_reach_etcd
                    || !sent.response.status().is_success()
                    || self.reaches_etcd_at(connection).await?
                {
                    may_deny = sent.startup != Startup::Unproven;
                    return Ok((sent.response, sent.connection));
                }
            }
            bail!("no kube-apiserver that answered is known to reach etcd")
        };
        Ok((read_whole(asking).await?, may_deny))
    }
}

impl AsCaller<'_> {
    pub async fn send(&self, servers: &ApiServers, body: Body) -> Result<Sent, Refusal> {
        servers.ensure_some_left().await?;
        let body = Replayable::new(body);
        let mut order = Vec::from_iter(servers.in_turn());
        // The one that owes the fewest answers comes first, so a frozen one soon gets no more.
        order.sort_by_cached_key(|it| {
            let is_silent = *it.is_silent.borrow();
            (
                !it.is_ready.load(Relaxed),
                is_silent,
                self.feeds_informer && !it.has_recorded_defaults.load(Relaxed),
                it.unanswered.load(Relaxed),
            )
        });
        let (mut failure, mut failures, mut turned_away) = (String::new(), 0, 0);
        while failures < order.len() + EXTRA_ATTEMPTS
            && turned_away < MAX_TURNED_AWAY
            && let Some(body) = body.replay()
        {
            let server = order[failures % order.len()];
            let outcome = tokio::select! {
                biased;
                outcome = self.attempt(servers, server, body) => outcome,
                () = servers.falls_silent(server), if self.is_repeatable => {
                    Err(Failed::unanswered(&server.url))
                }
            };
            let Failed { why, progress } = match outcome {
                Ok(sent) => return self.screen(server, sent).await,
                Err(failed) => failed,
            };
            failure = format!("{why:#}");
            match progress {
                Progress::TurnedAway => turned_away += 1,
                Progress::Distrusted => return Err(Refusal::AuthoritiesChanged),
                Progress::TooEarly => return Err(Refusal::NotReady),
                Progress::BrokenBody => return Err(Refusal::BrokenBody),
                Progress::Unknown if !self.is_repeatable => {
                    let why = format!("kube-apiserver was lost during the request: {failure}");
                    return Err(Refusal::OutcomeUnknown(why));
                }
                Progress::Unsent | Progress::Unknown => failures += 1,
            }
        }
        Err(Refusal::Unreachable(failure))
    }

    /// Fails if the answer is a refusal that cannot be believed. It is the client who asks again.
    async fn screen(&self, server: &Server, sent: Sent) -> Result<Sent, Refusal> {
        let refusals = [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN];
        let needs_proof = refusals.contains(&sent.response.status()) && !self.is_proxied_write();
        match needs_proof && !server.was_ready(sent.startup).await {
            true => Err(Refusal::NotReady),
            false => Ok(sent),
        }
    }

    /// kube-apiserver refuses a write before it acts, but a pod or a node behind its proxy may refuse after.
    /// A 429 in place of that refusal would have the client write twice.
    fn is_proxied_write(&self) -> bool {
        let path = || percent_decode_str(self.head.uri.path()).decode_utf8_lossy();
        !self.head.method.is_safe() && path().split('/').any(|it| it == "proxy")
    }

    /// The lane of the HTTP/2 connections that this caller may share. kube-apiserver closes one on
    /// which a caller turns out to be unauthenticated, so a stranger could disturb all the others.
    pub fn shared_lane(&self) -> Option<Lane> {
        match self.caller {
            Credential::Certified(_) => Some(Lane::FrontProxy),
            Credential::Bearer(_) if self.is_known => Some(Lane::Bare),
            Credential::Bearer(_) | Credential::Anonymous => None,
        }
    }

    async fn attempt(
        &self,
        servers: &ApiServers,
        server: &Server,
        body: Body,
    ) -> Result<Sent, Failed> {
        server.unanswered.fetch_add(1, Relaxed);
        scopeguard::defer! { server.unanswered.fetch_sub(1, Relaxed); }
        let token = self.head.headers.get(AUTHORIZATION);
        let preparing = async {
            let shared = match self.shared_lane() {
                Some(lane) => Some(server.connection(lane).await?),
                None => None,
            };
            if let (Some(shared), Some(token)) = (&shared, token)
                && servers.checks_each_connection()
            {
                let is_ready = servers.is_ready_at(shared, token).await;
                ensure!(is_ready != Some(false), "its /readyz fails");
            }
            let mut unshared = match self.needs_http1 {
                true => Some(server.unshared_connection(shared.as_deref()).await?),
                false => None,
            };
            let head = self.head_for(server, shared.as_deref(), unshared.as_mut());
            let head = head.await?;
            let mut origin = None;
            let (connection, startup) = match (shared, &mut unshared) {
                (shared, Some(sender)) => {
                    let names = shared.as_ref().and_then(|it| it.identity_headers.as_ref());
                    let link = &mut Link::Unshared(server, sender);
                    let startup = server.startup_on(link, names, token).await;
                    if self.feeds_informer {
                        origin =
                            Some(Box::pin(server.origin_on(link, names, startup, token)).await);
                    }
                    (None, startup)
                }
                (shared, None) => {
                    let (connection, startup) = checked(server, shared, token).await?;
                    if self.feeds_informer {
                        origin =
                            Some(Box::pin(server.origin_at(&connection, startup, token)).await);
                    }
                    (Some(connection), startup)
                }
            };
            anyhow::Ok((head, connection, unshared, startup, origin))
        };
        let (head, connection, unshared, startup, origin) =
            preparing.await.map_err(Failed::unsent)?;
        let origin = origin.map(|it| Ok((servers.position_of(server), it?)));
        // One that has lost etcd may lack a right that was granted through another.
        let has_a_better = !server.is_ready.load(Relaxed) && !servers.is_none_ready();
        let startup = if has_a_better {
            Startup::Unproven
        } else {
            startup
        };
        if startup == Startup::Unproven && self.is_proxied_write() {
            let (why, progress) = (Refusal::NotReady.into(), Progress::TooEarly);
            return Err(Failed { why, progress });
        }
        // The connection may be the first to a process that has dropped the caller's authority.
        if self.shared_lane() == Some(Lane::FrontProxy)
            && servers.named_authorities.have_shrunk_since(self.judged_by)
        {
            let (why, progress) = (Refusal::AuthoritiesChanged.into(), Progress::Distrusted);
            return Err(Failed { why, progress });
        }
        let request = Request::from_parts(head, body);
        if let Some(mut sender) = unshared {
            let answer = timeout(HTTP1_PATIENCE, sender.try_send_request(request)).await;
            return Ok(Sent {
                response: answer.map_err(|_| Failed::unanswered(&server.url))??,
                connection: None,
                startup,
                origin,
            });
        }
        let connection = connection.expect("there is one connection or the other");
        let response = match self.shared_lane() {
            Some(_) => server.send_on(&connection, request).await?,
            None => server.send_exclusively(&connection, request).await?,
        };
        Ok(Sent {
            response,
            connection: Some(connection),
            startup,
            origin,
        })
    }

    async fn head_for(
        &self,
        server: &Server,
        shared: Option<&Connection>,
        unshared: Option<&mut http1::SendRequest<Body>>,
    ) -> anyhow::Result<Parts> {
        let (mut head, is_http1) = (self.head.clone(), unshared.is_some());
        // The identity comes last, so that nothing that the caller sent can remove a part of it.
        if let Credential::Certified(user) = self.caller {
            head.headers.remove(AUTHORIZATION);
            let (shared, names) = (shared.and_then(|it| Some((it, it.identity_headers.as_ref()?))))
                .expect("it is the front proxy's lane");
            let unasked = UnknownHeaders::default();
            let (mut link, unknown) = match unshared {
                Some(sender) => (Link::Unshared(server, sender), &unasked),
                None => (
                    Link::Shared(server, &shared.sender),
                    &shared.unknown_headers,
                ),
            };
            if is_http1 {
                Box::pin(names.confirm(&mut link)).await?;
            }
            unknown.screen(names, &mut link, &mut head.headers).await;
            names.write(user, &mut head.headers)?;
        }
        if is_http1 {
            (head.headers).insert(HOST, server.authority.as_str().try_into()?);
        } else {
            let path = head.uri.path_and_query().cloned();
            head.uri = server.uri(path.unwrap_or(PathAndQuery::from_static("/")));
        }
        Ok(head)
    }
}

/// The `shared` connection, or else an exclusive one, with what is known of the process at its end.
async fn checked(
    server: &Server,
    shared: Option<Arc<Connection>>,
    token: Option<&HeaderValue>,
) -> anyhow::Result<(Arc<Connection>, Startup)> {
    if let Some(shared) = shared {
        let startup = server.startup_at(&shared, token).await;
        return Ok((
            shared,
            startup.unwrap_or_else(|| server.startup_at_address()),
        ));
    }
    let exclusive = server.exclusive_connection().await?;
    Ok(match server.startup_at(&exclusive, token).await {
        Some(startup) => (exclusive, startup),
        None => (
            server.exclusive_connection().await?,
            server.startup_at_address(),
        ),
    })
}
