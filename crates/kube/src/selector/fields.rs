//! Field selectors: `path=value`, `path==value` and `path!=value`, joined by commas.

use crate::collection::{Collection, FieldId, NAME_FIELD, NAMESPACE_FIELD};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct FieldRequirement {
    pub field: FieldId,
    pub equal: bool,
    pub value: String,
}

pub(super) fn parse(
    collection: &Collection,
    selector: &str,
) -> Result<Vec<FieldRequirement>, String> {
    let mut escaped = false;
    let unescaped_comma = |character| {
        let separates = character == ',' && !escaped;
        escaped = character == '\\' && !escaped;
        separates
    };
    selector
        .split(unescaped_comma)
        .filter(|term| !term.is_empty())
        .map(|term| requirement(collection, term))
        .collect()
}

fn requirement(collection: &Collection, term: &str) -> Result<FieldRequirement, String> {
    let (left, right) = term
        .split_once('=')
        .ok_or_else(|| format!("can't understand {term:?}: it has no =, == or !="))?;
    let (path, equal, value) = match left.strip_suffix('!') {
        Some(path) => (path, false, right),
        None => (left, true, right.strip_prefix('=').unwrap_or(right)),
    };
    let field = collection.field_named(path).ok_or_else(|| {
        let declared = collection.fields.iter().map(|field| field.name.as_str());
        let known: Vec<_> = [NAME_FIELD, NAMESPACE_FIELD]
            .into_iter()
            .chain(declared)
            .collect();
        format!(
            "field label not supported: {path} ({} have {})",
            collection.plural,
            known.join(", ")
        )
    })?;
    Ok(FieldRequirement {
        field,
        equal,
        value: unescape(value)?,
    })
}

fn unescape(value: &str) -> Result<String, String> {
    let mut plain = String::with_capacity(value.len());
    let mut characters = value.chars();
    while let Some(character) = characters.next() {
        plain.push(match character {
            '\\' => characters
                .next()
                .filter(|escaped| matches!(escaped, '\\' | ',' | '='))
                .ok_or_else(|| format!("invalid escape sequence in {value:?}"))?,
            '=' => return Err(format!("unescaped '=' in the value {value:?}")),
            other => other,
        });
    }
    Ok(plain)
}
