//! What the cache reports to Prometheus.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use tidemark_kube::Status;
use tidemark_load::{Advice, Cause};
use tidemark_mirror::restores::Verdict;

use crate::Cache;
use crate::expiries::Expiries;
use crate::tallies::Tallies;

type CounterBy = Family<[(&'static str, &'static str); 1], Counter>;
type GaugeBy = Family<[(&'static str, &'static str); 1], Gauge<f64, AtomicU64>>;

#[derive(Default)]
pub struct Metrics {
    pub stalled_dropped: Counter,
    pub passed_on: Counter,
    pub full_cache_failures: Counter,
    pub blocks_made: Counter,
    pub blocks_shared: Counter,
    pub tallies: Tallies,
    pub durations: crate::durations::Durations,
    refusals: CounterBy,
    expiries: Expiries,
}

impl Metrics {
    pub fn count_refusal(&self, status: &Status) {
        let labels = [("reason", status.reason)];
        self.refusals.get_or_create(&labels).inc();
        if let Some(cause) = status.expiry {
            self.expiries.note(cause, &status.message);
        }
    }
}

/// The cache's delay from each cause, and whether that has made it sick.
fn by_cause(advice: Option<Advice>) -> (GaugeBy, GaugeBy) {
    let pressure = advice.map(|it| it.report.pressure).unwrap_or_default();
    let (delays, sick) = (GaugeBy::default(), GaugeBy::default());
    for (cause, name, delay) in [
        (Cause::Feed, "feed", pressure.feed_lag),
        (Cause::Queue, "processor", pressure.queue_delay),
        (Cause::Link, "link", pressure.link_delay),
    ] {
        let is_sick = advice.is_some_and(|it| it.sickness == Some(cause));
        delays
            .get_or_create(&[("cause", name)])
            .set(delay.as_secs_f64());
        sick.get_or_create(&[("cause", name)]).set(is_sick.into());
    }
    (delays, sick)
}

/// Reads a cache's figures at each scrape.
pub struct Exporter(pub Arc<Cache>);

impl std::fmt::Debug for Exporter {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Exporter")
    }
}

impl Collector for Exporter {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let (now, total) = (self.0.report(), &self.0.http().metrics);
        let (mirror, sums) = (self.0.store.metrics(), total.tallies.sums());
        let gauge = |value: usize| ConstGauge::new(value as u64);
        let step = self.0.shedding.latest();
        let (delays, sick) = by_cause(step.map(|it| it.advice));
        let metrics: &[(&str, &str, &dyn EncodeMetric)] = &[
            (
                "revision",
                "The applied revision.",
                &ConstGauge::new(now.revision),
            ),
            (
                "lag_revisions",
                "Revisions behind the latest probe.",
                &ConstGauge::new(now.lag_revisions),
            ),
            (
                "staleness_seconds",
                "Time since the state was last proven fresh.",
                &ConstGauge::new(now.staleness_seconds),
            ),
            (
                "pace_bytes_per_second",
                "The current limit on the bandwidth of large responses and of crowds' events.",
                &ConstGauge::new(self.0.http().scheduler.rate()),
            ),
            (
                "delay_seconds",
                "How late the responses are, by `cause`: feed, processor or link.",
                &delays,
            ),
            (
                "sick",
                "1 for the `cause`, from when the cache falls far behind its peers until it has its full weight again.",
                &sick,
            ),
            (
                "weight",
                "Its weight for the balancer, where 1 is a full share of clients.",
                &ConstGauge::new(step.map_or(1.0, |it| it.advice.report.weight)),
            ),
            (
                "peers",
                "Other caches of its pool that it hears of.",
                &gauge(step.map_or(0, |it| it.peers)),
            ),
            (
                "moved_connections",
                "Connections closed so that their clients go to other caches.",
                &self.0.shedding.moved,
            ),
            (
                "objects",
                "Keys held. It is 0 on an edge.",
                &gauge(now.objects),
            ),
            (
                "malformed_values",
                "Damaged values, whose readers get errors.",
                &gauge(now.malformed_values),
            ),
            (
                "foreign_values",
                "Values held that are encrypted or in another encoding that is not read here.",
                &gauge(now.foreign_values),
            ),
            (
                "stray_members",
                "Members of upstream that serve a history which this cache does not follow.",
                &gauge(now.strays.len()),
            ),
            (
                "refused_members",
                "Members of upstream that this cache does not use, because of their release or kind.",
                &gauge(now.refused.len()),
            ),
            (
                "revisions_refused",
                "1 while a restore of etcd keeps the cache from serving watches and pages from a revision.",
                &gauge(usize::from(now.revisions != Verdict::Trusted)),
            ),
            (
                "witness_failing",
                "1 while a full or stalled disk keeps the cache from writing its witness of etcd.",
                &gauge(now.witness_fault.is_some().into()),
            ),
            (
                "collections_refused",
                "1 if reads are refused for a second or moved prefix, or for want of a usable record of collections.",
                &gauge(now.collections_refused.is_some().into()),
            ),
            (
                "collections_differ",
                "1 if --collections declares something else than the store's record.",
                &gauge(now.collections_differ.is_some().into()),
            ),
            (
                "live_bytes",
                "Memory of the current state.",
                &gauge(now.live_bytes),
            ),
            (
                "window_floor",
                "The oldest revision that a watch can resume from.",
                &ConstGauge::new(now.window_floor),
            ),
            (
                "window_events",
                "Events in the window.",
                &gauge(now.window_events),
            ),
            (
                "window_bytes",
                "Memory of the window.",
                &gauge(now.window_bytes),
            ),
            (
                "watchers",
                "Open watches, on both protocols.",
                &gauge(now.watchers),
            ),
            (
                "passed_on_reads",
                "Reads that an edge forwarded to a full cache.",
                &total.passed_on,
            ),
            (
                "full_cache_failures",
                "Times that an edge turned from a full cache that was silent or unsuitable",
                &total.full_cache_failures,
            ),
            (
                "waiting_reads",
                "Reads held at the barrier.",
                &gauge(now.waiting_reads),
            ),
            (
                "api_only",
                "1 if the cache has only the Kubernetes API, so that reads wait longer at the barrier.",
                &gauge(self.0.mirror.is_none().into()),
            ),
            (
                "barrier_wait_seconds",
                "Time that reads spent at the barrier.",
                &mirror.barrier_wait,
            ),
            ("probes", "Revision probes begun.", &mirror.probes),
            ("events", "Changes applied.", &mirror.events),
            (
                "replaced_bytes",
                "Memory of the versions that changes have replaced.",
                &mirror.replaced_bytes,
            ),
            (
                "keys_from_peers",
                "Keys of initial syncs that other caches sent.",
                &mirror.keys_from_peers,
            ),
            (
                "keys_from_store",
                "Keys of initial syncs that it read upstream.",
                &mirror.keys_from_store,
            ),
            (
                "peer_received_bytes",
                "Copies and older events received from other caches.",
                &mirror.received_from_peers,
            ),
            (
                "peer_sent_bytes",
                "Copies and older events sent to other caches.",
                &mirror.sent_to_peers,
            ),
            (
                "wrong_peer_copies",
                "Copies from other caches that differed from etcd.",
                &mirror.wrong_copies,
            ),
            ("refills", "Initial syncs.", &mirror.refills),
            (
                "slice_joins",
                "Slices fetched for clients.",
                &mirror.slice_joins,
            ),
            ("slices", "Slices held or asked for.", &gauge(now.slices)),
            (
                "slice_bytes",
                "Memory of the slices.",
                &gauge(now.slice_bytes),
            ),
            (
                "backfilled_events",
                "Older events fetched for resuming clients.",
                &mirror.backfilled,
            ),
            (
                "old_state_fetches",
                "Fetches of a state from before the window, for the late pages of a list.",
                &mirror.old_states,
            ),
            (
                "feed_moves",
                "Times that the upstream watch was reopened.",
                &mirror.feed_moves,
            ),
            (
                "stalled_readers_dropped",
                "Clients disconnected for not reading.",
                &total.stalled_dropped,
            ),
            (
                "sent_bytes",
                "Bytes of streamed HTTP responses.",
                &sums.sent_bytes,
            ),
            (
                "bulk_blocks_made",
                "Blocks of large responses that were rendered.",
                &total.blocks_made,
            ),
            (
                "bulk_blocks_shared",
                "Blocks reused from another response.",
                &total.blocks_shared,
            ),
            (
                "requests",
                "HTTP requests, by `verb`, such as list, streamed_list, watch or patch.",
                &sums.requests,
            ),
            (
                "responses",
                "HTTP responses begun, by `verb`, `resource` and `code`.",
                &sums.responses,
            ),
            (
                "request_seconds",
                "Time until an HTTP response begins, by `verb` and `way`: memory, passed-on or refused.",
                &total.durations,
            ),
            (
                "refusals",
                "HTTP errors, by Kubernetes' `reason`. Expired forces a relist.",
                &total.refusals,
            ),
            (
                "expired",
                "Responses with status 410, by `cause`.",
                &total.expiries.counts,
            ),
        ];
        // The alerts read these, and Prometheus sees no rise in a series' first value.
        for reason in ["Expired", "TooManyRequests"] {
            drop(total.refusals.get_or_create(&[("reason", reason)]));
        }
        metrics.iter().try_for_each(|(name, help, metric)| {
            let name = format!("tidemark_cache_{name}");
            metric.encode(encoder.encode_descriptor(&name, help, None, metric.metric_type())?)
        })
    }
}
