//! The payload of a block on the network: entries whose values are packed as their sender holds them.
//!
//! Neither side packs or unpacks anything, unless the reader lacks a base. The entries are as in [`crate::block`], with each value in
//! one of these forms:
//!
//! ```text
//! 0 u32 | the value itself
//! 2^31 + 1 u32 | [0 u32] | outline length u32 | outline | code
//! ```
//!
//! The zero comes only with a payload's first code. In its place 0.6.0 sent a base, which is refused.

use std::cell::RefCell;
use std::hint::black_box;

use bytes::{BufMut, Bytes};
use tidemark_history::{KnownBases, Packed, Value, ValueRef};

use crate::block::{self, Entry, Malformed, take_counted, take_number};
use crate::replaced::{NoteReader, NoteWriter};

const CODE: usize = (1 << 31) + 1;
/// About twice the reads from memory that a core can have under way.
const FETCHED_TOGETHER: usize = 16;

/// Lends an empty buffer that is likely to be in this core's cache, and needs no fresh pages.
fn with_buffer<T>(work: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::default());
    BUFFER.with_borrow_mut(|buffer| {
        let outcome = work(buffer);
        buffer.clear();
        buffer.shrink_to(2 * block::TARGET_BYTES);
        outcome
    })
}

/// A block's payload as it is sent.
#[derive(Clone, Default)]
pub struct Frame {
    /// Compressed, and followed by the notes.
    pub payload: Bytes,
    /// Its length before compression.
    pub raw_length: usize,
}

impl Frame {
    /// Compresses `entries`, for a reader that knows these bases.
    pub fn new(entries: &[Entry<'_>], known: KnownBases) -> Self {
        let (payload, raw_length) = compress(entries, known);
        Self {
            payload: payload.into(),
            raw_length,
        }
    }
}

/// The payload for `entries` as it is sent, compressed and followed by their notes, and its length
/// before compression.
pub fn compress(entries: &[Entry<'_>], known: KnownBases) -> (Vec<u8>, usize) {
    with_buffer(|raw| {
        write(entries, known, raw);
        let (mut frames, mut notes) = (block::compress_quickly(raw), NoteWriter::default());
        entries.iter().for_each(|entry| notes.push(entry));
        notes.append_to(&mut frames);
        (frames, raw.len())
    })
}

/// Appends the payload for `entries`.
pub fn write(entries: &[Entry<'_>], known: KnownBases, out: &mut Vec<u8>) {
    let mut has_code = false;
    for group in entries.chunks(FETCHED_TOGETHER) {
        // The values lie all over memory, and these waits for it overlap.
        let first_bytes = |entry: &Entry<'_>| {
            let code = |packed: Packed<'_>| packed.code.iter().step_by(256).fold(0, |a, b| a ^ b);
            entry.key.last().copied().unwrap_or(0) ^ entry.value.if_packed(code).unwrap_or(0)
        };
        black_box(group.iter().map(first_bytes).fold(0, |a, b| a ^ b));
        for entry in group {
            entry.encode_with(out, |out| {
                let code = |packed: Packed<'_>| write_code(packed, &mut has_code, out);
                if entry.value.if_packed_for(known, code).is_none() {
                    out.put_u32_le(0);
                    entry.value.append_to(out);
                }
            });
        }
    }
}

fn write_code(packed: Packed<'_>, has_code: &mut bool, out: &mut Vec<u8>) {
    out.put_u32_le(CODE as u32);
    if !std::mem::replace(has_code, true) {
        out.put_u32_le(0);
    }
    out.put_u32_le(packed.outline.len() as u32);
    out.extend_from_slice(packed.outline);
    out.extend_from_slice(packed.code);
}

/// Like [`read`], for what [`compress`] gave. No bytes hold no entries.
pub fn read_compressed<T>(
    frames: &[u8],
    raw_length: usize,
    mut each: impl FnMut(Entry<'_>, Value) -> T,
) -> Result<Vec<T>, Malformed> {
    if frames.is_empty() {
        return Ok(Vec::new());
    }
    let mut notes = NoteReader::new(frames)?;
    with_buffer(|raw| {
        block::decompress(frames, raw_length, raw)?;
        read(raw, |entry, value| each(entry, notes.attach(value)))
    })
}

/// Maps each entry of a payload. It is given with its outline, and with its value in the form to keep.
pub fn read<T>(
    payload: &[u8],
    mut each: impl FnMut(Entry<'_>, Value) -> T,
) -> Result<Vec<T>, Malformed> {
    let mut has_code = false;
    let read_one = |entry: Result<Entry<'_>, Malformed>| {
        let entry = entry?;
        let mut give = |value: ValueRef<'_>| Ok(each(Entry { value, ..entry }, value.to_value()));
        let mut sent = &*entry.value.read();
        match take_number(&mut sent)? {
            0 => return give(ValueRef::Slice(sent)),
            CODE => {}
            _ => return Err(Malformed::Packing),
        }
        if !std::mem::replace(&mut has_code, true) && take_number(&mut sent)? != 0 {
            return Err(Malformed::OldRelease);
        }
        let outline = take_counted(&mut sent)?;
        let packed = Packed::checked(sent, outline).ok_or(Malformed::Packing)?;
        give(ValueRef::Packed(&packed))
    };
    block::entries(payload).map(read_one).collect()
}
