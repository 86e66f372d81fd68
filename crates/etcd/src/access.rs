//! Who may touch which keys. A cache decides this before it passes anything on, so it never lends
//! its own rights to a caller.

use tidemark_history::{KeyRange, Snapshot};
use tidemark_kv::{Error, directory_of};
use tidemark_net::Priority;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{Compare, DeleteRangeRequest, PutRequest, TxnRequest};

use crate::rights::OwnKeyWrites;

/// Refuses unless `allowed`.
pub fn require(allowed: bool) -> Result<(), Error> {
    if allowed {
        Ok(())
    } else {
        Err(Error::PermissionDenied)
    }
}

/// The most values that an operation returns, if it `asks` for those of its keys.
fn values_returned(asks: bool, range_end: &[u8]) -> usize {
    match asks && !range_end.is_empty() {
        true => usize::MAX,
        false => asks.into(),
    }
}

/// What a transaction could do, whichever branches it takes.
#[derive(Default)]
pub struct Footprint {
    /// The keys of every compare and operation.
    pub keys: Vec<KeyRange>,
    /// The positions among them of the keys that it could put or delete.
    written: Vec<usize>,
    /// The revisions that its reads name.
    pub past_reads: Vec<i64>,
    pub writes: bool,
    /// The most values that its answer can hold.
    pub values_returned: usize,
    pub own_keys: OwnKeyWrites,
    /// How deep its transactions nest, counting itself.
    pub depth: usize,
}

impl Footprint {
    pub fn of(request: &TxnRequest) -> Self {
        let mut footprint = Self::default();
        footprint.add(request, 1);
        footprint
    }

    pub fn of_put(request: &PutRequest) -> Self {
        let mut footprint = Self::default();
        footprint.add_put(request, &[]);
        footprint
    }

    pub fn of_delete(request: &DeleteRangeRequest) -> Self {
        let mut footprint = Self::default();
        footprint.add_delete(request);
        footprint
    }

    /// That of a call which may put or delete any of `keys`.
    pub fn of_change(keys: KeyRange) -> Self {
        let mut footprint = Self::default();
        footprint.add_change(keys);
        footprint
    }

    /// Whether it names only single keys, none in the past, and none whose value in `state` is
    /// longer than `bytes`.
    pub fn names_at_most<N>(&self, state: &Snapshot<N>, bytes: usize) -> bool {
        let is_small = |key| {
            state
                .get(key)
                .is_none_or(|record| record.value.len() <= bytes)
        };
        // A compare, a put and a read of one key come in a row, and need one lookup.
        let mut distinct = self.keys.chunk_by(|first, second| first == second);
        self.past_reads.is_empty()
            && distinct.all(|same| same[0].single_key().is_some_and(is_small))
    }

    /// Urgent if it names only one key, which is one of Kubernetes' leases: a heartbeat, or an election.
    pub fn priority(&self) -> Priority {
        let is_lease = |key| {
            matches!(
                directory_of(key),
                b"/registry/leases/" | b"/registry/masterleases/"
            )
        };
        match &self.keys[..] {
            [first, rest @ ..]
                if first.single_key().is_some_and(is_lease)
                    && rest.iter().all(|it| it == first) =>
            {
                Priority::URGENT
            }
            _ => Priority::NORMAL,
        }
    }

    pub fn written_keys(&self) -> impl Iterator<Item = &KeyRange> {
        self.written.iter().map(|&position| &self.keys[position])
    }

    fn returns(&mut self, values: usize) {
        self.values_returned = self.values_returned.saturating_add(values);
    }

    fn add_put(&mut self, put: &PutRequest, conditions: &[Compare]) {
        self.own_keys.add_put(put, conditions);
        self.written.push(self.keys.len());
        self.keys.push(KeyRange::key(&put.key));
        self.returns(put.prev_kv.into());
        self.writes = true;
    }

    fn add_delete(&mut self, delete: &DeleteRangeRequest) {
        self.add_change(KeyRange::from_etcd(&delete.key, &delete.range_end));
        self.returns(values_returned(delete.prev_kv, &delete.range_end));
    }

    fn add_change(&mut self, keys: KeyRange) {
        self.own_keys.add(&keys);
        self.written.push(self.keys.len());
        self.keys.push(keys);
        self.writes = true;
    }

    fn add(&mut self, request: &TxnRequest, depth: usize) {
        self.depth = self.depth.max(depth);
        let compared = request.compare.iter();
        self.keys
            .extend(compared.map(|compare| KeyRange::from_etcd(&compare.key, &compare.range_end)));
        let success = request.success.iter().map(|it| (it, &request.compare[..]));
        let operations = success.chain(request.failure.iter().map(|it| (it, &[][..])));
        for (operation, conditions) in operations {
            let Some(request) = &operation.request else {
                continue;
            };
            match request {
                Request::RequestRange(range) => {
                    let keys = KeyRange::from_etcd(&range.key, &range.range_end);
                    (self.past_reads).extend((range.revision > 0).then_some(range.revision));
                    self.keys.push(keys);
                    let limit = usize::try_from(range.limit).ok().filter(|&limit| limit > 0);
                    let values = values_returned(!range.count_only, &range.range_end);
                    self.returns(values.clamp(1, limit.unwrap_or(usize::MAX)));
                }
                Request::RequestPut(put) => self.add_put(put, conditions),
                Request::RequestDeleteRange(delete) => self.add_delete(delete),
                Request::RequestTxn(nested) => self.add(nested, depth + 1),
            }
        }
    }
}
