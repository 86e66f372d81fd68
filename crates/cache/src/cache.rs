//! Joins a cache's three parts: the mirror, the hand-off and the HTTP API.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_kube::Catalog;
use tidemark_mirror::Mirror;
use tidemark_mirror::ticks::{TICK, Ticks};
use tidemark_net::Dialer;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::gateway::ShownKinds;
use crate::handoff::{HandOff, Shedding};
use crate::http::FullCaches;
use crate::{HttpApi, Report, Settings};

/// One cache, without its sockets.
pub struct Cache {
    pub(crate) mirror: Arc<Mirror>,
    pub(crate) hand_off: Arc<HandOff>,
    /// What it tells a balancer.
    pub shedding: Shedding,
    /// Empty unless the cache stands in front of kube-apiserver.
    pub(crate) shown_kinds: Arc<ShownKinds>,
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
        let shown_kinds = Arc::<ShownKinds>::default();
        let hand_off = Arc::new(HandOff::new(mirror.clone(), shown_kinds.clone()));
        let shedding = Shedding::new(&settings, mirror.run_id());
        let http = HttpApi::new(
            settings,
            mirror.clone(),
            hand_off.clone(),
            full_caches,
            random.random(),
        );
        let cache = Arc::new(Self {
            mirror,
            hand_off,
            shedding,
            shown_kinds,
            http: Arc::new(http),
        });
        let (housekeeping, advancing) = (
            cache.clone().keep_house(),
            cache.http.advancer.clone().run(),
        );
        let scheduling = cache.http.scheduler.clone().run();
        let upkeep = async {
            // Dropping the set stops them.
            let mut tasks = JoinSet::new();
            tasks.spawn(housekeeping);
            tasks.spawn(advancing);
            tasks.spawn(scheduling);
            following.await
        };
        Ok((cache, upkeep))
    }

    /// The Kubernetes read API.
    pub fn http(&self) -> &Arc<HttpApi> {
        &self.http
    }

    /// The cache's present condition.
    pub(crate) fn report(&self) -> Report {
        let mut report = self.mirror.report();
        self.shown_kinds.amend(&mut report);
        report.sickness = self.shedding.sickness();
        report
    }

    async fn keep_house(self: Arc<Self>) {
        let mut ticker = tokio::time::interval(TICK);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut window_lost = self.mirror.window_lost();
        let mut now: Ticks = 0;
        loop {
            tokio::select! {
                biased;
                _ = window_lost.changed() => if window_lost.borrow().is_some() {
                    self.http.close_connections();
                },
                _ = ticker.tick() => {
                    now += 1;
                    self.hand_off.tick();
                    self.http.tick(now);
                }
            }
        }
    }
}
