//! Readers that speak etcd v3, to members and caches alike.

use rand::RngExt;
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::mvccpb::KeyValue;
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::{Actor, CONFIG_MAPS, OUTSIDE, PODS, Setback, patiently};
use crate::check::{Count, Demand, Item, Page, Protocol, Query, Revision};
use crate::network::Host;
use crate::scenario::pick;

impl From<Status> for Setback {
    fn from(status: Status) -> Self {
        let is_from_transport = std::error::Error::source(&status).is_some();
        match status.code() {
            Code::OutOfRange if status.message().ends_with("has been compacted") => Self::TooOld,
            Code::OutOfRange if status.message().ends_with("a future revision") => Self::TooNew,
            Code::NotFound if status.message().ends_with("lease not found") => Self::Retry,
            // A server's clock has jumped, or the connection stalled, between a request's head and its message.
            Code::DeadlineExceeded if status.message().ends_with("did not arrive in time") => {
                Self::Retry
            }
            Code::Unavailable | Code::ResourceExhausted => Self::Retry,
            _ if is_from_transport => Self::Retry,
            _ => Self::Unexpected(status.to_string()),
        }
    }
}

impl Actor {
    /// As with etcd's own client, an answer may have any size.
    pub fn kv_client(&mut self) -> KvClient<Channel> {
        KvClient::new(self.channel(None)).max_decoding_message_size(usize::MAX)
    }

    pub(super) async fn read_etcd(mut self, server: Host) {
        self.log.server = server;
        let mut client = self.kv_client();
        loop {
            self.rest(20..640).await;
            let query = self.etcd_query();
            let limit = pick(&mut self.random, &[0, 0, 5]);
            let mut request = RangeRequest {
                limit,
                ..range_of(&query)
            };
            let start = self.log.start();
            let mut demand = Demand::Fresh(start);
            match self.random.random_range(0..8) {
                _ if !self.scenario.has_unproven_reads() => {}
                0 => (request.serializable, demand) = (true, Self::ANY),
                1 => {
                    request.revision = self.recent_revision();
                    demand = Demand::Exactly(request.revision);
                }
                _ => {}
            }
            let is_consistent = !request.serializable && request.revision == 0;
            match self.range(&mut client, &query, request, demand).await {
                Ok(_) if is_consistent => self.log.succeed(start),
                Ok(_) => {}
                Err(setback) => {
                    self.suffer(&setback).await;
                    client = self.kv_client();
                }
            }
        }
    }

    pub(super) fn etcd_query(&mut self) -> Query {
        match self.random.random_range(0..6) {
            0 => Query::prefix(Protocol::Etcd, "/registry/"),
            1 => Query::prefix(Protocol::Etcd, OUTSIDE),
            2 => Query::prefix(Protocol::Etcd, CONFIG_MAPS),
            3 => Query::key(Protocol::Etcd, &self.key(PODS)),
            _ => Query::prefix(Protocol::Etcd, &format!("{PODS}{}/", self.namespace())),
        }
    }

    pub(super) async fn range(
        &mut self,
        client: &mut KvClient<Channel>,
        query: &Query,
        request: RangeRequest,
        demand: Demand,
    ) -> Result<Revision, Setback> {
        let past = Some(request.revision).filter(|&revision| revision > 0);
        self.named = past.unwrap_or(Revision::MAX);
        let response = patiently(async { Ok(client.range(request).await?.into_inner()) }).await?;
        // The header of a historical read has the current revision.
        let revision = past.unwrap_or(response.header.unwrap_or_default().revision);
        let items = response.kvs.iter().map(item).collect();
        let total = Some(response.count as usize);
        self.log.state(
            query,
            demand,
            Page {
                revision,
                items,
                has_more: response.more,
                total,
            },
        );
        self.log.count(Count::EtcdReads);
        Ok(revision)
    }
}

pub fn range_of(query: &Query) -> RangeRequest {
    RangeRequest {
        key: query.start.clone().into(),
        range_end: query.end.clone().into(),
        ..RangeRequest::default()
    }
}

pub fn item(kv: &KeyValue) -> Item {
    let key = String::from_utf8_lossy(&kv.key).into_owned();
    Item::new(
        key,
        kv.mod_revision,
        &kv.value,
        Some((kv.create_revision, kv.version)),
    )
}
