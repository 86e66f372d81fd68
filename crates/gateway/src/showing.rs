//! What kube-apiserver shows of one kind, as the cache gets it.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;

/// One version of an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    /// Empty outside namespaces.
    pub namespace: String,
    /// Its name. Some kinds take one that is not UTF-8.
    pub name: Vec<u8>,
    /// Its `resourceVersion`.
    pub revision: i64,
    /// JSON, or protobuf without an envelope.
    pub object: Bytes,
}

/// All of a kind's objects at one revision.
#[derive(Debug)]
pub struct List {
    /// The revision.
    pub revision: i64,
    /// The objects.
    pub items: Vec<Version>,
}

/// News of one kind, in the order in which it happens.
#[derive(Debug)]
pub enum Showing {
    /// A kube-apiserver keeps the kind in our store, and has reached this revision. It may show
    /// objects otherwise than the last one did, so a list follows.
    Located(i64),
    /// Every version after this revision will come as [`Showing::Written`].
    Watching(i64),
    /// A new version.
    Written(Version),
    /// An object's last version, under the revision of its deletion.
    Deleted(Version),
    /// The list comes only if this is dropped.
    ListOffered(ListOffer),
    /// The list that was announced.
    Listed(List),
    /// Nothing more comes until the kind is located again.
    Lost(Loss),
}

/// A chance for the cache to spare kube-apiserver a list.
#[derive(Debug)]
pub struct ListOffer {
    /// About how many objects it would have.
    pub objects: u64,
    /// The first list of a large kind is put off, and offered again when it is due.
    pub is_put_off: bool,
    /// The cache answers if it has the objects from elsewhere.
    pub decline: oneshot::Sender<()>,
}

/// Why no kube-apiserver is showing a kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// One has just stopped, and the others have not been asked yet.
    Ended,
    /// None answers, or the store does not.
    Unanswered,
    /// One answers, but cannot list or watch the kind at present.
    Refused,
}

/// Why a version was not fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfetched {
    /// The store has compacted it away.
    Compacted,
    /// kube-apiserver has no such object at that revision.
    Absent,
    /// kube-apiserver cannot read or convert it, or will not.
    Refused,
    /// kube-apiserver is busy or gone, so asking again may well work.
    Failed,
}

/// A write or a deletion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The new version, or the object's last one under the revision of its deletion.
    pub version: Version,
    /// Which of those it is.
    pub is_deletion: bool,
}

/// What a watch from the past shows.
#[derive(Debug)]
pub enum Replayed {
    /// The next change.
    Change(Change),
    /// Everything up to this revision has been shown.
    Through(i64),
    /// kube-apiserver does not remember that far back.
    TooOld,
}

/// kube-apiserver's recent changes of one kind.
pub trait WatchCache: Send + Sync {
    /// Where a watch must start for the revision after `revision` to come whole.
    fn start_for(&self, revision: i64) -> i64 {
        revision - 1
    }

    /// What changed after `after`, asked for once the watch cache has `reached` a revision, if one is
    /// given. It ends after a few seconds, or at any failure.
    fn replay(&self, after: i64, reached: Option<i64>) -> BoxStream<'static, Replayed>;

    /// The same for a reader that expects a change after its last revision, and so needs no early bookmark.
    /// It may last longer.
    fn replay_at_length(&self, after: i64, reached: i64) -> BoxStream<'static, Replayed> {
        self.replay(after, Some(reached))
    }

    /// The oldest revision to watch from, as its latest refusal named it. It is only the next to try.
    fn oldest_accepted(&self) -> Option<i64> {
        None
    }

    /// How many watches one replay may have open here. Each takes one of the cache's seats in flow control.
    fn most_watches(&self) -> usize {
        8
    }
}

/// kube-apiserver's answers about the past of one kind.
#[async_trait::async_trait]
pub trait Archive: WatchCache {
    /// The version that an object had at `revision`.
    async fn fetch(
        &self,
        namespace: &str,
        name: &[u8],
        revision: i64,
    ) -> Result<Version, Unfetched>;

    /// Whether the process that shows the kind refuses to resume at `revision`, as it does from
    /// before its start. `None` if it does not say at present.
    async fn refuses_resume_at(&self, revision: i64) -> Option<bool>;

    /// The 34 of a kube-apiserver 1.34, if one says. The history never begins if another release shows the kind.
    async fn minor_release(&self) -> Option<u32> {
        None
    }
}

/// All that the cache needs to follow a kind.
pub struct Supply {
    /// The news.
    pub showings: mpsc::Receiver<Showing>,
    /// The cache cancels it to have a list that is being put off.
    pub list_delay: CancellationToken,
    /// For what the news does not bring.
    pub archive: Arc<dyn Archive>,
    /// For a past with very many changes.
    pub long_past: crate::LongPast,
    /// For what they have been shown already.
    pub other_caches: crate::OtherCaches,
    /// A watcher at an earlier revision may hold objects as an earlier definition or earlier defaults
    /// showed them. It has to list again, as it would at kube-apiserver. The history begins once this
    /// is known, and all of it has these defaults. It stops before a [higher floor](crate::FloorNote).
    pub defined_at: oneshot::Receiver<(i64, Defaults)>,
    /// Only a custom kind has one.
    pub definition: Option<StoredDefinition>,
    /// An upgrade of that webhook leaves no sign in the store.
    pub is_converted_by_webhook: bool,
}

/// The defaults of a kube-apiserver, as the store's record had them when a history began.
#[derive(Clone, Debug)]
pub struct Defaults {
    /// Made of its release and its feature gates.
    pub name: String,
    /// See [`Recording::Since`].
    pub since: i64,
    /// Whether its watches may pass that removal, and the later ones.
    pub verdicts: Arc<crate::Verdicts>,
}

/// Whether the store's record has some defaults.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recording {
    /// Not yet, or the store does not say.
    Pending,
    /// It has. Clients of revisions before this one may hold others, which no cache serves any more.
    Since(i64),
    /// The same. And nobody holds these others any more, which are removed once the kinds have been compared.
    Comparing(i64, Vec<String>),
    /// The record has to change, and the store will not let it, for this reason.
    Refused(String),
}

/// Where the store has a kind's definition. The kind's history must not pass a write of it that may
/// have changed its meaning, or a bookmark would take watchers past the change.
#[derive(Clone)]
pub struct StoredDefinition {
    /// Below the root of all keys.
    pub key: String,
    /// Up to this revision the definition is known to mean what it did.
    pub unchanged_through: watch::Receiver<i64>,
}

/// Why the cache has stopped following a kind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Its history has a gap, so it has to start over.
    Broken,
    /// Its history cannot go on, but is right as far as it goes. Its watchers may try to resume.
    Interrupted,
    /// kube-apiserver now shows some version otherwise than it did, so no earlier watch may resume.
    Redefined,
    /// kube-apiserver and the store disagree about its keys or revisions.
    Elsewhere,
    /// The cache cannot serve a kind that is defined like this.
    Unsupported(String),
}
