//! One kind of object: where its keys lie, and what can be asked about it.

use crate::json::PathTree;
use crate::table::Column;

/// One kind of object, stored under one key prefix and served at one API path.
#[derive(Debug)]
pub struct Collection {
    /// Position in [`Catalog::collections`](crate::Catalog::collections).
    pub index: usize,
    /// API group; empty for the core group.
    pub group: String,
    /// API version within the group.
    pub version: String,
    /// The objects' kind, such as `Pod`.
    pub kind: String,
    /// The name in URLs, such as `pods`.
    pub plural: String,
    /// What all its keys start with. Ends in `/`.
    pub prefix: String,
    /// Whether keys hold a namespace before the name.
    pub namespaced: bool,
    /// Whether every node may read all of it.
    pub shared: bool,
    /// Whether it could hold a key under `/registry/secrets/`, so that reading it takes the grant.
    pub secret: bool,
    pub(crate) api_version: String,
    pub(crate) short_names: Vec<String>,
    pub(crate) categories: Vec<String>,
    pub(crate) owner: Option<FieldId>,
    /// The selectable fields that are read from the value, indexed ones first.
    pub(crate) fields: Vec<Field>,
    /// The paths of `fields`, and of what decoding needs from every object.
    pub(crate) paths: PathTree,
    pub(crate) columns: Vec<Column>,
}

#[derive(Debug)]
pub(crate) struct Field {
    pub path: String,
    pub indexed: bool,
    /// What the field reads as in an object that lacks it.
    pub default: String,
}

/// A selectable field of one collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum FieldId {
    Namespace,
    Name,
    /// A position in [`Collection::fields`].
    Declared(usize),
}

pub(crate) const NAME_FIELD: &str = "metadata.name";
pub(crate) const NAMESPACE_FIELD: &str = "metadata.namespace";

impl FieldId {
    pub(crate) fn find(fields: &[Field], path: &str) -> Option<Self> {
        match path {
            NAME_FIELD => Some(Self::Name),
            NAMESPACE_FIELD => Some(Self::Namespace),
            _ => fields
                .iter()
                .position(|field| field.path == path)
                .map(Self::Declared),
        }
    }
}

/// An object's identity, as its key gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectName<'a> {
    /// Empty outside namespaces.
    pub namespace: &'a [u8],
    /// The rest of the key.
    pub name: &'a [u8],
}

impl Collection {
    /// The name that error messages use: `pods`, `leases.coordination.k8s.io`.
    pub fn resource(&self) -> String {
        if self.group.is_empty() {
            self.plural.clone()
        } else {
            format!("{}.{}", self.plural, self.group)
        }
    }

    /// The field that names the node an object belongs to.
    pub fn owner_field(&self) -> Option<&str> {
        self.owner.map(|field| self.field_path(field))
    }

    /// What the keys in `namespace` start with; for an empty one, the whole collection's prefix.
    pub fn namespace_prefix(&self, namespace: &str) -> Vec<u8> {
        self.key(namespace, "")
    }

    /// The key of one object. `namespace` is empty outside namespaces.
    pub fn key(&self, namespace: &str, name: &str) -> Vec<u8> {
        let separator = if namespace.is_empty() { "" } else { "/" };
        [&self.prefix, namespace, separator, name]
            .concat()
            .into_bytes()
    }

    /// Splits one of this collection's keys.
    pub fn name_of<'a>(&self, key: &'a [u8]) -> ObjectName<'a> {
        let rest = key.get(self.prefix.len()..).unwrap_or_default();
        let (namespace, name) = match memchr::memchr(b'/', rest) {
            Some(slash) if self.namespaced => (&rest[..slash], &rest[slash + 1..]),
            _ => (&rest[..0], rest),
        };
        ObjectName { namespace, name }
    }

    pub(crate) fn field_path(&self, field: FieldId) -> &str {
        match field {
            FieldId::Name => NAME_FIELD,
            FieldId::Namespace => NAMESPACE_FIELD,
            FieldId::Declared(position) => &self.fields[position].path,
        }
    }
}
