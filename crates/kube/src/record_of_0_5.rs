//! The [key](crate::own_keys::definitions_key_of_0_5) in which the caches of 0.5.0 agree on their
//! definitions. They do not read the [record](crate::CollectionsRecord).
//!
//! It lists the names that have had another meaning than the built-in one. While a name has several,
//! every cache that serves one of them keeps writing the key.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::meaning::Meaning;
use crate::own_keys::THIS_WRITE;

/// The meaning with which a command disputes the present ones. No cache serves it, so it says nothing if an
/// interrupted command leaves it behind.
const ANNOUNCED: &str = "about to change";

/// The value of that key, by the meanings' names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordOf05(pub(crate) BTreeMap<String, Entry>);

#[derive(Clone, Debug, Serialize, Deserialize)]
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

    /// The two values that take the key to `meanings`: one that disputes the old meanings, and one
    /// with the new alone. `None` if no name changes its meaning.
    pub fn steps_to(&self, meanings: &[Meaning]) -> Option<[Self; 2]> {
        let mut steps = None;
        for new in meanings {
            let only = |text: &String, since| Entry {
                meanings: BTreeMap::from([(text.clone(), 0)]),
                since,
            };
            let built_in = new.built_in.as_ref().map(|text| only(text, 0));
            if let Some(mut entry) = self.0.get(&new.name).cloned().or(built_in)
                && entry.meanings.keys().any(|text| *text != new.text)
            {
                let [disputed, settled] = steps.get_or_insert_with(|| [self.clone(), self.clone()]);
                entry.meanings.entry(ANNOUNCED.into()).or_default();
                disputed.0.insert(new.name.clone(), entry);
                (settled.0).insert(new.name.clone(), only(&new.text, THIS_WRITE));
            }
        }
        steps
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
