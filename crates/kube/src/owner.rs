//! Which node an object belongs to. The store indexes by this, for caches that are starting.

use crate::collection::{Collection, FieldId};
use crate::decoded::{Decoded, Term, decode};
use crate::selector::Selector;

impl Collection {
    /// Names all that decides an object's owner. Two programs that give the same text for a
    /// collection find the same owner in every value of it that both can decode.
    pub fn owner_definition(&self) -> String {
        /// Raise it whenever a change to decoding can find another owner in the same value.
        const VERSION: u32 = 1;
        let bare = decode(self, b"{}");
        let default = bare.owner(self, b"").unwrap_or_default().escape_ascii();
        let field = match self.owner {
            // What counts is where the field lies, which its name need not say.
            Some(FieldId::Declared(position)) => {
                let own = &self.fields[position];
                let fallback = own.fallback.map(|other| &*self.fields[other].path);
                Vec::from_iter([&*own.path].into_iter().chain(fallback)).join(",")
            }
            _ => self.owner_field().unwrap_or_default().into(),
        };
        let prefix = &self.prefix;
        let (api_version, kind) = (&self.api_version, &self.kind);
        format!("{VERSION} {api_version} {kind} {field}={default} {prefix}")
    }

    /// Whether an object's owner is named in its value, and not by its key.
    pub fn has_owner_in_value(&self) -> bool {
        matches!(self.owner, Some(FieldId::Declared(_)))
    }
}

impl Decoded {
    /// The object's owner, which is empty if it has none. `None` if the value is unreadable.
    pub fn owner<'a>(&'a self, collection: &Collection, key: &'a [u8]) -> Option<&'a [u8]> {
        let field = collection
            .owner
            .filter(|_| matches!(self, Self::Object(_)))?;
        Some(self.field(collection, key, field))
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
