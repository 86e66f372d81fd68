//! The record of a prefix's collections: what they are, and since when.
//!
//! A revision says nothing of the definitions that it was served under. So the store holds them, in
//! [one key](crate::own_keys::record_key) under the prefix, and a cache hands out a revision only
//! under the record as of that revision. A prefix without a record has the default collections.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_history::Revision;

use crate::catalog::{Catalog, CatalogError};
use crate::declaration::Declaration;
use crate::meaning::Meaning;
use crate::own_keys::{THIS_WRITE, normal_prefix};
use crate::record_of_0_5::{Entry, RecordOf05};
use crate::tenant::FIRST_TENANT;

/// Raise it for a change that a reader of this format may not ignore. Further keys at the top are
/// ignored, and a further key in a collection makes [that collection](crate::Collection::unknown_key)
/// one that cannot be served.
const FORMAT: u32 = 1;

/// The value of a prefix's record, which is JSON.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct CollectionsRecord {
    format: u32,
    /// Where the clients of this prefix have gone. It is served no longer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_to: Option<String>,
    /// Whose clients it serves, unless they are the first tenant's. 0.7.0 leaves this out, and
    /// so does a repair without `--tenant`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    /// What it has beside the default collections.
    pub collections: Declaration,
    /// An earlier revision may have been served under another prefix, or under a lost record.
    since: i64,
    /// When the prefix took the place of its tenant's own. The meanings say which reads that concerns,
    /// but a cache in front of kube-apiserver has none.
    #[serde(default)]
    claimed_at: i64,
    /// An earlier revision may have had its namespaces made up from other collections. 0.6.0 leaves
    /// this out, so any record that it writes may have changed them.
    #[serde(default = "this_write")]
    namespaces_since: i64,
    /// The latest meaning of each name that has ever had another than the built-in one.
    meanings: BTreeMap<String, Dated>,
}

fn this_write() -> i64 {
    THIS_WRITE
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Dated {
    text: String,
    /// An earlier revision may have been served under another meaning.
    since: i64,
}

/// Why a stored value is of no use as a record.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// It is no record at all.
    #[error("it is damaged: {0}")]
    Damaged(#[from] serde_json::Error),
    /// A later release has written it.
    #[error("it has format {0}, and this release reads only format {FORMAT}")]
    Newer(u32),
}

impl Default for CollectionsRecord {
    /// What holds for a prefix that has never had a record.
    fn default() -> Self {
        Self {
            format: FORMAT,
            moved_to: None,
            tenant: None,
            collections: Declaration::default(),
            since: 0,
            claimed_at: 0,
            namespaces_since: 0,
            meanings: BTreeMap::new(),
        }
    }
}

impl CollectionsRecord {
    /// Reads a value that was written at `revision`.
    pub fn decode(value: &[u8], revision: Revision) -> Result<Self, RecordError> {
        #[derive(Deserialize)]
        struct Header {
            format: u32,
        }
        let Header { format } = serde_json::from_slice(value)?;
        if format != FORMAT {
            return Err(RecordError::Newer(format));
        }
        let mut record: Self = serde_json::from_slice(value)?;
        // This also mends a record that was copied from a store at a later revision.
        let dates = record.meanings.values_mut().map(|it| &mut it.since);
        for since in dates.chain([
            &mut record.since,
            &mut record.claimed_at,
            &mut record.namespaces_since,
        ]) {
            *since = revision.0.min(*since);
        }
        Ok(record)
    }

    /// The value to store.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("its maps have strings for keys")
    }

    /// Its collections, given the prefix that it lies under.
    pub fn catalog(&self, prefix: &str) -> Result<Catalog, CatalogError> {
        Catalog::declared(prefix, self.collections.clone())
    }

    /// Whether applying the file of `catalog` would change nothing.
    pub fn has_collections_of(&self, catalog: &Catalog) -> bool {
        (catalog.declaration())
            .is_some_and(|it| it.replacing(&self.collections) == self.collections)
    }

    /// No read of `catalog` goes on from before this revision.
    pub fn since(&self, catalog: &Catalog) -> Revision {
        match catalog.declaration() {
            Some(_) => Revision(self.since),
            None => Revision(self.since.max(self.claimed_at)),
        }
    }

    /// No read that `meaning` concerns goes on from before this revision.
    pub fn since_of(&self, meaning: &Meaning) -> Revision {
        Revision(self.meanings.get(&meaning.name).map_or(0, |it| it.since))
    }

    /// No read of namespaces goes on from before this revision.
    pub fn namespaces_since(&self) -> Revision {
        Revision(self.namespaces_since.max(self.claimed_at))
    }

    /// The record to write in place of this one, for the collections of `catalog`. Only the names
    /// that now stand for something else get a new date. `prefix` is the catalog's.
    pub fn changed_to(mut self, catalog: &Catalog, prefix: &str) -> Self {
        for meaning in catalog.meanings(prefix) {
            let known = self.meanings.get(&meaning.name);
            let before = known.map(|it| &it.text).or(meaning.built_in.as_ref());
            let since = match before {
                Some(before) if *before == meaning.text => continue,
                Some(_) => THIS_WRITE,
                None => 0,
            };
            let text = meaning.text;
            self.meanings.insert(meaning.name, Dated { text, since });
        }
        let namespaces = |it: &Self| Some(it.catalog(prefix).ok()?.meaning_of_namespaces());
        let before = namespaces(&self);
        let declared = catalog
            .declaration()
            .map(|it| it.replacing(&self.collections));
        self.collections = declared.unwrap_or_default();
        if before.is_none() || before != namespaces(&self) {
            self.namespaces_since = THIS_WRITE;
        }
        self
    }

    /// The record to write for the clients of `tenant`, which ends in one slash.
    pub fn of_tenant(self, tenant: &str) -> Self {
        Self {
            tenant: (tenant != FIRST_TENANT).then(|| tenant.into()),
            ..self
        }
    }

    /// The record to write if no read may go on from before that write.
    pub fn renewed(self) -> Self {
        Self {
            since: THIS_WRITE,
            ..self
        }
    }

    /// The record to write if clients may have come from the tenant's own prefix until that write.
    pub fn claimed(self) -> Self {
        Self {
            claimed_at: THIS_WRITE,
            ..self
        }
    }

    /// Whether no read goes on from before the write that is yet to store it.
    pub fn is_renewed(&self) -> bool {
        self.since == THIS_WRITE
    }

    /// Whether the name of `meaning` stands for just that already, with no further write.
    pub fn admits(&self, meaning: &Meaning) -> bool {
        match self.meanings.get(&meaning.name) {
            Some(known) => known.text == meaning.text && known.since != THIS_WRITE,
            None => meaning.is_built_in(),
        }
    }

    /// The record to leave behind when the clients move to `prefix`.
    pub fn moved_to(self, prefix: &str) -> Self {
        Self {
            moved_to: Some(normal_prefix(prefix)),
            ..self
        }
    }

    /// What the caches of 0.5.0 had agreed on, from their `value`, which was written at `revision`.
    /// They kept several meanings of a name while they disagreed. Of those, this keeps the one among
    /// `own`, if there is one.
    pub fn of_0_5(value: &[u8], revision: Revision, own: &[Meaning]) -> Result<Self, RecordError> {
        let RecordOf05(entries) = RecordOf05::decode(value)?;
        let dated = |(name, entry): (String, Entry)| {
            let own = own.iter().find(|it| it.name == name).map(|it| &it.text);
            let own = own.filter(|text| entry.meanings.contains_key(*text));
            let text = own.or(entry.meanings.keys().next()).cloned()?;
            let since = match entry.meanings.len() {
                1 => entry.since.min(revision.0),
                _ => THIS_WRITE,
            };
            Some((name, Dated { text, since }))
        };
        Ok(Self {
            meanings: entries.into_iter().filter_map(dated).collect(),
            ..Self::default()
        })
    }

    /// What it says that the name of `meaning` stands for, if it lists that name.
    pub fn text_of(&self, meaning: &Meaning) -> Option<&str> {
        self.meanings.get(&meaning.name).map(|it| &*it.text)
    }
}
