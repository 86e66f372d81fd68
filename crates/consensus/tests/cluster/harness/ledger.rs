//! A state machine that remembers the number at the start of every command.

use std::io;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tidemark_consensus::{Chunks, StateMachine};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Page {
    pub history: u64,
    pub values: Vec<u64>,
}

#[derive(Default)]
pub struct Ledger {
    draft: Page,
    pub published: Arc<Mutex<Page>>,
}

pub fn command(value: u64, bytes: usize) -> Bytes {
    let mut command = value.to_be_bytes().to_vec();
    command.resize(bytes, 0xAB);
    command.into()
}

pub fn chunks(values: Vec<u64>) -> Chunks {
    let encode = |values: &[u64]| {
        values
            .iter()
            .flat_map(|value| value.to_be_bytes())
            .collect()
    };
    Box::new(
        values
            .chunks(64)
            .map(encode)
            .collect::<Vec<Bytes>>()
            .into_iter(),
    )
}

impl StateMachine for Ledger {
    /// The command's place in the ledger.
    type Reply = usize;

    fn apply(&mut self, mut command: Bytes, _term: u64) -> usize {
        assert_ne!(
            self.draft.history, 0,
            "a command came before the history's identity"
        );
        self.draft.values.push(command.get_u64());
        self.draft.values.len() - 1
    }

    fn publish(&mut self) {
        self.published.lock().clone_from(&self.draft);
    }

    fn set_history(&mut self, history: u64) {
        self.draft.history = history;
    }

    fn freeze(&mut self) -> Chunks {
        chunks(self.draft.values.clone())
    }

    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        let bytes = chunks.collect::<io::Result<Vec<_>>>()?.concat();
        self.draft.values = bytes.chunks(8).map(|mut value| value.get_u64()).collect();
        Ok(())
    }
}
