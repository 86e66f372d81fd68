//! Connections to the store's members. Requests are spread over them, as etcd's clients do.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse, StatusRequest};
use tonic::transport::Channel;
use tonic::{Response, Status};

use crate::clock::{self, Micros, SECOND};
use crate::dial::{Dialer, Target};

/// One connection is served by one task at each end, which would cap the rate.
const CONNECTIONS_PER_MEMBER: usize = 4;
const SHUNNED_AFTER_FAILURE: Micros = SECOND / 2;
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
pub const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How long the store may be down when the run cannot go on without it.
pub const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Store {
    pub dialer: Dialer,
    pub members: Arc<[Target]>,
    /// Position modulo the number of members is the member.
    channels: Vec<Channel>,
    shunned_until: Arc<[AtomicI64]>,
    turn: Arc<AtomicUsize>,
}

impl Store {
    pub fn new(dialer: &Dialer, members: &[Target]) -> Self {
        let connections = members
            .iter()
            .cycle()
            .take(members.len() * CONNECTIONS_PER_MEMBER);
        Self {
            dialer: dialer.clone(),
            members: members.into(),
            channels: connections
                .map(|member| dialer.channel(member, None))
                .collect(),
            shunned_until: members.iter().map(|_| AtomicI64::new(0)).collect(),
            turn: Arc::default(),
        }
    }

    /// Makes one request to the next member that has not just failed.
    pub async fn call<T, F>(
        &self,
        timeout: Duration,
        request: impl FnOnce(Channel) -> F,
    ) -> Result<T, Status>
    where
        F: Future<Output = Result<T, Status>>,
    {
        let members = self.shunned_until.len();
        let (first, now) = (self.turn.fetch_add(1, Ordering::Relaxed), clock::local());
        let healthy =
            |turn: &usize| self.shunned_until[turn % members].load(Ordering::Relaxed) <= now;
        let turn = (first..first + members).find(healthy).unwrap_or(first);
        let outcome = tokio::time::timeout(
            timeout,
            request(self.channels[turn % self.channels.len()].clone()),
        );
        let outcome = outcome
            .await
            .unwrap_or_else(|_| Err(Status::deadline_exceeded("no answer")));
        // A member that is slow to fail costs more to try again, so it is avoided for longer.
        outcome.inspect_err(|_| {
            let failed = clock::local();
            self.shunned_until[turn % members].fetch_max(
                failed + SHUNNED_AFTER_FAILURE.max(failed - now),
                Ordering::Relaxed,
            );
        })
    }

    /// Repeats a request that is safe to repeat until it succeeds.
    pub async fn insist<T, F>(&self, request: impl Fn(KvClient<Channel>) -> F) -> Result<T>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        loop {
            match self
                .call(REQUEST_TIMEOUT, |channel| request(KvClient::new(channel)))
                .await
            {
                Err(_) if tokio::time::Instant::now() < deadline => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                outcome => return Ok(outcome.context("the store does not answer")?.into_inner()),
            }
        }
    }

    /// Counts the keys in a range, linearizably.
    pub async fn count(&self, key: &str, range_end: &str) -> Result<RangeResponse> {
        let (key, range_end) = (key.to_owned().into(), range_end.to_owned().into());
        let request = &RangeRequest {
            key,
            range_end,
            count_only: true,
            ..Default::default()
        };
        self.insist(|mut client| async move { client.range(request.clone()).await })
            .await
    }

    pub async fn revision(&self) -> Result<i64> {
        Ok(self
            .count("/registry/health", "")
            .await?
            .header
            .unwrap_or_default()
            .revision)
    }

    /// The position of the member that claims to lead in the highest term.
    pub async fn leader(&self) -> Result<usize> {
        let claims = self.channels[..self.shunned_until.len()]
            .iter()
            .enumerate()
            .map(|(member, channel)| async move {
                let mut client = MaintenanceClient::new(channel.clone());
                let status = tokio::time::timeout(REQUEST_TIMEOUT, client.status(StatusRequest {}))
                    .await
                    .ok()?
                    .ok()?
                    .into_inner();
                (status.header?.member_id == status.leader).then_some((status.raft_term, member))
            });
        let claims = futures::future::join_all(claims).await;
        Ok(claims
            .into_iter()
            .flatten()
            .max()
            .context("no member says that it leads")?
            .1)
    }
}
