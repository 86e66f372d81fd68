//! What the front end counts.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tidemark_slices::Refusal;

use crate::tally::{Responses, Tally};

type ByMethod = Family<[(&'static str, &'static str); 1], Counter>;

/// The front end's metrics.
#[derive(Default)]
pub struct Metrics {
    requests: ByMethod,
    refusals: ByMethod,
    passed_on: ByMethod,
    sent_bytes: ByMethod,
    responses: Responses,
    pub watches: Gauge,
    pub watch_events: Counter,
    pub shared_batches: Counter,
    pub watches_too_old: Counter,
    pub stalled_readers: Counter,
    pub slice_streams: Gauge,
    pub slices: Gauge,
    pub slice_events: Counter,
    slice_joins: Family<[(&'static str, &'static str); 1], Counter>,
}

/// What a method does, which decides who may call it and where it is served.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// It changes nothing, or it concerns the very member that is asked. Clients retry these themselves.
    Other,
    /// It can change the store, and any member may carry it out.
    Write,
    /// It only says whether this server works, which any caller may ask.
    Health,
}

/// One gRPC method, with its counters looked up once.
pub struct Method {
    pub path: &'static str,
    pub kind: Kind,
    requests: Counter,
    pub refusals: Counter,
    pub passed_on: Counter,
    pub sent_bytes: Counter,
    name: &'static str,
    responses: Responses,
}

impl Method {
    /// Whether its request can name keys.
    pub fn names_keys(&self) -> bool {
        let keyless = ["Lease/", "Cluster/", "Maintenance/", "Health/"];
        !keyless.iter().any(|service| self.path.contains(service))
    }

    /// Counts a call's arrival, and returns what will count its end.
    pub fn begin(&self) -> Tally {
        self.requests.inc();
        Tally::new(self.responses.clone(), self.name)
    }
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        for (name, help, family) in [
            (
                "tidemark_etcd_requests",
                "gRPC calls received, by `method`",
                &metrics.requests,
            ),
            (
                "tidemark_etcd_refusals",
                "gRPC calls that failed before any response, by `method`",
                &metrics.refusals,
            ),
            (
                "tidemark_etcd_passed_on",
                "Requests and watches forwarded to another server, by `method`",
                &metrics.passed_on,
            ),
            (
                "tidemark_etcd_sent_bytes",
                "Bytes of gRPC responses, after compression, by `method`",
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
                "tidemark_etcd_shared_batches",
                "Watch responses that were encoded once for several watches",
                &metrics.shared_batches,
            ),
            (
                "tidemark_etcd_watches_too_old",
                "gRPC watches cancelled as compacted",
                &metrics.watches_too_old,
            ),
            (
                "tidemark_etcd_slice_events",
                "Events sent on slice streams",
                &metrics.slice_events,
            ),
            (
                "tidemark_etcd_stalled_readers",
                "Streams reset for not reading a gRPC response",
                &metrics.stalled_readers,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            (
                "tidemark_etcd_watches",
                "Open gRPC watches",
                &metrics.watches,
            ),
            (
                "tidemark_etcd_slice_streams",
                "Open slice streams",
                &metrics.slice_streams,
            ),
            (
                "tidemark_etcd_slices",
                "Slices that caches subscribe to",
                &metrics.slices,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        registry.register(
            "tidemark_etcd_slice_joins",
            "Requests for slices, by `outcome`",
            metrics.slice_joins.clone(),
        );
        registry.register(
            "tidemark_etcd_responses",
            "gRPC calls that have ended, by `method`, `code` and the `resource` of their first key",
            metrics.responses.clone(),
        );
        metrics
    }

    pub fn count_join(&self, outcome: Result<(), Refusal>) {
        let outcome = match outcome {
            Ok(()) => "joined",
            Err(Refusal::TooLarge) => "too_large",
            Err(Refusal::TooOld(_)) => "too_old",
            Err(Refusal::NotYet) => "not_yet",
            Err(Refusal::NotHere) => "not_here",
            Err(Refusal::Forbidden) => "forbidden",
        };
        self.slice_joins
            .get_or_create(&[("outcome", outcome)])
            .inc();
    }

    /// The counters of the method at `path`, labelled with its last segment.
    pub fn method(&self, path: &'static str, kind: Kind) -> Method {
        // The health service's Watch is not etcd's.
        let name = match path.rsplit_once('/') {
            Some(("/grpc.health.v1.Health", "Watch")) => "HealthWatch",
            Some((_, name)) => name,
            None => path,
        };
        let label = [("method", name)];
        let counter = |family: &ByMethod| family.get_or_create(&label).clone();
        Method {
            path,
            name,
            responses: self.responses.clone(),
            kind,
            requests: counter(&self.requests),
            refusals: counter(&self.refusals),
            passed_on: counter(&self.passed_on),
            sent_bytes: counter(&self.sent_bytes),
        }
    }
}
