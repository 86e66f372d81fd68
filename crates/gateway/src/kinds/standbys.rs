//! The other kube-apiservers that can show a kind's changes while the followed one is late.
//!
//! That one may be dead, frozen or slow. It may also be well, and have its own watch on a member of etcd that
//! is, which it takes up to 40 s to notice. Its `/readyz` does not tell. See journal/lost-machines.md.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::select_ok;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::LongPast;
use super::archive::KindArchive;
use super::looks::keep_looking;
use super::wire::{Event, Wire};
use crate::apiservers::{Connection, Pinned, Query};
use crate::showing::{Archive, Replayed, Unfetched, Version, WatchCache};

/// How long a standby's watch has to show something before the next standby gets one too.
const HEAD_START: Duration = Duration::from_millis(250);
const WATCH_SECONDS: u64 = 3600;
/// A fetch is sent again if it has taken this long, and so many times as long as the quicker of the last two.
/// One alone may have waited for an election in etcd.
const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(100);
const HEDGE_FACTOR: u32 = 4;
/// kube-apiserver deals its reads out to etcd's members in turn, so one in three meets a lost one.
const FETCHES_AT_EACH: usize = 2;
/// Other caches fetch the same version at the same moment, so all of one round can meet it.
const FETCH_ROUNDS: usize = 2;

/// The processes that have the same defaults as a kind's history, and keep the kind in our store. They
/// are found ahead of need, since a process that has lost its member of etcd is slow to show that.
///
/// As an [`Archive`] it is the followed process, but for fetches, which go to whichever answers.
pub struct Standbys {
    past: LongPast,
    defaults: String,
    found: Mutex<Vec<Pinned>>,
    /// The turn of the archive that answered the latest fetch, and how long that and the one before took.
    latest_fetch: Mutex<(usize, [Duration; 2])>,
    /// For the followed process and then the others. Each further reference is a fetch under way there.
    spread_fetches: Mutex<Vec<Arc<()>>>,
}

/// A watch, and the connection on which it occupies a stream.
type Opened = (Wire<hyper::body::Incoming>, Arc<Connection>);

impl Standbys {
    /// For a kind whose form follows from its stored bytes and from the defaults of this name.
    pub fn new(past: LongPast, defaults: String) -> Self {
        Self {
            past,
            defaults,
            found: Mutex::default(),
            latest_fetch: Mutex::default(),
            spread_fetches: Mutex::default(),
        }
    }

    /// Keeps them known. It asks each process only once.
    pub async fn keep_looking(&self) -> Infallible {
        keep_looking(&self.past.shared.servers, |it| self.look(it)).await
    }

    async fn look(&self, position: usize) -> Option<()> {
        let process = self.past.alike(position).await?.source.load_full()?;
        let defaults = self.past.shared.defaults.of(&process).await.ok()?;
        let mut found = self.found.lock();
        found.retain(|it| !std::ptr::eq(it.server(), process.server()));
        found.extend((defaults == self.defaults).then(|| Pinned::clone(&process)));
        Some(())
    }

    /// Whether there is any, or was one until lately.
    pub fn are_known(&self) -> bool {
        self.found.lock().len() > 1
    }

    /// Where one of very many fetches should go, so that each process gets as many as it can answer.
    /// `None` is the followed one. The fetch counts for as long as the second result is held.
    pub fn least_busy(&self) -> (Option<Arc<dyn Archive>>, Arc<()>) {
        let mut others = self.others();
        others.retain(|it| it.server().is_ready.load(Relaxed));
        let mut counts = self.spread_fetches.lock();
        counts.resize_with(others.len() + 1, Arc::default);
        let least = (counts.iter().enumerate()).min_by_key(|(_, it)| Arc::strong_count(it));
        let (turn, count) = least.expect("the followed process has a count");
        let standby = turn.checked_sub(1).map(|it| others.swap_remove(it));
        (
            standby.map(|it| Arc::new(self.archive_at(it)) as _),
            count.clone(),
        )
    }

    fn archive_at(&self, process: Pinned) -> KindArchive {
        let own = &self.past.archive;
        let archive = KindArchive::new(own.kind.clone(), own.servers.clone());
        archive.source.store(Some(Arc::new(process)));
        archive
    }

    /// All but the followed process.
    fn others(&self) -> Vec<Pinned> {
        let followed = self.past.archive.source.load_full();
        let is_other = |it: &&Pinned| !followed.as_ref().is_some_and(|own| own.is_same_process(it));
        self.found.lock().iter().filter(is_other).cloned().collect()
    }

    /// The versions and deletions after `after`, from the first standby that shows one. It ends at any failure.
    pub fn watch(self: &Arc<Self>, after: i64) -> BoxStream<'static, Version> {
        let (standbys, mut others) = (self.clone(), self.others());
        others.shuffle(&mut rand::rng());
        let versions = async_stream::stream! {
            if others.is_empty() {
                return;
            }
            let trials = (0..).zip(&others).map(|(turn, it)| {
                sleep(HEAD_START * turn).then(|()| standbys.first_version(it, after)).boxed()
            });
            let won = select_ok(Vec::from_iter(trials)).await.map(|(won, _)| won);
            let Ok((first, (mut wire, _connection))) = won else {
                return;
            };
            yield first;
            while let Ok(Some(Event::Written(next) | Event::Deleted(next))) = wire.event().await {
                yield next;
            }
        };
        versions.boxed()
    }

    async fn first_version(&self, at: &Pinned, after: i64) -> anyhow::Result<(Version, Opened)> {
        let kind = &self.past.archive.kind;
        let path = kind.watch_path(after, WATCH_SECONDS);
        let (response, connection) = at
            .open_long_stream(Query::get(&path, kind.accept()))
            .await?;
        anyhow::ensure!(response.status().is_success(), response.status());
        let mut wire = Wire::new(response);
        let Some(Event::Written(first) | Event::Deleted(first)) = wire.event().await? else {
            anyhow::bail!("the watch has ended");
        };
        let (resource, url) = (kind.resource(), &at.server().url);
        tracing::info!(
            resource,
            url,
            "the watch of a kind is late; watching it here too"
        );
        Ok((first, (wire, connection)))
    }
}

#[async_trait::async_trait]
impl Archive for Standbys {
    async fn fetch(
        &self,
        namespace: &str,
        name: &[u8],
        revision: i64,
    ) -> Result<Version, Unfetched> {
        let own = &*self.past.archive;
        let others = self.others().into_iter().map(|it| self.archive_at(it));
        let archives = Vec::from_iter([own.clone()].into_iter().chain(others));
        let (first, [took, took_before]) = *self.latest_fetch.lock();
        let delay = LEAST_HEDGE_DELAY.max(took.min(took_before) * HEDGE_FACTOR);
        let attempt = async |nth: usize| {
            if nth > 0 {
                sleep(delay * nth as u32).await;
            }
            let (turn, began) = (
                (first + nth / FETCHES_AT_EACH) % archives.len(),
                Instant::now(),
            );
            match archives[turn].fetch(namespace, name, revision).await {
                Ok(version) => {
                    *self.latest_fetch.lock() = (turn, [began.elapsed(), took]);
                    Ok(Ok(version))
                }
                // Only the followed process can say that a version is not to be had.
                Err(why) if turn == 0 && why != Unfetched::Failed => Ok(Err(why)),
                Err(_) => Err(Unfetched::Failed),
            }
        };
        let attempts =
            (0..archives.len() * FETCHES_AT_EACH * FETCH_ROUNDS).map(|nth| attempt(nth).boxed());
        select_ok(Vec::from_iter(attempts)).await?.0
    }

    async fn refuses_resume_at(&self, revision: i64) -> Option<bool> {
        self.past.archive.refuses_resume_at(revision).await
    }
}

impl WatchCache for Standbys {
    fn replay(&self, after: i64, reached: Option<i64>) -> BoxStream<'static, Replayed> {
        self.past.archive.replay(after, reached)
    }
}
