//! A state whose keys and leases were written by another store.

use std::collections::BTreeMap;

use tidemark_history::{History, HistoryId, Snapshot};

use crate::leases::MIN_TTL_SECONDS;
use crate::{Lease, LeaseId, Leases, State};

impl State {
    /// The keys of `head`, with no history, and leases of the given TTLs in seconds.
    /// `None` if a key has a lease that is not among them.
    pub fn imported(head: Snapshot, ttls: &BTreeMap<LeaseId, i64>) -> Option<Self> {
        let leases = ttls.iter().zip(1..).map(|((&id, &ttl), stamp)| Lease {
            id,
            ttl_seconds: ttl.max(MIN_TTL_SECONDS),
            stamp,
        });
        let records = head.records().iter().map(|record| &**record);
        Some(Self {
            leases: Leases::restore(leases.collect(), ttls.len() as u64, records)?,
            bases: Default::default(),
            is_read_only: false,
            timelines: Default::default(),
            timeline_term: None,
            compacted: head.revision,
            view: History::new(HistoryId(0), head, ()).draft().clone(),
        })
    }
}
