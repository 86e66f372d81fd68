//! Tells when the store will not keep one of the cache's own records.

use tidemark_kv::Error;
use tonic::{Code, Status};

/// Whether asking again is of no use: the store checks rights, is full, or has been left read-only
/// by a move, for which etcd says that its data is lost.
///
/// The codes of a full and of a read-only store are also those of troubles that pass, such as
/// "too many requests". So an error that is not known to last counts as one that passes.
pub fn is_refused_write(status: &Status) -> bool {
    matches!(status.code(), Code::PermissionDenied | Code::DataLoss)
        || Error::NoSpace.is(status)
        || Error::ReadOnly.is(status)
}

#[test]
fn a_trouble_that_passes_is_no_refusal_although_it_has_the_code_of_one() {
    let passing = [
        Error::TooManyRequests.into(),
        Error::NotLeader.into(),
        Status::failed_precondition("etcdserver: not capable"),
        Status::failed_precondition("etcdserver: rpc not supported for learner"),
        Status::resource_exhausted("h2 protocol error: detected excessive load"),
    ];
    let lasting = [Error::NoSpace, Error::ReadOnly, Error::PermissionDenied].map(Status::from);
    assert!(!passing.iter().any(is_refused_write));
    assert!(lasting.iter().all(is_refused_write));
    assert!(is_refused_write(&Status::data_loss(
        "etcdserver: corrupt cluster"
    )));
}
