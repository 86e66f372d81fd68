//! Remembers, in a config map, which kinds have been compared in full and under what conditions.
//!
//! A comparison stays good until kube-apiserver's release or the kind's definition changes. With
//! this record, a cache that restarts need not repeat it, nor need the other caches.

use std::collections::BTreeMap;
use std::time::Duration;

use http::{Method, StatusCode};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::{Notify, SetOnce};
use tokio::time::sleep;

use crate::apiservers::{ApiServers, JSON, Query};

const CONFIG_MAPS: &str = "/api/v1/namespaces/kube-system/configmaps";
const NAME: &str = "tidemark-compared-kinds";
/// Gathers the outcomes of a start into a few writes.
const WRITE_DELAY: Duration = Duration::from_millis(100);
const READ_RETRY: Duration = Duration::from_millis(200);
const WRITE_RETRY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Ledger {
    /// The conditions of each resource's comparison: as read at the start, plus our changes.
    entries: SetOnce<Mutex<BTreeMap<String, String>>>,
    /// The changes not yet written. `None` removes an entry.
    unwritten: Mutex<BTreeMap<String, Option<String>>>,
    changed: Notify,
}

impl Ledger {
    pub async fn has(&self, resource: &str, conditions: &str) -> bool {
        let entries = self.entries.wait().await.lock();
        entries
            .get(resource)
            .is_some_and(|known| known == conditions)
    }

    /// Records a full comparison, or with `None` that the last one no longer counts.
    pub async fn record(&self, resource: &str, conditions: Option<&str>) {
        let mut entries = self.entries.wait().await.lock();
        let earlier = match conditions {
            Some(conditions) => entries.insert(resource.into(), conditions.into()),
            None => entries.remove(resource),
        };
        if earlier.as_deref() != conditions {
            self.unwritten
                .lock()
                .insert(resource.into(), conditions.map(str::to_owned));
            self.changed.notify_one();
        }
    }

    pub async fn keep(&self, servers: &ApiServers) {
        let path = format!("{CONFIG_MAPS}/{NAME}");
        let mut stored: Value = loop {
            match servers.ask(Query::get(&path, JSON)).await {
                Ok(answer) if matches!(answer.status.as_u16(), 200 | 403 | 404) => {
                    break answer.json().unwrap_or_default();
                }
                _ => sleep(READ_RETRY).await,
            }
        };
        let entries = serde_json::from_value(stored["data"].take()).unwrap_or_default();
        self.entries
            .set(Mutex::new(entries))
            .expect("only this sets it");
        loop {
            self.changed.notified().await;
            sleep(WRITE_DELAY).await;
            let changes = self.unwritten.lock().clone();
            match write(servers, &path, &changes).await {
                Ok(()) => (self.unwritten.lock())
                    .retain(|resource, change| changes.get(resource) != Some(change)),
                Err(error) => {
                    let error = format!("{error:#}");
                    tracing::warn!(
                        error,
                        "cannot write the config map kube-system/{NAME}, so a restart will compare every object again"
                    );
                    sleep(WRITE_RETRY).await;
                    self.changed.notify_one();
                }
            }
        }
    }
}

async fn write(
    servers: &ApiServers,
    path: &str,
    changes: &BTreeMap<String, Option<String>>,
) -> anyhow::Result<()> {
    let patch = json!({ "data": changes });
    let mut answer = servers
        .ask(Query::write(Method::PATCH, path, &patch))
        .await?;
    if answer.status == StatusCode::NOT_FOUND {
        let empty = json!({"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": NAME}});
        let created = servers
            .ask(Query::write(Method::POST, CONFIG_MAPS, &empty))
            .await?;
        // A conflict means that another cache was first.
        if created.status != StatusCode::CONFLICT {
            created.json::<Value>()?;
        }
        answer = servers
            .ask(Query::write(Method::PATCH, path, &patch))
            .await?;
    }
    answer.json::<Value>().map(drop)
}
