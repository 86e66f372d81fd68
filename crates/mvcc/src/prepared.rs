//! The part of applying commands that needs no order, so that other threads can do it.
//!
//! In a large store, finding a key waits for memory some twenty times in a row, and copying the nodes
//! above it takes as long again. Both can be done in a slightly older state.

use tidemark_history::{Place, Revision, Snapshot};
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::request_op::Request;

use crate::{Command, Machine, Outcome};

/// Some consecutive commands, each with its term, and where their keys are.
#[derive(Default)]
pub struct Prepared {
    commands: Vec<(Command, u64)>,
    /// One for each command that has an [`only_key`].
    places: Vec<Place>,
}

impl Prepared {
    /// `head` may be any state, and a recent one is best.
    pub fn new(commands: Vec<(Command, u64)>, head: &Snapshot) -> Self {
        let keys = commands.iter().filter_map(|(command, _)| only_key(command));
        let places = head.places_of(keys).collect();
        Self { commands, places }
    }
}

/// What has happened to the state that commands were prepared in. Dropping it takes long.
#[derive(Default)]
pub struct Drift {
    /// Where keys have come or gone, by their positions in that state, and how many.
    shifts: Vec<(usize, isize)>,
    /// What is left of the places that have been used.
    spent: Vec<Place>,
}

impl Drift {
    fn correct(&self, position: usize) -> usize {
        let before = self.shifts.iter().filter(|(at, _)| *at < position);
        position.saturating_add_signed(before.map(|(_, shift)| shift).sum())
    }
}

impl Machine {
    /// The live keys, published or not.
    pub fn head(&self) -> &Snapshot {
        &self.history.draft().head
    }

    /// Does exactly what [`Machine::apply`] does to each command, but faster. `done` gets the revisions
    /// before and after each, and its outcome.
    pub fn apply_prepared(
        &mut self,
        Prepared {
            commands,
            mut places,
        }: Prepared,
        drift: &mut Drift,
        mut done: impl FnMut([Revision; 2], Result<Outcome, Error>),
    ) {
        let found: Vec<_> = places.iter().map(|place| place.position).collect();
        for place in &mut places {
            place.position = drift.correct(place.position);
        }
        self.history.expect_changes(&mut places);
        drift.spent.append(&mut places);
        let mut found = found.into_iter();
        for (command, term) in commands {
            let position = only_key(&command).and_then(|_| found.next());
            let (before, keys) = (self.revision(), self.head().records().len());
            self.history
                .point_at_expected(position.map(|it| drift.correct(it)));
            let outcome = self.apply(command, term);
            self.history.point_at_expected(None);
            let shift = self.head().records().len().wrapping_sub(keys) as isize;
            let shifted = position.filter(|_| shift != 0);
            drift.shifts.extend(shifted.map(|at| (at, shift)));
            done([before, self.revision()], outcome);
        }
    }
}

/// The key of a transaction that writes one, as nearly all of Kubernetes' do.
fn only_key(command: &Command) -> Option<&[u8]> {
    let (Command::Txn(txn) | Command::PackedTxn(txn) | Command::FixedBaseTxn(txn)) = command else {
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
