//! Reads a gzipped watch that thousands of readers are sent alike, without inflating it for each.
//!
//! The body is cut into blocks at deflate's sync flushes. The same bytes after the same history can
//! only mean the same events, so a thread inflates and parses them once and knows them by their
//! hash from then on. Every byte of every reader's answer is still hashed, and the checker still
//! gets each reader's own events. Like Go's gzip reader, this hands nothing over before a flush.

mod checksum;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use foldhash::HashMap;
use memchr::memmem::Finder;
use sirocco::Format;
use sirocco::inflate::Decoder;
use twox_hash::XxHash3_64;

use self::checksum::Checksum;
use super::inflate::HISTORY_BYTES;
use super::parse::{WatchParser, malformed};
use super::{Item, Outcome};

/// How a sync flush ends. Compressed data can hold these bytes by chance too.
const FLUSH: [u8; 4] = [0, 0, 0xff, 0xff];
const EMPTY_FINAL_BLOCK: [u8; 5] = [1, 0, 0, 0xff, 0xff];
/// Deflate follows, with no optional field before it.
const HEADER_START: [u8; 4] = [0x1f, 0x8b, 8, 0];
const HEADER_BYTES: usize = 10;
const TRAILER_BYTES: usize = 8;
/// A thread remembers between one and two times this much.
const GENERATION_BYTES: usize = 16 << 20;

/// What some compressed bytes stand for.
struct Block {
    items: Vec<Item>,
    /// The end of its text, as far back as later blocks can refer.
    tail: Vec<u8>,
    tail_hash: u64,
    checksum: Checksum,
    length: usize,
}

#[derive(Default)]
struct Memory {
    young: HashMap<Name, Arc<Block>>,
    young_bytes: usize,
    old: HashMap<Name, Arc<Block>>,
}

/// Hashes of a block's bytes and of the history that it was inflated after.
type Name = (u64, u64);

thread_local! {
    static MEMORY: RefCell<Memory> = RefCell::default();
    static SCRATCH: RefCell<(Box<Decoder>, Vec<u8>)> =
        RefCell::new((Box::new(Decoder::new(Format::Deflate)), vec![0; 1 << 20]));
}

impl Memory {
    fn recall(&mut self, name: Name) -> Option<Arc<Block>> {
        if let Some(block) = self.young.get(&name) {
            return Some(block.clone());
        }
        let block = self.old.remove(&name)?;
        self.remember(name, block.clone());
        Some(block)
    }

    fn remember(&mut self, name: Name, block: Arc<Block>) {
        self.young_bytes += size_of::<Block>() + block.tail.len() + size_of_val(&block.items[..]);
        self.young.insert(name, block);
        if self.young_bytes > GENERATION_BYTES {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
    }
}

/// How some compressed bytes end.
enum End {
    /// Between two deflate blocks.
    Flush,
    /// Within one.
    Cut,
    /// The gzip member's data ends after this many of them.
    Member(usize),
}

#[derive(Clone, Copy)]
enum Part {
    Header,
    Data,
    Trailer,
}

pub struct BlockReader {
    /// Tells apart the watches whose parsers differ.
    seed: u64,
    part: Part,
    /// What has arrived of the header, the block or the trailer.
    pending: Vec<u8>,
    /// The newest first, and no more than the next block can refer to.
    history: VecDeque<Arc<Block>>,
    history_bytes: usize,
    checksum: u32,
    length: usize,
}

impl BlockReader {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            part: Part::Header,
            pending: Vec::new(),
            history: VecDeque::new(),
            history_bytes: 0,
            checksum: 0,
            length: 0,
        }
    }

    pub fn feed(
        &mut self,
        chunk: &[u8],
        parser: &mut WatchParser,
        items: &mut Vec<Item>,
    ) -> Outcome<()> {
        if self.pending.is_empty() {
            let taken = self.take(chunk, 0, parser, items)?;
            self.pending.extend_from_slice(&chunk[taken..]);
            return Ok(());
        }
        let mut joined = std::mem::take(&mut self.pending);
        let searched = joined.len().saturating_sub(FLUSH.len() - 1);
        joined.extend_from_slice(chunk);
        self.pending = match self.take(&joined, searched, parser, items)? {
            0 => joined,
            taken => joined[taken..].to_vec(),
        };
        Ok(())
    }

    /// Reads what came after the last flush, once the body has ended.
    pub fn finish(&mut self, parser: &mut WatchParser, items: &mut Vec<Item>) -> Outcome<()> {
        let rest = std::mem::take(&mut self.pending);
        if let (Part::Data, false) = (self.part, rest.is_empty()) {
            let taken = self.block(&rest, parser, items)?;
            self.take(&rest[taken..], 0, parser, items)?;
        }
        Ok(())
    }

    /// Returns how many bytes it is done with. No block ends within the first `searched`.
    fn take(
        &mut self,
        input: &[u8],
        mut searched: usize,
        parser: &mut WatchParser,
        items: &mut Vec<Item>,
    ) -> Outcome<usize> {
        static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(&FLUSH));
        let mut taken = 0;
        loop {
            let rest = &input[taken..];
            match self.part {
                Part::Header if rest.len() >= HEADER_BYTES => {
                    if !rest.starts_with(&HEADER_START) {
                        return Err(malformed("bad gzip header", &rest[..HEADER_BYTES]));
                    }
                    (self.part, taken) = (Part::Data, taken + HEADER_BYTES);
                }
                Part::Data if let Some(found) = FINDER.find(&input[searched.max(taken)..]) => {
                    let end = searched.max(taken) + found + FLUSH.len();
                    taken += self.block(&input[taken..end], parser, items)?;
                    searched = if let Part::Data = self.part { end } else { 0 };
                }
                Part::Trailer if rest.len() >= TRAILER_BYTES => {
                    let member = std::mem::replace(self, Self::new(self.seed));
                    let expected = [member.checksum, member.length as u32];
                    if !rest.starts_with(expected.map(u32::to_le_bytes).as_flattened()) {
                        return Err(malformed("bad gzip trailer", &rest[..TRAILER_BYTES]));
                    }
                    taken += TRAILER_BYTES;
                }
                _ => return Ok(taken),
            }
        }
    }

    /// Takes `bytes` for a block, and returns how many of them were one.
    fn block(
        &mut self,
        bytes: &[u8],
        parser: &mut WatchParser,
        items: &mut Vec<Item>,
    ) -> Outcome<usize> {
        let hash = XxHash3_64::oneshot_with_seed(self.seed, bytes);
        // Most blocks refer to nothing before them, or only to the last block. The less history a
        // block is known to need, the more readers can share it.
        let depths = [0, 1, usize::MAX];
        let name = |depth| {
            let chain = |chain, block: &Arc<Block>| {
                XxHash3_64::oneshot_with_seed(chain, &block.tail_hash.to_le_bytes())
            };
            (hash, self.history.iter().take(depth).fold(0, chain))
        };
        let begins_frame = parser.is_between_frames();
        let recall = |depth| MEMORY.with_borrow_mut(|memory| memory.recall(name(depth)));
        if begins_frame && let Some(block) = depths.into_iter().find_map(recall) {
            items.extend_from_slice(&block.items);
            self.pass(block);
            return Ok(bytes.len());
        }
        let read = SCRATCH.with_borrow_mut(|(decoder, buffer)| {
            let attempt = |depth| {
                let history = self
                    .history
                    .iter()
                    .take(depth)
                    .rev()
                    .map(|block| &block.tail[..]);
                Some((depth, inflate(decoder, buffer, history, bytes)?))
            };
            let (depth, (text, end)) = depths
                .into_iter()
                .find_map(attempt)
                .ok_or_else(|| malformed("bad gzip", bytes))?;
            if let End::Cut = end {
                return Ok(None);
            }
            let (text, before) = (&buffer[text], items.len());
            parser.feed(text, items)?;
            let tail = text[text.len().saturating_sub(HISTORY_BYTES)..].to_vec();
            let block = Block {
                items: items[before..].to_vec(),
                tail_hash: XxHash3_64::oneshot(&tail),
                tail,
                checksum: Checksum::of(text),
                length: text.len(),
            };
            Outcome::Ok(Some((depth, end, Arc::new(block))))
        })?;
        let Some((depth, end, block)) = read else {
            return Ok(0);
        };
        if matches!(end, End::Flush) && begins_frame && parser.is_between_frames() {
            MEMORY.with_borrow_mut(|memory| memory.remember(name(depth), block.clone()));
        }
        self.pass(block);
        let End::Member(taken) = end else {
            return Ok(bytes.len());
        };
        self.part = Part::Trailer;
        Ok(taken)
    }

    fn pass(&mut self, block: Arc<Block>) {
        if block.length == 0 {
            return;
        }
        self.checksum = block.checksum.after(self.checksum);
        self.length += block.length;
        self.history_bytes += block.tail.len();
        self.history.push_front(block);
        while let Some(oldest) = self.history.back()
            && self.history_bytes - oldest.tail.len() >= HISTORY_BYTES
        {
            self.history_bytes -= oldest.tail.len();
            self.history.pop_back();
        }
    }
}

/// Inflates `bytes` as if they came after `history`. Says where in `buffer` their text is, and how
/// they end. `None` if they are not deflate, or refer further back.
fn inflate<'a>(
    decoder: &mut Decoder,
    buffer: &mut Vec<u8>,
    history: impl Iterator<Item = &'a [u8]>,
    bytes: &[u8],
) -> Option<(std::ops::Range<usize>, End)> {
    decoder.reset();
    // Returns how much of the input was left over, if the data ended, and the output so far.
    let mut run = |mut input: &[u8]| loop {
        let progress = decoder.decompress(input, buffer, false).ok()?;
        input = &input[progress.consumed..];
        if !progress.full {
            return Some((
                progress.done.then_some(input.len()),
                decoder.total_out() as usize,
            ));
        }
        buffer.resize(2 * buffer.len(), 0);
    };
    let mut start = 0;
    for text in history {
        // The decoder takes no dictionary, so history goes through it as uncompressed blocks.
        let [low, high] = (text.len() as u16).to_le_bytes();
        run(&[0, low, high, !low, !high])?;
        start = run(text)?.1;
    }
    let (left_over, end) = run(bytes)?;
    let how = match left_over {
        Some(left_over) => End::Member(bytes.len() - left_over),
        None if run(&EMPTY_FINAL_BLOCK) == Some((Some(0), end)) => End::Flush,
        None => End::Cut,
    };
    Some((start..end, how))
}

#[cfg(test)]
mod tests;
