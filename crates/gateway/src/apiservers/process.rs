//! Tells one run of kube-apiserver from another, which a new connection alone does not.

use anyhow::{Context, ensure};

use super::server::{Answer, Query};

/// One run of one kube-apiserver, named by the time of its start. Its flags and defaults are fixed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Process(String);

impl Process {
    /// Unlike `/metrics`, this page is a few kilobytes long.
    pub(super) const QUERY: Query<'static> = Query::get("/metrics/slis", "text/plain");

    pub(super) fn of(answer: &Answer) -> anyhow::Result<Self> {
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
