//! The MVCC machine, in the shape that Raft drives.

use std::io;

use bytes::Bytes;
use tidemark_consensus::{Chunk, Chunks, Digester, StateMachine};
use tidemark_etcd::Error;
use tidemark_history::HistoryId;
use tidemark_kv::Packer;
use tidemark_mvcc::{Machine, Outcome, State};

use crate::lookahead;

pub(crate) type Reply = Result<Outcome, Error>;

/// A group this large is a backlog, whose values are packed at once.
const BACKLOG_BYTES: usize = 8 << 20;
/// The keys of this many commands are found in one state. Their inserts and deletes shift it little.
const COMMANDS_PER_STEP: usize = 256;

#[derive(Default)]
pub(crate) struct Replica {
    pub machine: Machine,
    packer: Packer,
}

impl StateMachine for Replica {
    type Reply = Reply;

    fn apply(&mut self, commands: Vec<(Bytes, u64)>, reply: &mut dyn FnMut(Reply)) {
        let before = self.machine.head().revision;
        for step in commands.chunks(COMMANDS_PER_STEP) {
            for command in lookahead::prepare(step, self.machine.head().clone()) {
                reply(self.machine.apply_prepared(command));
            }
        }
        let bytes: usize = commands.iter().map(|(command, _)| command.len()).sum();
        if bytes >= BACKLOG_BYTES {
            // The background packer sees only what is published, and is slower than a replay.
            let view = self.machine.state().view;
            let events = view.events(before, view.revision());
            self.packer.pack_all(events.map(|event| &*event.record));
        }
    }

    fn publish(&mut self) {
        self.machine.publish();
    }

    fn set_history(&mut self, history: u64) {
        self.machine.set_identity(HistoryId(history));
    }

    fn freeze(&mut self) -> Chunks {
        Box::new(
            self.machine
                .state()
                .chunks()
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

    fn digest(&mut self, round: u64) -> Digester {
        let state = self.machine.state();
        Box::new(move || state.digest(round))
    }

    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        self.machine.restore(chunks)
    }
}
