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
use super::requests::revision_of;
use super::survey::{ApiOnly, definitions};
use crate::apiservers::{Answer, ApiServers, JSON, Query, Server};
use crate::kinds::definitions::METADATA;
use crate::kinds::discovery::{SERVICES_PATH, service_name};
use crate::kinds::location::Failure;
use crate::kinds::string;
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
        let named = |list: &str, name| format!("{list}?fieldSelector=metadata.name%3D{name}");
        Self {
            api_only,
            definition_path: named(&definitions().list_path(None), kind.resource()),
            service_path: named(SERVICES_PATH, service_name(&kind.group, &kind.version)),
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
        let written_at = &definition.json::<Value>()?["items"][0]["metadata"]["resourceVersion"];
        Ok(Reading {
            revision: revision_of(&definition)?,
            written_at: string(written_at).parse().ok(),
            is_aggregated: !service.json::<Value>()?["items"][0]["spec"]["service"].is_null(),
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
                News::Listed(list, _) => list.revision,
                News::Watched(Replayed::Change(change)) => change.version.revision,
                News::Watched(Replayed::Through(revision)) => *revision,
                News::Watched(Replayed::TooOld) => 0,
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
