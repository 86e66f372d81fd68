//! The leases that one stream is keeping alive. Its caller had the right to each at etcd's last list of the keys.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Outcome, RENEWALS};

/// Each has the time at which it ends, unless it is renewed again.
#[derive(Default)]
pub struct KeptLeases(Mutex<HashMap<i64, Instant>>);

impl KeptLeases {
    pub fn includes(&self, id: i64) -> bool {
        (self.0.lock().get(&id)).is_some_and(|end| *end > Instant::now())
    }

    pub fn note(&self, outcome: &Outcome) {
        let (mut kept, now) = (self.0.lock(), Instant::now());
        let (id, ttl) = match outcome {
            Outcome::Answered(answer) => (answer.id, answer.ttl),
            Outcome::Denied(id) => (*id, 0),
        };
        kept.remove(&id);
        if kept.len() == RENEWALS {
            kept.retain(|_, end| *end > now);
        }
        if let Ok(ttl @ 1..) = u32::try_from(ttl)
            && kept.len() < RENEWALS
        {
            kept.insert(id, now + Duration::from_secs(ttl.into()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_is_kept_until_it_is_refused_or_left_for_its_ttl() {
    let renewed = |id| {
        Outcome::Answered(tidemark_proto::etcdserverpb::LeaseKeepAliveResponse {
            header: None,
            id,
            ttl: 3,
        })
    };
    let (kept, most) = (KeptLeases::default(), RENEWALS as i64);
    (0..=most).for_each(|id| kept.note(&renewed(id)));
    assert!(kept.includes(most - 1) && !kept.includes(most));
    kept.note(&Outcome::Denied(0));
    assert!(!kept.includes(0));
    kept.note(&renewed(0));
    tokio::time::advance(Duration::from_secs(3)).await;
    kept.note(&renewed(most));
    assert!(kept.includes(most) && !kept.includes(0));
}
