//! The MVCC machine, in the shape that Raft drives.

use std::io;

use bytes::Bytes;
use rayon::prelude::*;
use tidemark_consensus::{Chunk, Chunks, Digester, StateMachine};
use tidemark_etcd::Error;
use tidemark_history::HistoryId;
use tidemark_kv::Packer;
use tidemark_mvcc::{Command, Machine, Outcome, State};

pub(crate) type Reply = Result<Outcome, Error>;

/// A group this large is a backlog, which is worth spreading over all cores.
const BACKLOG_BYTES: usize = 8 << 20;
/// The keys of this many commands are looked up together, and still in the core's cache afterwards.
const COMMANDS_IN_STEP: usize = 32;

#[derive(Default)]
pub(crate) struct Replica {
    pub machine: Machine,
    packer: Packer,
}

impl Replica {
    fn apply_decoded(&mut self, commands: Vec<(Command, u64)>, reply: &mut dyn FnMut(Reply)) {
        let mut commands = commands.into_iter();
        while commands.len() > 0 {
            let step = commands.as_slice().iter().take(COMMANDS_IN_STEP);
            self.machine.prefetch(step.map(|(command, _)| command));
            for (command, term) in commands.by_ref().take(COMMANDS_IN_STEP) {
                reply(self.machine.apply(command, term));
            }
        }
    }
}

impl StateMachine for Replica {
    type Reply = Reply;

    fn apply(&mut self, commands: Vec<(Bytes, u64)>, reply: &mut dyn FnMut(Reply)) {
        let bytes: usize = commands.iter().map(|(command, _)| command.len()).sum();
        if bytes < BACKLOG_BYTES {
            return self.apply_decoded(commands.into_iter().map(decode).collect(), reply);
        }
        let before = self.machine.state().view.revision();
        self.apply_decoded(commands.into_par_iter().map(decode).collect(), reply);
        // The background packer sees only what is published, and is slower than a replay.
        let view = self.machine.state().view;
        let events = view.events(before, view.revision());
        self.packer.pack_all(events.map(|event| &*event.record));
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

fn decode((command, term): (Bytes, u64)) -> (Command, u64) {
    // Skipping it would leave this member different from those that can read it.
    (
        Command::decode(command).expect("a committed command must be readable"),
        term,
    )
}
