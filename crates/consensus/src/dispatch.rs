//! Decides which thread runs the state machine for the jobs of one turn.
//!
//! Waking the applier's thread, and being woken by it, costs more than a few small writes do. So the
//! engine applies those itself, when that thread has nothing left to do. See journal/write-cost.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::applier::{Applier, Job};
use crate::apply::commands_of;
use crate::machine::Machine;
use crate::{Error, Patience};

/// The most that the engine applies itself in a turn: about a quarter of a millisecond of work.
const QUICK_COMMANDS: usize = 8;
const QUICK_BYTES: usize = 64 << 10;

/// The engine's end. Jobs run in the order in which they were submitted.
pub struct Dispatcher<R: Send + 'static> {
    /// Behind a lock only so that jobs can be submitted through a shared reference.
    submitted: Mutex<VecDeque<Job<R>>>,
    /// Those that no longer wait for the disk.
    released: Vec<Job<R>>,
    thread: mpsc::UnboundedSender<Job<R>>,
    common: Arc<Common<R>>,
}

struct Common<R> {
    /// `None` once the thread has ended.
    applier: Mutex<Option<Applier<R>>>,
    /// The jobs that the thread has been sent and has not finished.
    unfinished: AtomicUsize,
}

impl<R: Send + 'static> Dispatcher<R> {
    /// Also returns the work of the applier's thread, which gives the machine back once this is dropped.
    pub fn new(applier: Applier<R>) -> (Self, impl Future<Output = std::io::Result<Machine<R>>>) {
        let (thread, mut jobs) = mpsc::unbounded_channel();
        let common = Arc::new(Common {
            applier: Mutex::new(Some(applier)),
            unfinished: AtomicUsize::new(0),
        });
        let dispatcher = Self {
            submitted: Mutex::default(),
            released: Vec::new(),
            thread,
            common: common.clone(),
        };
        let work = async move {
            while let Some(first) = jobs.recv().await {
                let (mut applier, mut count) = (common.applier.lock(), 0);
                let waiting = std::iter::from_fn(|| jobs.try_recv().ok());
                let taken = [first].into_iter().chain(waiting).inspect(|_| count += 1);
                applier.as_mut().expect("only this takes it").run(taken)?;
                drop(applier);
                common.unfinished.fetch_sub(count, Ordering::Release);
            }
            let applier = common.applier.lock().take();
            Ok(applier.expect("only this takes it").into_machine())
        };
        (dispatcher, work)
    }

    pub fn submit(&self, job: Job<R>) {
        self.submitted.lock().push_back(job);
    }

    /// Lets the jobs go that come before the first entry above `synced`.
    pub fn release(&mut self, synced: u64) {
        let submitted = self.submitted.get_mut();
        let is_synced = |job: &mut Job<R>| match job {
            Job::Apply { entry, .. } => entry.index <= synced,
            Job::Replay { entries, .. } => entries.last().is_none_or(|it| it.index <= synced),
            _ => true,
        };
        let released = std::iter::from_fn(|| submitted.pop_front_if(is_synced));
        self.released.extend(released);
    }

    /// Runs `callback` once all that has been released is published.
    pub fn after_released(&mut self, callback: impl FnOnce() + Send + 'static) {
        self.released.push(Job::Then(Box::new(callback)));
    }

    /// Tells the proposers of the entries that wait for the disk that the outcome is unknown.
    pub fn give_up_replies(&mut self) {
        for job in self.submitted.get_mut() {
            if let Job::Apply {
                repliers,
                patience: Patience::Usual,
                ..
            } = job
            {
                (repliers.drain(..)).for_each(|replier| drop(replier.send(Err(Error::Unknown))));
            }
        }
    }

    /// Starts what has been released.
    pub async fn dispatch(&mut self) {
        if self.released.is_empty() {
            return;
        }
        if !self.may_be_quick() {
            return self.hand_over();
        }
        // Other members wait for the messages of this turn, which other tasks have yet to send.
        tidemark_net::threads::end_step().await;
        let mut applier = self.common.applier.lock();
        let applier_here = applier.as_mut().expect("the thread ends after this");
        let (jobs, mut count) = (&mut self.released, 0);
        let is_quick = jobs.iter_mut().all(|job| match job {
            Job::Apply {
                entry, unpacked, ..
            } => {
                let commands = unpacked.insert(commands_of(entry).collect());
                count += commands.len();
                count <= QUICK_COMMANDS && commands.iter().all(|(it, _)| applier_here.is_quick(it))
            }
            _ => true,
        });
        if is_quick {
            let mut jobs = jobs.drain(..).peekable();
            while jobs.peek().is_some() {
                applier_here
                    .run(&mut jobs)
                    .expect("only a restore can fail");
            }
        }
        drop(applier);
        self.hand_over();
    }

    /// Whether the thread is idle, and the jobs are few and small.
    fn may_be_quick(&self) -> bool {
        let jobs = &self.released;
        let bytes = |job: &Job<R>| match job {
            Job::Apply { entry, .. } => Some(entry.unpacked_bytes()),
            Job::Then(_) => Some(0),
            _ => None,
        };
        self.common.unfinished.load(Ordering::Acquire) == 0
            && jobs.len() <= QUICK_COMMANDS
            && (jobs.iter().map(bytes).sum::<Option<usize>>()).is_some_and(|it| it <= QUICK_BYTES)
    }

    fn hand_over(&mut self) {
        let jobs = &mut self.released;
        (self.common.unfinished).fetch_add(jobs.len(), Ordering::Relaxed);
        // Sending fails only after the applier has failed, which ends the engine too.
        jobs.drain(..).for_each(|job| drop(self.thread.send(job)));
    }
}

impl<R: Send + 'static> Drop for Dispatcher<R> {
    fn drop(&mut self) {
        self.hand_over();
    }
}
