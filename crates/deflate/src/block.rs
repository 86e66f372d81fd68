//! Writes tokens as one deflate block, in whichever of the three forms is shortest.

use crate::huffman::{self, MAX_CODE_BITS};
use crate::tokens::{
    FIRST_DISTANCE, FIRST_LENGTH, KINDS, MAX_MATCH_BYTES, MIN_MATCH_BYTES, Token,
    distance_extra_bits, kind, length_symbol,
};

/// Literals, the end of a block and lengths share one alphabet. Its last two symbols never occur.
const MAIN_SYMBOLS: usize = 288;
const END_OF_BLOCK: usize = 256;
const DISTANCE_SYMBOLS: usize = 30;
/// The order in which a header gives the code for its code lengths.
const HEADER_ORDER: [usize; 19] = [
    16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15,
];
/// A block's first three bits: that it is not the last, and its form.
const STORED: u64 = 0b000;
const FIXED: u64 = 0b010;
const DYNAMIC: u64 = 0b100;
/// Those bits with their padding, and the length twice.
const STORED_HEADER_BYTES: usize = 6;
const MAX_STORED_BYTES: usize = u16::MAX as usize;

/// How often each symbol occurs.
pub struct Counts {
    main: [u32; MAIN_SYMBOLS],
    distances: [u32; DISTANCE_SYMBOLS],
    extra_bits: usize,
}

/// The length of each symbol's code.
pub struct Lengths {
    pub main: [u8; MAIN_SYMBOLS],
    pub distances: [u8; DISTANCE_SYMBOLS],
}

impl Counts {
    pub fn of(tokens: &[Token]) -> Self {
        let mut kinds = [0u32; KINDS];
        for &token in tokens {
            kinds[kind(token)] += 1;
        }
        let (mut main, mut extra_bits) = ([0; MAIN_SYMBOLS], 0);
        main[..FIRST_LENGTH].copy_from_slice(&kinds[..FIRST_LENGTH]);
        main[END_OF_BLOCK] = 1;
        for (length, count) in (MIN_MATCH_BYTES..=MAX_MATCH_BYTES).zip(&kinds[FIRST_LENGTH..]) {
            let (symbol, bits, _) = length_symbol(length);
            main[symbol] += count;
            extra_bits += count * u32::from(bits);
        }
        let distances = std::array::from_fn(|symbol| kinds[FIRST_DISTANCE + symbol]);
        for (symbol, count) in distances.iter().enumerate() {
            extra_bits += count * u32::from(distance_extra_bits(symbol));
        }
        Self {
            main,
            distances,
            extra_bits: extra_bits as usize,
        }
    }

    pub fn best_lengths(&self) -> Lengths {
        Lengths {
            main: huffman::lengths(&self.main, MAX_CODE_BITS),
            distances: huffman::lengths(&self.distances, MAX_CODE_BITS),
        }
    }

    fn bits_in(&self, lengths: &Lengths) -> usize {
        weigh(&self.main, &lengths.main)
            + weigh(&self.distances, &lengths.distances)
            + self.extra_bits
    }
}

fn weigh(counts: &[u32], lengths: &[u8]) -> usize {
    let bits = |(count, &length): (&u32, &u8)| count * u32::from(length);
    counts.iter().zip(lengths).map(bits).sum::<u32>() as usize
}

impl Lengths {
    /// The code that needs no header.
    fn fixed() -> Self {
        let mut main = [8; MAIN_SYMBOLS];
        main[144..256].fill(9);
        main[256..280].fill(7);
        let distances = [5; DISTANCE_SYMBOLS];
        Self { main, distances }
    }
}

/// How a block describes its own code.
struct Header {
    main_symbols: usize,
    distance_symbols: usize,
    /// Code lengths and repeats of them, each with its extra bits.
    runs: Vec<(u8, u8)>,
    lengths: [u8; 19],
    /// How many of `lengths` are sent.
    sent: usize,
    bits: usize,
}

impl Header {
    /// Symbol 16 repeats the last length, and 17 and 18 stand for few and many zeros.
    const EXTRA_BITS: [u8; 19] = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 3, 7];

    fn of(code: &Lengths) -> Self {
        let needed = |lengths: &[u8]| {
            lengths
                .iter()
                .rposition(|&it| it > 0)
                .map_or(0, |at| at + 1)
        };
        let (main_symbols, distance_symbols) = (needed(&code.main), needed(&code.distances));
        let all = [
            &code.main[..main_symbols],
            &code.distances[..distance_symbols],
        ]
        .concat();
        let mut runs = Vec::with_capacity(all.len());
        for run in all.chunk_by(|a, b| a == b) {
            let (length, mut left) = (run[0], run.len());
            while left > 0 {
                let (symbol, least, most) = match (length, left) {
                    (0, 11..) => (18, 11, 138),
                    (0, 3..) => (17, 3, 10),
                    (_, 3..) if left < run.len() => (16, 3, 6),
                    _ => (length, 1, 1),
                };
                runs.push((symbol, (left.min(most) - least) as u8));
                left -= left.min(most);
            }
        }
        let mut counts = [0; 19];
        for &(symbol, _) in &runs {
            counts[usize::from(symbol)] += 1;
        }
        let lengths = huffman::lengths(&counts, 7);
        let sent = needed(&HEADER_ORDER.map(|symbol| lengths[symbol])).max(4);
        Self {
            main_symbols,
            distance_symbols,
            runs,
            lengths,
            sent,
            bits: 14 + 3 * sent + weigh(&counts, &lengths) + weigh(&counts, &Self::EXTRA_BITS),
        }
    }

    fn write(&self, writer: &mut Writer) {
        writer.put(self.main_symbols as u64 - 257, 5);
        writer.put(self.distance_symbols as u64 - 1, 5);
        writer.put(self.sent as u64 - 4, 4);
        for &symbol in &HEADER_ORDER[..self.sent] {
            writer.put(self.lengths[symbol].into(), 3);
        }
        let codes = huffman::codes(&self.lengths);
        for &(symbol, extra) in &self.runs {
            let (symbol, extra) = (usize::from(symbol), u64::from(extra));
            let length = self.lengths[symbol];
            let bits = u64::from(codes[symbol]) | extra << length;
            writer.put(bits, length + Self::EXTRA_BITS[symbol]);
        }
    }
}

/// How one kind of token is written.
#[derive(Clone, Copy, Default)]
struct Spelling {
    code: u32,
    /// A distance's extra bits follow this many.
    code_bits: u8,
    all_bits: u8,
}

/// Deflate blocks that are being written.
pub struct Writer<'a> {
    out: &'a mut [u8],
    written: usize,
    /// The fewer than eight bits that follow. They are in `out` too.
    pending: u64,
    pending_bits: u8,
}

impl<'a> Writer<'a> {
    /// Makes `out` long enough for `text_bytes` that do not compress.
    pub fn new(out: &'a mut Vec<u8>, text_bytes: usize) -> Self {
        let room = text_bytes + text_bytes / 1024 + 64;
        if out.len() < room {
            *out = vec![0; room.next_power_of_two()];
        }
        Self {
            out,
            written: 0,
            pending: 0,
            pending_bits: 0,
        }
    }

    /// Adds up to 56 bits.
    #[inline(always)]
    fn put(&mut self, bits: u64, count: u8) {
        let (pending, count) = (
            self.pending | bits << self.pending_bits,
            self.pending_bits + count,
        );
        self.out[self.written..self.written + 8].copy_from_slice(&pending.to_le_bytes());
        self.written += usize::from(count / 8);
        (self.pending, self.pending_bits) = (pending >> (count & 56), count % 8);
    }

    /// Adds the block of `text`, which `tokens` stand for.
    pub fn block(&mut self, tokens: &[Token], text: &[u8]) {
        let counts = Counts::of(tokens);
        let (own, fixed) = (counts.best_lengths(), Lengths::fixed());
        let header = Header::of(&own);
        let (own_bits, fixed_bits) = (header.bits + counts.bits_in(&own), counts.bits_in(&fixed));
        let stored_bytes = text.len() + text.len().div_ceil(MAX_STORED_BYTES) * STORED_HEADER_BYTES;
        if 8 * stored_bytes <= own_bits.min(fixed_bits) {
            (text.chunks(MAX_STORED_BYTES)).for_each(|part| self.stored(part));
        } else if fixed_bits <= own_bits {
            self.put(FIXED, 3);
            self.tokens(tokens, &fixed);
        } else {
            self.put(DYNAMIC, 3);
            header.write(self);
            self.tokens(tokens, &own);
        }
    }

    fn stored(&mut self, text: &[u8]) {
        self.put(STORED, 3);
        self.put(0, self.pending_bits.wrapping_neg() % 8);
        let length = text.len() as u16;
        self.put(u64::from(length) | u64::from(!length) << 16, 32);
        self.out[self.written..][..text.len()].copy_from_slice(text);
        self.written += text.len();
    }

    fn tokens(&mut self, tokens: &[Token], lengths: &Lengths) {
        let (main, distances) = (
            huffman::codes(&lengths.main),
            huffman::codes(&lengths.distances),
        );
        let spelling = |code: u16, code_bits: u8, extra: u32, extra_bits: u8| Spelling {
            code: u32::from(code) | extra << code_bits,
            code_bits,
            all_bits: code_bits + extra_bits,
        };
        let mut table = [Spelling::default(); KINDS];
        for byte in 0..FIRST_LENGTH {
            table[byte] = spelling(main[byte], lengths.main[byte], 0, 0);
        }
        for (length, entry) in (MIN_MATCH_BYTES..=MAX_MATCH_BYTES).zip(&mut table[FIRST_LENGTH..]) {
            let (symbol, extra_bits, extra) = length_symbol(length);
            *entry = spelling(main[symbol], lengths.main[symbol], extra, extra_bits);
        }
        for (symbol, &code) in distances.iter().enumerate() {
            let (bits, extra_bits) = (lengths.distances[symbol], distance_extra_bits(symbol));
            table[FIRST_DISTANCE + symbol] = spelling(code, bits, 0, extra_bits);
        }
        let spell = |token: Token| {
            let spelling = table[kind(token)];
            let bits = spelling.code | (token >> 16) << spelling.code_bits;
            (u64::from(bits), spelling.all_bits)
        };
        let join = |(first, first_bits): (u64, u8), (second, second_bits): (u64, u8)| {
            (first | second << first_bits, first_bits + second_bits)
        };
        // A copy of the writer stays in registers.
        let mut writer = Writer {
            out: &mut *self.out,
            ..*self
        };
        let (fours, rest) = tokens.as_chunks();
        for &[a, b, c, d] in fours {
            // A token has at most 28 bits.
            let (front, back) = (join(spell(a), spell(b)), join(spell(c), spell(d)));
            if front.1 + back.1 <= 56 {
                let (bits, count) = join(front, back);
                writer.put(bits, count);
            } else {
                writer.put(front.0, front.1);
                writer.put(back.0, back.1);
            }
        }
        for &token in rest {
            let (bits, count) = spell(token);
            writer.put(bits, count);
        }
        writer.put(main[END_OF_BLOCK].into(), lengths.main[END_OF_BLOCK]);
        (self.written, self.pending, self.pending_bits) =
            (writer.written, writer.pending, writer.pending_bits);
    }

    /// Ends with an empty stored block, which reaches a byte boundary and makes a decoder hand over what it has.
    pub fn flush(mut self) -> &'a [u8] {
        self.stored(&[]);
        &self.out[..self.written]
    }
}
