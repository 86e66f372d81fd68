//! The MVCC machine, in the shape that Raft drives.

use std::io;

use bytes::Bytes;
use tidemark_consensus::{Chunk, Chunks, Coverage, Digester, StateMachine};
use tidemark_etcd::Error;
use tidemark_history::{HistoryId, Revision};
use tidemark_mvcc::{Command, Drift, Machine, Outcome, State};

use crate::lookahead;
use crate::values::known_bases;

pub(crate) type Reply = Result<Outcome, Error>;

/// One write may have to wake every watch. Waking this many takes about half a millisecond.
const FEW_WATCHES: usize = 1000;
/// The keys of this many commands are found in one state. Their inserts and deletes shift it little.
const COMMANDS_PER_STEP: usize = 256;

#[derive(Default)]
pub(crate) struct Replica {
    pub machine: Machine,
    unpublished_commands: usize,
}

impl StateMachine for Replica {
    type Reply = Reply;

    fn apply(&mut self, commands: Vec<(Bytes, u64)>, reply: &mut dyn FnMut(Reply)) {
        self.unpublished_commands += commands.len();
        for step in commands.chunks(COMMANDS_PER_STEP) {
            let mut drift = Drift::default();
            for prepared in lookahead::prepare(step, self.machine.head().clone()) {
                self.machine
                    .apply_prepared(prepared, &mut drift, |[before, after], outcome| {
                        assert_step(before, after, &outcome);
                        reply(outcome);
                    });
            }
            lookahead::discard(step.len(), drift);
        }
    }

    fn is_quick(&self, command: &Bytes) -> bool {
        self.machine.published().history().cursors() <= FEW_WATCHES
            && Command::decode(command.clone()).is_ok_and(|command| command.is_narrow())
    }

    fn publish(&mut self) {
        let replaced = self.machine.published().state();
        self.machine.publish();
        // Freeing the nodes that were copied costs about as much as copying them did.
        lookahead::discard(std::mem::take(&mut self.unpublished_commands), replaced);
    }

    fn set_history(&mut self, history: u64) {
        self.machine.set_identity(HistoryId(history));
    }

    fn freeze(&mut self, version: u32) -> Chunks {
        Box::new(
            self.machine
                .state()
                .chunks_for(known_bases(version))
                .enumerate()
                .map(|(position, bytes)| Chunk {
                    // The first chunk is only a header.
                    state_bytes: if position == 0 {
                        0
                    } else {
                        State::unpacked_bytes(&bytes)
                    },
                    bytes,
                }),
        )
    }

    fn digest(&mut self, coverage: Coverage) -> Digester {
        let state = self.machine.state();
        match coverage {
            Coverage::Round(round) => Box::new(std::iter::once_with(move || state.digest(round))),
            Coverage::Whole => Box::new(state.digests_of_every_part()),
        }
    }

    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        self.machine.make_room_for_restore();
        self.machine.restore(chunks)
    }
}
/// The revision never falls, a reply names the revision that its command left, and a transaction
/// takes at most one. A member that broke this would give its clients a history of its own.
fn assert_step(before: Revision, after: Revision, reply: &Reply) {
    let holds = match reply {
        Ok(Outcome::Txn(txn)) => txn.revision == after && (before..=before + 1).contains(&after),
        Ok(outcome) => outcome.revision() == after && before <= after,
        Err(_) => before == after,
    };
    assert!(
        holds,
        "a command took the store from revision {before} to {after}, which its reply contradicts"
    );
}
