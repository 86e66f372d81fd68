//! A value as it is held, in bytes for the log, a snapshot or a feed.
//!
//! ```text
//! kind u8 | outline length u32 | outline | the value itself
//! kind u8 | outline length u32 | outline | base id u64 | code
//! ```
//!
//! An empty value has no bytes at all. Whatever holds these also has to bring their bases.

use bytes::{Buf, BufMut, Bytes};

use super::{Form, Packed, Value, pays};
use crate::{Base, BaseId};

/// The kinds, which are those of [`Form`].
const FRESH: u8 = 0;
const PLAIN: u8 = 1;
const PACKED: u8 = 2;

/// The portable form of a new value. Without a `base`, its readers are left to pack it.
pub fn make(value: &[u8], outline: &[u8], base: Option<&Base>) -> Vec<u8> {
    if value.is_empty() {
        return Vec::new();
    }
    let mut out = Vec::with_capacity(16 + outline.len() + value.len());
    let base = base.filter(|_| Value::is_packable(value.len()));
    if let Some(base) = base {
        begin(&mut out, PACKED, outline);
        out.put_u64_le(base.id());
        let start = out.len();
        base.pack(value, &mut out);
        // The code will be the only copy, so a bug of the packer must not get past here.
        let reads_back = |packed: Packed<'_>| {
            let mut unpacked = Vec::new();
            packed.append_to(&mut unpacked);
            unpacked == value
        };
        let code = &out[start..];
        if pays(code.len(), value.len()) && Packed::checked(base, code, &[]).is_some_and(reads_back)
        {
            return out;
        }
        out.clear();
    }
    begin(&mut out, base.map_or(FRESH, |_| PLAIN), outline);
    out.extend_from_slice(value);
    out
}

/// Appends the portable form of `value`. If it is packed, `uses` is shown what was written.
pub fn write(value: &Value, out: &mut Vec<u8>, uses: impl FnOnce(Packed<'_>)) {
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
        Some(packed) => {
            out.put_u64_le(packed.base.id());
            out.extend_from_slice(packed.code);
            uses(packed);
        }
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
            let length = Packed::checked(base, bytes, outline)?.length;
            Some(Value::new(
                length,
                Form::of_code(base.clone(), bytes, outline),
            ))
        }
        _ => None,
    }
}

fn begin(out: &mut Vec<u8>, kind: u8, outline: &[u8]) {
    out.push(kind);
    out.put_u32_le(outline.len() as u32);
    out.extend_from_slice(outline);
}
