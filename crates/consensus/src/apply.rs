//! Applies log entries to the machine, one by one or as a backlog, and counts what that costs.

use std::iter::repeat;

use bytes::Bytes;
use rayon::prelude::*;

use crate::machine::Machine;
use crate::wire::Entry;

/// What applying a command costs besides its bytes, in bytes of log that take as long to replay.
const COMMAND_COST_BYTES: u64 = 1 << 10;
/// How much of a backlog is unpacked at once: enough to give every core a share.
const REPLAY_STEP_BYTES: usize = 128 << 20;

/// Applies an entry of `history`, which is zero only for the first entries of a new cluster.
///
/// Returns what replaying it would cost, which its compressed size says little about.
pub fn apply_entry<R: Send + 'static>(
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
pub fn replay_entries<R: Send + 'static>(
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
