//! Asks kube-apiserver for the versions that a kind's own watch and list do not bring.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use http::StatusCode;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::time::timeout;

use super::wire::{Event, Wire};
use crate::Kind;
use crate::apiservers::{ApiServers, Query};
use crate::showing::{Archive, Replayed, Unfetched, Version};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// kube-apiserver sends a bookmark 2 s before a watch's timeout, and none if that is 2 s or less.
const REPLAY_SECONDS: u64 = 3;

pub struct KindArchive {
    pub kind: Kind,
    pub servers: Arc<ApiServers>,
}

impl KindArchive {
    /// A list with a selector for one name reads one key, and unlike a get it can be exact.
    async fn list_one(&self, path: &str) -> Result<Version, Unfetched> {
        let server = self.servers.in_turn().next().expect("there is a server");
        let opening = server.open_stream(Query::get(path, self.kind.accept()));
        let (response, _connection) = opening.await.or(Err(Unfetched::Failed))?;
        match response.status() {
            StatusCode::OK => {}
            StatusCode::GONE => return Err(Unfetched::Compacted),
            _ => return Err(Unfetched::Failed),
        }
        let mut list = Wire::new(response)
            .list()
            .await
            .or(Err(Unfetched::Failed))?;
        list.items.pop().ok_or(Unfetched::Absent)
    }
}

#[async_trait::async_trait]
impl Archive for KindArchive {
    async fn fetch(
        &self,
        namespace: &str,
        name: &str,
        revision: i64,
    ) -> Result<Version, Unfetched> {
        let encode = |text: &str| utf8_percent_encode(text, NON_ALPHANUMERIC).to_string();
        let name = name
            .replace('\\', r"\\")
            .replace(',', r"\,")
            .replace('=', r"\=");
        let namespace = self.kind.namespaced.then(|| encode(namespace));
        let list = self.kind.list_path(namespace.as_deref());
        let newest = format!("{list}?fieldSelector=metadata.name%3D{}", encode(&name));
        let exact = format!("{newest}&resourceVersionMatch=Exact&resourceVersion={revision}");
        let fetching = async {
            match self.list_one(&exact).await {
                // Compaction leaves a version that is still the newest.
                Err(Unfetched::Compacted) => match self.list_one(&newest).await {
                    Ok(version) if version.revision <= revision => Ok(version),
                    Err(Unfetched::Failed) => Err(Unfetched::Failed),
                    _ => Err(Unfetched::Compacted),
                },
                outcome => outcome,
            }
        };
        let fetched = timeout(FETCH_TIMEOUT, fetching).await;
        fetched.unwrap_or(Err(Unfetched::Failed))
    }

    fn replay(&self, revision: i64) -> BoxStream<'static, Replayed> {
        let (servers, accept) = (self.servers.clone(), self.kind.accept());
        let path = self.kind.watch_path(revision, REPLAY_SECONDS) + "&allowWatchBookmarks=true";
        let replay = async_stream::stream! {
            let server = servers.in_turn().next().expect("there is a server");
            let opened = server.open_stream(Query::get(&path, accept)).await;
            let Some((response, _connection)) = opened.ok().filter(|(it, _)| it.status().is_success())
            else {
                return;
            };
            let mut wire = Wire::new(response);
            while let Ok(Some(event)) = wire.event().await {
                yield match event {
                    Event::Written(version) | Event::Deleted(version) => Replayed::Version(version),
                    Event::Bookmark(revision) => Replayed::Through(revision),
                    Event::Failure(410) => Replayed::TooOld,
                    Event::Failure(_) => return,
                };
            }
        };
        let limit = tokio::time::sleep(Duration::from_secs(REPLAY_SECONDS + 1));
        replay.take_until(limit).boxed()
    }
}
