//! A value as it is held, in bytes for the log, a snapshot or a feed.
//!
//! ```text
//! kind u8 | outline length u32 | outline | the value itself
//! kind u8 | outline length u32 | outline | base id u64 | code
//! ```
//!
//! An empty value has no bytes at all. Only 0.6.0 named any base but the empty one.

use bytes::{Buf, BufMut, Bytes};

use super::{Form, Value, code_of};
use crate::{Base, BaseId};

/// The kinds, which are those of [`Form`].
const FRESH: u8 = 0;
const PLAIN: u8 = 1;
const PACKED: u8 = 2;

/// The portable form of a new value.
pub fn make(value: &[u8], outline: &[u8]) -> Vec<u8> {
    if value.is_empty() {
        return Vec::new();
    }
    let mut out = Vec::with_capacity(16 + outline.len() + value.len());
    let is_packable = Value::is_packable(value.len());
    if is_packable && let Some(code) = code_of(value) {
        begin(&mut out, PACKED, outline);
        put_code(&mut out, &code);
    } else {
        begin(&mut out, if is_packable { PLAIN } else { FRESH }, outline);
        out.extend_from_slice(value);
    }
    out
}

/// Appends the portable form of `value`.
pub fn write(value: &Value, out: &mut Vec<u8>) {
    if value.is_empty() {
        return;
    }
    let (form, length) = (value.form.read(), value.length);
    let kind = match *form {
        Form::Fresh(_) => FRESH,
        Form::Plain(_) => PLAIN,
        Form::Packed { .. } => PACKED,
    };
    begin(out, kind, form.outline(length));
    match form.packed(length) {
        Some(packed) => put_code(out, packed.code),
        None => form.append_to(length, out),
    }
}

/// Copies a value out of its portable form. `None` if that is malformed, or its base is not found.
pub fn read<'a>(mut bytes: &[u8], find: impl FnOnce(BaseId) -> Option<&'a Base>) -> Option<Value> {
    let Some(&kind) = bytes.split_off_first() else {
        return Some(Bytes::new().into());
    };
    let outline_length = bytes.try_get_u32_le().ok()? as usize;
    let outline = bytes.split_off(..outline_length)?;
    let joined = || Bytes::from([bytes, outline].concat());
    match kind {
        FRESH => Some(Value::new(bytes.len(), Form::Fresh(joined()))),
        PLAIN => Some(Value::new(bytes.len(), Form::Plain(joined()))),
        PACKED => {
            let base = match bytes.try_get_u64_le().ok()? {
                id if id == Base::empty().id() => Base::empty(),
                id => find(id)?,
            };
            Value::from_code(base, bytes, outline)
        }
        _ => None,
    }
}

fn begin(out: &mut Vec<u8>, kind: u8, outline: &[u8]) {
    out.push(kind);
    out.put_u32_le(outline.len() as u32);
    out.extend_from_slice(outline);
}

fn put_code(out: &mut Vec<u8>, code: &[u8]) {
    out.put_u64_le(Base::empty().id());
    out.extend_from_slice(code);
}
