//! The leases that callers are keeping alive. Each had the right to that at etcd's last list of the lease's keys.

use std::collections::HashMap;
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
    /// By lease and caller, when it is forgotten unless it is renewed again.
    ends: HashMap<(i64, Rights), Instant>,
    pruned: Option<Instant>,
}

impl KeptLeases {
    pub fn includes(&self, id: i64, rights: Rights) -> bool {
        (self.0.lock().ends.get(&(id, rights))).is_some_and(|end| *end > Instant::now())
    }

    pub fn note(&self, outcome: &Outcome, rights: Rights) {
        let (Table { ends, pruned }, now) = (&mut *self.0.lock(), Instant::now());
        let (id, ttl) = match outcome {
            Outcome::Answered(answer) => (answer.id, answer.ttl),
            Outcome::Denied(id) => (*id, 0),
        };
        ends.remove(&(id, rights));
        if pruned.is_none_or(|it| now - it >= PRUNING_INTERVAL) {
            ends.retain(|_, end| *end > now);
            *pruned = Some(now);
        }
        if ttl > 0 && ends.len() < MAX_KEPT {
            let ttl = Duration::from_secs(ttl.unsigned_abs());
            ends.insert((id, rights), now + ttl.min(LONGEST_MEMORY));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_is_kept_until_it_is_refused_or_left_for_its_ttl() {
    let (kept, most) = (KeptLeases::default(), MAX_KEPT as i64);
    let rights = crate::route::Route::default().rights();
    let renew = |id| {
        let answer = tidemark_proto::etcdserverpb::LeaseKeepAliveResponse {
            header: None,
            id,
            ttl: 3,
        };
        kept.note(&Outcome::Answered(answer), rights);
    };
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
