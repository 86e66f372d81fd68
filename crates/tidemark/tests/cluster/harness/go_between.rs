//! A server between a cache and its store, which answers some calls itself.

use std::ops::ControlFlow::{self, Break, Continue};

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpListener;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use super::{Cluster, Etcd};

/// How many streams it allows on one connection.
pub const MAX_STREAMS: u32 = 200;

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
