//! What the reflectors of all kinds share, and how surveys keep up with CRDs when no store shows their changes.

use std::sync::Arc;

use http::StatusCode;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use super::RETRY;
use super::requests::{probe_path, revision_of};
use crate::Kind;
use crate::apiservers::{Answer, ApiServers, JSON, Query, Spread};
use crate::kinds::reason::Reason;

pub struct ApiOnly {
    pub(super) spread: Arc<Spread>,
    caches_secrets: bool,
    wants_survey: Notify,
}

impl ApiOnly {
    pub fn new(spread: Arc<Spread>, caches_secrets: bool) -> Self {
        Self {
            spread,
            caches_secrets,
            wants_survey: Notify::new(),
        }
    }

    pub(in crate::kinds) fn obstacle_to(&self, kind: &Kind) -> Option<Reason> {
        (kind.resource() == "secrets" && !self.caches_secrets).then_some(Reason::Secret)
    }

    /// The revision of the etcd that holds the CRDs, and so all custom kinds. If they may not be listed,
    /// no custom kind is served, and any revision will do.
    pub async fn revision_of_definitions(&self, servers: &ApiServers) -> anyhow::Result<i64> {
        let answer = servers
            .ask(Query::get(&probe_path(&definitions()), JSON))
            .await?;
        match answer.status {
            StatusCode::FORBIDDEN | StatusCode::NOT_FOUND => Ok(1),
            _ => revision_of(&answer),
        }
    }

    /// Returns once a CRD may have changed after `surveyed`.
    pub async fn survey_is_due(&self, servers: &ApiServers, surveyed: i64) {
        let change = async {
            let (path, revision) = (definitions().list_path(None), surveyed.to_string());
            // The pause keeps a watch that fails at once from causing one survey after another.
            _ = tokio::join!(servers.next_change(&path, &revision), sleep(RETRY));
        };
        tokio::select! {
            () = self.wants_survey.notified() => {}
            () = change, if surveyed > 1 => {}
        }
    }

    /// Waits for a survey to find a custom kind's definition unchanged up to `revision`.
    pub(super) async fn confirm(
        &self,
        unchanged_through: Option<watch::Receiver<i64>>,
        revision: i64,
    ) {
        if let Some(mut unchanged_through) = unchanged_through {
            self.wants_survey.notify_one();
            if unchanged_through
                .wait_for(|it| *it >= revision)
                .await
                .is_err()
            {
                std::future::pending().await
            }
        }
    }
}

/// A consistent list of `kind`'s CRD alone.
pub(super) fn definition_path(kind: &Kind) -> String {
    let Kind { plural, group, .. } = kind;
    format!(
        "/apis/apiextensions.k8s.io/v1/customresourcedefinitions?fieldSelector=metadata.name%3D{plural}.{group}"
    )
}

/// The revision of the CRD in such a list.
pub(super) fn last_change_of(answer: &Answer) -> Option<i64> {
    let list: serde_json::Value = serde_json::from_slice(&answer.body).ok()?;
    list["items"][0]["metadata"]["resourceVersion"]
        .as_str()?
        .parse()
        .ok()
}

/// The kind of the CRDs.
pub fn definitions() -> Kind {
    Kind {
        group: "apiextensions.k8s.io".into(),
        version: "v1".into(),
        plural: "customresourcedefinitions".into(),
        ..Kind::default()
    }
}
