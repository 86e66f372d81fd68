//! A deflate encoder (RFC 1951) for runs of similar objects.
//!
//! Such text is long copies of an earlier object, with identifiers between them that match nothing.
//! A general encoder indexes every byte of the copies, and takes chance matches in the identifiers
//! that cost more than they save. This one does neither. See journal/gzip.md.
//!
//! [`compress`] writes pieces that can be joined into one stream. The gzip header, the final block
//! and the checksum are left to the caller.

mod block;
mod huffman;
mod quick;
mod thorough;
mod tokens;

use std::cell::RefCell;

use self::block::{Counts, Writer};
use self::tokens::{MAX_BLOCK_BYTES, Tokens};

/// How hard to look for matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// A few percent smaller than zlib's level 2, in under a third of its time.
    Quick,
    /// Up to a tenth smaller again, in about twelve times as long. It pays for bytes that are sent many times.
    Thorough,
}

/// Compresses `text[start..]` into deflate blocks that end with a sync flush.
///
/// They may refer to `text[..start]`, so the stream must carry those bytes right before them.
pub fn compress(text: &[u8], start: usize, effort: Effort) -> Vec<u8> {
    thread_local! {
        static SCRATCH: RefCell<(Tokens, Vec<u8>)> = RefCell::default();
    }
    SCRATCH.with_borrow_mut(|(tokens, out)| {
        let bytes = text.len() - start;
        let mut writer = Writer::new(out, bytes);
        let mut search = quick::Search::new(text.len());
        search.remember(&text[..start]);
        // Blocks of equal length, since a short last one would hardly pay for its header.
        let blocks = bytes.div_ceil(MAX_BLOCK_BYTES);
        for block in 0..blocks {
            let [from, to] = [block, block + 1].map(|block| start + bytes * block / blocks);
            let mut found = search.run(&text[..to], from, tokens);
            if effort == Effort::Thorough {
                let code = Counts::of(found).best_lengths();
                found = thorough::search(&text[..to], from, &code, tokens);
            }
            writer.block(found, &text[from..to]);
        }
        writer.flush().to_vec()
    })
}
