//! Keeps a join that lies at a paused member of etcd from taking effect after its caller has called again.
//!
//! "The key is absent" holds again after an Unlock, and etcd can compare nothing about a deleted key.
//! So a call first puts a *fence*, an empty key that stands for its own. Its join takes effect only while
//! that fence is there, and deletes it. So one join voids all others of its key that were sent before.
//! A caller may also try again with a transaction of its own, which knows no fence. So a call whose join
//! has an unknown outcome deletes the fence before it fails.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_proto::etcdserverpb::TxnRequest;
use tidemark_proto::etcdserverpb::request_op::Request;
use xxhash_rust::xxh3::xxh3_64;

use super::{branch, created_at, delete};

/// What the name of every fence starts with.
pub const FENCES: &str = "tidemark_joining_";

pub fn fence_of(key: &[u8], lease: i64) -> Bytes {
    format!("{FENCES}{lease:x}_{:x}", xxh3_64(key)).into()
}

/// Runs `join` and deletes `fence`, if that is still the one that was `created` then.
/// Either way it ends with the `reading`.
pub fn fenced(fence: Bytes, created: Revision, join: Request, reading: Request) -> TxnRequest {
    let is_there = created_at(fence.clone(), created);
    branch(
        [is_there],
        [join, delete(fence), reading.clone()],
        [reading],
    )
}

/// Deletes `fence`, if that is still the one that was `created` then.
pub fn voiding(fence: Bytes, created: Revision) -> TxnRequest {
    branch([created_at(fence.clone(), created)], [delete(fence)], [])
}
