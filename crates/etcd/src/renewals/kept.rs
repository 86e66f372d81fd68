//! The leases that callers are keeping alive. Each had the right to that at etcd's last list of the lease's keys.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Outcome;
use crate::rights::Rights;

/// Each takes about 100 bytes.
const MAX_KEPT: usize = 100_000;
/// A lease that is renewed less often outlasts any write.
const LONGEST_MEMORY: Duration = Duration::from_secs(60);
const PRUNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct KeptLeases(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// By caller and lease, when it is forgotten unless it is renewed again.
    ends: HashMap<Rights, BTreeMap<i64, Instant>>,
    /// How many leases those are.
    count: usize,
    /// The caller with the most leases, but for those that it has lost since the last pruning.
    largest: Option<Rights>,
    pruned: Option<Instant>,
}

impl KeptLeases {
    pub fn includes(&self, id: i64, rights: Rights) -> bool {
        let table = self.0.lock();
        let end = table.ends.get(&rights).and_then(|it| it.get(&id));
        end.is_some_and(|end| *end > Instant::now())
    }

    pub fn note(&self, outcome: &Outcome, rights: Rights) {
        let (mut table, now) = (self.0.lock(), Instant::now());
        let (id, ttl) = match outcome {
            Outcome::Answered(answer) => (answer.id, answer.ttl),
            Outcome::Denied(id) => (*id, 0),
        };
        table.remove(id, rights);
        if table.pruned.is_none_or(|it| now - it >= PRUNING_INTERVAL) {
            table.prune(now);
        }
        if ttl > 0 {
            let ttl = Duration::from_secs(ttl.unsigned_abs());
            table.insert(id, rights, now + ttl.min(LONGEST_MEMORY));
        }
    }
}

impl Table {
    fn share_of(&self, rights: Rights) -> usize {
        self.ends.get(&rights).map_or(0, BTreeMap::len)
    }

    fn remove(&mut self, id: i64, rights: Rights) {
        let removed = self.ends.get_mut(&rights).and_then(|it| it.remove(&id));
        self.count -= usize::from(removed.is_some());
    }

    /// In a full table, the caller with the most leases makes way for one with fewer.
    fn insert(&mut self, id: i64, rights: Rights, end: Instant) {
        let share = self.share_of(rights);
        let larger = self.largest.filter(|it| self.share_of(*it) > share + 1);
        if self.count < MAX_KEPT {
            self.count += 1;
        } else if (larger.and_then(|it| self.ends.get_mut(&it)?.pop_last())).is_none() {
            return;
        }
        self.ends.entry(rights).or_default().insert(id, end);
        self.largest = larger.or(Some(rights));
    }

    fn prune(&mut self, now: Instant) {
        self.ends.retain(|_, leases| {
            leases.retain(|_, end| *end > now);
            !leases.is_empty()
        });
        self.count = self.ends.values().map(BTreeMap::len).sum();
        self.largest = (self.ends.keys().copied()).max_by_key(|it| self.share_of(*it));
        self.pruned = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_proto::etcdserverpb::LeaseKeepAliveResponse;

    use super::*;
    use crate::rights::Writer;

    fn writer(name: u128) -> Rights {
        Rights {
            writer: Writer::Named(name),
            has_secrets: false,
            is_administrator: false,
        }
    }

    fn renewed(id: i64) -> Outcome {
        Outcome::Answered(LeaseKeepAliveResponse {
            header: None,
            id,
            ttl: 3,
        })
    }

    #[tokio::test(start_paused = true)]
    async fn a_lease_is_kept_until_it_is_refused_or_left_for_its_ttl() {
        let (kept, most, rights) = (KeptLeases::default(), MAX_KEPT as i64, writer(1));
        let renew = |id| kept.note(&renewed(id), rights);
        let is_kept = |id| kept.includes(id, rights);
        (0..=most).for_each(renew);
        assert!(is_kept(most - 1) && !is_kept(most));
        kept.note(&Outcome::Denied(0), rights);
        assert!(!is_kept(0));
        renew(0);
        tokio::time::advance(Duration::from_secs(3)).await;
        assert!(!is_kept(0));
        tokio::time::advance(PRUNING_INTERVAL).await;
        renew(most);
        assert!(is_kept(most));
    }

    #[tokio::test(start_paused = true)]
    async fn a_writer_that_fills_the_table_takes_no_room_from_one_with_fewer_leases() {
        let (kept, [greedy, modest]) = (KeptLeases::default(), [1, 2].map(writer));
        let flood = || (0..=MAX_KEPT as i64).for_each(|id| kept.note(&renewed(id), greedy));
        flood();
        (1..=1000).for_each(|id| kept.note(&renewed(-id), modest));
        flood();
        assert!((1..=1000).all(|id| kept.includes(-id, modest)));
        let table = kept.0.lock();
        assert_eq!(table.share_of(greedy) + table.share_of(modest), MAX_KEPT);
    }
}
