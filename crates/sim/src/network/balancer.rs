//! A balancer that draws a ready cache by its weight, as the shipped one does.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::Host;

#[derive(Clone, Default)]
pub struct Balancer(Arc<Mutex<BTreeMap<Host, Backend>>>);

#[derive(Default)]
struct Backend {
    weight: u32,
    dials: usize,
    /// Each watcher holds a clone.
    session: Arc<()>,
}

impl Balancer {
    /// Zero for a cache that is not ready.
    pub fn set_weight(&self, cache: Host, weight: u8) {
        self.0.lock().entry(cache).or_default().weight = weight.into();
    }

    /// A cache, which counts a watcher for as long as the second result is held.
    pub fn dial(&self, random: &mut StdRng) -> Option<(Host, Arc<()>)> {
        let mut backends = self.0.lock();
        let hosts = Vec::from_iter(backends.keys().copied());
        let host = *hosts
            .choose_weighted(random, |it| backends[it].weight)
            .ok()?;
        let backend = backends.get_mut(&host)?;
        backend.dials += 1;
        Some((host, backend.session.clone()))
    }

    pub fn dials(&self) -> usize {
        self.0.lock().values().map(|it| it.dials).sum()
    }

    pub fn watchers_of(&self, cache: Host) -> usize {
        Arc::strong_count(&self.0.lock()[&cache].session) - 1
    }
}
