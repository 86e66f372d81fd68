//! Turns log entries into groups of commands for the machine, and counts what applying them costs.

use std::iter::repeat;

use bytes::Bytes;
use rayon::prelude::*;

use crate::machine::Machine;
use crate::wire::Entry;

/// What applying a command costs besides its bytes, in bytes of log that take as long to replay.
const COMMAND_COST_BYTES: u64 = 1 << 10;
/// How much of a backlog is unpacked at once: enough to give every core a share.
const REPLAY_STEP_BYTES: usize = 128 << 20;

/// The commands of an entry, each with the entry's term.
pub fn commands_of(entry: &Entry) -> impl Iterator<Item = (Bytes, u64)> + use<> {
    entry.commands().into_iter().zip(repeat(entry.term))
}

/// What replaying `commands` would cost, which their compressed size says little about.
pub fn cost_of(commands: &[(Bytes, u64)]) -> u64 {
    let cost = |(command, _): &(Bytes, u64)| COMMAND_COST_BYTES + command.len() as u64 / 4;
    commands.iter().map(cost).sum()
}

/// Applies commands of `history`, which is zero only for the first entries of a new cluster.
pub fn apply_commands<R: Send + 'static>(
    machine: &mut Machine<R>,
    history: u64,
    commands: Vec<(Bytes, u64)>,
    mut reply: impl FnMut(R),
) {
    if history != 0 {
        machine.set_history(history);
    }
    machine.apply(commands, &mut reply);
}

/// Applies a backlog whose replies nobody waits for, unpacking it on all cores. Returns its cost.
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
        let commands: Vec<_> = step.par_iter().flat_map_iter(commands_of).collect();
        cost += cost_of(&commands);
        apply_commands(machine, history, commands, drop);
    }
    cost
}
