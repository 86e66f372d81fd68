//! Runs the state machine, apart from Raft so that a slow command costs no heartbeat.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::apply::{apply_entry, replay_entries};
use crate::machine::Machine;
use crate::node::Shared;
use crate::storage::snapshot::Snapshot;
use crate::wire::Entry;
use crate::{Chunks, Digester, Error};

/// Publishing costs about as much as a command, so it is shared by all that are waiting, up to
/// this cost: about half a millisecond of work. More would keep their senders idle meanwhile.
const PUBLISH_EVERY_COST: u64 = 64 << 10;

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
    /// Asks for the digest of the round given.
    Digest(u64, oneshot::Sender<Digester>),
    /// Runs once everything before it is published.
    Then(Box<dyn FnOnce() + Send>),
}

/// Works until `jobs` is closed and empty, then gives the machine back.
pub async fn run<R: Send + 'static>(
    mut machine: Machine<R>,
    mut jobs: mpsc::UnboundedReceiver<Job<R>>,
    shared: Arc<Shared>,
) -> io::Result<Machine<R>> {
    let (mut replies, mut callbacks) = (Vec::new(), Vec::new());
    while let Some(first) = jobs.recv().await {
        let start = Instant::now();
        let (mut next, mut bytes, mut cost, mut applied) = (Some(first), 0, 0, None);
        while let Some(job) = next {
            match job {
                Job::Apply {
                    entry,
                    history,
                    repliers,
                } => {
                    let mut repliers = repliers.into_iter();
                    cost += apply_entry(&mut machine, history, &entry, |reply| {
                        replies.extend(repliers.next().map(|replier| (replier, reply)));
                    });

                    bytes += entry.weight();
                    applied = Some(entry.index);
                }
                Job::Replay { entries, history } => {
                    cost += replay_entries(&mut machine, history, &entries);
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
                Job::Digest(round, sender) => drop(sender.send(machine.digest(round))),
                Job::Then(callback) => callbacks.push(callback),
            }
            next = if cost < PUBLISH_EVERY_COST {
                jobs.try_recv().ok()
            } else {
                None
            };
        }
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
        for (replier, reply) in replies.drain(..) {
            drop(replier.send(Ok(reply)));
        }
    }
    Ok(machine)
}
