//! Proves compact JSON valid 64 bytes at a time, and finds where its objects and arrays end.
//!
//! Each kind of byte becomes a bitmap, and the grammar becomes rules on which kind may follow
//! which, so that a string costs no branch. Text that this cannot vouch for, whether wrong or only
//! spaced out, is left to the scanner, which also says what is wrong with it.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};

use super::scanner::{MAX_NESTING, Scanner};

const BLOCK: usize = 64;

/// An object or an array.
#[derive(Clone, Copy, Default)]
pub(super) struct Container {
    /// The offset after its closing bracket.
    pub end: u32,
    /// How many containers have opened by then.
    pub next: u32,
}

/// The containers of `text` in the order that they open, if it is one valid object with no white
/// space between its tokens. It must be UTF-8.
pub(super) fn outline(text: &[u8]) -> Option<Vec<Container>> {
    if text.first() != Some(&b'{') {
        return None;
    }
    dispatch!(Level::new(), simd => outline_with(simd, text))
}

#[inline(always)]
fn outline_with<S: Simd>(simd: S, text: &[u8]) -> Option<Vec<Container>> {
    let mut pass = Pass {
        text,
        containers: Vec::with_capacity(text.len() / 32),
        open: Vec::with_capacity(16),
        is_in_object: false,
        carried: Carried::default(),
        escapes_end: 0,
    };
    let (blocks, rest) = text.as_chunks::<BLOCK>();
    let mut last = [b' '; BLOCK];
    last[..rest.len()].copy_from_slice(rest);
    for number in 0..=blocks.len() {
        let (block, present) = match blocks.get(number) {
            Some(block) => (block, u64::MAX),
            None => (&last, !(u64::MAX << rest.len())),
        };
        pass.block(number * BLOCK, Kinds::of(simd, block), present)?;
    }
    pass.open.is_empty().then_some(pass.containers)
}

/// One bit for each byte of a kind, within strings too.
struct Kinds {
    quote: u64,
    backslash: u64,
    control: u64,
    colon: u64,
    comma: u64,
    opening: u64,
    closing: u64,
    /// Among the brackets, the braces.
    curly: u64,
}

impl Kinds {
    #[inline(always)]
    fn of<S: Simd>(simd: S, block: &[u8; BLOCK]) -> Self {
        // A square bracket differs from its brace in this bit alone.
        const CURLY: u8 = b'{' ^ b'[';
        let bytes = u8x64::from_slice(simd, block);
        let folded = bytes | CURLY;
        Self {
            quote: bytes.simd_eq(b'"').to_bitmask(),
            backslash: bytes.simd_eq(b'\\').to_bitmask(),
            control: bytes.simd_lt(b' ').to_bitmask(),
            colon: bytes.simd_eq(b':').to_bitmask(),
            comma: bytes.simd_eq(b',').to_bitmask(),
            opening: folded.simd_eq(b'{').to_bitmask(),
            closing: folded.simd_eq(b'}').to_bitmask(),
            curly: bytes.simd_eq(folded).to_bitmask(),
        }
    }
}

struct Pass<'a> {
    text: &'a [u8],
    containers: Vec<Container>,
    /// The containers not yet closed: the number of each, and whether its parent is an object.
    open: Vec<(u32, bool)>,
    is_in_object: bool,
    carried: Carried,
    /// The offset after the latest escape.
    escapes_end: usize,
}

/// What the last byte of the block before was, as 0 or 1.
#[derive(Default)]
struct Carried {
    escape: u64,
    string: u64,
    name: u64,
    name_end: u64,
    name_is_due: u64,
    opening: u64,
    separator: u64,
    value_end: u64,
    scalar: u64,
}

/// The bytes that come right after those of `bits`.
#[inline(always)]
fn after(bits: u64, carried: &mut u64) -> u64 {
    bits << 1 | std::mem::replace(carried, bits >> 63)
}

#[inline(always)]
fn positions(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then_some(bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}

/// Every bit, or none.
#[inline(always)]
fn spread(bit: u64) -> u64 {
    bit.wrapping_neg()
}

impl Pass<'_> {
    /// Checks the `present` bytes of the block at offset `base`.
    #[inline(always)]
    fn block(&mut self, base: usize, kinds: Kinds, present: u64) -> Option<()> {
        let escapes = self.escapes(base, kinds.backslash)?;
        let quote = kinds.quote & !after(escapes, &mut self.carried.escape);
        // From each opening quote up to, but without, its closing one.
        let string = [1, 2, 4, 8, 16, 32]
            .iter()
            .fold(quote, |odd, shift| odd ^ odd << shift)
            ^ spread(self.carried.string);
        self.carried.string = string >> 63;
        let bare = present & !(string | quote);
        let [colon, comma, opening, closing] =
            [kinds.colon, kinds.comma, kinds.opening, kinds.closing].map(|kind| kind & bare);
        let scalar = bare & !(colon | comma | opening | closing);
        let in_object = self.brackets(base, opening, closing, kinds.curly)?;

        let carried = &mut self.carried;
        let value_start = quote & string | opening | scalar;
        let name_start = after((opening | comma) & in_object, &mut carried.name_is_due) & !closing;
        // Adding a string's first bit to it carries through to its closing quote.
        let (sum, is_in_name) = string.carrying_add(name_start, carried.name != 0);
        carried.name = is_in_name.into();
        let wrong = kinds.control
            | name_start & !(quote & string)
            | after(sum & !string, &mut carried.name_end) ^ colon
            | after(opening, &mut carried.opening) & !(value_start | closing)
            | after(colon | comma, &mut carried.separator) & !value_start
            | after(quote & !string | closing, &mut carried.value_end) & value_start;
        if wrong & present != 0 {
            return None;
        }
        for start in positions(scalar & !after(scalar, &mut carried.scalar)) {
            let mut scanner = Scanner::new(self.text);
            scanner.at = base + start;
            scanner.scalar().ok()?;
            matches!(self.text.get(scanner.at)?, b',' | b']' | b'}').then_some(())?;
        }
        Some(())
    }

    /// Checks the escapes that begin in a block, and returns their backslashes.
    #[inline(always)]
    fn escapes(&mut self, base: usize, backslash: u64) -> Option<u64> {
        let mut starts = 0;
        for at in positions(backslash) {
            if base + at >= self.escapes_end {
                let mut scanner = Scanner::new(self.text);
                scanner.at = base + at;
                scanner.escape().ok()?;
                self.escapes_end = scanner.at;
                starts |= 1 << at;
            }
        }
        Some(starts)
    }

    /// Pairs a block's brackets, and returns the bytes after which an object is the innermost.
    #[inline(always)]
    fn brackets(&mut self, base: usize, opening: u64, closing: u64, curly: u64) -> Option<u64> {
        let mut in_object = spread(self.is_in_object.into());
        for at in positions(opening | closing) {
            let (is_curly, was_in_object) = (curly >> at & 1 != 0, self.is_in_object);
            if opening >> at & 1 != 0 {
                (self.open.len() < MAX_NESTING).then_some(())?;
                self.open
                    .push((self.containers.len() as u32, was_in_object));
                self.containers.push(Container::default());
                self.is_in_object = is_curly;
            } else {
                let (number, end);
                ((number, self.is_in_object), end) = (self.open.pop()?, base + at + 1);
                if is_curly != was_in_object || (self.open.is_empty() && end != self.text.len()) {
                    return None;
                }
                self.containers[number as usize] = Container {
                    end: end as u32,
                    next: self.containers.len() as u32,
                };
            }
            in_object ^= spread((self.is_in_object != was_in_object).into()) << at;
        }
        Some(in_object)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every text of up to six of these tokens, in both kinds of container and across a block's end.
    #[test]
    fn it_vouches_for_exactly_the_compact_texts_that_the_scanner_accepts() {
        const TOKENS: [&str; 9] = ["{", "}", "[", "]", ":", ",", "\"\"", "1", "\\\""];
        let mut accepted = 0;
        for length in 0..=6 {
            for mut choice in 0..TOKENS.len().pow(length) {
                let padding = "x".repeat(BLOCK - 18 + choice % 17);
                let tokens = (0..length).map(|_| {
                    let token = TOKENS[choice % TOKENS.len()];
                    choice /= TOKENS.len();
                    token
                });
                let tokens: String = tokens.collect();
                for (opening, closing) in [("", ""), ("[", "]"), ("{", "}"), ("\"", "\"")] {
                    let text = format!("{{\"{padding}\":{opening}{tokens}{closing}}}");
                    let mut scanner = Scanner::new(text.as_bytes());
                    let is_valid = scanner.skip().and_then(|()| scanner.finish()).is_ok();
                    assert_eq!(outline(text.as_bytes()).is_some(), is_valid, "{text}");
                    accepted += usize::from(is_valid);
                }
            }
        }
        assert!(accepted > 1000);
    }
}
