//! The one ordered stream of changes that a mirror lives on, carried over from member to member.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{bail, ensure};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use tidemark_history::Revision;
use tokio::sync::futures::Notified;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::transport::Channel;

use super::catch_up::{catch_up, is_far_behind, is_too_far_behind};
use super::lag::{Lag, Step};
use super::members::{Member, ShutOut, read_revision};
use super::replaced::ReplacedVersions;
use super::retry::{Failures, Patience, doubled};
use super::watch::{Update, Watch, WatchOptions};
use crate::barrier::Probed;
use crate::change::{Change, Changes};
use crate::restores::Events;
use crate::slices::{Decline, SliceStream};
use crate::slices::{Route, Slices};
use crate::timing::{
    BULK_SILENCE, CURRENT_MEMBER_SILENCE, ETCD_PAST_SILENCE, FEED_SILENCE, HEDGE_DELAY,
    HUGE_REVISION_PATIENCE, OPENING_ROUND_TRIPS, RETRY_PAUSE, TRICKLE_FACTOR,
};
use crate::upstream::Upstream;

/// A revision that replaces more than this, such as a mass delete, is not taken with its previous
/// versions. Sending those would take far longer than starting again after it.
const MAX_REPLACED_BYTES: usize = 64 << 20;
/// Since reads wait for it, neither is one that replaces more than this and is slow to arrive.
const MAX_SLOWLY_REPLACED_BYTES: usize = 4 << 20;

/// All changes since the batch before, up to a revision. They name the versions that they replaced
/// for as long as the mirror has no state to look those up in.
pub struct Batch {
    pub changes: Vec<Change>,
    pub through: Revision,
    /// The same changes in short, if the cache keeps a witness of them.
    pub for_witness: Option<Events>,
}

/// The store no longer has the changes that the mirror needs next, or they are too large to hold.
#[derive(Debug)]
pub struct Compacted;

/// Every change after `start`, once and in order: to any key, or on an edge to its slices. It never
/// ends, but nothing follows an error.
pub fn feed<'a>(
    upstream: &'a Arc<Upstream>,
    slices: &'a Arc<Slices>,
    start: Probed,
) -> impl Stream<Item = Result<Batch, Compacted>> + Send {
    async_stream::stream! {
        // An edge that moves has to join all its slices again.
        let silence = if upstream.settings.edge { BULK_SILENCE } else { FEED_SILENCE };
        let member = match upstream.settings.edge {
            true => upstream.members.for_edge().await,
            false => upstream.members.preferred(),
        };
        let mut feed = Feed {
            upstream,
            slices,
            start,
            probed: upstream.proof.probed(),
            lag: Lag::new(start.revision, silence),
            member,
            channel: None,
            opening: Patience::new(silence),
            fences: 0,
            announced: start.revision,
            is_link_full: false,
            link: None,
            outrun: Box::pin(upstream.members.outrun.notified()),
            failures: Failures::default(),
        };
        let mut replaced = ReplacedVersions::new(upstream, start);
        loop {
            match feed.next().await {
                Ok(Ok(mut batch)) => {
                    replaced.complete_changes(&mut batch.changes).await;
                    yield Ok(batch);
                }
                Ok(Err(compacted)) => yield Err(compacted),
                Err(end) if end.is::<Superseded>() => {}
                Err(end) if end.is::<ShutOut>() && upstream.is_etcd(feed.member) => feed.leave_connection(),
                Err(failure) => feed.move_on(&failure).await,
            }
        }
    }
}

struct Feed<'a> {
    upstream: &'a Arc<Upstream>,
    slices: &'a Arc<Slices>,
    start: Probed,
    probed: watch::Receiver<Probed>,
    lag: Lag,
    member: &'a Member,
    channel: Option<Channel>,
    /// For opening a link, which on an edge includes all that its slices have missed.
    opening: Patience,
    /// The count of fences when `channel` was opened.
    fences: u64,
    link: Option<Link>,
    /// Completes if other mirrors have been far ahead since `link` was opened.
    outrun: Pin<Box<Notified<'a>>>,
    /// The store's revision in the latest response of a watch. A hopeless watch can keep etcd too busy
    /// to answer any probe, and then only this shows how far behind it is.
    announced: Revision,
    /// A catch-up was left while its bytes were arriving. Its watches only get in each other's way
    /// then, so one watch does the rest.
    is_link_full: bool,
    /// Those since the last update.
    failures: Failures,
}

/// A link has done its part, and the same connection should carry a watch from here on.
#[derive(Debug, thiserror::Error)]
#[error("another watch goes on from here")]
struct Superseded;

/// The feed's stream from one member.
enum Link {
    Watch(Box<Watch>),
    /// It comes before a watch of etcd that would begin far back.
    CatchUp(BoxStream<'static, anyhow::Result<Update>>),
    Slices(Box<SliceStream>),
}

impl Link {
    /// It changes whenever the member is heard from without completing a batch.
    fn activity(&self) -> usize {
        match self {
            Self::Watch(watch) => watch.held_events(),
            Self::CatchUp(_) => 0,
            Self::Slices(stream) => stream.messages(),
        }
    }

    fn request_progress(&mut self, revision: Revision) {
        match self {
            Self::Watch(watch) => watch.request_progress(),
            Self::CatchUp(_) => {}
            Self::Slices(stream) => stream.request_progress(revision),
        }
    }

    /// The next batch, or `None` after some other activity. Cancelling it loses nothing.
    async fn next(
        &mut self,
        upstream: &Upstream,
    ) -> anyhow::Result<Option<Result<Batch, Compacted>>> {
        let (update, with_previous) = match self {
            Self::Watch(watch) => (watch.next().await?, watch.options.with_previous),
            Self::CatchUp(updates) => (updates.next().await.ok_or(Superseded)??, false),
            Self::Slices(stream) => return Ok(stream.next().await?.map(Ok)),
        };
        let (events, through) = match update {
            Update::Events { events, through } => (events, through),
            Update::Fragment => return Ok(None),
            Update::Compacted(_) => return Ok(Some(Err(Compacted))),
        };
        let mut changes = Changes::new(upstream.catalog());
        if with_previous {
            events.iter().for_each(|event| changes.push_event(event));
        } else {
            changes.extend_alone(&events);
        }
        Ok(Some(match changes.incomplete {
            Some(_) => Err(Compacted),
            None => Ok(Batch {
                changes: changes.all.into(),
                through,
                for_witness: (upstream.restores.wants_events()).then(|| Events::of(&events)),
            }),
        }))
    }
}

/// Whether `channel` answers a linearizable read about as soon as a probe is answered.
async fn is_current(upstream: &Upstream, channel: &Channel) -> bool {
    let began = Instant::now();
    let outrun = async {
        upstream.await_new_probe().await;
        sleep(began.elapsed().max(HEDGE_DELAY)).await;
    };
    tokio::select! {
        biased;
        answer = read_revision(channel, upstream.keys()) => answer.is_ok(),
        () = outrun => false,
    }
}

impl Feed<'_> {
    /// The store's latest known revision.
    fn head(&self) -> Revision {
        self.announced.max(self.upstream.proof.latest().revision)
    }

    async fn next(&mut self) -> anyhow::Result<Result<Batch, Compacted>> {
        // A mirror that has had a state never goes without one again.
        let with_previous = !self.upstream.history.view().has_state;
        let is_outdated = |link: &Link| matches!(link, Link::Watch(it) if it.options.with_previous != with_previous);
        let mut link = match self.link.take().filter(|link| !is_outdated(link)) {
            Some(link) => link,
            None => match self.open(with_previous).await? {
                Ok(link) => link,
                Err(compacted) => return Ok(Err(compacted)),
            },
        };
        let mut outcome = self.wait(&mut link).await?;
        if let Ok(batch) = &mut outcome {
            (self.upstream.members.recent.lock()).extend(batch, self.fences)?;
            if let Some(events) = batch.for_witness.take() {
                let (restores, after) = (&self.upstream.restores, self.lag.position);
                (restores.add_events(self.start.era, after, events, batch.through)).await;
            }
            self.link = Some(link);
            self.lag.deliver(batch.through, Instant::now());
            self.failures.reset();
            self.is_link_full = self.is_link_full && is_far_behind(self.upstream, batch.through);
        }
        Ok(outcome)
    }

    async fn open(&mut self, with_previous: bool) -> anyhow::Result<Result<Link, Compacted>> {
        // Another member may be reachable at once, so an outage must not leave this patience long.
        // But a member that answers probes is only hard to reach, as over a link that drops packets.
        let usual = match self.upstream.members.is_answering(self.member) {
            true => self.lag.patience,
            false => self.lag.patience.min(FEED_SILENCE * TRICKLE_FACTOR),
        };
        let allowed = usual + self.upstream.members.round_trip() * OPENING_ROUND_TRIPS;
        let head = self.head();
        let patience = &mut self.opening;
        patience.silence = allowed;
        let (upstream, start, after) = (self.upstream, self.start, self.lag.position);
        // A channel that is still there has just carried a catch-up, or a watch that was level.
        let may_catch_up = self.channel.is_none() && !with_previous && !self.is_link_full;
        let opened = async {
            let channel = match self.channel.take() {
                Some(channel) => channel,
                None => {
                    let channel;
                    (channel, self.fences) =
                        (upstream.connect_feed(self.member, start.era, patience)).await?;
                    channel
                }
            };
            self.channel = Some(channel.clone());
            if !upstream.settings.edge {
                let options = WatchOptions {
                    keys: upstream.keys().clone(),
                    followed: upstream.members.followed_from(start),
                    with_previous,
                    is_etcd: upstream.is_etcd(self.member),
                };
                if options.is_etcd && is_too_far_behind(upstream, after, head) {
                    return Ok(Err(Compacted));
                }
                if options.is_etcd && may_catch_up && is_far_behind(upstream, after) {
                    // etcd reads all that is missing before it sends the first event.
                    self.lag.patience = self.lag.patience.max(BULK_SILENCE);
                    return Ok(Ok(Link::CatchUp(catch_up(
                        upstream.clone(),
                        channel,
                        options,
                        after,
                    ))));
                }
                let watch = patience
                    .wait(Watch::open_for_held_values(channel, options, after))
                    .await?;
                return Ok(Ok(Link::Watch(watch.into())));
            }
            let source = (self.member.position, channel);
            let opening =
                SliceStream::open(upstream, self.slices, start, source, after, Route::Feed);
            let mut stream = patience.wait(opening).await?;
            let rejoined = stream.rejoin(patience).await?;
            Ok(rejoined.map(|()| Link::Slices(stream.into())))
        };
        let opened = opened.await;
        if self.opening.silence > allowed {
            self.lag.patience = self.lag.patience.max(doubled(usual));
        }
        if opened.is_ok() {
            self.opening.reset(allowed);
            self.upstream.proof.has_had_feed.store(true, Relaxed);
        }
        self.lag.reopen();
        self.outrun.set(upstream.members.outrun.notified());
        opened
    }

    /// Waits for an update, for as long as the member keeps pace with the probes.
    async fn wait(&mut self, link: &mut Link) -> anyhow::Result<Result<Batch, Compacted>> {
        let members = &self.upstream.members;
        self.lag.round_trip = members.round_trip();
        let began = Instant::now();
        let with_previous = matches!(link, Link::Watch(it) if it.options.with_previous);
        let mut activity = link.activity();
        // Every wait ends with the revision that was unfinished at its start.
        let mut unfinished_since = None;
        loop {
            if let Link::Watch(watch) = link
                && let Some(unfinished) = watch.unfinished()
            {
                let since = *unfinished_since.get_or_insert_with(Instant::now);
                // Leaving a member starts the revision again, and must not start this clock again.
                let is_slow =
                    since.elapsed() > HUGE_REVISION_PATIENCE || self.lag.has_left_a_member();
                let limit = match is_slow {
                    true => MAX_SLOWLY_REPLACED_BYTES,
                    false => MAX_REPLACED_BYTES,
                };
                if unfinished.replaced_bytes > limit {
                    return Ok(Err(Compacted));
                }
            }
            // A member that is sending slices, or the fragments of a huge revision, is not silent.
            if std::mem::replace(&mut activity, link.activity()) != activity {
                self.lag.listen(Instant::now());
            }
            let heard = self.opening.arrivals.latest(began);
            self.lag.listen(heard);
            let is_hopeless = match link {
                Link::Watch(watch) if watch.options.is_etcd => {
                    self.announced = watch.server_revision;
                    is_too_far_behind(self.upstream, self.lag.position, self.head())
                }
                _ => false,
            };
            let probed = *self.probed.borrow_and_update();
            let probed = Some(probed.revision).filter(|_| probed.era == self.start.era);
            let probed = probed.max(is_hopeless.then_some(self.announced));
            let is_suspect = matches!(link, Link::Watch(_))
                && self.failures.count() == 0
                && !std::ptr::eq(self.member, &**members.preferred())
                && !members.preferred().was_slow();
            // Segments that crowd a thin link give way to one watch, and a hopeless watch to a refill.
            self.lag.has_better_way = matches!(link, Link::CatchUp(_)) || is_hopeless;
            // Each member is tried once whenever the feed falls behind, whatever it did before.
            let is_past = |slow_at| self.lag.slow_since.is_none_or(|since| slow_at < since);
            self.lag.has_alternative = members.has_alternative_to(self.member, is_past);
            let step = (self.lag).step(Instant::now(), probed.unwrap_or_default(), is_suspect);
            let until = match step {
                Step::WaitForProbe => None,
                Step::WaitUntil(until) => Some(until),
                Step::AskForProgress => {
                    link.request_progress(probed.unwrap_or_default());
                    continue;
                }
                // Every member would be as slow, and would spend a core on it.
                Step::Leave { .. }
                    if self.lag.patience > 2 * ETCD_PAST_SILENCE
                        && matches!(link, Link::Watch(it) if it.is_etcd_fragmenting()) =>
                {
                    return Ok(Err(Compacted));
                }
                Step::Leave { .. }
                    if let Link::Watch(watch) = link
                        && (watch.unfinished())
                            .is_some_and(|it| it.replaced_bytes > MAX_SLOWLY_REPLACED_BYTES) =>
                {
                    return Ok(Err(Compacted));
                }
                Step::Leave { owed, is_slow } => {
                    // etcd serves a watch that has fallen behind in bursts. A new one would be further behind,
                    // and reading its events holds up etcd's writes, which makes more watches fall behind.
                    let may_stay = !(is_slow || is_hopeless)
                        && matches!(link, Link::Watch(it) if it.options.is_etcd)
                        && self.lag.patience <= CURRENT_MEMBER_SILENCE;
                    if let Some(channel) = self.channel.as_ref().filter(|_| may_stay) {
                        self.lag.reopen();
                        tokio::select! {
                            biased;
                            next = link.next(self.upstream) => match next? {
                                Some(outcome) => return Ok(outcome),
                                None => continue,
                            },
                            is_current = is_current(self.upstream, channel) => if is_current {
                                continue;
                            },
                            // This very watch may be what keeps etcd from answering either.
                            () = sleep(CURRENT_MEMBER_SILENCE) => {}
                        }
                    }
                    if is_slow && self.lag.has_alternative {
                        self.member.note_slowness();
                    }
                    self.is_link_full |= matches!(link, Link::CatchUp(_))
                        && heard.elapsed() < FEED_SILENCE
                        && heard > began;
                    tracing::info!(
                        revision = owed.0,
                        is_slow,
                        "the upstream member lags; moving on"
                    );
                    bail!("it did not reach revision {owed}");
                }
            };
            let pause = async {
                match until {
                    Some(until) => sleep_until(until).await,
                    None => _ = self.probed.changed().await,
                }
            };
            tokio::select! {
                biased;
                () = members.recall_from(self.member), if !self.lag.has_left_a_member() => {
                    bail!("it is sick, or the home member is back");
                }
                // A member on a thin link can deliver each revision just in time to be kept.
                () = &mut self.outrun => {
                    self.member.note_slowness();
                    bail!("other edges are far ahead");
                }
                next = link.next(self.upstream) => if let Some(outcome) = next? {
                    return Ok(outcome);
                },
                () = pause => {}
                // Previous versions would make etcd several times as slow, should a mass delete come next.
                _ = self.upstream.history.wait_until(|view| view.has_state), if with_previous => {
                    bail!(Superseded);
                }
                // An edge's readers wait for this member even while it owes no revision.
                () = members.has_frozen(self.member), if self.upstream.settings.edge => {
                    ensure!(self.opening.arrivals.latest(heard) > heard, "it has fallen silent");
                }
            }
        }
    }

    fn leave_connection(&mut self) {
        if self.channel.take().is_some() {
            self.upstream.members.recent.lock().note_feed_left();
        }
    }

    async fn move_on(&mut self, failure: &anyhow::Error) {
        (self.failures).note("follow the store", &self.member.address(), failure);
        self.member.note_failure(failure);
        self.upstream.metrics.feed_moves.inc();
        self.leave_connection();
        // Only a second failure in a row suggests that the next member may be down too.
        if self.failures.count() > 1 {
            sleep(RETRY_PAUSE).await;
        }
        let (members, now) = (&self.upstream.members, Instant::now());
        let mut next = members.instead_of(self.member).position;
        if self.upstream.settings.edge {
            // Joining all its slices again is costly enough to be worth a line.
            if self.failures.count() == 1 {
                let member = self.member.address();
                tracing::info!(member, "leaving the member: {}", failure.root_cause());
            }
            next = members.for_edge_instead_of(self.member).position;
            let mut sources = members.sources.lock();
            sources.note(self.member.position, Decline::of(failure), now);
            next = sources.choose(next, now).unwrap_or(next);
        }
        // After a second failure in a row, a slow member may be the only one that works.
        if (self.failures.count() == 1 || self.member.was_slow()) && members.at(next).was_slow() {
            let better = members.alternative_to(self.member);
            next = better.map_or(next, |it| it.position);
        }
        // Waiting for a dead member puts the feed further behind, and etcd pays for that.
        if self.failures.count() == 1
            && self.upstream.is_etcd(self.member)
            && !members.at(next).is_usable()
        {
            let own = Some(self.member).filter(|it| it.is_usable());
            let usable = members.alternative_to(self.member).map(|it| &**it).or(own);
            next = usable.map_or(next, |it| it.position);
        }
        self.member = members.at(next);
    }
}
