//! Tells one run of kube-apiserver from another, which a new connection alone does not.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};

use super::ApiServers;
use super::credentials::Credentials;
use super::health::release_in;
use super::server::{Answer, JSON, Query};

/// One run of one kube-apiserver, named by the time of its start. Its flags and defaults are fixed.
///
/// A managed cluster does not show that time. So to a cache with only the Kubernetes API, all runs of
/// one release are one process.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process(String);

impl Process {
    pub(super) fn query(credentials: &Credentials) -> Query<'static> {
        match credentials.is_api_only() {
            true => Query::get("/version", JSON),
            // Unlike `/metrics`, this page is a few kilobytes long.
            false => Query::get("/metrics/slis", "text/plain"),
        }
    }

    /// The 34 of v1.34.3, if it is named by its release.
    pub(super) fn minor_release(&self) -> Option<u32> {
        minor_of(&self.0)
    }

    pub(super) fn of(credentials: &Credentials, answer: &Answer) -> anyhow::Result<Self> {
        if credentials.is_api_only() {
            return release_in(&answer.json()?).map(Self);
        }
        ensure!(
            answer.status.is_success(),
            "cannot get /metrics/slis, which deploy/kubernetes/rights.yaml allows: {}",
            answer.complaint()
        );
        let page = String::from_utf8_lossy(&answer.body);
        let mut lines = page.lines();
        let started = lines.find_map(|line| line.strip_prefix("process_start_time_seconds "));
        let started = started.context("/metrics/slis lacks process_start_time_seconds")?;
        Ok(Self(started.to_owned()))
    }
}

/// Differs from an earlier one once a kube-apiserver has come or gone.
#[derive(Default, PartialEq, Eq)]
pub struct Lineup {
    /// Grows whenever a kube-apiserver has restarted, before that one passes a check.
    processes_met: usize,
    /// Those that the cache's own requests can go to, each with the position of its server.
    in_use: BTreeSet<(usize, Process)>,
}

impl ApiServers {
    pub fn lineup(&self) -> Lineup {
        let (mut lineup, is_none_ready) = (Lineup::default(), self.is_none_ready());
        for (position, server) in self.all().enumerate() {
            lineup.processes_met += server.processes_met.load(Relaxed);
            if is_none_ready || server.is_ready.load(Relaxed) {
                let connected = server.connected_processes().into_iter();
                lineup.in_use.extend(connected.map(|it| (position, it)));
            }
        }
        lineup
    }

    /// Whether a proof that a quiet kind is fresh has to wait for etcd's own notice of progress, which can
    /// take minutes. Only from 1.31 on does a probe make kube-apiserver ask for one.
    pub fn is_slow_to_prove(&self) -> bool {
        let is_old = |release: &str| minor_of(release).is_some_and(|it| it < 31);
        self.is_api_only() && self.reports.borrow().iter().any(|it| is_old(&it.version))
    }
}

fn minor_of(release: &str) -> Option<u32> {
    release.strip_prefix('v')?.split('.').nth(1)?.parse().ok()
}
