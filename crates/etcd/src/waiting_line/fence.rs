//! Keeps a join that lies at a paused member of etcd from taking effect after its caller has called again.
//!
//! "The key is absent" holds again after an Unlock, and etcd can compare nothing about a deleted key.
//! So each join also writes a *fence*, which stays until the lease ends. A join takes effect only if
//! its fence has not been written since it was sent.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_proto::etcdserverpb::compare::CompareResult;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{Compare, TxnRequest};
use xxhash_rust::xxh3::xxh3_64;

use super::{branch, put, written_at};

/// What the name of every fence starts with.
pub const FENCES: &str = "tidemark_joined_";
/// A lease may take any number of locks, so they share fences. Joins that collide are sent again.
const FENCES_PER_LEASE: u64 = 64;

/// Runs `operations`, unless a call has joined with `key` after the revision `seen`.
pub fn fenced(key: &[u8], lease: i64, seen: Revision, operations: [Request; 2]) -> TxnRequest {
    let number = xxh3_64(key) % FENCES_PER_LEASE;
    let fence = Bytes::from(format!("{FENCES}{lease:x}_{number}"));
    let is_unwritten = Compare {
        result: CompareResult::Less.into(),
        ..written_at(fence.clone(), seen + 1)
    };
    let writing = put(fence, Bytes::new(), lease);
    branch([is_unwritten], operations.into_iter().chain([writing]), [])
}
