//! What the front end counts.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

type ByMethod = Family<[(&'static str, &'static str); 1], Counter>;

/// The front end's metrics.
#[derive(Default)]
pub struct Metrics {
    requests: ByMethod,
    refusals: ByMethod,
    passed_on: ByMethod,
    sent_bytes: ByMethod,
    pub watches: Gauge,
    pub watch_events: Counter,
    pub watches_too_old: Counter,
    pub stalled_readers: Counter,
}

/// Whether a method can change the store.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// It cannot, or it concerns the very member that is asked. Clients retry these themselves.
    Other,
    /// It can, and any member may carry it out.
    Write,
}

/// One gRPC method, with its counters looked up once.
pub struct Method {
    pub path: &'static str,
    pub kind: Kind,
    pub requests: Counter,
    pub refusals: Counter,
    pub passed_on: Counter,
    pub sent_bytes: Counter,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        for (name, help, family) in [
            (
                "tidemark_etcd_requests",
                "gRPC calls received",
                &metrics.requests,
            ),
            (
                "tidemark_etcd_refusals",
                "gRPC calls answered with an error at once",
                &metrics.refusals,
            ),
            (
                "tidemark_etcd_passed_on",
                "Requests and watches that a cache passed upstream",
                &metrics.passed_on,
            ),
            (
                "tidemark_etcd_sent_bytes",
                "Bytes of gRPC responses, after compression",
                &metrics.sent_bytes,
            ),
        ] {
            registry.register(name, help, family.clone());
        }
        for (name, help, counter) in [
            (
                "tidemark_etcd_watch_events",
                "Events sent to gRPC watches",
                &metrics.watch_events,
            ),
            (
                "tidemark_etcd_watches_too_old",
                "gRPC watches cancelled as compacted",
                &metrics.watches_too_old,
            ),
            (
                "tidemark_etcd_stalled_readers",
                "Connections dropped for not reading a gRPC response",
                &metrics.stalled_readers,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register(
            "tidemark_etcd_watches",
            "Open gRPC watches",
            metrics.watches.clone(),
        );
        metrics
    }

    /// The counters of the method at `path`, labelled with its last segment.
    pub fn method(&self, path: &'static str, kind: Kind) -> Method {
        let label = [("method", path.rsplit('/').next().unwrap_or(path))];
        let counter = |family: &ByMethod| family.get_or_create(&label).clone();
        Method {
            path,
            kind,
            requests: counter(&self.requests),
            refusals: counter(&self.refusals),
            passed_on: counter(&self.passed_on),
            sent_bytes: counter(&self.sent_bytes),
        }
    }
}
