//! Carries what is [noted beside damaged values](tidemark_history::Value::replaced) with a block.
//!
//! The notes follow the block's zstd frame in a skippable frame, which a reader that does not know
//! of them passes over. So members and caches of different releases read each other's blocks.
//!
//! ```text
//! magic u32 | length of the rest u32 | unpacked length u32 | zstd frame of the notes
//! note: position of its entry u32 | length u32 | the replaced value
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::BufMut;
use tidemark_history::Value;
use zstd::zstd_safe::find_frame_compressed_size;

use crate::block::{self, Entry, Malformed, take_array, take_counted, take_number};

/// The first of the sixteen numbers that zstd reserves for skippable frames. Another layout takes
/// another number.
const MAGIC: [u8; 4] = 0x184d_2a50_u32.to_le_bytes();

/// Gathers the notes of one block.
#[derive(Default)]
pub struct NoteWriter {
    entries: u32,
    raw: Vec<u8>,
}

impl NoteWriter {
    /// Takes the block's next entry.
    pub fn push(&mut self, entry: &Entry<'_>) {
        if let Some(replaced) = entry.value.replaced() {
            self.raw.put_u32_le(self.entries);
            self.raw.put_u32_le(replaced.len() as u32);
            self.raw.extend_from_slice(replaced);
        }
        self.entries += 1;
    }

    /// How much the notes so far take, uncompressed.
    pub fn bytes(&self) -> usize {
        self.raw.len()
    }

    /// Appends the notes, if there are any, to the block's zstd frame.
    pub fn append_to(self, frame: &mut Vec<u8>) {
        if !self.raw.is_empty() {
            let compressed = block::compress(&self.raw);
            frame.extend_from_slice(&MAGIC);
            frame.put_u32_le((size_of::<u32>() + compressed.len()) as u32);
            frame.put_u32_le(self.raw.len() as u32);
            frame.extend_from_slice(&compressed);
        }
    }
}

/// Hands out the notes of one block.
#[derive(Default)]
pub struct NoteReader {
    entries: usize,
    by_position: BTreeMap<usize, Arc<[u8]>>,
}

impl NoteReader {
    /// Finds the notes that follow the zstd frame at the start of `frames`.
    pub fn new(frames: &[u8]) -> Result<Self, Malformed> {
        let mut notes = Self::default();
        let first = find_frame_compressed_size(frames).map_err(|_| Malformed::Truncated)?;
        let mut rest = &frames[first..];
        if take_array(&mut rest) != Some(MAGIC) {
            return Ok(notes);
        }
        let mut own = take_counted(&mut rest)?;
        let (raw_length, mut raw) = (take_number(&mut own)?, Vec::new());
        block::decompress(own, raw_length, &mut raw)?;
        let mut unread = &raw[..];
        while !unread.is_empty() {
            let position = take_number(&mut unread)?;
            let note = match take_counted(&mut unread)? {
                // All empty ones share an allocation.
                [] => Arc::default(),
                replaced => replaced.into(),
            };
            notes.by_position.insert(position, note);
        }
        Ok(notes)
    }

    /// Gives the value of the block's next entry its note.
    pub fn attach(&mut self, value: Value) -> Value {
        self.entries += 1;
        match self.by_position.remove(&(self.entries - 1)) {
            None => value,
            note => value.replacing(note),
        }
    }
}
