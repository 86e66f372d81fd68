//! Supplies the cache with one kind for as long as it is in use: a list, and one unfiltered watch.
//!
//! What an object looks like depends on the process that shows it, with its release and its feature
//! gates. So the watch stays with one process, and whenever it has to move the kind is listed again.

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::archive::KindArchive;
use super::definitions::Stamp;
use super::discovery::{SERVICES_PREFIX, service_name};
use super::first_floor::first_floor;
use super::late_servers::{self, is_late};
use super::listing::{list, same_builds};
use super::location::{Failure, Location, locate, shares_prefix};
use super::overrides::{note_elsewhere, until_found_at_other_server};
use super::reason::Reason;
use super::schema::Shape;
use super::upgrade::{self, Judge};
use super::wire::{Event, Wire};
use super::{LongPast, Shared};
use crate::apiservers::{OtherCaches, Pinned, Query, Reach, Server};
use crate::floor::{FloorNote, amend, fresh_state};
use crate::memory::current_state;
use crate::returned::{WHY_REFUSED, mark, mark_key, was_elsewhere};
use crate::showing::{
    Defaults, Ending, ListOffer, Loss, Recording, Showing, StoredDefinition, Supply,
};
use crate::{Kind, State, Verdicts};

/// A kube-apiserver needs seconds to get ready, so its return is noticed before it is.
const RETRY: Duration = Duration::from_millis(200);
/// Between attempts during which the store keeps falling silent.
const LONGEST_UNPROVEN_PAUSE: Duration = Duration::from_secs(2);
/// A kind that had to be passed on is tried again, ever more rarely.
const FIRST_RETRIAL: Duration = Duration::from_secs(1);
const LAST_RETRIAL: Duration = Duration::from_secs(120);
/// How long the first reads of a kind are held while kube-apiserver refuses to locate it.
const HOLD_WHILE_REFUSED: Duration = Duration::from_secs(3);
/// A group's OpenAPI document can take megabytes, so it is not asked for again at once.
const PAUSE_AFTER_OTHER_SCHEMA: Duration = Duration::from_millis(500);
/// Reads wait meanwhile, and the kind's next trial makes up for a note that was not written.
const NOTE_PATIENCE: Duration = Duration::from_secs(5);
const LOCATE_TIMEOUT: Duration = Duration::from_secs(10);
/// kube-apiserver itself gives up on a page after a minute.
const LIST_TIMEOUT: Duration = Duration::from_secs(120);
/// A fleet that resumes needs no list, and has come back by then. It is drawn at random, so that
/// caches which start together do not list together.
const LIST_DELAY_SECONDS: Range<f64> = 10.0..30.0;
const UNREADY_SECONDS: u32 = 3;
const WATCH_SECONDS: u64 = 365 * 24 * 3600;
/// The cache always reads them, and counts their bytes. This is room for a moment in which it is busy.
const MAX_UNREAD_SHOWINGS: usize = 100_000;

pub struct Supplier {
    pub shared: Arc<Shared>,
    pub kind: Kind,
    /// Only a custom kind has one.
    pub definition: Option<StoredDefinition>,
    pub is_converted_by_webhook: bool,
    /// Only if its definition has had another before, by which a kube-apiserver may still go.
    pub changed_shape: Option<Arc<Shape>>,
    /// Under the same condition.
    pub changed_definition: Option<Stamp>,
    /// Clients of revisions up to this one may hold another form, and the floor has yet to rise above it.
    pub outdated_through: Mutex<Option<Since>>,
    /// When its definition last changed, or zero.
    pub defined_at: Since,
    /// The defaults that the kind is shown with. They stay held from one run to the next, or two caches
    /// with different defaults would keep removing each other's.
    /// The hold is given up during an upgrade once no kube-apiserver answers.
    pub defaults: Mutex<Option<(String, Option<watch::Receiver<Recording>>)>>,
}

/// A revision of the history that the store had when it was noted.
#[derive(Clone, Copy)]
pub struct Since {
    revision: i64,
    restores: u64,
}

impl Since {
    pub fn new(shared: &Shared, revision: i64) -> Self {
        let restores = shared.memory.restores();
        Self { revision, restores }
    }

    /// `None` after a restore, since the new history may be far from it. Nothing resumes across that anyway.
    fn get(self, shared: &Shared) -> Option<i64> {
        (self.restores == shared.memory.restores()).then_some(self.revision)
    }
}

/// One run of a [`Supplier`], which feeds one history in the cache.
struct Run<'a> {
    supplier: &'a Supplier,
    showings: mpsc::Sender<Showing>,
    archive: Arc<KindArchive>,
    long_past: LongPast,
    located: Notify,
    /// See [`Supply::list_delay`].
    list_delay: CancellationToken,
    /// The revision of the latest change that a watch has shown, or the greatest number if none has.
    last_watched: AtomicI64,
    /// Cancelled once the prefix has been found to be kube-apiserver's own.
    is_prefix_right: CancellationToken,
    /// The other end of [`Supply::defined_at`], until it is known.
    defined_at: Mutex<Option<oneshot::Sender<(i64, Defaults)>>>,
    /// Cancelled once reads may be held for it. Those that are being passed on go on until then.
    may_take_reads: CancellationToken,
    has_met_other_schema: AtomicBool,
    has_stopped_holding: AtomicBool,
    verdicts: Arc<Verdicts>,
}

impl Supplier {
    /// Raises the floor if that is due. It fails, with the reason, if the store refuses.
    async fn expire_the_past(&self) -> Result<(), String> {
        let due = *self.outdated_through.lock();
        if let Some(through) = due.and_then(|it| it.get(&self.shared)) {
            let raise = |note: Option<FloorNote>| {
                let note = note.unwrap_or_default();
                (note.since <= through).then(|| note.raised())
            };
            amend(&*self.shared.memory, &self.kind.resource(), raise).await?;
        }
        self.outdated_through.lock().take();
        Ok(())
    }

    /// Waits for the kind's first read, and then keeps its way true for good.
    pub async fn run(self) {
        let Self { shared, kind, .. } = &self;
        let is_redefined = self.outdated_through.lock().is_some();
        if !is_redefined {
            shared.routes.wait_for_use(kind).await;
        }
        let outwaiting = async {
            if let Some(definition) = &self.changed_definition {
                late_servers::outwait(shared, kind, definition).await;
            }
        };
        let supplying = async {
            // kube-apiserver's watches under the old definition went on for a moment after it was replaced.
            // If the floor cannot be raised now, the kind's history waits for that.
            if is_redefined && matches!(shares_prefix(shared).await, Ok(true)) {
                _ = self.expire_the_past().await;
            }
            shared.routes.note_settling(kind, false);
            shared.routes.wait_for_use(kind).await;
            self.keep_supplying().await;
        };
        tokio::join!(outwaiting, supplying);
    }

    async fn keep_supplying(&self) {
        let shared = self.shared.clone();
        let Shared {
            routes,
            memory,
            servers,
            ..
        } = &*shared;
        let (mut pause, mut is_unrecorded) = (FIRST_RETRIAL, false);
        loop {
            let (sender, showings) = mpsc::channel(MAX_UNREAD_SHOWINGS);
            let archive = Arc::new(KindArchive::new(self.kind.clone(), servers.clone()));
            if let Some((held, _)) = &*self.defaults.lock() {
                archive.assume_release_of(held);
            }
            let (announcer, defined_at) = oneshot::channel();
            let long_past = LongPast {
                shared: shared.clone(),
                archive: archive.clone(),
                located: Arc::default(),
            };
            let run = Run {
                long_past: long_past.clone(),
                supplier: self,
                showings: sender,
                archive: archive.clone(),
                located: Notify::new(),
                list_delay: CancellationToken::new(),
                last_watched: i64::MAX.into(),
                is_prefix_right: CancellationToken::new(),
                defined_at: Mutex::new(Some(announcer)),
                may_take_reads: CancellationToken::new(),
                has_met_other_schema: false.into(),
                has_stopped_holding: false.into(),
                verdicts: Arc::default(),
            };
            if !is_unrecorded {
                run.may_take_reads.cancel();
            }
            let supply = Supply {
                showings,
                list_delay: run.list_delay.clone(),
                long_past,
                other_caches: OtherCaches::new(servers.clone(), &self.kind),
                archive,
                defined_at,
                definition: self.definition.clone(),
                is_converted_by_webhook: self.is_converted_by_webhook,
            };
            let began = Instant::now();
            let before_look = routes.before_look(&self.kind);
            let mut is_redefined = false;
            let reason = tokio::select! {
                biased;
                ending = memory.follow(&self.kind, supply) => match ending {
                    Ending::Broken | Ending::Interrupted => Reason::Checking,
                    Ending::Redefined => {
                        is_redefined = true;
                        Reason::Checking
                    }
                    Ending::Elsewhere => Reason::Elsewhere,
                    Ending::Unsupported(why) => Reason::Unsupported(why),
                },
                reason = run.supply() => reason,
                reason = run.check_prefix() => reason,
                // Overrides apply only to built-in kinds. Open watches may have begun in the other etcd.
                () = until_found_at_other_server(&run.long_past), if self.definition.is_none() => {
                    Reason::Checking
                }
            };
            is_redefined |= run.may_have_passed_on_old_form();
            is_unrecorded = matches!(reason, Reason::Unrecorded(_));
            if reason == Reason::Checking {
                // However the history has ended, no watch may stay on it.
                routes.begin_anew(&self.kind);
                if is_redefined {
                    let now = fresh_state(&**memory).await.position().revision;
                    *self.outdated_through.lock() = Some(Since::new(&shared, now));
                }
                sleep(RETRY.saturating_sub(began.elapsed())).await;
                continue;
            }
            routes.set(&self.kind, reason);
            self.defaults.lock().take();
            if began.elapsed() > LAST_RETRIAL {
                pause = FIRST_RETRIAL;
            }
            (routes.pause_after_look(&self.kind, before_look, pause)).await;
            pause = LAST_RETRIAL.min(pause * 2);
        }
    }
}

impl Run<'_> {
    async fn show(&self, showing: Showing) {
        // The run is dropped as soon as the cache stops reading.
        _ = self.showings.send(showing).await;
    }

    /// Lets the kind be read once it has been located. Returns if its prefix is wrong.
    async fn check_prefix(&self) -> Reason {
        let Supplier { shared, kind, .. } = self.supplier;
        loop {
            self.located.notified().await;
            loop {
                match shares_prefix(shared).await {
                    Ok(true) => break,
                    Ok(false) => return Reason::Elsewhere,
                    Err(why) => tracing::debug!(%why, "cannot check the prefix yet"),
                }
                sleep(RETRY).await;
            }
            self.is_prefix_right.cancel();
            self.may_take_reads.cancelled().await;
            shared.routes.set(kind, Reason::Shown);
        }
    }

    /// Follows one server after another. Returns if the kind has to be passed on.
    async fn supply(&self) -> Reason {
        let Supplier { shared, kind, .. } = self.supplier;
        let (mut refused_since, mut is_reported, mut pause) = (None, false, RETRY);
        loop {
            let (mut loss, mut is_unproven, mut is_elsewhere) = (Loss::Unanswered, false, false);
            for server in upgrade::servers_in_order(shared, self.held_defaults()).await {
                if is_elsewhere && !server.is_ready.load(Relaxed) {
                    break;
                }
                let began = Instant::now();
                let why = match self.follow(server).await {
                    Ok(()) => {
                        (loss, is_reported, pause) = (Loss::Ended, false, RETRY);
                        self.show(Showing::Lost(loss)).await;
                        sleep(RETRY.saturating_sub(began.elapsed())).await;
                        break;
                    }
                    // Another may have dropped the override, and must not be sent that etcd's revisions.
                    Err(Failure::Found(Reason::Elsewhere)) => {
                        _ = timeout(NOTE_PATIENCE, note_elsewhere(shared, kind, server)).await;
                        is_elsewhere = true;
                        continue;
                    }
                    Err(Failure::Found(reason)) => {
                        if reason == Reason::NotServed {
                            shared.memory.finish(&kind.name()).await;
                        }
                        return reason;
                    }
                    Err(Failure::Unanswered(why)) => why,
                    Err(Failure::Refused(why)) => {
                        loss = Loss::Refused;
                        why
                    }
                    Err(Failure::Unproven(why)) => {
                        is_unproven = true;
                        tracing::debug!(%why, "cannot locate a kind without the store");
                        break;
                    }
                };
                if !std::mem::replace(&mut is_reported, true) {
                    let (resource, why) = (kind.resource(), format!("{why:#}"));
                    tracing::info!(resource, server.url, why, "cannot follow a kind yet");
                }
            }
            if is_elsewhere && loss != Loss::Ended {
                return Reason::Elsewhere;
            }
            // A ready server may well answer clients about a kind that it leaves us without an answer about.
            let is_refused = loss == Loss::Refused
                || loss == Loss::Unanswered && !shared.servers.is_none_ready();
            refused_since = is_refused.then(|| refused_since.unwrap_or(Instant::now()));
            if loss == Loss::Ended {
                continue;
            }
            self.show(Showing::Lost(loss)).await;
            self.leave_if_stranded();
            if is_unproven || refused_since.is_some_and(|it| it.elapsed() > HOLD_WHILE_REFUSED) {
                self.has_stopped_holding.store(true, Relaxed);
                shared.routes.stop_holding(kind);
            }
            sleep(pause).await;
            pause = match is_unproven {
                true => LONGEST_UNPROVEN_PAUSE.min(pause * 2),
                false => RETRY,
            };
            // Each attempt costs kube-apiserver a dozen requests, and they are in vain without the store.
            while is_unproven && shared.memory.store_revision().await.is_err() {
                self.leave_if_stranded();
                sleep(RETRY).await;
            }
        }
    }

    /// Has the note say that the kind lies in our store, and returns its floor.
    async fn record_floor(&self) -> Result<i64, String> {
        let Supplier { shared, kind, .. } = self.supplier;
        self.supplier.expire_the_past().await?;
        let (memory, resource) = (&*shared.memory, kind.resource());
        let is_returning = |state: &dyn State| was_elsewhere(state, &resource);
        mark(memory, &resource, is_returning).await?;
        if (memory.last_state()).is_some_and(|it| is_returning(&*it)) {
            tracing::error!(resource, "{WHY_REFUSED}");
        }
        let marked_at = (memory.last_state()).and_then(|it| it.revision_of(&mark_key(&resource)));
        let arrive = |note: Option<FloorNote>| {
            let note = note.filter(|it| it.is_elsewhere || it.reached_elsewhere >= it.since.max(1));
            // One rise does for each mark. Another would have all caches list the kind again, and those
            // that meet a kube-apiserver with the override would then raise it for each other without end.
            note.map(|it| match marked_at.is_some_and(|at| at <= it.since) {
                true => FloorNote {
                    is_elsewhere: false,
                    ..it
                },
                false => it.arrived(),
            })
        };
        amend(memory, &resource, arrive).await
    }

    /// When a custom kind's APIService was last written. Until then it may have led to another server.
    async fn served_locally_since(&self) -> i64 {
        let Supplier { shared, kind, .. } = self.supplier;
        if self.supplier.definition.is_none() {
            return 0;
        }
        let service = [SERVICES_PREFIX, &service_name(&kind.group, &kind.version)].concat();
        let state = current_state(&*shared.memory).await;
        state.revision_of(&service).unwrap_or(0)
    }

    /// Follows the kind at one process. It succeeds if that showed it for a while, and then stopped.
    async fn follow(&self, server: &Server) -> Result<(), Failure> {
        let Supplier { shared, kind, .. } = self.supplier;
        let source = in_time(Pinned::to(&shared.servers, server)).await??;
        let locating = async {
            let location = locate(shared, kind, &source).await?;
            self.check_schema(&source).await?;
            Ok::<_, Failure>(location)
        };
        let (located, checked) = tokio::join!(
            in_time(locating),
            in_time(self.check_same_defaults(&source))
        );
        if let Ok(Err(found @ Failure::Found(_))) = checked {
            return Err(found);
        }
        let Location {
            revision,
            objects,
            conduct,
        } = located??;
        checked??;
        let is_large = conduct.is_large;
        shared.routes.note_location(kind, revision, conduct);
        self.archive.source.store(Some(Arc::new(source.clone())));
        self.show(Showing::Located(revision)).await;
        self.located.notify_one();
        let opened = Notify::new();
        let listing = async {
            // A server opens no watch until its own cache is filled, which a list would also need.
            opened.notified().await;
            // Without the list, each write to a custom object would cost a fetch.
            let seconds = if self.supplier.definition.is_some() {
                0.0
            } else {
                rand::random_range(LIST_DELAY_SECONDS)
            };
            let is_declined = is_large && self.is_list_declined(objects, true).await;
            if !is_declined {
                let waiting = shared
                    .routes
                    .wait_for_list(kind, Duration::from_secs_f64(seconds));
                self.list_delay.run_until_cancelled(waiting).await;
            }
            shared.routes.wait_for_list(kind, Duration::ZERO).await;
            if !is_declined && !self.is_list_declined(objects, false).await {
                self.list(&source, is_large).await?;
            }
            std::future::pending::<Result<Infallible, Failure>>().await
        };
        let outcome = tokio::select! {
            ended = self.watch(&source, revision, is_large, &opened) => ended,
            Err(failure) = listing => Err(failure),
            Err(failure) = self.hold_defaults(&source) => Err(failure),
            () = stays_unready(&source) => Ok(()),
            () = source.has_left_its_address() => Ok(()),
        };
        self.archive.source.store(None);
        outcome
    }

    /// Fails while `source` may go by an earlier definition of the kind.
    async fn check_schema(&self, source: &Pinned) -> Result<(), Failure> {
        if let Some(definition) = &self.supplier.changed_definition
            && is_late(source, &self.supplier.kind, definition).await?
        {
            self.has_met_other_schema.store(true, Relaxed);
            return Err(Failure::Refused(anyhow!(
                "it has not heard of the CRD's last change; if that lasts, restart it"
            )));
        }
        let Some(shape) = &self.supplier.changed_shape else {
            return Ok(());
        };
        let published = Shape::published(source, &self.supplier.kind).await?;
        if published.as_ref() == Some(shape) {
            return match self.may_have_passed_on_old_form() {
                true => Err(self.begin_anew()),
                false => Ok(()),
            };
        }
        self.has_met_other_schema
            .fetch_or(published.is_some(), Relaxed);
        sleep(PAUSE_AFTER_OTHER_SCHEMA).await;
        Err(Failure::Refused(anyhow!(
            "its OpenAPI document does not show the CRD's present schema; if that lasts, restart it"
        )))
    }

    /// If so, the next run must resume none of those clients.
    fn may_have_passed_on_old_form(&self) -> bool {
        self.has_met_other_schema.load(Relaxed) && self.has_stopped_holding.load(Relaxed)
    }

    /// Ends the run if `source` has other defaults than the kind has been shown with. Its watchers
    /// resume in the next run, and list again only when no cache has the earlier defaults any more.
    async fn check_same_defaults(&self, source: &Pinned) -> Result<(), Failure> {
        let Supplier {
            shared,
            kind,
            defaults,
            ..
        } = self.supplier;
        let Some(held) = self.held_defaults() else {
            return Ok(());
        };
        if shared.defaults.of(source).await.map_err(Failure::Refused)? == held {
            return Ok(());
        }
        upgrade::leave(shared, kind, defaults.lock().take());
        Err(self.begin_anew())
    }

    /// Lets the other caches end an upgrade without waiting for this one's kube-apiserver to come back. The
    /// longer they did, the more of their clients would resume from after the last comparable revision.
    fn leave_if_stranded(&self) {
        let Supplier {
            shared,
            kind,
            defaults,
            ..
        } = self.supplier;
        if shared.servers.reach() == Reach::Gone
            && upgrade::is_under_way(shared)
            && let Some(hold) = defaults.lock().as_mut().and_then(|(_, hold)| hold.take())
        {
            upgrade::leave(shared, kind, hold);
        }
    }

    fn held_defaults(&self) -> Option<String> {
        (self.supplier.defaults.lock().as_ref()).map(|(name, _)| name.clone())
    }

    /// Ends the kind's watches cleanly. The result ends the run.
    fn begin_anew(&self) -> Failure {
        self.supplier.shared.routes.begin_anew(&self.supplier.kind);
        Failure::Found(Reason::Checking)
    }

    /// Lets a new history begin once the store has recorded the defaults of `source`. It runs beside
    /// the first list, because a busy kube-apiserver may take a second to name its gates. Then it gives
    /// the history a verdict on each removal of other defaults.
    async fn hold_defaults(&self, source: &Pinned) -> Result<Infallible, Failure> {
        let Supplier {
            shared,
            kind,
            defaults,
            ..
        } = self.supplier;
        let name = shared.defaults.of(source).await.map_err(Failure::Refused)?;
        // Under another cluster's prefix, our defaults would come and go, and end that cluster's watches.
        self.is_prefix_right.cancelled().await;
        let local_since = self.served_locally_since().await;
        let mut recording = {
            let mut defaults = defaults.lock();
            let (held, hold) = defaults.get_or_insert_with(|| (name.clone(), None));
            (hold.get_or_insert_with(|| shared.memory.hold_defaults(held))).clone()
        };
        // The next run knows the release from the defaults that are now held.
        if !self.archive.assume_release_of(&name) {
            return Err(self.begin_anew());
        }
        let first = first_floor(shared).await;
        let floor =
            (self.record_floor().await).map_err(|why| Failure::Found(Reason::Unrecorded(why)))?;
        let judge = Judge {
            shared,
            kind,
            source,
            name: &name,
        };
        loop {
            let current = recording.borrow_and_update().clone();
            if let Recording::Refused(why) = current {
                return Err(Failure::Found(Reason::Unrecorded(why)));
            }
            if let Recording::Since(since) | Recording::Comparing(since, _) = current
                && (self.defined_at.lock().is_some() || self.verdicts.last_removal() < since)
            {
                let redefined = self.supplier.defined_at.get(shared).unwrap_or(0);
                let defined_at = redefined.max(local_since).max(floor);
                shared.routes.note_defined_at(kind, defined_at.max(since));
                let verdict = judge.verdict(since, defined_at.max(first)).await;
                self.verdicts.add(verdict);
                if let Some(announcer) = self.defined_at.lock().take() {
                    let from = verdict.exemption.map_or(since, |it| it.from);
                    _ = self.archive.defaults.set((shared.clone(), name.clone()));
                    let defaults = Defaults {
                        name: name.clone(),
                        since,
                        verdicts: self.verdicts.clone(),
                    };
                    _ = announcer.send((defined_at.max(first).max(from), defaults));
                    self.may_take_reads.cancel();
                }
            }
            if let Recording::Comparing(since, old) = current {
                judge.prepare(&old, since).await;
            }
            tokio::select! {
                changed = recording.changed() => changed.context("the cache has stopped")?,
                never = upgrade::keep_noting(shared, kind, &name) => match never {},
            }
        }
    }

    async fn is_list_declined(&self, objects: u64, is_put_off: bool) -> bool {
        let (decline, declined) = oneshot::channel();
        let offer = ListOffer {
            objects,
            is_put_off,
            decline,
        };
        self.show(Showing::ListOffered(offer)).await;
        declined.await.is_ok()
    }

    async fn list(&self, source: &Pinned, is_large: bool) -> Result<(), Failure> {
        let (kind, began) = (&self.supplier.kind, Instant::now());
        let too_slow = |_| Failure::Refused(anyhow!("its list takes too long"));
        let others = || same_builds(&self.long_past, source);
        let list = timeout(LIST_TIMEOUT, list(kind, source, None, is_large, others))
            .await
            .map_err(too_slow)??;
        let (resource, objects, took) = (kind.resource(), list.items.len(), began.elapsed());
        tracing::info!(
            resource,
            url = source.server().url,
            objects,
            ?took,
            "listed a kind"
        );
        self.show(Showing::Listed(list)).await;
        Ok(())
    }

    /// Passes on the changes after `located`, until `source` will show no more. It begins where the last
    /// server's watch ended if it can, since each change in between would cost a fetch.
    async fn watch(
        &self,
        source: &Pinned,
        located: i64,
        is_large: bool,
        opened: &Notify,
    ) -> Result<(), Failure> {
        let Supplier {
            kind, definition, ..
        } = self.supplier;
        let (resource, url) = (kind.resource(), &source.server().url);
        let mut dedicated = None;
        let mut open = async |after| {
            let path = kind.watch_path(after, WATCH_SECONDS);
            let query = Query::get(&path, kind.accept());
            let (response, connection) = match is_large {
                true => in_time(source.open_on_kept(&mut dedicated, query)).await??,
                false => in_time(source.open_stream(query)).await??,
            };
            Failure::unless_ok(response.status(), "watch", source.server())?;
            Ok::<_, Failure>((Wire::new(response), connection, Instant::now()))
        };
        let mut after = located.min(self.last_watched.load(Relaxed));
        if is_large {
            tracing::info!(resource, url, located, after, "watching a large kind");
        }
        let announce = async |after| {
            if kind.is_shown_by_watches() {
                self.show(Showing::Watching(after)).await;
            }
        };
        let mut watch = open(after).await?;
        announce(after).await;
        opened.notify_one();
        loop {
            let (mut wire, connection, began) = watch;
            let mut is_forgotten = false;
            // A dedicated connection has no pings, so those of the shared one stand in.
            let mut closed = pin!(async {
                match is_large {
                    true => connection.closed().await,
                    false => std::future::pending().await,
                }
            });
            while let Either::Left((Ok(Some(event)), _)) =
                select(pin!(wire.event()), &mut closed).await
            {
                let showing;
                (after, showing) = match event {
                    Event::Written(version) => (version.revision, Showing::Written(version)),
                    Event::Deleted(version) => (version.revision, Showing::Deleted(version)),
                    Event::Bookmark(_) => continue,
                    Event::Failure(_) if after < located => {
                        (after, is_forgotten) = (located, true);
                        break;
                    }
                    Event::Failure(410) => return Ok(()),
                    Event::Failure(code) => {
                        return Err(Failure::Refused(anyhow!("a watch got {code}")));
                    }
                };
                if kind.is_shown_by_watches() {
                    self.last_watched.store(after, Relaxed);
                    self.show(showing).await;
                }
            }
            if is_forgotten {
                announce(after).await;
            } else if definition.is_some() {
                // kube-apiserver ends the watches of a custom kind once it goes by a new definition.
                return Ok(());
            } else {
                sleep(RETRY.saturating_sub(began.elapsed())).await;
            }
            drop(wire);
            tracing::debug!(resource, url, after, is_forgotten, lasted = ?began.elapsed(), "a watch has ended");
            let Ok(reopened) = open(after).await else {
                return Ok(());
            };
            watch = reopened;
        }
    }
}

async fn in_time<T>(asking: impl Future<Output = T>) -> anyhow::Result<T> {
    let answer = timeout(LOCATE_TIMEOUT, asking).await;
    answer.context("it does not answer")
}

/// Returns once `source` has been unready for a while, and another server is ready. The watch of a
/// frozen server would take much longer to break.
async fn stays_unready(source: &Pinned) {
    let mut seconds = 0;
    while seconds < UNREADY_SECONDS {
        sleep(Duration::from_secs(1)).await;
        seconds = if source.has_a_better() {
            seconds + 1
        } else {
            0
        };
    }
}
