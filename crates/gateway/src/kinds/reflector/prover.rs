//! Asks kube-apiserver for what a kind's [`Barrier`] needs, and only while reads wait at it.
//!
//! A busy kind's next change reaches a probe's revision by itself. A quiet one needs a bookmark.
//! kube-apiserver sends one shortly before a watch times out, on a timer of 1 to 1.25 s, and it is recent
//! only if a probe has had that same process ask etcd for progress. So while reads are slow to pass,
//! each of a few connections carries both probes and short watches.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::future::select_all;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::barrier::{Barrier, Ticket};
use super::definition::{Definition, Reading};
use super::requests::{SHORT_WATCH_LIMIT, probe_path, revision_of, short_watch_path};
use super::survey::ApiOnly;
use crate::Kind;
use crate::apiservers::{JSON, Link, Query, SPREAD};
use crate::kinds::location::Failure;
use crate::kinds::reason::Reason;
use crate::kinds::wire::Wire;
use crate::showing::Replayed;

/// The least time between two probes on one connection. Each costs kube-apiserver about 1 ms.
pub const PROBE_GAP: Duration = Duration::from_millis(20);
/// A connection whose probe takes longer is replaced, since its process may be frozen.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A read that has waited this long is taken to need a bookmark.
const SLOW: Duration = Duration::from_millis(50);
/// No read waits at the barrier for longer.
pub const BARRIER_TIMEOUT: Duration = Duration::from_secs(5);
/// Slow reads that follow each other within this time keep the short watches going for as long again.
/// The first bookmark takes a second longer than the later ones.
const STEADY: Duration = Duration::from_secs(3);
/// Below the timer's shortest period, so that each of its beats finds a watch that is due.
const WATCH_GAP: Duration = Duration::from_millis(900);
const WARMING_GAP: Duration = Duration::from_secs(1);
/// A kind with this many changes is behind and not quiet, and the watch would only add to the load.
const MAX_CHANGES: usize = 32;

pub struct Prover {
    kind: Kind,
    api_only: Arc<ApiOnly>,
    /// Only a custom kind has one.
    definition: Option<Arc<Definition>>,
    state: watch::Sender<State>,
}

/// Why no read can pass any more.
pub enum Stop {
    StoreHasGoneBack,
    NotPermitted,
}

struct State {
    barrier: Barrier,
    wants_bookmarks: bool,
}

impl Prover {
    pub fn new(
        kind: Kind,
        api_only: Arc<ApiOnly>,
        definition: Option<Arc<Definition>>,
        position: i64,
    ) -> Self {
        let state = watch::Sender::new(State {
            barrier: Barrier::new(position),
            wants_bookmarks: false,
        });
        Self {
            kind,
            api_only,
            definition,
            state,
        }
    }

    pub fn is_for_custom_kind(&self) -> bool {
        self.definition.is_some()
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

    /// Serves the waiting reads.
    pub async fn run(&self) -> Stop {
        let on_connection = |slot| {
            Box::pin(async move {
                tokio::select! {
                    () = self.keep_probing(slot) => {}
                    never = self.keep_watching(slot) => match never {},
                    never = self.keep_warm(slot), if self.is_for_custom_kind() => match never {},
                }
            })
        };
        tokio::select! {
            () = self.wait_for(|it| it.barrier.has_gone_back()) => Stop::StoreHasGoneBack,
            never = self.notice_slow_reads() => match never {},
            _ = select_all((0..SPREAD).map(on_connection)) => Stop::NotPermitted,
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

    /// Returns once the cache may no longer list the kind.
    async fn keep_probing(&self, slot: usize) {
        let mut served = Ticket::default();
        loop {
            let is_due = |it: &State| {
                it.barrier.needs_probe()
                    || it.wants_bookmarks && it.barrier.latest_ticket() > served
            };
            self.wait_for(is_due).await;
            let pause = sleep(PROBE_GAP);
            if let Some(link) = self.api_only.spread.get(slot) {
                let probe = self.with_barrier(Barrier::send_probe);
                match timeout(PROBE_TIMEOUT, self.probe(&link)).await {
                    Ok(Ok((revision, reading))) => {
                        self.with_barrier(|it| it.check_history(probe.position, revision));
                        if let Some((definition, reading)) = self.definition.as_ref().zip(reading)
                            && definition.confirm(reading).await.is_err()
                        {
                            sleep(super::RETRY).await;
                        } else {
                            self.with_barrier(|it| it.take_answer(probe, revision));
                            served = probe.serves;
                        }
                    }
                    Err(_) | Ok(Err(Failure::Unanswered(_))) => {
                        self.api_only.spread.discard(slot, &link)
                    }
                    Ok(Err(Failure::Found(Reason::Unlistable(_))))
                        if timeout(PROBE_TIMEOUT, self.is_forbidden(&link)).await == Ok(true) =>
                    {
                        return;
                    }
                    Ok(Err(_)) => sleep(super::RETRY).await,
                }
            }
            pause.await;
        }
    }

    async fn probe(&self, link: &Link) -> Result<(i64, Option<Reading>), Failure> {
        let revision = async {
            let answer = link.ask(Query::get(&probe_path(&self.kind), JSON)).await?;
            Failure::unless_ok(answer.status, "list", link.server())?;
            revision_of(&answer).map_err(Failure::Refused)
        };
        let reading = async {
            match &self.definition {
                Some(definition) => {
                    (definition.read(link.server(), |it| link.ask(it)).await).map(Some)
                }
                None => Ok(None),
            }
        };
        tokio::try_join!(revision, reading)
    }

    /// A starting server refuses what it will soon allow, so only a refusal after `/readyz` counts.
    async fn is_forbidden(&self, link: &Link) -> bool {
        (link.ask(Query::get("/readyz", "*/*")).await).is_ok_and(|it| it.status.is_success())
            && matches!(
                self.probe(link).await,
                Err(Failure::Found(Reason::Unlistable(_)))
            )
    }

    /// A process that has restarted begins a custom kind's watch cache at its first request. That must be
    /// before the long watch has to move there.
    async fn keep_warm(&self, slot: usize) -> Infallible {
        let (path, mut warmed) = (probe_path(&self.kind), Weak::new());
        loop {
            if let Some(link) = self.api_only.spread.get(slot)
                && warmed.as_ptr() != Arc::as_ptr(&link)
                && let Ok(Ok(answer)) =
                    timeout(PROBE_TIMEOUT, link.ask(Query::get(&path, JSON))).await
                && answer.status.is_success()
            {
                warmed = Arc::downgrade(&link);
            }
            sleep(WARMING_GAP).await;
        }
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
