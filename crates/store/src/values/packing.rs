//! Gives a transaction's values the form in which every member and cache will hold them.

use tidemark_history::{KnownBases, portable};
use tidemark_mvcc::Command;
use tidemark_proto::FIXED_BASES_PROTOCOL;
use tidemark_proto::etcdserverpb::TxnRequest;
use tidemark_proto::etcdserverpb::request_op::Request;

use super::decision::{Outlines, Path};

/// The bases that a member with this protocol knows.
pub(crate) fn known_bases(protocol: u32) -> KnownBases {
    match protocol {
        ..FIXED_BASES_PROTOCOL => KnownBases::NONE,
        _ => KnownBases::ALL,
    }
}

pub(super) fn pack(mut request: TxnRequest, mut outlines: Outlines, known: KnownBases) -> Command {
    pack_puts(&mut request, &mut outlines, known, &mut Path::new());
    match known {
        KnownBases::NONE => Command::PackedTxn(request),
        _ => Command::FixedBaseTxn(request),
    }
}

fn pack_puts(txn: &mut TxnRequest, outlines: &mut Outlines, known: KnownBases, path: &mut Path) {
    for (position, operation) in txn.success.iter_mut().chain(&mut txn.failure).enumerate() {
        path.push(position);
        match &mut operation.request {
            Some(Request::RequestTxn(nested)) => pack_puts(nested, outlines, known, path),
            Some(Request::RequestPut(put)) => {
                let outline = outlines.remove(&*path).unwrap_or_default();
                put.value = portable::make(&put.value, &outline, known).into();
            }
            _ => {}
        }
        path.pop();
    }
}
