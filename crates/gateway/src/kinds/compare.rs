//! Reads the same objects at the same revision from the cache and from kube-apiserver.
//!
//! The cache is asked as a client would ask, so that what is compared is what would be sent.

use anyhow::{Context, anyhow};
use http::header::ACCEPT;
use http::{Request, StatusCode};
use http_body_util::BodyExt;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;
use tidemark_net::{Caller, Peer};

use super::reason::Reason;
use crate::apiservers::{Answer, JSON, Query, Server};
use crate::memory::current_state;
use crate::protobuf::{fields, text, unwrap_envelope};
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

pub struct Comparison<'a> {
    pub kind: &'a Kind,
    pub is_custom: bool,
    pub memory: &'a dyn Memory,
    pub server: &'a Server,
}

impl Comparison<'_> {
    pub async fn lists(&self, extent: Extent) -> Result<(), Failure> {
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

    async fn lists_in(&self, format: &str, extent: Extent) -> Result<(), Failure> {
        let limit = match extent {
            Extent::Sample => 20,
            Extent::Whole => 500,
        };
        let list = format!("{}?limit={limit}", self.kind.list_path(None));
        let before = self.memory.store_revision().await?;
        let mut theirs = self.theirs(&list, format).await?;
        let revision = Page::parse(&theirs)?.revision;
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
        let at_revision = format!("{list}&resourceVersion={revision}&resourceVersionMatch=Exact");
        let mut ours = self.ours(&at_revision, format).await?;
        loop {
            let (our_page, their_page) = (Page::parse(&ours)?, Page::parse(&theirs)?);
            our_page.require_equal(&their_page)?;
            if extent == Extent::Sample || their_page.next.is_empty() {
                return Ok(());
            }
            let [our_next, their_next] = [our_page.next, their_page.next].map(|token| {
                let token: String = form_urlencoded::byte_serialize(token.as_bytes()).collect();
                format!("{list}&continue={token}")
            });
            (ours, theirs) = tokio::try_join!(
                self.ours(&our_next, format),
                self.theirs(&their_next, format)
            )?;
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
        sort_out(answer, Reason::Unlistable)
    }

    async fn ours(&self, path: &str, format: &str) -> Result<Answer, Failure> {
        let request = Request::get(path).header(ACCEPT, format).body(());
        let (request, ()) = request
            .context("the name does not fit a path")?
            .into_parts();
        let peer = Peer::detached(Caller::new(OURSELVES, []));
        let response = self.memory.read(&peer, OURSELVES, &request).await;
        let status = response.status();
        let body = response
            .into_body()
            .collect()
            .await
            .context("the cache broke off")?;
        let body = body.to_bytes();
        sort_out(Answer { status, body }, Reason::Unreadable)
    }
}

/// Tells a lasting failure from one that says nothing about the kind.
fn sort_out(answer: Answer, lasting: fn(String) -> Reason) -> Result<Answer, Failure> {
    match answer.status {
        StatusCode::OK => Ok(answer),
        StatusCode::BAD_REQUEST
        | StatusCode::FORBIDDEN
        | StatusCode::METHOD_NOT_ALLOWED
        | StatusCode::NOT_ACCEPTABLE
        | StatusCode::INTERNAL_SERVER_ERROR => Err(Failure::Found(lasting(answer.complaint()))),
        _ => Err(anyhow!(answer.complaint()).into()),
    }
}

/// One page of a list, in either format.
struct Page<'a> {
    revision: i64,
    /// The continue token. Empty on the last page.
    next: String,
    items: Vec<&'a [u8]>,
}

impl<'a> Page<'a> {
    fn parse(answer: &'a Answer) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct List<'a> {
            metadata: Value,
            #[serde(borrow)]
            items: Option<Vec<&'a RawValue>>,
        }
        if let Some(list) = unwrap_envelope(&answer.body) {
            return Ok(Self {
                revision: text(list, &[1, 2]).parse()?,
                next: text(list, &[1, 3]),
                items: fields(list, 2).collect(),
            });
        }
        let List { metadata, items } = serde_json::from_slice(&answer.body)?;
        let member = |name| metadata[name].as_str().unwrap_or_default();
        Ok(Self {
            revision: member("resourceVersion").parse()?,
            next: member("continue").to_owned(),
            items: (items
                .into_iter()
                .flatten()
                .map(|item| item.get().as_bytes()))
            .collect(),
        })
    }

    fn require_equal(&self, theirs: &Self) -> Result<(), Failure> {
        // The list states its items' type, which kube-apiserver does not repeat for built-in kinds.
        let as_json = |item| {
            let mut object = serde_json::from_slice::<serde_json::Map<_, _>>(item).ok()?;
            object.retain(|member, _| member != "kind" && member != "apiVersion");
            Some(Value::Object(object))
        };
        let is_same = |ours, theirs| {
            ours == theirs || as_json(ours).is_some_and(|ours| Some(ours) == as_json(theirs))
        };
        let same = self.items.iter().zip(&theirs.items);
        let same = same
            .take_while(|(ours, theirs)| is_same(**ours, **theirs))
            .count();
        let Some(&item) = theirs.items.get(same).or(self.items.get(same)) else {
            return match self.next.is_empty() == theirs.next.is_empty() {
                true => Ok(()),
                false => Err(Failure::Found(Reason::Differs(
                    "the end of the list".into(),
                ))),
            };
        };
        let [namespace, name] = match as_json(item) {
            Some(object) => ["namespace", "name"].map(|part| {
                object["metadata"][part]
                    .as_str()
                    .unwrap_or_default()
                    .to_owned()
            }),
            None => [text(item, &[1, 3]), text(item, &[1, 1])],
        };
        let object = format!("{namespace}/{name}")
            .trim_start_matches('/')
            .to_owned();
        Err(Failure::Found(Reason::Differs(object)))
    }
}
