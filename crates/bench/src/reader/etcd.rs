//! Reads through etcd v3. It has no selectors, so the reader takes the whole key range and filters.

use std::sync::Arc;

use futures::StreamExt;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{RangeRequest, WatchCreateRequest, WatchRequest, WatchResponse};
use tidemark_proto::mvccpb::{self, KeyValue};
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};

use super::log::Log;
use super::parse::malformed;
use super::route::{Attempt, Route};
use super::{Item, Outcome};
use crate::dial::Dialer;
use crate::objects::{Collection, Contents, Filter, Fingerprint, Revision, fingerprint, placement};
use crate::observation::{Demand, Event, Interruption};

/// What kube-apiserver's own cache asks for.
const DEFAULT_PAGE: u32 = 10_000;

fn interruption(status: Status) -> Interruption {
    match status.code() {
        Code::OutOfRange if status.message().contains("compacted") => Interruption::TooOld,
        Code::ResourceExhausted => Interruption::Refused(None),
        Code::Unavailable | Code::Unknown | Code::Internal | Code::Cancelled => {
            Interruption::Broken
        }
        _ => Interruption::Failed(status.to_string()),
    }
}

fn selected(filter: Filter, stored: &KeyValue) -> Outcome<Option<Fingerprint>> {
    if !filter.admits(placement(&stored.value)) {
        return Ok(None);
    }
    let object =
        fingerprint(&stored.value).ok_or_else(|| malformed("unknown value", &stored.key))?;
    Ok(Some(Fingerprint {
        revision: stored.mod_revision,
        ..object
    }))
}

/// Opens a stream with one watch on it.
pub async fn watch_stream(
    channel: Channel,
    create: WatchCreateRequest,
) -> Result<Streaming<WatchResponse>, Status> {
    let request = WatchRequest {
        request_union: Some(RequestUnion::CreateRequest(create)),
    };
    let requests = futures::stream::iter([request]).chain(futures::stream::pending());
    Ok(WatchClient::new(channel)
        .max_decoding_message_size(usize::MAX)
        .watch(requests)
        .await?
        .into_inner())
}

pub struct Client {
    dialer: Dialer,
    route: Route,
    channel: Option<Channel>,
    log: Arc<Log>,
}

impl Client {
    pub fn new(dialer: Dialer, route: Route, log: Arc<Log>) -> Self {
        Self {
            dialer,
            route,
            channel: None,
            log,
        }
    }

    /// Takes the channel. It is put back after a success, so a failure moves on to the next server.
    fn channel(&mut self) -> Outcome<Channel> {
        let another = || {
            let target = self.route.next(&mut Attempt::default())?;
            Some(self.dialer.channel(&target, Some(self.route.client)))
        };
        self.channel
            .take()
            .or_else(another)
            .ok_or(Interruption::Unreachable)
    }

    pub async fn list(
        &mut self,
        collection: &Collection,
        filter: Filter,
        demand: Demand,
        page: u32,
    ) -> Outcome<(Revision, Contents)> {
        let channel = self.channel()?;
        let mut client = KvClient::new(channel.clone()).max_decoding_message_size(usize::MAX);
        let (key, range_end) = collection.storage_range(filter);
        let mut request = RangeRequest {
            key: key.into(),
            range_end: range_end.into(),
            limit: if page > 0 { page } else { DEFAULT_PAGE }.into(),
            revision: if let Demand::Exactly(revision) = demand {
                revision
            } else {
                0
            },
            ..Default::default()
        };
        let mut contents = Contents::default();
        loop {
            let response = client
                .range(request.clone())
                .await
                .map_err(interruption)?
                .into_inner();
            if request.revision == 0 {
                request.revision = response.header.unwrap_or_default().revision;
            }
            for stored in &response.kvs {
                self.log.count_received(stored.value.len());
                selected(filter, stored)?.inspect(|object| contents.add(*object));
            }
            let Some(last) = response.kvs.last().filter(|_| response.more) else {
                self.channel = Some(channel);
                return Ok((request.revision, contents));
            };
            request.key = [&last.key[..], b"\0"].concat().into();
        }
    }

    pub async fn watch(
        &mut self,
        collection: &Collection,
        filter: Filter,
        after: Revision,
    ) -> Outcome<Watch> {
        let (key, range_end) = collection.storage_range(filter);
        let create = WatchCreateRequest {
            key: key.into(),
            range_end: range_end.into(),
            start_revision: after + 1,
            prev_kv: true,
            progress_notify: true,
            ..Default::default()
        };
        let responses = watch_stream(self.channel()?, create)
            .await
            .map_err(interruption)?;
        Ok(Watch {
            responses: Box::new(responses),
            filter,
            log: self.log.clone(),
        })
    }
}

pub struct Watch {
    responses: Box<Streaming<WatchResponse>>,
    filter: Filter,
    log: Arc<Log>,
}

impl Watch {
    pub async fn read(&mut self, items: &mut Vec<Item>) -> Outcome<()> {
        let response = self
            .responses
            .message()
            .await
            .map_err(interruption)?
            .ok_or(Interruption::Closed)?;
        if response.compact_revision > 0 {
            return Err(Interruption::TooOld);
        }
        if response.canceled {
            return Err(Interruption::Failed(response.cancel_reason));
        }
        if response.events.is_empty() && !response.created {
            let revision = response.header.unwrap_or_default().revision;
            items.push(Item::Bookmark {
                revision,
                ends_initial_state: false,
            });
        }
        for event in response.events {
            items.extend(self.translate(event)?.map(Item::Event));
        }
        Ok(())
    }

    fn translate(&self, event: mvccpb::Event) -> Outcome<Option<Event>> {
        let deleted = event.r#type() == mvccpb::event::EventType::Delete;
        let stored = event.kv.unwrap_or_default();
        self.log.count_received(stored.value.len());
        let old = match &event.prev_kv {
            Some(previous) => selected(self.filter, previous)?,
            None if !deleted && stored.create_revision == stored.mod_revision => None,
            // The previous value was compacted, so there is no telling whether it matched.
            None => return Err(Interruption::TooOld),
        };
        let new = if deleted {
            None
        } else {
            selected(self.filter, &stored)?
        };
        Ok(Event::between(old, new, stored.mod_revision))
    }
}
