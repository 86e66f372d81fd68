//! Asks kube-apiserver for what a kind's [`Barrier`] needs, and only while reads wait at it.
//!
//! A busy kind's next change reaches a probe's revision by itself. A quiet one needs a bookmark.
//! kube-apiserver sends one shortly before a watch times out, on a timer of 1 to 1.25 s, and it is recent
//! only if a probe has had that same process ask etcd for progress. So while reads are slow to pass,
//! each of a few connections carries both probes and short watches.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{select_all, try_join};
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::barrier::{Barrier, Ticket};
use super::requests::{SHORT_WATCH_LIMIT, probe_path, revision_of, short_watch_path};
use super::survey::{ApiOnly, definition_path, last_change_of};
use crate::Kind;
use crate::apiservers::{JSON, Query, SPREAD};
use crate::kinds::definitions::METADATA;
use crate::kinds::wire::Wire;
use crate::showing::Replayed;

/// The least time between two probes on one connection. Each costs kube-apiserver about 1 ms.
const PROBE_GAP: Duration = Duration::from_millis(20);
/// A connection whose probe takes longer is replaced, since its process may be frozen.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A read that has waited this long is taken to need a bookmark.
const SLOW: Duration = Duration::from_millis(50);
/// No read waits at the barrier for longer.
pub const BARRIER_TIMEOUT: Duration = Duration::from_secs(5);
/// Slow reads that follow each other within this time keep the short watches going for as long again.
/// The first bookmark takes a second longer than the later ones.
const STEADY: Duration = Duration::from_secs(3);
/// Below the timer's shortest period, so that each of its beats finds a watch that is due.
const WATCH_GAP: Duration = Duration::from_millis(900);
/// A kind with this many changes is behind and not quiet, and the watch would only add to the load.
const MAX_CHANGES: usize = 32;

pub struct Prover {
    kind: Kind,
    api_only: Arc<ApiOnly>,
    /// Only a custom kind has one. See [`crate::StoredDefinition::unchanged_through`].
    unchanged_through: Option<watch::Receiver<i64>>,
    state: watch::Sender<State>,
}

struct State {
    barrier: Barrier,
    wants_bookmarks: bool,
}

impl Prover {
    pub fn new(
        kind: Kind,
        api_only: Arc<ApiOnly>,
        unchanged_through: Option<watch::Receiver<i64>>,
        position: i64,
    ) -> Self {
        let state = watch::Sender::new(State {
            barrier: Barrier::new(position),
            wants_bookmarks: false,
        });
        Self {
            kind,
            api_only,
            unchanged_through,
            state,
        }
    }

    /// Reads or changes the barrier, and wakes those who wait if that concerns them.
    pub fn with_barrier<T>(&self, step: impl FnOnce(&mut Barrier) -> T) -> T {
        let mut outcome = None;
        self.state.send_if_modified(|State { barrier, .. }| {
            let before = barrier.summary();
            outcome = Some(step(barrier));
            barrier.summary() != before
        });
        outcome.expect("the step has run")
    }

    /// Waits for a position that holds every write which was acknowledged before this call.
    pub async fn pass(&self) -> Option<i64> {
        let ticket = self.with_barrier(Barrier::arrive);
        if timeout(BARRIER_TIMEOUT, self.passing(ticket))
            .await
            .is_err()
        {
            self.with_barrier(Barrier::note_failed_read);
            return None;
        }
        Some(self.with_barrier(|it| it.position()))
    }

    /// Serves the waiting reads, until the store turns out to have gone back.
    pub async fn run(&self) {
        let on_connection = |slot| {
            Box::pin(
                async move { tokio::join!(self.keep_probing(slot), self.keep_watching(slot)).0 },
            )
        };
        tokio::select! {
            () = self.wait_for(|it| it.barrier.has_gone_back()) => {}
            never = self.notice_slow_reads() => match never {},
            (never, ..) = select_all((0..SPREAD).map(on_connection)) => match never {},
        }
    }

    async fn wait_for(&self, test: impl FnMut(&State) -> bool) {
        _ = self.state.subscribe().wait_for(test).await;
    }

    async fn passing(&self, ticket: Ticket) {
        self.wait_for(|it| it.barrier.has_passed(ticket)).await;
    }

    async fn notice_slow_reads(&self) -> Infallible {
        let want_bookmarks = |wants| self.state.send_modify(|it| it.wants_bookmarks = wants);
        let (mut ticket, mut steady_until) = (Ticket::default(), None);
        loop {
            tokio::select! {
                biased;
                () = sleep_until(steady_until.unwrap_or_else(Instant::now)), if steady_until.is_some() => {
                    steady_until = None;
                    want_bookmarks(false);
                    continue;
                }
                () = self.wait_for(|it| it.barrier.latest_ticket() > ticket) => {}
            }
            ticket = self.with_barrier(|it| it.latest_ticket());
            if timeout(SLOW, self.passing(ticket)).await.is_err() {
                want_bookmarks(true);
                _ = timeout(BARRIER_TIMEOUT, self.passing(ticket)).await;
                want_bookmarks(steady_until.replace(Instant::now() + STEADY).is_some());
            }
        }
    }

    async fn keep_probing(&self, slot: usize) -> Infallible {
        let definition_path = definition_path(&self.kind);
        let (path, mut served) = (probe_path(&self.kind), Ticket::default());
        loop {
            let is_due = |it: &State| {
                it.barrier.needs_probe()
                    || it.wants_bookmarks && it.barrier.latest_ticket() > served
            };
            self.wait_for(is_due).await;
            let pause = sleep(PROBE_GAP);
            if let Some(link) = self.api_only.spread.get(slot) {
                let probe = self.with_barrier(Barrier::send_probe);
                // The watches that would show a CRD's change may all be at a server that is cut off.
                let definition = async {
                    match &self.unchanged_through {
                        Some(_) => {
                            (link.ask(Query::get(&definition_path, METADATA)).await).map(Some)
                        }
                        None => Ok(None),
                    }
                };
                let asking = try_join(link.ask(Query::get(&path, JSON)), definition);
                match timeout(PROBE_TIMEOUT, asking).await {
                    Ok(Ok((answer, definition))) => {
                        let taking = async {
                            let revision = revision_of(&answer).ok()?;
                            self.with_barrier(|it| it.check_history(probe, revision));
                            if let Some(definition) = definition {
                                self.confirm_definition(
                                    last_change_of(&definition).unwrap_or(revision),
                                )
                                .await?;
                            }
                            self.with_barrier(|it| it.take_answer(probe, revision));
                            Some(())
                        };
                        match taking.await {
                            Some(()) => served = probe.serves,
                            None => sleep(super::RETRY).await,
                        }
                    }
                    _ => self.api_only.spread.discard(slot, &link),
                }
            }
            pause.await;
        }
    }

    /// `None` unless the CRD's write at `revision` has left the definition as it was.
    async fn confirm_definition(&self, revision: i64) -> Option<()> {
        if *self.unchanged_through.as_ref()?.borrow() >= revision {
            return Some(());
        }
        let survey = (self.api_only).confirm(self.unchanged_through.clone(), revision);
        timeout(PROBE_TIMEOUT, survey).await.ok()
    }

    async fn keep_watching(&self, slot: usize) -> Infallible {
        let (mut open, mut next) = (FuturesUnordered::new(), Instant::now());
        loop {
            let due = async {
                sleep_until(next).await;
                self.wait_for(|it| it.wants_bookmarks).await;
            };
            tokio::select! {
                Some(_) = open.next() => {}
                () = due => {
                    next = Instant::now() + WATCH_GAP;
                    open.push(timeout(SHORT_WATCH_LIMIT, self.watch_briefly(slot)));
                }
            }
        }
    }

    /// Its objects are never used, so its process may be of any release.
    async fn watch_briefly(&self, slot: usize) -> Option<()> {
        let (link, mut after) = (
            self.api_only.spread.get(slot)?,
            self.with_barrier(|it| it.position()),
        );
        let path = short_watch_path(&self.kind, after);
        let response = link.open(Query::get(&path, self.kind.accept())).await.ok();
        let mut wire = Wire::new(response.filter(|it| it.status().is_success())?);
        for _ in 0..MAX_CHANGES {
            match wire.replayed().await? {
                Replayed::Change(change) => {
                    after = change.version.revision;
                    self.with_barrier(|it| it.note_change(after));
                }
                Replayed::Through(revision) => {
                    self.with_barrier(|it| it.note_quiet(after, revision))
                }
                Replayed::TooOld => {
                    self.with_barrier(|it| it.note_refusal(after));
                    break;
                }
            }
        }
        None
    }
}
