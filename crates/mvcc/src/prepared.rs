//! The part of applying a command that needs no order, so that other threads can do it.
//!
//! In a large store, finding a key waits for memory some twenty times in a row. A slightly older
//! state gives nearly the same position, and many keys can be looked up there in step.

use tidemark_history::Snapshot;
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::request_op::Request;

use crate::{Command, Machine, Outcome};

/// A command, and roughly where its key is.
pub struct Prepared {
    command: Command,
    term: u64,
    position: Option<usize>,
}

impl Prepared {
    /// Prepares commands, each with its term. `head` may be any state, and a recent one is best.
    pub fn all(commands: Vec<(Command, u64)>, head: &Snapshot) -> Vec<Self> {
        let keys = commands.iter().filter_map(|(command, _)| only_key(command));
        let mut positions = head.locate_each(keys).collect::<Vec<_>>().into_iter();
        let prepare = |(command, term)| Self {
            position: only_key(&command).and_then(|_| positions.next()),
            command,
            term,
        };
        commands.into_iter().map(prepare).collect()
    }
}

impl Machine {
    /// The live keys, published or not.
    pub fn head(&self) -> &Snapshot {
        &self.history.draft().head
    }

    /// Gets the head ready for `commands`, with all of the rayon pool that it is called on, if any.
    pub fn expect(&mut self, commands: &[Prepared]) {
        let mut positions: Vec<_> = commands.iter().filter_map(|it| it.position).collect();
        positions.sort_unstable();
        self.history.expect_changes_at(&positions);
    }

    /// Does exactly what [`Machine::apply`] does, but faster.
    pub fn apply_prepared(&mut self, prepared: Prepared) -> Result<Outcome, Error> {
        self.history.point_at(prepared.position);
        let outcome = self.apply(prepared.command, prepared.term);
        self.history.point_at(None);
        outcome
    }
}

/// The key of a transaction that writes one, as nearly all of Kubernetes' do.
fn only_key(command: &Command) -> Option<&[u8]> {
    let Command::Txn(txn) = command else {
        return None;
    };
    let [operation] = &txn.success[..] else {
        return None;
    };
    match operation.request.as_ref()? {
        Request::RequestPut(put) => Some(&put.key),
        Request::RequestDeleteRange(delete) => Some(&delete.key),
        Request::RequestRange(_) | Request::RequestTxn(_) => None,
    }
}
