//! The MVCC machine, in the shape that Raft drives.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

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
/// A restore waits until this much of dropped history has been freed, but only for so long. The tasks
/// that follow the history let go of a view within 100 ms, and a backup or a large read may not.
const LEAST_AWAITED_BYTES: usize = 64 << 20;
const FREEING_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Replica {
    pub machine: Machine,
    unpublished_commands: usize,
}

impl Replica {
    /// Drops the events, and waits for other threads to do so too. On many idle cores, most of a
    /// snapshot would otherwise be read before they have.
    fn make_room_for_restore(&mut self, patience: Duration) {
        let before = self.machine.state().view;
        self.machine.make_room_for_restore();
        let after = self.machine.state().view;
        if before.window_bytes - after.window_bytes < LEAST_AWAITED_BYTES {
            return;
        }
        let last_replaced = (before.events(before.floor, after.floor).rev())
            .find_map(|event| event.previous.as_ref().map(Arc::downgrade))
            .unwrap_or_default();
        drop(before);
        let deadline = Instant::now() + patience;
        while last_replaced.strong_count() > 0 && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
    }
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

    fn rounds_to_cover(&self) -> u64 {
        self.machine.state().rounds_to_cover()
    }

    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        self.make_room_for_restore(FREEING_PATIENCE);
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

#[test]
fn a_restore_waits_until_another_thread_has_let_go_of_a_large_history() {
    use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
    use tidemark_proto::etcdserverpb::{PutRequest, RequestOp, TxnRequest};

    let mut replica = Replica::default();
    let request = Some(RequestPut(PutRequest {
        key: "/large".into(),
        value: vec![0; 1 << 20].into(),
        ..PutRequest::default()
    }));
    let write = TxnRequest {
        success: vec![RequestOp { request }],
        ..TxnRequest::default()
    };
    for _ in 0..2 * (LEAST_AWAITED_BYTES >> 20) {
        replica
            .machine
            .apply(Command::Txn(write.clone()), 1)
            .unwrap();
    }
    let replaced = Arc::downgrade(replica.machine.head().get(b"/large").unwrap());
    replica.machine.apply(Command::Txn(write), 1).unwrap();
    let held = replica.machine.state();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(200));
        drop(held);
    });
    replica.make_room_for_restore(Duration::from_secs(600));
    assert_eq!(replaced.strong_count(), 0);
}
