//! Chooses the one cache that reads something costly from kube-apiserver, for all that start together.
//!
//! The first to need it writes its address into the store. One that gets nothing from that cache takes
//! the key over, so the key decides only who does the work. A cache waits only for one that has written
//! the key later than it has itself, so no ring can form.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_history::Revision;
use tidemark_proto::etcdserverpb::PutRequest;
use tokio::time::timeout;

use super::Peers;
use crate::gateway::own_keys::{put_if_written_at, read};

/// It outlasts a pass of etcd for a gap, or every cache that asks meanwhile would make one too.
pub const STORE_PATIENCE: Duration = Duration::from_secs(4);

/// A cache may lose the key to one with another form, and then to one with its own.
const MAX_RACES: usize = 3;

/// The value of the key, which is JSON.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Claim {
    address: SocketAddr,
    /// See [`super::form_name`].
    form: String,
}

impl Peers {
    /// The cache that holds `key`, unless that has `failed`. Otherwise this one takes the key, or gets no
    /// answer from the store, and reads by itself. A claim up to `stale_through` is of an earlier start,
    /// unless its cache is known to have run since.
    pub(super) async fn reader(
        &self,
        key: &str,
        stale_through: Revision,
        failed: &[SocketAddr],
    ) -> Option<SocketAddr> {
        let choosing = self.choose(key, stale_through, failed);
        timeout(STORE_PATIENCE, choosing).await.ok()?
    }

    async fn choose(
        &self,
        key: &str,
        stale_through: Revision,
        failed: &[SocketAddr],
    ) -> Option<SocketAddr> {
        let mut own = Claim {
            address: self.listening,
            form: self.form.clone(),
        };
        if own.address.ip().is_unspecified() {
            own.address.set_ip(self.caches.own_address().await?);
        }
        for _ in 0..MAX_RACES {
            let stored = read(&self.mirror, key).await?;
            let is_recent = Revision(stored.mod_revision) > stale_through;
            if let Ok(claim) = serde_json::from_slice::<Claim>(&stored.value)
                && (is_recent || self.mirror.running_peers().await.contains(&claim.address))
                && claim.form == own.form
                && !failed.contains(&claim.address)
            {
                return (claim != own).then_some(claim.address);
            }
            let put = PutRequest {
                key: key.to_owned().into(),
                value: serde_json::to_vec(&own).expect("it is plain data").into(),
                ..PutRequest::default()
            };
            let unchanged = [(put.key.clone(), Revision(stored.mod_revision))];
            if put_if_written_at(&self.mirror, unchanged, put).await.ok()? {
                break;
            }
        }
        None
    }
}
