//! Prepares commands on helper threads, ahead of the one that applies them.
//!
//! The applier never waits for a helper to wake: it prepares whatever it reaches first itself. So an
//! idle member pays for no hand-over, and a busy machine delays a write as little as it can.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, mpsc};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::Snapshot;
use tidemark_mvcc::{Command, Prepared};

/// Preparing this many takes about as long as waking a thread.
const COMMANDS_PER_PIECE: usize = 8;
/// Preparing a command takes about twice as long as applying it then does.
const HELPERS: usize = 2;
/// Each helper is woken for no fewer pieces than this.
const PIECES_PER_HELPER: usize = 5;

type Job = Box<dyn FnOnce() + Send>;

/// Not rayon's threads, which look for more work for longer than a job takes.
static POOL: LazyLock<[mpsc::Sender<Job>; HELPERS]> = LazyLock::new(|| {
    std::array::from_fn(|_| {
        let (helper, jobs) = mpsc::channel::<Job>();
        let thread = std::thread::Builder::new().name("prepare".to_owned());
        let work = move || jobs.into_iter().for_each(|job| job());
        if let Err(error) = thread.spawn(work) {
            tracing::warn!(%error, "the system has refused a thread; the applier does its work");
        }
        helper
    })
});

struct Step {
    head: Snapshot,
    pieces: Vec<Mutex<Piece>>,
    /// The first piece that nobody has begun.
    unclaimed: AtomicUsize,
}

/// One of the two is empty.
struct Piece {
    encoded: Vec<(Bytes, u64)>,
    prepared: Prepared,
}

impl Piece {
    fn prepare(&mut self, head: &Snapshot) {
        if !self.encoded.is_empty() {
            let decoded = self.encoded.drain(..).map(decode).collect();
            self.prepared = Prepared::new(decoded, head);
        }
    }
}

impl Step {
    /// Returns whether there was a piece left.
    fn prepare_another(&self) -> bool {
        let next = self.unclaimed.fetch_add(1, Ordering::Relaxed);
        let piece = self.pieces.get(next);
        piece.map(|it| it.lock().prepare(&self.head)).is_some()
    }

    fn take(&self, index: usize) -> Prepared {
        let is_ready = || (self.pieces[index].try_lock()).is_some_and(|it| it.encoded.is_empty());
        while !is_ready() && self.prepare_another() {}
        let mut piece = self.pieces[index].lock();
        piece.prepare(&self.head);
        std::mem::take(&mut piece.prepared)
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
            prepared: Prepared::default(),
        })
    };
    let step = Arc::new(Step {
        head,
        pieces: commands.chunks(COMMANDS_PER_PIECE).map(piece).collect(),
        unclaimed: AtomicUsize::new(0),
    });
    for helper in 0..helpers_for(commands.len()) {
        let step = step.clone();
        _ = POOL[helper].send(Box::new(move || while step.prepare_another() {}));
    }
    (0..step.pieces.len()).map(move |index| step.take(index))
}

/// Frees what so many commands have left over, on a helper if there were enough to wake one for.
pub(crate) fn discard(commands: usize, garbage: impl Send + 'static) {
    if helpers_for(commands) > 0 {
        _ = POOL[HELPERS - 1].send(Box::new(move || drop(garbage)));
    }
}

fn helpers_for(commands: usize) -> usize {
    HELPERS.min(commands.div_ceil(COMMANDS_PER_PIECE) / PIECES_PER_HELPER)
}

fn decode((command, term): (Bytes, u64)) -> (Command, u64) {
    // Skipping it would leave this member different from those that can read it.
    let command = Command::decode(command).expect("a committed command must be readable");
    (command, term)
}
