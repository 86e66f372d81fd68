//! The payload of a scan's block: entries whose values are already packed as a cache keeps them.
//!
//! The member packs each value once for all the caches, which then touch a third of the memory.
//!
//! ```text
//! payload: base length u32 | base | entries, as in `block`
//! an entry's value: unpacked length u32 | LZ4 block against the base, or: 0 u32 | the value itself
//! ```

use bytes::BufMut;
use tidemark_history::{Base, Value, ValueRef};

use crate::block::{self, Entry, MAX_BYTES, Malformed};

/// Appends the payload for `entries`.
pub fn write(entries: &[Entry<'_>], out: &mut Vec<u8>) {
    let base = choose_base(entries);
    out.put_u32_le(base.bytes().len() as u32);
    out.extend_from_slice(base.bytes());
    let mut value = Vec::new();
    for entry in entries {
        let bytes = entry.value.read();
        let code = base.code(&bytes);
        value.clear();
        value.put_u32_le(code.as_ref().map_or(0, |_| bytes.len() as u32));
        value.extend_from_slice(code.as_deref().unwrap_or(&bytes));
        let value = ValueRef::Slice(&value);
        Entry { value, ..*entry }.encode(out);
    }
}

/// One of the block's own values, so that it shows the reader nothing more. That of median length
/// is likely typical.
fn choose_base(entries: &[Entry<'_>]) -> Base {
    let values = entries.iter().map(|entry| entry.value);
    let mut values: Vec<_> = values.filter(|value| Base::suits(value.len())).collect();
    if values.len() < 2 {
        return Base::default();
    }
    let middle = values.len() / 2;
    let (_, median, _) = values.select_nth_unstable_by_key(middle, |value| value.len());
    Base::new(&median.read())
}

/// Maps each entry of a payload, given unpacked and with its value in the form to keep.
pub fn read<T>(
    mut payload: &[u8],
    mut each: impl FnMut(Entry<'_>, Value) -> T,
) -> Result<Vec<T>, Malformed> {
    let length = take_length(&mut payload)?;
    let base = Base::new(payload.split_off(..length).ok_or(Malformed::Truncated)?);
    let mut scratch = Vec::new();
    let read_one = |entry: Result<Entry<'_>, Malformed>| {
        let entry = entry?;
        let mut rest = &*entry.value.read();
        let (bytes, kept) = match take_length(&mut rest)? {
            0 => (rest, Value::from(rest)),
            length if length > MAX_BYTES => return Err(Malformed::WrongLength(length)),
            length => {
                scratch.resize(length.max(scratch.len()), 0);
                let kept = base.adopt(rest, &mut scratch[..length]);
                (
                    &scratch[..length],
                    kept.ok_or(Malformed::WrongLength(length))?,
                )
            }
        };
        let value = ValueRef::Slice(bytes);
        Ok(each(Entry { value, ..entry }, kept))
    };
    block::entries(payload).map(read_one).collect()
}

fn take_length(bytes: &mut &[u8]) -> Result<usize, Malformed> {
    let length = block::take_array(bytes).ok_or(Malformed::Truncated)?;
    Ok(u32::from_le_bytes(length) as usize)
}
