//! What it takes to answer a read or to decide a transaction, worked out before any of it is done.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use tidemark_history::{Indexes, KeyRange, Revision, View};
use tidemark_proto::etcdserverpb::compare::CompareTarget;
use tidemark_proto::etcdserverpb::range_request::SortTarget;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{RangeRequest, TxnRequest};

use crate::validate::MAX_OPERATIONS;
use crate::{Error, query};

/// The most keys that a transaction may visit, unless the store has more keys than this. A sorted or
/// filtered read holds its order in memory, and the compares of a write hold up every later write on
/// every member.
const MAX_KEYS: usize = 2 << 20;
/// The most bytes of values that a transaction may compare or sort by, since each may have to be
/// unpacked. A transaction that is not nested can compare a value of any size in each compare.
const MAX_VALUE_BYTES_READ: usize = 512 << 20;
/// What reading a value counts for besides its length.
const BYTES_PER_VALUE: usize = 1 << 10;
/// A range may grow between this estimate and its use. A value that is added then is read once for each
/// compare whose range holds it, so compares of ranges that overlap are never free.
const LEAST_BYTES_PER_OVERLAP: usize = MAX_VALUE_BYTES_READ / MAX_OPERATIONS;
/// Rewinding to a past revision searches and copies part of the tree for each event since.
const KEYS_PER_UNDO: usize = 8;
/// Checkpoints bound a rewind. At this price a transaction can name 128 revisions that lie far apart.
const MOST_KEYS_PER_REWIND: usize = 15_000;

/// An estimate from above, whichever branches are taken.
#[derive(Default)]
pub struct Cost {
    keys: usize,
    /// Counted only until it passes its limit.
    value_bytes: usize,
    /// The ranges whose values are compared.
    compared_ranges: Vec<KeyRange>,
    /// A past state is made once, from the next, and shared by the reads of that revision.
    rewound: BTreeSet<Revision>,
    /// The ranges that are read in the past, and the most events since any of them.
    past_ranges: Vec<KeyRange>,
    most_undone: usize,
    sorts_past_values: bool,
}

impl Cost {
    /// Of a Range on its own, which has no limit: it visits the store at most once.
    pub fn of_range<I: Indexes>(view: &View<I>, request: &RangeRequest) -> Self {
        let mut cost = Self::default();
        cost.add_range(view, request);
        cost.add_rewinds(view);
        cost
    }

    /// Of a transaction's compares and reads. Fails if that is over the limits.
    pub fn of_txn<I: Indexes>(view: &View<I>, request: &TxnRequest) -> Result<Self, Error> {
        let mut cost = Self::default();
        cost.add_txn(view, request);
        cost.add_rewinds(view);
        let least_bytes = greatest_overlap(&cost.compared_ranges) * LEAST_BYTES_PER_OVERLAP;
        cost.value_bytes = cost.value_bytes.max(least_bytes);
        // Each event since may have deleted a key that a past range had. Reading those keys once is
        // like reading the store once, so only ranges that overlap pay for them.
        cost.keys += greatest_overlap(&cost.past_ranges).saturating_sub(1) * cost.most_undone;
        let is_within = cost.keys <= MAX_KEYS.max(view.head.records().len())
            && cost.value_bytes <= MAX_VALUE_BYTES_READ;
        is_within.then_some(cost).ok_or(Error::RequestTooLarge)
    }

    /// As one number: the keys that could be visited in the same time.
    pub fn visits(&self) -> usize {
        self.keys + self.value_bytes / BYTES_PER_VALUE
    }

    fn add_txn<I: Indexes>(&mut self, view: &View<I>, request: &TxnRequest) {
        for compare in &request.compare {
            let keys = || KeyRange::from_etcd(&compare.key, &compare.range_end);
            let is_range = !compare.range_end.is_empty();
            self.keys += match is_range {
                true => view.head.positions(&keys()).len(),
                false => 1,
            };
            if compare.target() == CompareTarget::Value {
                self.add_values(view, &keys());
                self.compared_ranges.extend(is_range.then(keys));
            }
        }
        for operation in request.success.iter().chain(&request.failure) {
            match &operation.request {
                Some(Request::RequestRange(range)) => self.add_range(view, range),
                Some(Request::RequestTxn(nested)) => self.add_txn(view, nested),
                // However many deletes cover a key, it is deleted once.
                _ => {}
            }
        }
    }

    fn add_range<I: Indexes>(&mut self, view: &View<I>, request: &RangeRequest) {
        let undone = match request.revision {
            ..=0 => 0,
            past => view.events(Revision(past), view.revision()).len(),
        };
        (self.rewound).extend((undone > 0).then_some(Revision(request.revision)));
        let sorts_by_value = request.sort_target() == SortTarget::Value && !request.count_only;
        let keys = || KeyRange::from_etcd(&request.key, &request.range_end);
        let is_range = !request.range_end.is_empty();
        if sorts_by_value {
            self.add_values(view, &keys());
            // The values that have been replaced since are free once, as deleted keys are.
            if undone > 0 && std::mem::replace(&mut self.sorts_past_values, true) {
                let events = view.events(Revision(request.revision), view.revision());
                let replaced = events.map(|event| event.previous.as_ref());
                self.add_lengths(replaced.map(|it| it.map_or(0, |it| it.value.len())));
            }
        }
        if request.count_only || !is_range {
            self.keys += 1;
            return;
        }
        if undone > 0 {
            self.past_ranges.push(keys());
            self.most_undone = self.most_undone.max(undone);
        }
        let in_range = view.head.positions(&keys()).len();
        let scans = query::filters(request) || request.sort_target() != SortTarget::Key;
        let limit = usize::try_from(request.limit)
            .ok()
            .filter(|&limit| limit > 0 && !scans);
        self.keys += in_range.min(limit.unwrap_or(usize::MAX));
    }

    fn add_rewinds<I: Indexes>(&mut self, view: &View<I>) {
        let mut next = view.revision();
        for &past in self.rewound.iter().rev() {
            let undone = view.events(past, next).len();
            self.keys += MOST_KEYS_PER_REWIND.min(undone * KEYS_PER_UNDO);
            next = past;
        }
    }

    fn add_values<I: Indexes>(&mut self, view: &View<I>, keys: &KeyRange) {
        let records = view.head.records().slice(view.head.positions(keys));
        self.add_lengths(records.map(|record| record.value.len()));
    }

    fn add_lengths(&mut self, lengths: impl Iterator<Item = usize>) {
        for length in lengths {
            if self.value_bytes > MAX_VALUE_BYTES_READ {
                return;
            }
            self.value_bytes += BYTES_PER_VALUE + length;
        }
    }
}

/// The most of `ranges` that hold one key.
fn greatest_overlap(ranges: &[KeyRange]) -> usize {
    let mut sorted = Vec::from_iter(ranges);
    sorted.sort_by_key(|range| &range.start);
    // The ends of the ranges that are open, nearest first. One without an end never closes.
    let (mut ends, mut open, mut most) = (BinaryHeap::new(), 0, 0);
    for range in sorted {
        while ends.peek().is_some_and(|&Reverse(end)| end <= &range.start) {
            ends.pop();
            open -= 1;
        }
        ends.extend(range.end.as_ref().map(Reverse));
        open += 1;
        most = most.max(open);
    }
    most
}
