//! A watch that shows that etcd is still the same process.
//!
//! An HTTP/2 proxy keeps a connection open while etcd restarts, but it has to end this stream. That end
//! comes before the answer to any later call on the connection.

use futures::FutureExt;
use futures::channel::mpsc;
use tidemark_history::KeyRange;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_create_request::FilterType;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    ResponseHeader, WatchCreateRequest, WatchProgressRequest, WatchRequest, WatchResponse,
};
use tokio::time::Instant;
use tonic::Streaming;
use tonic::transport::Channel;

use crate::timing::SENTINEL_KEEP_ALIVE;
use crate::upstream::absent_key;

pub struct Sentinel {
    requests: mpsc::Sender<WatchRequest>,
    responses: Streaming<WatchResponse>,
    last_request: Instant,
    /// The member that holds the watch, or zero. The watch says nothing about any other.
    member_id: u64,
    /// How far that member had come when the watch was created.
    pub first_revision: i64,
}

impl Sentinel {
    /// Returns once the server has answered on it.
    pub async fn open(channel: Channel, keys: &KeyRange) -> tonic::Result<Self> {
        let create = WatchCreateRequest {
            key: absent_key(keys),
            filters: vec![FilterType::Noput.into(), FilterType::Nodelete.into()],
            ..WatchCreateRequest::default()
        };
        let (mut requests, outgoing) = mpsc::channel(1);
        let request_union = Some(RequestUnion::CreateRequest(create));
        (requests.try_send(WatchRequest { request_union })).expect("the queue is empty");
        let mut responses = WatchClient::new(channel)
            .watch(outgoing)
            .await?
            .into_inner();
        let created = responses.message().await?;
        let header = created.and_then(|it| it.header).unwrap_or_default();
        Ok(Self {
            requests,
            responses,
            last_request: Instant::now(),
            member_id: header.member_id,
            first_revision: header.revision,
        })
    }

    /// Whether an answer with this header comes from the watch's member.
    pub fn is_at_member(&self, header: ResponseHeader) -> bool {
        self.member_id != 0 && self.member_id == header.member_id
    }

    /// Whether an answer with this header is known to come from another member than the watch's.
    pub fn is_at_other_member(&self, header: ResponseHeader) -> bool {
        ![0, header.member_id].contains(&self.member_id) && header.member_id != 0
    }

    /// Looks at what has arrived, and waits for nothing.
    pub fn has_ended(&mut self) -> bool {
        if self.last_request.elapsed() > SENTINEL_KEEP_ALIVE {
            self.last_request = Instant::now();
            let request_union = Some(RequestUnion::ProgressRequest(WatchProgressRequest {}));
            _ = self.requests.try_send(WatchRequest { request_union });
        }
        loop {
            match self.responses.message().now_or_never() {
                None => return false,
                Some(Ok(Some(_))) => {}
                Some(_) => return true,
            }
        }
    }
}
