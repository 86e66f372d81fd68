//! Large messages travel in parts, so that a slow link is not taken for a silent one.

use bytes::Bytes;

use crate::wire::{MAX_MESSAGE_BYTES, Part};

/// It takes half a second on a link of 2 Mbit/s, which is less than an election timeout.
pub const PART_BYTES: usize = 128 << 10;

pub fn split(mut whole: Bytes) -> impl Iterator<Item = Part> + Send {
    std::iter::from_fn(move || {
        (!whole.is_empty()).then(|| Part {
            bytes: whole.split_to(whole.len().min(PART_BYTES)),
            is_last: whole.is_empty(),
        })
    })
}

#[derive(Default)]
pub struct Joiner(Vec<u8>);

impl Joiner {
    /// Returns the whole, once `part` completes it.
    pub fn push(&mut self, part: Part) -> Result<Option<Bytes>, tonic::Status> {
        if self.0.len() + part.bytes.len() > MAX_MESSAGE_BYTES {
            return Err(tonic::Status::out_of_range("it sent too large a message"));
        }
        self.0.extend_from_slice(&part.bytes);
        Ok(part.is_last.then(|| std::mem::take(&mut self.0).into()))
    }
}
