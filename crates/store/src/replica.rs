//! The MVCC machine, in the shape that Raft drives.

use std::io;

use bytes::Bytes;
use rayon::prelude::*;
use tidemark_consensus::{Chunks, Digester, StateMachine};
use tidemark_etcd::Error;
use tidemark_history::{HistoryId, Runway};
use tidemark_mvcc::{Command, Machine, Outcome};

pub(crate) type Reply = Result<Outcome, Error>;

#[derive(Default)]
pub(crate) struct Replica(pub Machine);

impl StateMachine for Replica {
    type Reply = Reply;

    fn apply(&mut self, command: Bytes, term: u64) -> Reply {
        self.0.apply(decode(command), term)
    }

    /// Most of the work is copying values into fresh memory, which needs no order.
    fn replay(&mut self, commands: Vec<(Bytes, u64)>) {
        Runway::default().take(commands.iter().map(|(command, _)| command.len()).sum());
        let decoded: Vec<_> = commands
            .into_par_iter()
            .map(|(command, term)| (decode(command), term))
            .collect();
        for (command, term) in decoded {
            _ = self.0.apply(command, term);
        }
    }

    fn publish(&mut self) {
        self.0.publish();
    }

    fn set_history(&mut self, history: u64) {
        self.0.set_identity(HistoryId(history));
    }

    fn freeze(&mut self) -> Chunks {
        Box::new(self.0.state().chunks())
    }

    fn digest(&mut self, round: u64) -> Digester {
        let state = self.0.state();
        Box::new(move || state.digest(round))
    }

    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        self.0.restore(chunks)
    }
}

fn decode(command: Bytes) -> Command {
    // Skipping it would leave this member different from those that can read it.
    Command::decode(command).expect("a committed command must be readable")
}
