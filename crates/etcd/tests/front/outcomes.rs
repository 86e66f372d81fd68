//! What a plain call to upstream makes of each way to fail, and when it is sent again.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use async_trait::async_trait;
use http_body_util::BodyExt;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tidemark_etcd::{Error, Lane, Target, Upstream, WriteError};
use tidemark_kv::StoreKind::{self, Etcd, Tidemark};
use tidemark_net::not_serving;
use tonic::body::Body;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};

type Answer = Result<http::Response<Body>, h2::Error>;

struct OneServer(StoreKind, Channel);

#[async_trait]
impl Upstream for OneServer {
    fn store_kind(&self) -> StoreKind {
        self.0
    }
    fn target(&self, _: Lane<'_>) -> Option<Target> {
        Some(self.1.clone().into())
    }
    async fn find_another(&self) {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
}

/// Writes to a server that reads each request, and then gives `answer`. Also says how many it read.
async fn write(store: StoreKind, answer: fn() -> Answer) -> (WriteError, usize) {
    let received = Arc::new(AtomicUsize::new(0));
    let count = received.clone();
    let service =
        hyper::service::service_fn(move |request: http::Request<hyper::body::Incoming>| {
            let count = count.clone();
            async move {
                request.into_body().collect().await.unwrap();
                count.fetch_add(1, SeqCst);
                answer()
            }
        });
    let connect = tower::service_fn(move |_| {
        let (near, far) = tokio::io::duplex(1 << 16);
        let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        tokio::spawn(server.serve_connection(TokioIo::new(far), service.clone()));
        std::future::ready(std::io::Result::Ok(TokioIo::new(near)))
    });
    let channel = Endpoint::from_static("http://upstream").connect_with_connector_lazy(connect);
    let upstream: &dyn Upstream = &OneServer(store, channel);
    let failure = upstream.txn(Default::default()).await.unwrap_err();
    (failure, received.load(SeqCst))
}

fn status(status: impl Into<Status>) -> Answer {
    Ok(status.into().into_http())
}

fn page(code: u16) -> Answer {
    let page = Body::new("<html>".to_owned());
    Ok(http::Response::builder().status(code).body(page).unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_reset_stream_proves_nothing() {
    for store in [Etcd, Tidemark] {
        let outcome = write(store, || Err(h2::Reason::REFUSED_STREAM.into())).await;
        assert!(
            matches!(outcome, (WriteError::Unknown(_), 1)),
            "{outcome:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_the_server_has_not_taken_is_sent_again() {
    let outcome = write(Tidemark, || status(not_serving("it is stopping"))).await;
    assert!(
        matches!(outcome, (WriteError::NotSent(_), 2..)),
        "{outcome:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn only_a_verdict_of_the_store_is_a_refusal() {
    let outcome = write(Tidemark, || status(Error::NoSpace)).await;
    assert!(
        matches!(outcome, (WriteError::Refused(_), 1)),
        "{outcome:?}"
    );
    for outcome in [
        write(Etcd, || status(Error::NoSpace)).await,
        write(Etcd, || status(Error::NoLeader)).await,
        write(Tidemark, || status(Error::Timeout)).await,
    ] {
        assert!(
            matches!(outcome, (WriteError::Unknown(_), 1)),
            "{outcome:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_proxys_page_gets_the_code_that_grpc_prescribes() {
    for (outcome, code) in [
        (write(Tidemark, || page(503)).await, Code::Unavailable),
        (write(Tidemark, || page(403)).await, Code::PermissionDenied),
        (write(Tidemark, || page(200)).await, Code::Unknown),
    ] {
        assert_eq!(outcome.0.status().code(), code);
        assert!(
            matches!(outcome, (WriteError::Unknown(_), 1)),
            "{outcome:?}"
        );
    }
}
