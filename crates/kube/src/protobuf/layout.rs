//! Writes a stored object out as a few copies around the revision.

use super::convertible::is_convertible;
use super::{MessageId, wire};
use crate::collection::Collection;
use crate::decoded::Span;
use crate::render::Stored;

/// The field of every kind that holds its metadata.
pub(super) const METADATA: usize = 1;
pub(super) const NAME: usize = 1;
pub(super) const NAMESPACE: usize = 3;
pub(super) const RESOURCE_VERSION: usize = 6;

/// Where the parts of a value lie that are changed on the way out. Each span lies within the one
/// before it. That of an absent part is empty, and marks where the part goes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    /// The object without its envelope.
    pub(super) object: Span,
    /// The metadata with its tag and length.
    pub(super) metadata_field: Span,
    pub(super) metadata: Span,
    /// The stored `resourceVersion` with its tag and length, to be replaced.
    pub(super) resource_version: Span,
    pub(super) has_name: bool,
    pub(super) has_namespace: bool,
}

impl Layout {
    /// Appends it to an outline.
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        out.extend([u8::from(self.has_name), u8::from(self.has_namespace)]);
        for span in [
            self.object,
            self.metadata_field,
            self.metadata,
            self.resource_version,
        ] {
            span.put(out);
        }
    }

    /// Takes it from the outline of a value of `length` bytes.
    pub(crate) fn take(outline: &mut &[u8], length: usize) -> Option<Self> {
        let has_name = *outline.split_off_first()? != 0;
        let has_namespace = *outline.split_off_first()? != 0;
        let object = Span::take(outline, Span::from(0..length))?;
        let metadata_field = Span::take(outline, object)?;
        let metadata = Span::take(outline, metadata_field)?;
        let resource_version = Span::take(outline, metadata)?;
        Some(Self {
            object,
            metadata_field,
            metadata,
            resource_version,
            has_name,
            has_namespace,
        })
    }

    /// Whether what [`write`](Self::write) appends is sure to convert to JSON.
    pub(crate) fn is_convertible(&self, message: MessageId, value: &[u8], is_whole: bool) -> bool {
        is_convertible(message, self.outer(is_whole).of(value))
    }

    fn outer(&self, is_whole: bool) -> Span {
        match is_whole {
            true => self.object,
            false => self.metadata_field,
        }
    }

    /// How many bytes [`write`](Self::write) appends. It does not read the value, which may be packed.
    pub(crate) fn length(&self, collection: &Collection, stored: Stored, is_whole: bool) -> usize {
        let rest = self.object.len() - self.metadata_field.len();
        let metadata = wire::field_length(METADATA, self.metadata_length(collection, stored));
        metadata + if is_whole { rest } else { 0 }
    }

    /// Appends the object without an envelope, either whole or with no field but its metadata.
    pub(crate) fn write(
        &self,
        out: &mut Vec<u8>,
        collection: &Collection,
        stored: Stored,
        is_whole: bool,
    ) {
        let value = &*stored.value.read();
        let outer = self.outer(is_whole);
        out.extend_from_slice(outer.before(self.metadata_field).of(value));
        wire::open_field(out, METADATA, self.metadata_length(collection, stored));
        out.extend_from_slice(self.metadata.before(self.resource_version).of(value));
        let mut digits = itoa::Buffer::new();
        let revision = digits.format(stored.revision.0);
        wire::put_bytes(out, RESOURCE_VERSION, revision.as_bytes());
        out.extend_from_slice(self.metadata.after(self.resource_version).of(value));
        for (number, text) in self.missing(collection, stored.key) {
            wire::put_bytes(out, number, text);
        }
        out.extend_from_slice(outer.after(self.metadata_field).of(value));
    }

    fn metadata_length(&self, collection: &Collection, stored: Stored) -> usize {
        let digits = itoa::Buffer::new().format(stored.revision.0).len();
        let missing = self.missing(collection, stored.key);
        let added = missing.map(|(number, text)| wire::field_length(number, text.len()));
        self.metadata.len() - self.resource_version.len()
            + wire::field_length(RESOURCE_VERSION, digits)
            + added.sum::<usize>()
    }

    /// The fields that clients cannot do without and that the value lacks, as its key gives them.
    fn missing<'a>(
        &self,
        collection: &Collection,
        key: &'a [u8],
    ) -> impl Iterator<Item = (usize, &'a [u8])> + use<'a> {
        let name = (!self.has_name).then(|| (NAME, collection.name_of(key).name));
        let namespace = (!self.has_namespace && collection.namespaced)
            .then(|| (NAMESPACE, collection.name_of(key).namespace));
        name.into_iter().chain(namespace)
    }
}
