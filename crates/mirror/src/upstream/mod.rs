//! Everything that the mirror asks of the servers behind it.
//!
//! All of it works over plain etcd v3. Tidemark's own servers also have quicker calls, and a server
//! that answers one with `Unimplemented` is asked in the plain way.

mod backfill;
mod catch_up;
mod etcd_past;
mod feed;
mod gap;
mod intake;
mod lag;
mod members;
mod old_states;
mod past_sizes;
mod peers;
mod refill;
mod replaced;
mod retry;
mod source;
mod targets;
mod transfer;
mod unsuitable;
mod versions;
mod watch;

pub use backfill::{Backfill, Found, Past};
pub use etcd_past::{MAX_GAP_DISTANCE, MAX_REVISIONS, PastReader};
pub use feed::{Batch, Compacted};
pub use intake::intake;
pub use members::{Answer, Followed, Members, RollCall, Server, ServerId, is_broken};
pub use old_states::OldStates;
pub use past_sizes::PastSizes;
pub use peers::{PeerPort, SHARING_PATH, WrongCopyAlarm, audit_copy, keep_offered};
pub use refill::{Copy, refill};
pub use replaced::ReplacedVersions;
pub use retry::{Failures, Patience};
pub use transfer::Transfer;
pub use unsuitable::{check_members, check_version};
pub use versions::{ranges_at, versions_at};
pub use watch::{Update, Watch, WatchOptions};

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Reader, Revision};
use tidemark_kube::Catalog;
use tidemark_net::Dialer;
use tokio::time::Instant;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::index::{Index, View};
use crate::proof::Proof;
use crate::restores::Restores;
use crate::slices::Slices;
use crate::throttle::Congestion;
use crate::{Keeper, Metrics, Settings};

/// What all that reads from upstream has to go by. Whatever it reads, it returns: only the ingest
/// writes the history.
pub struct Upstream {
    pub settings: Settings,
    pub definitions: Keeper,
    /// Until the first probe is answered it shows a window of no history, which is never served.
    pub history: Reader<Index>,
    pub members: Members,
    pub peers: peers::PeerCaches,
    pub proof: Proof,
    pub(crate) restores: Restores,
    pub congestion: Mutex<Congestion>,
    pub etcd_depth: etcd_past::Depth,
    /// The present backfill has found that upstream lacks the events up to here.
    pub compacted: Mutex<Revision>,
    pub metrics: Metrics,
    /// The size of the state that the refill is reading, if upstream has said.
    expected_bytes: AtomicUsize,
}

impl Upstream {
    /// `home` is the position of the member that it returns to.
    pub fn new(
        settings: Settings,
        history: Reader<Index>,
        slices: Arc<Slices>,
        dialer: Dialer,
        home: usize,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let proof = Proof::new(settings.max_waiting_reads);
        let followed = Followed::nothing(proof.probe_wanted.clone());
        Ok(Self {
            members: Members::new(&settings, history.clone(), slices, dialer, home, followed)?,
            peers: peers::PeerCaches::default(),
            proof,
            restores: Restores::new(seed),
            definitions: Keeper::new(&settings, history.view().indexes.catalog.clone()),
            settings,
            history,
            congestion: Mutex::default(),
            etcd_depth: etcd_past::Depth::default(),
            compacted: Mutex::default(),
            metrics: Metrics::default(),
            expected_bytes: 0.into(),
        })
    }

    /// What values are decoded under as they arrive. It changes only between two feeds.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.definitions.current().catalog.clone()
    }

    /// The size of the state, even before that is there.
    pub fn live_bytes(&self, view: &View) -> usize {
        match view.has_state {
            true => view.head.bytes(),
            false => self.expected_bytes.load(Relaxed),
        }
    }

    /// The most memory that the window may take.
    pub fn window_limit(&self, view: &View) -> usize {
        self.settings.window_limit(self.live_bytes(view))
    }

    /// Whether the preferred member is one of etcd's, and not a cache in front of it.
    pub fn is_etcd_itself(&self) -> bool {
        self.is_etcd(self.members.preferred())
    }

    fn keys(&self) -> &KeyRange {
        &self.members.keys
    }

    /// Notes that clients are queueing for the store, so that the refill should give way.
    pub fn note_backlog(&self) {
        self.congestion.lock().note_backlog(Instant::now());
    }
}

/// A key among `keys` for the calls that need just any one. Being absent, it keeps the answer small.
pub fn absent_key(keys: &KeyRange) -> Bytes {
    [&keys.start[..], b"tidemark-probe"].concat().into()
}

/// Marks a request as this cache's own. A cache upstream then does not doubt which history its
/// revision is from.
pub fn own_request<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    let is_set = MetadataValue::from_static("true");
    request.metadata_mut().insert("tidemark-from-cache", is_set);
    request
}

fn is_compacted(failure: &anyhow::Error) -> bool {
    failure.downcast_ref().is_some_and(|status: &Status| {
        status.code() == Code::OutOfRange && status.message().contains("compacted")
    })
}
