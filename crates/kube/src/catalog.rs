//! The set of served collections, read from TOML.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;

use crate::collection::{Collection, Field, FieldId};
use crate::json::PathTree;
use crate::table::{self, Column};

const BUILT_IN: &str = include_str!("builtin.toml");
/// The only keys that the etcd API guards. The store knows no collections, so no declaration can
/// add to them.
const SECRETS: &str = "/registry/secrets/";

/// Why a collections file was refused.
#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    /// It is not TOML, lacks a key or has an unknown one.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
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
}

impl Catalog {
    /// The built-in collections plus those in the TOML text `declared`, which may be empty, with
    /// their keys under `root`. A declaration replaces a built-in of the same group and plural.
    pub fn new(root: &str, declared: &str) -> Result<Self, CatalogError> {
        let declared = toml::from_str::<File>(declared)?.collection;
        let mut all = toml::from_str::<File>(BUILT_IN)?.collection;
        all.retain(|built_in| {
            !declared
                .iter()
                .any(|own| own.resource() == built_in.resource())
        });
        all.extend(declared);

        all.sort_by(|a, b| a.resource().cmp(&b.resource()));
        if let Some(pair) = all
            .windows(2)
            .find(|pair| pair[0].resource() == pair[1].resource())
        {
            return Err(pair[0].invalid("it is declared twice".into()));
        }
        all.sort_by_cached_key(Declaration::prefix);
        if let Some(pair) = all
            .windows(2)
            .find(|pair| pair[1].prefix().starts_with(&pair[0].prefix()))
        {
            let (inner, outer, other) = (pair[1].prefix(), pair[0].prefix(), &pair[0].plural);
            return Err(pair[1].invalid(format!(
                "its prefix {inner:?} overlaps {outer:?} of {other:?}"
            )));
        }

        let collections = all
            .iter()
            .enumerate()
            .map(
                |(index, declaration)| match declaration.build(root, index) {
                    Ok(collection) => Ok(Arc::new(collection)),
                    Err(problem) => Err(declaration.invalid(problem)),
                },
            )
            .collect::<Result<_, _>>()?;
        Ok(Self { collections })
    }

    /// All collections, in key order.
    pub fn collections(&self) -> &[Arc<Collection>] {
        &self.collections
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
        self.collections.iter().find(|collection| {
            collection.plural == plural
                && collection.group == group
                && collection.version == version
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    collection: Vec<Declaration>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
struct Declaration {
    #[serde(default)]
    group: String,
    version: String,
    kind: String,
    plural: String,
    prefix: Option<String>,
    namespaced: Option<bool>,
    #[serde(default)]
    short_names: Vec<String>,
    #[serde(default)]
    categories: Vec<String>,
    #[serde(default)]
    selectable: Vec<String>,
    #[serde(default)]
    indexed: Vec<String>,
    #[serde(default)]
    defaults: BTreeMap<String, String>,
    owner: Option<String>,
    #[serde(default)]
    shared: bool,
    #[serde(default)]
    columns: Vec<Column>,
}

impl Declaration {
    fn resource(&self) -> (&str, &str) {
        (&self.group, &self.plural)
    }

    fn invalid(&self, problem: String) -> CatalogError {
        CatalogError::Invalid {
            plural: self.plural.clone(),
            problem,
        }
    }

    /// The key prefix below the root. The default is where kube-apiserver keeps the resource.
    fn prefix(&self) -> String {
        let built_into_kubernetes = !self.group.contains('.') || self.group.ends_with(".k8s.io");
        match &self.prefix {
            Some(prefix) => format!("{}/", prefix.trim_end_matches('/')),
            None if built_into_kubernetes => format!("{}/", self.plural),
            None => format!("{}/{}/", self.group, self.plural),
        }
    }

    fn build(&self, root: &str, index: usize) -> Result<Collection, String> {
        self.check_names()?;
        let prefix = self.prefix();
        if prefix.starts_with('/') {
            return Err(format!(
                "prefix must be relative to {root:?}, and not empty"
            ));
        }
        let named_secret = prefix.starts_with("secrets/") || self.resource() == ("", "secrets");
        let prefix = format!("{}/{prefix}", root.trim_end_matches('/'));
        if named_secret && !prefix.starts_with(SECRETS) {
            return Err(format!(
                "secrets must lie under {SECRETS:?}: any reader can get {prefix:?} over etcd v3"
            ));
        }
        if named_secret && self.shared {
            return Err("secrets cannot be shared".into());
        }
        // Decided by the keys alone, so that no other name or root lifts the guard.
        let secret = prefix.starts_with(SECRETS) || SECRETS.starts_with(&prefix);
        let fields = self.fields()?;
        Ok(Collection {
            index,
            group: self.group.clone(),
            version: self.version.clone(),
            kind: self.kind.clone(),
            plural: self.plural.clone(),
            prefix,
            namespaced: self.namespaced.unwrap_or(true),
            shared: self.shared,
            secret,
            api_version: match self.group.as_str() {
                "" => self.version.clone(),
                group => format!("{group}/{}", self.version),
            },
            short_names: self.short_names.clone(),
            categories: self.categories.clone(),
            owner: self
                .owner
                .as_ref()
                .and_then(|path| FieldId::find(&fields, path)),
            paths: PathTree::new(fields.iter().map(|field| field.path.as_str()))?,
            fields,
            columns: table::complete_columns(&self.columns)?,
        })
    }

    /// These names go into URLs and JSON unescaped.
    fn check_names(&self) -> Result<(), String> {
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'.' || byte == b'-';
        let names = [
            ("group", &self.group),
            ("version", &self.version),
            ("kind", &self.kind),
            ("plural", &self.plural),
        ];
        for (key, name) in names {
            if !name.bytes().all(plain) || (name.is_empty() && key != "group") {
                return Err(format!(
                    "{key} {name:?} must consist of letters, digits, '.' and '-'"
                ));
            }
        }
        Ok(())
    }

    fn fields(&self) -> Result<Vec<Field>, String> {
        // Every node selects by the owner field, so it is always indexed.
        let indexed = self
            .owner
            .iter()
            .chain(&self.indexed)
            .map(|path| (path, true));
        let selectable = self.selectable.iter().map(|path| (path, false));
        let mut fields = Vec::new();
        for (path, indexed) in indexed.chain(selectable) {
            if FieldId::find(&fields, path).is_none() {
                let default = self.defaults.get(path).cloned().unwrap_or_default();
                fields.push(Field {
                    path: path.clone(),
                    indexed,
                    default,
                });
            }
        }
        match self
            .defaults
            .keys()
            .find(|path| fields.iter().all(|field| field.path != **path))
        {
            Some(path) => Err(format!(
                "defaults names {path:?}, which is not a declared field"
            )),
            None => Ok(fields),
        }
    }
}
