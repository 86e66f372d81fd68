//! How long requests wait for the start of their response.
//!
//! Each thread counts in a shard of its own, for the same reason as in [`crate::tallies`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use axum::body::Body;
use http::request::Parts;
use http::{Response, StatusCode};
use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use tidemark_clients::{Forwarded, verb_and_resource};
use tidemark_net::threads::{SHARDS, own_shard};

/// In seconds. Kubernetes' objectives lie at 1, 5 and 30. Prometheus needs the last for any quantile.
const BOUNDS: [f64; 13] = [
    0.001,
    0.0025,
    0.01,
    0.025,
    0.1,
    0.25,
    0.5,
    1.0,
    2.5,
    5.0,
    10.0,
    30.0,
    f64::INFINITY,
];

#[derive(Debug, Default)]
pub struct Durations([Shard; SHARDS]);

#[derive(Debug, Default)]
#[repr(align(128))]
struct Shard(Mutex<Vec<(Labels, Buckets)>>);

/// A verb and a way.
type Labels = (&'static str, &'static str);

#[derive(Clone, Copy, Debug, Default)]
struct Buckets {
    sum: Duration,
    counts: [u64; BOUNDS.len()],
}

/// A request that has yet to be answered.
pub struct Timer {
    verb: &'static str,
    is_write: bool,
    arrived: Instant,
}

impl Timer {
    pub fn start(request: &Parts) -> Self {
        Self {
            verb: verb_and_resource(request).0,
            is_write: !request.method.is_safe(),
            arrived: Instant::now(),
        }
    }
}

impl Durations {
    pub fn observe(&self, timer: Timer, response: &Response<Body>) {
        let way = match response.status() {
            _ if response.extensions().get::<Forwarded>().is_some() => "passed-on",
            // Quick refusals would make an overloaded cache look fast.
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => "refused",
            _ if timer.is_write => "passed-on",
            _ => "memory",
        };
        self.add((timer.verb, way), timer.arrived.elapsed());
    }

    fn add(&self, labels: Labels, took: Duration) {
        let mut series = self.0[own_shard()].0.lock();
        let place = series.iter().position(|it| it.0 == labels);
        let place = place.unwrap_or_else(|| {
            series.push((labels, Buckets::default()));
            series.len() - 1
        });
        let buckets = &mut series[place].1;
        buckets.sum += took;
        buckets.counts[BOUNDS.partition_point(|it| *it < took.as_secs_f64())] += 1;
    }
}

impl EncodeMetric for Durations {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let mut sums = BTreeMap::<Labels, Buckets>::new();
        for (labels, buckets) in self.0.iter().flat_map(|it| it.0.lock().clone()) {
            let all = sums.entry(labels).or_default();
            all.sum += buckets.sum;
            (all.counts.iter_mut().zip(buckets.counts)).for_each(|(all, count)| *all += count);
        }
        sums.into_iter()
            .try_for_each(|((verb, way), Buckets { sum, counts })| {
                let buckets = Vec::from_iter(BOUNDS.into_iter().zip(counts));
                (encoder.encode_family(&[("verb", verb), ("way", way)])?)
                    .encode_histogram::<NoLabelSet>(
                        sum.as_secs_f64(),
                        counts.iter().sum(),
                        &buckets,
                        None,
                    )
            })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[test]
fn the_last_bucket_is_the_one_that_prometheus_needs_for_a_quantile() {
    let (durations, mut text) = (Durations::default(), String::new());
    durations.add(("list", "memory"), Duration::from_secs(31));
    let mut registry = prometheus_client::registry::Registry::default();
    registry.register("seconds", "Waits", durations);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let is_last = |line: &str| line.contains(r#"le="+Inf""#) && line.ends_with(" 1");
    assert!(text.lines().any(is_last), "{text}");
}
