//! The payload of a scan's block: entries whose values are packed as their sender holds them.
//!
//! Neither side packs anything, and the receiver touches a third of the memory. The entries are as
//! in [`crate::block`], with each value in one of these forms:
//!
//! ```text
//! 0 u32 | the value itself
//! base number u32 | unpacked length u32 | LZ4 block against that base
//! base number u32 | base length u32 | base | unpacked length u32 | LZ4 block
//! ```
//!
//! A payload numbers its bases from 1, and the third form is the first use of each.

use std::collections::HashSet;

use bytes::BufMut;
use tidemark_history::{Base, Value, ValueRef};

use crate::block::{self, Entry, MAX_BYTES, Malformed};

/// Appends the payload for `entries`.
pub fn write(entries: &[Entry<'_>], out: &mut Vec<u8>) {
    let (mut bases, mut value) = (Vec::<Base>::new(), Vec::new());
    for entry in entries {
        value.clear();
        entry.value.as_held(|base, held| {
            if let Some(base) = base {
                let known = bases.iter().position(|known| known == base);
                value.put_u32_le(known.unwrap_or(bases.len()) as u32 + 1);
                if known.is_none() {
                    let text = base.text();
                    value.put_u32_le(text.len() as u32);
                    value.extend_from_slice(text);
                    bases.push(base.clone());
                }
                value.put_u32_le(entry.value.len() as u32);
            } else {
                value.put_u32_le(0);
            }
            value.extend_from_slice(held);
        });
        let value = ValueRef::Slice(&value);
        Entry { value, ..*entry }.encode(out);
    }
}

/// Reads payloads, and keeps one copy of each base that they bring.
#[derive(Default)]
pub struct Reader {
    bases: HashSet<Base>,
    unpacked: Vec<u8>,
}

impl Reader {
    /// Maps each entry of a payload, given unpacked and with its value in the form to keep.
    pub fn read<T>(
        &mut self,
        payload: &[u8],
        mut each: impl FnMut(Entry<'_>, Value) -> T,
    ) -> Result<Vec<T>, Malformed> {
        let mut numbered = Vec::new();
        let read_one = |entry: Result<Entry<'_>, Malformed>| {
            let entry = entry?;
            let sent = entry.value.read();
            let (bytes, kept) = self.value(&sent, &mut numbered)?;
            let value = ValueRef::Slice(bytes);
            Ok(each(Entry { value, ..entry }, kept))
        };
        block::entries(payload).map(read_one).collect()
    }

    fn value<'a>(
        &'a mut self,
        mut sent: &'a [u8],
        numbered: &mut Vec<Base>,
    ) -> Result<(&'a [u8], Value), Malformed> {
        let Some(position) = take_number(&mut sent)?.checked_sub(1) else {
            return Ok((sent, sent.into()));
        };
        if position == numbered.len() {
            let length = take_number(&mut sent)?;
            let text = sent.split_off(..length).ok_or(Malformed::Truncated)?;
            numbered.push(self.bases.get(text).cloned().unwrap_or_else(|| {
                let base = Base::new(text);
                self.bases.insert(base.clone());
                base
            }));
        }
        let length = take_number(&mut sent)?;
        let base = numbered.get(position).filter(|_| length <= MAX_BYTES);
        let base = base.ok_or(Malformed::Packing)?;
        self.unpacked.resize(length.max(self.unpacked.len()), 0);
        let bytes = &mut self.unpacked[..length];
        let kept = base.adopt(sent, bytes).ok_or(Malformed::Packing)?;
        Ok((bytes, kept))
    }
}

fn take_number(bytes: &mut &[u8]) -> Result<usize, Malformed> {
    let number = block::take_array(bytes).ok_or(Malformed::Truncated)?;
    Ok(u32::from_le_bytes(number) as usize)
}
