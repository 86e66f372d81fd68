//! Joins a cache's three parts: the mirror, the hand-off and the HTTP API.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_kube::Catalog;
use tidemark_mirror::Mirror;
use tidemark_mirror::ticks::{TICK, Ticks};
use tidemark_net::Dialer;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::advance::Advancer;
use crate::gateway::{ReflectedKinds, ShownKinds};
use crate::handoff::{HandOff, Shedding};
use crate::http::{FullCaches, Store};
use crate::{HttpApi, Report, Settings, Sharing};

/// One cache, without its sockets.
pub struct Cache {
    /// The same as `store`, if the cache reads the store itself.
    pub(crate) mirror: Option<Arc<Mirror>>,
    /// The same as `store` otherwise.
    pub(crate) reflected_kinds: Option<Arc<ReflectedKinds>>,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) hand_off: Arc<HandOff>,
    /// What it tells a balancer.
    pub shedding: Shedding,
    /// Empty unless the cache stands in front of kube-apiserver.
    pub(crate) shown_kinds: ShownKinds,
    /// Whether its etcd port has yet to learn where secrets lie. Until then no reader is served without the store.
    pub(crate) awaits_rules: AtomicBool,
    pub(crate) txn_limit: tidemark_kv::validate::TxnLimit,
    http: Arc<HttpApi>,
}

/// How a cache connects to others.
pub struct Dialers {
    /// To the servers that it follows.
    pub upstream: Dialer,
    /// To the full caches that it passes reads on to.
    pub caches: Dialer,
}

impl From<Dialer> for Dialers {
    fn from(dialer: Dialer) -> Self {
        Self {
            upstream: dialer.clone(),
            caches: dialer,
        }
    }
}

impl Cache {
    /// Makes an empty cache, and the future that fills it and keeps it fresh. That future ends
    /// only if upstream cannot be trusted. `seed` decides everything random.
    pub fn new(
        settings: Settings,
        catalog: Catalog,
        dialers: impl Into<Dialers>,
        seed: u64,
    ) -> anyhow::Result<(Arc<Self>, impl Future<Output = anyhow::Error> + Send)> {
        let mut random = SmallRng::seed_from_u64(seed);
        let dialers = dialers.into();
        let full_caches = FullCaches::new(&settings.full_caches, &dialers.caches, random.random())?;
        let (mirror, following) = Mirror::new(
            settings.mirror.clone(),
            catalog,
            dialers.upstream,
            random.random(),
        )?;
        let cache = Self::around(
            settings,
            mirror.clone(),
            (Some(mirror), None),
            full_caches,
            random.random(),
        );
        Ok((cache.clone(), cache.keep_up(following)))
    }

    /// Makes a cache that has only the Kubernetes API, and the future that runs its tasks. A gateway fills it.
    pub(crate) fn without_store(
        settings: Settings,
        catalog: Catalog,
        dialer: &Dialer,
        seed: u64,
    ) -> anyhow::Result<(
        Arc<Self>,
        impl Future<Output = anyhow::Error> + Send + use<>,
    )> {
        let kinds = Arc::new(ReflectedKinds::new(&settings.mirror, catalog));
        let full_caches = FullCaches::new(&[], dialer, seed)?;
        let cache = Self::around(
            settings,
            kinds.clone(),
            (None, Some(kinds)),
            full_caches,
            seed,
        );
        Ok((cache.clone(), cache.keep_up(std::future::pending())))
    }

    fn around(
        settings: Settings,
        store: Arc<dyn Store>,
        (mirror, reflected_kinds): (Option<Arc<Mirror>>, Option<Arc<ReflectedKinds>>),
        full_caches: FullCaches,
        seed: u64,
    ) -> Arc<Self> {
        let hand_off = Arc::new(HandOff::new(mirror.clone()));
        let shedding = Shedding::new(&settings, mirror.as_ref().map_or(seed, |it| it.run_id()));
        let txn_limit = settings.max_txn_ops;
        let http = HttpApi::new(
            settings,
            store.clone(),
            Advancer::new(mirror.clone()),
            hand_off.clone(),
            full_caches,
            seed,
        );
        Arc::new(Self {
            mirror,
            reflected_kinds,
            store,
            hand_off,
            awaits_rules: false.into(),
            shedding,
            shown_kinds: ShownKinds::default(),
            txn_limit,
            http: Arc::new(http),
        })
    }

    /// Runs the cache's own tasks for as long as `following` lasts.
    async fn keep_up<T>(self: Arc<Self>, following: impl Future<Output = T>) -> T {
        // Dropping the set stops them.
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().keep_house());
        tasks.spawn(self.http.advancer.clone().run());
        tasks.spawn(self.http.scheduler.clone().run());
        tasks.spawn(crate::free_cores::follow(self.http.scheduler.clone()));
        following.await
    }

    /// The Kubernetes API.
    pub fn http(&self) -> &Arc<HttpApi> {
        &self.http
    }

    /// What it serves to the other caches in front of its etcd, unless it does not read the store.
    pub fn sharing(&self) -> Option<Sharing> {
        self.mirror.as_ref().map(Sharing::new)
    }

    /// The cache's present condition.
    pub(crate) fn report(&self) -> Report {
        let mut report = self.store.report();
        self.shown_kinds.amend(&mut report);
        report.sickness = self.shedding.sickness();
        report
    }

    async fn keep_house(self: Arc<Self>) {
        let mut ticker = tokio::time::interval(TICK);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut window_lost = self.hand_off.window_lost();
        let mut now: Ticks = 0;
        loop {
            tokio::select! {
                biased;
                Ok(()) = window_lost.changed() => if window_lost.borrow().is_some() {
                    self.http.close_connections();
                },
                _ = ticker.tick() => {
                    now += 1;
                    self.hand_off.tick(self.shown_kinds.watchers(self.store.watchers()));
                    self.http.tick(now);
                }
            }
        }
    }
}
