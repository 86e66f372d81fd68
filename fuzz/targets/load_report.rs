//! Whatever its peers report, a cache keeps a weight from 0 to 1, and moves only connections that it has.
#![no_main]

use std::time::{Duration, Instant};

use prost::Message;
use tidemark_etcd::peers::decode;
use tidemark_load::{Load, Peers, Report, Shedder};
use tidemark_proto::tidemark::v1::LoadReport;

fn report(bytes: &[u8]) -> Report {
    decode(LoadReport::decode(bytes).unwrap_or_default()).report
}

#[derive(Debug, arbitrary::Arbitrary)]
struct Period<'a> {
    steps: u8,
    is_starting_over: bool,
    is_stopping: bool,
    has_other_member: bool,
    waiting_dials: u16,
    weight_requests: u16,
    own: &'a [u8],
    peers: Vec<&'a [u8]>,
}

libfuzzer_sys::fuzz_target!(|periods: Vec<Period>| {
    let mut now = Instant::now();
    let mut shedder = Shedder::new(now, 1);
    for Period {
        steps,
        is_starting_over,
        is_stopping,
        has_other_member,
        waiting_dials,
        weight_requests,
        own,
        peers,
    } in periods
    {
        let Report {
            pressure,
            weight: utilization,
            speed,
            connections,
            is_ready,
            waiting_watches,
            ..
        } = report(own);
        let load = Load {
            fullness: 0.5,
            pressure,
            utilization,
            speed,
            connections,
            is_ready,
            is_starting_over,
            is_stopping,
            has_other_member,
            waiting_watches,
            waiting_dials: waiting_dials.into(),
            weight_requests: weight_requests.into(),
        };
        let mut peers = Peers {
            as_of: now,
            reports: peers.into_iter().map(report).collect(),
        };
        for _ in 0..steps {
            now += Duration::from_millis(200);
            peers.as_of = now;
            let advice = shedder.step(now, &load, &peers);
            assert!((0.0..=1.0).contains(&advice.report.weight), "{advice:?}");
            assert!(
                (0.0..=1.0).contains(&advice.weight_for_balancer),
                "{advice:?}"
            );
            assert!(advice.connections_to_move <= connections, "{advice:?}");
        }
    }
});
