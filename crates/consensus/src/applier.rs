//! Runs the state machine. Anything that may be slow runs apart from Raft, so it costs no heartbeat.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::apply::{apply_commands, commands_of, cost_of, replay_entries};
use crate::machine::Machine;
use crate::node::Shared;
use crate::storage::snapshot::Snapshot;
use crate::wire::Entry;
use crate::{Chunks, Coverage, Digester, Error, Patience};

/// Publishing costs about as much as a command, so it is shared by all that are waiting, up to
/// this cost: about a millisecond of work. More would keep their senders idle meanwhile.
const PUBLISH_EVERY_COST: u64 = 128 << 10;

pub type Replier<R> = oneshot::Sender<Result<R, Error>>;

pub enum Job<R> {
    /// `repliers` has one element for each command if they were proposed here, and none otherwise.
    Apply {
        entry: Entry,
        /// The entry's commands, if they have been unpacked already.
        unpacked: Option<Vec<(Bytes, u64)>>,
        history: u64,
        repliers: Vec<Replier<R>>,
        patience: Patience,
    },
    /// Entries of a member that is catching up, and so has proposed none of them.
    Replay {
        entries: Vec<Entry>,
        history: u64,
    },
    Restore(Box<Snapshot>),
    /// For a reader of this version.
    Freeze(u32, oneshot::Sender<Chunks>),
    /// It also gets the number of rounds that cover the state.
    Digest(Coverage, oneshot::Sender<(Digester, u64)>),
    /// Runs once everything before it is published.
    Then(Box<dyn FnOnce() + Send>),
}

/// Consecutive entries of one history. The machine gets them together, so that it can look ahead.
struct Group<R> {
    history: u64,
    commands: Vec<(Bytes, u64)>,
    /// One for each command; `None` if another member proposed it.
    repliers: Vec<Option<Replier<R>>>,
    /// The replies to earlier groups, which wait for the next publication.
    replies: Vec<(Replier<R>, R)>,
}

impl<R: Send + 'static> Group<R> {
    /// Returns the entry's cost.
    fn add(&mut self, commands: Vec<(Bytes, u64)>, repliers: Vec<Replier<R>>) -> u64 {
        let start = self.commands.len();
        self.commands.extend(commands);
        self.repliers.extend(repliers.into_iter().map(Some));
        self.repliers.resize_with(self.commands.len(), || None);
        cost_of(&self.commands[start..])
    }

    fn apply(&mut self, machine: &mut Machine<R>) {
        if self.commands.is_empty() {
            return;
        }
        let (commands, mut repliers) =
            (std::mem::take(&mut self.commands), self.repliers.drain(..));
        apply_commands(machine, self.history, commands, |reply| {
            let replier = repliers.next().expect("each command has one reply");
            self.replies.extend(replier.map(|replier| (replier, reply)));
        });
    }
}

pub struct Applier<R> {
    machine: Machine<R>,
    group: Group<R>,
    shared: Arc<Shared>,
}

impl<R: Send + 'static> Applier<R> {
    pub fn new(machine: Machine<R>, shared: Arc<Shared>) -> Self {
        let group = Group {
            history: 0,
            commands: Vec::new(),
            repliers: Vec::new(),
            replies: Vec::new(),
        };
        Self {
            machine,
            group,
            shared,
        }
    }

    pub fn into_machine(self) -> Machine<R> {
        self.machine
    }

    pub fn is_quick(&self, command: &Bytes) -> bool {
        self.machine.is_quick(command)
    }

    /// Takes as many of `jobs` as should share a publication, and finishes them.
    pub fn run(&mut self, mut jobs: impl Iterator<Item = Job<R>>) -> io::Result<()> {
        let Self {
            machine,
            group,
            shared,
        } = self;
        let (start, mut callbacks) = (Instant::now(), Vec::new());
        let (mut bytes, mut cost, mut applied) = (0, 0, None);
        while cost < PUBLISH_EVERY_COST
            && let Some(job) = jobs.next()
        {
            if !matches!(job, Job::Apply { .. } | Job::Then(_)) {
                group.apply(machine);
            }
            match job {
                Job::Apply {
                    entry,
                    unpacked,
                    history,
                    repliers,
                    ..
                } => {
                    if history != group.history {
                        group.apply(machine);
                        group.history = history;
                        machine.set_history(history);
                    }
                    let commands = unpacked.unwrap_or_else(|| commands_of(&entry).collect());
                    cost += group.add(commands, repliers);
                    shared.note_commands_of(&entry);
                    bytes += entry.weight();
                    applied = Some(entry.index);
                }
                Job::Replay { entries, history } => {
                    cost += replay_entries(machine, history, &entries);
                    entries
                        .iter()
                        .for_each(|entry| shared.note_commands_of(entry));
                    bytes += entries.iter().map(Entry::weight).sum::<u64>();
                    applied = entries.last().map(|entry| entry.index);
                }
                Job::Restore(snapshot) => {
                    applied = Some(snapshot.position.index);
                    snapshot.restore(&mut **machine)?;
                }
                Job::Freeze(version, sender) => {
                    machine.publish();
                    drop(sender.send(machine.freeze(version)));
                }
                Job::Digest(coverage, sender) => {
                    drop(sender.send((machine.digest(coverage), machine.rounds_to_cover())));
                }
                Job::Then(callback) => callbacks.push(callback),
            }
        }
        group.apply(machine);
        if let Some(index) = applied {
            machine.publish();
            shared.applied.store(index, Ordering::Release);
            shared.unapplied_bytes.fetch_sub(bytes, Ordering::Relaxed);
            shared.replay_cost.fetch_add(cost, Ordering::Relaxed);
            shared
                .metrics
                .apply_seconds
                .observe(start.elapsed().as_secs_f64());
        }
        callbacks.into_iter().for_each(|callback| callback());
        for (replier, reply) in group.replies.drain(..) {
            drop(replier.send(Ok(reply)));
        }
        Ok(())
    }
}
