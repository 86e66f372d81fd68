//! The set of served collections, read from TOML.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::collection::{Collection, CollectionId, Denied};
use crate::declaration::Declaration;
use crate::definition::Definition;
use crate::write_rights::OwnerWrites;

/// The most collections whose objects name their owner, pods included. A source of slices keeps an
/// index of each, which refers to every object twice and decodes every write to its keys.
pub const MAX_OWNED_KINDS: usize = 16;

/// The built-in resources that are served with no configuration.
pub(crate) const DEFAULT_PLURALS: [&str; 7] = [
    "pods",
    "nodes",
    "services",
    "configmaps",
    "leases",
    "endpointslices",
    "events",
];

/// Why a collections file was refused.
#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    /// It is not TOML, lacks a key or has an unknown one.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// It cannot be read.
    #[error(transparent)]
    Unreadable(#[from] std::io::Error),
    /// It is what the key `crd` should name.
    #[error(
        "it is a CustomResourceDefinition: name it in a TOML file, as `crd = \"FILE\"` under `[[collection]]`"
    )]
    IsCrd,
    /// A file that it names as a `crd` is of no use.
    #[error("crd {path:?}: {problem}")]
    Crd {
        /// As it is written.
        path: String,
        /// What is wrong with it.
        problem: String,
    },
    /// One collection's declaration cannot be served.
    #[error("collection {plural:?}: {problem}")]
    Invalid {
        /// The collection at fault.
        plural: String,
        /// What is wrong with it.
        problem: String,
    },
}

/// Every collection that a cache serves.
#[derive(Debug)]
pub struct Catalog {
    /// Sorted by prefix. No prefix starts with another, so a key has at most one collection.
    collections: Vec<Arc<Collection>>,
    declaration: Option<Declaration>,
    has_default_events: bool,
    /// See [`Catalog::implies`].
    implied_namespaces: Option<Arc<Collection>>,
}

impl Catalog {
    /// The default collections plus those in the TOML text `declared`, which may be empty, with
    /// their keys under `root`. A declaration replaces a default of the same group and plural.
    pub fn new(root: &str, declared: &str) -> Result<Self, CatalogError> {
        Self::declared(root, Declaration::parse(declared)?)
    }

    /// The same for a declaration that has been read already.
    pub fn declared(root: &str, declaration: Declaration) -> Result<Self, CatalogError> {
        let declared = declaration.definitions();
        // Events were no default before 0.6.0, so a declaration may have taken their keys.
        let lacks_room = declared
            .iter()
            .any(|it| it.full_prefix().starts_with("events/"));
        let is_kept = |it: &&Definition| {
            DEFAULT_PLURALS.contains(&it.plural.as_str())
                && !(it.plural == "events" && lacks_room)
                && declared.iter().all(|own| own.resource() != it.resource())
        };
        let kept = Vec::from_iter(Definition::all_built_in().iter().filter(is_kept).cloned());
        let has_default_events = kept.iter().any(|it| it.plural == "events");
        let mut catalog = Self::of(root, kept.into_iter().chain(declared))?;
        catalog.has_default_events = has_default_events;
        let owned = catalog.collections.iter();
        if let Some(extra) = (owned.filter(|it| it.has_owner_in_value())).nth(MAX_OWNED_KINDS) {
            return Err(CatalogError::Invalid {
                plural: extra.plural.clone(),
                problem: format!(
                    "at most {MAX_OWNED_KINDS} collections, pods included, may have an owner other than metadata.name"
                ),
            });
        }
        catalog.declaration = Some(declaration);
        if catalog.find("", "v1", "namespaces").is_none() {
            let namespaces = Definition::built_in("", "namespaces").map(|it| it.build(root));
            catalog.implied_namespaces = namespaces.and_then(Result::ok).map(Arc::new);
        }
        Ok(catalog)
    }

    /// Exactly these collections, with their keys under `root`.
    pub fn of(
        root: &str,
        definitions: impl IntoIterator<Item = Definition>,
    ) -> Result<Self, CatalogError> {
        let invalid = |definition: &Definition, problem| CatalogError::Invalid {
            plural: definition.plural.clone(),
            problem,
        };
        let mut all: Vec<_> = definitions
            .into_iter()
            .map(|definition| (definition.full_prefix(), definition.completed()))
            .collect();
        all.sort_by(|a, b| a.1.resource().cmp(&b.1.resource()));
        for [(_, first), (_, second)] in all.array_windows() {
            if first.resource() == second.resource() {
                return Err(invalid(first, "it is declared twice".into()));
            }
        }
        all.sort_by(|a, b| a.0.cmp(&b.0));
        for [(outer, first), (inner, second)] in all.array_windows() {
            if inner.starts_with(outer) {
                let problem = format!(
                    "its prefix {inner:?} overlaps {outer:?} of {:?}",
                    first.plural
                );
                return Err(invalid(second, problem));
            }
        }

        let build = |(_, definition): &(String, Definition)| {
            (definition
                .check_prefix(root)
                .and_then(|()| definition.build(root)))
            .map(Arc::new)
            .map_err(|problem| invalid(definition, problem))
        };
        let collections = all.iter().map(build).collect::<Result<_, _>>()?;
        Ok(Self {
            collections,
            declaration: None,
            has_default_events: false,
            implied_namespaces: None,
        })
    }

    /// That of a history which holds nothing but `collection`.
    pub fn only(collection: Arc<Collection>) -> Self {
        Self {
            collections: vec![collection],
            declaration: None,
            has_default_events: false,
            implied_namespaces: None,
        }
    }

    /// Takes away every right that `file` does not give too, for the same keys. Those are the rights
    /// of nodes and writers, and the serving of secrets. Call it before any collection is shared.
    pub fn restrict_to(&mut self, file: &Self) {
        for collection in &mut self.collections {
            let own = Arc::get_mut(collection).expect("it is not shared yet");
            let same = file.find(&own.group, &own.version, &own.plural);
            let same = same.filter(|it| it.meaning() == own.meaning());
            let has_same_owner = same.is_some_and(|it| {
                it.owner_field() == own.owner_field()
                    && it.owner_definition() == own.owner_definition()
            });
            if !has_same_owner {
                own.write_rights.owner = OwnerWrites::None;
            }
            own.denied = match same {
                None if own.secret => Denied::Everybody,
                Some(same) if same.shared || has_same_owner => Denied::Nobody,
                _ => Denied::Nodes,
            };
            own.shared &= same.is_some_and(|it| it.shared);
            if let Some(same) = same {
                own.write_rights.restrict_to(&same.write_rights);
            }
        }
    }

    /// Replaces each collection that `earlier` declares alike by that one's, which its readers hold.
    /// Both must have the same root, and be restricted alike.
    pub fn share_unchanged(&mut self, earlier: &Self) {
        let [own, former] = [&*self, earlier].map(|it| {
            let all = it.declaration.iter().flat_map(Declaration::definitions);
            BTreeMap::from_iter(
                all.map(|it| ((it.group.clone(), it.plural.clone()), it.canonical())),
            )
        });
        for collection in &mut self.collections {
            let name = (collection.group.clone(), collection.plural.clone());
            let same = earlier.collection_of(collection.prefix.as_bytes());
            if let Some(same) = same.filter(|it| it.id == collection.id && it.plural == name.1)
                && own.get(&name) == former.get(&name)
            {
                *collection = same.clone();
            }
        }
    }

    /// The collections that it has beside those of `earlier`, unless it has changed or dropped any of
    /// those. It must [share](Self::share_unchanged) them.
    pub fn added_to(&self, earlier: &Self) -> Option<Vec<&Collection>> {
        let is_shared = |it: &&Arc<Collection>| {
            (earlier.collection_of(it.prefix.as_bytes())).is_some_and(|old| Arc::ptr_eq(old, it))
        };
        let (kept, added): (Vec<_>, Vec<_>) = self.collections.iter().partition(is_shared);
        let keeps_all = kept.len() == earlier.collections.len()
            && self.implied_namespaces.is_some() == earlier.implied_namespaces.is_some();
        keeps_all.then(|| added.into_iter().map(|it| &**it).collect())
    }

    /// What it has beside the default collections. `None` if it was not made from those.
    pub fn declaration(&self) -> Option<&Declaration> {
        self.declaration.as_ref()
    }

    /// The resources that it has by declaration, as in `tasks.example.com`.
    pub fn declared_resources(&self) -> BTreeSet<String> {
        let is_declared = |it: &&Arc<Collection>| {
            (self.declaration.as_ref()).is_some_and(|all| all.has(&it.group, &it.plural))
        };
        let declared = self.collections.iter().filter(is_declared);
        declared.map(|it| it.resource()).collect()
    }

    /// The root of all keys, if `collection` is the Events that it has although nobody declared them.
    pub fn root_if_default_events<'a>(&self, collection: &'a Collection) -> Option<&'a str> {
        let is_default =
            self.has_default_events && collection.group.is_empty() && collection.plural == "events";
        (collection.prefix.strip_suffix("events/")).filter(|_| is_default)
    }

    /// The collections whose objects put their namespaces into the list of the implied ones.
    pub fn sources_of_namespaces(&self) -> impl Iterator<Item = &Arc<Collection>> {
        self.collections.iter().filter(|it| it.implies_namespaces())
    }

    /// Equal for two catalogs that make up the same namespaces from any keys, or that both make up none.
    pub(crate) fn meaning_of_namespaces(&self) -> Option<Vec<String>> {
        let prefixes = self.sources_of_namespaces().map(|it| it.prefix.clone());
        (self.implied_namespaces.is_some()).then(|| prefixes.collect())
    }

    /// The collection with this id. Another catalog has it too if it decodes values the same way.
    pub fn get(&self, id: CollectionId) -> Option<&Arc<Collection>> {
        self.collections
            .iter()
            .find(|collection| collection.id == id)
    }

    /// All collections, in key order.
    pub fn collections(&self) -> &[Arc<Collection>] {
        &self.collections
    }

    /// All that have URLs: the stored collections, and namespaces.
    pub fn served(&self) -> impl Iterator<Item = &Arc<Collection>> {
        self.collections.iter().chain(&self.implied_namespaces)
    }

    /// Whether `collection` is not stored, but made up from the keys of the others. Namespaces are,
    /// unless they are declared.
    pub fn implies(&self, collection: &Arc<Collection>) -> bool {
        (self.implied_namespaces.as_ref()).is_some_and(|it| Arc::ptr_eq(it, collection))
    }

    /// The collection that holds `key`, by binary search.
    pub fn collection_of(&self, key: &[u8]) -> Option<&Arc<Collection>> {
        let after = self
            .collections
            .partition_point(|collection| collection.prefix.as_bytes() <= key);
        self.collections[..after]
            .last()
            .filter(|collection| key.starts_with(collection.prefix.as_bytes()))
    }

    /// The collection served under these parts of an API path.
    pub fn find(&self, group: &str, version: &str, plural: &str) -> Option<&Arc<Collection>> {
        self.served().find(|collection| {
            collection.plural == plural
                && collection.group == group
                && collection.version == version
        })
    }
}

impl Collection {
    /// Whether its objects show that their namespaces are in use. Secrets do not, since not every
    /// reader may know of them.
    pub fn implies_namespaces(&self) -> bool {
        self.namespaced && !self.secret
    }
}
