//! The wrapper that names an object's kind, in storage and in every answer.

use super::wire::{self, Invalid};

/// What every value and answer in Kubernetes' protobuf starts with.
pub(crate) const MAGIC: &[u8] = b"k8s\0";
/// The content encoding and the content type, which Kubernetes writes empty.
pub(crate) const TAIL: &[u8] = b"\x1a\0\x22\0";
const TYPE: usize = 1;
const OBJECT: usize = 2;

/// An `apiVersion` and a `kind`.
#[derive(Clone, Copy)]
pub(crate) struct Type<'a> {
    pub api_version: &'a [u8],
    pub kind: &'a [u8],
}

/// The type and the object in `value`, which starts with [`MAGIC`].
pub(crate) fn open(value: &[u8]) -> Result<(Type<'_>, &[u8]), Invalid> {
    let [kind, object] = wire::first_fields(&value[MAGIC.len()..])?;
    let [api_version, kind] = wire::first_strings(kind.ok_or(Invalid)?.bytes()?)?;
    Ok((Type { api_version, kind }, object.ok_or(Invalid)?.bytes()?))
}

impl<'a> Type<'a> {
    pub const fn new(api_version: &'a str, kind: &'a str) -> Self {
        Self {
            api_version: api_version.as_bytes(),
            kind: kind.as_bytes(),
        }
    }

    /// Appends what goes before an object of `length` bytes. [`TAIL`] goes after it.
    pub fn write_head(self, out: &mut Vec<u8>, length: usize) {
        out.extend_from_slice(MAGIC);
        wire::open_field(out, TYPE, self.length());
        wire::put_bytes(out, 1, self.api_version);
        wire::put_bytes(out, 2, self.kind);
        wire::open_field(out, OBJECT, length);
    }

    /// The length of the whole envelope around an object of `length` bytes.
    pub fn wrapped_length(self, length: usize) -> usize {
        let fields = wire::field_length(TYPE, self.length()) + wire::field_length(OBJECT, length);
        MAGIC.len() + fields + TAIL.len()
    }

    /// Appends the whole envelope around `object`.
    pub fn wrap(self, out: &mut Vec<u8>, object: &[u8]) {
        self.write_head(out, object.len());
        out.extend_from_slice(object);
        out.extend_from_slice(TAIL);
    }

    fn length(self) -> usize {
        wire::field_length(1, self.api_version.len()) + wire::field_length(2, self.kind.len())
    }
}
