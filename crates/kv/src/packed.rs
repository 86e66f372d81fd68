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
//!
//! A base is the start of an earlier value, which may have been deleted since. So a payload holds
//! only those bytes of a base that its own values contain, with zeros in place of the rest.

use std::collections::HashSet;

use bytes::BufMut;
use tidemark_history::{Base, Value, ValueRef};

use crate::block::{self, Entry, MAX_BYTES, Malformed, take_number};
use crate::replaced::{NoteReader, NoteWriter};

/// The payload for `entries` as it is sent: compressed, and followed by their notes. `raw` is left
/// holding it uncompressed.
pub fn compress(entries: &[Entry<'_>], raw: &mut Vec<u8>) -> Vec<u8> {
    raw.clear();
    write(entries, raw);
    let (mut frames, mut notes) = (block::compress(raw), NoteWriter::default());
    entries.iter().for_each(|entry| notes.push(entry));
    notes.append_to(&mut frames);
    frames
}

/// Appends the payload for `entries`.
pub fn write(entries: &[Entry<'_>], out: &mut Vec<u8>) {
    // Each base, and where its text lies in `out`.
    let mut bases = Vec::<(Base, usize)>::new();
    let mut value = Vec::new();
    for entry in entries {
        entry.value.as_held(|base, held| {
            value.clear();
            let position = base.map(|base| {
                let known = bases.iter().position(|(known, _)| known == base);
                known.unwrap_or(bases.len())
            });
            value.put_u32_le(position.map_or(0, |position| position as u32 + 1));
            let new_base = base.filter(|_| position == Some(bases.len()));
            if let Some(base) = new_base {
                value.put_u32_le(base.text().len() as u32);
                value.put_bytes(0, base.text().len());
            }
            if base.is_some() {
                value.put_u32_le(entry.value.len() as u32);
            }
            value.extend_from_slice(held);
            let sent = ValueRef::Slice(&value);
            Entry {
                value: sent,
                ..*entry
            }
            .encode(out);
            if let Some(base) = new_base {
                bases.push((base.clone(), out.len() - value.len() + 2 * size_of::<u32>()));
            }
            if let Some(position) = position {
                let (base, start) = &bases[position];
                reveal(held, base.text(), &mut out[*start..]);
            }
        });
    }
}

/// Copies to `shown` the parts of `base` that the LZ4 block `code` refers to.
///
/// A block is a run of sequences: a token with two lengths, literal bytes, and how far back a match
/// starts. The base counts as lying just before the output. The last sequence has no match.
fn reveal(mut code: &[u8], base: &[u8], shown: &mut [u8]) -> Option<()> {
    const MIN_MATCH_BYTES: usize = 4;
    let mut position = base.len();
    loop {
        let token = *code.split_off_first()?;
        let literals = take_length(token >> 4, &mut code)?;
        code.split_off(..literals)?;
        position += literals;
        let distance = u16::from_le_bytes(block::take_array(&mut code)?);
        let length = take_length(token & 15, &mut code)? + MIN_MATCH_BYTES;
        let start = position.checked_sub(distance.into())?;
        if start < base.len() {
            let part = start..base.len().min(start + length);
            shown[part.clone()].copy_from_slice(&base[part]);
        }
        position += length;
    }
}

/// A length of 15 goes on in further bytes, up to the first that is not 255.
fn take_length(first: u8, code: &mut &[u8]) -> Option<usize> {
    let (mut length, mut goes_on) = (usize::from(first), first == 15);
    while goes_on {
        let more = *code.split_off_first()?;
        length += usize::from(more);
        goes_on = more == u8::MAX;
    }
    Some(length)
}

/// Reads payloads, and keeps one copy of each base that they bring.
#[derive(Default)]
pub struct Reader {
    bases: HashSet<Base>,
    unpacked: Vec<u8>,
}

impl Reader {
    /// Like [`Reader::read`], for what [`compress`] gave. No bytes hold no entries.
    pub fn read_compressed<T>(
        &mut self,
        frames: &[u8],
        raw_length: usize,
        mut each: impl FnMut(Entry<'_>, Value) -> T,
    ) -> Result<Vec<T>, Malformed> {
        if frames.is_empty() {
            return Ok(Vec::new());
        }
        let (mut raw, mut notes) = (Vec::new(), NoteReader::new(frames)?);
        block::decompress(frames, raw_length, &mut raw)?;
        self.read(&raw, |entry, value| each(entry, notes.attach(value)))
    }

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
