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
/// How long the rest get once most addresses have answered. A starting cache waits for this.
const PATIENCE_WITH_REST: Duration = Duration::from_millis(100);

/// A digest for each process that is known. Its upper half stands for the member. Zero fills the rest.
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

    /// Whether one of them is among those that run `now`.
    pub(super) fn has_survivor_in(self, now: Self) -> bool {
        self.digests().any(|it| now.0.contains(&it))
    }

    fn has_member_of(self, digest: u64) -> bool {
        self.digests().any(|it| it >> 32 == digest >> 32)
    }

    pub(super) fn shares_member_with(self, others: Self) -> bool {
        self.digests().any(|it| others.has_member_of(it))
    }

    /// Those that run `now`, and of the other members these. Caches may have different addresses.
    pub(super) fn updated(self, now: Self) -> Self {
        let others = self.digests().filter(|it| !now.has_member_of(*it));
        now.digests().chain(others).collect()
    }

    pub(super) fn include(self, others: Self) -> bool {
        others.digests().all(|it| self.0.contains(&it))
    }

    /// Those that answer at the cache's addresses.
    pub(super) async fn read(members: &Members) -> Self {
        let majority = members.count() / 2 + 1;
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
        Self::from_iter(digests)
    }
}

fn digest_of(metrics: &[u8]) -> Option<u64> {
    let metrics = str::from_utf8(metrics).ok()?;
    let sample = |name| metrics.lines().find(|line| line.starts_with(name));
    // One that is cut off may keep running while the others go back to older disks.
    sample("etcd_server_has_leader 1")?;
    let (member, start) = (
        sample("etcd_server_id{")?,
        sample("process_start_time_seconds ")?,
    );
    Some(xxh3_64(member.as_bytes()) << 32 | xxh3_64(start.as_bytes()) >> 32)
}
