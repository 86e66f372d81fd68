//! One etcd watch on one member, reduced to what it proves: changes, and how far they are complete.

use anyhow::{Context, bail, ensure};
use futures::channel::mpsc;
use tidemark_history::{HistoryId, KeyRange, Revision};
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    WatchCreateRequest, WatchProgressRequest, WatchRequest, WatchResponse,
};
use tidemark_proto::mvccpb::event::EventType;
use tidemark_proto::mvccpb::{Event, KeyValue};
use tokio::time::Instant;
use tonic::Streaming;
use tonic::codec::CompressionEncoding;
use tonic::transport::Channel;

use super::revision_in;
use super::unsuitable::check_live;
use crate::change::RawEvent;
use crate::timing::{HUGE_REVISION_PATIENCE, PROGRESS_RETRY};

/// A revision that replaces more than this, such as a mass delete, is not taken with its previous
/// versions. Sending those would take far longer than starting again after it.
const MAX_REPLACED_BYTES: usize = 64 << 20;
/// While reads wait for it, neither is one that replaces more than this and is slow to arrive.
const MAX_SLOWLY_REPLACED_BYTES: usize = 4 << 20;

pub struct Watch {
    /// Whether events bring the versions that they replaced.
    pub with_previous: bool,
    /// Whether reads wait for its events.
    pub is_awaited: bool,
    requests: mpsc::Sender<WatchRequest>,
    responses: Streaming<WatchResponse>,
    identity: HistoryId,
    /// Every event up to this revision has been returned.
    through: Revision,
    /// The events of a later revision that the next fragment may add to.
    unfinished: Vec<RawEvent>,
    /// The length of the values that the events of the latest revision replaced.
    replaced_bytes: usize,
    /// When the first of those events arrived.
    revision_began: Instant,
}

pub enum Update {
    /// All events since the last update, up to `through`. Progress alone has none.
    Events {
        events: Vec<RawEvent>,
        through: Revision,
    },
    /// The events from before this revision cannot be had.
    Compacted(Revision),
}

impl Watch {
    /// Watches `keys` for the changes after `after`.
    pub async fn open(
        channel: Channel,
        keys: &KeyRange,
        identity: HistoryId,
        after: Revision,
        with_previous: bool,
    ) -> anyhow::Result<Self> {
        let (key, range_end) = keys.to_etcd();
        let create = WatchCreateRequest {
            key,
            range_end,
            start_revision: (after + 1).0,
            prev_kv: with_previous,
            // etcd puts up to a thousand revisions in one response, and fails if that passes 2 GiB.
            fragment: true,
            ..WatchCreateRequest::default()
        };
        let (mut requests, outgoing) = mpsc::channel(2);
        requests.try_send(WatchRequest {
            request_union: Some(RequestUnion::CreateRequest(create)),
        })?;
        let mut request = tonic::Request::new(outgoing);
        request
            .metadata_mut()
            .insert("hasleader", "true".try_into()?);
        let mut client = WatchClient::new(channel)
            .max_decoding_message_size(usize::MAX)
            .accept_compressed(CompressionEncoding::Zstd);
        let responses = client.watch(request).await?.into_inner();
        Ok(Self {
            with_previous,
            is_awaited: false,
            requests,
            responses,
            identity,
            through: after,
            unfinished: Vec::new(),
            replaced_bytes: 0,
            revision_began: Instant::now(),
        })
    }

    /// Asks how far the watch is complete. etcd may drop the request, so the caller repeats it.
    pub fn request_progress(&mut self) {
        let request = Some(RequestUnion::ProgressRequest(WatchProgressRequest {}));
        // A full queue already holds such a request, and a closed one shows in `next`.
        _ = self.requests.try_send(WatchRequest {
            request_union: request,
        });
    }

    /// How many events have arrived of a revision that is not complete yet.
    pub fn held_events(&self) -> usize {
        self.unfinished.len()
    }

    /// Like [`Watch::next`], but keeps asking for progress. On a quiet range, only that shows that
    /// no more events are coming.
    pub async fn next_or_progress(&mut self) -> anyhow::Result<Update> {
        loop {
            self.request_progress();
            if let Ok(update) = tokio::time::timeout(PROGRESS_RETRY, self.next()).await {
                return update;
            }
        }
    }

    /// The next response that adds anything. Cancelling it loses nothing.
    pub async fn next(&mut self) -> anyhow::Result<Update> {
        loop {
            if let Some(huge) = self.unfinished.last().filter(|_| self.replaces_too_much()) {
                return Ok(Update::Compacted(Revision(huge.version.mod_revision) + 1));
            }
            let response = self.responses.message().await?.context("the watch ended")?;
            let header_revision = revision_in(response.header.as_ref(), self.identity)?;
            if response.compact_revision > 0 {
                return Ok(Update::Compacted(Revision(response.compact_revision)));
            }
            if response.canceled {
                bail!("the watch was cancelled: {}", response.cancel_reason);
            }
            let through = match self.take_in_order(response.events)? {
                Some(last) if response.fragment => last - 1,
                Some(last) => last,
                // Only in a progress notification does the header say what has been delivered.
                None if !response.created && self.unfinished.is_empty() => header_revision,
                None => continue,
            };
            if through > self.through {
                self.through = through;
                let whole =
                    (self.unfinished).partition_point(|it| it.version.mod_revision <= through.0);
                let later = self.unfinished.split_off(whole);
                let events = std::mem::replace(&mut self.unfinished, later);
                return Ok(Update::Events { events, through });
            }
        }
    }

    fn replaces_too_much(&self) -> bool {
        self.replaced_bytes
            > match self.is_awaited && self.revision_began.elapsed() > HUGE_REVISION_PATIENCE {
                true => MAX_SLOWLY_REPLACED_BYTES,
                false => MAX_REPLACED_BYTES,
            }
    }

    /// Adds a response's events to those that are held, and returns the revision of its last.
    fn take_in_order(&mut self, events: Vec<Event>) -> anyhow::Result<Option<Revision>> {
        let mut last = None;
        for event in events {
            let (kind, prev_kv) = (event.r#type(), event.prev_kv);
            let mut version = event.kv.context("an event has no key")?;
            match kind {
                EventType::Put => check_live(&version)?,
                EventType::Delete => {
                    version = KeyValue {
                        key: version.key,
                        mod_revision: version.mod_revision,
                        ..KeyValue::default()
                    }
                }
            }
            prev_kv.iter().try_for_each(check_live)?;
            let held = self
                .unfinished
                .last()
                .map(|it| Revision(it.version.mod_revision));
            let (revision, lowest) = (
                Revision(version.mod_revision),
                held.unwrap_or(self.through + 1),
            );
            ensure!(
                revision >= lowest,
                "revision {revision} arrived when {lowest} or later was due"
            );
            if held != Some(revision) {
                (self.replaced_bytes, self.revision_began) = (0, Instant::now());
            }
            self.replaced_bytes += prev_kv.as_ref().map_or(0, |old| old.value.len());
            last = Some(revision);
            self.unfinished.push(RawEvent {
                version,
                previous: prev_kv.map(Box::new),
            });
        }
        Ok(last)
    }
}
