//! The holder of the one lease, which writers attach some of their keys to.
//!
//! There is only one, so that a revision that is missing from the ledger can only be its expiry.

use std::time::Duration;

use rand::RngExt;
use tidemark_proto::etcdserverpb::lease_client::LeaseClient;
use tidemark_proto::etcdserverpb::{LeaseGrantRequest, LeaseKeepAliveRequest};
use tokio::time::sleep;
use tonic::Code;

use super::{Actor, Setback, patiently};
use crate::check::Count;
use crate::faults::Fault;
use crate::process::now;

pub const LEASE: i64 = 1;
const TTL: Duration = Duration::from_secs(2);

impl Actor {
    /// Renews it, apart from spells that let it expire, and grants it again when it has.
    pub(super) async fn hold_lease(mut self) {
        let mut safe_until = Duration::ZERO;
        loop {
            self.choose_server(self.scenario.etcd_servers());
            let start = self.log.start();
            match patiently(self.renew(&mut safe_until)).await {
                Ok(()) => self.log.succeed(start),
                Err(setback) => self.suffer(&setback).await,
            }
            self.rest(50..800).await;
            if self.random.random_bool(0.05) && !self.log.faults_have_ended() {
                sleep(TTL * 3 / 2).await;
            }
        }
    }

    async fn renew(&mut self, safe_until: &mut Duration) -> Result<(), Setback> {
        let (sent, mut client) = (now(), LeaseClient::new(self.channel(None)));
        let renewals = futures::stream::iter([LeaseKeepAliveRequest { id: LEASE }]);
        let answer = client
            .lease_keep_alive(renewals)
            .await?
            .into_inner()
            .message()
            .await?;
        if answer.ok_or(Setback::Retry)?.ttl > 0 {
            *safe_until = sent + TTL;
            return Ok(());
        }
        // A lease is the one thing that is measured by a server's clock.
        if now() < *safe_until && !self.scenario.faults.contains(&Fault::ClockJump) {
            self.log.complain(format!(
                "early expiry: the lease was good until {safe_until:?}"
            ));
        }
        self.log.count(Count::LeaseGrants);
        match client
            .lease_grant(LeaseGrantRequest {
                id: LEASE,
                ttl: TTL.as_secs() as i64,
            })
            .await
        {
            // An earlier attempt has got through after all.
            Err(status) if status.code() == Code::FailedPrecondition => Ok(()),
            outcome => Ok(outcome.map(drop)?),
        }
    }
}
