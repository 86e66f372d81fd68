//! Which node an object belongs to. Sources index by this, for the caches that hold slices.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::collection::{Collection, Field, FieldId};
use crate::decoded::{Decoded, Term};
use crate::definition::Definition;
use crate::json::MAX_NODES;
use crate::selector::Selector;

/// Raise it whenever a change to decoding can find another owner or uid in the same value, or takes
/// other values for malformed.
const VERSION: u32 = 3;

/// All that decides an object's owner and shard. It is written as an array, since every join has it.
#[derive(Serialize, Deserialize)]
struct OwnerDefinition(
    u32,
    /// The group, the version, the kind and the key prefix.
    [String; 4],
    /// The other versions that objects may be stored under.
    Vec<String>,
    /// Whether keys hold a namespace.
    bool,
    /// The path and the default of the owner's field, and then of its fallbacks. What counts is
    /// where a field lies, which its name need not say.
    Vec<[String; 2]>,
);

impl Collection {
    /// Names all that decides an object's owner and shard. Two programs that give the same text for
    /// a collection find the same ones in every value of it, and take the same ones for malformed.
    pub fn owner_definition(&self) -> Arc<str> {
        let write = || {
            let own = match self.owner {
                Some(FieldId::Declared(position)) => Some(position),
                _ => None,
            };
            let fields = own.into_iter().flat_map(|own| self.with_fallbacks(own));
            let field = |it: &Field| [it.path.clone(), it.default.clone()];
            let versions = self.equivalent_api_versions.iter();
            let versions = versions.filter_map(|it| it.rsplit('/').next());
            let definition = OwnerDefinition(
                VERSION,
                [&self.group, &self.version, &self.kind, &self.prefix].map(String::clone),
                versions.map(String::from).collect(),
                self.namespaced,
                fields
                    .map(|position| field(&self.fields[position]))
                    .collect(),
            );
            serde_json::json!(definition).to_string().into()
        };
        self.owner_definition.get_or_init(write).clone()
    }

    /// A collection with this [`Collection::owner_definition`] and an owner in its values, if this
    /// version can make one. It is good for finding owners and shards, and for nothing else.
    pub fn with_owner_definition(text: &str) -> Option<Self> {
        let OwnerDefinition(_, [group, version, kind, prefix], versions, namespaced, fields) =
            serde_json::from_str(text).ok()?;
        let (root, directory) = prefix.strip_suffix('/')?.rsplit_once('/')?;
        if fields.len() > MAX_NODES {
            return None;
        }
        let named = || (0..).map(|nth| format!("field{nth}")).zip(&fields);
        let definition = Definition {
            prefix: Some(directory.into()),
            equivalent_versions: versions,
            owner: named().next().map(|(name, _)| name),
            selectable: named().map(|(name, _)| name).collect(),
            paths: named().map(|(name, it)| (name, it[0].clone())).collect(),
            defaults: named().map(|(name, it)| (name, it[1].clone())).collect(),
            fallbacks: (named().zip(named().skip(1)))
                .map(|((name, _), (next, _))| (name, next))
                .collect(),
            ..Definition::new(&group, &version, &kind, "objects", namespaced)
        };
        let collection = definition.build(root).ok()?;
        (collection.has_owner_in_value() && *collection.owner_definition() == *text)
            .then_some(collection)
    }

    /// Whether an object's owner is named in its value, and not by its key.
    pub fn has_owner_in_value(&self) -> bool {
        matches!(self.owner, Some(FieldId::Declared(_)))
    }
}

impl Decoded {
    /// The one owner whose selectors can take the value, which is empty if there is none. `None` if
    /// there may be several, as for a malformed value whose last good version is not known.
    pub fn owner<'a>(&'a self, collection: &Collection, key: &'a [u8]) -> Option<&'a [u8]> {
        let is_known = !matches!(self, Self::Foreign(_)) && !self.could_be_anybodys();
        let field = collection.owner.filter(|_| is_known)?;
        let owners = self.attributes().map(|it| it.field(collection, key, field));
        let mut owners = owners.filter(|owner| !owner.is_empty());
        let first = owners.next().unwrap_or_default();
        owners.all(|other| other == first).then_some(first)
    }
}

impl Selector {
    /// The owner that every match has, if the selector demands one that is named in the value.
    pub fn owner(&self) -> Option<Term<'_>> {
        let collection = self.collection();
        let field = collection
            .owner_field()
            .filter(|_| collection.has_owner_in_value())?;
        self.terms().find(|term| {
            let is_field = term.kind == crate::TermKind::IndexedField;
            is_field && term.name == field.as_bytes() && !term.value.is_empty()
        })
    }
}

#[test]
fn a_collection_is_made_again_from_its_owner_definition() {
    let declared = r#"
        [[collection]]
        group = "example.com"
        version = "v2"
        equivalent-versions = ["v1"]
        kind = "Task"
        plural = "tasks"
        namespaced = false
        owner = "host"
        selectable = ["spec.wish"]
        paths = { host = "status.host" }
        fallbacks = { host = "spec.wish" }
        defaults = { "spec.wish" = "any" }
    "#;
    let catalog = crate::Catalog::new("/other/", declared).unwrap();
    let again = |group, version, plural| {
        let definition = catalog
            .find(group, version, plural)
            .unwrap()
            .owner_definition();
        Collection::with_owner_definition(&definition)
    };
    let tasks = again("example.com", "v2", "tasks").unwrap();
    for (value, owner) in [
        (r#"{"status":{"host":"a"},"spec":{"wish":"b"}}"#, "a"),
        (
            r#"{"apiVersion":"example.com/v1","spec":{"wish":"b"}}"#,
            "b",
        ),
    ] {
        let decoded = crate::decode(&tasks, value.as_bytes());
        assert_eq!(decoded.owner(&tasks, b""), Some(owner.as_bytes()));
    }
    assert_eq!(tasks.prefix, "/other/example.com/tasks/");
    assert!(again("", "v1", "pods").is_some() && again("", "v1", "nodes").is_none());
    for other in [VERSION - 1, VERSION + 1] {
        let text = (tasks.owner_definition()).replacen(&VERSION.to_string(), &other.to_string(), 1);
        assert!(Collection::with_owner_definition(&text).is_none());
    }
}

#[test]
fn no_definition_is_shared_with_releases_that_take_other_values_for_damaged() {
    let catalog = crate::Catalog::new("/registry/", "").unwrap();
    let own = catalog.find("", "v1", "pods").unwrap().owner_definition();
    let of_0_3_and_0_4 = r#"[2,["","v1","Pod","/registry/pods/"],[],true,[["spec.nodeName",""]]]"#;
    assert_eq!(own[2..], of_0_3_and_0_4[2..]);
    assert_ne!(&*own, of_0_3_and_0_4);
    assert!(Collection::with_owner_definition(of_0_3_and_0_4).is_none());
}

#[test]
fn a_definition_with_an_endless_path_is_refused() {
    let names = ["example.com", "v1", "Task", "/registry/tasks/"];
    let fields = [["a.".repeat(100_000) + "a", String::new()]];
    let text = serde_json::json!([VERSION, names, [], true, fields]).to_string();
    assert!(Collection::with_owner_definition(&text).is_none());
}
