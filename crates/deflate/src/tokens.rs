//! What a search for matches produces: literals, lengths and distances, in the order of the stream.
//!
//! All three are looked up in one table, so counting and writing them takes no branch.

use wide::u8x16;

/// The most text that one deflate block stands for.
pub const MAX_BLOCK_BYTES: usize = 128 << 10;
/// How far back a match can lie.
pub const WINDOW_BYTES: usize = 32 << 10;
pub const MIN_MATCH_BYTES: usize = 3;
pub const MAX_MATCH_BYTES: usize = 258;

/// A token's kind is a byte, this plus a length above the least, or [`FIRST_DISTANCE`] plus a distance's symbol.
pub const FIRST_LENGTH: usize = 256;
pub const FIRST_DISTANCE: usize = 512;
/// A power of two, so that a mask can stand in for a bounds check.
pub const KINDS: usize = 1024;

/// Literals are copied this many at a time, whether or not they are all wanted.
const STRIDE: usize = 32;

/// A kind in the lower half, and a distance's extra bits in the upper.
pub type Token = u32;

pub fn kind(token: Token) -> usize {
    token as usize % KINDS
}

/// The symbol of a distance, and its extra bits.
#[inline]
pub fn distance_symbol(distance: usize) -> (usize, usize) {
    let beyond = distance - 1;
    let extra_bits = (beyond | 2).ilog2() as usize - 1;
    let high = beyond >> extra_bits;
    (2 * extra_bits + high, beyond - (high << extra_bits))
}

pub fn distance_extra_bits(symbol: usize) -> u8 {
    (symbol as u8 / 2).saturating_sub(1)
}

/// The symbol of a length, the number of its extra bits, and those bits.
#[inline(always)]
pub fn length_symbol(length: usize) -> (usize, u8, u32) {
    const ALL: [(u16, u8, u8); 256] = {
        // The longest has a symbol to itself.
        let (mut all, mut beyond) = ([(285, 0, 0); 256], 0);
        while beyond < 255 {
            let extra_bits = (beyond | 4usize).ilog2() as usize - 2;
            let high = beyond >> extra_bits;
            let (symbol, extra) = (257 + 4 * extra_bits + high, beyond - (high << extra_bits));
            all[beyond] = (symbol as u16, extra_bits as u8, extra as u8);
            beyond += 1;
        }
        all
    };
    let (symbol, extra_bits, extra) = ALL[length - MIN_MATCH_BYTES];
    (symbol.into(), extra_bits, extra.into())
}

/// Room for the tokens of one block.
#[derive(Default)]
pub struct Tokens(Vec<Token>);

impl Tokens {
    pub fn begin(&mut self, text_bytes: usize) -> Sink<'_> {
        if self.0.len() < text_bytes + STRIDE {
            self.0 = vec![0; text_bytes.next_power_of_two() + STRIDE];
        }
        Sink {
            room: &mut self.0,
            used: 0,
        }
    }
}

/// The tokens of a block so far.
pub struct Sink<'a> {
    room: &'a mut [Token],
    used: usize,
}

impl<'a> Sink<'a> {
    /// Adds the first `count` bytes of `text`.
    #[inline(always)]
    pub fn literals(&mut self, mut text: &[u8], count: usize) {
        let (mut at, end) = (self.used, self.used + count);
        self.used = end;
        while let Some((some, rest)) = text.split_first_chunk::<STRIDE>() {
            self.room[at..at + STRIDE].copy_from_slice(&some.map(Token::from));
            (text, at) = (rest, at + STRIDE);
            if at >= end {
                return;
            }
        }
        for (token, &byte) in self.room[at..end].iter_mut().zip(text) {
            *token = byte.into();
        }
    }

    /// Adds a match, which may be longer than deflate allows for one.
    #[inline(always)]
    pub fn copy(&mut self, mut length: usize, distance: usize) {
        let (symbol, extra) = distance_symbol(distance);
        let distance = ((FIRST_DISTANCE + symbol) | (extra << 16)) as Token;
        let mut push = |length: usize| {
            let length = (FIRST_LENGTH + length - MIN_MATCH_BYTES) as Token;
            self.room[self.used..self.used + 2].copy_from_slice(&[length, distance]);
            self.used += 2;
        };
        while length > MAX_MATCH_BYTES {
            let part = MAX_MATCH_BYTES.min(length - MIN_MATCH_BYTES);
            push(part);
            length -= part;
        }
        push(length);
    }

    pub fn finish(self) -> &'a [Token] {
        &self.room[..self.used]
    }
}

/// How many bytes from `at` on equal those `distance` before them.
#[inline(always)]
pub fn match_length(text: &[u8], at: usize, distance: usize) -> usize {
    let (mut here, mut there) = (&text[at..], &text[at - distance..text.len() - distance]);
    let mut length = 0;
    while let (Some((a, after_a)), Some((b, after_b))) = (
        here.split_first_chunk::<32>(),
        there.split_first_chunk::<32>(),
    ) {
        let half = |bytes: &[u8; 32], half: usize| u8x16::from_array(bytes.as_chunks().0[half]);
        let equal = |it| half(a, it).simd_eq(half(b, it)).to_bitmask();
        let equal = equal(0) | equal(1) << 16;
        if equal != u32::MAX {
            return length + equal.trailing_ones() as usize;
        }
        (here, there, length) = (after_a, after_b, length + 32);
    }
    length + here.iter().zip(there).take_while(|(a, b)| a == b).count()
}

/// The eight bytes from `at` on, with zeros for those past the end.
#[inline(always)]
pub fn word_at(text: &[u8], at: usize) -> u64 {
    #[cold]
    fn last_word(rest: &[u8]) -> u64 {
        (rest.iter().rev()).fold(0, |word, &byte| word << 8 | u64::from(byte))
    }
    let rest = &text[at..];
    (rest.first_chunk()).map_or_else(|| last_word(rest), |word| u64::from_le_bytes(*word))
}

/// Multiplying a word by this hashes its first `bytes` into the upper bits of the product.
pub const fn hash_factor(bytes: usize) -> u64 {
    0x9e37_79b9_7f4a_7c15 << (64 - 8 * bytes)
}
