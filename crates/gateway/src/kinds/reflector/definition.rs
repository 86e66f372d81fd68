//! Keeps a custom kind's history from passing a change of its CRD, or of who serves its group.
//!
//! kube-apiserver's watches go on in the old form for a moment after a CRD is written. A client that
//! was given such a revision would resume from it at any cache, and keep that form for good.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::anyhow;
use serde_json::Value;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use super::RETRY;
use super::prover::{PROBE_GAP, PROBE_TIMEOUT};
use super::requests::{names_other_server, revision_of, service_path};
use super::survey::{ApiOnly, definitions};
use crate::apiservers::{Answer, ApiServers, JSON, Query, Server};
use crate::kinds::definitions::METADATA;
use crate::kinds::location::Failure;
use crate::kinds::string;
use crate::refusal::Refusal;
use crate::{Kind, News, Replayed};

/// No survey confirms a CRD that has been deleted meanwhile, so it is read again after this time.
const SURVEY_PATIENCE: Duration = Duration::from_millis(300);

pub struct Definition {
    api_only: Arc<ApiOnly>,
    /// Consistent lists of the CRD alone, and of the APIService. The cache may have no right to get them.
    definition_path: String,
    service_path: String,
    /// See [`crate::StoredDefinition::unchanged_through`].
    unchanged_through: watch::Receiver<i64>,
    /// Revisions up to this one may be published.
    publishable: AtomicI64,
}

/// What the two lists have shown.
pub struct Reading {
    revision: i64,
    /// `None` if the CRD is gone.
    written_at: Option<i64>,
    is_aggregated: bool,
}

impl Definition {
    pub fn new(
        kind: &Kind,
        api_only: Arc<ApiOnly>,
        unchanged_through: watch::Receiver<i64>,
    ) -> Self {
        Self {
            api_only,
            definition_path: definition_path(&kind.resource()),
            service_path: service_path(kind),
            unchanged_through,
            publishable: 0.into(),
        }
    }

    /// The watches that would show a change may all be at a server that is cut off, so this lists.
    pub async fn read<'a, F: Future<Output = anyhow::Result<Answer>>>(
        &'a self,
        server: &Server,
        ask: impl Fn(Query<'a>) -> F,
    ) -> Result<Reading, Failure> {
        let (definition, service) = tokio::try_join!(
            ask(Query::get(&self.definition_path, METADATA)),
            ask(Query::get(&self.service_path, JSON))
        )?;
        Failure::unless_ok(definition.status, "list of CRDs", server)?;
        Failure::unless_ok(service.status, "list of APIServices", server)?;
        Ok(Reading {
            revision: revision_of(&definition)?,
            written_at: written_at(&definition)?,
            is_aggregated: names_other_server(&service)?,
        })
    }

    /// Fails unless the kind still had this definition when `reading` was made.
    pub async fn confirm(&self, reading: Reading) -> Result<(), Failure> {
        let is_unchanged = match reading.written_at {
            Some(written_at) if !reading.is_aggregated => self.survives(written_at).await,
            _ => false,
        };
        // The watchers of a deleted kind need its last deletions, and can resume nowhere.
        if is_unchanged || reading.written_at.is_none() && !reading.is_aggregated {
            self.publishable.fetch_max(reading.revision, Relaxed);
        }
        if !is_unchanged {
            self.api_only.wants_survey.notify_one();
            return Err(Failure::Refused(anyhow!(
                "its CRD or APIService has changed"
            )));
        }
        Ok(())
    }

    /// Whether a survey finds that the CRD's write at `revision` has left the definition as it was.
    async fn survives(&self, revision: i64) -> bool {
        let mut unchanged_through = self.unchanged_through.clone();
        if *unchanged_through.borrow() < revision {
            self.api_only.wants_survey.notify_one();
        }
        let survey = unchanged_through.wait_for(|it| *it >= revision);
        matches!(timeout(SURVEY_PATIENCE, survey).await, Ok(Ok(_)))
    }

    /// Passes each of `held` on once its revision may be published. All that wait share one reading.
    pub async fn release(
        &self,
        servers: &ApiServers,
        mut held: mpsc::Receiver<News>,
        released: mpsc::Sender<News>,
    ) -> Infallible {
        while let Some(news) = held.recv().await {
            let revision = match &news {
                News::Listed(list) => list.revision,
                News::Watched(Replayed::Change(change)) => change.version.revision,
                News::Watched(Replayed::Through(revision)) | News::Listable(revision) => *revision,
                News::Watched(Replayed::TooOld) | News::Asked(..) => 0,
                News::Moved | News::Compared => 0,
            };
            while self.publishable.load(Relaxed) < revision {
                let (pause, server) = (sleep(PROBE_GAP), servers.next());
                let reading = timeout(PROBE_TIMEOUT, self.read(server, |it| server.ask(it)));
                match reading.await {
                    Ok(Ok(reading)) => _ = self.confirm(reading).await,
                    _ => sleep(RETRY).await,
                }
                pause.await;
            }
            _ = released.send(news).await;
        }
        pending().await
    }
}

impl ApiServers {
    /// When the CRD of `resource` was last written, unless it is gone.
    pub async fn definition_written_at(&self, resource: &str) -> Result<Option<i64>, Refusal> {
        let path = definition_path(resource);
        let answer = self.ask(Query::get(&path, METADATA)).await;
        (answer.and_then(|it| written_at(&it)))
            .map_err(|why| Refusal::RetryLater(format!("the kind's CRD cannot be read: {why}")))
    }
}

fn definition_path(resource: &str) -> String {
    definitions().list_path(None) + "?fieldSelector=metadata.name%3D" + resource
}

fn written_at(definitions: &Answer) -> anyhow::Result<Option<i64>> {
    let revision = &definitions.json::<Value>()?["items"][0]["metadata"]["resourceVersion"];
    Ok(string(revision).parse().ok())
}
