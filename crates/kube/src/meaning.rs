//! What a URL and each field's name stand for. A client's copy of a list is right only under the
//! meanings that it was listed with.

use serde_json::json;

use crate::catalog::Catalog;
use crate::collection::{Collection, CollectionId, FieldId};
use crate::definition::Definition;
use crate::selector::Selector;

/// What one name stands for in one catalog. The texts are stored, so their form must not change.
#[derive(Clone, Debug)]
pub struct Meaning {
    /// A resource, as in `v1/pods`, or one of its fields, as in `v1/pods spec.nodeName`.
    pub name: String,
    /// Two caches with the same text select the same objects by that name.
    pub text: String,
    /// The text that it has unless a declaration or another root says otherwise, if Kubernetes has this name.
    pub built_in: Option<String>,
    collection: CollectionId,
    field: Option<FieldId>,
}

impl Meaning {
    /// Whether neither a declaration nor another root has changed it.
    pub fn is_built_in(&self) -> bool {
        self.built_in.as_ref() == Some(&self.text)
    }

    /// Whether it says where a collection's keys lie, and not what one of its fields is.
    pub fn is_of_collection(&self) -> bool {
        self.field.is_none()
    }

    /// Whether it decides what `selector` takes.
    pub fn concerns(&self, selector: &Selector) -> bool {
        self.collection == selector.collection().id
            && self.field.is_none_or(|field| selector.names(field))
    }
}

impl Catalog {
    /// The meanings of all that it serves on its own. The built-in ones have their keys under `root`.
    pub fn meanings(&self, root: &str) -> Vec<Meaning> {
        let mut all = Vec::new();
        for collection in self.collections().iter().filter(|it| !it.is_behind_gateway) {
            let known = Definition::built_in(&collection.group, &collection.plural);
            let known = known.and_then(|it| it.build(root).ok());
            let built_in = known.map(|it| it.meanings()).unwrap_or_default();
            all.extend(collection.meanings().into_iter().map(|own| {
                let same = built_in.iter().find(|it| it.name == own.name);
                Meaning {
                    built_in: same.map(|it| it.text.clone()),
                    ..own
                }
            }));
        }
        all
    }
}

impl Collection {
    /// Says which keys its URLs stand for.
    pub fn meaning(&self) -> String {
        json!([self.prefix, self.kind, self.namespaced]).to_string()
    }

    fn meanings(&self) -> Vec<Meaning> {
        let resource = format!("{}/{}", self.api_version, self.plural);
        let meaning = |name, text, field| Meaning {
            name,
            text,
            built_in: None,
            collection: self.id,
            field,
        };
        let names = self.fields.iter().map(|field| &field.name);
        let names = names.chain(self.aliases.iter().map(|(alias, _)| alias));
        let fields = names.filter_map(|name| {
            let field @ FieldId::Declared(position) = self.field_named(name)? else {
                return None;
            };
            let sources = self.with_fallbacks(position).map(|it| &self.fields[it]);
            let text = json!(Vec::from_iter(sources.map(|it| [&it.path, &it.default])));
            Some(meaning(
                format!("{resource} {name}"),
                text.to_string(),
                Some(field),
            ))
        });
        fields
            .chain([meaning(resource.clone(), self.meaning(), None)])
            .collect()
    }
}
