//! Watchers that speak etcd v3, with up to three watches on one stream.

use futures::channel::mpsc;
use rand::RngExt;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    RangeRequest, WatchCreateRequest, WatchProgressRequest, WatchRequest, WatchResponse,
};
use tidemark_proto::mvccpb::Event;
use tidemark_proto::mvccpb::event::EventType;
use tokio::time::{Instant, timeout_at};

use super::etcd::{item, range_of};
use super::{Actor, SLOW_WINDOW_BYTES, Setback, patiently};
use crate::check::{Change, ChangeKind, Client, Count, Demand, Message, Query, Revision, Source};
use crate::network::Window;
use crate::scenario::spread;

/// The id of a response that is about every watch on its stream.
const WHOLE_STREAM: i64 = -1;
const MAX_WATCHES: i64 = 3;

struct Watch {
    /// Each watch is judged as a client of its own.
    log: Client,
    id: i64,
    query: Query,
    wants_previous: bool,
    /// `None` when it has to list.
    position: Option<Revision>,
    is_created: bool,
}

impl Actor {
    pub(super) async fn watch_etcd(mut self) {
        let mut watches: Vec<_> = (1..=self.random.random_range(1..=MAX_WATCHES))
            .map(|id| Watch {
                log: if id == 1 {
                    self.log.clone()
                } else {
                    self.log.another("etcd watcher")
                },
                id,
                query: self.etcd_query(),
                wants_previous: self.random.random(),
                position: None,
                is_created: false,
            })
            .collect();
        loop {
            self.choose_server(self.scenario.watched_etcd_servers());
            let setback = self.follow_etcd(&mut watches).await.err();
            self.suffer(&setback.unwrap_or(Setback::Retry)).await;
        }
    }

    /// Lists if need be, then watches one server for a while.
    async fn follow_etcd(&mut self, watches: &mut [Watch]) -> Result<(), Setback> {
        let (requests, outgoing) = mpsc::unbounded();
        let send = |request| {
            _ = requests.unbounded_send(WatchRequest {
                request_union: Some(request),
            })
        };
        for watch in &mut *watches {
            send(self.open_watch(watch).await?);
        }
        let is_slow = self.random.random_bool(0.2);
        let window = is_slow.then(|| Window::new(SLOW_WINDOW_BYTES));
        for watch in &*watches {
            watch.log.connect_through(window.clone());
        }
        let channel = self.channel(window);
        let mut client = WatchClient::new(channel).max_decoding_message_size(usize::MAX);
        let mut responses =
            patiently(async { Ok(client.watch(outgoing).await?.into_inner()) }).await?;
        let leave_at = Instant::now() + spread(&mut self.random, 1000..32_000);
        while Instant::now() < leave_at {
            if self.random.random_bool(0.3) {
                send(RequestUnion::ProgressRequest(WatchProgressRequest {}));
            }
            if is_slow {
                self.dawdle().await;
            }
            let wake_at = Instant::now() + spread(&mut self.random, 50..800);
            let Ok(response) = timeout_at(wake_at, responses.message()).await else {
                continue;
            };
            let response = response?.ok_or(Setback::Retry)?;
            for watch in &mut *watches {
                if response.watch_id == watch.id
                    || response.watch_id == WHOLE_STREAM && watch.is_created
                {
                    self.named = watch.position.unwrap_or(Revision::MAX);
                    match watch.take(&response) {
                        // As with etcd's clients, the stream's other watches go on.
                        Err(Setback::TooOld) => {
                            self.suffer(&Setback::TooOld).await;
                            watch.id += MAX_WATCHES;
                            send(self.open_watch(watch).await?);
                        }
                        outcome => outcome?,
                    }
                }
            }
        }
        Ok(())
    }

    /// Lists if need be, and gives the request that creates `watch`.
    async fn open_watch(&mut self, watch: &mut Watch) -> Result<RequestUnion, Setback> {
        let position = match watch.position {
            Some(position) => position,
            None => {
                let demand = Demand::Fresh(self.log.start());
                let mut client = self.kv_client();
                let listing = self.range(&mut client, &watch.query, range_of(&watch.query), demand);
                let revision = listing.await?;
                watch.log.take_state_of(&self.log);
                revision
            }
        };
        watch.log.server = self.log.server;
        Ok(RequestUnion::CreateRequest(watch.open(position)))
    }
}

impl Watch {
    fn open(&mut self, after: Revision) -> WatchCreateRequest {
        self.is_created = false;
        self.advance(after);
        self.log.begin_watch(&self.query, after, Source::State);
        let RangeRequest { key, range_end, .. } = range_of(&self.query);
        WatchCreateRequest {
            key,
            range_end,
            watch_id: self.id,
            start_revision: after + 1,
            progress_notify: true,
            prev_kv: self.wants_previous,
            ..WatchCreateRequest::default()
        }
    }

    fn take(&mut self, response: &WatchResponse) -> Result<(), Setback> {
        if response.compact_revision > 0 {
            tracing::debug!(keys = self.query.start, after = self.position, "compacted");
            self.position = None;
            return Err(Setback::TooOld);
        }
        if response.canceled {
            return Err(Setback::Unexpected(format!("{response:?}")));
        }
        self.is_created |= response.created;
        if response.events.is_empty() && !response.created {
            let revision = response.header.unwrap_or_default().revision;
            self.advance(revision);
            self.log.receive(Message::Mark(revision));
            self.log.count(Count::EtcdProgress);
        }
        for change in response.events.iter().map(change) {
            if change.previous.is_some()
                != (self.wants_previous && change.kind != ChangeKind::Added)
            {
                return Err(Setback::Unexpected(format!(
                    "prev_kv is not as asked in {change:?}"
                )));
            }
            self.advance(change.item.revision);
            self.log.receive(Message::Change(change));
            self.log.count(Count::EtcdEvents);
        }
        self.log.receive(Message::Boundary);
        Ok(())
    }

    fn advance(&mut self, revision: Revision) {
        self.position = Some(revision);
        self.log.complete_through(&self.query, revision, 0);
    }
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
