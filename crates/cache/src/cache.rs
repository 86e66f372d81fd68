//! A mirror, and what the HTTP side keeps for the clients that read it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_history::Revision;
use tidemark_kube::Catalog;
use tidemark_mirror::Mirror;
use tidemark_mirror::ticks::{TICK, Ticks};
use tidemark_net::Dialer;
use tokio::time::MissedTickBehavior;

use crate::Settings;
use crate::admission::Admission;
use crate::evacuation::Evacuation;
use crate::http::SharedBlocks;
use crate::metrics::Metrics;
use crate::outflow::Outflows;
use crate::rebalance::Rebalancer;

const MIN_SNAPSHOT_ALLOWANCE: usize = 64 << 20;

/// One cache, without its sockets.
pub struct Cache {
    pub(crate) settings: Settings,
    pub(crate) mirror: Arc<Mirror>,
    pub(crate) evacuation: Evacuation,
    pub(crate) rebalancer: Mutex<Rebalancer>,
    pub(crate) admission: Admission,
    pub(crate) outflows: Outflows,
    pub(crate) blocks: SharedBlocks,
    pub(crate) metrics: Metrics,
    random: Mutex<SmallRng>,
}

impl Cache {
    /// Makes an empty cache, and the future that fills it and keeps it fresh. That future ends
    /// only if upstream cannot be trusted. `seed` decides everything random.
    pub fn new(
        settings: Settings,
        catalog: Catalog,
        dialer: Dialer,
        seed: u64,
    ) -> anyhow::Result<(Arc<Self>, impl Future<Output = anyhow::Error> + Send)> {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mirror, following) =
            Mirror::new(settings.mirror.clone(), catalog, dialer, random.random())?;
        let cache = Arc::new(Self {
            outflows: Outflows::new(&settings, mirror.metrics().replaced_bytes.clone()),
            evacuation: Evacuation::new(mirror.window_lost()),
            settings,
            mirror,
            rebalancer: Mutex::default(),
            admission: Admission::default(),
            blocks: SharedBlocks::default(),
            metrics: Metrics::default(),
            random: Mutex::new(random),
        });
        let housekeeping = cache.clone().keep_house();
        let upkeep = async {
            let mut tasks = tokio::task::JoinSet::new();
            tasks.spawn(housekeeping);
            following.await
        };
        Ok((cache, upkeep))
    }

    /// If a watch from `revision` has better chances on another cache: how long to hold it before
    /// sending it off.
    pub(crate) fn referral(&self, revision: Revision) -> Option<Duration> {
        let (pause, mirror) = (self.evacuation.pause()?, &self.mirror);
        let is_lost = !mirror.is_filled() || revision < mirror.history().view().floor;
        (is_lost && revision <= mirror.probed_revision()).then_some(pause)
    }

    /// A random time in `range`, to keep a fleet from acting in step.
    pub(crate) fn jitter(&self, range: Range<Duration>) -> Duration {
        range.start + (range.end - range.start).mul_f64(self.random_share())
    }

    /// At least zero, and less than one.
    pub(crate) fn random_share(&self) -> f64 {
        self.random.lock().random()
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
                    self.outflows.close_all();
                },
                _ = ticker.tick() => {
                    now += 1;
                    self.tick(now);
                }
            }
        }
    }

    fn tick(&self, now: Ticks) {
        // A snapshot keeps alive whatever has been replaced since, so this bounds the memory
        // that all slow readers hold between them.
        let live = self.mirror.history().view().head.bytes();
        let allowance =
            self.settings.mirror.window_limit(live) + (live / 2).max(MIN_SNAPSHOT_ALLOWANCE);
        self.metrics
            .stalled_dropped
            .inc_by(self.outflows.tick(now, allowance));

        let watchers = self.mirror.history().cursors();
        self.rebalancer.lock().tick(watchers);
        self.admission.tick(now);
        self.blocks.tick(now);
    }
}
