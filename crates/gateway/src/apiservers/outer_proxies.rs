//! Front proxies that stand before the cache, such as a balancer that ends TLS and names its caller
//! in headers.
//!
//! kube-apiserver publishes which ones it believes, but never takes an authority or a name off that
//! list. So an authority counts only if it also signs the cache's own proxy certificate, which
//! a running kube-apiserver is known to accept. A name counts only if it is the cache's own, or the
//! operator has given it too. Of several headers for one purpose, only those count that a review
//! shows to be read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use percent_encoding::percent_decode_str;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde_json::Value;
use tidemark_net::{Authorities, Chain, PemFile, Subject};

use tokio::time::timeout;

use super::front_proxy::{Link, USUAL_PREFIX};
use super::{ApiServers, Connection, Lane, Server};
use crate::caller::User;

const MARK: &str = "tidemark:header-check";
const PATIENCE: Duration = Duration::from_secs(2);

pub struct OuterProxies {
    authorities: Authorities,
    /// None if kube-apiserver takes any name.
    names: Option<Vec<String>>,
    user_headers: Vec<String>,
    uid_headers: Vec<String>,
    group_headers: Vec<String>,
    extra_prefixes: Vec<String>,
    /// On it a process has taken the cache for a front proxy. One that takes its place may not.
    confirmed_on: Option<Arc<Connection>>,
}

impl OuterProxies {
    /// `published` is the data of kube-apiserver's config map, and `own` the cache's proxy certificate.
    pub fn new(published: &Value, own: Option<&Chain>, declared_names: &[String]) -> Self {
        let text = |key: &str| published[format!("requestheader-{key}")].as_str();
        let list = |key| -> Vec<String> {
            serde_json::from_str(text(key).unwrap_or_default()).unwrap_or_default()
        };
        let headers = |key| Vec::from_iter(list(key).iter().map(|name| name.to_lowercase()));
        let pem = text("client-ca-file").unwrap_or_default();
        let file = PemFile::new("requestheader-client-ca-file".into(), pem.into());
        let mut roots = file.certificates().unwrap_or_default();
        roots.retain(|root| own.is_some_and(|own| signs(root, own)));
        let (mut names, own_name) = (list("allowed-names"), own.and_then(name_of));
        let is_restricted = !names.is_empty();
        names.retain(|name| own_name.as_ref() == Some(name) || declared_names.contains(name));
        Self {
            authorities: Authorities::new(&roots),
            names: is_restricted.then_some(names),
            user_headers: headers("username-headers"),
            uid_headers: headers("uid-headers"),
            group_headers: headers("group-headers"),
            extra_prefixes: headers("extra-headers-prefix"),
            confirmed_on: None,
        }
    }

    /// Checks these settings at the first server that takes the cache for a front proxy.
    pub async fn confirm(&mut self, servers: &ApiServers) {
        // Without an authority no proxy is believed anyway.
        if self.authorities.is_empty() {
            return;
        }
        for server in Vec::from_iter(servers.in_turn()) {
            // The certificate was accepted when this was dialled, but its authority can be dropped at any time.
            let Ok(Ok(connection)) = timeout(PATIENCE, server.connection(Lane::FrontProxy)).await
            else {
                continue;
            };
            let identity = (connection.identity_headers.as_ref()).expect("its lane has them");
            let mut link = Link::Shared(server, &connection.sender);
            let is_refused = timeout(PATIENCE, identity.are_refused(&mut link)).await;
            if !matches!(is_refused, Ok(Ok(true))) {
                self.confirmed_on = Some(connection);
                return self.drop_unread_headers(server).await;
            }
        }
    }

    /// Whether the process that confirmed them still runs, and the cache has the same certificate.
    pub fn is_confirmed(&self, servers: &ApiServers) -> bool {
        self.confirmed_on.as_ref().is_some_and(|connection| {
            !connection.sender.is_closed()
                && Arc::ptr_eq(&connection.credentials, &servers.credentials.load())
        })
    }

    /// Leaves out the headers that `server` no longer reads, since a proxy may have stopped removing
    /// those from its clients' requests. If it gives no answer, only the usual ones stay.
    async fn drop_unread_headers(&mut self, server: &Server) {
        let lists = [
            (&mut self.user_headers, "", true),
            (&mut self.uid_headers, "", false),
            (&mut self.group_headers, "", false),
            (&mut self.extra_prefixes, "key", false),
        ];
        let several = lists.into_iter().filter(|(names, ..)| names.len() > 1);
        let checks = several.map(async |(names, suffix, names_the_user)| {
            let ask = |name| {
                timeout(
                    PATIENCE,
                    reads(server, format!("{name}{suffix}"), names_the_user),
                )
            };
            let mut answers = join_all(Vec::from_iter(names.iter().map(ask)))
                .await
                .into_iter();
            names.retain(|name| match answers.next() {
                Some(Ok(Ok(is_read))) => is_read,
                _ => name.starts_with(USUAL_PREFIX),
            });
        });
        join_all(Vec::from_iter(checks)).await;
    }

    /// The user that `headers` name, if `chain` is a front proxy's.
    pub fn caller(&self, chain: &Chain, headers: &HeaderMap) -> Option<User> {
        let name = text_of(first_value(headers, &self.user_headers)?)?;
        self.authorities.vouch_for(chain, UnixTime::now()).ok()?;
        if let Some(names) = &self.names {
            names.contains(&name_of(chain)?).then_some(())?;
        }
        let groups = self.group_headers.iter().flat_map(|it| headers.get_all(it));
        let groups = groups.filter(|value| !value.is_empty()).map(text_of);
        let mut extra = BTreeMap::<_, Vec<_>>::new();
        for prefix in &self.extra_prefixes {
            for (header, value) in headers {
                if let Some(key) = header.as_str().strip_prefix(prefix) {
                    let key = percent_decode_str(key).decode_utf8().ok()?.into_owned();
                    extra.entry(key).or_default().push(text_of(value)?);
                }
            }
        }
        let user = User {
            name,
            uid: first_value(headers, &self.uid_headers).map_or(Some(String::new()), text_of)?,
            groups: groups.collect::<Option<_>>()?,
            extra,
            bound_to: Vec::new(),
        };
        Some(user.authenticated())
    }
}

/// Whether `server` takes a part of an identity from this header. The question has a connection of
/// its own, because kube-apiserver closes one on which it finds no user.
async fn reads(server: &Server, name: String, names_the_user: bool) -> anyhow::Result<bool> {
    let connection = server.new_connection(Lane::FrontProxy).await?;
    let identity = (connection.identity_headers.as_ref()).context("it is another lane")?;
    let mut headers = match names_the_user {
        true => HeaderMap::new(),
        false => identity.as_nobody(HeaderMap::new())?,
    };
    headers.insert(HeaderName::try_from(name)?, HeaderValue::from_static(MARK));
    let answer = Link::Shared(server, &connection.sender)
        .review(headers)
        .await?;
    if answer.status == StatusCode::UNAUTHORIZED {
        return Ok(false);
    }
    Ok(answer.json::<Value>()?["status"].to_string().contains(MARK))
}

pub fn signs(root: &CertificateDer, chain: &Chain) -> bool {
    let alone = Authorities::new(std::slice::from_ref(root));
    alone.vouch_for(chain, UnixTime::now()).is_ok()
}

pub fn name_of(chain: &Chain) -> Option<String> {
    Some(Subject::of(chain.leaf()).ok()?.common_name)
}

fn first_value<'a>(headers: &'a HeaderMap, names: &[String]) -> Option<&'a HeaderValue> {
    let mut values = names.iter().filter_map(|name| headers.get(name));
    values.find(|value| !value.is_empty())
}

fn text_of(value: &HeaderValue) -> Option<String> {
    String::from_utf8(value.as_bytes().to_vec()).ok()
}
