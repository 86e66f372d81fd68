//! Names the time for which the cluster has run without all of its voters being down at once.
//!
//! A history can go back to older disks only while its servers are down. So a cache that finds the
//! same name after a rolling restart need not compare its state. `journal/trust.md` has the argument.

use super::{Engine, Readiness};

impl<R: Send + 'static> Engine<R> {
    /// Takes the name from a running voter, or as the leader makes one up. It waits until this member
    /// has caught up, since an old disk must not get the name of a history that it lacks.
    pub(super) fn join_cluster_run(&mut self) {
        if self.cluster_run_id != 0 || !matches!(self.readiness, Readiness::Serving) {
            return;
        }
        let reports = (self.membership.voters()).filter_map(|id| self.live_report(id));
        let running = reports.map(|it| it.cluster_run_id).find(|id| *id != 0);
        if let Some(id) = running.or(self.is_leader().then_some(self.incarnation)) {
            (self.cluster_run_id, self.reports_due) = (id, true);
            (self.shared.status).send_modify(|status| status.cluster_run_id = id);
        }
    }
}
