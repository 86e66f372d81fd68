//! A value's bytes, as they are or packed against a base that many values share.
//!
//! Objects of one kind repeat most of each other's text. Packed, they take under a third of the
//! memory, and a process that fills up waits that much less for the kernel to supply it.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use lz4_flex::block::{compress_with_dict, decompress_into_with_dict};

/// A shorter value saves too little beside the rest of its record.
const MIN_PACKED_BYTES: usize = 1 << 10;
/// Packing reads the whole base each time, and a few kilobytes hold all that objects have in common.
const MAX_BASE_BYTES: usize = 16 << 10;

/// The bytes of one version of a key.
#[derive(Clone)]
pub struct Value(Form);

#[derive(Clone)]
enum Form {
    Plain(Bytes),
    /// `code` is an LZ4 block that unpacks to exactly `length` bytes.
    Packed {
        base: Base,
        code: Box<[u8]>,
        length: u32,
    },
}

/// A [`Value`] or a slice, borrowed.
#[derive(Clone, Copy)]
pub enum ValueRef<'a> {
    /// Bytes that can be read where they lie.
    Slice(&'a [u8]),
    /// A value in either form.
    Value(&'a Value),
}

/// The text that packed values refer to. It lives as long as any of them.
#[derive(Clone, Default)]
pub struct Base(Arc<[u8]>);

impl Base {
    /// A base for values that resemble `sample`.
    pub fn new(sample: &[u8]) -> Self {
        Self(sample[..sample.len().min(MAX_BASE_BYTES)].into())
    }

    /// Its text.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whether a value this long may be worth packing.
    pub fn suits(length: usize) -> bool {
        length >= MIN_PACKED_BYTES
    }

    /// The code for `bytes`, if it saves a third or more.
    pub fn code(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        Self::suits(bytes.len())
            .then(|| compress_with_dict(bytes, &self.0))
            .filter(|code| code.len() <= bytes.len() / 3 * 2)
    }

    /// A copy of `bytes`, packed if that pays.
    pub fn pack(&self, bytes: &[u8]) -> Value {
        match self.code(bytes) {
            Some(code) => self.packed(&code, bytes.len()),
            None => Value::from(bytes),
        }
    }

    /// Keeps a code that came from elsewhere, if it unpacks to exactly fill `bytes`.
    pub fn adopt(&self, code: &[u8], bytes: &mut [u8]) -> Option<Value> {
        self.unpack(code, bytes)
            .then(|| self.packed(code, bytes.len()))
    }

    fn packed(&self, code: &[u8], length: usize) -> Value {
        Value(Form::Packed {
            base: self.clone(),
            code: code.into(),
            length: u32::try_from(length).expect("values are far below 4 GiB"),
        })
    }

    fn unpack(&self, code: &[u8], bytes: &mut [u8]) -> bool {
        decompress_into_with_dict(code, bytes, &self.0).is_ok_and(|length| length == bytes.len())
    }
}

impl Value {
    /// Its length when unpacked.
    pub fn len(&self) -> usize {
        match &self.0 {
            Form::Plain(bytes) => bytes.len(),
            Form::Packed { length, .. } => *length as usize,
        }
    }

    /// Whether it has no bytes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes that it takes in memory, without its base.
    pub fn held_len(&self) -> usize {
        match &self.0 {
            Form::Plain(bytes) => bytes.len(),
            Form::Packed { code, .. } => code.len(),
        }
    }

    /// Its bytes. Unpacking a pod takes about a microsecond.
    pub fn read(&self) -> Cow<'_, [u8]> {
        match &self.0 {
            Form::Plain(bytes) => Cow::Borrowed(bytes),
            Form::Packed { .. } => {
                let mut bytes = Vec::new();
                self.append_to(&mut bytes);
                Cow::Owned(bytes)
            }
        }
    }

    /// Its bytes, shared unless they have to be unpacked.
    pub fn to_bytes(&self) -> Bytes {
        match &self.0 {
            Form::Plain(bytes) => bytes.clone(),
            Form::Packed { .. } => self.read().into_owned().into(),
        }
    }

    fn append_to(&self, out: &mut Vec<u8>) {
        match &self.0 {
            Form::Plain(bytes) => out.extend_from_slice(bytes),
            Form::Packed { base, code, length } => {
                let start = out.len();
                out.resize(start + *length as usize, 0);
                let is_whole = base.unpack(code, &mut out[start..]);
                assert!(is_whole, "a packed value was damaged in memory");
            }
        }
    }
}

impl<'a> ValueRef<'a> {
    /// Its length when unpacked.
    pub fn len(self) -> usize {
        match self {
            Self::Slice(bytes) => bytes.len(),
            Self::Value(value) => value.len(),
        }
    }

    /// Whether it has no bytes.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Its bytes.
    pub fn read(self) -> Cow<'a, [u8]> {
        match self {
            Self::Slice(bytes) => Cow::Borrowed(bytes),
            Self::Value(value) => value.read(),
        }
    }

    /// Appends its bytes, with no copy in between.
    pub fn append_to(self, out: &mut Vec<u8>) {
        match self {
            Self::Slice(bytes) => out.extend_from_slice(bytes),
            Self::Value(value) => value.append_to(out),
        }
    }
}

impl Default for Value {
    fn default() -> Self {
        Bytes::new().into()
    }
}

impl From<Bytes> for Value {
    fn from(bytes: Bytes) -> Self {
        Self(Form::Plain(bytes))
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Self {
        Bytes::copy_from_slice(bytes).into()
    }
}

impl Default for ValueRef<'_> {
    fn default() -> Self {
        Self::Slice(&[])
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        self.read() == other.read()
    }
}

impl PartialEq for ValueRef<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.read() == other.read()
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
