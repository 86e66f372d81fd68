//! The `/metrics`, `/livez`, `/readyz` and `/healthz` routes that both servers answer.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use axum::Router;
use axum::routing::get;
use http::{StatusCode, header};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};

use crate::capacity::CAPACITY;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What a client without a certificate may ask. `/health` is etcd's name for readiness.
pub const HEALTH_PATHS: [&str; 5] = ["/livez", "/readyz", "/healthz", "/health", "/weight"];

static STARTED: LazyLock<(SystemTime, Instant)> =
    LazyLock::new(|| (SystemTime::now(), Instant::now()));

/// Notes the present as `process_start_time_seconds`. Call it first thing in `main`.
pub fn mark_process_start() {
    LazyLock::force(&STARTED);
}

/// Counted over every port of the process, as descriptors are.
#[derive(Default)]
pub(crate) struct Counters {
    pub accepted: Counter,
    pub refused: Counter,
    pub failed_handshakes: Counter,
    pub spare_dials: Counter,
    pub waiting_dials: Gauge,
    pub denied_names: prometheus_client::metrics::gauge::Gauge,
    /// For each file in use, when each of its certificates expires.
    pub certificate_expiry: Mutex<BTreeMap<String, Vec<i64>>>,
}

pub(crate) static COUNTERS: LazyLock<Counters> = LazyLock::new(Counters::default);

/// How many connections the process has accepted so far.
pub fn accepted_connections() -> u64 {
    COUNTERS.accepted.get()
}

/// How many of them wait for their turn at a handshake.
pub fn waiting_dials() -> usize {
    COUNTERS.waiting_dials.get() as usize
}

/// Whether more wait than a few nodes make. That is a storm, however slowly it gets through.
pub fn has_queue_of_dials() -> bool {
    is_queue_of_dials(waiting_dials())
}

fn is_queue_of_dials(waiting: usize) -> bool {
    waiting >= 64
}

/// The part of the limit on connections that is in use.
pub fn fullness() -> f64 {
    CAPACITY.open() as f64 / CAPACITY.limit as f64
}

/// Serves `registry`, with the process's start time and connection counts added, and a readiness
/// check whose error is the reason why not.
pub fn routes<F>(
    mut registry: Registry,
    ready: impl Fn() -> F + Clone + Send + Sync + 'static,
) -> Router
where
    F: Future<Output = Result<(), String>> + Send + 'static,
{
    mark_process_start();
    let build = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
    registry.register("tidemark_build", "The `version` of this process", build);
    registry.register_collector(Box::new(Process));
    let registry = Arc::new(registry);
    let metrics = move |request: http::request::Parts| async move {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("a string takes any write");
        if !request.extensions.get().is_none_or(may_see_traffic) {
            let lines = text.split_inclusive('\n');
            text = lines
                .filter(|line| !line.contains("_bytes_total"))
                .collect();
        }
        ([(header::CONTENT_TYPE, OPEN_METRICS)], text)
    };
    let readiness = move || async move {
        match ready().await {
            Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
            Err(reason) => (
                StatusCode::SERVICE_UNAVAILABLE,
                format!("not ready: {reason}\n"),
            ),
        }
    };
    Router::new()
        .route("/metrics", get(metrics))
        .route("/livez", get(async || "ok\n"))
        .route("/readyz", get(readiness.clone()))
        .route("/healthz", get(readiness))
}

/// Lists, copies and the log are compressed across objects, so their lengths would tell a caller how
/// much its own values repeat those that it may not read. An open port's service judges callers itself.
fn may_see_traffic(peer: &crate::Peer) -> bool {
    let is_judged_here = peer.connection.shared.client.get().is_some();
    !is_judged_here || peer.caller.may_monitor() || peer.caller.may_read_secrets()
}

#[derive(Debug)]
struct Process;

impl Collector for Process {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        encode_expiry(&mut encoder)?;
        let mut emit = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let started = STARTED
            .0
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs_f64();
        emit(
            "process_start_time_seconds",
            "When the process started, in Unix time.",
            &ConstGauge::new(started),
        )?;
        emit(
            "tidemark_uptime_seconds",
            "Time since the process started.",
            &ConstGauge::new(STARTED.1.elapsed().as_secs_f64()),
        )?;
        emit(
            "process_cpu_seconds",
            "User and system CPU time.",
            &ConstCounter::new(processor_time().as_secs_f64()),
        )?;
        if let Some(bytes) = resident_bytes() {
            emit(
                "process_resident_memory_bytes",
                "Resident memory.",
                &ConstGauge::new(bytes),
            )?;
        }
        emit(
            "tidemark_connections",
            "Connections being served.",
            &ConstGauge::new(CAPACITY.open() as u64),
        )?;
        emit(
            "tidemark_connections_limit",
            "Connections that the limit on open files allows.",
            &ConstGauge::new(CAPACITY.limit as u64),
        )?;
        emit(
            "tidemark_connections_accepted",
            "Connections accepted.",
            &COUNTERS.accepted,
        )?;
        emit(
            "tidemark_connections_refused",
            "Connections refused for want of descriptors.",
            &COUNTERS.refused,
        )?;
        emit(
            "tidemark_connections_spare",
            "Connections closed with no handshake, because their client probably had another.",
            &COUNTERS.spare_dials,
        )?;
        emit(
            "tidemark_denied_names",
            "Names that this process has loaded from --denied.",
            &COUNTERS.denied_names,
        )?;
        emit(
            "tidemark_tls_handshake_failures",
            "TLS handshakes that failed.",
            &COUNTERS.failed_handshakes,
        )
    }
}

fn encode_expiry(encoder: &mut DescriptorEncoder) -> std::fmt::Result {
    let files = COUNTERS.certificate_expiry.lock();
    if files.is_empty() {
        return Ok(());
    }
    let mut family = encoder.encode_descriptor(
        "tidemark_certificate_expiry_time_seconds",
        "When each certificate in use expires, in Unix time, by its `file` and its `position` there.",
        None,
        MetricType::Gauge,
    )?;
    for (file, ends) in files.iter() {
        // The encoder escapes nothing.
        let file = file.replace(['"', '\\', '\n'], "_");
        for (position, end) in (1u32..).zip(ends) {
            let labels = [("file", file.clone()), ("position", position.to_string())];
            ConstGauge::new(*end).encode(family.encode_family(&labels)?)?;
        }
    }
    Ok(())
}

/// What all threads of this process have used so far.
pub fn processor_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn resident_bytes() -> Option<u64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

#[test]
fn the_dials_of_two_nodes_are_no_queue_but_those_of_three_are() {
    let waiting = [0, 10, 2 * 22, 63, 64, 3 * 22, 1000];
    let queues = Vec::from_iter(waiting.into_iter().filter(|it| is_queue_of_dials(*it)));
    assert_eq!(queues, [64, 3 * 22, 1000]);
}
