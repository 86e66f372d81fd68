//! Gives the values that a member packs their outlines, so that no cache has to decode them.

use std::sync::LazyLock;

use tidemark_kube::{Catalog, outline};
use tidemark_kv::Packer;

/// The collections that caches serve with no configuration. They decode the others themselves.
static CATALOG: LazyLock<Catalog> =
    LazyLock::new(|| Catalog::new("/registry/", "").expect("the defaults are valid"));

/// A packer for a member's values.
pub fn packer() -> Packer {
    Packer::outlining(|key, value| {
        let collection = CATALOG.collection_of(key);
        collection.map_or_else(Vec::new, |collection| outline(collection, key, value))
    })
}
