//! Reads the [key](crate::own_keys::definitions_key_of_0_5) in which the caches of 0.5.0 agreed on their
//! definitions. A prefix's first [record](crate::CollectionsRecord) continues from it.
//!
//! It lists the names that have had another meaning than the built-in one. A name has several if
//! the caches disagreed.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::catalog::Catalog;

/// An interrupted command of 0.7.0 may have left this meaning behind. No cache has served it.
const ANNOUNCED: &str = "about to change";

/// The value of that key, by the meanings' names.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct RecordOf05(pub(crate) BTreeMap<String, Entry>);

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Entry {
    /// Each text, and a count that its caches raise.
    pub meanings: BTreeMap<String, u64>,
    /// An earlier revision may have been served under another meaning.
    pub since: i64,
}

impl RecordOf05 {
    /// Reads the meanings that caches may have served.
    pub fn decode(value: &[u8]) -> serde_json::Result<Self> {
        let mut record: Self = serde_json::from_slice(value)?;
        for entry in record.0.values_mut() {
            entry.meanings.remove(ANNOUNCED);
        }
        Ok(record)
    }

    /// Whether it says that one of `catalog`'s collections lies where that has it.
    pub fn names_prefix_of(&self, catalog: &Catalog, tenant: &str) -> bool {
        catalog.meanings(tenant).iter().any(|it| {
            let entry = self.0.get(&it.name);
            it.is_of_collection()
                && entry.is_some_and(|entry| entry.meanings.contains_key(&it.text))
        })
    }

    /// The resources that those caches declared, and that `catalog` neither declares nor has by default
    /// with the same meanings.
    pub fn omitted_by(&self, catalog: &Catalog, tenant: &str) -> BTreeSet<String> {
        let (own, declared) = (catalog.meanings(tenant), catalog.declared_resources());
        let is_kept = |name: &str, entry: &Entry| {
            (own.iter()).any(|it| it.name == name && entry.meanings.contains_key(&it.text))
        };
        let lost = self.0.iter().filter(|(name, entry)| !is_kept(name, entry));
        let resources = lost.map(|(name, _)| resource_of(name));
        resources.filter(|it| !declared.contains(it)).collect()
    }
}

/// Turns `example.com/v1/tasks spec.host` into `tasks.example.com`.
fn resource_of(name: &str) -> String {
    let path = name.split_once(' ').map_or(name, |(path, _)| path);
    match Vec::from_iter(path.split('/'))[..] {
        [group, _, plural] => format!("{plural}.{group}"),
        [_, plural] => plural.into(),
        _ => path.into(),
    }
}
