//! Events are served with no declaration, unless a kube-apiserver writes to the same store. It may
//! keep its Events in another, and an empty list would then be a wrong answer.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tidemark_kube::Status;
use tidemark_proto::etcdserverpb::RangeRequest;
use tokio::time::{Instant, timeout};

use super::Call;
use super::store::Store;

/// Every kube-apiserver creates this key as it starts, and nothing else does.
const MARK_OF_KUBE_APISERVER: &str = "ranges/servicenodeports";
/// The store is asked at most this often, however many clients read Events.
const CHECK_PERIOD: Duration = Duration::from_secs(2);

/// Whether the store had that key when it last answered. Any waiter drives it, so a read that is
/// waiting for its turn on a core holds up no other.
type Answer = Shared<BoxFuture<'static, Option<bool>>>;

/// The latest question to the store, and when it was asked.
#[derive(Default)]
pub struct KubeApiserverCheck(Mutex<Option<(Instant, Answer)>>);

impl KubeApiserverCheck {
    fn answer(&self, store: &Arc<dyn Store>, root: &str) -> Answer {
        let mut latest = self.0.lock();
        let outdated = latest.take_if(|(asked, _)| asked.elapsed() >= CHECK_PERIOD);
        let (_, answer) = latest.get_or_insert_with(|| {
            let (store, earlier) = (store.clone(), outdated.and_then(|(_, it)| *it.peek()?));
            let request = RangeRequest {
                key: [root, MARK_OF_KUBE_APISERVER].concat().into(),
                count_only: true,
                ..RangeRequest::default()
            };
            let asking = async move {
                match timeout(CHECK_PERIOD, store.mirror()?.range(request)).await {
                    Ok(Ok(found)) => Some(found.count > 0),
                    _ => earlier,
                }
            };
            (Instant::now(), asking.boxed().shared())
        });
        answer.clone()
    }
}

impl Call {
    /// Call for a read or a write of Events that nobody has declared.
    pub(super) async fn require_events_in_store(&self, root: &str) -> Result<(), Status> {
        match self
            .api
            .kube_apiserver_check
            .answer(&self.api.store, root)
            .await
        {
            Some(false) => Ok(()),
            Some(true) => {
                self.api.prove_definitions(&self.definitions).await?;
                Err(Status::not_served(
                    "a kube-apiserver uses this store, and may keep its Events in another. If it keeps them here, declare events with `tidemark collections apply`",
                ))
            }
            None => Err(self.retry_later("the cache cannot reach the store")),
        }
    }
}
