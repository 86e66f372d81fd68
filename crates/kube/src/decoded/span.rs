//! Places in a stored value.

use std::ops::Range;

/// A part of a value. Offsets fit, as no value comes near 4 GiB.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Span {
    start: u32,
    end: u32,
}

impl From<Range<usize>> for Span {
    fn from(range: Range<usize>) -> Self {
        Self {
            start: range.start as u32,
            end: range.end as u32,
        }
    }
}

impl Span {
    /// Where `part`, which must be a slice of `value`, lies in it.
    pub fn within(value: &[u8], part: &[u8]) -> Self {
        let start = part.as_ptr().addr() - value.as_ptr().addr();
        Self::from(start..start + part.len())
    }

    /// Appends this span to an outline.
    pub fn put(self, out: &mut Vec<u8>) {
        out.extend(self.start.to_le_bytes());
        out.extend(self.end.to_le_bytes());
    }

    /// Takes the next span of an outline, if it lies within `outer`.
    pub fn take(outline: &mut &[u8], outer: Self) -> Option<Self> {
        let mut number = || Some(u32::from_le_bytes(outline.split_off(..4)?.try_into().ok()?));
        let (start, end) = (number()?, number()?);
        [outer.start, start, end, outer.end]
            .is_sorted()
            .then_some(Self { start, end })
    }

    /// This span without its first and last bytes, which in JSON are brackets.
    pub fn inside(self) -> Option<Self> {
        (self.len() >= 2).then(|| Self {
            start: self.start + 1,
            end: self.end - 1,
        })
    }

    pub fn of(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start as usize..self.end as usize]
    }

    pub fn len(self) -> usize {
        (self.end - self.start) as usize
    }

    /// The part of this span that comes before `inner`.
    pub fn before(self, inner: Self) -> Self {
        Self {
            end: inner.start,
            ..self
        }
    }

    /// The part of this span that comes after `inner`.
    pub fn after(self, inner: Self) -> Self {
        Self {
            start: inner.end,
            ..self
        }
    }
}
