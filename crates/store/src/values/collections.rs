//! Which collection a key lies in, by the records that the store itself holds.
//!
//! Every write looks at the revisions of those records, so a declaration holds from the moment that
//! this member has applied it.

use std::sync::{Arc, LazyLock};

use parking_lot::{Mutex, RwLock};
use tidemark_history::{HistoryId, KeyRange, Revision, View};
use tidemark_kube::own_keys::{LISTINGS, prefix_of_listing, record_key};
use tidemark_kube::{Catalog, Collection, CollectionsRecord};

/// It has the default collections until it has a record. Any other prefix has none until then.
const DEFAULT_PREFIX: &str = "/registry/";

/// Keeps what has been built from the records, until they change.
#[derive(Default)]
pub(super) struct Collections(RwLock<Option<Arc<Prefixes>>>);

pub(super) struct Prefixes {
    /// The history, the number of its listings, and the revision of the latest.
    read_from: (HistoryId, usize, Revision),
    /// The longest first.
    all: Vec<Prefix>,
}

struct Prefix {
    prefix: String,
    record_key: String,
    built: Mutex<Option<Built>>,
}

struct Built {
    record_revision: Option<Revision>,
    /// `None` if the prefix has moved, or its record cannot be read.
    catalog: Option<Catalog>,
}

impl Collections {
    /// The prefixes that `view` lists.
    pub fn prefixes(&self, view: &View) -> Arc<Prefixes> {
        static LISTED: LazyLock<KeyRange> = LazyLock::new(|| KeyRange::prefix(LISTINGS.as_bytes()));
        let listings = view.head.range(&LISTED);
        let latest = listings.clone().map(|it| it.mod_revision).max();
        let read_from = (view.identity, listings.len(), latest.unwrap_or(Revision(0)));
        if let Some(known) = (self.0.read().as_ref()).filter(|it| it.read_from == read_from) {
            return known.clone();
        }
        let listed = listings.filter_map(|listing| prefix_of_listing(&listing.key));
        let others = listed.filter(|prefix| prefix != DEFAULT_PREFIX);
        let mut all = Vec::from_iter(others.chain([DEFAULT_PREFIX.into()]).map(|prefix| Prefix {
            record_key: record_key(&prefix),
            prefix,
            built: Mutex::default(),
        }));
        all.sort_by_key(|it| std::cmp::Reverse(it.prefix.len()));
        let prefixes = Arc::new(Prefixes { read_from, all });
        *self.0.write() = Some(prefixes.clone());
        prefixes
    }
}

impl Prefixes {
    /// The collection of `key` in `view`, unless a later release has declared it in a way that this
    /// one does not know.
    pub fn collection_of(&self, view: &View, key: &[u8]) -> Option<Arc<Collection>> {
        let mut around = (self.all.iter()).filter(|it| key.starts_with(it.prefix.as_bytes()));
        let collection = around.find_map(|prefix| prefix.collection_of(view, key));
        collection.filter(|it| it.unknown_key.is_none())
    }

    /// All that [`Prefixes::collection_of`] can give.
    pub fn collections(&self, view: &View) -> Vec<Arc<Collection>> {
        let mut found = Vec::new();
        for prefix in &self.all {
            prefix.with_catalog(view, |catalog| {
                found.extend(
                    catalog
                        .collections()
                        .iter()
                        .filter(|it| it.unknown_key.is_none())
                        .cloned(),
                );
            });
        }
        found
    }
}

impl Prefix {
    fn collection_of(&self, view: &View, key: &[u8]) -> Option<Arc<Collection>> {
        self.with_catalog(view, |catalog| catalog.collection_of(key).cloned())?
    }

    fn with_catalog<T>(&self, view: &View, read: impl FnOnce(&Catalog) -> T) -> Option<T> {
        let stored = view.head.get(self.record_key.as_bytes());
        let record_revision = stored.map(|it| it.mod_revision);
        let catalog = || {
            let record = match stored {
                Some(it) => CollectionsRecord::decode(&it.value.read(), it.mod_revision).ok()?,
                None => CollectionsRecord::default(),
            };
            let catalog = record.catalog(&self.prefix).ok();
            catalog.filter(|_| record.moved_to.is_none())
        };
        let mut built = self.built.lock();
        built.take_if(|it| it.record_revision != record_revision);
        let built = built.get_or_insert_with(|| Built {
            record_revision,
            catalog: catalog(),
        });
        built.catalog.as_ref().map(read)
    }
}
