//! A value's bytes, as they came or packed. No other value has a bearing on the form that it shows.
//!
//! The member that takes a write packs its values, and all others get them in their [`portable`]
//! form. A value that came from elsewhere, such as etcd, is packed in place.

mod inherited;
pub mod portable;

use std::borrow::Cow;
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};

use self::inherited::Inherited;
use crate::{Base, KnownBases, codec};

/// A longer value is left for its readers to share, since each would hold an unpacked copy. Files hold
/// codes of up to this length, so it must never fall.
const MAX_PACKED_BYTES: usize = 256 << 10;

/// With no base, a shorter value has too little to refer to.
const MIN_PACKED_WITHOUT_BASE: usize = 1 << 10;

/// The bytes of one version of a key. Their form may change, but never what is read.
///
/// Every record holds one, and a test watches that this stays small.
pub struct Value {
    length: usize,
    /// Nobody ever waits to write, so a reader waits at most for one assignment.
    form: RwLock<Form>,
    /// Boxed, since it is nearly always absent.
    replaced: Option<Box<Arc<[u8]>>>,
}

#[derive(Clone)]
enum Form {
    /// It needs no allocation, and no count that all tombstones would share.
    Empty,
    /// Nobody has tried to pack it. The bytes beyond the value's length are its outline.
    Fresh(Arc<[u8]>),
    /// The same, but packing it did not pay.
    Plain(Arc<[u8]>),
    /// `bytes` are the outline, and then a code that unpacks to exactly the value's length. They
    /// are shared, because a put that keeps its key's value is admitted as if that cost nothing.
    Packed {
        bytes: Arc<[u8]>,
        outline_length: u32,
    },
    /// A code of 0.6.0.
    Inherited(Arc<Inherited>),
}

/// A packed value, borrowed from where it is held or from a block.
#[derive(Clone, Copy)]
pub struct Packed<'a> {
    /// It refers to nothing but itself and the fixed base that it names.
    pub code: &'a [u8],
    /// What its packer learned from it, for the caches. It may be empty.
    pub outline: &'a [u8],
    length: usize,
}

/// A value in any form, borrowed.
#[derive(Clone, Copy)]
pub enum ValueRef<'a> {
    /// Bytes that can be read where they lie.
    Slice(&'a [u8]),
    /// A code that lies in a block.
    Packed(&'a Packed<'a>),
    /// A value that is held.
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

impl<'a> Packed<'a> {
    /// Takes a code that came from elsewhere, if it can be unpacked.
    pub fn checked(code: &'a [u8], outline: &'a [u8]) -> Option<Self> {
        let length = Base::of_code(code)?
            .check(code)
            .filter(|&it| it <= MAX_PACKED_BYTES)?;
        Some(Self {
            code,
            outline,
            length,
        })
    }

    fn append_to(self, out: &mut Vec<u8>) {
        self.base().unpack(self.code, self.length, out);
    }

    fn base(self) -> &'static Base {
        Base::of_code(self.code).expect("the code was checked")
    }
}

/// The code of `value`, if that is shorter. Even a small saving counts, since a block brings the
/// outlines of packed values only.
fn code_of(value: &[u8], known: KnownBases) -> Option<Vec<u8>> {
    if !Value::is_packable(value.len(), known) {
        return None;
    }
    let mut code = Vec::with_capacity(value.len());
    codec::pack(value, known, &mut code);
    // The code will be the only copy, so a bug of the packer must not get past here.
    let reads_back = |packed: Packed<'_>| *ValueRef::Packed(&packed).read() == *value;
    (code.len() < value.len() && Packed::checked(&code, &[]).is_some_and(reads_back))
        .then_some(code)
}

impl Value {
    /// A shorter value is not packed, which would save too little beside the rest of its record.
    pub const MIN_PACKED_BYTES: usize = 1 << 7;

    fn new(length: usize, form: Form) -> Self {
        Self {
            length,
            form: RwLock::new(form),
            replaced: None,
        }
    }

    /// Whether values of this length are packed, for a reader that knows these bases.
    fn is_packable(length: usize, known: KnownBases) -> bool {
        let least = match known {
            KnownBases::NONE => MIN_PACKED_WITHOUT_BASE,
            _ => Self::MIN_PACKED_BYTES,
        };
        (least..=MAX_PACKED_BYTES).contains(&length)
    }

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
        self.replaced.as_deref()
    }

    /// Sets [`Value::replaced`].
    #[must_use]
    pub fn replacing(self, replaced: Option<Arc<[u8]>>) -> Self {
        let replaced = replaced.map(Box::new);
        Self { replaced, ..self }
    }

    /// The length of what is held of it now, with its outline.
    pub fn held_len(&self) -> usize {
        match &*self.form.read() {
            Form::Empty => 0,
            Form::Fresh(bytes) | Form::Plain(bytes) | Form::Packed { bytes, .. } => bytes.len(),
            Form::Inherited(held) => held.own_length + held.outline.len(),
        }
    }

    /// Its bytes. Unpacking a pod takes about a microsecond.
    pub fn read(&self) -> Contents<'_> {
        let form = self.form.read();
        match RwLockReadGuard::try_map(form, |form| Some(&form.plain()?[..self.length])) {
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
        match &*self.form.read() {
            Form::Fresh(held) | Form::Plain(held) => {
                Bytes::from_owner(held.clone()).slice(..self.length)
            }
            form => {
                let mut bytes = Vec::new();
                form.append_to(self.length, &mut bytes);
                bytes.into()
            }
        }
    }

    /// Whether [`Value::pack`] has yet to try it. So it is with a code of 0.7.0, which has no base.
    pub fn awaits_packing(&self) -> bool {
        let awaits = |form: &Form| match form.packed(self.length) {
            Some(packed) => KnownBases::NONE.includes(packed.base()),
            None => matches!(form, Form::Fresh(_)),
        };
        Self::is_packable(self.length, KnownBases::ALL) && awaits(&self.form.read())
    }

    /// Packs it, unless it is short, has been tried before, or would not shrink. One that is being
    /// read is left as it is.
    pub fn pack(&self) {
        if self.awaits_packing() {
            let settled = self.form.read().packed_anew(self.length, KnownBases::ALL);
            self.try_set(settled);
        }
    }

    /// Replaces its outline. One that is being read is left as it is.
    pub fn set_outline(&self, outline: &[u8]) {
        let outlined = self.form.read().with_outline(self.length, outline);
        self.try_set(outlined);
    }

    fn try_set(&self, next: Form) {
        if let Some(mut form) = self.form.try_write() {
            let before = std::mem::replace(&mut *form, next);
            drop((form, before));
        }
    }
}

impl Form {
    fn plain(&self) -> Option<&[u8]> {
        match self {
            Self::Empty => Some(&[]),
            Self::Fresh(bytes) | Self::Plain(bytes) => Some(bytes),
            Self::Packed { .. } | Self::Inherited(..) => None,
        }
    }

    fn packed(&self, length: usize) -> Option<Packed<'_>> {
        let Self::Packed {
            bytes,
            outline_length,
        } = self
        else {
            return None;
        };
        let (outline, code) = bytes.split_at(*outline_length as usize);
        Some(Packed {
            code,
            outline,
            length,
        })
    }

    fn append_to(&self, length: usize, out: &mut Vec<u8>) {
        if let Self::Inherited(held) = self {
            return held.base.unpack(&held.code, length, out);
        }
        match self.packed(length) {
            Some(packed) => packed.append_to(out),
            None => out.extend_from_slice(&self.plain().expect("it is not packed")[..length]),
        }
    }

    fn outline(&self, length: usize) -> &[u8] {
        if let Self::Inherited(held) = self {
            return &held.outline;
        }
        match self.packed(length) {
            Some(packed) => packed.outline,
            None => &self.plain().expect("it is not packed")[length..],
        }
    }

    fn with_outline(&self, length: usize, outline: &[u8]) -> Self {
        if self.outline(length) == outline {
            return self.clone();
        }
        match (self, self.packed(length)) {
            (Self::Empty, _) => Self::Empty,
            (Self::Fresh(bytes), _) => Self::Fresh(joined(&bytes[..length], outline)),
            (Self::Plain(bytes), _) => Self::Plain(joined(&bytes[..length], outline)),
            (Self::Inherited(held), _) => Self::Inherited(Arc::new(Inherited {
                outline: outline.into(),
                ..Inherited::clone(held)
            })),
            (_, packed) => {
                let packed = packed.expect("it is packed");
                Self::of_code(packed.code, outline)
            }
        }
    }

    /// The form that a reader gets who knows these bases. No other value has a bearing on it.
    fn for_reader(&self, length: usize, known: KnownBases) -> Cow<'_, Self> {
        let is_readable = match self.packed(length) {
            // The first test saves a wait for the code's memory.
            Some(packed) => known == KnownBases::ALL || known.includes(packed.base()),
            None => !matches!(self, Self::Inherited(..)),
        };
        match is_readable {
            true => Cow::Borrowed(self),
            false => Cow::Owned(self.packed_anew(length, known)),
        }
    }

    fn packed_anew(&self, length: usize, known: KnownBases) -> Self {
        let outline = self.outline(length);
        let mut unpacked = Vec::new();
        let value = self.plain().unwrap_or_else(|| {
            self.append_to(length, &mut unpacked);
            &unpacked
        });
        let held = || match self {
            Self::Fresh(held) => held.clone(),
            _ => joined(&value[..length], outline),
        };
        match code_of(&value[..length], known) {
            Some(code) => Self::of_code(&code, outline),
            None if known == KnownBases::ALL => Self::Plain(held()),
            // Whoever has more bases may yet pack it.
            None => Self::Fresh(held()),
        }
    }

    fn of_code(code: &[u8], outline: &[u8]) -> Self {
        Self::Packed {
            bytes: joined(outline, code),
            outline_length: outline.len() as u32,
        }
    }
}

fn joined(first: &[u8], second: &[u8]) -> Arc<[u8]> {
    match (first, second) {
        (only, []) | ([], only) => only.into(),
        _ => [first, second].concat().into(),
    }
}

impl<'a> ValueRef<'a> {
    /// Its length when unpacked.
    pub fn len(self) -> usize {
        match self {
            Self::Slice(bytes) => bytes.len(),
            Self::Packed(packed) => packed.length,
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
            Self::Slice(_) | Self::Packed(_) => None,
            Self::Value(value) => value.replaced().map(|it| &**it),
        }
    }

    /// Its bytes.
    pub fn read(self) -> Contents<'a> {
        match self {
            Self::Slice(bytes) => Contents::Borrowed(bytes),
            Self::Packed(packed) => {
                let mut bytes = Vec::new();
                packed.append_to(&mut bytes);
                Contents::Unpacked(bytes)
            }
            Self::Value(value) => value.read(),
        }
    }

    /// Appends its bytes, with no copy in between.
    pub fn append_to(self, out: &mut Vec<u8>) {
        match self {
            Self::Slice(bytes) => out.extend_from_slice(bytes),
            Self::Packed(packed) => packed.append_to(out),
            Self::Value(value) => value.form.read().append_to(value.length, out),
        }
    }

    /// Shows it to `show` as it is held, if it is packed. That is not for sending.
    pub fn if_packed<T>(self, show: impl FnOnce(Packed<'_>) -> T) -> Option<T> {
        self.if_packed_for(KnownBases::ALL, show)
    }

    /// The same for a reader that knows these bases. A code that names another is made anew.
    pub fn if_packed_for<T>(
        self,
        known: KnownBases,
        show: impl FnOnce(Packed<'_>) -> T,
    ) -> Option<T> {
        match self {
            Self::Slice(_) => None,
            Self::Packed(packed) if known.includes(packed.base()) => Some(show(*packed)),
            Self::Packed(packed) => Form::of_code(packed.code, packed.outline)
                .packed_anew(packed.length, known)
                .packed(packed.length)
                .map(show),
            Self::Value(value) => value
                .form
                .read()
                .for_reader(value.length, known)
                .packed(value.length)
                .map(show),
        }
    }

    /// Shows `show` what was learned from it when it was written. That may be empty, or outdated.
    pub fn with_outline<T>(self, show: impl FnOnce(&[u8]) -> T) -> T {
        match self {
            Self::Slice(_) => show(&[]),
            Self::Packed(packed) => show(packed.outline),
            Self::Value(value) => show(value.form.read().outline(value.length)),
        }
    }

    /// A copy in the same form, without the outline.
    pub fn to_value(self) -> Value {
        match self {
            Self::Slice(bytes) => bytes.into(),
            Self::Packed(it) => Value::new(it.length, Form::of_code(it.code, &[])),
            Self::Value(it) => Value::new(it.length, it.form.read().with_outline(it.length, &[]))
                .replacing(it.replaced().cloned()),
        }
    }
}

impl From<Bytes> for Value {
    fn from(bytes: Bytes) -> Self {
        bytes[..].into()
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Self {
        match bytes {
            [] => Self::new(0, Form::Empty),
            _ => Self::new(bytes.len(), Form::Fresh(bytes.into())),
        }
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
