//! The KV service.

mod probe;
mod range_stream;
mod read;
mod send;
mod write;

use bytes::Bytes;
use tidemark_kv::{TxnOutcome, validate};
use tidemark_proto::etcdserverpb::TxnRequest;
use tonic::Status;

use crate::access::Footprint;
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::{self, Reply};

pub use probe::probe;
pub use range_stream::range_stream;
pub use read::{fresh_view, range};
pub use write::{compact, delete_range, put};

pub async fn txn<B: Backend>(mut call: Call<B>) -> Reply {
    let encoded = call.encoded_request().await?;
    let request = valid_txn(&*call.front.backend, encoded)?;
    let footprint = Footprint::of(&request);
    call.check_compares(&request, &footprint).await?;
    if footprint.writes {
        write::write(
            &call,
            request,
            footprint,
            |txn| txn,
            TxnOutcome::into_answer,
        )
        .await
    } else {
        Box::pin(read::txn(&mut call, request, footprint)).await
    }
}

/// Whether the answer to the Txn that is `encoded` depends on a leader.
pub fn needs_leader(backend: &impl Backend, encoded: &Bytes) -> bool {
    valid_txn(backend, encoded.clone())
        .is_ok_and(|txn| Footprint::of(&txn).writes || !read::is_serializable(&txn))
}

fn valid_txn(backend: &impl Backend, encoded: Bytes) -> Result<TxnRequest, Status> {
    let limit = backend.txn_limit();
    validate::encoded_txn(&encoded, limit)?;
    let request = grpc::decode(encoded)?;
    validate::txn(&request, limit)?;
    Ok(request)
}
