//! A watch on keys that a cache does not hold, served by a watch on its upstream.
//!
//! Each has an upstream stream to itself, so that upstream progress speaks for it alone.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tidemark_history::{HistoryId, Revision};
use tidemark_kv::Error;
use tidemark_net::Descriptor;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    WatchCreateRequest, WatchProgressRequest, WatchRequest, WatchResponse,
};
use tidemark_proto::mvccpb::Event;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tonic::Status;

use super::ending::Ending;
use super::events::Change;
use crate::backend::Backend;
use crate::call::Call;
use crate::pass_on::{ended, ended_by};
use crate::upstream::Target;

/// etcd forgets a progress request that it cannot answer at once.
const PROGRESS_RETRY: Duration = Duration::from_millis(25);

/// A connection that some of one stream's relays share.
pub struct RelayConnection {
    pub target: Target,
    /// See [`Upstream::chosen_server`](crate::Upstream::chosen_server).
    pub server: usize,
    pub _descriptor: Descriptor,
}

pub type RelayChannel = Arc<RelayConnection>;

pub struct Relay {
    /// Without a handle, the connection would stop the pings that notice a frozen server.
    pub channel: RelayChannel,
    /// What it was opened with, and in which of the backend's eras.
    pub origin: (WatchCreateRequest, u64),
    requests: mpsc::Sender<WatchRequest>,
    responses: BoxStream<'static, Result<WatchResponse, Status>>,
    identity: HistoryId,
    wants_previous: bool,
    /// The rest of the last response, in whole revisions.
    unread: VecDeque<Event>,
    /// Every event up to this revision has been received.
    received: Revision,
    ending: Option<Ending>,
    /// The last read found nothing, and left its waker with `responses`.
    waiting: bool,
}

impl Relay {
    /// Returns the upstream's first response too, which says whether it created the watch.
    pub async fn open<B: Backend>(
        call: &Call<B>,
        channel: RelayChannel,
        request: WatchCreateRequest,
        is_caches_revision: bool,
    ) -> Result<(Self, WatchResponse), Status> {
        let (start_revision, wants_previous) = (request.start_revision, request.prev_kv);
        assert!(start_revision > 0, "a relay starts at a stated revision");
        let origin = (request.clone(), call.front.backend.era());
        let create = WatchCreateRequest {
            watch_id: 0,
            fragment: false,
            progress_notify: false,
            ..request
        };
        let create = WatchRequest {
            request_union: Some(RequestUnion::CreateRequest(create)),
        };
        let (requests, mut queued) = mpsc::channel(1);
        let onward = futures::stream::iter([create])
            .chain(futures::stream::poll_fn(move |cx| queued.poll_recv(cx)));
        let opening = call.stream_upstream::<_, WatchResponse>(
            channel.target.channel.clone(),
            onward,
            is_caches_revision,
        );
        let mut responses = opening.await?;
        let created = responses
            .next()
            .await
            .ok_or_else(ended)?
            .map_err(ended_by)?;
        let header = created.header.unwrap_or_default();
        let relay = Self {
            channel,
            origin,
            requests,
            responses,
            identity: HistoryId(header.cluster_id),
            wants_previous,
            unread: VecDeque::new(),
            received: Revision(start_revision - 1),
            ending: None,
            waiting: false,
        };
        Ok((relay, created))
    }

    pub fn position(&self) -> Revision {
        self.unread
            .front()
            .map_or(self.received, |event| revision_of(event) - 1)
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting
    }

    pub fn read<N>(&mut self, limit: Revision, waker: &Waker) -> Result<Vec<Change<N>>, Ending> {
        self.waiting = false;
        // Beyond the limit there is nothing to look for, and receiving would move the position.
        if self.unread.is_empty() && self.ending.is_none() && self.received < limit {
            match self
                .responses
                .poll_next_unpin(&mut Context::from_waker(waker))
            {
                Poll::Ready(response) => self.receive(response),
                Poll::Pending => self.waiting = true,
            }
        }
        if let Some(ending) = self.ending.take() {
            return Err(ending);
        }
        let due = self
            .unread
            .partition_point(|event| revision_of(event) <= limit);
        Ok(self
            .unread
            .drain(..due)
            .map(|event| Change::Relayed(Box::new(event)))
            .collect())
    }

    pub fn request_progress(&self) {
        let request_union = Some(RequestUnion::ProgressRequest(WatchProgressRequest {}));
        // If the queue is full, a request is on its way already.
        _ = self.requests.try_send(WatchRequest { request_union });
    }

    /// After a read that had to wait, asks for progress until the upstream gets further, or `deadline`.
    pub async fn await_advance(&mut self, deadline: Instant) {
        let before = self.received;
        while Instant::now() < deadline {
            self.request_progress();
            let retry = Instant::now() + PROGRESS_RETRY;
            while let Ok(response) = timeout_at(retry, self.responses.next()).await {
                self.receive(response);
                if self.received > before || self.ending.is_some() {
                    return;
                }
            }
        }
        self.ending = Some(Ending::Stream(Error::Timeout.into()));
    }

    fn receive(&mut self, response: Option<Result<WatchResponse, Status>>) {
        let response = response.map_or_else(|| Err(ended()), |response| response.map_err(ended_by));
        self.ending = response
            .map_err(Ending::Stream)
            .and_then(|response| self.accept(response))
            .err();
    }

    fn accept(&mut self, response: WatchResponse) -> Result<(), Ending> {
        let header = response.header.unwrap_or_default();
        if response.compact_revision != 0 {
            return Err(Ending::TooOld(Revision(response.compact_revision)));
        }
        // What upstream sends is input, so a wrong order ends the stream and not the process.
        let revisions = response.events.iter().map(revision_of);
        let is_in_order = [self.received + 1].into_iter().chain(revisions).is_sorted();
        if response.canceled
            || !is_in_order
            || HistoryId(header.cluster_id) != self.identity
            || response.events.iter().any(|event| event.kv.is_none())
        {
            return Err(Ending::Stream(Error::Unhealthy.into()));
        }
        // etcd leaves out a previous value that it has compacted, and the change looks like a creation.
        let lacks_previous = |event: &&Event| {
            let is_creation = event.kv.as_ref().is_some_and(|kv| kv.version == 1);
            self.wants_previous && !is_creation && event.prev_kv.is_none()
        };
        if let Some(event) = response.events.iter().rfind(lacks_previous) {
            return Err(Ending::TooOld(revision_of(event) + 1));
        }
        // The header of a response with events may be ahead of them.
        let through = response
            .events
            .last()
            .map_or(Revision(header.revision), revision_of);
        self.received = self.received.max(through);
        self.unread = response.events.into();
        Ok(())
    }
}

fn revision_of(event: &Event) -> Revision {
    Revision(event.kv.as_ref().map_or(0, |kv| kv.mod_revision))
}
