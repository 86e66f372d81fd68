//! The one ordered stream of changes that a cache lives on, carried over from member to member.

use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use futures::Stream;
use tidemark_history::Revision;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::members::Member;
use super::watch::{Change, Update, Watch};
use super::{Patience, RETRY_PAUSE};
use crate::Mirror;
use crate::barrier::Mark;
use crate::index::{Record, admit};

/// How long a member may stay silent about a revision that the store is known to have. etcd serves
/// a watch that is catching up only every 100 ms.
const SILENCE: Patience = Patience(Duration::from_millis(300));
/// A member that does deliver gets this many times as long to reach that revision.
const TRICKLE_FACTOR: u32 = 5;
/// One that was also beaten to the latest probe gets this fraction of it: it is probably frozen.
const SUSPECT_DIVISOR: u32 = 6;
const PROGRESS_RETRY: Duration = Duration::from_millis(20);

/// All changes since the batch before, up to a revision.
pub struct Batch {
    pub records: Vec<Arc<Record>>,
    pub through: Revision,
}

/// The store no longer has the changes that the cache needs next.
#[derive(Debug)]
pub struct Compacted;

/// Every change after `start`, once and in order. It never ends, but nothing follows an error.
pub fn feed(mirror: &Mirror, start: Mark) -> impl Stream<Item = Result<Batch, Compacted>> + Send {
    async_stream::stream! {
        let mut feed = Feed { mirror, position: start, probed: mirror.upstream.subscribe(), patience: SILENCE, debt: None, is_struggling: false };
        let mut member = mirror.members.preferred();
        loop {
            let failure = match feed.open(member).await {
                Ok(mut watch) => loop {
                    match feed.next(&mut watch, member).await {
                        Ok(Update::Changes { changes, through }) => yield Ok(feed.decode(&changes, through)),
                        Ok(Update::Compacted(_)) => yield Err(Compacted),
                        Err(failure) => break failure,
                    }
                },
                Err(failure) => failure,
            };
            tracing::debug!(member = member.url, "leaving the upstream watch: {failure:#}");
            feed.debt = None;
            mirror.metrics.feed_moves.inc();
            // Only a second failure in a row suggests that the next member may be down too.
            if std::mem::replace(&mut feed.is_struggling, true) {
                sleep(RETRY_PAUSE).await;
            }
            member = mirror.members.instead_of(member);
        }
    }
}

struct Feed<'a> {
    mirror: &'a Mirror,
    position: Mark,
    probed: watch::Receiver<Mark>,
    patience: Patience,
    debt: Option<Debt>,
    /// No update has arrived since the last move.
    is_struggling: bool,
}

/// A revision that a probe has shown and the watch has not reached.
#[derive(Clone, Copy)]
struct Debt {
    revision: Revision,
    since: Instant,
    last_heard: Instant,
    ask_again: Instant,
}

impl Feed<'_> {
    async fn open(&mut self, member: &Member) -> anyhow::Result<Watch> {
        let Mark {
            identity, revision, ..
        } = self.position;
        // Another member may be reachable at once, so an outage must not leave this patience long.
        let mut patience = Patience(self.patience.0.min(SILENCE.0 * TRICKLE_FACTOR));
        let opened = patience
            .wait(Watch::open(
                member,
                &self.mirror.members.range,
                identity,
                revision,
                false,
            ))
            .await;
        self.patience.0 = self.patience.0.max(patience.0);
        opened
    }

    /// Waits for an update. Meanwhile it asks for progress whenever a probe is ahead of the watch,
    /// and fails if the member takes too long to get there.
    async fn next(&mut self, watch: &mut Watch, member: &Member) -> anyhow::Result<Update> {
        // The time since the last update was spent here, and not by the member.
        if let Some(debt) = &mut self.debt {
            debt.last_heard = Instant::now();
        }
        loop {
            let now = Instant::now();
            let probed = *self.probed.borrow_and_update();
            let is_behind =
                probed.era == self.position.era && probed.revision > self.position.revision;
            if self.debt.is_none() && is_behind {
                self.debt = Some(Debt {
                    revision: probed.revision,
                    since: now,
                    last_heard: now,
                    ask_again: now,
                });
            }
            if let Some(debt) = self.debt.as_mut().filter(|debt| debt.ask_again <= now) {
                let is_suspect =
                    !self.is_struggling && !std::ptr::eq(member, self.mirror.members.preferred());
                let divisor = if is_suspect { SUSPECT_DIVISOR } else { 1 };
                let silent = now - debt.last_heard > self.patience.0 / divisor;
                if silent || now - debt.since > self.patience.0 * TRICKLE_FACTOR {
                    self.patience = self.patience.doubled();
                    tracing::info!(
                        revision = debt.revision.0,
                        "the upstream member lags; moving on"
                    );
                    bail!("it did not reach revision {}", debt.revision);
                }
                watch.request_progress();
                debt.ask_again = now + PROGRESS_RETRY;
            }
            let ask_again = self.debt.map(|debt| debt.ask_again);
            tokio::select! {
                biased;
                () = self.mirror.members.recall_from(member) => bail!("the home member is back"),
                update = watch.next() => return update,
                _ = self.probed.changed(), if ask_again.is_none() => {}
                () = async { sleep_until(ask_again.unwrap_or(now)).await }, if ask_again.is_some() => {}
            }
        }
    }

    fn decode(&mut self, changes: &[Change], through: Revision) -> Batch {
        self.position.revision = through;
        self.is_struggling = false;
        self.debt = self.debt.filter(|debt| debt.revision > through);
        if self.debt.is_none() {
            self.patience = SILENCE;
        }
        let records = changes
            .iter()
            .map(|change| admit(&self.mirror.catalog, (&change.version).into()));
        Batch {
            records: records.collect(),
            through,
        }
    }
}
