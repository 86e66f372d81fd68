//! Gives a transaction's values the form in which every member and cache will hold them.

use tidemark_history::portable;
use tidemark_mvcc::Command;
use tidemark_proto::etcdserverpb::TxnRequest;
use tidemark_proto::etcdserverpb::request_op::Request;

use super::decision::{Outlines, Path};

pub(super) fn pack(mut request: TxnRequest, mut outlines: Outlines) -> Command {
    pack_puts(&mut request, &mut outlines, &mut Path::new());
    Command::PackedTxn(request)
}

fn pack_puts(txn: &mut TxnRequest, outlines: &mut Outlines, path: &mut Path) {
    for (position, operation) in txn.success.iter_mut().chain(&mut txn.failure).enumerate() {
        path.push(position);
        match &mut operation.request {
            Some(Request::RequestTxn(nested)) => pack_puts(nested, outlines, path),
            Some(Request::RequestPut(put)) => {
                let outline = outlines.remove(&*path).unwrap_or_default();
                put.value = portable::make(&put.value, &outline).into();
            }
            _ => {}
        }
        path.pop();
    }
}
