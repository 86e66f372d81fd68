//! Runs the state machine, apart from Raft so that a slow command costs no heartbeat.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::apply::{apply_commands, commands_of, cost_of, replay_entries};
use crate::machine::Machine;
use crate::node::Shared;
use crate::storage::snapshot::Snapshot;
use crate::wire::Entry;
use crate::{Chunks, Coverage, Digester, Error};

/// Publishing costs about as much as a command, so it is shared by all that are waiting, up to
/// this cost: about a millisecond of work. More would keep their senders idle meanwhile.
const PUBLISH_EVERY_COST: u64 = 128 << 10;

pub type Replier<R> = oneshot::Sender<Result<R, Error>>;

pub enum Job<R> {
    /// `repliers` has one element for each command if they were proposed here, and none otherwise.
    Apply {
        entry: Entry,
        history: u64,
        repliers: Vec<Replier<R>>,
    },
    /// Entries of a member that is catching up, and so has proposed none of them.
    Replay {
        entries: Vec<Entry>,
        history: u64,
    },
    Restore(Box<Snapshot>),
    Freeze(oneshot::Sender<Chunks>),
    Digest(Coverage, oneshot::Sender<Digester>),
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
    fn add(&mut self, entry: &Entry, repliers: Vec<Replier<R>>) -> u64 {
        let start = self.commands.len();
        self.commands.extend(commands_of(entry));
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

/// Works until `jobs` is closed and empty, then gives the machine back.
pub async fn run<R: Send + 'static>(
    mut machine: Machine<R>,
    mut jobs: mpsc::UnboundedReceiver<Job<R>>,
    shared: Arc<Shared>,
) -> io::Result<Machine<R>> {
    let mut callbacks = Vec::new();
    let mut group = Group {
        history: 0,
        commands: Vec::new(),
        repliers: Vec::new(),
        replies: Vec::new(),
    };
    while let Some(first) = jobs.recv().await {
        let start = Instant::now();
        let (mut next, mut bytes, mut cost, mut applied) = (Some(first), 0, 0, None);
        while let Some(job) = next {
            if !matches!(job, Job::Apply { .. } | Job::Then(_)) {
                group.apply(&mut machine);
            }
            match job {
                Job::Apply {
                    entry,
                    history,
                    repliers,
                } => {
                    if history != group.history {
                        group.apply(&mut machine);
                        group.history = history;
                        machine.set_history(history);
                    }
                    cost += group.add(&entry, repliers);
                    shared.note_commands_of(&entry);
                    bytes += entry.weight();
                    applied = Some(entry.index);
                }
                Job::Replay { entries, history } => {
                    cost += replay_entries(&mut machine, history, &entries);
                    entries
                        .iter()
                        .for_each(|entry| shared.note_commands_of(entry));
                    bytes += entries.iter().map(Entry::weight).sum::<u64>();
                    applied = entries.last().map(|entry| entry.index);
                }
                Job::Restore(snapshot) => {
                    applied = Some(snapshot.position.index);
                    snapshot.restore(&mut *machine)?;
                }
                Job::Freeze(sender) => {
                    machine.publish();
                    drop(sender.send(machine.freeze()));
                }
                Job::Digest(coverage, sender) => drop(sender.send(machine.digest(coverage))),
                Job::Then(callback) => callbacks.push(callback),
            }
            next = if cost < PUBLISH_EVERY_COST {
                jobs.try_recv().ok()
            } else {
                None
            };
        }
        group.apply(&mut machine);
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
        callbacks.drain(..).for_each(|callback| callback());
        for (replier, reply) in group.replies.drain(..) {
            drop(replier.send(Ok(reply)));
        }
    }
    Ok(machine)
}
