//! Reads the same objects at the same revision from the cache and from kube-apiserver.
//!
//! The cache is asked as a client would ask, so that what is compared is what would be sent.

use anyhow::{Context, anyhow};
use futures::future::try_join_all;
use http::header::{ACCEPT, WARNING};
use http::{HeaderValue, Request, StatusCode};
use http_body_util::BodyExt;
use serde_json::Value;
use tidemark_net::{Caller, Peer};

use super::page::Page;
use super::reason::Reason;
use crate::apiservers::{Answer, JSON, Query, Server};
use crate::memory::current_state;
use crate::{Kind, Memory};

const PROTOBUF: &str = "application/vnd.kubernetes.protobuf";
const OURSELVES: &str = "tidemark:comparison";

/// How much of a kind to compare.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    /// Its first few objects, which shows that both sides read the same keys in the same way.
    Sample,
    Whole,
}

pub enum Failure {
    /// The kind must not be served.
    Found(Reason),
    /// Nothing was learnt, because one side was busy or out of reach.
    Undecided(anyhow::Error),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Undecided(error)
    }
}

/// How kube-apiserver treats the reads of a kind, apart from the objects that it sends.
#[derive(Default)]
pub struct Conduct {
    /// The fields on which the cache could select, and kube-apiserver will not.
    pub refused_fields: Vec<String>,
    /// The `Warning` headers of its answers, which say that the kind is deprecated.
    pub warnings: Vec<HeaderValue>,
}

impl Conduct {
    /// Takes in another release's. What either one refuses must be passed on.
    pub fn merge(&mut self, other: Self) {
        self.refused_fields.extend(other.refused_fields);
        if !other.warnings.is_empty() {
            self.warnings = other.warnings;
        }
    }
}

pub struct Comparison<'a> {
    pub kind: &'a Kind,
    pub is_custom: bool,
    pub memory: &'a dyn Memory,
    pub server: &'a Server,
}

impl Comparison<'_> {
    pub async fn run(&self, extent: Extent) -> Result<Conduct, Failure> {
        let (warnings, refused_fields) = tokio::join!(self.lists(extent), self.refused_fields());
        Ok(Conduct {
            warnings: warnings?,
            refused_fields: refused_fields?,
        })
    }

    /// Tries each field, since discovery does not tell which ones a release knows.
    async fn refused_fields(&self) -> Result<Vec<String>, Failure> {
        if self.is_custom {
            return Ok(Vec::new());
        }
        // With a namespace and a name, kube-apiserver looks up one key and scans nothing.
        let list = self
            .kind
            .list_path(self.kind.namespaced.then_some("default"));
        let try_field = async |field: &String| {
            let selector = format!("metadata.name%3Dtidemark,{field}%3Dx");
            let path = format!("{list}?resourceVersion=0&fieldSelector={selector}");
            let answer = self.server.ask(Query::get(&path, JSON)).await?;
            match answer.status {
                StatusCode::BAD_REQUEST => Ok(Some(field.clone())),
                _ => sort_out(answer, &[403], Reason::Unlistable).map(|_| None),
            }
        };
        let tries = Vec::from_iter(self.kind.selectable.iter().map(try_field));
        Ok(try_join_all(tries).await?.into_iter().flatten().collect())
    }

    /// Returns the warnings that came with kube-apiserver's list.
    async fn lists(&self, extent: Extent) -> Result<Vec<HeaderValue>, Failure> {
        if self.is_custom {
            return self.lists_in(JSON, extent).await;
        }
        // Protobuf costs kube-apiserver a fraction of JSON, which follows from it field by field.
        let (in_protobuf, in_json) = tokio::join!(
            self.lists_in(PROTOBUF, extent),
            self.lists_in(JSON, Extent::Sample)
        );
        in_json?;
        match in_protobuf {
            // The cluster stores JSON. Readers that take only protobuf will be passed on one by one.
            Err(Failure::Found(Reason::Unreadable(_))) => self.lists_in(JSON, extent).await,
            outcome => outcome,
        }
    }

    async fn lists_in(&self, format: &str, extent: Extent) -> Result<Vec<HeaderValue>, Failure> {
        let limit = match extent {
            Extent::Sample => 20,
            Extent::Whole => 500,
        };
        let list = format!("{}?limit={limit}", self.kind.list_path(None));
        let before = self.memory.store_revision().await?;
        let first = self.theirs(&list, format).await?;
        let warnings = first.headers.get_all(WARNING).iter().cloned().collect();
        let mut theirs = Page::read(first).await?;
        let revision = theirs.revision;
        // A consistent list bears its etcd's current revision. This also holds for an empty kind.
        if !(before..=self.memory.store_revision().await?).contains(&revision) {
            return Err(Failure::Found(Reason::Elsewhere));
        }
        // Only now, so that kube-apiserver's part is done while a starting cache fills. A cache
        // without the default namespace looks in the wrong place, where every kind seems empty.
        if current_state(self.memory)
            .await
            .revision_of("namespaces/default")
            .is_none()
        {
            return Err(Failure::Found(Reason::Elsewhere));
        }
        // All of our side first, since a long comparison would outlast the cache's window.
        let mut path = Some(format!(
            "{list}&resourceVersion={revision}&resourceVersionMatch=Exact"
        ));
        let mut ours = Vec::new();
        while let Some(next) = path {
            let page = Page::read(self.ours(&next, format).await?).await?;
            ours.extend(page.items.iter().map(|item| item.digest));
            path = page.next_path(&list).filter(|_| extent == Extent::Whole);
        }
        let mut ours = ours.into_iter();
        loop {
            if let Some(item) = theirs
                .items
                .iter()
                .find(|item| ours.next() != Some(item.digest))
            {
                return Err(Failure::Found(Reason::Differs(item.name.clone())));
            }
            match theirs.next_path(&list).filter(|_| extent == Extent::Whole) {
                Some(next) => theirs = Page::read(self.theirs(&next, format).await?).await?,
                None if ours.len() == 0 => return Ok(warnings),
                None => {
                    return Err(Failure::Found(Reason::Differs(
                        "the end of the list".into(),
                    )));
                }
            }
        }
    }

    /// Compares the object at a key, unless it has changed again or is gone.
    pub async fn object(&self, key: &str) -> Result<(), Failure> {
        let rest = key.strip_prefix(&self.kind.prefix).unwrap_or(key);
        let path = match rest.split_once('/').filter(|_| self.kind.namespaced) {
            Some((namespace, name)) => format!("{}/{name}", self.kind.list_path(Some(namespace))),
            None => format!("{}/{rest}", self.kind.list_path(None)),
        };
        let theirs: Value = self.server.ask(Query::get(&path, JSON)).await?.json()?;
        let ours: Value = self.ours(&path, JSON).await?.json()?;
        let revision = |object: &Value| object["metadata"]["resourceVersion"].clone();
        match revision(&ours) == revision(&theirs) && ours != theirs {
            true => Err(Failure::Found(Reason::Differs(rest.to_owned()))),
            false => Ok(()),
        }
    }

    async fn theirs(&self, path: &str, format: &str) -> Result<Answer, Failure> {
        let answer = self.server.ask(Query::get(path, format)).await?;
        // Its 500 may only mean that etcd is electing a leader.
        sort_out(answer, &[400, 403, 405, 406], Reason::Unlistable)
    }

    async fn ours(&self, path: &str, format: &str) -> Result<Answer, Failure> {
        let request = Request::get(path).header(ACCEPT, format).body(());
        let (request, ()) = request
            .context("the name does not fit a path")?
            .into_parts();
        let peer = Peer::detached(Caller::new(OURSELVES, []));
        let response = self.memory.read(&peer, OURSELVES, &request).await;
        let (head, body) = response.into_parts();
        let body = body.collect().await.context("the cache broke off")?;
        let body = body.to_bytes();
        sort_out(
            Answer {
                status: head.status,
                headers: head.headers,
                body,
            },
            &[400, 406, 500],
            Reason::Unreadable,
        )
    }
}

/// Tells a lasting failure from one that says nothing about the kind.
fn sort_out(
    answer: Answer,
    lasting_codes: &[u16],
    finding: fn(String) -> Reason,
) -> Result<Answer, Failure> {
    match answer.status.as_u16() {
        200 => Ok(answer),
        code if lasting_codes.contains(&code) => Err(Failure::Found(finding(answer.complaint()))),
        _ => Err(anyhow!(answer.complaint()).into()),
    }
}
