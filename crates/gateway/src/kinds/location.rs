//! Checks that kube-apiserver keeps a kind in the store that the cache follows, under its prefix.
//!
//! If it did not, the kind would look quiet for ever, and stale objects would pass as consistent.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, anyhow};
use futures::future::try_join_all;
use http::header::WARNING;
use http::{HeaderValue, StatusCode};
use serde_json::Value;

use super::hedge::hedged;
use super::reason::Reason;
use super::wire::Wire;
use super::{Shared, string};
use crate::Kind;
use crate::apiservers::{JSON, Pinned, Query, Server};
use crate::attributes::Attributes;
use crate::memory::current_state;

pub const DEFAULT_NAMESPACE_KEY: &str = "namespaces/default";
/// A list of this many pods costs kube-apiserver a third of a second.
const LARGE_KIND_OBJECTS: u64 = 10_000;

/// Why a kind cannot be followed at one server.
pub enum Failure {
    /// It must be passed on for now.
    Found(Reason),
    /// The server does not answer.
    Unanswered(anyhow::Error),
    /// The server answers, but not with what was asked for.
    Refused(anyhow::Error),
    /// The store does not answer.
    Unproven(anyhow::Error),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Unanswered(error)
    }
}

impl Failure {
    /// Tells a lasting refusal from one that says nothing about the kind.
    pub fn unless_ok(status: StatusCode, verb: &str, server: &Server) -> Result<(), Self> {
        Err(match status.as_u16() {
            200 => return Ok(()),
            // A starting server refuses what it will soon allow.
            404 if server.is_ready.load(Relaxed) => Self::Found(Reason::NotServed),
            400 | 403 | 405 | 406 if server.is_ready.load(Relaxed) => {
                Self::Found(Reason::Unlistable(format!("its {verb} got {status}")))
            }
            _ => Self::Refused(anyhow!("a {verb} got {status}")),
        })
    }
}

/// The fields of objects and of a list's options that the cache could serve, and kube-apiserver will not.
#[derive(Default)]
pub struct RefusedFields {
    in_selectors: Vec<String>,
    /// That option needs the gate `WatchList`.
    send_initial_events: bool,
}

impl RefusedFields {
    pub fn are_named_in(&self, read: &Attributes) -> bool {
        self.in_selectors.iter().any(|it| read.selects_on(it))
            || self.send_initial_events && read.names_initial_events
    }
}

/// How kube-apiserver treats the reads of a kind, apart from the objects that it sends.
#[derive(Default)]
pub struct Conduct {
    pub refused_fields: RefusedFields,
    /// The `Warning` headers of its answers, which say that the kind is deprecated.
    pub warnings: Vec<HeaderValue>,
    /// Whether listing the kind would take much from watchers that are resuming.
    pub is_large: bool,
}

/// What one server has said about a kind.
pub struct Location {
    /// Both the server and the kind's etcd have reached it.
    pub revision: i64,
    /// About how many there are.
    pub objects: u64,
    pub conduct: Conduct,
}

/// Fails unless `source` keeps the kind in the store.
pub async fn locate(shared: &Shared, kind: &Kind, source: &Pinned) -> Result<Location, Failure> {
    let (mut location, refused) = tokio::try_join!(
        look_in(None, shared, kind, source),
        refused_fields(kind, source.server())
    )?;
    location.conduct.refused_fields = refused;
    Ok(location)
}

/// The same, but it finds out nothing else. Even with a limit, kube-apiserver walks all keys that a list
/// covers, which takes 35 ms for 100,000. So this lists one namespace.
pub async fn find_in_store(shared: &Shared, kind: &Kind, source: &Pinned) -> Result<(), Failure> {
    let namespace = kind.namespaced.then_some("default");
    look_in(namespace, shared, kind, source).await.map(drop)
}

async fn look_in(
    namespace: Option<&str>,
    shared: &Shared,
    kind: &Kind,
    source: &Pinned,
) -> Result<Location, Failure> {
    let store_revision = async || (shared.memory.store_revision().await).map_err(Failure::Unproven);
    let before = store_revision().await?;
    let location = first_object(namespace, kind, source).await?;
    match (before..=store_revision().await?).contains(&location.revision) {
        true => Ok(location),
        false => Err(Failure::Found(Reason::Elsewhere)),
    }
}

/// Whether `source` keeps namespaces in the store, and then again shows the kind not to be there. That
/// rules out what only looks like an override: a restore during the first look, or a kube-apiserver that is
/// still on the etcd which the store was copied from.
pub async fn confirm_override(shared: &Shared, kind: &Kind, source: &Pinned) -> bool {
    let (memory, restores) = (&shared.memory, shared.memory.restores());
    look_in(None, shared, &Kind::namespaces(), source).await.is_ok()
        && matches!(
            look_in(None, shared, kind, source).await,
            Err(Failure::Found(Reason::Elsewhere))
        )
        && memory.restores() == restores
        // After a rollback, kube-apiserver's watch cache is ahead of its own etcd.
        && !memory.validity().await.verdict.expires_revisions()
}

/// Lists one object. That bears the current revision of the kind's etcd, even if the kind is empty.
async fn first_object(
    namespace: Option<&str>,
    kind: &Kind,
    source: &Pinned,
) -> Result<Location, Failure> {
    // With a limit and no selector, it is answered even while the server's own cache fills.
    let path = format!("{}?limit=1", kind.list_path(namespace));
    let (response, _connection) =
        hedged(|| source.open_stream(Query::get(&path, kind.accept()))).await?;
    Failure::unless_ok(response.status(), "list", source.server())?;
    let warnings = Vec::from_iter(response.headers().get_all(WARNING).iter().cloned());
    let page = Wire::new(response).page().await.map_err(Failure::Refused)?;
    let (revision, objects) = (page.revision, page.remaining);
    page.items().await?;
    let conduct = Conduct {
        warnings,
        is_large: objects >= LARGE_KIND_OBJECTS,
        ..Conduct::default()
    };
    Ok(Location {
        revision,
        objects,
        conduct,
    })
}

async fn refuses_streamed_lists(kind: &Kind, server: &Server) -> anyhow::Result<bool> {
    // Without `resourceVersionMatch` it is invalid in any case, so it opens no watch. The refusal gives all its reasons.
    let path = kind.list_path(None)
        + "?watch=true&sendInitialEvents=true&timeoutSeconds=1&fieldSelector=metadata.name%3Dtidemark";
    let answer = server.ask(Query::get(&path, JSON)).await?;
    Ok(String::from_utf8_lossy(&answer.body).contains("WatchList feature gate"))
}

/// Tries each field, since discovery does not tell which ones a release knows.
pub async fn refused_fields(kind: &Kind, server: &Server) -> Result<RefusedFields, Failure> {
    // With a namespace and a name, kube-apiserver looks up one key and scans nothing.
    let list = kind.list_path(kind.namespaced.then_some("default"));
    let try_field = async |field: &String| {
        let escaped = String::from_iter(form_urlencoded::byte_serialize(field.as_bytes()));
        let selector = format!("metadata.name%3Dtidemark,{escaped}%3Dx");
        let path = format!("{list}?resourceVersion=0&fieldSelector={selector}");
        let answer = server.ask(Query::get(&path, JSON)).await?;
        anyhow::Ok((answer.status == StatusCode::BAD_REQUEST).then(|| field.clone()))
    };
    let tries = Vec::from_iter(kind.selectable.iter().map(try_field));
    let (tried, send_initial_events) =
        tokio::try_join!(try_join_all(tries), refuses_streamed_lists(kind, server))?;
    Ok(RefusedFields {
        in_selectors: tried.into_iter().flatten().collect(),
        send_initial_events,
    })
}

/// Whether the cache holds kube-apiserver's own default namespace. Under another prefix it has
/// none or another cluster's, although the revisions agree. This waits for a state.
pub async fn shares_prefix(shared: &Shared) -> anyhow::Result<bool> {
    // The namespace may be written between the two reads.
    for _ in 0..3 {
        drop(current_state(&*shared.memory).await);
        let query = Query::get("/api/v1/namespaces/default", JSON);
        let theirs: Value = hedged(|| shared.servers.ask(query.clone())).await?.json()?;
        shared.memory.prove_fresh().await?;
        let state = shared.memory.state().context("the cache has no state")?;
        let ours = state.revision_of(DEFAULT_NAMESPACE_KEY);
        if ours == Some(string(&theirs["metadata"]["resourceVersion"]).parse()?) {
            return Ok(true);
        }
    }
    Ok(false)
}
