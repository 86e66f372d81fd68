//! Names the time for which the cluster has run without most of its voters being down at once.
//!
//! Only then can it go back to older disks. So a cache that finds the same name after a rolling restart
//! need not compare its state. `journal/trust.md` has the argument.

use std::collections::BTreeMap;

use super::{Engine, Readiness};
use crate::MemberId;
use crate::wire::Report;

#[derive(Default)]
pub struct ClusterUptime {
    /// Zero until it is known. It is the incarnation of the member that began the uptime.
    pub id: u64,
    /// The incarnations that had none when this one heard them. An uptime that one of those begins is
    /// younger than this process.
    were_without: BTreeMap<MemberId, u64>,
}

impl ClusterUptime {
    pub fn note(&mut self, report: &Report) {
        if self.id == 0 && report.cluster_uptime_id == Some(0) {
            self.were_without.insert(report.id, report.incarnation);
        }
    }
}

impl<R: Send + 'static> Engine<R> {
    /// It waits until this member has caught up, since an old disk must not get the name of a history
    /// that it lacks.
    pub(super) fn join_cluster_uptime(&mut self) {
        if self.cluster_uptime.id == 0
            && self.readiness == Readiness::Serving
            && let Some(id) = self.cluster_uptime_to_join()
        {
            (self.cluster_uptime.id, self.reports_due) = (id, true);
            (self.shared.status).send_modify(|status| status.cluster_uptime_id = id);
        }
    }

    fn cluster_uptime_to_join(&self) -> Option<u64> {
        let id_of = |voter| match voter == self.id {
            true => Some(0),
            false => self.live_report(voter)?.cluster_uptime_id,
        };
        let voters = || self.membership.voters();
        let in_uptime = |id| voters().filter(move |&voter| id_of(voter) == Some(id));
        // Every confirmed write is on one of any half of the voters. Fewer may all have missed it.
        let is_intact = |id| 2 * in_uptime(id).count() >= voters().count();
        let is_younger = |id| {
            self.cluster_uptime
                .were_without
                .values()
                .any(|it| *it == id)
        };
        let mut running = voters().filter_map(id_of).filter(|id| *id != 0);
        let begins_uptime =
            2 * in_uptime(0).count() > voters().count() && in_uptime(0).min() == Some(self.id);
        (running.find(|&id| is_intact(id) || is_younger(id)))
            .or(begins_uptime.then_some(self.incarnation))
    }
}
