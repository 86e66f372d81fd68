//! Decides which passed-on resumes are counted, and keeps lists off the revisions that fail the count.
//!
//! A client that is told "too old" lists again. If that list had the same revision, as it would in a
//! quiet cluster, the client would go round in circles. See journal/counting-a-resume.md.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use bytes::Bytes;
use futures::FutureExt;
use http::request::Parts;
use http::{Method, Request, StatusCode};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tidemark_kube::Expiry;
use tokio::time::{sleep, timeout};

use crate::apiservers::{ApiServers, JSON, Query};
use crate::attributes::{Attributes, Verb, continue_token, option};
use crate::fallback::without_revision;
use crate::kinds::Routes;
use crate::memory::{SharedMemory, group_path};
use crate::passed_watch::{MAX_CHECKED_OBJECTS, METADATA, Resume, list_of};
use crate::rounds::Rounds;
use crate::visit::Visit;

/// The only object that the cache may write. deploy/kubernetes/rights.yaml names it.
const MARKER: &str = "tidemark-resume-point";
const MARKER_NAMESPACE: &str = "kube-system";
const MISSING_RIGHT: &str = "the cache may not write the event kube-system/tidemark-resume-point, so \
    watches of events can keep getting 410; run `kubectl apply -f deploy/kubernetes/rights.yaml`";
/// How long a "too old" is held back.
const PATIENCE: Duration = Duration::from_secs(3);
/// Between attempts to write an event that kube-apiserver has forbidden.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub struct ResumePoints {
    memory: SharedMemory,
    servers: Arc<ApiServers>,
    routes: Arc<Routes>,
    /// By the path of a kind's list, and the revision to get past.
    attempts: Rounds<(String, i64), ()>,
    /// By the path of a kind's list: the last revision at which its store stood still, and whether that
    /// is known to have changed at most one of its objects.
    compared: Mutex<HashMap<String, (i64, bool)>>,
    /// By the path of a kind's list: a refused revision that kube-apiserver's watch cache has not passed.
    /// On Kubernetes 1.29, only a write of that kind moves it on.
    stuck_at: Mutex<HashMap<String, i64>>,
    /// By the same path: where that watch cache stands.
    watch_cache_probes: Rounds<String, Option<i64>>,
    /// The revision whose event kube-apiserver has forbidden, until it takes one.
    forbidden: Mutex<Option<i64>>,
}

impl ResumePoints {
    pub fn new(memory: SharedMemory, servers: Arc<ApiServers>, routes: Arc<Routes>) -> Self {
        Self {
            memory,
            servers,
            routes,
            attempts: Rounds::default(),
            compared: Mutex::default(),
            stuck_at: Mutex::default(),
            watch_cache_probes: Rounds::default(),
            forbidden: Mutex::default(),
        }
    }

    /// Call it before `request` is passed on. If that is a list, a watch can then follow it.
    pub async fn prepare_list(&self, &Visit { request, watch, .. }: &Visit<'_>) {
        let lists = watch.is_none_or(|watch| watch.begins_with_state)
            && request.method == Method::GET
            && continue_token(request).is_none();
        let may_be_in_store = |kind| self.routes.shares_revisions(&kind) != Some(false);
        if lists && kind_of(request).is_some_and(may_be_in_store) {
            self.memory.leave_split_revision().await;
        }
    }

    /// Call it before a client is told that `revision` is too old.
    pub async fn note_refusal(&self, kind: &Attributes, revision: i64) {
        let list = list_path(kind);
        // Events have no watch cache.
        if !is_events(kind) && self.watch_cache_revision(&list).await == Some(revision) {
            self.stuck_at.lock().insert(list, revision);
        }
    }

    /// The consistent list to pass on, if `request` would get a refused revision again. It must not
    /// ask for an exact one.
    pub async fn avoid_refused_revision(&self, request: &Parts) -> Option<Parts> {
        let least: i64 = option(request, "resourceVersion")?.parse().ok()?;
        let list = list_path(&kind_of(request).filter(|_| request.method == Method::GET)?);
        let refused = *self.stuck_at.lock().get(&list)?;
        if self.watch_cache_revision(&list).await != Some(refused) {
            // This list stays consistent, since it may go to another kube-apiserver.
            self.stuck_at.lock().remove(&list);
        }
        without_revision(request)
            .filter(|_| (0..=refused).contains(&least) && !self.memory.has_lost_touch())
    }

    async fn watch_cache_revision(&self, list: &str) -> Option<i64> {
        // A watch cache ignores the limit, so a selector keeps the answer small.
        let path = format!("{list}?resourceVersion=0&fieldSelector=metadata.name%3D{MARKER}");
        let probe = |()| async {
            let answer = self.servers.ask(Query::get(&path, JSON)).await.ok()?;
            let page: Value = answer.json().ok()?;
            page["metadata"]["resourceVersion"].as_str()?.parse().ok()
        };
        let probing = self
            .watch_cache_probes
            .share(list.to_owned(), async {}, probe);
        timeout(PATIENCE, probing).await.ok()?
    }

    /// For a watch that resumes from a revision which may hold several of its events.
    pub fn resume_of(self: &Arc<Self>, &Visit { request, watch, .. }: &Visit) -> Option<Resume> {
        // A cache that writes nothing could not get its client past a revision that fails the count.
        watch.filter(|watch| !watch.begins_with_state && !self.servers.is_api_only())?;
        let revision = option(request, "resourceVersion").filter(|it| !it.starts_with('+'))?;
        // Nothing is written at revision 1, and a watch from 0 would begin with the state.
        let revision = revision.parse().ok().filter(|revision| *revision > 1)?;
        let kind = kind_of(request)?;
        // A server refuses the revision before its own first list, so a needless count can cost a relist.
        if self.routes.shares_revisions(&kind) == Some(true)
            && self.memory.is_single_change(revision)
            || self.compared.lock().get(&list_path(&kind)) == Some(&(revision, true))
        {
            return None;
        }
        let this = self.clone();
        let expire = Arc::new(move |content_type, was_refused| {
            let (this, kind) = (this.clone(), kind.clone());
            async move {
                this.expire(&kind, revision, content_type, was_refused)
                    .await
            }
            .boxed()
        });
        Some(Resume { revision, expire })
    }

    async fn expire(
        &self,
        kind: &Attributes,
        revision: i64,
        content_type: &str,
        was_refused: bool,
    ) -> Bytes {
        let attempt = |()| async {
            if let Err(why) = self.get_past(kind, revision).await {
                let resource = kind.resource();
                tracing::warn!(%why, resource, revision, "cannot get past a revision that watches cannot resume from, so their clients list again until the next write");
            }
        };
        let question = (list_path(kind), revision);
        _ = timeout(PATIENCE, self.attempts.share(question, async {}, attempt)).await;
        let why = format!(
            "too old resource version: {revision} changed several of the watched objects at once, and the client may have only some of them"
        );
        let (cause, noted) = match was_refused {
            true => (
                Expiry::Window,
                format!("kube-apiserver refused a resume from {revision}"),
            ),
            false => (Expiry::SplitRevision, why.clone()),
        };
        self.memory.note_expiry(cause, noted);
        self.memory.expiry_event(content_type, why)
    }

    async fn get_past(&self, kind: &Attributes, revision: i64) -> anyhow::Result<()> {
        let list = &list_path(kind);
        self.memory.leave_split_revision().await;
        // A consistent list may also bring kube-apiserver's watch cache up to etcd's revision.
        let first = format!("{list}?limit=1");
        let page: Value = self.servers.ask(Query::get(&first, JSON)).await?.json()?;
        let current = page["metadata"]["resourceVersion"].as_str();
        if current != Some(&revision.to_string()) {
            self.note_refusal(kind, revision).await;
            Ok(())
        } else if is_events(kind) {
            // Events have an etcd of their own, in which only an event makes a revision.
            self.write_marker(revision).await
        } else {
            self.compare_lists(list, revision).await
        }
    }

    /// Counts the changes of `revision` without a watch, which a server that started there refuses.
    async fn compare_lists(&self, list: &str, revision: i64) -> anyhow::Result<()> {
        if (self.compared.lock().get(list)).is_some_and(|&(last, _)| last == revision) {
            return Ok(());
        }
        let before = self.versions_at(list, revision - 1).await?;
        let after = self.versions_at(list, revision).await?;
        let is_single = before.zip(after).is_some_and(|(before, after)| {
            let changed = before.symmetric_difference(&after);
            HashSet::<_>::from_iter(changed.map(|[namespace, name, _]| (namespace, name))).len()
                <= 1
        });
        (self.compared.lock()).insert(list.to_owned(), (revision, is_single));
        ensure!(is_single, "it may have changed several objects");
        Ok(())
    }

    /// Each object's namespace, name and revision. `None` if there are too many, or the server has
    /// no exact lists.
    async fn versions_at(
        &self,
        list: &str,
        revision: i64,
    ) -> anyhow::Result<Option<HashSet<[String; 3]>>> {
        let exact = format!(
            "{list}?limit={MAX_CHECKED_OBJECTS}&resourceVersionMatch=Exact&resourceVersion={revision}"
        );
        let page: Value = (self.servers.ask(Query::get(&exact, METADATA)).await?).json()?;
        let stated = |name| page["metadata"][name].as_str().unwrap_or_default();
        let is_whole =
            stated("resourceVersion").parse() == Ok(revision) && stated("continue").is_empty();
        let version = |item: &Value| {
            ["namespace", "name", "resourceVersion"].map(|it| item["metadata"][it].to_string())
        };
        let items = page["items"].as_array().into_iter().flatten();
        Ok(is_whole.then(|| items.map(version).collect()))
    }

    /// If another cache has just written the same event, kube-apiserver writes nothing.
    async fn write_marker(&self, revision: i64) -> anyhow::Result<()> {
        let event = json!({
            "metadata": {"name": MARKER, "namespace": MARKER_NAMESPACE},
            "involvedObject": {"apiVersion": "v1", "kind": "Namespace", "name": MARKER_NAMESPACE, "namespace": MARKER_NAMESPACE},
            "source": {"component": "tidemark"},
            "type": "Normal",
            "reason": "ResumePoint",
            "message": format!("Watches of events cannot resume from revision {revision}, so this makes a later one"),
        });
        let path = format!("/api/v1/namespaces/{MARKER_NAMESPACE}/events/{MARKER}");
        let answer = (self.servers.ask(Query::write(Method::PUT, &path, &event))).await?;
        if answer.status == StatusCode::FORBIDDEN {
            *self.forbidden.lock() = Some(revision);
            bail!("{}: {MISSING_RIGHT}", answer.complaint());
        }
        ensure!(answer.status.is_success(), answer.complaint());
        *self.forbidden.lock() = None;
        Ok(())
    }

    /// Says that kube-apiserver forbids the event, and what ends that.
    pub fn problem(&self) -> Option<String> {
        self.forbidden.lock().map(|_| MISSING_RIGHT.to_owned())
    }

    /// Ends the [problem](Self::problem) once the right is granted, even if no client asks again.
    pub async fn keep_retrying(self: Arc<Self>) {
        loop {
            sleep(RETRY_INTERVAL).await;
            let forbidden = *self.forbidden.lock();
            if let Some(revision) = forbidden {
                _ = timeout(PATIENCE, self.write_marker(revision)).await;
            }
        }
    }
}

/// The kind of a list or a watch.
pub fn kind_of(request: &Parts) -> Option<Attributes> {
    let list = Request::get(list_of(&request.uri).0).body(()).ok()?;
    Attributes::of(&list.into_parts().0).filter(|it| it.verb == Verb::List)
}

fn list_path(kind: &Attributes) -> String {
    format!("{}/{}", group_path(&kind.group, &kind.version), kind.plural)
}

fn is_events(kind: &Attributes) -> bool {
    matches!(&*kind.resource(), "events" | "events.events.k8s.io")
}
