//! One kind of object: where its keys lie, and what can be asked about it.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use crate::convert::Converter;
use crate::json::PathTree;
use crate::protobuf::envelope::Type;
use crate::protobuf::{MessageId, Routes};
use crate::schema::LazySchema;
use crate::table::Column;
use crate::write_rights::WriteRights;

/// Names a collection by everything that [`decode`](crate::decode) depends on. It is the same in every process
/// and every catalog, so what was decoded or indexed under an id stays valid as long as the id does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CollectionId(pub u64);

/// One kind of object, stored under one key prefix and served at one API path.
#[derive(Debug)]
pub struct Collection {
    /// Its name across catalogs and processes.
    pub id: CollectionId,
    /// Names all that decides what an object's [outline](crate::outline) says.
    pub(crate) outline_id: u64,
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
    /// Whom the cache's own file denies what the store's record grants.
    pub denied: Denied,
    /// Who may write it.
    pub write_rights: WriteRights,
    pub(crate) schema: Option<LazySchema>,
    /// Whether the status is written apart from the rest, at `/status`.
    pub has_status: bool,
    /// Whether it could hold a key under `/registry/secrets/`, so that reading it takes the grant.
    pub secret: bool,
    /// Whether its kind is none of Kubernetes' own.
    pub(crate) is_custom: bool,
    /// Whether kube-apiserver serves it too. A value that cannot be parsed then counts as foreign,
    /// and so may match any selector.
    pub is_behind_gateway: bool,
    /// The empty members that JSON has as `null`, as in an earlier release of Kubernetes. An object
    /// keeps its JSON, so one that may have any must not be shared with another catalog.
    pub former_nulls: &'static [&'static str],
    /// Whether an object with no labels is served with those of its pod template.
    pub(crate) inherits_labels: bool,
    pub(crate) api_version: String,
    /// Objects stored under these are served as `api_version`.
    pub(crate) equivalent_api_versions: Vec<String>,
    /// A key of its declaration in the store that only a later release knows. That key may change
    /// anything, so the collection must be neither served nor judged.
    pub unknown_key: Option<String>,
    pub(crate) short_names: Vec<String>,
    pub(crate) categories: Vec<String>,
    pub(crate) owner: Option<FieldId>,
    /// The positions in `fields` of the owner's field and its fallbacks. A pod's node is always among them.
    pub(crate) owner_fields: Vec<usize>,
    pub(crate) owner_definition: OnceLock<Arc<str>>,
    pub(crate) bookmarks: crate::render::Bookmarks,
    /// The selectable fields that are read from the value, indexed ones first.
    pub(crate) fields: Vec<Field>,
    /// The paths of `fields`, and of what decoding needs from every object.
    pub(crate) paths: PathTree,
    /// Other names that selectors may use for a field.
    pub(crate) aliases: Vec<(String, FieldId)>,
    /// Its protobuf message, if it is built into Kubernetes.
    pub(crate) message: Option<MessageId>,
    /// Where `fields` lie in that message.
    pub(crate) routes: Routes,
    /// The positions of the fields that can be read only from the object's JSON.
    pub(crate) unrouted: Vec<usize>,
    pub(crate) columns: Vec<Column>,
    pub(crate) converter: Converter,
}

/// See [`Catalog::restrict_to`](crate::Catalog::restrict_to).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Denied {
    Nobody,
    Nodes,
    Everybody,
}

#[derive(Debug)]
pub(crate) struct Field {
    /// What selectors call it.
    pub name: String,
    /// The members that lead to it, joined by dots. Nearly always the same as its name.
    pub path: String,
    /// The positions of the fields that stand in for it, in turn, when it is empty.
    pub fallbacks: Vec<usize>,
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

pub(crate) const POD_NODE_PATH: &str = "spec.nodeName";
pub(crate) const NAME_FIELD: &str = "metadata.name";
pub(crate) const NAMESPACE_FIELD: &str = "metadata.namespace";

impl FieldId {
    pub(crate) fn find(fields: &[Field], name: &str) -> Option<Self> {
        match name {
            NAME_FIELD => Some(Self::Name),
            NAMESPACE_FIELD => Some(Self::Namespace),
            _ => fields
                .iter()
                .position(|field| field.name == name)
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

    /// Why no object can be served at `key`: no get would find it, or clients would take it for
    /// that of another key.
    pub(crate) fn flaw_of_key(&self, key: &[u8]) -> Option<&'static str> {
        let rest = key.get(self.prefix.len()..)?;
        let segments = || rest.split(|&byte| byte == b'/');
        let has_its_depth = segments().count() == 1 + usize::from(self.namespaced);
        if has_its_depth && !segments().any(|it| matches!(it, b"" | b"." | b"..")) {
            let is_text = str::from_utf8(rest).is_ok();
            (!is_text).then_some("its key is not UTF-8")
        } else if self.namespaced {
            Some("its key must end in NAMESPACE/NAME, since its kind has namespaces")
        } else {
            Some("its key must end in a NAME alone, since its kind has no namespaces")
        }
    }

    pub(crate) fn holds_pods(&self) -> bool {
        self.kind == "Pod" && self.group.is_empty()
    }

    /// Whether it has the verb `deletecollection`. In Kubernetes, all but namespaces do.
    pub fn can_be_deleted_whole(&self) -> bool {
        !self.is_one_of("Namespace")
    }

    /// Whether it holds one of these built-in kinds, which are separated by spaces.
    pub(crate) fn is_one_of(&self, kinds: &str) -> bool {
        !self.is_custom && kinds.split(' ').any(|it| it == self.kind)
    }

    /// Whether kube-apiserver could serve its objects at `version`. The record does not say which versions
    /// a CRD has, so for a custom kind that is any.
    pub(crate) fn may_have_version(&self, version: &str) -> bool {
        let api_version = format!("{}/{version}", self.group);
        let api_version = api_version.trim_start_matches('/');
        self.is_custom
            || self
                .equivalent_api_versions
                .iter()
                .any(|it| it == api_version)
            || MessageId::of_kind(api_version, &self.kind).is_some()
    }

    /// Whether it holds what a store of 0.5.0 took for pods, when that wrote a note.
    pub(crate) fn holds_plain_pods(&self) -> bool {
        self.holds_pods() && self.version == "v1" && self.equivalent_api_versions.is_empty()
    }

    /// The field at `position`, its fallback, the fallback of that, and so on, each once.
    pub(crate) fn with_fallbacks(&self, position: usize) -> impl Iterator<Item = usize> {
        std::iter::once(position).chain(self.fields[position].fallbacks.iter().copied())
    }

    /// Whether it holds Kubernetes' Events, which expire.
    pub fn holds_events(&self) -> bool {
        self.kind == "Event" && self.group.is_empty()
    }

    /// Whether its objects can be read and written as protobuf.
    pub fn has_protobuf(&self) -> bool {
        self.message.is_some()
    }

    /// The value to keep for an item of kube-apiserver's list or watch, which is JSON or protobuf
    /// without an envelope.
    pub fn as_stored<'a>(&self, object: &'a [u8]) -> Cow<'a, [u8]> {
        let Some(members) = object.strip_prefix(b"{") else {
            let mut value = Vec::with_capacity(object.len() + 128);
            Type::new(&self.api_version, &self.kind).wrap(&mut value, object);
            return value.into();
        };
        // A built-in kind's objects name their type in events, and not in lists.
        let named = format!(
            r#""kind":"{}","apiVersion":"{}","#,
            self.kind, self.api_version
        );
        match members
            .strip_prefix(named.as_bytes())
            .filter(|_| !self.is_custom)
        {
            Some(rest) => [b"{", rest].concat().into(),
            None => object.into(),
        }
    }

    /// The protobuf message of its objects, or of their metadata alone.
    pub(crate) fn message_of(&self, is_whole: bool) -> MessageId {
        match is_whole {
            true => self
                .message
                .expect("only built-in kinds are read or negotiated as protobuf"),
            false => MessageId::named("meta/v1.PartialObjectMetadata"),
        }
    }

    /// The field that a selector means by `name`.
    pub(crate) fn field_named(&self, name: &str) -> Option<FieldId> {
        let aliased = || self.aliases.iter().find(|(alias, _)| alias == name);
        FieldId::find(&self.fields, name).or_else(|| Some(aliased()?.1))
    }

    pub(crate) fn field_path(&self, field: FieldId) -> &str {
        match field {
            FieldId::Name => NAME_FIELD,
            FieldId::Namespace => NAMESPACE_FIELD,
            FieldId::Declared(position) => &self.fields[position].name,
        }
    }
}
