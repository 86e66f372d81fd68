//! Remembers, in a config map, which kinds have been compared in full and under what conditions.
//!
//! A comparison stays good until kube-apiserver's release or the kind's definition changes. With
//! this record, a cache that restarts need not repeat it, nor need the other caches.
//!
//! A kind that has ever differed has a second entry, `RESOURCE_since`, which says from which
//! revision on it is equal. That one outlives a change of conditions.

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

const UNDECIDED: &str = "undecided";

/// The revision from which a kind's stored objects are the ones that kube-apiserver serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Since {
    /// It is 0 for a kind that was never seen to differ.
    Revision(i64),
    /// The kind has differed, and has not been shown equal again.
    Undecided,
}

#[derive(Default)]
pub struct Ledger {
    /// The config map's data: as read at the start, plus our changes.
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
        self.set(resource, conditions).await;
    }

    pub async fn since(&self, resource: &str) -> Since {
        let entries = self.entries.wait().await.lock();
        match entries.get(&since_key(resource)) {
            Some(text) => text.parse().map_or(Since::Undecided, Since::Revision),
            None => Since::Revision(0),
        }
    }

    pub async fn record_since(&self, resource: &str, since: Since) {
        let text = match since {
            Since::Revision(revision) => revision.to_string(),
            Since::Undecided => UNDECIDED.to_owned(),
        };
        self.set(&since_key(resource), Some(&text)).await;
    }

    /// Drops all that is recorded of a kind that no longer exists.
    pub async fn forget(&self, resource: &str) {
        self.set(resource, None).await;
        self.set(&since_key(resource), None).await;
    }

    async fn set(&self, key: &str, value: Option<&str>) {
        let mut entries = self.entries.wait().await.lock();
        let earlier = match value {
            Some(value) => entries.insert(key.into(), value.into()),
            None => entries.remove(key),
        };
        if earlier.as_deref() != value {
            self.unwritten
                .lock()
                .insert(key.into(), value.map(str::to_owned));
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

/// No resource has an underscore in its name. A config map's keys hold at most 253 characters.
fn since_key(resource: &str) -> String {
    format!("{resource:.247}_since")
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
