//! Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::Sickness;

#[derive(Clone)]
pub struct Metrics {
    pub fsync_seconds: Histogram,
    pub commit_seconds: Histogram,
    pub apply_seconds: Histogram,
    pub barrier_seconds: Histogram,
    pub log_written_bytes: Counter,
    pub snapshot_seconds: Histogram,
    pub snapshot_failures: Counter,
    pub snapshots_installed: Counter,
    pub state_digests: Counter,
    pub state_mismatches: Counter,
    pub leader_changes: Counter,
    pub term: Gauge,
    pub has_leader: Gauge,
    pub is_leader: Gauge,
    pub recovering: Gauge,
    pub outdated_members: Gauge,
    pub paused: Gauge,
    sick: Family<[(&'static str, &'static str); 1], Gauge>,
}

impl Default for Metrics {
    fn default() -> Self {
        let recovering = Gauge::default();
        recovering.set(1);
        let latency = || Histogram::new(exponential_buckets(0.000_125, 2.0, 17));
        let metrics = Self {
            fsync_seconds: latency(),
            commit_seconds: latency(),
            apply_seconds: latency(),
            barrier_seconds: latency(),
            log_written_bytes: Counter::default(),
            snapshot_seconds: Histogram::new(exponential_buckets(0.125, 2.0, 13)),
            snapshot_failures: Counter::default(),
            snapshots_installed: Counter::default(),
            state_digests: Counter::default(),
            state_mismatches: Counter::default(),
            leader_changes: Counter::default(),
            term: Gauge::default(),
            has_leader: Gauge::default(),
            is_leader: Gauge::default(),
            recovering,
            outdated_members: Gauge::default(),
            paused: Gauge::default(),
            sick: Family::default(),
        };
        metrics.set_sickness(None);
        metrics
    }
}

impl Metrics {
    pub fn set_sickness(&self, sickness: Option<Sickness>) {
        let causes = [
            ("processor", Sickness::Processor),
            ("link", Sickness::Link),
            ("disk", Sickness::Disk),
        ];
        for (label, cause) in causes {
            let gauge = self.sick.get_or_create(&[("cause", label)]);
            gauge.set((sickness == Some(cause)).into());
        }
    }

    pub fn register(self, registry: &mut Registry) {
        let raft = registry.sub_registry_with_prefix("tidemark_raft");
        raft.register(
            "fsync_seconds",
            "Time to write and sync one group commit",
            self.fsync_seconds,
        );
        raft.register(
            "commit_seconds",
            "Time from sending an entry to the leader until it is known to be committed",
            self.commit_seconds,
        );
        raft.register(
            "apply_seconds",
            "Time to apply and publish one group of entries",
            self.apply_seconds,
        );
        raft.register(
            "barrier_seconds",
            "Time for a linearizable read to be confirmed by a majority and caught up with",
            self.barrier_seconds,
        );
        raft.register(
            "log_written_bytes",
            "Bytes appended to the log",
            self.log_written_bytes,
        );
        raft.register(
            "snapshot_seconds",
            "Time to write a snapshot",
            self.snapshot_seconds,
        );
        raft.register(
            "snapshot_failures",
            "Snapshots not written or not fetched",
            self.snapshot_failures,
        );
        raft.register(
            "snapshots_installed",
            "Snapshots taken over from a leader",
            self.snapshots_installed,
        );
        raft.register(
            "leader_changes",
            "Elections whose winner this member saw",
            self.leader_changes,
        );
        raft.register(
            "state_digests",
            "Digests of its state that this member offered for comparison",
            self.state_digests,
        );
        raft.register(
            "state_mismatches",
            "Comparisons in which a voter's state differed from this member's",
            self.state_mismatches,
        );
        raft.register(
            "outdated_members",
            "Members that this one refuses, because their release is too old",
            self.outdated_members,
        );
        raft.register(
            "sick",
            "Whether this member is far slower than a majority of the others, by cause",
            self.sick,
        );
        raft.register("term", "The current term", self.term);
        raft.register(
            "has_leader",
            "Whether this member knows a leader",
            self.has_leader,
        );
        raft.register(
            "is_leader",
            "Whether this member believes that it leads",
            self.is_leader,
        );
        raft.register(
            "recovering",
            "Whether this member has yet to catch up after starting",
            self.recovering,
        );
        raft.register(
            "paused",
            "Whether this member waits for `tidemark resolve` to choose between two histories",
            self.paused,
        );
    }
}
