//! What the gateway needs from the cache behind it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::future::BoxFuture;
use http::request::Parts;
use http::{HeaderMap, Response};
use tidemark_kube::Expiry;
use tidemark_net::{Identity, Peer};
use tidemark_replica::Validity;
use tokio::sync::watch;

use crate::apiservers::JSON;
use crate::exemption::Hashing;
use crate::kinds::{self, PROTOBUF};
use crate::reflection::Reflection;
use crate::rights;
use crate::showing::{Ending, Recording, Supply};

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A kind's resource and version.
pub type KindName = (String, String);

/// A kind of object in one of its versions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Kind {
    /// Empty for the core group.
    pub group: String,
    /// The version that is served.
    pub version: String,
    /// Such as `Pod`.
    pub kind: String,
    /// Such as `pods`.
    pub plural: String,
    /// Whether its objects lie in namespaces.
    pub namespaced: bool,
    /// What its keys start with, below the root of all keys. Ends in `/`.
    pub prefix: String,
    /// The fields on which the cache can select, besides the name and the namespace.
    pub selectable: Vec<String>,
    /// Whether the cache reads its protobuf, which costs kube-apiserver a fraction of JSON.
    pub has_protobuf: bool,
}

impl Kind {
    /// Enough of it to name its lists.
    pub(crate) fn namespaces() -> Self {
        Self {
            version: "v1".into(),
            plural: "namespaces".into(),
            ..Self::default()
        }
    }

    /// Its name in kubectl: `pods`, `leases.coordination.k8s.io`.
    pub fn resource(&self) -> String {
        resource_name(&self.group, &self.plural)
    }

    /// What tells it from all others.
    pub fn name(&self) -> KindName {
        (self.resource(), self.version.clone())
    }

    /// The path of its list across all namespaces, or within one.
    pub(crate) fn list_path(&self, namespace: Option<&str>) -> String {
        let root = group_path(&self.group, &self.version);
        match namespace {
            Some(namespace) => format!("{root}/namespaces/{namespace}/{}", self.plural),
            None => format!("{root}/{}", self.plural),
        }
    }

    pub(crate) fn watch_path(&self, after: i64, seconds: u64) -> String {
        let list = self.list_path(None);
        format!("{list}?watch=true&resourceVersion={after}&timeoutSeconds={seconds}")
    }

    /// The format in which the cache asks for it.
    pub(crate) fn accept(&self) -> &'static str {
        if self.has_protobuf { PROTOBUF } else { JSON }
    }

    /// Whether a watch shows its objects as gets and lists do. kube-apiserver completes services
    /// and claims as it reads them, but leaves that out for the events that it sends as they happen.
    pub fn is_shown_by_watches(&self) -> bool {
        !matches!(&*self.resource(), "services" | "persistentvolumeclaims")
    }
}

pub(crate) fn resource_name(group: &str, plural: &str) -> String {
    match group {
        "" => plural.to_owned(),
        _ => format!("{plural}.{group}"),
    }
}

pub(crate) fn group_path(group: &str, version: &str) -> String {
    match group {
        "" => format!("/api/{version}"),
        _ => format!("/apis/{group}/{version}"),
    }
}

/// The cache.
#[async_trait::async_trait]
pub trait Memory: Send + Sync + 'static {
    /// Answers a get, list or watch for `user`, without asking whether that is allowed. A 503 says
    /// that it lacks what the answer needs.
    async fn read(
        &self,
        peer: &Peer,
        user: Identity<'_>,
        kind: &KindName,
        request: &Parts,
    ) -> Response<Body>;

    /// Answers another cache's question about a kind, without asking whether that is allowed. If it
    /// `waits`, what is missing is fetched first. It fails with the reason why there is nothing to give.
    async fn give_to_peer(
        &self,
        _kind: &KindName,
        _waits: bool,
        _question: &HeaderMap,
    ) -> Result<Response<Body>, String> {
        Err("the cache has no store".into())
    }

    /// The kinds that the cache knows without a definition.
    fn built_in_kinds(&self) -> Vec<Kind>;

    /// Keeps a history of `kind` from what `supply` shows, and answers the kind's reads from it,
    /// until the future ends or is dropped.
    async fn follow(&self, kind: &Kind, supply: Supply) -> Ending;

    /// The same for a cache that has only the Kubernetes API. The kind can be read once this returns.
    /// When the future ends or is dropped, its watchers get 410.
    fn reflect(&self, _kind: &Kind, _reflection: Reflection) -> BoxFuture<'static, Ending> {
        Box::pin(async { Ending::Unsupported("the cache follows the store".into()) })
    }

    /// For a kind that is no longer served, so that its watches cannot resume. Waits a little for its
    /// history to hold every write acknowledged before this call, or else ends those watches with 410.
    async fn finish(&self, kind: &KindName);

    /// The newest state. There is none just after the cache starts, or once it has lost touch with the store.
    fn state(&self) -> Option<Box<dyn State>>;

    /// The same, however long ago the cache lost touch.
    fn last_state(&self) -> Option<Box<dyn State>>;

    /// Whether the cache has had a state, and has gone without proof for longer than is usual.
    fn has_lost_touch(&self) -> bool;

    /// Whether the cache has fallen so far behind its peers that it asks for fewer clients.
    fn is_sick(&self) -> bool {
        false
    }

    /// Waits until the state holds every write that was acknowledged before this call.
    async fn prove_fresh(&self) -> anyhow::Result<()>;

    /// Whether an earlier cache has found the pods to be a large kind.
    async fn has_many_pods(&self) -> bool {
        false
    }

    /// Waits until the state [is whole](State::is_whole).
    async fn await_whole_state(&self) {}

    /// The store's revision at some moment during this call. It does not wait for a fill.
    async fn store_revision(&self) -> anyhow::Result<i64>;

    /// How often the cache has seen the store's history replaced.
    fn restores(&self) -> u64;

    /// What restores of the store have left of its revisions, as of the latest probe. It waits a little
    /// for the check of a new connection.
    async fn validity(&self) -> Validity;

    /// Whether only the next probe would show a restore, because the cache has yet to connect to etcd.
    fn is_store_unchecked(&self) -> bool {
        false
    }

    /// The store's revision before which a client may hold the objects of another prefix. It fails,
    /// with the reason, while the prefix is refused.
    fn prefix_since(&self) -> Result<i64, String> {
        Ok(0)
    }

    /// Answers any watch with the event "too old", in the client's format.
    fn expire_watch(&self, peer: &Peer, request: &Parts, message: String) -> Response<Body>;

    /// Counts and logs a 410 that the gateway gives a list or a passed-on watch. The cache does so for its own.
    fn note_expiry(&self, _cause: Expiry, _message: String) {}

    /// Has the store record that this cache serves objects with the defaults `name`, and tells the
    /// other caches that it still does for as long as the result is kept.
    fn hold_defaults(&self, name: &str) -> watch::Receiver<Recording>;

    /// Lets go of all defaults at once, since the cache is stopping.
    async fn release_defaults(&self) {}

    /// The hashing of a kind's present state. There is none without a state, or if processes with the same
    /// defaults may show the kind otherwise.
    fn shown_forms(&self, _kind: &KindName) -> Option<Hashing> {
        None
    }

    /// Writes one of the cache's own keys, below the root, if its last write is still that at `written_at`.
    /// Returns whether it is known to have done so, or why the store takes no such write.
    async fn put_own_key(
        &self,
        key: &str,
        _written_at: i64,
        _value: Vec<u8>,
    ) -> Result<bool, String> {
        Err(format!("{key}: the cache has no store"))
    }

    /// What a continue token says, if a cache issued it.
    fn own_token(&self, token: &str) -> Option<OwnToken>;

    /// Whether `revision` is known to have changed at most one object.
    fn is_single_change(&self, revision: i64) -> bool;

    /// If the store's newest revision may have changed several objects, brings a later one about.
    /// It gives up after a moment.
    async fn leave_split_revision(&self);

    /// The event "too old", as it stands in a watch of this content type.
    fn expiry_event(&self, content_type: &str, message: String) -> Bytes;
}

/// In the extensions of a refusal by [`Memory::read`]: kube-apiserver fails to show the whole kind,
/// but may well answer this read.
#[derive(Clone)]
pub struct KindFailing;

/// In the same place: the kind's history has ended, so [`Memory::follow`] is about to return.
#[derive(Clone)]
pub struct HistoryEnded;

/// Where the next page of a list starts.
pub struct OwnToken {
    /// That of the first page.
    pub revision: i64,
    /// Below the root of all keys. There is none if the store's history may have been replaced since.
    pub next_key: Option<String>,
}

/// A point in the store's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    /// Revisions of two histories do not compare.
    pub history: u64,
    /// The revision.
    pub revision: i64,
}

/// The stored values at one revision. Keys are given without the root that they all share.
pub trait State: Send {
    /// Whether it has all keys. While the cache fills, it has only those under [`early_prefixes`].
    fn is_whole(&self) -> bool {
        true
    }

    /// Where it stands.
    fn position(&self) -> Position;

    /// When a key was last written, if it exists.
    fn revision_of(&self, key: &str) -> Option<i64>;

    /// A key's value.
    fn value(&self, key: &str) -> Option<Vec<u8>>;

    /// The keys under a prefix.
    fn keys(&self, prefix: &str) -> Vec<String>;

    /// The keys under a prefix that were written or deleted after `since`, oldest first, or `None`
    /// if the cache does not remember that far back.
    fn changed_keys(&self, prefix: &str, since: Position) -> Option<Vec<String>>;

    /// Whether `test` holds for the value of some pod in `namespace` that is bound to `node`.
    fn any_pod(&self, node: &str, namespace: &str, test: &dyn Fn(&[u8]) -> bool) -> bool;
}

/// The keys that the gateway reads from a [`State`], but for the pods, which are most of a store.
pub fn early_prefixes() -> impl Iterator<Item = String> {
    let of_kinds = kinds::READ_PREFIXES.map(String::from);
    of_kinds.into_iter().chain(rights::read_prefixes())
}

/// Waits until the cache has a state.
pub(crate) async fn current_state(memory: &dyn Memory) -> Box<dyn State> {
    loop {
        if let Some(state) = memory.state() {
            return state;
        }
        if memory.prove_fresh().await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

pub(crate) type SharedMemory = Arc<dyn Memory>;
