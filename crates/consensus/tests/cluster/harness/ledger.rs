//! A state machine that remembers the number at the start of every command.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tidemark_consensus::{Chunks, Coverage, Digester, StateMachine};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Page {
    pub history: u64,
    pub values: Vec<u64>,
}

#[derive(Default)]
pub struct Ledger {
    draft: Page,
    pub published: Arc<Mutex<Page>>,
    /// Stands for a bug or damaged memory: it is added to the next value.
    pub error: Arc<AtomicU64>,
}

pub fn command(value: u64, bytes: usize) -> Bytes {
    let mut command = value.to_be_bytes().to_vec();
    command.resize(bytes, 0xAB);
    command.into()
}

pub fn chunks(values: Vec<u64>) -> impl Iterator<Item = Bytes> + Send {
    let encode = |values: &[u64]| {
        values
            .iter()
            .flat_map(|value| value.to_be_bytes())
            .collect()
    };
    // A large ledger has large chunks, as a store with large values does.
    let per_chunk = if values.len() > 700_000 { 400_000 } else { 64 };
    values
        .chunks(per_chunk)
        .map(encode)
        .collect::<Vec<Bytes>>()
        .into_iter()
}

impl StateMachine for Ledger {
    /// The command's place in the ledger.
    type Reply = usize;

    fn apply(&mut self, commands: Vec<(Bytes, u64)>, reply: &mut dyn FnMut(usize)) {
        for (mut command, _) in commands {
            assert_ne!(
                self.draft.history, 0,
                "a command came before the history's identity"
            );
            let error = self.error.swap(0, Ordering::Relaxed);
            self.draft.values.push(command.get_u64() + error);
            reply(self.draft.values.len() - 1);
        }
    }

    /// Mixes the two ways in which commands are applied.
    fn is_quick(&self, command: &Bytes) -> bool {
        !command.clone().get_u64().is_multiple_of(4)
    }

    fn publish(&mut self) {
        self.published.lock().clone_from(&self.draft);
    }

    fn set_history(&mut self, history: u64) {
        self.draft.history = history;
    }

    fn freeze(&mut self, _: u32) -> Chunks {
        Box::new(chunks(self.draft.values.clone()).map(Into::into))
    }

    fn digest(&mut self, _: Coverage) -> Digester {
        let digest = BuildHasherDefault::<DefaultHasher>::new().hash_one(&self.draft.values);
        Box::new(std::iter::once(digest))
    }

    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        let bytes = chunks.collect::<io::Result<Vec<_>>>()?.concat();
        self.draft.values = bytes.chunks(8).map(|mut value| value.get_u64()).collect();
        Ok(())
    }
}
