//! The sources of a past that is too costly for one kube-apiserver to replay for every cache.

use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::ensure;
use axum::body::Body;
use flate2::write::MultiGzDecoder;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use http::Response;
use http::header::CONTENT_ENCODING;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use super::archive::KindArchive;
use super::location::find_in_store;
use super::wire::Wire;
use crate::apiservers::{Pinned, Query};
use crate::showing::{Replayed, WatchCache};

/// How long another kube-apiserver may take to name its defaults, and to show where it keeps the kind.
const NAMING_PATIENCE: Duration = Duration::from_secs(1);
/// Above that of any kube-apiserver, in events a second, so that each gets a watch.
const UNTRIED_SPEED: f64 = 1e6;
/// One core of the other cache compresses each.
const WATCHES_AT_A_CACHE: i64 = 3;
/// The other cache holds a watch for up to 25 s, while it gets the past itself.
const CACHE_WATCH_SECONDS: u64 = 30;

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

    /// The cache at `address`, which must show the kind with the same defaults.
    pub fn at_cache(&self, address: SocketAddr) -> Arc<dyn WatchCache> {
        let (archive, oldest_accepted) = (self.archive.clone(), Arc::default());
        Arc::new(OtherCache {
            archive,
            address,
            oldest_accepted,
            is_lost: Arc::default(),
        })
    }

    /// The address at which other caches probably reach this machine.
    pub async fn own_address(&self) -> Option<IpAddr> {
        self.shared.servers.own_address().await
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

    fn watches_at_once(&self) -> i64 {
        self.apiservers() as i64
    }
}

#[derive(Clone)]
struct OtherCache {
    archive: Arc<KindArchive>,
    address: SocketAddr,
    oldest_accepted: Arc<AtomicI64>,
    /// Whether a dial has failed. It is then not waited for again.
    is_lost: Arc<AtomicBool>,
}

impl OtherCache {
    async fn unless_lost<T>(
        &self,
        waiting: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let outcome = self
            .archive
            .servers
            .while_cache_lives(self.address, waiting)
            .await;
        outcome
            .flatten()
            .inspect_err(|_| self.is_lost.store(true, Relaxed))
    }

    async fn open(&self, after: i64) -> anyhow::Result<Response<Body>> {
        let KindArchive { kind, servers, .. } = &*self.archive;
        let path = kind.watch_path(after, CACHE_WATCH_SECONDS) + "&allowWatchBookmarks=true";
        ensure!(!self.is_lost.load(Relaxed), "it has stopped answering");
        let opening = servers.open_at_cache(self.address, Query::get(&path, kind.accept()));
        let response = self.unless_lost(opening).await?;
        ensure!(
            response.status().is_success(),
            "a watch got {}",
            response.status()
        );
        let is_gzip = response.headers().contains_key(CONTENT_ENCODING);
        Ok(response
            .map(Body::new)
            .map(|body| if is_gzip { inflated(body) } else { body }))
    }
}

impl WatchCache for OtherCache {
    /// A cache takes in a revision whole, so it need not have reached any.
    fn replay(&self, after: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        let cache = self.clone();
        let replay = async_stream::stream! {
            let response = match cache.open(after).await {
                Ok(response) => response,
                Err(why) => {
                    tracing::info!(address = %cache.address, "cannot get the past from another cache: {why:#}");
                    return;
                }
            };
            // A kube-apiserver that it has forwarded the watch to may be inside a revision.
            let is_its_own = response.headers().contains_key("tidemark-revision");
            let mut wire = Wire::new(response);
            while let Ok(Some(replayed)) = cache.unless_lost(wire.replayed().map(Ok)).await {
                match replayed {
                    Replayed::TooOld => cache.oldest_accepted.store(wire.oldest_accepted, Relaxed),
                    _ if !is_its_own => return,
                    _ => {}
                }
                yield replayed;
            }
        };
        replay
            .take_until(sleep(Duration::from_secs(CACHE_WATCH_SECONDS)))
            .boxed()
    }

    /// A refusal that names no revision ends the replay, and leaves the rest to kube-apiserver.
    fn oldest_accepted(&self) -> Option<i64> {
        let named = self.oldest_accepted.load(Relaxed);
        Some(if named > 0 { named } else { i64::MAX / 2 })
    }

    fn apiservers(&self) -> usize {
        0
    }

    fn watches_at_once(&self) -> i64 {
        WATCHES_AT_A_CACHE
    }
}

fn inflated(gzip: Body) -> Body {
    let mut decoder = MultiGzDecoder::new(Vec::new());
    Body::from_stream(gzip.into_data_stream().map(move |chunk| {
        decoder.write_all(&chunk?)?;
        decoder.flush()?;
        anyhow::Ok(std::mem::take(decoder.get_mut()))
    }))
}
