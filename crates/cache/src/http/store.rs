//! All that the HTTP side asks about the store as a whole. Objects and changes come from a call's source.

use std::sync::Arc;

use tidemark_kube::Collection;
use tidemark_mirror::source::Source;
use tidemark_mirror::{Keeper, Metrics, Mirror, Report};

pub trait Store: Send + Sync {
    /// That of every call, except in front of kube-apiserver, where each kind has its own.
    fn source(self: Arc<Self>) -> Arc<dyn Source>;

    /// That of one read of `namespaces`, which the catalog implies.
    fn implied_namespaces(
        self: Arc<Self>,
        _namespaces: &Arc<Collection>,
    ) -> Option<Arc<dyn Source>> {
        None
    }

    /// The memory of the current objects that the cache holds.
    fn live_bytes(&self) -> usize;

    /// How many watches follow its changes.
    fn watchers(&self) -> usize;

    /// What the cache has counted while following it.
    fn metrics(&self) -> &Metrics;

    /// How well the cache is following it.
    fn report(&self) -> Report;

    /// What follows it, judges its restores and takes writes, unless the cache has only the Kubernetes API.
    fn mirror(&self) -> Option<&Mirror> {
        None
    }

    /// Which collections it has, and since when.
    fn definitions(&self) -> &Keeper;

    /// Whether it takes a new identity for every new history, and so tells their revisions apart.
    fn names_histories(&self) -> bool;

    /// Whether the cache is following its present history.
    fn is_followed(&self) -> bool;

    /// Whether it has objects that lie in none of the cache's collections.
    fn has_misplaced_objects(&self) -> bool;
}

impl Store for Mirror {
    fn source(self: Arc<Self>) -> Arc<dyn Source> {
        Mirror::source(&self)
    }

    fn implied_namespaces(
        self: Arc<Self>,
        namespaces: &Arc<Collection>,
    ) -> Option<Arc<dyn Source>> {
        Some(Mirror::implied_namespaces(&self, namespaces))
    }

    fn live_bytes(&self) -> usize {
        self.history().view().head.bytes()
    }

    fn watchers(&self) -> usize {
        self.history().cursors()
    }

    fn metrics(&self) -> &Metrics {
        Mirror::metrics(self)
    }

    fn report(&self) -> Report {
        Mirror::report(self)
    }

    fn mirror(&self) -> Option<&Mirror> {
        Some(self)
    }

    fn definitions(&self) -> &Keeper {
        Mirror::definitions(self)
    }

    fn names_histories(&self) -> bool {
        !self.store_kind().is_etcd()
    }

    fn is_followed(&self) -> bool {
        self.has_window()
    }

    fn has_misplaced_objects(&self) -> bool {
        self.misses_objects()
    }
}
