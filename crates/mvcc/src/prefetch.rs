//! Brings the keys of the next commands into the processor's cache.
//!
//! In a large store, finding one key waits for memory some twenty times in a row, and that is most
//! of what a write costs. Looking up many keys in step overlaps those waits.

use std::hint::black_box;

use tidemark_proto::etcdserverpb::RequestOp;
use tidemark_proto::etcdserverpb::request_op::Request;

use crate::{Command, Machine};

/// More paths than this would push the first ones out of the cache again.
const MAX_KEYS: usize = 128;

impl Machine {
    /// Makes applying `commands` faster. It changes nothing.
    pub fn prefetch<'a>(&self, commands: impl Iterator<Item = &'a Command>) {
        let operations = commands.flat_map(|command| match command {
            Command::Txn(txn) => &txn.success[..],
            _ => &[],
        });
        let keys: Vec<_> = operations.filter_map(written_key).take(MAX_KEYS).collect();
        if keys.len() > 1 {
            black_box(self.history.draft().head.get_each(keys).flatten().count());
        }
    }
}

fn written_key(operation: &RequestOp) -> Option<&[u8]> {
    match operation.request.as_ref()? {
        Request::RequestPut(put) => Some(&put.key),
        Request::RequestDeleteRange(delete) => Some(&delete.key),
        Request::RequestRange(_) | Request::RequestTxn(_) => None,
    }
}
