//! What a decoder finds in a value of either encoding, and the compact form in which it is kept.

use std::borrow::Cow;

use super::{Defect, Layout, Object, OtherObject};
use crate::collection::Collection;
use crate::convert::Conversions;
use crate::selector::shard_hash;

/// A string from a value, copied only if it had to be unescaped or formatted.
pub(crate) type Text<'a> = Cow<'a, [u8]>;

/// What a field reads as that holds a list or an object. It is not UTF-8, so it equals no selector's value.
pub(crate) const NO_TEXT: &[u8] = b"\xff";

/// Strings that the value lacks are empty.
#[derive(Default)]
pub(crate) struct Findings<'a> {
    pub api_version: Text<'a>,
    pub kind: Text<'a>,
    pub name: Text<'a>,
    pub namespace: Text<'a>,
    pub uid: Text<'a>,
    /// One for each of the collection's fields.
    pub fields: Vec<Option<Text<'a>>>,
    /// The decoder sorts these by name. A value that is not a string is given as its JSON.
    pub labels: Vec<(Text<'a>, Text<'a>)>,
    /// What has a type that clients cannot read, as in "its metadata.name is not a string".
    pub wrong_type: Option<&'static str>,
}

/// All that selectors look at. It is copied out of the value so that testing a selector touches
/// one small allocation, and unpacks nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Summary {
    /// Packed strings: one for each of the collection's fields, then each label's name and value,
    /// sorted by name.
    pub strings: Box<[u8]>,
    pub uid_hash: u64,
}

impl Summary {
    /// Whether it has an owner that `next` does not have.
    pub fn loses_owner_to(&self, next: &Self, collection: &Collection) -> bool {
        collection.owner_fields.iter().any(|&position| {
            let [own, next] = [self, next].map(|it| unpack(&it.strings).nth(position));
            own != Some(b"") && own != next
        })
    }
}

impl Findings<'_> {
    pub fn new(collection: &Collection) -> Self {
        Self {
            fields: vec![None; collection.fields.len()],
            labels: Vec::with_capacity(16),
            ..Self::default()
        }
    }

    /// Whether the value names a version that is served as the collection's own.
    pub fn has_equivalent_version(&self, collection: &Collection) -> bool {
        let mut equivalents = collection.equivalent_api_versions.iter();
        equivalents.any(|version| *self.api_version == *version.as_bytes())
    }

    /// Fails if clients could not read the value's name or labels.
    pub fn require_readable(&self, collection: &Collection) -> Result<(), Defect> {
        match self.wrong_type {
            Some(problem) => Err(self.other_object(collection, problem.into())),
            None => Ok(()),
        }
    }

    /// Whether it names its type and its uid, as all do that a kube-apiserver writes.
    pub fn has_type_and_uid(&self) -> bool {
        !(self.api_version.is_empty() || self.kind.is_empty() || self.uid.is_empty())
    }

    /// Fails if the value names a kind or a version that the collection does not hold, or another
    /// object than `key` does.
    pub fn require_identity(
        &self,
        collection: &Collection,
        key: Option<&[u8]>,
    ) -> Result<(), Defect> {
        let differs = |found: &[u8], own: &[u8]| !found.is_empty() && found != own;
        let mut names = key
            .map(|key| collection.name_of(key))
            .into_iter()
            .flat_map(|own| {
                [
                    ("name", &self.name, own.name),
                    ("namespace", &self.namespace, own.namespace),
                ]
            });
        let problem = if differs(&self.kind, collection.kind.as_bytes()) {
            let found = String::from_utf8_lossy(&self.kind);
            format!("its kind is {found:.128}, not {}", collection.kind)
        } else if differs(&self.api_version, collection.api_version.as_bytes())
            && !self.has_equivalent_version(collection)
        {
            let found = String::from_utf8_lossy(&self.api_version);
            format!(
                "its apiVersion is {found:.128}, not {}; if the two differ only in name, \
                 list its version in the collection's equivalent-versions",
                collection.api_version
            )
        } else if let Some(flaw) = key.and_then(|key| collection.flaw_of_key(key)) {
            flaw.into()
        } else if let Some((member, found, own)) = names.find(|(_, found, own)| differs(found, own))
        {
            misnamed(member, found, own)
        } else {
            return Ok(());
        };
        Err(self.other_object(collection, problem))
    }

    fn other_object(&self, collection: &Collection, problem: String) -> Defect {
        Defect::OtherObject(Box::new(OtherObject {
            problem,
            summary: self.summary(collection),
            has_wrong_type: self.wrong_type.is_some(),
        }))
    }

    pub fn into_object(self, collection: &Collection, layout: Layout) -> Object {
        Object {
            summary: self.summary(collection),
            layout,
            replacement: None,
            conversions: Conversions::default(),
        }
    }

    /// The first text among a field and its fallbacks. Without one, the default of an absent field
    /// counts, and a fallback's comes first.
    fn field<'a>(&'a self, collection: &'a Collection, position: usize) -> &'a [u8] {
        let mut text = &[][..];
        for position in collection.with_fallbacks(position) {
            let default = collection.fields[position].default.as_bytes();
            match self.fields[position].as_deref() {
                Some(found) if !found.is_empty() => return found,
                None if !default.is_empty() => text = default,
                _ => {}
            }
        }
        text
    }

    fn summary(&self, collection: &Collection) -> Summary {
        let fields = (0..self.fields.len()).map(|position| self.field(collection, position));
        let labels = self.labels.iter();
        let labels = labels.map(|(name, value)| [&**name, &**value]);
        let all = fields.chain(labels.flatten());
        let mut strings = Vec::with_capacity(all.clone().map(|text| 1 + text.len()).sum());
        all.for_each(|text| pack(&mut strings, text));
        Summary {
            strings: strings.into(),
            uid_hash: shard_hash(&self.uid),
        }
    }
}

fn misnamed(member: &str, found: &[u8], own: &[u8]) -> String {
    let [found, own] = [found, own].map(String::from_utf8_lossy);
    format!("its metadata.{member} is \"{found:.256}\", but its key says \"{own:.256}\"")
}

/// A length byte with this value is followed by the real length in four bytes.
const LONG: u8 = u8::MAX;

fn pack(strings: &mut Vec<u8>, text: &[u8]) {
    if text.len() < usize::from(LONG) {
        strings.push(text.len() as u8);
    } else {
        strings.push(LONG);
        strings.extend_from_slice(&(text.len() as u32).to_le_bytes());
    }
    strings.extend_from_slice(text);
}

/// The strings in [`Summary::strings`].
pub(super) fn unpack(mut strings: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || take_string(&mut strings))
}

/// Whether `strings` holds whole strings and nothing else.
pub(super) fn is_packed(mut strings: &[u8]) -> bool {
    while take_string(&mut strings).is_some() {}
    strings.is_empty()
}

fn take_string<'a>(strings: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = match strings.split_first()? {
        (&LONG, rest) => {
            let (length, rest) = rest.split_first_chunk()?;
            (u32::from_le_bytes(*length) as usize, rest)
        }
        (&length, rest) => (usize::from(length), rest),
    };
    let text;
    (text, *strings) = rest.split_at_checked(length)?;
    Some(text)
}
