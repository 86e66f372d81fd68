//! The only write that a cache makes by itself: one that gives the store a revision in which no
//! object changed. Any watch can resume from such a revision.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_kube::own_keys;
use tidemark_mirror::{Mirror, Need, View};
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{Compare, PutRequest, RequestOp, TxnRequest};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::HttpApi;
use crate::timing::{ADVANCE_GRACE, ADVANCE_TIMEOUT};

/// It has no slash, so it lies in no collection, whatever the prefix is.
const KEY: Bytes = tidemark_kv::ADVANCE_KEY;

/// Gathers all the readers' wishes for such a revision, so that one write serves them all.
pub struct Advancer {
    /// A cache with only the Kubernetes API has none, and writes nothing.
    mirror: Option<Arc<Mirror>>,
    /// The highest revision that a reader has asked to get past since the last write began.
    wanted: Mutex<Option<Revision>>,
    asked: Notify,
    is_failing: AtomicBool,
}

impl Advancer {
    pub fn new(mirror: Option<Arc<Mirror>>) -> Self {
        Self {
            is_failing: mirror.is_none().into(),
            mirror,
            wanted: Mutex::default(),
            asked: Notify::new(),
        }
    }

    /// Asks for a revision after `revision` that any watch can resume from. If the attempt works,
    /// that revision shows up in the mirror.
    pub fn request_past(&self, revision: Revision) {
        let mut wanted = self.wanted.lock();
        *wanted = wanted.max(Some(revision));
        self.asked.notify_one();
    }

    /// Whether the latest attempt failed.
    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Relaxed)
    }

    /// Returns once the store's newest revision is one that any watch can resume from, or is later
    /// than it was. It gives up after [`ADVANCE_TIMEOUT`].
    pub async fn leave_split_revision(&self) {
        let leaving = async {
            let mirror = self.mirror.as_ref()?;
            let head = mirror.fresh_view(Need::Changes).await.ok()?.revision();
            // A mirror that has just started does not know the events of its first revision yet.
            if !is_single_change(&*mirror.reach_back(head - 1).await, head) {
                self.request_past(head);
                (!self.is_failing()).then_some(())?;
                let history = mirror.history();
                history.wait_until(|view| view.revision() > head).await;
            }
            Some(())
        };
        _ = timeout(ADVANCE_TIMEOUT, leaving).await;
    }

    /// Makes the writes that readers ask for, one at a time and with a pause after each. One that
    /// fails is tried again until it works.
    pub async fn run(self: Arc<Self>) {
        let (mut failures, mut failed) = (0_u64, None);
        loop {
            match failed {
                // Watches hold nothing back after a failure, so no reader may ever ask again.
                Some(_) => _ = timeout(ADVANCE_TIMEOUT, self.asked.notified()).await,
                None => self.asked.notified().await,
            }
            let wanted = self.wanted.lock().take().max(failed);
            let Some((revision, mirror)) = wanted.zip(self.mirror.as_ref()) else {
                continue;
            };
            let attempt = timeout(ADVANCE_TIMEOUT, get_past(mirror, revision)).await;
            let outcome = attempt.unwrap_or_else(|elapsed| Err(elapsed.into()));
            self.is_failing.store(outcome.is_err(), Relaxed);
            failed = outcome.is_err().then_some(revision);
            if let Err(error) = outcome {
                failures += 1;
                if failures.is_power_of_two() {
                    tracing::warn!(%error, failures, key = ?KEY, "cannot write the key that ends a revision of several events; watches from that revision must list again");
                }
            }
            sleep(ADVANCE_GRACE).await;
        }
    }
}

impl HttpApi {
    /// The key that caches write by themselves. It holds no data.
    pub const ADVANCE_KEY: Bytes = KEY;

    /// Whether caches write `key` by themselves. It then holds none of the users' data.
    pub fn is_own_key(key: &[u8]) -> bool {
        *key == *KEY || own_keys::is_own(key)
    }
}

/// Whether `view` shows that `revision` changed at most one key.
pub fn is_single_change(view: &View, revision: Revision) -> bool {
    let is_known = view.floor < revision && revision <= view.revision();
    is_known && view.events(revision - 1, revision).len() <= 1
}

async fn get_past(mirror: &Mirror, revision: Revision) -> anyhow::Result<()> {
    // The store may be further already, through writes that the mirror has not heard of. If there
    // are fewer than two events for each later revision, one of those revisions has at most one.
    let view = mirror.fresh_view(Need::Changes).await?;
    let (after, head) = (revision.max(view.floor), view.revision());
    if (view.events(after, head).len() as i64) < 2 * (head.0 - after.0) {
        return Ok(());
    }
    drop(view);
    // The comparison lets all caches make do with the first one's write.
    let not_written_since = Compare {
        key: KEY,
        target: CompareTarget::Mod.into(),
        result: CompareResult::Less.into(),
        target_union: Some(TargetUnion::ModRevision(after.0 + 1)),
        ..Compare::default()
    };
    let put = RequestPut(PutRequest {
        key: KEY,
        ..PutRequest::default()
    });
    let write = TxnRequest {
        compare: vec![not_written_since],
        success: vec![RequestOp { request: Some(put) }],
        failure: Vec::new(),
    };
    mirror.txn(write).await?;
    // A mirror hears of a write outside its keys only when it asks.
    mirror.fresh_view(Need::Changes).await?;
    Ok(())
}
