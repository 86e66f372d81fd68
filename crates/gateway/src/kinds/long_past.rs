//! Spreads the replay of a long past over all kube-apiservers that show the kind alike.

use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{self, BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use super::archive::KindArchive;
use super::location::find_in_store;
use crate::apiservers::{Pinned, Server};
use crate::showing::{Replayed, WatchCache};

/// How long another kube-apiserver may take to name its defaults, and to show where it keeps the kind.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// The ways to one kind's long past.
#[derive(Clone)]
pub struct LongPast {
    pub(super) shared: Arc<Shared>,
    pub(super) archive: Arc<KindArchive>,
    pub(super) looks: Arc<Mutex<Vec<Look>>>,
}

/// Another process, and a cell that is filled once it has been found to keep the kind in our store.
type Look = (Pinned, Arc<OnceCell<()>>);

impl LongPast {
    /// All kube-apiservers that show the kind as the one does which is followed. That one comes first.
    pub fn apiservers(&self) -> Vec<Arc<dyn WatchCache>> {
        let followed = self.archive.source.load_full();
        let is_other = |(_, server): &(usize, &Server)| {
            let is_followed = followed
                .as_ref()
                .is_some_and(|it| ptr::eq(it.server(), *server));
            server.is_ready.load(Relaxed) && !is_followed
        };
        let others = self.shared.servers.all().enumerate().filter(is_other);
        let mut servers: Vec<Arc<dyn WatchCache>> = vec![self.archive.clone()];
        servers.extend(others.map(|(it, _)| Arc::new(OtherServer::new(self.clone(), it)) as _));
        servers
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
        if is_alike && !own.is_same_process(&other) {
            self.locate_at(&other).await?;
        }
        is_alike.then(|| {
            let archive = KindArchive::new(self.archive.kind.clone(), servers.clone());
            archive.source.store(Some(other.into()));
            archive
        })
    }

    /// Whether `process` keeps the kind in our store. Once that is so, it is not asked again.
    async fn locate_at(&self, process: &Pinned) -> Option<()> {
        let found = {
            let mut looks = self.looks.lock();
            let known = looks.iter().position(|(it, _)| it.is_same_process(process));
            let nth = known.unwrap_or(looks.len());
            looks.extend(known.is_none().then(|| (process.clone(), Arc::default())));
            looks[nth].1.clone()
        };
        let finding = || find_in_store(&self.shared, &self.archive.kind, process);
        found.get_or_try_init(finding).await.ok().copied()
    }

    /// Finds out what [`LongPast::alike`] will need, while a large cluster's pods are being located at
    /// `followed`. A moment later the copy of the store makes that take seconds, and the whole replay
    /// would fall on the followed server.
    pub(super) async fn prepare(self, followed: Pinned) {
        let Shared {
            servers,
            defaults,
            memory,
            ..
        } = &*self.shared;
        if self.archive.kind.resource() != "pods" || !memory.has_many_pods().await {
            return;
        }
        let check = async |server| {
            let process = Pinned::to(servers, server).await.ok()?;
            let locating = (!process.is_same_process(&followed)).then(|| self.locate_at(&process));
            let (_, located) = tokio::join!(defaults.of(&process), OptionFuture::from(locating));
            located?
        };
        let checks = Vec::from_iter(servers.all().map(check));
        _ = timeout(CHECK_TIMEOUT, future::join_all(checks)).await;
    }
}

/// A server that is not the followed one.
struct OtherServer(future::Shared<BoxFuture<'static, Option<KindArchive>>>);

impl OtherServer {
    /// It is checked at once and only once, however long that takes and whichever watches give up on it.
    fn new(past: LongPast, position: usize) -> Self {
        let checking = async move { timeout(CHECK_TIMEOUT, past.alike(position)).await.ok()? };
        let checking = AbortOnDropHandle::new(tokio::spawn(checking));
        Self(checking.map(|it| it.ok()?).boxed().shared())
    }
}

impl WatchCache for OtherServer {
    fn replay(&self, after: i64, reached: Option<i64>) -> BoxStream<'static, Replayed> {
        let alike = self.0.clone().map(stream::iter).flatten_stream();
        alike.flat_map(move |it| it.replay(after, reached)).boxed()
    }

    fn replay_at_length(&self, after: i64, reached: i64) -> BoxStream<'static, Replayed> {
        let alike = self.0.clone().map(stream::iter).flatten_stream();
        alike
            .flat_map(move |it| it.replay_at_length(after, reached))
            .boxed()
    }

    fn oldest_accepted(&self) -> Option<i64> {
        self.0.peek()?.as_ref()?.oldest_accepted()
    }
}
