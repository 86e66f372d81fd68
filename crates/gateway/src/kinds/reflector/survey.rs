//! What the reflectors of all kinds share, and how surveys keep up with CRDs when no store shows their changes.

use std::sync::Arc;

use http::StatusCode;
use parking_lot::Mutex;
use tidemark_net::threads::run_apart;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::RETRY;
use super::requests::{probe_path, revision_of};
use crate::Kind;
use crate::apiservers::{ApiServers, JSON, Query, Spread};
use crate::kinds::discovery::SERVICES_PATH;
use crate::kinds::reason::Reason;

/// A kind has up to nine probes and short watches under way on a connection. kube-apiserver takes 100 by
/// default, and any more would wait for those.
const KINDS_PER_SPREAD: usize = 11;

pub struct ApiOnly {
    /// Each further reference stands for one kind in use.
    spreads: Mutex<Vec<Arc<SharedSpread>>>,
    dialing: Mutex<JoinSet<()>>,
    caches_secrets: bool,
    pub(super) wants_survey: Notify,
}

pub(super) struct SharedSpread {
    pub spread: Arc<Spread>,
}

impl ApiOnly {
    pub fn new(spread: Arc<Spread>, caches_secrets: bool) -> Self {
        Self {
            spreads: Mutex::new(vec![SharedSpread { spread }.into()]),
            dialing: Mutex::default(),
            caches_secrets,
            wants_survey: Notify::new(),
        }
    }

    /// Connections with room for one more kind's proofs, which is taken for as long as the result is held.
    pub(super) fn share_of_links(&self) -> Arc<SharedSpread> {
        let mut spreads = self.spreads.lock();
        let with_room = (spreads.iter()).find(|it| Arc::strong_count(it) <= KINDS_PER_SPREAD);
        with_room.cloned().unwrap_or_else(|| {
            let spread = Arc::new(spreads[0].spread.another());
            (self.dialing.lock()).spawn(run_apart(spread.clone().keep_dialing()));
            let dialed = Arc::new(SharedSpread { spread });
            spreads.push(dialed.clone());
            dialed
        })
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

    /// Returns once a CRD or an APIService may have changed after `surveyed`.
    pub async fn survey_is_due(&self, servers: &ApiServers, surveyed: i64) {
        let (path, revision) = (definitions().list_path(None), surveyed.to_string());
        let change = async {
            tokio::select! {
                _ = servers.next_change(&path, &revision) => {}
                // The cache may have no right to watch these.
                Ok(()) = servers.next_change(SERVICES_PATH, &revision) => {}
            }
        };
        tokio::select! {
            () = self.wants_survey.notified() => {}
            // The pause keeps a watch that fails at once from causing one survey after another.
            _ = async { tokio::join!(change, sleep(RETRY)) }, if surveyed > 1 => {}
        }
    }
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
