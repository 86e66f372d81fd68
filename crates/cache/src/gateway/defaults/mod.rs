//! Keeps, under the prefix, the set of kube-apiserver's defaults that clients may hold.
//!
//! New defaults change objects with no new revision, and a cache keeps nothing on disk. So a cache
//! adds its defaults to a [record] before it serves with them, and holds them by a lease in the store.
//! A cache with other defaults removes those that nobody holds, and each removal ends all older watches,
//! but for those of the kinds that are [found to look the same](tidemark_gateway::Verdict).
//!
//! The record arrives on the feed, and a kind's history [stops before](Permit) a removal until it has the verdict. So a lease
//! decides only when informers list again, and a paused cache does no harm. See journal/new-defaults.md.

mod holder;
mod permit;
mod record;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_gateway::Recording;
use tidemark_mirror::{Excerpt, Mirror};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use self::holder::Holder;
pub use self::permit::{Passage, Permit};
pub use self::record::Keys;
use crate::Cache;

pub struct HeldDefaults {
    mirror: Arc<Mirror>,
    excerpt: Arc<Excerpt>,
    pub keys: Arc<Keys>,
    cache: Arc<Cache>,
    /// By name. Each has a receiver for each kind that is shown with it.
    held: Arc<Mutex<BTreeMap<String, watch::Sender<Recording>>>>,
    /// Cancelled when the cache stops.
    stopping: CancellationToken,
    /// Each holder has a receiver, until it has let go.
    holders: watch::Sender<()>,
}

impl HeldDefaults {
    pub fn new(mirror: Arc<Mirror>, excerpt: Arc<Excerpt>, keys: Keys, cache: Arc<Cache>) -> Self {
        Self {
            mirror,
            excerpt,
            keys: keys.into(),
            cache,
            held: Arc::default(),
            stopping: CancellationToken::new(),
            holders: watch::Sender::new(()),
        }
    }

    /// See [`tidemark_gateway::Memory::release_defaults`].
    pub async fn release_all(&self) {
        self.stopping.cancel();
        self.holders.closed().await;
    }

    /// See [`tidemark_gateway::Memory::hold_defaults`].
    pub fn hold(&self, name: &str) -> watch::Receiver<Recording> {
        let mut held = self.held.lock();
        if let Some(recording) = held.get(name) {
            return recording.subscribe();
        }
        let (recording, receiver) = watch::channel(Recording::Pending);
        held.insert(name.to_owned(), recording.clone());
        let holder = Holder::new(
            self.mirror.clone(),
            self.excerpt.clone(),
            self.keys.clone(),
            self.cache.clone(),
            name.to_owned(),
        );
        let (held, name) = (self.held.clone(), name.to_owned());
        let (stopping, running) = (self.stopping.clone(), self.holders.subscribe());
        tokio::spawn(async move {
            let release = async {
                loop {
                    recording.closed().await;
                    // Another kind may have taken them up meanwhile.
                    let mut held = held.lock();
                    if recording.is_closed() {
                        break held.remove(&name);
                    }
                }
            };
            tokio::select! {
                _ = release => holder.let_go().await,
                () = stopping.cancelled() => holder.let_go().await,
                never = holder.hold(&recording) => match never {},
            }
            drop(running);
        });
        receiver
    }
}
