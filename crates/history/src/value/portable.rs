//! A value as it is held, in bytes for the log, a snapshot or a feed.
//!
//! ```text
//! kind u8 | outline length u32 | outline | the value itself
//! kind u8 | outline length u32 | outline | base id u64 | code
//! ```
//!
//! An empty value has no bytes at all. The id is that of the empty base, except in what 0.6.0 packed. A
//! fixed base is named by the code itself.

use bytes::{Buf, BufMut};

use super::{Form, Packed, Value, code_of, joined};
use crate::{Base, BaseId, KnownBases};

/// The kinds, which are those of [`Form`].
const FRESH: u8 = 0;
const PLAIN: u8 = 1;
const PACKED: u8 = 2;

/// The portable form of a new value, for readers that know these bases.
pub fn make(value: &[u8], outline: &[u8], known: KnownBases) -> Vec<u8> {
    if value.is_empty() {
        return Vec::new();
    }
    let mut out = Vec::with_capacity(16 + outline.len() + value.len());
    if let Some(code) = code_of(value, known) {
        begin(&mut out, PACKED, outline);
        put_code(&mut out, Base::empty(), &code);
    } else {
        let is_settled = known == KnownBases::ALL && Value::is_packable(value.len(), known);
        begin(&mut out, if is_settled { PLAIN } else { FRESH }, outline);
        out.extend_from_slice(value);
    }
    out
}

/// Appends the portable form of `value`, for a reader that knows these bases.
pub fn write(value: &Value, known: KnownBases, out: &mut Vec<u8>) {
    if value.is_empty() {
        return;
    }
    let (form, length) = (value.form.read(), value.length);
    let form = form.for_reader(length, known);
    let kind = match *form {
        Form::Empty | Form::Fresh(_) => FRESH,
        Form::Plain(_) => PLAIN,
        Form::Packed { .. } | Form::Inherited(..) => PACKED,
    };
    begin(out, kind, form.outline(length));
    match form.packed(length) {
        Some(packed) => put_code(out, Base::empty(), packed.code),
        None => form.append_to(length, out),
    }
}

/// The same for a member's own history, which keeps the codes of 0.6.0. Returns the base that it has named.
pub fn write_inherited(value: &Value, known: KnownBases, out: &mut Vec<u8>) -> Option<Base> {
    if let Form::Inherited(held) = &*value.form.read() {
        begin(out, PACKED, &held.outline);
        put_code(out, &held.base, &held.code);
        return Some(held.base.clone());
    }
    write(value, known, out);
    None
}

/// Copies a value out of its portable form. `None` if that is malformed, or names a base of 0.6.0.
pub fn read(bytes: &[u8]) -> Option<Value> {
    read_inherited(bytes, |_| None)
}

/// The same for a member's own history, which keeps the codes of 0.6.0.
pub fn read_inherited<'a>(
    mut bytes: &[u8],
    find: impl FnOnce(BaseId) -> Option<&'a Base>,
) -> Option<Value> {
    let Some(&kind) = bytes.split_off_first() else {
        return Some(Value::from(bytes));
    };
    let outline_length = bytes.try_get_u32_le().ok()? as usize;
    let outline = bytes.split_off(..outline_length)?;
    match kind {
        FRESH => Some(Value::new(bytes.len(), Form::Fresh(joined(bytes, outline)))),
        PLAIN => Some(Value::new(bytes.len(), Form::Plain(joined(bytes, outline)))),
        PACKED => match bytes.try_get_u64_le().ok()? {
            id if id == Base::empty().id() => {
                let length = Packed::checked(bytes, outline)?.length;
                Some(Value::new(length, Form::of_code(bytes, outline)))
            }
            id => Value::inheriting(find(id)?, bytes, outline),
        },
        _ => None,
    }
}

fn begin(out: &mut Vec<u8>, kind: u8, outline: &[u8]) {
    out.push(kind);
    out.put_u32_le(outline.len() as u32);
    out.extend_from_slice(outline);
}

fn put_code(out: &mut Vec<u8>, base: &Base, code: &[u8]) {
    out.put_u64_le(base.id());
    out.extend_from_slice(code);
}
