//! Readers and watchers that speak etcd v3, to members and caches alike.

use futures::channel::mpsc;
use rand::RngExt;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    RangeRequest, WatchCreateRequest, WatchProgressRequest, WatchRequest, WatchResponse,
};
use tidemark_proto::mvccpb::event::EventType;
use tidemark_proto::mvccpb::{Event, KeyValue};
use tokio::time::{Instant, timeout_at};
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::{Actor, CONFIG_MAPS, OUTSIDE, PODS, SLOW_WINDOW_BYTES, Setback, patiently};
use crate::check::{
    Change, ChangeKind, Count, Demand, Item, Message, Page, Protocol, Query, Revision,
};
use crate::network::Host;
use crate::scenario::{pick, spread};

impl From<Status> for Setback {
    fn from(status: Status) -> Self {
        let is_from_transport = std::error::Error::source(&status).is_some();
        match status.code() {
            Code::OutOfRange if status.message().ends_with("has been compacted") => Self::TooOld,
            Code::Unavailable | Code::ResourceExhausted => Self::Retry,
            _ if is_from_transport => Self::Retry,
            _ => Self::Unexpected(status.to_string()),
        }
    }
}

impl Actor {
    pub(super) async fn read_etcd(mut self, server: Host) {
        self.log.server = server;
        let mut client = KvClient::new(self.channel(None));
        loop {
            self.rest(20..640).await;
            let query = self.etcd_query();
            let limit = pick(&mut self.random, &[0, 0, 5]);
            let mut request = RangeRequest {
                limit,
                ..range_of(&query)
            };
            let start = self.log.start();
            let mut demand = Demand::AtLeast(start.floor);
            match self.random.random_range(0..8) {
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
                    client = KvClient::new(self.channel(None));
                }
            }
        }
    }

    fn etcd_query(&mut self) -> Query {
        match self.random.random_range(0..6) {
            0 => Query::prefix(Protocol::Etcd, "/registry/"),
            1 => Query::prefix(Protocol::Etcd, OUTSIDE),
            2 => Query::prefix(Protocol::Etcd, CONFIG_MAPS),
            3 => Query::key(Protocol::Etcd, &self.key(PODS)),
            _ => Query::prefix(Protocol::Etcd, &format!("{PODS}{}/", self.namespace())),
        }
    }

    async fn range(
        &mut self,
        client: &mut KvClient<Channel>,
        query: &Query,
        request: RangeRequest,
        demand: Demand,
    ) -> Result<Revision, Setback> {
        let past = Some(request.revision).filter(|&revision| revision > 0);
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

    pub(super) async fn watch_etcd(mut self) {
        let query = self.etcd_query();
        let mut position = None;
        loop {
            self.choose_server(self.scenario.servers());
            let setback = self
                .follow_etcd(&query, &mut position)
                .await
                .err()
                .unwrap_or(Setback::Retry);
            position.take_if(|_| matches!(setback, Setback::TooOld));
            self.suffer(&setback).await;
        }
    }

    /// Lists if need be, then watches one server for a while.
    async fn follow_etcd(
        &mut self,
        query: &Query,
        position: &mut Option<Revision>,
    ) -> Result<(), Setback> {
        let is_slow = self.random.random_bool(0.2);
        let channel = self.channel(is_slow.then_some(SLOW_WINDOW_BYTES));
        let position = match position {
            Some(position) => position,
            None => {
                let demand = Demand::AtLeast(self.log.start().floor);
                let mut client = KvClient::new(self.channel(None));
                position.insert(
                    self.range(&mut client, query, range_of(query), demand)
                        .await?,
                )
            }
        };
        self.log.complete_through(query, *position, 0);
        let RangeRequest { key, range_end, .. } = range_of(query);
        let (mut requests, outgoing) = mpsc::channel(4);
        let mut send = |request| {
            _ = requests.try_send(WatchRequest {
                request_union: Some(request),
            })
        };
        send(RequestUnion::CreateRequest(WatchCreateRequest {
            key,
            range_end,
            start_revision: *position + 1,
            progress_notify: true,
            prev_kv: self.random.random(),
            ..WatchCreateRequest::default()
        }));
        let mut client = WatchClient::new(channel).max_decoding_message_size(usize::MAX);
        let mut responses =
            patiently(async { Ok(client.watch(outgoing).await?.into_inner()) }).await?;
        self.log.begin_watch(query, *position);
        let leave_at = Instant::now() + spread(&mut self.random, 1000..32_000);
        while Instant::now() < leave_at {
            if self.random.random_bool(0.3) {
                send(RequestUnion::ProgressRequest(WatchProgressRequest {}));
            }
            if is_slow {
                self.dawdle().await;
            }
            let wake_at = Instant::now() + spread(&mut self.random, 50..800);
            if let Ok(response) = timeout_at(wake_at, responses.message()).await {
                self.take(response?.ok_or(Setback::Retry)?, position)?;
                self.log.complete_through(query, *position, 0);
            }
        }
        Ok(())
    }

    fn take(&mut self, response: WatchResponse, position: &mut Revision) -> Result<(), Setback> {
        if response.compact_revision > 0 {
            return Err(Setback::TooOld);
        }
        if response.canceled {
            return Err(Setback::Unexpected(format!("{response:?}")));
        }
        if response.events.is_empty() && !response.created {
            *position = response.header.unwrap_or_default().revision;
            self.log.receive(Message::Mark(*position));
            self.log.count(Count::EtcdProgress);
        }
        for change in response.events.iter().map(change) {
            *position = change.item.revision;
            self.log.receive(Message::Change(change));
            self.log.count(Count::EtcdEvents);
        }
        self.log.receive(Message::Boundary);
        Ok(())
    }
}

fn range_of(query: &Query) -> RangeRequest {
    RangeRequest {
        key: query.start.clone().into(),
        range_end: query.end.clone().into(),
        ..RangeRequest::default()
    }
}

fn item(kv: &KeyValue) -> Item {
    let key = String::from_utf8_lossy(&kv.key).into_owned();
    Item::new(
        key,
        kv.mod_revision,
        &kv.value,
        Some((kv.create_revision, kv.version)),
    )
}

fn change(event: &Event) -> Change {
    let kv = event.kv.clone().unwrap_or_default();
    let kind = match event.r#type() {
        EventType::Delete => ChangeKind::Deleted,
        EventType::Put if kv.create_revision == kv.mod_revision => ChangeKind::Added,
        EventType::Put => ChangeKind::Modified,
    };
    Change {
        kind,
        item: item(&kv),
        previous: event.prev_kv.as_ref().map(item),
    }
}
