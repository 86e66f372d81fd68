//! The store's leases, by which Events expire. Those that are written at about the same time share one.

use std::time::Duration;

use tidemark_etcd::WriteError;
use tidemark_mirror::Mirror;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// A lease deletes its keys in one revision, which every watcher of Events gets at once.
const MAX_USES: u32 = 1000;

#[derive(Default)]
pub struct EventLease(Mutex<Option<Current>>);

struct Current {
    id: i64,
    usable_until: Instant,
    uses: u32,
}

impl EventLease {
    /// A lease that lasts for `ttl` from now, or up to a sixtieth longer.
    pub async fn get(&self, store: &Mirror, ttl: Duration) -> Result<i64, WriteError> {
        let (mut current, now) = (self.0.lock().await, Instant::now());
        if let Some(lease) = current
            .as_mut()
            .filter(|it| now < it.usable_until && it.uses < MAX_USES)
        {
            lease.uses += 1;
            return Ok(lease.id);
        }
        let seconds = ttl.saturating_add(ttl / 60).as_secs_f64().ceil();
        let id = store.grant_lease(seconds as i64).await?;
        *current = Some(Current {
            id,
            usable_until: now + ttl / 60,
            uses: 1,
        });
        Ok(id)
    }

    /// The store does not have lease `id`: somebody has revoked it, or the store was restored.
    pub async fn forget(&self, id: i64) {
        self.0.lock().await.take_if(|it| it.id == id);
    }
}
