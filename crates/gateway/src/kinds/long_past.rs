//! Spreads the replay of a long past over all kube-apiservers that show the kind alike.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::Shared;
use super::archive::KindArchive;
use super::location::find_in_store;
use crate::apiservers::Pinned;
use crate::showing::{Replayed, WatchCache};

/// How long another kube-apiserver may take to name its defaults, and to show where it keeps the kind.
const NAMING_PATIENCE: Duration = Duration::from_secs(1);
/// Above that of any kube-apiserver, in events a second, so that each gets a watch.
const UNTRIED_SPEED: f64 = 1e6;

/// The ways to one kind's long past.
#[derive(Clone)]
pub struct LongPast {
    pub(super) shared: Arc<Shared>,
    pub(super) archive: Arc<KindArchive>,
    /// The other processes that have been found to keep the kind in our store.
    pub(super) located: Arc<Mutex<Vec<Pinned>>>,
}

impl LongPast {
    /// All kube-apiservers that show the kind as the one does which is followed.
    pub fn at_apiservers(&self) -> Arc<dyn WatchCache> {
        let loads = self.shared.servers.all().map(|_| Load {
            watches: 0,
            speed: UNTRIED_SPEED,
        });
        Arc::new(ApiServers {
            past: self.clone(),
            loads: Arc::new(Mutex::new(loads.collect())),
        })
    }

    /// The name of the defaults of the process that is followed.
    pub async fn defaults(&self) -> Option<String> {
        let followed = self.archive.source.load_full()?;
        self.shared.defaults.of(&followed).await.ok()
    }

    /// The archive at one of the servers, if its process has the defaults and the etcd of the followed one.
    pub(super) async fn alike(&self, position: usize) -> Option<KindArchive> {
        let Shared {
            servers, defaults, ..
        } = &*self.shared;
        let own = self.archive.source.load_full()?;
        let other = Pinned::to(servers, servers.all().nth(position)?)
            .await
            .ok()?;
        let is_alike = defaults.of(&other).await.ok()? == defaults.of(&own).await.ok()?;
        let located = &self.located;
        let is_located =
            (located.lock().iter().chain([&*own])).any(|it| it.is_same_process(&other));
        if is_alike && !is_located {
            find_in_store(&self.shared, &self.archive.kind, &other)
                .await
                .ok()?;
            located.lock().push(other.clone());
        }
        is_alike.then(|| {
            let archive = KindArchive::new(self.archive.kind.clone(), servers.clone());
            archive.source.store(Some(other.into()));
            archive
        })
    }
}

struct ApiServers {
    past: LongPast,
    /// In the order of the servers.
    loads: Arc<Mutex<Vec<Load>>>,
}

struct Load {
    /// Those of this replay that are open.
    watches: usize,
    /// That of its latest watch, in events a second.
    speed: f64,
}

impl ApiServers {
    /// Counts a new watch at the ready server that promises to serve it fastest.
    fn choose(&self) -> OpenWatch {
        let mut loads = self.loads.lock();
        let promises = (self.past.shared.servers.all().zip(&*loads)).map(|(server, load)| {
            (
                server.is_ready.load(Relaxed),
                load.speed as usize / (load.watches + 1),
            )
        });
        let (_, position) = promises.zip(0..).max().expect("there is a server");
        loads[position].watches += 1;
        OpenWatch {
            loads: self.loads.clone(),
            position,
            began: Instant::now(),
            events: Some(0),
        }
    }
}

/// Notes a watch's speed when it is dropped.
struct OpenWatch {
    loads: Arc<Mutex<Vec<Load>>>,
    position: usize,
    began: Instant,
    /// `None` after a refusal, which says nothing of the speed.
    events: Option<usize>,
}

impl OpenWatch {
    fn count(&mut self, replayed: &Replayed) {
        self.events = self
            .events
            .filter(|_| !matches!(replayed, Replayed::TooOld))
            .map(|it| it + 1);
    }
}

impl Drop for OpenWatch {
    fn drop(&mut self) {
        let load = &mut self.loads.lock()[self.position];
        load.watches -= 1;
        if let Some(events) = self.events {
            load.speed = events as f64 / self.began.elapsed().as_secs_f64();
        }
    }
}

impl WatchCache for ApiServers {
    fn replay(&self, after: i64, reached: Option<i64>) -> BoxStream<'static, Replayed> {
        let (past, mut open) = (self.past.clone(), self.choose());
        let opening = async move {
            if let Ok(Some(chosen)) = timeout(NAMING_PATIENCE, past.alike(open.position)).await {
                let mut watch = chosen
                    .replay(after, reached)
                    .inspect(move |it| open.count(it));
                // It may have restarted lately, and so remember less than the followed one.
                if let Some(first) = watch
                    .next()
                    .await
                    .filter(|it| !matches!(it, Replayed::TooOld))
                {
                    return futures::stream::iter([first]).chain(watch).boxed();
                }
            }
            past.archive.replay(after, reached)
        };
        futures::stream::once(opening).flatten().boxed()
    }

    fn oldest_accepted(&self) -> Option<i64> {
        self.past.archive.oldest_accepted()
    }

    fn apiservers(&self) -> usize {
        let all = self.past.shared.servers.all();
        all.filter(|it| it.is_ready.load(Relaxed)).count().max(1)
    }
}
