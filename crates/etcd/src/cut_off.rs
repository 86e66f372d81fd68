//! Notices that the member which has a waiting call is cut off from a store that goes on without it.
//!
//! Such a member still answers pings, and etcd ends only streams when it has no leader. So an empty
//! watch stream stands beside the call.

use std::time::Duration;

use tidemark_kv::Error;
use tidemark_net::{NOT_SERVING, held_open};
use tidemark_proto::etcdserverpb::WatchRequest;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

use crate::backend::Backend;
use crate::route::Route;

/// Before each stream, so that a call which is answered soon needs none.
const PAUSE: Duration = Duration::from_secs(1);
/// After an outage, members hear of the new leader one by one. This is ample for the last.
const GRACE: Duration = Duration::from_secs(5);

/// Completes once the server behind `channel` has no leader, [`GRACE`] after the store answered this
/// process. While the whole store has none, a waiter keeps its place.
pub async fn awaited(backend: &impl Backend, channel: Channel) {
    loop {
        sleep(PAUSE).await;
        if !loses_leader(channel.clone()).await || backend.barrier_for_watches().await.is_err() {
            continue;
        }
        sleep(GRACE).await;
        // The store may have lost its leader again meanwhile, so it must answer without a wait.
        let is_left_out = async {
            backend.barrier_for_watches().await.is_ok() && loses_leader(channel.clone()).await
        };
        if let Ok(true) = timeout(PAUSE, is_left_out).await {
            return;
        }
    }
}

/// A stalled disk counts too. False if the stream ends for any other reason.
async fn loses_leader(channel: Channel) -> bool {
    let (requests, _open) = held_open(None::<WatchRequest>);
    let mut request = tonic::Request::new(requests);
    let route = Route {
        needs_leader: true,
        ..Route::default()
    };
    route.write_to(request.metadata_mut().as_mut());
    let mut client = WatchClient::new(channel);
    let ending = async { client.watch(request).await?.into_inner().message().await };
    ending
        .await
        .is_err_and(|it| Error::NoLeader.is(&it) || it.message().starts_with(NOT_SERVING))
}
