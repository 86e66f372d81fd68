//! The KV service.

mod answer;
mod probe;
mod read;
mod write;

use tidemark_proto::etcdserverpb::TxnRequest;

use crate::access::Footprint;
use crate::call::Call;
use crate::grpc::{self, Reply};
use crate::{Backend, validate};

pub use probe::probe;
pub use read::{fresh_view, range, range_stream};
pub use write::{compact, delete_range, put};

pub async fn txn<B: Backend>(mut call: Call<B>) -> Reply {
    let encoded = call.requests().only(validate::MAX_REQUEST_BYTES).await?;
    validate::encoded_txn(&encoded)?;
    let request: TxnRequest = grpc::decode(encoded)?;
    validate::txn(&request)?;
    let footprint = Footprint::of(&request);
    footprint.authorize(&call.peer.identity)?;
    if footprint.writes {
        let _turn = call.admit_write(footprint.returns_values).await?;
        call.delegate(request, async |store, request| store.txn(request).await)
            .await
    } else {
        read::txn(call, request, footprint).await
    }
}
