//! What a replicated state machine must provide.

use std::io;
use std::iter::repeat;

use bytes::Bytes;
use rayon::prelude::*;

use crate::wire::Entry;

/// A frozen state, cut into chunks. Each chunk is checksummed, stored and handed back whole.
///
/// The iterator runs on a background thread, which may pause between chunks. Aim for 256 KiB to
/// 4 MiB a chunk; the limit is [`MAX_CHUNK_BYTES`].
pub type Chunks = Box<dyn Iterator<Item = Bytes> + Send>;

/// The largest chunk that a snapshot can hold.
pub const MAX_CHUNK_BYTES: usize = 64 << 20;

/// State that every member derives from the same commands in the same order.
///
/// All methods run on one thread of their own, so a slow one delays replies but never Raft.
pub trait StateMachine: Send + 'static {
    /// What the member that proposed a command gets back.
    type Reply: Send + 'static;

    /// Applies one committed command, which the leader of `term` put in the log.
    ///
    /// `command` is a slice of a larger buffer: copy what is kept for long.
    fn apply(&mut self, command: Bytes, term: u64) -> Self::Reply;

    /// Applies a backlog of commands, each with its term, whose replies nobody waits for. It may
    /// use other threads, but must leave the state that [`apply`](Self::apply) would.
    fn replay(&mut self, commands: Vec<(Bytes, u64)>) {
        for (command, term) in commands {
            self.apply(command, term);
        }
    }

    /// Makes everything applied so far visible. Replies and read barriers are released only after
    /// it, and nothing may become visible before it.
    fn publish(&mut self);

    /// Names the history that the state belongs to, from the next [`publish`](Self::publish) on.
    ///
    /// Called before every group of commands and every [`restore`](Self::restore), so it must be
    /// cheap. The value is never zero. It changes only through an operator's overrule.
    fn set_history(&mut self, history: u64);

    /// Captures the current state in O(1).
    fn freeze(&mut self) -> Chunks;

    /// Replaces the state with a frozen one. Must read `chunks` to its end, and must leave the
    /// state as it was if it returns an error.
    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()>;
}

pub(crate) type Machine<R> = Box<dyn StateMachine<Reply = R>>;

/// What applying a command costs besides its bytes, in bytes of log that take as long to replay.
const COMMAND_COST_BYTES: u64 = 1 << 10;
/// How much of a backlog is unpacked at once: enough to give every core a share.
const REPLAY_STEP_BYTES: usize = 128 << 20;

/// Applies an entry of `history`, which is zero only for the empty entries of first boot.
///
/// Returns what replaying it would cost, which its compressed size says little about.
pub(crate) fn apply_entry<R: Send + 'static>(
    machine: &mut Machine<R>,
    history: u64,
    entry: &Entry,
    mut reply: impl FnMut(R),
) -> u64 {
    if history != 0 {
        machine.set_history(history);
    }
    let mut cost = 0;
    for command in entry.commands() {
        cost += cost_of(&command);
        reply(machine.apply(command, entry.term));
    }
    cost
}

/// As [`apply_entry`] for each, but unpacked on all cores and with no replies.
pub(crate) fn replay_entries<R: Send + 'static>(
    machine: &mut Machine<R>,
    history: u64,
    mut entries: &[Entry],
) -> u64 {
    let mut cost = 0;
    while !entries.is_empty() {
        let mut bytes = 0;
        let fitting = entries.iter().take_while(|entry| {
            let has_room = bytes < REPLAY_STEP_BYTES;
            bytes += entry.unpacked_bytes();
            has_room
        });
        let step;
        (step, entries) = entries.split_at(fitting.count());
        let commands: Vec<_> = step
            .par_iter()
            .flat_map_iter(|entry| entry.commands().into_iter().zip(repeat(entry.term)))
            .collect();
        cost += commands
            .iter()
            .map(|(command, _)| cost_of(command))
            .sum::<u64>();
        if history != 0 {
            machine.set_history(history);
        }
        machine.replay(commands);
    }
    cost
}

fn cost_of(command: &Bytes) -> u64 {
    COMMAND_COST_BYTES + command.len() as u64 / 4
}
