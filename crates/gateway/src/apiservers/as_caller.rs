//! Sends a request under a caller's own identity, and tries again where that is safe.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{bail, ensure};
use axum::body::Body;
use http::header::{AUTHORIZATION, HOST};
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderValue, Request, Response};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use tokio::time::timeout;

use super::failure::{Failed, MAX_TURNED_AWAY, Progress};
use super::front_proxy::Link;
use super::server::{own_message, read_whole};
use super::unknown_headers::UnknownHeaders;
use super::{Answer, ApiServers, Connection, Lane, Query, Server, Subjects};
use crate::caller::Credential;
use crate::refusal::Refusal;
use crate::replay::Replayable;

/// Beyond one for each server, because a server that is up may have just closed a connection.
const EXTRA_ATTEMPTS: usize = 3;
/// HTTP/1.1 has no pings to show that a process behind a balancer has frozen. One that runs gives up
/// on a request after 60 s by default.
const HTTP1_PATIENCE: Duration = Duration::from_secs(70);

/// A response, and the HTTP/2 connection on which it occupies a stream until its body ends.
pub type Sent = (Response<Incoming>, Option<Arc<Connection>>);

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
}

impl ApiServers {
    /// Asks a question in the caller's name. A token travels only in its header, because
    /// admission webhooks are shown the body.
    pub async fn ask_as(
        &self,
        caller: &Credential,
        is_known: bool,
        query: Query<'_>,
    ) -> anyhow::Result<Answer> {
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
        };
        // A process that has lost etcd goes on allowing what has been revoked since, while memory may have
        // newer objects from another. The reviews of a token or of a path show nobody any object.
        let must_reach_etcd = self.is_api_only()
            && (query.body).is_some_and(|it| it["spec"]["resourceAttributes"].is_object());
        let asking = async {
            for _ in 0..=EXTRA_ATTEMPTS {
                let sent = request.send(self, own_message(&query)?.into_body()).await?;
                let connection = sent.1.as_ref().expect("it does not need HTTP/1.1");
                if !must_reach_etcd
                    || !sent.0.status().is_success()
                    || self.reaches_etcd_at(connection).await?
                {
                    return Ok(sent);
                }
            }
            bail!("no kube-apiserver that answered is known to reach etcd")
        };
        read_whole(asking).await
    }
}

impl AsCaller<'_> {
    pub async fn send(&self, servers: &ApiServers, body: Body) -> Result<Sent, Refusal> {
        servers.ensure_some_left().await?;
        let body = Replayable::new(body);
        let mut order = Vec::from_iter(servers.in_turn());
        // The one that owes the fewest answers comes first, so a frozen one soon gets no more.
        order.sort_by_cached_key(|it| (!it.is_ready.load(Relaxed), it.unanswered.load(Relaxed)));
        let (mut failure, mut failures, mut turned_away) = (String::new(), 0, 0);
        while failures < order.len() + EXTRA_ATTEMPTS
            && turned_away < MAX_TURNED_AWAY
            && let Some(body) = body.replay()
        {
            let server = order[failures % order.len()];
            let Failed { why, progress } = match self.attempt(servers, server, body).await {
                Ok(sent) => return Ok(sent),
                Err(failed) => failed,
            };
            failure = format!("{why:#}");
            match progress {
                Progress::TurnedAway => turned_away += 1,
                Progress::Distrusted => return Err(Refusal::AuthoritiesChanged),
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
        let preparing = async {
            let shared = match self.shared_lane() {
                Some(lane) => Some(server.connection(lane).await?),
                None => None,
            };
            if let (Some(shared), Some(token)) = (&shared, self.head.headers.get(AUTHORIZATION))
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
            let connection = match shared {
                None if unshared.is_none() => Some(server.exclusive_connection().await?),
                shared => shared,
            };
            anyhow::Ok((head, connection, unshared))
        };
        let (head, connection, unshared) = preparing.await.map_err(Failed::unsent)?;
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
            return Ok((answer.map_err(|_| Failed::unanswered(&server.url))??, None));
        }
        let connection = connection.expect("there is one connection or the other");
        let response = match self.shared_lane() {
            Some(_) => server.send_on(&connection, request).await?,
            None => server.send_exclusively(&connection, request).await?,
        };
        Ok((response, Some(connection)))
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
