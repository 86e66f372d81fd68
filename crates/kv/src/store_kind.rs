//! Which store stands behind a server.

/// The two stores that a cache can follow, directly or through other caches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreKind {
    /// It can keep its identity through a restore, and has none of Tidemark's extensions.
    Etcd,
    /// It takes a new identity for every new history.
    Tidemark,
}

impl StoreKind {
    /// Whether it is [`StoreKind::Etcd`].
    pub fn is_etcd(self) -> bool {
        self == Self::Etcd
    }
}
