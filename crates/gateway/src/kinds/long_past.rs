//! The sources of a past that is too costly for one kube-apiserver to replay for every cache.

use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::ensure;
use axum::body::Body;
use flate2::write::MultiGzDecoder;
use futures::StreamExt;
use futures::stream::BoxStream;
use http::Response;
use http::header::CONTENT_ENCODING;
use tokio::time::{sleep, timeout};

use super::Shared;
use super::archive::KindArchive;
use super::wire::Wire;
use crate::apiservers::{Pinned, Query};
use crate::showing::{Replayed, WatchCache};

/// How long another kube-apiserver may take to name its defaults.
const NAMING_PATIENCE: Duration = Duration::from_secs(1);
/// One core of the other cache compresses each.
const WATCHES_AT_A_CACHE: i64 = 3;
/// The other cache holds a watch for up to 10 s, while it gets the past itself.
const CACHE_WATCH_SECONDS: u64 = 15;

/// The ways to one kind's long past.
#[derive(Clone)]
pub struct LongPast {
    pub(super) shared: Arc<Shared>,
    pub(super) archive: Arc<KindArchive>,
}

impl LongPast {
    /// All kube-apiservers that show the kind as the one does which is followed, in turn.
    pub fn at_apiservers(&self) -> Arc<dyn WatchCache> {
        Arc::new(InTurn(
            self.clone(),
            AtomicUsize::new(rand::random::<u16>().into()),
        ))
    }

    /// The cache at `address`, which must show the kind with the same defaults.
    pub fn at_cache(&self, address: SocketAddr) -> Arc<dyn WatchCache> {
        let (archive, oldest_accepted) = (self.archive.clone(), Arc::default());
        Arc::new(OtherCache {
            archive,
            address,
            oldest_accepted,
        })
    }

    /// The address at which other caches probably reach this machine.
    pub async fn own_address(&self) -> Option<IpAddr> {
        self.shared.servers.own_address().await
    }

    /// The archive at the ready server whose `turn` it is, if that is another process with our defaults.
    async fn alike(&self, turn: usize) -> Option<KindArchive> {
        let Shared {
            servers, defaults, ..
        } = &*self.shared;
        let own = self.archive.source.load_full()?;
        let ready = Vec::from_iter(servers.all().filter(|it| it.is_ready.load(Relaxed)));
        let other = Pinned::to(servers, ready[turn.checked_rem(ready.len())?])
            .await
            .ok()?;
        let is_alike = defaults.of(&other).await.ok()? == defaults.of(&own).await.ok()?;
        (is_alike && !other.is_same_process(&own)).then(|| {
            let archive = KindArchive::new(self.archive.kind.clone(), servers.clone());
            archive.source.store(Some(other.into()));
            archive
        })
    }
}

struct InTurn(LongPast, AtomicUsize);

impl WatchCache for InTurn {
    fn replay(&self, after: i64, reached: Option<i64>) -> BoxStream<'static, Replayed> {
        let (past, turn) = (self.0.clone(), self.1.fetch_add(1, Relaxed));
        let opening = async move {
            if let Ok(Some(other)) = timeout(NAMING_PATIENCE, past.alike(turn)).await {
                let mut watch = other.replay(after, reached);
                // It may have restarted lately, and so remember less.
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
        self.0.archive.oldest_accepted()
    }

    fn apiservers(&self) -> usize {
        let all = self.0.shared.servers.all();
        all.filter(|it| it.is_ready.load(Relaxed)).count().max(1)
    }
}

#[derive(Clone)]
struct OtherCache {
    archive: Arc<KindArchive>,
    address: SocketAddr,
    oldest_accepted: Arc<AtomicI64>,
}

impl OtherCache {
    async fn open(&self, after: i64) -> anyhow::Result<Response<Body>> {
        let KindArchive { kind, servers, .. } = &*self.archive;
        let path = kind.watch_path(after, CACHE_WATCH_SECONDS) + "&allowWatchBookmarks=true";
        let response = servers
            .open_at_cache(self.address, Query::get(&path, kind.accept()))
            .await?;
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
            while let Some(replayed) = wire.replayed().await {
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
