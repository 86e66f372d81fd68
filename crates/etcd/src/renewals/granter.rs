//! Lease ids that show to whom a cache has granted the lease.
//!
//! etcd records no owner of a lease. So the low bits of the id are a hash of its other bits, which are
//! random, and of the caller's name. Any cache can then recognize the granter without asking etcd. The hash
//! needs no secret: a caller can choose an id that fits itself only for a lease that it grants.

use sha2::{Digest, Sha256};
use tidemark_proto::etcdserverpb::{LeaseGrantRequest, LeaseGrantResponse};
use tonic::{Code, Status};

use crate::backend::Backend;
use crate::call::Call;
use crate::rights::Writer;
use crate::upstream::Upstream;

const GRANT: &str = "/etcdserverpb.Lease/LeaseGrant";
/// One lease in 16 million fits another caller too. That leaves 39 random bits.
const HASH_BITS: u32 = 24;
/// A caller with a million leases draws an id that is in use twice in a million grants.
const DRAWS: usize = 3;

/// Grants a lease for a client of a cache. If the request leaves the id open, it is one that fits the caller.
pub async fn grant_upstream<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    request: LeaseGrantRequest,
) -> Result<LeaseGrantResponse, Status> {
    let rights = call.route.rights();
    let (Writer::Named(name), 0) = (rights.writer, request.id) else {
        return call.ask_upstream(upstream, GRANT, request).await;
    };
    let mut draws = 1;
    loop {
        let id = id_for(name, rand::random_range(1 << HASH_BITS..=i64::MAX));
        let request = LeaseGrantRequest { id, ..request };
        match call.ask_upstream(upstream, GRANT, request).await {
            // This is the code of "lease already exists".
            Err(refusal) if refusal.code() == Code::FailedPrecondition && draws < DRAWS => {
                draws += 1;
            }
            answer => return answer,
        }
    }
}

/// Whether a cache has chosen `id` for `writer`.
pub fn is_granter(writer: Writer, id: i64) -> bool {
    matches!(writer, Writer::Named(name) if id_for(name, id) == id)
}

/// The id with the high bits of `drawn` that fits the caller with this digest of a `name`. Leases
/// outlive an upgrade, so this must never change.
fn id_for(name: u128, drawn: i64) -> i64 {
    let random = drawn >> HASH_BITS;
    let digest = Sha256::new()
        .chain_update(name.to_be_bytes())
        .chain_update(random.to_be_bytes())
        .finalize();
    let hash = u64::from_be_bytes(*digest.first_chunk().expect("it has 32 bytes"));
    random << HASH_BITS | (hash >> (u64::BITS - HASH_BITS)) as i64
}
