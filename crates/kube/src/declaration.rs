//! What a collections file declares, in the form in which the store keeps it.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::catalog::{CatalogError, DEFAULT_PLURALS};
use crate::crd;
use crate::definition::Definition;
use crate::schema::Schema;
use crate::write_rights::lacks_owner_namespaces;

/// The collections of one file, sorted by resource. The default collections are implied.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Declaration(Vec<Declared>);

/// One collection. It is stored with only the keys that were written, so a key that a later release
/// adds concerns only the collections that use it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Map<String, Value>", into = "Map<String, Value>")]
struct Declared {
    written: Map<String, Value>,
    definition: Definition,
    /// Whether it lacks the status subresource only because its file does not ask for one.
    is_status_implied: bool,
}

const STATUS_KEY: &str = "status-subresource";

#[derive(Serialize, Deserialize)]
struct File {
    #[serde(default)]
    collection: Declaration,
}

impl Declaration {
    /// Reads the text of a collections file, which may be empty, and names no other file.
    pub fn parse(toml: &str) -> Result<Self, CatalogError> {
        Ok(Self::parse_with(toml, |_| Err(io::ErrorKind::Unsupported.into()))?.0)
    }

    /// Reads a collections file, and the CRDs that it names. The notes say what is not served of those.
    pub fn read(path: &Path) -> Result<(Self, Vec<String>), CatalogError> {
        let text = fs::read_to_string(path)?;
        let is_toml = text.parse::<toml::Table>().is_ok() || text.contains("[[collection]]");
        if !is_toml && text.contains("CustomResourceDefinition") {
            return Err(CatalogError::IsCrd);
        }
        Self::parse_with(&text, |crd| {
            fs::read_to_string(path.with_file_name("").join(crd))
        })
    }

    /// The same, where `read_crd` gives the text of each file that `toml` names.
    pub fn parse_with(
        toml: &str,
        read_crd: impl Fn(&str) -> io::Result<String>,
    ) -> Result<(Self, Vec<String>), CatalogError> {
        // Unlike the store's record, a file may have no key that this release does not know.
        Definition::parse_all(toml)?;
        let Self(mut all) = toml::from_str::<File>(toml)?.collection;
        let mut notes = Vec::new();
        for declared in &mut all {
            if let Some(path) = declared.definition.crd.clone() {
                let text = read_crd(&path).map_err(|why| why.to_string());
                match text.and_then(|text| declared.complete_from_crd(&text)) {
                    Ok(own) => notes.extend(own.iter().map(|note| format!("{path}: {note}"))),
                    Err(problem) => return Err(CatalogError::Crd { path, problem }),
                }
            }
            if declared.definition.leaves_status_open() {
                declared.set_status(Some(false));
                declared.is_status_implied = true;
            }
            let plural = declared.definition.plural.clone();
            if lacks_owner_namespaces(&declared.definition.clone().completed()) {
                let problem =
                    r#"owner-writes = "all" needs owner-namespaces, such as ["kube-node-lease"]"#
                        .into();
                return Err(CatalogError::Invalid { plural, problem });
            }
            (declared.check_schema())
                .map_err(|problem| CatalogError::Invalid { plural, problem })?;
        }
        all.sort_by(|a, b| a.definition.resource().cmp(&b.definition.resource()));
        Ok((Self(all), notes))
    }

    /// The text of a file that declares the same.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        // TOML lets no `[[collection]]` follow `collection = []`.
        if self.0.is_empty() {
            return Ok("# Only the default collections are served.\n".into());
        }
        let mut collection = self.clone();
        for declared in &mut collection.0 {
            if declared.definition.leaves_status_open() {
                declared.set_status(Some(true));
            }
        }
        toml::to_string(&File { collection })
    }

    /// What this file declares in the place of `recorded`. A kind keeps its status subresource unless
    /// the file says otherwise, since its controllers write there.
    pub fn replacing(&self, recorded: &Self) -> Self {
        let mut all = self.0.clone();
        for declared in all.iter_mut().filter(|it| it.is_status_implied) {
            let mut before = recorded.0.iter().map(|it| &it.definition);
            if let Some(before) = before.find(|it| it.resource() == declared.definition.resource())
            {
                declared.set_status(before.status_subresource);
            }
        }
        Self(all)
    }

    /// What it declares of a kind otherwise than `other` does, such as "the owner of tasks".
    pub fn settings_unlike(&self, other: &Self) -> Vec<String> {
        let mut found = Vec::new();
        for own in &self.0 {
            let is_its = |it: &&Declared| it.definition.resource() == own.definition.resource();
            let Some(other) = other.0.iter().find(is_its) else {
                continue;
            };
            let [own, other] = [own.clone(), other.clone()].map(|mut it| {
                it.set_status(Some(it.definition.clone().completed().has_status()));
                it
            });
            if own != other {
                let keys = BTreeSet::from_iter(own.written.keys().chain(other.written.keys()));
                let unlike =
                    (keys.into_iter()).filter(|it| own.written.get(*it) != other.written.get(*it));
                found.extend(unlike.map(|key| format!("the {key} of {}", own.definition.plural)));
            }
        }
        for theirs in other.definitions().into_iter().map(Definition::canonical) {
            let (group, plural) = theirs.resource();
            if let Some(default) = Definition::built_in(group, plural)
                && DEFAULT_PLURALS.contains(&plural)
                && !self.has(group, plural)
                && default.clone().canonical() != theirs
            {
                found.push(format!("the default settings of {plural}"));
            }
        }
        found
    }

    /// Whether it leaves the default collections as they are, and adds none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it declares this resource.
    pub fn has(&self, group: &str, plural: &str) -> bool {
        (self.0.iter()).any(|it| it.definition.resource() == (group, plural))
    }

    pub(crate) fn definitions(&self) -> Vec<Definition> {
        self.0.iter().map(|it| it.definition.clone()).collect()
    }
}

impl Declared {
    fn set_status(&mut self, setting: Option<bool>) {
        self.definition.status_subresource = setting;
        self.written.remove(STATUS_KEY);
        (self.written).extend(setting.map(|it| (STATUS_KEY.into(), it.into())));
    }

    fn complete_from_crd(&mut self, text: &str) -> Result<Vec<String>, String> {
        let mut written = self.written.clone();
        written.remove("crd");
        let notes = crd::complete(&mut written, text)?;
        *self = Self::try_from(written).map_err(|why| why.to_string())?;
        Ok(notes)
    }

    /// Refuses a schema that lacks a declared field, or has an unchecked rule that the file does not name.
    fn check_schema(&self) -> Result<(), String> {
        let Definition {
            group,
            plural,
            schema: Some(schema),
            ignore,
            ..
        } = &self.definition
        else {
            return Ok(());
        };
        if Definition::built_in(group, plural).is_some() {
            return Err("a kind that is built into Kubernetes takes no schema".into());
        }
        let schema = Schema::compile(schema)?;
        if let Some(lost) = self
            .definition
            .fields()?
            .iter()
            .find(|it| !schema.keeps(&it.path))
        {
            return Err(format!(
                "its schema has no field {}, so no object could be owned or selected by that",
                lost.path
            ));
        }
        let mut unsupported = schema.unsupported;
        unsupported.retain(|it| !ignore.contains(&it.rule));
        if unsupported.is_empty() {
            return Ok(());
        }
        let places = unsupported
            .iter()
            .map(|it| format!("`{}` at {}", it.rule, it.path));
        let rules = BTreeSet::from_iter(unsupported.iter().map(|it| &it.rule).chain(ignore));
        Err(format!(
            "Tidemark cannot check {}. Remove that from the schema, or accept such objects unchecked with `ignore = {:?}`",
            Vec::from_iter(places).join(", "),
            Vec::from_iter(rules),
        ))
    }
}

impl PartialEq for Declared {
    fn eq(&self, other: &Self) -> bool {
        self.definition == other.definition
    }
}

impl TryFrom<Map<String, Value>> for Declared {
    type Error = serde_json::Error;

    fn try_from(written: Map<String, Value>) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Split {
            #[serde(flatten)]
            known: Definition,
            #[serde(flatten)]
            unknown: Map<String, Value>,
        }
        let Split { known, unknown } = serde_json::from_value(written.clone().into())?;
        let definition = Definition {
            unknown_key: unknown.keys().next().cloned(),
            ..known
        };
        Ok(Self {
            written,
            definition,
            is_status_implied: false,
        })
    }
}

impl From<Declared> for Map<String, Value> {
    fn from(declared: Declared) -> Self {
        declared.written
    }
}
