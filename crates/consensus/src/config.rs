//! A member's settings.

use std::collections::BTreeMap;
use std::time::Duration;

/// The largest command that can be proposed.
pub const MAX_COMMAND_BYTES: usize = 32 << 20;

/// How one member runs.
#[derive(Clone, Debug)]
pub struct Config {
    /// This member's name, a key of `members`.
    pub name: String,
    /// URLs by name. At first boot these are the founding members. Later they only say where to
    /// reach a member of that name, and whom an emptied member asks for the real list.
    pub members: BTreeMap<String, String>,
    /// Seeds every random choice. **Must differ between members and between starts**: it yields
    /// the number by which peers tell this process from its predecessor.
    pub seed: u64,
    /// The least silence from a leader before an election. Heartbeats go seven times as often.
    pub election_timeout: Duration,
    /// How long a proposal or read barrier waits for its outcome.
    pub request_timeout: Duration,
    /// A snapshot is taken once the log has grown by this much, or by twice the size of the last
    /// snapshot if that is more. Segment and cache sizes derive from it.
    pub snapshot_log_bytes: u64,
}

impl Config {
    /// The default settings for member `name`.
    pub fn new(name: impl Into<String>, members: BTreeMap<String, String>, seed: u64) -> Self {
        Self {
            name: name.into(),
            members,
            seed,
            election_timeout: Duration::from_millis(840),
            request_timeout: Duration::from_secs(5),
            snapshot_log_bytes: 256 << 20,
        }
    }
}
