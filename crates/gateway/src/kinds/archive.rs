//! Asks kube-apiserver for the versions that a kind's own watch and list do not bring.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use arc_swap::ArcSwapOption;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use http::{Response, StatusCode};
use hyper::body::Incoming;
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use tokio::time::timeout;

use super::Shared;
use super::defaults::minor_in;
use super::wire::{Event, Page, Wire};
use crate::Kind;
use crate::apiservers::{ApiServers, Connection, JSON, Pinned, Query};
use crate::showing::{Archive, Replayed, Unfetched, Version, WatchCache};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// kube-apiserver sends a bookmark 2 s before a watch's timeout, and none if that is 2 s or less.
const REPLAY_SECONDS: u64 = 3;
/// A saturated kube-apiserver can take longer than that over a stretch, and each new watch costs it much.
const LONG_REPLAY_SECONDS: u64 = 8;
/// A watch from revision 0 begins with the present objects, in key order, which would pass for a past.
const FIRST_RESUMABLE_REVISION: i64 = 1;

#[derive(Clone)]
pub struct KindArchive {
    pub kind: Kind,
    pub servers: Arc<ApiServers>,
    /// The process that shows the kind, whose end is noticed. While there is none, any with the same
    /// `defaults` will do.
    pub source: Arc<ArcSwapOption<Pinned>>,
    /// The name of those that the kind's history shows, once it has begun.
    pub(super) defaults: OnceLock<(Arc<Shared>, String)>,
    pub oldest_accepted: Arc<AtomicI64>,
    /// The minor release whose JSON the history writes. It is a guess if that asks before the defaults are known.
    pub(super) assumed_release: OnceLock<Option<u32>>,
}

impl KindArchive {
    pub fn new(kind: Kind, servers: Arc<ApiServers>) -> Self {
        Self {
            kind,
            servers,
            source: Arc::default(),
            defaults: OnceLock::new(),
            oldest_accepted: Arc::default(),
            assumed_release: OnceLock::new(),
        }
    }

    /// Has the history write the JSON of the build with these `defaults`. False if it has assumed another release.
    pub(super) fn assume_release_of(&self, defaults: &str) -> bool {
        let release = minor_in(defaults);
        *self.assumed_release.get_or_init(|| release) == release
    }

    async fn open(&self, path: &str) -> anyhow::Result<(Response<Incoming>, Arc<Connection>)> {
        let query = Query::get(path, self.kind.accept());
        if let Some(source) = self.source.load_full() {
            return source.open_stream(query).await;
        }
        let server = self.servers.in_turn().next().expect("there is a server");
        let Some((shared, name)) = self.defaults.get() else {
            return server.open_stream(query).await;
        };
        let other = Pinned::to(&self.servers, server).await?;
        let is_alike = shared.defaults.of(&other).await? == *name;
        ensure!(is_alike, "{} has other defaults", server.url);
        other.open_stream(query).await
    }

    /// Opens a long stream at a process whose watch cache has reached `revision`.
    async fn open_once_at(
        &self,
        revision: i64,
        path: &str,
    ) -> anyhow::Result<(Response<Incoming>, Arc<Connection>)> {
        let source = self
            .source
            .load_full()
            .context("no process shows the kind")?;
        // With a namespace and a name it looks up one key. It also asks etcd for progress if it must.
        let list = self
            .kind
            .list_path(self.kind.namespaced.then_some("default"));
        let probe = format!(
            "{list}?fieldSelector=metadata.name%3Dtidemark&resourceVersionMatch=NotOlderThan&resourceVersion={revision}"
        );
        let status = source.ask(Query::get(&probe, JSON)).await?.status;
        ensure!(status.is_success(), "a list got {status}");
        source
            .open_long_stream(Query::get(path, self.kind.accept()))
            .await
    }

    async fn ask_release(&self) -> Option<u32> {
        let asking = self.servers.ask(Query::get("/version", JSON));
        let answer = timeout(FETCH_TIMEOUT, asking).await.ok()?.ok()?;
        let version: serde_json::Value = answer.json().ok()?;
        minor_in(version["gitVersion"].as_str()?)
    }

    fn is_ready(&self) -> bool {
        match &*self.source.load() {
            Some(source) => source.server().is_ready.load(Relaxed),
            None => !self.servers.is_none_ready(),
        }
    }

    /// A list with a selector for one name reads one key, and unlike a get it can be exact.
    async fn list_one(&self, path: &str) -> Result<Version, Unfetched> {
        let (response, _connection) = self.open(path).await.or(Err(Unfetched::Failed))?;
        match response.status() {
            StatusCode::OK => {}
            StatusCode::GONE => return Err(Unfetched::Compacted),
            StatusCode::TOO_MANY_REQUESTS
            | StatusCode::SERVICE_UNAVAILABLE
            | StatusCode::GATEWAY_TIMEOUT => return Err(Unfetched::Failed),
            // A starting server refuses what it will soon allow.
            _ if !self.is_ready() => return Err(Unfetched::Failed),
            _ => return Err(Unfetched::Refused),
        }
        let items = Wire::new(response).page().and_then(Page::items).await;
        items
            .or(Err(Unfetched::Failed))?
            .pop()
            .ok_or(Unfetched::Absent)
    }
}

/// The list of one name. More options can follow.
pub fn list_path_of_one(kind: &Kind, namespace: &str, name: &[u8]) -> String {
    let encode = |text: &[u8]| percent_encode(text, NON_ALPHANUMERIC).to_string();
    let escape = |byte: &u8| {
        br"\,="
            .contains(byte)
            .then_some(b'\\')
            .into_iter()
            .chain([*byte])
    };
    let name = Vec::from_iter(name.iter().flat_map(escape));
    let namespace = kind.namespaced.then(|| encode(namespace.as_bytes()));
    let list = kind.list_path(namespace.as_deref());
    format!("{list}?fieldSelector=metadata.name%3D{}", encode(&name))
}

#[async_trait::async_trait]
impl Archive for KindArchive {
    async fn fetch(
        &self,
        namespace: &str,
        name: &[u8],
        revision: i64,
    ) -> Result<Version, Unfetched> {
        let newest = list_path_of_one(&self.kind, namespace, name);
        let exact = format!("{newest}&resourceVersionMatch=Exact&resourceVersion={revision}");
        let fetching = async {
            match self.list_one(&exact).await {
                // Compaction leaves a version that is still the newest.
                Err(Unfetched::Compacted) => match self.list_one(&newest).await {
                    Ok(version) if version.revision <= revision => Ok(version),
                    Err(why @ (Unfetched::Failed | Unfetched::Refused)) => Err(why),
                    _ => Err(Unfetched::Compacted),
                },
                outcome => outcome,
            }
        };
        let fetched = timeout(FETCH_TIMEOUT, fetching).await;
        fetched.unwrap_or(Err(Unfetched::Failed))
    }

    async fn refuses_resume_at(&self, revision: i64) -> Option<bool> {
        if revision < FIRST_RESUMABLE_REVISION {
            return Some(true);
        }
        let asking = async {
            let (source, path) = (self.source.load_full()?, self.kind.watch_path(revision, 1));
            let opened = source
                .open_stream(Query::get(&path, self.kind.accept()))
                .await;
            let (response, _connection) = opened.ok().filter(|(it, _)| it.status().is_success())?;
            match Wire::new(response).event().await.ok()? {
                Some(Event::Failure(code)) => (code == 410).then_some(true),
                _ => Some(false),
            }
        };
        timeout(FETCH_TIMEOUT, asking).await.ok()?
    }

    async fn minor_release(&self) -> Option<u32> {
        // While releases differ, the newest is the one that kinds move to.
        let ready = self.servers.by_version().into_keys();
        let mut guess = ready.filter_map(|it| minor_in(&it)).max();
        if guess
            .or(self.assumed_release.get().copied().flatten())
            .is_none()
        {
            guess = self.ask_release().await;
        }
        *self.assumed_release.get_or_init(|| guess)
    }
}

impl KindArchive {
    fn watch(
        &self,
        after: i64,
        reached: Option<i64>,
        seconds: u64,
    ) -> BoxStream<'static, Replayed> {
        if after < FIRST_RESUMABLE_REVISION {
            return futures::stream::iter([Replayed::TooOld]).boxed();
        }
        let archive = self.clone();
        let path = self.kind.watch_path(after, seconds) + "&allowWatchBookmarks=true";
        let replay = async_stream::stream! {
            let opened = match reached {
                Some(revision) => archive.open_once_at(revision, &path).await,
                // Any other process may keep the kind in another etcd, where it has been quiet.
                None if archive.source.load().is_none() => return,
                None => archive.open(&path).await,
            };
            let Some((response, _connection)) = opened.ok().filter(|(it, _)| it.status().is_success())
            else {
                return;
            };
            let mut wire = Wire::new(response);
            while let Some(replayed) = wire.replayed().await {
                if let Replayed::TooOld = replayed {
                    archive.oldest_accepted.store(wire.oldest_accepted, Relaxed);
                }
                yield replayed;
            }
            // With its watch cache off, kube-apiserver sends no bookmark to say that it has no more.
            if wire.has_ended_cleanly {
                yield Replayed::Through(after);
            }
        };
        let limit = tokio::time::sleep(Duration::from_secs(seconds + 1));
        replay.take_until(limit).boxed()
    }
}

impl WatchCache for KindArchive {
    fn replay(&self, after: i64, reached: Option<i64>) -> BoxStream<'static, Replayed> {
        self.watch(after, reached, REPLAY_SECONDS)
    }

    fn replay_at_length(&self, after: i64, reached: i64) -> BoxStream<'static, Replayed> {
        self.watch(after, Some(reached), LONG_REPLAY_SECONDS)
    }

    fn oldest_accepted(&self) -> Option<i64> {
        Some(self.oldest_accepted.load(Relaxed))
    }
}
