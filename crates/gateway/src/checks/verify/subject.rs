//! One resource in one encoding, and the caches that serve it from memory.

use std::fmt::{self, Display};

use anyhow::ensure;
use http::Response;
use hyper::body::Incoming;

use super::pairing::Difference;
use crate::Kind;
use crate::checks::client::{Client, is_from_memory};

/// What is compared.
pub struct Subject<'a> {
    /// Its `has_protobuf` chooses the encoding.
    pub kind: Kind,
    pub apiserver: &'a Client,
    pub caches: Vec<&'a Client>,
}

/// Why a comparison ended before it had shown the answers equal.
pub enum Failure {
    /// The cache at this URL gave another answer.
    Differs(String, Difference),
    /// A server gave no answer to compare.
    Unverified(anyhow::Error),
}

impl Subject<'_> {
    pub async fn ask_apiserver(&self, query: &str) -> anyhow::Result<Response<Incoming>> {
        let response = ask(self.apiserver, &self.kind, query).await?;
        ensure!(
            !is_from_memory(&response),
            "{} is a cache: name a kube-apiserver with --apiserver",
            self.apiserver.url
        );
        Ok(response)
    }

    /// An answer that the cache has passed on is kube-apiserver's own, and would prove nothing.
    pub async fn ask_cache(
        &self,
        cache: &Client,
        query: &str,
    ) -> anyhow::Result<Response<Incoming>> {
        let response = ask(cache, &self.kind, query).await?;
        let is_its_own = is_from_memory(&response);
        ensure!(is_its_own, "{} passed the request on", cache.url);
        Ok(response)
    }
}

pub async fn ask(server: &Client, kind: &Kind, query: &str) -> anyhow::Result<Response<Incoming>> {
    let path = format!("{}?{query}", kind.list_path(None));
    server.open(&path, kind.accept()).await
}

/// Names the `cache` at this URL as the one with a difference.
pub fn at(cache: &str) -> impl Fn(Difference) -> Failure {
    move |difference| Failure::Differs(cache.into(), difference)
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Unverified(error)
    }
}

impl Display for Subject<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (resource, version) = self.kind.name();
        let encoding = match self.kind.has_protobuf {
            true => "protobuf",
            false => "JSON",
        };
        write!(formatter, "{resource} {version} in {encoding}")
    }
}
