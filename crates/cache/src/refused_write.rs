//! Tells when the store will not keep one of the cache's own records.

use tonic::{Code, Status};

/// Whether asking again is of no use: the store checks rights, is full, or has been left read-only
/// by a move. The last two codes are those of our store and of etcd for that.
pub fn is_refused_write(status: &Status) -> bool {
    use Code::{DataLoss, FailedPrecondition, PermissionDenied, ResourceExhausted};
    matches!(
        status.code(),
        PermissionDenied | ResourceExhausted | FailedPrecondition | DataLoss
    )
}
