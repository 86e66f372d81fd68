//! What a decoder finds in a value of either encoding, and the compact form in which it is kept.

use std::borrow::Cow;

use super::{Defect, Layout, Object, OtherObject};
use crate::collection::Collection;
use crate::convert::Conversions;
use crate::selector::shard_hash;

/// A string from a value, copied only if it had to be unescaped or formatted.
pub(crate) type Text<'a> = Cow<'a, [u8]>;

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
    /// The decoder sorts these by name. One whose value is not a string cannot be selected by.
    pub labels: Vec<(Text<'a>, Option<Text<'a>>)>,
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
        } else if let Some((member, found, own)) = names.find(|(_, found, own)| differs(found, own))
        {
            let [found, own] = [found, own].map(String::from_utf8_lossy);
            format!("its metadata.{member} is \"{found:.256}\", but its key says \"{own:.256}\"")
        } else {
            return Ok(());
        };
        let summary = self.summary(collection);
        Err(Defect::OtherObject(Box::new(OtherObject {
            problem,
            summary,
        })))
    }

    pub fn into_object(self, collection: &Collection, layout: Layout) -> Object {
        Object {
            summary: self.summary(collection),
            layout,
            replacement: None,
            conversions: Conversions::default(),
        }
    }

    fn summary(&self, collection: &Collection) -> Summary {
        let fields = self.fields.iter().zip(&collection.fields);
        let fields = fields.map(|(found, field)| {
            let fallback = field
                .fallback
                .filter(|_| found.as_deref().is_none_or(<[u8]>::is_empty));
            let found = fallback.map_or(found, |other| &self.fields[other]);
            found.as_deref().unwrap_or(field.default.as_bytes())
        });
        let labels = self.labels.iter();
        let labels = labels.filter_map(|(name, value)| Some([&**name, value.as_deref()?]));
        let all = fields.chain(labels.flatten());
        let mut strings = Vec::with_capacity(all.clone().map(|text| 1 + text.len()).sum());
        all.for_each(|text| pack(&mut strings, text));
        Summary {
            strings: strings.into(),
            uid_hash: shard_hash(&self.uid),
        }
    }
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
