//! The one ordered stream of changes that a mirror lives on, carried over from member to member.

use std::sync::Arc;

use anyhow::bail;
use futures::Stream;
use tidemark_history::Revision;
use tidemark_kube::Catalog;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::transport::Channel;

use super::members::Member;
use super::pace::{Pace, Step};
use super::retry::{Failures, Patience};
use super::watch::{Update, Watch};
use crate::Mirror;
use crate::barrier::Probed;
use crate::change::{Change, Changes};
use crate::timing::{FEED_SILENCE, RETRY_PAUSE, TRICKLE_FACTOR};

/// All changes since the batch before, up to a revision. They name the versions that they replaced
/// for as long as the mirror has no state to look those up in.
pub struct Batch {
    pub changes: Vec<Change>,
    /// What they were decoded under.
    pub catalog: Arc<Catalog>,
    pub through: Revision,
}

/// The store no longer has the changes that the mirror needs next.
#[derive(Debug)]
pub struct Compacted;

/// Every change after `start`, once and in order. It never ends, but nothing follows an error.
pub fn feed(mirror: &Mirror, start: Probed) -> impl Stream<Item = Result<Batch, Compacted>> + Send {
    async_stream::stream! {
        let mut feed = Feed {
            mirror,
            start,
            probed: mirror.probed.subscribe(),
            pace: Pace::new(start.revision),
            member: mirror.members.preferred(),
            channel: None,
            watch: None,
            failures: Failures::default(),
        };
        loop {
            match feed.next().await {
                Ok(batch) => yield batch,
                Err(failure) => feed.move_on(&failure).await,
            }
        }
    }
}

struct Feed<'a> {
    mirror: &'a Mirror,
    start: Probed,
    probed: watch::Receiver<Probed>,
    pace: Pace,
    member: &'a Member,
    channel: Option<Channel>,
    watch: Option<Watch>,
    /// Those since the last update.
    failures: Failures,
}

impl Feed<'_> {
    async fn next(&mut self) -> anyhow::Result<Result<Batch, Compacted>> {
        // A mirror that has had a state never goes without one again.
        let with_previous = !self.mirror.history.view().is_whole;
        let mut watch = match self.watch.take() {
            Some(watch) if watch.with_previous == with_previous => watch,
            _ => self.open(with_previous).await?,
        };
        let Update::Events { events, through } = self.wait(&mut watch).await? else {
            return Ok(Err(Compacted));
        };
        self.watch = Some(watch);
        self.pace.deliver(through);
        self.failures.reset();
        let mut changes = Changes::new(self.mirror.decoding());
        if with_previous {
            events.iter().for_each(|event| changes.push_event(event));
        } else {
            changes.extend_alone(&events);
        }
        Ok(match changes.incomplete {
            Some(_) => Err(Compacted),
            None => Ok(Batch {
                changes: changes.all.into(),
                catalog: changes.catalog,
                through,
            }),
        })
    }

    async fn open(&mut self, with_previous: bool) -> anyhow::Result<Watch> {
        // Another member may be reachable at once, so an outage must not leave this patience long.
        let mut patience = Patience(self.pace.patience.0.min(FEED_SILENCE * TRICKLE_FACTOR));
        let opened = async {
            let channel = match self.channel.take() {
                Some(channel) => channel,
                None => {
                    let (mirror, era) = (self.mirror, self.start.era);
                    mirror.connect(self.member, era, &mut patience).await?
                }
            };
            self.channel = Some(channel.clone());
            let (keys, after) = (self.mirror.keys(), self.pace.position);
            let watch = Watch::open(channel, keys, self.start.identity, after, with_previous);
            patience.wait(watch).await
        };
        let opened = opened.await;
        self.pace.patience.0 = self.pace.patience.0.max(patience.0);
        self.pace.reopen();
        opened
    }

    /// Waits for an update, for as long as the member keeps pace with the probes.
    async fn wait(&mut self, watch: &mut Watch) -> anyhow::Result<Update> {
        let members = &self.mirror.members;
        self.pace.listen(Instant::now());
        let mut held = watch.held_events();
        loop {
            // A member that is sending the fragments of a huge revision is not silent.
            if std::mem::replace(&mut held, watch.held_events()) != held {
                self.pace.listen(Instant::now());
            }
            let probed = *self.probed.borrow_and_update();
            let probed = Some(probed.revision).filter(|_| probed.era == self.start.era);
            let is_suspect =
                self.failures.count() == 0 && !std::ptr::eq(self.member, &**members.preferred());
            let step = (self.pace).step(Instant::now(), probed.unwrap_or_default(), is_suspect);
            let until = match step {
                Step::WaitForProbe => None,
                Step::WaitUntil(until) => Some(until),
                Step::AskForProgress => {
                    watch.request_progress();
                    continue;
                }
                Step::Leave(owed) => {
                    tracing::info!(revision = owed.0, "the upstream member lags; moving on");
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
                () = members.recall_from(self.member) => bail!("the home member is back"),
                update = watch.next() => return update,
                () = pause => {}
            }
        }
    }

    async fn move_on(&mut self, failure: &anyhow::Error) {
        (self.failures).note("follow the store", &self.member.url, failure);
        self.mirror.metrics.feed_moves.inc();
        self.channel = None;
        // Only a second failure in a row suggests that the next member may be down too.
        if self.failures.count() > 1 {
            sleep(RETRY_PAUSE).await;
        }
        self.member = self.mirror.members.instead_of(self.member);
    }
}
