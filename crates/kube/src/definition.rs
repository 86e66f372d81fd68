//! How a collection is declared, and what is filled in for the kinds built into Kubernetes.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::CatalogError;
use crate::collection::{Collection, CollectionId, Denied, Field, FieldId, POD_NODE_PATH};
use crate::convert::Converter;
use crate::decoded::OUTLINE_VERSION;
use crate::json::PathTree;
use crate::member_path;
use crate::protobuf::{MessageId, Routes, former_nulls};
use crate::schema::LazySchema;
use crate::table::{self, Column};
use crate::write_rights::{OwnerWrites, WriteRights};

/// The only keys that the etcd API guards. It goes by keys alone, so no declaration can
/// add to them.
const SECRETS: &str = "/registry/secrets/";

static BUILT_IN: LazyLock<Vec<Definition>> = LazyLock::new(|| {
    let file = toml::from_str::<File>(include_str!("builtin.toml"));
    file.expect("the built-in file is valid").collection
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    collection: Vec<Definition>,
}

/// One collection as a collections file declares it. docs/collections.md describes each key.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case", default)]
pub struct Definition {
    /// API group; empty for the core group.
    pub group: String,
    /// The version that is served.
    pub version: String,
    /// The objects' kind.
    pub kind: String,
    /// The name in URLs.
    pub plural: String,
    /// Where its keys lie below the root, if not where kube-apiserver keeps them.
    pub prefix: Option<String>,
    /// Whether keys hold a namespace. They do, unless Kubernetes' own kind of this name has none.
    pub namespaced: Option<bool>,
    /// Other versions of the group whose stored objects are served as `version`, unchanged.
    pub equivalent_versions: Vec<String>,
    /// For kubectl.
    pub short_names: Vec<String>,
    /// For kubectl.
    pub categories: Vec<String>,
    /// The fields that a selector may name.
    pub selectable: Vec<String>,
    /// Further such fields, which are also indexed.
    pub indexed: Vec<String>,
    /// What a field reads as in an object that lacks it.
    pub defaults: BTreeMap<String, String>,
    /// Where a field lies in the object, if its name does not say so.
    pub paths: BTreeMap<String, String>,
    /// The field that stands in for another when that one is empty.
    pub fallbacks: BTreeMap<String, String>,
    /// Further names for fields.
    pub aliases: BTreeMap<String, String>,
    /// The field that names an object's node.
    pub owner: Option<String>,
    /// Whether every node may read all of it.
    pub shared: bool,
    /// What a node may write of the objects that it owns.
    pub owner_writes: OwnerWrites,
    /// The only namespaces in which it may.
    pub owner_namespaces: Option<Vec<String>>,
    /// The only writers that may write it, by the names in their certificates.
    pub writers: Option<Vec<String>>,
    /// A file whose CustomResourceDefinition gives the keys that are not written. The store never has this one.
    pub crd: Option<String>,
    /// Its objects' schema, as JSON in the dialect of a CustomResourceDefinition.
    pub schema: Option<String>,
    /// The rules in that schema that nothing checks, as its author knows.
    pub ignore: Vec<String>,
    /// Whether the status is written apart from the rest.
    pub status_subresource: Option<bool>,
    /// The columns of kubectl's table.
    pub columns: Vec<Column>,
    /// Whether kube-apiserver serves it too, and so may find labels in a value that is malformed
    /// to us. No file can say this.
    #[serde(skip)]
    pub is_behind_gateway: bool,
    /// The minor release of that kube-apiserver, for a kind whose [JSON depends on it](Self::differs_by_release).
    #[serde(skip)]
    pub minor_release: Option<u32>,
    /// See [`Collection::unknown_key`].
    #[serde(skip)]
    pub unknown_key: Option<String>,
}

impl Definition {
    /// A kind with nothing special about it, such as one that discovery reported. If it is built
    /// into Kubernetes, the catalog fills in its prefix and its selectable fields.
    pub fn new(group: &str, version: &str, kind: &str, plural: &str, namespaced: bool) -> Self {
        Self {
            group: group.into(),
            version: version.into(),
            kind: kind.into(),
            plural: plural.into(),
            namespaced: Some(namespaced),
            ..Self::default()
        }
    }

    /// The declarations in a collections file.
    pub fn parse_all(toml: &str) -> Result<Vec<Self>, CatalogError> {
        Ok(toml::from_str::<File>(toml)?.collection)
    }

    /// Every resource that kube-apiserver stores, each under one name. No two prefixes overlap.
    pub fn all_built_in() -> &'static [Self] {
        &BUILT_IN
    }

    /// The one of those with this group and plural.
    pub fn built_in(group: &str, plural: &str) -> Option<&'static Self> {
        BUILT_IN.iter().find(|it| it.resource() == (group, plural))
    }

    /// Whether some release writes the same object otherwise in JSON than the schema's does.
    pub fn differs_by_release(&self) -> bool {
        !self.former_nulls_in(0).is_empty()
    }

    /// The members that release 1.`minor` writes as `null`, where the schema's leaves them out.
    pub fn former_nulls_in(&self, minor: u32) -> &'static [&'static str] {
        former_nulls::of(self.resource(), minor)
    }

    pub(crate) fn resource(&self) -> (&str, &str) {
        (&self.group, &self.plural)
    }

    /// Fills in what Kubernetes has fixed for a built-in resource. Who may read it is not among that.
    pub(crate) fn completed(mut self) -> Self {
        let Some(known) = Self::built_in(&self.group, &self.plural).cloned() else {
            return self;
        };
        let mut equivalents = known.equivalent_versions;
        equivalents.push(known.version.clone());
        for (own, known) in [
            (&mut self.version, known.version),
            (&mut self.kind, known.kind),
        ] {
            if own.is_empty() {
                *own = known;
            }
        }
        for (own, known) in [
            (&mut self.short_names, known.short_names),
            (&mut self.categories, known.categories),
        ] {
            if own.is_empty() {
                *own = known;
            }
        }
        for (own, known) in [
            (&mut self.defaults, known.defaults),
            (&mut self.paths, known.paths),
            (&mut self.fallbacks, known.fallbacks),
            (&mut self.aliases, known.aliases),
        ] {
            *own = known.into_iter().chain(std::mem::take(own)).collect();
        }
        // Equivalence holds among all of the versions, whichever of them is served.
        if equivalents.contains(&self.version) {
            self.equivalent_versions.extend(equivalents);
        }
        if self.columns.is_empty() {
            self.columns = known.columns;
        }
        self.indexed.extend(known.indexed);
        self.selectable.extend(known.selectable);
        self.namespaced = self.namespaced.or(known.namespaced);
        self
    }

    /// A form that is the same whether or not a setting's default is spelled out.
    pub(crate) fn canonical(self) -> Self {
        let mut it = self.completed();
        for list in [
            &mut it.equivalent_versions,
            &mut it.indexed,
            &mut it.selectable,
        ] {
            list.sort();
            list.dedup();
        }
        Self {
            prefix: Some(it.full_prefix()),
            namespaced: it.namespaced.or(Some(true)),
            status_subresource: Some(it.has_status()),
            ..it
        }
    }

    /// The key prefix below the root. The default is where kube-apiserver keeps the resource.
    pub(crate) fn full_prefix(&self) -> String {
        let known = Self::built_in(&self.group, &self.plural);
        match self
            .prefix
            .as_ref()
            .or(known.and_then(|known| known.prefix.as_ref()))
        {
            Some(prefix) => format!("{}/", prefix.trim_end_matches('/')),
            // The group of a custom resource always has a dot.
            None if known.is_some() || !self.group.contains('.') => format!("{}/", self.plural),
            None => format!("{}/{}/", self.group, self.plural),
        }
    }

    /// Refuses a prefix that is mistyped, or that would leave secrets unguarded.
    pub(crate) fn check_prefix(&self, root: &str) -> Result<(), String> {
        let prefix = self.full_prefix();
        let last_of_root = root.trim_end_matches('/').rsplit('/').next();
        let repeats_root = last_of_root == Some("registry")
            && matches!(prefix.split_once('/'), Some(("registry", rest)) if !rest.is_empty());
        if prefix.starts_with('/') || (repeats_root && self.prefix.is_some()) {
            return Err(format!(
                "prefix must be relative to {root:?}, and not empty"
            ));
        }
        if prefix.split('/').any(|part| part != part.trim()) {
            return Err(format!("prefix {prefix:?} has a stray space"));
        }
        let named_secret = prefix.starts_with("secrets/") || self.resource() == ("", "secrets");
        let prefix = under(root, &prefix);
        if named_secret && !prefix.starts_with(SECRETS) {
            return Err(format!(
                "secrets must lie under {SECRETS:?}: any reader can get {prefix:?} over etcd v3"
            ));
        }
        if named_secret && self.shared {
            return Err("secrets cannot be shared".into());
        }
        Ok(())
    }

    pub(crate) fn build(&self, root: &str) -> Result<Collection, String> {
        self.check_names()?;
        let prefix = under(root, &self.full_prefix());
        let api_version = self.api_version(&self.version);
        let equivalents = self
            .equivalent_versions
            .iter()
            .filter(|it| **it != self.version);
        let equivalent_api_versions: Vec<_> = equivalents.map(|it| self.api_version(it)).collect();
        let message = MessageId::of_kind(&api_version, &self.kind);
        let fields = self.fields()?;
        let paths = || fields.iter().map(|field| field.path.as_str());
        let (routes, unrouted) = message
            .map(|it| Routes::new(it, paths()))
            .unwrap_or_default();
        let holds_pods = self.kind == "Pod" && self.group.is_empty();
        let owner = self.owner.as_ref();
        let owner = owner.and_then(|name| FieldId::find(&fields, self.unaliased(name)));
        let owner_fields = owner_fields(&fields, owner, holds_pods);
        let namespaced = self.namespaced.unwrap_or(true);
        let identity = serde_json::json!([
            [&prefix, &api_version, &self.kind],
            [namespaced, self.is_behind_gateway],
            equivalent_api_versions,
            Vec::from_iter(fields.iter().map(|it| (
                &it.name,
                &it.path,
                &it.fallbacks,
                it.indexed,
                &it.default
            ))),
            owner_fields,
        ]);
        // Whatever has an outline is decoded alike behind a gateway.
        let outlined = serde_json::json!([
            OUTLINE_VERSION,
            identity[0],
            namespaced,
            identity[2],
            identity[3],
            identity[4]
        ]);
        Ok(Collection {
            id: CollectionId(xxh3_64(identity.to_string().as_bytes())),
            outline_id: xxh3_64(outlined.to_string().as_bytes()),
            group: self.group.clone(),
            version: self.version.clone(),
            kind: self.kind.clone(),
            plural: self.plural.clone(),
            // Decided by the keys alone, so that no other name or root lifts the guard.
            secret: prefix.starts_with(SECRETS) || SECRETS.starts_with(&prefix),
            prefix,
            unknown_key: self.unknown_key.clone(),
            namespaced,
            shared: self.shared,
            denied: Denied::Nobody,
            write_rights: WriteRights::of(self)?,
            schema: self.schema.clone().map(LazySchema::new),
            has_status: self.has_status(),
            is_custom: self.is_custom(),
            is_behind_gateway: self.is_behind_gateway,
            former_nulls: former_nulls::of(self.resource(), self.minor_release.unwrap_or(u32::MAX)),
            inherits_labels: (api_version.as_str(), self.kind.as_str()) == ("batch/v1", "Job"),
            api_version,
            equivalent_api_versions,
            short_names: self.short_names.clone(),
            categories: self.categories.clone(),
            owner,
            owner_definition: Default::default(),
            bookmarks: Default::default(),
            aliases: self.resolve_aliases(&fields)?,
            paths: PathTree::new(paths(), &owner_fields)?,
            owner_fields,
            message,
            routes,
            unrouted,
            fields,
            columns: table::complete_columns(&self.columns)?,
            converter: Converter::default(),
        })
    }

    /// Whether it is a custom kind that says nothing of its status subresource. In a file that means
    /// none. In a record it means one, which was the default of 0.6.0.
    pub(crate) fn leaves_status_open(&self) -> bool {
        self.status_subresource.is_none()
            && self.owner_writes != OwnerWrites::Status
            && self.is_custom()
    }

    fn is_custom(&self) -> bool {
        MessageId::of_kind(&self.api_version(&self.version), &self.kind).is_none()
            && Self::built_in(&self.group, &self.plural).is_none()
    }

    /// Unless it is declared, a built-in kind has the subresource if it has a status, and any other always.
    pub(crate) fn has_status(&self) -> bool {
        let message = MessageId::of_kind(&self.api_version(&self.version), &self.kind);
        (self.status_subresource)
            .unwrap_or_else(|| message.is_none_or(|it| it.has_member("status")))
    }

    pub(crate) fn api_version(&self, version: &str) -> String {
        match self.group.as_str() {
            "" => version.into(),
            group => format!("{group}/{version}"),
        }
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
        let equivalents = self.equivalent_versions.iter();
        for (key, name) in names
            .into_iter()
            .chain(equivalents.map(|it| ("equivalent version", it)))
        {
            if name.is_empty() && key != "group" {
                return Err(format!("{key} is missing"));
            }
            if !name.bytes().all(plain) {
                return Err(format!(
                    "{key} {name:?} must consist of letters, digits, '.' and '-'"
                ));
            }
        }
        Ok(())
    }

    /// The field that `name` stands for. One with a path of its own is no alias.
    fn unaliased<'a>(&'a self, name: &'a String) -> &'a String {
        let field = self.aliases.get(name);
        field
            .filter(|_| !self.paths.contains_key(name))
            .unwrap_or(name)
    }

    pub(crate) fn fields(&self) -> Result<Vec<Field>, String> {
        // Every node selects by the owner field, so it is always indexed.
        let indexed = self
            .owner
            .iter()
            .chain(&self.indexed)
            .map(|name| (name, true));
        let selectable = self.selectable.iter().map(|name| (name, false));
        let mut fields = Vec::new();
        for (name, indexed) in indexed.chain(selectable) {
            let name = self.unaliased(name);
            if FieldId::find(&fields, name).is_none() {
                let path = self
                    .paths
                    .get(name)
                    .map_or(&**name, |path| member_path::bare(path));
                if name.contains('\\') {
                    return Err(format!(
                        "no selector can name {name:?}: give it a plain name, and its path in paths"
                    ));
                }
                fields.push(Field {
                    name: name.clone(),
                    path: path.to_owned(),
                    fallbacks: Vec::new(),
                    indexed,
                    default: String::new(),
                });
            }
        }
        for name in self.paths.keys() {
            position(&fields, "paths", name)?;
        }
        for (name, default) in &self.defaults {
            let own = position(&fields, "defaults", self.unaliased(name))?;
            fields[own].default.clone_from(default);
        }
        let mut next = BTreeMap::new();
        for (name, other) in &self.fallbacks {
            let [own, other] =
                [name, other].map(|it| position(&fields, "fallbacks", self.unaliased(it)));
            next.insert(own?, other?);
        }
        for (own, field) in fields.iter_mut().enumerate() {
            while let Some(&other) = next.get(field.fallbacks.last().unwrap_or(&own))
                && other != own
                && !field.fallbacks.contains(&other)
            {
                field.fallbacks.push(other);
            }
        }
        Ok(fields)
    }

    fn resolve_aliases(&self, fields: &[Field]) -> Result<Vec<(String, FieldId)>, String> {
        let resolve = |(alias, name): (&String, &String)| {
            Ok((
                alias.clone(),
                FieldId::Declared(position(fields, "aliases", name)?),
            ))
        };
        self.aliases.iter().map(resolve).collect()
    }
}

/// See [`Collection::owner_fields`].
fn owner_fields(fields: &[Field], owner: Option<FieldId>, holds_pods: bool) -> Vec<usize> {
    let mut positions = match owner {
        Some(FieldId::Declared(own)) => [&[own][..], &fields[own].fallbacks].concat(),
        _ => Vec::new(),
    };
    let node = fields.iter().position(|field| field.path == POD_NODE_PATH);
    positions.extend(node.filter(|node| holds_pods && !positions.contains(node)));
    positions
}

fn under(root: &str, prefix: &str) -> String {
    format!("{}/{prefix}", root.trim_end_matches('/'))
}

/// The position of the field `name`, which the setting `key` refers to.
fn position(fields: &[Field], key: &str, name: &str) -> Result<usize, String> {
    let found = fields.iter().position(|field| field.name == name);
    found.ok_or_else(|| format!("{key} names {name:?}, which is not a declared field"))
}
