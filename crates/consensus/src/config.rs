//! A member's settings.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use bytes::Bytes;

use crate::Fatal;
use crate::wire::Membership;

/// The election timeout, in ticks.
pub(crate) const ELECTION_TICKS: u64 = 14;
/// [`Config::silence_limit`], in ticks.
pub(crate) const SILENCE_TICKS: u64 = 3 * ELECTION_TICKS;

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
    /// The time of day at the start, from which the member counts on by tokio's clock.
    pub started_at: SystemTime,
    /// The least silence from a leader before an election. Heartbeats go seven times as often.
    pub election_timeout: Duration,
    /// How long a proposal or read barrier waits for its outcome.
    pub request_timeout: Duration,
    /// How long the leader waits for a round to be committed, before it begins the next and calls on the
    /// followers that a majority does not need. With zero, every command goes to all at once.
    /// See journal/rounds.md.
    pub commit_delay: Duration,
    /// A snapshot is taken once the log has grown by this much, or by twice the size of the last one
    /// if that is more. A command counts for at least 1 KiB and a quarter of its length.
    ///
    /// Segment and cache sizes derive from it.
    pub snapshot_log_bytes: u64,
    /// If this member is the first leader of a new cluster, it commits this command before any
    /// member serves. It is applied before the history has an identity.
    pub first_command: Option<Bytes>,
    /// Makes a command of a random number that is never zero. In each term in which this member leads,
    /// it logs one before any that is proposed.
    pub term_command: Option<fn(u64) -> Bytes>,
    /// The protocol number that this member gives as its own. See
    /// [`Status::lowest_version`](crate::Status::lowest_version).
    pub version: u32,
    /// Lets a lone store grow and a cluster shrink to one, as releases before 0.6.0 did, and lets
    /// it grow without a voter's knowledge, as 0.8.0 did. That can lose writes, so no flag sets it.
    /// Tests turn it on to make the states that those releases have left behind. See journal/lone-stores.md.
    pub resizes_freely: bool,
    /// Keeps a lone store from reporting [`Status::has_restarted_alone`](crate::Status::has_restarted_alone),
    /// so that it restarts with its history, as etcd does. On an old disk that gives wrong answers, so only
    /// tests turn it on, to imitate etcd or to read a history from a disk. See journal/lone-restarts.md.
    pub trusts_lone_disk: bool,
}

impl Config {
    /// The default settings for member `name`.
    pub fn new(name: impl Into<String>, members: BTreeMap<String, String>, seed: u64) -> Self {
        Self {
            name: name.into(),
            members,
            seed,
            started_at: SystemTime::now(),
            election_timeout: Duration::from_millis(840),
            request_timeout: Duration::from_secs(5),
            commit_delay: Duration::from_millis(2),
            snapshot_log_bytes: 256 << 20,
            first_command: None,
            term_command: None,
            version: tidemark_proto::PROTOCOL,
            resizes_freely: false,
            trusts_lone_disk: false,
        }
    }

    /// The unit in which the engine counts time.
    pub(crate) fn tick(&self) -> Duration {
        self.election_timeout / ELECTION_TICKS as u32
    }

    /// How long a peer may stay silent before its connection is given up.
    pub(crate) fn silence_limit(&self) -> Duration {
        self.tick() * SILENCE_TICKS as u32
    }

    /// The size at which the log goes on in a new file.
    pub(crate) fn segment_bytes(&self) -> u64 {
        self.snapshot_log_bytes / 4
    }

    /// Whether a store that is founded with these settings has one member for good.
    pub(crate) fn founds_lone_store(&self) -> bool {
        self.members.len() == 1 && !self.resizes_freely
    }

    /// Refuses the flags of a lone store to a member of a cluster. With them it would found a store
    /// of its own once its disk is lost, so its operator must mend them while the disk is good.
    pub(crate) fn check_for(&self, membership: &Membership) -> Result<(), Fatal> {
        if self.members.len() > 1 || membership.is_lone() || self.resizes_freely {
            return Ok(());
        }
        let named = membership.members.iter().filter(|it| !it.name.is_empty());
        let listed = named.map(|member| format!("{}={}", member.name, member.url));
        Err(Fatal::Config(format!(
            "this member belongs to a cluster, but its --members names only itself, so it would \
             start alone if it lost its disk; start it with all of {} in --members, such as {}",
            membership.names(membership.intended_voters()),
            Vec::from_iter(listed).join(",")
        )))
    }

    pub(crate) fn check(&self) -> Result<(), Fatal> {
        if !self.members.contains_key(&self.name) {
            return Err(Fatal::Config(format!(
                "the list of members lacks this member, {:?}",
                self.name
            )));
        }
        if self.tick() < Duration::from_millis(1) {
            return Err(Fatal::Config(format!(
                "the election timeout must be at least {ELECTION_TICKS} ms"
            )));
        }
        Ok(())
    }
}
