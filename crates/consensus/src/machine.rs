//! What a replicated state machine must provide.

use std::io;

use bytes::Bytes;

/// A frozen state, cut into chunks. Each chunk is checksummed, stored and handed back whole.
///
/// The iterator runs on a background thread, which may pause between chunks. Aim for 256 KiB to
/// 4 MiB a chunk; the limit is [`MAX_CHUNK_BYTES`].
pub type Chunks = Box<dyn Iterator<Item = Chunk> + Send>;

/// One piece of a frozen state.
pub struct Chunk {
    /// What is stored and handed back.
    pub bytes: Bytes,
    /// How much of the state it covers, before any compression. While a frozen state is being
    /// read, the member takes new commands no faster than this adds up.
    pub state_bytes: usize,
}

impl From<Bytes> for Chunk {
    fn from(bytes: Bytes) -> Self {
        let state_bytes = bytes.len();
        Self { bytes, state_bytes }
    }
}

/// Computes the digests of the parts of a frozen state, on a background thread. A member that is told
/// to stop waits for the part under way.
pub type Digester = Box<dyn Iterator<Item = u64> + Send>;

/// How much of the state a digest covers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Coverage {
    /// The one part that is due in this round. Consecutive rounds go through all parts.
    Round(u64),
    /// Every byte.
    Whole,
}

/// The largest chunk that a snapshot can hold.
pub const MAX_CHUNK_BYTES: usize = 64 << 20;

/// State that every member derives from the same commands in the same order.
///
/// Its methods run on a thread of their own, so a slow one delays replies but never Raft. Only the
/// commands that it calls [quick](Self::is_quick) may be applied and published on Raft's thread.
pub trait StateMachine: Send + 'static {
    /// What the member that proposed a command gets back.
    type Reply: Send + 'static;

    /// Applies committed commands in order, each with the term of the leader that logged it, and
    /// calls `reply` once for each.
    ///
    /// The outcome must not depend on how commands are grouped. A member that is catching up gets
    /// up to 128 MiB at once. Each command is a slice of a larger buffer, so copy what is kept.
    fn apply(&mut self, commands: Vec<(Bytes, u64)>, reply: &mut dyn FnMut(Self::Reply));

    /// Whether applying and publishing `command` now would take well under a millisecond.
    fn is_quick(&self, _command: &Bytes) -> bool {
        false
    }

    /// Makes everything applied so far visible. Replies and read barriers are released only after
    /// it, and nothing may become visible before it.
    fn publish(&mut self);

    /// Names the history that the state belongs to, from the next [`publish`](Self::publish) on.
    ///
    /// Called before every group of commands and every [`restore`](Self::restore), so it must be
    /// cheap. The value is never zero. It changes only through an operator's overrule.
    fn set_history(&mut self, history: u64);

    /// Captures the current state in O(1), in a form that a member of this
    /// [`version`](crate::Config::version) can read.
    fn freeze(&mut self, version: u32) -> Chunks;

    /// Captures the current state in O(1), for comparing it with the other members'.
    ///
    /// Equal states must give equal digests for the same `coverage`, in every version of the program.
    fn digest(&mut self, coverage: Coverage) -> Digester;

    /// How many rounds it takes to cover the current state.
    fn rounds_to_cover(&self) -> u64 {
        1
    }

    /// Replaces the state with a frozen one. Must read `chunks` to its end, and must leave the
    /// state as it was if it returns an error.
    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()>;
}

pub(crate) type Machine<R> = Box<dyn StateMachine<Reply = R>>;
