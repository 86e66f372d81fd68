//! The keys that a cache's own copy has on each lease, for the renewals whose list etcd is slow to give.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_history::{Indexes, Key, View};
use tidemark_net::threads::run_pooled;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// A survey passes over the whole copy, so no number of renewals causes more than one in this time. A
/// list is late only after longer, and the copy stands still during a long write.
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);

type KeysByLease = HashMap<i64, Arc<Vec<Key>>>;

/// The latest survey, and when it ended.
#[derive(Default)]
pub struct LeasedKeys(Mutex<Option<(Instant, KeysByLease)>>);

impl LeasedKeys {
    /// Those on the lease `id` in `view`, or in a view from a moment before.
    pub async fn on<I: Indexes>(&self, id: i64, view: Arc<View<I>>) -> Option<Arc<Vec<Key>>> {
        let mut latest = self.0.lock().await;
        if (latest.as_ref()).is_none_or(|(at, _)| at.elapsed() >= SURVEY_INTERVAL) {
            let survey = run_pooled(async move { survey(&view) }).await;
            *latest = Some((Instant::now(), survey));
        }
        latest.as_ref()?.1.get(&id).cloned()
    }
}

fn survey<I: Indexes>(view: &View<I>) -> KeysByLease {
    let mut keys = KeysByLease::new();
    for record in view.head.records().iter().filter(|it| it.lease != 0) {
        Arc::make_mut(keys.entry(record.lease).or_default()).push(record.key.clone());
    }
    keys
}
