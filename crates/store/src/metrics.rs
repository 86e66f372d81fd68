//! What a member reports about its data. Raft and the front end register their own figures.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::admission::live_bytes;
use crate::service::{Requests, Service};

pub(crate) fn register(registry: &mut Registry, Service(requests): &Service) {
    let registry = registry.sub_registry_with_prefix("tidemark_store");
    let admission = &requests.admission;
    registry.register(
        "write_seconds",
        "From a write's admission to its result",
        requests.write_seconds.clone(),
    );
    registry.register(
        "refused_for_space",
        "Writes refused by the quota",
        admission.refused_for_space.clone(),
    );
    registry.register(
        "refused_for_load",
        "Writes refused because too many were waiting",
        admission.refused_for_load.clone(),
    );
    registry.register(
        "refused_for_damage",
        "Writes refused because a value was no object of its collection",
        requests.member.gate.refused.clone(),
    );
    registry.register(
        "wrong_states",
        "Members that told this one that they had stopped with a wrong state",
        requests.wrong_states.clone(),
    );
    registry.register_collector(Box::new(Contents(requests.clone())));
}

struct Contents(Arc<Requests>);

impl fmt::Debug for Contents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Contents")
    }
}

impl Collector for Contents {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Requests {
            member, admission, ..
        } = &*self.0;
        let state = member.published.state();
        let view = &state.view;
        let has_quorum = *member.has_quorum.borrow();
        for (name, help, value) in [
            ("revision", "The newest revision applied", view.revision().0),
            (
                "compacted_revision",
                "The oldest revision that can be read",
                view.compacted.0,
            ),
            ("keys", "Live keys", view.head.records().len() as i64),
            ("leases", "Live leases", state.leases.all().len() as i64),
            (
                "live_bytes",
                "Memory of live keys and leases",
                live_bytes(&state) as i64,
            ),
            (
                "quota_bytes",
                "The limit on live bytes",
                admission.quota_bytes as i64,
            ),
            (
                "history_bytes",
                "Memory of past versions",
                view.window_bytes as i64,
            ),
            (
                "has_quorum",
                "Whether a majority confirmed a leader lately",
                has_quorum.into(),
            ),
        ] {
            let gauge = ConstGauge::new(value);
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        Ok(())
    }
}
