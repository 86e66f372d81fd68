//! One etcd watch on one member, reduced to what it proves: changes, and how far they are complete.

use anyhow::{Context, bail, ensure};
use futures::channel::mpsc;
use tidemark_history::{HistoryId, KeyRange, Revision};
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    WatchCreateRequest, WatchProgressRequest, WatchRequest, WatchResponse,
};
use tidemark_proto::mvccpb::{Event, KeyValue};
use tonic::Streaming;
use tonic::codec::CompressionEncoding;

use super::members::Member;
use super::revision_in;

pub struct Watch {
    requests: mpsc::Sender<WatchRequest>,
    responses: Streaming<WatchResponse>,
    identity: HistoryId,
    /// Every event up to this revision has been returned.
    through: Revision,
}

pub enum Update {
    /// All changes since the last update, up to `through`. Progress alone has none.
    Changes {
        changes: Vec<Change>,
        through: Revision,
    },
    /// The member has no events from before this revision.
    Compacted(Revision),
}

pub struct Change {
    pub version: KeyValue,
    pub previous: Option<KeyValue>,
}

impl Watch {
    /// Watches `range` for the changes after `after`.
    pub async fn open(
        member: &Member,
        range: &KeyRange,
        identity: HistoryId,
        after: Revision,
        prev_kv: bool,
    ) -> anyhow::Result<Self> {
        let (key, range_end) = range.to_etcd();
        let create = WatchCreateRequest {
            key,
            range_end,
            start_revision: (after + 1).0,
            prev_kv,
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
        let mut client = WatchClient::new(member.connect().await?)
            .max_decoding_message_size(usize::MAX)
            .accept_compressed(CompressionEncoding::Zstd);
        let responses = client.watch(request).await?.into_inner();
        Ok(Self {
            requests,
            responses,
            identity,
            through: after,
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

    /// The next response that adds anything. Cancelling it loses nothing.
    pub async fn next(&mut self) -> anyhow::Result<Update> {
        loop {
            let response = self.responses.message().await?.context("the watch ended")?;
            let header_revision = revision_in(response.header.as_ref(), self.identity)?;
            if response.compact_revision > 0 {
                return Ok(Update::Compacted(Revision(response.compact_revision)));
            }
            if response.canceled {
                bail!("the watch was cancelled: {}", response.cancel_reason);
            }
            // Only in a progress notification does the header say what has been delivered.
            if response.events.is_empty() && !response.created && header_revision > self.through {
                self.through = header_revision;
                return Ok(Update::Changes {
                    changes: Vec::new(),
                    through: self.through,
                });
            }
            if !response.events.is_empty() {
                return self.check_order(response.events);
            }
        }
    }

    fn check_order(&mut self, events: Vec<Event>) -> anyhow::Result<Update> {
        // A response holds whole revisions, so its first is above the last one's.
        let mut lowest = self.through + 1;
        let mut changes = Vec::with_capacity(events.len());
        for Event { kv, prev_kv, .. } in events {
            let version = kv.context("an event has no key")?;
            let revision = Revision(version.mod_revision);
            ensure!(
                revision >= lowest,
                "revision {revision} arrived when {lowest} or later was due"
            );
            lowest = revision;
            changes.push(Change {
                version,
                previous: prev_kv,
            });
        }
        self.through = lowest;
        Ok(Update::Changes {
            changes,
            through: self.through,
        })
    }
}
