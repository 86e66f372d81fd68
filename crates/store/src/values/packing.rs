//! Gives a transaction's values the form in which every member and cache will hold them.

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::{Base, Value, portable};
use tidemark_kv::{BaseChooser, base_directory};
use tidemark_mvcc::{Bases, Command, Rebase};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{PutRequest, TxnRequest};

use super::decision::{Outlines, Path};

/// The packed transaction, and the commands for the new bases that its values suggest. It is packed
/// only against `bases`, which are committed.
pub(super) fn pack(
    request: &TxnRequest,
    outlines: Outlines,
    bases: &Bases,
    chooser: &Mutex<BaseChooser>,
) -> (Command, Vec<Command>) {
    let mut packing = Packing {
        bases,
        chooser,
        outlines,
        path: Path::new(),
        rebases: Vec::new(),
    };
    let mut request = request.clone();
    packing.txn(&mut request);
    let rebases = packing.rebases.into_iter().map(Command::Rebase);
    (Command::PackedTxn(request), rebases.collect())
}

struct Packing<'a> {
    bases: &'a Bases,
    chooser: &'a Mutex<BaseChooser>,
    outlines: Outlines,
    path: Path,
    rebases: Vec<Rebase>,
}

impl<'a> Packing<'a> {
    fn txn(&mut self, txn: &mut TxnRequest) {
        for (position, operation) in txn.success.iter_mut().chain(&mut txn.failure).enumerate() {
            self.path.push(position);
            match &mut operation.request {
                Some(Request::RequestTxn(nested)) => self.txn(nested),
                Some(Request::RequestPut(put)) => {
                    let outline = self.outlines.remove(&self.path).unwrap_or_default();
                    put.value = portable::make(&put.value, &outline, self.base_for(put)).into();
                }
                _ => {}
            }
            self.path.pop();
        }
    }

    fn base_for(&mut self, put: &PutRequest) -> Option<&'a Base> {
        if !Value::is_packable(put.value.len()) {
            return None;
        }
        let Some(directory) = base_directory(&put.key) else {
            return Some(Base::empty());
        };
        let current = self.bases.of(directory);
        let may_rebase = current != Some(Base::empty())
            && self.rebases.iter().all(|it| it.directory != directory);
        if may_rebase
            && let Some(better) = self.chooser.lock().consider(directory, &put.value, current)
        {
            self.rebases.push(Rebase {
                directory: put.key.slice_ref(directory),
                text: Bytes::copy_from_slice(better.text()),
                replaces: current.map(Base::id),
            });
        }
        current
    }
}
