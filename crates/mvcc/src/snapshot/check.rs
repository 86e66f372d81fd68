//! What a snapshot's contents must satisfy. A checksum shows only that they are as they were
//! written, and anybody can write a backup.

use std::io;
use std::sync::Arc;

use rayon::prelude::*;
use tidemark_history::Record;

use super::{Header, damaged};
use crate::Lease;
use crate::leases::{MAX_TTL_SECONDS, MIN_TTL_SECONDS};

/// Above the highest start of a history, and far enough from the end that no counter overflows.
const MAX_COUNTER: i64 = 3 << 61;

pub(super) fn require(holds: bool, otherwise: &str) -> io::Result<()> {
    holds.then_some(()).ok_or_else(|| damaged(otherwise))
}

pub(super) fn header(header: &Header) -> io::Result<()> {
    require(
        [0, header.floor, header.revision, MAX_COUNTER].is_sorted()
            && (-1..=header.revision).contains(&header.compacted)
            && header.last_lease_stamp <= MAX_COUNTER as u64
            && header.records.saturating_add(header.events) < u32::MAX.into(),
        "has an impossible header",
    )
}

pub(super) fn leases(header: &Header, leases: &[Lease]) -> io::Result<()> {
    let is_possible = |lease: &Lease| {
        lease.id != 0
            && lease.stamp <= header.last_lease_stamp
            && (MIN_TTL_SECONDS..=MAX_TTL_SECONDS).contains(&lease.ttl_seconds)
    };
    require(
        leases.iter().all(is_possible) && leases.is_sorted_by(|one, next| one.id < next.id),
        "has an impossible lease",
    )
}

pub(super) fn versions(header: &Header, versions: &[Arc<Record>]) -> io::Result<()> {
    let (old, events) = versions.split_at(header.records as usize);
    let is_old = |record: &Arc<Record>| {
        (1..MAX_COUNTER).contains(&record.version) && record.mod_revision.0 <= header.floor
    };
    let is_event = |record: &Arc<Record>| {
        (0..MAX_COUNTER).contains(&record.version)
            && (header.floor + 1..=header.revision).contains(&record.mod_revision.0)
    };
    require(
        old.par_iter().all(is_old) && events.par_iter().all(is_event),
        "has an impossible revision or version",
    )?;
    require(
        old.par_windows(2).all(|pair| pair[0].key < pair[1].key)
            && events
                .par_windows(2)
                .all(|pair| pair[0].mod_revision <= pair[1].mod_revision),
        "is out of order",
    )
}
