//! Where calls to upstream go, and which guard they get.
//!
//! They go to the member that answered the latest probe, which keeps them out of cycles: a cache
//! answers a probe only after its own was answered, so the chain of such members ends at the store.
//! Only renewals go to any member that is trusted.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tidemark_etcd::{Expected, Guard, Lane, Target, WriteError};
use tidemark_kv::StoreKind;
use tidemark_net::FlowId;
use tidemark_proto::etcdserverpb::{
    LeaseGrantRequest, LeaseGrantResponse, LeaseKeepAliveRequest, LeaseKeepAliveResponse,
    LeaseRevokeRequest, LeaseRevokeResponse, RangeRequest, RangeResponse, TxnRequest, TxnResponse,
};
use tokio::time::{sleep, timeout};

use super::members::EtcdGuard;
use crate::restores::Verdict;
use crate::{Era, Mirror, Need};

/// Keeps a call from spinning on a member that answers probes and still refuses it.
const RESEND_PAUSE: Duration = Duration::from_millis(20);
/// Long enough for a probe to reach the next member. The feed need not catch up meanwhile.
const PROBE_WAIT: Duration = Duration::from_millis(200);

/// For caches in front of etcd, which have no timelines. Only
/// the process that the probes have come to trust takes the call.
struct RunGuard(u64);

impl Guard for RunGuard {
    fn expected(&self) -> Expected {
        Expected::Run(self.0)
    }
}

/// The cache's own calls.
impl Mirror {
    /// Has the store carry out a transaction, at most once.
    pub async fn txn(&self, request: TxnRequest) -> Result<TxnResponse, WriteError> {
        self.store().txn(request).await
    }

    /// The same for a client, in whose `flow` it waits at the store.
    pub async fn txn_for(
        &self,
        flow: FlowId,
        request: TxnRequest,
    ) -> Result<TxnResponse, WriteError> {
        let answer = self.store().txn_for(flow, request).await?;
        if let Some(header) = answer.header {
            self.acknowledged.note_header(self.era().0, header);
        }
        Ok(answer)
    }

    /// Reads a few keys from upstream.
    pub async fn range(&self, request: RangeRequest) -> Result<RangeResponse, WriteError> {
        self.store().range(Lane::Shared, request).await
    }

    /// The same for a tiny read, which does not queue behind clients' calls.
    pub async fn range_beside_probes(
        &self,
        request: RangeRequest,
    ) -> Result<RangeResponse, WriteError> {
        self.store().range(Lane::Probes, request).await
    }

    /// Returns the id of a new lease of `ttl` seconds.
    pub async fn grant_lease(&self, ttl: i64) -> Result<i64, WriteError> {
        let (path, request) = (
            "/etcdserverpb.Lease/LeaseGrant",
            LeaseGrantRequest { ttl, id: 0 },
        );
        let answer: LeaseGrantResponse = self.store().call(Lane::Shared, path, request).await?;
        Ok(answer.id)
    }

    /// False if the lease has ended.
    pub async fn renew_lease(&self, id: i64) -> Result<bool, WriteError> {
        let (path, request) = (
            "/etcdserverpb.Lease/LeaseKeepAlive",
            LeaseKeepAliveRequest { id },
        );
        let answer: LeaseKeepAliveResponse = self.store().call(Lane::Shared, path, request).await?;
        Ok(answer.ttl > 0)
    }

    /// Ends a lease, and deletes its keys.
    pub async fn revoke_lease(&self, id: i64) -> Result<LeaseRevokeResponse, WriteError> {
        let (path, request) = ("/etcdserverpb.Lease/LeaseRevoke", LeaseRevokeRequest { id });
        self.store().call(Lane::Shared, path, request).await
    }

    fn store(&self) -> &dyn tidemark_etcd::Upstream {
        self
    }
}

#[async_trait]
impl tidemark_etcd::Upstream for Mirror {
    fn store_kind(&self) -> StoreKind {
        self.upstream.proof.store_kind()
    }

    fn target(&self, lane: Lane<'_>) -> Option<Target> {
        let members = &self.upstream.members;
        let followed = members.followed();
        let member = match lane {
            Lane::Renewals(path) => members.at((members.home().position + path) % members.count()),
            _ => members.preferred(),
        };
        if followed.era == Era::NONE {
            return None;
        }
        let (redials, mut run, mut waiting) = (member.redials(), member.trusted_run(), None);
        let channel = match lane {
            Lane::Shared => member.passing_on(),
            Lane::Dedicated => waiting
                .insert(member.dedicated_connection())
                .channel
                .clone(),
            Lane::Waiting(caller) => {
                let connection = waiting.insert(member.waiting_connection(caller));
                connection.channel.clone()
            }
            Lane::Probes => member.probed_channel()?,
            Lane::Renewals(_) if !member.is_trusted_in(followed.era) => return None,
            Lane::Renewals(path) => match path / members.count() {
                // A balancer may never lead another connection to the one process that is trusted.
                nth if nth % 2 == 1 && run != 0 && !followed.has_timelines() => {
                    member.probed_channel()?
                }
                nth => member.for_renewals(nth),
            },
            Lane::Unproven(path) => {
                let channel;
                (channel, run) = members.unproven_channel(path)?;
                channel
            }
        };
        let guard: Arc<dyn Guard> = if followed.has_timelines() {
            followed
        } else if members.lead_to_etcd() {
            Arc::new(EtcdGuard::new(self.upstream.clone(), member))
        } else if run != 0 {
            Arc::new(RunGuard(run))
        } else {
            return None;
        };
        Some(Target {
            channel,
            guard,
            waiting,
            redials,
        })
    }

    fn trusts_revisions(&self) -> bool {
        !self.store_kind().is_etcd()
            || (self.upstream.members.preferred().probed_channel().is_some()
                && self.has_checked_upstream()
                && self.restore_verdict() == Verdict::Trusted)
    }

    fn server_count(&self) -> usize {
        self.upstream.members.count()
    }

    fn chosen_server(&self) -> usize {
        self.upstream.members.preferred().position
    }

    async fn moved(&self) {
        self.upstream.members.moves.notified().await;
    }

    fn redial(&self, target: &Target) {
        self.upstream.members.preferred().redial(target.redials);
    }

    /// The targets are those of whichever member answered the latest probe, so this starts one.
    async fn find_another(&self) {
        sleep(RESEND_PAUSE).await;
        _ = timeout(PROBE_WAIT, self.fresh_view(Need::Changes)).await;
    }
}
