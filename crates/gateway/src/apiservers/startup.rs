//! Tells whether kube-apiserver's refusal of a caller can be believed.
//!
//! A process that has just started answers before it has read its RBAC objects and tokens, and refuses
//! whoever they would let in. So a refusal counts only from a process that was ready, but for etcd, before
//! it got the request. A process never starts twice, so each connection is asked until it has passed once,
//! and real refusals cost nothing more. See journal/bugs/starting_apiserver_forbids_reads.md.

use std::future::ready;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderValue, StatusCode};
use tokio::time::timeout;

use super::front_proxy::{IdentityHeaders, Link};
use super::health::{CHECK_TIMEOUT, READYZ_BUT_FOR_ETCD};
use super::{Connection, Reach, Server};
use crate::rounds::Rounds;

/// What is known of a process when it is sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Startup {
    Done,
    /// It is not ready, or has not said so.
    Unproven,
    /// Its connection cannot be asked, since the caller is not authenticated and kube-apiserver would
    /// close it. Its address was ready, and [`Server::processes_met`] was this.
    OnlyAddressIsReady(usize),
}

/// Asks the process at the end of one connection.
#[derive(Default)]
pub(super) struct StartupCheck {
    has_passed: AtomicBool,
    has_failed: AtomicBool,
    rounds: Rounds<(), Option<StatusCode>>,
}

impl StartupCheck {
    pub fn note_ready(&self) {
        self.has_passed.store(true, Relaxed);
    }

    /// Whether it has said that it is not ready, although its address was. Behind a balancer, the next
    /// dial may find a better one.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }
}

impl Server {
    /// For a request on `connection`, whose caller may have a `token`. `None` if kube-apiserver has
    /// rejected that token, and so is about to close the connection.
    pub(super) async fn startup_at(
        &self,
        connection: &Connection,
        token: Option<&HeaderValue>,
    ) -> Option<Startup> {
        let check = &connection.startup;
        if check.has_passed.load(Relaxed) {
            return Some(Startup::Done);
        }
        let Some(headers) = self.asker(connection.identity_headers.as_ref(), token) else {
            return Some(self.startup_at_address());
        };
        let asking = async |()| {
            if check.has_passed.load(Relaxed) {
                return Some(StatusCode::OK);
            }
            let status = ask(&mut Link::Shared(self, &connection.sender), headers).await;
            (check.has_passed).fetch_or(status == Some(StatusCode::OK), Relaxed);
            let is_unready = status.is_some_and(|it| it.is_server_error());
            (check.has_failed).fetch_or(is_unready && self.is_ready.load(Relaxed), Relaxed);
            status
        };
        match Box::pin(check.rounds.share((), ready(()), asking)).await {
            Some(StatusCode::OK) => Some(Startup::Done),
            Some(StatusCode::UNAUTHORIZED) => None,
            _ => Some(Startup::Unproven),
        }
    }

    /// The same for an HTTP/1.1 connection, which has `names` if it shows the front proxy's certificate.
    pub(super) async fn startup_on(
        &self,
        link: &mut Link<'_>,
        names: Option<&IdentityHeaders>,
        token: Option<&HeaderValue>,
    ) -> Startup {
        let Some(headers) = self.asker(names, token) else {
            return self.startup_at_address();
        };
        match Box::pin(ask(link, headers)).await {
            Some(StatusCode::OK) => Startup::Done,
            Some(StatusCode::UNAUTHORIZED) => self.startup_at_address(),
            _ => Startup::Unproven,
        }
    }

    pub(super) fn startup_at_address(&self) -> Startup {
        let processes_met = self.processes_met.load(Relaxed);
        match self.is_ready.load(Relaxed) || *self.reach.lock() == Reach::WithoutStore {
            true => Startup::OnlyAddressIsReady(processes_met),
            false => Startup::Unproven,
        }
    }

    /// Whether a refusal counts that has just come, for a request that was sent at `startup`.
    pub(super) async fn was_ready(&self, startup: Startup) -> bool {
        match startup {
            Startup::Done => true,
            Startup::Unproven => false,
            // The last check of the address may have been of an earlier process.
            Startup::OnlyAddressIsReady(processes_met) => {
                let asking = async |()| {
                    let answer = timeout(CHECK_TIMEOUT, self.ask(READYZ_BUT_FOR_ETCD)).await;
                    matches!(answer, Ok(Ok(it)) if it.status == StatusCode::OK)
                };
                Box::pin(self.checks_after_refusals.share((), ready(()), asking)).await
                    && self.processes_met.load(Relaxed) == processes_met
            }
        }
    }

    /// The headers that authenticate the question. A cache with a certificate has no token of its own
    /// for the connections that show none.
    pub(super) fn asker(
        &self,
        names: Option<&IdentityHeaders>,
        token: Option<&HeaderValue>,
    ) -> Option<HeaderMap> {
        if let Some(names) = names {
            return names.as_administrator().ok();
        }
        let credentials = self.credentials.load();
        let token = credentials.own_headers.get(AUTHORIZATION).or(token)?;
        Some(HeaderMap::from_iter([(AUTHORIZATION, token.clone())]))
    }
}

async fn ask(link: &mut Link<'_>, headers: HeaderMap) -> Option<StatusCode> {
    let answer = timeout(CHECK_TIMEOUT, link.ask(READYZ_BUT_FOR_ETCD, headers)).await;
    Some(answer.ok()?.ok()?.status)
}
