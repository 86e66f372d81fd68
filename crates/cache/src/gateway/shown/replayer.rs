//! Has one cache replay a busy kind's long past for all that start together.
//!
//! The first to need it writes its address into the store, and the others watch it there as any client
//! would. One that gets nothing from it takes the key over, so the key decides only who does the
//! work. See journal/one-replay.md.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_gateway::{LongPast, Replay, replay};
use tidemark_history::Revision;
use tidemark_mirror::Mirror;
use tidemark_proto::etcdserverpb::PutRequest;
use tokio::time::timeout;

use crate::gateway::own_keys::{put_if_written_at, read};

/// It outlasts a pass of etcd for a gap, or every cache that asks meanwhile would make one too.
pub const STORE_PATIENCE: Duration = Duration::from_secs(4);
/// How often a cache reads the key: first, after losing the race for it, and after its holder has failed.
const LOOKS: usize = 4;

/// The value of the key, which is JSON.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Offer {
    address: SocketAddr,
    /// The name of the defaults that it shows the kind with.
    defaults: String,
}

#[derive(Clone)]
pub struct Replayer {
    pub mirror: Arc<Mirror>,
    pub past: LongPast,
    pub key: String,
    pub defaults: String,
    pub listening: SocketAddr,
}

enum Role {
    Replay,
    Ask(SocketAddr),
    LookAgain,
}

impl Replayer {
    /// As [`replay`], from the cache that does the work. `None` if that falls to this one.
    pub async fn ask_other(&self, after: i64, through: i64, max_bytes: usize) -> Option<Replay> {
        let mut failed = Vec::new();
        for _ in 0..LOOKS {
            let role = timeout(STORE_PATIENCE, self.role(after, &failed)).await;
            match role.ok()?? {
                Role::Replay => break,
                Role::LookAgain => {}
                Role::Ask(address) => {
                    let found =
                        replay(self.past.at_cache(address), after, through, max_bytes).await;
                    if found.floor < through {
                        let events = found.changes.len();
                        tracing::info!(%address, events, "took a kind's past from another cache");
                        return Some(found);
                    }
                    failed.push(address);
                }
            }
        }
        None
    }

    /// Takes on the work for the past after `after`, unless another cache has.
    pub async fn is_first(&self, after: i64) -> bool {
        matches!(self.role(after, &[]).await, Some(Role::Replay))
    }

    /// `None` if the store does not answer.
    async fn role(&self, after: i64, failed: &[SocketAddr]) -> Option<Role> {
        let mut own = Offer {
            address: self.listening,
            defaults: self.defaults.clone(),
        };
        if own.address.ip().is_unspecified() {
            own.address.set_ip(self.past.own_address().await?);
        }
        let stored = read(&self.mirror, &self.key).await?;
        // An offer from before the past began is that of an earlier outage.
        if let Ok(offer) = serde_json::from_slice::<Offer>(&stored.value)
            && stored.mod_revision > after
            && offer.defaults == own.defaults
            && !failed.contains(&offer.address)
        {
            return Some(if offer == own {
                Role::Replay
            } else {
                Role::Ask(offer.address)
            });
        }
        let put = PutRequest {
            key: self.key.clone().into(),
            value: serde_json::to_vec(&own).expect("it is plain data").into(),
            ..PutRequest::default()
        };
        let unchanged = [(put.key.clone(), Revision(stored.mod_revision))];
        let has_won = put_if_written_at(&self.mirror, unchanged, put).await.ok()?;
        Some(if has_won {
            Role::Replay
        } else {
            Role::LookAgain
        })
    }
}
