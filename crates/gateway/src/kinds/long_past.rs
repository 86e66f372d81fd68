//! Spreads the replay of a long past over all kube-apiservers that show the kind alike.

use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use super::archive::KindArchive;
use super::location::{Failure, find_in_store};
use crate::apiservers::{Pinned, Server};
use crate::showing::{Replayed, WatchCache};

/// How long another kube-apiserver may take to name its defaults, and to show where it keeps the kind.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// The ways to one kind's long past.
#[derive(Clone)]
pub struct LongPast {
    pub(super) shared: Arc<Shared>,
    pub(super) archive: Arc<KindArchive>,
    /// The other processes that have been found to keep the kind in our store.
    pub(super) located: Arc<Mutex<Vec<Pinned>>>,
}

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
            self.locate(&other).await.ok()?;
        }
        is_alike.then(|| {
            let archive = KindArchive::new(self.archive.kind.clone(), servers.clone());
            archive.source.store(Some(other.into()));
            archive
        })
    }

    /// Fails unless `process` keeps the kind in our store. One that does is asked only once.
    pub(super) async fn locate(&self, process: &Pinned) -> Result<(), Failure> {
        if !(self.located.lock().iter()).any(|it| it.is_same_process(process)) {
            find_in_store(&self.shared, &self.archive.kind, process).await?;
            self.located.lock().push(process.clone());
        }
        Ok(())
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
