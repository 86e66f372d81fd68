//! A server between a cache and its store, which answers some calls itself.

use std::ops::ControlFlow::{self, Break, Continue};

use futures::future::{BoxFuture, ready};
use futures::{FutureExt, stream};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;
use tidemark_mirror::restores::{Mark, NOTE_KEY, Note};
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::{RangeRequest, StatusRequest};
use tokio::net::TcpListener;
use tonic::Status;
use tonic::body::Body;
use tonic::codec::EncodeBody;
use tonic::transport::Channel;
use tonic_prost::ProstEncoder;
use tower::ServiceExt;

use super::{Cluster, Etcd, Node, eventually, tidemark, until};

/// How many streams it allows on one connection.
pub const MAX_STREAMS: u32 = 200;

const STATUS: &str = "/etcdserverpb.Maintenance/Status";

pub type Answer = BoxFuture<'static, http::Response<Body>>;

/// Starts a cache behind a server that passes calls on to the store, unless `answer` takes them.
pub async fn start_cache_behind(
    cluster: &mut Cluster,
    arguments: &[&str],
    answer: impl Fn(http::Request<Body>) -> ControlFlow<Answer, http::Request<Body>>
    + Clone
    + Send
    + 'static,
) {
    let url = go_between(cluster, answer).await;
    cluster.add_cache(&url, arguments).start();
}

/// Starts such a server, and returns its URL.
pub async fn go_between(
    cluster: &Cluster,
    answer: impl Fn(http::Request<Body>) -> ControlFlow<Answer, http::Request<Body>>
    + Clone
    + Send
    + 'static,
) -> String {
    let store = &cluster.stores[0];
    let (security, behind) = (cluster.administrator.load().unwrap(), store.url.clone());
    let listener = TcpListener::bind((store.ip, 0)).await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let (socket, _) = listener.accept().await.unwrap();
            socket.set_nodelay(true).unwrap();
            // On one shared connection, a cache's probes would time out behind its own bulk reads.
            let (channel, answer) = (Etcd::new(&security, &behind).channel, answer.clone());
            let service = hyper::service::service_fn(move |request: http::Request<Incoming>| {
                let (own, channel) = (answer(request.map(Body::new)), channel.clone());
                async move {
                    match own {
                        Break(answer) => Ok(answer.await),
                        Continue(request) if request.uri().path() == STATUS => {
                            Ok(status_of_etcd(channel).await)
                        }
                        Continue(request) => channel.oneshot(request).await,
                    }
                }
            });
            let mut server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            server.max_concurrent_streams(MAX_STREAMS);
            tokio::spawn(server.serve_connection(TokioIo::new(socket), service));
        }
    });
    url
}

/// The store's status, with the Raft index of an etcd that has counted its revisions from 1. The
/// store's own index would pass for that of a restored etcd.
async fn status_of_etcd(channel: Channel) -> http::Response<Body> {
    let mut status = match MaintenanceClient::new(channel)
        .status(StatusRequest {})
        .await
    {
        Ok(status) => status.into_inner(),
        Err(failure) => return failure.into_http(),
    };
    status.raft_index = status.header.unwrap().revision as u64 + 3;
    // A cache would note each new term, and so take a revision at a moment that no test controls.
    status.raft_term = 0;
    answer_with(status)
}

/// The answer that consists of `message`.
pub fn answer_with(message: impl prost::Message + 'static) -> http::Response<Body> {
    answer_with_all([message])
}

/// The answer that consists of `messages`.
pub fn answer_with_all<const N: usize>(
    messages: [impl prost::Message + 'static; N],
) -> http::Response<Body> {
    let message = stream::iter(messages.map(Ok));
    let encoder = ProstEncoder::new(Default::default());
    let body = EncodeBody::new_server(encoder, message, None, Default::default(), None);
    let response = http::Response::builder().header("content-type", "application/grpc");
    response.body(Body::new(body)).unwrap()
}

/// Refuses a call with `status`.
pub fn refuse<T>(status: Status) -> ControlFlow<Answer, T> {
    Break(ready(status.into_http()).boxed())
}

/// One store, and a cache that takes it for etcd, since none of Tidemark's own calls reach it. An
/// older disk is then what a restored etcd is: another history under the same identity.
pub async fn start_as_if_on_etcd(cache_arguments: &[&str]) -> Cluster {
    let mut cluster = Cluster::start(1, 0).await;
    start_cache_behind(&mut cluster, cache_arguments, |request| {
        match request.uri().path().starts_with("/tidemark.") {
            true => refuse(Status::unimplemented("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    cluster
}

/// Runs `tidemark accept-restore` on a store that passes for etcd, and waits until its caches have heard.
pub async fn accept_restore(cluster: &Cluster) {
    let as_etcd = go_between(cluster, Continue).await;
    (tidemark(["accept-restore", "--etcd-servers", &as_etcd]).await).success();
    for cache in &cluster.caches {
        let is_trusting = async || cache.metric("tidemark_cache_revisions_refused").await == 0.0;
        until("the acceptance", is_trusting).await;
    }
}

/// Gives a store that is to pass for etcd the note that an earlier cache would have left. A cache with
/// `--stateless` then takes no revision for its own, and trusts the store's own status too.
pub async fn leave_note(store: &Node) {
    let etcd = store.patient_etcd();
    let any = RangeRequest {
        key: "any".into(),
        ..Default::default()
    };
    let at = eventually("a read", async || {
        etcd.try_range(any.clone()).await.ok()?.header
    })
    .await;
    let note = Note {
        mark: Mark {
            cluster_id: at.cluster_id,
            raft_index: 0,
            revision: at.revision,
        },
        is_renewed: true,
        ..Note::default()
    };
    let (key, note) = (
        str::from_utf8(&NOTE_KEY).unwrap().to_owned(),
        json!(note).to_string(),
    );
    etcd.put_eventually(&key, &note).await;
}
