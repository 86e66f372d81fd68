//! What a collections file declares, in the form in which the store keeps it.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::catalog::CatalogError;
use crate::definition::Definition;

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
}

#[derive(Serialize, Deserialize)]
struct File {
    #[serde(default)]
    collection: Declaration,
}

impl Declaration {
    /// Reads the text of a collections file, which may be empty.
    pub fn parse(toml: &str) -> Result<Self, CatalogError> {
        // Unlike the store's record, a file may have no key that this release does not know.
        Definition::parse_all(toml)?;
        let Self(mut all) = toml::from_str::<File>(toml)?.collection;
        all.sort_by(|a, b| a.definition.resource().cmp(&b.definition.resource()));
        Ok(Self(all))
    }

    /// The text of a file that declares the same.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        let collection = self.clone();
        toml::to_string(&File { collection })
    }

    /// Whether it leaves the default collections as they are, and adds none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn definitions(&self) -> Vec<Definition> {
        self.0.iter().map(|it| it.definition.clone()).collect()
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
        })
    }
}

impl From<Declared> for Map<String, Value> {
    fn from(declared: Declared) -> Self {
        declared.written
    }
}
