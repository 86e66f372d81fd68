//! The size of a large response's pieces, and how long it may take.

use std::time::Duration;

use tokio::time::Instant;
use tonic::Status;

/// The piece in which a large response leaves.
pub const CHUNK_BYTES: usize = tidemark_kv::block::TARGET_BYTES;
/// How long a response may hold its snapshot. A snapshot keeps alive every value that has been
/// overwritten since, so a slow reader costs as much memory as is written meanwhile.
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(300);

/// Bounds how long `sending` may hold on to its snapshot.
pub async fn within_lifetime<T>(
    sending: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    tokio::time::timeout(SNAPSHOT_LIFETIME, sending)
        .await
        .map_err(|_| late())?
}

/// The same for a sender that asks before each piece of the snapshot that it has `taken`.
pub fn check_lifetime(taken: Instant) -> Result<(), Status> {
    match taken.elapsed() < SNAPSHOT_LIFETIME {
        true => Ok(()),
        false => Err(late()),
    }
}

fn late() -> Status {
    Status::aborted("tidemark: the response was not read within five minutes")
}
