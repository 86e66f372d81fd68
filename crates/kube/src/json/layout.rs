//! Writes a stored object out as a few copies around the revision.

use tidemark_history::Revision;

use super::Lines;
use super::paths::Required;
use crate::collection::Collection;
use crate::decoded::Span;
use crate::render::Stored;

/// Where the parts of an object lie that are changed on the way out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Layout {
    /// The object without the white space around it.
    pub(super) body: Span,
    pub(super) metadata: Option<Span>,
    /// The value of the object's own `resourceVersion`, to be replaced.
    pub(super) resource_version: Option<Span>,
    pub(super) multiline: bool,
    /// See [`Decoded::is_partial`](crate::Decoded::is_partial).
    pub(crate) is_partial: bool,
    /// One bit for each [`Required`] member that the object has.
    present: u8,
}

impl Layout {
    /// That of an object which we wrote ourselves, with its name and namespace and without its type.
    pub(crate) fn of_converted(
        [body, metadata, resource_version]: [Span; 3],
        lines: Lines,
    ) -> Self {
        Self {
            body,
            metadata: Some(metadata),
            resource_version: Some(resource_version),
            multiline: lines == Lines::Several,
            is_partial: false,
            present: 1 << Required::Name as u8 | 1 << Required::Namespace as u8,
        }
    }

    /// Appends it to an outline.
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        let spans = [Some(self.body), self.metadata, self.resource_version]
            .into_iter()
            .flatten();
        out.extend([
            u8::from(self.multiline),
            u8::from(self.is_partial),
            self.present,
            spans.clone().count() as u8,
        ]);
        spans.for_each(|span| span.put(out));
    }

    /// Takes it from the outline of a value of `length` bytes.
    pub(crate) fn take(outline: &mut &[u8], length: usize) -> Option<Self> {
        let &[multiline, is_partial, present, spans] = outline.split_off(..4)? else {
            return None;
        };
        let mut layout = Self {
            body: Span::take(outline, Span::from(0..length))?,
            multiline: multiline != 0,
            is_partial: is_partial != 0,
            present,
            ..Self::default()
        };
        let members = layout.body.inside()?;
        if spans > 1 {
            let members = layout
                .metadata
                .insert(Span::take(outline, members)?)
                .inside()?;
            if spans > 2 {
                layout.resource_version = Some(Span::take(outline, members)?);
            }
        }
        Some(layout)
    }

    pub(super) fn mark_present(&mut self, member: Required) {
        self.present |= 1 << member as u8;
    }

    fn lacks(&self, member: Required) -> bool {
        self.present & 1 << member as u8 == 0
    }

    /// Appends the whole object, on one line. A type that it lacks is added if it `needs_type`.
    pub(crate) fn write_object(
        &self,
        out: &mut Vec<u8>,
        collection: &Collection,
        stored: Stored,
        needs_type: bool,
    ) {
        let bytes = &*stored.value.read();
        out.push(b'{');
        if needs_type && self.lacks(Required::Kind) {
            write_member(out, "kind", collection.kind.as_bytes());
        }
        if needs_type && self.lacks(Required::ApiVersion) {
            write_member(out, "apiVersion", collection.api_version.as_bytes());
        }
        if let Some(metadata) = self.metadata {
            self.copy(out, &self.body.before(metadata).of(bytes)[1..]);
            self.copy_metadata(out, collection, stored, bytes);
            self.copy(out, self.body.after(metadata).of(bytes));
        } else {
            out.extend_from_slice(b"\"metadata\":");
            self.copy_metadata(out, collection, stored, bytes);
            self.copy_further_members(out, self.body.of(bytes));
        }
    }

    /// Appends the value of the object's `metadata`.
    pub(crate) fn write_metadata(
        &self,
        out: &mut Vec<u8>,
        collection: &Collection,
        stored: Stored,
    ) {
        self.copy_metadata(out, collection, stored, &stored.value.read());
    }

    fn copy_metadata(
        &self,
        out: &mut Vec<u8>,
        collection: &Collection,
        stored: Stored,
        bytes: &[u8],
    ) {
        out.push(b'{');
        if self.lacks(Required::Name) {
            write_member(out, "name", collection.name_of(stored.key).name);
        }
        if self.lacks(Required::Namespace) && collection.namespaced {
            write_member(out, "namespace", collection.name_of(stored.key).namespace);
        }
        if let (Some(metadata), Some(own)) = (self.metadata, self.resource_version) {
            self.copy(out, &metadata.before(own).of(bytes)[1..]);
            write_revision(out, stored.revision);
            self.copy(out, metadata.after(own).of(bytes));
        } else {
            out.extend_from_slice(b"\"resourceVersion\":");
            write_revision(out, stored.revision);
            self.copy_further_members(out, self.metadata.map_or(b"{}", |span| span.of(bytes)));
        }
    }

    /// Continues an object that has been begun with the members and closing brace of `object`.
    fn copy_further_members(&self, out: &mut Vec<u8>, object: &[u8]) {
        let members = object[1..].trim_ascii_start();
        if members != b"}" {
            out.push(b',');
        }
        self.copy(out, members);
    }

    fn copy(&self, out: &mut Vec<u8>, mut json: &[u8]) {
        // Valid JSON has line breaks only between tokens, so dropping them needs no parsing.
        while self.multiline
            && let Some(line_end) = memchr::memchr2(b'\n', b'\r', json)
        {
            out.extend_from_slice(&json[..line_end]);
            json = json[line_end..].trim_ascii_start();
        }
        out.extend_from_slice(json);
    }
}

/// Appends a string member and the comma after it.
fn write_member(out: &mut Vec<u8>, name: &str, value: &[u8]) {
    super::write_string(out, name.as_bytes());
    out.push(b':');
    super::write_string(out, value);
    out.push(b',');
}

/// Opens an object with its `kind` and `apiVersion`, up to the value of its `metadata`.
pub(crate) fn write_type(out: &mut Vec<u8>, kind: &str, api_version: &str) {
    out.push(b'{');
    write_member(out, "kind", kind.as_bytes());
    write_member(out, "apiVersion", api_version.as_bytes());
    out.extend_from_slice(b"\"metadata\":");
}

/// Appends a revision as the string that Kubernetes has it as.
pub(crate) fn write_revision(out: &mut Vec<u8>, revision: Revision) {
    out.push(b'"');
    out.extend_from_slice(itoa::Buffer::new().format(revision.0).as_bytes());
    out.push(b'"');
}
