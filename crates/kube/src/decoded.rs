//! What is learned from a stored value, once, and kept beside it.

use std::fmt;

use crate::collection::{Collection, FieldId};
use crate::json::{self, Layout};

/// Reads what selectors and rendering need from `value`, checking all of it.
pub fn decode(collection: &Collection, value: &[u8]) -> Decoded {
    if value.starts_with(b"k8s\0") {
        Decoded::Foreign(Encoding::Protobuf)
    } else if value.starts_with(b"k8s:enc:") {
        Decoded::Foreign(Encoding::Encrypted)
    } else if value.starts_with(b"\xd9\xd9\xf7") {
        Decoded::Foreign(Encoding::Cbor)
    } else {
        json::decode(collection, value).map_or_else(Decoded::Malformed, Decoded::Object)
    }
}

/// The outcome of [`decode`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decoded {
    /// A JSON object.
    Object(Object),
    /// Not a usable JSON object. It has no labels and no fields.
    Malformed(Defect),
    /// A Kubernetes encoding that is not read here. It could match any selector.
    Foreign(Encoding),
}

/// What is wrong with a malformed value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Defect {
    /// It does not start like a JSON object.
    #[error("it is not a JSON object")]
    NotAnObject,
    /// It breaks JSON's grammar at this offset.
    #[error("it is not valid JSON at byte {0}")]
    Syntax(u32),
    /// It holds invalid UTF-8, or escapes half of a surrogate pair, at this offset.
    #[error("it is not valid Unicode at byte {0}")]
    Unicode(u32),
    /// It is nested more than [`MAX_NESTING`](crate::MAX_NESTING) deep.
    #[error("it is nested more than {} deep", json::MAX_NESTING)]
    TooDeep,
    /// There is nowhere to put its `resourceVersion`.
    #[error("its metadata is not a JSON object")]
    Metadata,
}

/// A Kubernetes storage encoding other than JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// kube-apiserver's default for built-in kinds.
    Protobuf,
    /// kube-apiserver's option for custom resources.
    Cbor,
    /// Any encoding, encrypted at rest.
    Encrypted,
}

impl fmt::Display for Encoding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Protobuf => "protobuf",
            Self::Cbor => "CBOR",
            Self::Encrypted => "encrypted data",
        })
    }
}

/// A valid object's labels and fields, and how to write it out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// Packed strings: one for each of the collection's fields, then each label's name and value,
    /// sorted by name. They are copied out so that testing a selector touches one small
    /// allocation, not the value.
    pub(crate) strings: Box<[u8]>,
    pub(crate) layout: Layout,
}

/// A length byte with this value is followed by the real length in four bytes.
const LONG: u8 = u8::MAX;

/// Appends one string in the form of [`Object::strings`].
pub(crate) fn pack(strings: &mut Vec<u8>, text: &[u8]) {
    if text.len() < usize::from(LONG) {
        strings.push(text.len() as u8);
    } else {
        strings.push(LONG);
        strings.extend_from_slice(&(text.len() as u32).to_le_bytes());
    }
    strings.extend_from_slice(text);
}

fn unpack(mut strings: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = match strings.split_first()? {
            (&LONG, rest) => {
                let (length, rest) = rest.split_first_chunk()?;
                (u32::from_le_bytes(*length) as usize, rest)
            }
            (&length, rest) => (usize::from(length), rest),
        };
        let text;
        (text, strings) = rest.split_at(length);
        Some(text)
    })
}

/// An equality that holds for an object, or that a selector demands. Indexes are keyed by these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Term<'a> {
    /// Where the value comes from.
    pub kind: TermKind,
    /// The label's name or the field's path.
    pub name: &'a [u8],
    /// What it equals.
    pub value: &'a [u8],
}

/// The sources of [`Term`]s, ordered from the one that usually matches the fewest objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TermKind {
    /// The name in the key.
    Name,
    /// A field that the collection declares as indexed.
    IndexedField,
    /// A label.
    Label,
    /// The namespace in the key.
    Namespace,
}

impl<'a> Term<'a> {
    pub(crate) fn label(name: &'a [u8], value: &'a [u8]) -> Self {
        Self {
            kind: TermKind::Label,
            name,
            value,
        }
    }

    /// `None` for a field that is selectable but not indexed.
    pub(crate) fn field(
        collection: &'a Collection,
        field: FieldId,
        value: &'a [u8],
    ) -> Option<Self> {
        let kind = match field {
            FieldId::Name => TermKind::Name,
            FieldId::Namespace if collection.namespaced => TermKind::Namespace,
            FieldId::Declared(position) if collection.fields[position].indexed => {
                TermKind::IndexedField
            }
            _ => return None,
        };
        Some(Self {
            kind,
            name: collection.field_path(field).as_bytes(),
            value,
        })
    }
}

impl Decoded {
    /// The object's name, namespace, indexed fields and labels. Unless it is foreign, these include
    /// all [`terms`](crate::Selector::terms) of any selector that matches it.
    pub fn terms<'a>(
        &'a self,
        collection: &'a Collection,
        key: &'a [u8],
    ) -> impl Iterator<Item = Term<'a>> {
        let labels = self
            .labels(collection)
            .map(|(name, value)| Term::label(name, value));
        let declared = (0..collection.fields.len()).map(FieldId::Declared);
        let indexed = declared.map_while(move |field| {
            Term::field(collection, field, self.field(collection, key, field))
        });
        [FieldId::Name, FieldId::Namespace]
            .into_iter()
            .filter_map(move |field| {
                Term::field(collection, field, self.field(collection, key, field))
            })
            .chain(indexed)
            .chain(labels)
    }

    /// Whether this is a readable object whose owner field names `node`.
    pub fn is_owned_by(&self, collection: &Collection, key: &[u8], node: &str) -> bool {
        let is_owner = |field| self.field(collection, key, field) == node.as_bytes();
        matches!(self, Self::Object(_))
            && !node.is_empty()
            && collection.owner.is_some_and(is_owner)
    }

    /// Brings the labels and fields of these objects into the processor's cache side by side,
    /// where testing one object after another would wait for each in turn.
    pub fn prefetch<'a>(objects: impl Iterator<Item = &'a Self>) {
        const CACHE_LINE: usize = 64;
        let ends = objects.map(|object| {
            let packed = object.packed();
            [packed.first(), packed.get(CACHE_LINE), packed.last()]
        });
        std::hint::black_box(ends.flatten().flatten().fold(0, |all, byte| all ^ byte));
    }

    pub(crate) fn field<'a>(
        &'a self,
        collection: &Collection,
        key: &'a [u8],
        field: FieldId,
    ) -> &'a [u8] {
        match field {
            FieldId::Name => collection.name_of(key).name,
            FieldId::Namespace => collection.name_of(key).namespace,
            FieldId::Declared(position) => self.strings().nth(position).unwrap_or_default(),
        }
    }

    pub(crate) fn labels<'a>(
        &'a self,
        collection: &Collection,
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let mut strings = self.strings().skip(collection.fields.len());
        std::iter::from_fn(move || Some((strings.next()?, strings.next()?)))
    }

    fn strings(&self) -> impl Iterator<Item = &[u8]> {
        unpack(self.packed())
    }

    fn packed(&self) -> &[u8] {
        match self {
            Self::Object(object) => &object.strings,
            _ => &[],
        }
    }
}
