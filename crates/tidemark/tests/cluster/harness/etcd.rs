//! A terse etcd v3 client.

use bytes::Bytes;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use tidemark_net::Security;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::lease_client::LeaseClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::mvccpb::{Event, KeyValue};
use tonic::transport::Channel;
use tonic::{Status, Streaming};

use super::{eventually, patiently, pod, pod_key};

/// The `range_end` that makes a key a prefix.
pub fn prefix_end(prefix: &str) -> Bytes {
    let mut end = prefix.as_bytes().to_vec();
    *end.last_mut().unwrap() += 1;
    end.into()
}

fn bytes(text: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(text.as_ref())
}

/// One connection. Methods named `try_` return the server's error; the others panic on it.
#[derive(Clone)]
pub struct Etcd {
    /// For the generated clients that have no shortcut here.
    pub channel: Channel,
}

impl Etcd {
    /// Connects on first use.
    pub fn new(security: &Security, url: &str) -> Self {
        Self {
            channel: security.dialer().channel(url).unwrap(),
        }
    }

    /// The generated KV client.
    pub fn kv(&self) -> KvClient<Channel> {
        KvClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX)
    }

    /// The generated lease client.
    pub fn lease(&self) -> LeaseClient<Channel> {
        LeaseClient::new(self.channel.clone())
    }

    /// The generated maintenance client.
    pub fn maintenance(&self) -> MaintenanceClient<Channel> {
        MaintenanceClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX)
    }

    /// Writes once, and returns the revision.
    pub async fn try_put(&self, key: &str, value: impl AsRef<[u8]>) -> Result<i64, Status> {
        let request = PutRequest {
            key: bytes(key),
            value: bytes(value),
            ..Default::default()
        };
        Ok(patiently("a put", self.kv().put(request))
            .await?
            .into_inner()
            .header
            .unwrap()
            .revision)
    }

    /// Writes once, and returns the revision.
    pub async fn put(&self, key: &str, value: impl AsRef<[u8]>) -> i64 {
        self.try_put(key, value).await.unwrap()
    }

    /// Writes until it is acknowledged, so perhaps more than once.
    pub async fn put_eventually(&self, key: &str, value: impl AsRef<[u8]>) -> i64 {
        eventually("a put to succeed", async || {
            self.try_put(key, &value).await.ok()
        })
        .await
    }

    /// Writes [`pod`], and returns the revision.
    pub async fn put_pod(&self, name: &str, node: &str) -> i64 {
        self.put(&pod_key(name), pod(name, node).to_string()).await
    }

    /// Writes up to 128 keys in one revision, and returns it.
    pub async fn put_all(&self, pairs: impl IntoIterator<Item = (String, String)>) -> i64 {
        let put = |(key, value): (String, String)| PutRequest {
            key: key.into(),
            value: value.into(),
            ..Default::default()
        };
        let success = pairs
            .into_iter()
            .map(|pair| RequestOp {
                request: Some(Request::RequestPut(put(pair))),
            })
            .collect();
        let response = patiently(
            "a transaction",
            self.kv().txn(TxnRequest {
                success,
                ..Default::default()
            }),
        )
        .await;
        response.unwrap().into_inner().header.unwrap().revision
    }

    /// Grants a lease, and returns its id.
    pub async fn grant(&self, ttl: i64) -> i64 {
        let request = LeaseGrantRequest { id: 0, ttl };
        let granted = patiently("a lease", self.lease().lease_grant(request)).await;
        granted.unwrap().into_inner().id
    }

    /// The TTL that one renewal is answered with.
    pub async fn renew(&self, id: i64) -> Option<i64> {
        let request = futures::stream::iter([LeaseKeepAliveRequest { id }]);
        let mut responses = self
            .lease()
            .lease_keep_alive(request)
            .await
            .ok()?
            .into_inner();
        Some(responses.message().await.ok()??.ttl)
    }

    /// Deletes a key, and returns the revision.
    pub async fn delete(&self, key: &str) -> i64 {
        let request = DeleteRangeRequest {
            key: bytes(key),
            ..Default::default()
        };
        patiently("a delete", self.kv().delete_range(request))
            .await
            .unwrap()
            .into_inner()
            .header
            .unwrap()
            .revision
    }

    /// Any read.
    pub async fn try_range(&self, request: RangeRequest) -> Result<RangeResponse, Status> {
        Ok(patiently("a read", self.kv().range(request))
            .await?
            .into_inner())
    }

    /// A linearizable read of one key's value, as text.
    pub async fn try_get(&self, key: &str) -> Result<Option<String>, Status> {
        let response = self
            .try_range(RangeRequest {
                key: bytes(key),
                ..Default::default()
            })
            .await?;
        Ok(response
            .kvs
            .first()
            .map(|pair| String::from_utf8_lossy(&pair.value).into_owned()))
    }

    /// A linearizable read of one key's value, as text.
    pub async fn get(&self, key: &str) -> Option<String> {
        self.try_get(key).await.unwrap()
    }

    /// A linearizable read of everything under a prefix, and its revision.
    pub async fn list(&self, prefix: &str) -> (Vec<KeyValue>, i64) {
        let request = RangeRequest {
            key: bytes(prefix),
            range_end: prefix_end(prefix),
            ..Default::default()
        };
        let response = self.try_range(request).await.unwrap();
        (response.kvs, response.header.unwrap().revision)
    }

    /// The current revision, read linearizably.
    pub async fn revision(&self) -> i64 {
        self.list("no such prefix").await.1
    }

    /// Discards the history before `revision`.
    pub async fn compact(&self, revision: i64) {
        patiently(
            "a compaction",
            self.kv().compact(CompactionRequest {
                revision,
                physical: true,
            }),
        )
        .await
        .unwrap();
    }

    /// Opens a stream with no watch on it yet.
    pub async fn try_watch_stream(&self) -> Result<Watch, Status> {
        let (requests, sent) = unbounded();
        let mut client =
            WatchClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX);
        Ok(Watch {
            requests,
            responses: patiently("a watch stream", client.watch(sent))
                .await?
                .into_inner(),
        })
    }

    /// Watches a prefix from `start_revision` inclusive, once the server has confirmed it.
    pub async fn watch(&self, prefix: &str, start_revision: i64) -> Watch {
        let mut watch = self.try_watch_stream().await.unwrap();
        watch.create(WatchCreateRequest {
            key: bytes(prefix),
            range_end: prefix_end(prefix),
            start_revision,
            ..Default::default()
        });
        let response = watch.next().await;
        assert!(response.created && !response.canceled, "{response:?}");
        watch
    }
}

/// One watch stream.
pub struct Watch {
    requests: UnboundedSender<WatchRequest>,
    responses: Streaming<WatchResponse>,
}

impl Watch {
    /// Sends any request. If the stream has ended, the next read says why.
    pub fn send(&self, request: RequestUnion) {
        let _ = self.requests.unbounded_send(WatchRequest {
            request_union: Some(request),
        });
    }

    /// Asks for another watch on this stream.
    pub fn create(&self, request: WatchCreateRequest) {
        self.send(RequestUnion::CreateRequest(request));
    }

    /// Asks for a progress notification.
    pub fn request_progress(&self) {
        self.send(RequestUnion::ProgressRequest(WatchProgressRequest {}));
    }

    /// The next response, the end of the stream, or its error.
    pub async fn try_next(&mut self) -> Result<Option<WatchResponse>, Status> {
        patiently("a watch response", self.responses.message()).await
    }

    /// The next response.
    pub async fn next(&mut self) -> WatchResponse {
        self.try_next()
            .await
            .unwrap()
            .expect("the watch stream ended")
    }

    /// Reads until it has at least `count` events, and fails if the watch is cancelled.
    pub async fn events(&mut self, count: usize) -> Vec<Event> {
        let mut events = Vec::new();
        while events.len() < count {
            let response = self.next().await;
            assert!(!response.canceled, "{response:?}");
            events.extend(response.events);
        }
        events
    }
}
