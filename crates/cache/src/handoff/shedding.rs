//! Runs the [`Shedder`]: gives it the cache's load and its peers', and carries out its advice.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidemark_load::{Advice, Cause, Load, Pressure, Shedder};
use tidemark_mirror::Exchange;
use tidemark_net::{Connection, Steering, threads};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::drain::Stage;
use super::processors::{RunQueue, Speed, Utilization};
use crate::timing::{BALANCER_SILENCE, LONGEST_DEPARTURE, SHEDDER_STEP, UNREADY_STALENESS};
use crate::{Cache, Settings};

/// What the shedder last advised, for the balancer and the operator.
pub struct Shedding {
    id: u64,
    pool: String,
    max_watches: usize,
    latest: Mutex<Option<Step>>,
    /// When a balancer last asked for the weight.
    weighed: Mutex<Option<Instant>>,
    weight_requests: Counter,
    pub(super) stage: Mutex<Stage>,
    pub(crate) moved: Counter,
}

#[derive(Clone, Copy)]
pub struct Step {
    pub advice: Advice,
    pub peers: usize,
}

impl Shedding {
    pub(crate) fn new(settings: &Settings, id: u64) -> Self {
        let role = match (settings.mirror.edge, settings.is_gateway) {
            (true, _) => "edge",
            (_, true) => "gateway",
            _ => "full",
        };
        let prefix = settings.mirror.root().trim_end_matches('/');
        Self {
            id,
            pool: format!("{role}\0{prefix}\0{}", settings.pool),
            max_watches: settings.max_watches,
            latest: Mutex::default(),
            weighed: Mutex::default(),
            weight_requests: Counter::default(),
            stage: Mutex::default(),
            moved: Counter::default(),
        }
    }

    pub(crate) fn latest(&self) -> Option<Step> {
        *self.latest.lock()
    }

    /// Answers a balancer. It is never zero, so that one whose caches are all unready can still use them.
    pub fn percent_for_balancer(&self) -> u8 {
        *self.weighed.lock() = Some(Instant::now());
        self.weight_requests.inc();
        let weight = match *self.stage.lock() {
            Stage::RepellingClients => 0.0,
            _ => (self.latest()).map_or(1.0, |it| it.advice.weight_for_balancer),
        };
        ((100.0 * weight).round() as u8).max(1)
    }

    /// Only a balancer that takes no weights has to be told of a sickness by failing its checks.
    pub fn check_ready(&self) -> Result<(), String> {
        let is_weighed = self
            .weighed
            .lock()
            .is_some_and(|at| at.elapsed() < BALANCER_SILENCE);
        let advice = self.latest().map(|it| it.advice);
        advice
            .filter(|it| !it.wants_clients && !is_weighed)
            .and_then(describe)
            .map_or(Ok(()), Err)
    }

    /// Why the cache is sick or recovering, if it is.
    pub(crate) fn sickness(&self) -> Option<String> {
        describe(self.latest()?.advice)
    }

    fn record(&self, step: Step) {
        let (now, before) = (step.advice, self.latest.lock().replace(step));
        let (was_sick, weight) = before.map_or((false, 1.0), |it| {
            (it.advice.sickness.is_some(), it.advice.report.weight)
        });
        match describe(now) {
            Some(text) if !was_sick || now.report.weight < weight => {
                tracing::warn!(pressure = ?now.report.pressure, "{text}");
            }
            None if was_sick => tracing::info!("the cache is well again, and has its full weight"),
            _ => {}
        }
    }
}

fn describe(advice: Advice) -> Option<String> {
    let cause = match advice.sickness? {
        Cause::Feed => "its feed from the store or from kube-apiserver lags",
        Cause::Queue => "it lacks processor time",
        Cause::Link => "its network link is full or loses packets",
    };
    let remedy = match advice.report.weight {
        1.0 => "keeps its clients for now".to_owned(),
        weight => format!(
            "asks for {:.0}% of its share of clients, and for more once it keeps up",
            (100.0 * weight).floor()
        ),
    };
    Some(format!(
        "the cache has fallen far behind its peers because {cause}. It {remedy}"
    ))
}

impl Cache {
    /// Keeps the clients of `steering` at this cache's share, for ever. Run it as a task among those that
    /// serve them, since it measures how long it waits for its turn. `can_serve` adds what only the
    /// caller knows to the cache's readiness.
    pub async fn shed(
        self: Arc<Self>,
        steering: Steering,
        link_delay: impl Fn() -> Duration + Send + 'static,
        can_serve: impl Fn() -> bool + Send + 'static,
    ) -> Infallible {
        let (run_queue, mut utilization) = (RunQueue::default(), Utilization::new());
        let (cache, measured, speed) = (self.clone(), run_queue.clone(), Speed::measure());
        let load = move |connections, is_troubled| Load {
            pressure: Pressure {
                feed_lag: (cache.mirror.as_ref()).map_or(Duration::ZERO, |it| it.feed_lag())
                    + cache.shown_kinds.longest_stall().unwrap_or_default().0,
                queue_delay: measured.delay() + cache.http().scheduler.core_delay(),
                link_delay: link_delay(),
            },
            utilization: utilization.since_last_call(),
            fullness: (cache.hand_off.watchers.load(Relaxed) as f64
                / cache.shedding.max_watches as f64)
                .max(tidemark_net::monitoring::fullness()),
            speed: speed.get(is_troubled),
            has_other_member: (cache.mirror.as_ref()).is_some_and(|it| it.has_other_member()),
            weight_requests: cache.shedding.weight_requests.get(),
            waiting_watches: cache.http().scheduler.joining_watches(),
            waiting_dials: tidemark_net::monitoring::waiting_dials(),
            connections,
            is_ready: (cache.mirror.as_ref())
                .is_none_or(|it| it.is_current_within(UNREADY_STALENESS))
                && !cache.hand_off.is_evacuating()
                && can_serve(),
            is_starting_over: cache.mirror.as_ref().is_some_and(|it| !it.has_window()),
            is_stopping: *cache.shedding.stage.lock() != Stage::Serving,
        };
        // In a storm, each step would otherwise wait for seconds behind the clients that it is to move.
        let acting = threads::run_apart(async move { self.follow_advice(&steering, load).await });
        futures::future::join(run_queue.measure(), acting).await.0
    }

    async fn follow_advice(
        &self,
        steering: &Steering,
        mut load: impl FnMut(usize, bool) -> Load,
    ) -> Infallible {
        // Peers learn of each other through the store.
        let (shedding, alone) = (&self.shedding, Exchange::default());
        let exchange = self.mirror.as_ref().map_or(&alone, |it| &it.exchange);
        let pool = xxh3_64(shedding.pool.as_bytes());
        let mut shedder = Shedder::new(Instant::now().into_std(), shedding.id);
        let mut leaving: Vec<(Instant, Connection)> = Vec::new();
        loop {
            let (peers, now) = (exchange.peers(), Instant::now());
            let is_troubled = (shedding.latest().map(|it| it.advice.report))
                .is_some_and(|it| it.weight < 1.0 || it.pressure.is_late());
            let load = load(steering.clients(), is_troubled);
            let advice = shedder.step(now.into_std(), &load, &peers);
            tracing::trace!(utilization = load.utilization, ?advice);
            exchange.post(pool, advice.report);
            (self.hand_off.is_overloaded_with_peers)
                .store(advice.is_overloaded_with_peers, Relaxed);
            if let Some(mirror) = self.mirror.as_ref().filter(|_| advice.changes_member) {
                mirror.change_member();
            }
            if peers.reports.iter().any(|it| it.is_draining) {
                steering.expect_handover();
            }
            let peers = peers.reports.len();
            shedding.record(Step { advice, peers });

            shedding.moved.inc_by(advice.connections_to_move as u64);
            for _ in 0..advice.connections_to_move {
                match advice.is_urgent {
                    true => leaving.extend(
                        steering
                            .dismiss_newest_client(advice.resets_stuck)
                            .map(|it| (now, it)),
                    ),
                    false => _ = steering.move_oldest_client(),
                }
            }
            for connection in self.http().scheduler.last_joining(advice.waiting_to_move) {
                connection.retire();
                shedding.moved.inc();
            }
            steering.refuse_crowd(advice.is_outpaced);
            // A clean end would wait behind bytes that this link may need a minute for.
            leaving.retain(|(since, connection)| {
                let is_stuck = advice.resets_stuck && connection.has_backlog();
                if is_stuck {
                    connection.abort();
                }
                !is_stuck && now - *since < LONGEST_DEPARTURE
            });
            // In a rolling restart, thousands of clients a second come until it has lowered its weight.
            _ = timeout(SHEDDER_STEP, exchange.first_answer()).await;
        }
    }
}
