//! Notices that the member which has a waiting call is cut off from a store that goes on without it.
//!
//! Such a member still answers pings, and etcd ends only streams when it has no leader. So an empty
//! watch stream stands beside the call.

use std::time::Duration;

use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::WatchRequest;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tonic::transport::Channel;

use crate::backend::Backend;
use crate::route::Route;

/// Before each stream, so that a call which is answered soon needs none.
const PAUSE: Duration = Duration::from_secs(1);

/// Completes once the server behind `channel` has had no leader, both before and after the store
/// answered this process. While the whole store has none, a waiter keeps its place.
pub async fn awaited(backend: &impl Backend, channel: Channel) {
    loop {
        tokio::time::sleep(PAUSE).await;
        if loses_leader(channel.clone()).await
            && backend.barrier_for_watches().await.is_ok()
            && let Ok(true) = tokio::time::timeout(PAUSE, loses_leader(channel.clone())).await
        {
            return;
        }
    }
}

/// False if the stream ends for any other reason.
async fn loses_leader(channel: Channel) -> bool {
    let mut request = tonic::Request::new(futures::stream::pending::<WatchRequest>());
    let route = Route {
        needs_leader: true,
        ..Route::default()
    };
    route.write_to(request.metadata_mut().as_mut());
    let mut client = WatchClient::new(channel);
    let ending = async { client.watch(request).await?.into_inner().message().await };
    ending.await.is_err_and(|it| Error::NoLeader.is(&it))
}
