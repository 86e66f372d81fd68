//! The headers in which a front proxy tells kube-apiserver who is calling.

use std::time::Duration;

use anyhow::{Context, ensure};
use axum::body::Body;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::HOST;
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use hyper::client::conn::{http1, http2};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::server::{Answer, JSON, Query, Server, exchange, own_message, read_whole};
use crate::caller::User;

/// Where kube-apiserver publishes its `--client-ca-file` and `--requestheader-*` flags. It comes from
/// its watch cache, so that we can still connect while etcd has no quorum.
pub(super) const SETTINGS: &str = "/api/v1/namespaces/kube-system/configmaps/extension-apiserver-authentication?resourceVersion=0";
/// Every header that kubeadm and the documentation use starts with this.
pub const USUAL_PREFIX: &str = "x-remote-";
const NOBODY: &str = "tidemark:front-proxy-check";
/// A path that no role grants to that user, or to the cache's own.
pub const FORBIDDEN_PATH: &str = "/tidemark/front-proxy-check";
/// An admission webhook that is down can hold a review, and a server's check gives a dial only 2 s.
const REVIEW_PATIENCE: Duration = Duration::from_millis(500);

/// One connection with the front proxy's certificate, or a probe's. Behind a balancer each may lead to another process.
pub enum Link<'a> {
    Shared(&'a Server, &'a http2::SendRequest<Body>),
    Unshared(&'a Server, &'a mut http1::SendRequest<Body>),
}

impl<'a> Link<'a> {
    pub fn server(&self) -> &'a Server {
        let (Self::Shared(server, _) | Self::Unshared(server, _)) = self;
        server
    }

    /// Asks whom kube-apiserver takes the sender of these headers for.
    pub async fn review(&mut self, headers: HeaderMap) -> anyhow::Result<Answer> {
        let review = json!({"apiVersion": "authentication.k8s.io/v1", "kind": "SelfSubjectReview"});
        let path = "/apis/authentication.k8s.io/v1/selfsubjectreviews";
        self.ask(Query::write(Method::POST, path, &review), headers)
            .await
    }

    pub(super) async fn ask(
        &mut self,
        query: Query<'_>,
        headers: HeaderMap,
    ) -> anyhow::Result<Answer> {
        let mut request = own_message(&query)?;
        request.headers_mut().extend(headers);
        match self {
            Self::Shared(server, sender) => {
                *request.uri_mut() = server.uri(query.path.parse()?);
                exchange(sender, request).await
            }
            Self::Unshared(server, sender) => {
                (request.headers_mut()).insert(HOST, server.authority.as_str().try_into()?);
                let answer = read_whole(async { Ok((sender.send_request(request).await?, None)) });
                let answer = answer.await?;
                sender.ready().await?;
                Ok(answer)
            }
        }
    }
}

/// The names that kube-apiserver has published, in lower case. All are removed from what the caller
/// sent. A process may read [more](super::unknown_headers), or fewer, since no name ever leaves the list.
#[derive(Debug)]
pub struct IdentityHeaders {
    users: Vec<String>,
    groups: Vec<String>,
    uids: Vec<String>,
    extra_prefixes: Vec<String>,
    /// kube-apiserver adds up the groups and the extras of all headers that it reads, so one is enough.
    /// Unless a review has shown which, all are written: to name a group twice changes no right.
    group_read: Option<String>,
    extra_prefix_read: Option<String>,
}

impl IdentityHeaders {
    /// Learns the names, and [confirms](Self::confirm) them for a new connection.
    pub(super) fn learn<'a>(
        server: &'a Server,
        sender: &'a http2::SendRequest<Body>,
    ) -> BoxFuture<'a, anyhow::Result<Self>> {
        let learning = async move {
            let settings = server.ask(Query::get(SETTINGS, JSON)).await?.json();
            let settings: Value =
                settings.context("cannot read kube-apiserver's front proxy settings")?;
            let mut names = Self::from_settings(&settings["data"])?;
            let mut link = Link::Shared(server, sender);
            names.confirm(&mut link).await?;
            names.find_those_read(&mut link).await?;
            Ok(names)
        };
        learning.boxed()
    }

    /// Fails unless the process on `link` shows that it reads the callers' groups.
    async fn find_those_read(&mut self, link: &mut Link<'_>) -> anyhow::Result<()> {
        let mark = |name: &str| format!("{NOBODY}:{name}:");
        let mut marked = HeaderMap::new();
        for (names, suffix) in [(&self.groups, ""), (&self.extra_prefixes, "key")] {
            for name in names {
                let header = HeaderName::try_from(format!("{name}{suffix}"))?;
                marked.insert(header, mark(name).try_into()?);
            }
        }
        marked.extend(self.as_nobody(HeaderMap::new())?);
        let reads_groups = match timeout(REVIEW_PATIENCE, link.review(marked)).await {
            Ok(Ok(answer)) if answer.status == StatusCode::CREATED => {
                let user = answer.json::<Value>()?["status"].to_string();
                let first_read =
                    |names: &[String]| names.iter().find(|it| user.contains(&mark(it))).cloned();
                self.group_read = first_read(&self.groups);
                self.extra_prefix_read = first_read(&self.extra_prefixes);
                self.group_read.is_some()
            }
            _ => self.does_a_group_count(link).await?,
        };
        ensure!(
            reads_groups,
            "{} reads groups from none of {:?}: it lacks --requestheader-group-headers, or has not \
             written them to the config map extension-apiserver-authentication",
            link.server().url,
            self.groups
        );
        Ok(())
    }

    /// Needs no review: kube-apiserver forbids its administrators' group nothing, so to a member it says
    /// that the path does not exist.
    async fn does_a_group_count(&self, link: &mut Link<'_>) -> anyhow::Result<bool> {
        let asking = link.ask(Query::get(FORBIDDEN_PATH, JSON), self.as_administrator()?);
        Ok(asking.await?.status == StatusCode::NOT_FOUND)
    }

    /// The headers of a made-up user whom no authorizer is asked about.
    pub(super) fn as_administrator(&self) -> anyhow::Result<HeaderMap> {
        let member = User {
            name: NOBODY.into(),
            groups: vec!["system:masters".into()],
            ..User::default()
        };
        let mut headers = HeaderMap::new();
        self.write(&member, &mut headers)?;
        Ok(headers)
    }

    /// Checks that the names are honoured on `link`. If they were not, every caller would run as
    /// whoever the certificate names.
    pub(super) async fn confirm(&self, link: &mut Link<'_>) -> anyhow::Result<()> {
        let names_nobody = |answer: &Answer| {
            matches!(answer.status, StatusCode::CREATED | StatusCode::FORBIDDEN)
                && String::from_utf8_lossy(&answer.body).contains(NOBODY)
        };
        // A refusal names the user. The review is only for servers that refuse nothing, because
        // an admission webhook that is down can fail it.
        let as_nobody = self.as_nobody(HeaderMap::new())?;
        let mut answer = link
            .ask(Query::get(FORBIDDEN_PATH, JSON), as_nobody)
            .await?;
        if !names_nobody(&answer) {
            answer = self.review_nobody(link, HeaderMap::new()).await?;
        }
        ensure!(
            names_nobody(&answer),
            "{} does not take --proxy-client-cert for a front proxy's ({}): it must come from \
             --requestheader-client-ca-file, with a name in --requestheader-allowed-names",
            link.server().url,
            answer.complaint()
        );
        Ok(())
    }

    /// Whether kube-apiserver has stopped honouring the names on `link`. It authenticates a request before
    /// it queues or authorizes it, so a slow answer or an error is no sign of that.
    pub(super) async fn are_refused(&self, link: &mut Link<'_>) -> anyhow::Result<bool> {
        let asking = link.ask(
            Query::get(FORBIDDEN_PATH, JSON),
            self.as_nobody(HeaderMap::new())?,
        );
        let answer = asking.await?;
        let names_another = answer.status == StatusCode::FORBIDDEN
            && !String::from_utf8_lossy(&answer.body).contains(NOBODY);
        Ok(answer.status == StatusCode::UNAUTHORIZED || names_another)
    }

    /// Asks whom kube-apiserver takes a made-up user for, who also sends `headers`.
    pub(super) async fn review_nobody(
        &self,
        link: &mut Link<'_>,
        headers: HeaderMap,
    ) -> anyhow::Result<Answer> {
        link.review(self.as_nobody(headers)?).await
    }

    pub(super) fn as_nobody(&self, mut headers: HeaderMap) -> anyhow::Result<HeaderMap> {
        let nobody = User {
            name: NOBODY.into(),
            ..User::default()
        };
        self.write(&nobody, &mut headers)?;
        Ok(headers)
    }

    fn from_settings(data: &Value) -> anyhow::Result<Self> {
        let list = |key: &str| {
            let text = data[key].as_str().unwrap_or("[]").to_lowercase();
            let names: Option<Vec<String>> = serde_json::from_str(&text)?;
            let mut names = names.unwrap_or_default();
            names.sort_by_key(|name| !name.starts_with(USUAL_PREFIX));
            anyhow::Ok(names)
        };
        let names = Self {
            users: list("requestheader-username-headers")?,
            groups: list("requestheader-group-headers")?,
            uids: list("requestheader-uid-headers")?,
            extra_prefixes: list("requestheader-extra-headers-prefix")?,
            group_read: None,
            extra_prefix_read: None,
        };
        ensure!(
            !names.users.is_empty() && !names.groups.is_empty(),
            "kube-apiserver needs --requestheader-client-ca-file, --requestheader-username-headers \
             and --requestheader-group-headers"
        );
        Ok(names)
    }

    pub fn includes(&self, name: &str) -> bool {
        let mut exact = self.users.iter().chain(&self.groups).chain(&self.uids);
        let mut prefixes = self.extra_prefixes.iter();
        exact.any(|known| known == name) || prefixes.any(|prefix| name.starts_with(prefix))
    }

    /// Makes `headers` name this user, and nobody else.
    pub fn write(&self, user: &User, headers: &mut HeaderMap) -> anyhow::Result<()> {
        remove_headers(headers, |name| self.includes(name));
        let mut append = |name: &str, value: &str| {
            let value = HeaderValue::from_bytes(value.as_bytes())?;
            headers.append(HeaderName::try_from(name)?, value);
            anyhow::Ok(())
        };
        // Of these, kube-apiserver takes the first that it finds.
        for name in &self.users {
            append(name, &user.name)?;
        }
        for name in self.uids.iter().filter(|_| !user.uid.is_empty()) {
            append(name, &user.uid)?;
        }
        for name in one_or_all(&self.group_read, &self.groups) {
            for group in &user.groups {
                append(name, group)?;
            }
        }
        for (key, values) in &user.extra {
            let key: String = form_urlencoded::byte_serialize(key.as_bytes()).collect();
            // kube-apiserver decodes it as a path, where a plus sign is no space.
            let key = key.replace('+', "%20");
            for prefix in one_or_all(&self.extra_prefix_read, &self.extra_prefixes) {
                for value in values {
                    append(&format!("{prefix}{key}"), value)?;
                }
            }
        }
        Ok(())
    }
}

fn one_or_all<'a>(one: &'a Option<String>, all: &'a [String]) -> &'a [String] {
    one.as_ref().map_or(all, std::slice::from_ref)
}

pub fn remove_headers(headers: &mut HeaderMap, is_unwanted: impl Fn(&str) -> bool) {
    let unwanted = headers.keys().filter(|name| is_unwanted(name.as_str()));
    for name in Vec::from_iter(unwanted.cloned()) {
        headers.remove(name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_cannot_add_to_its_identity_under_any_name_that_the_server_reads() {
        let names = IdentityHeaders::from_settings(&json!({
            "requestheader-username-headers": r#"["Who","X-Remote-User"]"#,
            "requestheader-group-headers": r#"["Teams"]"#,
            "requestheader-extra-headers-prefix": r#"["More-"]"#,
        }));
        let mut headers = HeaderMap::new();
        for name in ["who", "teams", "more-scopes", "accept"] {
            headers.insert(name, HeaderValue::from_static("forged"));
        }
        let user = User {
            name: "ann".into(),
            groups: vec!["dev".into()],
            extra: [("a/b c".into(), vec!["c".into()])].into(),
            ..User::default()
        };
        names.unwrap().write(&user, &mut headers).unwrap();
        let lines = headers
            .iter()
            .map(|(name, value)| format!("{name}={value:?}"));
        let mut lines = Vec::from_iter(lines);
        lines.sort();
        assert_eq!(
            lines.join(" "),
            r#"accept="forged" more-a%2fb%20c="c" teams="dev" who="ann" x-remote-user="ann""#
        );
    }
}
