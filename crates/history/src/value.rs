//! A value's bytes, as they came or packed against a base that many values share.
//!
//! Objects of one kind repeat most of each other's text. Packed, they take under a third of the
//! memory, and a process that fills up waits that much less for the kernel to supply it. A value
//! is packed in place, after it has been published, so that no write or event waits for that.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use lz4_flex::block::{compress_with_dict, decompress_into_with_dict};
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};

/// A shorter value saves too little beside the rest of its record.
const MIN_PACKED_BYTES: usize = 1 << 10;
/// A longer one is left for its readers to share, since each would hold an unpacked copy.
const MAX_PACKED_BYTES: usize = 256 << 10;
/// Packing reads the whole base each time, and a few kilobytes hold all that objects have in common.
const MAX_BASE_BYTES: usize = 16 << 10;

/// The bytes of one version of a key. Their form may change, but never what is read.
pub struct Value {
    length: usize,
    /// Nobody ever waits to write, so a reader waits at most for one assignment.
    form: RwLock<Form>,
    replaced: Option<Arc<[u8]>>,
}

#[derive(Clone)]
enum Form {
    /// Nobody has tried to pack it.
    Fresh(Bytes),
    /// Packing it did not pay.
    Plain(Bytes),
    /// `code` is an LZ4 block that unpacks to exactly the value's length.
    Packed { base: Base, code: Box<[u8]> },
}

/// The text that packed values refer to. It lives as long as any of them.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Base(Arc<[u8]>);

/// A [`Value`] or a slice, borrowed.
#[derive(Clone, Copy)]
pub enum ValueRef<'a> {
    /// Bytes that can be read where they lie.
    Slice(&'a [u8]),
    /// A value in any form.
    Value(&'a Value),
}

/// A value's bytes, while they are being read.
pub enum Contents<'a> {
    /// Those of a slice.
    Borrowed(&'a [u8]),
    /// Those of a value that is not packed, and will not be meanwhile.
    Held(MappedRwLockReadGuard<'a, [u8]>),
    /// Those of a packed value.
    Unpacked(Vec<u8>),
}

impl Base {
    /// A base for values that resemble `sample`.
    pub fn new(sample: &[u8]) -> Self {
        Self(sample[..sample.len().min(MAX_BASE_BYTES)].into())
    }

    /// What values refer to.
    pub fn text(&self) -> &[u8] {
        &self.0
    }

    /// Keeps a code that came from elsewhere, if it unpacks to exactly fill `bytes`.
    pub fn adopt(&self, code: &[u8], bytes: &mut [u8]) -> Option<Value> {
        self.unpack(code, bytes).then(|| Value {
            length: bytes.len(),
            form: RwLock::new(self.packed(code)),
            replaced: None,
        })
    }

    fn packed(&self, code: &[u8]) -> Form {
        let (base, code) = (self.clone(), code.into());
        Form::Packed { base, code }
    }

    fn unpack(&self, code: &[u8], bytes: &mut [u8]) -> bool {
        decompress_into_with_dict(code, bytes, &self.0).is_ok_and(|length| length == bytes.len())
    }
}

impl Value {
    /// Its length when unpacked.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Whether it has no bytes.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// For a damaged value, the last value of its key before it that was not damaged. That is empty
    /// if there was none, and `None` if it is not known. It only tells a cache whom the damage
    /// concerns, so it counts in no comparison or digest.
    pub fn replaced(&self) -> Option<&Arc<[u8]>> {
        self.replaced.as_ref()
    }

    /// Sets [`Value::replaced`].
    #[must_use]
    pub fn replacing(self, replaced: Option<Arc<[u8]>>) -> Self {
        Self { replaced, ..self }
    }

    /// Its bytes. Unpacking a pod takes about a microsecond.
    pub fn read(&self) -> Contents<'_> {
        match RwLockReadGuard::try_map(self.form.read(), |form| form.plain().map(|it| &it[..])) {
            Ok(held) => Contents::Held(held),
            Err(packed) => {
                let mut bytes = Vec::new();
                packed.append_to(self.length, &mut bytes);
                Contents::Unpacked(bytes)
            }
        }
    }

    /// Its bytes, shared unless they have to be unpacked.
    pub fn to_bytes(&self) -> Bytes {
        let plain = self.form.read().plain().cloned();
        plain.unwrap_or_else(|| Bytes::copy_from_slice(&self.read()))
    }

    /// Whether [`Value::pack`] would try to pack it.
    pub fn awaits_packing(&self) -> bool {
        (MIN_PACKED_BYTES..=MAX_PACKED_BYTES).contains(&self.length)
            && matches!(*self.form.read(), Form::Fresh(_))
    }

    /// Packs it against the base that `choose` gives for its bytes, unless it is short, has been
    /// tried before, or would not shrink by a third. One that is being read is left as it is.
    pub fn pack(&self, choose: impl FnOnce(&[u8]) -> Base) {
        if !self.awaits_packing() {
            return;
        }
        let settled = match &*self.form.read() {
            Form::Fresh(bytes) => {
                let base = choose(bytes);
                let code = compress_with_dict(bytes, &base.0);
                match code.len() <= self.length / 3 * 2 {
                    true => base.packed(&code),
                    false => Form::Plain(bytes.clone()),
                }
            }
            Form::Plain(_) | Form::Packed { .. } => return,
        };
        if let Some(mut form) = self.form.try_write() {
            let before = std::mem::replace(&mut *form, settled);
            drop((form, before));
        }
    }
}

impl Form {
    fn plain(&self) -> Option<&Bytes> {
        match self {
            Self::Fresh(bytes) | Self::Plain(bytes) => Some(bytes),
            Self::Packed { .. } => None,
        }
    }

    fn append_to(&self, length: usize, out: &mut Vec<u8>) {
        match self {
            Self::Fresh(bytes) | Self::Plain(bytes) => out.extend_from_slice(bytes),
            Self::Packed { base, code } => {
                let start = out.len();
                out.resize(start + length, 0);
                let has_state = base.unpack(code, &mut out[start..]);
                assert!(has_state, "a packed value was damaged in memory");
            }
        }
    }
}

impl<'a> ValueRef<'a> {
    /// Its length when unpacked.
    pub fn len(self) -> usize {
        match self {
            Self::Slice(bytes) => bytes.len(),
            Self::Value(value) => value.length,
        }
    }

    /// Whether it has no bytes.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// See [`Value::replaced`].
    pub fn replaced(self) -> Option<&'a [u8]> {
        match self {
            Self::Slice(_) => None,
            Self::Value(value) => value.replaced.as_deref(),
        }
    }

    /// Its bytes.
    pub fn read(self) -> Contents<'a> {
        match self {
            Self::Slice(bytes) => Contents::Borrowed(bytes),
            Self::Value(value) => value.read(),
        }
    }

    /// Appends its bytes, with no copy in between.
    pub fn append_to(self, out: &mut Vec<u8>) {
        match self {
            Self::Slice(bytes) => out.extend_from_slice(bytes),
            Self::Value(value) => value.form.read().append_to(value.length, out),
        }
    }

    /// Shows it as it is held: its base and its code if it is packed, and otherwise its bytes.
    pub fn as_held<T>(self, show: impl FnOnce(Option<&Base>, &[u8]) -> T) -> T {
        match self {
            Self::Slice(bytes) => show(None, bytes),
            Self::Value(value) => match &*value.form.read() {
                Form::Fresh(bytes) | Form::Plain(bytes) => show(None, bytes),
                Form::Packed { base, code } => show(Some(base), code),
            },
        }
    }
}

impl From<Bytes> for Value {
    fn from(bytes: Bytes) -> Self {
        Self {
            length: bytes.len(),
            form: RwLock::new(Form::Fresh(bytes)),
            replaced: None,
        }
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Self {
        Bytes::copy_from_slice(bytes).into()
    }
}

impl Clone for Value {
    fn clone(&self) -> Self {
        Self {
            length: self.length,
            form: RwLock::new(self.form.read().clone()),
            replaced: self.replaced.clone(),
        }
    }
}

impl Default for ValueRef<'_> {
    fn default() -> Self {
        Self::Slice(&[])
    }
}

impl Borrow<[u8]> for Base {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl Deref for Contents<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Borrowed(bytes) => bytes,
            Self::Held(bytes) => bytes,
            Self::Unpacked(bytes) => bytes,
        }
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        *self.read() == *other.read()
    }
}

impl PartialEq for ValueRef<'_> {
    fn eq(&self, other: &Self) -> bool {
        *self.read() == *other.read()
    }
}

impl Eq for Value {}

impl Eq for ValueRef<'_> {}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        ValueRef::Value(self).fmt(f)
    }
}

impl fmt::Debug for ValueRef<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b\"{}\"", self.read().escape_ascii())
    }
}
