//! Does what it can of a group of commands on several cores, before one thread applies them in order.
//!
//! That is decoding them, finding their keys, and copying the nodes that they will change. A member
//! that keeps up gets small groups and does it all on that one thread. As groups grow, it gets faster.

use std::sync::LazyLock;

use bytes::Bytes;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tidemark_mvcc::{Command, Machine, Prepared};

/// Fewer commands take no longer than waking the other threads.
pub(crate) static MIN_SHARED_COMMANDS: LazyLock<usize> = LazyLock::new(|| 48);
const COMMANDS_PER_PIECE: usize = 16;
const MAX_THREADS: usize = 4;

/// Not rayon's own pool, where a thread that waits for another may take up a job of seconds.
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = ThreadPoolBuilder::new().thread_name(|_| "prepare".to_owned());
    let pool = builder.num_threads(cores.div_ceil(2).min(MAX_THREADS));
    pool.build().expect("threads can be started")
});

pub(crate) fn prepare(machine: &mut Machine, commands: &[(Bytes, u64)]) -> Vec<Prepared> {
    let locate = |machine: &Machine, piece: &[(Bytes, u64)]| {
        Prepared::all(piece.iter().map(decode).collect(), machine.head())
    };
    if commands.len() < *MIN_SHARED_COMMANDS {
        let prepared = locate(machine, commands);
        machine.expect(&prepared);
        return prepared;
    }
    POOL.install(|| {
        let pieces = commands.par_chunks(COMMANDS_PER_PIECE);
        let prepared: Vec<_> = pieces.flat_map_iter(|it| locate(machine, it)).collect();
        machine.expect(&prepared);
        prepared
    })
}

fn decode((command, term): &(Bytes, u64)) -> (Command, u64) {
    // Skipping it would leave this member different from those that can read it.
    let command = Command::decode(command.clone()).expect("a committed command must be readable");
    (command, *term)
}
