//! Finds the steps of a code.

use super::{Base, IS_HEX, IS_OWN, KnownBases, Step};

const MAX_COPY: usize = u8::MAX as usize;
const MAX_LITERALS: usize = !IS_HEX as usize;
/// Fewer digits do not pay for a step of their own.
const MIN_HEX_DIGITS: usize = 16;
const HASH_BITS: u32 = 11;
const BASE_HASH_BITS: u32 = 14;
/// The shortest copy. Shorter ones save little beside their steps, and slow unpacking down.
const WORD: usize = size_of::<u64>();

/// Some bytes that occur in the base, or earlier in the value.
#[derive(Clone, Copy, Default)]
struct Copy {
    from: usize,
    length: usize,
    is_own: bool,
}

/// By the hash of a word, the first place at which a base has such a word. Trying a second saves 2% of
/// a pod's code, and takes a quarter longer.
pub(super) struct WordIndex(Box<[u16; 1 << BASE_HASH_BITS]>);

impl WordIndex {
    fn new(text: &[u8]) -> Self {
        assert!(text.len() <= usize::from(IS_OWN), "a base is too long");
        let mut table = vec![0; 1 << BASE_HASH_BITS];
        // A base begins with what is most common, so its earlier places displace its later ones.
        for at in (0..text.len().saturating_sub(WORD - 1)).rev() {
            table[hash(word(text, at), BASE_HASH_BITS)] = at as u16;
        }
        Self(table.try_into().expect("it has that length"))
    }
}

/// Appends the code of `value`, for a reader that knows these bases.
pub(crate) fn pack(value: &[u8], known: KnownBases, code: &mut Vec<u8>) {
    let base = Base::for_value(value, known);
    let (text, padded) = (base.text(), &*base.0.padded);
    let words = &base.0.words.get_or_init(|| WordIndex::new(text)).0;
    let mut writer = Writer::new(code, value.len());
    let mut own = [0_u32; 1 << HASH_BITS];
    let (mut written, mut at, mut misses) = (0, 0, 0);
    while at + WORD <= value.len() {
        let (wanted, mut best) = (word(value, at), Copy::default());
        let from = std::mem::replace(&mut own[hash(wanted, HASH_BITS)], at as u32) as usize;
        if at - from <= usize::from(!IS_OWN) && word(value, from) == wanted {
            // A copy never overlaps its source, so that it can be made in strides.
            best = Copy::of(&value[..at], from, &value[at..], true);
        }
        let from = usize::from(words[hash(wanted, BASE_HASH_BITS)]);
        if word(padded, from) == wanted {
            let copy = Copy::of(text, from, &value[at..], false);
            if copy.length > best.length {
                best = copy;
            }
        }
        if best.length < WORD {
            // The longer nothing is found, the less often it looks. A copy is extended backwards anyway.
            misses += 1;
            at += 1 + misses / 16;
            continue;
        }
        let (source, room) = match best.is_own {
            true => (value, at - best.from - best.length),
            false => (text, usize::MAX),
        };
        let back = common_end(&source[..best.from], &value[written..at]).min(room);
        best.extend_back(&mut at, back);
        // The first place that has a word is often not the best, so this copy may replace the last.
        let last = writer.last_copy_length();
        if at == written
            && (1..=room - back).contains(&last)
            && source[..best.from].ends_with(&value[at - last..at])
        {
            writer.take_back_last_copy();
            best.extend_back(&mut at, last);
        } else {
            writer.literals(&value[written..at]);
        }
        writer.copy(at, best);
        (written, misses) = (at + best.length, 0);
        at = written;
    }
    writer.literals(&value[written..]);
    writer.finish(base);
}

impl Copy {
    /// As much of `wanted` as `source` has at `from`.
    #[inline(always)]
    fn of(source: &[u8], from: usize, wanted: &[u8], is_own: bool) -> Self {
        Self {
            from,
            length: common_length(&source[from..], wanted),
            is_own,
        }
    }

    /// Lets it begin so many bytes before `at`.
    #[inline(always)]
    fn extend_back(&mut self, at: &mut usize, bytes: usize) {
        (*at, self.from, self.length) = (*at - bytes, self.from - bytes, self.length + bytes);
    }
}

#[inline(always)]
fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("a word is left"))
}

#[inline(always)]
fn hash(word: u64, bits: u32) -> usize {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - bits)) as usize
}

#[inline(always)]
fn common_length(one: &[u8], other: &[u8]) -> usize {
    let mut length = 0;
    for (one, other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        let difference = u64::from_le_bytes(*one) ^ u64::from_le_bytes(*other);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += WORD;
    }
    let rest = one[length..].iter().zip(&other[length..]);
    length + rest.take_while(|(one, other)| one == other).count()
}

#[inline(always)]
fn common_end(one: &[u8], other: &[u8]) -> usize {
    let pairs = one.iter().rev().zip(other.iter().rev());
    pairs.take_while(|(one, other)| one == other).count()
}

struct Writer<'a> {
    code: &'a mut Vec<u8>,
    /// Where the code starts.
    start: usize,
    literals: Vec<u8>,
    /// The literal length of a step that has no copy yet.
    open: Option<u8>,
}

impl<'a> Writer<'a> {
    fn new(code: &'a mut Vec<u8>, value_length: usize) -> Self {
        let start = code.len();
        code.extend_from_slice(&0_u32.to_le_bytes());
        Self {
            code,
            start,
            literals: Vec::with_capacity(value_length),
            open: None,
        }
    }

    #[inline(always)]
    fn literals(&mut self, bytes: &[u8]) {
        match bytes.len() {
            0 => {}
            length @ ..MIN_HEX_DIGITS => {
                self.open(length as u8);
                self.literals.extend_from_slice(bytes);
            }
            _ => self.many_literals(bytes),
        }
    }

    fn many_literals(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let digits = first_hex_run(bytes);
            for plain in bytes[..digits.start].chunks(MAX_LITERALS) {
                self.open(plain.len() as u8);
                self.literals.extend_from_slice(plain);
            }
            for pairs in bytes[digits.clone()]
                .as_chunks::<2>()
                .0
                .chunks(MAX_LITERALS)
            {
                self.open(pairs.len() as u8 | IS_HEX);
                let value = |digit: u8| (digit & 0x0f) + 9 * (digit >> 6);
                (self.literals).extend(
                    pairs
                        .iter()
                        .map(|&[low, high]| value(low) | value(high) << 4),
                );
            }
            bytes = &bytes[digits.end..];
        }
    }

    fn open(&mut self, literal_length: u8) {
        if self.open.is_some() {
            self.step(0, 0);
        }
        self.open = Some(literal_length);
    }

    /// Writes the copy of the bytes at `at` in the value.
    fn copy(&mut self, at: usize, copy: Copy) {
        for done in (0..copy.length).step_by(MAX_COPY) {
            let source = match copy.is_own {
                true => (at - copy.from) as u16 | IS_OWN,
                false => (copy.from + done) as u16,
            };
            self.step((copy.length - done).min(MAX_COPY) as u8, source);
        }
    }

    /// Zero before the first step.
    fn last_copy_length(&self) -> usize {
        let step: &Step = self.code.last_chunk().expect("the head is as long");
        usize::from(step[1])
    }

    /// Leaves the last step with only its literals.
    fn take_back_last_copy(&mut self) {
        let step = self.code.len() - size_of::<Step>();
        self.open = Some(self.code[step]);
        self.code.truncate(step);
    }

    fn step(&mut self, copy_length: u8, source: u16) {
        let [low, high] = source.to_le_bytes();
        let step: Step = [self.open.take().unwrap_or(0), copy_length, low, high];
        self.code.extend_from_slice(&step);
    }

    fn finish(mut self, base: &Base) {
        if self.open.is_some() {
            self.step(0, 0);
        }
        let steps = (self.code.len() - self.start - size_of::<u32>()) / size_of::<Step>();
        let [low, middle, high, _] = (steps as u32).to_le_bytes();
        let head = [low, middle, high, base.number()];
        self.code[self.start..][..head.len()].copy_from_slice(&head);
        self.code.extend_from_slice(&self.literals);
    }
}

/// The first long run of pairs of lower-case hexadecimal digits, or an empty one at the end.
fn first_hex_run(bytes: &[u8]) -> std::ops::Range<usize> {
    let is_digit = |byte: &&u8| (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(b'a') < 6);
    let mut start = 0;
    while let Some(shortest) = bytes.get(start..start + MIN_HEX_DIGITS) {
        let trailing = shortest.iter().rev().take_while(is_digit).count();
        if trailing == MIN_HEX_DIGITS {
            let more = bytes[start + trailing..]
                .iter()
                .take_while(is_digit)
                .count();
            return start..start + (trailing + more) / 2 * 2;
        }
        start += MIN_HEX_DIGITS - trailing;
    }
    bytes.len()..bytes.len()
}
