//! The KV service.

mod probe;
mod range_stream;
mod read;
mod send;
mod write;

use tidemark_kv::{TxnOutcome, validate};
use tidemark_proto::etcdserverpb::TxnRequest;

use crate::access::Footprint;
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::{self, Reply};
use crate::old_revisions::{Origin, names_revision};

pub use probe::probe;
pub use range_stream::range_stream;
pub use read::{fresh_view, range};
pub use write::{compact, delete_range, put};

pub async fn txn<B: Backend>(mut call: Call<B>) -> Reply {
    let encoded = call.encoded_request().await?;
    validate::encoded_txn(&encoded)?;
    let request: TxnRequest = grpc::decode(encoded)?;
    validate::txn(&request)?;
    let footprint = Footprint::of(&request);
    call.route.names_revision = !call.route.from_cache && names_revision(&request);
    // A read of the past is refused further on, as too old.
    if call.route.names_revision && footprint.past_reads.is_empty() {
        Origin::of(&call)
            .check_compares(&*call.front.backend)
            .await?;
    }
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
