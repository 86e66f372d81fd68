//! What the gateway needs from the cache behind it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use http::Response;
use http::request::Parts;
use tidemark_net::Peer;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A kind of object in the one version that the cache can serve.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Kind {
    /// Empty for the core group.
    pub group: String,
    /// The version that is served.
    pub version: String,
    /// Other versions whose stored objects need no conversion to be served as that one.
    pub equivalent_versions: Vec<String>,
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
}

impl Kind {
    /// Its name in kubectl: `pods`, `leases.coordination.k8s.io`.
    pub fn resource(&self) -> String {
        resource_name(&self.group, &self.plural)
    }

    /// The path of its list across all namespaces, or within one.
    pub(crate) fn list_path(&self, namespace: Option<&str>) -> String {
        let root = group_path(&self.group, &self.version);
        match namespace {
            Some(namespace) => format!("{root}/namespaces/{namespace}/{}", self.plural),
            None => format!("{root}/{}", self.plural),
        }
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
    /// Answers a get, list or watch for `user`, without asking whether that is allowed.
    async fn read(&self, peer: &Peer, user: &str, request: &Parts) -> Response<Body>;

    /// The kinds that the cache knows without a definition.
    fn built_in_kinds(&self) -> Vec<Kind>;

    /// Makes these the cache's custom kinds, and returns once they can be read.
    async fn set_custom_kinds(&self, kinds: &[Kind]) -> anyhow::Result<()>;

    /// The newest state. There is none while the cache fills, or has lost touch with the store.
    fn state(&self) -> Option<Box<dyn State>>;

    /// Waits until the state holds every write that was acknowledged before this call.
    async fn prove_fresh(&self) -> anyhow::Result<()>;

    /// The store's revision at some moment during this call. It does not wait for a fill.
    async fn store_revision(&self) -> anyhow::Result<i64>;

    /// Whether a cache issued this continue token, so that kube-apiserver could not read it.
    fn is_own_token(&self, token: &str) -> bool;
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

    /// No key under the prefix has been written or deleted after this revision.
    fn last_change(&self, prefix: &str) -> i64;

    /// Whether `test` holds for the value of some pod in `namespace` that is bound to `node`.
    fn any_pod(&self, node: &str, namespace: &str, test: &dyn Fn(&[u8]) -> bool) -> bool;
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
