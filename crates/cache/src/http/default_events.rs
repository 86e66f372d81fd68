//! Events are served with no declaration, unless a kube-apiserver writes to the same store. It may
//! keep its Events in another, and an empty list would then be a wrong answer.

use std::time::Duration;

use tidemark_kube::Status;
use tidemark_proto::etcdserverpb::RangeRequest;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::Call;

/// Every kube-apiserver creates this key as it starts, and nothing else does.
const MARK_OF_KUBE_APISERVER: &str = "ranges/servicenodeports";
/// The store is asked at most this often, however many clients read Events.
const CHECK_PERIOD: Duration = Duration::from_secs(2);

/// When the store was last asked, and whether it had that key when it last answered.
#[derive(Default)]
pub struct KubeApiserverCheck(Mutex<(Option<Instant>, Option<bool>)>);

impl Call {
    /// Call for a read or a write of Events that nobody has declared.
    pub(super) async fn require_events_in_store(&self) -> Result<(), Status> {
        let mut check = self.api.kube_apiserver_check.0.lock().await;
        let (asked, is_marked) = &mut *check;
        if let Some(store) = self.api.store.mirror()
            && asked.is_none_or(|it| it.elapsed() >= CHECK_PERIOD)
        {
            let prefix = &self.read.collection().prefix;
            let root = prefix.strip_suffix("events/").expect("it is the default");
            let request = RangeRequest {
                key: [root, MARK_OF_KUBE_APISERVER].concat().into(),
                count_only: true,
                ..RangeRequest::default()
            };
            if let Ok(Ok(answer)) = timeout(CHECK_PERIOD, store.range(request)).await {
                *is_marked = Some(answer.count > 0);
            }
            *asked = Some(Instant::now());
        }
        match is_marked {
            Some(false) => Ok(()),
            Some(true) => Err(Status::not_served(
                "a kube-apiserver uses this store, and may keep its Events in another. If it keeps them here, declare events with `tidemark collections apply`",
            )),
            None => Err(self.retry_later("the cache cannot reach the store")),
        }
    }
}
