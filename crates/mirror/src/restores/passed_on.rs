//! Adds the writes that a cache has passed on to its witness, if its feed does not bring them.
//!
//! It reads each key back, which shows what etcd has made of the request whatever its form.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_kube::own_keys;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::witness::{MAX_PASSED_ON, Version};
use super::{Restores, note};
use crate::Mirror;
use crate::timing::PROBE_TIMEOUT;
use crate::upstream::{Members, Server};

/// So etcd gets at most 16 such reads a second from a cache.
const PAUSE: Duration = Duration::from_millis(250);

/// The latest keys that have yet to be read back.
#[derive(Default)]
pub struct UnreadKeys {
    keys: Mutex<VecDeque<Bytes>>,
    added: Notify,
}

impl Mirror {
    /// Call when etcd has answered a client's request that may have written `key`.
    pub fn note_passed_on_write(&self, key: &[u8]) {
        let (restores, followed) = (&self.upstream.restores, &self.upstream.members.keys);
        if !restores.wants_events() || followed.contains(key) || own_keys::is_own(key) {
            return;
        }
        let mut keys = restores.unread.keys.lock();
        keys.retain(|it| it[..] != *key);
        keys.push_front(Bytes::copy_from_slice(key));
        keys.truncate(MAX_PASSED_ON);
        restores.unread.added.notify_one();
    }
}

impl Restores {
    pub(super) async fn keep_reading_back(&self, members: &Members) -> Infallible {
        loop {
            self.unread.added.notified().await;
            let keys = std::mem::take(&mut *self.unread.keys.lock());
            let is_judged = |server: &Server| self.state.lock().judged.contains(&server.id);
            if let Some(server) = members.believed_server().filter(is_judged)
                && let Ok(Ok(versions)) = timeout(PROBE_TIMEOUT, read_back(&server, &keys)).await
            {
                self.change(|state| {
                    if state.judged.contains(&server.id) {
                        state.evidence.add_passed_on(versions);
                    }
                });
                self.keeper.save().await;
            } else if members.lead_to_etcd() {
                let mut unread = self.unread.keys.lock();
                unread.extend(keys);
                unread.truncate(MAX_PASSED_ON);
                self.unread.added.notify_one();
            }
            sleep(PAUSE).await;
        }
    }
}

async fn read_back(server: &Server, keys: &VecDeque<Bytes>) -> anyhow::Result<Vec<Version>> {
    let mut versions = Vec::new();
    for key in keys {
        match note::get(server.channel(), key.clone(), 0).await {
            Ok(found) => versions.extend(Version::in_answer(key, &found)),
            Err(failure) if super::is_passing(&failure) => return Err(failure.into()),
            // The cache may have only the right to write it.
            Err(_) => {}
        }
    }
    // A proxy may have led those reads to a stray.
    server.probe().await?;
    Ok(versions)
}
