//! What the gateway counts.

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use axum::body::Body;
use http::Response;
use http::request::Parts;
use parking_lot::RwLock;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelSet, EncodeMetric};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};

use crate::Gateway;
use crate::attributes::resource_of;

type ByOneLabel = Family<[(&'static str, &'static str); 1], Counter>;

/// Bounds the number of series.
const MAX_RESOURCES: usize = 2000;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
pub struct RequestLabels {
    way: &'static str,
    why: &'static str,
    resource: String,
}

#[derive(Default)]
pub struct Metrics {
    pub requests: Family<RequestLabels, Counter>,
    /// Those that a request has succeeded on. Anybody can ask for any other name.
    resources: RwLock<HashSet<String>>,
    pub read_bytes: ByOneLabel,
    pub reviews: ByOneLabel,
    pub local_decisions: Counter,
    pub audit_events_lost: Counter,
}

impl Metrics {
    pub fn count_request(
        &self,
        request: &Parts,
        response: &Response<Body>,
        way: &'static str,
        why: &'static str,
    ) {
        let mut resource = resource_of(request);
        if !self.resources.read().contains(&resource) {
            let mut known = self.resources.write();
            match response.status().is_success() && known.len() < MAX_RESOURCES {
                true => _ = known.insert(resource.clone()),
                false => resource.clear(),
            }
        }
        let labels = RequestLabels { way, why, resource };
        self.requests.get_or_create(&labels).inc();
    }

    pub fn read_bytes(&self, way: &'static str) -> Counter {
        self.read_bytes.get_or_create(&[("way", way)]).clone()
    }

    pub fn reviews(&self, sort: &'static str) -> Counter {
        self.reviews.get_or_create(&[("review", sort)]).clone()
    }
}

/// Writes the counters out, with the way of each kind and the condition of each kube-apiserver.
pub struct Exporter(pub Arc<Gateway>);

impl fmt::Debug for Exporter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Exporter")
    }
}

impl Collector for Exporter {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (metrics, report) = (&self.0.metrics, self.0.report());
        let kinds = Family::<[(&str, String); 4], Gauge>::default();
        for kind in report.kinds {
            let labels = [
                ("resource", kind.resource),
                ("version", kind.version),
                ("way", kind.way.as_str().to_owned()),
                ("reason", kind.reason),
            ];
            kinds.get_or_create(&labels).set(1);
        }
        let servers = Family::<[(&str, String); 1], Gauge>::default();
        for server in report.apiservers {
            let is_usable = server.problem.is_none();
            servers
                .get_or_create(&[("url", server.url)])
                .set(is_usable.into());
        }
        let untried = ConstGauge::new(i64::from(report.untried_authorities.is_some()));
        let missing_right = ConstGauge::new(i64::from(report.missing_right.is_some()));
        let returned = ConstGauge::new(report.returned.len() as i64);
        let all: [(&str, &str, &dyn EncodeMetric); 10] = [
            (
                "returned_resources",
                "Resources that are back from another etcd, and wait for `tidemark accept-restore`.",
                &returned,
            ),
            (
                "missing_right",
                "Whether kube-apiserver forbids the event that lets watches of events resume.",
                &missing_right,
            ),
            (
                "untried_authority",
                "Whether a CA's clients are refused, because it has no probe certificate.",
                &untried,
            ),
            (
                "kind",
                "1 for each `resource` and `version`, with the `way` that its reads go and the `reason`.",
                &kinds,
            ),
            (
                "apiserver_up",
                "Whether the kube-apiserver at `url` is ready and accepts the cache's credentials.",
                &servers,
            ),
            (
                "requests",
                "Requests, by `resource`, the `way` that they went, and `why`.",
                &metrics.requests,
            ),
            (
                "read_bytes",
                "Bytes of lists and watches, by the `way` that they went.",
                &metrics.read_bytes,
            ),
            (
                "reviews",
                "Token and access reviews sent to kube-apiserver, by `review`.",
                &metrics.reviews,
            ),
            (
                "local_decisions",
                "Reads allowed by the cache's own copy of the rules.",
                &metrics.local_decisions,
            ),
            (
                "audit_events_lost",
                "Audit events that could not be written.",
                &metrics.audit_events_lost,
            ),
        ];
        for (name, help, metric) in all {
            let name = format!("tidemark_gateway_{name}");
            metric.encode(encoder.encode_descriptor(&name, help, None, metric.metric_type())?)?;
        }
        Ok(())
    }
}
