//! Everything that the mirror asks of the servers behind it.
//!
//! All of it works over plain etcd v3. Tidemark's own servers also have quicker calls, and a server
//! that answers one with `Unimplemented` is asked in the plain way.

mod backfill;
mod feed;
mod intake;
mod members;
mod old_states;
mod pace;
mod refill;
mod retry;
mod slices;
mod source;
mod unsuitable;
mod watch;

pub use backfill::{Backfill, Found, Past};
pub use feed::{Batch, Compacted};
pub use intake::intake;
pub use members::{Members, Witness};
pub use old_states::OldStates;
pub use refill::{Copy, refill};
pub use slices::fetch_slices;

use anyhow::{Context, ensure};
use bytes::Bytes;
use tidemark_history::{HistoryId, KeyRange, Revision};
use tidemark_proto::etcdserverpb::ResponseHeader;
use tonic::{Code, Status};

/// The revision in a response's header, if it comes from the history that is being followed.
fn revision_in(header: Option<&ResponseHeader>, identity: HistoryId) -> anyhow::Result<Revision> {
    let header = header.context("a response has no header")?;
    ensure!(
        header.cluster_id == identity.0,
        "it holds another history, {:x}",
        header.cluster_id
    );
    Ok(Revision(header.revision))
}

/// A key among `keys` for the calls that need just any one. Being absent, it keeps the answer small.
fn absent_key(keys: &KeyRange) -> Bytes {
    [&keys.start[..], b"tidemark-probe"].concat().into()
}

fn is_compacted(failure: &anyhow::Error) -> bool {
    failure.downcast_ref().is_some_and(|status: &Status| {
        status.code() == Code::OutOfRange && status.message().contains("compacted")
    })
}
