//! Asks kube-apiserver for what a kind's [`Barrier`] needs, and only while reads wait at it.
//!
//! A busy kind's next change reaches a probe's revision by itself. A quiet one needs a bookmark.
//! kube-apiserver sends one shortly before a watch times out, on a timer of 1 to 1.25 s, and it is recent
//! only if a probe has had that same process ask etcd for progress. So while reads are slow to pass,
//! each of a few connections carries both probes and short watches.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::anyhow;
use futures::StreamExt;
use futures::future::select_all;
use futures::stream::FuturesUnordered;
use http::StatusCode;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::barrier::{Barrier, Doubt, Ticket};
use super::definition::{Definition, Reading};
use super::mark::Mark;
use super::requests::{
    SHORT_WATCH_LIMIT, names_other_server, probe_path, revision_of, service_path, short_watch_path,
    watch_cache_probe_path,
};
use super::survey::ApiOnly;
use crate::Kind;
use crate::apiservers::{JSON, Link, Query, SPREAD, Spread};
use crate::kinds::location::Failure;
use crate::kinds::reason::Reason;
use crate::kinds::wire::Wire;
use crate::showing::Replayed;

/// The least time between two probes on one connection. Each costs kube-apiserver about 1 ms.
pub const PROBE_GAP: Duration = Duration::from_millis(20);
/// A connection that answers nothing for this long is replaced, since its process may be frozen.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A probe that takes this long is waiting for a watch cache that lags, if its process runs at all.
const SLOW_PROBE: Duration = Duration::from_secs(1);
const SLOW_PROBE_MEMORY: Duration = Duration::from_secs(15);
/// A read that has waited this long is taken to need a bookmark.
const SLOW: Duration = Duration::from_millis(50);
/// No read waits at the barrier for longer.
pub const BARRIER_TIMEOUT: Duration = Duration::from_secs(5);
/// While the store [stands still](super::barrier::STANDSTILL), it is probed at these intervals.
pub const STANDSTILL_GAP: Duration = Duration::from_millis(200);
/// Slow reads that follow each other within this time keep the short watches going for as long again.
/// The first bookmark takes a second longer than the later ones.
const STEADY: Duration = Duration::from_secs(3);
/// Below the timer's shortest period, so that each of its beats finds a watch that is due.
const WATCH_GAP: Duration = Duration::from_millis(900);
/// A kind that has changed within this time needs no bookmark yet. Each short watch of a busy kind holds up
/// kube-apiserver's dispatcher, which then has no patience left for the long one, and ends it.
const BUSY: Duration = Duration::from_millis(150);
/// It still gets one this often on each connection, which would show that the long watch lags.
const BUSY_WATCH_GAP: Duration = Duration::from_secs(4);
const WARMING_GAP: Duration = Duration::from_secs(1);
/// A kind with this many changes is behind and not quiet, and the watch would only add to the load.
const MAX_CHANGES: usize = 32;

pub struct Prover {
    kind: Kind,
    api_only: Arc<ApiOnly>,
    spread: Arc<Spread>,
    may_list_services: AtomicBool,
    /// Only a custom kind has one.
    definition: Option<Arc<Definition>>,
    state: watch::Sender<State>,
    last_slow_probe: Mutex<Option<Instant>>,
    /// When the long watch last brought one.
    last_change: Mutex<Option<Instant>>,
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
        spread: Arc<Spread>,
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
            spread,
            may_list_services: true.into(),
            definition,
            state,
            last_slow_probe: Mutex::default(),
            last_change: Mutex::default(),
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

    /// See [`crate::Upstream::pass_barrier`].
    pub async fn pass(&self) -> Option<i64> {
        let (ticket, began) = (self.with_barrier(Barrier::arrive), Instant::now());
        while began.elapsed() < BARRIER_TIMEOUT {
            _ = timeout(STANDSTILL_GAP, self.passing(ticket)).await;
            let proof = self.with_barrier(|it| {
                it.note_wait(ticket, began.elapsed());
                it.listable().filter(|_| it.has_passed(ticket))
            });
            if proof.is_some() {
                return proof;
            }
        }
        self.with_barrier(|it| it.note_failed_read(ticket));
        None
    }

    /// See [`Barrier::open_watch`]. One list then does for a new epoch too.
    pub fn open_watch(&self) -> Doubt {
        self.with_barrier(|it| {
            it.enter(self.spread.epoch());
            it.open_watch()
        })
    }

    /// Waits until a list is due.
    pub async fn next_doubt(&self) -> Doubt {
        loop {
            self.wait_for(|it| it.barrier.doubt().is_some()).await;
            self.with_barrier(|it| it.enter(self.spread.epoch()));
            if let Some(doubt) = self.with_barrier(|it| it.doubt()) {
                return doubt;
            }
        }
    }

    fn link(&self, slot: usize) -> Option<Arc<Link>> {
        let link = self.spread.get(slot)?;
        self.with_barrier(|it| it.enter(link.epoch));
        Some(link)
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
            if let Some(link) = self.link(slot) {
                let probe = self.with_barrier(Barrier::send_probe);
                match self.probe_while_alive(&link).await {
                    Some(Ok((revision, reading))) => {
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
                    None | Some(Err(Failure::Unanswered(_))) => self.spread.discard(slot, &link),
                    Some(Err(Failure::Found(Reason::Unlistable(_))))
                        if timeout(PROBE_TIMEOUT, self.is_forbidden(&link)).await == Ok(true) =>
                    {
                        return;
                    }
                    Some(Err(_)) => sleep(super::RETRY).await,
                }
            }
            pause.await;
        }
    }

    /// `None` if the process seems frozen. One whose watch cache only lags answers other requests at once,
    /// and a probe on a new connection would wait as long again.
    async fn probe_while_alive(
        &self,
        link: &Link,
    ) -> Option<Result<(i64, Option<Reading>), Failure>> {
        let giving_up = async {
            sleep(SLOW_PROBE).await;
            *self.last_slow_probe.lock() = Some(Instant::now());
            let patience = PROBE_TIMEOUT - SLOW_PROBE;
            let (answer, ()) = tokio::join!(
                timeout(patience, self.watch_cache_revision(link)),
                sleep(patience)
            );
            if let Ok(Some(_)) = answer {
                sleep(BARRIER_TIMEOUT - PROBE_TIMEOUT).await;
            }
        };
        tokio::select! {
            outcome = self.probe(link) => Some(outcome),
            () = giving_up => None,
        }
    }

    pub fn has_had_slow_probe(&self) -> bool {
        (self.last_slow_probe.lock()).is_some_and(|it| it.elapsed() < SLOW_PROBE_MEMORY)
    }

    async fn probe(&self, link: &Link) -> Result<(i64, Option<Reading>), Failure> {
        let revision = async {
            let answer = link.ask(Query::get(&probe_path(&self.kind), JSON)).await?;
            Failure::unless_ok(answer.status, "list", link.server())?;
            revision_of(&answer).map_err(Failure::Refused)
        };
        if let Some(definition) = &self.definition {
            let reading = definition.read(link.server(), |it| link.ask(it));
            let (revision, reading) = tokio::try_join!(revision, reading)?;
            return Ok((revision, Some(reading)));
        } else if !self.may_list_services.load(Relaxed) {
            return Ok((revision.await?, None));
        }
        // A process routes by what its watch cache has, so this need not wait for etcd.
        let path = service_path(&self.kind) + "&resourceVersion=0";
        let service = async { Ok(link.ask(Query::get(&path, JSON)).await?) };
        let (revision, service) = tokio::try_join!(revision, service)?;
        if service.status == StatusCode::FORBIDDEN {
            self.may_list_services.store(false, Relaxed);
        } else if names_other_server(&service).map_err(Failure::Refused)? {
            self.api_only.wants_survey.notify_one();
            return Err(Failure::Refused(anyhow!("another server has its group")));
        }
        Ok((revision, None))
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
            if let Some(link) = self.spread.get(slot)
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

    pub fn note_change(&self) {
        *self.last_change.lock() = Some(Instant::now());
    }

    async fn falls_quiet(&self) {
        let busy_until = || self.last_change.lock().map(|it| it + BUSY);
        while let Some(until) = busy_until().filter(|it| *it > Instant::now()) {
            sleep_until(until).await;
        }
    }

    async fn keep_watching(&self, slot: usize) -> Infallible {
        let (mut open, mut next) = (FuturesUnordered::new(), Instant::now());
        loop {
            let due = async {
                sleep_until(next).await;
                self.wait_for(|it| it.wants_bookmarks).await;
                _ = timeout(BUSY_WATCH_GAP, self.falls_quiet()).await;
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

    async fn watch_cache_revision(&self, link: &Link) -> Option<i64> {
        let path = watch_cache_probe_path(&self.kind);
        revision_of(&link.ask(Query::get(&path, JSON)).await.ok()?).ok()
    }

    /// Its objects are never used, so its process may be of any release.
    async fn watch_briefly(&self, slot: usize) -> Option<()> {
        let (link, start) = (self.link(slot)?, self.with_barrier(|it| it.last_whole()));
        let (path, mut mark) = (short_watch_path(&self.kind, start), Mark::whole(start));
        let reached_before = self.watch_cache_revision(&link).await?;
        let response = link.open(Query::get(&path, self.kind.accept())).await.ok();
        let mut wire = Wire::new(response.filter(|it| it.status().is_success())?);
        let may_have_opened_in = reached_before..=self.watch_cache_revision(&link).await?;
        for _ in 0..MAX_CHANGES {
            let (news, before) = (wire.replayed().await?, mark);
            mark = mark.after(&news);
            match news {
                Replayed::Change(_) => self.with_barrier(|it| it.note_change(mark)),
                // It would lack the rest of that revision, and the long watch may be held up at the same change.
                Replayed::Through(_)
                    if mark != before
                        && before.last_whole() < before.revision
                        && may_have_opened_in.contains(&before.revision) => {}
                Replayed::Through(_) => self.with_barrier(|it| it.note_quiet(before, mark)),
                Replayed::TooOld => {
                    self.with_barrier(|it| it.note_refusal(start));
                    break;
                }
            }
        }
        None
    }
}
