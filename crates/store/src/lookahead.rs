//! Decodes commands and finds their keys on a second thread, ahead of the one that applies them.
//!
//! The applier never depends on that thread: it prepares whatever it reaches first itself. So an
//! idle member pays for no hand-over, and a busy machine delays no write.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::Snapshot;
use tidemark_mvcc::{Command, Prepared};

/// Applying this many takes about as long as waking a thread.
const COMMANDS_PER_PIECE: usize = 8;

/// One of the two lists is empty.
struct Piece {
    encoded: Vec<(Bytes, u64)>,
    prepared: Vec<Prepared>,
}

impl Piece {
    fn prepare(&mut self, head: &Snapshot) {
        if !self.encoded.is_empty() {
            let decoded = self.encoded.drain(..).map(decode).collect();
            self.prepared = Prepared::all(decoded, head);
        }
    }
}

/// Yields `commands` in order. `head` is the state before them.
pub(crate) fn prepare(
    commands: &[(Bytes, u64)],
    head: Snapshot,
) -> impl Iterator<Item = Prepared> + use<> {
    let piece = |commands: &[_]| {
        Mutex::new(Piece {
            encoded: commands.to_vec(),
            prepared: Vec::new(),
        })
    };
    let pieces: Arc<[_]> = commands.chunks(COMMANDS_PER_PIECE).map(piece).collect();
    if pieces.len() > 1 {
        let (pieces, head) = (pieces.clone(), head.clone());
        rayon::spawn(move || {
            let unclaimed = pieces[1..].iter().filter_map(Mutex::try_lock);
            unclaimed.for_each(|mut piece| piece.prepare(&head));
        });
    }
    (0..pieces.len()).flat_map(move |index| {
        let mut piece = pieces[index].lock();
        piece.prepare(&head);
        std::mem::take(&mut piece.prepared)
    })
}

fn decode((command, term): (Bytes, u64)) -> (Command, u64) {
    // Skipping it would leave this member different from those that can read it.
    let command = Command::decode(command).expect("a committed command must be readable");
    (command, term)
}
