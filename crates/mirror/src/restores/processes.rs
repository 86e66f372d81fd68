//! Tells which processes etcd's members are.
//!
//! etcd cannot go back to older disks while one of them keeps running. Its API does not show a restart,
//! but its metrics do.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use crate::upstream::Members;

/// The most that etcd advises.
const MAX_MEMBERS: usize = 7;
/// It leaves a reading enough of its own time limit.
const PATIENCE: Duration = Duration::from_millis(1500);
/// How long the rest get once most members have answered. A starting cache waits for this.
const PATIENCE_WITH_REST: Duration = Duration::from_millis(100);

/// A digest for each of most members' processes, or for none. Zero fills the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Processes([u64; MAX_MEMBERS]);

impl FromIterator<u64> for Processes {
    fn from_iter<I: IntoIterator<Item = u64>>(digests: I) -> Self {
        let mut digests = digests.into_iter();
        Self(std::array::from_fn(|_| digests.next().unwrap_or(0)))
    }
}

impl Processes {
    fn digests(self) -> impl Iterator<Item = u64> {
        self.0.into_iter().filter(|it| *it != 0)
    }

    /// Whether they are known, and none of them is among those that run `now`.
    pub(super) fn have_all_ended(self, now: Self) -> bool {
        self != Self::default() && self.digests().all(|it| !now.0.contains(&it))
    }

    pub(super) fn include(self, others: Self) -> bool {
        others.digests().all(|it| self.0.contains(&it))
    }

    /// Asks at each of the cache's addresses. `None` unless most of etcd's voters answer.
    pub(super) async fn read(members: &Members) -> Option<Self> {
        let majority = members.voter_count()? / 2 + 1;
        let asking = (0..members.count()).map(|at| members.at(at).metrics());
        let (mut answers, mut digests) = (FuturesUnordered::from_iter(asking), Vec::new());
        let mut deadline = Instant::now() + PATIENCE;
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            let digest = answer.ok().and_then(|metrics| digest_of(&metrics));
            digests.extend(digest.filter(|it| !digests.contains(it)));
            if digests.len() >= majority {
                deadline = deadline.min(Instant::now() + PATIENCE_WITH_REST);
            }
        }
        (digests.len() >= majority).then(|| Self::from_iter(digests))
    }
}

fn digest_of(metrics: &[u8]) -> Option<u64> {
    let metrics = str::from_utf8(metrics).ok()?;
    let sample = |name| metrics.lines().find(|line| line.starts_with(name));
    let (member, start) = (
        sample("etcd_server_id{")?,
        sample("process_start_time_seconds ")?,
    );
    Some(xxh3_64([member, start].concat().as_bytes()))
}
