//! Checks on a request that need no state. Where etcd has the same check, errors come in its order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use tidemark_history::KeyRange;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget};
use tidemark_proto::etcdserverpb::range_request::{SortOrder, SortTarget};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    Compare, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tonic::Status;

use crate::Error;
use crate::protobuf::fields;

/// The largest value. It is the largest body that kube-apiserver takes, so whatever Kubernetes has put
/// in an etcd with a raised limit can be written here too.
pub const MAX_VALUE_BYTES: usize = 3 << 20;
/// The largest key that may be written. Kubernetes' longest are under 1 KiB.
pub const MAX_KEY_BYTES: usize = 64 << 10;
/// The largest request, which bounds a transaction.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// The default of a [`TxnLimit`], as in etcd.
pub const MAX_OPERATIONS: usize = 128;
/// The most compares and operations in a transaction and all those nested in it, unless a raised
/// [`TxnLimit`] needs more.
pub const MAX_NESTED_OPERATIONS: usize = 4096;
/// The check for keys that are written twice compares each deletion with each put, while writes wait.
const HIGHEST_LIMIT: usize = 10_000;

/// The most compares, or operations in one branch, of a transaction. Nested transactions share
/// what their parents leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TxnLimit(usize);

impl TxnLimit {
    /// What etcd has unless it is told otherwise.
    pub const DEFAULT: Self = Self(MAX_OPERATIONS);

    /// It has room for full lists of compares and of both branches.
    fn with_nested(self) -> usize {
        MAX_NESTED_OPERATIONS.max(3 * self.0)
    }
}

impl Default for TxnLimit {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl std::fmt::Display for TxnLimit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::str::FromStr for TxnLimit {
    type Err = String;

    /// Our own commands and caches rely on the default, so it cannot be lowered.
    fn from_str(text: &str) -> Result<Self, String> {
        (text
            .parse()
            .ok()
            .filter(|it| (MAX_OPERATIONS..=HIGHEST_LIMIT).contains(it))
            .map(Self))
        .ok_or_else(|| format!("it must be from {MAX_OPERATIONS} to {HIGHEST_LIMIT}"))
    }
}

/// Checks the key, or the start of the range, that a request names.
pub fn key(key: &[u8]) -> Result<(), Error> {
    if key.is_empty() {
        Err(Error::EmptyKey)
    } else {
        Ok(())
    }
}

/// Checks a Range request.
pub fn range(request: &RangeRequest) -> Result<(), Error> {
    key(&request.key)?;
    SortOrder::try_from(request.sort_order).or(Err(Error::InvalidSortOption))?;
    SortTarget::try_from(request.sort_target).or(Err(Error::InvalidSortOption))?;
    Ok(())
}

/// Checks a Put request.
pub fn put(request: &PutRequest) -> Result<(), Error> {
    key(&request.key)?;
    if request.ignore_value && !request.value.is_empty() {
        Err(Error::ValueProvided)
    } else if request.ignore_lease && request.lease != 0 {
        Err(Error::LeaseProvided)
    } else if request.value.len() > MAX_VALUE_BYTES || request.key.len() > MAX_KEY_BYTES {
        Err(Error::RequestTooLarge)
    } else {
        Ok(())
    }
}

/// Checks a DeleteRange request.
pub fn delete_range(request: &DeleteRangeRequest) -> Result<(), Error> {
    key(&request.key)
}

/// Counts a transaction's parts before it is decoded, since two bytes can decode to 150.
pub fn encoded_txn(encoded: &[u8], limit: TxnLimit) -> Result<(), Error> {
    const COMPARE: u32 = 1;
    const REQUEST_TXN: u32 = 4;
    let (mut transactions, mut parts) = (vec![encoded], 0);
    while let Some(transaction) = transactions.pop() {
        for (tag, part) in fields(transaction) {
            parts += 1;
            let nested = fields(part).filter(|&(inner, _)| tag != COMPARE && inner == REQUEST_TXN);
            transactions.extend(
                nested
                    .map(|(_, nested)| nested)
                    .take(limit.with_nested() + 1),
            );
            if parts.max(transactions.len()) > limit.with_nested() {
                return Err(Error::TooManyOperations);
            }
        }
    }
    Ok(())
}

/// Checks a transaction, nested ones included. One that passes writes no key twice.
pub fn txn(request: &TxnRequest, limit: TxnLimit) -> Result<(), Status> {
    shape(request, limit.0)?;
    Writes::of_either_branch(request)?;

    Ok(())
}

fn shape(request: &TxnRequest, allowed: usize) -> Result<(), Status> {
    let used = request
        .compare
        .len()
        .max(request.success.len())
        .max(request.failure.len());
    let left = allowed.checked_sub(used).ok_or(Error::TooManyOperations)?;
    request.compare.iter().try_for_each(compare)?;
    for operation in request.success.iter().chain(&request.failure) {
        match operation.request.as_ref().ok_or(Error::KeyNotFound)? {
            Request::RequestRange(request) => range(request)?,
            Request::RequestPut(request) => put(request)?,
            Request::RequestDeleteRange(request) => delete_range(request)?,
            Request::RequestTxn(request) => shape(request, left)?,
        }
    }
    Ok(())
}

fn compare(compare: &Compare) -> Result<(), Status> {
    key(&compare.key)?;
    // etcd lets a compare that it does not understand succeed, which would unguard the write.
    if CompareResult::try_from(compare.result).is_err()
        || CompareTarget::try_from(compare.target).is_err()
    {
        return Err(Status::invalid_argument(
            "tidemark: unknown compare result or target",
        ));
    }
    Ok(())
}

/// Everything that some run of a list of operations may write.
#[derive(Default)]
struct Writes<'a> {
    puts: BTreeSet<&'a [u8]>,
    /// By their starts. None overlaps another, so one search shows whether a key is deleted.
    deletes: BTreeMap<Bytes, KeyRange>,
}

impl<'a> Writes<'a> {
    /// Only one branch runs, so the two may write the same keys.
    fn of_either_branch(request: &'a TxnRequest) -> Result<Self, Error> {
        let mut writes = Self::of_all(&request.success)?;
        writes.add(Self::of_all(&request.failure)?);
        Ok(writes)
    }

    fn of_all(operations: &'a [RequestOp]) -> Result<Self, Error> {
        let mut all = Self::default();
        for request in operations
            .iter()
            .filter_map(|operation| operation.request.as_ref())
        {
            let mut next = Self::default();
            match request {
                Request::RequestRange(_) => continue,
                Request::RequestPut(put) => _ = next.puts.insert(&put.key),
                Request::RequestDeleteRange(delete) => {
                    next.delete(KeyRange::from_etcd(&delete.key, &delete.range_end));
                }
                Request::RequestTxn(nested) => next = Self::of_either_branch(nested)?,
            }
            if !all.puts.is_disjoint(&next.puts)
                || next.puts.iter().any(|key| all.deletes_key(key))
                || next.deletes_a_put_of(&all)
            {
                return Err(Error::DuplicateKey);
            }
            all.add(next);
        }
        Ok(all)
    }

    fn deletes_a_put_of(&self, other: &Self) -> bool {
        self.deletes.values().any(|keys| {
            other
                .puts
                .range(&keys.start[..]..)
                .next()
                .is_some_and(|key| keys.contains(key))
        })
    }

    fn add(&mut self, other: Self) {
        self.puts.extend(other.puts);
        other.deletes.into_values().for_each(|it| self.delete(it));
    }

    fn deletes_key(&self, key: &[u8]) -> bool {
        let mut earlier = self.deletes.range::<[u8], _>((Unbounded, Included(key)));
        earlier.next_back().is_some_and(|(_, it)| it.contains(key))
    }

    fn delete(&mut self, mut keys: KeyRange) {
        if keys.is_empty() {
            return;
        }
        while let Some((start, last)) = (self.deletes)
            .range::<Bytes, _>((Unbounded, keys.end.as_ref().map_or(Unbounded, Excluded)))
            .next_back()
            && last.overlaps(&keys)
        {
            let start = start.clone();
            keys.end = keys.end.zip(last.end.clone()).map(|(a, b)| a.max(b));
            self.deletes.remove(&start);
            keys.start = keys.start.min(start);
        }
        self.deletes.insert(keys.start.clone(), keys);
    }
}

#[cfg(test)]
mod duplicate_key_tests {
    use super::*;

    fn put(key: impl Into<Bytes>) -> RequestOp {
        let put = PutRequest {
            key: key.into(),
            ..PutRequest::default()
        };
        RequestOp {
            request: Some(Request::RequestPut(put)),
        }
    }

    fn delete(key: impl Into<Bytes>, range_end: impl Into<Bytes>) -> RequestOp {
        let (key, range_end) = (key.into(), range_end.into());
        let delete = DeleteRangeRequest {
            key,
            range_end,
            ..DeleteRangeRequest::default()
        };
        RequestOp {
            request: Some(Request::RequestDeleteRange(delete)),
        }
    }

    #[test]
    fn a_put_is_refused_if_any_of_three_ranges_before_it_has_its_key() {
        // An end of 0 is no upper bound, and one at or below the start makes a range empty.
        let ranges =
            Vec::from_iter((1..6u8).flat_map(|start| (0..7u8).map(move |end| (start, end))));
        for nth in 0..ranges.len().pow(3) {
            let chosen = [0, 1, 2].map(|it| ranges[nth / ranges.len().pow(it) % ranges.len()]);
            for key in 1..8u8 {
                let deletes = chosen
                    .iter()
                    .map(|&(start, end)| delete(vec![start], vec![end]));
                let operations = Vec::from_iter(deletes.chain([put(vec![key])]));
                let is_deleted =
                    (chosen.iter()).any(|&(start, end)| start <= key && (key < end || end == 0));
                assert_eq!(
                    Writes::of_all(&operations).is_err(),
                    is_deleted,
                    "{chosen:?} {key}"
                );
            }
        }
    }

    /// Comparing each put with each deletion would take hours.
    #[test]
    fn many_puts_after_many_deletions_are_checked() {
        let deletes = (0..300_000).map(|it| delete(format!("old-{it}"), ""));
        let mut operations =
            Vec::from_iter(deletes.chain((0..300_000).map(|it| put(format!("new-{it}")))));
        assert!(Writes::of_all(&operations).is_ok());
        operations.push(put("old-7"));
        assert!(Writes::of_all(&operations).is_err());
    }
}
