//! What is learned from a stored value, once, and kept beside it.

mod defect;
mod findings;
mod job_labels;
mod outline;
mod replaced;
mod span;
mod verdict;

use self::defect::LastGood;
pub use self::defect::{Defect, ForeignEncoding, Malformed, OtherObject};
pub(crate) use self::findings::{Findings, NO_TEXT, Text};
use self::findings::{Summary, unpack};
use self::job_labels::with_template_labels;
pub(crate) use self::outline::OUTLINE_VERSION;
pub use self::outline::{decode_outlined, outline};
use self::replaced::version_in;
pub use self::replaced::{LOST_VERSION, note_of};
pub(crate) use self::span::Span;
pub(crate) use self::verdict::Identity;
pub use self::verdict::{Verdict, judge, judge_and_outline, judge_overwrite};
use crate::collection::{Collection, FieldId};
use crate::convert::Conversions;
use crate::format::Encoding;
use crate::protobuf::envelope::MAGIC;
use crate::selector::shard_hash;
use crate::{json, protobuf};

/// Like [`decode_stored`], for a value whose key was made from its own name.
pub fn decode(collection: &Collection, value: &[u8]) -> Decoded {
    decode_at(collection, None, value, Some(&[]))
}

/// Reads what selectors and rendering need from the value at `key`, checking all of it.
///
/// A value that cannot be served is selected by the labels and fields of the last one before it that
/// could, and by its own if it has any. `replaced` is that version, or a [note](note_of). It is
/// empty if there was none, and `None` if nobody has looked for it.
pub fn decode_stored(
    collection: &Collection,
    key: &[u8],
    value: &[u8],
    replaced: Option<&[u8]>,
) -> Decoded {
    // kube-apiserver serves an object under the name in its value, whatever its key.
    let key = Some(key).filter(|_| !collection.is_behind_gateway);
    decode_at(collection, key, value, replaced)
}

fn decode_at(
    collection: &Collection,
    key: Option<&[u8]>,
    value: &[u8],
    replaced: Option<&[u8]>,
) -> Decoded {
    if value.starts_with(MAGIC) && collection.message.is_none() {
        return Decoded::Foreign(ForeignEncoding::Protobuf);
    } else if let Some(encoding) = foreign_encoding(value) {
        return Decoded::Foreign(encoding);
    }
    let last_good = || match replaced.map(|it| version_in(it, collection.holds_plain_pods())) {
        Some([]) => LastGood::None,
        Some(version) => match decode_at(collection, key, version, None) {
            Decoded::Object(object) => LastGood::Known(object.summary),
            _ => LastGood::Unknown,
        },
        None => LastGood::Unknown,
    };
    let (defect, last_good) = match decode_object(collection, key, value) {
        Ok(object) if object.is_partial() && key.is_some() && replaced.is_some() => {
            match last_good() {
                LastGood::Known(before) if before.loses_owner_to(&object.summary, collection) => {
                    (Defect::NoSpec, LastGood::Known(before))
                }
                LastGood::Unknown => (Defect::NoSpecNorPast, LastGood::Unknown),
                LastGood::Known(_) | LastGood::None => return Decoded::Object(object),
            }
        }
        Ok(object) => return Decoded::Object(object),
        Err(defect @ Defect::OtherObject(_)) if collection.is_behind_gateway => {
            (defect, LastGood::None)
        }
        Err(_) if collection.is_behind_gateway => {
            return Decoded::Foreign(ForeignEncoding::Unparsed);
        }
        Err(defect) if key.is_some_and(|key| collection.flaw_of_key(key).is_some()) => {
            (defect, LastGood::None)
        }
        Err(defect) => (defect, last_good()),
    };
    Decoded::Malformed(Malformed { defect, last_good })
}

/// The encodings that are read in no collection.
fn foreign_encoding(value: &[u8]) -> Option<ForeignEncoding> {
    if value.starts_with(b"k8s:enc:") {
        Some(ForeignEncoding::Encrypted)
    } else {
        (value.starts_with(b"\xd9\xd9\xf7")).then_some(ForeignEncoding::Cbor)
    }
}

fn decode_object(
    collection: &Collection,
    key: Option<&[u8]>,
    value: &[u8],
) -> Result<Object, Defect> {
    let object = decode_either(collection, key, value)?;
    let has_labels = || unpack(&object.summary.strings).count() > collection.fields.len();
    if collection.inherits_labels
        && !has_labels()
        && let Some(labelled) = with_template_labels(object.replacement().unwrap_or(value))
    {
        return decode_instead(collection, key, labelled);
    }
    Ok(object)
}

/// Decodes a corrected copy of a value, and keeps it to be served in the value's place.
pub(crate) fn decode_instead(
    collection: &Collection,
    key: Option<&[u8]>,
    corrected: Vec<u8>,
) -> Result<Object, Defect> {
    let mut object = decode_either(collection, key, &corrected)?;
    object.replacement.get_or_insert(Box::new(corrected));
    Ok(object)
}

fn decode_either(
    collection: &Collection,
    key: Option<&[u8]>,
    value: &[u8],
) -> Result<Object, Defect> {
    match collection.message.filter(|_| value.starts_with(MAGIC)) {
        Some(message) => protobuf::decode(collection, message, key, value),
        None => json::decode(collection, key, value),
    }
}

/// The outcome of [`decode`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decoded {
    /// An object of the collection's kind, in JSON or in protobuf.
    Object(Object),
    /// Not such an object, or not the one that its key names.
    Malformed(Malformed),
    /// A Kubernetes encoding that is not read here. It could match any selector.
    Foreign(ForeignEncoding),
}

/// A valid object's labels and fields, and how to write it out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    summary: Summary,
    pub(crate) layout: Layout,
    /// Served in place of the stored value. The layout then refers to this.
    #[expect(
        clippy::box_collection,
        reason = "nearly always absent, so only its inline size counts"
    )]
    replacement: Option<Box<Vec<u8>>>,
    pub(crate) conversions: Conversions,
}

impl Object {
    pub(crate) fn replacement(&self) -> Option<&[u8]> {
        self.replacement.as_deref().map(Vec::as_slice)
    }

    fn is_partial(&self) -> bool {
        matches!(&self.layout, Layout::Json(layout) if layout.is_partial)
    }
}

/// Where the parts of a value lie that are changed on the way out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Layout {
    Json(json::Layout),
    Protobuf(protobuf::Layout),
}

impl Layout {
    pub(crate) fn encoding(&self) -> Encoding {
        match self {
            Self::Json(_) => Encoding::Json,
            Self::Protobuf(_) => Encoding::Protobuf,
        }
    }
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

/// Labels and fields by which selectors take a value.
#[derive(Clone, Copy)]
pub(crate) struct Attributes<'a>(Option<&'a Summary>);

impl<'a> Attributes<'a> {
    /// Whether there are values for the collection's fields, if only empty ones.
    pub fn has_fields(self) -> bool {
        self.0.is_some()
    }

    pub fn field(self, collection: &Collection, key: &'a [u8], field: FieldId) -> &'a [u8] {
        match field {
            FieldId::Name => collection.name_of(key).name,
            FieldId::Namespace => collection.name_of(key).namespace,
            FieldId::Declared(position) => unpack(self.packed()).nth(position).unwrap_or_default(),
        }
    }

    pub fn labels(
        self,
        collection: &Collection,
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let mut strings = unpack(self.packed()).skip(collection.fields.len());
        std::iter::from_fn(move || Some((strings.next()?, strings.next()?)))
    }

    /// The hash by which a shard selector places the value. With no uid, it is that of none.
    pub fn uid_hash(self) -> u64 {
        self.0.map_or(shard_hash(b""), |summary| summary.uid_hash)
    }

    fn packed(self) -> &'a [u8] {
        self.0.map_or(&[], |summary| &summary.strings)
    }
}

impl Decoded {
    /// Roughly the memory that it holds beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Object(it) => it.summary.strings.len() + it.replacement().map_or(0, <[u8]>::len),
            _ => 0,
        }
    }

    /// The object's name, namespace, indexed fields and then its labels. Unless it could match
    /// anything, these include all [`terms`](crate::Selector::terms) of any selector that matches it.
    pub fn terms<'a>(
        &'a self,
        collection: &'a Collection,
        key: &'a [u8],
    ) -> impl Iterator<Item = Term<'a>> {
        let term = move |attributes: Attributes<'a>, field| {
            Term::field(collection, field, attributes.field(collection, key, field))
        };
        let indexed = self.attributes().flat_map(move |attributes| {
            let declared = (0..collection.fields.len()).map(FieldId::Declared);
            declared.map_while(move |field| term(attributes, field))
        });
        let labels = self.attributes().flat_map(|it| it.labels(collection));
        [FieldId::Name, FieldId::Namespace]
            .into_iter()
            .filter_map(move |field| term(Attributes(None), field))
            .chain(indexed)
            .chain(labels.map(|(name, value)| Term::label(name, value)))
    }

    /// Whether it is malformed and what it replaced is not known, so that it could have any labels
    /// and fields.
    pub fn could_be_anybodys(&self) -> bool {
        matches!(self, Self::Malformed(it) if it.last_good == LastGood::Unknown)
    }

    /// Whether it is JSON of a kind with owners, and has neither an owner nor a `spec`, as when
    /// somebody writes a status alone. It is malformed if the version before it had an owner, who
    /// would otherwise take the object for deleted.
    pub fn is_partial(&self) -> bool {
        matches!(self, Self::Object(object) if object.is_partial())
    }

    /// Whether both are valid objects that no selector tells apart, if their keys are the same.
    pub fn is_selected_like(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Object(one), Self::Object(other)) if one.summary == other.summary)
    }

    /// Whether it is known to belong to `node`.
    pub fn is_owned_by(&self, collection: &Collection, key: &[u8], node: &str) -> bool {
        let is_owner = |field| {
            let mut all = self.attributes();
            all.any(|it| it.field(collection, key, field) == node.as_bytes())
        };
        !node.is_empty() && collection.owner.is_some_and(is_owner)
    }

    /// Brings the labels and fields of these objects into the processor's cache side by side,
    /// where testing one object after another would wait for each in turn.
    pub fn prefetch<'a>(objects: impl Iterator<Item = &'a Self>) {
        const CACHE_LINE: usize = 64;
        let ends = objects.map(|object| {
            let packed = object
                .attributes()
                .next()
                .map_or(&[][..], Attributes::packed);
            [packed.first(), packed.get(CACHE_LINE), packed.last()]
        });
        std::hint::black_box(ends.flatten().flatten().fold(0, |all, byte| all ^ byte));
    }

    /// The hash by which a shard selector places a valid object. Any other value is in every shard's slice.
    pub fn uid_hash(&self) -> Option<u64> {
        match self {
            Self::Object(object) => Some(object.summary.uid_hash),
            _ => None,
        }
    }

    /// A selector takes the value if it takes any of these: an object has one, and a malformed value
    /// those of its last good version and its own.
    #[inline]
    pub(crate) fn attributes(&self) -> impl Iterator<Item = Attributes<'_>> {
        let (first, second) = match self {
            Self::Object(object) => (Some(&object.summary), None),
            Self::Malformed(malformed) => malformed.summaries(),
            Self::Foreign(_) => (None, None),
        };
        std::iter::once(Attributes(first)).chain(second.map(|it| Attributes(Some(it))))
    }
}
