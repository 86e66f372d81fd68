//! What a Range returns and whether a compare holds, as pure functions of a snapshot.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use tidemark_history::{
    Indexes, KeyRange, Record, Revision, Snapshot, Unreachable, ValueRef, View,
};
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::range_request::{SortOrder, SortTarget};
use tidemark_proto::etcdserverpb::{Compare, RangeRequest, RangeResponse, ResponseHeader};
use tidemark_proto::mvccpb::KeyValue;

use crate::Error;
use crate::block::Entry;

/// A record as etcd shows it. Shares the value, unless it is packed.
pub fn key_value<N>(record: &Record<N>) -> KeyValue {
    KeyValue {
        key: Bytes::copy_from_slice(&record.key),
        create_revision: record.create_revision.0,
        mod_revision: record.mod_revision.0,
        version: record.version,
        value: record.value.to_bytes(),
        lease: record.lease,
    }
}

/// A header that states only a revision.
pub fn header(revision: Revision) -> Option<ResponseHeader> {
    Some(ResponseHeader {
        revision: revision.0,
        ..ResponseHeader::default()
    })
}

/// The state that a request's `revision` field names. Zero or less names the head.
pub fn snapshot_at<I: Indexes>(view: &View<I>, revision: i64) -> Result<Snapshot<I::Note>, Error> {
    if revision <= 0 {
        return Ok(view.head.clone());
    }
    if Revision(revision) < view.compacted {
        return Err(Error::Compacted);
    }
    view.snapshot_at(Revision(revision))
        .map_err(|unreachable| match unreachable {
            Unreachable::TooOld(_) => Error::Compacted,
            Unreachable::Future => Error::FutureRevision,
        })
}

/// Whether a compare holds for every key in its range. A missing key has zeros and no value.
pub fn compare<N>(snapshot: &Snapshot<N>, compare: &Compare) -> bool {
    use {CompareTarget as Target, TargetUnion as Operand};
    let target = compare.target();
    // An operand of another kind than the target reads as zero, or as empty.
    let (number, value) = match (target, &compare.target_union) {
        (Target::Version, Some(Operand::Version(number)))
        | (Target::Create, Some(Operand::CreateRevision(number)))
        | (Target::Mod, Some(Operand::ModRevision(number)))
        | (Target::Lease, Some(Operand::Lease(number))) => (*number, &[][..]),
        (Target::Value, Some(Operand::Value(value))) => (0, &value[..]),
        _ => (0, &[][..]),
    };
    let holds = |ordering: Ordering| match compare.result() {
        CompareResult::Equal => ordering.is_eq(),
        CompareResult::NotEqual => ordering.is_ne(),
        CompareResult::Greater => ordering.is_gt(),
        CompareResult::Less => ordering.is_lt(),
    };
    let positions = snapshot.positions(&KeyRange::from_etcd(&compare.key, &compare.range_end));
    if positions.is_empty() {
        return target != Target::Value && holds(0.cmp(&number));
    }
    snapshot.records().slice(positions).all(|record| {
        holds(match target {
            Target::Version => record.version.cmp(&number),
            Target::Create => record.create_revision.0.cmp(&number),
            Target::Mod => record.mod_revision.0.cmp(&number),
            Target::Lease => record.lease.cmp(&number),
            Target::Value => (*record.value.read()).cmp(value),
        })
    })
}

/// Whether the request wants some order other than ascending keys.
pub fn sorts(request: &RangeRequest) -> bool {
    request.sort_target() != SortTarget::Key || request.sort_order() == SortOrder::Descend
}

/// Whether the request leaves out keys by their revisions.
pub fn filters(request: &RangeRequest) -> bool {
    [
        request.min_mod_revision,
        request.max_mod_revision,
        request.min_create_revision,
        request.max_create_revision,
    ] != [0; 4]
}

/// The records that answer a Range, chosen but not copied.
pub struct Selection<N> {
    snapshot: Snapshot<N>,
    rows: Rows,
    /// The keys in the range, before any filter or limit.
    pub count: usize,
    /// Whether the limit cut something off.
    pub more: bool,
    hides_values: bool,
    hides_leases: bool,
}

/// Positions in the snapshot, in the order of the answer.
enum Rows {
    Ascending(Range<usize>),
    Descending(Range<usize>),
    Picked(Vec<usize>),
}

impl<N> Selection<N> {
    /// Applies everything in the request but its revision. Takes O(log n), unless the request
    /// filters by revision or sorts by something other than the key.
    pub fn new(snapshot: Snapshot<N>, request: &RangeRequest) -> Self {
        let all = snapshot.positions(&KeyRange::from_etcd(&request.key, &request.range_end));
        let count = all.len();
        let limit = usize::try_from(request.limit)
            .ok()
            .filter(|&limit| limit > 0)
            .unwrap_or(count);
        let (rows, matched) = if request.count_only {
            (Rows::Ascending(0..0), 0)
        } else if filters(request) || request.sort_target() != SortTarget::Key {
            pick(&snapshot, all, request, limit)
        } else if request.sort_order() == SortOrder::Descend {
            (Rows::Descending(all.end - limit.min(count)..all.end), count)
        } else {
            (
                Rows::Ascending(all.start..all.start + limit.min(count)),
                count,
            )
        };
        Self {
            snapshot,
            rows,
            count,
            more: matched > limit,
            hides_values: request.keys_only,
            // etcd 3.7 answers from its index, which has no leases, unless it needs the values to sort.
            hides_leases: request.keys_only && request.sort_target() != SortTarget::Value,
        }
    }

    /// The chosen records, in the order of the answer.
    pub fn records(&self) -> Box<dyn ExactSizeIterator<Item = &Record<N>> + Send + '_>
    where
        N: Send + Sync,
    {
        let tree = self.snapshot.records();
        match &self.rows {
            Rows::Ascending(positions) => {
                Box::new(tree.slice(positions.clone()).map(|record| &**record))
            }
            Rows::Descending(positions) => {
                Box::new(tree.slice(positions.clone()).rev().map(|record| &**record))
            }
            Rows::Picked(positions) => Box::new(
                positions
                    .iter()
                    .map(|&position| &**tree.get(position).expect("picked from this tree")),
            ),
        }
    }

    /// A chosen record as the answer shows it.
    pub fn shown<'a>(&self, record: &'a Record<N>) -> Entry<'a> {
        Entry {
            value: if self.hides_values {
                ValueRef::default()
            } else {
                ValueRef::Value(&record.value)
            },
            lease: if self.hides_leases { 0 } else { record.lease },
            ..Entry::from(record)
        }
    }

    /// The answer without its records.
    pub fn summary(&self, header: Option<ResponseHeader>) -> RangeResponse {
        RangeResponse {
            header,
            kvs: Vec::new(),
            more: self.more,
            count: self.count as i64,
        }
    }
}

/// A record that is being sorted.
struct Row<'a, N> {
    position: usize,
    record: &'a Record<N>,
    /// In a sort by value, how that begins, so that most comparisons unpack nothing.
    opening: Box<[u8]>,
}

impl<'a, N> Row<'a, N> {
    fn new(position: usize, record: &'a Record<N>, target: SortTarget) -> Self {
        const OPENING_BYTES: usize = 128;
        let opening = match target {
            SortTarget::Value => {
                record.value.read()[..record.value.len().min(OPENING_BYTES)].into()
            }
            _ => Box::default(),
        };
        Self {
            position,
            record,
            opening,
        }
    }
}

/// Filters and sorts. Returns the first `limit` rows and how many passed the filters.
fn pick<N>(
    snapshot: &Snapshot<N>,
    all: Range<usize>,
    request: &RangeRequest,
    limit: usize,
) -> (Rows, usize) {
    let (target, descending) = (
        request.sort_target(),
        request.sort_order() == SortOrder::Descend,
    );
    let within = |revision: Revision, min: i64, max: i64| {
        revision.0 >= min && (max == 0 || revision.0 <= max)
    };
    let mut rows: Vec<Row<N>> = (all.start..)
        .zip(snapshot.records().slice(all).map(|record| &**record))
        .filter(|(_, record)| {
            within(
                record.mod_revision,
                request.min_mod_revision,
                request.max_mod_revision,
            ) && within(
                record.create_revision,
                request.min_create_revision,
                request.max_create_revision,
            )
        })
        .map(|(position, record)| Row::new(position, record, target))
        .collect();
    let matched = rows.len();
    let order = |first: &Row<N>, second: &Row<N>| {
        let (a, b) = (first.record, second.record);
        let ascending = match target {
            SortTarget::Key => first.position.cmp(&second.position),
            SortTarget::Version => a.version.cmp(&b.version),
            SortTarget::Create => a.create_revision.cmp(&b.create_revision),
            SortTarget::Mod => a.mod_revision.cmp(&b.mod_revision),
            SortTarget::Value => first
                .opening
                .cmp(&second.opening)
                .then_with(|| (*a.value.read()).cmp(&b.value.read())),
        };
        if descending {
            ascending.reverse()
        } else {
            ascending
        }
        .then(first.position.cmp(&second.position))
    };
    if limit < matched {
        rows.select_nth_unstable_by(limit, order);
        rows.truncate(limit);
    }
    rows.sort_unstable_by(order);
    (
        Rows::Picked(rows.iter().map(|row| row.position).collect()),
        matched,
    )
}
