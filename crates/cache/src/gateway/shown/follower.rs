//! Feeds a kind's [`Matcher`] from the mirror and from kube-apiserver, and fetches what it lacks.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_gateway::{
    Defaults, Ending, List, ListOffer, Loss, Showing, Standbys, StoredDefinition, Supply,
    Unfetched, Version,
};
use tidemark_history::{Cursor, Flow, History, KeyRange, Revision, Topic};
use tidemark_kube::Expiry;
use tidemark_mirror::source::Age;
use tidemark_mirror::{Era, Event, Excerpt, Excerpted, Index, Settings};
use tidemark_net::threads::run_pooled;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::admit::{Admitter, Listed};
use super::comparison::Comparisons;
use super::early_replay::{self, replay_early};
use super::lag::{Lag, Progress};
use super::matcher::{
    BUSY_TICKS, EVENT_OVERHEAD_BYTES, LOOKAHEAD_EVENTS, Matcher, Want, backlog_limit,
};
use super::past::{self, Past, Sources, Tally, Witness};
use super::peers::{Peers, WORTH_A_CLAIM, Whom, form_name};
use super::recall::recall;
use super::second_watch::SecondWatch;
use super::upgrade::Build;
use super::{PATIENCE_AT_THE_END, Reach, Shown, Standing, definition, ip_families};
use crate::gateway::ages::Ages;
use crate::gateway::defaults::{Keys, Passage, Permit};
use crate::timing::{BOOKMARK_INTERVAL, SHORT_BOOKMARK_INTERVAL};

const TICK: Duration = Duration::from_millis(250);
/// How late a bookmark may reach its watcher.
const BOOKMARK_DELAY: Duration = Duration::from_millis(500);
/// For each kind, however many clients wait.
const FETCHES_AT_ONCE: usize = 32;
/// The versions of a longer past are fetched from all kube-apiservers, so many at once, or so many at a lone one.
const LONG_PAST_EVENTS: usize = 1000;
const SPREAD_FETCHES_AT_ONCE: usize = 96;
const LONE_FETCHES_AT_ONCE: usize = 64;
const SHOWINGS_AT_ONCE: usize = 512;
/// A fetch costs kube-apiserver as much as 30 objects of a list. But a list spares only the fetches of
/// current versions, and that of a large kind has taken 80 s at a saturated server.
const OBJECTS_PER_FORGOTTEN: usize = 10;
/// A longer backlog has its bytes counted less often than at each tick.
const EVENTS_COUNTED_PER_TICK: usize = 16_384;
/// A kube-apiserver that has just started refuses a large kind until its own cache is filled. If
/// reads were passed on meanwhile, much of a fleet would stay with it when it begins to answer.
const HOLD_WHILE_REFUSED: Duration = Duration::from_secs(30);

struct Follower {
    shown: Arc<Shown>,
    settings: Settings,
    sources: Sources,
    matcher: Matcher,
    excerpt: Arc<Excerpt>,
    /// Whether the matcher has all the store's keys, and not just the excerpt's.
    has_copy: bool,
    /// A list that waits for those, to be checked by them and to share their memory.
    early_list: Option<List>,
    /// In the mirror's history.
    cursor: Cursor<Index>,
    definition: Option<StoredDefinition>,
    permit: Permit,
    /// For how long the cursor has stood before a write of the definition, if it does.
    held_ticks: Option<usize>,
    /// How many fetches have failed since the last tick. A server that is away is not asked without end.
    failed_fetches: usize,
    fetches: FuturesUnordered<BoxFuture<'static, (Want, Result<Version, Unfetched>)>>,
    second_watch: SecondWatch,
    admitting: Option<BoxFuture<'static, Listed>>,
    looking_back: Option<BoxFuture<'static, Past>>,
    /// Only for a kind whose form follows from its stored bytes and the name of the defaults.
    comparisons: Option<Comparisons>,
    /// The latest offer's count of objects, and whether that list was being put off.
    offered: Option<(u64, bool)>,
    /// Cancelled once the past is lost, or needs so many fetches that it waits for the list.
    list_delay: CancellationToken,
    /// Whether a past has been found [lost](Past::Lost).
    has_lost_past: bool,
    /// Whether too much has been written since the note, and forgotten, for that to spare the list.
    is_note_outdated: bool,
    /// Where the history began.
    start: Revision,
    /// The attempt to do without the list, which answers or drops the offer of that.
    recalling: Option<BoxFuture<'static, Option<Listed>>>,
    /// kube-apiserver is not asked to name the events from below this revision.
    replays_from: Revision,
    named_past: Tally,
    /// Set once a full watch cache has ended. See [`Reach::gap_version_bytes`].
    gap_version_bytes: Option<usize>,
    /// Whether a restart of kube-apiserver can change the kind's objects with no sign in the store.
    may_change_at_restart: bool,
    /// Whether watchers may have resumed from before the history began.
    has_looked_back: bool,
    /// kube-apiserver remembers nothing from below this revision.
    forgotten_below: Revision,
    attempts: u64,
    loss: Option<Loss>,
    refused_since: Option<Instant>,
    ages: Ages,
    lag: Lag,
    /// Since the backlog's bytes were last counted.
    uncounted_ticks: usize,
}

/// What the followers of all kinds have in common.
pub struct Surroundings {
    /// They bound each kind's window.
    pub settings: Settings,
    pub excerpt: Arc<Excerpt>,
    pub own_keys: Arc<Keys>,
    /// The address of the cache's port.
    pub listening: SocketAddr,
}

/// Writes `history` for as long as it can be continued.
pub async fn follow(
    shown: Arc<Shown>,
    history: History<Index>,
    Surroundings {
        settings,
        excerpt,
        own_keys,
        listening,
    }: Surroundings,
    is_shown_by_watches: bool,
    Supply {
        mut showings,
        list_delay,
        archive,
        long_past,
        other_caches,
        defined_at,
        definition,
        is_converted_by_webhook,
    }: Supply,
) -> Ending {
    // The supplier may drop this at any moment.
    let shown = scopeguard::guard(shown, |shown| shown.end());
    let start = loop {
        match showings.recv().await {
            Some(Showing::Located(revision)) => break Revision(revision),
            Some(_) => {}
            None => return Ending::Broken,
        }
    };
    let mirror = shown.mirror.clone();
    let admitter = Admitter {
        catalog: shown.catalog.clone(),
    };
    let collection = admitter.collection().clone();
    let keys = KeyRange::prefix(collection.prefix.as_bytes());
    let note_key = own_keys.comparisons.clone() + &collection.resource();
    let mut sources = Sources {
        mirror: mirror.clone(),
        archive,
        admitter: admitter.clone(),
        keys: keys.clone(),
        is_shown_by_watches,
        long_past: Some(long_past.clone()),
        peers: None,
        note: None,
        failed_gaps: Arc::default(),
    };
    let peers = (!mirror.has_peers_off()).then(|| Peers {
        mirror: mirror.clone(),
        caches: other_caches,
        admitter: admitter.clone(),
        form: String::new(),
        claims: format!(
            "{}{}-{}-",
            own_keys.readers,
            collection.resource(),
            collection.version
        ),
        listening,
    });
    let early = (definition.is_none() && is_shown_by_watches).then(|| {
        let (mut sources, peers, note_key) = (sources.clone(), peers.clone(), note_key.clone());
        let (collection, limit) = (collection.clone(), settings.window_limit(0));
        let replaying = async move {
            let name = long_past.defaults().await?;
            let form = form_name(
                &Defaults {
                    name,
                    since: 0,
                    verdicts: Arc::default(),
                },
                &collection,
            )?;
            sources.peers = peers.map(|peers| Peers { form, ..peers });
            replay_early(sources, note_key, start, limit).await
        };
        AbortOnDropHandle::new(tokio::spawn(replaying)).map(|it| it.ok()?)
    });
    let starting = async {
        while excerpt.view(Age::Fresh).await.is_err() {
            sleep(TICK).await;
        }
        let defined_at = defined_at.await.ok()?;
        mirror.reach_back(start).await;
        Some((defined_at, excerpt.latest()?))
    };
    let (mut news, limit) = (Vec::new(), backlog_limit(settings.window_limit(0)));
    let started = tokio::select! {
        started = starting => started,
        () = gather(&mut showings, &mut news, limit) => None,
    };
    let Some(((defined_at, defaults), Excerpted { view, state })) = started else {
        return Ending::Broken;
    };
    // A process that was lost this early may not have named its defaults.
    news.extend(std::iter::from_fn(|| showings.try_recv().ok()));
    let last_loss = news.iter().rposition(|it| matches!(it, Showing::Lost(_)));
    news.drain(..last_loss.unwrap_or(0));
    let created_at = (definition.as_ref()).map(|it| definition::created_at(it, &state));
    let defined_at = defined_at.max(created_at.unwrap_or_default().0);
    *shown.defined_at.lock() = Revision(defined_at);
    if !(view.floor..=view.revision()).contains(&start) {
        return Ending::Broken;
    }
    let may_change_at_restart =
        is_converted_by_webhook || ip_families::may_be_defaulted(admitter.collection(), &state);
    _ = shown.build.set(Build {
        defaults: defaults.clone(),
        is_uniform: defaults.names_gates() && !may_change_at_restart,
    });
    let is_same_era = |latest: &tidemark_mirror::View| latest.indexes.era == view.indexes.era;
    // Revisions of a replaced history would mean something else to kube-apiserver.
    let forgotten_below = Revision(match mirror.era() > Era::FIRST {
        true => i64::MAX,
        false => defined_at - 1,
    });
    let is_comparable = definition.is_none() && is_shown_by_watches && defaults.names_gates();
    let comparisons = is_comparable.then(|| {
        Comparisons::new(
            note_key,
            &defaults.name,
            view.identity,
            Revision(defined_at),
        )
    });
    sources.note = comparisons.as_ref().map(Comparisons::key);
    sources.long_past = sources.long_past.filter(|_| is_comparable);
    let standbys = (sources.long_past.clone().filter(|_| !may_change_at_restart))
        .map(|past| Standbys::new(past, defaults.name.clone()));
    let form = form_name(&defaults, &collection).filter(|_| !may_change_at_restart);
    if let Some((form, peers)) = form.zip(peers) {
        _ = shown.form.set(form.clone());
        sources.peers = Some(Peers { form, ..peers });
    }
    let mut follower = Follower {
        cursor: (mirror.history()).watch_in_group(None, Topic::of_range(&keys), start, is_same_era),
        matcher: Matcher::new(history, admitter.clone(), &view, start),
        shown: shown.clone(),
        settings,
        excerpt,
        has_copy: false,
        early_list: None,
        sources,
        definition,
        permit: Permit::new(
            own_keys,
            defaults,
            &shown.catalog.collections()[0],
            defined_at,
        ),
        held_ticks: None,
        failed_fetches: 0,
        fetches: FuturesUnordered::new(),
        second_watch: SecondWatch::new(standbys),
        admitting: None,
        looking_back: None,
        comparisons,
        offered: None,
        list_delay,
        has_lost_past: false,
        is_note_outdated: false,
        start,
        recalling: None,
        replays_from: forgotten_below,
        named_past: Tally::default(),
        gap_version_bytes: None,
        may_change_at_restart,
        has_looked_back: false,
        forgotten_below,
        attempts: 0,
        loss: None,
        refused_since: None,
        ages: Ages::default(),
        lag: Lag::default(),
        uncounted_ticks: 0,
    };
    // It may be held there, and must have the store's keys to check a list by.
    if let Err(ending) = follower.name(Vec::new(), Excerpted { view, state }, start) {
        return ending;
    }
    follower
        .matcher
        .limit_past(Revision(defined_at.max(1) - 1), Expiry::Redefined);
    // If so, the early replay may hold what a process with other defaults has shown.
    let has_moved = (news.iter()).any(|it| matches!(it, Showing::Lost(_) | Showing::Located(_)));
    let is_usable = is_comparable && !may_change_at_restart && !has_moved;
    follower.looking_back = (early.filter(|_| is_usable && forgotten_below < start))
        .map(|early| early_replay::finish(follower.sources.clone(), early).boxed());
    let packing = run_pooled(tidemark_kv::keep_packed(follower.shown.history.clone()));
    let give_up = follower.shown.give_up.clone();
    let looking = follower.second_watch.keep_looking();
    let ending = tokio::select! {
        Err(ending) = follower.run(&mut showings, news) => ending,
        () = give_up.cancelled() => Ending::Broken,
        never = packing => match never {},
        never = looking => match never {},
    };
    if matches!(ending, Ending::Broken | Ending::Redefined) {
        let resource = follower.sources.admitter.collection().resource();
        tracing::warn!(
            resource,
            ?ending,
            "a kind's history cannot go on; listing it again"
        );
        follower.shown.end();
        follower.matcher.abandon();
    }
    ending
}

/// Keeps the news that comes before a history can begin, until its events take more than `limit` bytes.
async fn gather(showings: &mut mpsc::Receiver<Showing>, news: &mut Vec<Showing>, limit: usize) {
    let mut bytes = 0;
    while bytes <= limit
        && let Some(showing) = showings.recv().await
    {
        if let Showing::Written(version) | Showing::Deleted(version) = &showing {
            bytes += version.object.len() + EVENT_OVERHEAD_BYTES;
        }
        news.push(showing);
    }
}

impl Follower {
    async fn run(
        &mut self,
        showings: &mut mpsc::Receiver<Showing>,
        mut news: Vec<Showing>,
    ) -> Result<Infallible, Ending> {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.read_mirror()?;
            // Before anything is fetched, since the news may make that needless.
            news.extend(std::iter::from_fn(|| showings.try_recv().ok()).take(SHOWINGS_AT_ONCE));
            news.drain(..).try_for_each(|showing| self.take(showing))?;
            news.shrink_to(SHOWINGS_AT_ONCE + 1);
            self.matcher.advance()?;
            self.publish();
            self.ask();
            tokio::select! {
                // The supply ends just before this task is stopped, and that is no reason for a 410.
                Some(showing) = showings.recv() => news.push(showing),
                version = self.second_watch.next() => self.matcher.take_version(version),
                () = self.cursor.ready(), if self.held_ticks.is_none() => {}
                () = definition::confirmation(&mut self.definition) => {}
                () = self.permit.next_verdict() => {}
                () = self.shown.nudge.notified() => {}
                Some((want, fetched)) = self.fetches.next() => {
                    self.failed_fetches += usize::from(matches!(fetched, Err(Unfetched::Failed)));
                    self.matcher.take_fetched(want, fetched)?;
                }
                listed = outcome(&mut self.admitting) => self.matcher.take_list(listed),
                recalled = outcome(&mut self.recalling) => {
                    recalled.into_iter().for_each(|listed| self.matcher.take_list(listed));
                }
                past = outcome(&mut self.looking_back) => self.take_past(past),
                _ = ticks.tick() => {
                    ticks.reset_at(tidemark_net::next_beat(TICK));
                    self.tick()?;
                }
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    fn read_mirror(&mut self) -> Result<(), Ending> {
        // It is gone only if the mirror has started over, or has come to doubt its history.
        let Excerpted { view, state } = self.excerpt.latest().ok_or(Ending::Interrupted)?;
        let mut events = Vec::new();
        if self.permit.passage_to(&state)? == Passage::Wait {
            self.held_ticks.get_or_insert(0);
            return Ok(());
        }
        let limit = (self.definition.as_mut()).map(|it| definition::limit(it, &state));
        let through = limit.map_or(view.revision(), |it| it.min(view.revision()));
        let is_held = through < view.revision();
        if is_held && through <= self.matcher.stored().revision {
            self.held_ticks.get_or_insert(0);
            return Ok(());
        }
        self.held_ticks = is_held.then_some(0);
        let read = self.cursor.read_through(through, |event| {
            events.extend(
                self.sources
                    .keys
                    .contains(&event.record.key)
                    .then(|| event.clone()),
            );
            Flow::More
        });
        read.or(Err(Ending::Broken))?;
        self.name(events, Excerpted { view, state }, through)
    }

    /// Gives the matcher the kind's next events, which reach up to `through`.
    fn name(
        &mut self,
        events: Vec<Event>,
        Excerpted { view, mut state }: Excerpted,
        through: Revision,
    ) -> Result<(), Ending> {
        match view.has_state {
            true => state = view.snapshot_at(through).or(Err(Ending::Broken))?,
            false => state.revision = through,
        }
        self.has_copy = view.has_state;
        self.matcher.name(events, state);
        Ok(())
    }

    fn take(&mut self, showing: Showing) -> Result<(), Ending> {
        match showing {
            // With no state to compare, the new list would not show that the objects have changed.
            Showing::Located(_)
                if self.may_change_at_restart
                    && self.has_looked_back
                    && !self.matcher.draft().has_state =>
            {
                return Err(Ending::Broken);
            }
            Showing::Located(revision) => {
                (self.loss, self.early_list, self.admitting) = (None, None, None);
                self.recalling = None;
                self.matcher.await_list(Revision(revision));
            }
            Showing::ListOffered(offer) => self.recalling = Some(self.spare_list(offer)),
            Showing::Watching(after) => {
                self.matcher.watch_after(Some(Revision(after)));
                self.matcher.check_gap()?;
            }
            Showing::Written(version) | Showing::Deleted(version) => {
                self.second_watch.note_first(&version);
                self.matcher.take_event(version)
            }
            Showing::Listed(list) => (self.early_list, self.refused_since) = (Some(list), None),
            Showing::Lost(loss) => {
                (self.loss, self.early_list, self.admitting) = (Some(loss), None, None);
                let since = self.refused_since.unwrap_or_else(Instant::now);
                self.refused_since = (loss == Loss::Refused).then_some(since);
                self.recalling = None;
                self.matcher.lose_supply();
            }
        }
        Ok(())
    }

    /// Tries to get the kind's state from elsewhere, and then declines the list.
    fn spare_list(&mut self, offer: ListOffer) -> BoxFuture<'static, Option<Listed>> {
        self.offered = Some((offer.objects, offer.is_put_off));
        let note = (self.comparisons.as_mut().filter(|_| offer.is_put_off)).map(Comparisons::begin);
        let note = note.filter(|_| !self.is_note_outdated);
        let (shown, sources, start) = (self.shown.clone(), self.sources.clone(), self.start);
        // A later list is there to check what the history holds against another kube-apiserver.
        let peers = (sources.peers.clone()).filter(|_| !self.matcher.draft().has_state);
        let is_claimed = !offer.is_put_off && offer.objects >= WORTH_A_CLAIM as u64;
        Box::pin(async move {
            let mut listed = None;
            if let Some(peers) = peers {
                listed = peers.state(Whom::Running, start, offer.objects).await;
                if listed.is_none() && is_claimed {
                    listed = peers.state(Whom::Reader, start, offer.objects).await;
                }
            }
            if let Some(note) = note.filter(|_| listed.is_none()) {
                listed = recall(shown, sources, note).await;
            }
            listed.inspect(|_| _ = offer.decline.send(()))
        })
    }

    fn take_past(&mut self, past: Past) {
        self.attempts += 1;
        self.has_looked_back |= matches!(past, Past::Named { .. } | Past::Remembered { .. });
        match past {
            // The window may have been trimmed meanwhile.
            Past::Named { floor, .. }
                if floor < self.matcher.lowest()
                    && self.matcher.past_floor() <= self.matcher.lowest() => {}
            Past::Named {
                mut floor,
                mut events,
                shown,
                mut exhausted,
            } => {
                // An early replay cannot know where the kind's form begins.
                if floor < self.matcher.lowest() {
                    (floor, exhausted) = (self.matcher.lowest(), None);
                    events.retain(|event| event.revision > floor);
                }
                tracing::debug!(resource = self.sources.admitter.collection().resource(), %floor, "taking in a past");
                self.named_past.add(&events);
                self.matcher.name_past(floor, events);
                self.matcher.take_replayed(shown);
                self.list_if_cheaper();
                match exhausted {
                    Some(Witness::Store | Witness::Gap) => {
                        let why = self.shown.mirror.why_too_old(floor - 1);
                        self.matcher.limit_past(floor, why);
                    }
                    Some(Witness::ApiServer) if self.named_past.fills_watch_cache() => {
                        let limit = self.settings.window_limit(self.matcher.stored().bytes());
                        let lowest = floor - self.named_past.longest_gap(limit);
                        self.matcher.limit_past(lowest, Expiry::SparingEtcd);
                        self.replays_from = floor;
                        self.gap_version_bytes = Some(self.named_past.version_bytes());
                    }
                    Some(Witness::ApiServer) => self.replays_from = floor,
                    None => {}
                }
            }
            Past::Remembered { floor, revisions } => {
                self.matcher.note_compacted_past(floor, &revisions)
            }
            Past::Lost {
                below,
                is_since_note,
            } => {
                let resource = self.sources.admitter.collection().resource();
                tracing::info!(resource, %below, "kube-apiserver has forgotten too many changes, so older watches list again");
                self.matcher.limit_past(below, Expiry::SparingEtcd);
                self.forgotten_below = self.forgotten_below.max(below);
                self.has_lost_past = true;
                self.is_note_outdated |= is_since_note;
                // The watchers are about to ask for it.
                self.list_delay.cancel();
                let is_put_off = self.offered.is_some_and(|(_, is_put_off)| is_put_off);
                self.recalling.take_if(|_| is_since_note && is_put_off);
            }
            Past::Forgotten(below) => self.forgotten_below = self.forgotten_below.max(below),
            // Nor does it help that the kind was quiet. kube-apiserver vouches for that from the very
            // revision at which it started, which its predecessor may have handed out.
            Past::Unlike(below) => {
                self.matcher.limit_past(below, Expiry::Redefined);
                self.forgotten_below = self.forgotten_below.max(below);
            }
            Past::Unanswered => {}
        }
    }

    /// Most of the versions that kube-apiserver has forgotten are still current, so one list shows them.
    fn list_if_cheaper(&mut self) {
        if let Some((objects, is_put_off)) = self.offered
            && !self.matcher.draft().has_state
            && self.matcher.unshown_past()
                > LONG_PAST_EVENTS.max(objects as usize / OBJECTS_PER_FORGOTTEN)
        {
            // The note would leave the same versions to be fetched.
            self.recalling.take_if(|_| is_put_off);
            self.list_delay.cancel();
        }
    }

    /// Tells the readers.
    fn publish(&mut self) {
        let (quiet, view) = (self.matcher.quiet(), self.matcher.draft());
        let reach = Reach {
            floor: view.floor,
            quiet_from: quiet.from,
            lowest: self.matcher.lowest(),
            why_no_lower: self.matcher.why_no_lower(),
            forgotten_below: match quiet.may_be_longer {
                true => self.forgotten_below,
                false => Revision(i64::MAX),
            },
            needs_etcd_below: self.replays_from.min(self.matcher.past_floor()),
            gap_version_bytes: self.gap_version_bytes,
            attempts: self.attempts,
            is_extending: self.looking_back.is_some() || self.matcher.past_floor() < view.floor,
            has_lost_supply: self.loss.is_some(),
        };
        let is_refused = (self.refused_since).is_some_and(|it| it.elapsed() > HOLD_WHILE_REFUSED);
        let standing = match self.loss {
            None if self.matcher.is_listed() => Standing::Served,
            Some(Loss::Refused) if is_refused => Standing::Refused,
            // No running kube-apiserver shows it otherwise than the last one did.
            Some(Loss::Unanswered) if view.has_state => Standing::Served,
            _ => Standing::Loading,
        };
        (self.shown.is_recalling).store(self.recalling.is_some(), Relaxed);
        // Under the lock, so that nobody sees the view without what is known of its past.
        self.shown.reach.send_if_modified(|known| {
            self.matcher.publish();
            std::mem::replace(known, reach) != reach
        });
        let is_failing = self.refused_since.is_some() || self.matcher.is_stuck_on_a_refusal();
        (self.shown.is_failing)
            .send_if_modified(|known| std::mem::replace(known, is_failing) != is_failing);
        (self.shown.standing).send_if_modified(|known| {
            *known != Standing::Ended && std::mem::replace(known, standing) != standing
        });
    }

    /// Starts whatever the matcher and the readers are waiting for.
    fn ask(&mut self) {
        if let Some(list) = self.early_list.take_if(|_| self.has_copy) {
            let (admitter, stored) = (self.sources.admitter.clone(), self.matcher.stored().clone());
            self.admitting = Some(run_pooled(async move { admitter.list(list, &stored) }).boxed());
        }
        if self.shown.is_window_wanted.load(Relaxed) {
            self.matcher.want_window();
        }
        if self.looking_back.is_none() {
            let wanted = self.shown.wanted_past.lock().take();
            self.looking_back = wanted.and_then(|wanted| self.look_back(wanted));
        }
        let may_be_spared =
            self.recalling.is_some() && self.offered.is_some_and(|(_, is_put_off)| is_put_off);
        let awaits_list = !self.matcher.draft().has_state
            && !may_be_spared
            && self.loss.is_none()
            && self.list_delay.is_cancelled();
        let is_past_long = self.matcher.backlog().1 > LONG_PAST_EVENTS && !awaits_list;
        let standbys = self.second_watch.standbys().filter(|_| is_past_long);
        let at_once = match standbys {
            Some(_) => SPREAD_FETCHES_AT_ONCE,
            None if is_past_long => LONE_FETCHES_AT_ONCE,
            None => FETCHES_AT_ONCE,
        };
        while self.fetches.len() < at_once && self.failed_fetches < FETCHES_AT_ONCE {
            let of_past = (!awaits_list).then(|| self.matcher.next_want(true));
            let wants = [self.matcher.next_want(false), of_past.flatten()];
            if wants == [None, None] {
                break;
            }
            for want in wants.into_iter().flatten() {
                let mut sources = self.sources.clone();
                sources.archive = self.second_watch.archive().unwrap_or(sources.archive);
                let (standby, count) = standbys.map(Standbys::least_busy).unzip();
                self.fetches.push(Box::pin(async move {
                    let (_count, key) = (count, &want.key);
                    // Only the followed process can say that a version is not to be had.
                    if let Some(archive) = standby.flatten()
                        && let Ok(version) = (Sources {
                            archive,
                            ..sources.clone()
                        })
                        .fetch(key, want.at)
                        .await
                    {
                        return (want, Ok(version));
                    }
                    let fetched = sources.fetch(key, want.at).await;
                    (want, fetched)
                }));
            }
        }
    }

    fn look_back(&self, wanted: Revision) -> Option<BoxFuture<'static, Past>> {
        let (matcher, known) = (&self.matcher, self.matcher.past_floor());
        // Its reader has been told so meanwhile, but the wish may have hidden others.
        if wanted < matcher.lowest().min(self.forgotten_below) && self.has_lost_past {
            return Some(std::future::ready(Past::Unanswered).boxed());
        }
        let mut otherwise = None;
        if wanted < known && matcher.lowest() < known {
            if let Some(version_bytes) = self.gap_version_bytes {
                let reader = self.shown.mirror.gap_reader(wanted, version_bytes);
                return Some(match matcher.lowest() <= wanted && reader.is_granted() {
                    true => self.ask_witness(Witness::Gap, wanted),
                    false => std::future::ready(Past::Unanswered).boxed(),
                });
            }
            let wanted = wanted.max(matcher.lowest());
            let reader = self.shown.mirror.past_reader(wanted);
            if !reader.is_near() && self.replays_from < known {
                // A replay must end at a revision that the store has passed.
                if matcher.stored().revision <= known {
                    return Some(self.ask_witness(Witness::Store, known - 1));
                }
                return Some(self.ask_witness(Witness::ApiServer, wanted));
            } else if reader.is_granted() {
                return Some(self.ask_witness(Witness::Store, wanted));
            }
            // This wish may have hidden others that can be met, so all readers have to ask again.
            otherwise = Some(std::future::ready(Past::Unanswered).boxed());
        }
        let (quiet, archive) = (matcher.quiet(), self.sources.archive.clone());
        let may_be_quiet =
            quiet.may_be_longer && (self.forgotten_below..quiet.from - 1).contains(&wanted);
        (may_be_quiet.then(|| past::at_apiserver(archive, wanted, quiet.from - 1).boxed()))
            .or(otherwise)
    }

    fn ask_witness(&self, witness: Witness, wanted: Revision) -> BoxFuture<'static, Past> {
        let (sources, known) = (self.sources.clone(), self.matcher.past_floor());
        let limit = self.settings.window_limit(self.matcher.stored().bytes());
        let looking = sources.ask(witness, self.matcher.lowest(), wanted, known, limit);
        match self.may_change_at_restart {
            true => past::if_alike(self.sources.archive.clone(), wanted, looking).boxed(),
            false => looking.boxed(),
        }
    }

    fn tick(&mut self) -> Result<(), Ending> {
        (self.failed_fetches, self.held_ticks) = (0, self.held_ticks.map(|ticks| ticks + 1));
        // Its watches must not outlast this and end cleanly, since they could resume nowhere.
        let is_deleted = |it| definition::is_deleted(it, self.matcher.stored());
        let is_hopeless = self.definition.as_ref().is_some_and(is_deleted)
            && TICK * self.matcher.stalled_ticks() as u32 > PATIENCE_AT_THE_END;
        if is_hopeless || self.held_ticks > Some(BUSY_TICKS) {
            return Err(Ending::Broken);
        }
        self.matcher.are_watches_stalled = self.second_watch.are_both_stalled();
        self.matcher.tick()?;
        let head = self.matcher.draft().revision();
        self.second_watch.tick(head, self.matcher.last_pending());
        let limit = self.settings.window_limit(self.matcher.stored().bytes());
        if let Some(comparisons) = &mut self.comparisons {
            let interval = match self.shown.has_short_past.load(Relaxed) {
                // Such a kind has no margin in kube-apiserver's watch cache to spend on a delay.
                true => SHORT_BOOKMARK_INTERVAL,
                false => BOOKMARK_INTERVAL + BOOKMARK_DELAY,
            };
            let oldest_bookmark = self.ages.head_before(interval);
            let oldest_bookmark = oldest_bookmark.unwrap_or(self.start);
            comparisons.tick(&self.matcher, &self.shown.mirror, oldest_bookmark);
        }
        self.trim(limit);
        let is_busy = self.ages.outruns_watch_cache(self.matcher.draft());
        self.shown.has_short_past.store(is_busy, Relaxed);
        self.measure_lag();
        self.uncounted_ticks += 1;
        if self.uncounted_ticks * EVENTS_COUNTED_PER_TICK < self.matcher.backlog().0 {
            return Ok(());
        }
        self.uncounted_ticks = 0;
        self.matcher.check_backlog(limit)
    }

    fn measure_lag(&mut self) {
        let (shown, matcher) = (&self.shown, &self.matcher);
        let is_loading = *shown.standing.borrow() == Standing::Loading;
        let progress = Progress {
            stored: matcher.stored().revision,
            served: match matcher.draft().has_state || shown.is_window_wanted.load(Relaxed) {
                true => matcher.draft().revision(),
                // Nobody waits for its changes.
                false => matcher.stored().revision,
            },
            lacks_state: shown.is_state_wanted.fetch_and(is_loading, Relaxed) && is_loading,
        };
        // No other cache would do better. And whoever runs a webhook must not be able to empty a cache.
        let is_excused = *shown.is_failing.borrow()
            || self.loss == Some(Loss::Unanswered)
            || self.may_change_at_restart && self.definition.is_some();
        if is_excused {
            self.lag = Lag::default();
        }
        let since = self.lag.step(Instant::now(), progress);
        let before = std::mem::replace(&mut *shown.stalled_since.lock(), since);

        let resource = || self.sources.admitter.collection().resource();
        let (changes, past) = matcher.backlog();
        match (before, since) {
            (None, Some(_)) => tracing::warn!(
                resource = resource(),
                changes,
                progress.lacks_state,
                "a kind has stalled, and waits for kube-apiserver"
            ),
            (Some(_), None) if !is_excused => {
                tracing::info!(resource = resource(), "a kind is no longer stalled")
            }
            _ => {}
        }
        if changes + past > LOOKAHEAD_EVENTS {
            tracing::debug!(
                resource = resource(), changes, past, served = %progress.served,
                watched = matcher.last_watched().map(|it| it.0), stored = %progress.stored,
                fetches = self.fetches.len(), "a kind has a backlog"
            );
        }
    }

    fn trim(&mut self, limit: usize) {
        let start = self.matcher.draft().floor;
        let is_past_due = self.looking_back.is_some() || self.matcher.past_floor() < start;
        if is_past_due && self.matcher.lowest() < start {
            self.ages.expect_past();
        }
        let floor = (self.ages).floor(
            self.matcher.history(),
            &self.settings,
            limit,
            &self.shown.holds,
        );
        self.matcher.trim(floor, &self.shown.trimmed);
    }
}

/// The outcome of `work`, which is then gone. It never comes if there is no work.
async fn outcome<T>(work: &mut Option<BoxFuture<'static, T>>) -> T {
    let Some(running) = work else {
        return std::future::pending().await;
    };
    let outcome = running.await;
    *work = None;
    outcome
}
