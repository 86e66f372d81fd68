//! A validating JSON scanner that builds nothing and reports offsets.
//!
//! Most of a value is short strings that nobody looks at. So string ends are found 16 bytes at a
//! time, and the path through a member with a string value is inlined into one loop.

use std::borrow::Cow;
use std::ops::Range;

use serde::de::IgnoredAny;
use wide::u8x16;

use crate::decoded::Defect;

/// How deep objects and arrays may nest in a stored value. It bounds the scanner's recursion.
pub const MAX_NESTING: usize = 1000;

pub(crate) type Scan<T = ()> = Result<T, Defect>;

/// Walks over bytes that are already known to be UTF-8.
pub(crate) struct Scanner<'a> {
    pub bytes: &'a [u8],
    pub at: usize,
    /// Whether a line break has been passed.
    pub multiline: bool,
    /// Whether a value that is only passed may nest deeper than [`MAX_NESTING`].
    pub skips_any_depth: bool,
    depth: usize,
}

impl<'a> Scanner<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            at: 0,
            multiline: false,
            skips_any_depth: false,
            depth: 0,
        }
    }

    /// Skips white space and returns the next byte, or 0 at the end.
    #[inline(always)]
    pub fn peek(&mut self) -> u8 {
        loop {
            match self.byte() {
                byte if byte > b' ' => return byte,
                b' ' | b'\t' => {}
                b'\n' | b'\r' => self.multiline = true,
                byte => return byte,
            }
            self.at += 1;
        }
    }

    /// Checks that only white space is left.
    pub fn finish(&mut self) -> Scan {
        self.peek();
        self.require(self.at == self.bytes.len())
    }

    /// Passes the object that comes next. `member` is given each name, and must pass its value.
    pub fn object<E: From<Defect>>(
        &mut self,
        mut member: impl FnMut(&mut Self, Cow<'a, [u8]>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.sequence(b'}', |scanner| {
            let name = scanner.text()?;
            scanner.expect(b':')?;
            member(scanner, name)
        })
    }

    /// Passes the array that comes next. `element` must pass each of its values.
    pub fn array<E: From<Defect>>(
        &mut self,
        element: impl FnMut(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        self.sequence(b']', element)
    }

    /// Passes the value that comes next, and says where it was.
    pub fn value(&mut self) -> Scan<Range<usize>> {
        self.peek();
        let start = self.at;
        self.skip()?;
        Ok(start..self.at)
    }

    /// Passes the string that comes next, and returns what it stands for.
    #[inline(always)]
    pub fn text(&mut self) -> Scan<Cow<'a, [u8]>> {
        self.expect(b'"')?;
        let start = self.at;
        if self.rest_of_string()? {
            let text: String = serde_json::from_slice(&self.bytes[start - 1..self.at])
                .map_err(|_| self.syntax())?;
            Ok(Cow::Owned(text.into_bytes()))
        } else {
            Ok(Cow::Borrowed(&self.bytes[start..self.at - 1]))
        }
    }

    /// Passes the value that comes next.
    #[inline(always)]
    pub fn skip(&mut self) -> Scan {
        if self.take(b'"') {
            self.rest_of_string().map(drop)
        } else {
            self.skip_any()
        }
    }

    fn skip_any(&mut self) -> Scan {
        match self.peek() {
            b'"' => self.skip(),
            b'{' | b'[' if self.depth == MAX_NESTING && self.skips_any_depth => self.skip_deep(),
            b'{' => self.sequence(
                b'}',
                #[inline(always)]
                |scanner| {
                    scanner.expect(b'"')?;
                    scanner.rest_of_string()?;
                    scanner.expect(b':')?;
                    scanner.skip()
                },
            ),
            b'[' => self.sequence(b']', Self::skip),
            _ => self.scalar(),
        }
    }

    /// serde_json passes a value without recursion, though more slowly.
    #[cold]
    fn skip_deep(&mut self) -> Scan {
        let rest = &self.bytes[self.at..];
        let mut values = serde_json::Deserializer::from_slice(rest).into_iter::<IgnoredAny>();
        self.require(matches!(values.next(), Some(Ok(_))))?;
        self.multiline |= memchr::memchr2(b'\n', b'\r', &rest[..values.byte_offset()]).is_some();
        self.at += values.byte_offset();
        Ok(())
    }

    /// Passes the literal or number that begins right here.
    #[inline]
    fn scalar(&mut self) -> Scan {
        match self.byte() {
            b't' => self.literal(b"true"),
            b'f' => self.literal(b"false"),
            b'n' => self.literal(b"null"),
            _ => self.number(),
        }
    }

    /// Passes an opening bracket, elements with commas between them, and `close`.
    #[inline(always)]
    fn sequence<E: From<Defect>>(
        &mut self,
        close: u8,
        mut element: impl FnMut(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.depth == MAX_NESTING {
            return Err(Defect::TooDeep.into());
        }
        self.depth += 1;
        self.at += 1;
        if self.peek() != close {
            element(self)?;
            while self.peek() == b',' {
                self.at += 1;
                element(self)?;
            }
        }
        self.depth -= 1;
        Ok(self.expect(close)?)
    }

    /// Passes a string from after its opening quote, and says whether it has escapes.
    #[inline(always)]
    fn rest_of_string(&mut self) -> Scan<bool> {
        let mut escaped = false;
        loop {
            self.at = end_of_plain_text(self.bytes, self.at);
            match self.byte() {
                b'"' => break,
                b'\\' => self.escape()?,
                _ => return Err(self.syntax()),
            }
            escaped = true;
        }
        self.at += 1;
        Ok(escaped)
    }

    /// Passes the escape that begins right here.
    #[inline]
    pub fn escape(&mut self) -> Scan {
        if let Some(b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't') =
            self.bytes.get(self.at + 1)
        {
            self.at += 2;
            return Ok(());
        }
        let unpaired = Defect::Unicode(self.at as u32);
        match self.code_unit().ok_or(self.syntax())? {
            0xd800..0xdc00 if matches!(self.code_unit(), Some(0xdc00..0xe000)) => Ok(()),
            0xd800..0xe000 => Err(unpaired),
            _ => Ok(()),
        }
    }

    /// Passes one `\uXXXX`.
    fn code_unit(&mut self) -> Option<u32> {
        let digits = self.bytes.get(self.at..self.at + 6)?.strip_prefix(b"\\u")?;
        let unit = digits.iter().try_fold(0, |unit, &digit| {
            Some(unit * 16 + char::from(digit).to_digit(16)?)
        })?;
        self.at += 6;
        Some(unit)
    }

    fn number(&mut self) -> Scan {
        self.take(b'-');
        if !self.take(b'0') {
            self.digits()?;
        }
        if self.take(b'.') {
            self.digits()?;
        }
        if self.take(b'e') || self.take(b'E') {
            let _signed = self.take(b'+') || self.take(b'-');
            self.digits()?;
        }
        Ok(())
    }

    fn digits(&mut self) -> Scan {
        self.require(self.byte().is_ascii_digit())?;
        while self.byte().is_ascii_digit() {
            self.at += 1;
        }
        Ok(())
    }

    fn literal(&mut self, word: &[u8]) -> Scan {
        self.require(self.bytes[self.at..].starts_with(word))?;
        self.at += word.len();
        Ok(())
    }

    #[inline(always)]
    fn expect(&mut self, byte: u8) -> Scan {
        if self.byte() != byte {
            let found = self.peek() == byte;
            self.require(found)?;
        }
        self.at += 1;
        Ok(())
    }

    #[inline(always)]
    fn take(&mut self, byte: u8) -> bool {
        let found = self.byte() == byte;
        if found {
            self.at += 1;
        }
        found
    }

    #[inline(always)]
    fn byte(&self) -> u8 {
        self.bytes.get(self.at).copied().unwrap_or(0)
    }

    #[inline(always)]
    fn require(&self, condition: bool) -> Scan {
        if condition {
            Ok(())
        } else {
            Err(self.syntax())
        }
    }

    fn syntax(&self) -> Defect {
        Defect::Syntax(self.at as u32)
    }
}

/// The offset of the first quote, backslash or control character from `at` on, or else of the end.
#[inline(always)]
fn end_of_plain_text(bytes: &[u8], mut at: usize) -> usize {
    while let Some(chunk) = bytes[at..].first_chunk() {
        let stops = stops(*chunk);
        if stops != 0 {
            return at + stops.trailing_zeros() as usize;
        }
        at += 16;
    }
    at + bytes[at..]
        .iter()
        .take_while(|byte| !matches!(byte, b'"' | b'\\' | ..b' '))
        .count()
}

/// One bit for each quote, backslash and control character.
#[inline(always)]
fn stops(bytes: [u8; 16]) -> u32 {
    let bytes = u8x16::from_array(bytes);
    let equal = |byte| bytes.simd_eq(u8x16::splat(byte));
    let control = bytes.min(u8x16::splat(b' ' - 1)).simd_eq(bytes);
    (equal(b'"') | equal(b'\\') | control).to_bitmask()
}
